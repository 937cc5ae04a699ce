"""Open bugs that follow the restore of a gate, a shard and the witnesses. The tests are expected to fail."""

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError
from tests.support.known_issues import BrokenPromiseError, mark_known_issue


def require_no_violation(check_name: str, seed: int, steps: str) -> None:
    try:
        run_steps(seed, parse_steps(steps))
    except ViolationError as error:
        assert error.check == check_name, error
        raise BrokenPromiseError(error) from error


@mark_known_issue("journal/bugs/lagging_follower_trusts_restored_shard.md")
def test_lagging_model_log_follower_refuses_a_revoked_key_after_a_restore_of_the_shard() -> None:
    steps = "close; rotate-auditor; restore empty gate witnesses shard-0; resume-change; use-revoked"
    require_no_violation("revoked-key-served", 14006611, steps)
