"""HTTP/1.1 framing shared by the client and the server. llhttp, through httptools, does all the parsing."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Mapping
from itertools import chain
from typing import Generic, TypeVar, cast

from httptools import HttpParserError, HttpParserUpgrade, HttpRequestParser, HttpResponseParser

from egressgate.errors import EgressGateError, FormatError

Parser = TypeVar("Parser", HttpRequestParser, HttpResponseParser)

MAX_HEADER_BYTES = 65536  # From the start line to the empty line, inclusive.
_MIN_PART_BYTES = 1024  # Of a body. Each part costs 41 bytes more, which no limit counts.
_OVERSIZED_HEADERS_MESSAGE = f"the HTTP headers exceed {MAX_HEADER_BYTES} bytes"


def encode_head(start_line: str, headers: Mapping[str, str]) -> bytes:
    lines = [start_line, *map(": ".join, headers.items())]
    if not "".join(lines).isprintable():
        raise ValueError("an HTTP start line or header contains a control character")
    return "\r\n".join([*lines, "", ""]).encode("ascii")


class MessageReader(asyncio.Protocol, ABC, Generic[Parser]):
    """Collects the headers and body of each message on a connection.

    The parser calls the `on_*` methods. An error, its own or one that they raise, stops it for good.
    """

    transport: asyncio.Transport

    def __init__(self, parser_type: type[Parser]) -> None:
        self.parser: Parser = parser_type(self)
        self.is_parsing = True
        self.header_fields: list[tuple[bytes, bytes]] = []  # Of the incomplete head or trailer.
        self._body_parts: list[bytes] = []  # A growing buffer would copy a large body several times.
        self._body_bytes = 0
        self._header_bytes = 0  # Parsed since the last head, body byte or message, so trailers count too.

    @abstractmethod
    def receive_headers(self, headers: dict[str, str]) -> None: ...

    @abstractmethod
    def admit_chunk(self, chunk_bytes: int, body_bytes: int) -> bool:
        """Return whether to keep a chunk that grows the body to `body_bytes`."""

    @abstractmethod
    def receive_body(self, body: bytes) -> None: ...

    @abstractmethod
    def handle_error(self, error: EgressGateError) -> None: ...

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        """Break the reference cycle with the parser, which would keep 0.3 MiB of TLS buffers allocated."""
        self.is_parsing = False
        vars(self).pop("parser", None)

    def data_received(self, data: bytes) -> None:
        remaining = memoryview(data)
        while remaining and self.is_parsing:
            # The parser reports no offsets, so it gets at most the bytes that the head may still have.
            part = remaining[: MAX_HEADER_BYTES - self._header_bytes]
            self._header_bytes += len(part)
            try:
                remaining = remaining[self.feed_parser(part) :]
            except (HttpParserError, HttpParserUpgrade) as error:
                cause = error.__context__
                self._stop_parser(
                    cause if isinstance(cause, EgressGateError) else FormatError("invalid HTTP message")
                )
            else:
                if self._header_bytes >= MAX_HEADER_BYTES:
                    self._stop_parser(FormatError(_OVERSIZED_HEADERS_MESSAGE))

    def feed_parser(self, data: memoryview) -> int:
        """Return the number of bytes of `data` that the parser has consumed."""
        self.parser.feed_data(data)
        return len(data)

    def on_header(self, name: bytes, value: bytes) -> None:
        self.header_fields.append((name.lower(), value))

    def on_headers_complete(self) -> None:
        fields, self.header_fields = self.header_fields, []
        self._header_bytes = 0
        self.receive_headers(
            {name.decode("latin-1"): value.decode("latin-1").rstrip(" \t") for name, value in fields}
        )

    def on_body(self, chunk: bytes) -> None:
        self._header_bytes = 0
        if self.admit_chunk(len(chunk), self._body_bytes + len(chunk)):
            self._body_bytes += len(chunk)
            if self._body_parts and len(self._body_parts[-1]) < _MIN_PART_BYTES:
                chunk = self._body_parts.pop() + chunk
            self._body_parts.append(chunk)

    def on_message_complete(self) -> None:
        if self.header_fields:
            self.check_field_size(0)
            self.header_fields.clear()  # Trailers are discarded.
        body = b"".join(self._body_parts)
        self.discard_body()
        self._header_bytes = 0
        self.receive_body(body)

    def check_field_size(self, other_bytes: int) -> None:
        """`_header_bytes` omits the part of a head or a trailer that was parsed with the preceding body."""
        fields = self.header_fields
        if other_bytes + sum(map(len, chain(*fields))) + len(b":\r\n") * len(fields) > MAX_HEADER_BYTES:
            raise FormatError(_OVERSIZED_HEADERS_MESSAGE)

    def discard_body(self) -> None:
        self._body_parts, self._body_bytes = [], 0

    def _stop_parser(self, error: EgressGateError) -> None:
        self.is_parsing = False
        self.discard_body()
        self.handle_error(error)
