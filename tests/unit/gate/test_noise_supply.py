"""Noise that a leader draws for an announced release: its single use, its bounds, and when it is dropped."""

import asyncio
import datetime
import itertools
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.announcement import ANNOUNCE, ANNOUNCEMENT_LIFETIME_SECONDS, Announcement
from egressgate.api.log import Empty
from egressgate.api.stop import STOP
from egressgate.errors import AuthorizationError, InputError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan, Command, Pause
from egressgate.privacy.noise import Noise, NoiseShape
from egressgate.privacy.payload import decode_grid_values, encode_grid_values
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.gate.site import SimulatedSite, simulate_site

FIRST_VALUE = 0x5EC2E7 << 32
WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 65536")


class CountingSampler:
    """Fills draw number n with FIRST_VALUE + n, so that the payload for zero totals names its draw."""

    def __init__(self, site: SimulatedSite) -> None:
        self.draws: list[Noise] = []
        self.batch_value_counts: list[int] = []
        self._values = itertools.count(FIRST_VALUE)
        site.draw_noise = self.draw_noise

    def draw_noise(self, shapes: Sequence[NoiseShape]) -> list[Noise]:
        draws = [np.full(value_count, next(self._values), np.int64) for value_count, _ in shapes]
        self.draws += draws
        self.batch_value_counts.append(sum(map(len, draws)))
        return draws


def build_announcement(site: SimulatedSite, **changes: object) -> Announcement:
    queries = list(site.schedule.charges)
    return replace(
        Announcement(window=START_DATE, plan_sha256=site.schedule.plan_sha256, queries=queries), **changes
    )


async def announce_release(site: SimulatedSite, **changes: object) -> None:
    await site.call_gate("releaser", ANNOUNCE, build_announcement(site, **changes))
    await asyncio.sleep(0.1)


def count_reserved_values(site: SimulatedSite) -> float:
    return sum(host.program.collect_metrics()["reserved_noise_values"] for host in site.gates)


async def list_draw_numbers(site: SimulatedSite, age_days: int = 0, **changes: object) -> list[int]:
    outcomes = await site.release_window(age_days, **changes)
    return [decode_grid_values(outcome.payload)[0] - FIRST_VALUE for outcome in outcomes]


@simulate_site()
async def test_announced_draw_is_never_stored_and_serves_one_release(site: SimulatedSite) -> None:
    sampler = CountingSampler(site)
    await announce_release(site)
    assert (count_reserved_values(site), (await site.fetch_ledger()).lifetime_rho) == (5, 0)

    def is_draw_on_disk() -> bool:
        files = [file for host in site.gates for file in host.drive.files.values()]
        return any(encode_grid_values([FIRST_VALUE + 1]) in file.content for file in files)

    assert not is_draw_on_disk()
    first, second = await asyncio.gather(list_draw_numbers(site, 0), list_draw_numbers(site, 1))
    assert sorted([first, second]) == [[0, 1], [2, 3]]
    assert (count_reserved_values(site), len(sampler.draws)) == (0, 4)
    assert is_draw_on_disk()  # With zero totals, the payload equals the draw.


@simulate_site()
async def test_draw_of_a_rejected_request_is_not_used_again(site: SimulatedSite) -> None:
    CountingSampler(site)
    await announce_release(site)
    with pytest.raises(InputError, match="a total exceeds"):
        await site.release_window(totals={"tasks": bytes(8), "update": encode_grid_values([2**62] * 4)})
    assert await list_draw_numbers(site) == [2, 3]


@simulate_site()
async def test_repeated_announcements_neither_draw_again_nor_extend_the_lifetime(site: SimulatedSite) -> None:
    sampler = CountingSampler(site)
    for age_days in range(10):
        await announce_release(
            site, window=START_DATE - datetime.timedelta(age_days), queries=["update"] * 256
        )
        assert (count_reserved_values(site), len(sampler.draws)) == (4, 1)
        await asyncio.sleep(ANNOUNCEMENT_LIFETIME_SECONDS / 10)
    assert count_reserved_values(site) == 0 and not sampler.draws[0].any()
    assert await list_draw_numbers(site) == [1, 2]


