"""A day that OutcomeWriter publishes to an object store, which has no lock. The marker's list decides.

Completing a day takes four steps, which any writer may finish:

1. Create the pending marker, which holds `base_version` and `tables`.
2. List the parts, with their sizes and digests.
3. Create the marker with that list, unless it exists.
4. Delete the pending marker.

A writer uploads its part, and then looks for the pending marker and the marker, in that order. If it finds
neither, step 2 has not started, and will list the part. Otherwise it looks its part up in the marker.

The pending marker of `outcomes seal` holds its manifest instead, which only that command may publish.
A writer that finds it uploads nothing. One that has already uploaded looks its part up there. The command may
fail and be repeated, so that writer is refused only once it has undone its upload, and no newer list has it.

Every upload names the version that it replaces, so a delayed copy of a request undoes no later write. A
replacement can still arrive after step 2. Its writer therefore first flags the part, and step 2 also records
the digest that it has once restored. The writer then restores those rows, and the releaser accepts no others.

A deletion has no condition. A call that finds its part stored, even with equal content, flags it before it
looks for the markers. The part's creator looks for that flag after them, and so deletes no confirmed part.
"""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, BinaryIO, NamedTuple

from msgspec.structs import replace

from egressgate.errors import ConflictError, FileChangedError
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.marker import (
    MARKER_FILE_NAME,
    PENDING_MANIFEST_FORMAT,
    Marker,
    encode_marker,
    parse_marker,
    read_list_file,
    read_marker,
)
from egressgate.releaser.stores.store import (
    BadRequestError,
    FileEntry,
    StoreOutageError,
    build_change_error,
    convert_file_errors,
)
from egressgate.releaser.writing.completion import (
    PENDING_MARKER_FILE_NAME,
    build_completion_error,
    build_marker,
    build_restored_part,
    find_stored_copy,
    get_replacement_flag_path,
    includes_file,
)
from egressgate.releaser.writing.part_spool import PartData, add_nonce, download_part, spool_part

if TYPE_CHECKING:
    from egressgate.releaser.stores.object_store import ObjectStore

_MAX_ATTEMPT_COUNT = 100
_PENDING_SEAL_MESSAGE = "`outcomes seal` is running or has failed, and may take this part; seal the day again"
_MAX_DOWNLOADED_SIZE_BYTES = 2**16  # Up to this size, a part takes no longer to fetch than its metadata.


class PartUpload(NamedTuple):
    entry: FileEntry
    data: PartData
    replaced_data: PartData | None


