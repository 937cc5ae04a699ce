"""Logs the owner's signed commands."""

import contextlib

import msgspec

from egressgate.api.commands import TimeReply
from egressgate.api.gate import CommandRequest
from egressgate.api.log import Acknowledgement, Bootstrap
from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.gate.delivery import Deliverer
from egressgate.gate.event_log import log_command
from egressgate.gate.held_pause import drop_pause, end_stop, get_held_pause, hold_pause
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import (
    GateLog,
    estimate_time,
    find_reached_time,
    get_entry_time,
    update_command_time,
)
from egressgate.gate.policy_version import check_policy_version, get_policy_version
from egressgate.gate.restore_wait import require_settled_restore
from egressgate.gate.unconfirmed_end import has_unconfirmed_end
from egressgate.gate.withdrawals import exceeds_date, find_command_index, select_withdrawal_time
from egressgate.ledger.commands import (
    Action,
    ActivateFormat,
    ApprovePlan,
    Command,
    Pause,
    Resume,
    SetBudget,
    SetRetention,
    Withdraw,
)
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.formats import LOG_FORMAT, LogFeature
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.roster import Roster
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.node.backoff import Backoff
from egressgate.signedlog import roster_change
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import refuse_invalid_entry

# A format can be activated once every replica reads it.
FORMAT_FEATURES = {log_format: f"format-{log_format}" for log_format in range(2, LOG_FORMAT + 1)}


async def submit_command(
    log: GateLog,
    bootstrap: Bootstrap,
    command_note: str,
    payload: bytes,
    version: PolicyVersion | None = None,
    deliverer: Deliverer | None = None,
    next_note: str | None = None,
) -> Acknowledgement:
    """Log a command, unless it is logged already. It commits even while the clocks disagree."""
    await log.confirm_leadership()
    check_bootstrap(log, bootstrap)
    with refuse_invalid_entry():
        command = parse_statement(command_note, Command).body
        next_command = parse_statement(next_note, Command).body if next_note else None
    if next_command and not all(isinstance(each.action, SetBudget) for each in (command, next_command)):
        raise InputError("with next_command, both commands must be budgets")
    if isinstance(command.action, ActivateFormat) and command.action.format in FORMAT_FEATURES:
        await log.features.require_feature(FORMAT_FEATURES[command.action.format])
    sequence = command.sequence
    if is_new := sequence >= log.store.state.next_sequence:
        if isinstance(command.action, Pause):
            await hold_pause(log, command_note)
        elif not isinstance(command.action, ActivateFormat):  # A recovery can need the newer format.
            require_settled_restore(log)
        if isinstance(command.action, Withdraw) and exceeds_date(command.action, log.store.state.time):
            await log.request_round()  # An extrapolated time can lag behind midnight.
        async with log.open_draft(is_time_required=False) as draft:
            if sequence >= draft.state.next_sequence:
                time_seconds = await _select_entry_time(log, draft, command.action)
                _check_expiry(draft.state, command, max(time_seconds, find_reached_time(log)))
                # The date decides what a withdrawal covers, and whether it is rejected.
                is_withdrawal = isinstance(command.action, Withdraw)
                check_policy_version(version, draft, convert_to_date(time_seconds) if is_withdrawal else None)
                if isinstance(command.action, Resume):
                    _check_resume(log, version)
                with refuse_invalid_entry():
                    draft.add_entry(CommandEntry(time=time_seconds, command=command_note), payload)
                if next_note and next_command:
                    _check_expiry(draft.state, next_command, max(time_seconds, find_reached_time(log)))
                    with refuse_invalid_entry():
                        draft.add_entry(CommandEntry(time=time_seconds, command=next_note))

    generation, index = log.store.generation, find_command_index(log, sequence)
    if (
        msgspec.json.decode(log.store.read_leaf(generation, index)[0].entry, type=CommandEntry).command
        != command_note
    ):
        raise ConflictError(
            f"another command already has sequence {sequence}; "
            "review `egressgate policy show`, and run this command again"
        )
    if is_new:
        log_command(command.action, index)
        if next_command:
            log_command(next_command.action, index + 1)
    await end_stop(log, command_note)
    # A merge reads only the mirror, so a withdrawal binds later merges once the shard holds its entry.
    if isinstance(command.action, Withdraw | SetRetention) and deliverer is not None:
        subject = "withdrawal" if isinstance(command.action, Withdraw) else "retention period"
        await deliverer.wait_for_withdrawal(generation, index, subject)
    return await log.acknowledge_leaf(index)


async def read_command(log: GateLog, sequence: int) -> CommandRequest:
    await log.confirm_leadership()
    if sequence >= log.store.state.next_sequence:
        raise ConflictError(f"the log has no command {sequence}; run this command again")
    leaf, _ = log.store.read_leaf(log.store.generation, find_command_index(log, sequence))
    return CommandRequest(
        command=msgspec.json.decode(leaf.entry, type=CommandEntry).command, payload=leaf.payload
    )


