"""The bounded forfeit against the real ledger: what a lost suffix and its successor can release together."""

import collections
import contextlib
import dataclasses
import datetime
import random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.cadence import compute_first_window, list_covered_days, list_due_names
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Resume, SetBudget, SetLifetimeCap
from egressgate.ledger.entries import StopEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.owner.recovery.decision import BoundedSuccessor, decide_recovery
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.recovery_facts import build_facts, build_stated_head, copy_log, start_decided_successor
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, START_DATE, SiteLogBuilder

ONE_DAY = datetime.timedelta(days=1)
# The most expensive query has the smallest payload.
WEIGHTED_PLAN_TOML = PLAN_TOML.replace(b'kind = "count"', b'kind = "count"\nweight = 9.0')
PLAN_TOMLS = (PLAN_TOML, WEIGHTED_PLAN_TOML, MIXED_PLAN_TOML)


class SentRelease(NamedTuple):
    period_end: int
    rho: int
    size_bytes: int
    payload_cap_bytes: int
    keys: list[tuple[str, datetime.date]]  # The query, with each day that the release covers.


def create_log(budget: SetBudget, plan_toml: bytes) -> SiteLogBuilder:
    log = SiteLogBuilder().activate_format()
    log.append_command(budget)
    log.approve_plan(plan_toml)
    log.open_period()
    return log


def release_days(
    log: SiteLogBuilder, generator: random.Random, day_count: int, probability: float
) -> list[SentRelease]:
    """Today and on `day_count` later days, attempt each key in the lookback with `probability`."""
    releases = []
    for day_index in range(day_count + 1):
        log.time_seconds += SECONDS_PER_DAY if day_index else 0
        if log.ledger.needs_period(log.time_seconds):
            log.open_period()
        schedule, today = log.ledger.get_schedule(), convert_to_date(log.time_seconds)
        windows = [today - age * ONE_DAY for age in range(log.ledger.budget.lookback_days + 1)]
        keys = [(window, query) for window in windows for query in schedule.charges]
        for window, query in generator.sample(keys, len(keys)):
            if generator.random() >= probability:
                continue
            with contextlib.suppress(VerificationError):
                charge = log.ledger.verify_admission(window, query, log.time_seconds)
                days = list_covered_days(compute_first_window(charge.cadence, window), window)
                releases.append(
                    SentRelease(
                        log.ledger.period.end,
                        charge.rho,
                        charge.payload_size_bytes,
                        schedule.payload_cap_bytes,
                        [(query, day) for day in days],
                    )
                )
                log.append_leaf(log.build_release(query, window))
    return releases


@pytest.mark.parametrize("seed", range(150))
def test_lost_suffixes_and_successors_exceed_no_cap_and_repeat_no_window(seed: int) -> None:
    generator = random.Random(seed)
    budget = SetBudget(
        epsilon="8",
        delta="1e-6",
        period_length=generator.choice(["week", "month", "quarter"]),
        runs_per_period=generator.choice([None, None, 3, 12]),
        lookback_days=generator.choice([0, 2, 9]),
        payload_cap_bytes=generator.choice([None, None, 200, 600]),
    )
    log, lifetime_epsilon = (
        create_log(budget, generator.choice(PLAN_TOMLS)),
        generator.choice([None, "6", "12"]),
    )
    if lifetime_epsilon:
        log.append_command(SetLifetimeCap(epsilon=lifetime_epsilon, delta="1e-6"))
    releases = release_days(log, generator, generator.randrange(20), generator.choice([0.1, 0.5, 1]))

    for _ in range(generator.randint(1, 3)):
        proven, lost_log = log.ledger.copy_state(), copy_log(log)
        lost = release_days(lost_log, generator, generator.choice([0, 1, 2, 12]), generator.choice([0.2, 1]))
        lost_log.append_leaf(build_stop_leaf(lost_log))  # So the suffix is never empty.
        log.time_seconds = lost_log.time_seconds + generator.choice([0, 0, 1, 8]) * SECONDS_PER_DAY
        decision = decide_recovery(build_facts(proven, log.time_seconds, build_stated_head(lost_log.ledger)))
        assert isinstance(decision, BoundedSuccessor)
        assert decision.forfeit.amount.lost_rho >= sum(release.rho for release in lost)
        assert decision.forfeit.amount.lost_size_bytes >= sum(release.size_bytes for release in lost)

        delay_seconds = generator.choice([0, 0, 0, 9]) * SECONDS_PER_DAY
        log.time_seconds += delay_seconds
        start_decided_successor(log, decision)
        assert log.ledger.earlier_rho == decision.earlier_rho
        if not delay_seconds:
            known_rho = proven.period.rho_spent if log.time_seconds < proven.period.end else 0
            assert log.ledger.period.rho_spent == known_rho + decision.forfeited_rho
        log.append_command(Resume())
        releases += lost + release_days(log, generator, generator.randrange(12), 1)

    keys = [key for release in releases for key in release.keys]
    assert keys and len(keys) == len(set(keys))
    rho_by_period, size_by_period = collections.Counter(), collections.Counter()
    for release in releases:
        rho_by_period[release.period_end] += release.rho
        size_by_period[release.period_end] += release.size_bytes
        assert size_by_period[release.period_end] <= release.payload_cap_bytes
    assert max(rho_by_period.values()) <= compute_rho_cap("8", "1e-6")
    assert rho_by_period.total() <= log.ledger.get_earlier_rho() + log.ledger.lifetime_rho
    if lifetime_epsilon:
        assert rho_by_period.total() <= compute_rho_cap(lifetime_epsilon, "1e-6")


