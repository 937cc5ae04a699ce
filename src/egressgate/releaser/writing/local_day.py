"""A day that OutcomeWriter publishes to a file system, which several hosts may share.

A writer gives its finished file a staged name, looks for the pending marker and the marker, and then renames
the file. Completing a day creates the pending marker, renames each staged file away, and only then lists the
parts. Only one rename of a staged file succeeds, so a part is either listed or never published.
No call waits for another, so a fork, a signal handler or a paused process blocks nobody.
"""

import errno
import mmap
import os
import posixpath
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from egressgate.errors import ConflictError
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker, encode_marker, read_marker
from egressgate.releaser.stores.store import build_change_error, convert_file_errors
from egressgate.releaser.writing.completion import (
    PENDING_MARKER_FILE_NAME,
    build_completion_error,
    build_marker,
    find_stored_copy,
    includes_file,
)
from egressgate.releaser.writing.part_spool import PartData
from egressgate.storage.files import create_directory, sync_directory

STAGED_PREFIX = (
    "._egressgate-staged"  # Before a temporary name. Every version of the releaser ignores both names.
)


def sync_files(directory: Path, relative_paths: Iterable[str]) -> None:
    """Make the files and their names durable. Exporters rarely do, and a marker must not outlast them."""

    def sync_path(path: Path) -> None:
        with convert_file_errors(str(path)):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            except OSError as error:
                if error.errno not in (errno.EINVAL, errno.EROFS):  # A link may lead to a read-only mount.
                    raise
            finally:
                os.close(descriptor)

    paths = {directory / each for path in map(Path, relative_paths) for each in (path, *path.parents)}
    map_requests(sync_path, sorted(paths), is_local=True)


def _map_staged_file(path: Path) -> PartData:
    try:
        return _map_file(path)
    except OSError:  # It is revoked. If another mount does that after `open`, `mmap` fails with EINVAL.
        return _map_file(path.with_name(path.name.removeprefix(STAGED_PREFIX)))


def _map_file(path: Path) -> PartData:
    with path.open("rb") as file:
        return file.read(1) and memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


class LocalDay:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._marker_path = directory / MARKER_FILE_NAME
        self._pending_path = directory / PENDING_MARKER_FILE_NAME
        create_directory(directory.parent, mode=0o777)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)

    def has_file(self, name: str) -> bool:
        return (self.directory / name).exists()

    def publish_part(
        self,
        name: str,
        write_content: Callable[[BinaryIO], object],
        check_conflicts: Callable[[], None],
        inspect_refused_part: Callable[[PartData], None] = lambda _: None,
    ) -> None:
        with self._stage_file(write_content) as path:
            try:
                self._rename_part(path, self.directory / name, check_conflicts)
            except ConflictError:
                with suppress(FileNotFoundError):  # An import deletes the files of refused ones.
                    inspect_refused_part(_map_staged_file(path))
                raise
        self._sync_parents(name)

    def has_copy(self, name: str, data: PartData) -> bool:
        with convert_file_errors(path := f"{self.directory}/{name}"):
            return find_stored_copy(LOCAL_STORE, path, data) is not None

    def has_sealed_part(self, name: str, data: PartData) -> bool:
        """While completion is pending, no part can change, and the next seal takes each."""
        with convert_file_errors(path := str(self.directory / name)):
            is_pending = self._pending_path.exists()
            marker = read_marker(LOCAL_STORE, str(self._marker_path)) or (Marker() if is_pending else None)
            if marker is None or (entry := find_stored_copy(LOCAL_STORE, path, data)) is None:
                return False
            self._sync_parents(name)
            return includes_file(LOCAL_STORE, marker, name, entry)

    def _rename_part(self, staged_path: Path, part_path: Path, check_conflicts: Callable[[], None]) -> None:
        if self._pending_path.exists():
            raise build_completion_error(self.directory)
        check_conflicts()
        if part_path.parent != self.directory:
            part_path.parent.mkdir(parents=True, exist_ok=True)
        try:
            staged_path.replace(part_path)
        except FileNotFoundError:
            raise build_completion_error(self.directory) from None

    def _sync_parents(self, name: str) -> None:
        for parent in Path(name).parents:
            sync_directory(self.directory / parent)

    def create_file(self, name: str, data: bytes) -> None:
        """Publish a file whose name determines its content, unless the day is complete."""
        if not self.has_file(name):
            self.publish_part(name, lambda file: file.write(data), lambda: None)

    def publish_marker(self, declaration: Marker) -> Marker:
        """Return the day's marker, which may be an earlier one."""
        while (marker := read_marker(LOCAL_STORE, str(self._marker_path))) is None:
            self._attempt_completion(declaration)
        self._remove_pending_marker()
        return marker

    def replace_marker(self, _: Marker, confirm_manifest: Callable[[], Marker]) -> None:
        """`confirm_manifest` runs once no part can be published. If it raises, completion stays pending."""
        self._block_writers()
        marker = confirm_manifest()
        with self._stage_file(lambda file: file.write(encode_marker(marker))) as path:
            try:
                path.replace(self._marker_path)
            except FileNotFoundError:  # A concurrent call completes the day.
                raise build_change_error(str(self._marker_path)) from None
        self._remove_pending_marker()

    def _block_writers(self) -> None:
        with suppress(FileExistsError):
            self._pending_path.touch(exist_ok=False)
        self._revoke_staged_files()

    def _remove_pending_marker(self) -> None:
        sync_directory(self.directory)  # The marker must be durable first.
        with suppress(OSError):
            self._pending_path.unlink()

    def _attempt_completion(self, declaration: Marker) -> None:
        self._block_writers()
        marker = build_marker(LOCAL_STORE, str(self.directory), declaration)
        # A writer syncs its part before the rename, but may have died before it synced the directory.
        paths = {posixpath.dirname(path) if is_writer_part(path) else path for path in marker.list_paths()}
        sync_files(self.directory, paths - {""})
        data = encode_marker(marker)
        with self._stage_file(lambda file: file.write(data)) as path:
            self._revoke_staged_files(own_path=path)  # A concurrent call must not replace this marker.
            if not self._marker_path.is_file():
                with suppress(FileNotFoundError):
                    path.replace(self._marker_path)

    def _revoke_staged_files(self, own_path: Path | None = None) -> None:
        """Rename them, because NFS and FUSE keep a deleted file under a new name while it is open."""
        for name in os.listdir(self.directory):  # noqa: PTH208
            if name.startswith(STAGED_PREFIX) and (path := self.directory / name) != own_path:
                with suppress(FileNotFoundError):
                    path.replace(self.directory / name.removeprefix(STAGED_PREFIX))

    @contextmanager
    def _stage_file(self, write_content: Callable[[BinaryIO], object]) -> Iterator[Path]:
        temporary_path = self.directory / f".{uuid.uuid4().hex}.tmp"
        staged_path = temporary_path.with_name(STAGED_PREFIX + temporary_path.name)
        try:
            with temporary_path.open("x+b") as file:
                write_content(file)
                file.flush()
                os.fsync(file.fileno())
            yield temporary_path.replace(staged_path)
        finally:
            staged_path.unlink(missing_ok=True)
            temporary_path.unlink(missing_ok=True)
