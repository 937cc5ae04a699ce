"""The text output of `egressgate policy`."""

import datetime
import sys
from collections.abc import Sequence

from egressgate.admin.withdrawal import WithdrawalEffect
from egressgate.api.log import Acknowledgement
from egressgate.api.stop import Stop, StopReply
from egressgate.cli.common import escape_text, format_table, print_progress, print_result
from egressgate.errors import InputError
from egressgate.ledger.cadence import is_due
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.formats import FIRST_FORMATS, LogFeature
from egressgate.ledger.remaining_runs import CAP_NAMES
from egressgate.owner.client import Owner
from egressgate.owner.policy import Policy
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap

EXAMPLE_CONFIG = "--config acme/owner.toml"


def print_change(
    owner: Owner, acknowledgement: Acknowledgement, subject: str, is_json: bool, is_deferred: bool = False
) -> None:
    print_result(*describe_change(owner, acknowledgement, subject, is_deferred), is_json)


def describe_change(
    owner: Owner, acknowledgement: Acknowledgement, subject: str, is_deferred: bool = False
) -> tuple[dict[str, object], str]:
    """Return the JSON result and the text."""
    text = f"{subject} is entry {acknowledgement.index} of the log of {owner.config.site}, and is witnessed."
    if is_deferred:
        text += " It takes effect when the next period opens; until then the present one applies."
    result = {"site": owner.config.site, "index": acknowledgement.index, "is_deferred": is_deferred}
    return result | {"proof": acknowledgement}, text


def format_effect(effect: WithdrawalEffect, last_window: datetime.date | None) -> str:
    count = "an unknown number of" if effect.matched_count is None else effect.matched_count
    lines = [f"It matches {count} logged releases. The gate refuses matching windows up to {last_window}."]
    if last_window is not None and not is_due("week", last_window):
        lines.append("It also refuses a matching weekly query for the Sunday that follows.")
    if merged := effect.merged_releases:
        rows = [(row.index, row.window, row.query, row.model_version) for row in merged]
        lines.append(f"{len(merged)} of them are already merged, and stay in these model versions:")
        lines.append(format_table(("Index", "Window", "Query", "Version"), rows))
    if effect.unknown_reason is not None:
        subject = "others" if merged else "any"
        lines.append(f"Whether {subject} are already merged is unknown: {effect.unknown_reason}.")
        lines.append("`egressgate audit` shows that once it is complete.")
    elif not merged:
        lines.append("None of them is merged.")
    return "\n".join(lines)


def format_stop_reply(reply: StopReply) -> str:
    text = "Releases are stopped: a majority of the gate's replicas has stored that."
    if not (releases := reply.undelivered_releases):
        return f"{text} No committed release is waiting to leave."
    count = f"{'Over ' * reply.has_more_releases}{len(releases)}"
    table = format_table(
        ("Index", "Window", "Query"), [(row.index, row.window, row.query) for row in releases]
    )
    return (
        f"{text}\n{count} committed releases have no receipt yet, and will still leave. "
        f"`egressgate policy withdraw` keeps them out of the model.\n{table}"
    )


def _format_stop(stop: Stop, log_format: int) -> str:
    if log_format >= FIRST_FORMATS[LogFeature.STOP_ENTRY]:
        state = "its entry awaits the witnesses"
    elif stop.pause:
        state = "the signed pause awaits the witnesses"
    else:
        state = "the signed pause is outstanding: run `egressgate policy pause`"
    stopped_at = datetime.datetime.fromtimestamp(stop.time, datetime.UTC)
    return f"stopped by {stop.requester} at {stopped_at:%Y-%m-%d %H:%M:%S} UTC; {state}"


def _describe_state(policy: Policy) -> str:
    """Return every reason for which the gate refuses a run, or `releasing`."""
    if policy.halt_reason or policy.is_closed:
        return policy.halt_reason or "closed"
    reasons = ["paused"] * policy.is_paused
    if policy.is_awaiting_recovery:
        reasons.append("restored from a backup, and waiting for `egressgate gate recover`")
    if policy.budget is None or policy.plan is None:
        reasons.append(f"waiting for a {'budget' if policy.budget is None else 'plan'}")
    if (cap := policy.exhausted_cap) is not None and policy.period is not None:
        renewal = "never renews" if cap == "lifetime" else f"renews on {policy.period.end:%Y-%m-%d}"
        reasons.append(f"exhausted: {CAP_NAMES[cap]} has no room for a full run, and {renewal}")
    return "; ".join(reasons) or "releasing"


