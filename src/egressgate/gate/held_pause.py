"""Ends a pending stop in formats 1 and 2, where the owner's signed pause stands in for a stop entry.

The stop stores the pause until the leader can log it. A resume is refused meanwhile, and the pause uses the
next sequence number, so no resume that was signed before the stop can end it.
"""

from msgspec.structs import replace

from egressgate.errors import ConflictError
from egressgate.gate.pending_stop import commit_stop, get_pending_stop
from egressgate.gate.periods import GateLog
from egressgate.ledger.commands import Command
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.log import refuse_invalid_entry


def get_held_pause(log: GateLog) -> str | None:
    return stop.pause if (stop := get_pending_stop(log)) else None


async def hold_pause(log: GateLog, pause_note: str) -> None:
    """During a stop, keep the signed pause, if it is the log's next command."""
    stop, ledger, roster = get_pending_stop(log), log.store.state, log.store.state.chain.roster
    if stop is None or stop.pause == pause_note or ledger.supports_feature(LogFeature.STOP_ENTRY):
        return
    with refuse_invalid_entry():
        command = parse_statement(pause_note, Command).verify_signer(roster.owner_key)
    if (command.origin, command.sequence) != (roster.origin, ledger.next_sequence):
        raise ConflictError(f"the next command of {roster.origin} has sequence {ledger.next_sequence}")
    await commit_stop(log, replace(stop, pause=pause_note))


async def drop_pause(log: GateLog, pause_note: str) -> None:
    """Keep the stop without `pause_note`, which the log can no longer accept."""
    if (stop := get_pending_stop(log)) is not None and stop.pause == pause_note:
        await commit_stop(log, replace(stop, pause=None))


async def end_stop(log: GateLog, logged_note: str) -> None:
    """End the stop if `logged_note`, a command that is in the log, is its pause."""
    if get_held_pause(log) == logged_note:
        await commit_stop(log, None)
