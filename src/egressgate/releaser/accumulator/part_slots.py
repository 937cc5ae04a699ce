"""Replaces the summed part at its fixed name, on condition that nobody else has, and that the day is open.

Each slot follows its kind of day's protocol (parts/local_day.py, parts/store_day.py), so a part whose write
returns is in the day once that is sealed.
"""

import errno
import fcntl
import hashlib
import io
import mmap
import os
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, Protocol, cast

from egressgate.errors import FileChangedError, UnavailableError
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker, read_marker
from egressgate.releaser.stores.store import FileEntry, Store, build_change_error
from egressgate.releaser.writing.completion import (
    PENDING_MARKER_FILE_NAME,
    build_completion_error,
    get_replacement_flag_path,
)
from egressgate.releaser.writing.local_day import STAGED_PREFIX, LocalDay
from egressgate.releaser.writing.part_spool import PartData, download_part
from egressgate.releaser.writing.store_day import PartUpload, StoreDay

if TYPE_CHECKING:
    from egressgate.releaser.stores.object_store import ObjectStore

_MAX_UPLOAD_COUNT = 3
_TAIL_SIZE_BYTES = 72  # Of a summed part: its signature and its nonce.

WriteContent = Callable[[BinaryIO], object]


class PartSlot(Protocol):
    """A failure is an OSError or an InputError."""

    store: Store
    path: str

    def find_part(self) -> FileEntry | None:
        """Return the stored part, which is durable. A day that is open afterwards will have its units."""

    def is_sealed(self) -> bool:
        """Return whether sealing has started."""

    def read_manifest(self) -> Marker | None:
        """Return the marker that decides on the part, or None while that is still to be listed."""

    def replace_part(self, replaced_entry: FileEntry | None, write_content: WriteContent) -> None:
        """Raise ConflictError if the day is sealed, or if the slot no longer holds `replaced_entry`."""


def open_slot(store: Store, day_directory: str, name: str) -> PartSlot:
    if store.is_local:
        return _LocalSlot(Path(day_directory), name)
    return _StoreSlot(cast("ObjectStore", store), day_directory, name)


class _UncachedFile(io.FileIO):
    """Writes aligned totals with `O_DIRECT`. Filling the page cache takes two to six times as long."""

    def write(self, data: Any) -> int:
        rest = view = memoryview(data).cast("B")
        if size_bytes := len(view) - len(view) % mmap.PAGESIZE:
            try:
                fcntl.fcntl(self, fcntl.F_SETFL, os.O_DIRECT)
                rest = view[super().write(view[:size_bytes]) :]
            except OSError as error:
                if error.errno != errno.EINVAL:  # The file system, the address or the offset rules it out.
                    raise
            fcntl.fcntl(self, fcntl.F_SETFL, 0)
        while rest:
            rest = rest[super().write(rest) :]
        return len(view)


