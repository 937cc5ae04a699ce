"""Named Ed25519 keys in the text encodings of C2SP signed-note and Go's `sumdb/note`."""

import base64
import os
import re
import sys
from enum import IntEnum
from functools import cached_property
from hashlib import sha256
from typing import Protocol

import msgspec
from nacl import bindings

from egressgate.caching import cache_by_size
from egressgate.errors import FormatError, VerificationError
from egressgate.tlog.ed25519 import KEY_SIZE_BYTES, SIGNATURE_SIZE_BYTES, is_valid_signature
from egressgate.tlog.encoding import parse_base64

KEY_ID_SIZE_BYTES = 4
MAX_NAME_LENGTH = 255
MAX_KEY_TEXT_LENGTH = 512
KEY_CACHE_BYTES = 16 * 2**20  # A shard or witness meets about six keys for each of its sites.

_PRIVATE_KEY_PREFIX = "PRIVATE+KEY+"
_NAME_PATTERN = re.compile(rf"[^\s+\x00-\x1f\ud800-\udfff]{{1,{MAX_NAME_LENGTH}}}")


class KeyType(IntEnum):
    ED25519 = 1  # Signs the note text.
    COSIGNATURE = 4  # Signs a timestamp and the note text.


class VerifierKey(msgspec.Struct, frozen=True, cache_hash=True, dict=True):
    name: str
    key_type: KeyType
    public_key: bytes

    def __post_init__(self) -> None:
        check_key_name(self.name)
        if len(self.public_key) != KEY_SIZE_BYTES:
            raise FormatError(f"public_key has {len(self.public_key)} bytes; expected {KEY_SIZE_BYTES}")

    @cached_property
    def key_id(self) -> bytes:
        digest = sha256(self.name.encode() + b"\n" + bytes([self.key_type]) + self.public_key).digest()
        return digest[:KEY_ID_SIZE_BYTES]

    def encode(self) -> str:
        """Return the vkey: `<name>+<key ID>+<type and public key>`."""
        return _encode_key(self, self.public_key)

    def verify_message(self, message: bytes, signature: bytes) -> None:
        if not is_valid_signature(self.public_key, message, signature):
            raise VerificationError(
                "signature", f"the signature by {self.name}+{self.key_id.hex()} is invalid"
            )


class MessageSigner(Protocol):
    """A private key in memory or in a token. `sign_message` returns a valid signature, or raises."""

    verifier: VerifierKey

    def sign_message(self, message: bytes) -> bytes: ...


class SigningKey:
    def __init__(self, name: str, key_type: KeyType, seed: bytes) -> None:
        self._seed = seed
        public_key, self._secret_key = bindings.crypto_sign_seed_keypair(seed)
        self.verifier = VerifierKey(name, key_type, public_key)

    def __repr__(self) -> str:
        return f"SigningKey(verifier={self.verifier.encode()!r})"

    def rename_key(self, name: str) -> "SigningKey":
        """Return the same key pair under `name`, which gives it another key ID."""
        return SigningKey(name, self.verifier.key_type, self._seed)

    def sign_message(self, message: bytes) -> bytes:
        return bindings.crypto_sign(message, self._secret_key)[:SIGNATURE_SIZE_BYTES]

    def encode(self) -> str:
        """Return the secret: `PRIVATE+KEY+<name>+<key ID>+<type and seed>`."""
        return _PRIVATE_KEY_PREFIX + _encode_key(self.verifier, self._seed)


def check_key_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise FormatError(
            f"key name {name[:40]!r} must have 1 to {MAX_NAME_LENGTH} characters, "
            "with no space, control character or '+'"
        )


def generate_signing_key(name: str, key_type: KeyType, seed: bytes | None = None) -> SigningKey:
    """Create a key from the 32-byte `seed`, or from the operating system's randomness."""
    return SigningKey(name, key_type, os.urandom(KEY_SIZE_BYTES) if seed is None else seed)


@cache_by_size(KEY_CACHE_BYTES, sys.getsizeof)
def parse_verifier_key(vkey: str) -> VerifierKey:
    key = VerifierKey(*_split_key(vkey, "verifier key"))
    if key.encode() != vkey:
        raise FormatError(f"verifier key {key.name} does not have the key ID {key.key_id.hex()}")
    return key


def parse_signing_key(text: str) -> SigningKey:
    """Parse the contents of a key file. Error messages never contain the seed."""
    text = text.strip()
    if not text.startswith(_PRIVATE_KEY_PREFIX):
        raise FormatError(f"signing key does not start with {_PRIVATE_KEY_PREFIX}")
    key = generate_signing_key(*_split_key(text.removeprefix(_PRIVATE_KEY_PREFIX), "signing key"))
    if key.encode() != text:
        raise FormatError(f"signing key {key.verifier.name} does not match its key ID")
    return key


def _encode_key(verifier: VerifierKey, key_bytes: bytes) -> str:
    encoded = base64.b64encode(bytes([verifier.key_type]) + key_bytes).decode()
    return f"{verifier.name}+{verifier.key_id.hex()}+{encoded}"


def _split_key(text: str, description: str) -> tuple[str, KeyType, bytes]:
    if len(text) > MAX_KEY_TEXT_LENGTH:
        raise FormatError(
            f"{description} has length {len(text)}, and the limit is {MAX_KEY_TEXT_LENGTH}: "
            "only Ed25519 keys are supported, not ML-DSA or other types"
        )
    fields = text.split("+", 2)  # The base64 field may contain "+".
    if len(fields) != 3:
        raise FormatError(f"{description} does not have the form <name>+<key ID>+<base64>")
    decoded = parse_base64(fields[2].encode(errors="replace"), description)
    if len(decoded) != 1 + KEY_SIZE_BYTES or decoded[0] not in list(KeyType):
        raise FormatError(f"{description} is not an Ed25519 key of type 1 or 4")
    return fields[0], KeyType(decoded[0]), decoded[1:]
