"""Brings back a log that halted because most of its replicas lost acknowledged entries."""

from collections.abc import Iterable, Mapping

from egressgate.api.gate import ChainRecoveryReply, ChainRecoveryRequest, RecoveryReply, WithheldRelease
from egressgate.api.recovery import TreeQuery, TreeVerdict
from egressgate.api.witness import ROOT_PREFIX_BYTES, CosignedTree
from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    ConflictError,
    NotLeaderError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.gate.branch_spend import has_prefix, log_branch_spend
from egressgate.gate.deliverable_entries import (
    commit_proven_sizes,
    iterate_withheld_releases,
    list_incomplete_generations,
)
from egressgate.gate.periods import GateLog
from egressgate.gate.returned_branches import compute_max_rho
from egressgate.gate.vetoes import compare_head, halt_for_veto
from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import LogState, format_roster_key
from egressgate.ledger.roster import UNKNOWN_ROOT, Mirror, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.file_search import SKIPPED_SHARD_SETTING
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.refill import SURVEYED_SIZE_SETTING, RecoveryOptions, ShardFailure
from egressgate.signedlog.replaced_branch import REPLACED_BRANCH_SOURCE
from egressgate.signedlog.rollback_check import (
    ARCHIVE_SOURCE,
    EVIDENCE_SOURCE,
    KEY_DIRECTORY_SOURCE,
    RECOVERED_NOTE_SETTING,
    Rollback,
    find_claimed_size,
    find_forked_mirror,
)
from egressgate.signedlog.shard_branches import UnprovenBranchError
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import parse_note
from egressgate.transport.timing import MIN_OVERDUE_SECONDS

_LOST_WITNESS_ADVICE = (
    "retry when a witness quorum answers, or pass --skip-lost-witnesses if it is lost permanently"
)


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
    """Copy the missing leaves back from the shards, and report whether the log needs a successor."""
    await log.confirm_leadership()
    refiller, archived = log.refiller, accept_archive(log, request.roster_notes)
    refiller.has_lost_witnesses |= request.skips_lost_witnesses
    if request.skips_former_shard:
        refiller.shard_failure_counts.clear()
    options = RecoveryOptions(request.skips_lost_witnesses, request.owner_keys, request.accepted_branches)
    with refiller.apply_options(options):
        return await _refill_and_check(log, request, archived)


