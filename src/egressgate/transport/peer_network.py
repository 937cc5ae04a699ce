"""`PeerNetwork` on persistent mutual TLS connections.

A member dials every peer to which it has no link, so a restarted member reconnects at once, whatever its
peers' backoff. When both ends dial together the pair has two links; each end sends on its newest.

A firewall may forget a link. So a member also dials when the peer's kernel stops acknowledging, and repeats
its latest frames on the new link. A slow or paused process still acknowledges, and causes no dial. A firewall
may also reset a link, so a disconnect is reported only after the first new dial.

Both ends offer two ALPN protocols: one derived from their group identity, then `OTHER_GROUP_PROTOCOL`.
The handshake selects the second only if the identities differ.

The workers of two members use the same port. Their connection starts with `WORKER_PREAMBLE`, before TLS.
"""

import asyncio
import logging
import math
import random
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from cryptography import x509

from egressgate.errors import AuthorizationError, EgressGateError, FormatError, InputError, UpgradeNeededError
from egressgate.storage.group_identity import GroupIdentity
from egressgate.transport.bulk_calls import BulkCalls, BulkConnection
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import ReplicaConfig, parse_address
from egressgate.transport.frame_parser import MAX_FRAME_BYTES, FrameParser, encode_frame, encode_frame_header
from egressgate.transport.interfaces import BulkHandler, LinkState, PeerIdentity, PeerReceiver
from egressgate.transport.resolver import Resolver
from egressgate.transport.retirement_code import compute_certificate_code, read_refused_codes
from egressgate.transport.sliced_write import write_message
from egressgate.transport.socket_acceptor import accept_sockets, peek_first_byte
from egressgate.transport.sockets import (
    TransferState,
    enable_keepalive,
    race_addresses,
    read_transfer_state,
    serve_socket,
    set_socket_option,
)
from egressgate.transport.timing import (
    HANDSHAKE_TIMEOUT_SECONDS,
    LONG_OUTAGE_FAILURE_COUNT,
    MIN_OVERDUE_SECONDS,
    PEER_TIMEOUT_SECONDS,
    draw_backoff_seconds,
)
from egressgate.transport.tls import (
    ReloadableContext,
    create_client_context,
    create_server_context,
    get_peer_identity,
    is_distrusted,
)
from egressgate.transport.tls_transport import connect_tls

# Each end's first frame. It tells the dialler that its certificate was accepted, which TLS 1.3 does not.
HELLO_FRAME = b"egressgate-peer/v1"
BULK_HELLO_FRAME = b"egressgate-bulk/v1"  # The dialler's first frame on a connection of `bulk_calls`.
OTHER_GROUP_PROTOCOL = "egressgate-other-group"
WORKER_PREAMBLE = b"W"  # No TLS record starts with it, so a member without workers closes the connection.
MAX_WRITE_BUFFER_BYTES = 32 << 20  # A frame of any valid size is accepted while less than this is queued.
# The kernel sends a hung process's queued bytes, and followers count their arrival as the leader's progress.
MAX_UNSENT_KERNEL_BYTES = 32 << 10
TCP_NOTSENT_LOWAT = 25  # From linux/tcp.h. The `socket` module of some builds of Python lacks it.

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Peer:
    links: list["_Link"] = field(default_factory=list)  # Oldest first; at most one in each direction.
    link_failure: asyncio.Event = field(default_factory=asyncio.Event)  # Wakes the task that dials.
    minimum_serial: int = 0
    is_in_other_group: bool = False  # As of its last handshake.
    connect_time: float = -math.inf  # When its machine last accepted a connection that was needed.
    disconnect_timer: asyncio.TimerHandle | None = None  # Set until the loss of its last link is reported.

    def needs_link(self) -> bool:
        return not self.links or self.links[-1].is_stalled()


