"""The budget, key and period rules of the site ledger."""

import calendar
import datetime

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import UpgradeNeededError, VerificationError
from egressgate.ledger import commands
from egressgate.ledger.entries import CommandEntry, PeriodEntry, ReleaseEntry
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds, convert_to_date
from egressgate.ledger.site_ledger import MAX_LIFETIME_RHO, SiteLedger
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.site_log import PLAN_TOML, START_DATE, SiteLogBuilder, assert_rejected, derive_key

NEXT_QUARTER_SECONDS = calendar.timegm((2027, 4, 1, 0, 0, 0))


def subtract_days(day_count: int) -> datetime.date:
    return START_DATE - datetime.timedelta(days=day_count)


def build_command(log: SiteLogBuilder, action: commands.Action) -> Leaf:
    return CommandEntry(time=log.time_seconds, command=log.sign_command(action)).build_leaf()


def build_period(log: SiteLogBuilder, replica_times: list[int], witness_times: list[int]) -> Leaf:
    checkpoint = log.sign_checkpoint(replica_times, witness_times).decode()
    return PeriodEntry(time=sorted(replica_times)[-2], checkpoint=checkpoint).build_leaf()


def test_every_night_of_a_quarter_fits_the_cap():
    log = SiteLogBuilder()
    log.time_seconds = calendar.timegm((2027, 7, 1, 3, 0, 0))
    log.enable_releases()
    for _ in range(92):
        log.append_night(convert_to_date(log.time_seconds))
        log.time_seconds += SECONDS_PER_DAY
    period = log.ledger.period
    assert period.rho_cap - 2 * 92 < period.rho_spent <= period.rho_cap == compute_rho_cap("8", "1e-6")


def test_release_beyond_the_cap_is_rejected():
    log = SiteLogBuilder().enable_releases(runs_per_period=1)
    log.append_night()
    assert_rejected(log, log.build_release("tasks", subtract_days(1)), "budget")


def test_payload_cap_rejects_release_that_the_budget_allows():
    log = SiteLogBuilder().enable_releases()
    log.append_command(commands.SetBudget(epsilon="8", delta="1e-6", payload_cap_bytes=39))
    log.append_leaf(log.build_release("tasks"))
    assert_rejected(log, log.build_release("update"), "payload-cap")


def test_key_stays_used_across_a_rollover_and_a_snapshot():
    log = SiteLogBuilder().enable_releases()
    log.time_seconds = NEXT_QUARTER_SECONDS - 10
    window = convert_to_date(log.time_seconds)
    log.append_night(window)
    log.time_seconds += 20
    log.open_period()
    log.ledger = msgspec.msgpack.decode(msgspec.msgpack.encode(log.ledger), type=SiteLedger)
    assert_rejected(log, log.build_release("tasks", window), "duplicate-key")
    assert (log.ledger.period.rho_spent, log.ledger.lifetime_rho > 0) == (0, True)


def test_longer_lookback_does_not_reopen_a_used_key():
    log = SiteLogBuilder().enable_releases()
    log.append_night()
    log.time_seconds += 366 * SECONDS_PER_DAY
    log.append_night(convert_to_date(log.time_seconds))
    log.append_command(commands.SetBudget(epsilon="8", delta="1e-6", lookback_days=366))
    assert_rejected(log, log.build_release("tasks"), "duplicate-key")


@pytest.mark.parametrize(("age_days", "check"), [(-1, "future-window"), (36, "old-window")])
def test_window_outside_the_lookback_is_rejected(age_days, check):
    log = SiteLogBuilder().enable_releases()
    log.append_night(subtract_days(35))
    assert_rejected(log, log.build_release("tasks", subtract_days(age_days)), check)


