"""A branch that returns after a successor costs one more successor, and a forfeited branch costs nothing."""

from unittest import mock

import pytest

from egressgate.gate.recovery import refill
from egressgate.owner.recovery import decision
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.support.known_issues import mark_known_issue, require_promise

SUCCESSOR_STEPS = "restore a gate shard-0; recover; recover"


def recover_with_earlier_witnesses(simulation: Simulation) -> tuple[int, int]:
    """Return the rho that `gate recover` adds to the lifetime spend, and a period's cap."""

    def read_policy() -> dict:
        return simulation.run_as("owner", "policy", "show").output

    earlier = read_policy()
    actions.restore_backup(simulation, "b", "witnesses")
    result = actions.recover_gate(simulation)
    assert result.exit_code == 0, result
    charged_rho = earlier["lifetime_rho_remaining"] - read_policy()["lifetime_rho_remaining"]
    assert bool(result.output["successor"]) == (charged_rho > 0)
    assert actions.recover_gate(simulation).output["successor"] is None
    check_lifetime_spend(simulation, compute_sent_rho(simulation))
    return charged_rho, earlier["period"]["rho_cap"]


@run_check_after(
    "lifetime-cap 800; backup a; release 0; backup b; restore a gate witnesses shard-0; release 3; "
    f"release 4; {SUCCESSOR_STEPS}"
)
def test_regained_branch_costs_one_full_forfeit(simulation: Simulation) -> None:
    charged_rho, rho_cap = recover_with_earlier_witnesses(simulation)
    assert rho_cap <= charged_rho <= 2 * rho_cap  # The period, in each of the two branches.


@pytest.mark.parametrize("later_steps", ["resume", "restart gate; resume"])
def test_middle_of_the_forfeited_branch_is_not_charged_again(later_steps: str) -> None:
    @run_check_after(
        f"lifetime-cap 80; backup a; release 0; backup b; release 1; release 2; {SUCCESSOR_STEPS}; "
        + later_steps
    )
    def check_charge(simulation: Simulation) -> None:
        assert recover_with_earlier_witnesses(simulation)[0] == 0

    check_charge()


@run_check_after(
    "backup a; release 4; audit; restore a gate witnesses shard-0; release 4; backup b; release 1; "
    "release 0; restore b witnesses"
)
def test_audited_branch_is_charged_if_only_the_gate_contradicts_it(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).exit_code == 0
    check_lifetime_spend(simulation, compute_sent_rho(simulation))


@run_check_after(
    "lifetime-cap 800; backup a; release 0; backup b; restore a gate witnesses shard-0; release 3; "
    "release 4; plan both; restore a gate shard-0"
)
def test_regained_branch_is_charged_after_a_successor_that_lists_no_head(simulation: Simulation) -> None:
    with (  # As in 0.4.0.
        mock.patch.object(decision, "_list_paid_heads", return_value=()),
        mock.patch.object(refill, "commit_paid_trees"),
    ):
        assert actions.recover_gate(simulation).output["successor"]["origin"].endswith("/1")
    charged_rho, rho_cap = recover_with_earlier_witnesses(simulation)
    assert charged_rho == rho_cap


@mark_known_issue("only the gate's disks had the earlier trees of the forfeited branch")
@run_check_after(
    f"lifetime-cap 80; backup a; release 0; backup b; release 1; release 2; {SUCCESSOR_STEPS}; resume; "
    "wait 5; restore empty gate"
)
def test_emptied_gate_charges_no_forfeited_branch_again(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation).output["successor"] is None
    charged_rho = recover_with_earlier_witnesses(simulation)[0]
    require_promise(charged_rho == 0, f"rho {charged_rho} was charged again")
