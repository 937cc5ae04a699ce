"""`gate recover` compares the gate's withdrawals with those that the model log registered."""

import dataclasses

import pytest

from egressgate.api.merge_state import READ_SITE_WITHDRAWALS
from egressgate.owner.recovery import model_log
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise

LOSS = "release 2; backup a; withdraw 2 0; restore a gate owner witnesses shard-0; empty-auditor"


def check_lost_withdrawal(simulation: Simulation) -> None:
    result = actions.recover_gate(simulation)
    assert result.exit_code == 0, result
    assert actions.release_window(simulation, "0").exit_code == 3
    assert result.output["is_stopped"] and result.output["successor"] is None
    (command,) = result.output["lost_withdrawals"]
    assert simulation.run_as("owner", *command.strip("`").split()[1:]).exit_code == 0
    assert simulation.run_as("owner", "policy", "resume").exit_code == 0
    assert actions.recover_gate(simulation).output == {"refilled_count": 0, "successor": None}
    assert "the owner withdrew" in str(actions.release_window(simulation, "0"))


@run_check_after(LOSS)
def test_recovered_gate_keeps_a_withdrawal_that_only_the_model_log_holds(simulation: Simulation) -> None:
    check_lost_withdrawal(simulation)


@run_check_after(f"deploy node-backup; {LOSS}")
def test_gate_from_node_backup_keeps_a_registered_withdrawal(simulation: Simulation) -> None:
    check_lost_withdrawal(simulation)


@run_check_after("release 2; backup a; withdraw 2 0; restore a gate")
def test_refilled_withdrawal_causes_no_stop(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output.keys() == {"refilled_count", "successor"}


@run_check_after("withdraw 2 1; backup a; release 0; restore a gate shard-0; recover; resume")
def test_withdrawal_before_a_successor_causes_no_stop(simulation: Simulation) -> None:
    assert simulation.counts["successors"] == 1
    assert actions.recover_gate(simulation).output == {"refilled_count": 0, "successor": None}


@run_check_after("release 2; backup a; withdraw 2 0; restore a gate")
def test_recovery_waits_for_the_registered_withdrawals_unless_skipped(simulation: Simulation) -> None:
    with pytest.MonkeyPatch.context() as monkeypatch:
        endpoint = dataclasses.replace(READ_SITE_WITHDRAWALS, path="/v1/unknown")
        monkeypatch.setattr(model_log, "READ_SITE_WITHDRAWALS", endpoint)
        assert simulation.run_as("owner", "gate", "recover").exit_code == 75
        assert simulation.run_as("owner", "gate", "recover", "--skip-model-log").exit_code == 0


@mark_known_issue("only `gate recover` reads the model log's withdrawals")
@run_check_after(LOSS)
def test_gate_sends_no_withdrawn_window_before_its_recovery(simulation: Simulation) -> None:
    exit_code = actions.release_window(simulation, "0").exit_code
    require_promise(exit_code != 0, "a withdrawn window was delivered")


@pytest.mark.parametrize(("holders", "command_count"), [("gate shard-0", 0), ("gate shard-0 owner", 1)])
def test_successor_lists_only_an_erasure_that_it_does_not_repeat(holders: str, command_count: int) -> None:
    @run_check_after(f"release 2; backup a; erase 2 0; restore a {holders}")
    def check_commands(simulation: Simulation) -> None:
        output = actions.recover_gate(simulation).output
        assert output["successor"] and len(output.get("lost_withdrawals", ())) == command_count

    check_commands()
