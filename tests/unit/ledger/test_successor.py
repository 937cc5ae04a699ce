"""`start-successor`: the policy with which a successor log begins, and what it forfeits."""

import datetime
import random
from pathlib import Path
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.ledger.canonical import MAX_COUNT, MAX_TIMESTAMP
from egressgate.ledger.commands import ActivateFormat, PeriodLength, Resume, SetBudget, StartSuccessor
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.forfeit import compute_earlier_rho
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.forfeit import build_forfeit
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.site_log import SiteLogBuilder, assert_rejected
from tests.support.successor import begin_successor, build_start
from tests.unit.ledger.test_lifetime_cap import PERIOD_RHO, QUARTER_SECONDS, build_cap, create_capped_log

WEEKLY_BUDGET = SetBudget(epsilon="1", delta="1e-6", period_length="week")


def build_start_leaf(log: SiteLogBuilder, start: StartSuccessor, plan: bytes) -> Leaf:
    return CommandEntry(time=log.time_seconds, command=log.sign_command(start)).build_leaf(plan)


def test_successor_begins_with_the_whole_policy_and_paused() -> None:
    log = create_capped_log("100")
    log.append_command(WEEKLY_BUDGET)
    plan = log.ledger.plan
    begin_successor(log, build_start(log.ledger))
    ledger = log.ledger
    assert (ledger.next_budget, ledger.plan, ledger.is_paused) == (WEEKLY_BUDGET, plan, True)
    assert ledger.lifetime_cap == build_cap("100", PERIOD_RHO)


@pytest.mark.parametrize("is_period_open", [False, True])
@pytest.mark.parametrize("action", [WEEKLY_BUDGET, SetBudget(epsilon="1", delta="1e-9"), build_cap("90")])
def test_no_later_command_lowers_the_forfeit(action, is_period_open: bool) -> None:
    log = create_capped_log("100")
    period = log.ledger.period
    begin_successor(log, build_start(log.ledger))
    if is_period_open:
        log.open_period()
    log.append_command(action)
    log.append_command(Resume())
    if not is_period_open:
        log.open_period()
    assert log.ledger.period == replace(period, rho_spent=PERIOD_RHO, is_forfeited=True)
    assert log.ledger.lifetime_cap.earlier_rho == PERIOD_RHO
    log.time_seconds = period.end - 1
    assert_rejected(log, log.build_release("tasks", convert_to_date(log.time_seconds)), "budget")


@pytest.mark.parametrize("lost_epsilon", ["1", "9"])
def test_successor_inherits_real_spend_and_each_later_period_at_the_highest_cap(lost_epsilon: str) -> None:
    log = create_capped_log("100")
    log.append_night()
    real_rho = log.ledger.lifetime_rho
    log.time_seconds += QUARTER_SECONDS
    log.append_night(convert_to_date(log.time_seconds))
    begin_successor(log, build_start(log.ledger, SetBudget(epsilon=lost_epsilon, delta="1e-6")))
    log.time_seconds += 2 * QUARTER_SECONDS  # After the owner signed.
    log.open_period()
    highest_rho = compute_rho_cap(max(lost_epsilon, "8"), "1e-6")
    assert log.ledger.lifetime_cap == build_cap("100", real_rho + 3 * highest_rho)
    assert log.ledger.closed_through == convert_to_date(log.time_seconds)


def test_second_successor_does_not_forfeit_one_period_twice() -> None:
    log = SiteLogBuilder().enable_releases()
    for _ in range(2):
        begin_successor(log, build_start(log.ledger))
        log.open_period()
    log.append_command(build_cap("100"))
    assert log.ledger.lifetime_cap == build_cap("100", PERIOD_RHO)


def test_successor_of_a_log_that_is_wholly_lost_has_no_lifetime_budget_left() -> None:
    log = create_capped_log("20")
    forfeit = build_forfeit(SiteLogBuilder().ledger, None, [log.ledger.budget, build_cap("20")])
    begin_successor(log, replace(build_start(log.ledger), forfeit=forfeit))
    assert log.ledger.compute_remaining_lifetime_rho() == 0