def format_policy(policy: Policy, proposal_lines: Sequence[str] = ()) -> str:
    rows = {
        "Site": f"{policy.site} ({policy.origin}, roster {policy.roster_epoch}, format {policy.log_format})",
        "State": escape_text(_describe_state(policy)),
        "Budget": format_budget(policy.budget) if policy.budget else "none",
        "Plan": f"{len(policy.plan.queries)} queries, sha256:{policy.plan_sha256}" if policy.plan else "none",
    }
    if policy.stop is not None:
        rows["Stop"] = _format_stop(policy.stop, policy.log_format)
    elif policy.stop_id is not None:
        rows["Stop"] = f"logged with ID {policy.stop_id}; `egressgate policy resume` ends it"
    elif policy.is_stop_lost:
        rows["Stop"] = "in the owner's archive, but NOT in force at the gate: run `egressgate policy pause`"
    if policy.is_command_lost:
        rows["Archive"] = "has an acknowledged command that the gate lacks: run `egressgate gate recover`"
    if (period := policy.period) is not None:
        rows["Period"] = (
            f"{period.start:%Y-%m-%d} until {period.end:%Y-%m-%d}; "
            f"{period.rho_spent / period.rho_cap:.1%} spent "
            f"(epsilon {compute_epsilon(period.rho_spent, period.delta):.3g} so far)"
            + ("; forfeited by a recovery" if period.is_forfeited else "")
        )
    if (cap := policy.lifetime_cap) is not None:
        remaining_ratio = (policy.lifetime_rho_remaining or 0) / max(
            1, compute_rho_cap(cap.epsilon, cap.delta)
        )
        rows["Lifetime"] = f"epsilon {cap.epsilon} at delta {cap.delta}; {1 - remaining_ratio:.1%} spent"
    if policy.retention_days is not None:
        rows["Retention"] = f"the vendor deletes each payload {policy.retention_days:,} days after its window"
        for rule in reversed(policy.ledger.erasure_policy.retention_rules[:-1]):
            rows["Retention"] += f"; {rule.days:,} for windows up to {rule.last_window}"
    if policy.erasures:
        rows["Erased"] = ", ".join(
            f"{each.first_window or 'up'} to {each.last_window}" for each in policy.erasures
        )
    if policy.replay_key is not None:
        rows["Replay"] = f"enabled with the key {policy.replay_key}"
    if policy.next_budget is not None:
        rows["Next budget"] = format_budget(policy.next_budget)
    if policy.next_plan_sha256 is not None:
        rows["Next plan"] = f"sha256:{policy.next_plan_sha256}"
    if proposal_lines:
        rows["Proposals"] = f"\n{'':13}".join(map(escape_text, proposal_lines))
    return "\n".join(f"{label:12} {value}" for label, value in rows.items())


def format_budget(budget: SetBudget) -> str:
    runs = f"{budget.runs_per_period} runs" if budget.runs_per_period else "one run a day"
    cap = "" if budget.payload_cap_bytes is None else f"; at most {budget.payload_cap_bytes:,} payload bytes"
    return (
        f"epsilon {budget.epsilon} at delta {budget.delta} each {budget.period_length}, shared by {runs}; "
        f"windows up to {budget.lookback_days} days old{cap}"
    )


def confirm_change(owner: Owner, sentences: list[str], is_confirmed: bool, effect: str) -> None:
    """Show `sentences`, and raise unless the owner confirms them."""
    if not is_confirmed and not sys.stdin.isatty():
        raise InputError(f"nothing was changed. {' '.join(sentences)} Confirm that with --yes")
    print_progress("\n".join(sentences))
    if not is_confirmed:
        print_progress(f"Type yes to {effect}:")
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise InputError("nothing was changed, because the change was not confirmed")
        owner.share_timeout()  # The wait for the answer does not count.
