"""A witness that is down during a recovery, and alone holds a lost roster or checkpoint."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.shrinking import find_failure
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps


@run_check_after(
    "backup a; down witnesses 123; rotate-auditor; restore a gate; up witnesses; down witnesses 0; recover; "
    "cancel; up; wait 5; restart gate; wait 5"
)
def test_returning_witness_halts_no_recovered_gate(simulation: Simulation) -> None:
    result = actions.rotate_auditor_key(simulation)
    assert actions.recover_gate(simulation).exit_code == 0
    actions.cancel_roster_change(simulation)
    assert actions.rotate_auditor_key(simulation).exit_code == 0
    assert result.exit_code == 0, result


def test_returning_checkpoint_halts_no_recovered_gate() -> None:
    steps = (
        "backup b0; down witnesses 123; plan tasks; restore b0 gate; up witnesses; down witnesses 0; "
        "down shard-0; plan tasks; restore b0 gate shard-0; audit; partition@65 gate witnesses; "
        "recover; wait 2"
    )
    assert find_failure(20100019, parse_steps(steps)) is None


@run_check_after(
    "backup a; down witnesses 123; plan tasks; restore a gate; down witnesses 0; up witnesses 123"
)
def test_later_recovery_counts_the_returned_witness(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output["successor"] is None
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "5")
    assert actions.recover_gate(simulation).output["successor"]
