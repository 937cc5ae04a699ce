"""The `deflate` coding of request bodies, and its negotiation (RFC 7694).

A night's delivery then fits TCP's initial window, which saves a round trip. A signature covers the deflated
bytes, so that a server authorises their signer before it inflates them.
"""

import zlib

from msgspec.structs import replace

from egressgate.errors import FormatError, InputError
from egressgate.transport.interfaces import Request

CONTENT_ENCODING_HEADER = "content-encoding"
ACCEPT_ENCODING_HEADER = "accept-encoding"
DEFLATE_CODING = "deflate"
# A larger body is mostly noise, and needs several round trips either way. This much takes a few ms.
MAX_INFLATED_BYTES = 128 * 2**10


class UnsupportedCodingError(InputError):
    """The server does not inflate this request. It may accept the same body without a coding."""

    http_status = 415


def deflate_request(request: Request) -> Request | None:
    """Return None if the body is too large, or would not shrink."""
    if len(request.body) > MAX_INFLATED_BYTES or len(body := zlib.compress(request.body)) >= len(
        request.body
    ):
        return None
    return replace(request, body=body, headers={**request.headers, CONTENT_ENCODING_HEADER: DEFLATE_CODING})


def inflate_body(request: Request) -> bytes:
    """Return the body without its coding, if it has one."""
    if (coding := request.headers.get(CONTENT_ENCODING_HEADER)) is None:
        return request.body
    if coding.lower() != DEFLATE_CODING:
        raise UnsupportedCodingError(f"{CONTENT_ENCODING_HEADER} must be {DEFLATE_CODING}, or absent")
    decompressor = zlib.decompressobj()
    try:
        body = decompressor.decompress(request.body[:MAX_INFLATED_BYTES], MAX_INFLATED_BYTES + 1)
    except zlib.error:
        raise FormatError("the body is not a zlib stream") from None
    if max(len(body), len(request.body)) > MAX_INFLATED_BYTES:
        raise FormatError(f"a deflated body must not exceed {MAX_INFLATED_BYTES} bytes in either form")
    if not decompressor.eof or decompressor.unused_data:
        raise FormatError("the body's zlib stream is truncated, or followed by other bytes")
    return body