@pytest.mark.parametrize(
    ("changes", "payload_size_bytes", "check"),
    [
        ({"rho": 1}, 8, "charge"),
        ({"grid_sigma": 1}, 8, "charge"),
        ({}, 16, "charge"),
        ({"plan_sha256": "0" * 64}, 8, "plan"),
        ({"query": "other"}, 8, "unknown-query"),
        ({"time": 5}, 8, "log-time"),
        ({"time": NEXT_QUARTER_SECONDS, "window": datetime.date(2027, 3, 31)}, 8, "period"),
    ],
)
def test_release_that_departs_from_the_schedule_is_rejected(changes, payload_size_bytes, check):
    log = SiteLogBuilder().enable_releases()
    entry = msgspec.json.decode(log.build_release("tasks").entry, type=ReleaseEntry)
    assert_rejected(
        log, msgspec.structs.replace(entry, **changes).build_leaf(bytes(payload_size_bytes)), check
    )


def test_pause_resume_and_close():
    log = SiteLogBuilder().enable_releases()
    log.append_command(commands.Pause())
    assert_rejected(log, log.build_release("tasks"), "paused")
    log.append_command(commands.Resume())
    log.append_leaf(log.build_release("tasks"))
    log.append_command(commands.Close())
    assert_rejected(log, log.build_release("update"), "closed")
    assert_rejected(log, build_command(log, commands.Resume()), "closed")
    log.append_command(commands.Withdraw())


def test_command_is_bound_to_its_owner_site_and_sequence():
    log = SiteLogBuilder().enable_releases()
    pause = build_command(log, commands.Pause())
    log.append_leaf(pause)
    assert_rejected(log, pause, "command-sequence")
    other_site = commands.Command(origin="other", sequence=log.ledger.next_sequence, action=commands.Resume())
    entry = CommandEntry(time=log.time_seconds, command=other_site.sign_note(log.owner_key))
    assert_rejected(log, entry.build_leaf(), "command-sequence")
    log.owner_key = derive_key("vendor")
    assert_rejected(
        log, build_command(log, commands.SetBudget(epsilon="99", delta="1e-6")), "command-signature"
    )


def test_budget_change_keeps_the_spend_and_the_highest_guarantee():
    log = SiteLogBuilder().enable_releases(runs_per_period=2)
    log.append_night()
    spent_rho = log.ledger.period.rho_spent
    assert_rejected(log, build_command(log, commands.SetBudget(epsilon="1", delta="1e-6")), "cap-below-spend")
    log.append_command(commands.SetBudget(epsilon="16", delta="1e-6"))
    log.append_command(commands.SetBudget(epsilon="7", delta="0.000001"))
    period = log.ledger.period
    assert (period.rho_spent, period.epsilon, period.rho_cap) == (
        spent_rho,
        "16",
        compute_rho_cap("7", "1e-6"),
    )


def test_delta_and_privacy_unit_change_only_at_rollover():
    log = SiteLogBuilder().enable_releases()
    log.append_night()
    log.append_command(commands.SetBudget(epsilon="8", delta="1e-3"))
    log.approve_plan(PLAN_TOML.replace(b"contract_id", b"task_id"))
    assert (log.ledger.period.delta, log.ledger.get_schedule().plan.privacy_unit) == ("1e-6", "contract_id")
    log.time_seconds = NEXT_QUARTER_SECONDS
    log.open_period()
    assert (log.ledger.period.delta, log.ledger.get_schedule().plan.privacy_unit) == ("1e-3", "task_id")


def test_shorter_periods_never_overlap_the_previous_one():
    log = SiteLogBuilder().enable_releases()
    log.append_command(commands.SetBudget(epsilon="8", delta="1e-6", period_length="week"))
    log.time_seconds = NEXT_QUARTER_SECONDS + 5
    log.open_period()
    assert log.ledger.period.start == NEXT_QUARTER_SECONDS


@pytest.mark.parametrize(
    ("replica_offsets", "witness_offsets", "check"),
    [
        ([10**6, -500, -500], [-500] * 4, "period"),  # One replica is fast.
        ([-500] * 3, [10**6] * 4, "period"),  # The witnesses are fast.
        ([10**6] * 3, [-500] * 4, "period-time"),  # The whole site is fast.
        ([10] * 3, [10, 10, -10, -10], "period-time"),  # Within tolerance, but before the boundary.
        ([10] * 3, [10, 10], "witness-quorum"),
    ],
)
def test_wrong_clocks_cannot_open_a_period(replica_offsets, witness_offsets, check):
    log = SiteLogBuilder().enable_releases()
    times = [
        [NEXT_QUARTER_SECONDS + offset for offset in each] for each in (replica_offsets, witness_offsets)
    ]
    assert_rejected(log, build_period(log, *times), check)