def test_week_that_ends_after_its_quarter_does_not_get_the_quarterly_epsilon() -> None:
    log = SiteLogBuilder().enable_releases(epsilon="1", period_length="week")
    log.time_seconds = int(datetime.datetime(2027, 3, 30, tzinfo=datetime.UTC).timestamp())
    log.open_period()
    log.append_command(SetBudget(epsilon="8", delta="1e-6"))
    begin_successor(log, build_start(log.ledger))
    for expected in (("2027-04-05", True), ("2027-07-01", False)):
        log.open_period()
        log.time_seconds = log.ledger.period.end
        assert (str(convert_to_date(log.time_seconds)), log.ledger.period.is_forfeited) == expected


@pytest.mark.parametrize("seed", range(40))
def test_forfeit_covers_every_period_that_the_lost_entries_opened(seed: int) -> None:
    generator, lengths = random.Random(seed), get_args(PeriodLength)
    log = SiteLogBuilder().enable_releases(period_length=generator.choice(lengths))
    states, budgets, caps_by_start = [log.ledger.copy_state()], [], {log.ledger.period.start: PERIOD_RHO}
    for _ in range(generator.randint(1, 8)):
        log.time_seconds += generator.choice([0, 3, 8, 40, 100, 400]) * SECONDS_PER_DAY
        if log.ledger.needs_period(log.time_seconds):
            log.open_period()
        epsilon, delta = generator.choice(["1", "8", "20"]), generator.choice(["1e-6", "1e-5"])
        budgets.append(SetBudget(epsilon=epsilon, delta=delta, period_length=generator.choice(lengths)))
        log.append_command(budgets[-1])
        states.append(log.ledger.copy_state())
        caps_by_start[log.ledger.period.start] = log.ledger.period.highest_rho_cap
    index = generator.randrange(len(states))
    begin_successor(log, build_start(states[index], *budgets[index:]))
    log.open_period()
    assert log.ledger.period.end >= states[-1].period.end
    first_start = states[index].period.start
    assert log.ledger.earlier_rho >= sum(cap for start, cap in caps_by_start.items() if start >= first_start)


def test_start_is_valid_only_as_the_second_command_of_a_successor() -> None:
    ledger = SiteLogBuilder().enable_releases().ledger
    start, log = build_start(ledger), SiteLogBuilder()
    log.append_command(ActivateFormat(format=3))
    assert_rejected(log, build_start_leaf(log, start, ledger.plan), "successor")
    log.start_successor()
    assert_rejected(log, build_start_leaf(log, start, ledger.plan), "entry-format")
    log.append_command(ActivateFormat(format=3))
    assert_rejected(log, build_start_leaf(log, start, b""), "plan")
    invalid_start = replace(start, forfeit=replace(start.forfeit, highest_epsilon="0"))
    assert_rejected(log, build_start_leaf(log, invalid_start, ledger.plan), "format")
    log.append_command(start, ledger.plan)
    assert_rejected(log, build_start_leaf(log, start, ledger.plan), "successor")


def test_spend_of_centuries_of_lost_periods_saturates() -> None:
    forfeit = build_start(SiteLogBuilder().enable_releases().ledger, WEEKLY_BUDGET).forfeit
    assert compute_earlier_rho(forfeit, MAX_TIMESTAMP) == MAX_COUNT


def test_stored_successor_of_format_3_replays() -> None:
    data = (Path(__file__).parents[2] / "fixtures" / "format-3-successor.json").read_bytes()
    ledger = SiteLedger()
    ledger.apply_leaves(msgspec.json.decode(data, type=list[Leaf]))
    assert (ledger.next_budget, ledger.lifetime_cap) == (WEEKLY_BUDGET, build_cap("100", PERIOD_RHO))
    assert (str(convert_to_date(ledger.period.end)), ledger.is_paused) == ("2027-04-01", True)
