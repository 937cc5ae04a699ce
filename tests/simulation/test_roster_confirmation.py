"""A site that has lost every key which the vendor knows recovers with `vendor confirm-rosters`."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps
from tests.simulation.test_admin_branches import add_action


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


def test_model_recover_confirms_the_model_logs_rosters_to_an_emptied_shard(monkeypatch) -> None:
    def rotate_model_log_keys(simulation: Simulation) -> None:
        for arguments in (("log",), *(("replica", "--member", member_id) for member_id in range(3))):
            assert simulation.run_as("operator", "roster", "rotate-key", *arguments).exit_code == 0

    def merge_releases(simulation: Simulation) -> None:
        assert simulation.run_as("operator", "model", "merge", "--label", "refilled").exit_code == 0

    add_action(monkeypatch, "rotate-model-log", rotate_model_log_keys)
    add_action(monkeypatch, "require-merge", merge_releases)
    steps = (
        "release 4; merge; set-witnesses 1; set-witnesses 1 override operator; rotate-model-log; "
        "destroy-witnesses; restore empty shard-0; wait 5; recover-model; release 5; require-merge"
    )
    run_steps(1, parse_steps(steps))
