"""The Raft implementation under seeded and scripted schedules, with and without mutations."""

import pytest

from tests.simulation.outcome import ViolationError
from tests.simulation.raft.core_schedule import heal_group, run_core_seed
from tests.simulation.raft.mutations import MUTATIONS
from tests.simulation.raft.node_schedule import run_node_seed
from tests.simulation.raft.scripted_schedules import SCHEDULE_BY_MUTATION, elect_after_rollback

SAFETY_CHECKS = "^(two-leaders|committed-entry-lost|committed-entry-changed|stale-read)"
SEEDS_PER_TEST = 25


@pytest.mark.parametrize("first_seed", range(0, 200, SEEDS_PER_TEST))
@pytest.mark.parametrize("run_seed", [run_core_seed, run_node_seed])
def test_random_schedules_keep_every_invariant(run_seed, first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        run_seed(seed)


def test_seed_replays_identically():
    assert run_node_seed(7) == run_node_seed(7) != run_node_seed(9)


@pytest.mark.parametrize("name", MUTATIONS)
def test_scripted_schedule_passes_the_restart_rule_and_catches_its_mutation(name):
    heal_group(SCHEDULE_BY_MUTATION[name]())
    with MUTATIONS[name](), pytest.raises(ViolationError, match=SAFETY_CHECKS):
        SCHEDULE_BY_MUTATION[name]()


@pytest.mark.parametrize("member_count", [3, 5])
def test_one_more_lost_disk_than_the_bound_is_caught(member_count):
    with pytest.raises(ViolationError, match=SAFETY_CHECKS):
        elect_after_rollback(member_count, extra_lost_disk_count=1)


@pytest.mark.parametrize("name", ["plain-raft", "plain-majority-for-elections", "no-marker"])
def test_random_schedules_catch_a_coarse_mutation(name):
    with MUTATIONS[name](), pytest.raises(ViolationError, match=SAFETY_CHECKS):
        for seed in range(200):
            run_core_seed(seed)


def test_five_members_that_need_a_unanimous_vote_do_not_keep_splitting_it() -> None:
    run_node_seed(2092743)
