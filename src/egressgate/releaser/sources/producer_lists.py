"""Reads the lists of files and the checksums that other producers write beside their output."""

import hashlib
import posixpath
import re
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import InputError
from egressgate.releaser.sources import file_names
from egressgate.releaser.sources.checksums import Checksum, check_size
from egressgate.releaser.sources.digest_formats import NO_NAME, parse_digests
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.row_counts import count_rows
from egressgate.releaser.sources.scopes import DirectoryScope
from egressgate.releaser.stores.marker import read_list_file
from egressgate.releaser.stores.store import FileEntry

_SIZE_FIELD = re.compile(r"^\d+\s+|\s+\d+$")


class ProducerList(NamedTuple):
    """The lists of one `kind` in a directory count as one. Paths are relative to that directory."""

    kind: str
    source: FileEntry
    paths: Sequence[str] = ()
    removed_paths: Sequence[str] = ()
    # Whether the producer would have listed an outcome file if it were current.
    must_list: Callable[[str], bool] | None = None
    checksums: Sequence[Checksum] = ()


class _CommitMarker(msgspec.Struct):
    added: list[str] = []
    removed: list[str] = []


class _RedshiftMetadata(msgspec.Struct, frozen=True):
    content_length: int | None = None


class _RedshiftEntry(msgspec.Struct):
    url: str
    meta: _RedshiftMetadata = _RedshiftMetadata()


class _RedshiftManifest(msgspec.Struct):
    entries: list[_RedshiftEntry]


def read_producer_list(scope: DirectoryScope, name: str) -> ProducerList | None:
    """Return what the sidecar `name` states about the directory's files, if anything."""
    source = scope.sidecars[name]
    if name.startswith(".") and name.endswith(".crc") and (entry := scope.files.get(name[1:-4])):
        if not scope.is_whole:
            scope.store.read_file(source, end=1)  # Only here may the permission be denied.
        return ProducerList(name, source, checksums=[Checksum(scope.store, entry, source, "crc")])
    for pattern, description, parse_list in (
        (file_names.CHECKSUM_NAME, "checksum file", _parse_checksums),
        (file_names.COMMIT_MARKER_NAME, "Databricks commit marker", _parse_commit_marker),
        (file_names.PARQUET_SUMMARY_NAME, "Parquet summary file", _parse_parquet_summary),
        (file_names.REDSHIFT_MANIFEST_NAME, "Redshift manifest", _parse_redshift_manifest),
        (file_names.ATHENA_MANIFEST_NAME, "Athena manifest", _parse_athena_manifest),
    ):
        if pattern.fullmatch(posixpath.basename(name)) and not name.startswith("._"):
            data = read_list_file(scope.store, source)
            try:
                return parse_list(scope, source, data)
            except (ValueError, RecursionError):
                raise InputError(
                    f"{source.path} is not a valid {description}; restore or remove it"
                ) from None
    return None


def _parse_commit_marker(_: DirectoryScope, source: FileEntry, data: bytes) -> ProducerList:
    is_commit = posixpath.basename(source.path).startswith("_committed_")
    marker = msgspec.json.decode(data, type=_CommitMarker) if is_commit else _CommitMarker()
    return ProducerList(
        "databricks", source, marker.added, marker.removed, lambda path: "-tid-" in path and "/" not in path
    )


def _parse_parquet_summary(scope: DirectoryScope, source: FileEntry, data: bytes) -> ProducerList | None:
    def has_parquet_rows(path: str) -> bool:
        """The summary lists row groups, and so omits a file without any."""
        entry = scope.files[path]
        file = OutcomeFile(scope.store, entry.path, entry.size_bytes, entry.version, "parquet", None)
        return scope.store.read_file(entry, end=4) == b"PAR1" and count_rows(file, 1) > 0

    try:
        metadata = pq.read_metadata(pa.BufferReader(data))
    except OSError as error:  # pyarrow's error for a damaged footer.
        raise ValueError from error
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    paths = [path for group in groups if group.num_columns and (path := group.column(0).file_path)]
    if not paths:  # It has only the schema.
        return None
    return ProducerList("parquet", source, _resolve_paths(scope, paths), must_list=has_parquet_rows)


