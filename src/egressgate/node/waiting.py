"""The two ways in which a node's tasks wait: for a condition, and for enough replies."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any

from egressgate.errors import EgressGateError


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


Spawn = Callable[[Coroutine[Any, Any, None]], object]


class RequestSet:
    """Concurrent requests to peers. The slowest keep running after the caller has enough replies."""

    def __init__(self, spawn: Spawn, requests: Iterable[Callable[[], Awaitable[object]]]) -> None:
        self._errors: list[EgressGateError] = []
        self._signal = ChangeSignal()
        self._spawn = spawn
        self._running_count = 0
        self.add_requests(requests)

    @property
    def has_error(self) -> bool:
        return bool(self._errors)

    def add_requests(self, requests: Iterable[Callable[[], Awaitable[object]]]) -> None:
        for request in requests:
            self._running_count += 1
            self._spawn(self._run_request(request))

    async def wait_until(self, is_enough: Callable[[], bool], timeout_seconds: float | None = None) -> None:
        """Wait until `is_enough()` holds, every request has ended, or the timeout expires."""
        await self._signal.wait_until(lambda: self._running_count == 0 or is_enough(), timeout_seconds)

    def describe_errors(self) -> str:
        return "; ".join(map(str, self._errors)) or "no reply"

    async def _run_request(self, request: Callable[[], Awaitable[object]]) -> None:
        try:
            await request()
        except EgressGateError as error:
            self._errors.append(error)
        self._running_count -= 1
        self._signal.notify_waiters()
