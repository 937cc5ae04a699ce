"""`policy enable-replay` and `audit replay` on a running cluster, for each way in which totals arrive."""

import asyncio
import csv
import datetime
import itertools
import shutil
import stat
import subprocess
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from egressgate.errors import InputError, NotFoundError, UnavailableError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import OutcomeWriter, ReleaseClient, compute_totals, release_outcomes, seal_outcomes
from egressgate.releaser.stores.store import StoreOutageError
from egressgate.releaser.totals import compute_totals_in_thread
from egressgate.replay import replay_releases
from tests.support.cluster import TODAY, run_cli, wait_until
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.object_store import ENVIRONMENT, serve_object_store
from tests.support.releaser import run_releaser
from tests.support.replay import enable_replay

SHAPES = {"lora_a": (8, 9000), "lora_b": (701, 7)}
PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="tasks", kind="count", clip_norm=1),
        Query(name="rejections", kind="count", clip_norm=1, where={"verdict": ("rejected",)}),
        Query(
            name="adapter",
            kind="vector_sum",
            table="gradients",
            column="gradient",
            tensors=SHAPES,
            encoding="int16",
            clip_norm=1,
        ),
    ),
)
ROWS = [{"contract_id": f"C-{index}", "verdict": ("accepted", "rejected")[index % 2]} for index in range(6)]
MAIN_QUERIES = ("tasks", "rejections")
IDENTICAL = {"tasks": "identical", "rejections": "identical", "adapter": "identical"}


class ReplaySite:
    def __init__(self, cluster, directory):
        self.cluster, self.key_file, self._ages = cluster, directory / "replay.key", itertools.count(3)

    def choose_window(self):
        return TODAY - datetime.timedelta(days=next(self._ages))

    def write_config(self, settings):
        path = self.cluster.get_config(f"releaser-{next(self._ages)}")
        path.write_text(f"{settings}\n{self.cluster.get_config('releaser').read_text()}")
        return path

    def release_day(self, outcomes, window, config_file=None, **options):
        report = release_outcomes(
            config_file or self.cluster.get_config("releaser"), outcomes, window, **options
        )
        assert {release.status for release in report.releases} == {"delivered"}
        return {release.query: release.index for release in report.releases}

    def replay_days(self, outcomes, *windows, **options):
        options = {"key_file": self.key_file} | options
        return replay_releases(self.cluster.get_config("auditor"), outcomes, *windows, **options)

    def get_statuses(self, outcomes, window, **options):
        return {row.query: row.status for row in self.replay_days(outcomes, window, **options).releases}

    def run_replay(self, *arguments, expected_exit_code=0):
        arguments = "audit", "replay", *arguments, "--key-file", self.key_file
        return run_cli(
            *arguments, "--config", self.cluster.get_config("auditor"), expected_exit_code=expected_exit_code
        )


@pytest.fixture(scope="module")
def site(create_module_cluster, tmp_path_factory):
    site = ReplaySite(create_module_cluster(plan=PLAN, epsilon="8"), tmp_path_factory.mktemp("keys"))
    enable_replay(site.cluster, site.key_file)
    return site


def write_day(directory, window, rows=ROWS):
    """Only the first two units have gradients."""
    writer = OutcomeWriter(directory, window, tables={"gradients": {"gradient": SHAPES}})
    writer.write_rows(rows)
    random = np.random.default_rng(window.toordinal())
    for row in rows[:2]:
        gradient = {name: random.normal(size=shape).astype(np.float32) for name, shape in SHAPES.items()}
        writer.write_rows([{"contract_id": row["contract_id"], "gradient": gradient}], table_name="gradients")
    writer.mark_complete()


def write_csv(path, rows=ROWS):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    return path


