"""Peer frames and HTTP between simulated hosts, with loss, duplication, reordering and one-way partitions."""

import asyncio
import contextvars
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import msgspec

from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.node.environment import Service
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import (
    BulkHandler,
    LinkState,
    PeerIdentity,
    PeerReceiver,
    Request,
    RequestProgress,
    Response,
)
from egressgate.transport.timing import MIN_BYTES_PER_SECOND, MIN_OVERDUE_SECONDS, PEER_TIMEOUT_SECONDS
from tests.simulation.runtime.loop import Process, get_loop_seconds

TLS_RECORD_SIZE_BYTES = 16 * 2**10
PACKET_SIZE_BYTES = 1400
PROBE_TIMEOUT_SECONDS = 1.3  # A keepalive probe shows a loss after this much silence.


@dataclass
class LinkFaults:
    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    reordering_probability: float = 0.0
    max_reordering_seconds: float = 0.5
    max_latency_seconds: float = 0.001
    base_latency_seconds: float = 0.0  # Added to each packet's random latency.
    bytes_per_second: float = math.inf


class Network:
    """Hosts are named. A host's HTTP service has the base URL `https://<name>`."""

    def __init__(self, generator: random.Random) -> None:
        self._random = generator
        self.faults = LinkFaults()
        self.blocked_links: set[tuple[str, str]] = set()  # (source, destination)
        self.refused_links: set[tuple[str, str]] = set()  # HTTP connections fail at once.
        self.slow_links: dict[tuple[str, str], float] = {}  # Bytes a second, shared by all HTTP uploads.
        self.forget_times: dict[tuple[str, str], float] = {}  # Older HTTP connections are silently dead.
        # The next HTTP connects that get no answer, as when a fault depends on the source port.
        self.lost_connect_counts: Counter[tuple[str, str]] = Counter()
        self.services: dict[str, tuple[Process, Service]] = {}
        # By host: the subject of its certificate, if that is not its own name with serial 0.
        self.server_identities: dict[str, PeerIdentity] = {}
        self.peer_endpoints: dict[str, FakePeerNetwork] = {}
        # Called with (source, destination, request) when a request leaves, whether or not it arrives,
        self.request_observers: list[Callable[[str, str, Request], None]] = []
        # and with the response too when the destination produces one. Their errors end the simulation.
        self.response_observers: list[Callable[[str, str, Request, Response], None]] = []
        self.bulk_arrival_times: dict[tuple[str, str], float] = {}  # Of each link's last bulk call or reply.
        self.frame_count = 0
        self.pending_request_count = 0  # HTTP requests that are in flight or being handled.
        self.context = contextvars.Context()  # Packets in flight belong to no process.
        self._last_arrival_seconds: dict[tuple[str, str], float] = {}

    def block_links(
        self, sources: Iterable[str], destinations: Iterable[str], *, one_way: bool = False
    ) -> None:
        destinations = list(destinations)
        for source in sources:
            for destination in destinations:
                self.blocked_links.add((source, destination))
                if not one_way:
                    self.blocked_links.add((destination, source))

    def list_neighbours(self, name: str) -> set[str]:
        """Return the hosts and clients that have sent `name` a packet."""
        return {source for source, destination in self._last_arrival_seconds if destination == name}

    def read_link_state(self, source: str, destination: str) -> LinkState:
        """Only the growth of `received_bytes` is modelled, while a frame crosses a bandwidth limit."""
        faults = self.faults
        busy_time = min(get_loop_seconds(), self._last_arrival_seconds.get((source, destination), 0.0))
        received_bytes = int(busy_time * faults.bytes_per_second) if faults.bytes_per_second < math.inf else 0
        bulk_time = self.bulk_arrival_times.get((source, destination), -math.inf)
        round_trip_seconds, silence_seconds = 2 * faults.base_latency_seconds, get_loop_seconds() - bulk_time
        return LinkState(
            received_bytes, round_trip_seconds, silence_seconds, silence_seconds, round_trip_seconds
        )

    def heal_links(self) -> None:
        for links in (self.blocked_links, self.refused_links, self.slow_links, self.lost_connect_counts):
            links.clear()
        self.faults = LinkFaults()

    def draw_arrival_times(self, source: str, destination: str, size_bytes: int = 0) -> list[float]:
        """Return when each copy of a packet arrives. Only a fault changes the order of packets."""
        link, faults, draw = (source, destination), self.faults, self._random.random
        if link in self.blocked_links or draw() < faults.loss_probability:
            return []
        arrival_seconds = (
            asyncio.get_running_loop().time() + (0.1 + 0.9 * draw()) * faults.max_latency_seconds
        ) + faults.base_latency_seconds
        if draw() < faults.reordering_probability:
            arrival_seconds += draw() * faults.max_reordering_seconds
        else:
            arrival_seconds = max(arrival_seconds, self._last_arrival_seconds.get(link, 0.0))
            arrival_seconds += size_bytes / faults.bytes_per_second
            self._last_arrival_seconds[link] = arrival_seconds
        if draw() < faults.duplication_probability:
            return [arrival_seconds, arrival_seconds + draw() * faults.max_reordering_seconds]
        return [arrival_seconds]


