"""Describes, signs and starts the successor log that a decision names."""

import asyncio
import contextlib
import datetime

from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import ConflictError, UnavailableError
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.commands import SUCCESSOR_START_SEQUENCE, StartSuccessor
from egressgate.ledger.forfeit import build_forfeited_period
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.acknowledgement import verify_acknowledgement
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.owner.recovery.assessment import SourceAssessment, store_decision_time
from egressgate.owner.recovery.decision import BoundedSuccessor, FullSuccessor
from egressgate.owner.recovery.deferred_commands import store_pending_plan
from egressgate.owner.recovery.evidence import read_checkpoint
from egressgate.owner.recovery.refill import build_successor_roster
from egressgate.owner.recovery.result import Successor
from egressgate.owner.recovery.successor import SuccessorDraft
from egressgate.owner.session import LogSession, fetch_policy, submit_note
from egressgate.owner.signer import SignatureNeededError
from egressgate.owner.supersession import ReplaceKey, supersede_branches
from egressgate.transport.concurrency import abort_on_failure
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

OVERRIDE_ADVICE = (
    "no witness quorum answers; run `egressgate roster set-witnesses FILE --override`, "
    "and then `egressgate gate recover` again"
)


def describe_successor(
    assessment: SourceAssessment, decision: BoundedSuccessor | FullSuccessor, draft: SuccessorDraft
) -> Successor:
    """Return the cost that the successor has if its first period opens at the time of the decision."""
    ledger, reasons = assessment.facts.ledger, decision.reasons if isinstance(decision, FullSuccessor) else ()
    gate_size = ledger.size if ledger.chain.roster.generation == decision.ended_generation else 0
    successor = Successor(
        origin=ledger.chain.enrolment.format_origin(decision.ended_generation + 1),
        lost_entry_count=max(0, decision.declared_end.size - gate_size),
        cause=assessment.cause,
        full_forfeit_reasons=tuple(sorted(reason.value for reason in reasons)),
        restored_command_count=draft.lost_command_count,
        unacknowledged_commands=draft.unacknowledged_types,
        differing_settings=draft.differing_settings,
    )
    if draft.is_closed:
        return successor
    end_seconds = build_forfeited_period(decision.forfeit, decision.time_seconds).end
    return replace(
        successor,
        forfeited_rho=decision.forfeited_rho,
        forfeited_until=_convert_to_time(end_seconds) if reasons else None,
        closed_through=decision.forfeit.closed_through,
    )


async def start_successor(
    session: LogSession,
    replace_key: ReplaceKey,
    assessment: SourceAssessment,
    decision: BoundedSuccessor | FullSuccessor,
    draft: SuccessorDraft,
) -> None:
    archive, signer, facts = session.archive, session.signer, assessment.facts
    chain = archive.extend_chain(facts.roster_notes, witnessed_count=0)
    roster = build_successor_roster(chain, decision.declared_end)
    roster = supersede_branches(
        signer, chain, roster, facts.blocking_chains, replace_key, archive.list_lost_branches()
    )
    try:
        bootstrap = sign_bootstrap(signer, archive, chain.notes, roster, draft.actions)
    except SignatureNeededError:
        store_decision_time(archive, decision)
        raise
    if isinstance(decision, BoundedSuccessor) and decision.pending_plan:
        store_pending_plan(archive, roster.generation, decision.pending_plan)
    call = session.call_endpoint(gate.START_SUCCESSOR, bootstrap)
    if assessment.lacks_witnesses:  # The gate commits the successor, but cannot acknowledge it.
        call = abort_on_failure(call, _wait_for_unwitnessed_start(session, bootstrap.roster_notes))
    verify_acknowledgement(await call, archive, bootstrap.roster_notes[-1])
    archive.remove_lost_branches()


async def report_successor(session: LogSession, started: Successor | None) -> Successor | None:
    """Return the cost of `started`, or of a successor that no run has reported and no resume has followed."""
    ledger = (await fetch_policy(session)).ledger
    roster = ledger.chain.roster
    copies = session.archive.list_commands(roster.generation, SUCCESSOR_START_SEQUENCE)
    # An archive from before the successor lacks its start, and may have an abandoned command instead.
    start = next((copy for copy in copies if isinstance(copy.command.action, StartSuccessor)), None)
    is_new = ledger.forfeit and ledger.is_paused and not ledger.lifetime_rho
    if start is None or not (started or (is_new and start.acknowledgement is None)):
        return started
    while ledger.needs_period(0):  # The session's deadline bounds the loop.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if (ledger := (await fetch_policy(session)).ledger).chain.roster.origin != roster.origin:
            raise ConflictError(
                f"the gate no longer serves the log {roster.origin}; run `egressgate gate recover` again"
            )
    heads = (await session.call_endpoint(gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))).heads
    sizes = {head.generation: read_checkpoint(head.checkpoint).size for head in heads}
    declared_end = map_final_heads(ledger.chain).get(roster.generation - 1)
    period = ledger.period
    successor = replace(
        started or Successor(origin=roster.origin, forfeited_rho=_compute_forfeited_rho(ledger)),
        origin=roster.origin,
        lost_entry_count=max(0, declared_end.size - sizes.get(roster.generation - 1, 0))
        if declared_end
        else 0,
        forfeited_until=_convert_to_time(period.end) if period and period.is_forfeited else None,
        closed_through=ledger.closed_through,
    )
    with contextlib.suppress(ConflictError):  # The log has the statement of another run.
        await submit_note(session, roster.generation, start.note, start.payload)  # Archives its proof.
    return successor


def _compute_forfeited_rho(successor: SiteLedger) -> int:
    """Return an upper bound, because a full forfeit does not state the known spend."""
    spent_rho = successor.period.rho_spent if successor.period else 0
    amount = successor.forfeit.amount if successor.forfeit else None
    return min(spent_rho, amount.lost_rho) if amount else spent_rho


def _convert_to_time(time_seconds: int) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(time_seconds, datetime.UTC)


async def _wait_for_unwitnessed_start(session: LogSession, roster_notes: RosterNotes) -> str:
    while True:  # The call that starts the successor has the session's deadline, and reports any failure.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        with contextlib.suppress(UnavailableError):
            reply = await session.call_endpoint(gate.GET_POLICY, Empty())
            # The halt lasts until the leader's next round, and a halted log refuses an override.
            if reply.ledger.roster_notes == roster_notes and reply.halt_reason is None:
                return f"the successor log has started, but {OVERRIDE_ADVICE}"
