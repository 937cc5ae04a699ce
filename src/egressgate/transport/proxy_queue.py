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
        """A tunnel that a newer one has overtaken waited for its server, and not in a queue."""
        if start_time >= self._newest_start_time:
            self._newest_start_time = start_time
            # A request and its reply each pass the queue.
            self.end_time = now + min(2 * (now - start_time), MAX_PROXY_QUEUE_SECONDS)