class StoreDay:
    def __init__(self, store: "ObjectStore", directory: str) -> None:
        self.directory = PurePosixPath(directory)
        self.endpoint = store.get_endpoint()
        self._store = store
        self._marker_path = f"{directory}/{MARKER_FILE_NAME}"
        self._pending_path = f"{directory}/{PENDING_MARKER_FILE_NAME}"

    def has_file(self, name: str) -> bool:
        with convert_file_errors(path := f"{self.directory}/{name}"):
            return self._retry_after_denial(lambda: self._store.find_file(path)) is not None

    def _retry_after_denial(self, request: Callable[[], object]) -> object:
        """Make the first request of a call. A client keeps its key, even if that is revoked or expired."""
        with suppress(PermissionError, BadRequestError):
            return request()
        self._store.load_credentials()
        return request()

    def publish_part(
        self,
        name: str,
        write_content: Callable[[BinaryIO], object],
        check_conflicts: Callable[[], None],
        inspect_refused_part: Callable[[PartData], None] = lambda _: None,
    ) -> None:
        data = spool_part(write_content)
        try:
            self._publish_data(name, data, check_conflicts)
        except ConflictError:
            inspect_refused_part(data)
            raise

    def has_copy(self, name: str, data: PartData) -> bool:
        with convert_file_errors(path := f"{self.directory}/{name}"):
            return find_stored_copy(self._store, path, data) is not None

    def has_sealed_part(self, name: str, data: PartData) -> bool:
        """Raise InputError if that depends on the next seal, or on a replacement that is not undone."""
        with convert_file_errors(path := f"{self.directory}/{name}"), suppress(FileChangedError):
            marker = self._finish_completion()
            if marker is None or (stored_entry := self._store.find_file(path)) is None:
                return False
            entry = find_stored_copy(self._store, path, data)
            if entry is not None and includes_file(self._store, marker, name, entry):
                return True
            if marker != read_marker(self._store, self._marker_path):
                if entry is not None:
                    raise OSError(_PENDING_SEAL_MESSAGE)
                return False
            # The next seal takes any object under a listed name, even that of a refused write.
            if name not in marker.sha256_digests or includes_file(self._store, marker, name, stored_entry):
                return False
        raise StoreOutageError(
            f"{path} was replaced during sealing and is not restored yet; "
            "try again, and run `outcomes seal` if the error persists"
        )

    def _publish_data(self, name: str, data: PartData, check_conflicts: Callable[[], None]) -> None:
        check_conflicts()
        with convert_file_errors(f"{self.directory}/{name}"):
            if (pending_marker := self._read_pending_marker()) and pending_marker.parts is not None:
                raise build_completion_error(self.directory)
            upload = self._upload_part(name, data, check_conflicts)
            if (marker := self._finish_completion()) is None or _includes_part(marker, name, upload.data):
                return
            if marker == read_marker(self._store, self._marker_path):
                with suppress(OSError):  # Without this, the releaser leaves the part out, or refuses the day.
                    if upload.replaced_data is not None or name not in marker.sha256_digests:
                        self._undo_upload(name, upload)
            elif not self._withdraw_from_pending_seal(name, upload):
                return
        raise build_completion_error(self.directory)

    def _undo_upload(self, name: str, upload: PartUpload) -> FileEntry | None:
        """Return the entry of the restored part, if the upload had replaced one."""
        path = f"{self.directory}/{name}"
        if upload.replaced_data is not None:
            return self._store.write_file(path, build_restored_part(name, upload.replaced_data), upload.entry)
        if self._store.find_file(get_replacement_flag_path(str(self.directory), name)):
            raise OSError(_PENDING_SEAL_MESSAGE)  # Another call with this name may have returned.
        self._store.delete_file(path)
        return None

    def _withdraw_from_pending_seal(self, name: str, upload: PartUpload) -> bool:
        """Return False if a later seal has taken the part. Any error leaves the outcome unknown."""
        restored_entry = self._undo_upload(name, upload)
        if (marker := self._finish_completion()) is None or not _includes_part(marker, name, upload.data):
            return True
        self._store.write_file(f"{self.directory}/{name}", upload.data, restored_entry)
        return False

    def _upload_part(self, name: str, data: PartData, check_conflicts: Callable[[], None]) -> PartUpload:
        path, flag_path = f"{self.directory}/{name}", get_replacement_flag_path(str(self.directory), name)
        replaced_data = None
        for _ in range(_MAX_ATTEMPT_COUNT):
            # Another call can change the object, and so can an attempt of this one whose reply was lost.
            with suppress(FileExistsError, FileChangedError):
                if (entry := self._store.find_file(path)) is not None:
                    stored_data, has_flag = (
                        download_part(self._store, entry),
                        bool(self._store.find_file(flag_path)),
                    )
                    if not has_flag:
                        self._store.write_file(flag_path, b"")
                    # With a flag, the upload of an earlier call that failed may still replace equal content.
                    if stored_data == data and (replaced_data is not None or not has_flag):
                        return PartUpload(entry, data, replaced_data)
                    if self._finish_completion() is not None:
                        raise build_completion_error(self.directory)
                    if not is_writer_part(path):  # An import of another source may have created it since.
                        check_conflicts()
                    replaced_data = stored_data
                    # In S3, earlier content would restore an earlier version.
                    data = add_nonce(data, PurePosixPath(name).suffix, os.urandom(4))
                return PartUpload(self._store.write_file(path, data, entry), data, replaced_data)
        raise OSError(f"the store refused {_MAX_ATTEMPT_COUNT} conditional writes")

    def create_file(self, name: str, data: bytes) -> None:
        """Publish a file whose name determines its content."""
        if not self.has_file(name):
            with convert_file_errors(path := f"{self.directory}/{name}"):
                self._create_file(path, data)

    def publish_marker(self, declaration: Marker) -> Marker:
        """Return the day's marker, which may be an earlier one."""
        with convert_file_errors(self._marker_path):
            self._retry_after_denial(lambda: self._create_pending_marker(declaration))
            if (marker := self._finish_completion(accepts_pending_manifest=False)) is None:
                raise build_change_error(self._marker_path)
        return marker

    def _create_pending_marker(self, marker: Marker) -> None:
        """It replaces that of `outcomes seal`, which may have failed, but not one that writers can finish."""
        store, path, data = self._store, self._pending_path, encode_marker(marker)
        entry = None
        for _ in range(_MAX_ATTEMPT_COUNT):
            # A concurrent call can also delete `entry`.
            with suppress(FileExistsError, *([FileNotFoundError] if entry else [])):
                store.write_file(path, data, entry)
                return
            entry = None
            with suppress(FileChangedError):
                if (stored_entry := store.find_file(path)) is not None:
                    stored_data = read_list_file(store, stored_entry)
                    if (
                        stored_data == data
                        or parse_marker(stored_data, path, PENDING_MANIFEST_FORMAT).parts is None
                    ):
                        return
                entry = stored_entry
        raise OSError(f"the store refused {_MAX_ATTEMPT_COUNT} conditional writes")

    def replace_marker(self, manifest: Marker, confirm_manifest: Callable[[], Marker]) -> None:
        """Complete the day with `confirm_manifest` as step 2. If it raises, completion stays pending."""
        store, path = self._store, self._marker_path
        self._create_pending_marker(replace(manifest, egressgate_format=PENDING_MANIFEST_FORMAT))
        replaced_entry = store.find_file(path)  # A later marker may confirm a part that step 2 did not list.
        marker = confirm_manifest()
        try:
            store.write_file(path, encode_marker(marker), replaced_entry)
        except FileExistsError:  # It may be from an attempt of this call whose reply was lost.
            if read_marker(store, path) != marker:
                raise build_change_error(path) from None
        self._remove_pending_marker()

    def _remove_pending_marker(self) -> None:
        with suppress(OSError):  # The credentials need not have the permission to delete.
            self._store.delete_file(self._pending_path)

    def _fetch_digests(self, entries: list[FileEntry]) -> dict[FileEntry, str]:
        entries = [entry for entry in entries if entry.size_bytes > _MAX_DOWNLOADED_SIZE_BYTES]
        digests = map_requests(self._store.fetch_recorded_digest, entries, is_local=False)
        return {entry: digest for entry, digest in zip(entries, digests, strict=True) if digest}

    def _read_pending_marker(self) -> Marker | None:
        for _ in range(_MAX_ATTEMPT_COUNT):
            with suppress(FileChangedError):  # Another call has removed or replaced it.
                return read_marker(self._store, self._pending_path, PENDING_MANIFEST_FORMAT)
        raise build_change_error(self._pending_path)

    def _finish_completion(self, accepts_pending_manifest: bool = True) -> Marker | None:
        """Run steps 2 to 4 if a writer has run step 1. Return the marker, or else a pending manifest."""
        if (pending_marker := self._read_pending_marker()) is None or pending_marker.parts is not None:
            marker = read_marker(self._store, self._marker_path)
            return pending_marker if marker is None and accepts_pending_manifest else marker
        # S3 also refuses a conditional write while another is in progress, which may yet fail.
        for _ in range(_MAX_ATTEMPT_COUNT):
            with suppress(FileChangedError):  # A flagged part was replaced after the listing.
                own_marker = build_marker(
                    self._store, str(self.directory), pending_marker, self._fetch_digests
                )
                self._create_file(self._marker_path, encode_marker(own_marker))
            if (marker := read_marker(self._store, self._marker_path)) is not None:
                self._remove_pending_marker()
                return marker
        raise OSError(f"the store refused to create {MARKER_FILE_NAME}, which does not exist")

    def _create_file(self, path: str, data: bytes) -> None:
        with suppress(FileExistsError):
            self._store.write_file(path, data)


def _includes_part(marker: Marker, name: str, data: PartData) -> bool:
    if name in marker.sha256_digests:
        return marker.sha256_digests[name] == hashlib.sha256(data).hexdigest()
    return marker.parts is None or name in marker.parts
