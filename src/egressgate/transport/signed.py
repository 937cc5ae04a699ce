"""Signed requests and replies, for links that cross the organisation's boundary.

TLS may end at an inspecting proxy, so both directions are authenticated end to end. No clock is involved:
every endpoint is idempotent, so a replayed request changes nothing, and a reply is fresh because its
signature covers the request's nonce.
"""

import base64
import binascii
import functools
import hashlib
import random
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.errors import AuthorizationError, UnreachableError, UpgradeNeededError, VerificationError
from egressgate.tlog.keys import SigningKey, VerifierKey, parse_verifier_key
from egressgate.transport.content_coding import CONTENT_ENCODING_HEADER
from egressgate.transport.interfaces import Request, Response, Worker

SIGNER_HEADER = "egressgate-signer"
NONCE_HEADER = "egressgate-nonce"
SIGNATURE_HEADER = "egressgate-signature"
CHUNK_SIGNATURE_HEADER = "egressgate-chunk-signature"
SIGNATURE_VERSION = "v1"
NONCE_SIZE_BYTES = 16
LARGE_BODY_BYTES = 2**20  # Hashing or scanning a body up to this size blocks the event loop for a few ms.

# A signed note cannot contain NUL, so neither message can be mistaken for one.
_REQUEST_DOMAIN = b"\x00egressgate/request/v1\x00"
_REPLY_DOMAIN = b"\x00egressgate/reply/v1\x00"
# The input of every other request digest starts with the audience's length, so it never has this prefix.
_CHUNKS_DOMAIN = b"\x00egressgate/chunks/v1\x00"


@dataclass(frozen=True, slots=True)
class Credentials:
    """The key that signs requests to the service `audience`, and the key that must sign its replies."""

    signing_key: SigningKey
    audience: str
    reply_key: VerifierKey
    random: random.Random
    nonce: bytes | None = None  # By default, each request draws its own.


class TrailingChunks(NamedTuple):
    """The last `size_bytes` of a request's body, and the concatenated SHA-256 digests of their chunks."""

    size_bytes: int
    digests: bytes


def sign_request(request: Request, credentials: Credentials) -> tuple[Request, bytes]:
    """Return `request` with signature headers, and the digest that its reply must cover."""
    headers = {
        **request.headers,
        SIGNER_HEADER: base64.b64encode(credentials.signing_key.verifier.encode().encode()).decode(),
        NONCE_HEADER: (credentials.nonce or credentials.random.randbytes(NONCE_SIZE_BYTES)).hex(),
    }
    digest = _hash_request(credentials.audience, request.path, headers, request.body, request.body_sha256)
    headers[SIGNATURE_HEADER] = _encode_signature(credentials.signing_key, _REQUEST_DOMAIN + digest)
    return replace(request, headers=headers), digest


def add_chunk_signature(
    request: Request, chunks: TrailingChunks, credentials: Credentials
) -> tuple[Request, bytes]:
    """Return the signed `request` with a second signature, and the digest that its reply may cover instead.

    It covers the same bytes through `chunks.digests`, which a shard computes anyway. So that shard hashes
    each byte once, and one that ignores the header verifies the first signature (journal/chunk-signature.md).
    """
    digest = _hash_chunk_request(credentials.audience, request, chunks)
    signature = _encode_signature(credentials.signing_key, _REQUEST_DOMAIN + digest)
    return replace(request, headers={**request.headers, CHUNK_SIGNATURE_HEADER: signature}), digest


def verify_chunk_signature(
    request: Request, audience: str, chunks: TrailingChunks
) -> tuple[VerifierKey, bytes]:
    """Like `verify_request`. The caller must have computed `chunks.digests` from the received body."""
    try:
        signature = _decode_signature(request.headers, CHUNK_SIGNATURE_HEADER)
        signer = decode_signer(request.headers[SIGNER_HEADER])
        digest = _hash_chunk_request(audience, request, chunks)
        signer.verify_message(_REQUEST_DOMAIN + digest, signature)
    except (KeyError, ValueError, VerificationError, UpgradeNeededError):
        raise AuthorizationError(
            f"the request has no valid chunk signature for audience {audience}"
        ) from None
    return signer, digest