class _LocalSlot(LocalDay):
    """A writer stages its file, deletes every other staged file of the slot, compares the part, and renames.

    Of two writers, the later one either deletes the file of the earlier one or finds its part. So the
    comparison needs no lock, which a paused process would hold.
    """

    def __init__(self, directory: Path, name: str) -> None:
        super().__init__(directory)
        self.store: Store = LOCAL_STORE
        self.path, self._name = str(directory / name), name
        # With 16 further digits, this is the name of a temporary file of OutcomeWriter, which readers ignore.
        self._temporary_prefix = "." + hashlib.sha256(name.encode()).hexdigest()[:16]

    def find_part(self) -> FileEntry | None:
        if (entry := LOCAL_STORE.find_file(self.path)) is not None:
            self._sync_parents(self._name)  # Its writer may have died before it did.
        return entry

    def is_sealed(self) -> bool:
        return self.has_file(PENDING_MARKER_FILE_NAME) or self.has_file(MARKER_FILE_NAME)

    def read_manifest(self) -> Marker | None:
        return read_marker(LOCAL_STORE, str(self.directory / MARKER_FILE_NAME))

    def replace_part(self, replaced_entry: FileEntry | None, write_content: WriteContent) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        temporary_path = self.directory / f"{self._temporary_prefix}{secrets.token_hex(8)}.tmp"
        staged_path = temporary_path.with_name(STAGED_PREFIX + temporary_path.name)
        self._delete_files(self._temporary_prefix)  # A killed writer's file is as large as the part.
        try:
            with _UncachedFile(temporary_path, "x") as file:
                write_content(file)
                os.fsync(file.fileno())
            temporary_path.replace(staged_path)
            self._delete_files(STAGED_PREFIX + self._temporary_prefix, own_name=staged_path.name)
            self._check_conflicts(replaced_entry)
            Path(self.path).parent.mkdir(parents=True, exist_ok=True)
            staged_path.replace(self.path)
        except FileNotFoundError:
            self._check_conflicts(replaced_entry)
            raise UnavailableError(
                f"another accumulator is writing {self.path}; run only one for a directory"
            ) from None
        finally:
            staged_path.unlink(missing_ok=True)
            temporary_path.unlink(missing_ok=True)
        self._sync_parents(self._name)

    def _check_conflicts(self, replaced_entry: FileEntry | None) -> None:
        if self.is_sealed():
            raise build_completion_error(self.directory)
        if LOCAL_STORE.find_file(self.path) != replaced_entry:
            raise build_change_error(self.path)

    def _delete_files(self, prefix: str, own_name: str = "") -> None:
        for path in self.directory.iterdir():
            if path.name.startswith(prefix) and path.name != own_name:
                path.unlink(missing_ok=True)


class _StoreSlot(StoreDay):
    """It keeps the last upload in `TMPDIR`, to restore that if the next one arrives after the seal."""

    def __init__(self, store: "ObjectStore", directory: str, name: str) -> None:
        super().__init__(store, directory)
        self.store: Store = store
        self.path, self._name = f"{directory}/{name}", name
        self._replaced_entry: FileEntry | None = None
        self._last_upload: PartUpload | None = None

    def find_part(self) -> FileEntry | None:
        return self._store.find_file(self.path)

    def is_sealed(self) -> bool:
        return self.has_file(PENDING_MARKER_FILE_NAME) or self.has_file(MARKER_FILE_NAME)

    def read_manifest(self) -> Marker | None:
        return self._finish_completion()

    def replace_part(self, replaced_entry: FileEntry | None, write_content: WriteContent) -> None:
        self._replaced_entry = replaced_entry
        self.publish_part(self._name, write_content, lambda: None)

    def _upload_part(self, name: str, data: PartData, check_conflicts: Callable[[], None]) -> PartUpload:
        replaced_entry, replaced_data = self._replaced_entry, None
        if replaced_entry is not None:
            is_kept = self._last_upload is not None and self._last_upload.entry == replaced_entry
            replaced_data = (
                self._last_upload.data
                if self._last_upload and is_kept
                else download_part(self._store, replaced_entry)
            )
            self._create_file(get_replacement_flag_path(str(self.directory), name), b"")
        if self.is_sealed():
            raise build_completion_error(self.directory)
        self._last_upload = PartUpload(self._write_object(data, replaced_entry), data, None)
        for content in (data, replaced_data):
            if isinstance(content, memoryview):  # The pages of its file would count as this process's memory.
                cast(mmap.mmap, content.obj).madvise(mmap.MADV_DONTNEED)
        return self._last_upload._replace(replaced_data=replaced_data)

    def _write_object(self, data: PartData, replaced_entry: FileEntry | None) -> FileEntry:
        for _ in range(_MAX_UPLOAD_COUNT):
            with suppress(FileExistsError, FileNotFoundError if replaced_entry else FileExistsError):
                return self._store.write_file(self.path, data, replaced_entry)
            # S3 also refuses a conditional write while another is in progress, which may yet fail.
            if (entry := self.find_part()) != replaced_entry:
                tail = bytes(data[-_TAIL_SIZE_BYTES:])
                with suppress(FileChangedError):  # The reply to an attempt of this upload may have been lost.
                    if entry and self._store.read_file(entry, -_TAIL_SIZE_BYTES) == tail:
                        return entry
                raise build_change_error(self.path)
        raise OSError(f"the store refused {_MAX_UPLOAD_COUNT} conditional writes")
