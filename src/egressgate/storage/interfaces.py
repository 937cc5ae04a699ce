"""The files and the data directory of a node, as production and the simulator implement them."""

import sqlite3
from typing import Protocol

from egressgate.errors import UnavailableError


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


class Directory(Protocol):
    """A subdirectory for large files, whose content is read and written beside the event loop.

    The creation, renaming or deletion of a file survives power loss only after `sync_names` returns.
    """

    def list_names(self) -> list[str]: ...

    def get_size_bytes(self, name: str) -> int | None:
        """Return None for an absent file. A name that an earlier process left is durable once reported."""

    async def read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Like `File.read`. An absent file is empty."""

    async def write_range(self, name: str, offset: int, data: bytes | memoryview) -> None:
        """Write at any offset. It creates the file and the directory if they are absent."""

    def create_file(self, name: str) -> bool:
        """Create an empty file, and the directory if that is absent. Return False if the file exists."""

    async def write_existing_range(self, name: str, offset: int, data: memoryview, needs_sync: bool) -> None:
        """Like `write_range`, but raise `FileNotFoundError` if the file is absent.

        With `needs_sync`, also make the file's content durable.
        """

    async def sync_file(self, name: str, size_bytes: int) -> None:
        """Truncate the file to `size_bytes`, and make its content durable."""

    async def replace_file(self, name: str, temporary_name: str, data: bytes) -> None:
        """Atomically and durably give `name` the content `data`. A crash may leave `temporary_name`."""

    def rename_file(self, source_name: str, target_name: str) -> None: ...

    def delete_file(self, name: str) -> None:
        """Delete the file, if it exists."""

    async def sync_names(self) -> None: ...


class Disk(Protocol):
    """One node's data directory, and its marker in the runtime directory, which a reboot erases."""

    def open_file(self, name: str) -> File:
        """Open `name`, durably creating it if it is absent."""

    def open_directory(self, name: str) -> Directory:
        """Return the subdirectory `name`. This does no I/O."""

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


class ObjectStoreError(UnavailableError):
    """An object store is down, slow, full or refusing. The message names it, and has no credential."""


class SilentStoreError(ObjectStoreError):
    """The store has not answered, so a repetition would only delay the error."""


class ObjectClient(Protocol):
    """An object store, below one prefix. Each method raises `ObjectStoreError` within a timeout.

    A write that has failed may still take effect. Reads and listings show every write that has returned.
    """

    description: str  # For messages.

    async def put_object(self, key: str, data: bytes | memoryview) -> None:
        """Send one request, and return once the store has confirmed the whole object.

        No key of data may be written twice. In distributed MinIO, an aborted overwrite deletes the object.
        """

    async def read_object(self, key: str, offsets: slice | None = None) -> memoryview | None:
        """Return None if the object or its bucket is absent."""

    async def list_keys(self, directory: str) -> list[str]:
        """Return the key of every object below `directory`."""

    async def delete_object(self, key: str) -> None:
        """Delete the object, if it exists."""
