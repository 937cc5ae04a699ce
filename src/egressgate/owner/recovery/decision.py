"""The one rule of a recovery: any source can veto continuation, and only signed commands carry over."""

import collections
import enum
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, SourceKind, SourceStatus, StatedHead
from egressgate.api.recovery_heads import list_vetoing_heads, truncate_root
from egressgate.api.witness import is_listed_head
from egressgate.errors import InputError, RefusedError
from egressgate.ledger.abandoned_branches import can_fence_replicas
from egressgate.ledger.commands import BranchCharge, Forfeit, SetBudget, StartSuccessor, Withdraw
from egressgate.ledger.forfeit import (
    build_charged_period,
    build_forfeited_period,
    compute_earlier_rho,
    continues_receipted_period,
)
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.period import compute_period_bounds, convert_to_date
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.cost import build_bounded_forfeit
from egressgate.owner.recovery.facts import RecoveryFacts
from egressgate.owner.recovery.forfeit import build_forfeit, compute_earlier_rho_increase
from egressgate.tlog.merkle import EMPTY_ROOT

# Every site has these, so a missing statement is silence.
REQUIRED_SOURCES = frozenset(
    {SourceKind.WITNESSES, SourceKind.SHARD, SourceKind.ARCHIVE, SourceKind.MODEL_LOG}
)


class FullForfeitReason(enum.Enum):
    """Why the evidence does not bound the lost spend."""

    SKIPPED_SOURCE = "skipped-source"  # This includes a witness quorum that has not answered.
    FORK = "fork"
    RESTORED_WITNESSES = (
        "restored-witnesses"  # Another source has more than they state, so they bound nothing.
    )
    STANDARD_QUORUM = (
        "standard-quorum"  # Standard witnesses alone could go on cosigning the ended generation.
    )
    BEYOND_DECLARED_END = "beyond-declared-end"
    LOST_COMMAND = "lost-command"
    LOST_ROSTER = "lost-roster"
    STALE_ARCHIVE = "stale-archive"
    UNPROVEN_POLICY = "unproven-policy"  # No period is proven, or a command follows the proven prefix.
    PENDING_CHANGE = "pending-change"
    FORFEITED_PERIOD = "forfeited-period"  # It has not ended, so a forfeit with an amount would reopen it.


@dataclass(frozen=True, slots=True, kw_only=True)
class WaitDecision:
    reason: str = field(default="", compare=False)
    silent_sources: frozenset[SourceKind] = frozenset()
    retry_time_seconds: int | None = None  # If set, the quorums can disagree on the open period until then.


@dataclass(frozen=True, slots=True, kw_only=True)
class ContinueDecision:
    is_stopped: bool


@dataclass(frozen=True, slots=True, kw_only=True)
class SuccessorDecision:
    """Both amounts assume that the successor's first period opens on the day of the decision."""

    ended_generation: int
    declared_end: TreeHead  # The `last_witnessed` of the successor's roster.
    time_seconds: int  # No lost entry is later, if the facts had a time.
    forfeit: Forfeit
    forfeited_rho: int  # What the open period is charged beyond its known spend.
    earlier_rho: int  # What a lifetime cap counts as spent.


@dataclass(frozen=True, slots=True, kw_only=True)
class BoundedSuccessor(SuccessorDecision):
    """The policy must stay, because the amount is sound only under the budget and the plan in force."""

    start: StartSuccessor
    plan: bytes | None  # The payload of `start`.
    pending_plan: bytes | None  # The ledger accepts its approval only after the first period entry.


@dataclass(frozen=True, slots=True, kw_only=True)
class FullSuccessor(SuccessorDecision):
    """The owner restates the policy."""

    reasons: frozenset[FullForfeitReason]
    withdrawal: Withdraw  # Of every unmerged release.


RecoveryDecision = WaitDecision | ContinueDecision | BoundedSuccessor | FullSuccessor


