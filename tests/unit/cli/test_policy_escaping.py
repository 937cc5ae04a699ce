"""Text from the vendor cannot add a row to the output of `policy show`."""

from egressgate.cli.policy_text import format_policy
from egressgate.owner.policy import Policy


def test_newline_in_a_remote_error_stays_in_its_row() -> None:
    text = "error\nBudget       epsilon 0.1"
    policy = Policy(
        site="acme",
        origin="vendor/acme",
        roster_epoch=0,
        is_paused=False,
        is_closed=False,
        halt_reason=text,
        **dict.fromkeys(("budget", "plan", "plan_sha256", "period", "next_budget", "next_plan_sha256")),
    )
    assert format_policy(policy, [text]).count(r"error\nBudget") == 2