class FakePeerNetwork:
    """Implements `PeerNetwork` for one process. `member_names` are the group's hosts, by member ID."""

    def __init__(self, network: Network, process: Process, member_names: list[str]) -> None:
        self._network = network
        self._process = process
        self._member_names = member_names
        self._member_id = member_names.index(process.name)
        self._receiver: PeerReceiver | None = None
        self._bulk_handler: BulkHandler | None = None
        self._closed_member_id: int | None = None  # Set while its disconnect is reported.
        self.minimum_serials: dict[int, int] = {}
        network.peer_endpoints[process.name] = self

    def set_receiver(self, receiver: PeerReceiver) -> None:
        self._receiver = receiver

    def set_bulk_handler(self, handler: BulkHandler) -> None:
        self._bulk_handler = handler

    async def call_bulk(
        self, member_id: int, request: bytes, timeout_seconds: float, minimum_serial: int = 0
    ) -> bytes:
        own_name, name = self._process.name, self._member_names[member_id]
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._transmit_bulk(own_name, name, len(request))
                endpoint = self._network.peer_endpoints.get(name)
                if endpoint is None or not endpoint._process.is_alive or endpoint._bulk_handler is None:
                    raise UnavailableError(f"member {member_id} refused the connection")
                if (self.get_link_serial(member_id) or 0) < minimum_serial:
                    raise UnavailableError(f"member {member_id} has a serial below {minimum_serial}")
                task = endpoint._process.create_task(endpoint._serve_bulk(self._member_id, request))
                await asyncio.wait([task])
                if task.cancelled() or not endpoint._process.is_alive or (reply := task.result()) is None:
                    raise UnavailableError(f"a call to member {member_id} failed")
            await self._transmit_bulk(name, own_name, len(reply))  # Its bytes restart the timeout.
            return reply
        except TimeoutError as error:
            raise UnavailableError(f"member {member_id} did not reply") from error

    async def _serve_bulk(self, sender_id: int, request: bytes) -> bytes | None:
        try:
            return await self._bulk_handler(sender_id, request)
        except (EgressGateError, OSError):
            return None

    async def _transmit_bulk(self, source: str, destination: str, size_bytes: int) -> None:
        """TCP retransmits until the kernel closes the connection. No frame queues behind these bytes."""
        network = self._network
        async with asyncio.timeout(PEER_TIMEOUT_SECONDS):
            while not (arrival_times := network.draw_arrival_times(source, destination)):  # noqa: ASYNC110
                await asyncio.sleep(MIN_OVERDUE_SECONDS)
        await asyncio.sleep(
            arrival_times[0] - get_loop_seconds() + size_bytes / network.faults.bytes_per_second
        )
        network.bulk_arrival_times[source, destination] = get_loop_seconds()

    def repair_link(self, member_id: int) -> bool:
        return False

    def read_link_state(self, member_id: int) -> LinkState:
        return self._network.read_link_state(self._member_names[member_id], self._process.name)

    def get_link_serial(self, member_id: int) -> int | None:
        if member_id == self._closed_member_id:
            return None
        identity = self._network.server_identities.get(self._member_names[member_id])
        return identity.serial if identity else 0

    def set_minimum_serial(self, member_id: int, serial: int) -> None:
        self.minimum_serials[member_id] = serial

    def send_frame(self, member_id: int, frame: bytes) -> None:
        if self._process.is_alive:
            self._network.frame_count += 1
            self._transmit(self._member_names[member_id], frame)

    def close_connections(self) -> None:
        """Tell the peers, as the kernel does when a process exits. A power loss tells nobody."""
        for name in self._member_names:
            if name != self._process.name:
                self._transmit(name, None)

    def _transmit(self, destination: str, frame: bytes | None) -> None:
        loop = asyncio.get_running_loop()
        for arrival_seconds in self._network.draw_arrival_times(
            self._process.name, destination, len(frame or b"")
        ):
            loop.call_at(arrival_seconds, self._deliver, destination, frame, context=self._network.context)
            # A real link reports each TLS record of an incomplete frame. This one, at most ten a second.
            rate = self._network.faults.bytes_per_second
            step_seconds = max(0.1, TLS_RECORD_SIZE_BYTES / rate)
            for step in range(1, int(len(frame or b"") / rate / step_seconds)):
                report_seconds = arrival_seconds - step * step_seconds
                loop.call_at(
                    report_seconds, self._report_progress, destination, context=self._network.context
                )

    def _report_progress(self, destination: str) -> None:
        if (endpoint := self._network.peer_endpoints.get(destination)) is not None:
            context = endpoint._process.context
            asyncio.get_running_loop().call_soon(endpoint._receive_part, self._member_id, context=context)

    def _receive_part(self, sender_id: int) -> None:
        if self._receiver is not None and self._process.is_alive:
            self._receiver.handle_partial_frame(sender_id)

    def _deliver(self, destination: str, frame: bytes | None) -> None:
        """Hand the frame to whichever process runs on the destination by now, even a later one."""
        endpoint = self._network.peer_endpoints.get(destination)
        if endpoint is not None:
            context = endpoint._process.context
            asyncio.get_running_loop().call_soon(endpoint._receive, self._member_id, frame, context=context)

    def _receive(self, sender_id: int, frame: bytes | None) -> None:
        if self._receiver is None or not self._process.is_alive:
            return
        if frame is None:
            self._closed_member_id = sender_id
            self._receiver.handle_disconnect(sender_id)
            self._closed_member_id = None
        else:
            self._receiver.receive_frame(sender_id, frame)


