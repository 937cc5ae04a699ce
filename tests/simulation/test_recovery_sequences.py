"""Sequences of commands in which the gate, a witness and a shard hold different roster chains."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps

SEQUENCES = {
    "rebooted-witnesses-ignore-the-unwitnessed-roster-of-a-peer": (
        10923,
        "backup a; down witnesses 123; rotate-auditor; cancel; down witnesses; restore a gate; "
        "up witnesses 123; wait 2; restart witnesses reboot; rotate-log",
    ),
    "lost-override-names-a-lost-checkpoint": (
        101126,
        "set-witnesses 0 override; restore empty gate witnesses shard-0",
    ),
    "two-witnesses-hold-the-lost-roster": (
        100438,
        "rotate-replicas 1; backup b1; interrupt@17; rotate-replicas 1; restore b1 gate",
    ),
    "witnesses-followed-a-branch-without-the-roster": (
        100367,
        "rotate-auditor; backup b0; restore empty gate witnesses shard-0; release 6; restore b0 gate",
    ),
    "abandoned-roster-of-one-witness-halts-no-successor": (
        3243,
        "backup a; down witnesses 123; rotate-auditor; down witnesses; restore a gate; up witnesses 123; "
        "cancel; rotate-log; restore a gate",
    ),
    "restored-witnesses-prefer-the-roster-of-the-shard": (
        100359,
        "backup a; down witnesses 123; rotate-auditor; down witnesses; restore a gate; up witnesses 123; "
        "backup b1; rotate-auditor; restore b1 witnesses",
    ),
    "command-before-the-recovery-accuses-nobody": (
        2191,
        "backup a; down witnesses; rotate-auditor; backup b; restore a gate; up; rotate-auditor; "
        "restore b gate; resume",
    ),
    "log-grew-after-it-lost-an-override": (
        2094,
        "backup b5; set-witnesses 1 override; restore b5 gate; release 4",
    ),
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
    "vendor-confirms-a-move-that-follows-a-rotation-of-all-keys": (
        12009718,
        "propose shard-1; rotate-replicas 012; accept; restore empty gate witnesses shard-1 shard-0",
    ),
    "vendor-confirms-a-roster-that-the-shard-and-the-witnesses-lost": (
        12009547,
        "propose shard-1; accept; down witnesses; rotate-auditor; destroy-witnesses; revoke-releaser; "
        "restore empty gate shard-1",
    ),
    "vendor-confirms-a-roster-that-a-restored-gate-has-not-delivered": (
        13013279,
        "deploy node-backup; propose shard-1; accept; destroy-witnesses; release 6; rotate-auditor; "
        "backup b; restore b gate",
    ),
    "keys-of-the-superseded-branch-endorse-the-successor": (
        13014663,
        "backup a; skip-days 1; rotate-log; backup b1; restore a gate owner shard-0 witnesses; "
        "rotate-replicas 012; restore b1 gate",
    ),
    "skipping-witnesses-ignores-a-tree-that-their-quorum-replaced": (
        13009598,
        "backup a; down witnesses 123; withdraw 2 2 all; restore a gate; down witnesses 0; up witnesses 123; "
        "recover; withdraw 5 0 all; up; restore a gate; recover skip-lost-witnesses",
    ),
}


@pytest.mark.parametrize("name", SEQUENCES)
def test_site_recovers_and_its_audit_accuses_nobody(name: str) -> None:
    seed, steps = SEQUENCES[name]
    assert run_steps(seed, parse_steps(steps)).counts["merges"]  # The oracle raises any violation.
