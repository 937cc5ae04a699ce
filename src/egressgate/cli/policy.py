"""`egressgate policy`: the owner's signed controls."""

import datetime
import sys
import time
from dataclasses import asdict
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from egressgate.admin.formats import audit_earlier_rho, create_shard_verifier
from egressgate.admin.journal_gaps import acknowledge_gaps
from egressgate.admin.owner_audit import load_auditor_config
from egressgate.admin.withdrawal import audit_withdrawal
from egressgate.api.log import Acknowledgement
from egressgate.api.stop import StopReply
from egressgate.audit import AuditorConfig
from egressgate.cli.budget_options import (
    BudgetOptions,
    MaxQueryCountOption,
)
from egressgate.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
    print_text,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.cli.policy_text import format_effect, format_policy, format_stop_reply
from egressgate.errors import ConflictError, InputError
from egressgate.ledger import plan_text
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.site_ledger import LOG_FORMAT
from egressgate.ledger.weakening import list_weakenings
from egressgate.owner import signer
from egressgate.owner.client import Owner
from egressgate.owner.config import OwnerConfig
from egressgate.owner.plan_file import read_plan_file
from egressgate.owner.policy import (
    DEFAULT_BUDGET,
    Policy,
    build_approval,
    build_budget,
    build_lifetime_cap,
    count_period_days,
)
from egressgate.owner.token_key import TokenConfig, link_token_key, load_message_signer
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds

app = create_app("Show and change a site's policy. Each change is signed by the owner, logged and witnessed.")

_CONFIG = "--config acme/owner.toml"
_DATE_FORMATS = ["%Y-%m-%d"]
_ACTIVATION_TEXT = f"The log now has format {LOG_FORMAT}, which auditors of version 0.1.0 cannot read."
_YesOption = Annotated[bool, typer.Option("--yes", help="Confirm a change that weakens the policy.")]


