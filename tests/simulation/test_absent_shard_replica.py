"""A shard replica that is down during a recovery, and alone holds an entry that the restore lost."""

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise

LOST_ENTRY_STEPS = (
    "backup a; down shard-0 12; {command}; wait 2; down shard-0; restore a gate witnesses owner; "
    "up shard-0 12; wait 5"
)


def recover_and_start_replica(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).exit_code == 0
    actions.take_backup(simulation, "recovered")
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "30")
    actions.restart_hosts(simulation, "gate")
    actions.wait_seconds(simulation, "5")


def read_policy(simulation: Simulation) -> dict:
    return simulation.run_as("owner", "policy", "show").output


@run_check_after(LOST_ENTRY_STEPS.format(command="lifetime-cap 10"))
def test_returning_shard_replica_halts_no_recovered_gate(simulation: Simulation) -> None:
    recover_and_start_replica(simulation)
    result = actions.release_window(simulation, "0")
    assert result.exit_code == 0, result
    assert read_policy(simulation)["lifetime_cap"]


@run_check_after(LOST_ENTRY_STEPS.format(command="lifetime-cap 10"))
def test_gate_that_is_restored_to_after_a_recovery_copies_nothing(simulation: Simulation) -> None:
    recover_and_start_replica(simulation)
    actions.restore_backup(simulation, "recovered", "gate")
    actions.wait_seconds(simulation, "30")
    assert "gate recover" in str(actions.release_window(simulation, "0"))
    assert actions.recover_gate(simulation).output["refilled_count"] == 1


@pytest.mark.parametrize(
    "requires_no_halt",
    [
        False,
        pytest.param(True, marks=mark_known_issue("only the owner may copy a lost entry into a paused log")),
    ],
)
def test_returning_shard_replica_ends_no_pause(requires_no_halt: bool) -> None:
    @run_check_after("pause; wait 1; " + LOST_ENTRY_STEPS.format(command="resume"))
    def check_pause(simulation: Simulation) -> None:
        recover_and_start_replica(simulation)
        policy = read_policy(simulation)
        assert policy["is_paused"], policy
        require_promise(not (requires_no_halt and policy["halt_reason"]), policy)

    check_pause()


@run_check_after(
    "recover; backup a; lifetime-cap 20; wait 2; down shard-0 12; lifetime-cap 10; wait 2; down shard-0; "
    "restore a gate witnesses owner; up shard-0 12; wait 5"
)
def test_leader_copies_returned_entries_after_a_second_recovery(simulation: Simulation) -> None:
    assert read_policy(simulation)["halt_reason"]
    assert actions.recover_gate(simulation).exit_code == 0
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "900")
    assert read_policy(simulation)["halt_reason"] is None


@mark_known_issue("the successor's final checkpoint is signed before the replica returns")
@run_check_after(
    "backup a; lifetime-cap 10; backup b; lifetime-cap 9; wait 2; backup c; "
    "restore a gate witnesses shard-0; restore b owner; wait 5"
)
def test_entry_beyond_a_final_checkpoint_is_no_violation(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output["successor"]
    assert actions.audit_site(simulation).exit_code == 0
    actions.restore_host(simulation, simulation.cluster.list_hosts("shard-0")[0], simulation.backups["c"])
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "900")
    result = actions.audit_site(simulation)
    checks = {each["check"] for each in result.output["violations"]}
    assert checks <= {"last-witnessed"}, result
    require_promise(not checks, result.output["violations"])
