"""Signing of the owner's statements, with a key file, a PKCS#11 token or detached signatures."""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from egressgate.errors import FormatError, InputError, UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import Command, GapAcknowledgement, Resume
from egressgate.ledger.roster import Roster, Supersession
from egressgate.ledger.statement import Statement, parse_statement, parse_statement_text
from egressgate.owner.files import read_text_file, reserve_key_file
from egressgate.owner.token_key import TOKEN_KEY_SUFFIX, TokenKey, load_message_signer
from egressgate.storage.files import write_file
from egressgate.tlog.keys import KeyType, MessageSigner, SigningKey, generate_signing_key
from egressgate.tlog.note import Note, parse_signature_lines, sign_text

SIGNATURE_SUFFIX = ".sig"
UNSIGNED_DIRECTORY_NAME = "unsigned"

_Unsigned = TypeVar("_Unsigned", Command, Roster)

logger = logging.getLogger(__name__)


class SignatureNeededError(InputError):
    """The owner's key is offline. The command continues when it is run again with the signatures present."""

    code = "signature-needed"

    def __init__(self, owner_key: str, statement_files: Sequence[Path]) -> None:
        super().__init__(
            f"the key {owner_key} is not on this machine. Run `egressgate policy sign` where it is, on "
            f"{' '.join(map(str, statement_files))}; copy each {SIGNATURE_SUFFIX} file beside its statement; "
            "then run this command again"
        )
        self.statement_files = statement_files


@dataclass(frozen=True, slots=True)
class Signer:
    key_directory: Path
    archive_directory: Path

    def sign_statements(self, statements: Sequence[Statement], owner_key: str) -> list[str]:
        """Return each statement as a note signed by the verifier key `owner_key`."""
        if (key := self.find_key(owner_key)) is not None:
            return [statement.sign_note(key) for statement in statements]
        files = [self._write_unsigned_statement(statement) for statement in statements]
        if unsigned_files := [file for file in files if not file.with_suffix(SIGNATURE_SUFFIX).exists()]:
            raise SignatureNeededError(owner_key, unsigned_files)
        return [
            _attach_signature(statement, file.with_suffix(SIGNATURE_SUFFIX), owner_key)
            for statement, file in zip(statements, files, strict=True)
        ]

    def select_command(self, command: Command, time_seconds: int) -> Command:
        """Return `command` with the expiry of an earlier run's statement, if that is after `time_seconds`.

        Otherwise a detached signature that arrives on a later day would not match the statement.
        """
        for _, earlier in self._read_unsigned_statements(Command):
            is_valid = time_seconds < (earlier.expires_at or 0) <= (command.expires_at or 0)
            if is_valid and earlier == replace(command, expires_at=earlier.expires_at):
                return earlier
        return command

    def list_signed_rosters(self, owner_key: str) -> list[str]:
        """Return the note of each roster that has a detached signature of `owner_key`."""
        notes = []
        for file, roster in self._read_unsigned_statements(Roster):
            with contextlib.suppress(InputError):
                notes.append(_attach_signature(roster, file.with_suffix(SIGNATURE_SUFFIX), owner_key))
        return notes

    def remove_resume_signatures(self) -> None:
        """Remove each detached signature of a resume without `stop_id`, which a restore can make valid."""
        for file, command in self._read_unsigned_statements(Command):
            if command.action == Resume():
                file.with_suffix(SIGNATURE_SUFFIX).unlink(missing_ok=True)

    def _read_unsigned_statements(self, statement_type: type[_Unsigned]) -> Iterator[tuple[Path, _Unsigned]]:
        directory = self.archive_directory / UNSIGNED_DIRECTORY_NAME
        for file in sorted(directory.glob(f"{statement_type.kind}-*.txt")):
            # `sign_statements` rewrites a damaged file, and does not use one of a newer format.
            with contextlib.suppress(InputError, UpgradeNeededError):
                if isinstance(statement := read_unsigned_statement(file), statement_type):
                    yield file, statement

    def find_key(self, owner_key: str) -> MessageSigner | None:
        """Return None if the key is offline.

        An invalid `*.key` may be another program's. It raises only if no file has `owner_key`, and only
        under the name of a generated key, `owner-*.key`.
        """
        errors = {}
        for path in list_key_files(self.key_directory):
            try:
                if (key := load_message_signer(path)).verifier.encode() == owner_key:
                    return key
            except InputError as error:
                if path.suffix == TOKEN_KEY_SUFFIX:
                    raise
                errors[path] = str(error)
        if any(path.match("owner-*.key") for path in errors):
            raise InputError("; ".join(errors.values()))
        for message in errors.values():
            logger.warning("a key file is ignored: %s", message)
        return None

    def list_verifier_keys(self) -> tuple[str, ...]:
        """Return the verifier key of each usable file in `key_directory`. `find_key` reports the others."""
        keys = []
        for path in list_key_files(self.key_directory):
            with contextlib.suppress(InputError):
                keys.append(load_message_signer(path).verifier.encode())
        return tuple(dict.fromkeys(keys))

    def register_key(self, key: str | TokenKey) -> str:
        """Return the verifier key of an offline key, or of a token's key, which then signs commands."""
        if isinstance(key, str):
            return key
        key.write_reference(self.key_directory / f"owner-{key.verifier.key_id.hex()}{TOKEN_KEY_SUFFIX}")
        return key.config.verifier_key

    def _write_unsigned_statement(self, statement: Statement) -> Path:
        text = statement.encode_text()
        name = f"{statement.kind}-{compute_digest(text)[:16]}.txt"
        file = self.archive_directory / UNSIGNED_DIRECTORY_NAME / name
        write_file(file, text)
        return file


