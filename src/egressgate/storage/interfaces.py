"""The files and the data directory of a node, as production and the simulator implement them."""

import sqlite3
from typing import Protocol


class File(Protocol):
    """A file in the data directory. A write survives power loss only after `sync` returns."""

    def get_size_bytes(self) -> int: ...

    def read(self, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes` bytes; fewer at the end of the file. An unreadable page raises."""

    def read_with_zero_fill(self, offset: int, size_bytes: int) -> bytes:
        """Like `read`, with zeros for an unreadable page, which the caller's checksums report as damage.

        The page may become readable again, so the result must never justify discarding data.
        """

    def append(self, data: bytes) -> None: ...

    def overwrite(self, offset: int, data: bytes) -> None:
        """Replace bytes within the size of the file. The rest of an unreadable page becomes zeros."""

    def truncate(self, size_bytes: int) -> None: ...

    async def sync(self) -> None:
        """Make all earlier writes durable. After an `OSError` the contents are unknown: stop the node."""

    def close(self) -> None: ...


class Disk(Protocol):
    """One node's data directory, and its marker in the runtime directory, which a reboot erases."""

    def open_file(self, name: str) -> File:
        """Open `name`, durably creating it if it is absent."""

    def has_file(self, name: str) -> bool: ...

    def get_free_bytes(self) -> int: ...

    def replace_file(self, source_name: str, target_name: str) -> None:
        """Atomically and durably rename the synced file `source_name` to `target_name`."""

    def open_database(self, name: str) -> sqlite3.Connection:
        """Open a database for derived state. Power loss may drop its latest transactions, each as a whole."""

    def delete_database(self, name: str) -> None: ...

    def read_marker(self) -> bytes | None: ...

    def write_marker(self, marker: bytes) -> None:
        """Replace the marker atomically with respect to a process crash."""

    def delete_marker(self) -> None: ...
