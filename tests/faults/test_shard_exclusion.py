"""A shard of real processes under load, which loses one replica and reboots the others."""

from collections.abc import Callable
from pathlib import Path

import pytest

from egressgate.api.exclusion import EXCLUDE_COMMAND
from tests.faults.cluster import FaultyCluster
from tests.faults.scenario import SHARD, Scenario
from tests.support.cluster import run_cli, wait_until


@pytest.fixture
def has_files() -> bool:
    return True


def get_config_path(cluster: FaultyCluster, name: str) -> Path:
    return cluster.directory / cluster.topology.select_by_name([name])[0].config_file


def test_survivors_reboot_and_lose_a_disk_while_a_replica_is_dead(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    *survivors, dead = names = cluster.list_members(SHARD)
    for name in names:
        path = get_config_path(cluster, name)
        path.write_text(f"exclusion_timeout_seconds = 1\n{path.read_text()}")
    cluster.kill_nodes(*names)
    cluster.restore_service()
    scenario.start_load()
    scenario.release()
    cluster.back_up_disks(survivors[0])
    cluster.cut_power(dead)
    wait_until(lambda: cluster.get_metric(survivors[0], "excluded_members") == 1)
    scenario.release()
    for rebooted in (survivors[:1], survivors[1:], survivors):
        cluster.cut_power(*rebooted)
        cluster.start_nodes(rebooted)
        scenario.release()
    cluster.cut_power(*survivors)
    cluster.replace_disks("old", survivors[0])
    cluster.start_nodes(survivors)
    scenario.require_progress()
    cluster.restore_service()
    wait_until(lambda: all(cluster.get_metric(name, "excluded_members") == 0 for name in names))
    cluster.kill_nodes(survivors[0])
    scenario.release()
    scenario.verify_history()


def test_command_resumes_a_shard_after_a_power_cut(create_scenario: Callable[..., Scenario]) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    dead, *survivors = names = cluster.list_members(SHARD)
    scenario.start_load()
    scenario.require_progress()
    cluster.cut_power(*names)
    cluster.start_nodes(survivors)
    wait_until(lambda: all(cluster.get_metric(name, "awaited_members") == 1 for name in survivors))
    result = run_cli(
        "node", "check-stop", "--config", get_config_path(cluster, survivors[0]), expected_exit_code=None
    )
    assert EXCLUDE_COMMAND in result.stdout + result.stderr
    cluster.run_as("operator", "node", "exclude", dead, "--disks-not-restored")
    scenario.require_progress()
    cluster.cut_power(*survivors)
    cluster.start_nodes(survivors)
    scenario.release()
    scenario.verify_history()
