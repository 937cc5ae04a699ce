"""Histories for which `decide_recovery` once charged too little or too much, and three that remain open."""

import dataclasses

import pytest

from egressgate.api.recovery_facts import LogRelation, StatedHead
from egressgate.errors import FormatError
from egressgate.ledger.commands import BranchCharge, Close, Pause, Resume, SetBudget
from egressgate.ledger.entries import BranchSpendEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.decision import (
    BoundedSuccessor,
    ContinueDecision,
    FullForfeitReason,
    FullSuccessor,
    WaitDecision,
    decide_recovery,
)
from egressgate.owner.recovery.facts import RecoveryFacts
from tests.support.recovery_facts import (
    build_facts,
    build_head,
    build_lost_facts,
    build_stated_head,
    copy_log,
    start_decided_successor,
)
from tests.support.site_log import PLAN_TOML, START_DATE, WEEKLY_PLAN_TOML, SiteLogBuilder

CLOCK_OFFSET_SECONDS = CLOCK_TOLERANCE_SECONDS - 1


def create_log(plan_toml: bytes = PLAN_TOML) -> SiteLogBuilder:
    log = SiteLogBuilder().activate_format()
    log.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=0))
    log.approve_plan(plan_toml)
    log.open_period()
    return log


def decide_after_waiting(facts: RecoveryFacts) -> tuple[BoundedSuccessor, int]:
    """Return the decision, and the witnesses' time at which it was made."""
    if isinstance(decision := decide_recovery(facts), WaitDecision):
        assert 0 < decision.retry_time_seconds - facts.time_seconds <= 2 * CLOCK_TOLERANCE_SECONDS
        facts = dataclasses.replace(facts, time_seconds=decision.retry_time_seconds)
    return decide_recovery(facts), facts.time_seconds


def end_generation(log: SiteLogBuilder, *heads: StatedHead) -> SiteLedger:
    """Start the successor that `heads` cause, and return the proven state of the ended generation."""
    proven = log.ledger.copy_state()
    start_decided_successor(log, decide_recovery(build_lost_facts(log, *heads)))
    return proven


def release_next_night(log: SiteLogBuilder) -> None:
    log.append_command(Resume())
    log.time_seconds += SECONDS_PER_DAY
    log.append_night(convert_to_date(log.time_seconds))


