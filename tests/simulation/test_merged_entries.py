"""Merges and recoveries compare the entries that a model version has used with their other sources."""

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps


def run_with_command(monkeypatch, steps: str, *arguments: str) -> list[CommandResult]:
    """Return the result of the command `arguments`, which starts with a role, at each step `check`."""
    results = []

    def record_result(simulation: Simulation) -> None:
        results.append(simulation.run_as(*arguments))

    monkeypatch.setitem(actions.ACTIONS, "check", actions.ACTIONS["resume"]._replace(run=record_result))
    run_steps(0, parse_steps(steps))
    return results


def test_recovery_starts_a_successor_for_merged_entries_only_once_the_owner_accepts(monkeypatch) -> None:
    steps = (
        "release 0; backup a; release 1; merge; empty-auditor; restore a gate witnesses shard-0; "
        "check; recover; check"
    )
    unconfirmed, repeated = run_with_command(monkeypatch, steps, "owner", "gate", "recover")
    assert (unconfirmed.exit_code, unconfirmed.output["successor"]) == (75, None)
    assert "--accept-branch" in unconfirmed.output["unfinished_reason"]
    assert (repeated.exit_code, repeated.output["is_stopped"]) == (0, True)


@pytest.mark.parametrize(
    ("steps", "exit_code"),
    [
        ("release 3; down witnesses 3; {merged}; down gate; up witnesses; wait 3; down witnesses 0", 0),
        (
            "backup a; {merged}; backup b; restore a gate witnesses shard-0; wait 3; withdraw 2 0; "
            "down gate; restore b shard-0",
            75,
        ),
    ],
    ids=["prefix", "other-branch"],
)
def test_merge_compares_a_witnessed_tree_that_precedes_its_cursor(
    monkeypatch, steps: str, exit_code: int
) -> None:
    steps = steps.format(merged="release 0; release 1; merge; release 2") + "; wait 1; check"
    (result,) = run_with_command(monkeypatch, steps, "operator", "model", "merge", "--label", "checked")
    assert (result.exit_code, "does not confirm" in str(result)) == (exit_code, exit_code == 75)
