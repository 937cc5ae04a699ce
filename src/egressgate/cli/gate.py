"""`egressgate gate`."""

import dataclasses
import functools
import logging
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from egressgate.admin.key_files import install_auditor_key, replace_key
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
)
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.roster import Roster
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.recovery import Recovery, RecoverySettings, Successor
from egressgate.owner.recovery.decision import FullForfeitReason
from egressgate.owner.supersession import KeyKind
from egressgate.privacy.accounting import RHO_UNITS, compute_rho_cap
from egressgate.provision.site import AUDITOR_KEY_PATH, SITE_FILE_NAME, load_site
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

_REASON_TEXTS = {
    FullForfeitReason.SKIPPED_SOURCE: "a source was skipped",
    FullForfeitReason.FORK: "a source holds another branch of the log",
    FullForfeitReason.RESTORED_WITNESSES: "the witnesses have lost entries too",
    FullForfeitReason.STANDARD_QUORUM: "standard witnesses alone form a quorum",
    FullForfeitReason.BEYOND_DECLARED_END: "an ended log has entries that its successor did not count",
    FullForfeitReason.LOST_COMMAND: "the log has lost a command",
    FullForfeitReason.LOST_ROSTER: "the log has lost a roster change",
    FullForfeitReason.STALE_ARCHIVE: "the owner's archive lacks a command",
    FullForfeitReason.UNPROVEN_POLICY: "no witness proves the policy of the lost entries",
    FullForfeitReason.PENDING_CHANGE: "a change was pending at a period's end",
    FullForfeitReason.FORFEITED_PERIOD: "the open period is forfeited already",
}

logger = logging.getLogger(__name__)
app = create_app("Run or recover a site's gate.")


@app.command("serve", epilog=format_example("egressgate gate serve --config gate-0/node.toml"))
def serve_replica(config: ConfigOption) -> None:
    """Run one replica until SIGTERM. SIGHUP reloads its certificates."""
    from egressgate.gate.server import serve_gate  # It loads OpenDP and numpy.

    serve_gate(config)


