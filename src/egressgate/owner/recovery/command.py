"""The steps of `gate recover`: refill the log, read every source, decide, and act on the decision."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.recovery import (
    BEGIN_RECOVERY,
    FINISH_RECOVERY,
    GET_RECOVERY_PROGRESS,
    READ_PENDING_RESTORE,
    PendingRestore,
    RecoveryProgress,
)
from egressgate.api.stop import GET_STOP
from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.owner.recovery.assessment import (
    DEFAULT_SETTINGS,
    RecoverySettings,
    SourceAssessment,
    assess_sources,
)
from egressgate.owner.recovery.decision import BoundedSuccessor, ContinueDecision, FullSuccessor
from egressgate.owner.recovery.deferred_commands import submit_deferred_commands
from egressgate.owner.recovery.evidence import Evidence
from egressgate.owner.recovery.refill import refill_log, submit_lost_rosters
from egressgate.owner.recovery.result import Recovery
from egressgate.owner.recovery.successor import draft_successor
from egressgate.owner.recovery.successor_start import (
    OVERRIDE_ADVICE,
    describe_successor,
    report_successor,
    start_successor,
)
from egressgate.owner.session import LogSession, fetch_policy
from egressgate.owner.stop import restore_stop, submit_stop
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

# A successor takes two attempts. The leader or its log can also change between two requests.
_MAX_ATTEMPT_COUNT = 6

ReadEvidence = Callable[[], Awaitable[Evidence]]


async def _read_no_evidence() -> Evidence:
    return Evidence()


async def recover_log(
    session: LogSession,
    settings: RecoverySettings = DEFAULT_SETTINGS,
    read_evidence: ReadEvidence = _read_no_evidence,
) -> Recovery:
    """Return once the log can continue, a source is silent, or `settings` decline a successor."""
    pending_restore = await session.call_endpoint(BEGIN_RECOVERY, Empty())
    is_stopped = await restore_stop_before_refill(session)  # A recovered gate admits releases.
    run = _RecoveryRun(session, settings, await read_evidence(), pending_restore)
    run.update_result(is_stopped=is_stopped)
    for attempt_number in range(1, _MAX_ATTEMPT_COUNT + 1):
        with contextlib.suppress(*(ConflictError, RefusedError) * (attempt_number < _MAX_ATTEMPT_COUNT)):
            if await run.attempt_recovery():
                return run.result
    raise UnavailableError("the gate has changed during each attempt; run `egressgate gate recover` again")


async def preview_recovery(session: LogSession, settings: RecoverySettings, evidence: Evidence) -> Recovery:
    """Return what `recover_log` would report, and change nothing."""
    assessment = await assess_sources(session, settings, evidence)
    successor = draft = None
    if isinstance(decision := assessment.decision, BoundedSuccessor | FullSuccessor):
        draft = draft_successor(session.archive, assessment.facts, decision, assessment.diverged_sequence)
        successor = describe_successor(assessment, decision, draft)
    return Recovery(
        refilled_count=assessment.refillable_count,
        successor=successor,
        is_preview=True,
        is_stopped=isinstance(decision, ContinueDecision) and decision.is_stopped,
        lost_withdrawals=assessment.list_repeat_commands(draft),
        unfinished_reason=assessment.describe_wait(),
    )


@dataclass(slots=True)
class _RecoveryRun:
    session: LogSession
    settings: RecoverySettings
    evidence: Evidence
    pending_restore: PendingRestore
    result: Recovery = dataclasses.field(default_factory=lambda: Recovery(refilled_count=0, successor=None))

    def update_result(self, **changes: object) -> None:
        self.result = replace(self.result, **changes)

    async def attempt_recovery(self) -> bool:
        """Return False after starting a successor, because the sources must then be read again."""
        session, settings = self.session, self.settings

        # 1. Entries come from the present shard, and every witnessed roster stands.
        refill = await self._refill_log()
        if refill.last_witnessed is None:
            await submit_lost_rosters(session, refill.roster_notes, settings.replace_key)
            self.update_result(successor=await report_successor(session, self.result.successor))

        # 2. Any source can veto continuation.
        assessment = await assess_sources(session, settings, self.evidence, refill)
        if not isinstance(decision := assessment.decision, BoundedSuccessor | FullSuccessor):
            await self._finish_recovery(assessment)
            return True

        # 3. The successor starts in one record, so a crash leaves it complete or absent. Cut-off replicas can
        #    still extend its predecessor, so the gate refuses a resume until a later attempt has finished.
        draft = draft_successor(session.archive, assessment.facts, decision, assessment.diverged_sequence)
        successor = describe_successor(assessment, decision, draft)
        self.update_result(lost_withdrawals=assessment.list_repeat_commands(draft))
        if not settings.accepts_successor(successor):
            self.update_result(successor=successor, is_preview=True)
            return True
        await start_successor(session, settings.replace_key, assessment, decision, draft)
        self.update_result(successor=successor)
        return False

    async def _refill_log(self) -> gate.RecoveryReply:
        options = gate.ChainRecoveryRequest(
            skips_former_shard=self.settings.skips_former_shard,
            skips_lost_witnesses=self.settings.skips_lost_witnesses,
            accepted_branches=self.settings.accepted_branches,
        )
        refill, abandoned_roster_count = await refill_log(self.session, options, self.evidence)
        self.update_result(
            refilled_count=self.result.refilled_count + refill.refilled_count,
            withheld_releases=refill.withheld_releases,
            abandoned_roster_count=self.result.abandoned_roster_count + abandoned_roster_count,
        )
        if refill.lacks_witnesses and refill.last_witnessed is None:
            raise UnavailableError(f"{refill.refilled_count} entries were copied back, but {OVERRIDE_ADVICE}")
        return refill

    async def _finish_recovery(self, assessment: SourceAssessment) -> None:
        session, is_stopped = self.session, self.result.is_stopped
        if assessment.lost_withdrawals:  # Only the vendor vouches for them, so the owner repeats them.
            await submit_stop(session)
            self.update_result(lost_withdrawals=assessment.list_repeat_commands())
        # The refill may have copied back the resume that ended the pause which the gate showed at first.
        is_stopped = is_stopped or await restore_stop_before_refill(session)
        # The pending stop is read first, because the gate may log it at any time.
        is_stopped = is_stopped or (await session.call_endpoint(GET_STOP, Empty())).stop is not None
        ledger = (await fetch_policy(session)).ledger
        is_paused_successor = ledger.forfeit is not None and ledger.is_paused and not self.result.successor
        is_stopped = is_stopped or ledger.stop_id is not None or is_paused_successor
        if (wait_reason := assessment.describe_wait()) is None:
            try:
                await session.call_endpoint(FINISH_RECOVERY, self.pending_restore)
            except ConflictError as error:  # The gate was restored again, so `evidence` is stale.
                raise UnavailableError(str(error)) from error
            await submit_deferred_commands(session)
        self.update_result(is_stopped=is_stopped and not ledger.is_closed, unfinished_reason=wait_reason)


async def is_awaiting_recovery(session: LogSession) -> bool:
    return (await session.call_endpoint(READ_PENDING_RESTORE, Empty())).restore_id is not None


async def restore_stop_before_refill(session: LogSession) -> bool:
    """Like `restore_stop`, also if the gate or the archive still holds an abandoned roster."""
    ledger, archive = (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger, session.archive
    chain = archive.find_chain()
    if chain is None or not (epoch := find_fork_epoch(chain.notes, ledger.roster_notes)):
        return await restore_stop(session)
    shared_ledger = replace(ledger, roster_notes=ledger.roster_notes[:epoch])
    if archive.has_stop() or archive.has_lost_pause(shared_ledger, is_diverged=True):
        with contextlib.suppress(RefusedError):
            await submit_stop(session)
            return True
    return False


async def wait_for_copies(session: LogSession) -> RecoveryProgress:
    """Return once the gate has copied or given up all that it lacks, or else just before the deadline."""
    loop, progress = asyncio.get_running_loop(), None
    try:
        while (progress := await session.call_endpoint(GET_RECOVERY_PROGRESS, Empty())).delay_reason:
            if loop.time() + POLL_INTERVAL_SECONDS >= session.deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    except UnavailableError as error:
        return progress or RecoveryProgress(missing_file_count=0, delay_reason=str(error))
    return progress