async def _refill_and_check(
    log: GateLog, request: ChainRecoveryRequest, archived: RosterChain
) -> ChainRecoveryReply:
    refiller = log.refiller
    if request.acknowledged_checkpoint is not None:
        with refuse_invalid_entry():
            checkpoint = parse_checkpoint(parse_note(request.acknowledged_checkpoint).text)
        _add_evidence(log, archived, checkpoint)
    if RECOVERED_NOTE_SETTING in log.store.settings:  # This recovery may not succeed.
        await log.commit_setting(RECOVERED_NOTE_SETTING, None)
    _, failure = await refiller.survey_witnesses(archived)
    if failure is None and not request.skips_lost_witnesses:
        refiller.has_lost_witnesses = False
    are_witnesses_lost = failure is not None and request.skips_lost_witnesses
    if are_witnesses_lost and archived.roster.generation > log.store.generation:
        # No witness can show that a successor replaced them.
        await refiller.discard_abandoned_rosters(archived)
    lost_chains = verify_lost_chains(archived, request.lost_chains)
    try:
        refill = await refiller.refill_log(archived, lost_chains)
    except (AuthorizationError, VerificationError) as error:
        if reply := await _report_needed_link(log, archived, request, 0):
            return reply
        if isinstance(error, AuthorizationError):
            await refiller.transfer_to_key_holder(archived)
        raise
    if reply := await _report_needed_link(log, archived, request, refill.refilled_count):
        return reply
    needed_shards = _list_needed_shards(log, refiller.select_chain(archived), refill.shard_failures)
    if needed_shards and not request.skips_former_shard:
        if isinstance(cause := refill.shard_failures[needed_shards[0].key].error, UnprovenBranchError):
            raise ActionNeededError(cause.detail)
        refiller.shard_failure_counts.update(each.key for each in needed_shards)
        raise UnavailableError(
            f"{needed_shards[0].shard}, a shard that the site left, may hold lost entries; retry when it "
            "answers, or pass --skip-former-shard if the vendor has removed it. A lifetime cap then omits "
            f"any forked branch that only it holds: {cause}"
        )
    if request.skips_former_shard and log.store.state.supports_feature(LogFeature.PAYLOAD_FILES):
        epoch = refiller.select_chain(archived).roster.epoch
        for key in refill.shard_failures:
            await log.commit_setting(SKIPPED_SHARD_SETTING.format(key), b"%d" % epoch)
    own_notes = log.store.state.roster_notes
    if are_witnesses_lost and log.halt_reason is None and find_fork_epoch(own_notes, request.roster_notes):
        # The check needs an override, for which the owner must first adopt this chain. It then asks again.
        return _build_unchecked_reply(log, refill.refilled_count)
    reports, failure = await refiller.survey_witnesses(archived)  # The mirror may have shown a longer chain.
    await refiller.check_lost_rosters(archived)
    await _check_handover_keys(log, refiller.select_chain(archived))
    if has_checked_trees := failure is None:
        await refiller.check_replaced_trees(refiller.select_chain(archived))
    # The log's own check also needs the witnesses that a lost roster has replaced.
    is_check_blocked = are_witnesses_lost or (request.skips_lost_witnesses and not log.is_checked)
    if is_check_blocked and not _can_override_follow(log, archived):
        refiller.add_archive(ARCHIVE_SOURCE, archived)
    try:
        rollback = await refiller.recheck_log()
    except UnavailableError as error:
        if failure is not None and not (request.skips_lost_witnesses or isinstance(error, NotLeaderError)):
            raise UnavailableError(f"the log is not checked; {_LOST_WITNESS_ADVICE}: {error}") from error
        if failure is None or not are_witnesses_lost:
            raise
        await log.confirm_leadership()
        return _build_unchecked_reply(log, refill.refilled_count, lacks_witnesses=True)
    if rollback is None:
        # That may have outlasted an outage, after which a witness returns that would halt the next leader.
        reports, failure = await refiller.survey_witnesses(archived)
        if not has_checked_trees:
            await refiller.check_replaced_trees(refiller.select_chain())
        rollback = await refiller.recheck_log() if log.halt_reason else None
    if rollback is not None and failure is not None and not request.skips_lost_witnesses:
        raise UnavailableError(
            f"a successor must name the last witnessed checkpoint; {_LOST_WITNESS_ADVICE}: {failure}"
        )
    chain = refiller.select_chain(archived if rollback else None)
    proven_sizes = await commit_proven_sizes(
        log, chain, refill, rollback, has_skipped_shard=bool(needed_shards)
    )
    if rollback is None:
        await log_branch_spend(log, refiller.conflicting_branches, asks_witnesses=True)
        await log.commit_setting(RECOVERED_NOTE_SETTING, b"")
    recovery = RecoveryReply(
        refilled_count=refill.refilled_count,
        last_witnessed=_select_last_witnessed(log, chain, rollback) if rollback else None,
        roster_notes=chain.notes,
        lacks_witnesses=rollback is not None and failure is not None,
        withheld_releases=tuple(
            WithheldRelease(window=entry.window, query=entry.query)
            for entry in iterate_withheld_releases(log, proven_sizes)
        ),
    )
    witness_times = [report.time_seconds for report in reports if report.time_seconds]
    return ChainRecoveryReply(
        recovery=recovery, times_seconds=[int(log.environment.get_time_seconds()), *witness_times]
    )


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
    generation, head, is_contradicted = query.generation, query.head, False
    if query.asks_witnesses and generation <= (chain := log.refiller.select_chain()).roster.generation:
        with log.refiller.apply_options(RecoveryOptions(query.skips_lost_witnesses)):
            reports = await log.refiller.fetch_tree_reports(chain, generation, requires_quorum=True)
        tree = CosignedTree(head.size, bytes.fromhex(head.root)[:ROOT_PREFIX_BYTES])
        keys = [
            key
            for key, report in reports.items()
            if report.trees
            and report.trees[0].size <= tree.size <= report.trees[-1].size
            and tree not in report.trees
        ]
        is_contradicted = intersects_every_quorum(chain.get_last_roster(generation), keys)
    with log.refiller.limit_lost_witness_calls():
        rho = await compute_max_rho(log, generation, head.size) if query.asks_branch_rho else 0
    return TreeVerdict(
        is_prefix=generation <= log.store.generation and has_prefix(log, generation, head),
        is_on_shard_branch=any(
            each.generation == generation and head in each.heads for each in log.refiller.conflicting_branches
        ),
        is_contradicted=is_contradicted,
        branch_rho=min(rho, MAX_COUNT),
    )