def decide_recovery(facts: RecoveryFacts) -> RecoveryDecision:
    """Raise `InputError` if `facts` contradict each other, and `RefusedError` if they have no budget."""
    # 1. A silent source can hold a veto, or raise the cost.
    if silent_sources := _find_silent_sources(facts):
        failures = (source.failure for source in facts.statements if source.status is SourceStatus.SILENT)
        return WaitDecision(reason="; ".join(failures), silent_sources=silent_sources)

    # 2. Without a veto, the log is complete. The caller logs any lost roster again.
    vetoes = list_vetoing_heads(facts.ledger, (head for source in facts.statements for head in source.heads))
    has_forked_rosters = any(statement.rosters is LogRelation.FORKED for statement in facts.statements)
    if not vetoes and not has_forked_rosters:
        return ContinueDecision(is_stopped=facts.lacks_archived_stop or facts.lacks_registered_withdrawal)

    # 3. A successor pays for every period in doubt. Without a time, its first period entry supplies one.
    _verify_proven_prefix(facts, vetoes)
    agreed_seconds, proven = facts.time_seconds, facts.proven_ledger
    # Replicas that are fast, but within the tolerance, can have logged an entry up to this time.
    time_seconds = max(agreed_seconds + CLOCK_TOLERANCE_SECONDS if agreed_seconds else 0, facts.ledger.time)
    reasons = _find_full_forfeit_reasons(facts, vetoes, time_seconds)
    if proven is None or proven.budget is None or reasons:
        return _build_full_successor(facts, vetoes, time_seconds, reasons)

    # 4. Or it pays for what the lost entries can have been, which depends on the date and the open period.
    if agreed_seconds is None:
        return WaitDecision(
            reason="the forfeit depends on the date, on which no replica majority and witness quorum agree; "
            "correct their clocks"
        )
    period_start = compute_period_bounds(time_seconds, proven.budget.period_length)[0]
    if agreed_seconds < (retry_time_seconds := period_start + CLOCK_TOLERANCE_SECONDS):
        return WaitDecision(
            reason="the clocks can disagree on the open budget period for another "
            f"{retry_time_seconds - agreed_seconds} s",
            retry_time_seconds=retry_time_seconds,
        )
    return _build_bounded_successor(facts, proven, vetoes, time_seconds)


def _find_silent_sources(facts: RecoveryFacts) -> frozenset[SourceKind]:
    missing_sources = REQUIRED_SOURCES - {statement.kind for statement in facts.statements}
    return missing_sources | {
        statement.kind for statement in facts.statements if statement.status is SourceStatus.SILENT
    }


def _verify_proven_prefix(facts: RecoveryFacts, vetoes: Sequence[StatedHead]) -> None:
    if facts.proven_ledger is None:
        return
    generation, size = position = _get_position(facts.proven_ledger)
    if position > _get_position(facts.ledger) or any(
        (veto.generation, veto.head.size) <= position for veto in vetoes
    ):
        raise InputError(
            f"proven_ledger has {size} entries of generation {generation}, "
            "so it is longer than the log, or does not precede a head that the log lacks"
        )


def _find_full_forfeit_reasons(
    facts: RecoveryFacts, vetoes: Sequence[StatedHead], time_seconds: int
) -> frozenset[FullForfeitReason]:
    ledger, proven, statements = facts.ledger, facts.proven_ledger, facts.statements
    generation, period = ledger.chain.roster.generation, proven.period if proven else None
    commands = {statement.commands for statement in statements}
    rosters = {statement.rosters for statement in statements}
    has_pending_change = proven is not None and (proven.next_budget or proven.next_plan) is not None
    witness_heads = (
        head for source in statements if source.kind is SourceKind.WITNESSES for head in source.heads
    )
    witnessed_end = max(
        [_get_position(ledger), *((stated.generation, stated.head.size) for stated in witness_heads)]
    )
    conditions = {
        FullForfeitReason.SKIPPED_SOURCE: any(
            statement.status is SourceStatus.SKIPPED for statement in statements
        ),
        FullForfeitReason.FORK: (
            LogRelation.FORKED in commands | rosters | {veto.relation for veto in vetoes}
            or _count_conflicting_roots(vetoes) > 1
        ),
        FullForfeitReason.RESTORED_WITNESSES: any(
            (veto.generation, veto.head.size) > witnessed_end
            for veto in vetoes
            if veto.generation == generation
        ),
        FullForfeitReason.STANDARD_QUORUM: not can_fence_replicas(ledger.chain.roster),
        FullForfeitReason.BEYOND_DECLARED_END: any(veto.generation < generation for veto in vetoes),
        FullForfeitReason.LOST_COMMAND: LogRelation.LONGER in commands or facts.lacks_registered_withdrawal,
        FullForfeitReason.LOST_ROSTER: (
            LogRelation.LONGER in rosters
            or any(veto.generation > generation for veto in vetoes)
            # A handover is lost. If its keys are deleted, the replicas can never sign a time.
            or (ledger.outgoing_epoch is not None and facts.time_seconds is None)
        ),
        FullForfeitReason.STALE_ARCHIVE: facts.is_archive_stale,
        FullForfeitReason.UNPROVEN_POLICY: (
            proven is None or period is None or proven.command_position != ledger.command_position
        ),
        FullForfeitReason.PENDING_CHANGE: (
            has_pending_change and period is not None and time_seconds >= period.end
        ),
        FullForfeitReason.FORFEITED_PERIOD: (
            period is not None and period.is_forfeited and time_seconds < period.end
        ),
    }
    return frozenset(reason for reason, is_met in conditions.items() if is_met)


