"""Runs blocking functions beside the event loop.

`run_in_executor` chains two futures through locks and conditions, which costs a process with cold caches
about 0.25 ms a call (journal/cold-operations.md).
"""

import asyncio
import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any

from egressgate.transport.interfaces import Result


class ThreadPool:
    """Starts its threads on demand. Only the event loop's thread may call its methods."""

    def __init__(self, name: str, max_thread_count: int) -> None:
        self._name = name
        self._max_thread_count = max_thread_count
        self._threads: list[threading.Thread] = []
        self._jobs: SimpleQueue[tuple[asyncio.Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._job_count = 0  # Queued or running.
        self._is_closed = False

    async def run_job(self, function: Callable[[], Result], /) -> Result:
        """Run `function` on a thread, unless the caller is cancelled before it starts."""
        if self._is_closed:
            raise RuntimeError(f"the {self._name} thread pool is closed")
        if self._job_count >= len(self._threads) < self._max_thread_count:
            thread = threading.Thread(target=self._run_jobs, name=self._name)
            thread.start()
            self._threads.append(thread)
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._job_count += 1
        self._jobs.put((future, function))
        return await future

    def close_pool(self) -> None:
        """Wait until every job has ended."""
        self._is_closed = True
        for _ in self._threads:
            self._jobs.put(None)
        for thread in self._threads:
            thread.join()

    def _run_jobs(self) -> None:
        while (job := self._jobs.get()) is not None:
            future, function = job
            result = error = None
            try:
                if not future.cancelled():
                    result = function()
            except BaseException as raised:
                error = raised
            try:  # noqa: SIM105 - `suppress` would add three Python calls to every job
                future.get_loop().call_soon_threadsafe(self._finish_job, future, result, error)
            except RuntimeError:  # The loop has closed, so nothing awaits the result.
                pass
            # An idle thread must not keep un-noised totals alive.
            del job, future, function, result, error

    def _finish_job(self, future: asyncio.Future[Any], result: object, error: BaseException | None) -> None:
        self._job_count -= 1
        if future.cancelled():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)
