"""Evidence that arrives after a report, a successor log or a recovery has begun."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps


@pytest.mark.parametrize(
    ("seed", "steps"),
    [
        (10002405, "release 7; release 0; down witnesses; erase 9 2; erase@32 5 1; audit"),
        (
            10002161,
            "release 7; backup a; retain 10; merge; down shard-0; release 0; restore a gate; audit",
        ),
    ],
)
def test_erasure_retracts_no_delivery_that_an_incomplete_audit_reported(seed: int, steps: str) -> None:
    summary = run_steps(seed, parse_steps(f"deploy files; {steps}"))
    assert summary.counts["commands with exit code 75"] >= 1


def test_shard_states_a_late_erasure_beside_a_successor_that_opened_no_period() -> None:
    steps = (
        "down shard-0; close; erase 9 0; backup a; restore empty gate; up shard-0; recover; resume; "
        "restore a gate"
    )
    assert run_steps(10001118, parse_steps(steps)).counts["successors"] >= 1


def test_former_shard_gets_an_erasure_that_only_the_ended_log_has() -> None:
    steps = (
        "release 2; propose shard-1; down shard-0; erase 2 1; backup a; restore empty gate; up shard-0; "
        "recover; accept; restore a gate"
    )
    assert run_steps(12000149, parse_steps(steps)).counts["successors"] >= 1


def test_model_recovery_during_the_correction_of_a_slow_clock_stops_no_replica() -> None:
    steps = (
        "backup a; release 2; rotate-auditor; restore a shard-0 model-log; down shard-0 0; "
        "clock witnesses 2400; recover-model"
    )
    assert run_steps(10002800, parse_steps(steps)).counts["restores of model-log"] == 1
