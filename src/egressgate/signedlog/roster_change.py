"""Appends the next link of a log's roster chain, by a handover or without the witnesses."""

import contextlib
from typing import Any

from egressgate.api.log import Acknowledgement
from egressgate.errors import (
    ConflictError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import MAX_FORMAT_2_LINK_COUNT, RosterChain, verify_chain
from egressgate.ledger.log_state import RosterEntry
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.ledger.statement import parse_statement
from egressgate.ledger.vendor_trust import find_accepted_authority
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog, refuse_invalid_entry
from egressgate.signedlog.rollback_check import describe_recovery
from egressgate.signedlog.roster_check import changes_only_witness_urls
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def change_roster(log: SignedLog[Any], roster_note: str) -> Acknowledgement:
    """Append the next link of the roster chain, unless it is logged already, and await its handover."""
    await log.confirm_leadership()
    roster = parse_statement(roster_note, Roster).body
    # Such a roster may replace witnesses that hang, so it waits for no round that asks them.
    is_repair = roster.last_witnessed or changes_only_witness_urls(log.store.state.chain.roster, roster)
    with log.refiller.limit_witness_calls() if is_repair else contextlib.nullcontext():
        return await _log_roster(log, roster_note, roster)


async def _log_roster(log: SignedLog[Any], roster_note: str, roster: Roster) -> Acknowledgement:
    lacks_witnesses = not log.is_checked or log.delay_reason is not None
    if roster.epoch == len(log.store.state.roster_notes) + 1 and lacks_witnesses:
        await _commit_lost_link(log, roster_note)
    state = log.store.state
    if roster_note not in state.roster_notes:
        if roster.epoch != len(state.roster_notes):
            raise ConflictError(
                f"the next roster has epoch {len(state.roster_notes)}, not {roster.epoch}"
                + f"; {describe_recovery(state.chain)} first" * (roster.epoch > len(state.roster_notes))
            )
        if roster.epoch >= MAX_FORMAT_2_LINK_COUNT and not log.has_roster_digests():
            raise RefusedError(
                f"a log of this format has at most {MAX_FORMAT_2_LINK_COUNT} rosters"
                + "; run `egressgate policy activate-format` first" * (not state.chain.enrolment.is_model_log)
            )
        if roster.last_witnessed is not None:
            await _commit_without_witnesses(log, roster_note, roster.last_witnessed)
        else:
            with refuse_invalid_entry():
                chain = verify_chain((*state.roster_notes, roster_note))
            await _commit_for_handover(log, chain)
    elif roster.epoch < state.chain.roster.epoch or log.halt_reason is not None:
        log.require_complete_log()  # The stored checkpoint of a restored log may lack later rosters.
    index = log.store.find_roster_index(roster.epoch)
    if index is None:
        raise ConflictError(f"roster epoch {roster.epoch} belongs to an earlier log")
    if not await log.wait_as_leader(lambda: log.store.state.outgoing_epoch is None, CALL_TIMEOUT_SECONDS):
        raise UnavailableError(log.delay_reason or "the handover is not witnessed yet")
    return await log.acknowledge_leaf(index)


async def _commit_lost_link(log: SignedLog[Any], next_note: str) -> None:
    """Append the link that a recovery could not, if only `next_note` can restore the witness quorum."""
    notes = log.refiller.archived_notes
    if notes[:-1] != log.store.state.roster_notes:
        return
    with refuse_invalid_entry():
        lost, roster = verify_chain((*notes, next_note)).rosters[-2:]
    if roster.last_witnessed is not None or changes_only_witness_urls(lost, roster):
        await log.refiller.inspect_mirror(verify_chain(notes))  # The lost link may name another shard.
        async with log.append_lock:
            if notes[-1] not in log.store.state.roster_notes:  # A duplicate may have had the lock.
                await _commit_without_witnesses(log, notes[-1], lost.last_witnessed)


async def _commit_for_handover(log: SignedLog[Any], chain: RosterChain) -> None:
    """Append the last roster of `chain`, unless its own keys or URLs would prevent its handover."""
    (current, roster), roster_note = chain.rosters[-2:], chain.notes[-1]
    follower_id = None
    if roster_note not in log.refiller.archived_notes:  # Even an override must follow an archived link.
        await log.key_check.require_roster_keys(current, roster)
        follower_id = await log.connection_check.require_witness_connections(chain)
    if changes_only_witness_urls(current, roster):
        # Without these URLs, neither the previous handover nor the rollback check may ever finish.
        if log.store.state.outgoing_epoch is not None:
            if follower_id is not None and not log.is_halted():  # It relays only to logged URLs.
                await log.transfer_leadership(follower_id)
            with log.use_witness_urls(chain):
                await log.request_round()
        elif not log.is_checked:
            await _commit_without_witnesses(log, roster_note, None)
            return
    # Otherwise a shard that is gone, or has another URL or authority, would block its own replacement.
    keeps_mirror = roster.mirror == current.mirror and (
        find_accepted_authority(chain) == find_accepted_authority(log.store.state.chain)
    )
    async with log.open_draft(is_time_required=False, is_mirror_required=keeps_mirror) as draft:
        if roster_note not in draft.state.roster_notes:  # A duplicate may have had the lock.
            with refuse_invalid_entry():
                draft.add_entry(RosterEntry(time=draft.time_seconds, roster=roster_note))


async def _commit_without_witnesses(
    log: SignedLog[Any], roster_note: str, last_witnessed: TreeHead | None
) -> None:
    """Append a roster that restores the witness quorum. Nothing is signed before the rollback check."""
    if log.halt_reason is not None:
        raise RefusedError(log.halt_reason)
    # The mirror, which holds all that left, stands in for the witnesses.
    chain = log.store.state.chain
    try:
        is_prefix = chain.enrolment.mirror is None or await log.get_mirror().inspect_mirror(chain)
    except VerificationError as error:
        if error.check != "roster-fork":  # A restored log can end with a roster that was abandoned.
            raise
        raise RefusedError(
            f"the mirror has rosters that this log lacks; {describe_recovery(chain)} first"
        ) from error
    if not is_prefix:
        raise RefusedError(f"the mirror has entries that this log lacks; {describe_recovery(chain)} first")
    await log.confirm_leadership()
    expected = log.get_last_witnessed()
    if last_witnessed and last_witnessed.size < expected.size and roster_note in log.refiller.archived_notes:
        # The log has lost this override, and has grown since.
        expected = TreeHead(last_witnessed.size, log.store.build_checkpoint(last_witnessed.size).root.hex())
    if last_witnessed not in (None, expected):
        raise ConflictError("the override does not name the last witnessed checkpoint")
    draft = Draft(log.store.state)
    with refuse_invalid_entry():
        draft.add_entry(RosterEntry(time=draft.time_seconds, roster=roster_note))
    await log.commit_draft(draft)
