"""Reads the heads of the witnesses and of the shards."""

import collections
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, SourceKind, SourceStatement, SourceStatus, StatedHead
from egressgate.api.recovery_heads import truncate_root
from egressgate.errors import UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.returned_commands import build_veto_head, list_returned_actions
from egressgate.gate.recovery.witness_heads import (
    compare_witnessed_head,
    list_contradicted_heads,
    list_growing_tips,
    list_lost_tips,
)
from egressgate.gate.unconfirmed_end import has_unconfirmed_end
from egressgate.gate.vetoes import (
    SourceHead,
    compare_head,
    compute_head,
    convert_to_head,
    halt_for_veto,
    is_listed,
)
from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum, map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import format_roster_key
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.signedlog.rollback_check import MIRROR_SOURCE, Report, find_claimed_size
from egressgate.signedlog.shard_heads import ShardHeads, UnprovenBranchError
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import EMPTY_ROOT

LOST_WITNESS_ADVICE = (
    "retry when a witness quorum answers, or pass --skip-lost-witnesses if it is lost permanently"
)


class Source(NamedTuple):
    kind: SourceKind
    name: str
    heads: list[SourceHead]
    failure: str = ""  # Empty if it has answered.
    may_skip: bool = False

    def build_statement(self, rosters: LogRelation = LogRelation.PREFIX) -> SourceStatement:
        silence = SourceStatus.SKIPPED if self.may_skip else SourceStatus.SILENT
        return SourceStatement(
            kind=self.kind,
            status=silence if self.failure else SourceStatus.ANSWERED,
            heads=tuple(dict.fromkeys(head.stated for head in self.heads)),
            rosters=rosters,
            failure=self.failure,
        )


async def halt_for_sources(log: GateLog, sources: Iterable[Source]) -> None:
    await log.confirm_leadership()
    for source in sources:
        halt_for_veto(log, source.name, [head for head in source.heads if not head.has_report])


async def read_witnesses(
    log: GateLog,
    archived: RosterChain,
    other_heads: Sequence[StatedHead] = (),
    *,
    may_skip: bool,
    is_read_only: bool = False,
) -> tuple[Source, list[Report]]:
    """Return the witnesses' heads of every generation, and their reports on the newest.

    Their heads include each of `other_heads` that they prove to be a fork.
    """
    refiller = log.refiller
    reports, failure = await refiller.survey_witnesses(archived, is_read_only=is_read_only)
    chain, heads = refiller.select_chain(archived), list[SourceHead]()
    for generation in range(chain.roster.generation + 1) if may_skip or failure is None else ():
        tree_heads, tree_failure = await _read_trees(log, chain, generation, other_heads, may_skip)
        heads, failure = heads + tree_heads, failure or tree_failure
    if (generation := chain.roster.generation) > log.store.generation:
        heads.append(SourceHead(compare_head(log, generation, TreeHead(0, EMPTY_ROOT.hex()))))
    if claimed_size := min(find_claimed_size(refiller.list_reports(), generation), MAX_COUNT):
        heads.append(SourceHead(compare_head(log, generation, TreeHead(claimed_size, UNKNOWN_ROOT))))
    heads += _list_ended_heads(log)
    failure = f"{LOST_WITNESS_ADVICE}: {failure}" if failure else ""
    return Source(SourceKind.WITNESSES, "the witnesses' history", heads, failure, may_skip), reports


def _list_ended_heads(log: GateLog) -> list[SourceHead]:
    """Return the witnessed heads of the gate's ended generations, which the witnesses may have forgotten."""
    heads = []
    for generation, final_head in map_final_heads(log.store.state.chain).items():
        size, witnessed_size = log.store.heads[generation].size, log.store.heads[generation].witnessed_size
        fork_index = log.refiller.find_fork_index(generation)
        if is_listed(log, compare_head(log, generation, compute_head(log, generation, size))):
            continue
        stated = compare_head(log, generation, compute_head(log, generation, witnessed_size))
        # The gate was restored to a branch that its successor has not seen.
        if (fork_index is not None and fork_index < witnessed_size) or (
            final_head.size <= witnessed_size
            and compare_head(log, generation, final_head).relation is LogRelation.FORKED
        ):
            stated = replace(stated, relation=LogRelation.FORKED)
        heads.append(SourceHead(stated, fork_index or 0))
    if list_returned_actions(log):
        heads.append(build_veto_head(log))
    return heads


