"""Tells a silent object store from a long transfer, so that its error reaches a client that still waits."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from egressgate.shard.timing import STORE_PROBE_SECONDS, STORE_SILENCE_SECONDS, STORE_TIMEOUT_SECONDS
from egressgate.storage.interfaces import SilentStoreError
from egressgate.transport.interfaces import Result


class SilenceDetector:
    """For requests of one `kind`. `send_probe` makes a small one. `description` names the store."""

    def __init__(self, description: str, kind: str, send_probe: Callable[[], Awaitable[object]]) -> None:
        self._description = description
        self._kind = kind
        self._send_probe = send_probe
        self._probe: asyncio.Task[None] | None = None
        self._silence_start_time: float | None = None  # Of the first probe since the last reply.
        self._last_reply_time, self._last_latency_seconds = -math.inf, 0.0

    async def run_request(self, send_request: Callable[[], Awaitable[Result]]) -> Result:
        loop = asyncio.get_running_loop()
        start_time, reason = loop.time(), f"has not answered within {STORE_TIMEOUT_SECONDS:g} s"
        timer: asyncio.TimerHandle

        # A closure that named itself would be a cycle, which keeps this task's reply until a collection.
        def check_silence(callback: Callable[..., None]) -> None:
            nonlocal reason, timer
            timer = loop.call_later(STORE_PROBE_SECONDS, callback, callback)
            if self._is_store_silent(loop.time()) and not timeout.expired():
                reason = f"answers no {self._kind}"
                timeout.reschedule(0)

        timer = loop.call_later(STORE_PROBE_SECONDS, check_silence, check_silence)
        try:
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS) as timeout:
                result = await send_request()
        except TimeoutError:
            raise SilentStoreError(f"{self._description} {reason}") from None
        finally:
            timer.cancel()
        self._record_reply(start_time)
        return result

    def _is_store_silent(self, now: float) -> bool:
        if now < self._last_reply_time + STORE_PROBE_SECONDS / 2:
            return False
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._run_probe())
        if self._silence_start_time is None:
            self._silence_start_time = now
        return now - self._silence_start_time >= max(STORE_SILENCE_SECONDS, 2 * self._last_latency_seconds)

    async def _run_probe(self) -> None:
        start_time = asyncio.get_running_loop().time()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
                with contextlib.suppress(Exception):  # An error ends the silence too.
                    await self._send_probe()
            self._record_reply(start_time)

    def _record_reply(self, start_time: float) -> None:
        self._silence_start_time, self._last_reply_time = None, asyncio.get_running_loop().time()
        self._last_latency_seconds = self._last_reply_time - start_time
