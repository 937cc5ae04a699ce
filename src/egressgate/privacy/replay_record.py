"""A release's replay record, in one of libsodium's sealed boxes. docs/protocol.md specifies it."""

from typing import NamedTuple

from nacl.exceptions import CryptoError
from nacl.public import PrivateKey, PublicKey, SealedBox

from egressgate.errors import ActionNeededError, FormatError

RECORD_FORMAT = 1  # It stands for the sampler too.
MAX_READING_BYTES = 4096
_SEED_END = 33


class ReplayRecord(NamedTuple):
    seed: bytes
    reading: bytes  # The releaser's description of its input. It is empty if the request had none.

    def __repr__(self) -> str:
        return "ReplayRecord()"  # With the payload, the seed reveals the exact totals.


def encrypt_record(record: ReplayRecord, public_key: str) -> bytes:
    try:
        box = SealedBox(PublicKey(bytes.fromhex(public_key)))
        return box.encrypt(bytes([RECORD_FORMAT]) + record.seed + record.reading)
    except CryptoError:
        raise ActionNeededError(
            f"the replay key {public_key} is not a usable X25519 key; nothing was charged. "
            "Run `egressgate policy enable-replay` with another key file"
        ) from None


def decrypt_record(data: bytes, key: PrivateKey) -> ReplayRecord:
    """Raise FormatError unless `data` is a record for `key`. A new format needs a new log format."""
    try:
        plaintext = SealedBox(key).decrypt(data)
    except CryptoError:
        raise FormatError("the record is not encrypted to the logged replay key") from None
    if len(plaintext) < _SEED_END or plaintext[0] != RECORD_FORMAT:
        raise FormatError(f"the record does not start with the format {RECORD_FORMAT} and a seed")
    return ReplayRecord(plaintext[1:_SEED_END], plaintext[_SEED_END:])
