"""The owner's side of a stop, and of the signed pause that follows it."""

import asyncio
import contextlib

import msgspec

from egressgate.api.log import Acknowledgement, Empty
from egressgate.api.stop import GET_STOP, STOP, Stop, StopReply
from egressgate.errors import (
    ConflictError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.commands import Pause, Resume
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import (
    LogSession,
    fetch_current_ledger,
    fetch_policy,
    find_diverged_sequence,
    submit_action,
    submit_note,
)
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, POLL_INTERVAL_SECONDS


class PauseResult(msgspec.Struct, frozen=True, kw_only=True):
    """Releases are refused."""

    stop: StopReply
    acknowledgement: Acknowledgement | None = None  # Of the signed pause.
    is_signed: bool = True  # The gate has the signed pause, and gets it witnessed by itself.
    has_stop_entry: bool = False  # The gate logs the stop by itself, so the signed pause is optional.
    delay_reason: str | None = None  # Why there is no acknowledgement.


async def submit_stop(session: LogSession) -> StopReply:
    """Stop releases with the certificate alone."""
    try:
        reply = await session.call_endpoint(STOP, Empty())
    except UnavailableError:
        _try_store_stop(session)  # The outcome is unknown.
        raise
    _try_store_stop(session)
    return reply


def _try_store_stop(session: LogSession) -> None:
    """The gate's answer matters more than a full disk, which the caller's next write reports."""
    with contextlib.suppress(OSError):
        session.archive.store_stop()


async def fetch_stop(session: LogSession, ledger: SiteLedger) -> Stop | None:
    if ledger.is_paused:  # The gate reports a stop as a pause too.
        return (await session.call_endpoint(GET_STOP, Empty())).stop
    return None


async def submit_pause(session: LogSession, stop: StopReply) -> PauseResult:
    """Sign and log a pause. After `stop`, return as soon as the gate reports that the witnesses are away."""
    session.archive.store_stop()  # The command that held the lock until now may have removed it.
    ledger = await fetch_current_ledger(session)
    if ledger.supports_feature(LogFeature.STOP_ENTRY):
        try:
            await _wait_for_stop_entry(session, session.limit_time(LIVE_SERVER_OVERDUE_SECONDS).deadline)
        except UnavailableError as error:
            return PauseResult(stop=stop, is_signed=False, has_stop_entry=True, delay_reason=str(error))
    while True:  # The session's deadline bounds the loop.
        try:
            # After each attempt, the gate is asked whether it reaches its witnesses.
            attempt = session.limit_time(LIVE_SERVER_OVERDUE_SECONDS)
            return PauseResult(stop=stop, acknowledgement=await submit_action(attempt, ledger, Pause()))
        except ConflictError:  # An earlier command, which had timed out, took the sequence number.
            ledger = await fetch_current_ledger(session)
        except UnavailableError:
            state = await session.call_endpoint(GET_STOP, Empty())
            if state.delay_reason is not None and (state.stop is None or state.stop.pause is not None):
                return PauseResult(stop=stop, delay_reason=state.delay_reason)


async def fetch_command_base(session: LogSession) -> SiteLedger:
    """Return the state that the next command follows. A pause that the gate holds is logged first."""
    ledger = await fetch_current_ledger(session)
    if (stop := await fetch_stop(session, ledger)) is None or stop.pause is None:
        return ledger
    with contextlib.suppress(ConflictError):
        await submit_note(session, ledger.chain.roster.generation, stop.pause)
    return await fetch_current_ledger(session)


async def submit_resume(session: LogSession, stop_id: str | None) -> Acknowledgement:
    """End the stop or pause. `stop_id` is what `Archive.read_stop_id` returned when the resume began."""
    ledger = await fetch_command_base(session)
    is_stop_lost = not ledger.is_paused and session.archive.has_stop()  # The releaser may have seen it.
    if ledger.supports_feature(LogFeature.STOP_ENTRY):
        await _wait_for_stop_entry(session, session.deadline)
    elif is_stop_lost or await fetch_stop(session, ledger) is not None:
        await submit_action(session, ledger, Pause())  # It stands in for the stop's entry.
    ledger = await fetch_current_ledger(session)
    if session.archive.read_stop_id() != stop_id:
        raise RefusedError("the pause was not ended, because `policy pause` ran after this resume began")
    return await submit_action(session, ledger, Resume(stop_id=ledger.stop_id))


async def _wait_for_stop_entry(session: LogSession, delay_deadline: float) -> None:
    """Return once no stop is pending. After `delay_deadline`, raise as soon as the gate reports a delay."""
    delay_reason = None
    try:
        while (state := await session.call_endpoint(GET_STOP, Empty())).stop is not None:
            delay_reason = state.delay_reason
            if delay_reason is not None and asyncio.get_running_loop().time() >= delay_deadline:
                raise UnavailableError(delay_reason)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    except UnavailableError as error:
        raise UnavailableError(f"the stop's entry is not witnessed yet: {delay_reason or error}") from error


async def restore_stop(session: LogSession) -> bool:
    """Repeat the archive's stop or pause if the gate may have lost it. Return whether it was repeated."""
    # The mirror may lack the pause too. A stop needs no sequence number, so it can precede the refill.
    ledger = (await fetch_policy(session)).ledger
    is_lost = session.archive.has_lost_pause(ledger) or (
        session.archive.has_lost_pause(ledger, is_diverged=True)
        and await find_diverged_sequence(session, ledger) is not None
    )
    if not is_lost and not session.archive.has_stop():
        return False
    # A gate that has lost data may show an earlier pause, which its refill would end.
    with contextlib.suppress(RefusedError):
        is_healthy = not is_lost and (await session.call_endpoint(GET_STOP, Empty())).delay_reason is None
        if not (is_healthy and (await fetch_policy(session)).ledger.is_paused):
            await submit_stop(session)
            return True
    return False
