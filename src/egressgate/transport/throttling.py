"""Obeys HTTP 413, 429 and `Retry-After`. A proxy or a busy server sends them, so they carry no signature."""

import asyncio
import email.utils
import random
from collections.abc import Mapping
from dataclasses import dataclass

from egressgate.errors import UnavailableError
from egressgate.transport.error_body import RETRY_AFTER_MS_HEADER
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.timing import (
    MAX_PAUSE_SECONDS,
    MAX_RETRY_AFTER_SECONDS,
    MIN_BACKOFF_SECONDS,
    MIN_PAUSE_SECONDS,
)

# Clients that were refused together return over this fraction of the pause.
JITTER_FRACTION = 0.25


class ThrottledError(UnavailableError):
    """The server, or a proxy before it, is reachable and declines requests for now."""


class ServerBusyError(ThrottledError):
    """The server's queue is full, and has room for this request after `retry_after_seconds`."""

    def __init__(self, retry_after_seconds: float) -> None:
        super().__init__("the server is busy")
        self.retry_after_seconds = retry_after_seconds


class RequestTooLargeError(ThrottledError):
    """The server, or a proxy before it, declines a body of this size. It may accept a smaller one."""


@dataclass(frozen=True, slots=True)
class _Pause:
    min_size_bytes: int  # A smaller body is sent regardless.
    duration_seconds: float
    end_time: float
    reason: str


class Throttle:
    """Remembers each server's refusals, and fails a request without sending it while one of them applies."""

    def __init__(self, random_source: random.Random) -> None:
        self._random = random_source
        self._pauses: dict[tuple[str, type[ThrottledError]], _Pause] = {}  # By base URL and kind of refusal.

    async def send_request(
        self, http: HttpClient, base_url: str, request: Request, timeout_seconds: float
    ) -> Response:
        loop, size_bytes = asyncio.get_running_loop(), len(request.body)
        previous_pauses = {}
        for error_type in (ThrottledError, RequestTooLargeError):
            pause = self._pauses.get((base_url, error_type))
            if pause is not None and size_bytes >= pause.min_size_bytes:
                if loop.time() < pause.end_time:
                    raise error_type(pause.reason)
                previous_pauses[error_type] = pause

        response = await http.send_request(base_url, request, timeout_seconds)
        # Only our own servers send this header. They give each client its own time, which needs no jitter.
        busy_milliseconds = response.headers.get(RETRY_AFTER_MS_HEADER, "")
        if response.status in (429, 503) and busy_milliseconds.isdecimal():
            raise ServerBusyError(max(float(busy_milliseconds) / 1000, MIN_BACKOFF_SECONDS))
        retry_after_seconds = parse_retry_after(response.headers)
        if response.status == 413:
            error_type, min_size_bytes = RequestTooLargeError, size_bytes
            reason = f"a request body of {size_bytes} bytes was refused as too large (HTTP 413)"
        elif response.status == 429 or (response.status == 503 and retry_after_seconds):
            error_type, min_size_bytes = ThrottledError, 0
            reason = f"requests are rate-limited (HTTP {response.status})"
        else:
            for error_type in previous_pauses:
                self._pauses.pop((base_url, error_type), None)
            return response

        pause = previous_pauses.get(error_type)
        duration_seconds = min(2 * pause.duration_seconds, MAX_PAUSE_SECONDS) if pause else MIN_PAUSE_SECONDS
        delay_seconds = (retry_after_seconds or duration_seconds) * self._random.uniform(
            1, 1 + JITTER_FRACTION
        )
        pause = _Pause(min_size_bytes, duration_seconds, loop.time() + delay_seconds, reason)
        self._pauses[base_url, error_type] = pause
        raise error_type(reason)


def parse_retry_after(headers: Mapping[str, str]) -> float:
    """Return the delay in `Retry-After` (RFC 9110, 10.2.3), or 0 if there is no valid one.

    A date is compared with the reply's own `Date`, so that a difference between the clocks does not matter.
    """
    if (value := headers.get("retry-after")) is None:
        return 0.0
    if value.isdecimal():
        return min(float(value), MAX_RETRY_AFTER_SECONDS)
    try:
        retry_date, reply_date = (
            email.utils.parsedate_to_datetime(text).replace(tzinfo=None)  # Each form of HTTP-date is in UTC.
            for text in (value, headers.get("date", ""))
        )
    except (ValueError, OverflowError):
        return 0.0
    return min(max((retry_date - reply_date).total_seconds(), 0.0), MAX_RETRY_AFTER_SECONDS)
