"""The `erase` and `set-retention` commands, and which releases they cover."""

import datetime
import random

import pytest

from egressgate.errors import VerificationError
from egressgate.ledger.commands import Close, Erase, SetRetention
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.erasure import MAX_ERASURE_RULE_COUNT, ErasurePolicy
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.site_log import START_DATE, START_TIME_SECONDS, SiteLogBuilder, assert_rejected


def add_days(day_count: int) -> datetime.date:
    return START_DATE + datetime.timedelta(day_count)


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=30)])
def test_command_needs_format_3_and_is_valid_after_closure(action: Erase | SetRetention) -> None:
    log = SiteLogBuilder().enable_releases()
    leaf = CommandEntry(time=log.time_seconds, command=log.sign_command(action)).build_leaf()
    assert_rejected(log, leaf, "entry-format")
    log.activate_format().append_command(Close())
    log.append_command(action)
    assert log.ledger.erasure_policy.select_windows(add_days(31)).matches_release(None, START_DATE)


@pytest.mark.parametrize("seed", range(40))
def test_policy_equals_the_union_of_its_commands(seed: int) -> None:
    generator, policy, day = random.Random(seed), ErasurePolicy(), 0
    erased_days: set[int] = set()
    retentions: list[list[int]] = []  # The period, and the day of its replacement.
    for _ in range(6):
        day += generator.choice((0, 1, 9))
        if generator.random() < 0.5:
            first_day = generator.randint(-30, day)
            last_day = first_day + generator.choice((0, 1, 5, 99))
            action = Erase(first_window=add_days(first_day), last_window=add_days(last_day))
            erased_days.update(range(first_day, min(last_day, day) + 1))
        else:
            action = SetRetention(days=generator.randint(20, 60))
            retentions = [[days, min(end, day)] for days, end in retentions] + [[action.days, 999]]
        policy = policy.apply_command(action, START_TIME_SECONDS + day * SECONDS_PER_DAY)
        for today in (day, day + 25, day + 70):
            windows = policy.select_windows(add_days(today))
            for window in range(-70, today + 1):
                has_ended = any(today > window + days and window <= end for days, end in retentions)
                assert windows.matches_release(None, add_days(window)) == (has_ended or window in erased_days)
                assert windows.matches_release(add_days(window - 6), add_days(window)) == (
                    has_ended or not erased_days.isdisjoint(range(window - 6, window + 1))
                )


def test_wider_range_is_accepted_at_the_limit_of_separate_ranges() -> None:
    days = [add_days(-2 * count) for count in range(MAX_ERASURE_RULE_COUNT, 0, -1)]
    policy = ErasurePolicy(ranges=tuple(Erase(first_window=day, last_window=day) for day in days))
    with pytest.raises(VerificationError, match="wider range"):
        policy.apply_command(Erase(first_window=START_DATE), START_TIME_SECONDS)
    assert policy.apply_command(Erase(), START_TIME_SECONDS).ranges == (Erase(last_window=START_DATE),)
