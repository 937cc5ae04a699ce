"""The lifetime spend covers each branch that only the witnesses' tree lists show."""

import json

import pytest

from egressgate.ledger.commands import Forfeit
from egressgate.owner import successor
from egressgate.owner.forfeit import build_forfeit
from tests.simulation.admin import healing
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps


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
