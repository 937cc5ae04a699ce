"""The table of `decide_recovery`: when a log waits, continues, or pays a bounded or a full forfeit."""

import collections
import dataclasses
import itertools

import pytest
from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, SourceKind, SourceStatement, SourceStatus, StatedHead
from egressgate.api.witness import build_listed_head
from egressgate.errors import InputError, RefusedError
from egressgate.ledger.commands import Pause, Resume, SetBudget
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, UNKNOWN_ROOT, TreeHead
from egressgate.owner.recovery.decision import (
    REQUIRED_SOURCES,
    BoundedSuccessor,
    ContinueDecision,
    FullForfeitReason,
    FullSuccessor,
    WaitDecision,
    decide_recovery,
)
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.recovery_facts import build_head, build_lost_facts, start_decided_successor
from tests.support.site_log import PLAN_TOML, START_DATE, SiteLogBuilder, assert_rejected

PREFIX, LONGER, FORKED = LogRelation
ANSWERED, SILENT, SKIPPED = SourceStatus
BOOLEANS = (False, True)


def create_log() -> SiteLogBuilder:
    log = SiteLogBuilder().activate_format().enable_releases()
    log.append_night()
    return log


@pytest.mark.parametrize("kind", SourceKind)
def test_table_of_one_sources_statements(kind: SourceKind) -> None:
    """The other sources have answered, and either agree with the log or have lost entries of it."""
    log, result_counts = create_log(), collections.Counter()
    size = log.ledger.size
    for status, head, commands, rosters, is_lost, lacks_stop, lacks_withdrawal, is_stale in itertools.product(
        SourceStatus, LogRelation, LogRelation, LogRelation, *[BOOLEANS] * 4
    ):
        heads = (build_head(size if head is PREFIX else size + 1, head),)
        statement = SourceStatement(kind=kind, status=status, heads=heads, commands=commands, rosters=rosters)
        other_heads = (build_head(size + 2),) if is_lost else ()
        others = (SourceStatement(kind=other, heads=other_heads) for other in SourceKind if other is not kind)
        decision = decide_recovery(
            build_lost_facts(
                log,
                statements=(statement, *others),
                lacks_archived_stop=lacks_stop,
                lacks_registered_withdrawal=lacks_withdrawal,
                is_archive_stale=is_stale,
            )
        )
        result_counts[type(decision)] += 1
        has_whole_policy = commands is rosters is PREFIX and not lacks_withdrawal and not is_stale
        is_end_witnessed = is_lost != (kind is SourceKind.WITNESSES)
        if status is SILENT:
            assert decision == WaitDecision(silent_sources=frozenset({kind}))
        elif head is PREFIX and not is_lost and rosters is not FORKED:
            assert decision == ContinueDecision(is_stopped=lacks_stop or lacks_withdrawal)
        elif status is ANSWERED and head is not FORKED and has_whole_policy and is_end_witnessed:
            assert isinstance(decision, BoundedSuccessor)
        else:
            assert isinstance(decision, FullSuccessor) and decision.reasons
            assert decision.forfeit.amount is None
    bounded_count = 2 if kind is SourceKind.WITNESSES else 4
    assert result_counts == {
        WaitDecision: 432,
        ContinueDecision: 96,
        BoundedSuccessor: bounded_count,
        FullSuccessor: 768 - bounded_count,
    }


@pytest.mark.parametrize("is_lost", BOOLEANS)
def test_table_of_all_sources_statuses(is_lost: bool) -> None:
    """None stands for a missing statement. A silent or skipped source has still shown its head."""
    log = create_log()
    heads = (build_head(log.ledger.size + 2),) if is_lost else ()
    for statuses in itertools.product([*SourceStatus, None], repeat=len(SourceKind)):
        status_by_kind = dict(zip(SourceKind, statuses, strict=True))
        statements = tuple(
            SourceStatement(kind=kind, status=status, heads=heads)
            for kind, status in status_by_kind.items()
            if status
        )
        decision = decide_recovery(build_lost_facts(log, statements=statements))
        silent_sources = frozenset(
            kind
            for kind, status in status_by_kind.items()
            if status is SILENT or (status is None and kind in REQUIRED_SOURCES)
        )
        if silent_sources:
            assert decision == WaitDecision(silent_sources=silent_sources)
        elif not is_lost:
            assert decision == ContinueDecision(is_stopped=False)
        elif SKIPPED in statuses:
            assert decision.reasons == {FullForfeitReason.SKIPPED_SOURCE}
        else:
            assert isinstance(decision, BoundedSuccessor)


@pytest.mark.parametrize(
    ("has_pending_budget", "has_pending_plan", "is_period_over", "has_unproven_command"),
    list(itertools.product(BOOLEANS, repeat=4)),
)
def test_table_of_policy_states(
    has_pending_budget: bool, has_pending_plan: bool, is_period_over: bool, has_unproven_command: bool
) -> None:
    log = create_log()
    if has_pending_budget:
        log.append_command(SetBudget(epsilon="16", delta="1e-6", period_length="month"))
    if has_pending_plan:
        log.approve_plan(PLAN_TOML.replace(b"contract_id", b"task_id"))
    proven = log.ledger.copy_state()
    if has_unproven_command:
        log.append_command(Pause())
    offset_seconds = CLOCK_TOLERANCE_SECONDS if is_period_over else -CLOCK_TOLERANCE_SECONDS - 1
    log.time_seconds = proven.period.end + offset_seconds
    decision = decide_recovery(build_lost_facts(log, proven_ledger=proven))
    expected_reasons = {FullForfeitReason.UNPROVEN_POLICY} if has_unproven_command else set()
    if is_period_over and (has_pending_budget or has_pending_plan):
        expected_reasons.add(FullForfeitReason.PENDING_CHANGE)
    start_decided_successor(log, decision)
    assert log.ledger.is_paused and log.ledger.earlier_rho == decision.earlier_rho
    if expected_reasons:
        assert decision.reasons == expected_reasons and log.ledger.period.is_forfeited
    else:
        assert (log.ledger.budget, log.ledger.next_budget) == (proven.budget, proven.next_budget)
        assert (log.ledger.plan, decision.pending_plan) == (proven.plan, proven.next_plan)


