"""A shard replica that is down during a recovery, and alone holds an entry that the restore lost."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise


@mark_known_issue("a recovery reads a majority of the shard, which later copies a minority's entry")
@run_check_after(
    "backup a; down shard-0 12; lifetime-cap 10; wait 2; down shard-0; restore a gate witnesses owner; "
    "up shard-0 12; wait 5"
)
def test_returning_shard_replica_halts_no_recovered_gate(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).exit_code == 0
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "30")
    actions.restart_hosts(simulation, "gate")
    actions.wait_seconds(simulation, "5")
    result = actions.release_window(simulation, "0")
    assert actions.recover_gate(simulation).exit_code == 0
    assert simulation.run_as("owner", "policy", "show").output["lifetime_cap"]
    require_promise(result.exit_code == 0, result)