class _Link(asyncio.Protocol):
    """One connection. `dialled_member_id` is None if the other end dialled."""

    transport: asyncio.Transport
    member_id: int
    serial: int

    def __init__(
        self, network: "TlsPeerNetwork", dialled_member_id: int | None, hello_frame: bytes = HELLO_FRAME
    ) -> None:
        self.bulk_connection: BulkConnection | None = None  # If set, it gets the frames, and this is no link.
        self._hello_frame = hello_frame
        self.dialled_member_id = dialled_member_id
        self.is_established = False
        self.is_setup_finished = asyncio.Event()
        self._network = network
        self._parser = FrameParser()
        # The frames of the previous and of the current interval between checks. Empty if no check is due.
        self._recent_frames: list[list[bytes]] = []
        self._acknowledged_bytes = 0  # At the last check. The count is constant while no check is due.
        self._stall_position: int | None = None  # The acknowledged bytes, when a check last found no growth.

    def send_frame(self, frame: bytes) -> bool:
        """Return whether the link took `frame`."""
        if self.transport.is_closing() or self.transport.get_write_buffer_size() > MAX_WRITE_BUFFER_BYTES:
            return False
        if not self._acknowledged_bytes:
            self._acknowledged_bytes = read_transfer_state(self._socket).acknowledged_bytes
        if not self._recent_frames:
            self._schedule_check()
        self._recent_frames[-1].append(frame)
        write_message(self.transport, encode_frame_header(frame), frame)
        return True

    def read_state(self) -> TransferState:
        return read_transfer_state(self._socket)

    def mark_stall(self) -> None:
        """If data is unacknowledged, count this link as stalled until the next acknowledgement."""
        if (state := read_transfer_state(self._socket)).has_unacknowledged_data:
            self._stall_position = state.acknowledged_bytes
            self._network.report_stall(self.member_id)

    def is_stalled(self) -> bool:
        return self._stall_position == read_transfer_state(self._socket).acknowledged_bytes

    def take_undelivered_frames(self) -> list[bytes]:
        """Return the latest frames if some may not have arrived. Receivers tolerate duplicates."""
        frames = [frame for interval in self._recent_frames for frame in interval]
        for interval in self._recent_frames:
            interval.clear()
        return frames if read_transfer_state(self._socket).has_unacknowledged_data else []

    def _schedule_check(self) -> None:
        self._recent_frames.append([])
        asyncio.get_running_loop().call_later(MIN_OVERDUE_SECONDS, self._check_delivery)

    def _check_delivery(self) -> None:
        state = read_transfer_state(self._socket if self.is_established else None)
        earlier_bytes, self._acknowledged_bytes = self._acknowledged_bytes, state.acknowledged_bytes
        if not state.has_unacknowledged_data:
            self._recent_frames.clear()
            return
        if state.acknowledged_bytes == earlier_bytes:
            self.mark_stall()
        else:
            del self._recent_frames[:-1]
        self._schedule_check()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        try:
            self._network.refuse_destroyed_copy(transport)
            self.member_id, self.serial = self._network.authorize_link(self, get_peer_identity(transport))
            self._socket = transport.get_extra_info("socket")
        except (AuthorizationError, OSError) as error:
            self._reject_link(error)
            return
        protocol = transport.get_extra_info("ssl_object").selected_alpn_protocol()
        if not self._network.admit_group(self.member_id, protocol):
            self.close()
            return
        self.transport.write(encode_frame(self._hello_frame))
        asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_SECONDS, self._close_unless_established)

    def data_received(self, data: bytes) -> None:
        if self.is_setup_finished.is_set() and not (self.is_established or self.bulk_connection):
            return
        try:
            frames = self._parser.parse_frames(data)
            if frames and not self.is_setup_finished.is_set():
                self._establish_link(frames.pop(0))
        except (FormatError, UpgradeNeededError, AuthorizationError) as error:
            self._reject_link(error)
            return
        if not frames and self.is_established:
            self._network.report_partial_frame(self.member_id)
        for frame in frames:
            if self.is_established:  # The previous frame may have revoked this link's certificate.
                self._network.deliver_frame(self.member_id, frame)
            elif self.bulk_connection is not None:
                self.bulk_connection.receive_frame(frame)

    def eof_received(self) -> None:
        self.close()

    def connection_lost(self, error: Exception | None) -> None:
        self._remove_link()

    def close(self) -> None:
        self.transport.abort()
        self._remove_link()

    def _establish_link(self, first_frame: bytes) -> None:
        if is_distrusted(self.transport):
            raise AuthorizationError("an authority was removed during the set-up of this link")
        _limit_silence(self._socket, PEER_TIMEOUT_SECONDS)
        self._network.limit_unsent_bytes(self._socket)
        if BULK_HELLO_FRAME in (first_frame, self._hello_frame):
            self.bulk_connection = self._network.add_bulk_connection(self)
            self.is_setup_finished.set()
            return
        if first_frame != HELLO_FRAME:
            raise UpgradeNeededError(f"member {self.member_id} does not use {HELLO_FRAME.decode()}")
        self._network.add_link(self)
        self.is_established = True
        self.is_setup_finished.set()

    def _remove_link(self) -> None:
        self.is_setup_finished.set()
        if self.is_established:
            self.is_established = False
            self._network.remove_link(self)
        elif self.bulk_connection is not None:
            self._network.bulk_calls.remove_connection(self.bulk_connection)

    def _reject_link(self, error: EgressGateError | OSError) -> None:
        logger.warning("closed a peer link: %s", error)
        self.close()

    def _close_unless_established(self) -> None:
        if not self.is_setup_finished.is_set():
            self.close()


