"""A shard replica that is down during a recovery, and alone holds an entry that the restore lost."""

from unittest import mock

from egressgate.errors import UnavailableError
from egressgate.signedlog.outbound import Outbound
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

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
def test_returning_shard_replica_halts_the_gate_until_one_free_recovery(simulation: Simulation) -> None:
    recover_and_start_replica(simulation)
    assert "gate recover" in str(actions.release_window(simulation, "0"))
    output = actions.recover_gate(simulation).output
    assert (output["refilled_count"], output["successor"]) == (1, None)
    result = actions.release_window(simulation, "0")
    assert result.exit_code == 0, result
    assert read_policy(simulation)["lifetime_cap"]


@run_check_after("pause; wait 1; " + LOST_ENTRY_STEPS.format(command="resume"))
def test_returning_shard_replica_ends_no_pause(simulation: Simulation) -> None:
    recover_and_start_replica(simulation)
    policy = read_policy(simulation)
    assert policy["is_paused"] and "gate recover" in policy["halt_reason"], policy


@run_check_after(
    "backup a; lifetime-cap 10; backup b; lifetime-cap 9; wait 2; backup c; "
    "restore a gate witnesses shard-0; restore b owner; wait 5"
)
def test_entry_beyond_a_final_checkpoint_is_no_violation_once_it_is_paid(
    simulation: Simulation,
) -> None:
    assert actions.recover_gate(simulation).output["successor"]
    assert actions.audit_site(simulation).exit_code == 0
    actions.restore_host(simulation, simulation.cluster.list_hosts("shard-0")[0], simulation.backups["c"])
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "900")
    result = actions.audit_site(simulation)
    checks = {each["check"] for each in result.output["violations"]}
    assert checks <= {"last-witnessed"}, result
    assert (
        "beyond-declared-end" in actions.recover_gate(simulation).output["successor"]["full_forfeit_reasons"]
    )
    assert actions.audit_site(simulation).output["violations"] == []


def check_late_deliveries(simulation: Simulation, expected_file_deliveries: list[str]) -> None:
    actions.wait_seconds(simulation, "900")
    rows = actions.audit_site(simulation).output["releases"][2:]
    assert [row["delivery"] for row in rows if row["query"] == "update"] == expected_file_deliveries
    assert {row["delivery"] for row in rows if row["query"] == "tasks"} == {"delivered"}
    assert not simulation.run_as("operator", "model", "merge", "--label", "late").output["deferred_sites"]


@run_check_after(
    "deploy files; release 6; down shard-0 12; release 1; down shard-0 0; restore empty gate; up shard-0 12; "
    "wait 2; recover; up"
)
def test_successor_logs_the_loss_of_the_file_of_a_late_entry(simulation: Simulation) -> None:
    check_late_deliveries(simulation, ["lost"])


@run_check_after("deploy files; release 6; wait 2; backup early")
def test_gate_delivers_the_file_of_a_withheld_entry_that_the_shard_regains(simulation: Simulation) -> None:
    with mock.patch.object(Outbound, "send_chunks", side_effect=UnavailableError("outage")):
        actions.release_window(simulation, "1")
        actions.take_backup(simulation, "first")
        actions.release_window(simulation, "0")
        actions.take_backup(simulation, "second")
        actions.restore_backup(simulation, "first", "gate")
        actions.restore_backup(simulation, "early", "shard-0")
        actions.stop_hosts(simulation, "model-log")
        assert len(actions.recover_gate(simulation, "skip-model-log").output["withheld_releases"]) == 2
    actions.restore_host(
        simulation, simulation.cluster.list_hosts("shard-0")[0], simulation.backups["second"]
    )
    actions.start_hosts(simulation)
    check_late_deliveries(simulation, ["delivered", "lost"])
