"""A whole site that is restored from a backup halts, and `gate recover` brings it back without a refund."""

import datetime
from collections.abc import Callable

import pytest

from tests.faults.scenario import GATE, GROUPS, OTHER_SITE, SHARD, WITNESSES, Scenario
from tests.load.clients import Batch
from tests.support.cluster import wait_until
from tests.support.roster_proof import assume_fresh_proof

NEXT_QUARTER = datetime.datetime(2030, 4, 2, tzinfo=datetime.UTC)


@pytest.fixture
def has_replay() -> bool:
    return True


def restore_site(scenario: Scenario, disk: str, lost_batch: Batch) -> None:
    """Replace every gate disk, and require that the site halts instead of releasing `lost_batch` again."""
    cluster, members = scenario.cluster, scenario.cluster.list_members(GATE)
    cluster.replace_disks(disk, *members)
    scenario.may_lack_replay_records = True
    cluster.start_nodes(members)
    scenario.release(lost_batch, status="pending", input_index=1)
    wait_until(lambda: any(cluster.get_metric(name, "is_halted") for name in members))
    scenario.release(status="pending")


def verify_successor(scenario: Scenario) -> None:
    scenario.cluster.run_as("owner", "policy", "resume")
    scenario.release(status="refused")
    scenario.cluster.set_clock(NEXT_QUARTER)
    for clients in scenario.clients.values():
        clients.reset_windows(1)
    assert scenario.verify_history().counts["successor logs"] == 1


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_restored_site_halts_and_is_refilled_from_its_mirror(
    create_scenario: Callable[..., Scenario], disk: str
) -> None:
    scenario = create_scenario()
    scenario.start_load([OTHER_SITE])
    scenario.release()
    scenario.cluster.back_up_disks(*scenario.cluster.list_members(GATE))
    batch = scenario.take_batch(10)
    scenario.release(batch)
    rho_spent = scenario.audit().periods[0].rho_spent
    restore_site(scenario, disk, batch)
    recovery = scenario.cluster.run_as("owner", "gate", "recover")
    assert recovery["refilled_count"] >= 10 and recovery["successor"] is None
    assert all(release.duplicate for release in scenario.release(batch, input_index=1).releases)
    assert scenario.audit().periods[0].rho_spent == rho_spent
    assert scenario.verify_history().counts["successor logs"] == 0


def test_restored_site_whose_mirror_lacks_entries_starts_a_successor_with_no_budget(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario()
    cluster = scenario.cluster
    scenario.require_progress()
    cluster.back_up_disks(*cluster.list_members(GATE))
    scenario.release()
    cluster.kill_nodes(*cluster.list_members(SHARD))
    batch = scenario.take_batch(10)
    index = scenario.release(batch, status="logged").releases[-1].index
    scenario.require_incomplete_audit("unavailable", covered_index=index)
    restore_site(scenario, "old", batch)
    cluster.start_nodes(cluster.list_members(SHARD))
    assert cluster.run_as("owner", "gate", "recover")["successor"]["lost_entry_count"] == 10
    scenario.release(status="refused")
    scenario.release(batch, status="refused", input_index=1)
    verify_successor(scenario)


def test_restored_site_halts_although_every_witness_lost_its_disk(
    create_scenario: Callable[..., Scenario],
) -> None:
    """The witnesses catch up from the mirror before they answer."""
    scenario = create_scenario()
    scenario.start_load([OTHER_SITE])
    scenario.cluster.back_up_disks(*scenario.cluster.list_members(GATE))
    batch = scenario.take_batch(10)
    scenario.release(batch)
    scenario.cluster.kill_nodes(*scenario.cluster.list_members(GATE))
    scenario.cluster.replace_disks("empty", *WITNESSES)
    scenario.cluster.start_nodes(WITNESSES)
    restore_site(scenario, "old", batch)
    assert scenario.cluster.run_as("owner", "gate", "recover")["successor"] is None
    scenario.release(batch, input_index=1)
    scenario.verify_history()


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("group", GROUPS)
def test_one_intact_replica_refills_two_restored_ones(scenario: Scenario, group: str, disk: str) -> None:
    cluster, batch = scenario.cluster, scenario.take_batch()
    followers = cluster.list_followers(group)
    cluster.back_up_disks(*followers)
    scenario.release(batch)
    scenario.merge()
    cluster.replace_disks(disk, *followers)
    cluster.start_nodes(followers)
    scenario.release(batch, input_index=1)
    scenario.verify_history()


def test_successor_keeps_the_releases_that_the_backup_held_without_a_checkpoint(
    create_scenario: Callable[..., Scenario],
) -> None:
    """The backup holds a charge that was committed but not witnessed, and the mirror holds it too."""
    scenario = create_scenario()
    cluster = scenario.cluster
    scenario.require_progress()
    cluster.kill_nodes(*WITNESSES[:2])
    charged_batch = scenario.take_batch(5)
    with assume_fresh_proof():
        scenario.release(charged_batch, status="pending")
    cluster.back_up_disks(*cluster.list_members(GATE))
    cluster.start_nodes(WITNESSES)
    scenario.release(charged_batch, input_index=1)
    cluster.kill_nodes(*cluster.list_members(SHARD))
    lost_batch = scenario.take_batch(5)
    scenario.release(lost_batch, status="logged")
    restore_site(scenario, "old", lost_batch)
    cluster.start_nodes(cluster.list_members(SHARD))
    assert cluster.run_as("owner", "gate", "recover")["successor"]["lost_entry_count"] == 5
    scenario.release(charged_batch, input_index=1)
    verify_successor(scenario)
