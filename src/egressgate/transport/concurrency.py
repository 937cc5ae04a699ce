"""Runs calls concurrently, and leaves none running."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile

# One transfer waits for each request's sync and reply. A link that carries this much is not a slow one.
MIN_BYTES_PER_TRANSFER = 32 * 2**20
# More files would end together, and their receiver would then copy them while their sender is idle.
MAX_TRANSFER_COUNT = 3

Result = TypeVar("Result")


async def gather_results(calls: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like `asyncio.gather`, but the first error cancels the other calls, and waits for their ends."""
    tasks = [asyncio.ensure_future(call) for call in calls]
    try:
        # `asyncio.gather` would forward a cancellation, and the one below would then interrupt a cleanup.
        for result in asyncio.as_completed(tasks):
            await result
        return [task.result() for task in tasks]
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def abort_on_failure(result: Awaitable[Result], failure: Awaitable[str]) -> Result:
    """Await `result`, or raise `UnavailableError` with the message of `failure` if that finishes first."""
    task, failure_task = asyncio.ensure_future(result), asyncio.ensure_future(failure)
    try:
        await asyncio.wait((task, failure_task), return_when=asyncio.FIRST_COMPLETED)
        if task.done():
            return task.result()
        raise UnavailableError(failure_task.result())
    finally:
        task.cancel()
        failure_task.cancel()
        await asyncio.wait((task, failure_task))


async def transfer_files(
    files: Iterable[PayloadFile], transfer_file: Callable[[PayloadFile], Awaitable[None]]
) -> None:
    """Transfer each distinct file, the largest first. Large ones are transferred concurrently."""
    queue = deque(sorted(dict.fromkeys(files), key=lambda file: -file.size_bytes))
    transfer_count = min(sum(file.size_bytes for file in queue) // MIN_BYTES_PER_TRANSFER, MAX_TRANSFER_COUNT)

    async def transfer_queued_files() -> None:
        while queue:
            await transfer_file(queue.popleft())

    await gather_results(transfer_queued_files() for _ in range(max(transfer_count, 1)))
