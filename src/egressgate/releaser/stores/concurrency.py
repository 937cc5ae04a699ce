"""Overlaps requests to a store: coroutines on one background event loop, and blocking calls on threads."""

import os
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING, TypeVar

from egressgate.errors import UnavailableError

if TYPE_CHECKING:
    import asyncio

Item = TypeVar("Item")
Result = TypeVar("Result")

# The page cache answers in about 10 microseconds, and a network file system or a cloud disk in 500 or more.
MIN_NETWORK_LATENCY_SECONDS = 250e-6
_MAX_CONSECUTIVE_WAIT_COUNT = 8
_THREAD_COUNT = 64
_LOOP_LOCK = threading.RLock()  # A signal handler can start a request while its thread holds this.


def check_cancellation(cancellation: threading.Event | None) -> None:
    if cancellation is not None and cancellation.is_set():
        raise UnavailableError("reading was cancelled")


def start_request(coroutine: Coroutine[object, object, Result]) -> Future[Result]:
    import asyncio  # An agent that writes to a local directory does not need it.

    with _LOOP_LOCK:
        loop = _start_event_loop(os.getpid())
    return asyncio.run_coroutine_threadsafe(coroutine, loop)


def map_requests(
    function: Callable[[Item], Result],
    items: Sequence[Item],
    is_local: bool,
    thread_count: int = _THREAD_COUNT,
) -> list[Result]:
    """Call `function` on threads. If `is_local`, stay on this thread for as long as the calls do not wait."""
    results: list[Result] = []
    wait_count = 0
    for item in items if is_local else ():
        start_seconds = time.perf_counter()
        results.append(function(item))
        has_waited = time.perf_counter() - start_seconds > MIN_NETWORK_LATENCY_SECONDS
        if (wait_count := wait_count + 1 if has_waited else 0) == _MAX_CONSECUTIVE_WAIT_COUNT:
            break
    if remaining_items := items[len(results) :]:
        with ThreadPoolExecutor(thread_count, "store") as executor:
            try:
                futures = [submit_call(executor, function, item) for item in remaining_items]
                results += (future.result() for future in futures)
            finally:
                executor.shutdown(cancel_futures=True)
    return results


def submit_call(
    executor: ThreadPoolExecutor, function: Callable[[Item], Result], item: Item
) -> Future[Result]:
    """An executor refuses work once the main thread has returned, so the call then runs on this thread."""
    with suppress(RuntimeError):
        return executor.submit(function, item)
    (future := Future[Result]()).set_result(function(item))
    return future


@cache
def _start_event_loop(process_id: int) -> "asyncio.AbstractEventLoop":
    """`process_id` is the cache key, because a forked child does not inherit the thread."""
    import uvloop

    loop = uvloop.new_event_loop()
    loop.set_default_executor(ThreadPoolExecutor(_THREAD_COUNT, "store"))
    threading.Thread(target=loop.run_forever, name="store-loop", daemon=True).start()
    return loop
