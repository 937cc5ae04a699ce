"""The completion marker, which says that a day's directory will not change again, and may list its parts."""

import posixpath
from collections.abc import Collection

import msgspec

from egressgate.errors import InputError, UpgradeNeededError
from egressgate.ledger.entries import ModelVersion
from egressgate.releaser.parts.part_format import ROW_PART_SUFFIX, TABLE_PART_SUFFIX
from egressgate.releaser.sources.store import FileEntry, Store

MARKER_FILE_NAME = "_SUCCESS"  # The name that Hadoop and Spark write, too.
MARKER_FORMAT = 1
MAX_MARKER_SIZE_BYTES = 2**28
# A releaser of 0.2.0 parses only this much, so a larger marker follows a padded head without the list.
_HEAD_SIZE_BYTES = 2**20
_PARTS_FIELD, _CONTINUED_FIELD = "egressgate_parts", "egressgate_continued"
_DIGESTS_FIELD = "egressgate_sha256"


class Marker(msgspec.Struct, frozen=True):
    """An empty file has the defaults. Unknown fields are ignored, because other tools write their own."""

    egressgate_format: int = MARKER_FORMAT
    base_version: int | None = None
    # The path of every outcome file, relative to the marker's directory.
    parts: tuple[str, ...] | None = msgspec.field(default=None, name=_PARTS_FIELD)
    # By path, for any of those files. OutcomeWriter lists the parts that an upload could still replace.
    sha256_digests: dict[str, str] = msgspec.field(default_factory=dict, name=_DIGESTS_FIELD)
    # Of the same parts, after OutcomeWriter has undone a late replacement, which gives them another nonce.
    restored_digests: dict[str, str] = msgspec.field(default_factory=dict, name="egressgate_restored_sha256")


def check_base_version(base_version: object) -> None:
    try:
        msgspec.convert(base_version, ModelVersion | None)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid base_version: {error}") from None


def encode_marker(marker: Marker) -> bytes:
    data = msgspec.json.encode(marker)
    if len(data) <= _HEAD_SIZE_BYTES:
        return data
    head = msgspec.json.encode({_CONTINUED_FIELD: True, "base_version": marker.base_version})
    return head.ljust(_HEAD_SIZE_BYTES) + data


def parse_marker(data: bytes) -> Marker:
    try:
        if data.startswith(f'{{"{_CONTINUED_FIELD}"'.encode()):
            marker = msgspec.json.decode(data[_HEAD_SIZE_BYTES:], type=Marker)
        else:
            marker = msgspec.json.decode(data.decode("utf-8-sig").strip() or "{}", type=Marker)
    except (ValueError, RecursionError):
        example = f'{{"base_version": 3, "{_PARTS_FIELD}": ["a.csv"]}}'
        raise InputError(f"{MARKER_FILE_NAME} must be empty, or JSON such as {example}, in UTF-8") from None
    if marker.egressgate_format > MARKER_FORMAT:
        raise UpgradeNeededError(f"upgrade needed: {MARKER_FILE_NAME} has format {marker.egressgate_format}")
    return marker


def read_marker(store: Store, path: str) -> Marker | None:
    entry = store.find_file(path)
    return None if entry is None else parse_marker(_read_marker_bytes(store, entry))


def _read_marker_bytes(store: Store, entry: FileEntry) -> bytes:
    if entry.size_bytes > MAX_MARKER_SIZE_BYTES:
        raise InputError(f"{entry.path} is larger than the limit of {MAX_MARKER_SIZE_BYTES} bytes")
    return bytes(store.read_file(entry)) if entry.size_bytes else b""


def read_listed_marker(store: Store, entry: FileEntry) -> Marker:
    """Without a field of `Marker`, the marker of another tool need not be JSON for `egressgate release`."""
    data = _read_marker_bytes(store, entry)
    text = data.replace(b"\0", b"")  # In UTF-16 and UTF-32, zero bytes separate the ASCII characters.
    return parse_marker(data) if b'"egressgate_' in text or b'"base_version"' in text else Marker()


def resolve_listed_paths(marker_path: str, marker: Marker) -> set[str]:
    prefix = marker_path.removesuffix(MARKER_FILE_NAME)
    return {prefix + posixpath.normpath(name) for name in (*(marker.parts or ()), *marker.sha256_digests)}


def find_late_parts(marker_path: str, marker: Marker, outcome_paths: Collection[str]) -> set[str]:
    """Return the parts of OutcomeWriter that the marker does not list, for which it raised ConflictError.

    Raises InputError for any other difference between the list and the files under the marker's directory.
    """
    prefix = marker_path.removesuffix(MARKER_FILE_NAME)
    listed_paths = resolve_listed_paths(marker_path, marker)
    remedy = f"or edit {_PARTS_FIELD} and {_DIGESTS_FIELD} in {MARKER_FILE_NAME}"
    if missing_paths := listed_paths.difference(outcome_paths):
        raise InputError(
            f"{min(missing_paths)}: the marker lists this file, but it is missing; add it, {remedy}"
        )
    if marker.parts is None:
        return set()
    unlisted_paths = {path for path in outcome_paths if path.startswith(prefix)} - listed_paths
    for path in sorted(unlisted_paths):
        if not path.endswith((ROW_PART_SUFFIX, TABLE_PART_SUFFIX)):
            raise InputError(f"{path}: the marker does not list this file; remove it, {remedy}")
    return unlisted_paths