def test_release_of_fast_replicas_before_midnight_is_charged_and_closed() -> None:
    log = create_log()
    log.append_night()
    lost_log = copy_log(log)
    lost_log.time_seconds = (log.time_seconds // SECONDS_PER_DAY + 1) * SECONDS_PER_DAY
    lost_log.append_night(lost_window := convert_to_date(lost_log.time_seconds))
    witness_seconds = lost_log.time_seconds - CLOCK_OFFSET_SECONDS
    facts = build_facts(log.ledger, witness_seconds, build_stated_head(lost_log.ledger))
    decision, log.time_seconds = decide_after_waiting(facts)
    start_decided_successor(log, decision)
    assert (log.ledger.period.rho_spent, log.ledger.closed_through) == (
        lost_log.ledger.period.rho_spent,
        lost_window,
    )


def test_slow_replicas_after_a_periods_end_do_not_merge_two_periods() -> None:
    log = create_log()
    log.append_night()
    log.time_seconds = period_end = log.ledger.period.end
    decision, witness_seconds = decide_after_waiting(build_lost_facts(log))
    log.time_seconds = witness_seconds - CLOCK_OFFSET_SECONDS
    start_decided_successor(log, decision)
    assert (log.ledger.period.start, log.ledger.period.rho_spent) == (period_end, decision.forfeited_rho)


def test_complete_log_continues_at_midnight() -> None:
    ledger = create_log().ledger
    assert decide_recovery(build_facts(ledger, ledger.period.end)) == ContinueDecision(is_stopped=False)


@pytest.mark.parametrize("highest_budget", [("8", "1e-6"), ("16", "1e-5")])
def test_first_night_after_a_forfeited_period_has_a_bounded_cost(highest_budget: tuple[str, str]) -> None:
    log, budget = create_log(), SetBudget(epsilon=highest_budget[0], delta=highest_budget[1])
    facts = build_lost_facts(log, is_archive_stale=True, later_actions=(budget,))
    start_decided_successor(log, first := decide_recovery(facts))
    log.append_command(Resume())
    log.time_seconds = log.ledger.period.end + 7200
    lost_log = copy_log(log)
    lost_log.append_night(convert_to_date(log.time_seconds))

    decision = decide_recovery(build_lost_facts(log, build_stated_head(lost_log.ledger)))
    assert isinstance(decision, BoundedSuccessor)
    start_decided_successor(log, decision)
    night_rho = lost_log.ledger.period.rho_spent
    assert night_rho <= log.ledger.period.rho_spent <= 2 * night_rho
    assert log.ledger.earlier_rho == first.earlier_rho + log.ledger.period.rho_spent
    release_next_night(log)


@pytest.mark.parametrize("action", [Pause(), Close()], ids=["paused", "closed"])
def test_log_that_admitted_no_release_forfeits_nothing(action: Pause | Close) -> None:
    log = create_log()
    log.append_command(action)
    decision = decide_recovery(build_lost_facts(log))
    assert (decision.forfeited_rho, decision.forfeit.amount.lost_size_bytes) == (0, 0)


def test_week_that_an_earlier_successor_closed_is_not_charged() -> None:
    log = create_log(WEEKLY_PLAN_TOML)
    end_generation(log)
    log.append_command(Resume())
    log.time_seconds += (7 - START_DATE.isoweekday()) * SECONDS_PER_DAY
    assert decide_recovery(build_lost_facts(log)).forfeited_rho == 0


@pytest.mark.parametrize(("has_released", "branch_count"), [(False, 1), (True, 2)])
def test_grown_end_is_a_second_branch_only_if_the_successor_has_released(
    has_released: bool, branch_count: int
) -> None:
    log = create_log()
    proven = end_generation(log, build_head(20))
    if has_released:
        release_next_night(log)
    decision = decide_recovery(build_lost_facts(log, build_head(21), proven_ledger=proven))
    start_decided_successor(log, decision)
    assert log.ledger.earlier_rho == branch_count * proven.period.rho_cap


def test_other_root_at_the_declared_end_is_a_fork() -> None:
    log = create_log()
    proven = end_generation(log, build_head(20))
    facts = build_lost_facts(log, build_head(20, byte="cd"), proven_ledger=proven)
    decision = decide_recovery(facts)
    assert isinstance(decision, FullSuccessor) and FullForfeitReason.FORK in decision.reasons
    start_decided_successor(log, decision)
    heads = (build_head(20), build_head(20, byte="cd"), build_head(20, byte="00"))
    assert decide_recovery(build_lost_facts(log, *heads)) == ContinueDecision(is_stopped=False)


def test_branch_charge_of_0_6_0_pays_for_its_own_head_only() -> None:
    log, charged = create_log(), build_head(50, byte="cd")
    proven = end_generation(log, build_head(20))
    charge = BranchCharge(generation=0, head=charged.head, rho=1000)
    log.append_leaf(BranchSpendEntry(time=log.time_seconds, charge=charge).build_leaf())
    assert decide_recovery(build_lost_facts(log, charged)) == ContinueDecision(is_stopped=False)
    assert isinstance(
        decide_recovery(build_lost_facts(log, build_head(21), proven_ledger=proven)), FullSuccessor
    )


def test_declared_end_of_a_successor_without_listed_heads_is_paid() -> None:
    log = create_log()
    final_head = build_stated_head(log.ledger, LogRelation.FORKED)
    log.start_successor()  # As in 0.4.0, where the gate's copy can be another branch than the declared end.
    assert decide_recovery(build_lost_facts(log, final_head)) == ContinueDecision(is_stopped=False)


def test_each_late_fork_adds_a_branch_to_the_lifetime_spend() -> None:
    log = create_log()
    proven = end_generation(log, build_head(20))
    for branch_count, byte in ((2, "cd"), (3, "ef")):
        facts = build_lost_facts(log, build_head(15, LogRelation.FORKED, byte=byte), proven_ledger=proven)
        start_decided_successor(log, decide_recovery(facts))
        assert log.ledger.earlier_rho == branch_count * proven.period.rho_cap


def test_two_generations_beyond_their_ends_are_two_further_branches() -> None:
    log = create_log()
    proven = end_generation(log, build_head(20))
    end_generation(log, build_head(20, generation=1))
    release_next_night(log)
    facts = build_lost_facts(log, build_head(21), build_head(21, generation=1), proven_ledger=proven)
    assert decide_recovery(facts).earlier_rho == 3 * proven.period.rho_cap


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no head states the rho of a lost branch-spend")
def test_lost_branch_charge_stays_in_the_lifetime_spend() -> None:
    log = create_log()
    end_generation(log, build_head(20))
    lost_log = copy_log(log)
    charge = BranchCharge(generation=0, head=build_head(50, byte="cd").head, rho=10**11)
    lost_log.append_leaf(BranchSpendEntry(time=log.time_seconds, charge=charge).build_leaf())
    decision = decide_recovery(build_lost_facts(log, build_stated_head(lost_log.ledger)))
    assert decision.earlier_rho >= lost_log.ledger.earlier_rho


@pytest.mark.xfail(strict=True, raises=FormatError, reason="the listed heads exceed MAX_ENTRY_BYTES")
def test_successor_with_600_lost_heads_starts() -> None:
    log = create_log()
    end_generation(log, *map(build_head, range(100, 700)))
    assert log.ledger.chain.roster.generation == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="start-successor has no field for next_plan")
def test_pending_plan_is_in_force_if_the_successor_opens_after_the_periods_end() -> None:
    log = create_log()
    log.append_night()
    log.approve_plan(pending_toml := PLAN_TOML.replace(b"contract_id", b"task_id"))
    log.time_seconds = log.ledger.period.end - 3600
    decision = decide_recovery(build_lost_facts(log))
    log.time_seconds += 7200
    start_decided_successor(log, decision)
    log.approve_plan(pending_toml)
    assert log.ledger.plan == decision.pending_plan
