"""Opens a budget period when the replicas and the witnesses agree that its time has come."""

import contextlib

from egressgate.errors import NotLeaderError, UnavailableError, VerificationError
from egressgate.ledger.entries import PeriodEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog
from egressgate.tlog.note import parse_note

GateLog = SignedLog[SiteLedger]


def estimate_time(log: GateLog) -> int:
    """Return the agreed time, or else the leader's own. It is for predictions, and never for an entry."""
    return log.estimate_time() or int(log.environment.get_time_seconds())


def find_reached_time(log: GateLog) -> int:
    """Return the time that both quorums reached in the last round; 0 if that failed, or on a follower."""
    with contextlib.suppress(NotLeaderError):
        if (result := log.get_last_round()) is not None:
            roster = result.state.chain.roster
            return roster.find_reached_time(roster.read_cosignatures(parse_note(result.note)))
    return 0


def is_period_due(log: GateLog) -> bool:
    time_seconds = log.estimate_time()
    return time_seconds is not None and log.store.state.needs_period(time_seconds)


async def update_time(log: GateLog, draft: Draft[SiteLedger], *, is_forced: bool = False) -> None:
    """Add a period entry to the empty `draft` if one is due. `is_forced` measures the time again first."""
    if not is_forced and (
        draft.agreed_time_seconds is None or not draft.state.needs_period(draft.time_seconds)
    ):
        return
    result = await log.request_round()
    if result is None or result.time_seconds is None:
        raise UnavailableError(log.delay_reason or "the time is not confirmed yet")
    draft.agreed_time_seconds = result.time_seconds
    if draft.state.needs_period(draft.time_seconds):
        try:
            draft.add_entry(PeriodEntry(time=draft.time_seconds, checkpoint=result.note.decode()))
        except VerificationError as error:
            raise UnavailableError(f"the next budget period cannot open yet: {error.detail}") from error


def get_entry_time(log: GateLog, draft: Draft[SiteLedger], is_time_agreed: bool) -> int:
    """Return the time after `update_command_time`, or raise if it may be days old."""
    if not is_time_agreed and log.get_last_round() is None:
        raise UnavailableError(log.delay_reason or "the time is not confirmed yet")
    return draft.time_seconds


async def update_command_time(log: GateLog, draft: Draft[SiteLedger]) -> bool:
    """Like `update_time`, for a command, which does not wait for wrong clocks.

    Return whether the draft has the agreed time. Otherwise it has the latest time in the open period that
    both quorums have reached, or the previous entry's if the last round failed.
    """
    if draft.agreed_time_seconds is not None:
        with contextlib.suppress(UnavailableError):
            await update_time(log, draft)
            return True
    draft.agreed_time_seconds = None
    if (reached_seconds := find_reached_time(log)) and draft.state.period is not None:
        draft.agreed_time_seconds = min(reached_seconds, draft.state.period.end - 1)
    return False
