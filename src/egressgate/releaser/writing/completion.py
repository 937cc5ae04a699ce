"""What completing a day means to OutcomeWriter, in a file system and in an object store."""

import hashlib
from collections.abc import Callable, Mapping
from pathlib import PurePath

from msgspec.structs import replace

from egressgate.errors import ConflictError
from egressgate.releaser.parts.part_format import TRAILER_SIZE_BYTES, is_writer_part
from egressgate.releaser.sources.checksums import compute_sha256_digests
from egressgate.releaser.sources.declared_tables import merge_declarations, read_declarations
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.stores.marker import Marker
from egressgate.releaser.stores.store import FileEntry, Store
from egressgate.releaser.writing.part_spool import MAX_MEMORY_SIZE_BYTES, PartData, add_nonce, download_part

# Every version of the releaser ignores a name that starts with "._".
PENDING_MARKER_FILE_NAME = "._SUCCESS.pending"


def get_replacement_flag_path(directory: str, name: str) -> str:
    """Return the path of the empty object that precedes any repeated write of the part `name` in a store."""
    parent, _, file_name = f"{directory}/{name}".rpartition("/")
    return f"{parent}/._{file_name}.replaced"


def build_manifest(directory: str, digests: Mapping[FileEntry, str], declaration: Marker) -> Marker:
    """Return `declaration` with the list of the files of `digests`, which are under `directory`."""
    entries = {entry.path.removeprefix(f"{directory}/"): entry for entry in sorted(digests)}
    return replace(
        declaration,
        parts=tuple(entries),
        sizes_bytes={path: entry.size_bytes for path, entry in entries.items()},
        sha256_digests={path: digests[entry] for path, entry in entries.items()},
    )


def add_writer_records(store: Store, directory: str, manifest: Marker, entries: list[FileEntry]) -> Marker:
    """Return `manifest` with what writers left among the day's `entries`: declarations and flags."""
    entries_by_path, restored_digests = {entry.path: entry for entry in entries}, {}
    for name in manifest.sha256_digests:
        if get_replacement_flag_path(directory, name) in entries_by_path:
            data = build_restored_part(name, download_part(store, entries_by_path[f"{directory}/{name}"]))
            restored_digests[name] = hashlib.sha256(data).hexdigest()
    tables = merge_declarations([manifest.writer_tables, *read_declarations(store, entries).values()])
    return replace(manifest, restored_digests=restored_digests, writer_tables=tables)


def build_marker(
    store: Store,
    directory: str,
    declaration: Marker,
    find_digests: Callable[[list[FileEntry]], dict[FileEntry, str]] = lambda _: {},
) -> Marker:
    """Return the manifest of the outcome files that are now under `directory`.

    Only the files for which `find_digests` has no SHA-256 digest are read.
    """
    entries = store.list_files(directory)
    outcome_entries = [entry for entry in entries if not is_ignored_path(entry.path)]
    digests = find_digests(outcome_entries)
    other_entries = [entry for entry in outcome_entries if entry not in digests]
    digests.update(zip(other_entries, compute_sha256_digests(store, other_entries), strict=True))
    return add_writer_records(store, directory, build_manifest(directory, digests, declaration), entries)


def build_restored_part(name: str, data: PartData) -> PartData:
    """In S3, `data` itself would restore the version that a delayed upload names as its condition."""
    return add_nonce(data, PurePath(name).suffix, hashlib.sha256(data).digest()[:4])


def find_stored_copy(store: Store, path: str, data: PartData) -> FileEntry | None:
    """Return the entry of `path` if it is the part `data`, apart from any nonce."""
    if (entry := store.find_file(path)) is None or entry.size_bytes != len(data):
        return None
    view = memoryview(data)[: -TRAILER_SIZE_BYTES if is_writer_part(path) else None]
    for start in range(0, len(view), MAX_MEMORY_SIZE_BYTES):
        chunk = bytes(view[start : start + MAX_MEMORY_SIZE_BYTES])
        if bytes(store.read_file(entry, start, start + len(chunk))) != chunk:
            return None
    return entry


def includes_file(store: Store, marker: Marker, name: str, entry: FileEntry) -> bool:
    if name not in marker.sha256_digests:
        return marker.parts is None or name in marker.parts
    (digest,) = compute_sha256_digests(store, [entry])
    return digest in (marker.sha256_digests[name].lower(), marker.restored_digests.get(name))


def build_completion_error(directory: PurePath) -> ConflictError:
    return ConflictError(f"{directory} is already complete; write to a later window")