@app.command("recover", epilog=format_example("egressgate gate recover --config acme/owner.toml"))
def recover_gate(
    config: ConfigOption,
    skips_former_shard: Annotated[
        bool,
        typer.Option(
            "--skip-former-shard",
            help="Do not wait for a shard that the site left. Entries that only it holds are lost.",
        ),
    ] = False,
    skips_lost_witnesses: Annotated[
        bool,
        typer.Option(
            "--skip-lost-witnesses",
            help="Start a successor without a witness quorum. Audits that saw later entries then fail.",
        ),
    ] = False,
    skips_model_log: Annotated[
        bool,
        typer.Option(
            "--skip-model-log",
            help="Do not wait for the model log. If it is silent, a successor forfeits the whole period.",
        ),
    ] = False,
    accepted_branches: Annotated[
        list[str] | None,
        typer.Option(
            "--accept-branch",
            metavar="SHA256",
            help="Confirm that this branch of the rosters, or of the merged entries, is your own.",
        ),
    ] = None,
    highest_epsilon: Annotated[
        str | None,
        typer.Option(
            metavar="EPSILON",
            help="The highest budget since the backups, if the archive lacks it. A successor counts it.",
        ),
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print what the recovery would do and cost, and change nothing.")
    ] = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask before a forfeit.")] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Bring back a gate that halted because most of its replicas lost data.

    The log is refilled from the site's shard. If any source then holds entries that it lacks, a successor
    log starts. That forfeits what the lost entries can have spent, and is paused until
    `egressgate policy resume`. A terminal is asked first. A healthy gate is left unchanged.
    """
    from egressgate.admin.owner_audit import read_audited_log  # A replica needs no auditor.
    from egressgate.admin.revocation import confirm_recovered_revocations

    if highest_epsilon is not None:
        compute_rho_cap(highest_epsilon, "1e-6")  # It refuses an invalid value before anything changes.
    owner = Owner(config, timeout_seconds)
    settings = RecoverySettings(
        skips_former_shard=skips_former_shard,
        skips_lost_witnesses=skips_lost_witnesses,
        skips_model_log=skips_model_log,
        accepted_branches=tuple(accepted_branches or ()),
        highest_epsilon=highest_epsilon,
        replace_key=functools.partial(_write_successor_key, config),
    )
    run_recovery = functools.partial(
        owner.recover_gate, read_audited_log=functools.partial(read_audited_log, config)
    )
    if is_dry_run:
        _print_recovery(run_recovery(settings, is_dry_run=True), is_json)
        return
    recovery = _recover_with_consent(run_recovery, settings, must_ask=not is_confirmed and sys.stdin.isatty())
    if (config.parent / SITE_FILE_NAME).exists():  # The owner's files may be a copy outside the directory.
        site, chain = load_site(config), owner.archive.read_chain()
        install_auditor_key(site, chain)
        site.write_policy_file(chain)  # A successor has another origin.
    if not (skips_model_log or recovery.unfinished_reason):
        try:
            deadline = time.monotonic() + timeout_seconds
            run_event_loop(confirm_recovered_revocations(config, owner.archive.read_chain(), deadline))
        except UnavailableError as error:
            recovery = replace(recovery, unfinished_reason=str(error))
    _print_recovery(recovery, is_json)


def _recover_with_consent(
    run_recovery: Callable[[RecoverySettings], Recovery], settings: RecoverySettings, *, must_ask: bool
) -> Recovery:
    """Show each successor's cost before it starts. The question has no timeout, so it ends one run."""
    confirmed_costs, refilled_count = set[str](), 0

    def accepts_successor(successor: Successor) -> bool:
        if (cost := _describe_cost(successor)) in confirmed_costs:
            return True
        print_progress(f"The gate needs a successor log, because {successor.cause}.\n{cost}")
        return not must_ask

    while True:
        recovery = run_recovery(dataclasses.replace(settings, accepts_successor=accepts_successor))
        refilled_count += recovery.refilled_count
        if not (recovery.is_preview and recovery.successor):
            return replace(recovery, refilled_count=refilled_count)
        print_progress("This cannot be undone. Type yes to start the successor:")
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise InputError(f"{recovery.successor.origin} has not started, because it was not confirmed")
        confirmed_costs.add(_describe_cost(recovery.successor))


def _print_recovery(recovery: Recovery, is_json: bool) -> None:
    text = _describe_recovery(recovery) + _describe_omissions(recovery)
    if recovery.is_stopped and not recovery.successor:
        text += f"\nReleases {'would be' if recovery.is_preview else 'are'} stopped. "
        text += "`egressgate policy resume` ends the stop."
    if recovery.unfinished_reason:
        text += f"\nThe recovery has not finished: {recovery.unfinished_reason}. "
        text += "Restore no shard, and run this command again until it exits with 0."
    print_result(recovery, text, is_json)
    if recovery.unfinished_reason:
        raise typer.Exit(UnavailableError.exit_code)


def _write_successor_key(
    config_file: Path, roster: Roster, kind: KeyKind, member_id: int, label: str
) -> Roster:
    roster = replace_key(load_site(config_file), roster, kind, member_id, label)
    next_steps = {
        "replica": f"copy gate-{member_id}/keys/ to its machine now",
        "log": "copy every gate-N/keys/ to its machine now",
        "auditor": f"after the recovery, copy {AUDITOR_KEY_PATH} to the auditor's machine",
        "owner": "back up the owner's key_directory",
    }
    logger.warning(
        "another roster branch rotated the %s key, so the log gets a new one: %s", kind, next_steps[kind]
    )
    return roster


def _describe_omissions(recovery: Recovery) -> str:
    text = ""
    if count := recovery.abandoned_roster_count:
        text += (
            f"\nThe log has replaced the archive's last {count} roster changes, and repeated their witnessed "
            "revocations. Repeat any other that you need."
        )
    if recovery.lost_withdrawals:
        text += "\nThe model log has withdrawals that the gate lacks. Repeat yours before you resume:"
        text += "".join(f"\n  {command}" for command in recovery.lost_withdrawals)
    if recovery.withheld_releases:
        text += "\nThese logged releases never leave, because a shard may have received other noise for them:"
    return text + "".join(f"\n  {each.window} {each.query}" for each in recovery.withheld_releases)


def _describe_recovery(recovery: Recovery) -> str:
    verb = "would be" if recovery.is_preview else "were"
    text = "Dry run: nothing was changed. " * recovery.is_preview
    text += f"{recovery.refilled_count} entries {verb} copied back from the aggregator's mirror."
    if (successor := recovery.successor) is None:
        is_complete = not (recovery.lost_withdrawals or recovery.unfinished_reason)
        if recovery.is_preview:
            return text + " The log would then be complete, and nothing would be forfeited." * is_complete
        return f"{text} {'The log is complete, and nothing' if is_complete else 'Nothing'} was forfeited."
    text += f" Even so, {successor.cause or 'the log is incomplete'}.\n{_describe_cost(successor)}"
    if successor.closed_through is not None and not recovery.is_preview:
        text += "\nReleases are paused. Review `egressgate policy show`, then run `egressgate policy resume`."
    return text


def _describe_cost(successor: Successor) -> str:
    lines = [f"At least {count} witnessed entries are lost."] if (count := successor.lost_entry_count) else []
    lines.append(f"The successor log {successor.origin} repeats every acknowledged withdrawal and erasure.")
    if reasons := "; ".join(
        _REASON_TEXTS[FullForfeitReason(name)] for name in successor.full_forfeit_reasons or ()
    ):
        lines.append(f"Nothing bounds the lost spend: {reasons}.")
        lines.append("Every unmerged release is withdrawn, and no limit exceeds the gate's or the archive's.")
    if names := ", ".join(successor.differing_settings or ()):
        lines.append(f"The surviving commands differ in: {names.replace('_', ' ')}.")
    if names := ", ".join(successor.unacknowledged_commands or ()):
        lines.append(f"The gate never acknowledged the last {names}. Repeat any change that is missing.")
    if {"erase", "set-retention"}.intersection(successor.unacknowledged_commands or ()):
        lines.append("No payload is deleted for a command that no log shows.")
    if successor.closed_through is None:
        return "\n".join([*lines, "The site stays closed."])
    rho_text = f"rho {successor.forfeited_rho / RHO_UNITS:.3g}"
    lines.append(
        f"Forfeited: all remaining budget until {successor.forfeited_until:%Y-%m-%d %H:%M} UTC ({rho_text})."
        if successor.forfeited_until
        else f"Forfeited: {rho_text}, the most that the lost entries can have spent. The rest stays."
    )
    week_text = "and" if successor.forfeited_until else "and at a site with a weekly query"
    lines.append(
        f"Closed for good: every unreleased window up to {successor.closed_through}, {week_text} the "
        "Sunday of that week."
    )
    return "\n".join(lines)