def build_stop_leaf(log: SiteLogBuilder) -> Leaf:
    return StopEntry(time=log.time_seconds, stop_id="0" * 32, requester="owner").build_leaf()


def lose_last_night(plan_toml: bytes, night_count: int) -> tuple[SiteLogBuilder, BoundedSuccessor]:
    """Each night releases the previous day's window. The site has released every earlier window."""
    log = create_log(SetBudget(epsilon="8", delta="1e-6", lookback_days=3), plan_toml)
    for age in (3, 2, 1):
        log.append_night(START_DATE - age * ONE_DAY)
    for index in range(night_count):
        log.time_seconds += SECONDS_PER_DAY
        restored_log = copy_log(log)
        log.append_night(START_DATE + index * ONE_DAY)
    facts = build_facts(restored_log.ledger, log.time_seconds, build_stated_head(log.ledger))
    return restored_log, decide_recovery(facts)


# The nights cover each weekday, and the first night of a quarter, whose period entry is lost too.
@pytest.mark.parametrize("night_count", [*range(1, 9), 49, 50, 51])
@pytest.mark.parametrize("plan_toml", PLAN_TOMLS, ids=["equal", "weighted", "mixed"])
def test_site_that_loses_one_night_forfeits_at_most_two_and_releases_the_next_day(
    plan_toml: bytes, night_count: int
) -> None:
    log, decision = lose_last_night(plan_toml, night_count)
    today = convert_to_date(log.time_seconds)
    schedules = [log.ledger.get_schedule(), log.ledger.advance_time(log.time_seconds).get_schedule()]
    two_nights_rho = max(
        sum(
            schedule.charges[query].rho
            for window in (today - ONE_DAY, today)
            for query in list_due_names(schedule.plan, window)
        )
        for schedule in schedules
    )
    assert 0 < decision.forfeited_rho <= two_nights_rho
    start_decided_successor(log, decision)
    log.append_command(Resume())
    log.time_seconds += SECONDS_PER_DAY
    if log.ledger.needs_period(log.time_seconds):
        log.open_period()
    query = "daily" if plan_toml is MIXED_PLAN_TOML else "tasks"
    log.append_leaf(log.build_release(query, today + ONE_DAY))
    assert log.ledger.is_released(today + ONE_DAY, query)


def test_amount_takes_the_most_expensive_charges_and_the_largest_payloads_separately() -> None:
    log, decision = lose_last_night(WEIGHTED_PLAN_TOML, 2)
    charges, amount = log.ledger.get_schedule().charges, decision.forfeit.amount
    assert amount.lost_rho == 2 * charges["tasks"].rho
    assert amount.lost_size_bytes == 2 * charges["update"].payload_size_bytes


def test_lost_release_takes_the_charge_of_a_shorter_later_period() -> None:
    log = create_log(SetBudget(epsilon="8", delta="1e-6", period_length="month"), PLAN_TOML)
    log.time_seconds += 30 * SECONDS_PER_DAY  # March, which has one day more than April.
    log.open_period()
    proven = log.ledger.copy_state()
    log.time_seconds = proven.period.end + CLOCK_TOLERANCE_SECONDS
    log.append_night(convert_to_date(log.time_seconds))
    decision = decide_recovery(build_facts(proven, log.time_seconds, build_stated_head(log.ledger)))
    assert decision.forfeit.amount.lost_rho == 3 * log.ledger.get_schedule().charges["tasks"].rho
    assert decision.forfeit.forfeited_until == log.ledger.period.end


def test_largest_claim_costs_no_more_than_the_open_windows() -> None:
    log = create_log(SetBudget(epsilon="8", delta="1e-6", lookback_days=3), PLAN_TOML)
    head = build_stated_head(log.ledger)
    head = replace(head, head=replace(head.head, size=MAX_COUNT))
    decision = decide_recovery(build_facts(log.ledger, log.time_seconds, head))
    assert decision.forfeited_rho == 4 * sum(
        charge.rho for charge in log.ledger.get_schedule().charges.values()
    )


def test_unwitnessed_entries_of_the_gate_count_as_lost() -> None:
    log = create_log(SetBudget(epsilon="8", delta="1e-6"), PLAN_TOML)
    proven = log.ledger.copy_state()
    log.append_night(START_DATE - ONE_DAY)
    restored = log.ledger.copy_state()
    log.append_night()
    facts = build_facts(restored, log.time_seconds, build_stated_head(log.ledger))
    decision = decide_recovery(dataclasses.replace(facts, proven_ledger=proven))
    assert decision.forfeited_rho == decision.earlier_rho == log.ledger.period.rho_spent


def test_successor_with_an_earlier_clock_reopens_no_window_and_no_period() -> None:
    log = create_log(SetBudget(epsilon="8", delta="1e-6", period_length="week"), PLAN_TOML)
    lost_log = copy_log(log)
    release_days(lost_log, random.Random(0), day_count=7, probability=0.05)
    facts = build_facts(log.ledger, lost_log.time_seconds, build_stated_head(lost_log.ledger))
    start_decided_successor(log, decide_recovery(facts))
    assert log.ledger.closed_through == START_DATE + 7 * ONE_DAY
    assert log.ledger.period.end == lost_log.ledger.period.end
