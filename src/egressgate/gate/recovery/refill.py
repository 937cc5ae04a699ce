"""Brings back a log that halted because most of its replicas lost acknowledged entries."""

import contextlib
from collections.abc import Iterable, Sequence
from typing import Any

from egressgate.api.gate import ChainRecoveryReply, ChainRecoveryRequest, RecoveryReply, WithheldRelease
from egressgate.api.recovery import TreeQuery, TreeVerdict
from egressgate.api.successor import FORK_UPGRADE_ADVICE
from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    ConflictError,
    NotLeaderError,
    RefusedError,
    UnavailableError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.gate.deliverable_entries import commit_proven_size, iterate_withheld_releases
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.sources import (
    LOST_WITNESS_ADVICE,
    halt_for_sources,
    read_witnesses,
    state_shards,
)
from egressgate.gate.recovery.witness_heads import commit_paid_trees
from egressgate.gate.vetoes import SourceHead, compare_head, halt_for_veto
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import LogState
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.file_search import SKIPPED_SHARD_SETTING
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.refill import SURVEYED_SIZE_SETTING, ShardOptions
from egressgate.signedlog.rollback_check import (
    ARCHIVE_SOURCE,
    EVIDENCE_SOURCE,
    KEY_DIRECTORY_SOURCE,
    find_claimed_size,
)
from egressgate.signedlog.shard_heads import ShardHeads, UnprovenBranchError, has_prefix
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import parse_note
from egressgate.transport.timing import MIN_OVERDUE_SECONDS


async def prepare_witnessing(log: GateLog, state: LogState) -> None:
    """Raise if a cosignature of `state` could make final an entry that another source has replaced."""
    await log.refiller.discard_abandoned_successor(state)
    # A shard may answer only once the log's first roster, or a later one that names it, is witnessed.
    witnessed_size, chain = log.store.head.witnessed_size, state.chain
    is_same_roster = log.count_witnessed_links() == len(chain.notes) and state.outgoing_epoch is None
    if 0 < witnessed_size < state.size and is_same_roster and (reason := log.mirror_delay_reason):
        # The mirror's head usually arrives within a round trip. A refill meanwhile would replace `state`.
        is_checked = await log.wait_as_leader(lambda: log.mirror_delay_reason is None, MIN_OVERDUE_SECONDS)
        if not is_checked or log.halt_reason is not None or log.store.state is not state:
            raise UnavailableError(log.halt_reason or reason)


async def recover_from_chain(log: GateLog, request: ChainRecoveryRequest) -> ChainRecoveryReply:
    """Copy the missing leaves back from the shard, and report whether the log needs a successor."""
    await log.confirm_leadership()
    refiller, archived = log.refiller, accept_archive(log, request.roster_notes)
    refiller.has_lost_witnesses |= request.skips_lost_witnesses
    if request.skips_former_shard:
        refiller.shard_failure_counts.clear()
    with refiller.limit_witness_calls() if request.skips_lost_witnesses else contextlib.nullcontext():
        return await _refill_and_check(log, request, archived)