async def verify_request(
    request: Request,
    audience: str,
    run_in_worker: Worker | None = None,
) -> tuple[VerifierKey, bytes]:
    """Return the key that signed `request` for `audience`, and its digest. The caller authorises the key."""
    try:
        signature = _decode_signature(request.headers)
        signer = decode_signer(request.headers[SIGNER_HEADER])
        hash_request = functools.partial(_hash_request, audience, request.path, request.headers, request.body)
        if run_in_worker is not None and len(request.body) > LARGE_BODY_BYTES:
            digest = await run_in_worker(hash_request)
        else:
            digest = hash_request()
        signer.verify_message(_REQUEST_DOMAIN + digest, signature)
    except (KeyError, ValueError, VerificationError):
        raise AuthorizationError(f"the request has no valid signature for audience {audience}") from None
    return signer, digest


def sign_reply(
    response: Response, request_digest: bytes, reply_key: SigningKey, body_sha256: bytes = b""
) -> Response:
    """Return `response` with a signature that binds its status and body to the request.

    `body_sha256` stands for a body that another process holds.
    """
    signature = _encode_signature(reply_key, _create_reply_message(response, request_digest, body_sha256))
    return Response(response.status, response.body, {**response.headers, SIGNATURE_HEADER: signature})


class ReplyKeyError(UnreachableError):
    """A reply has a signature that `Credentials.reply_key` does not verify, as after a key rotation."""


def verify_reply(response: Response, request_digest: bytes, credentials: Credentials) -> None:
    """Raise `UnreachableError` unless the audience signed `response`: any intermediary could have sent it."""
    _verify_reply_signature(response, request_digest, credentials.reply_key, credentials.audience)


def verify_relayed_reply(request: Request, response: Response, reply_key: VerifierKey, audience: str) -> None:
    """Like `verify_reply`, for another party's `request`."""
    digest = _hash_request(audience, request.path, request.headers, request.body)
    _verify_reply_signature(response, digest, reply_key, audience)


def _verify_reply_signature(
    response: Response, request_digest: bytes, reply_key: VerifierKey, audience: str
) -> None:
    try:
        signature = _decode_signature(response.headers)
        reply_key.verify_message(_create_reply_message(response, request_digest), signature)
    except (KeyError, ValueError, VerificationError, UpgradeNeededError):
        error_type = ReplyKeyError if SIGNATURE_HEADER in response.headers else UnreachableError
        raise error_type(
            f"the reply with HTTP status {response.status} has no valid signature of {audience}"
        ) from None


def _hash_request(
    audience: str, path: str, headers: Mapping[str, str], body: bytes, body_sha256: bytes = b""
) -> bytes:
    # The signer and content type are covered too. Otherwise an intermediary could change them, and so obtain
    # a signed refusal that the client would accept as the reply to its own request.
    fields = [audience, path, headers[SIGNER_HEADER], headers[NONCE_HEADER], headers["content-type"]]
    if CONTENT_ENCODING_HEADER in headers:
        fields.append(headers[CONTENT_ENCODING_HEADER])
    parts = [len(encoded).to_bytes(4) + encoded for encoded in map(str.encode, fields)]
    return hashlib.sha256(b"".join(parts) + (body_sha256 or hashlib.sha256(body).digest())).digest()


def _hash_chunk_request(audience: str, request: Request, chunks: TrailingChunks) -> bytes:
    prefix = request.body[: len(request.body) - chunks.size_bytes]
    prefix_digest = _hash_request(audience, request.path, request.headers, prefix)
    return hashlib.sha256(_CHUNKS_DOMAIN + prefix_digest + chunks.digests).digest()


def _create_reply_message(response: Response, request_digest: bytes, body_sha256: bytes = b"") -> bytes:
    body_sha256 = body_sha256 or hashlib.sha256(response.body).digest()
    return _REPLY_DOMAIN + request_digest + response.status.to_bytes(2) + body_sha256


def _encode_signature(key: SigningKey, message: bytes) -> str:
    return f"{SIGNATURE_VERSION} {base64.b64encode(key.sign_message(message)).decode()}"


def decode_signer(header: str) -> VerifierKey:
    return parse_verifier_key(binascii.a2b_base64(header, strict_mode=True).decode())


def _decode_signature(headers: Mapping[str, str], name: str = SIGNATURE_HEADER) -> bytes:
    version, encoded = headers[name].split(" ")
    if version != SIGNATURE_VERSION:
        raise UpgradeNeededError(f"this release supports only {name} {SIGNATURE_VERSION}")
    return binascii.a2b_base64(encoded, strict_mode=True)
