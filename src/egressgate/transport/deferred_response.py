"""The server's side of `heartbeats`: when a queued request gets one, and when it gets none on purpose."""

import asyncio
from collections.abc import Callable

from egressgate.transport import heartbeats
from egressgate.transport.http_message import encode_head
from egressgate.transport.interfaces import Response
from egressgate.transport.reply_writer import ReplyWriter
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, MAX_CONFIRMATION_SECONDS

# Heartbeats are as frequent as this total rate allows, so their cost does not grow with the queue.
HEARTBEATS_PER_SECOND = 500
MIN_INTERVAL_SECONDS = 0.1
MAX_INTERVAL_SECONDS = 6.0
# While requests wait, the heartbeats of this many are paused in each interval.
PROBE_COUNT = 2
PROBE_INTERVAL_SECONDS = 0.5
PAUSE_SECONDS = 1.5  # Covers a client's hedge to an idle replica, with its handshake.
PROBE_GROWTH_FACTOR = 8
# A heartbeat's timeout includes this multiple of the recent lateness of heartbeats. A starved server would
# otherwise miss its timeouts, and each client would add a copy and a handshake (journal/starved-shard.md).
LATENESS_FACTOR = 4

_HEADS = {  # By whether the body is chunked.
    is_chunked: encode_head("HTTP/1.1 202 Accepted", heartbeats.DEFERRED_HEADERS | framing)
    for is_chunked, framing in ((True, {"transfer-encoding": "chunked"}), (False, {"connection": "close"}))
}


def compute_heartbeat_interval(request_count: int) -> float:
    return min(MIN_INTERVAL_SECONDS + request_count / HEARTBEATS_PER_SECOND, MAX_INTERVAL_SECONDS)


class QueuedResponses:
    """The deferred responses whose requests are queued. It moves their clients to replicas that are faster.

    Neither side knows whether the other replicas are as busy. So the server pauses the heartbeats of its
    newest requests, and their clients hedge. A client that disconnects during the pause was served elsewhere,
    and causes further pauses. If every replica is busy, only the few probes are sent twice.
    """

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._responses: dict[HeartbeatTimer, None] = {}  # Oldest first. Each is paused only once.
        self._timer: asyncio.TimerHandle | None = None
        self._lateness_seconds = 0.0  # The largest recent one.
        self._lateness_expiry_time = 0.0

    def add_response(self, response: "HeartbeatTimer") -> None:
        self._responses[response] = None
        self._timer = self._timer or self.loop.call_later(PROBE_INTERVAL_SECONDS, self._start_probes)

    def remove_response(self, response: "HeartbeatTimer") -> None:
        self._responses.pop(response, None)

    def get_interval_seconds(self) -> float:
        return compute_heartbeat_interval(len(self._responses))

    def update_margin(self, lateness_seconds: float) -> float:
        """Record the lateness of one heartbeat, and return the seconds to add to its timeout."""
        if lateness_seconds > self._lateness_seconds or self.loop.time() > self._lateness_expiry_time:
            self._lateness_seconds = lateness_seconds
            self._lateness_expiry_time = self.loop.time() + LIVE_SERVER_OVERDUE_SECONDS
        return min(LATENESS_FACTOR * self._lateness_seconds, MAX_CONFIRMATION_SECONDS)

    def pause_responses(self, count: int) -> None:
        for _ in range(min(count, len(self._responses))):
            self._responses.popitem()[0].pause_heartbeats()

    def _start_probes(self) -> None:
        self.pause_responses(PROBE_COUNT)
        self._timer = (
            self.loop.call_later(PROBE_INTERVAL_SECONDS, self._start_probes) if self._responses else None
        )


class HeartbeatTimer:
    """The heartbeats of a queued request. They continue while its handler runs, which a burst delays too."""

    def __init__(self, queued: QueuedResponses, send_heartbeat: Callable[[float], None]) -> None:
        self._queued = queued
        self._send_heartbeat = send_heartbeat
        queued.add_response(self)
        self._repeat_heartbeat(queued.loop.time())

    def pause_heartbeats(self) -> None:
        self.stop_heartbeats()
        self._send_heartbeat(MIN_INTERVAL_SECONDS)  # It replaces the timeout of the previous one.
        self._is_paused = True
        self._schedule_heartbeat(PAUSE_SECONDS)

    def stop_heartbeats(self) -> None:
        self._queued.remove_response(self)
        self._timer.cancel()

    def handle_disconnect(self) -> None:
        self.stop_heartbeats()
        if self._is_paused:
            self._queued.pause_responses(PROBE_GROWTH_FACTOR)

    def _repeat_heartbeat(self, due_time: float) -> None:
        interval_seconds, self._is_paused = self._queued.get_interval_seconds(), False
        margin_seconds = self._queued.update_margin(max(self._queued.loop.time() - due_time, 0.0))
        self._send_heartbeat(2 * interval_seconds + margin_seconds)
        self._schedule_heartbeat(interval_seconds)

    def _schedule_heartbeat(self, delay_seconds: float) -> None:
        loop = self._queued.loop
        self._timer = loop.call_later(delay_seconds, self._repeat_heartbeat, loop.time() + delay_seconds)


class DeferredResponse:
    """Its head leaves with the first heartbeat. HTTP/1.0, which nginx uses by default, has no chunks."""

    def __init__(self, writer: ReplyWriter, *, is_chunked: bool) -> None:
        self._writer = writer
        self._transport = writer.transport
        self._is_chunked = is_chunked
        self._unsent_head = _HEADS[is_chunked]

    def send_heartbeat(self, timeout_seconds: float) -> None:
        head, self._unsent_head = self._unsent_head, b""
        if not self._transport.is_closing() and (head or not self._transport.get_write_buffer_size()):
            self._transport.write(head + self._encode_chunk(heartbeats.encode_heartbeat(timeout_seconds)))

    def send_response(self, response: Response) -> None:
        prefix, suffix = heartbeats.encode_deferred_prefix(response), b""
        if self._is_chunked:
            prefix = b"%x\r\n%b" % (len(prefix) + len(response.body), prefix)
            suffix = b"\r\n" + self._encode_chunk(b"")
        self._writer.write_reply(prefix, response.body, suffix)

    def _encode_chunk(self, data: bytes) -> bytes:
        return b"%x\r\n%b\r\n" % (len(data), data) if self._is_chunked else data
