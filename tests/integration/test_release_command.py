"""`egressgate release`, `releaser serve`, the Python API and the example agent, on a running cluster."""

import datetime
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser import client, totals
from tests.support.cluster import TODAY, RunningCluster, run_cli, wait_until, write_outcomes

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"


def list_logged_releases(cluster: RunningCluster) -> list[dict]:
    return cluster.run_as("auditor", "audit")["releases"]


def test_dry_run_charges_nothing_and_predicts_each_charge_and_refusal(
    create_cluster: Callable[..., RunningCluster],
) -> None:
    cluster = create_cluster(runs_per_period=1)
    estimate = cluster.run_release(0, "--dry-run")
    assert list_logged_releases(cluster) == []
    releases = cluster.run_release(0)["releases"]
    assert [(item["query"], item["rho"], item["sigma"]) for item in estimate["estimates"]] == [
        (item["query"], item["rho"], item["sigma"]) for item in releases
    ]
    assert estimate["rho"] == sum(item["rho"] for item in releases)
    assert {item["status"] for item in cluster.run_release(0, "--dry-run")["estimates"]} == {"duplicate"}
    assert cluster.run_release(1, "--dry-run", expected_exit_code=3)["rho"] == 0
    cluster.run_release(-1, "--dry-run", expected_exit_code=2)

    cluster.set_clock(datetime.datetime(2030, 4, 2, tzinfo=datetime.UTC))
    assert cluster.run_release(-45, "--dry-run")["rho"] == estimate["rho"]


def test_dry_run_predicts_the_refusal_of_a_withdrawn_window(cluster: RunningCluster) -> None:
    cluster.run_release(1)
    cluster.run_as("owner", "policy", "withdraw", "--query", "tasks")
    assert {item["status"] for item in cluster.run_release(1, "--dry-run")["estimates"]} == {"duplicate"}
    estimate = cluster.run_release(0, "--dry-run", expected_exit_code=3)
    refused, delivered = cluster.run_release(0, expected_exit_code=3)["releases"]
    assert [(item["status"], item["reason"]) for item in estimate["estimates"]] == [
        ("refused", refused["reason"]),
        ("admissible", None),
    ]
    assert estimate["rho"] == delivered["rho"]


