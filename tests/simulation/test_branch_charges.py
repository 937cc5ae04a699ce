"""A recovery charges a regained branch once, and only for the periods that have begun."""

from unittest import mock

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.support.known_issues import mark_known_issue, require_promise

SUCCESSOR_STEPS = "restore a gate shard-0; recover; recover"


def compute_recovery_charge(simulation: Simulation, *clock_arguments: str) -> tuple[int, int]:
    """Return the rho that `gate recover` adds to the lifetime spend, and a period's cap."""

    def read_policy() -> dict:
        return simulation.run_as("owner", "policy", "show").output

    earlier = read_policy()
    actions.restore_backup(simulation, "b", "witnesses")
    if clock_arguments:
        actions.set_wrong_clock(simulation, *clock_arguments)
        result = actions.recover_gate(simulation)
        assert result.exit_code == 75 and "correct the wrong clocks" in str(result), result
        actions.set_wrong_clock(simulation)
    assert actions.recover_gate(simulation).exit_code == 0
    return earlier["lifetime_rho_remaining"] - read_policy()["lifetime_rho_remaining"], earlier["period"][
        "rho_cap"
    ]


@pytest.mark.parametrize("group", ["gate", "witnesses"])
def test_fast_clocks_charge_no_further_period(group: str) -> None:
    @run_check_after(
        "lifetime-cap 800; backup a; release 0; backup b; restore a gate witnesses shard-0; release 3; "
        f"release 4; {SUCCESSOR_STEPS}"
    )
    def check_charge(simulation: Simulation) -> None:
        charged_rho, rho_cap = compute_recovery_charge(simulation, group, "20000")
        assert charged_rho == rho_cap

    check_charge()


@pytest.mark.parametrize("restart_steps", ["", "restart gate; "])
def test_middle_of_the_forfeited_branch_is_not_charged_again(restart_steps: str) -> None:
    @run_check_after(
        f"lifetime-cap 80; backup a; release 0; backup b; release 1; release 2; {SUCCESSOR_STEPS}; "
        f"{restart_steps}resume"
    )
    def check_charge(simulation: Simulation) -> None:
        assert compute_recovery_charge(simulation)[0] == 0

    check_charge()


@run_check_after(
    "backup a; release 4; audit; restore a gate witnesses shard-0; release 4; backup b; release 1; "
    "release 0; restore b witnesses"
)
def test_audited_branch_is_charged_if_only_the_gate_contradicts_it(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).exit_code == 0
    check_lifetime_spend(simulation, compute_sent_rho(simulation))


@mark_known_issue("only the gate's disks had the earlier trees of the forfeited branch")
@run_check_after(
    f"lifetime-cap 80; backup a; release 0; backup b; release 1; release 2; {SUCCESSOR_STEPS}; resume; "
    "wait 5; restore empty gate"
)
def test_emptied_gate_charges_no_forfeited_branch_again(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output["successor"] is None
    charged_rho = compute_recovery_charge(simulation)[0]
    require_promise(charged_rho == 0, f"rho {charged_rho} was charged again")


@mark_known_issue("a successor of 0.4.0 lists no charges, so nothing shows which branch it has forfeited")
@run_check_after(
    "lifetime-cap 800; backup a; release 0; backup b; restore a gate witnesses shard-0; release 3; "
    "release 4; restore a gate shard-0"
)
def test_regained_branch_is_charged_after_a_successor_without_charges(simulation: Simulation) -> None:
    with mock.patch(
        "egressgate.gate.recovery.successor.list_successor_charges", return_value=[]
    ):  # As in 0.4.0.
        assert actions.recover_gate(simulation).output["successor"] is not None
    charged_rho, rho_cap = compute_recovery_charge(simulation)
    require_promise(charged_rho == rho_cap, f"rho {charged_rho} was charged for a branch with a release")
