"""`egressgate policy`: the owner's signed controls."""

import datetime
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.cli.budget_options import (
    DeltaOption,
    EpsilonOption,
    MaxQueryCountOption,
    PeriodOption,
    RunCountOption,
)
from egressgate.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
    print_text,
)
from egressgate.errors import ConflictError, InputError
from egressgate.ledger.commands import SetBudget, Withdraw
from egressgate.owner import plan_text, signer
from egressgate.owner.client import Owner
from egressgate.owner.plan_file import read_plan_file
from egressgate.owner.policy import Policy, build_approval, count_period_days
from egressgate.privacy.accounting import compute_epsilon
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT
from egressgate.provision.withdrawal import WithdrawalEffect, audit_withdrawal
from egressgate.transport.config import load_signing_key
from egressgate.transport.messages.log import Acknowledgement
from egressgate.transport.messages.stop import Stop, StopReply
from egressgate.transport.site_config import read_time_seconds

app = create_app("Show and change a site's policy. Each change is signed by the owner, logged and witnessed.")

_CONFIG = "--config acme/owner.toml"
_DATE_FORMATS = ["%Y-%m-%d"]


@app.command("show", epilog=format_example(f"egressgate policy show {_CONFIG}"))
def show_policy(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show the budget, the plan and the state of the gate."""
    policy = Owner(config, timeout_seconds).get_policy()
    print_result(policy, _format_policy(policy), is_json)


@app.command("set-budget", epilog=format_example(f"egressgate policy set-budget --epsilon 4 {_CONFIG}"))
def set_budget(
    config: ConfigOption,
    epsilon: EpsilonOption = None,
    delta: DeltaOption = None,
    period_length: PeriodOption = None,
    runs_per_period: RunCountOption = None,
    lookback_days: Annotated[int | None, typer.Option(help="The greatest age of a new window.")] = None,
    payload_cap_bytes: Annotated[int | None, typer.Option(help="The most payload bytes in a period.")] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Change the given settings and keep the others. Spend is never reset, and a cap below it is refused.

    A change of --delta or --period takes effect, as a whole, when the next period opens.
    """
    changes = {
        "epsilon": epsilon,
        "delta": delta,
        "period_length": period_length,
        "runs_per_period": runs_per_period,
        "lookback_days": lookback_days,
        "payload_cap_bytes": payload_cap_bytes,
    }
    if all(value is None for value in changes.values()):
        raise InputError("name at least one setting, such as --epsilon")
    owner = Owner(config, timeout_seconds).share_timeout()
    acknowledgement = owner.set_budget(**changes)
    is_deferred = owner.get_policy().next_budget is not None
    _print_change(owner, acknowledgement, "The budget", is_json, is_deferred)


@app.command("review-proposal", epilog=format_example(f"egressgate policy review-proposal {_CONFIG}"))
def review_proposal(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Explain the plan that the vendor proposes, and how it differs from the approved one."""
    owner = Owner(config, timeout_seconds).share_timeout()
    plan, policy = owner.get_proposal(), owner.get_policy()
    time_seconds = read_time_seconds(owner.config.clock_file)
    budget = policy.get_budget(time_seconds)
    day_count = count_period_days(budget, time_seconds, policy)
    explanation = plan_text.explain_plan(plan, budget, day_count)
    changes = plan_text.list_plan_changes(policy.plan, plan, budget, day_count) if policy.plan else []
    lines = [plan_text.format_explanation(explanation), ""]
    if explanation.plan_sha256 in (policy.plan_sha256, policy.next_plan_sha256):
        lines.append("This plan is already approved.")
    else:
        lines += [
            *changes,
            "",
            f"To approve it: egressgate policy approve-plan --proposal {explanation.plan_sha256}",
        ]
    print_result({"proposal": explanation, "changes": changes}, "\n".join(lines), is_json)


@app.command("approve-plan", epilog=format_example(f"egressgate policy approve-plan plan.toml {_CONFIG}"))
def approve_plan(
    config: ConfigOption,
    plan_file: Annotated[Path | None, typer.Argument(metavar="[PLAN]")] = None,
    plan_option: Annotated[
        Path | None, typer.Option("--plan", metavar="FILE", help="The same as PLAN.")
    ] = None,
    proposal_sha256: Annotated[
        str | None, typer.Option("--proposal", metavar="SHA256", help="The digest from review-proposal.")
    ] = None,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Approve a plan file, or the vendor's proposal if it is still the one that was reviewed."""
    if (plan_file, plan_option, proposal_sha256).count(None) != 2:
        raise InputError("give either one plan file or --proposal")
    plan_file = plan_file or plan_option
    owner = Owner(config, timeout_seconds).share_timeout()
    plan = read_plan_file(plan_file, max_query_count) if plan_file else owner.get_proposal()
    if proposal_sha256 not in (None, build_approval(plan)[0].plan_sha256):
        raise ConflictError(f"the vendor's newest proposal is not {proposal_sha256}; review it again")
    acknowledgement = owner.approve_plan(plan)
    _print_change(
        owner, acknowledgement, "The plan", is_json, owner.get_policy().next_plan_sha256 is not None
    )


@app.command("pause", epilog=format_example(f"egressgate policy pause {_CONFIG}"))
def pause_releases(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Refuse new releases at once, and list the committed ones that will still leave.

    The stop needs only the owner's certificate and a majority of the site's replicas.
    A signed pause follows it in the log when the owner has signed and the witnesses answer.
    """
    owner = Owner(config, timeout_seconds).share_timeout()
    # The stop is printed at once: the signature and the witnesses may take long, or fail.
    print_stop = print_progress if is_json else print_text
    pause = owner.pause_releases(lambda stop: print_stop(_format_stop_reply(stop)))
    if pause.acknowledgement is not None:
        result, text = _describe_change(owner, pause.acknowledgement, "The pause")
    else:
        result = {"site": owner.config.site, "index": None, "is_deferred": False, "proof": None}
        action = "The gate finishes that by itself." if pause.is_signed else "Run this command again later."
        text = f"The signed pause is not witnessed yet: {pause.delay_reason}. {action}"
    result |= {"is_signed": pause.is_signed, "delay_reason": pause.delay_reason}
    if pause.stop is None:
        result |= dict.fromkeys(StopReply.__struct_fields__)
        text += "\nCommitted releases will still leave. `egressgate audit` lists them."
    else:
        result |= msgspec.structs.asdict(pause.stop)
    print_result(result, text, is_json)


@app.command("resume", epilog=format_example(f"egressgate policy resume {_CONFIG}"))
def resume_releases(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """End a pause or a stop. It needs the owner's signature and the witnesses."""
    owner = Owner(config, timeout_seconds)
    _print_change(owner, owner.resume_releases(), "The end of the pause", is_json)


@app.command("withdraw", epilog=format_example(f"egressgate policy withdraw --from 2030-01-07 {_CONFIG}"))
def withdraw_releases(
    config: ConfigOption,
    first_window: Annotated[
        datetime.datetime | None, typer.Option("--from", formats=_DATE_FORMATS, help="The first window.")
    ] = None,
    last_window: Annotated[
        datetime.datetime | None, typer.Option("--to", formats=_DATE_FORMATS, help="The last window.")
    ] = None,
    queries: Annotated[list[str] | None, typer.Option("--query", metavar="NAME")] = None,
    is_all: Annotated[bool, typer.Option("--all", help="Every window and query.")] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Exclude logged releases from every model version that has not merged them yet.

    Matching windows up to today (UTC) that are not logged yet are refused from now on.
    It returns once the aggregator has the command, so every merge that starts later obeys it.
    It cannot be undone, and refunds no budget. `egressgate audit` shows the proof of each exclusion.
    """
    selection = Withdraw(
        first_window=first_window.date() if first_window else None,
        last_window=last_window.date() if last_window else None,
        queries=tuple(queries or ()),
    )
    if is_all != (selection == Withdraw()):
        raise InputError("give either --all, or any of --from, --to and --query")
    owner, deadline = Owner(config, timeout_seconds), time.monotonic() + timeout_seconds
    acknowledgement = owner.withdraw_releases(selection)
    effect = audit_withdrawal(config, selection, acknowledgement, deadline - time.monotonic())
    result, text = _describe_change(owner, acknowledgement, "The withdrawal")
    print_result(result | msgspec.structs.asdict(effect), f"{text}\n{_format_effect(effect)}", is_json)


@app.command("create-key", epilog=format_example("egressgate policy create-key owner.key --name acme/owner"))
def create_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE")],
    name: Annotated[str, typer.Option(help="Shown as the signer in audits.")] = "owner",
    is_json: JsonOption = False,
) -> None:
    """Create an owner's key on an offline machine, and print its public half."""
    key = signer.create_key_file(key_file, name)
    print_result({"key": key}, key, is_json)


@app.command("sign", epilog=format_example("egressgate policy sign command-5f1c.txt --key owner.key"))
def sign_statements(
    statement_files: Annotated[list[Path], typer.Argument(metavar="STATEMENT...")],
    key_file: Annotated[Path, typer.Option("--key", metavar="FILE", help="The owner's key.")],
    is_json: JsonOption = False,
) -> None:
    """Write a detached signature beside each statement, and show what was signed. It uses no network."""
    key = load_signing_key(key_file)
    statements = [signer.read_unsigned_statement(file) for file in statement_files]
    signature_files = []
    for statement, file in zip(statements, statement_files, strict=True):
        print_progress(f"{statement.kind}: {msgspec.json.format(msgspec.json.encode(statement)).decode()}")
        signature_files.append(signer.write_detached_signature(statement, file, key))
    print_result({"signature_files": signature_files}, "\n".join(map(str, signature_files)), is_json)


def _print_change(
    owner: Owner, acknowledgement: Acknowledgement, subject: str, is_json: bool, is_deferred: bool = False
) -> None:
    print_result(*_describe_change(owner, acknowledgement, subject, is_deferred), is_json)


def _describe_change(
    owner: Owner, acknowledgement: Acknowledgement, subject: str, is_deferred: bool = False
) -> tuple[dict[str, object], str]:
    """Return the JSON result and the text."""
    text = f"{subject} is entry {acknowledgement.index} of the log of {owner.config.site}, and is witnessed."
    if is_deferred:
        text += " It takes effect when the next period opens; until then the present one applies."
    result = {"site": owner.config.site, "index": acknowledgement.index, "is_deferred": is_deferred}
    return result | {"proof": acknowledgement}, text


def _format_effect(effect: WithdrawalEffect) -> str:
    count = "an unknown number of" if effect.matched_count is None else effect.matched_count
    lines = [f"It matches {count} logged releases. The gate refuses matching windows up to today (UTC)."]
    if merged := effect.merged_releases:
        rows = [(row.index, row.window, row.query, row.model_version) for row in merged]
        lines.append(f"{len(merged)} of them are already merged, and stay in these model versions:")
        lines.append(format_table(("Index", "Window", "Query", "Version"), rows))
    if effect.unknown_reason is not None:
        subject = "others" if merged else "any"
        lines.append(f"Whether {subject} are already merged is unknown: {effect.unknown_reason}.")
        lines.append("Run `egressgate audit` to find out.")
    elif not merged:
        lines.append("None of them is merged.")
    return "\n".join(lines)


def _format_stop_reply(reply: StopReply) -> str:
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


def _format_stop(stop: Stop) -> str:
    pause = "awaits the witnesses" if stop.pause else "is outstanding: run `egressgate policy pause`"
    stopped_at = datetime.datetime.fromtimestamp(stop.time, datetime.UTC)
    return f"stopped by {stop.requester} at {stopped_at:%Y-%m-%d %H:%M:%S} UTC; the signed pause {pause}"


def _format_policy(policy: Policy) -> str:
    state = "closed" if policy.is_closed else "paused" if policy.is_paused else "releasing"
    rows = {
        "Site": f"{policy.site} ({policy.origin}, roster {policy.roster_epoch})",
        "State": policy.halt_reason or state,
        "Budget": _format_budget(policy.budget) if policy.budget else "none",
        "Plan": f"{len(policy.plan.queries)} queries, sha256:{policy.plan_sha256}" if policy.plan else "none",
    }
    if policy.stop is not None:
        rows["Stop"] = _format_stop(policy.stop)
    elif policy.is_stop_lost:
        rows["Stop"] = "in the owner's archive, but NOT in force at the gate: run `egressgate policy pause`"
    if (period := policy.period) is not None:
        rows["Period"] = (
            f"{period.start:%Y-%m-%d} until {period.end:%Y-%m-%d}; "
            f"{period.rho_spent / period.rho_cap:.1%} spent "
            f"(epsilon {compute_epsilon(period.rho_spent, period.delta):.3g} so far)"
            + ("; forfeited by a recovery" if period.is_forfeited else "")
        )
    if policy.next_budget is not None:
        rows["Next budget"] = _format_budget(policy.next_budget)
    if policy.next_plan_sha256 is not None:
        rows["Next plan"] = f"sha256:{policy.next_plan_sha256}"
    return "\n".join(f"{label:12} {value}" for label, value in rows.items())


def _format_budget(budget: SetBudget) -> str:
    runs = f"{budget.runs_per_period} runs" if budget.runs_per_period else "one run a day"
    cap = "" if budget.payload_cap_bytes is None else f"; at most {budget.payload_cap_bytes:,} payload bytes"
    return (
        f"epsilon {budget.epsilon} at delta {budget.delta} each {budget.period_length}, shared by {runs}; "
        f"windows up to {budget.lookback_days} days old{cap}"
    )
