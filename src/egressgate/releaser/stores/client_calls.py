"""Tracks the calls of the object store client, so that none outlasts its operation or the interpreter."""

import asyncio
import atexit
import os
import weakref
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from egressgate.releaser.stores.concurrency import start_request

Result = TypeVar("Result")

_EXIT_POLL_INTERVAL_SECONDS, _MAX_EXIT_POLL_COUNT = 0.001, 5000

# A thread of the client holds the future of a call, even a cancelled one, while it needs the interpreter.
_LIVE_CALLS = weakref.WeakSet[asyncio.Future[Any]]()
_CALLER_PROCESS_IDS: set[int] = set()  # A forked child has no thread of the client.


class ClientCalls:
    """The calls of one operation, such as a release."""

    def __init__(self) -> None:
        self._calls: set[asyncio.Future[Any]] = set()
        self._is_closed = False

    async def run_call(self, start_call: Callable[[], Awaitable[Result]]) -> Result:
        """`start_call` must return the client's own future. Raises OSError after `close`."""
        call = asyncio.ensure_future(start_call())
        _LIVE_CALLS.add(call)
        _CALLER_PROCESS_IDS.add(os.getpid())
        self._calls.add(call)
        try:
            if self._is_closed:
                call.cancel()
            return await call
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise OSError("the request was cancelled") from None
        finally:
            self._calls.remove(call)
            del call  # A traceback would keep it in `_LIVE_CALLS`.

    def close(self) -> None:
        """Fail every current and later call, which frees the threads that wait for them."""
        self._is_closed = True
        if self._calls:
            start_request(self._cancel_calls())

    async def close_if_cancelled(self, thread_result: Awaitable[Result]) -> Result:
        """Await a thread that makes these calls. A cancellation alone would leave it waiting."""
        try:
            return await thread_result
        except asyncio.CancelledError:
            self.close()
            raise

    async def _cancel_calls(self) -> None:
        for call in self._calls:
            call.cancel()


@atexit.register
def _finish_live_calls() -> None:
    """A thread of the client that completes a call during finalization crashes the process."""

    async def cancel_and_wait() -> None:
        from obstore.store import MemoryStore

        for _ in range(_MAX_EXIT_POLL_COUNT):
            MemoryStore()  # Any call into the client releases the references that it dropped without the GIL.
            # Any other task, even one that is being cancelled, can still start a call.
            if not [call.cancel() for call in _LIVE_CALLS] and len(asyncio.all_tasks()) == 1:
                return
            await asyncio.sleep(_EXIT_POLL_INTERVAL_SECONDS)

    if os.getpid() in _CALLER_PROCESS_IDS:
        start_request(cancel_and_wait()).result()
