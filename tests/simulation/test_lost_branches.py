"""The lifetime spend covers each branch that only the witnesses' tree lists show."""

import json

import pytest

from egressgate.gate import branch_spend
from egressgate.gate.returned_branches import list_returned_branch_charges
from egressgate.ledger.commands import Forfeit
from egressgate.owner import successor
from egressgate.owner.forfeit import build_forfeit
from tests.simulation.admin import healing
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError


def compute_sent_rho(simulation: Simulation) -> int:
    facts = simulation.oracle.list_facts("release")
    return sum(json.loads(entry)["rho"] for fact in facts for entry in fact.value.sent_entries.values())


@pytest.mark.parametrize(
    ("fork_step", "expected_count"),
    [("wait 1", 1), ("restore a gate witnesses shard-0", 2)],
    ids=["one-branch", "two-branches"],
)
def test_successor_forfeits_the_budget_of_each_lost_branch(monkeypatch, fork_step, expected_count):
    forfeits: list[Forfeit] = []

    def record_forfeit(*arguments) -> Forfeit:
        forfeits.append(build_forfeit(*arguments))
        return forfeits[-1]

    monkeypatch.setattr(successor, "build_forfeit", record_forfeit)
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    adoption_steps = "restore b witnesses; restart gate; wait 5; " * (expected_count - 1)
    steps = (
        f"backup a; release 0; release 1; release 2; backup b; {fork_step}; "
        f"release 3; release 4; release 5; pause; resume; {adoption_steps}restore a gate shard-0"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1
    assert forfeits[-1].lost_branch_count == expected_count


def test_branch_that_witnesses_regain_after_a_successor_is_charged_once(monkeypatch):
    charges = set()

    async def record_charges(*arguments):
        charges.update(result := await list_returned_branch_charges(*arguments))
        return result

    monkeypatch.setattr(branch_spend, "list_returned_branch_charges", record_charges)
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    steps = (
        "backup a; release 0; release 1; release 2; backup b; restore a gate witnesses shard-0; release 3; "
        "backup c; release 4; release 5; restore c gate shard-0; recover; restore b witnesses; recover"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1
    assert len(charges) == 1


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="only the model log names the new shard")
def test_lifetime_spend_counts_a_release_after_a_lost_move():
    steps = (
        "deploy format-1; release 6; backup b0; propose shard-1; accept; release 1; rotate-auditor; "
        "restore b0 gate witnesses shard-0 owner; use-revoked"
    )
    assert run_steps(5205272, parse_steps(steps)).counts["restores of gate"] == 1


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="the auditor's copy stays on the lost branch")
def test_lifetime_cap_changes_after_the_auditor_saw_another_roster_branch():
    steps = (
        "lifetime-cap 8; backup a; rotate-auditor; withdraw 2 0; restore a gate witnesses shard-0 owner; "
        "propose shard-1; accept; restore a gate"
    )
    assert run_steps(5205147, parse_steps(steps)).counts["successors"] == 1
