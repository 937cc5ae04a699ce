"""The ways in which a node's tasks wait: for a condition, for a stall, and for enough replies."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from typing import Any, Generic, TypeVar

from egressgate.errors import EgressGateError, UnavailableError

# A stall is confirmed by this many consecutive samples whose timers fire on time.
STALL_SAMPLE_COUNT = 4
STALL_SAMPLE_SECONDS = 0.02
# Event loops round timers to a millisecond. A later timer has waited for a CPU.
MAX_TIMER_LATENESS_SECONDS = 0.003
# On a machine that stays saturated, a stall is confirmed after this time regardless.
MAX_CONFIRMATION_SECONDS = 2.0
# After a quorum has replied, the others get its time again, plus this. One may hold the only proof of a fork.
STRAGGLER_TIMEOUT_SECONDS = 0.5
# While one request hangs, those that failed are sent again: an idle connection may have been dead.
RETRY_DELAY_SECONDS = 0.25
MAX_RETRY_COUNT = 3

Peer = TypeVar("Peer")
Reply = TypeVar("Reply")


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
        """Return True if `has_progress()` stays false for `timeout_seconds`, ending while a CPU is free.

        Late timers show that this machine is saturated. That delays every process on it, and whatever
        saturates it probably delays the peers too, so it extends the timeout.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds + MAX_CONFIRMATION_SECONDS
        if await self.wait_until(has_progress, timeout_seconds - STALL_SAMPLE_COUNT * STALL_SAMPLE_SECONDS):
            return False
        punctual_count = 0
        while punctual_count < STALL_SAMPLE_COUNT and loop.time() < deadline:
            due_time = loop.time() + STALL_SAMPLE_SECONDS
            if await self.wait_until(has_progress, STALL_SAMPLE_SECONDS):
                return False
            punctual_count = punctual_count + 1 if loop.time() - due_time <= MAX_TIMER_LATENESS_SECONDS else 0
        return True


Spawn = Callable[[Coroutine[Any, Any, None]], object]


class RequestSet:
    """Concurrent requests to peers. The slowest keep running after the caller has enough replies."""

    def __init__(self, spawn: Spawn, requests: Iterable[Callable[[], Awaitable[object]]]) -> None:
        self._errors: list[EgressGateError] = []
        self._failed_requests: list[Callable[[], Awaitable[object]]] = []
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

    async def wait_with_retries(self, is_enough: Callable[[], bool]) -> None:
        """Like `wait_until`, but repeat the failed requests instead of waiting only for the slow ones."""
        for _ in range(MAX_RETRY_COUNT):
            await self.wait_until(is_enough, RETRY_DELAY_SECONDS)
            if self._running_count == 0 or is_enough():
                return
            failed_requests, self._failed_requests = self._failed_requests, []
            self.add_requests(failed_requests)
        await self.wait_until(is_enough)

    def describe_errors(self) -> str:
        return "; ".join(dict.fromkeys(map(str, self._errors))) or "no reply"

    async def _run_request(self, request: Callable[[], Awaitable[object]]) -> None:
        try:
            await request()
        except EgressGateError as error:
            self._errors.append(error)
            self._failed_requests.append(request)
        finally:
            self._running_count -= 1
            self._signal.notify_waiters()


class StragglerTimeout(Generic[Peer]):
    """Ends the remaining requests of one round soon after the peers that replied form a quorum."""

    def __init__(self, has_quorum: Callable[[list[Peer]], bool]) -> None:
        self._has_quorum = has_quorum
        self._replied_peers: list[Peer] = []
        self._start_time = asyncio.get_running_loop().time()
        self._timeouts: list[asyncio.Timeout] = []

    async def await_reply(self, peer: Peer, call: Awaitable[Reply]) -> Reply:
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts.append(timeout)
                try:
                    reply = await call
                finally:
                    self._timeouts.remove(timeout)
        except TimeoutError:
            raise UnavailableError("it did not reply soon after a quorum had") from None
        self._replied_peers.append(peer)
        if self._has_quorum(self._replied_peers):
            deadline = 2 * asyncio.get_running_loop().time() - self._start_time + STRAGGLER_TIMEOUT_SECONDS
            for other in self._timeouts:
                if other.when() is None:
                    other.reschedule(deadline)
        return reply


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