async def _refill_and_check(
    log: GateLog, request: ChainRecoveryRequest, archived: RosterChain
) -> ChainRecoveryReply:
    # 1. The owner's evidence and the witnesses' rosters halt the log, and name its shard.
    refiller = log.refiller
    if request.acknowledged_checkpoint is not None:
        with refuse_invalid_entry():
            checkpoint = parse_checkpoint(parse_note(request.acknowledged_checkpoint).text)
        _add_evidence(log, archived, checkpoint)
    _, failure = await refiller.survey_witnesses(archived)
    if failure is None and not request.skips_lost_witnesses:
        refiller.has_lost_witnesses = False
    are_witnesses_lost = failure is not None and request.skips_lost_witnesses
    if are_witnesses_lost and archived.roster.generation > log.store.generation:
        # No witness can show that a successor replaced them.
        await refiller.discard_abandoned_rosters(archived)

    # 2. The present shard refills the log, and the former ones state their heads.
    lost_chains = verify_lost_chains(archived, request.lost_chains)
    try:
        refill = await refiller.refill_log(
            archived, ShardOptions(lost_chains, request.owner_keys, request.accepted_branches)
        )
    except (AuthorizationError, VerificationError) as error:
        if reply := await _report_needed_link(log, archived, request, 0):
            return reply
        if isinstance(error, AuthorizationError):
            await refiller.transfer_to_key_holder(archived)
        raise
    for generation, copy in refill.copies.items():
        if generation <= log.store.generation:
            await commit_proven_size(log, generation, copy.shared_size)
    if reply := await _report_needed_link(log, archived, request, refill.refilled_count):
        return reply
    await _check_former_shards(log, archived, refill.shards, may_skip=request.skips_former_shard)
    if (
        are_witnesses_lost
        and log.halt_reason is None
        and find_fork_epoch(log.store.state.roster_notes, request.roster_notes)
    ):
        # The check needs an override, for which the owner must first adopt this chain. It then asks again.
        return _build_unchecked_reply(log, refill.refilled_count)

    # 3. The log repeats its rollback check. The shard may have shown a longer chain.
    witnesses, _ = await read_witnesses(log, archived, may_skip=request.skips_lost_witnesses)
    await halt_for_sources(log, [witnesses])
    await refiller.check_lost_rosters(archived)
    await _check_handover_keys(log, refiller.select_chain(archived))
    # That check also needs the witnesses that a lost roster has replaced.
    is_check_blocked = are_witnesses_lost or (request.skips_lost_witnesses and not log.is_checked)
    if is_check_blocked and not _can_override_follow(log, archived):
        refiller.add_archive(ARCHIVE_SOURCE, archived)
    try:
        rollback = await refiller.recheck_log()
    except UnavailableError as error:
        if witnesses.failure and not (request.skips_lost_witnesses or isinstance(error, NotLeaderError)):
            raise UnavailableError(f"the log is not checked; {LOST_WITNESS_ADVICE}: {error}") from error
        if not (witnesses.failure and are_witnesses_lost):
            raise
        await log.confirm_leadership()
        return _build_unchecked_reply(log, refill.refilled_count, lacks_witnesses=True)
    if rollback is not None and witnesses.failure and not request.skips_lost_witnesses:
        raise UnavailableError(f"a successor must name the last witnessed checkpoint; {witnesses.failure}")
    chain = refiller.select_chain(archived if rollback else None)
    return _build_reply(
        log,
        refilled_count=refill.refilled_count,
        last_witnessed=select_last_witnessed(log, chain) if rollback else None,
        roster_notes=chain.notes,
        lacks_witnesses=rollback is not None and bool(witnesses.failure),
        withheld_releases=tuple(
            WithheldRelease(window=entry.window, query=entry.query)
            for entry in iterate_withheld_releases(log, log.store.generation + (rollback is not None))
        ),
    )


async def _check_former_shards(
    log: GateLog, archived: RosterChain, shards: Sequence[ShardHeads], *, may_skip: bool
) -> None:
    """Raise if one that can hold a lost entry was not read, unless the owner skips it."""
    await halt_for_sources(log, sources := state_shards(log, archived, shards, may_skip=may_skip))
    failed_shards = [shard for shard in shards if shard.error]
    if not may_skip and (failure := next(filter(None, (source.failure for source in sources)), None)):
        if any(isinstance(shard.error, UnprovenBranchError) for shard in failed_shards):
            raise ActionNeededError(failure)
        log.refiller.shard_failure_counts.update(shard.mirror.key for shard in failed_shards)
        raise UnavailableError(failure)
    if may_skip and log.store.state.supports_feature(LogFeature.PAYLOAD_FILES):
        epoch = log.refiller.select_chain(archived).roster.epoch
        for shard in failed_shards:
            await log.commit_setting(SKIPPED_SHARD_SETTING.format(shard.mirror.key), b"%d" % epoch)