def test_text_output_shows_skipped_rows_and_warns_about_an_unusable_query(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text(
        "contract_id,clause_type,verdict\nc1,unlisted,accepted\n,indemnity,accepted\n"
    )
    arguments = ("release", tmp_path, "--window", TODAY, "--config", cluster.get_config("releaser"))
    assert "it is not sealed" in run_cli(*arguments, expected_exit_code=2).stderr
    for options in (["--dry-run"], []):
        result = run_cli(*arguments, "--allow-unsealed", *options)
        assert "1 unlisted category" in result.stdout
        assert "Rows skipped for a null unit: 1" in result.stdout
        assert "WARNING: query" in result.stderr
        assert "every matching row is unusable" in result.stderr


def test_without_a_quorum_the_json_keeps_its_shape(cluster: RunningCluster) -> None:
    cluster.kill_nodes(*cluster.list_members("site-0000-gate")[:2])
    report = cluster.run_release(0, "--query", "tasks", "--timeout", "1", expected_exit_code=75)
    assert (report["site"], report["window"]) == ("site-0000", str(TODAY))
    assert [(item["query"], item["status"], item["values"]) for item in report["releases"]] == [
        ("tasks", "pending", None)
    ]


def test_totals_are_recomputed_if_the_plan_is_replaced_while_files_are_read(
    cluster: RunningCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    plan_file, compute_file_totals = tmp_path / "plan.toml", totals.compute_file_totals

    def replace_plan_once(*arguments: object, **options: object) -> object:
        if not plan_file.exists():
            plan_file.write_text(
                'privacy_unit = "contract_id"\n[[query]]\nname = "new"\nkind = "count"\nclip_norm = 1'
            )
            cluster.run_as("owner", "policy", "approve-plan", plan_file)
        return compute_file_totals(*arguments, **options)

    monkeypatch.setattr(totals, "compute_file_totals", replace_plan_once)
    report = client.release_outcomes(
        cluster.get_config("releaser"), write_outcomes(tmp_path / "a.csv"), TODAY
    )
    assert [(item.query, item.values) for item in report.releases] == [("new", [pytest.approx(10, abs=0.2)])]


def test_scheduled_releaser_delivers_the_example_agents_day(
    create_cluster: Callable[..., RunningCluster], tmp_path: Path
) -> None:
    cluster = create_cluster(plan=parse_plan_toml((EXAMPLE_DIRECTORY / "plan.toml").read_bytes()))
    config, window = cluster.get_config("releaser"), TODAY - datetime.timedelta(days=1)
    assert "[schedule]" in run_cli("releaser", "serve", "--config", config, expected_exit_code=2).stderr
    config.write_text(
        f'{config.read_text()}\n[schedule]\ndirectory = "{tmp_path}"\nretry_interval_seconds = 1\n'
    )
    command = [sys.executable, "-m", "egressgate", "releaser", "serve", "--config", config]
    with subprocess.Popen(command) as server:
        try:
            subprocess.run(
                [sys.executable, EXAMPLE_DIRECTORY / "agent.py", tmp_path, str(window)], check=True
            )
            wait_until(lambda: sum(bool(item["delivered_at"]) for item in list_logged_releases(cluster)) == 3)
        finally:
            server.send_signal(signal.SIGTERM)
    assert server.returncode == 0
    report = cluster.run_as("releaser", "release", tmp_path / str(window), "--window", window)
    assert [item["duplicate"] for item in report["releases"]] == [True] * 3
    assert 10_000 < report["releases"][0]["values"][0] < 12_000
    assert (report["warnings"], report["diagnostics"]["row_count"]) == ([], 12_000)


def test_rows_that_release_refuses_do_not_hold_a_scheduled_day_back(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    config, window = cluster.get_config("releaser"), TODAY - datetime.timedelta(days=1)
    day_directory = tmp_path / "outcomes" / str(window)
    day_directory.mkdir(parents=True)
    units = [*range(10, 20), *["7", "7.0", "C-17", "c-17", "NULL"] * 4]
    rows = "".join(f'{unit},indemnity,accepted,"the \\"cap\\", as agreed"\n' for unit in units)
    (day_directory / "a.csv").write_text(f"contract_id,clause_type,verdict,note\n{rows}")
    (day_directory / "b.jsonl").write_text('{"contract_id": 7, "Verdict": "\\ud83d", "verdict": 1}\n')
    assert "Files: 2." in run_cli("outcomes", "seal", day_directory).stdout
    arguments = ("release", day_directory, "--window", window, "--config", config)
    assert "backslash" in run_cli(*arguments, expected_exit_code=2).stderr
    config.write_text(f'field_quoting = "backslash"\n{config.read_text()}')
    assert "null marker" in run_cli(*arguments, expected_exit_code=2).stderr
    assert list_logged_releases(cluster) == []

    schedule = f'[schedule]\ndirectory = "{day_directory.parent}"\nretry_interval_seconds = 1\n'
    schedule += 'equal_rows = "count"\nambiguous_rows = "skip"\n'
    config.write_text(f'unit_pattern = ".*"\n{config.read_text()}\n{schedule}')
    with subprocess.Popen(
        [sys.executable, "-m", "egressgate", "releaser", "serve", "--config", config]
    ) as server:
        try:
            wait_until(lambda: any(item["delivered_at"] for item in list_logged_releases(cluster)))
        finally:
            server.send_signal(signal.SIGTERM)
    clean_file = write_outcomes(tmp_path / "clean.csv")
    report = cluster.run_as("releaser", "release", clean_file, "--window", window, "--query", "tasks")
    (release,) = report["releases"]
    assert release["duplicate"]
    # Unit 7 is clipped to 4. Splitting it, or counting any other repeated label, would add 4.
    assert release["values"] == [pytest.approx(14, abs=2)]