def _build_bounded_successor(
    facts: RecoveryFacts, proven: SiteLedger, vetoes: Sequence[StatedHead], time_seconds: int
) -> BoundedSuccessor:
    ledger = facts.ledger
    generation, declared_end = _select_declared_end(facts, vetoes)
    lost_entry_count = declared_end.size - proven.size
    forfeit = build_bounded_forfeit(proven, ledger.get_earlier_rho(), lost_entry_count, time_seconds)
    forfeit = replace(forfeit, branch_charges=_list_paid_heads(ledger, proven, vetoes))
    budget, amount = proven.budget, forfeit.amount
    if budget is None or amount is None:
        raise ValueError("a bounded forfeit needs a budget and an amount")
    period = build_charged_period(forfeit, budget, proven.next_budget or budget, time_seconds)
    known_rho = amount.known_rho if continues_receipted_period(forfeit, time_seconds) else 0
    return BoundedSuccessor(
        ended_generation=generation,
        declared_end=declared_end,
        time_seconds=time_seconds,
        forfeit=forfeit,
        forfeited_rho=period.rho_spent - known_rho,
        earlier_rho=compute_earlier_rho(forfeit, time_seconds),
        start=StartSuccessor(
            budget=budget,
            next_budget=proven.next_budget,
            lifetime_cap=ledger.lifetime_cap,
            plan_sha256=compute_payload_digest(proven.plan or b""),
            is_closed=ledger.is_closed,
            forfeit=forfeit,
        ),
        plan=proven.plan,
        pending_plan=proven.next_plan,
    )


def _build_full_successor(
    facts: RecoveryFacts,
    vetoes: Sequence[StatedHead],
    time_seconds: int,
    reasons: frozenset[FullForfeitReason],
) -> FullSuccessor:
    ledger, proven, actions = facts.ledger, facts.proven_ledger, facts.later_actions
    if ledger.budget is None and not any(isinstance(action, SetBudget) for action in actions):
        raise RefusedError("no source has a budget; restore the owner's archive_directory from a backup")
    forfeit = build_forfeit(
        ledger,
        proven,
        actions,
        omitted_rho=compute_earlier_rho_increase(proven, actions) if proven else 0,
        branch_charges=_list_paid_heads(ledger, proven, vetoes),
        lost_branch_count=_count_branches(ledger, vetoes, reasons),
    )
    forfeit = replace(forfeit, closed_through=max(forfeit.closed_through, convert_to_date(time_seconds)))
    known_rho = ledger.period.rho_spent if ledger.period and time_seconds < ledger.period.end else 0
    generation, declared_end = _select_declared_end(facts, vetoes)
    return FullSuccessor(
        ended_generation=generation,
        declared_end=declared_end,
        time_seconds=time_seconds,
        forfeit=forfeit,
        forfeited_rho=max(0, build_forfeited_period(forfeit, time_seconds).rho_spent - known_rho),
        earlier_rho=compute_earlier_rho(forfeit, time_seconds),
        reasons=reasons,
        withdrawal=Withdraw(last_window=forfeit.closed_through),
    )


