"""Typed endpoints over HTTP, and one request to one of them. `router` is the server's side.

Bodies can hold un-noised totals, so nothing here copies a body, or the text of an unexpected exception, into
an error or a log line.
"""

import contextlib
import copy
import hashlib
import re
from dataclasses import dataclass
from functools import cached_property
from typing import Generic, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.errors import FormatError, InputError, UnreachableError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.content_coding import deflate_request
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.signed import (
    Credentials,
    TrailingChunks,
    add_chunk_signature,
    sign_request,
    verify_reply,
)

Message = TypeVar("Message", bound=msgspec.Struct)
Reply = TypeVar("Reply", bound=msgspec.Struct)

MSGPACK_CONTENT_TYPE = "application/msgpack"
DEFAULT_MAX_REQUEST_BYTES = 65536

_FIELD_LOCATION = re.compile(r" - at `\$[\w.\[\]]*`$")


@dataclass(frozen=True, slots=True)
class Endpoint(Generic[Message, Reply]):
    """An idempotent POST operation."""

    path: str
    request_type: type[Message]
    reply_type: type[Reply]
    max_request_bytes: int = DEFAULT_MAX_REQUEST_BYTES
    headers: tuple[tuple[str, str], ...] = ()  # Of each request. A server that does not know one ignores it.


def is_chunk_path(path: str) -> bool:
    """Return whether the endpoint carries chunks, which are hedged later and avoid the consensus links."""
    return path.endswith("-chunks")


def check_request_size(size_bytes: int, max_request_bytes: int) -> None:
    if size_bytes > max_request_bytes:
        raise InputError(f"the request body exceeds the endpoint's limit of {max_request_bytes} bytes")


class EncodedMessage(NamedTuple):
    body: bytes
    sha256: bytes
    chunks: TrailingChunks | None = None


def encode_message(message: msgspec.Struct, chunks: TrailingChunks | None = None) -> EncodedMessage:
    """Do the costly part of a large `Call`, which a node runs in a worker. Such a call is never deflated."""
    return EncodedMessage(body := msgspec.msgpack.encode(message), hashlib.sha256(body).digest(), chunks)


def decode_body(body: bytes, struct_type: type[Message], *, is_json: bool) -> Message:
    try:
        if is_json:
            return msgspec.json.decode(body, type=struct_type)
        return msgspec.msgpack.decode(body, type=struct_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        # msgspec can quote a value, so only the location of the invalid field is kept.
        match = _FIELD_LOCATION.search(str(error))
        raise FormatError(
            f"the body is not a valid {struct_type.__name__}{match[0] if match else ''}"
        ) from None


@dataclass(slots=True)
class _ReplyVerifier:
    """Verifies a response once, although the HTTP client and then its caller ask."""

    request_digest: bytes
    credentials: Credentials
    chunk_request_digest: bytes | None = None  # The reply covers the digest whose signature was verified.
    verified_response: Response | None = None

    def has_valid_signature(self, response: Response) -> bool:
        try:
            self._verify_signature(response)
        except UnreachableError:
            return False
        self.verified_response = response
        return True

    def verify_response(self, response: Response) -> None:
        verified_response, self.verified_response = self.verified_response, None
        if response is not verified_response:
            self._verify_signature(response)

    def _verify_signature(self, response: Response) -> None:
        if self.chunk_request_digest is not None:
            with contextlib.suppress(UnreachableError):
                return verify_reply(response, self.chunk_request_digest, self.credentials)
        return verify_reply(response, self.request_digest, self.credentials)


class Call(Generic[Reply]):
    """One request, encoded and signed once however many times it is sent."""

    def __init__(
        self,
        endpoint: Endpoint[Message, Reply],
        message: Message | EncodedMessage,
        credentials: Credentials | None,
    ) -> None:
        body, sha256, chunks = (
            message if isinstance(message, EncodedMessage) else (msgspec.msgpack.encode(message), b"", None)
        )
        check_request_size(len(body), endpoint.max_request_bytes)
        headers = dict((("content-type", MSGPACK_CONTENT_TYPE), *endpoint.headers))
        self.request = Request("POST", endpoint.path, body, headers, body_sha256=sha256)
        # A download of chunks names their range in these two fields.
        is_download = is_chunk_path(endpoint.path) and hasattr(message, "end")
        chunk_count = getattr(message, "end", 0) - getattr(message, "start", 0) if is_download else 0
        self.requested_chunk_bytes: int = chunk_count * CHUNK_SIZE_BYTES
        self._reply_type = endpoint.reply_type
        self._credentials = credentials
        self._verifier: _ReplyVerifier | None = None
        self._sign_request(chunks)

    @cached_property
    def deflated_call(self) -> "Call[Reply] | None":
        """The same message with a deflated body and its own signature, or None if that gains nothing."""
        if self.request.body_sha256 or (request := deflate_request(self.request)) is None:
            return None
        call = copy.copy(self)
        call.request = request
        call._sign_request()
        return call

    def _sign_request(self, chunks: TrailingChunks | None = None) -> None:
        if self._credentials is not None:
            request, digest = sign_request(self.request, self._credentials)
            self._verifier = _ReplyVerifier(digest, self._credentials)
            if chunks is not None:
                request, self._verifier.chunk_request_digest = add_chunk_signature(
                    request, chunks, self._credentials
                )
            self.request = replace(request, has_valid_signature=self._verifier.has_valid_signature)

    def decode_reply(self, response: Response) -> Reply:
        self.verify_response(response)
        return self.decode_verified_reply(response)

    def verify_response(self, response: Response) -> None:
        if self._verifier is not None:
            self._verifier.verify_response(response)

    def decode_verified_reply(self, response: Response) -> Reply:
        if response.status != 200:
            raise decode_error(response)
        try:
            return decode_body(response.body, self._reply_type, is_json=False)
        except FormatError:
            if response.headers.get("content-type", MSGPACK_CONTENT_TYPE) == MSGPACK_CONTENT_TYPE:
                raise
        raise UnreachableError("unexpected reply with HTTP status 200, such as a proxy's page")


async def call_endpoint(
    http: HttpClient,
    base_url: str,
    endpoint: Endpoint[Message, Reply],
    message: Message,
    timeout_seconds: float,
    credentials: Credentials | None = None,
) -> Reply:
    """Send `message` once, and return the reply or raise the server's error."""
    call = Call(endpoint, message, credentials)
    return call.decode_reply(await http.send_request(base_url, call.request, timeout_seconds))
