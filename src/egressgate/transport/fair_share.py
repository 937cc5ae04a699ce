"""Limits the fraction of a server's time that one client can take."""

import asyncio
import collections
import contextlib
import types
from collections.abc import Awaitable, Callable, Generator, Hashable, Iterator
from typing import Any, TypeVar

from egressgate.transport.error_body import OverloadedError

# A client earns one second of credit per second. Both prices are several times the server's real cost.
REQUEST_COST_SECONDS = 0.002
BYTES_PER_SECOND = 16 << 20
# Chunks cost less, because they are neither decoded nor replayed, and worker threads hash them.
CHUNK_BYTES_PER_SECOND = 128 << 20
MAX_CREDIT_SECONDS = 0.5
MAX_DELAY_SECONDS = 1.0
# The refusal of a body up to this size is delayed too, so that a connection cannot repeat it at once.
SMALL_BODY_BYTES = 65536
# Some requests cost more than their size shows, so measured CPU time is charged too, at this multiple.
CPU_COST_FACTOR = 4
# CPU time and replies are charged only afterwards, so this bounds the work that a client gets on credit.
MAX_CONCURRENT_REQUESTS = 8
# A request that waits is one of the server's active requests, so a client's further ones are refused at once.
MAX_UNPAID_REQUESTS = 64

_EXCEEDED_DETAIL = "the client has exceeded its share of the server"

Result = TypeVar("Result")


class FairShare:
    """A token bucket for each client. A client without debt never waits, whatever its request's size.

    Callers bound the set of clients, by naming only those that they have authorised.
    """

    def __init__(
        self, get_cpu_seconds: Callable[[], float] = lambda: 0.0, bytes_per_second: int = BYTES_PER_SECOND
    ) -> None:
        self._bytes_per_second = bytes_per_second
        self._get_cpu_seconds = get_cpu_seconds
        self._unpaid_counts: collections.Counter[Hashable] = collections.Counter()
        self._semaphores: dict[Hashable, asyncio.Semaphore] = collections.defaultdict(
            lambda: asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        )
        self._repayment_times: dict[Hashable, float] = {}  # The loop time at which each debt reaches zero.

    def get_debt_seconds(self, client: Hashable) -> float:
        return max(0.0, self._repayment_times.get(client, 0.0) - asyncio.get_running_loop().time())

    def charge_client(self, client: Hashable, size_bytes: int, request_count: int = 0) -> None:
        self._add_debt(client, request_count * REQUEST_COST_SECONDS + size_bytes / self._bytes_per_second)

    def refuse_debtor(self, client: Hashable) -> None:
        """For a caller that cannot wait."""
        if debt_seconds := self.get_debt_seconds(client):
            raise OverloadedError(_EXCEEDED_DETAIL, debt_seconds)

    @contextlib.contextmanager
    def charge_cpu_time(self, client: Hashable) -> Iterator[None]:
        """Charge a block that has no `await`."""
        start_seconds = self._get_cpu_seconds()
        try:
            yield
        finally:
            self._add_debt(client, CPU_COST_FACTOR * (self._get_cpu_seconds() - start_seconds))

    async def run_in_turn(
        self, client: Hashable, size_bytes: int, handler: Callable[[], Awaitable[Result]]
    ) -> Result:
        """Like `wait_for_turn`, and then run `handler` and charge its CPU time, even if it raises."""
        semaphore = self._semaphores[client]
        try:
            with self._count_unpaid_request(client):
                await asyncio.wait_for(semaphore.acquire(), MAX_DELAY_SECONDS if semaphore.locked() else None)
        except TimeoutError:
            raise OverloadedError(_EXCEEDED_DETAIL, MAX_DELAY_SECONDS) from None
        try:
            await self.wait_for_turn(client, size_bytes)
            return await self._charge_steps(client, handler().__await__())
        finally:
            semaphore.release()

    async def wait_for_turn(self, client: Hashable, size_bytes: int = 0) -> None:
        """Charge one request, and wait out the client's earlier debt. Refuse if that exceeds the maximum."""
        debt_seconds = self.get_debt_seconds(client)
        if debt_seconds > MAX_DELAY_SECONDS:
            if size_bytes <= SMALL_BODY_BYTES:
                with self._count_unpaid_request(client):
                    await asyncio.sleep(MAX_DELAY_SECONDS)
            raise OverloadedError(_EXCEEDED_DETAIL, self.get_debt_seconds(client))
        self.charge_client(client, size_bytes, request_count=1)
        if debt_seconds > 0:
            await asyncio.sleep(debt_seconds)

    @contextlib.contextmanager
    def _count_unpaid_request(self, client: Hashable) -> Iterator[None]:
        if self._unpaid_counts[client] >= MAX_UNPAID_REQUESTS:
            raise OverloadedError(_EXCEEDED_DETAIL, MAX_DELAY_SECONDS)
        self._unpaid_counts[client] += 1
        try:
            yield
        finally:
            self._unpaid_counts[client] -= 1

    def _add_debt(self, client: Hashable, cost_seconds: float) -> None:
        earliest_time = asyncio.get_running_loop().time() - MAX_CREDIT_SECONDS
        start_time = max(self._repayment_times.get(client, earliest_time), earliest_time)
        self._repayment_times[client] = start_time + cost_seconds

    @types.coroutine
    def _charge_steps(
        self, client: Hashable, steps: Generator[Any, None, Result]
    ) -> Generator[Any, None, Result]:
        """Like `yield from steps`. Other tasks run between two steps, so each is measured by itself."""
        error: BaseException | None = None
        with contextlib.closing(steps):
            while True:
                with self.charge_cpu_time(client):
                    try:
                        future = steps.send(None) if error is None else steps.throw(error)
                    except StopIteration as stop:
                        result: Result = stop.value
                        return result
                    finally:
                        error = None
                try:
                    yield future
                except (Exception, asyncio.CancelledError) as thrown:
                    error = thrown
