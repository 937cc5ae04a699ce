"""A client's connections to one server: open ones, and those that are being opened."""

import asyncio
import math
from collections.abc import Collection

from egressgate.errors import UnavailableError
from egressgate.transport.http_connection import ClientConnection
from egressgate.transport.http_connector import Connector, Handshake, Route
from egressgate.transport.interfaces import RequestMonitor
from egressgate.transport.resolver import SocketAddress
from egressgate.transport.sockets import read_transfer_state
from egressgate.transport.timing import HANDSHAKE_TIMEOUT_SECONDS
from egressgate.transport.tls import is_distrusted

MAX_CONNECTIONS_PER_SERVER = 1024


class ConnectionPool:
    """An upload's connections go to different addresses of a public URL. See journal/upload-faults.md.

    Each takes the next range when it is free. So a slow machine gets few ranges, and a dead one loses one.
    """

    def __init__(self, connector: Connector, route: Route) -> None:
        self.route = route
        self.connections: set[ClientConnection] = set()
        self.spare_handshake: Handshake | None = None  # No request waits for it.
        self._connector = connector
        self._idle_connections: list[ClientConnection] = []
        self._handshakes: set[Handshake] = set()
        self._unclaimed_handshakes: set[Handshake] = set()  # Earlier spare ones. Each becomes idle too.

    def take_idle_connection(
        self, avoided_addresses: Collection[SocketAddress] = ()
    ) -> ClientConnection | None:
        for index in reversed(range(len(self._idle_connections))):
            if self._idle_connections[index].address in avoided_addresses:
                continue
            connection = self._idle_connections.pop(index)
            if is_distrusted(connection.transport):
                connection.transport.abort()
            elif not connection.transport.is_closing():
                return connection
        return None

    async def open_connection(
        self,
        deadline: float,
        monitor: RequestMonitor,
        *,
        is_repeat: bool,
        is_upload: bool = False,
        avoided_addresses: Collection[SocketAddress] = (),
    ) -> ClientConnection:
        """Open a connection, or continue the handshake of an earlier request.

        Otherwise the requests to an overloaded server would each add a handshake, and finish none.
        `avoided_addresses` are tried last.
        """
        for connection in self.connections if is_repeat else ():
            if connection.get_wait_start_time() < math.inf:
                connection.demote_address()
        spare_handshake = None if avoided_addresses else self._take_spare_handshake(is_repeat)
        handshake = spare_handshake or self._start_handshake(avoided_addresses, is_upload=is_upload)
        monitor.read_progress = handshake.read_progress
        if self.route.silence_start_time < math.inf:
            monitor.wake_caller()
        try:
            async with asyncio.timeout_at(deadline):
                return await asyncio.shield(handshake.task)
        except (asyncio.CancelledError, TimeoutError):
            self._keep_handshake(handshake)
            raise

    def prepare_connections(self, count: int) -> None:
        """Open connections for `count` requests that will follow, and replace idle ones whose probes fail."""
        self._open_spare_connections(count)
        for connection in self._idle_connections:
            if (detector := connection.detector).probe_time == math.inf:
                loop = asyncio.get_running_loop()
                detector.start_probes(now := loop.time())
                state = read_transfer_state(detector.socket)
                loss_time = detector.get_loss_time(state, math.inf, now)
                loop.call_at(loss_time, self._finish_probe, connection, now, state.received_segment_count)

    def get_wait_start_time(self) -> float:
        return min((each.get_wait_start_time() for each in self.connections), default=math.inf)

    def replace_idle_connections(self, max_open_time: float, min_silence_seconds: float) -> None:
        for connection in [each for each in self._idle_connections if each.open_time < max_open_time]:
            if read_transfer_state(connection.detector.socket).silence_seconds > min_silence_seconds:
                connection.transport.abort()
                self._remove_connection(connection)
                self._open_spare_connections(1)

    def close_idle_connections(self, address: SocketAddress | None = None) -> None:
        """Close those to `address`, or by default all."""
        for connection in [each for each in self._idle_connections if address in (None, each.address)]:
            self._idle_connections.remove(connection)
            connection.transport.abort()

    def close_connections(self) -> None:
        for handshake in filter(None, (self.spare_handshake, *self._unclaimed_handshakes)):
            handshake.task.cancel()
        self.close_idle_connections()
        for connection in list(self.connections):
            connection.transport.abort()

    def _finish_probe(self, connection: ClientConnection, probe_time: float, segment_count: int) -> None:
        if connection not in self._idle_connections or connection.detector.probe_time != probe_time:
            return
        if read_transfer_state(connection.detector.socket).received_segment_count > segment_count:
            connection.detector.stop_probes()
            return
        connection.transport.abort()
        self._remove_connection(connection)
        if self._handshakes:
            self.route.silence_start_time = min(self.route.silence_start_time, probe_time)

    def _remove_connection(self, connection: ClientConnection) -> None:
        self.connections.discard(connection)
        if connection in self._idle_connections:
            self._idle_connections.remove(connection)
            if connection.detector.probe_time < math.inf:  # Its probe was dropped, or answered with a reset.
                self._open_spare_connections(1)

    def _open_spare_connections(self, total_count: int) -> None:
        for _ in range(total_count - len(self.connections) - len(self._handshakes)):
            if self.spare_handshake is not None:
                self._unclaimed_handshakes.add(self.spare_handshake)
            self.spare_handshake = self._start_handshake(is_upload=True)

    def _start_handshake(
        self, avoided_addresses: Collection[SocketAddress] = (), *, is_upload: bool
    ) -> Handshake:
        if len(self.connections) + len(self._handshakes) >= MAX_CONNECTIONS_PER_SERVER:
            raise UnavailableError(
                f"{MAX_CONNECTIONS_PER_SERVER} requests to {self.route.authority} are in progress"
            )
        handshake = Handshake(
            self._connector,
            self.route,
            self._end_lost_handshakes,
            avoided_addresses,
            self._list_used_addresses if is_upload else list,
        )
        self._handshakes.add(handshake)
        handshake.task.add_done_callback(lambda _: self._finish_handshake(handshake))
        return handshake

    def _list_used_addresses(self) -> list[SocketAddress | None]:
        addresses = [connection.address for connection in self.connections]
        return addresses + [handshake.first_address for handshake in self._handshakes]

    def _end_lost_handshakes(self) -> None:
        """Otherwise a server that returns would get one handshake and one request for each repeat."""
        for handshake in self._handshakes if len(self._handshakes) > 1 else ():
            if handshake.read_progress().loss_time <= asyncio.get_running_loop().time():
                handshake.expire_timeout()

    def _finish_handshake(self, handshake: Handshake) -> None:
        self._handshakes.discard(handshake)
        if not self._handshakes:
            self.route.silence_start_time = math.inf  # Nothing would show the end of the silence.
        is_spare = handshake is self.spare_handshake or handshake in self._unclaimed_handshakes
        self._unclaimed_handshakes.discard(handshake)
        if handshake is self.spare_handshake:
            self.spare_handshake = None
        task = handshake.task
        if not (task.cancelled() or task.exception() or (connection := task.result()).transport.is_closing()):
            connection.on_idle, connection.on_close = self._idle_connections.append, self._remove_connection
            self.connections.add(connection)
            self._idle_connections += [connection] if is_spare else []

    def _take_spare_handshake(self, is_repeat: bool) -> Handshake | None:
        handshake, now = self.spare_handshake, asyncio.get_running_loop().time()
        if handshake is None or handshake.read_progress().loss_time <= now:
            return None
        # A proxy or a load balancer acknowledges packets even if its own connection to the server is lost.
        if is_repeat and (self.route.proxy_url or now >= handshake.start_time + HANDSHAKE_TIMEOUT_SECONDS):
            return None
        self.spare_handshake = None
        return handshake

    def _keep_handshake(self, handshake: Handshake) -> None:
        """Let `handshake` finish for a later request, unless the spare one is as promising."""
        spare, surplus = self.spare_handshake, handshake
        if not handshake.task.done() and (
            spare is None or _rank_handshake(handshake) > _rank_handshake(spare)
        ):
            self.spare_handshake = handshake
            if spare is None:
                return
            surplus = spare
        if not (surplus.task.cancel() or surplus.task.cancelled() or surplus.task.exception()):
            self._idle_connections.append(surplus.task.result())


def _rank_handshake(handshake: Handshake) -> tuple[bool, bool]:
    progress = handshake.read_progress()
    return progress.loss_time > asyncio.get_running_loop().time(), progress.is_in_handshake
