"""The operator's copy of the model log's entries since its newest version, which are all of roster changes.

The model log has no successor, and its backups follow merges. Only these bytes can end the halt of a log that
was restored, together with its mirror, to before a roster change.
"""

from typing import Literal

import msgspec

from egressgate.api.vendor import RosterEntries
from egressgate.owner.archive import Archive
from egressgate.owner.files import read_json_file, write_json_file

_FILE_NAME = "roster-entries.json"


class _EntriesCopy(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    start: int
    entries: list[bytes]


def store_roster_entries(archive: Archive, entries: RosterEntries) -> None:
    """There are none if a version has followed the change. That version gets its own backup."""
    if entries.entries:
        write_json_file(
            archive.directory / _FILE_NAME, _EntriesCopy(start=entries.start, entries=entries.entries)
        )


def read_roster_entries(archive: Archive) -> RosterEntries | None:
    if not (path := archive.directory / _FILE_NAME).exists():
        return None
    copy = read_json_file(path, _EntriesCopy)
    return RosterEntries(start=copy.start, entries=copy.entries)
