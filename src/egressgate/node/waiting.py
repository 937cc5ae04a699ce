"""The ways in which a node's tasks wait: for a condition, and for a stall."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from typing import Any

from egressgate.transport.calls import Spawn as Spawn
from egressgate.transport.stall import StallTimer
from egressgate.transport.timing import MAX_CONFIRMATION_SECONDS


class ChangeSignal:
    """Wakes every waiter whenever the owner's state may have changed."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}

    def notify_waiters(self) -> None:
        for future, is_satisfied in self._waiters.items():
            if not future.done() and is_satisfied():
                future.set_result(None)

    async def wait_until(
        self, is_satisfied: Callable[[], bool], timeout_seconds: float | None = None
    ) -> bool:
        """Wait until `is_satisfied()` holds or the timeout expires, and return its value."""
        if is_satisfied():
            return True
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        is_expired = False

        def expire_wait() -> None:
            nonlocal is_expired
            is_expired = True
            if not future.done():
                future.set_result(None)

        timer = None if timeout_seconds is None else loop.call_later(max(timeout_seconds, 0), expire_wait)
        try:
            while True:
                self._waiters[future] = is_satisfied
                await future
                if (result := is_satisfied()) or is_expired:
                    return result
                del self._waiters[future]
                future = loop.create_future()
        finally:
            del self._waiters[future]
            if timer is not None:
                timer.cancel()

    async def confirm_stall(self, has_progress: Callable[[], bool], timeout_seconds: float) -> bool:
        """Return True if `has_progress()` stays false for `timeout_seconds`, ending while a CPU is free."""
        loop, timer = asyncio.get_running_loop(), StallTimer(MAX_CONFIRMATION_SECONDS)
        due_time = (now := loop.time()) + timeout_seconds
        while now < timer.get_confirmation_time(due_time):
            wakeup_time = timer.get_wakeup_time(due_time, now)
            if await self.wait_until(has_progress, wakeup_time - now):
                return False
            timer.record_wakeup(wakeup_time, now := max(loop.time(), wakeup_time))
        return True


@contextlib.asynccontextmanager
async def open_timeout_scope(timeout_seconds: float) -> AsyncIterator[Callable[[], None]]:
    """Yield a function whose first call starts the timeout. Its expiry ends the block without an error."""
    timeout, may_start = asyncio.timeout(None), True

    def start_timeout() -> None:
        nonlocal may_start
        if may_start:
            may_start = False
            timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)

    try:
        async with timeout:
            yield start_timeout
    except TimeoutError:
        if not timeout.expired():
            raise
    finally:
        may_start = False


async def run_with_background_tasks(
    main: Coroutine[Any, Any, None], *background: Coroutine[Any, Any, None]
) -> None:
    """Run a service. The first error of any task cancels the others, and is raised with its exit code."""
    try:
        async with asyncio.TaskGroup() as tasks:
            for coroutine in background:
                tasks.create_task(coroutine)
            await main
    except ExceptionGroup as group:
        error = group.exceptions[0]
    else:
        return
    raise error


@contextlib.contextmanager
def open_task_scope() -> Iterator[Spawn]:
    """Yield a `Spawn` whose tasks are cancelled when the block ends, and whose errors are raised then."""
    tasks: list[asyncio.Task[None]] = []
    try:
        yield lambda coroutine: tasks.append(asyncio.create_task(coroutine))
    finally:
        finished_tasks = [task for task in tasks if not task.cancel() and not task.cancelled()]
    for task in finished_tasks:
        task.result()