def _build_unchecked_reply(
    log: GateLog, refilled_count: int, *, lacks_witnesses: bool = False
) -> ChainRecoveryReply:
    recovery = RecoveryReply(
        refilled_count=refilled_count,
        last_witnessed=None,
        roster_notes=log.store.state.roster_notes,
        lacks_witnesses=lacks_witnesses,
    )
    return ChainRecoveryReply(recovery=recovery, times_seconds=[int(log.environment.get_time_seconds())])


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
    """Return a reply if the owner must add a link: its own branch's keys, a generation or a read grant."""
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
    unreadable_branches = log.refiller.list_unreadable_branches(archived)
    if not (lacks_keys or lacks_generation or unreadable_branches):
        return None
    rollback = await log.refiller.recheck_log() if lacks_generation else None
    recovery = RecoveryReply(
        refilled_count=refilled_count,
        last_witnessed=_select_last_witnessed(log, chain, rollback) if rollback else None,
        roster_notes=chain.notes,
        lacks_keys=lacks_keys,
        lacks_generation=rollback is not None,
        unreadable_chains=tuple(dict.fromkeys(each.notes for each in unreadable_branches)),
    )
    return ChainRecoveryReply(recovery=recovery, times_seconds=[int(log.environment.get_time_seconds())])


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


def _list_needed_shards(
    log: GateLog, chain: RosterChain, failures: Mapping[str, ShardFailure]
) -> list[Mirror]:
    """Return the unread former shards that may hold an entry for which the log has no receipt.

    A shard that refuses the request may hold another branch, whatever receipts it has signed. So may one
    that only another branch names.
    """
    store, mirrors = log.store, chain.list_mirrors()

    def is_delivered_through(epoch: int) -> bool:
        if epoch >= len(store.state.roster_notes):
            return False
        generation = chain.rosters[epoch].generation
        index = store.find_index(generation, format_roster_key(chain.notes[epoch]))
        has_receipt = index is not None and index < store.heads[generation].delivered_size
        return has_receipt and not list_incomplete_generations(log, verify_chain(chain.notes[:epoch]))

    move_epochs = {mirror.key: epoch for epoch, mirror in enumerate(mirrors, 1)}
    return [
        mirror
        for key, (mirror, error) in failures.items()
        if not (
            isinstance(error, UnavailableError)
            and key in move_epochs
            and is_delivered_through(move_epochs[key])
        )
    ]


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
    await log.refiller.inspect_mirror(archived)
    # The heads that the owner has signed are the evidence of the sources that only the owner can read.
    end = roster.last_witnessed or TreeHead(0, EMPTY_ROOT.hex())
    signed_heads = [
        (roster.generation - 1, end),
        *((charge.generation, charge.head) for charge in successor.branch_charges),
    ]
    halt_for_veto(log, "the owner's evidence", [compare_head(log, *signed) for signed in signed_heads])
    if (rollback := await log.refiller.recheck_log()) is None:
        raise RefusedError("the log is complete, so it needs no successor")
    chain = log.refiller.select_chain(archived)
    is_extension = successor.roster_notes[: len(chain.notes)] == chain.notes
    is_next = roster.generation == chain.roster.generation + 1
    if not is_extension or not is_next or end.size < _select_last_witnessed(log, chain, rollback).size:
        raise ConflictError("the successor does not name the newest roster and the last witnessed checkpoint")
    if failure is None:
        size = max((report.checkpoint.size for report in reports if report.checkpoint), default=0)
        await log.commit_setting(SURVEYED_SIZE_SETTING.format(roster.generation), b"%d" % size)


def _select_last_witnessed(log: GateLog, chain: RosterChain, rollback: Rollback) -> TreeHead:
    """Return the newest generation's largest checkpoint, or the mirror's if the log has diverged from it."""
    origin = chain.roster.origin
    if (forked := find_forked_mirror(rollback, log.store)) is not None and forked.origin == origin:
        return TreeHead(forked.size, forked.root.hex())
    is_current = origin == log.store.state.chain.roster.origin
    own_head = log.get_last_witnessed() if is_current else TreeHead(0, EMPTY_ROOT.hex())
    holder_keys: dict[TreeHead, set[VerifierKey | None]] = {own_head: set()}
    for report in (each for each in rollback.reports if each.source != REPLACED_BRANCH_SOURCE):
        if report.checkpoint is not None and report.checkpoint.origin == origin:
            head = TreeHead(report.checkpoint.size, report.checkpoint.root.hex())
            holder_keys.setdefault(head, set()).add(report.witness_key)
    # One witness may hold an abandoned checkpoint of the same size as the quorum's.
    head = max(holder_keys, key=lambda head: (head.size, len(holder_keys[head]), head.root))
    claimed_size = min(find_claimed_size(rollback.reports, chain.roster.generation), MAX_COUNT)
    return TreeHead(claimed_size, UNKNOWN_ROOT) if claimed_size > head.size else head