@app.command("show", epilog=format_example(f"egressgate policy show {_CONFIG}"))
def show_policy(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show the budget, the plan and the state of the gate."""
    policy = Owner(config, timeout_seconds).get_policy()
    print_result(policy, format_policy(policy), is_json)


@app.command("set-budget", epilog=format_example(f"egressgate policy set-budget --epsilon 4 {_CONFIG}"))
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
    The first --lifetime-epsilon activates format 2, as `policy activate-format` does.
    """
    changes = asdict(budget_options) | {
        "lookback_days": lookback_days,
        "payload_cap_bytes": payload_cap_bytes,
    }
    has_changes = any(value is not None for value in changes.values())
    if not has_changes and lifetime_epsilon is None:
        raise InputError("name at least one setting, such as --epsilon")
    build_budget(DEFAULT_BUDGET, **changes)  # Invalid values are reported even if the gate is unreachable.
    owner = Owner(config, timeout_seconds).share_timeout()
    policy = owner.get_policy()
    budget = build_budget(policy.next_budget or policy.budget or DEFAULT_BUDGET, **changes)
    cap = None
    if lifetime_epsilon is not None:
        cap = build_lifetime_cap(
            lifetime_epsilon, budget.delta, _find_earlier_rho(config, policy, timeout_seconds)
        )
    _confirm_change(owner, policy, is_confirmed, budget=budget if has_changes else None, lifetime_cap=cap)
    # With an offline key, this command runs once for each signature, and must get past a cap that is logged.
    if cap is not None and not (has_changes and cap == policy.lifetime_cap):
        acknowledgement = owner.set_lifetime_cap(cap, create_shard_verifier(config))
        if policy.log_format < LOG_FORMAT:
            print_progress(_ACTIVATION_TEXT)
        if not has_changes:
            _print_change(owner, acknowledgement, "The lifetime cap", is_json)
    if has_changes:
        acknowledgement = owner.set_budget(**changes)
        is_deferred = owner.get_policy().next_budget is not None
        _print_change(owner, acknowledgement, "The budget", is_json, is_deferred)


@app.command("activate-format", epilog=format_example(f"egressgate policy activate-format {_CONFIG}"))
def activate_format(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Move the log to the newest format. Upgrade its auditors first: older ones stop reading there.

    It cannot be undone, and is refused while a gate replica or a member of the shard cannot read the format.
    """
    owner = Owner(config, timeout_seconds)
    if (acknowledgement := owner.activate_format(create_shard_verifier(config))) is None:
        result: dict[str, object] = {"site": owner.config.site, "index": None, "proof": None}
        text = f"Format {LOG_FORMAT} is active already."
    else:
        result, text = _describe_change(owner, acknowledgement, "The activation")
        text += f" {_ACTIVATION_TEXT}"
    print_result(result | {"log_format": LOG_FORMAT}, text, is_json)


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
    weakenings = list_weakenings(policy, time_seconds, plan=plan)
    lines = [plan_text.format_explanation(explanation), ""]
    if explanation.plan_sha256 in (policy.plan_sha256, policy.next_plan_sha256):
        lines.append("This plan is already approved.")
    else:
        lines += [
            *changes,
            *(f"Needs confirmation: {sentence}" for sentence in weakenings),
            "",
            f"To approve it: egressgate policy approve-plan --proposal {explanation.plan_sha256}",
        ]
    print_result(
        {"proposal": explanation, "changes": changes, "weakenings": weakenings}, "\n".join(lines), is_json
    )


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
    is_confirmed: _YesOption = False,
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
    _confirm_change(owner, owner.get_policy(), is_confirmed, plan=plan)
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
    pause = owner.pause_releases(lambda stop: print_stop(format_stop_reply(stop)))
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
    print_result(result | msgspec.structs.asdict(effect), f"{text}\n{format_effect(effect)}", is_json)


@app.command("create-key", epilog=format_example("egressgate policy create-key owner.key --name acme/owner"))
def create_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE")],
    name: Annotated[str, typer.Option(help="Shown as the signer in audits.")] = "owner",
    is_json: JsonOption = False,
) -> None:
    """Create an owner's key on an offline machine, and print its public half."""
    key = signer.create_key_file(key_file, name)
    print_result({"key": key}, key, is_json)


@app.command(
    "link-key",
    epilog=format_example(
        "egressgate policy link-key owner.pkcs11 --name acme/owner \\",
        "  --module /usr/lib/softhsm/libsofthsm2.so --token acme --label owner",
    ),
)
def link_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE.pkcs11")],
    module_file: Annotated[Path, typer.Option("--module", metavar="FILE", help="The PKCS#11 library.")],
    token_label: Annotated[str, typer.Option("--token", metavar="LABEL", help="The token's label.")],
    key_label: Annotated[str, typer.Option("--label", metavar="LABEL", help="The key pair's label.")],
    name: Annotated[str, typer.Option(help="Shown as the signer in audits.")] = "owner",
    pin_file: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Holds the PIN. Without it, commands ask on the terminal."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Write a file that refers to an Ed25519 key in a PKCS#11 token, and print the key's public half."""
    token = TokenConfig(
        module_file=module_file, token_label=token_label, key_label=key_label, pin_file=pin_file
    )
    key = link_token_key(key_file, name, token)
    print_result({"key": key}, key, is_json)


@app.command(
    "acknowledge-gap",
    epilog=format_example(f"egressgate policy acknowledge-gap --reason 'new disk in gate-1' {_CONFIG}"),
)
def acknowledge_journal_gaps(
    config: ConfigOption,
    reason: Annotated[str, typer.Option(metavar="TEXT", help="The cause, which every later report shows.")],
    auditor_file: Annotated[
        Path | None,
        typer.Option("--auditor", metavar="FILE", help="By default, auditor.toml beside --config."),
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Accept the gaps in the send journals that the auditor warns of now. A later gap warns again."""
    owner_config = load_config(config, OwnerConfig)
    auditor_config = load_config(auditor_file, AuditorConfig) if auditor_file else load_auditor_config(config)
    owner_signer = signer.Signer(owner_config.key_directory, owner_config.archive_directory)
    details = acknowledge_gaps(auditor_config, owner_signer, reason, timeout_seconds)
    text = (
        "\n".join(f"Acknowledged: {detail}." for detail in details) or "No journal gap needs acknowledging."
    )
    print_result({"acknowledged": details}, text, is_json)


@app.command("sign", epilog=format_example("egressgate policy sign command-5f1c.txt --key owner.key"))
def sign_statements(
    statement_files: Annotated[list[Path], typer.Argument(metavar="STATEMENT...")],
    key_file: Annotated[Path, typer.Option("--key", metavar="FILE", help="A key file or a .pkcs11 file.")],
    is_json: JsonOption = False,
) -> None:
    """Write a detached signature beside each statement, and show what was signed. It uses no network."""
    key = load_message_signer(key_file)
    statements = [signer.read_unsigned_statement(file) for file in statement_files]
    signature_files = []
    for statement, file in zip(statements, statement_files, strict=True):
        print_progress(f"{statement.kind}: {msgspec.json.format(msgspec.json.encode(statement)).decode()}")
        signature_files.append(signer.write_detached_signature(statement, file, key))
    print_result({"signature_files": signature_files}, "\n".join(map(str, signature_files)), is_json)


def _find_earlier_rho(config: Path, policy: Policy, timeout_seconds: float) -> int:
    """Return the spend before this log. A gate that started a successor may have none of its predecessors."""
    stated_rho = policy.lifetime_cap.earlier_rho if policy.lifetime_cap else 0
    return max(stated_rho, audit_earlier_rho(config, timeout_seconds)) if policy.generation else stated_rho


def _confirm_change(owner: Owner, policy: Policy, is_confirmed: bool, **changes: Any) -> None:
    """Show how `changes` weaken `policy`, and raise unless the owner confirms that."""
    if not (sentences := list_weakenings(policy, read_time_seconds(owner.config.clock_file), **changes)):
        return
    if not is_confirmed and not sys.stdin.isatty():
        raise InputError(f"nothing was changed. {' '.join(sentences)} Confirm that with --yes")
    print_progress("\n".join(sentences))
    if not is_confirmed:
        print_progress("Type yes to weaken the policy in this way:")
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise InputError("nothing was changed, because the change was not confirmed")
        owner.share_timeout()  # The wait for the answer does not count.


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
