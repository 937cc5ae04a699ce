"""An in-memory disk that loses and tears unsynced writes, and that can be backed up, erased and damaged."""

import asyncio
import errno
import mmap
import random
import sqlite3
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from tests.support.directories import replace_file_in_steps


@dataclass
class StoredFile:
    """A process reads `content`. A power loss leaves `durable` plus any part of `unsynced`."""

    content: bytearray = field(default_factory=bytearray)
    durable: bytearray = field(default_factory=bytearray)
    unsynced: list[tuple[int, bytes | None]] = field(default_factory=list)  # `None` truncates at the offset.
    synced_count: int = 0
    unreadable_offsets: set[int] = field(default_factory=set)  # Of pages, until they are overwritten.

    def list_unreadable_ranges(self, offset: int, size_bytes: int) -> list[tuple[int, int]]:
        ranges = [(start, min(start + mmap.PAGESIZE, len(self.content))) for start in self.unreadable_offsets]
        return [(start, end) for start, end in ranges if max(start, offset) < min(end, offset + size_bytes)]

    def write(self, offset: int, data: bytes | None) -> None:
        _apply_write(self.content, offset, data)
        self.unsynced.append((offset, data))

    def sync_writes(self, write_count: int) -> None:
        """Make the first `write_count` writes of the file's lifetime durable."""
        count = max(0, write_count - self.synced_count)
        for offset, data in self.unsynced[:count]:
            _apply_write(self.durable, offset, data)
        del self.unsynced[:count]
        self.synced_count += count

    def lose_power(self, generator: random.Random) -> None:
        for offset, data in self.unsynced:
            outcome = generator.choice(("lost", "lost", "kept", "head", "tail"))
            if data and outcome in ("head", "tail"):
                split = generator.randrange(len(data))
                offset, data = (offset, data[:split]) if outcome == "head" else (offset + split, data[split:])
            if outcome != "lost":
                _apply_write(self.durable, offset, data)
        self.unsynced.clear()
        self.content = self.durable.copy()


def _apply_write(content: bytearray, offset: int, data: bytes | None) -> None:
    content.extend(bytes(max(0, offset - len(content))))
    if data is None:
        del content[offset:]
    else:
        content[offset : offset + len(data)] = data


@dataclass(frozen=True)
class Backup:
    files: dict[str, bytes]
    databases: dict[str, bytes]


EMPTY_BACKUP = Backup({}, {})


