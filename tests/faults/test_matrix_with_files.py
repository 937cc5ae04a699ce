"""The fault tests of outages and disks again, with payload files and with replay enabled."""

# ruff: noqa: F401 - pytest collects the imported tests, and gives them this module's fixtures.

import pytest

from tests.faults.test_disks import (
    test_gates_refill_a_shard_that_lost_every_disk,
    test_leader_stops_after_a_failed_sync_or_write,
    test_old_or_empty_disk_cannot_form_a_quorum_with_a_lagging_member,
    test_one_old_or_empty_disk_in_each_group_catches_up,
    test_power_loss_loses_no_acknowledged_release,
    test_slow_disks_only_cost_time,
)
from tests.faults.test_outages import test_leader_that_cannot_reach_the_outside_is_replaced
from tests.faults.test_random_faults import test_random_overlapping_faults_cost_only_time
from tests.faults.test_routing import test_every_client_works_without_a_path_to_any_leader
from tests.faults.test_shard_paths import (
    test_work_continues_while_sites_get_no_reply_from_each_shard_replica_in_turn,
)


@pytest.fixture
def has_files() -> bool:
    return True


@pytest.fixture
def has_replay() -> bool:
    return True
