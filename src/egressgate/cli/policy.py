"""`egressgate policy`: the owner's budget and plan. Its other commands are in `policy_*.py`."""

import sys
from collections.abc import Callable, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.admin.owner_audit import audit_earlier_rho
from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.site_proposals import fetch_pending_proposals, require_shard_format
from egressgate.admin.summed_changes import describe_restarted_tables
from egressgate.api.log import Acknowledgement
from egressgate.cli import policy_erasure, policy_keys, policy_releases, policy_replay
from egressgate.cli.budget_options import BudgetOptions, MaxQueryCountOption
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.cli.policy_text import (
    EXAMPLE_CONFIG,
    confirm_change,
    describe_change,
    format_budget,
    format_policy,
)
from egressgate.errors import ConflictError, EgressGateError, InputError
from egressgate.ledger import plan_text
from egressgate.ledger.formats import LOG_FORMAT, find_plan_format_error
from egressgate.ledger.partial_approval import (
    encode_partial_approval,
    is_partial_approval,
    list_removed_queries,
    remove_queries,
)
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.budget_steps import ChangeSteps, LimitChange, build_steps, predict_approval, read_record
from egressgate.owner.client import Owner
from egressgate.owner.limits import require_plan_format
from egressgate.owner.plan_file import read_plan_file
from egressgate.owner.policy import (
    DEFAULT_BUDGET,
    Policy,
    build_approval,
    build_budget,
    explain_site_plan,
    find_period_days,
    find_plan_start,
    get_budget,
)
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT, Plan, decode_plan
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Show and change a site's policy. Each change is signed by the owner, logged and witnessed.")

_ACTIVATION_TEXT = (
    "The log now has format {}. An auditor that lacks this format stops there until it is upgraded."
)
_YesOption = Annotated[bool, typer.Option("--yes", help="Confirm a change that weakens the policy.")]
_ExceptOption = Annotated[
    list[str] | None,
    typer.Option("--except", metavar="QUERY", help="Omit this query of the proposal. Repeatable."),
]


