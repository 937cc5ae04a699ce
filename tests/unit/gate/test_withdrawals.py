"""A withdrawn window that is not logged yet is refused, up to the date of the withdrawal."""

import asyncio
import contextlib
import datetime
import functools

import pytest

from egressgate.errors import InputError, UnavailableError
from egressgate.gate import commands
from egressgate.ledger.commands import Pause, Resume, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site

YESTERDAY = START_DATE - datetime.timedelta(days=1)
REFUSED, DELIVERED = ["refused"] * 2, ["delivered"] * 2


@simulate_site()
async def test_window_withdrawn_during_a_pause_is_refused_by_every_leader(site: SimulatedSite) -> None:
    for action in (Pause(), Withdraw(first_window=YESTERDAY, last_window=YESTERDAY), Resume()):
        await site.submit_action(action)
    outcomes = await site.release_window(1)
    assert list_statuses(outcomes) == REFUSED and "withdrew window" in outcomes[0].reason
    site.find_leader().kill_process()
    assert list_statuses(await site.release_window(1)) == REFUSED
    assert (await site.fetch_ledger()).lifetime_rho == 0
    for age_days in (0, 2):
        assert list_statuses(await site.release_window(age_days)) == DELIVERED


@simulate_site()
async def test_withdrawal_refuses_only_its_queries_and_keeps_retries(site: SimulatedSite) -> None:
    await site.release_window(1)
    await site.submit_action(Withdraw(queries=("tasks",)))
    assert list_statuses(await site.release_window(1)) == DELIVERED
    assert list_statuses(await site.release_window(0)) == ["refused", "delivered"]


@pytest.mark.parametrize("idle_seconds", [0, 5], ids=["same-log-time", "later-log-time"])
def test_open_range_ends_at_the_date_of_the_command(idle_seconds: int) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await asyncio.sleep(idle_seconds)
        await site.submit_action(Withdraw())
        site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
        assert list_statuses(await site.release_window(0)) == REFUSED
        assert list_statuses(await site.release_window(-1)) == DELIVERED

    run_scenario()


@pytest.mark.parametrize("skew_days", [-2, 365, None], ids=["slow-site", "fast-site", "witness-outage"])
def test_open_range_waits_for_an_agreed_date_but_a_closed_range_does_not(skew_days: int | None) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        for host in site.witnesses if skew_days is None else ():
            host.kill_process()
        for host in site.gates:
            host.clock_skew_seconds = (skew_days or 0) * SECONDS_PER_DAY
        site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
        with pytest.raises(UnavailableError, match="needs --to"):
            await site.submit_action(Withdraw())
        with pytest.raises(UnavailableError) if skew_days is None else contextlib.nullcontext():
            await site.submit_action(Withdraw(last_window=START_DATE))
        for host in site.gates:
            host.clock_skew_seconds = 0
        for host in site.witnesses if skew_days is None else ():
            host.start_process()
        await asyncio.sleep(10)
        assert list_statuses(await site.release_window(0)) == REFUSED
        assert list_statuses(await site.release_window(-1)) == DELIVERED

    run_scenario()


@simulate_site()
async def test_one_slow_clock_does_not_decide_the_date_after_midnight(site: SimulatedSite) -> None:
    site.world.time_offset_seconds += SECONDS_PER_DAY - site.world.get_time_seconds() % SECONDS_PER_DAY + 60
    site.find_leader().clock_skew_seconds = -240
    await site.submit_action(Withdraw())
    site.world.time_offset_seconds += SECONDS_PER_DAY
    assert list_statuses(await site.release_window(-1)) == REFUSED
    assert list_statuses(await site.release_window(-2)) == DELIVERED


@simulate_site()
async def test_future_window_is_rejected_and_not_shortened(site: SimulatedSite) -> None:
    size, tomorrow = (await site.fetch_ledger()).size, START_DATE + datetime.timedelta(days=1)
    for withdrawal in (Withdraw(last_window=tomorrow), Withdraw(first_window=tomorrow)):
        with pytest.raises(InputError, match=f"today is {START_DATE}"):
            await site.submit_action(withdrawal)
    assert (await site.fetch_ledger()).size == size


def disable_withdrawal_times(monkeypatch: pytest.MonkeyPatch) -> None:
    """Repeat the previous entry's time, as version 0.3.0 does without an agreed time."""
    monkeypatch.setattr(commands, "select_withdrawal_time", lambda _log, draft, *_: draft.state.time)