def _build_reply(log: GateLog, **fields: Any) -> ChainRecoveryReply:
    time_seconds = int(log.environment.get_time_seconds())
    return ChainRecoveryReply(recovery=RecoveryReply(**fields), times_seconds=[time_seconds])


def _add_evidence(log: GateLog, archived: RosterChain, checkpoint: Checkpoint) -> None:
    """Halt the log while it lacks `checkpoint`, which is of its own generation or of a later one."""
    chain = log.store.state.chain
    if checkpoint.origin != chain.roster.origin:
        epoch = next((each.epoch for each in archived.rosters if each.origin == checkpoint.origin), None)
        if epoch is None or archived.rosters[epoch].generation < chain.roster.generation:
            return
        chain = verify_chain(archived.notes[: epoch + 1])
    log.refiller.add_archive(EVIDENCE_SOURCE, chain, checkpoint)


async def compare_tree(log: GateLog, query: TreeQuery) -> TreeVerdict:
    await log.confirm_leadership()
    if query.asks_branch_rho:
        raise UpgradeNeededError(FORK_UPGRADE_ADVICE)
    checkpoint = Checkpoint("", query.head.size, bytes.fromhex(query.head.root))
    return TreeVerdict(is_prefix=has_prefix(log.store, query.generation, checkpoint))


def _build_unchecked_reply(
    log: GateLog, refilled_count: int, *, lacks_witnesses: bool = False
) -> ChainRecoveryReply:
    notes = log.store.state.roster_notes
    return _build_reply(
        log,
        refilled_count=refilled_count,
        last_witnessed=None,
        roster_notes=notes,
        lacks_witnesses=lacks_witnesses,
    )


async def _check_handover_keys(log: GateLog, chain: RosterChain) -> None:
    """Halt the log if its pending handover needs deleted keys. A successor of `chain` needs none."""
    state = log.store.state
    if state.outgoing_epoch is None or log.store.head.witnessed_size == state.size:
        return
    lacks_keys, outgoing_roster = log.refiller.lacks_keys, state.chain.rosters[state.outgoing_epoch]
    if await lacks_keys(outgoing_roster) and not await lacks_keys(chain.roster):
        await log.confirm_leadership()
        log.refiller.add_archive(KEY_DIRECTORY_SOURCE, state.chain)


async def _report_needed_link(
    log: GateLog, archived: RosterChain, request: ChainRecoveryRequest, refilled_count: int
) -> ChainRecoveryReply | None:
    """Return a reply if the owner must add a link: its own branch's keys, or a generation."""
    chain = log.refiller.select_chain(archived)
    lacks_keys = bool(
        find_fork_epoch(chain.notes, request.roster_notes)
        and await log.refiller.lacks_keys(chain.roster)
        and not await log.refiller.lacks_keys(verify_chain(request.roster_notes).roster)
    )
    # A successor can supersede only an earlier generation, because its own origin must be unused.
    lacks_generation = not lacks_keys and any(
        each.roster.generation > chain.roster.generation for each in log.refiller.list_blocking_chains()
    )
    if not (lacks_keys or lacks_generation):
        return None
    rollback = await log.refiller.recheck_log() if lacks_generation else None
    return _build_reply(
        log,
        refilled_count=refilled_count,
        last_witnessed=select_last_witnessed(log, chain) if rollback else None,
        roster_notes=chain.notes,
        lacks_keys=lacks_keys,
        lacks_generation=rollback is not None,
    )


def _can_override_follow(log: GateLog, archived: RosterChain) -> bool:
    """Without witnesses, a log can add one lost link, if it awaits no handover and its shard stays.

    An emptied log must also keep the owner key that signed its first commands.
    """
    chain, is_settled = log.store.state.chain, log.store.state.outgoing_epoch is None
    lost_rosters = archived.rosters[len(chain.notes) :]
    return len(lost_rosters) <= 1 and all(
        is_settled
        and each.mirror == chain.roster.mirror
        and (log.store.state.budget is not None or each.owner_key == chain.roster.owner_key)
        for each in lost_rosters
    )