async def read_time(log: GateLog) -> TimeReply:
    await log.confirm_leadership()
    if log.estimate_time() is None:
        await log.request_round()
    time_seconds = log.estimate_time() or find_reached_time(log) or estimate_time(log)
    return TimeReply(time=max(log.store.state.time, time_seconds))


def _check_expiry(ledger: SiteLedger, command: Command, time_seconds: int) -> None:
    """The ledger compares `expires_at` with the entry's time, which lags while the clocks disagree."""
    if command.expires_at is None and ledger.supports_feature(LogFeature.COMMAND_CHAIN):
        raise UpgradeNeededError(
            f"upgrade needed: the log has format {ledger.log_format}, and the command has no expires_at"
        )
    if command.expires_at is not None and time_seconds >= command.expires_at:
        raise RefusedError(
            f"the signed command expired on {convert_to_date(command.expires_at)} (UTC); "
            "run this command again to sign a new one"
        )


def _check_resume(log: GateLog, version: PolicyVersion | None) -> None:
    if version is not None and version.stop_count < get_policy_version(log).stop_count:
        raise RefusedError("releases stay paused, because they were stopped again after this resume began")
    if has_unconfirmed_end(log):
        raise RefusedError(
            "releases stay paused, because the recovery has not finished; run `egressgate gate recover` again"
        )
    if get_pending_stop(log) is not None:
        has_entries = log.store.state.supports_feature(LogFeature.STOP_ENTRY)
        subject = "the stop's witnessed entry" if has_entries else "a signed pause"
        raise RefusedError(f"releases are stopped, so {subject} must precede this resume")


async def _select_entry_time(log: GateLog, draft: Draft[SiteLedger], action: Action) -> int:
    """Return the time of the entry of `action`, or raise `UnavailableError` if it would be misdated."""
    is_time_agreed = await update_command_time(log, draft)
    if isinstance(action, Withdraw):
        return select_withdrawal_time(log, draft, action, is_time_agreed)
    ledger = draft.state
    # Without `forfeit`, a successor's budget decides how long its first period is forfeited.
    decides_forfeit = isinstance(action, SetBudget) and log.store.generation and not ledger.forfeit
    changes_limits = isinstance(action, SetBudget | ApprovePlan) and ledger.awaits_charged_period
    if (decides_forfeit or changes_limits) and ledger.needs_period(0):
        raise UnavailableError(f"the successor log's first period is not open yet: {log.delay_reason}")
    return get_entry_time(log, draft, is_time_agreed)


async def submit_held_pauses(log: GateLog, bootstrap: Bootstrap) -> None:
    """Log the signed pause of each stop, with no client to prompt it."""
    backoff = Backoff(log.environment.random)
    while True:
        if (pause_note := get_held_pause(log)) is None:
            backoff.reset_delay()
            await log.wait_as_leader(lambda: get_held_pause(log) is not None)
            continue
        # The client that supplied the pause is still submitting it, so even the first attempt waits.
        await backoff.wait_after_failure()
        with contextlib.suppress(UnavailableError):
            try:
                if get_held_pause(log) == pause_note:
                    await submit_command(log, bootstrap, pause_note, b"")
            except (InputError, RefusedError, UpgradeNeededError):
                # Its sequence number is used, or the owner's key or the log's format has changed.
                await drop_pause(log, pause_note)


def check_bootstrap(log: GateLog, bootstrap: Bootstrap) -> None:
    if _is_bootstrap_pending(log, bootstrap):
        raise UnavailableError(
            log.delay_reason or "the gate has not yet logged the commands in bootstrap_file"
        )


async def change_roster(log: GateLog, bootstrap: Bootstrap, roster_note: str) -> Acknowledgement:
    """The first owner key signed the commands of `bootstrap`, so its rotation must follow them."""
    await log.confirm_leadership()
    roster, current = parse_statement(roster_note, Roster).body, log.store.state.chain.roster
    # The ledger permits the change, but each member signs with the key at its own index.
    if roster.epoch > current.epoch and len(roster.replicas) != len(current.replicas):
        raise RefusedError(
            f"the roster has {len(roster.replicas)} replicas, and this gate has {len(current.replicas)}"
        )
    if roster.owner_key != current.owner_key:
        check_bootstrap(log, bootstrap)
    return await roster_change.change_roster(log, roster_note)


def _is_bootstrap_pending(log: GateLog, bootstrap: Bootstrap) -> bool:
    return log.store.generation == 0 and log.store.state.next_sequence < len(bootstrap.commands)


async def submit_bootstrap(log: GateLog, bootstrap: Bootstrap) -> None:
    """Log the commands that the owner signed before the gate first started."""

    async def commit_commands() -> None:
        async with log.open_draft() as draft:
            if log.store.generation == 0:
                for command_note, payload in bootstrap.commands[draft.state.next_sequence :]:
                    draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)

    backoff = Backoff(log.environment.random)
    while _is_bootstrap_pending(log, bootstrap):
        await backoff.run_attempt(commit_commands)
