"""States what the gate's log, its witnesses and its shards hold, for the owner's decision on a recovery."""

import contextlib
import statistics
from collections.abc import Sequence

from egressgate.api.recovery_facts import (
    FactsQuery,
    GateFacts,
    LogRelation,
    PrefixPosition,
    SourceKind,
    StatedHead,
)
from egressgate.api.recovery_heads import list_vetoing_heads
from egressgate.errors import ConflictError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.preview import Preview, replay_shard_entries
from egressgate.gate.recovery.proven_prefix import replay_proven_prefix
from egressgate.gate.recovery.refill import accept_archive, select_last_witnessed, verify_lost_chains
from egressgate.gate.recovery.returned_commands import (
    build_veto_head,
    fetch_returned_actions,
    list_returned_actions,
)
from egressgate.gate.recovery.sources import Source, halt_for_sources, read_witnesses, state_shards
from egressgate.gate.unconfirmed_end import commit_end_status, has_unconfirmed_end
from egressgate.gate.vetoes import SourceHead, compare_head, is_vetoing, list_halting_heads
from egressgate.gate.withdrawals import read_withdrawals
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Action
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.refill import ShardOptions
from egressgate.signedlog.rollback_check import Report
from egressgate.tlog.keys import parse_verifier_key


async def read_facts(log: GateLog, query: FactsQuery) -> GateFacts:
    """Read every source again, and halt the log for each head that vetoes."""
    await log.confirm_leadership()
    refiller, archived = log.refiller, accept_archive(log, query.roster_notes)
    if log.halt_reason is not None and not (refiller.has_refilled() or query.previews_refill):
        raise ConflictError("the leader has changed since the refill; run `egressgate gate recover` again")
    first_ledger, lost_chains = log.store.state, verify_lost_chains(archived, query.lost_chains)
    earlier_shards = () if query.previews_refill else refiller.get_last_refill().shards
    with refiller.limit_witness_calls() if query.skips_lost_witnesses else contextlib.nullcontext():
        shard_heads = await refiller.read_shards(archived, ShardOptions(lost_chains), earlier_shards)
        shards = state_shards(log, archived, shard_heads, may_skip=query.skips_former_shard)
        if shard_actions := await fetch_returned_actions(
            log, refiller.select_chain(archived), shard_heads[0]
        ):
            shards.append(Source(SourceKind.SHARD, "the shard's late entries", [build_veto_head(log)]))
        other_heads = [*query.owner_heads, *(head.stated for shard in shards for head in shard.heads)]
        witnesses, reports = await read_witnesses(
            log,
            archived,
            other_heads,
            may_skip=query.skips_lost_witnesses,
            is_read_only=query.previews_refill,
        )
    time_seconds = await _find_agreed_time(log, reports)
    await halt_for_sources(log, () if query.previews_refill else (witnesses, *shards))
    stated_heads = {head.stated for source in (witnesses, *shards) for head in source.heads}
    earlier_heads = [head for head in list_halting_heads(log) if head.stated not in stated_heads]
    chain = refiller.select_chain(archived)
    known_heads = [*stated_heads, *query.owner_heads, *(head.stated for head in earlier_heads)]
    if earlier_heads := earlier_heads + _list_forgotten_heads(log, chain, known_heads):
        shards.append(Source(SourceKind.FORMER_SHARD, "an earlier reading", earlier_heads))

    if time_seconds is None and query.previews_refill and chain.notes != log.store.state.roster_notes:
        # The replicas may lack the stored roster's keys, so only the real run can compare their clocks.
        times = [report.time_seconds for report in reports if report.time_seconds]
        time_seconds = statistics.median_high(times) if times else None
    preview = Preview(stored_ledger := log.store.state, list(read_withdrawals(log).values()))
    if query.previews_refill:
        await replay_shard_entries(log, chain, preview)
    ledger, (witnesses, *shards) = preview.ledger, map(preview.restate_source, (witnesses, *shards))
    heads = [head for source in (witnesses, *shards) for head in source.heads]
    vetoes = list_vetoing_heads(ledger, (head.stated for head in heads))
    blocking_chains = refiller.list_blocking_chains()
    rosters = LogRelation.LONGER if len(chain.notes) > len(ledger.roster_notes) else LogRelation.PREFIX
    # A refilled log that is halted without such a head cannot continue under its rosters.
    if log.halt_reason and (blocking_chains or not (vetoes or query.previews_refill)):
        rosters = LogRelation.FORKED
    end = PrefixPosition(ledger.chain.roster.generation, ledger.size)
    is_continued = all(
        veto.relation is LogRelation.LONGER and veto.generation >= end.generation for veto in vetoes
    )
    proven: tuple[SiteLedger | None, list[Action]]
    if preview.copied_count and ledger.period and is_continued and end <= (query.max_proven_position or end):
        proven = ledger, []
    else:
        proven = await replay_proven_prefix(log, stored_ledger, heads, query.max_proven_position)
    if log.halt_reason is not None and log.store.state is not first_ledger:
        raise ConflictError("the log has changed during the recovery; run `egressgate gate recover` again")
    return GateFacts(
        ledger=ledger,
        withdrawals=list(preview.withdrawals),
        proven_ledger=proven[0],
        later_actions=proven[1],
        returned_actions=(*list_returned_actions(log), *shard_actions),
        previewed_count=preview.copied_count,
        statements=(witnesses.build_statement(rosters), *(shard.build_statement() for shard in shards)),
        time_seconds=time_seconds,
        roster_notes=chain.notes,
        blocking_chains=tuple(blocking.notes for blocking in blocking_chains),
    )