def accept_archive(log: GateLog, roster_notes: RosterNotes) -> RosterChain:
    """Return the owner's chain. A roster that the log lacks can be logged again, but a successor cannot."""
    own_chain = log.store.state.chain
    with refuse_invalid_entry():
        archived = verify_chain(roster_notes or own_chain.notes[:1]).verify_anchor(own_chain.anchor)
    if (epoch := find_fork_epoch(log.store.get_witnessed_chain().notes, archived.notes)) is not None:
        return verify_chain(
            own_chain.notes[: max(epoch, 1)]
        )  # A witnessed roster has replaced one of the archive.
    if archived.roster.generation > own_chain.roster.generation:
        epoch = next(each.epoch for each in archived.rosters if each.origin == archived.roster.origin)
        log.refiller.add_archive(ARCHIVE_SOURCE, verify_chain(archived.notes[: epoch + 1]))
    return archived


def verify_lost_chains(archived: RosterChain, lost_chains: Iterable[RosterNotes]) -> list[RosterChain]:
    with refuse_invalid_entry():
        return [verify_chain(notes).verify_anchor(archived.anchor) for notes in lost_chains]


async def prepare_successor(log: GateLog, successor: SiteLedger) -> None:
    """Raise unless the log lacks entries, and the last roster of `successor` may end it now."""
    archived, roster = accept_archive(log, successor.roster_notes[:-1]), successor.chain.roster
    reports, failure = await log.refiller.survey_witnesses(archived)
    if not log.refiller.has_refilled():
        await log.refiller.inspect_mirror(archived)
    # The heads that the owner has signed are the evidence of the sources that only the owner can read.
    end = roster.last_witnessed or TreeHead(0, EMPTY_ROOT.hex())
    signed_heads = [
        (roster.generation - 1, end),
        *((charge.generation, charge.head) for charge in successor.branch_charges),
    ]
    halt_for_veto(
        log, "the owner's evidence", [SourceHead(compare_head(log, *signed)) for signed in signed_heads]
    )
    if await log.refiller.recheck_log() is None:
        raise RefusedError("the log is complete, so it needs no successor")
    chain = log.refiller.select_chain(archived)
    is_extension = successor.roster_notes[: len(chain.notes)] == chain.notes
    is_next = roster.generation == chain.roster.generation + 1
    if not is_extension or not is_next or end.size < select_last_witnessed(log, chain).size:
        raise ConflictError("the successor does not name the newest roster and the last witnessed checkpoint")
    if failure is None:
        size = max((report.checkpoint.size for report in reports if report.checkpoint), default=0)
        await log.commit_setting(SURVEYED_SIZE_SETTING.format(roster.generation), b"%d" % size)
        trees, _ = await log.refiller.fetch_trees(chain, chain.roster.generation, waits_for_all=False)
        await commit_paid_trees(log, chain.roster.generation, trees)


def select_last_witnessed(log: GateLog, chain: RosterChain) -> TreeHead:
    """Return the largest head that the halted log knows in the newest generation of `chain`."""
    origin, reports = chain.roster.origin, log.refiller.list_reports()
    is_current = origin == log.store.state.chain.roster.origin
    own_head = log.get_last_witnessed() if is_current else TreeHead(0, EMPTY_ROOT.hex())
    holder_keys: dict[TreeHead, set[VerifierKey | None]] = {own_head: set()}
    for report in reports:
        if report.checkpoint is not None and report.checkpoint.origin == origin:
            head = TreeHead(report.checkpoint.size, report.checkpoint.root.hex())
            holder_keys.setdefault(head, set()).add(report.witness_key)
    # One witness may hold an abandoned checkpoint of the same size as the quorum's.
    head = max(holder_keys, key=lambda head: (head.size, len(holder_keys[head]), head.root))
    claimed_size = min(find_claimed_size(reports, chain.roster.generation), MAX_COUNT)
    return TreeHead(claimed_size, UNKNOWN_ROOT) if claimed_size > head.size else head