def test_commands_follow_the_key_and_the_audit_shows_the_results(create_cluster, tmp_path):
    site, days = ReplaySite(cluster := create_cluster(plan=PLAN, epsilon="8"), tmp_path), tmp_path / "days"
    windows = [TODAY - datetime.timedelta(days=age) for age in (4, 3, 2, 1)]
    for window in windows:
        write_day(days, window)
    site.release_day(days, windows[0])
    enable_replay(cluster, site.key_file)
    indexes = site.release_day(days, windows[1])
    cluster.run_as("operator", "model", "merge", "--label", "first")
    enable_replay(cluster, second_key_file := tmp_path / "second.key")
    later_indexes = site.release_day(days, windows[2])
    assert cluster.run_as("owner", "policy", "show")["replay_key"]
    cluster.run_as("owner", "policy", "disable-replay")
    site.release_day(days, windows[3])
    assert stat.S_IMODE(site.key_file.stat().st_mode) == 0o600

    result = site.run_replay(days, "--window", windows[1], "--json").json
    assert [(row["index"], row["window"], row["query"], row["status"]) for row in result["releases"]] == [
        (index, str(windows[1]), query, "identical") for query, index in indexes.items()
    ]
    result = site.run_replay(days, "--from", windows[0], "--to", TODAY, "--json", expected_exit_code=75).json
    assert [row["status"] for row in result["releases"][::3]] == [
        "no-record",
        "identical",
        *["no-record"] * 2,
    ]

    arguments = days, "--from", windows[1], "--to", windows[2], "--key-file", second_key_file, "--unit"
    unit = site.run_replay(*arguments, "c-2", "--json").json["unit"]
    audit = cluster.run_as("auditor", "audit", "--html", page := tmp_path / "report.html")
    assert (unit["release_indexes"], unit["versions"]) == ([indexes["tasks"], later_indexes["tasks"]], [1])
    assert unit["rho"] == sum(
        row["rho"] for row in audit["releases"] if row["index"] in unit["release_indexes"]
    )
    assert 0 < unit["epsilon"] < audit["lifetime"]["epsilon"]
    assert "Unit C-1 is in 6 releases" in site.run_replay(*arguments, "C-1").stdout
    unit = site.replay_days(days, windows[1], unit="C-99").unit
    assert (unit.release_indexes, unit.versions, unit.rho, unit.epsilon) == ([], [], 0, 0)
    assert site.replay_days(days, windows[0], unit="C-1").unit.unknown_indexes

    # Other files do not erase an earlier proof.
    assert (
        "other-input"
        in site.run_replay(days / str(windows[2]), "--window", windows[1], expected_exit_code=2).stdout
    )
    statuses = [row["replay_status"] for row in cluster.run_as("auditor", "audit")["releases"][::3]]
    assert statuses == ["no-record", "identical", "identical", "no-record"]
    text = run_cli("audit", "--all", "--config", cluster.get_config("auditor")).stdout
    for content in (text, page.read_text()):
        assert all(
            each in content for each in ("Enabled replay", "Disabled replay", "6 identical, 6 no-record")
        )


def test_text_through_submit_totals_is_different_and_honest_totals_are_not_identical(site, tmp_path):
    async def submit_totals(payloads):
        async with ReleaseClient.from_config_file(site.cluster.get_config("releaser")) as client:
            await client.submit_totals(await client.fetch_plan(), payloads, window)

    write_day(tmp_path, window := site.choose_window())
    text = np.resize(np.frombuffer(b"The indemnity is capped. ", np.uint8), PLAN.get_query("adapter").size)
    payloads = compute_totals(PLAN, tmp_path, window=window).payloads
    asyncio.run(submit_totals(payloads | {"adapter": (text.astype("<i8") << 44).tobytes()}))
    releases = site.run_replay(tmp_path, "--window", window, "--json", expected_exit_code=1).json["releases"]
    assert [row["status"] for row in releases] == ["other-input", "other-input", "different"]
    assert all("submit_totals" in row["reason"] for row in releases)
    warnings = site.cluster.run_as("auditor", "audit")["warnings"]
    assert [each["check"] for each in warnings] == ["replay-different"]


def test_copy_in_another_directory_or_an_object_store_is_identical(site, tmp_path, monkeypatch):
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    write_day(tmp_path / "bucket/days", window := site.choose_window())
    with serve_object_store(tmp_path) as url_template:
        site.release_day(url := url_template.format("bucket/days"), window)
        assert site.get_statuses(url, window) == IDENTICAL
        with (
            mock.patch("egressgate.replay.tables.find_outcome_files", side_effect=StoreOutageError("503")),
            pytest.raises(UnavailableError),
        ):
            site.replay_days(url, window)
    shutil.copytree(tmp_path / f"bucket/days/{window}", copy := tmp_path / "env=archive/copy")
    with mock.patch("os.sched_getaffinity", return_value={0}):
        assert site.get_statuses(copy, window) == IDENTICAL

    part = max(copy.rglob("*.eg*"), key=lambda path: path.stat().st_size)
    part.write_bytes(bytes(reversed(part.read_bytes())))
    assert site.get_statuses(copy, window) == IDENTICAL | {"adapter": "other-input"}
    assert set(site.get_statuses(tmp_path / "absent", window).values()) == {"other-input"}


def test_unsealed_files_are_identified_by_their_content_and_partitions(site, tmp_path):
    window, rows = site.choose_window(), [{"contract_id": row["contract_id"]} for row in ROWS]
    write_csv(tmp_path / "day/verdict=rejected/a.csv", rows)
    site.release_day(tmp_path / "day", window, query_names=MAIN_QUERIES, allow_unsealed=True)
    seal_outcomes(tmp_path / "day")
    assert site.replay_days(tmp_path / "day", window).ok
    for path, other_rows in (("a/verdict=accepted/a.csv", rows), ("b/verdict=rejected/a.csv", rows[::-1])):
        statuses = site.get_statuses(write_csv(tmp_path / path, other_rows), window)
        assert statuses == dict.fromkeys(MAIN_QUERIES, "other-input")


