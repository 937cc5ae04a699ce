"""Has the gate copy its lost entries back, and makes the gate and the archive agree on one roster chain."""

import msgspec

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import ConflictError, UpgradeNeededError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.owner.recovery.evidence import Evidence, find_lost_checkpoint
from egressgate.owner.session import LogSession
from egressgate.owner.supersession import (
    ReplaceKey,
    adopt_signing_keys,
    repeat_revocations,
)
from egressgate.tlog.keys import parse_verifier_key

_MAX_REFILL_COUNT = 5  # Each further refill follows a change of the archive's chain.


async def refill_log(
    session: LogSession, options: gate.ChainRecoveryRequest, evidence: Evidence
) -> tuple[gate.RecoveryReply, int]:
    """Return the gate's last reply, and how many rosters of the archive the log has replaced."""
    refilled_count = abandoned_roster_count = 0
    for refill_index in range(_MAX_REFILL_COUNT):
        refill = await _request_refill(session, options, evidence)
        refilled_count += refill.refilled_count
        session.archive.require_owner_branch(refill.roster_notes, options.accepted_branches)
        discarded_count = _archive_selected_chain(session, refill)
        abandoned_roster_count += discarded_count
        if refill.needs_link:
            continue
        is_outgrown = (
            refill_index == 0
            and refill.last_witnessed is not None
            and session.archive.discard_outgrown_successor(
                (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger
            )
        )
        is_extended = _archive_audited_rosters(session, refill.roster_notes, evidence)
        # Without witnesses, the gate leaves its log unchecked until the archive has its branch.
        if not (is_outgrown or is_extended or (discarded_count and options.skips_lost_witnesses)):
            return msgspec.structs.replace(refill, refilled_count=refilled_count), abandoned_roster_count
    raise ConflictError("the gate has selected another branch; run `egressgate gate recover` again")


async def submit_lost_rosters(session: LogSession, gate_notes: RosterNotes, replace_key: ReplaceKey) -> None:
    """Log the archive's further rosters, and then the revocations that only its abandoned branches hold."""
    chain = session.archive.extend_chain(gate_notes, witnessed_count=0)
    for roster_note in chain.notes[len(gate_notes) :]:
        await session.submit_roster(roster_note)
    unchanged_roster, branches = build_next_roster(chain), session.archive.list_lost_branches()
    roster = repeat_revocations(session.signer, chain, unchanged_roster, branches, replace_key)
    if roster != unchanged_roster:
        (note,) = session.signer.sign_statements([roster], chain.roster.owner_key)
        await session.submit_roster(note)
    session.archive.remove_lost_branches()  # After a crash before this, the next run rotates once more.


def build_next_roster(chain: RosterChain, **changes: object) -> Roster:
    """Return the unsigned link that follows `chain` and differs from its newest roster by `changes`."""
    fields = {"epoch": len(chain.notes), "previous_sha256": chain.head_sha256, "last_witnessed": None}
    return msgspec.structs.replace(chain.roster, **(fields | {"supersessions": msgspec.UNSET} | changes))


def build_successor_roster(chain: RosterChain, declared_end: TreeHead | None) -> Roster:
    generation = chain.roster.generation + 1
    origin = chain.enrolment.format_origin(generation)
    log_key = msgspec.structs.replace(parse_verifier_key(chain.roster.log_key), name=origin)
    return build_next_roster(
        chain, generation=generation, log_key=log_key.encode(), last_witnessed=declared_end
    )


def _archive_selected_chain(session: LogSession, refill: gate.RecoveryReply) -> int:
    """Archive the branch that continues, with any link that it needs. Return how many rosters that drops."""
    notes = _append_needed_link(session, refill) if refill.needs_link else refill.roster_notes
    discarded_count = session.archive.discard_abandoned_rosters(notes)
    if refill.needs_link:
        session.archive.extend_chain(notes, witnessed_count=0)
    return discarded_count


def _append_needed_link(session: LogSession, refill: gate.RecoveryReply) -> RosterNotes:
    """Return the gate's chain with a link that has the archive's keys, or a new generation."""
    chain = verify_chain(refill.roster_notes).verify_anchor(session.archive.anchor)
    if refill.lacks_keys:
        roster = adopt_signing_keys(chain, build_next_roster(chain), session.archive.read_chain())
    elif refill.lacks_generation:
        roster = build_successor_roster(chain, refill.last_witnessed)
    else:
        raise UpgradeNeededError(
            "upgrade needed: a leader of 0.6.0 cannot recover from a shard's roster branch"
        )
    return (*chain.notes, *session.signer.sign_statements([roster], chain.roster.owner_key))


def _archive_audited_rosters(session: LogSession, selected_notes: RosterNotes, evidence: Evidence) -> bool:
    """Extend the archive, and return True, if only the auditor has rosters after `selected_notes`."""
    archived = session.archive.find_chain()
    if archived is None or not evidence.audited_copies:
        return False
    audited = evidence.audited_copies[-1].ledger.chain
    if any(find_fork_epoch(audited.notes, notes) is not None for notes in (selected_notes, archived.notes)):
        return False
    known_count = max(len(archived.notes), len(selected_notes))
    for roster in reversed(audited.rosters[known_count:]):
        # A rotation to an owner key that was lost with the archive would leave nobody to sign the successor.
        is_same_key = roster.owner_key == audited.rosters[known_count - 1].owner_key
        if is_same_key or session.signer.find_key(roster.owner_key) is not None:
            session.archive.extend_chain(audited.notes[: roster.epoch + 1])
            return True
    return False


async def _request_refill(
    session: LogSession, options: gate.ChainRecoveryRequest, evidence: Evidence
) -> gate.RecoveryReply:
    chain, owner_keys = session.archive.find_chain(), session.signer.list_verifier_keys()
    request = msgspec.structs.replace(
        options,
        roster_notes=chain.notes if chain else (),
        lost_chains=evidence.lost_chains,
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
    notes = [
        *session.archive.list_checkpoints(chain.roster.generation)[-1:],
        *(copy.checkpoint for copy in evidence.audited_copies),
        *evidence.witness_checkpoints,
    ]
    return await find_lost_checkpoint(session, chain, notes)