def _limit_silence(tcp_socket: socket.socket, timeout_seconds: int) -> None:
    """Make the kernel close the connection if data or a keepalive probe stays unacknowledged this long."""
    enable_keepalive(tcp_socket, timeout_seconds)
    set_socket_option(tcp_socket, socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * timeout_seconds)


def _offer_group(context: ssl.SSLContext, group: GroupIdentity) -> ssl.SSLContext:
    context.set_alpn_protocols([f"egressgate-group/{group.compute_digest()}", OTHER_GROUP_PROTOCOL])
    return context


class TlsPeerNetwork:
    """The links of one member. Its peers must have the role of its own certificate."""

    def __init__(self, config: ReplicaConfig, group: GroupIdentity) -> None:
        identity = read_identity(config.tls.certificate_file)
        expected_name = config.peer_names[config.member_id]
        if identity is None or identity.name != expected_name:
            raise InputError(
                f"{config.tls.certificate_file} has the identity {identity}, "
                f"but peer_names[{config.member_id}] is {expected_name!r}"
            )
        self.server_context = ReloadableContext(
            lambda: _offer_group(create_server_context(config.tls, require_client_certificate=True), group)
        )
        self.client_context = ReloadableContext(
            lambda: _offer_group(create_client_context(config.tls, check_hostname=False), group)
        )
        for context in (self.server_context, self.client_context):
            context.on_authority_removed = self.close_links
        self.hand_over_socket: Callable[[socket.socket], None] | None = None  # To one of its workers.
        self.bulk_calls = BulkCalls(self._dial_bulk_connection)
        self._group = group
        self._config = config
        self._role = identity.role
        self._destroyed_codes = read_refused_codes(config)
        serials = enumerate(config.peer_serials or [0] * len(config.peer_names))
        self._peers = {
            index: _Peer(minimum_serial=serial) for index, serial in serials if index != config.member_id
        }
        self._receiver: PeerReceiver | None = None
        self._resolver = Resolver()
        self._is_serving = False
        self._dropped_frame_count = 0
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def set_receiver(self, receiver: PeerReceiver) -> None:
        self._receiver = receiver

    def send_frame(self, member_id: int, frame: bytes) -> None:
        links = self._peers[member_id].links
        if not (links and len(frame) <= MAX_FRAME_BYTES and links[-1].send_frame(frame)):
            self._dropped_frame_count += 1

    def set_bulk_handler(self, handler: BulkHandler) -> None:
        self.bulk_calls.handler = handler

    async def call_bulk(
        self, member_id: int, request: bytes, timeout_seconds: float, minimum_serial: int = 0
    ) -> bytes:
        return await self.bulk_calls.call_member(member_id, request, timeout_seconds, minimum_serial)

    def repair_link(self, member_id: int) -> bool:
        peer = self._peers[member_id]
        for link in peer.links[-1:]:
            link.mark_stall()
        return asyncio.get_running_loop().time() - peer.connect_time < MIN_OVERDUE_SECONDS

    def read_link_state(self, member_id: int) -> LinkState:
        states = [link.read_state() for link in self._peers[member_id].links]
        bulk_states = self.bulk_calls.read_states(member_id)
        return LinkState(
            sum(state.received_bytes for state in states),
            max((state.round_trip_seconds for state in states), default=0.0),
            min((state.data_silence_seconds for state in bulk_states), default=math.inf),
            min((state.idle_seconds for state in bulk_states), default=math.inf),
            min((state.min_round_trip_seconds for state in states), default=0.0),
        )

    def get_link_serial(self, member_id: int) -> int | None:
        links = self._peers[member_id].links
        return links[-1].serial if links else None

    def get_highest_serial(self) -> int:
        """Return the highest serial that this replica requires of a peer, or that a link's peer has."""
        peers = self._peers.values()
        link_serials = [link.serial for peer in peers for link in peer.links]
        return max([*link_serials, *(peer.minimum_serial for peer in peers)], default=0)

    def get_minimum_serials(self) -> dict[int, int]:
        return {member_id: peer.minimum_serial for member_id, peer in self._peers.items()}

    def set_minimum_serial(self, member_id: int, serial: int) -> None:
        if member_id == self._config.member_id:
            return
        peer = self._peers[member_id]
        peer.minimum_serial = max(peer.minimum_serial, serial)
        for link in [link for link in peer.links if link.serial < serial]:
            link.close()
        for connection in list(self.bulk_calls.connections):
            if connection.member_id == member_id and connection.serial < serial:
                connection.close()

    def collect_metrics(self) -> dict[str, float]:
        return {
            "peers_connected": sum(bool(peer.links) for peer in self._peers.values()),
            "peers_configured": len(self._peers),
            "peers_in_other_group": sum(peer.is_in_other_group for peer in self._peers.values()),
            "peer_frames_dropped_total": self._dropped_frame_count,
        }

    @asynccontextmanager
    async def serve_links(self) -> AsyncIterator[None]:
        """Listen for peers and dial them, for the duration of the context."""
        with ExitStack() as stack:
            stack.callback(self.close_links)
            self._is_serving = True
            stack.callback(setattr, self, "_is_serving", False)
            stack.enter_context(accept_sockets(self._config.peer_listen, self._take_socket))
            for member_id in self._peers:
                stack.callback(asyncio.create_task(self._maintain_link(member_id)).cancel)
            yield

    def serve_socket(self, tcp_socket: socket.socket) -> None:
        serve_socket(tcp_socket, partial(_Link, self, None), self.server_context)

    def limit_unsent_bytes(self, tcp_socket: socket.socket) -> None:
        set_socket_option(tcp_socket, socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)

    def close_links(self) -> None:
        for link in [link for peer in self._peers.values() for link in peer.links]:
            link.close()
        for connection in list(self.bulk_calls.connections):
            connection.close()

    async def wait_for_failure(self) -> None:
        """Raise the first exception of the receiver. Its state is then unknown, so the node must stop."""
        await self._failure

    def refuse_destroyed_copy(self, transport: asyncio.BaseTransport) -> None:
        if self._destroyed_codes:
            encoded = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            if compute_certificate_code(x509.load_der_x509_certificate(encoded)) in self._destroyed_codes:
                raise AuthorizationError(
                    "the certificate is of a copy that `node move --disk-destroyed` replaced"
                )

    def authorize_link(self, link: _Link, identity: PeerIdentity | None) -> tuple[int, int]:
        """Return the member ID and serial of the peer that has `identity`."""
        for member_id in self._peers:
            is_expected = link.dialled_member_id in (None, member_id)
            name = self._config.peer_names[member_id]
            if identity is not None and is_expected and (identity.role, identity.name) == (self._role, name):
                self._check_serial(member_id, identity.serial)
                return member_id, identity.serial
        raise AuthorizationError(f"the certificate identity {identity} is not the expected member")

    def admit_group(self, member_id: int, protocol: str | None) -> bool:
        """Return whether the ALPN `protocol` admits a link. A refusal is logged once, not at each attempt."""
        peer, is_in_other_group = self._peers[member_id], protocol in (None, OTHER_GROUP_PROTOCOL)
        if is_in_other_group and not peer.is_in_other_group:
            logger.error(
                "refusing links with member %d, which is not configured as %s. Correct the configuration of "
                "the member whose peers_in_other_group metric counts all its peers; change no other member",
                member_id,
                self._group,
            )
        peer.is_in_other_group = is_in_other_group
        return not is_in_other_group

    def add_bulk_connection(self, link: _Link) -> BulkConnection:
        self._admit_link(link)
        connection = BulkConnection(link.transport, link.member_id, link.serial)
        self.bulk_calls.add_connection(connection, is_server=link.dialled_member_id is None)
        return connection

    def add_link(self, link: _Link) -> None:
        self._admit_link(link)
        peer = self._peers[link.member_id]
        superseded_links = [
            other for other in peer.links if other.dialled_member_id == link.dialled_member_id
        ]
        # A frame may hold totals, for which its sender has checked the serial of the link.
        for other in [other for other in peer.links if other.serial == link.serial]:
            for frame in other.take_undelivered_frames():
                link.send_frame(frame)
        peer.links.append(link)
        for other in superseded_links:
            other.close()
        if (
            self._role == "shard"
        ):  # It has no roster, and would otherwise need a restart to refuse an old copy.
            self.set_minimum_serial(link.member_id, link.serial)

    def report_stall(self, member_id: int) -> None:
        self._peers[member_id].link_failure.set()

    def remove_link(self, link: _Link) -> None:
        peer = self._peers[link.member_id]
        peer.links.remove(link)
        if not peer.links:
            peer.link_failure.set()
            peer.disconnect_timer = peer.disconnect_timer or asyncio.get_running_loop().call_later(
                MIN_OVERDUE_SECONDS, self._report_disconnect, link.member_id
            )

    def deliver_frame(self, member_id: int, frame: bytes) -> None:
        try:
            if self._receiver is not None:
                self._receiver.receive_frame(member_id, frame)
        except Exception as error:
            self._record_failure(error)

    def report_partial_frame(self, member_id: int) -> None:
        try:
            if self._receiver is not None:
                self._receiver.handle_partial_frame(member_id)
        except Exception as error:
            self._record_failure(error)

    def _take_socket(self, tcp_socket: socket.socket) -> bool:
        def route_socket(first_byte: bytes) -> None:
            if first_byte == WORKER_PREAMBLE and self.hand_over_socket is not None:
                self.hand_over_socket(tcp_socket)
            else:
                self.serve_socket(tcp_socket)

        peek_first_byte(tcp_socket, route_socket)
        return True

    def _report_disconnect(self, member_id: int) -> None:
        peer = self._peers[member_id]
        if peer.disconnect_timer is None:
            return
        peer.disconnect_timer.cancel()
        peer.disconnect_timer = None
        try:
            if self._receiver is not None and self._is_serving:
                logger.info("lost the link to member %d", member_id)
                self._receiver.handle_disconnect(member_id)
        except Exception as error:
            self._record_failure(error)

    def _record_failure(self, error: Exception) -> None:
        self._receiver = None
        if not self._failure.done():
            self._failure.set_exception(error)

    def _admit_link(self, link: _Link) -> None:
        self._check_serial(link.member_id, link.serial)
        if not self._is_serving:
            raise AuthorizationError("this member is stopping")

    def _check_serial(self, member_id: int, serial: int) -> None:
        minimum_serial = self._peers[member_id].minimum_serial
        if serial < minimum_serial:
            raise AuthorizationError(
                f"member {member_id} has serial {serial}; the minimum is {minimum_serial}"
            )

    async def _maintain_link(self, member_id: int) -> None:
        peer = self._peers[member_id]
        dial_count, last_error_text = 0, ""
        while True:
            if peer.needs_link():
                try:
                    await self._dial_member(member_id)
                except OSError as error:
                    if repr(error) != last_error_text:
                        last_error_text = repr(error)
                        logger.info("cannot connect to member %d: %s", member_id, last_error_text)
            self._report_disconnect(member_id)
            # A group has few members, so even a long outage does not lengthen the backoff.
            dial_count = min(dial_count + 1, LONG_OUTAGE_FAILURE_COUNT - 1)
            await asyncio.sleep(draw_backoff_seconds(dial_count, random.SystemRandom()))
            if not peer.needs_link():
                peer.link_failure.clear()
                await peer.link_failure.wait()
                dial_count, last_error_text = 0, ""

    async def _dial_member(self, member_id: int) -> None:
        tcp_socket = await self._connect_socket(member_id)
        if not self._peers[member_id].needs_link():  # The old link was only slow, or the peer has dialled.
            tcp_socket.close()
            return
        self._peers[member_id].connect_time = asyncio.get_running_loop().time()
        await self._run_handshake(member_id, tcp_socket, HELLO_FRAME)

    async def _dial_bulk_connection(self, member_id: int) -> BulkConnection:
        link = await self._run_handshake(member_id, await self._connect_socket(member_id), BULK_HELLO_FRAME)
        if link.bulk_connection is None:
            raise ConnectionError("the handshake was refused")
        return link.bulk_connection

    async def _connect_socket(self, member_id: int) -> socket.socket:
        host, port = parse_address(self._config.peer_addresses[member_id])
        addresses = await self._resolver.resolve_host(host, port, wait_seconds=0)
        async with asyncio.timeout(PEER_TIMEOUT_SECONDS // 3):
            return await race_addresses(addresses)

    async def _run_handshake(self, member_id: int, tcp_socket: socket.socket, hello_frame: bytes) -> _Link:
        _limit_silence(tcp_socket, PEER_TIMEOUT_SECONDS // 3)
        link = _Link(self, member_id, hello_frame)
        await connect_tls(tcp_socket, link, self.client_context, server_hostname="")
        try:
            await link.is_setup_finished.wait()
        except asyncio.CancelledError:
            link.close()
            raise
        return link


class WorkerPeerNetwork(TlsPeerNetwork):
    """A worker's bulk calls, to and from any worker of another member. It keeps no link."""

    def __init__(self, config: ReplicaConfig, group: GroupIdentity) -> None:
        super().__init__(config, group)
        self._is_serving = True

    def raise_minimum_serials(self, serials: dict[int, int]) -> None:
        for member_id, serial in serials.items():
            if serial > self._peers[member_id].minimum_serial:
                self.set_minimum_serial(member_id, serial)

    def serve_socket(self, tcp_socket: socket.socket) -> None:
        with suppress(OSError):
            tcp_socket.recv(len(WORKER_PREAMBLE), socket.MSG_DONTWAIT)  # The state process has seen it.
        super().serve_socket(tcp_socket)

    def limit_unsent_bytes(self, tcp_socket: socket.socket) -> None:
        """Do nothing: these bytes are no sign of life, and a limit costs a system call for each part."""

    async def _run_handshake(self, member_id: int, tcp_socket: socket.socket, hello_frame: bytes) -> _Link:
        with suppress(OSError):  # The handshake then fails too.
            tcp_socket.send(WORKER_PREAMBLE)
        return await super()._run_handshake(member_id, tcp_socket, hello_frame)
