"""Reads the log in a data directory before its node starts, to establish which group wrote it."""

from collections.abc import Iterator
from pathlib import Path

from egressgate.errors import FormatError
from egressgate.raft.storage import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.storage.entries import HEADER_SIZE_BYTES, EntryKind, decode_entry, parse_encoded_size_bytes
from egressgate.storage.files import read_checksummed_range
from egressgate.storage.group_identity import IDENTITY_FILE_NAME


def iterate_stored_records(directory: Path, file_name: str = ENTRY_FILE_NAME) -> Iterator[bytes]:
    """Yield each intact application record, committed or not, up to the first unreadable entry header."""
    return filter(None, _scan_log(directory / file_name))


def discard_anonymous_log(directory: Path) -> None:
    """Empty a log that has neither an identity file nor an application record.

    It holds no data, and nothing shows whose it is. If it is another group's, its term could win an election.
    """
    if not (directory / IDENTITY_FILE_NAME).exists() and not any(
        True for _ in _scan_log(directory / ENTRY_FILE_NAME)
    ):
        for name in (INDEX_FILE_NAME, ENTRY_FILE_NAME):
            (directory / name).unlink(missing_ok=True)


def _scan_log(path: Path) -> Iterator[bytes | None]:
    """Yield each application record, and None for each damaged entry."""
    if not path.exists():
        return
    with path.open("rb") as file:
        offset = 0
        while header := read_checksummed_range(file.fileno(), offset, HEADER_SIZE_BYTES):
            try:
                encoded = read_checksummed_range(file.fileno(), offset, parse_encoded_size_bytes(header))
            except FormatError:
                yield None
                return
            offset += len(encoded)
            try:
                entry = decode_entry(encoded)
            except FormatError:
                yield None
            else:
                if entry.kind == EntryKind.APPLICATION:
                    yield entry.get_data()
