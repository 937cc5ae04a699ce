"""Signed statements: one canonical JSON value inside a C2SP signed note."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import ClassVar, Generic, TypeVar

import msgspec

from egressgate.errors import FormatError, SignatureError, UpgradeNeededError
from egressgate.ledger.canonical import compute_digest, decode_canonical, encode_canonical
from egressgate.tlog.keys import KeyType, MessageSigner, parse_verifier_key
from egressgate.tlog.note import MAX_NOTE_BYTES, Note, parse_note, sign_text, verify_signatures

STATEMENT_VERSION = 1
_TEXT_PATTERN = re.compile(rb"egressgate/([a-z-]+)/v([1-9][0-9]{0,8})\n([^\n]+)\n")


class Statement(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class. `kind` is part of the signed text, so a signature is valid for one kind only."""

    kind: ClassVar[str]
    max_note_bytes: ClassVar[int] = MAX_NOTE_BYTES

    def encode_text(self) -> bytes:
        """Return the exact bytes that a signer signs."""
        return b"egressgate/%s/v%d\n%s\n" % (self.kind.encode(), STATEMENT_VERSION, encode_canonical(self))

    def sign_note(self, key: MessageSigner, *other_keys: MessageSigner) -> str:
        """Return the statement as a signed note. With `other_keys`, readers need `select_signature`."""
        text = self.encode_text()
        return Note(text, tuple(sign_text(text, each) for each in (key, *other_keys))).encode().decode()


Body = TypeVar("Body", bound=Statement)


@dataclass(frozen=True, slots=True)
class SignedStatement(Generic[Body]):
    """A parsed statement whose signature has not been checked yet."""

    body: Body
    note: Note

    def verify_signer(self, key: str) -> Body:
        """Return the body if the verifier key `key` signed it."""
        verifier = parse_verifier_key(key)
        if verifier.key_type != KeyType.ED25519 or not verify_signatures(self.note, [verifier]):
            raise SignatureError(f"{self.body.kind}-signature", f"not signed by {verifier.name}")
        return self.body

    def compute_text_digest(self) -> str:
        return compute_digest(self.note.text)


def parse_statement_text(text: bytes, body_type: type[Body]) -> Body:
    """Parse the unsigned text of a statement."""
    match = _TEXT_PATTERN.fullmatch(text)
    if match is None or match[1].decode() != body_type.kind:
        raise FormatError(f"the note is not a {body_type.kind} statement")
    if int(match[2]) != STATEMENT_VERSION:
        raise UpgradeNeededError(f"upgrade needed: the {body_type.kind} statement has format {int(match[2])}")
    body: Body = decode_canonical(match[3], body_type)
    return body


def select_signature(note_text: str, key: str, max_size_bytes: int = MAX_NOTE_BYTES) -> str | None:
    """Return the note with only the unverified signature that names `key`, or None without one."""
    note = parse_note(note_text.encode(), max_size_bytes)
    lines = [line for line in note.signatures if key.startswith(f"{line.name}+{line.key_id.hex()}+")]
    return Note(note.text, (lines[0],)).encode().decode() if lines else None


def verify_any_signer(note_text: str, body_type: type[Body], keys: Sequence[str]) -> Body:
    """Verify the signature of the last of `keys` that the note names, and return the body."""
    for key in reversed(keys):
        if (note := select_signature(note_text, key)) is not None:
            return parse_statement(note, body_type).verify_signer(key)
    return parse_statement(note_text, body_type).verify_signer(keys[-1])


def parse_statement(note_text: str, body_type: type[Body]) -> SignedStatement[Body]:
    """Parse a signed statement. It has exactly one signature, so it cannot carry unsigned data."""
    note = parse_note(note_text.encode(), body_type.max_note_bytes)
    if len(note.signatures) != 1:
        raise FormatError(f"a {body_type.kind} statement has 1 signature, not {len(note.signatures)}")
    return SignedStatement(parse_statement_text(note.text, body_type), note)
