"""Recovery of a gate that halted because a witness or its mirror holds entries that its replicas lack."""

import asyncio
import contextlib
import datetime
import logging

import msgspec

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.recovery import (
    GET_RECOVERY_PROGRESS,
    READ_PENDING_RESTORE,
    RecoveryProgress,
)
from egressgate.api.successor import GET_PREDECESSOR, PredecessorQuery
from egressgate.errors import (
    ConflictError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.abandoned_branches import find_fork_epoch, map_final_heads
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.commands import SUCCESSOR_START_SEQUENCE, StartSuccessor
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.owner.acknowledgement import verify_acknowledgement
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.owner.policy import summarize_policy
from egressgate.owner.recovery.evidence import (
    Evidence,
    archive_audited_rosters,
    charge_ended_copies,
    find_lost_checkpoint,
    list_known_checkpoints,
    list_lost_copies,
)
from egressgate.owner.recovery.legacy_recovery import submit_deferred_budget
from egressgate.owner.recovery.successor import draft_successor
from egressgate.owner.session import (
    LogSession,
    fetch_policy,
    find_diverged_sequence,
    submit_note,
)
from egressgate.owner.stop import restore_stop, submit_stop
from egressgate.owner.supersession import (
    ReplaceKey,
    add_supersessions,
    adopt_signing_keys,
    refuse_new_key,
    repeat_revocations,
    supersede_branches,
)
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.note import parse_note
from egressgate.transport.concurrency import abort_on_failure
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

_MAX_RETRY_COUNT = 3
_MAX_REFILL_COUNT = 5  # Each further refill follows a change of the archive's chain.
_OVERRIDE_ADVICE = (
    "no witness quorum answers; run `egressgate roster set-witnesses FILE --override`, "
    "and then `egressgate gate recover` again"
)
_NO_EVIDENCE = Evidence()

logger = logging.getLogger(__name__)


class Successor(msgspec.Struct, frozen=True, kw_only=True):
    """A new, paused log that replaces one whose newest entries are lost, and what that cost."""

    origin: str
    lost_entry_count: int = 0  # A lower bound, if the log had diverged or only standard witnesses held more.
    forfeited_until: datetime.datetime | None = None  # No budget is left before it. None for a closed site.
    closed_through: datetime.date | None = None  # No window up to this date can be released.
    # These are None if an earlier, interrupted run started the successor.
    cause: str | None = None  # Why the log that it replaces was halted.
    restored_command_count: int | None = None  # The archive's commands that the gate had lost.
    unacknowledged_commands: tuple[str, ...] | None = (
        None  # The types of those that it may never have logged.
    )
    differing_settings: tuple[str, ...] | None = None  # The sources had several values for each of them.


class Recovery(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    refilled_count: int  # Entries copied back from the aggregator's mirror.
    successor: Successor | None
    is_stopped: bool = False  # A stop is in force: the archive's, or one that the gate's disks hold.
    lost_withdrawals: tuple[str, ...] = ()  # The commands that repeat those that only the model log holds.
    withheld_releases: tuple[gate.WithheldRelease, ...] = ()
    abandoned_roster_count: int = 0  # The archive's last rosters, which the log has replaced by others.
    unfinished_reason: str | None = None  # The gate serves, but lacks something that a source holds.
    missing_file_count: int = 0  # Of the payload files that are neither copied nor logged as lost.


async def is_awaiting_recovery(session: LogSession) -> bool:
    return (await session.call_endpoint(READ_PENDING_RESTORE, Empty())).restore_id is not None


async def restore_stop_before_refill(session: LogSession) -> bool:
    """Like `restore_stop`, also if the gate or the archive still holds an abandoned roster."""
    ledger, archive = (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger, session.archive
    chain = archive.find_chain()
    if chain is None or not (epoch := find_fork_epoch(chain.notes, ledger.roster_notes)):
        return await restore_stop(session)
    shared_ledger = msgspec.structs.replace(ledger, roster_notes=ledger.roster_notes[:epoch])
    if archive.has_stop() or archive.has_lost_pause(shared_ledger, is_diverged=True):
        with contextlib.suppress(RefusedError):
            await submit_stop(session)
            return True
    return False


async def recover_log(
    session: LogSession,
    *,
    skips_former_shard: bool = False,
    skips_lost_witnesses: bool = False,
    replace_key: ReplaceKey = refuse_new_key,
    lost_chains: tuple[RosterNotes, ...] = (),
    accepted_branches: tuple[str, ...] = (),
    evidence: Evidence = _NO_EVIDENCE,
) -> Recovery:
    """Refill the log from its mirror, and start a successor log if that leaves it halted."""
    options = gate.ChainRecoveryRequest(
        skips_former_shard=skips_former_shard,
        skips_lost_witnesses=skips_lost_witnesses,
        lost_chains=lost_chains,
        accepted_branches=accepted_branches,
    )
    for _ in range(_MAX_RETRY_COUNT):
        # The leader, which alone knows why the log is halted, or its log can change between two requests.
        with contextlib.suppress(ConflictError, RefusedError):
            return await _attempt_recovery(session, options, evidence, replace_key)
    return await _attempt_recovery(session, options, evidence, replace_key)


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


async def _attempt_recovery(
    session: LogSession, options: gate.ChainRecoveryRequest, evidence: Evidence, replace_key: ReplaceKey
) -> Recovery:
    refill = await _request_refill(session, options, evidence)
    abandoned_roster_count = 0
    for refill_index in range(_MAX_REFILL_COUNT):
        session.archive.require_owner_branch(refill.roster_notes, options.accepted_branches)
        discarded_count = _archive_selected_chain(session, refill)
        abandoned_roster_count += discarded_count
        is_outgrown = (
            refill_index == 0
            and not refill.needs_link
            and refill.last_witnessed is not None
            and session.archive.discard_outgrown_successor(
                (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger
            )
        )
        is_extended = not refill.needs_link and archive_audited_rosters(
            session, refill.roster_notes, evidence
        )
        # Without witnesses, the gate leaves its log unchecked until the archive has its branch.
        is_unchecked = discarded_count and options.skips_lost_witnesses
        if not (is_outgrown or is_extended or refill.needs_link or is_unchecked):
            break
        repeated = await _request_refill(session, options, evidence)
        refill = msgspec.structs.replace(
            repeated, refilled_count=refill.refilled_count + repeated.refilled_count
        )
    else:
        raise ConflictError("the gate has selected another branch; run `egressgate gate recover` again")
    if refill.lacks_witnesses and refill.last_witnessed is None:
        raise UnavailableError(f"{refill.refilled_count} entries were copied back, but {_OVERRIDE_ADVICE}")
    started = None
    if refill.last_witnessed is None:
        # The gate can lose a roster that it committed before any witness saw it, and still be consistent.
        chain = session.archive.extend_chain(refill.roster_notes, witnessed_count=0)
        for roster_note in chain.notes[len(refill.roster_notes) :]:
            await session.submit_roster(roster_note)
        await _repeat_lost_revocations(session, chain, replace_key)
        await charge_ended_copies(session, evidence, skips_lost_witnesses=options.skips_lost_witnesses)
    else:
        started = await _start_successor(
            session, refill, refill.last_witnessed, options, evidence, replace_key
        )
    session.archive.remove_lost_branches()  # After a crash before this, the next run rotates once more.
    if not await is_awaiting_recovery(session):  # Such a gate logs no budget before `FINISH_RECOVERY`.
        await submit_deferred_budget(session)
    return Recovery(
        refilled_count=refill.refilled_count,
        successor=await _report_successor(session, started),
        withheld_releases=refill.withheld_releases,
        abandoned_roster_count=abandoned_roster_count,
    )


async def _repeat_lost_revocations(session: LogSession, chain: RosterChain, replace_key: ReplaceKey) -> None:
    """Log a roster with the revocations that only the archive's abandoned branches hold, if there are any."""
    unchanged_roster, branches = build_next_roster(chain), session.archive.list_lost_branches()
    roster = repeat_revocations(session.signer, chain, unchanged_roster, branches, replace_key)
    if roster != unchanged_roster:
        (note,) = session.signer.sign_statements([roster], chain.roster.owner_key)
        await session.submit_roster(note)


def _archive_selected_chain(session: LogSession, refill: gate.RecoveryReply) -> int:
    """Archive the branch that continues, with any link that it needs. Return how many rosters that drops."""
    notes = _append_needed_link(session, refill) if refill.needs_link else refill.roster_notes
    discarded_count = session.archive.discard_abandoned_rosters(notes)
    if refill.needs_link:
        session.archive.extend_chain(notes, witnessed_count=0)
    return discarded_count


def _append_needed_link(session: LogSession, refill: gate.RecoveryReply) -> RosterNotes:
    """Return the gate's chain with a link that has the archive's keys, a new generation or a read grant."""
    chain, *branches = (
        verify_chain(notes).verify_anchor(session.archive.anchor)
        for notes in (refill.roster_notes, *refill.unreadable_chains)
    )
    if refill.lacks_keys:
        roster = adopt_signing_keys(chain, build_next_roster(chain), session.archive.read_chain())
    elif refill.lacks_generation:
        roster = _build_successor_roster(chain, refill.last_witnessed)
    else:
        roster = add_supersessions(session.signer, chain, build_next_roster(chain), branches)
    return (*chain.notes, *session.signer.sign_statements([roster], chain.roster.owner_key))


async def _request_refill(
    session: LogSession, options: gate.ChainRecoveryRequest, evidence: Evidence
) -> gate.RecoveryReply:
    chain, owner_keys = session.archive.find_chain(), session.signer.list_verifier_keys()
    request = msgspec.structs.replace(
        options,
        roster_notes=chain.notes if chain else (),
        # It keeps the log halted until a shard has supplied that checkpoint.
        acknowledged_checkpoint=await _find_lost_checkpoint(session, evidence),
        owner_keys=() if chain is None else owner_keys,
    )
    reply = (await session.call_endpoint(gate.RECOVER_FROM_CHAIN, request)).recovery
    # The refill may have added a generation, and a new leader has forgotten the first checkpoint.
    checkpoint = await _find_lost_checkpoint(session, evidence)
    if checkpoint is None or (checkpoint == request.acknowledged_checkpoint and reply.last_witnessed):
        return reply
    request = msgspec.structs.replace(request, acknowledged_checkpoint=checkpoint)
    refill = (await session.call_endpoint(gate.RECOVER_FROM_CHAIN, request)).recovery
    return msgspec.structs.replace(refill, refilled_count=reply.refilled_count + refill.refilled_count)


async def _find_lost_checkpoint(session: LogSession, evidence: Evidence) -> bytes | None:
    """If the witnesses and the mirror were restored too, only such a checkpoint proves the loss."""
    chain = (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger.chain
    if (archived := session.archive.find_chain()) and find_fork_epoch(chain.notes, archived.notes) is None:
        chain = chain.select_longer(archived)
    notes = list_known_checkpoints(session, chain.roster.generation, evidence)
    return await find_lost_checkpoint(session, chain, notes)


async def _start_successor(
    session: LogSession,
    refill: gate.RecoveryReply,
    last_witnessed: TreeHead,
    options: gate.ChainRecoveryRequest,
    evidence: Evidence,
    replace_key: ReplaceKey,
) -> Successor:
    halt_reason = (await fetch_policy(session)).halt_reason
    chain = session.archive.extend_chain(refill.roster_notes, witnessed_count=0)
    list_charges = evidence.list_merged_charges
    merged_charges = await list_charges(chain, last_witnessed) if list_charges else []
    predecessor = await session.call_endpoint(
        GET_PREDECESSOR, PredecessorQuery(skips_lost_witnesses=options.skips_lost_witnesses)
    )
    final_heads = map_final_heads(chain) | {chain.roster.generation: last_witnessed}
    lost_copies = await list_lost_copies(
        session,
        evidence,
        predecessor.branch_charges,
        final_heads,
        skips_lost_witnesses=options.skips_lost_witnesses,
    )
    predecessor = msgspec.structs.replace(
        predecessor, branch_charges=predecessor.branch_charges + merged_charges
    )
    diverged_sequence = await find_diverged_sequence(session, predecessor.branches[0].ledger)
    roster = _build_successor_roster(chain, last_witnessed)
    roster = supersede_branches(
        session.signer,
        chain,
        roster,
        predecessor.blocking_chains,
        replace_key,
        session.archive.list_lost_branches(),
    )
    draft = draft_successor(session.archive, predecessor, roster.generation, lost_copies, diverged_sequence)
    bootstrap = sign_bootstrap(session.signer, session.archive, chain.notes, roster, draft.actions)
    # An interruption leaves either the halted log or the complete successor.
    call = session.call_endpoint(gate.START_SUCCESSOR, bootstrap)
    if refill.lacks_witnesses:  # The gate commits the successor, but cannot acknowledge it.
        call = abort_on_failure(call, _wait_for_unwitnessed_start(session, bootstrap.roster_notes))
    acknowledgement = await call
    verify_acknowledgement(acknowledgement, session.archive, bootstrap.roster_notes[-1])
    return Successor(
        origin=roster.origin,
        cause=halt_reason and halt_reason.partition(";")[0],
        restored_command_count=len(draft.lost_copies),
        unacknowledged_commands=draft.list_unacknowledged_types(),
        differing_settings=draft.differing_settings,
    )


async def _wait_for_unwitnessed_start(session: LogSession, roster_notes: RosterNotes) -> str:
    while True:  # The call that starts the successor has the session's deadline, and reports any failure.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        with contextlib.suppress(UnavailableError):
            reply = await session.call_endpoint(gate.GET_POLICY, Empty())
            # The halt lasts until the leader's next round, and a halted log refuses an override.
            if reply.ledger.roster_notes == roster_notes and reply.halt_reason is None:
                return f"the successor log has started, but {_OVERRIDE_ADVICE}"


async def _report_successor(session: LogSession, started: Successor | None) -> Successor | None:
    """Return the cost of `started`, or of a successor that no run has reported and no resume has followed."""
    reply = await (_fetch_successor_policy(session, started.origin) if started else fetch_policy(session))
    roster = reply.ledger.chain.roster
    copies = session.archive.list_commands(roster.generation, SUCCESSOR_START_SEQUENCE)
    # An archive from before the successor lacks its start, and may have an abandoned command instead.
    copies = [copy for copy in copies if isinstance(copy.command.action, StartSuccessor)]
    is_new = reply.ledger.forfeit and reply.ledger.is_paused and not reply.ledger.lifetime_rho
    if started is None and not (is_new and copies and copies[0].acknowledgement is None):
        return None
    while reply.ledger.needs_period(0):  # The session's deadline bounds the loop.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        reply = await _fetch_successor_policy(session, roster.origin)
    period = summarize_policy(reply).period
    successor = msgspec.structs.replace(
        started or Successor(origin=roster.origin),
        lost_entry_count=await _count_lost_entries(session, reply.ledger.chain),
        forfeited_until=period.end if period and period.is_forfeited else None,
        closed_through=reply.ledger.closed_through,
    )
    with contextlib.suppress(ConflictError):  # The log has the statement of another run.
        await submit_note(
            session, roster.generation, copies[0].note, copies[0].payload
        )  # Archives its proof.
    return successor


async def _fetch_successor_policy(session: LogSession, origin: str) -> gate.PolicyReply:
    reply = await fetch_policy(session)
    if reply.ledger.chain.roster.origin != origin:
        raise ConflictError(
            f"the gate no longer serves the log {origin}; run `egressgate gate recover` again"
        )
    return reply


async def _count_lost_entries(session: LogSession, chain: RosterChain) -> int:
    generation = chain.roster.generation
    final_head = next(each.last_witnessed for each in chain.rosters if each.generation == generation)
    heads = (await session.call_endpoint(gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))).heads
    sizes = {head.generation: parse_checkpoint(parse_note(head.checkpoint).text).size for head in heads}
    return max(0, final_head.size - sizes.get(generation - 1, 0)) if final_head else 0


def build_next_roster(chain: RosterChain, **changes: object) -> Roster:
    """Return the unsigned link that follows `chain` and differs from its newest roster by `changes`."""
    fields = {"epoch": len(chain.notes), "previous_sha256": chain.head_sha256, "last_witnessed": None}
    return msgspec.structs.replace(chain.roster, **(fields | {"supersessions": msgspec.UNSET} | changes))


def _build_successor_roster(chain: RosterChain, last_witnessed: TreeHead | None) -> Roster:
    generation = chain.roster.generation + 1
    origin = chain.enrolment.format_origin(generation)
    log_key = msgspec.structs.replace(parse_verifier_key(chain.roster.log_key), name=origin)
    return build_next_roster(
        chain, generation=generation, log_key=log_key.encode(), last_witnessed=last_witnessed
    )