def _list_signed_heads(log: GateLog, generation: int) -> list[TreeHead]:
    """Return the checkpoints of the witnesses that halt the log. Only a whole root can be the declared end.

    One witness may hold an abandoned checkpoint of the same size as the quorum's, so that root is truncated.
    """
    holder_keys: dict[TreeHead, set[VerifierKey]] = collections.defaultdict(set)
    for report in log.refiller.list_reports():
        if report.witness_key and report.checkpoint and report.generation == generation:
            holder_keys[convert_to_head(report.checkpoint)].add(report.witness_key)
    heads = sorted(holder_keys, key=lambda head: (len(holder_keys[head]), head.root))
    preferred_heads = {head.size: head for head in heads}
    return [head if head == preferred_heads[head.size] else truncate_root(head) for head in heads]


async def _read_trees(
    log: GateLog, chain: RosterChain, generation: int, other_heads: Sequence[StatedHead], may_skip: bool
) -> tuple[list[SourceHead], str | None]:
    roster = chain.get_last_roster(generation)
    needs_fence = has_unconfirmed_end(log) and generation == log.store.generation - 1
    reports, failure = await log.refiller.fetch_trees(chain, generation, waits_for_all=needs_fence)
    heads = list_lost_tips(log, roster, reports)
    heads += [
        compare_witnessed_head(log, generation, head, reports) for head in _list_signed_heads(log, generation)
    ]
    shared_size = log.store.heads[generation].witnessed_size if generation <= log.store.generation else 0
    heads += [SourceHead(fork, shared_size) for fork in list_contradicted_heads(roster, reports, other_heads)]
    if needs_fence:
        # A witness that has the successor's roster cosigns nothing more of `generation`.
        successor_note = chain.notes[roster.epoch + 1]
        fenced_keys = [key for key, report in reports.items() if successor_note in report.roster_notes]
        if intersects_every_quorum(roster, fenced_keys):
            heads += list_growing_tips(log, roster, reports, fenced_keys)
        else:
            failure = failure or f"a witness quorum may still cosign generation {generation}"
            if may_skip:  # Then nothing excludes an entry beyond the declared end.
                head = TreeHead(map_final_heads(chain)[generation].size + 1, UNKNOWN_ROOT)
                heads.append(SourceHead(compare_head(log, generation, head)))
    return heads, failure


def state_shards(
    log: GateLog, archived: RosterChain, shards: Sequence[ShardHeads], *, may_skip: bool
) -> list[Source]:
    """Return the present shard's heads, and then those of each former shard that can hold a lost entry."""
    chain, sources = log.refiller.select_chain(archived), []
    for shard in shards:
        name, heads = shard.mirror.shard, _list_shard_heads(log, chain, shard)
        if shard.mirror == chain.roster.mirror:
            sources.append(Source(SourceKind.SHARD, name, heads))
        elif shard.error is None:
            sources.append(Source(SourceKind.FORMER_SHARD, name, heads))
        elif isinstance(shard.error, UnprovenBranchError):
            sources.append(Source(SourceKind.FORMER_SHARD, name, heads, shard.error.detail, may_skip))
        elif not (isinstance(shard.error, UnavailableError) and _is_move_delivered(log, chain, shard)):
            failure = (
                f"{shard.mirror.shard}, a shard that the site left, may hold lost entries; retry when it "
                f"answers, or pass --skip-former-shard if the vendor has removed it: {shard.error}"
            )
            sources.append(Source(SourceKind.FORMER_SHARD, name, heads, failure, may_skip))
    return sources


def _list_shard_heads(log: GateLog, chain: RosterChain, shard: ShardHeads) -> list[SourceHead]:
    checkpoints, is_present = list(shard.list_checkpoints(chain).items()), shard.mirror == chain.roster.mirror
    # Unlike the reply that has `checkpoints`, those that halted the log were signed.
    checkpoints += [
        (report.generation, report.checkpoint)
        for report in (log.refiller.list_reports() if is_present else ())
        if report.source == MIRROR_SOURCE and report.checkpoint
    ]
    has_other_rosters = (
        shard.chain is not None and find_fork_epoch(chain.notes, shard.chain.notes) is not None
    )
    heads = []
    for generation, checkpoint in checkpoints:
        fork_index = log.refiller.find_fork_index(generation) if is_present else None
        is_forked = has_other_rosters or fork_index is not None
        stated = compare_head(log, generation, convert_to_head(checkpoint), is_forked=is_forked)
        heads.append(SourceHead(stated, fork_index or 0))
    return heads


def _is_move_delivered(log: GateLog, chain: RosterChain, shard: ShardHeads) -> bool:
    """Return whether the log has a receipt for every entry up to the roster with which it left `shard`."""
    store = log.store
    epoch = {mirror.key: epoch for epoch, mirror in enumerate(chain.list_mirrors(), 1)}.get(shard.mirror.key)
    if epoch is None or epoch >= len(store.state.roster_notes):
        return False
    generation = chain.rosters[epoch].generation
    index = store.find_index(generation, format_roster_key(chain.notes[epoch]))
    return index is not None and index < store.heads[generation].delivered_size
