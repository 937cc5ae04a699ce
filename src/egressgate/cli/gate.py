"""`egressgate gate`."""

import contextlib
import functools
import logging
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from egressgate.admin.key_files import install_auditor_key, list_prepared_auditor_keys, replace_key
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_result,
)
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.roster import Roster
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.recovery import Recovery
from egressgate.owner.recovery.lost_withdrawals import fetch_registered_withdrawals
from egressgate.owner.recovery.merged_entries import find_lost_merged_tree
from egressgate.owner.supersession import KeyKind
from egressgate.provision.site import AUDITOR_KEY_PATH, SITE_FILE_NAME, load_site
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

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
            help="Do not wait for the model log. The spend of a lost move or merge can be omitted.",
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
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Bring back a gate that halted because most of its replicas lost data.

    The log is refilled from all of the site's shards. If they lack witnessed entries, or the log has
    diverged, a successor log starts. It forfeits the rest of the period's budget, and is paused until
    `egressgate policy resume`. A healthy gate is left unchanged.
    """
    from egressgate.admin.owner_audit import read_audited_log  # A replica needs no auditor.
    from egressgate.admin.revocation import confirm_recovered_revocations

    owner = Owner(config, timeout_seconds)
    key_files: list[Path] = []
    with contextlib.suppress(InputError):  # The recovery itself needs no site directory.
        key_files = list_prepared_auditor_keys(load_site(config))
    recovery = owner.recover_gate(
        skips_former_shard=skips_former_shard,
        skips_lost_witnesses=skips_lost_witnesses,
        skips_model_log=skips_model_log,
        accepted_branches=tuple(accepted_branches or ()),
        replace_key=functools.partial(_write_successor_key, config),
        read_audited_log=functools.partial(read_audited_log, config),
        find_merged_tree=functools.partial(find_lost_merged_tree, config, prepared_key_files=key_files),
        fetch_withdrawals=functools.partial(fetch_registered_withdrawals, config, key_files),
    )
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
    stop_text = "\nReleases are stopped. `egressgate policy resume` ends the stop."
    unfinished_text = (
        f"\nThe recovery has not finished: {recovery.unfinished_reason}. "
        "Restore no shard, and run this command again until it exits with 0."
    )
    print_result(
        recovery,
        _describe_recovery(recovery)
        + _describe_omissions(recovery)
        + stop_text * (recovery.is_stopped and not recovery.successor)
        + unfinished_text * bool(recovery.unfinished_reason),
        is_json,
    )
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
    refill_text = f"{recovery.refilled_count} entries were copied back from the aggregator's mirror."
    if (successor := recovery.successor) is None:
        state_text = "Nothing" if recovery.lost_withdrawals else "The log is complete, and nothing"
        return f"{refill_text} {state_text} was forfeited."
    lines = [
        f"{refill_text} Even so, {successor.cause or 'the log is incomplete'}.",
        *([f"At least {count} witnessed entries are lost."] if (count := successor.lost_entry_count) else []),
        f"The successor log {successor.origin} has the strictest limits and all the withdrawals that "
        "the gate, the mirror, the owner's archive and the auditor's state show.",
    ]
    if names := ", ".join(successor.differing_settings or ()):
        lines.append(f"Those sources differ in: {names.replace('_', ' ')}.")
    if names := ", ".join(successor.unacknowledged_commands or ()):
        lines.append(f"The gate never acknowledged the last {names}. Repeat any change that is missing.")
    if {"erase", "set-retention"}.intersection(successor.unacknowledged_commands or ()):
        lines.append("No payload is deleted for a command that no log shows.")
    if successor.forfeited_until is not None:
        lines.append(f"Forfeited: all remaining budget until {successor.forfeited_until:%Y-%m-%d %H:%M} UTC.")
    if successor.closed_through is None:
        lines.append("The site stays closed.")
    else:
        lines.append(
            f"Closed for good: every unreleased window up to {successor.closed_through}, "
            "and the Sunday of that week."
        )
        lines.append(
            "Releases are paused. Review `egressgate policy show`, then run `egressgate policy resume`."
        )
    return "\n".join(lines)
