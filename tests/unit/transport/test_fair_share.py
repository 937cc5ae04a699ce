"""A client that exceeds its share waits or is refused, and no other client is affected."""

import asyncio
import contextlib
import random

import pytest

from egressgate.errors import UnavailableError
from egressgate.transport import fair_share
from egressgate.transport.fair_share import FairShare
from tests.simulation.runtime.loop import run_simulation

DURATION_SECONDS = 5.0


@pytest.mark.parametrize("seed", range(8))
def test_flood_gets_its_share_and_another_client_never_waits(seed: int) -> None:
    generator = random.Random(seed)
    connection_count = generator.choice([1, 30, 1000])
    max_size_bytes = generator.choice([0, 2**16, 2**20])
    admitted_sizes: list[int] = []

    async def flood_server(share: FairShare) -> None:
        while True:
            size_bytes = generator.randint(0, max_size_bytes)
            try:
                await share.wait_for_turn("busy", size_bytes)
                admitted_sizes.append(size_bytes)
            except UnavailableError:
                await asyncio.sleep(0.5)

    async def run() -> None:
        share, loop = FairShare(), asyncio.get_running_loop()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DURATION_SECONDS), asyncio.TaskGroup() as tasks:
                for _ in range(connection_count):
                    tasks.create_task(flood_server(share))
                while True:
                    await asyncio.sleep(0.1)
                    start_time = loop.time()
                    await share.wait_for_turn("quiet", 2**20)
                    assert loop.time() == start_time

    run_simulation(run())
    cost_seconds = len(admitted_sizes) * fair_share.REQUEST_COST_SECONDS
    cost_seconds += sum(admitted_sizes) / fair_share.BYTES_PER_SECOND
    assert cost_seconds == pytest.approx(DURATION_SECONDS + fair_share.MAX_CREDIT_SECONDS, abs=0.1)


def test_request_of_any_size_is_admitted_and_its_debt_ends() -> None:
    async def run() -> None:
        share = FairShare()
        await share.wait_for_turn("site", 62 << 20)
        with pytest.raises(UnavailableError, match="share"):
            await share.wait_for_turn("site", 62 << 20)
        await asyncio.sleep(4)
        assert share.get_debt_seconds("site") == 0

    run_simulation(run())


def test_cpu_time_is_charged_even_after_a_wait_and_for_a_failure() -> None:
    cpu_seconds, request_cpu_seconds = 0.0, 0.05

    async def fail_after_work() -> None:
        nonlocal cpu_seconds
        await asyncio.sleep(0.001)
        cpu_seconds += request_cpu_seconds
        raise UnavailableError("the request failed")

    async def flood_server(share: FairShare) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await share.run_in_turn("busy", 0, fail_after_work)

    async def run() -> None:
        share = FairShare(lambda: cpu_seconds)
        floods = asyncio.gather(*(flood_server(share) for _ in range(50)))
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(DURATION_SECONDS):
                await share.run_in_turn("quiet", 0, lambda: floods)
        assert share.get_debt_seconds("quiet") == 0

    run_simulation(run())
    expected_seconds = DURATION_SECONDS / fair_share.CPU_COST_FACTOR
    assert expected_seconds <= cpu_seconds <= 2 * expected_seconds


def test_one_client_keeps_a_bounded_number_of_requests_waiting() -> None:
    async def run() -> None:
        share = FairShare()
        share.charge_client("debtor", 2**30)
        for send_request in (
            lambda: share.wait_for_turn("debtor"),
            lambda: share.run_in_turn("slow", 0, lambda: asyncio.sleep(5)),
        ):
            tasks = [asyncio.create_task(send_request()) for _ in range(1000)]
            _, waiting = await asyncio.wait(tasks, timeout=0.1)
            assert 0 < len(waiting) < 100
            await asyncio.gather(*tasks, return_exceptions=True)

    run_simulation(run())