@simulate_site()
async def test_nothing_is_drawn_for_a_release_that_would_not_be_admitted(site: SimulatedSite) -> None:
    await site.release_window(1)
    sampler = CountingSampler(site)
    await announce_release(site, window=START_DATE - datetime.timedelta(1))
    await announce_release(site, window=START_DATE + datetime.timedelta(1))
    await announce_release(site, plan_sha256="0" * 64)
    await announce_release(site, queries=["unknown"])
    with pytest.raises(AuthorizationError):
        await site.call_gate("auditor", ANNOUNCE, build_announcement(site))
    follower = next(host for host in site.gates if host is not site.find_leader())
    with pytest.raises(AuthorizationError):
        await site.call_member(follower, "auditor", ANNOUNCE, build_announcement(site))
    await site.submit_action(Pause())
    await announce_release(site)
    assert sampler.draws == []


async def transfer_leadership(site: SimulatedSite) -> None:
    await site.find_leader().program.prepare_shutdown()


async def change_budget(site: SimulatedSite) -> None:
    """The new budget has the same sigmas, so only the change itself can drop the draws."""
    await site.submit_action(replace((await site.fetch_ledger()).budget, lookback_days=20))


async def change_plan(site: SimulatedSite) -> None:
    plan = encode_plan(parse_plan_toml(PLAN_TOML.replace(b"clip_norm = 1.0", b"clip_norm = 2.0")))
    ledger, action = await site.fetch_ledger(), ApprovePlan(plan_sha256=compute_digest(plan))
    command = Command(origin=ledger.chain.roster.origin, sequence=ledger.next_sequence, action=action)
    request = gate.CommandRequest(command=command.sign_note(site.keys.owner_key), payload=plan)
    await site.call_gate("owner", gate.SUBMIT_COMMAND, request)


async def stop_releases(site: SimulatedSite) -> None:
    await site.call_gate("owner", STOP, Empty())


@pytest.mark.parametrize("change", [transfer_leadership, change_budget, change_plan, stop_releases])
def test_draws_are_erased_at_each_change(change: Callable[[SimulatedSite], Awaitable[None]]) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        sampler = CountingSampler(site)
        await announce_release(site)
        assert count_reserved_values(site) == 5
        await change(site)
        await asyncio.sleep(1)
        assert count_reserved_values(site) == 0
        assert not any(draw.any() for draw in sampler.draws[:2])

    run_scenario()


@simulate_site(plan_toml=WIDE_PLAN_TOML)
async def test_release_during_a_slow_draw_waits_for_it_and_draws_nothing_twice(site: SimulatedSite) -> None:
    sampler, leader = CountingSampler(site), site.find_leader()
    environment = leader.program.log.environment
    is_unblocked = asyncio.Event()

    async def run_when_unblocked(function: Callable[[], object]) -> object:
        await is_unblocked.wait()
        return function()

    object.__setattr__(environment, "run_in_worker", run_when_unblocked)
    await announce_release(site)
    release = asyncio.create_task(list_draw_numbers(site, wait_seconds=10))
    await asyncio.sleep(1.5)
    assert site.find_leader() is leader and (await site.fetch_ledger()).lifetime_rho == 0
    is_unblocked.set()
    await wait_until(release.done)
    assert release.result() == [0, 1]
    assert sampler.batch_value_counts == [1, 65_536]


@pytest.mark.parametrize("change", [transfer_leadership, change_budget])
def test_draw_that_ends_after_a_change_is_not_used(
    change: Callable[[SimulatedSite], Awaitable[None]],
) -> None:
    @simulate_site(plan_toml=WIDE_PLAN_TOML)
    async def run_scenario(site: SimulatedSite) -> None:
        sampler, leader = CountingSampler(site), site.find_leader()
        is_unblocked = asyncio.Event()

        async def delay_wide_result(function: Callable[[], object]) -> object:
            result = function()
            if sampler.batch_value_counts[-1] == 65_536:
                await is_unblocked.wait()
            return result

        object.__setattr__(leader.program.log.environment, "run_in_worker", delay_wide_result)
        await announce_release(site)
        assert sampler.batch_value_counts == [1, 65_536]
        await change(site)
        await asyncio.sleep(2)
        is_unblocked.set()
        for _ in range(8):
            if site.find_leader() is not leader:
                await transfer_leadership(site)
                await asyncio.sleep(2)
        assert site.find_leader() is leader
        assert min(await list_draw_numbers(site)) >= 2

    run_scenario()
