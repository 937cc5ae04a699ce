"""Logs refused credentials at a bounded rate, because any client can cause a refusal."""

import logging
import time
from collections.abc import Callable

MAX_LINE_COUNT = 20  # In each interval.
INTERVAL_SECONDS = 60.0

logger = logging.getLogger(__name__)


class RefusalLog:
    def __init__(self, read_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self.refusal_count = 0
        self._read_time_seconds = read_time_seconds
        self._interval_end_seconds = float("-inf")
        self._line_count = 0
        self._omitted_count = 0

    def record_refusal(self, reason: str, **fields: object) -> None:
        """`reason` and `fields` must hold nothing that the client chose, such as a path, header or body."""
        self.refusal_count += 1
        if (now := self._read_time_seconds()) >= self._interval_end_seconds:
            self._interval_end_seconds, self._line_count = now + INTERVAL_SECONDS, 0
        if self._line_count >= MAX_LINE_COUNT:
            self._omitted_count += 1
            return
        extra = {"event": "credential-refused", "omitted_count": self._omitted_count, **fields}
        logger.warning("refused a credential: %s", reason, extra=extra)
        self._line_count, self._omitted_count = self._line_count + 1, 0


# Separate, so that failed handshakes cannot use up the log's rate limit for authenticated clients.
handshake_refusals, request_refusals = RefusalLog(), RefusalLog()