class _FakeConnection:
    """What the kernel shows of the connection that carries one request."""

    def __init__(self, network: Network, link: tuple[str, str], connect_time: float) -> None:
        self.connect_time = connect_time
        self._network = network
        self._link = link
        self._progress = RequestProgress(None)

    def is_blocked(self) -> bool:
        return not self._network.blocked_links.isdisjoint((self._link, self._link[::-1]))

    def is_forgotten(self) -> bool:
        return self.connect_time < self._network.forget_times.get(self._link, 0)

    def set_progress(self, progress: RequestProgress, timeout_seconds: float) -> None:
        self._progress = progress._replace(loss_time=get_loop_seconds() + timeout_seconds)

    def read_progress(self) -> RequestProgress:
        is_probed = self._progress.is_acknowledged or self._progress.is_in_handshake
        if is_probed and not (self.is_blocked() or self.is_forgotten()):
            self.set_progress(self._progress, PROBE_TIMEOUT_SECONDS)
        return self._progress

    async def wait_for_packet(self, delay_seconds: float) -> None:
        """Wait for a packet that TCP retransmits until the link works. A one-way block loses only replies."""
        await asyncio.sleep(delay_seconds)
        timeout_seconds = 1.0
        while self._link in self._network.blocked_links or self.is_forgotten():
            await asyncio.sleep(timeout_seconds)
            timeout_seconds *= 2

    async def run_handshake(self) -> None:
        """The kernel of a paused process accepts the connection, but TLS needs the process."""
        network, round_trip_seconds = self._network, self._network.faults.max_latency_seconds
        self.set_progress(RequestProgress(None), MIN_OVERDUE_SECONDS)
        if network.lost_connect_counts[self._link]:
            network.lost_connect_counts[self._link] -= 1
            await asyncio.Future()
        await self.wait_for_packet(round_trip_seconds)
        self.connect_time = get_loop_seconds()
        self.set_progress(RequestProgress(None, is_in_handshake=True), PROBE_TIMEOUT_SECONDS)
        server, _ = network.services.get(self._link[1], (None, None))
        while server and server.is_alive and server.is_paused:
            await self.wait_for_packet(0.05)
        await self.wait_for_packet(round_trip_seconds)