def test_period_opens_despite_one_wrong_replica_and_one_wrong_witness():
    log = SiteLogBuilder().enable_releases()
    now = NEXT_QUARTER_SECONDS + 1
    log.append_leaf(build_period(log, [now, now + 10**8, now], [now, 1, now, now]))
    assert (log.ledger.period.start, log.ledger.time) == (NEXT_QUARTER_SECONDS, now)


def test_successor_forfeits_its_first_period_and_closes_earlier_windows():
    log = SiteLogBuilder().enable_releases()
    log.start_successor()
    log.enable_releases()
    log.append_command(commands.SetBudget(epsilon="100", delta="1e-6", lookback_days=366))
    log.time_seconds += SECONDS_PER_DAY
    assert_rejected(log, log.build_release("tasks", subtract_days(-1)), "budget")
    log.time_seconds = NEXT_QUARTER_SECONDS
    log.append_night(subtract_days(-1))
    assert_rejected(log, log.build_release("tasks", START_DATE), "closed-window")


def test_only_the_owners_activation_of_a_newer_format_asks_for_an_upgrade():
    log = SiteLogBuilder().enable_releases()
    release = log.build_release("tasks")
    newer_release = Leaf(release.entry.replace(b'"format":1', b'"format":2'), release.payload)
    assert_rejected(log, newer_release, "entry-format")
    with pytest.raises(UpgradeNeededError):
        log.append_leaf(build_command(log, commands.ActivateFormat(format=LOG_FORMAT + 1)))


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 2**36), st.sampled_from(["week", "month", "quarter", "year"]))
def test_periods_tile_the_time_axis(time_seconds, length):
    start, end = compute_period_bounds(time_seconds, length)
    assert start <= time_seconds < end == compute_period_bounds(end, length)[0]


_FUZZED_LOG = SiteLogBuilder().enable_releases()
_FUZZED_LOG.append_roster()
_FUZZED_LOG.append_handover()
_FUZZED_LOG.append_night()


@settings(derandomize=True, max_examples=1500, deadline=None)
@given(st.data())
def test_mutated_entry_is_rejected_without_effect_or_changes_the_root(data):
    leaves = _FUZZED_LOG.leaves
    index = data.draw(st.integers(0, len(leaves) - 1))
    entry = leaves[index].entry
    offset = data.draw(st.integers(0, len(entry) - 1))
    mutated = (
        entry[:offset] + data.draw(st.binary(max_size=3)) + entry[offset + data.draw(st.integers(0, 3)) :]
    )
    ledger = SiteLedger()
    for leaf in leaves[:index]:
        ledger.apply_leaf(leaf)
    before = ledger.copy_state()
    try:
        ledger.apply_leaf(Leaf(mutated, leaves[index].payload))
    except (VerificationError, UpgradeNeededError):
        assert ledger == before
    else:
        assert (ledger.frontier.compute_root() == _FUZZED_LOG.tree.compute_root(index + 1)) == (
            mutated == entry
        )


@pytest.mark.parametrize("entry", [b"[" * 60_000, b'{"x":' * 12_000, b" " * 65_536, b"\xff", b""])
def test_nested_or_oversized_entry_is_malformed(entry):
    assert_rejected(SiteLogBuilder(), Leaf(entry), "format")


def test_ledger_stays_encodable_after_many_periods_at_the_largest_budget():
    log = SiteLogBuilder().enable_releases(epsilon="1e6", runs_per_period=1)
    for _ in range(20):
        log.append_night(convert_to_date(log.time_seconds))
        log.time_seconds = log.ledger.period.end
    assert log.ledger.lifetime_rho == MAX_LIFETIME_RHO
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(log.ledger), type=SiteLedger) == log.ledger
