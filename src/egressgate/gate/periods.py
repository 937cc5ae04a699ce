"""Opens a budget period when the replicas and the witnesses agree that its time has come."""

from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.entries import PeriodEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog

GateLog = SignedLog[SiteLedger]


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
