"""A restored site of log format 1 has lost an erasure that the model log registered."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

LOST_ERASURE_STEPS = (
    "deploy format-1; release 4; backup a; activate-format; erase 2 1; "
    "restore a gate witnesses shard-0 owner; empty-auditor; recover"
)


@run_check_after(f"{LOST_ERASURE_STEPS}; close; withdraw 2 1; erase 2 1; activate-format; erase 2 1")
def test_closed_site_repeats_a_lost_erasure_as_a_withdrawal(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("closure")[0].is_confirmed
    result = actions.merge_releases(simulation)
    assert result.exit_code == 0 and not result.output["deferred_sites"], result.output


@run_check_after(f"{LOST_ERASURE_STEPS}; close; withdraw 9 8; withdraw 7 7")
def test_closed_site_is_asked_for_a_withdrawal(simulation: Simulation) -> None:
    assert "`egressgate policy withdraw --from" in str(actions.merge_releases(simulation).output)


@run_check_after(f"{LOST_ERASURE_STEPS}; withdraw 2 1; withdraw 9 0")
def test_open_site_must_repeat_the_erasure(simulation: Simulation) -> None:
    assert "`egressgate policy erase --from" in str(actions.merge_releases(simulation).output)
