"""Sequences in which a request, a checkpoint or a successor outlasts its command, or a restore."""

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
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
    "cosignature-follows-restore": (
        10001454,
        "deploy files; backup b0; interrupt@23; release 0; restore b0 gate",
    ),
    "later-recovery-reports-successor": (
        10012682,
        "down witnesses; withdraw 5 0 all; down shard-0 123; up witnesses; wait 1; restore empty gate; "
        "up shard-0; down shard-0 0; clock gate 1; recover; up; recover",
    ),
}


@pytest.mark.parametrize(("seed", "steps"), CASES.values(), ids=CASES)
def test_sequence_passes_every_check(seed: int, steps: str) -> None:
    assert run_steps(seed, parse_steps(steps)).counts["commands with exit code 0"] > 0


@run_check_after(
    "backup a; down shard-0; release 0; down witnesses; rotate-auditor; backup b; restore a gate; up; "
    "recover; destroy-witnesses; release 0; restore b gate owner"
)
def test_override_of_an_abandoned_roster_asks_for_a_recovery(simulation: Simulation) -> None:
    result = actions.set_witnesses(simulation, "1", "override")
    assert result.exit_code == 3 and "rosters that this log lacks" in str(result)
    assert "`egressgate gate recover` first" in str(result)
    actions.recover_gate(simulation, "skip-lost-witnesses")
    assert actions.set_witnesses(simulation, "1", "override").exit_code == 0
    assert actions.recover_gate(simulation).exit_code == 0
