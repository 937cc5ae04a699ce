"""Records which servers an operation waits for, so that its timeout can name them."""

import asyncio
import contextlib
import contextvars
import dataclasses
import math
from collections.abc import AsyncIterator, Awaitable

from egressgate.errors import UnavailableError
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import MIN_OVERDUE_SECONDS, MIN_PAUSE_SECONDS

_MAX_LISTED_COUNT = 12


@dataclasses.dataclass(slots=True)
class _ServerState:
    path: str = ""  # Of the last request.
    cause: str = "no reply"
    running_count: int = 0
    wait_start_time: float = math.inf  # Of the first request since the last success.
    end_time: float = -math.inf  # Of the last request.

    def is_active(self, now: float) -> bool:
        return self.running_count > 0 or self.end_time > now - MIN_PAUSE_SECONDS


class AwaitedServers:
    def __init__(self) -> None:
        self._states: dict[str, _ServerState] = {}  # By base URL.

    async def track_request(self, base_url: str, path: str, request: Awaitable[Response]) -> Response:
        loop, state = asyncio.get_running_loop(), self._states.setdefault(base_url, _ServerState())
        is_continued = state.is_active(now := loop.time())
        state.path, state.wait_start_time = path, min(state.wait_start_time, now) if is_continued else now
        state.running_count += 1
        try:
            response = await request
        except UnavailableError as error:
            state.cause = str(error)
            raise
        finally:
            state.running_count -= 1
            state.end_time = loop.time()
        if response.status >= 500:
            state.cause = f"HTTP {response.status}"
        else:
            state.cause, state.wait_start_time = "no reply", loop.time() if state.running_count else math.inf
        return response

    def describe_servers(self) -> str:
        """Name each server whose request is overdue, or has just failed and may be repeated."""
        now = asyncio.get_running_loop().time()
        causes = [
            f"{url.rstrip('/')}{state.path}: {state.cause}"
            for url, state in sorted(self._states.items())
            if state.wait_start_time < now - MIN_OVERDUE_SECONDS and state.is_active(now)
        ]
        omitted_count = len(causes) - _MAX_LISTED_COUNT
        return "; ".join(causes[:_MAX_LISTED_COUNT]) + f"; and {omitted_count} more" * (omitted_count > 0)


# The HTTP client records each request in those of the enclosing `limit_operation` blocks.
current_trackers = contextvars.ContextVar[tuple[AwaitedServers, ...]]("current_trackers", default=())


class OperationTimeoutError(UnavailableError):
    """The timeout of `limit_operation` expired."""


@contextlib.asynccontextmanager
async def limit_operation(timeout_seconds: float | None, message: str) -> AsyncIterator[None]:
    """After `timeout_seconds`, raise `OperationTimeoutError` with `message` and the awaited servers."""
    servers = AwaitedServers()
    token = current_trackers.set((*current_trackers.get(), servers))
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError:
        description = servers.describe_servers()
        raise OperationTimeoutError(
            f"{message}. It waited for {description}" if description else message
        ) from None
    finally:
        current_trackers.reset(token)