def _select_declared_end(facts: RecoveryFacts, vetoes: Sequence[StatedHead]) -> tuple[int, TreeHead]:
    """Return the newest generation and its largest head.

    Of several roots, audits expect the present shard's, and otherwise the one that most sources state.
    """
    ledger = facts.ledger
    own = StatedHead(
        generation=ledger.chain.roster.generation, head=_build_head(ledger), relation=LogRelation.PREFIX
    )
    kinds = collections.defaultdict(list)
    for statement in facts.statements:
        for stated in statement.heads if statement.kind is not SourceKind.MODEL_LOG else ():
            kinds[truncate_root(stated.head)].append(statement.kind)
    largest = max(
        [own, *vetoes],
        key=lambda stated: (
            stated.generation,
            stated.head.size,
            not is_listed_head(stated.head),
            SourceKind.SHARD in kinds[truncate_root(stated.head)],
            len(kinds[truncate_root(stated.head)]),
            stated is own,
            stated.head.root,
        ),
    )
    size = largest.head.size
    if size == 0:
        return largest.generation, TreeHead(0, EMPTY_ROOT.hex())
    return largest.generation, TreeHead(size, UNKNOWN_ROOT) if is_listed_head(largest.head) else largest.head


def _count_branches(
    ledger: SiteLedger, vetoes: Sequence[StatedHead], reasons: frozenset[FullForfeitReason]
) -> int:
    """Return how many logs can each have spent a whole budget since the proven prefix."""
    # 1. A fork, or a generation beyond its declared end, ran beside the gate's log.
    generation = ledger.chain.roster.generation
    own_vetoes, parallel_vetoes = [], collections.defaultdict(list)
    for veto in vetoes:
        if veto.generation >= generation and veto.relation is LogRelation.LONGER:
            own_vetoes.append(veto)
        else:
            parallel_vetoes[veto.generation, veto.relation].append(veto)
    count = sum(map(_count_conflicting_roots, parallel_vetoes.values()))
    # 2. The gate's log counts, unless it is a successor without a release and only its predecessor has grown.
    has_only_grown = parallel_vetoes.keys() == {(generation - 1, LogRelation.LONGER)} and not own_vetoes
    if not has_only_grown or ledger.lifetime_rho or FullForfeitReason.SKIPPED_SOURCE in reasons:
        count += _count_conflicting_roots(own_vetoes)
    # 3. A proven prefix of an ended generation omits the further branches that the last forfeit counted.
    if FullForfeitReason.BEYOND_DECLARED_END in reasons and ledger.forfeit is not None:
        count += ledger.forfeit.lost_branch_count - 1
    return count


def _count_conflicting_roots(vetoes: Sequence[StatedHead]) -> int:
    """Return the number of branches that `vetoes` prove, which is the most roots at one size, or 1."""
    heads = {(veto.generation, truncate_root(veto.head)) for veto in vetoes if veto.head.root != UNKNOWN_ROOT}
    return max(collections.Counter((generation, head.size) for generation, head in heads).values(), default=1)


def _list_paid_heads(
    ledger: SiteLedger, proven: SiteLedger | None, vetoes: Sequence[StatedHead]
) -> tuple[BranchCharge, ...]:
    """Audits expect the entries of a head with a whole root, so only the proven prefix has one."""
    heads = {(veto.generation, truncate_root(veto.head)) for veto in vetoes}
    if proven is None or _get_position(proven) != _get_position(ledger):
        heads.add((ledger.chain.roster.generation, truncate_root(_build_head(ledger))))
    if proven is not None:
        heads.add((proven.chain.roster.generation, _build_head(proven)))
    heads -= {(charge.generation, charge.head) for charge in ledger.branch_charges}
    charges = [BranchCharge(generation=generation, head=head, rho=0) for generation, head in heads]
    charges.sort(key=lambda charge: (charge.generation, charge.head.size, charge.head.root))
    return (*ledger.branch_charges, *charges)


def _get_position(ledger: SiteLedger) -> tuple[int, int]:
    return ledger.chain.roster.generation, ledger.size


def _build_head(ledger: SiteLedger) -> TreeHead:
    return TreeHead(ledger.size, ledger.build_checkpoint().root.hex())