def _parse_redshift_manifest(scope: DirectoryScope, source: FileEntry, data: bytes) -> ProducerList | None:
    name_prefix = posixpath.basename(source.path).removesuffix("manifest")
    if not scope.is_whole and not any(path.startswith(name_prefix) for path in scope.files):
        return None  # It belongs to another export in the same directory.
    entries = msgspec.json.decode(data.decode("utf-8-sig"), type=_RedshiftManifest).entries
    paths = _resolve_paths(scope, [each.url for each in entries])
    for path, listed_entry in zip(paths, entries, strict=True):
        if path in scope.files and listed_entry.meta.content_length is not None:
            check_size(scope.files[path], listed_entry.meta.content_length, source)
    return ProducerList("warehouse", source, paths, must_list=lambda _: True)


def _parse_athena_manifest(scope: DirectoryScope, source: FileEntry, data: bytes) -> ProducerList | None:
    paths = _resolve_paths(scope, filter(None, data.decode("utf-8-sig").splitlines()))
    if not scope.is_whole and scope.files.keys().isdisjoint(paths):
        return None  # The results of all queries share a directory.
    return ProducerList("warehouse", source, paths, must_list=lambda _: True)


def _parse_checksums(scope: DirectoryScope, source: FileEntry, data: bytes) -> ProducerList | None:
    """NAME.sha256 describes NAME, and SHA256SUMS its directory. Any other list describes the paths in it."""
    source_name = posixpath.basename(source.path)
    list_algorithm, stem, suffix_algorithm = file_names.CHECKSUM_NAME.findall(source_name)[0]
    algorithm = (list_algorithm or suffix_algorithm).lower()
    digests = parse_digests(data, hashlib.new(algorithm, usedforsecurity=False).digest_size)
    is_file_checksum = stem in scope.files or file_names.has_outcome_suffix(stem)
    is_own = is_file_checksum or stem.lower() in ("", "checksums")
    if is_file_checksum:
        digests = [each for each in digests if each.name == stem] or [
            each for each in digests if each.name == NO_NAME or stem in each.name
        ]
        paths = [stem] * len(digests)
    else:
        paths = _resolve_paths(scope, [each.name for each in digests], is_own)
        if scope.files.keys().isdisjoint(paths):  # The list may have a column of sizes.
            paths = _resolve_paths(scope, [_SIZE_FIELD.sub("", each.name) for each in digests], is_own)
    checksums = [
        Checksum(scope.store, scope.files[path], source, algorithm, each.digest)
        for path, each in zip(paths, digests, strict=True)
        if path in scope.files
    ]
    if not checksums and not (is_own and scope.is_whole):
        return None
    outcome_paths = [
        path for path in paths if file_names.has_outcome_suffix(path) and not path.startswith(("/", "../"))
    ]
    return ProducerList(source.path, source, outcome_paths, checksums=checksums)


def _resolve_paths(scope: DirectoryScope, paths: Iterable[str], is_own: bool = True) -> list[str]:
    """Return `paths` relative to the directory, if they start with a path of it.

    If the list is the directory's own, that may be its path in another place, from before it was copied.
    """
    paths = list(map(posixpath.normpath, paths))
    components = posixpath.commonprefix(paths).split("/")[:-1]
    for count in range(len(components) + 1):
        prefix = "".join(f"{each}/" for each in components[:count])
        relative_paths = [path.removeprefix(prefix) for path in paths]
        if prefix and _is_path_of_directory(scope, prefix):
            return relative_paths
        if count == 1 and components[0] not in ("", "..") and _has_subdirectory(scope, components[0]):
            return paths
        if (is_own or not prefix) and not scope.files.keys().isdisjoint(relative_paths):
            return relative_paths
    return relative_paths if is_own else paths


def _has_subdirectory(scope: DirectoryScope, name: str) -> bool:
    return not name.endswith(":") and scope.store.is_directory(scope.get_path(name))


def _is_path_of_directory(scope: DirectoryScope, prefix: str) -> bool:
    if f"/{scope.path}/".endswith(f"/{prefix}"):
        return True
    if scope.store.is_local:
        return posixpath.realpath(scope.get_path(prefix)) == posixpath.realpath(scope.path)
    return prefix.endswith(f"/{scope.path}/")  # A URL, or a path in a mount of the bucket.
