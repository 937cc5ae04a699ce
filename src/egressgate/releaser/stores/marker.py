"""The completion marker, which says that a day's directory will not change again.

A marker that lists each file with its size and digest is a manifest.
"""

import posixpath

import msgspec

from egressgate.errors import InputError, UpgradeNeededError
from egressgate.ledger.entries import ModelVersion
from egressgate.releaser.stores.store import FileEntry, Store
from egressgate.releaser.stores.table_paths import TABLES_DIRECTORY_NAME

MARKER_FILE_NAME = "_SUCCESS"  # The name that Hadoop and Spark write, too.
MARKER_FORMAT = 1
PENDING_MANIFEST_FORMAT = 2  # Of the pending marker of `outcomes seal`.
MAX_LIST_SIZE_BYTES = 2**28  # Of a marker, or of any other list of files.
# OutcomeWriter 0.3.0 and 0.4.0 stored a marker of more than this size after a padded head without the list.
_HEAD_SIZE_BYTES, _HEAD_PREFIX = 2**20, b'{"egressgate_continued"'

TableSchema = dict[str, dict[str, tuple[int, ...]]]  # Shapes, by column and then by tensor name.
TableSchemas = dict[str, TableSchema] | msgspec.UnsetType  # By table name.
MAIN_TABLE_KEY = ""  # In place of a table name.


class Marker(msgspec.Struct, frozen=True):
    """An empty file has the defaults. Unknown fields are ignored, because other tools write their own.

    Every path is relative to the marker's directory. The fields have the files of all tables.
    """

    egressgate_format: int = MARKER_FORMAT
    base_version: int | None = None
    parts: tuple[str, ...] | None = msgspec.field(default=None, name="egressgate_parts")
    sizes_bytes: dict[str, int] | None = msgspec.field(default=None, name="egressgate_size_bytes")
    sha256_digests: dict[str, str] = msgspec.field(default_factory=dict, name="egressgate_sha256")
    # Of a part after OutcomeWriter has undone a late replacement, which gives it another nonce.
    restored_digests: dict[str, str] = msgspec.field(default_factory=dict, name="egressgate_restored_sha256")
    # The files that `outcomes seal` found and left out.
    excluded_paths: tuple[str, ...] | None = msgspec.field(default=None, name="egressgate_excluded")
    # Every named table that the producer writes, whether or not this day has rows in it.
    tables: TableSchemas = msgspec.field(default=msgspec.UNSET, name="egressgate_tables")
    # What writers stored with their parts. A writer without rows stored nothing, so a table may be absent.
    writer_tables: TableSchemas = msgspec.field(default=msgspec.UNSET, name="egressgate_writer_tables")
    # The producer named each file, so the name of a copy, which may come from a cell, holds no day back.
    has_named_files: bool = msgspec.field(default=False, name="egressgate_named_files")

    @property
    def is_manifest(self) -> bool:
        """If so, `parts` selects the day's files. Otherwise it must equal them."""
        return self.parts is not None and self.sizes_bytes is not None

    @property
    def is_sealed(self) -> bool:
        """If so, `outcomes seal` has applied every other rule about the directory's files."""
        return self.is_manifest and self.excluded_paths is not None

    def list_paths(self) -> set[str]:
        return set(map(posixpath.normpath, {*(self.parts or ()), *self.sha256_digests}))


class _TablePart(msgspec.Struct, frozen=True, omit_defaults=True):
    size_bytes: int
    sha256: str
    restored_sha256: str | None = None


class _StoredMarker(Marker, frozen=True):
    """The inherited fields list only the files of the main table."""

    table_parts: dict[str, _TablePart] | msgspec.UnsetType = msgspec.field(
        default=msgspec.UNSET, name="egressgate_table_parts"
    )


def _split_table_parts(marker: Marker) -> _StoredMarker:
    table_parts = {
        path: _TablePart(size_bytes, marker.sha256_digests[path], marker.restored_digests.get(path))
        for path, size_bytes in (marker.sizes_bytes or {}).items()
        if f"/{TABLES_DIRECTORY_NAME}/" in f"/{path}"
    }
    fields = msgspec.structs.asdict(marker)
    if table_parts:
        fields["parts"] = tuple(path for path in marker.parts or () if path not in table_parts)
        for name in ("sizes_bytes", "sha256_digests", "restored_digests"):
            fields[name] = {path: value for path, value in fields[name].items() if path not in table_parts}
    return _StoredMarker(**fields, table_parts=table_parts or msgspec.UNSET)


def _merge_table_parts(stored: _StoredMarker) -> Marker:
    fields = msgspec.structs.asdict(stored)
    if parts := fields.pop("table_parts"):
        fields["parts"] = None if stored.parts is None else tuple(sorted((*stored.parts, *parts)))
        fields["sizes_bytes"] = (stored.sizes_bytes or {}) | {path: parts[path].size_bytes for path in parts}
        fields["sha256_digests"] |= {path: part.sha256 for path, part in parts.items()}
        fields["restored_digests"] |= {
            path: part.restored_sha256 for path, part in parts.items() if part.restored_sha256
        }
    return Marker(**fields)


def check_base_version(base_version: object) -> None:
    try:
        msgspec.convert(base_version, ModelVersion | None)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid base_version: {error}") from None


def encode_marker(marker: Marker) -> bytes:
    if len(data := msgspec.json.encode(_split_table_parts(marker))) > MAX_LIST_SIZE_BYTES:
        raise InputError(
            f"{MARKER_FILE_NAME} would exceed the limit of {MAX_LIST_SIZE_BYTES} bytes; write fewer files"
        )
    return data


def parse_marker(data: bytes, path: str = MARKER_FILE_NAME, max_format: int = MARKER_FORMAT) -> Marker:
    try:
        if data.startswith(_HEAD_PREFIX):
            marker = msgspec.json.decode(data[_HEAD_SIZE_BYTES:], type=_StoredMarker)
        else:
            marker = msgspec.json.decode(data.decode("utf-8-sig").strip() or "{}", type=_StoredMarker)
    except (ValueError, RecursionError):
        example = '{"base_version": 3, "egressgate_parts": ["a.csv"]}'
        raise InputError(
            f"{path} must be empty, or JSON such as {example}, in UTF-8; correct it, "
            "or remove it and run `egressgate outcomes seal`"
        ) from None
    if marker.egressgate_format > max_format:
        raise UpgradeNeededError(f"upgrade needed: {path} has format {marker.egressgate_format}")
    return _merge_table_parts(marker)


def read_marker(store: Store, path: str, max_format: int = MARKER_FORMAT) -> Marker | None:
    entry = store.find_file(path)
    return None if entry is None else parse_marker(read_list_file(store, entry), path, max_format)


def read_list_file(store: Store, entry: FileEntry) -> bytes:
    if entry.size_bytes > MAX_LIST_SIZE_BYTES:
        raise InputError(f"{entry.path} is larger than the limit of {MAX_LIST_SIZE_BYTES} bytes")
    data = bytes(store.read_file(entry)) if entry.size_bytes else b""
    # No checksum covers the marker itself.
    is_marker = posixpath.basename(entry.path) == MARKER_FILE_NAME
    if data and is_marker and not store.is_local and bytes(store.read_file(entry)) != data:
        raise InputError(
            f"{entry.path}: two downloads of the same bytes differ, so one was damaged; try again"
        )
    return data