@app.command("show", epilog=format_example(f"egressgate policy show {EXAMPLE_CONFIG}"))
def show_policy(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show the budget, the plan, the state of the gate, and the vendor's pending proposals."""
    policy = Owner(config, timeout_seconds).get_policy()
    try:
        proposals = fetch_pending_proposals(config, policy, timeout_seconds)
        lines = [line for each in proposals for line in (*each.changes, f"Next step: {each.command}")]
    except EgressGateError as error:
        proposals, lines = None, [f"unknown: {error}"]
    result = msgspec.structs.asdict(policy) | {"proposals": proposals}
    del result["ledger"], result["time_seconds"]
    print_result(result, format_policy(policy, lines), is_json)


@app.command(
    "set-budget", epilog=format_example(f"egressgate policy set-budget --epsilon 4 {EXAMPLE_CONFIG}")
)
@expand_option_groups
def set_budget(
    config: ConfigOption,
    *,
    budget_options: BudgetOptions,
    lookback_days: Annotated[int | None, typer.Option(help="The greatest age of a new window.")] = None,
    payload_cap_bytes: Annotated[int | None, typer.Option(help="The most payload bytes in a period.")] = None,
    lifetime_epsilon: Annotated[str | None, typer.Option(help="The budget of all periods together.")] = None,
    is_confirmed: _YesOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Change the given settings and keep the others. Spend is never reset, and a cap below it is refused.

    A change of --delta or --period takes effect, as a whole, when the next period opens.
    Other settings then change that budget. A lower epsilon, lookback or byte cap also applies at once.
    The first --lifetime-epsilon moves a log of format 1 to format 2.
    """
    changes = asdict(budget_options) | {
        "lookback_days": lookback_days,
        "payload_cap_bytes": payload_cap_bytes,
    }
    settings = {name: value for name, value in changes.items() if value is not None}
    if not settings and lifetime_epsilon is None:
        raise InputError("name at least one setting, such as --epsilon")
    build_budget(DEFAULT_BUDGET, **changes)  # Invalid values are reported even if the gate is unreachable.
    owner = Owner(config, timeout_seconds).share_timeout()
    policy = owner.get_policy()
    earlier_rho = 0 if lifetime_epsilon is None else audit_earlier_rho(config, policy, timeout_seconds)
    change = LimitChange(settings, lifetime_epsilon, earlier_rho=earlier_rho)
    acknowledgement, new_policy = _submit_change(owner, policy, is_confirmed, change)
    if policy.log_format < new_policy.log_format:
        print_progress(_ACTIVATION_TEXT.format(new_policy.log_format))
    subject = "The budget" if settings else "The lifetime cap"
    result, text = describe_change(owner, acknowledgement, subject, bool(settings and new_policy.next_budget))
    print_result(result, "\n".join([text, *_describe_present_budget(owner, policy, new_policy)]), is_json)


@app.command("activate-format", epilog=format_example(f"egressgate policy activate-format {EXAMPLE_CONFIG}"))
def activate_format(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Move the log to the newest format. Upgrade its auditors first: older ones stop reading there.

    It cannot be undone, and needs every gate replica to confirm that it reads the format.
    """
    owner = Owner(config, timeout_seconds)
    if (chain := owner.archive.find_chain()) is not None:
        require_shard_format(config, chain)
    if (acknowledgement := owner.activate_format()) is None:
        result: dict[str, object] = {"site": owner.config.site, "index": None, "proof": None}
        text = f"Format {LOG_FORMAT} is active already."
    else:
        result, text = describe_change(owner, acknowledgement, "The activation")
        text += f" {_ACTIVATION_TEXT.format(LOG_FORMAT)}"
    print_result(result | {"log_format": LOG_FORMAT}, text, is_json)


@app.command("review-proposal", epilog=format_example(f"egressgate policy review-proposal {EXAMPLE_CONFIG}"))
def review_proposal(
    config: ConfigOption,
    excepted_names: _ExceptOption = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Explain the plan that the vendor proposes, and how it differs from the approved one.

    With --except, explain it without those queries.
    """
    owner = Owner(config, timeout_seconds).share_timeout()
    proposal, policy = owner.get_proposal(), owner.get_policy()
    plan = remove_queries(proposal, excepted_names or ())
    excepted_names, effects = _explain_exceptions(policy, proposal, plan)
    approved_exceptions = _list_approved_exceptions(owner, policy.ledger, proposal)
    ledger = policy.ledger.advance_time(policy.time_seconds)
    start_seconds = find_plan_start(ledger, plan, policy.time_seconds)
    steps = predict_approval(ledger, owner.archive, plan)
    budget, weakenings = get_budget(steps.new, start_seconds), steps.list_weakenings()
    explanation = explain_site_plan(plan, budget, start_seconds, steps.new)
    changes = []
    if ledger.plan:
        period_days = find_period_days(budget, start_seconds, steps.new)
        changes = plan_text.list_plan_changes(decode_plan(ledger.plan), plan, budget, period_days)
    if ledger.next_plan and policy.next_plan_sha256 != explanation.plan_sha256:
        changes.append(f"It cancels the plan that is pending for the next period: {policy.next_plan_sha256}.")
    lines = [plan_text.format_explanation(explanation), ""]
    if effects:
        lines += [*effects, ""]
    is_approved = explanation.plan_sha256 == (policy.next_plan_sha256 or policy.plan_sha256)
    if is_approved and excepted_names in ([], approved_exceptions):
        lines.append("This plan is already approved.")
    else:
        if approved_exceptions:
            lines.append(f"The proposal is already approved, except {', '.join(approved_exceptions)}.")
        options = " --except ".join([build_approval(proposal)[0].plan_sha256, *excepted_names])
        if reason := find_plan_format_error(plan.format_version, policy.log_format):
            lines.append(f"It cannot be approved yet: {reason}.")
        lines += [
            *changes,
            *(f"Needs confirmation: {sentence}" for sentence in weakenings),
            "",
            f"To approve it: egressgate policy approve-plan --proposal {options}",
        ]
    result = {
        "proposal": explanation,
        "changes": changes,
        "weakenings": weakenings,
        "proposed_plan_sha256": build_approval(proposal)[0].plan_sha256,
        "excepted_queries": excepted_names,
        "exception_effects": effects,
    }
    print_result(result, "\n".join(lines), is_json)


@app.command(
    "approve-plan", epilog=format_example(f"egressgate policy approve-plan plan.toml {EXAMPLE_CONFIG}")
)
def approve_plan(
    config: ConfigOption,
    plan_file: Annotated[Path | None, typer.Argument(metavar="[PLAN]")] = None,
    plan_option: Annotated[
        Path | None, typer.Option("--plan", metavar="FILE", help="The same as PLAN.")
    ] = None,
    proposal_sha256: Annotated[
        str | None, typer.Option("--proposal", metavar="SHA256", help="The digest from review-proposal.")
    ] = None,
    excepted_names: _ExceptOption = None,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    is_confirmed: _YesOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Approve a plan file, or the vendor's proposal if it is still the one that was reviewed.

    With --except, the remaining queries share the whole budget. `review-proposal --except` previews that.
    """
    if (plan_file, plan_option, proposal_sha256).count(None) != 2:
        raise InputError("give either one plan file or --proposal")
    if excepted_names and proposal_sha256 is None:
        raise InputError("--except needs --proposal; to omit a query of a plan file, delete it there")
    plan_file = plan_file or plan_option
    owner = Owner(config, timeout_seconds).share_timeout()
    plan = read_plan_file(plan_file, max_query_count) if plan_file else owner.get_proposal()
    if proposal_sha256 not in (None, build_approval(plan)[0].plan_sha256):
        raise ConflictError(f"the vendor's newest proposal is not {proposal_sha256}; review it again")
    proposal, plan, policy = plan, remove_queries(plan, excepted_names or ()), owner.get_policy()

    def log_exceptions() -> None:
        """It precedes the approval, without which it has no effect, and a repeated command skips it."""
        if proposal_sha256 and excepted_names:
            require_plan_format(plan, policy.log_format)
            plan_sha256 = build_approval(plan)[0].plan_sha256
            RosterEditor(config, timeout_seconds).add_annotations(
                encode_partial_approval(proposal_sha256, plan_sha256),
                f"announce {proposal_sha256} {plan_sha256}",
            )

    notices = describe_restarted_tables(config, policy.ledger.plan, plan)
    acknowledgement, new_policy = _submit_change(
        owner, policy, is_confirmed, LimitChange(plan=plan), log_exceptions, notices
    )
    result, text = describe_change(owner, acknowledgement, "The plan", new_policy.next_plan is not None)
    names, effects = _explain_exceptions(policy, proposal, plan)
    result |= {"excepted_queries": names, "exception_effects": effects, "notices": notices}
    print_result(
        result, "\n".join([text, *effects, *_describe_present_budget(owner, policy, new_policy)]), is_json
    )


app.add_typer(policy_releases.app)
app.add_typer(policy_erasure.app)
app.add_typer(policy_replay.app)
app.add_typer(policy_keys.app)


def _explain_exceptions(policy: Policy, proposal: Plan, plan: Plan) -> tuple[list[str], list[str]]:
    """Return the queries of `proposal` that `plan` omits, and the effects on the others."""
    if not (names := list_removed_queries(proposal, plan)):
        return [], []
    start_seconds = find_plan_start(policy.ledger, plan, policy.time_seconds)
    budget = get_budget(policy.ledger, start_seconds)
    old, new = (explain_site_plan(each, budget, start_seconds, policy.ledger) for each in (proposal, plan))
    return names, plan_text.list_exception_effects(old, new)


def _list_approved_exceptions(owner: Owner, ledger: SiteLedger, proposal: Plan) -> list[str]:
    """Return the queries that the owner excepted, if the newest approved plan answers `proposal`."""
    if ledger.newest_plan is None:
        return []
    plan = decode_plan(ledger.newest_plan)
    digests = (build_approval(each)[0].plan_sha256 for each in (proposal, plan))
    return (
        list_removed_queries(proposal, plan)
        if is_partial_approval(owner.archive.read_chain(), *digests)
        else []
    )


def _describe_present_budget(owner: Owner, old: Policy, new: Policy) -> list[str]:
    """Return what the change did to the budget in force, besides what its last command says."""
    if new.budget is None or new.budget == old.budget:
        return []
    lines = [f"The budget in force is now {format_budget(new.budget)}."] if new.next_budget else []
    if (cap_bytes := new.budget.payload_cap_bytes) in read_record(owner.archive).kept_caps_bytes:
        lines.append(
            f"The byte cap stays at {cap_bytes:,} bytes, because this period's earlier payloads count toward "
            "it. A later change returns to the default once that suffices."
        )
    return lines


def _submit_change(
    owner: Owner,
    policy: Policy,
    is_confirmed: bool,
    change: LimitChange,
    prepare_change: Callable[[], None] = lambda: None,
    notices: Sequence[str] = (),
) -> tuple[Acknowledgement, Policy]:
    """Have the owner confirm how the change weakens `policy`, and log it unless it then weakens more."""

    def check_steps(steps: ChangeSteps) -> None:
        new_sentences = [each for each in steps.list_weakenings() if each not in sentences]
        if new_sentences or steps.old.chain.roster.origin != policy.origin:
            reason = "nothing was changed, because another command has changed the policy meanwhile."
            raise ConflictError(" ".join([reason, *new_sentences, "Review that, and run this command again"]))

    if sentences := build_steps(policy.ledger, read_record(owner.archive), change).list_weakenings():
        confirm_change(owner, [*sentences, *notices], is_confirmed, "weaken the policy in this way")
    elif notices:
        confirm_change(owner, list(notices), is_confirmed or not sys.stdin.isatty(), "change the plan")
    prepare_change()
    return owner.change_limits(change, check_steps)
