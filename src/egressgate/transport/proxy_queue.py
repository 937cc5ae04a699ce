"""Tells a proxy's queue from a silent server behind it. Pure: the caller passes the time.

A hedge through a proxy that is short of CPU time only adds a tunnel to its queue, and so delays the request
that it was meant to replace. A tunnel that opened late shows such a queue. See journal/starved-proxies.md.
"""

import math

from egressgate.transport.timing import MAX_PROXY_QUEUE_SECONDS


class ProxyQueue:
    """Until `end_time`, every request through the proxy counts as if its server had sent a heartbeat."""

    def __init__(self) -> None:
        self.end_time = -math.inf
        self._newest_start_time = -math.inf

    def record_tunnel(self, start_time: float, now: float) -> None:
        self._record_latency(start_time, now, now + MAX_PROXY_QUEUE_SECONDS)

    def record_reply(self, start_time: float, now: float) -> None:
        """A quick reply disproves a queue. A late one proves none, because its server may have been slow."""
        self._record_latency(start_time, now, self.end_time)

    def _record_latency(self, start_time: float, now: float, max_end_time: float) -> None:
        """Whatever was overtaken waited for its server, and not in a queue."""
        if start_time >= self._newest_start_time:
            self._newest_start_time = start_time
            self.end_time = min(now + 2 * (now - start_time), max_end_time)  # Each direction has a queue.
