"""Compares the outcome files that were found with the markers and lists that describe them."""

import posixpath
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import TypeVar

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.sources.checksums import Checksum, check_size
from egressgate.releaser.sources.declared_tables import merge_declarations
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.producer_lists import ProducerList, read_producer_list
from egressgate.releaser.sources.scopes import DirectoryScope
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.marker import (
    MARKER_FILE_NAME,
    Marker,
    TableSchema,
    parse_marker,
    read_list_file,
)
from egressgate.releaser.stores.store import FileEntry, convert_file_errors

Result = TypeVar("Result")

SEAL_REMEDY = "list the day's files with `egressgate outcomes seal --files-from`"
_STAGING_DIRECTORY_NAME = "_temporary"  # Hadoop and Spark keep a job's uncommitted files there.


class ManifestChecker:
    """Raises InputError for a file that is missing, stale or of another size, and collects the rest."""

    def __init__(self, allow_partial: bool = False) -> None:
        self._allow_partial = allow_partial
        self.base_versions: dict[str, int | None] = {}  # By the path of each marker.
        self.table_schemas: dict[str, dict[str, TableSchema]] = {}  # By the path of each marker with any.
        self.producer_tables: dict[str, set[str]] = {}  # Likewise, of each that names all tables.
        self.checksums: list[Checksum] = []
        self.listed_entries: dict[FileEntry, str] = {}  # With the directory of the first marker to list each.
        self.sealed_entries: set[FileEntry] = set()
        self.declared_paths: set[str] = set()  # Of the files of a marker with `has_named_files`.
        self.sealed_directories: list[str] = []  # None is inside another.
        self.markers: dict[str, Marker] = {}  # By the path of each directory whose marker applies.
        self.excluded_entries: set[FileEntry] = set()  # They are not read.
        self.unlisted_entries: set[FileEntry] = set()  # Those of them that their manifest does not know.
        self.omitted_paths: set[str] = set()  # Listed, but left out under `allow_partial`.

    def check_scopes(self, scopes: list[DirectoryScope]) -> None:
        is_local = all(scope.store.is_local for scope in scopes)
        marked_scopes = [scope for scope in scopes if MARKER_FILE_NAME in scope.sidecars]
        markers = dict(zip(marked_scopes, map_requests(_read_marker, marked_scopes, is_local), strict=True))
        # A sealed manifest overrides the sidecars below it, and those beside the targets of its links.
        sealed_prefixes: tuple[str, ...] = ()
        open_scopes = []
        for scope in sorted(scopes, key=lambda each: (each.is_link_target, each.path)):
            scope.files = self._select_files(scope)
            if f"{scope.path}/".startswith(sealed_prefixes) or not (scope.is_whole or scope.files):
                continue
            if (marker := markers.get(scope)) is not None:
                self._apply_marker(scope, marker)
            if marker is not None and marker.is_sealed:
                sealed_prefixes += (scope.get_path(""),)
                continue
            open_scopes.append(scope)
            if not scope.is_whole and (marker is None or marker.parts is None):
                self._check_staging_directory(scope)
        self._apply_producer_lists(open_scopes, is_local)

    def _select_files(self, scope: DirectoryScope) -> dict[str, FileEntry]:
        return {
            path: entry
            for path, entry in scope.files.items()
            if entry not in self.excluded_entries
            and not (scope.is_link_target and entry in self.listed_entries)
        }

    def _apply_marker(self, scope: DirectoryScope, marker: Marker) -> None:
        source, listed_paths = scope.sidecars[MARKER_FILE_NAME], marker.list_paths()
        self.markers[scope.path] = marker
        self.base_versions[source.path] = marker.base_version
        if isinstance(tables := merge_declarations([marker.tables, marker.writer_tables]), dict):
            self.table_schemas[source.path] = tables
        if isinstance(marker.tables, dict):
            self.producer_tables[source.path] = set(marker.tables)
        if marker.parts is not None:
            self._exclude_files(scope, marker, scope.files.keys() - listed_paths)
            for listed_entry in scope.files.values():
                self.listed_entries.setdefault(listed_entry, scope.path)
        if marker.is_sealed:
            self.sealed_entries.update(scope.files.values())
            self.sealed_directories.append(scope.path)
        if marker.has_named_files:
            self.declared_paths.update(entry.path for entry in scope.files.values())
        self._require_files(scope, listed_paths, "the marker")
        for path, size_bytes in (marker.sizes_bytes or {}).items():
            if entry := scope.files.get(posixpath.normpath(path)):
                check_size(entry, size_bytes, source)
        for path, digest in marker.sha256_digests.items():
            if entry := scope.files.get(posixpath.normpath(path)):
                digests = digest, marker.restored_digests.get(path, "")
                self.checksums.append(Checksum(scope.store, entry, source, "sha256", *digests))

    def _exclude_files(self, scope: DirectoryScope, marker: Marker, paths: set[str]) -> None:
        for path in sorted(paths.difference(marker.excluded_paths or ())):
            # OutcomeWriter has raised ConflictError for a part that any marker omits.
            if not (marker.is_manifest and scope.is_whole) and not is_writer_part(path):
                raise InputError(
                    f"{scope.get_path(path)}: the marker does not list this file; remove it, "
                    "or run `egressgate outcomes seal` to add it"
                )
            self.unlisted_entries.add(scope.files[path])
        self.excluded_entries.update(map(scope.files.pop, paths))

    def _apply_producer_lists(self, scopes: list[DirectoryScope], is_local: bool) -> None:
        def read_list(sidecar: tuple[DirectoryScope, str]) -> ProducerList | None:
            return _read_sidecar(*sidecar, lambda: read_producer_list(*sidecar))

        sidecars = [(scope, name) for scope in scopes for name in scope.sidecars if name != MARKER_FILE_NAME]
        groups = defaultdict(list)
        for (scope, _), found in zip(sidecars, map_requests(read_list, sidecars, is_local), strict=True):
            if found is not None:
                groups[scope, found.kind].append(found)
                self.checksums += found.checksums
        for (scope, _), lists in groups.items():
            with convert_file_errors(scope.path):
                self._compare_with_lists(scope, lists)

    def _compare_with_lists(self, scope: DirectoryScope, lists: list[ProducerList]) -> None:
        removed_paths = {path for each in lists for path in each.removed_paths}
        listed_paths = {path for each in lists for path in each.paths} - removed_paths
        named_list = max(lists, key=lambda each: (bool(each.paths), each.source.path))
        source_name = posixpath.basename(named_list.source.path)
        if (must_list := named_list.must_list) is not None:
            for path in sorted(scope.files.keys() - listed_paths):
                if path in removed_paths or must_list(path):
                    raise InputError(
                        f"{scope.get_path(path)}: {source_name} does not list this file, "
                        f"so it is uncommitted or superseded; remove it, or {SEAL_REMEDY}"
                    )
        self._require_files(scope, listed_paths, source_name)

    def _check_staging_directory(self, scope: DirectoryScope) -> None:
        with convert_file_errors(path := scope.get_path(_STAGING_DIRECTORY_NAME)), suppress(PermissionError):
            paths = [entry.path for entry in scope.store.list_files(path) if not is_ignored_path(entry.path)]
            if paths and not self._allow_partial:
                raise InputError(
                    f"{path} holds uncommitted files, so the directory's job has not finished; "
                    "wait for it, or pass --allow-partial"
                )
            self.omitted_paths.update(paths)

    def _require_files(self, scope: DirectoryScope, paths: Collection[str], source_name: str) -> None:
        omitted_paths = sorted(scope.get_path(path) for path in paths if path not in scope.files)
        self.omitted_paths.update(omitted_paths)
        if self._allow_partial or not omitted_paths:
            return
        message = f"{omitted_paths[0]}: {source_name} lists this file, but"
        with convert_file_errors(omitted_paths[0]), suppress(PermissionError):
            if scope.is_whole or scope.store.find_file(omitted_paths[0]) is None:
                raise InputError(f"{message} it is missing; add it, or {SEAL_REMEDY}")
        raise InputError(
            f"{message} no argument includes it; name the whole directory, "
            "or pass --allow-partial to release the window without it for good"
        )


def _read_marker(scope: DirectoryScope) -> Marker | None:
    entry = scope.sidecars[MARKER_FILE_NAME]
    return _read_sidecar(
        scope, MARKER_FILE_NAME, lambda: parse_marker(read_list_file(scope.store, entry), entry.path)
    )


def _read_sidecar(scope: DirectoryScope, name: str, read_file: Callable[[], Result]) -> Result | None:
    """Credentials may be limited to the arguments, so a sidecar outside them need not be readable."""
    with convert_file_errors(scope.get_path(name)):
        try:
            return read_file()
        except PermissionError:
            if scope.is_whole:
                raise
    return None
