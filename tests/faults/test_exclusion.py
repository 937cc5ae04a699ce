"""Reboots and power cuts beside dead replicas of every group, under load. `make test` runs them apart."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.faults.scenario import GATE, GROUPS, SUCCESS_TIMEOUT_SECONDS, Scenario
from tests.support.cluster import SITE, run_cli, wait_until

CreateScenario = Callable[..., Scenario]

COMMAND = "egressgate node exclude NODE --disks-not-restored"
MAX_RESUME_SECONDS = 5.0
DEAD_NAMES = [f"{group}-0" for group in GROUPS]


def list_names(*member_ids: int) -> list[str]:
    return [f"{group}-{member_id}" for group in GROUPS for member_id in member_ids]


def get_node_config(scenario: Scenario, name: str) -> Path:
    return scenario.cluster.directory / scenario.cluster.topology.select_by_name([name])[0].config_file


def set_exclusion_timeout(scenario: Scenario, timeout_seconds: float) -> None:
    cluster, names = scenario.cluster, [node.name for node in scenario.cluster.nodes if node.group]
    cluster.kill_nodes(*names)
    for name in names:
        path = get_node_config(scenario, name)
        path.write_text(f"exclusion_timeout_seconds = {timeout_seconds}\n{path.read_text()}")
    cluster.restore_service()


def wait_for_metric(scenario: Scenario, names: list[str], metric: str, expected: float) -> None:
    wait_until(lambda: all(scenario.cluster.get_metric(name, metric) == expected for name in names))


def require_prompt_progress(scenario: Scenario) -> None:
    """Start a release, a merge and an audit at once. Each must succeed within the limit."""
    clients, batch, start_seconds = scenario.clients[SITE], scenario.take_batch(), time.monotonic()

    def require_audit() -> None:
        report = scenario.loop.run_task(clients.run_audit(SUCCESS_TIMEOUT_SECONDS, is_quorum_up=True))
        assert report is not None and (report.exit_code, report.violations) == (0, [])

    def measure_call(call: Callable[[], object]) -> float:
        call()
        return time.monotonic() - start_seconds

    calls = {"release": lambda: scenario.release(batch), "merge": scenario.merge, "audit": require_audit}
    with ThreadPoolExecutor(len(calls)) as executor:
        durations = dict(zip(calls, executor.map(measure_call, calls.values()), strict=True))
    print("resumed after", {name: round(seconds, 2) for name, seconds in durations.items()})
    assert max(durations.values()) < MAX_RESUME_SECONDS, durations


def require_readmission(scenario: Scenario) -> None:
    scenario.cluster.restore_service()
    wait_for_metric(
        scenario, [node.name for node in scenario.cluster.nodes if node.group], "excluded_members", 0
    )
    scenario.verify_history()


@pytest.mark.parametrize(("replica_count", "has_files"), [(3, False), (3, True), (5, False)])
def test_survivors_reboot_in_turn_and_together_beside_a_dead_replica(
    create_scenario: CreateScenario, replica_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Of five replicas, two are dead."""
    monkeypatch.setattr("egressgate.cluster.local.VENDOR_GROUP_SIZE", replica_count)
    scenario = create_scenario(site_count=1, replica_count=replica_count)
    cluster = scenario.cluster
    set_exclusion_timeout(scenario, 3)
    scenario.start_load()
    scenario.require_progress()
    wait_for_metric(scenario, list_names(0, 1, 2), "excluded_members", 0)
    cluster.back_up_disks(*list_names(2))
    dead_ids, survivor_ids = ((0,), (1, 2)) if replica_count == 3 else ((0, 4), (1, 2, 3))
    cluster.cut_power(*list_names(*dead_ids))
    survivors = list_names(*survivor_ids)
    wait_for_metric(scenario, survivors, "excluded_members", len(dead_ids))
    scenario.require_progress()
    for names in (*map(list_names, survivor_ids), survivors):
        cluster.cut_power(*names)
        cluster.start_nodes(names)
        require_prompt_progress(scenario)
    for disk, member_id, names in (("old", 2, survivors), ("empty", 1, list_names(1))):
        wait_for_metric(scenario, survivors, "ready", 1)  # Only one disk may lack data at a time.
        cluster.cut_power(*names)
        cluster.replace_disks(disk, *list_names(member_id))
        cluster.start_nodes(names)
        scenario.require_progress()
    require_readmission(scenario)


def test_planned_reboot_excludes_a_dead_replica_before_the_timeout(create_scenario: CreateScenario) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    scenario.start_load()
    scenario.require_progress()
    cluster.cut_power(*DEAD_NAMES)
    # This check waits for the dead replica's reply for longer than a shutdown requires of its silence.
    verdict = run_cli(
        "node",
        "check-stop",
        "--config",
        get_node_config(scenario, f"{GATE}-1"),
        "--json",
        expected_exit_code=3,
    )
    assert verdict.json["excluded_ids"] == []
    for name in list_names(1):
        cluster.signal_node(name, signal.SIGTERM)
        cluster.wait_for_exit(name)
        shutil.rmtree(cluster.topology.select_by_name([name])[0].runtime_directory)
    cluster.start_nodes(list_names(1))
    require_prompt_progress(scenario)
    for group in GROUPS:
        verdict = run_cli(
            "node", "check-stop", "--config", get_node_config(scenario, f"{group}-1"), expected_exit_code=3
        )
        assert "member 0: excluded" in verdict.stdout and "resumes by itself" in verdict.stdout
    checks = cluster.run_as("owner", "site", "doctor", expected_exit_code=None)["checks"]
    assert any(check["status"] == "warning" and "excluded member 0" in check["detail"] for check in checks)
    require_readmission(scenario)


def test_power_cut_that_one_replica_does_not_survive_needs_one_command(
    create_scenario: CreateScenario,
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    scenario.start_load()
    scenario.require_progress()
    cluster.cut_power(*list_names(0, 1, 2))
    cluster.start_nodes(list_names(1, 2))
    wait_for_metric(scenario, list_names(1, 2), "awaited_members", 1)

    owner, operator = ("--config", cluster.get_config("owner")), ("--config", cluster.operator_config)
    for arguments in (
        ("policy", "show", "--timeout", 1, *owner),
        ("model", "list", "--timeout", 1, *operator),
        ("fleet", "status", "--timeout", 4, *operator),
        ("site", "doctor", *owner),
        *(("node", "check-stop", "--config", get_node_config(scenario, name)) for name in list_names(1)),
    ):
        result = run_cli(*arguments, expected_exit_code=None)
        assert result.exit_code and COMMAND in " ".join((result.stdout + result.stderr).split()), arguments
    for arguments, message in (
        (("gate-0", *owner), "pass --disks-not-restored"),
        (("gate-1", "--disks-not-restored", *owner), "member 1 is running"),
        (("gate-7", "--disks-not-restored", *owner), "no node named"),
        (("witness-0", "--disks-not-restored", *operator), "is no replica"),
    ):
        assert message in run_cli("node", "exclude", *arguments, expected_exit_code=2).stderr

    for _ in range(2):  # A repetition changes nothing.
        for role, name in zip(("owner", "operator", "operator"), DEAD_NAMES, strict=True):
            assert cluster.run_as(role, "node", "exclude", name, "--disks-not-restored")["excluded"] == [name]
        require_prompt_progress(scenario)
    cluster.cut_power(*list_names(1, 2))
    cluster.start_nodes(list_names(1, 2))
    require_prompt_progress(scenario)
    require_readmission(scenario)
