"""Shortens the calls to witnesses while an owner's request waits that must work without their quorum.

A call otherwise lasts `MAX_CALL_SECONDS` if a hung witness accepts connections, as an overloaded one does.
That is a command's whole default timeout, and one recovery makes about twenty such calls in sequence.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Collection, Iterator

from egressgate.errors import EgressGateError, UnreachableError
from egressgate.transport.calls import Answers, Attempt
from egressgate.transport.timing import MAX_CALL_SECONDS, STRAGGLER_SECONDS

_Send = Callable[[Attempt[str]], Awaitable[None]]


class WitnessTimeouts:
    def __init__(self, compute_timeout_seconds: Callable[[], float]) -> None:
        self._compute_timeout_seconds = compute_timeout_seconds
        self._scope_count = 0
        self._reschedulers: dict[asyncio.Timeout, Callable[[], None]] = {}  # By running call.
        self._silence_times: dict[str, float] = {}  # By URL: the end of the last whole call without a reply.

    @contextlib.contextmanager
    def limit_calls(self) -> Iterator[None]:
        """Give each call, also a running one, the basic timeout, or less if its witnesses were silent."""
        self._add_scope(1)
        try:
            yield
        finally:
            self._add_scope(-1)

    def _add_scope(self, count: int) -> None:
        self._scope_count += count
        for reschedule_timeout in self._reschedulers.values():
            reschedule_timeout()

    async def run_call(
        self, urls: Collection[str], send: _Send, call: Callable[[_Send], Awaitable[Answers[str, None]]]
    ) -> Answers[str, None]:
        """Return the answers of `call(send)`, or those that it has when `limit_calls` ends it."""
        loop, answers, timeout = asyncio.get_running_loop(), Answers[str, None](), asyncio.timeout(None)
        start_time, timeout_seconds = loop.time(), self._compute_timeout_seconds()

        def list_unanswered_urls() -> list[str]:
            return [url for url in urls if url not in answers.replies]

        def reschedule_timeout() -> None:
            if timeout not in self._reschedulers or timeout.expired():
                return
            deadline = None
            if self._scope_count:
                times = (self._silence_times.get(url, -math.inf) for url in list_unanswered_urls())
                is_silent = min(times, default=-math.inf) > start_time - MAX_CALL_SECONDS
                deadline = start_time + (STRAGGLER_SECONDS if is_silent else timeout_seconds)
            timeout.reschedule(deadline)

        async def record_outcome(attempt: Attempt[str]) -> None:
            try:
                await send(attempt)
            except EgressGateError as error:
                if attempt.via is None:  # The copy has no traceback, which would form a reference cycle.
                    answers.errors[attempt.target] = UnreachableError(str(error))
                raise
            answers.replies[attempt.target] = None
            self._silence_times.pop(attempt.target, None)
            reschedule_timeout()

        try:
            async with timeout:
                self._reschedulers[timeout] = reschedule_timeout
                reschedule_timeout()
                return await call(record_outcome)
        except TimeoutError:
            if not timeout.expired():
                raise
            silence = UnreachableError("no reply")
            errors = {url: answers.errors.get(url, silence) for url in list_unanswered_urls()}
            return Answers(dict(answers.replies), errors)
        finally:
            self._reschedulers.pop(timeout, None)
            if loop.time() >= start_time + timeout_seconds - STRAGGLER_SECONDS:  # A timer can be early.
                self._silence_times.update(dict.fromkeys(list_unanswered_urls(), loop.time()))