def list_key_files(directory: Path) -> list[Path]:
    """Return references to tokens first, so that a key that was imported into a token signs there."""
    return [*sorted(directory.glob(f"*{TOKEN_KEY_SUFFIX}")), *sorted(directory.glob("*.key"))]


def _attach_signature(statement: Statement, signature_file: Path, owner_key: str) -> str:
    try:
        signatures = parse_signature_lines(read_text_file(signature_file).encode())
        note = Note(statement.encode_text(), signatures).encode().decode()
        parse_statement(note, type(statement)).verify_signer(owner_key)
    except VerificationError as error:
        raise InputError(
            f"{signature_file} is not the owner's signature of its statement: {error}"
        ) from error
    return note


def read_unsigned_statement(statement_file: Path) -> Command | Roster | Supersession | GapAcknowledgement:
    """Parse a file that awaits a detached signature. Only statements that an owner makes are accepted."""
    text = read_text_file(statement_file).encode()
    try:
        if text.startswith(b"egressgate/roster/"):
            return parse_statement_text(text, Roster)
        if text.startswith(b"egressgate/supersession/"):
            return parse_statement_text(text, Supersession)
        if text.startswith(b"egressgate/gap-acknowledgement/"):
            return parse_statement_text(text, GapAcknowledgement)
        return parse_statement_text(text, Command)
    except FormatError as error:
        raise InputError(f"{statement_file} is not a command or a roster: {error.detail}") from error


def write_detached_signature(statement: Statement, statement_file: Path, key: MessageSigner) -> Path:
    if key.verifier.key_type != KeyType.ED25519:
        raise InputError(f"{key.verifier.name} is a cosignature key, not an owner's key")
    signature_file = statement_file.with_suffix(SIGNATURE_SUFFIX)
    write_file(signature_file, sign_text(statement.encode_text(), key).encode())
    return signature_file


def write_key_file(path: Path, key: SigningKey) -> None:
    write_file(path, f"{key.encode()}\n".encode(), is_secret=True)


def create_key_file(path: Path, name: str, key_type: KeyType = KeyType.ED25519) -> str:
    """Generate a key in the new file `path`, and return its verifier key."""
    try:
        key = generate_signing_key(name, key_type)
    except FormatError as error:
        raise InputError(error.detail) from error
    with reserve_key_file(path):
        write_key_file(path, key)
    return key.verifier.encode()
