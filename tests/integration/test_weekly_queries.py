"""Four weeks of a weekly adapter beside a daily count, on a running cluster."""

import csv
import datetime
from pathlib import Path

from egressgate.releaser.writer import OutcomeWriter
from tests.support.cluster import TODAY, RunningCluster, wait_until
from tests.support.releaser import run_releaser

PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "tasks"
kind = "count"
clip_norm = 1
[[query]]
name = "contracts"
kind = "count"
clip_norm = 1
table = "gradients"
cadence = "week"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
clip_norm = 1
denominator = "contracts"
table = "gradients"
cadence = "week"
tensors = { a = [2, 2] }
"""
DAY = datetime.timedelta(days=1)
SUNDAYS = [TODAY + offset * DAY for offset in (-12, -5, 2, 9)]  # TODAY is a Friday.


def write_day(directory: Path, window: datetime.date) -> Path:
    writer = OutcomeWriter(directory, window, tables={"gradients": {"gradient": {"a": (2, 2)}}})
    units = [{"contract_id": f"c{index}"} for index in range(50)]
    writer.write_rows(units)
    if window in SUNDAYS:
        writer.write_rows([unit | {"gradient": [0.5, 0, 0, 0]} for unit in units], table_name="gradients")
    writer.mark_complete()
    return writer.directory


def test_weekly_query_from_release_to_audit(cluster: RunningCluster, tmp_path: Path) -> None:
    def release_day(window: datetime.date, exit_code: int = 0) -> list[str]:
        arguments = ("release", write_day(tmp_path / "days", window), "--window", window)
        report = cluster.run_as("releaser", *arguments, expected_exit_code=exit_code)
        assert report["warnings"] == []
        return [release["status"] for release in report["releases"]]

    def withdraw_day(day: datetime.date) -> int:
        return cluster.run_as("owner", "policy", "withdraw", "--from", day, "--to", day)["matched_count"]

    def fetch_state(window: datetime.date) -> tuple[str, int]:
        (site,) = cluster.run_as("operator", "fleet", "status", "--window", window)["sites"]
        return site["state"], site["query_count"]

    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    proposal = cluster.run_as("operator", "plan", "propose", plan_file)
    assert proposal["warnings"] == []
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", proposal["plan_sha256"], "--yes")
    assert release_day(TODAY) == ["delivered"]
    assert release_day(SUNDAYS[0]) == release_day(SUNDAYS[1]) == ["delivered"] * 3
    assert (withdraw_day(SUNDAYS[1] - 6 * DAY), withdraw_day(TODAY - DAY)) == (2, 0)

    cluster.set_clock(datetime.datetime.combine(SUNDAYS[3] + 2 * DAY, datetime.time(12), datetime.UTC))
    assert release_day(SUNDAYS[2], exit_code=3) == ["delivered", "refused", "refused"]
    for window in (SUNDAYS[3] - DAY, SUNDAYS[3]):
        write_day(tmp_path / "days", window)
    with run_releaser(cluster, directory=str(tmp_path / "days")) as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_days_logged_total"] == 2)
    states = [fetch_state(window) for window in (SUNDAYS[2], SUNDAYS[3] - DAY, SUNDAYS[3])]
    assert states == [("withdrawn", 3), ("delivered", 1), ("delivered", 3)]

    cluster.run_as("operator", "model", "merge", "--label", "weeks")
    report = cluster.run_as("auditor", "audit", "--csv", tmp_path / "a.csv", "--html", tmp_path / "a.html")
    assert (report["verdict"], report["budget"]["exhausted_cap"]) == ("proven", None)
    rows = list(csv.DictReader((tmp_path / "a.csv").read_text("utf-8-sig").splitlines()))
    assert [(row["first_window"], row["exclusion_reason"]) for row in rows if row["query"] == "adapter"] == [
        (str(SUNDAYS[index] - 6 * DAY), reason) for index, reason in ((0, ""), (1, "withdrawn"), (3, ""))
    ]
    assert {(row["first_window"], row["usage"]) for row in rows if row["query"] == "tasks"} == {
        ("", "merged")
    }
    assert f"{SUNDAYS[0] - 6 * DAY} to {SUNDAYS[0]}" in (tmp_path / "a.html").read_text()