def test_table_in_memory_is_replayed_from_an_equal_table(site):
    site.release_day(pa.Table.from_pylist(ROWS), window := site.choose_window(), query_names=MAIN_QUERIES)
    assert site.replay_days(pa.Table.from_pylist(ROWS), window).ok
    assert site.replay_days(pa.Table.from_pylist(ROWS[1:]), window).exit_code == 2


def test_imported_day_is_replayed_from_its_files(site, tmp_path):
    window = site.choose_window()
    write_deltalake(tmp_path / "lake", pa.Table.from_pylist([row | {"day": window} for row in ROWS]))
    arguments = "--window", window, "--window-column", "day", "--output", tmp_path / "days"
    run_cli("outcomes", "import", "--delta", tmp_path / "lake", *arguments)
    indexes = site.release_day(tmp_path / "days", window, query_names=MAIN_QUERIES)
    report = site.replay_days(tmp_path / "days", window, unit="C-3")
    assert report.ok and report.unit.release_indexes == list(indexes.values())


def test_recorded_settings_apply_and_a_changed_register_accuses_nobody(site, tmp_path):
    window, rows = site.choose_window(), [row | {"id": index % 6} for index, row in enumerate(ROWS * 2)]
    register = write_csv(tmp_path / "register.csv", ROWS[:4])
    config_file = site.write_config(f'row_id_column = "id"\nunit_register = "{register}"')
    site.release_day(
        path := write_csv(tmp_path / "a.csv", rows), window, config_file, query_names=MAIN_QUERIES
    )
    report = site.replay_days(path, window, releaser_file=config_file, unit="C-5")
    assert report.ok and report.unit.release_indexes == []
    assert report.releases[0].reading.settings.row_id_column == "id"

    old_register = shutil.copy(register, tmp_path / "old.csv")
    write_csv(register, [*ROWS[:5], {"contract_id": "new"}])  # C-4 adds to only one of the queries.
    statuses = site.get_statuses(path, window, releaser_file=config_file)
    assert statuses == {"tasks": "other-input", "rejections": "identical"}
    assert set(site.get_statuses(path, window).values()) == {"other-input"}
    assert site.replay_days(path, window, unit_register=old_register).ok


def test_scheduled_day_is_replayed_with_the_rows_that_it_skipped(site, tmp_path):
    write_day(tmp_path, window := TODAY - datetime.timedelta(days=1), [*ROWS, {"contract_id": "c-1"}])
    with run_releaser(site.cluster, directory=str(tmp_path), catch_up_days=1) as releaser:
        wait_until(lambda: releaser.list_messages(f"window {window} is logged"))
    assert releaser.list_messages(f"window {window}: ambiguous_unit")
    assert site.get_statuses(tmp_path, window) == IDENTICAL
    for outcomes in (day := tmp_path / str(window), [day]):
        assert site.get_statuses(outcomes, window) == IDENTICAL
    assert set(site.get_statuses(tmp_path / "absent", window).values()) == {"other-input"}
    (tmp_path / "notes.txt").write_text("`releaser serve` ignores this file.")
    assert site.get_statuses(tmp_path, window) == IDENTICAL
    day.rename(tmp_path / str(TODAY))
    assert all("has other days" in row.reason for row in site.replay_days(tmp_path, window).releases)


def test_scheduled_day_is_identical_although_the_gate_refused_one_query(create_cluster, tmp_path):
    """Only `tasks` reads the row that makes C-1 ambiguous, and so removes that unit from `rejections`."""
    site, window = (
        ReplaySite(cluster := create_cluster(plan=PLAN), tmp_path),
        TODAY - datetime.timedelta(days=1),
    )
    enable_replay(cluster, site.key_file)
    cluster.run_as("owner", "policy", "withdraw", "--from", window, "--to", window, "--query", "tasks")
    write_day(days := tmp_path / "days", window, [*ROWS, {"contract_id": "c-1", "verdict": "accepted"}])
    with run_releaser(cluster, directory=str(days), catch_up_days=1) as releaser:
        wait_until(lambda: releaser.list_messages(f"window {window} is logged"))
    rows = site.replay_days(days, window, unit="C-1").releases
    assert [(row.query, row.status, row.has_unit) for row in rows] == [
        ("rejections", "identical", False),
        ("adapter", "identical", True),
    ]


