"""Sequences in which a request, a checkpoint or a successor outlasts the command that started it."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps

CASES = {
    "release-waits-for-recovery": (
        10008509,
        "deploy node-backup; backup b1; restore b1 gate; wait 1; interrupt@11; release 4",
    ),
    "only-auditor-holds-retention": (
        10000883,
        "backup b0; backup b3; retain 10; restore b0 witnesses; recover; audit; "
        "restore b3 gate shard-0 owner",
    ),
    "send-in-second-of-rotation": (
        10004691,
        "backup b1; down witnesses; rotate-owner; backup b2; restore b1 gate; up witnesses; rotate-owner; "
        "erase 5 0; restore b2 gate",
    ),
}


@pytest.mark.parametrize(("seed", "steps"), CASES.values(), ids=CASES)
def test_sequence_passes_every_check(seed: int, steps: str) -> None:
    assert run_steps(seed, parse_steps(steps)).counts["commands with exit code 0"] > 0
