"""Erasures and retention periods between other administrative commands, outages and restores."""

import pytest

from tests.simulation.admin.schedule import run_admin_erasure_seed, run_steps
from tests.simulation.admin.steps import parse_steps

CASES = {
    "former shard is down": "propose shard-1; accept; down shard-0; erase 9 5; retain 3",
    "shard is emptied": "merge; erase 9 5; restore empty shard-0; release 0; merge",
    "gate is emptied": "erase 9 5; restore empty gate; recover; restore empty shard-0; release 0",
    "successor": "backup a; erase 9 5; retain 400; restore a gate shard-0; recover",
    "closed site": "retain 3; close; erase 9 5",
    "successor has a longer retention": "retain 3; retain 400; backup a; erase 2 2; "
    "restore a gate shard-0; recover; restore empty shard-0",
    "move after erasure": "erase 9 5; retain 3; propose shard-1; accept",
}


@pytest.mark.parametrize("deployment", ["", "deploy files"])
@pytest.mark.parametrize("name", CASES)
def test_erasure_holds(name: str, deployment: str) -> None:
    steps = parse_steps(f"{deployment}; release 6; release 2; {CASES[name]}")
    assert run_steps(0, steps).counts["erasures"] == 1


@pytest.mark.parametrize("deployment", ["", "deploy files", "deploy format-1"])
@pytest.mark.parametrize("restore", ["a shard-0 shard-1", "empty shard-1", "empty gate"])
def test_removal_holds_after_a_move_and_a_restore(restore: str, deployment: str) -> None:
    steps = f"{deployment}; release 6; propose shard-1; accept; release 3; backup a; remove-site --erase"
    assert run_steps(0, parse_steps(f"{steps}; release 2; restore {restore}")).counts["removals"] == 1


def test_successor_without_an_agreed_time_resends_nothing_past_retention() -> None:
    steps = "release 7; retain 3; propose shard-1; backup a; clock gate -1; accept; restore a gate shard-1"
    assert run_steps(346, parse_steps(f"{steps}; recover")).counts["restores of gate"] == 1


@pytest.mark.parametrize(
    ("steps", "days"),
    [
        ("retain 400; backup a; retain 10; restore a gate shard-0", 10),
        ("retain 10; backup a; retain 400; restore a gate shard-0", 400),
        ("backup a; retain 400; restore a gate shard-0", 400),
        ("retain 400; backup a; retain 10; backup b; release 0; restore a owner; restore b gate shard-0", 10),
        ("retain 400; backup a; retain 10; audit; restore a gate shard-0 owner", 400),
    ],
)
def test_successor_has_the_newest_logged_retention_of_one_history(steps: str, days: int) -> None:
    counts = run_steps(0, parse_steps(steps)).counts
    assert (counts["successors"], counts[f"final retentions of {days} days"]) == (1, 1)


def test_successor_takes_no_retention_from_a_forked_shard() -> None:
    steps = (
        "backup a; retain 400; backup b; restore a gate witnesses shard-0 owner; budget 4 quarter; "
        "retain 10; restore b shard-0"
    )
    counts = run_steps(0, parse_steps(steps)).counts
    assert (counts["successors"], counts["final retentions of 10 days"]) == (1, 1)


@pytest.mark.parametrize("move", ["", "propose shard-1; accept"])
@pytest.mark.parametrize(
    ("commands", "days"), [("retain 400; backup a; retain 3", 3), ("backup a; retain 3; retain 400", 400)]
)
def test_successor_revives_no_window_that_a_shorter_retention_ended(move: str, commands: str, days) -> None:
    steps = f"deploy files; release 6; release 2; {move}; {commands}; restore a gate shard-0 shard-1; recover"
    counts = run_steps(0, parse_steps(steps)).counts
    assert (counts["successors"], counts[f"final retentions of {days} days"]) == (1, 1)


@pytest.mark.parametrize(
    ("seed", "steps"),
    [
        (5101976, "propose shard-1; retain 10; skip-days 14; down shard-0; erase 9 2; accept"),
        (5100044, "down witnesses; remove-site; down shard-0"),
        (5101661, "propose shard-1; backup b0; release 0; restore b0 gate; remove-site --erase; accept"),
        (
            5101661,
            "backup a; release 0; backup b; restore a gate; remove-site --erase; restore-member b gate 0",
        ),
        (5100790, "deploy files; release 7; down shard-0 0; erase 9 2; restore empty gate"),
    ],
    ids=[
        "move-after-idle-days",
        "removal-after-restart",
        "refill-after-removal",
        "unverifiable-send",
        "refill-after-erasure",
    ],
)
def test_promises_hold_in_a_shrunk_sequence(seed: int, steps: str) -> None:
    assert run_steps(seed, parse_steps(steps)).counts["commands with exit code 0"] > 0


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_random_command_sequences(seed: int) -> None:
    assert run_admin_erasure_seed(seed).counts["commands with exit code 0"] > 0


def test_restored_gate_delivers_an_entry_without_the_payload_that_its_shard_declined() -> None:
    steps = "propose shard-1; backup b0; remove-site; release 0; restore b0 gate; accept"
    assert run_steps(5101661, parse_steps(steps)).counts["removals"] == 1


def test_shard_states_an_erasure_that_only_a_late_entry_of_an_ended_log_commands() -> None:
    steps = "backup b0; down shard-0 123; erase 9 2; restore b0 gate; up shard-0; down shard-0 0; recover"
    assert run_steps(2097, parse_steps(steps)).counts["successors"] == 1
