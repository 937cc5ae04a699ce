"""Calls through a proxy that is short of CPU time, and so serves tunnels and requests in one queue."""

import asyncio
import math
import random

import pytest
import uvloop

from egressgate.errors import UnavailableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import Request, RequestMonitor, RequestProgress
from egressgate.transport.proxy_queue import ProxyQueue
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS, MAX_PROXY_QUEUE_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS


class StarvedProxy:
    """It also spends its time on the tunnels of attempts that were cancelled."""

    def __init__(self, tunnel_seconds: float) -> None:
        self.tunnel_count = 0
        self._tunnel_seconds = tunnel_seconds
        self._idle_time = 0.0
        self._queues = {via: ProxyQueue() for via in (None, 1, 2)}  # Each replica has its own client.

    async def send_request(self, attempt: Attempt[str]) -> None:
        start_time, queue = get_loop_seconds(), self._queues[attempt.via]
        attempt.monitor.read_progress = lambda: RequestProgress(None)
        attempt.monitor.get_proxy_deadline = lambda: queue.end_time
        self.tunnel_count += 1
        await self._use_cpu(self._tunnel_seconds)
        queue.record_tunnel(start_time, get_loop_seconds())
        for _ in range(2):  # The TLS handshake, and the request.
            await self._use_cpu(self._tunnel_seconds / 10)
        queue.record_reply(start_time, get_loop_seconds())

    async def _use_cpu(self, seconds: float) -> None:
        self._idle_time = max(self._idle_time, get_loop_seconds()) + seconds
        await asyncio.sleep(self._idle_time - get_loop_seconds())


@pytest.mark.parametrize("tunnel_seconds", [0.3, 0.6, 1, 2])
def test_witness_quorum_answers_through_a_starved_proxy(tunnel_seconds: float) -> None:
    proxy, candidates = (
        StarvedProxy(tunnel_seconds),
        [Candidate(url, via) for via in (None, 1, 2) for url in "abcd"],
    )
    call = run_call(
        CallHistory(random.Random(0)),
        candidates,
        proxy.send_request,
        CALL_TIMEOUT_SECONDS,
        needed_count=3,
        fan_out="all",
        max_timeout_seconds=MAX_CALL_SECONDS,
    )
    assert len(run_simulation(call).replies) >= 3
    assert proxy.tunnel_count <= len(candidates)


def test_tunnel_that_waited_for_an_outage_postpones_hedges_little() -> None:
    queue = ProxyQueue()
    queue.record_tunnel(start_time=0, now=50)
    assert queue.end_time == 50 + MAX_PROXY_QUEUE_SECONDS
    queue.record_tunnel(start_time=51, now=51.25)
    queue.record_tunnel(start_time=1, now=52)
    assert queue.end_time == 51.75


@pytest.mark.parametrize("reply_time", [4, 9], ids=["during the pause", "after it"])
def test_tunnel_to_a_paused_server_postpones_no_hedge_once_another_server_replies(reply_time: float) -> None:
    queue = ProxyQueue()
    events = [(8, queue.record_tunnel, 0), (reply_time, queue.record_reply, reply_time - 0.01)]
    for now, record_event, start_time in sorted(events):
        record_event(start_time, now)
    assert queue.end_time < reply_time + 0.1


def test_client_reports_the_proxy_deadline_after_a_tunnel_has_opened() -> None:
    async def open_tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        deadlines.append(monitor.get_proxy_deadline())
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await reader.read(1)  # Of the TLS handshake.
        deadlines.append(monitor.get_proxy_deadline())
        writer.close()

    async def send_request() -> None:
        async with await asyncio.start_server(open_tunnel, "127.0.0.1") as proxy:
            config = OutboundConfig(proxy_url=f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
            request = Request("GET", "/", monitor=monitor)
            async with create_outbound_client(config) as client:
                with pytest.raises(UnavailableError):
                    await client.send_request("https://witness.example", request, WAIT_TIMEOUT_SECONDS)

    monitor, deadlines = RequestMonitor(), list[float]()
    uvloop.run(send_request())
    assert deadlines[0] == -math.inf < deadlines[1]