@pytest.mark.parametrize("is_undated", [False, True], ids=["dated", "logged-by-0.3.0"])
def test_refill_keeps_the_range(is_undated: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    if is_undated:
        disable_withdrawal_times(monkeypatch)

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        await site.submit_action(Resume())
        await site.submit_action(Withdraw(last_window=datetime.date.max if is_undated else None))
        site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
        assert list_statuses(await site.release_window(-4)) == DELIVERED
        await site.restore_gates(backups)
        assert (await site.refill_log()).last_witnessed is None
        assert list_statuses(await site.release_window(0)) == REFUSED
        assert list_statuses(await site.release_window(-1)) == DELIVERED

    run_scenario()


def test_undated_withdrawal_under_wrong_witness_clocks_covers_its_real_date(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        for host in site.witnesses:
            host.clock_skew_seconds = 3600
        site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
        await site.submit_action(Withdraw())
        for host in site.witnesses:
            host.clock_skew_seconds = 0
        site.world.time_offset_seconds += 2 * SECONDS_PER_DAY
        assert list_statuses(await site.release_window(-3)) == REFUSED
        assert list_statuses(await site.release_window(-4)) == DELIVERED

    disable_withdrawal_times(monkeypatch)
    run_scenario()


def test_undated_withdrawal_under_fast_site_clocks_covers_no_later_window(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        for host in site.gates:
            host.clock_skew_seconds = 365 * SECONDS_PER_DAY
        await site.submit_action(Withdraw())
        for host in site.gates:
            host.clock_skew_seconds = 0
        assert list_statuses(await site.release_window(0)) == REFUSED
        site.world.time_offset_seconds += SECONDS_PER_DAY
        assert list_statuses(await site.release_window(-1)) == DELIVERED

    disable_withdrawal_times(monkeypatch)
    run_scenario()


def test_undated_withdrawal_covers_every_day_on_which_it_may_have_been_logged(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The log is the same whether it was logged on the first or the last day of an outage."""
    logs = []

    async def run_scenario(site: SimulatedSite, day_index: int) -> None:
        for host in site.witnesses:
            host.kill_process()
        site.world.time_offset_seconds += day_index * SECONDS_PER_DAY
        with pytest.raises(UnavailableError):
            await site.submit_action(Withdraw())
        site.world.time_offset_seconds += (4 - day_index) * SECONDS_PER_DAY
        for host in site.witnesses:
            host.start_process()
        await wait_until(lambda: site.get_mirror_size() == 5)
        store = site.find_leader().program.log.store
        logs.append((store.read_leaves(0, 0, 5), store.list_checkpoints(0, 0)))
        assert list_statuses(await site.release_window(-4)) == REFUSED
        site.world.time_offset_seconds += SECONDS_PER_DAY
        assert list_statuses(await site.release_window(-5)) == DELIVERED

    disable_withdrawal_times(monkeypatch)
    for day_index in (1, 4):
        simulate_site()(functools.partial(run_scenario, day_index=day_index))()
    assert logs[0] == logs[1]


@pytest.mark.parametrize("ends_period", [False, True])
@pytest.mark.parametrize(
    ("offset_seconds", "skew_seconds", "expected"), [(60, -240, REFUSED), (-60, 240, DELIVERED)]
)
def test_wrong_clock_beside_a_stopped_replica_does_not_decide_the_date(
    ends_period: bool, offset_seconds: int, skew_seconds: int, expected: list[str]
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        now_seconds, period = int(site.world.get_time_seconds()), (await site.fetch_ledger()).period
        midnight_seconds = period.end if ends_period else now_seconds + -now_seconds % SECONDS_PER_DAY
        age_days = (START_DATE - convert_to_date(midnight_seconds)).days
        site.world.time_offset_seconds += midnight_seconds + offset_seconds - now_seconds
        site.find_leader().clock_skew_seconds = skew_seconds
        next(host for host in site.gates if host is not site.find_leader()).kill_process()
        if ends_period and expected == REFUSED:
            with pytest.raises(UnavailableError, match="the date is changing"):
                await site.submit_action(Withdraw(), 5)
            site.world.time_offset_seconds -= skew_seconds
        await site.submit_action(Withdraw())
        site.world.time_offset_seconds += 3600
        assert list_statuses(await site.release_window(age_days)) == expected
        site.world.time_offset_seconds += SECONDS_PER_DAY
        assert list_statuses(await site.release_window(age_days - 1)) == DELIVERED

    run_scenario()


@simulate_site()
async def test_clock_step_during_a_round_does_not_backdate_a_withdrawal(site: SimulatedSite) -> None:
    log = site.find_leader().program.log
    witnesses = log._publisher._witnesses
    collect_cosignatures = witnesses.collect_cosignatures

    async def collect_and_step_clocks(*arguments):
        witnesses.collect_cosignatures = collect_cosignatures
        note = await collect_cosignatures(*arguments)
        site.world.time_offset_seconds += SECONDS_PER_DAY
        return note

    witnesses.collect_cosignatures = collect_and_step_clocks
    await log.request_round()
    await site.submit_action(Withdraw(last_window=YESTERDAY))
    assert convert_to_date((await site.fetch_ledger()).time) > START_DATE


@simulate_site()
async def test_undelivered_withdrawal_reports_a_known_delay_within_two_seconds(site: SimulatedSite) -> None:
    for host in site.shards:
        host.kill_process()
    await site.release_window()
    with pytest.raises(UnavailableError, match=r"withdrawal is logged, .*; delivery is delayed: .*shard-0"):
        await site.submit_action(Withdraw(), 2)
