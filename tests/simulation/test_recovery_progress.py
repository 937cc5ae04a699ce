"""Shrunk `admin` sequences after which `gate recover` never finished."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps

CASES = {
    # With this seed's delays, the restore check proposes its result during each leadership transfer.
    "leader without its key": (
        16,
        "deploy delete-retired-keys; backup a; rotate-replicas 0; restore a gate",
    ),
    "auditor's rotation that no witness has seen": (
        10017263,
        "deploy node-backup; release 6; backup a; down witnesses 123; rotate-auditor; restore a gate; "
        "up witnesses",
    ),
    "model log that restarts while the witnesses are empty": (
        10000696,
        "merge; propose shard-1; down shard-0; pause; accept; restore empty gate witnesses shard-1 model-log",
    ),
    "reboot after the restore of one replica": (
        10009202,
        "deploy node-backup; backup a; propose shard-1; accept; restore-member a model-log 2; "
        "restart model-log reboot",
    ),
    "auditor's rotation that the witnesses have lost": (
        10001324,
        "deploy node-backup; backup a; down shard-0; rotate-auditor; lifetime-cap 8; "
        "restore a gate witnesses model-log",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_recovery_finishes(name: str) -> None:
    seed, steps = CASES[name]
    assert run_steps(seed, parse_steps(steps)).counts["commands with exit code 0"] > 0