class FakeHttpClient:
    """Implements `HttpClient`. The server sees `identity` as the subject of a client certificate."""

    def __init__(self, network: Network, process: Process, identity: PeerIdentity | None = None) -> None:
        self._network = network
        self._process = process
        self._identity = identity
        self._connect_times: dict[str, float] = {}  # Of the newest connection to each host.
        self._upload_counts: Counter[str] = Counter()  # By host.

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        if not self._process.is_alive:
            raise asyncio.CancelledError
        loop, network = asyncio.get_running_loop(), self._network
        destination = base_url.removeprefix("https://").rstrip("/")
        if request.check_server is not None:
            request.check_server(
                network.server_identities.get(destination, PeerIdentity("gate", destination))
            )
        request = msgspec.structs.replace(request, peer=self._identity, check_server=None)
        for observe in network.request_observers:
            loop.call_soon(observe, self._process.name, destination, request, context=network.context)
        try:
            async with asyncio.timeout(timeout_seconds):
                response = await self._run_exchange(destination, request)
        except TimeoutError as error:
            raise UnavailableError(f"{base_url} did not reply in {timeout_seconds} seconds") from error
        if response is None:
            raise UnavailableError(f"the connection to {base_url} failed")
        return response

    async def _run_exchange(self, destination: str, request: Request) -> Response | None:
        loop, network, link = asyncio.get_running_loop(), self._network, (self._process.name, destination)
        if request.needs_new_connection:
            self._connect_times.pop(destination, None)
        connection = _FakeConnection(network, link, self._connect_times.get(destination, math.inf))
        if request.monitor is not None:
            request.monitor.read_progress = connection.read_progress
        if link in network.refused_links:
            return await asyncio.sleep(network.faults.max_latency_seconds)
        if destination not in self._connect_times:
            await connection.run_handshake()
            self._connect_times[destination] = connection.connect_time
        progress = RequestProgress(send_time := loop.time(), is_acknowledged=False)
        connection.set_progress(progress, MIN_OVERDUE_SECONDS)
        if connection.is_forgotten():
            await asyncio.Future()
        if link in network.slow_links:
            self._upload_counts[destination] += 1
            try:
                for sent_bytes in range(
                    PACKET_SIZE_BYTES, len(request.body) + PACKET_SIZE_BYTES, PACKET_SIZE_BYTES
                ):
                    rate = network.slow_links.get(link, math.inf) / self._upload_counts[destination]
                    await asyncio.sleep(packet_seconds := PACKET_SIZE_BYTES / rate)
                    seconds = min(loop.time() - send_time, sent_bytes / MIN_BYTES_PER_SECOND)
                    progress = RequestProgress(send_time, seconds, is_acknowledged=False)
                    connection.set_progress(progress, max(MIN_OVERDUE_SECONDS, 2.5 * packet_seconds))
            finally:
                self._upload_counts[destination] -= 1
        if not connection.is_blocked():
            connection.set_progress(progress._replace(is_acknowledged=True), PROBE_TIMEOUT_SECONDS)
        reply: asyncio.Future[Response | None] = loop.create_future()
        for arrival_seconds in network.draw_arrival_times(*link):
            network.pending_request_count += 1
            loop.call_at(arrival_seconds, self._accept, destination, request, reply, context=network.context)
        response = await reply
        if connection.is_forgotten():
            await asyncio.Future()
        return response

    def _accept(self, destination: str, request: Request, reply: asyncio.Future[Response | None]) -> None:
        process, service = self._network.services.get(destination, (None, None))
        if process is None or service is None or not process.is_alive:
            self._send_reply(destination, reply, None)
            return

        def finish_request(task: asyncio.Task[Response]) -> None:
            # An unexpected exception propagates from here, and ends the simulation.
            is_aborted = task.cancelled() or not process.is_alive
            self._send_reply(destination, reply, None if is_aborted else task.result())

        task = process.create_task(self._serve(process, service, request))
        task.add_done_callback(finish_request, context=self._network.context)

    async def _serve(self, process: Process, service: Service, request: Request) -> Response:
        try:
            if len(request.body) > service.get_max_request_bytes(msgspec.structs.replace(request, body=b"")):
                raise InputError(f"the request body of {len(request.body)} bytes is too large")
            response = await service.handle_request(request)
        except EgressGateError as error:
            response = encode_error(error)
        for observe in self._network.response_observers if process.is_alive else ():
            arguments = (self._process.name, process.name, request, response)
            asyncio.get_running_loop().call_soon(observe, *arguments, context=self._network.context)
        return response

    def _send_reply(
        self, source: str, reply: asyncio.Future[Response | None], response: Response | None
    ) -> None:
        def deliver_reply() -> None:
            if not reply.done():
                reply.set_result(response)

        self._network.pending_request_count -= 1
        for arrival_seconds in self._network.draw_arrival_times(source, self._process.name):
            asyncio.get_running_loop().call_at(arrival_seconds, deliver_reply, context=self._network.context)
