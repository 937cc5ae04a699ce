"""A witness that is down during a recovery, and alone holds a roster that the restore lost."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise


@mark_known_issue("a new leader halts for any witness's roster that its log lacks")
@run_check_after(
    "backup a; down witnesses 123; rotate-auditor; restore a gate; up witnesses; down witnesses 0; recover; "
    "cancel; up; wait 5; restart gate; wait 5"
)
def test_returning_witness_halts_no_recovered_gate(simulation: Simulation) -> None:
    result = actions.rotate_auditor_key(simulation)
    assert actions.recover_gate(simulation).exit_code == 0
    actions.cancel_roster_change(simulation)
    assert actions.rotate_auditor_key(simulation).exit_code == 0
    require_promise(result.exit_code == 0, result)
