"""Power loss, and disks that are full, failing, slow, damaged, old or empty."""

import contextlib
import resource
import sqlite3
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.faults.scenario import FAILURE_TIMEOUT_SECONDS, GATE, GROUPS, MODEL_LOG, SHARD, WITNESSES, Scenario
from tests.support.cluster import wait_until

CreateScenario = Callable[..., Scenario]


@pytest.mark.parametrize("extent", ["leaders", "site", "vendor", "everything"])
def test_power_loss_loses_no_acknowledged_release(scenario: Scenario, extent: str) -> None:
    cluster = scenario.cluster
    for _ in range(3):
        names = {
            "leaders": [*map(cluster.get_leader, GROUPS), WITNESSES[0]],
            "site": cluster.list_members(GATE),
            "vendor": [node.name for node in cluster.nodes if not node.site],
            "everything": [node.name for node in cluster.nodes],
        }[extent]
        batch = scenario.take_batch()
        scenario.merge()
        scenario.release(batch)
        cluster.cut_power(*names)
        cluster.restore_service()
        assert all(release.duplicate for release in scenario.release(batch, input_index=1).releases)
    scenario.verify_history()


@pytest.mark.parametrize("group", GROUPS)
def test_leader_stops_after_a_failed_sync_or_write(scenario: Scenario, group: str) -> None:
    cluster = scenario.cluster
    leader = cluster.get_leader(group)
    cluster.set_faults(leader, is_sync_failing=True)
    scenario.require_progress()
    cluster.wait_for_exit(leader)
    cluster.set_faults(leader)
    cluster.cut_power(leader)
    cluster.restore_service()

    # With a file size limit, the kernel refuses the writes of SQLite too.
    leader_status = cluster.get_node(cluster.get_leader(group))
    resource.prlimit(leader_status.pid, resource.RLIMIT_FSIZE, (8192, 8192))
    scenario.require_progress()
    cluster.wait_for_exit(leader_status.name)
    scenario.verify_history()


@pytest.mark.parametrize("group", [GATE, SHARD])
def test_release_is_not_acknowledged_while_a_majority_cannot_sync(scenario: Scenario, group: str) -> None:
    cluster = scenario.cluster
    followers = cluster.list_followers(group)
    for name in followers:
        cluster.set_faults(name, is_sync_failing=True)
    batch = scenario.take_batch()
    scenario.release(batch, status="pending" if group == GATE else "logged")
    for name in followers:
        cluster.wait_for_exit(name)
        cluster.set_faults(name)
    cluster.restore_service()
    scenario.release(batch, input_index=1)
    scenario.verify_history()


def test_slow_disks_only_cost_time(scenario: Scenario) -> None:
    names = [node.name for node in scenario.cluster.nodes]
    for name in names:
        scenario.cluster.set_faults(name, sync_delay_seconds=0.3)
    scenario.require_progress()
    for name in names:
        scenario.cluster.set_faults(name)
    scenario.verify_history()


@pytest.mark.parametrize("group", [GATE, SHARD])
def test_leader_with_a_stalled_disk_does_not_stop_its_group(scenario: Scenario, group: str) -> None:
    leader = scenario.cluster.get_leader(group)
    scenario.cluster.set_faults(leader, sync_delay_seconds=3600)
    scenario.require_progress()
    scenario.cluster.set_faults(leader)
    scenario.cluster.cut_power(leader)
    scenario.verify_history()


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
@pytest.mark.parametrize("group", [GATE, SHARD])
def test_flipped_bit_in_the_log_is_repaired_from_peers(
    scenario: Scenario, group: str, is_running: bool
) -> None:
    cluster, batch = scenario.cluster, scenario.take_batch()
    digest = scenario.release(batch).releases[0].payload_sha256.encode()
    scenario.require_progress()
    leader = cluster.get_leader(group)
    log_file = cluster.get_data_directory(leader) / ("raft.log" if group == GATE else "mirrors.log")
    if not is_running:
        cluster.kill_nodes(leader)
    cluster.flip_bits(leader, log_file.name, digest)
    cluster.start_nodes([leader])
    scenario.release(batch, input_index=1)
    wait_until(
        lambda: cluster.get_metric(
            leader, "raft_repaired_entries_total" if group == GATE else "shard_damaged_records"
        )
    )
    wait_until(lambda: digest in log_file.read_bytes())
    scenario.verify_history()


