"""`policy pause` on a running cluster whose witnesses, vendor, replicas or owner's key are unavailable."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.owner.files import hold_lock
from tests.faults.scenario import GATE, SHARD, WITNESSES, Scenario
from tests.support.cluster import run_cli, wait_until


@pytest.fixture(params=[2, 3, 4], autouse=True, ids="format-{}".format)
def has_stop_entries(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    """Provision the sites in each format. In format 2, only the owner's signed pause logs a stop."""
    monkeypatch.setattr("egressgate.provision.site.LOG_FORMAT", request.param)
    return request.param >= 3


def list_policy_changes(scenario: Scenario) -> list[str]:
    return [change.type for change in scenario.audit().policy_changes]


def run_policy(scenario: Scenario, *arguments: object, expected_exit_code: int = 0) -> Any:
    return scenario.cluster.run_as("owner", "policy", *arguments, expected_exit_code=expected_exit_code)


def test_bare_majority_stops_without_the_outside_and_the_entry_follows(
    create_scenario: Callable[..., Scenario], has_stop_entries: bool
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    scenario.release()
    cluster.kill_nodes(*cluster.list_members(SHARD))
    committed = scenario.release(status="logged")
    # The next leader cannot pass its rollback check.
    cluster.kill_nodes(*WITNESSES, cluster.get_leader(GATE))

    result = run_policy(scenario, "pause")
    assert (result["proof"], result["is_signed"]) == (None, not has_stop_entries)
    assert [row["index"] for row in result["undelivered_releases"]] == [
        each.index for each in committed.releases
    ]
    scenario.release(status="refused")
    policy = run_policy(scenario, "show")
    assert policy["is_paused"] and policy["stop"] is not None
    assert has_stop_entries or policy["stop"]["pause"] is not None

    cluster.cut_power(*cluster.list_members(GATE))
    cluster.restore_service()
    scenario.release(status="refused")
    entry_type = "stop" if has_stop_entries else "pause"
    wait_until(lambda: list_policy_changes(scenario)[-1] == entry_type)
    assert run_policy(scenario, "show")["stop"] is None
    run_policy(scenario, "resume")
    assert list_policy_changes(scenario)[-2:] == [entry_type, "resume"]
    scenario.verify_history()


def test_audit_shows_a_stop_while_two_witnesses_are_down(create_scenario: Callable[..., Scenario]) -> None:
    scenario = create_scenario(site_count=1)
    scenario.release()
    scenario.cluster.kill_nodes(*WITNESSES[:2])
    assert run_policy(scenario, "pause")["proof"] is None
    report = scenario.cluster.run_as("auditor", "audit", expected_exit_code=75)
    assert "stopped" in [finding["check"] for finding in report["warnings"]]


def test_stop_under_load_needs_no_key_or_lock_and_resuming_needs_the_key(
    scenario: Scenario, tmp_path: Path, has_stop_entries: bool
) -> None:
    owner_directory = scenario.cluster.get_config("owner").parent / "owner"
    offline_directory = (owner_directory / "keys").rename(tmp_path / "offline")
    with hold_lock(owner_directory / "archive" / "lock"):
        assert not run_policy(scenario, "pause", "--timeout", 3)["is_signed"]
    last_index = max(row.index for row in wait_for_deliveries(scenario))

    error = run_policy(scenario, "pause", expected_exit_code=2)["error"]
    assert error["code"] == "signature-needed" and "releases are stopped" in error["message"]
    assert run_policy(scenario, "resume", expected_exit_code=2)["error"]["code"] == "signature-needed"
    scenario.cluster.kill_nodes(scenario.cluster.get_leader(GATE))
    scenario.release(status="refused")
    assert max(row.index for row in wait_for_deliveries(scenario)) == last_index
    shown = run_cli("policy", "show", "--config", scenario.cluster.get_config("owner")).stdout
    if has_stop_entries:
        assert f"logged with ID {run_policy(scenario, 'show')['stop_id']}" in shown
        assert scenario.audit().budget.is_paused
    else:
        assert "the signed pause is outstanding" in shown
        assert "stopped" in [finding.check for finding in scenario.audit().warnings]

    offline_directory.rename(owner_directory / "keys")
    run_policy(scenario, "resume")
    assert list_policy_changes(scenario)[-2:] == ["stop" if has_stop_entries else "pause", "resume"]
    report = scenario.audit()
    assert not report.budget.is_paused and "stopped" not in [finding.check for finding in report.warnings]
    scenario.verify_history()


def wait_for_deliveries(scenario: Scenario) -> list[Any]:
    scenario.wait_for_delivery()
    return scenario.audit().releases


def stop_without_entry(scenario: Scenario, offline_directory: Path, has_stop_entries: bool) -> list[str]:
    """Leave a stop that only the replicas and the archive hold. Return the nodes that were killed."""
    (scenario.cluster.get_config("owner").parent / "owner" / "keys").rename(offline_directory)
    killed_nodes = WITNESSES if has_stop_entries else []
    scenario.cluster.kill_nodes(*killed_nodes)
    run_policy(scenario, "pause", expected_exit_code=0 if has_stop_entries else 2)
    return killed_nodes


def test_recovery_restores_a_stop_that_every_replica_lost(
    create_scenario: Callable[..., Scenario], tmp_path: Path, has_stop_entries: bool
) -> None:
    scenario = create_scenario(site_count=1)
    cluster, members = scenario.cluster, scenario.cluster.list_members(GATE)
    run_policy(scenario, "pause")
    cluster.back_up_disks(*members)  # The refill will end this pause, and must not end the stop.
    run_policy(scenario, "resume")
    scenario.release()
    key_directory = cluster.get_config("owner").parent / "owner" / "keys"
    offline_directory = tmp_path / "offline"
    killed_nodes = stop_without_entry(scenario, offline_directory, has_stop_entries)
    cluster.replace_disks("old", *members)
    cluster.start_nodes([*killed_nodes, *members])

    recovery = cluster.run_as("owner", "gate", "recover")
    assert recovery["is_stopped"] and recovery["refilled_count"] == 3
    scenario.release(status="refused")
    offline_directory.rename(key_directory)
    run_policy(scenario, "resume")
    assert "is_stopped" not in cluster.run_as("owner", "gate", "recover")
    scenario.release()


def test_policy_shows_a_stop_that_a_restore_undid_unnoticed(
    create_scenario: Callable[..., Scenario], tmp_path: Path, has_stop_entries: bool
) -> None:
    scenario = create_scenario(site_count=1)
    cluster, members = scenario.cluster, scenario.cluster.list_members(GATE)
    cluster.back_up_disks(*members)
    stop_without_entry(scenario, tmp_path / "offline", has_stop_entries)
    cluster.replace_disks("old", *members)
    cluster.restore_service()
    assert run_policy(scenario, "show")["is_stop_lost"]
    cluster.run_as("owner", "gate", "recover")
    scenario.release(status="refused")


def test_refilled_resume_ends_a_restored_stop_that_it_names(
    create_scenario: Callable[..., Scenario], tmp_path: Path, has_stop_entries: bool
) -> None:
    scenario = create_scenario(site_count=1)
    cluster, members = scenario.cluster, scenario.cluster.list_members(GATE)
    stop_without_entry(scenario, tmp_path / "offline", has_stop_entries)
    cluster.back_up_disks(*members)
    (tmp_path / "offline").rename(cluster.get_config("owner").parent / "owner" / "keys")
    cluster.restore_service()
    run_policy(scenario, "resume")
    scenario.release()
    cluster.replace_disks("old", *members)
    cluster.start_nodes(members)

    recovery = cluster.run_as("owner", "gate", "recover")
    if has_stop_entries:
        assert "is_stopped" not in recovery
    else:  # A resume without a stop_id may be older than the stop.
        assert recovery["is_stopped"]
        scenario.release(status="refused")
        run_policy(scenario, "resume")
    assert not run_policy(scenario, "show")["is_paused"]
    scenario.release()