class FakeFile:
    def __init__(self, disk: "FakeDisk", name: str, stored: StoredFile) -> None:
        self._disk = disk
        self._name = name
        self._stored = stored

    def get_size_bytes(self) -> int:
        return len(self._stored.content)

    def read(self, offset: int, size_bytes: int) -> bytes:
        if self._stored.list_unreadable_ranges(offset, size_bytes):
            raise OSError(errno.EIO, "simulated unreadable page")
        return self.read_with_zero_fill(offset, size_bytes)

    def read_with_zero_fill(self, offset: int, size_bytes: int) -> bytes:
        content = self._stored.content
        for start, end in self._stored.list_unreadable_ranges(offset, size_bytes):
            content = content[:start] + bytes(end - start) + content[end:]
        data = bytes(content[offset : offset + size_bytes])
        self._disk.drive.read_size_bytes += len(data)
        return data

    def append(self, data: bytes) -> None:
        """A full disk stores a prefix, which may hold whole records."""
        written_data = data[: len(data) // 2] if self._disk.drive.is_full else data
        self._write(len(self._stored.content), written_data)
        self._disk.drive.observe_append(self._name, written_data)
        if len(written_data) < len(data):
            raise OSError(errno.ENOSPC, "simulated full disk")

    def overwrite(self, offset: int, data: bytes) -> None:
        assert offset + len(data) <= len(self._stored.content)
        for start, end in self._stored.list_unreadable_ranges(offset, len(data)):
            self._stored.unreadable_offsets.remove(start)
            self._write(start, bytes(end - start))
        self._write(offset, data)

    def truncate(self, size_bytes: int) -> None:
        self._write(size_bytes, None)
        self._stored.unreadable_offsets = {
            each for each in self._stored.unreadable_offsets if each < size_bytes
        }

    async def sync(self) -> None:
        drive, stored = self._disk.drive, self._stored
        write_count = stored.synced_count + len(stored.unsynced)
        await drive.wait_for_sync()
        self._disk.require_attached()
        if drive.is_sync_failing:
            raise OSError(errno.EIO, "simulated sync failure")
        drive.sync_count += 1
        stored.sync_writes(write_count)
        drive.observe_sync(self._name)

    def close(self) -> None:
        pass

    def _write(self, offset: int, data: bytes | None) -> None:
        self._disk.require_attached()
        self._stored.write(offset, None if data is None else bytes(data))


class FakeDirectory:
    """Its files are in `Drive.files`, under the name of the directory and a slash."""

    def __init__(self, disk: "FakeDisk", name: str) -> None:
        self._disk = disk
        self._drive = disk.drive
        self._prefix = f"{name}/"
        self._was_synced = False

    def list_names(self) -> list[str]:
        return [
            path.removeprefix(self._prefix) for path in self._drive.files if path.startswith(self._prefix)
        ]

    def get_size_bytes(self, name: str) -> int | None:
        if (stored := self._drive.files.get(self._prefix + name)) is None:
            return None
        if not self._was_synced:
            self._disk.require_attached()
            self._finish_sync(self._list_changes())
        return len(stored.content)

    async def read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        await asyncio.sleep(0)
        if self._prefix + name not in self._drive.files:
            return b""
        return self._open_file(name).read(offset, size_bytes)

    async def write_range(self, name: str, offset: int, data: bytes) -> None:
        await asyncio.sleep(0)
        if self._drive.is_full:
            raise OSError(errno.ENOSPC, "simulated full disk")
        file = self._open_file(name)
        if file.get_size_bytes() < offset + len(data):
            file.truncate(offset + len(data))
        file.overwrite(offset, data)

    def create_file(self, name: str) -> bool:
        is_absent = self._prefix + name not in self._drive.files
        if is_absent and self._drive.is_full:
            raise OSError(errno.ENOSPC, "simulated full disk")
        self._open_file(name)
        return is_absent

    async def write_existing_range(self, name: str, offset: int, data: memoryview, needs_sync: bool) -> None:
        """A process can be paused between opening the file and writing to it."""
        await asyncio.sleep(0)
        if (stored := self._drive.files.get(path := self._prefix + name)) is None:
            raise FileNotFoundError(errno.ENOENT, "simulated absent file")
        await self._disk.wait_for_write()
        if self._drive.is_full:
            raise OSError(errno.ENOSPC, "simulated full disk")
        file, end = FakeFile(self._disk, path, stored), offset + len(data)
        # No power loss can tear a write of the same bytes.
        if not stored.content[offset:end] == stored.durable[offset:end] == data or stored.unreadable_offsets:
            if file.get_size_bytes() < end:
                file.truncate(end)
            file.overwrite(offset, data)
        if needs_sync:
            await file.sync()

    async def sync_file(self, name: str, size_bytes: int) -> None:
        file = self._open_file(name)
        file.truncate(size_bytes)
        await file.sync()

    replace_file = replace_file_in_steps

    def rename_file(self, source_name: str, target_name: str) -> None:
        self._link_file(target_name, self._drive.files[self._prefix + source_name])
        self._link_file(source_name, None)

    def delete_file(self, name: str) -> None:
        if self._prefix + name in self._drive.files:
            self._drive.observe_deletion(self._prefix + name)
        self._link_file(name, None)

    async def sync_names(self) -> None:
        changes = self._list_changes()
        await self._drive.wait_for_sync()
        self._disk.require_attached()
        if self._drive.is_sync_failing:
            raise OSError(errno.EIO, "simulated sync failure")
        self._drive.sync_count += 1
        self._finish_sync(changes)

    def _list_changes(self) -> set[int]:
        changes = self._drive.unsynced_links.items()
        return {number for number, (path, _) in changes if path.startswith(self._prefix)}

    def _finish_sync(self, changes: set[int]) -> None:
        for number in changes:
            self._drive.unsynced_links.pop(number, None)
        self._was_synced = True

    def _open_file(self, name: str) -> FakeFile:
        if (path := self._prefix + name) not in self._drive.files:
            self._link_file(name, StoredFile())
        return FakeFile(self._disk, path, self._drive.files[path])

    def _link_file(self, name: str, stored: StoredFile | None) -> None:
        self._disk.require_attached()
        drive, path = self._drive, self._prefix + name
        drive.link_count += 1
        drive.unsynced_links[drive.link_count] = path, drive.files.get(path)
        drive.link_file(path, stored)


class FakeDatabase(sqlite3.Connection):
    """An in-memory database that saves its committed image when it is closed."""

    save_image: Callable[[bytes], None] | None = None

    def serialize_image(self) -> bytes:
        return self.serialize() if self.execute("PRAGMA page_count").fetchone()[0] else b""

    def close(self) -> None:
        save_image, self.save_image = self.save_image, None
        if save_image is not None:
            self.rollback()
            try:
                save_image(self.serialize_image())
            except (sqlite3.DatabaseError, UnicodeDecodeError):
                save_image(b"corrupt")
        super().close()


class FakeDisk:
    """One process's view of a `Drive`. It implements `Disk` until the process dies."""

    def __init__(self, drive: "Drive") -> None:
        self.drive = drive
        self._is_attached = True
        self.databases: dict[str, FakeDatabase] = {}
        self.wait_for_write: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)

    def require_attached(self) -> None:
        if not self._is_attached:
            raise OSError(errno.EIO, "the process that opened this disk is dead")

    def detach(self) -> None:
        self._is_attached = False
        for database in self.databases.values():
            database.close()

    def open_file(self, name: str) -> FakeFile:
        self.require_attached()
        return FakeFile(self, name, self.drive.files.setdefault(name, StoredFile()))

    def open_directory(self, name: str) -> FakeDirectory:
        return FakeDirectory(self, name)

    def has_file(self, name: str) -> bool:
        return name in self.drive.files

    def get_free_bytes(self) -> int:
        return self.drive.capacity_bytes - sum(len(file.content) for file in self.drive.files.values())

    def replace_file(self, source_name: str, target_name: str) -> None:
        self.require_attached()
        self.drive.files[target_name] = self.drive.files.pop(source_name)

    def open_database(self, name: str) -> sqlite3.Connection:
        self.require_attached()
        if name in self.databases:
            self.databases[name].close()
        database = self.databases[name] = sqlite3.connect(":memory:", factory=FakeDatabase)
        if image := self.drive.databases.get(name):
            database.deserialize(image)
        database.save_image = lambda image: self.drive.databases.__setitem__(name, image)
        return database

    def delete_database(self, name: str) -> None:
        self.require_attached()
        if name in self.databases:
            self.databases.pop(name).close()
        self.drive.databases.pop(name, None)
        self.drive.durable_databases.pop(name, None)

    def read_marker(self) -> bytes | None:
        return self.drive.marker

    def write_marker(self, marker: bytes) -> None:
        self.require_attached()
        self.drive.marker = marker

    def delete_marker(self) -> None:
        self.require_attached()
        self.drive.marker = None


