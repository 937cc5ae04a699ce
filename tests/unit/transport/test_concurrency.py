"""`gather_results` returns only after the cleanup of every call."""

import asyncio

import pytest

from egressgate.transport.concurrency import gather_results
from tests.simulation.runtime.loop import run_simulation


def test_cancellation_does_not_interrupt_the_slower_cleanups() -> None:
    finished_durations = []

    async def wait_and_clean_up(cleanup_seconds: int) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(cleanup_seconds)
            finished_durations.append(cleanup_seconds)

    async def cancel_calls() -> None:
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(1):
                await gather_results(map(wait_and_clean_up, (1, 2, 3)))

    run_simulation(cancel_calls())
    assert finished_durations == [1, 2, 3]
