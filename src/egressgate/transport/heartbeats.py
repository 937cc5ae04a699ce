"""The format of a deferred response, whose heartbeats show a waiting client that the server is alive.

Its head has status 202. Its body is a MessagePack stream: heartbeats, and then the actual `Response`. A
heartbeat is an integer below 128, and promises the next item within that many tenths of a second; 0 promises
nothing. Interim (1xx) responses cannot do this, because nginx takes one for the final response.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator
from typing import Annotated

import msgspec

from egressgate.errors import FormatError
from egressgate.transport.http_message import MAX_HEADER_BYTES
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import MIN_CHUNK_OVERDUE_SECONDS, MIN_OVERDUE_SECONDS

HEARTBEATS_HEADER = "egressgate-heartbeats"  # Of a request: the version of this format that its client reads.
HEARTBEATS_VERSION = "1"
# A request's `connection` option, which a proxy removes. Its sender continues the body after the response's
# head, as nginx does not.
DUPLEX_OPTION = "egressgate-duplex"
DEFERRED_CONTENT_TYPE = "application/vnd.egressgate.deferred"
DEFERRED_HEADERS = {
    "content-type": DEFERRED_CONTENT_TYPE,
    "cache-control": "no-store, no-transform",
    "x-accel-buffering": "no",  # nginx would otherwise hold the heartbeats until its buffer is full.
}
_BIN_32_MARKER = b"\xc6"
_UNITS_PER_SECOND = 10
_HEARTBEAT_VALUES = bytes(range(128))


class _ResponseItem(msgspec.Struct):
    """Callers rely on HTTP's own bounds for the status and the headers, so those apply here too."""

    status: Annotated[int, msgspec.Meta(ge=200, le=999)]
    body: bytes
    headers: msgspec.Raw


@contextlib.contextmanager
def hold_reply(send_heartbeat: Callable[[float], None] | None, timeout_seconds: float) -> Iterator[None]:
    """Keep the client waiting for a block that ends within `timeout_seconds`. A short one sends nothing."""
    if send_heartbeat is None:
        yield
        return
    promised_seconds = timeout_seconds + MIN_CHUNK_OVERDUE_SECONDS  # For the steps after the block.
    timer = asyncio.get_running_loop().call_later(MIN_OVERDUE_SECONDS, send_heartbeat, promised_seconds)
    try:
        yield
    finally:
        timer.cancel()


@contextlib.contextmanager
def hold_reply_until_exit(send_heartbeat: Callable[[float], None] | None) -> Iterator[None]:
    """Like `hold_reply`, for a block whose own timeout is longer than one heartbeat can promise."""
    if send_heartbeat is None:
        yield
        return
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def repeat_heartbeat() -> None:
        nonlocal timer
        send_heartbeat(2 * MIN_CHUNK_OVERDUE_SECONDS)
        timer = loop.call_later(MIN_CHUNK_OVERDUE_SECONDS, repeat_heartbeat)

    timer = loop.call_later(MIN_OVERDUE_SECONDS, repeat_heartbeat)
    try:
        yield
    finally:
        timer.cancel()


def encode_heartbeat(timeout_seconds: float) -> bytes:
    return bytes([min(math.ceil(timeout_seconds * _UNITS_PER_SECOND), _HEARTBEAT_VALUES[-1])])


def split_heartbeats(chunk: bytes) -> tuple[float, bytes]:
    """Return the timeout of the last heartbeat at the start of `chunk`, or 0, and the bytes after it."""
    remainder = chunk.lstrip(_HEARTBEAT_VALUES)
    count = len(chunk) - len(remainder)
    return (chunk[count - 1] / _UNITS_PER_SECOND if count else 0.0), remainder


def encode_deferred_prefix(response: Response) -> bytes:
    """Return the encoding of `response` up to the bytes of its body, which end it. It does not copy them."""
    body_header = msgspec.Raw(_BIN_32_MARKER + len(response.body).to_bytes(4))
    return msgspec.msgpack.encode(
        {"status": response.status, "headers": response.headers, "body": body_header}
    )


def decode_deferred_response(body: bytes) -> Response:
    try:
        item = msgspec.msgpack.decode(body, type=_ResponseItem)
        if len(item.headers) > MAX_HEADER_BYTES:
            raise FormatError(f"invalid deferred response: its headers exceed {MAX_HEADER_BYTES} bytes")
        return Response(item.status, item.body, msgspec.msgpack.decode(item.headers, type=dict[str, str]))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise FormatError("invalid deferred response") from None
