"""Random `admin` sequences after which `gate recover` fails, for causes that are not diagnosed."""

import pytest

from tests.simulation.admin import actions, vendor_credentials  # noqa: F401 (it registers actions)
from tests.simulation.admin.schedule import draw_steps, run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError
from tests.support.known_issues import mark_known_issue, require_promise


@mark_known_issue("the recovery fails after restores of several groups across a roster change")
@pytest.mark.parametrize(
    ("seed", "steps", "error_text"),
    [
        (
            11002319,
            "deploy node-backup; deploy own-witness; deploy format-1; backup b0; rotate-log; backup b1; "
            "restore b0 witnesses shard-0 owner gate; down@17 shard-0 123; revoke-releaser; down gate; "
            "restore b1 witnesses; resume-change",
            "roster-fork",
        ),
        (
            11016994,
            "backup b0; replace 0; skip-days 45; rotate-replicas 12; backup b3; "
            "restore b0 gate witnesses shard-0; rotate-replicas 01; restore b3 gate",
            "is not logged",
        ),
        (11003499, None, "is not a current key"),
    ],
    ids=["roster-fork", "unlogged-roster", "former-shard"],
)
def test_gate_recovers_after_restores_across_a_roster_change(
    seed: int, steps: str | None, error_text: str
) -> None:
    try:
        run_steps(seed, parse_steps(steps) if steps else draw_steps(seed))
    except ViolationError as error:
        require_promise(error_text not in str(error), error)
        raise