def test_key_that_is_logged_during_an_unsealed_reading_causes_no_accusation(site, tmp_path):
    async def compute_totals_and_enable_replay(*arguments, **options):
        totals = await compute_totals_in_thread(*arguments, **options)
        enable_replay(site.cluster, site.key_file)
        return totals

    site.cluster.run_as("owner", "policy", "disable-replay")
    path, window = write_csv(tmp_path / "a.csv"), site.choose_window()
    with mock.patch("egressgate.releaser.client.compute_totals_in_thread", compute_totals_and_enable_replay):
        site.release_day(path, window, query_names=["tasks"])
    [row] = site.replay_days(write_csv(tmp_path / "b.csv", ROWS[2:]), window).releases
    assert row.status == "other-input" and "replay was enabled while" in row.reason
    [row] = site.replay_days(path, window).releases
    assert row.status == "other-input" and "its bytes are the totals of these files" in row.reason


@mark_known_issue("a replay reads the queries of separate runs together")
def test_separate_runs_with_similar_labels_are_identical(create_cluster, tmp_path):
    rows = [{"contract_id": "C-1", "verdict": "accepted"}, {"contract_id": "c-1", "verdict": "rejected"}]
    names = [row["verdict"] for row in rows]
    queries = tuple(Query(name=name, kind="count", clip_norm=1, where={"verdict": (name,)}) for name in names)
    site = ReplaySite(create_cluster(plan=Plan(privacy_unit="contract_id", queries=queries)), tmp_path)
    enable_replay(site.cluster, site.key_file)
    path, window = write_csv(tmp_path / "a.csv", rows), site.choose_window()
    for name in names:
        site.release_day(path, window, query_names=[name])
    report = site.replay_days(path, window)
    assert report.exit_code != 1
    require_promise(report.ok, report.releases)


def test_bad_arguments_are_refused(site, tmp_path):
    write_day(tmp_path, window := site.choose_window())
    with pytest.raises(NotFoundError, match="no release"):
        site.replay_days(tmp_path, window)
    site.release_day(tmp_path, window)
    (key_file := tmp_path / "other.key").write_text(f"egressgate-replay-key {'ab' * 32}\n")
    with pytest.raises(InputError, match="none of the replay keys"):
        site.replay_days(tmp_path, window, key_file=key_file)
    for text in ("", "ab" * 32, "egressgate-replay-key abcd"):
        key_file.write_text(text)
        with pytest.raises(InputError, match="not a replay key"):
            site.replay_days(tmp_path, window, key_file=key_file)
    site.cluster.run_as("owner", "policy", "enable-replay", "--key-file", key_file, expected_exit_code=2)
    with pytest.raises(InputError, match="unit must be"):
        site.replay_days(tmp_path, window, unit=" ")
    for arguments in ((), ("--window", window, "--to", window), ("--from", TODAY, "--to", window)):
        site.run_replay(tmp_path, *arguments, expected_exit_code=2)


def test_records_survive_an_erasure_and_a_backup_but_not_a_refill(create_cluster, tmp_path):
    site, days = ReplaySite(cluster := create_cluster(plan=PLAN), tmp_path), tmp_path / "days"
    first_window, second_window = site.choose_window(), site.choose_window()
    enable_replay(cluster, site.key_file)
    write_day(days, first_window)
    site.release_day(days, first_window)
    cluster.run_as("owner", "policy", "erase", "--from", first_window, "--to", first_window, "--yes")
    node = cluster.wait_for_leader("site-0000-gate")
    run_cli("node", "backup", "--config", node.config_file, "--output", backup := tmp_path / "gate.tar")
    write_day(days, second_window)
    site.release_day(days, second_window)

    cluster.erase_disks(*(names := cluster.list_members("site-0000-gate")))
    site.run_replay(days, "--window", first_window, "--timeout", 2, expected_exit_code=75)
    subprocess.run(["tar", "-xf", backup, "-C", Path(node.data_dir).parent], check=True)
    cluster.start_nodes(names)
    cluster.run_as("owner", "gate", "recover")
    assert site.get_statuses(days, first_window) == IDENTICAL
    report = site.replay_days(days, second_window)
    assert (report.exit_code, {row.status for row in report.releases}) == (75, {"no-record"})


def test_successor_keeps_the_key_and_has_no_record_of_lost_entries(create_cluster, tmp_path):
    site = ReplaySite(cluster := create_cluster(plan=PLAN), tmp_path)
    enable_replay(cluster, site.key_file)
    write_day(tmp_path / "days", window := site.choose_window())
    site.release_day(tmp_path / "days", window)
    public_key = cluster.run_as("owner", "policy", "show")["replay_key"]
    cluster.run_as("auditor", "audit")
    cluster.erase_disks(*(names := cluster.list_members("site-0000-gate") + cluster.list_members("shard-0")))
    cluster.start_nodes(names)
    assert cluster.run_as("owner", "gate", "recover")["successor"]
    assert cluster.run_as("owner", "policy", "show")["replay_key"] == public_key
    report = site.replay_days(tmp_path / "days", window)
    assert (report.exit_code, {row.status for row in report.releases}) == (75, {"no-record"})