class Drive:
    """A host's data directory and marker, which outlive its processes."""

    def __init__(self, generator: random.Random) -> None:
        self._random = generator
        self._disk: FakeDisk | None = None
        self.files: dict[str, StoredFile] = {}
        # The changes of names in subdirectories, by number: each path, and the file that it named before.
        self.unsynced_links: dict[int, tuple[str, StoredFile | None]] = {}
        self.link_count = 0
        self.databases: dict[str, bytes] = {}
        self.durable_databases: dict[str, bytes] = {}
        self.marker: bytes | None = None
        self.max_sync_seconds = 0.002
        self.wait_for_sync: Callable[[], Awaitable[None]] = self._sleep_for_sync
        self.observe_append: Callable[[str, bytes], None] = lambda name, data: None
        self.observe_sync: Callable[[str], None] = lambda name: None
        self.observe_deletion: Callable[[str], None] = lambda path: None
        self.capacity_bytes = 2**40  # It is only reported. `is_full` makes appends fail.
        self.is_full = False
        self.is_sync_failing = False
        self.sync_count = 0
        self.read_size_bytes = 0

    def attach_disk(self) -> FakeDisk:
        """Return the `Disk` of a new process. The previous process loses its access."""
        self.detach_disk()
        self._disk = FakeDisk(self)
        return self._disk

    def detach_disk(self) -> None:
        if self._disk is not None:
            self._disk.detach()
            self._disk = None

    def link_file(self, path: str, stored: StoredFile | None) -> None:
        if stored is None:
            self.files.pop(path, None)
        else:
            self.files[path] = stored

    def lose_power(self) -> None:
        self.detach_disk()
        self.marker = None
        while self.unsynced_links and self._random.random() < 0.8:
            self.link_file(*self.unsynced_links.popitem()[1])
        self.unsynced_links.clear()
        for stored in self.files.values():
            stored.lose_power(self._random)
        if self._random.random() < 0.5:
            self.databases = dict(self.durable_databases)
        self.durable_databases = dict(self.databases)

    def take_backup(self) -> Backup:
        """Copy the data directory at this instant. Power loss can also return databases to this state."""
        for database in self._disk.databases.values() if self._disk else ():
            if database.save_image is not None and not database.in_transaction:
                database.save_image(database.serialize_image())
        self.durable_databases = dict(self.databases)
        files = {name: bytes(stored.content) for name, stored in self.files.items()}
        return Backup(files, dict(self.databases))

    def restore_backup(self, backup: Backup) -> None:
        """Replace the data directory. The marker lives elsewhere, and stays."""
        self.detach_disk()
        self.files = {
            name: StoredFile(bytearray(data), bytearray(data)) for name, data in backup.files.items()
        }
        self.unsynced_links.clear()
        self.databases = dict(backup.databases)
        self.durable_databases = dict(backup.databases)

    def flip_bit(self, name: str, bit_offset: int) -> None:
        stored = self.files[name]
        for content in (stored.content, stored.durable):
            if bit_offset // 8 < len(content):
                content[bit_offset // 8] ^= 1 << bit_offset % 8

    async def _sleep_for_sync(self) -> None:
        await asyncio.sleep(self._random.uniform(0.1, 1.0) * self.max_sync_seconds)
