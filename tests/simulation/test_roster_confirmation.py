"""A site that has lost every key which the vendor knows recovers with `vendor confirm-rosters`."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps


@pytest.mark.parametrize(
    "steps",
    [
        "backup a; rotate-replicas 012; restart gate; restore a gate shard-0; destroy-witnesses",
        "backup a; rotate-replicas 012; rotate-log; restart gate; restore a gate shard-0 witnesses",
        "rotate-replicas 012; rotate-log; set-witnesses 1; destroy-witnesses; restart gate; "
        "restore empty gate shard-0",
    ],
)
def test_operator_confirms_rosters_that_no_key_can_prove(steps: str) -> None:
    summary = run_steps(1, parse_steps(f"deploy delete-retired-keys; release 3; {steps}"))
    assert summary.counts["confirmations by the operator"] == 1
