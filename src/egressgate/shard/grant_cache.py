"""A worker's grants. They only spare calls, because the state process judges every write again."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from egressgate.errors import EgressGateError
from egressgate.shard import worker_calls as calls

MAX_GRANT_COUNT = 1024
MAX_ATTEMPT_COUNT = 3  # A write is repeated after its grant has ended.
GRANT_ENDED_DETAIL = "the payload file was replaced during each attempt to write it"

Decision = TypeVar("Decision", calls.UploadDecision, calls.ForwardDecision)


class GrantCache(Generic[Decision]):
    def __init__(self) -> None:
        self._calls: dict[Hashable, asyncio.Future[Decision]] = {}  # The oldest first.

    async def fetch_decision(self, name: Hashable, ask_state: Callable[[], Awaitable[Decision]]) -> Decision:
        """Concurrent requests share one grant. Any other decision answers only the request that asked."""
        if (earlier_call := self._calls.get(name)) is not None:
            with contextlib.suppress(EgressGateError):
                if (decision := await asyncio.shield(earlier_call)).grant is not None:
                    return decision
        self._calls.pop(name, None)
        call = self._calls[name] = asyncio.ensure_future(ask_state())
        if len(self._calls) > MAX_GRANT_COUNT:
            del self._calls[next(iter(self._calls))]
        return await asyncio.shield(call)

    def discard_grant(self, name: Hashable) -> None:
        self._calls.pop(name, None)