def list_filled_tables(database_file: Path) -> list[str]:
    with contextlib.closing(sqlite3.connect(database_file)) as database:
        names = [name for (name,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table'")]
        return [name for name in names if database.execute(f"SELECT 1 FROM {name}").fetchone()]


def flip_bit_in_rows(database_file: Path, table: str, column_index: int) -> None:
    """Damage one column of every row through SQLite, so that only the product's own checks can notice."""

    def flip_bit(value: bytes | str | int) -> bytes | str | int:
        if isinstance(value, bytes):
            middle = len(value) // 2
            return value[:middle] + bytes([value[middle] ^ 1]) + value[middle + 1 :]
        return value ^ 2**20 if isinstance(value, int) else chr(ord(value[0]) ^ 1) + value[1:]

    with contextlib.closing(sqlite3.connect(database_file)) as database, database:
        database.create_function("flip_bit", 1, flip_bit)
        column = database.execute(f"PRAGMA table_info({table})").fetchall()[column_index][1]
        database.execute(f"UPDATE OR IGNORE {table} SET {column} = flip_bit({column})")


@pytest.mark.parametrize("column_index", [0, -1], ids=["key", "value"])
@pytest.mark.parametrize("group", GROUPS)
def test_flipped_bits_in_each_derived_table_of_every_replica_give_no_wrong_answer(
    scenario: Scenario, group: str, column_index: int
) -> None:
    cluster, batch = scenario.cluster, scenario.take_batch()
    scenario.release(batch)
    for _ in range(8):
        scenario.release(scenario.take_batch(40))
    members = cluster.list_members(group)
    database_files = [cluster.get_data_directory(name) / "derived.sqlite" for name in members]
    wait_until(lambda: len(list_filled_tables(database_files[0])) > 2)
    rebuild_count, rebuild_metric = 0, "shard_rebuilds_total" if group == SHARD else "raft_rebuilds_total"
    for table in list_filled_tables(database_files[0]):
        wait_until(lambda table=table: all(table in list_filled_tables(file) for file in database_files))
        cluster.kill_nodes(*members)
        for database_file in database_files:
            flip_bit_in_rows(database_file, table, column_index)
        cluster.start_nodes(members)
        scenario.release(batch, input_index=1)
        scenario.require_progress()
        rebuild_count += sum(cluster.get_metric(name, rebuild_metric) for name in members)
    assert rebuild_count > 0
    scenario.verify_history()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_one_old_or_empty_disk_in_each_group_catches_up(scenario: Scenario, disk: str) -> None:
    cluster = scenario.cluster
    cluster.back_up_disks(*(node.name for node in cluster.nodes))
    for witness in WITNESSES[:2]:
        scenario.require_progress()
        cluster.replace_disks(disk, *map(cluster.get_leader, GROUPS), witness)
        cluster.restore_service()
        # The restored witness is now needed for a quorum.
        cluster.kill_nodes(WITNESSES[3])
        scenario.require_progress()
        cluster.restore_service()
    scenario.verify_history()


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("group", GROUPS)
def test_old_or_empty_disk_cannot_form_a_quorum_with_a_lagging_member(
    scenario: Scenario, group: str, disk: str
) -> None:
    """Plain Raft loses the writes that only the leader and the restored member had acknowledged."""
    cluster = scenario.cluster
    leader = cluster.get_leader(group)
    lagging, restored = (name for name in cluster.list_members(group) if name != leader)
    cluster.back_up_disks(restored)
    cluster.kill_nodes(lagging)
    scenario.require_progress()
    cluster.kill_nodes(leader)
    cluster.replace_disks(disk, restored)
    cluster.start_nodes([lagging, restored])
    if group == MODEL_LOG:
        assert scenario.loop.run_task(scenario.merger.merge("no-quorum", FAILURE_TIMEOUT_SECONDS)) is None
    else:
        scenario.release(status="pending" if group == GATE else "logged")
    assert not any(node.is_leader for node in cluster.get_status() if node.group == group)
    assert cluster.get_metric(restored, "ready") == 0
    scenario.verify_history()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_gates_refill_a_shard_that_lost_every_disk(create_scenario: CreateScenario, disk: str) -> None:
    scenario = create_scenario(recheck_interval_seconds=1)
    replicas = scenario.cluster.list_members(SHARD)
    scenario.cluster.back_up_disks(*replicas)
    scenario.start_load()
    for _ in range(2):
        scenario.require_progress()
    scenario.cluster.replace_disks(disk, *replicas)
    scenario.cluster.restore_service()
    scenario.merge()
    scenario.verify_history()
