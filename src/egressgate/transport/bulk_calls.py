"""Calls between the members of a group whose bodies are chunks. They share no connection with consensus.

A connection carries one call at a time. It is opened on demand, and closed when it has been idle.
"""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Awaitable, Callable

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.transport.frame_parser import encode_frame_header
from egressgate.transport.interfaces import BulkHandler
from egressgate.transport.loss_detector import get_acknowledgement_timeout
from egressgate.transport.sliced_write import write_message
from egressgate.transport.sockets import TransferState, discard_unsent_data, read_transfer_state

MAX_CONNECTION_COUNT = 32  # To each member. Further calls wait.
IDLE_TIMEOUT_SECONDS = 30.0
# A reply is two frames: the text of an error, which is empty on success, and the body.
_REPLY_FRAME_COUNT = 2

logger = logging.getLogger(__name__)


class BulkConnection:
    """One end of an authenticated connection."""

    def __init__(self, transport: asyncio.Transport, member_id: int, serial: int) -> None:
        self.member_id = member_id
        self.serial = serial
        self.is_open = True
        self._transport = transport
        self._socket = transport.get_extra_info("socket")
        self._frames: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._has_reply = asyncio.Event()  # Since the last request. A close counts as a reply.
        self._acknowledged_bytes = 0  # Before that request.

    def send_request(self, request: bytes, minimum_serial: int) -> None:
        if self.serial < minimum_serial:
            raise ConnectionError(f"it has serial {self.serial}; the minimum is {minimum_serial}")
        self._has_reply.clear()
        self._acknowledged_bytes = self.read_state().acknowledged_bytes
        self.send_frame(request)

    async def is_request_lost(self, timeout_seconds: float) -> bool:
        """Return whether the peer's kernel acknowledges no byte of the request within `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._has_reply.wait()
                return False
        return not self.has_acknowledgement()

    def has_acknowledgement(self) -> bool:
        return self.read_state().acknowledged_bytes > self._acknowledged_bytes

    def send_frame(self, frame: bytes) -> None:
        if self.is_open and not self._transport.is_closing():
            write_message(self._transport, encode_frame_header(frame), frame)

    def receive_frame(self, frame: bytes) -> None:
        self._has_reply.set()
        if self._frames.qsize() < _REPLY_FRAME_COUNT:
            self._frames.put_nowait(frame)
        else:
            self.close()

    async def read_frame(self) -> bytes:
        if not self.is_open or (frame := await self._frames.get()) is None:
            raise ConnectionError("the connection closed")
        return frame

    async def read_reply(self, timeout_seconds: float) -> tuple[bytes, bytes]:
        """Raise `TimeoutError` once no byte has arrived for `timeout_seconds`."""
        frames: list[bytes] = []
        wait_seconds = timeout_seconds
        while len(frames) < _REPLY_FRAME_COUNT:
            try:
                async with asyncio.timeout(wait_seconds):
                    frames.append(await self.read_frame())
            except TimeoutError:
                if (wait_seconds := timeout_seconds - self.read_state().data_silence_seconds) <= 0:
                    raise
        return frames[0], frames[1]

    def read_state(self) -> TransferState:
        return read_transfer_state(self._socket)

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self._has_reply.set()
            self._frames.put_nowait(None)
            discard_unsent_data(self._socket)  # An abandoned request would still arrive, beside its repeat.
            self._transport.abort()


class BulkCalls:
    """`dial_member` returns a new connection, or raises `OSError`."""

    def __init__(self, dial_member: Callable[[int], Awaitable[BulkConnection]]) -> None:
        self.handler: BulkHandler | None = None
        self.connections: set[BulkConnection] = set()  # Of both directions.
        self._dial_member = dial_member
        self._idle_timers: dict[BulkConnection, asyncio.TimerHandle] = {}
        self._semaphores: dict[int, asyncio.Semaphore] = collections.defaultdict(
            lambda: asyncio.Semaphore(MAX_CONNECTION_COUNT)
        )
        self._server_tasks: dict[BulkConnection, asyncio.Task[None]] = {}

    def add_connection(self, connection: BulkConnection, *, is_server: bool) -> None:
        self.connections.add(connection)
        if is_server:
            self._server_tasks[connection] = asyncio.create_task(self._serve_calls(connection))

    def remove_connection(self, connection: BulkConnection) -> None:
        connection.close()
        self.connections.discard(connection)
        if (task := self._server_tasks.pop(connection, None)) is not None:
            task.cancel()
        if (timer := self._idle_timers.pop(connection, None)) is not None:
            timer.cancel()

    def read_states(self, member_id: int) -> list[TransferState]:
        return [
            each.read_state() for each in self.connections if each.member_id == member_id and each.is_open
        ]

    async def call_member(
        self, member_id: int, request: bytes, timeout_seconds: float, minimum_serial: int
    ) -> bytes:
        connection = None
        try:
            async with asyncio.timeout(timeout_seconds) as timeout, self._semaphores[member_id]:
                connection = idle_connection = self._take_idle_connection(member_id)
                connection = connection or await self._dial_member(member_id)
                connection.send_request(request, minimum_serial)
                if idle_connection and (replacement := await self._replace_if_lost(idle_connection)):
                    connection = replacement
                    connection.send_request(request, minimum_serial)
                timeout.reschedule(None)
                error_text, body = await connection.read_reply(timeout_seconds)
        except BaseException as error:
            if connection is not None:
                connection.close()
            if isinstance(error, OSError):
                self._close_idle_connections(member_id)
                cause = str(error) or f"no reply within {timeout_seconds:.3g} s"
                raise UnavailableError(f"a call to member {member_id} failed: {cause}") from None
            raise
        self._keep_connection(connection)
        if error_text:
            raise UnavailableError(
                f"member {member_id} refused a call: {error_text.decode(errors='replace')}"
            )
        return body

    async def _replace_if_lost(self, connection: BulkConnection) -> BulkConnection | None:
        """A firewall may have forgotten an idle connection. Only a new one tells that from congestion."""
        if not await connection.is_request_lost(get_acknowledgement_timeout(connection.read_state())):
            return None
        try:
            replacement = await self._dial_member(connection.member_id)
        except OSError:
            return None
        if connection.has_acknowledgement():
            self._keep_connection(replacement)
            return None
        connection.close()
        self._close_idle_connections(connection.member_id)
        return replacement

    def _keep_connection(self, connection: BulkConnection) -> None:
        if connection.is_open:
            timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_SECONDS, connection.close)
            self._idle_timers[connection] = timer

    def _close_idle_connections(self, member_id: int) -> None:
        """They probably share the cause of a failure, and each would cost a later call as much."""
        while (connection := self._take_idle_connection(member_id)) is not None:
            connection.close()

    def _take_idle_connection(self, member_id: int) -> BulkConnection | None:
        for connection in reversed(self._idle_timers):
            if connection.member_id == member_id and connection.is_open:
                self._idle_timers.pop(connection).cancel()
                return connection
        return None

    async def _serve_calls(self, connection: BulkConnection) -> None:
        while True:
            try:
                request = await connection.read_frame()
            except ConnectionError:
                return
            error_text, body = "", b""
            try:
                if self.handler is None:
                    raise UnavailableError("no handler is set")
                body = await self.handler(connection.member_id, request)
            except EgressGateError as error:
                error_text = str(error) or error.code
            except Exception:
                logger.exception("the handler of a call from member %d failed", connection.member_id)
                error_text = "internal error"
            connection.send_frame(error_text.encode())
            connection.send_frame(body)
            del request, body  # An idle connection must not keep un-noised totals alive.
