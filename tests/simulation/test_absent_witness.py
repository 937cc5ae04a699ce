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
def test_one_recovery_ends_the_halt_for_the_roster_of_a_returning_witness(simulation: Simulation) -> None:
    assert "gate recover" in str(actions.rotate_auditor_key(simulation))
    assert actions.recover_gate(simulation).exit_code == 0
    actions.cancel_roster_change(simulation)
    assert actions.rotate_auditor_key(simulation).exit_code == 0


def test_returning_checkpoint_halts_no_recovered_gate() -> None:
    steps = (
        "backup b0; down witnesses 123; plan tasks; restore b0 gate; up witnesses; down witnesses 0; "
        "down shard-0; plan tasks; restore b0 gate shard-0; audit; partition@65 gate witnesses; "
        "recover; wait 2"
    )
    assert find_failure(20100019, parse_steps(steps)) is None


@run_check_after(
    "backup a; down witnesses 123; release 1; restore a gate; up witnesses; down witnesses 0; recover; "
    "down shard-0; release 4; audit; retain 3; down gate; up witnesses"
)
def test_abandoned_tree_is_no_fork_beside_unread_entries(simulation: Simulation) -> None:
    result = simulation.run_as("auditor", "audit")
    assert result.exit_code == 75, result
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "30")
    assert simulation.run_as("auditor", "audit").exit_code == 0


@run_check_after(
    "backup a; down witnesses 123; withdraw 2 2 all; restore a gate; down witnesses 0; up witnesses 123; "
    "recover; release 0; release 1; wait 5; down witnesses 23; restore a gate; up witnesses 0"
)
def test_one_recovery_ends_the_halt_for_a_tree_that_no_quorum_has_ruled_out(simulation: Simulation) -> None:
    assert not simulation.counts["successors"]
    actions.recover_gate(simulation, "skip-lost-witnesses")
    actions.start_hosts(simulation)
    result = actions.recover_gate(simulation)
    assert result.exit_code == 0, result
    successor = result.output["successor"]
    assert successor is None or successor["lost_entry_count"] == 0, successor
    assert actions.recover_gate(simulation).output["successor"] is None
    assert not simulation.run_as("owner", "policy", "show").output["halt_reason"]


@run_check_after(
    "backup a; down witnesses 123; plan tasks; restore a gate; down witnesses 0; up witnesses 123"
)
def test_later_recovery_counts_the_returned_witness(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output["successor"] is None
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "5")
    assert actions.recover_gate(simulation).output["successor"]


@run_check_after("release 3; wait 2; backup a; down witnesses 2; release 2; wait 2; down witnesses 3")
def test_returning_witness_with_a_delivered_release_prevents_a_second_one(simulation: Simulation) -> None:
    for host in simulation.cluster.list_hosts("witnesses", "01"):
        actions.restore_host(simulation, host, simulation.backups["a"])
    actions.start_hosts(simulation, "witnesses", "012")
    actions.restore_backup(simulation, "a", "shard-0", "gate")
    assert actions.recover_gate(simulation).output["successor"] is None
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "5")
    actions.restart_hosts(simulation, "gate")
    assert "the log is halted" in str(actions.release_window(simulation, "2"))
