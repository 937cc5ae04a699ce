"""The identity of a witness, which is a group of one: its cosignature key."""

import functools
from pathlib import Path

from egressgate.storage.group_identity import GroupBinding, GroupIdentity
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import NoteSignature, parse_note
from egressgate.witness.store import LogRecord, read_stored_records


def create_witness_binding(key: VerifierKey) -> GroupBinding:
    return GroupBinding(GroupIdentity("witness", key.encode()), functools.partial(_find_foreign_witness, key))


def _find_foreign_witness(key: VerifierKey, directory: Path) -> str | None:
    """The content is foreign if `key` cannot have written most of its cosigned notes."""
    line_lists = [
        _list_writer_lines(record.cosigned, record.witnessed)
        for record in read_stored_records(directory)
        if isinstance(record, LogRecord) and record.cosigned is not None
    ]
    foreign_lines = [
        lines[-1]
        for lines in line_lists
        if all((line.name, line.key_id) != (key.name, key.key_id) for line in lines)
    ]
    if 2 * len(foreign_lines) <= len(line_lists):
        return None
    return f"witness {foreign_lines[-1].name}+{foreign_lines[-1].key_id.hex()}"


def _list_writer_lines(cosigned: str, witnessed: str | None) -> tuple[NoteSignature, ...]:
    """Return the signature lines that can be those of the witness that stored both notes.

    A witness outside the quorum receives the quorum's lines, and appends its own.
    """
    note = parse_note(cosigned.encode())
    if witnessed is not None and parse_note(witnessed.encode()).signatures == note.signatures[:-1]:
        return note.signatures[-1:]
    return note.signatures