def test_two_roots_at_one_size_are_a_fork_of_two_branches() -> None:
    log = create_log()
    decision = decide_recovery(build_lost_facts(log, build_head(20), build_head(20, byte="cd")))
    assert (decision.reasons, decision.forfeit.lost_branch_count) == ({FullForfeitReason.FORK}, 2)
    assert decision.earlier_rho == 2 * log.ledger.period.rho_cap


def test_declared_end_is_the_largest_claim_in_any_order() -> None:
    log, whole = create_log(), build_head(20)
    listed = replace(whole, head=build_listed_head(20, bytes.fromhex(whole.head.root)))
    heads = (whole, listed, build_head(20, byte="00"), build_head(19, byte="ff"))
    (decision,) = {decide_recovery(build_lost_facts(log, *order)) for order in itertools.permutations(heads)}
    assert isinstance(decision, BoundedSuccessor) and decision.declared_end == whole.head
    for head in (listed, build_head(20, byte="00")):
        assert decide_recovery(build_lost_facts(log, head)).declared_end == TreeHead(20, UNKNOWN_ROOT)


def test_lost_successor_is_the_generation_that_ends() -> None:
    decision = decide_recovery(build_lost_facts(create_log(), build_head(50), build_head(4, generation=1)))
    assert decision.reasons == {FullForfeitReason.LOST_ROSTER}
    assert (decision.ended_generation, decision.declared_end.size) == (1, 4)


def test_full_forfeit_counts_each_period_in_doubt_at_the_stated_budget() -> None:
    log, budget = create_log(), SetBudget(epsilon="16", delta="1e-6")
    log.time_seconds = log.ledger.period.end + 100 * SECONDS_PER_DAY + 3600  # In the third quarter.
    decision = decide_recovery(build_lost_facts(log, is_archive_stale=True, later_actions=(budget,)))
    rho_cap = compute_rho_cap("16", "1e-6")
    assert (decision.forfeited_rho, decision.earlier_rho) == (rho_cap, 3 * rho_cap)
    start_decided_successor(log, decision)
    assert (log.ledger.period.rho_spent, log.ledger.earlier_rho) == (rho_cap, 3 * rho_cap)
    assert decision.withdrawal.matches_release(None, START_DATE, "tasks")
    assert decision.withdrawal.last_window == log.ledger.closed_through


def test_loss_in_a_forfeited_period_does_not_reopen_it() -> None:
    log = create_log()
    start_decided_successor(log, first := decide_recovery(build_lost_facts(log, is_archive_stale=True)))
    decision = decide_recovery(build_lost_facts(log))
    assert decision.reasons == {FullForfeitReason.FORFEITED_PERIOD}
    assert (decision.forfeited_rho, decision.earlier_rho) == (0, first.earlier_rho)
    start_decided_successor(log, decision)
    log.append_command(Resume())
    log.time_seconds += SECONDS_PER_DAY
    window = convert_to_date(log.time_seconds)
    assert_rejected(log, log.build_release("tasks", window), "budget")


@pytest.mark.parametrize(
    ("head", "reasons", "branch_count"),
    [
        (build_head(21), {FullForfeitReason.BEYOND_DECLARED_END}, 1),
        (build_head(15, FORKED), {FullForfeitReason.BEYOND_DECLARED_END, FullForfeitReason.FORK}, 2),
    ],
)
def test_late_evidence_needs_exactly_one_full_forfeit(
    head: StatedHead, reasons: set, branch_count: int
) -> None:
    log, paid_heads = create_log(), (build_head(20), build_head(19, byte="cd"))
    proven = log.ledger.copy_state()
    start_decided_successor(log, decide_recovery(build_lost_facts(log, paid_heads[0])))
    assert decide_recovery(build_lost_facts(log, *paid_heads)) == ContinueDecision(is_stopped=False)

    decision = decide_recovery(build_lost_facts(log, head, proven_ledger=proven))
    assert decision.reasons == {*reasons, FullForfeitReason.UNPROVEN_POLICY}
    assert (decision.ended_generation, decision.earlier_rho) == (1, branch_count * proven.period.rho_cap)
    start_decided_successor(log, decision)
    assert decide_recovery(build_lost_facts(log, head, *paid_heads)) == ContinueDecision(is_stopped=False)


def test_proven_prefix_must_precede_every_lost_head() -> None:
    log = create_log()
    with pytest.raises(InputError, match="does not precede"):
        decide_recovery(build_lost_facts(log, build_head(log.ledger.size, FORKED)))
    shorter = log.ledger.copy_state()
    log.append_command(Pause())
    with pytest.raises(InputError, match="longer than the log"):
        decide_recovery(build_lost_facts(log, ledger=shorter))


def test_emptied_log_needs_a_signed_budget() -> None:
    facts = build_lost_facts(SiteLogBuilder(), proven_ledger=None)
    with pytest.raises(RefusedError, match="no source has a budget"):
        decide_recovery(facts)
    decision = decide_recovery(
        dataclasses.replace(facts, later_actions=(SetBudget(epsilon="8", delta="1e-6"),))
    )
    assert decision.reasons == {FullForfeitReason.UNPROVEN_POLICY}
    assert decision.forfeited_rho == compute_rho_cap("8", "1e-6")
