"""C2SP signed-note, with Ed25519 signatures and the timestamped cosignatures of C2SP tlog-cosignature."""

import binascii
import re
import sys
from collections.abc import Iterable

import msgspec

from egressgate.caching import cache_by_size
from egressgate.errors import FormatError, VerificationError
from egressgate.tlog.encoding import MAX_INTEGER, check_size, parse_base64, parse_utf8
from egressgate.tlog.keys import (
    KEY_CACHE_BYTES,
    KEY_ID_SIZE_BYTES,
    KeyType,
    MessageSigner,
    VerifierKey,
    check_key_name,
)

MAX_NOTE_BYTES = 128 * 1024
MAX_SIGNATURES = 100
TIMESTAMP_SIZE_BYTES = 8

_SIGNATURE_PREFIX = "\N{EM DASH} ".encode()
_CONTROL_PATTERN = re.compile(rb"[\x00-\x09\x0b-\x1f]")


class NoteSignature(msgspec.Struct, frozen=True, gc=False):
    """One signature line. For a cosignature, `signature` starts with the timestamp."""

    name: str
    key_id: bytes
    signature: bytes

    def encode(self) -> bytes:
        payload = binascii.b2a_base64(self.key_id + self.signature)
        return b"%b%b %b" % (_SIGNATURE_PREFIX, self.name.encode(), payload)


class Note(msgspec.Struct, frozen=True, gc=False):
    """A text and its signature lines. Nothing in a `Note` is verified: see `verify_signatures`."""

    text: bytes
    signatures: tuple[NoteSignature, ...]

    def encode(self) -> bytes:
        return b"".join([self.text, b"\n", *map(NoteSignature.encode, self.signatures)])

    def add_signatures(self, signatures: Iterable[NoteSignature]) -> "Note":
        """Return a note with `signatures` added. A line replaces one with the same name and key ID."""
        lines = {(line.name, line.key_id): line for line in (*self.signatures, *signatures)}
        return Note(self.text, tuple(lines.values()))


def parse_signature_lines(data: bytes) -> tuple[NoteSignature, ...]:
    check_size(data, MAX_NOTE_BYTES, "signature block")
    if not data.endswith(b"\n"):
        raise FormatError("signature block is empty or does not end with a newline")
    lines = data[:-1].split(b"\n", MAX_SIGNATURES)
    if len(lines) > MAX_SIGNATURES:
        raise FormatError(f"signature block has more than {MAX_SIGNATURES} lines")
    return tuple(map(_parse_signature_line, lines))


def parse_note(data: bytes, max_size_bytes: int = MAX_NOTE_BYTES) -> Note:
    check_size(data, max_size_bytes, "note")
    text, separator, signature_block = data.rpartition(b"\n\n")
    if not separator:
        raise FormatError("note has no blank line before its signatures")
    text += b"\n"
    _check_text(text)
    return Note(text, parse_signature_lines(signature_block))


def sign_text(text: bytes, key: MessageSigner) -> NoteSignature:
    _check_signing_input(text, key, KeyType.ED25519)
    return NoteSignature(key.verifier.name, key.verifier.key_id, key.sign_message(text))


def cosign_text(text: bytes, key: MessageSigner, timestamp_seconds: int) -> NoteSignature:
    _check_signing_input(text, key, KeyType.COSIGNATURE)
    if not 0 <= timestamp_seconds <= MAX_INTEGER:
        raise ValueError(f"timestamp_seconds {timestamp_seconds} is not between 0 and 2^63-1")
    signature = key.sign_message(_build_cosigned_message(text, timestamp_seconds))
    timestamp = timestamp_seconds.to_bytes(TIMESTAMP_SIZE_BYTES, "big")
    return NoteSignature(key.verifier.name, key.verifier.key_id, timestamp + signature)


def select_signatures(
    lines: Iterable[NoteSignature], keys: Iterable[VerifierKey]
) -> tuple[NoteSignature, ...]:
    """Return at most one of `lines` for each of `keys`, so that a signer cannot add other bytes to a note."""
    lines_by_key = {(line.name, line.key_id): line for line in lines}
    return tuple(line for key in keys if (line := lines_by_key.get((key.name, key.key_id))))


def verify_signatures(note: Note, keys: Iterable[VerifierKey]) -> dict[VerifierKey, int]:
    """Map each of `keys` that signed `note` to its latest timestamp, or to 0 if it is not a cosigner.

    Lines by other keys are skipped, so the result may be empty: the caller applies its own quorum rule.
    An invalid signature by one of `keys` raises `VerificationError`.
    """
    timestamps: dict[VerifierKey, int] = {}
    known_keys = {(key.name, key.key_id): key for key in keys}
    for line in note.signatures:
        if (key := known_keys.get((line.name, line.key_id))) is None:
            continue
        if key.key_type is KeyType.ED25519:
            key.verify_message(note.text, line.signature)
            timestamps[key] = 0
            continue
        timestamp_seconds = int.from_bytes(line.signature[:TIMESTAMP_SIZE_BYTES], "big")
        if timestamp_seconds > MAX_INTEGER:
            raise VerificationError("signature", f"the timestamp by {key.name} exceeds 2^63-1")
        message = _build_cosigned_message(note.text, timestamp_seconds)
        key.verify_message(message, line.signature[TIMESTAMP_SIZE_BYTES:])
        timestamps[key] = max(timestamp_seconds, timestamps.get(key, 0))
    return timestamps


def _build_cosigned_message(text: bytes, timestamp_seconds: int) -> bytes:
    return b"cosignature/v1\ntime %d\n%b" % (timestamp_seconds, text)


def _parse_signature_line(line: bytes) -> NoteSignature:
    if not line.startswith(_SIGNATURE_PREFIX):
        raise FormatError("signature line does not start with an em dash and a space")
    encoded_name, _, encoded_payload = line[len(_SIGNATURE_PREFIX) :].partition(b" ")
    name = _parse_key_name(encoded_name)
    payload = parse_base64(encoded_payload, "signature")
    if len(payload) <= KEY_ID_SIZE_BYTES:
        raise FormatError(f"signature by {name} has only {len(payload)} bytes")
    return NoteSignature(name, payload[:KEY_ID_SIZE_BYTES], payload[KEY_ID_SIZE_BYTES:])


@cache_by_size(KEY_CACHE_BYTES, sys.getsizeof)
def _parse_key_name(encoded_name: bytes) -> str:
    name = parse_utf8(encoded_name, "key name")
    check_key_name(name)
    return name


def _check_text(text: bytes) -> None:
    parse_utf8(text, "note text")
    if _CONTROL_PATTERN.search(text) or not text.endswith(b"\n"):
        raise FormatError("note text must end with a newline and contain no other control character")


def _check_signing_input(text: bytes, key: MessageSigner, expected_type: KeyType) -> None:
    _check_text(text)
    if key.verifier.key_type is not expected_type:
        raise ValueError(f"key {key.verifier.name} does not have key_type {expected_type.name}")