def _list_forgotten_heads(
    log: GateLog, chain: RosterChain, known_heads: Sequence[StatedHead]
) -> list[SourceHead]:
    """Return the head that a successor must reach, if its source was restored after it halted the log."""
    generation, head = chain.roster.generation, select_last_witnessed(log, chain)
    size = max((known.head.size for known in known_heads if known.generation == generation), default=0)
    stated = compare_head(log, generation, head)
    return [SourceHead(stated)] if log.halt_reason and head.size > size and is_vetoing(log, stated) else []


async def confirm_declared_end(log: GateLog) -> None:
    """Let a successor with a bounded forfeit resume, or raise if its predecessor can have grown."""
    await log.confirm_leadership()
    if has_unconfirmed_end(log):
        generation = log.store.generation
        witnesses, _ = await read_witnesses(log, log.store.state.chain, may_skip=False)
        await halt_for_sources(log, [witnesses])
        if reason := log.halt_reason or witnesses.failure:
            raise UnavailableError(reason)
        await commit_end_status(log, generation, is_confirmed=True)


async def _find_agreed_time(log: GateLog, reports: Sequence[Report]) -> int | None:
    """Return the witnesses' time, if a replica majority and a witness quorum agree on it."""
    roster, times = log.store.state.chain.roster, {}
    with contextlib.suppress(UnavailableError):  # The keys of a restored log's roster may be retired.
        times = dict(roster.read_cosignatures(await log.refiller.cosign_witnessed_tree()))
    if (replica_seconds := roster.find_replica_time(times)) is None:
        return None
    near_times = {
        report.witness_key: report.time_seconds
        for report in reports
        if report.witness_key and report.time_seconds
        if abs(report.time_seconds - replica_seconds) <= CLOCK_TOLERANCE_SECONDS
    }
    # A standard witness reports no time, so every quorum must have another that agrees.
    standard_keys = [parse_verifier_key(witness.key) for witness in roster.witnesses if witness.is_standard]
    if roster.has_witness_quorum([*near_times, *standard_keys]) and intersects_every_quorum(
        roster, near_times
    ):
        return statistics.median_high(near_times.values())
    return None
