"""Sequences of commands in which the gate, a witness and a shard hold different roster chains."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps

SEQUENCES = {
    "emptied-gate-ignores-the-abandoned-roster-of-one-witness": (
        0,
        "release 6; backup a; down witnesses 012; rotate-replicas 01; down witnesses; restore a gate owner; "
        "up witnesses 012; wait 3; release 5; up; restart gate; release 4; restore empty gate",
    ),
    "refusal-of-a-former-shard-does-not-retire-the-current-key": (
        1125,
        "propose shard-1; backup b4; rotate-replicas 0; restore empty gate; recover; accept; restore b4 gate",
    ),
    "lost-rosters-without-their-keys-start-a-successor": (
        0,
        "replace 0; replace 1; restore empty gate witnesses shard-0",
    ),
    "only-the-former-shard-knows-the-move": (
        50311,
        "backup b0; propose shard-1; accept; backup b3; restore b0 gate witnesses shard-0 owner; release 2; "
        "restore b3 shard-0",
    ),
    "only-one-witness-knows-the-move": (
        419,
        "propose shard-1; backup b8; down witnesses 123; accept; restore b8 gate",
    ),
}


@pytest.mark.parametrize("name", SEQUENCES)
def test_site_recovers_and_its_audit_accuses_nobody(name: str) -> None:
    seed, steps = SEQUENCES[name]
    assert run_steps(seed, parse_steps(steps)).counts["restores of gate"]  # The oracle raises any violation.
