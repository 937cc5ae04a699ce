"""Finds outcome files, on a local disk or in an object store, and determines their formats.

Every file in a directory is read exactly once, listed as ignored, or refused.
"""

import datetime
import io
import os
import posixpath
from collections.abc import Collection, Hashable, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import SUMMED_PART_SUFFIX
from egressgate.releaser.sources import file_names
from egressgate.releaser.sources.arrow_data import ArrowData, create_memory_file, is_arrow_data
from egressgate.releaser.sources.checksums import Checksum
from egressgate.releaser.sources.declared_tables import read_declarations
from egressgate.releaser.sources.download_log import DownloadLog
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.lookups import Lookup, create_lookups, run_lookups, select_day_directory
from egressgate.releaser.sources.manifests import ManifestChecker
from egressgate.releaser.sources.outcome_file import MAX_SMALL_FILE_SIZE_BYTES, OutcomeFile
from egressgate.releaser.sources.running_digest import RunningDigest
from egressgate.releaser.sources.scopes import find_outer_scopes, list_inner_scopes
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.day_names import find_path_dates, list_day_names
from egressgate.releaser.stores.locations import Location
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, TableSchema
from egressgate.releaser.stores.store import FileEntry, Store, convert_file_errors
from egressgate.releaser.stores.table_paths import find_table_name

__all__ = [
    "FileFormat",
    "FileListing",
    "Location",
    "OutcomeFile",
    "Outcomes",
    "build_listing",
    "convert_file_errors",
    "find_outcome_files",
    "list_outcome_files",
]

Outcomes = Location | Iterable[Location] | ArrowData

_FORMATS_BY_MAGIC: dict[bytes, FileFormat] = {b"PAR1": "parquet", b"ARRO": "arrow"}


class FileListing(list[OutcomeFile]):
    """The files to read, in order, with the paths that were left out."""

    def __init__(self) -> None:
        self.window: datetime.date | None = None  # For which the caller listed them.
        self.ignored_paths: list[str] = []
        self.entries: list[FileEntry] = []  # Everything that was found, read or ignored.
        self.base_versions: dict[str, int | None] = {}  # By the path of each marker that covers a file.
        self.table_schemas: dict[str, dict[str, TableSchema]] = {}  # By the path of each declaration.
        self.producer_tables: dict[str, set[str]] = {}  # By the path of each marker that names all tables.
        self.checksums: list[Checksum] = []
        self.warnings: list[str] = []  # About the arguments.
        self.unlisted_file_count = 0  # Ignored, because their manifest does not know them.
        self.omitted_file_count = 0  # Listed by a manifest, but left out under `allow_partial`.
        self.is_completed_day = False  # A marker shows that a table without files is empty.
        self.has_only_named_files = False  # No argument is a directory.
        self.declared_paths: set[str] = set()  # The producer named each of these when it sealed the day.
        # Whether each directory among the arguments has a marker, by its name, if no marker lists its files.
        self.unsealed_directories: dict[str, bool] = {}

    def refuse_unsealed_directories(self, accepts_any_marker: bool) -> None:
        """Only a list of its files shows that none of a directory's is missing, truncated or stale."""
        for name, has_marker in self.unsealed_directories.items():
            if not (has_marker and accepts_any_marker):
                cause = f"its {MARKER_FILE_NAME} lists no files" if has_marker else "it is not sealed"
                raise InputError(
                    f"{name}: {cause}, so a file may be missing, truncated or stale; end the export with "
                    "`egressgate outcomes seal`, or pass --allow-unsealed if these files are the whole day"
                )

    def choose_base_version(self, requested_version: int | None) -> int | None:
        """Return `requested_version`, by default that of the markers. Raise InputError if they disagree."""
        paths = {version: path for path, version in self.base_versions.items() if version is not None}
        if requested_version is None and len(paths) <= 1:
            return next(iter(paths), None)
        if not paths or requested_version in paths:
            return requested_version
        statements = ", and ".join(f"{path} has base_version {version}" for version, path in paths.items())
        raise InputError(f"{statements}; pass a base version that a marker has, or edit the marker")


class _SelectedFile(NamedTuple):
    lookup: Lookup
    relative_path: str  # Empty for a file that is itself an argument.
    entry: FileEntry

    @property
    def named_path(self) -> str:
        """The partitions in the name of a link to a directory override those of its target."""
        path, named_path = self.lookup.path, self.lookup.named_path
        if not self.relative_path:
            return named_path
        return f"{path if named_path == path else path + named_path}/{self.relative_path}"

    def find_table(self) -> str | None:
        """The name of a link overrides that of its target."""
        rest = f"/{self.relative_path}" if self.relative_path else ""
        return (
            find_table_name(rest.rpartition("/")[0], True)
            or find_table_name((self.lookup.named_path + rest).rpartition("/")[0], False)
            or find_table_name((self.lookup.path + rest).rpartition("/")[0], False)
        )


def find_outcome_files(
    outcomes: Outcomes,
    calls: ClientCalls | None = None,
    *,
    window: datetime.date | None = None,
    allow_partial: bool = False,
    summed_tables: Collection[str] = (),
) -> FileListing:
    """List the named files and the files under the named directories. A file named twice is listed once.

    With `window`, a directory of days stands for that day's, and a file of any other day is refused.
    Without `allow_partial`, so is a subset of the files that a marker or a producer's list has.
    A table is listed as one named Arrow file.
    """
    if is_arrow_data(outcomes):
        listing = FileListing()
        listing.append(create_memory_file(outcomes))
        listing.has_only_named_files = True
        return listing
    lookups = create_lookups(_list_locations(outcomes), calls)
    if window is not None and len(lookups) == 1:
        lookups = [select_day_directory(lookups[0], window)]
    run_lookups(lookups)
    scopes = [scope for lookup in lookups for scope in list_inner_scopes(lookup)]
    scopes += find_outer_scopes(lookups, scopes)
    checker = ManifestChecker(allow_partial)
    checker.check_scopes(scopes)
    for lookup in lookups:
        lookup.check_content()
    warnings = [] if window is None else _check_days(lookups, checker, window)
    listing = build_listing(lookups, checker, summed_tables)
    listing.window, listing.warnings = window, warnings
    listing.unsealed_directories = _find_unsealed_directories(lookups, checker)
    if not listing and not any(lookup.marker for lookup in lookups):
        cause = (
            "the marker lists none of the named parts" if checker.excluded_entries else "it holds no outcomes"
        )
        raise InputError(f"{lookups[0].name}: {cause}; name the day's directory")
    return listing


def _find_unsealed_directories(lookups: list[Lookup], checker: ManifestChecker) -> dict[str, bool]:
    """A marker inside a directory does not count, because a sibling of its own directory may be missing."""
    directories = {}
    for lookup in lookups:
        if lookup.get_named_file() is None:
            markers = [
                marker
                for path, marker in checker.markers.items()
                if any(f"{each}/".startswith(f"{path}/") for each in (lookup.path, lookup.named_path))
            ]
            if all(marker.parts is None for marker in markers):
                directories[lookup.name] = bool(markers)
    return directories


def _list_locations(outcomes: object) -> list[Location]:
    locations: list[Location] = []
    is_single = isinstance(outcomes, str | bytes | os.PathLike | Mapping | io.IOBase)
    for item in outcomes if isinstance(outcomes, Iterable) and not is_single else [outcomes]:
        if not isinstance(item, str | os.PathLike):
            container = "" if item is outcomes else f"{type(outcomes).__name__} of "
            raise InputError(
                "outcomes must be a path, a URL, an iterable of those, or one table with __arrow_c_stream__ "
                f"(pyarrow, pandas, Polars or DuckDB), not {container}{type(item).__name__}"
            )
        locations.append(item)
    return locations


def list_outcome_files(store: Store, directory: str, summed_tables: Collection[str] = ()) -> FileListing:
    """List the outcome files of the day in `directory`, recursively and sorted by path. There may be none."""
    lookup, checker = Lookup(store, directory, directory, directory), ManifestChecker()
    run_lookups([lookup], are_directories=True)
    checker.check_scopes(list_inner_scopes(lookup))
    return build_listing([lookup], checker, summed_tables)


def build_listing(
    lookups: list[Lookup], checker: ManifestChecker, summed_tables: Collection[str] = ()
) -> FileListing:
    """Return the files of `lookups` that `checker` has not excluded.

    Only the summed part of each of `summed_tables` is read, so no other file there is refused.
    """
    listing, files_by_identity = FileListing(), dict[Hashable, OutcomeFile]()
    magic_formats = _read_magic_formats(selected_files := _select_files(lookups, checker))
    # A digest replaces Hadoop's checksum, which the readers' bytes cannot advance.
    checksums = {
        each.entry: each for each in sorted(checker.checksums, key=lambda each: each.algorithm != "crc")
    }
    for selected in selected_files:
        entry, table = selected.entry, selected.find_table() if summed_tables else None
        if (
            table in summed_tables
            and file_names.split_file_name(selected.named_path)[1] != SUMMED_PART_SUFFIX
        ):
            store = selected.lookup.store
            listing.append(
                OutcomeFile(
                    store, entry.path, entry.size_bytes, entry.version, "unknown", None, {}, table=table
                )
            )
            continue
        try:
            if selected.entry not in checker.sealed_entries:
                _check_hidden_names(selected, magic_formats.get(selected.entry))
            file = _describe_file(selected, magic_formats.get(selected.entry), checksums.get(selected.entry))
            if (
                original := files_by_identity.setdefault((selected.entry.identity, file.table), file)
            ) is file:
                listing.append(file)
            elif original.partition_values != file.partition_values:
                raise InputError(f"it is the same file as {original.path}, but in another Hive partition")
        except InputError as error:
            raise InputError(f"{selected.entry.path}: {error}") from None
    listing.entries = [entry for lookup in lookups for entry in lookup.list_named_entries()]
    listing.ignored_paths = sorted(
        {entry.path for entry in listing.entries} - {file.path for file in listing}
    )
    listing.base_versions, listing.checksums = checker.base_versions, checker.checksums
    listing.table_schemas, listing.declared_paths = checker.table_schemas, checker.declared_paths
    listing.producer_tables = checker.producer_tables
    for lookup in lookups:
        listing.table_schemas |= read_declarations(lookup.store, lookup.list_named_entries())
    listing.unlisted_file_count = len(checker.unlisted_entries)
    listing.omitted_file_count = len(checker.omitted_paths)
    listing.has_only_named_files = not any(selected.relative_path for selected in selected_files)
    marked_directories = {*checker.listed_entries.values(), *(each.path for each in lookups if each.marker)}
    listing.is_completed_day = any(find_table_name(path, False) is None for path in marked_directories)
    return listing


def _check_hidden_names(selected: _SelectedFile, magic_format: FileFormat | None) -> None:
    """Refuse a file whose rows may or may not be outcomes, unless its first row has each such name."""
    if not (names := file_names.list_hidden_names(selected.relative_path)):
        return
    from egressgate.releaser.sources.first_row import read_first_texts  # Only such a name pays for it.

    cells = set[str]()
    with suppress(InputError):
        cells = read_first_texts(_describe_file(selected, magic_format, None))
    file_name = posixpath.basename(selected.relative_path)
    for name in names:
        if cells.isdisjoint((name, file_names.split_file_name(name)[0] if name == file_name else name)):
            raise InputError(
                f"{name!r} is a hidden or temporary name, but the file may hold rows; "
                "rename it to include it, move it out of the directory, "
                "or list the day's files with `egressgate outcomes seal --files-from`"
            )


def _select_files(lookups: list[Lookup], checker: ManifestChecker) -> list[_SelectedFile]:
    return [
        _SelectedFile(lookup, path, entry)
        for lookup in lookups
        for path, entry in lookup.outcome_entries.items()
        if entry not in checker.excluded_entries
    ]


def _check_days(lookups: list[Lookup], checker: ManifestChecker, window: datetime.date) -> list[str]:
    """Refuse a file of another day, unless every argument names that day. Return a warning in that case."""
    argument_paths, directories, dated_paths = [], set(), set()
    for lookup in lookups:
        if not (entries := set(lookup.outcome_entries.values()) - checker.excluded_entries):
            argument_paths.append(lookup.path)
        for entry in entries:
            target_path = _find_linked_path(entry, checker)
            argument_paths.append(target_path or lookup.path)
            path = target_path or entry.path
            directories.add((posixpath.dirname(path), checker.listed_entries.get(entry, path)))
            dated_paths.add(checker.listed_entries.get(entry, path))
    common_directory = posixpath.commonprefix([f"{path}/" for path in argument_paths]).rpartition("/")[0]
    for directory, marker_directory in sorted(directories):
        is_inside_day = False
        for name in list_day_names(directory):
            is_inside_day |= len(name.directory) > len(marker_directory)
            is_named = len(name.directory) <= len(common_directory)
            if not (name.day == window or is_named or (name.is_partition and is_inside_day)):
                raise InputError(
                    f"{name.directory} is a directory of another day than the window {window}; "
                    f"name only that day's files, or move them to a directory that is named {window}"
                )
            is_inside_day |= name.day == window
    for lookup in lookups:
        _check_sealed_directories(lookup, checker)
    names = list(list_day_names(common_directory))
    if any(name.day == window for name in names):
        return []
    warnings = _check_path_dates(dated_paths, common_directory, window)
    if not names:
        return warnings
    return [
        f"the files are in {names[-1].directory}, which is named for another day than the window {window}"
    ]


def _check_path_dates(paths: set[str], common_directory: str, window: datetime.date) -> list[str]:
    """Refuse `paths` if they differ in the dates in their names. Warn if none of those is `window`."""
    paths_by_dates: dict[frozenset[datetime.date], str] = {}
    for path in sorted(paths):
        if any(name.day == window for name in list_day_names(path)):
            paths_by_dates.setdefault(frozenset([window]), path)
        elif dates := find_path_dates(path, len(common_directory), window):
            paths_by_dates.setdefault(dates, path)
    if len(paths_by_dates) > 1:
        first_path, second_path, *_ = paths_by_dates.values()
        raise InputError(
            f"{first_path} and {second_path} have different dates in their names; name only the files of the "
            f"window {window}, or if all belong to it, seal them or move them to a directory named {window}"
        )
    return [
        f"{path} is named for another day than the window {window}"
        for dates, path in paths_by_dates.items()
        if window not in dates
    ]


def _find_linked_path(entry: FileEntry, checker: ManifestChecker) -> str | None:
    """Return the target of a link, unless a directory's name or a marker above the link states its day."""
    if entry.target_path is None or any(list_day_names(posixpath.dirname(entry.path))):
        return None
    marker_directory = checker.listed_entries.get(entry)
    if marker_directory is not None and entry.path.startswith(f"{os.path.realpath(marker_directory)}/"):
        return None
    return entry.target_path


def _check_sealed_directories(lookup: Lookup, checker: ManifestChecker) -> None:
    """Each sealed directory is a day of its own, unless its path names the day that it is a part of."""
    paths = [path for path in checker.sealed_directories if path.startswith(f"{lookup.path}/")]
    for path in paths:
        if len(paths) > 1 and not any(list_day_names(path)):
            raise InputError(
                f"{path} is one of several sealed days in {lookup.name}; "
                "name the window's directory, or each of its directories"
            )


def _describe_file(
    selected: _SelectedFile, magic_format: FileFormat | None, checksum: Checksum | None
) -> OutcomeFile:
    (directory, _, name), entry = selected.named_path.rpartition("/"), selected.entry
    _, suffix, codec = file_names.split_file_name(name)
    file_format = (None if suffix or codec else magic_format) or file_names.get_suffix_format(suffix)
    if codec is not None and entry.size_bytes == 0 and file_format in ("csv", "jsonl"):
        raise InputError(f"the file has 0 bytes, which is not a {codec} stream; it is truncated")
    store, partition_values = selected.lookup.store, file_names.parse_partition_values(directory)
    if checksum is not None and not store.is_local:
        checksum.downloads = checksum.downloads or DownloadLog()
    # The readers of a large local file bypass `OutcomeFile.read_range`.
    if (
        checksum
        and checksum.algorithm != "crc"
        and (not store.is_local or entry.size_bytes <= MAX_SMALL_FILE_SIZE_BYTES)
    ):
        checksum.progress = checksum.progress or RunningDigest(
            checksum.algorithm, entry.size_bytes, checksum.downloads
        )
    return OutcomeFile(
        store,
        entry.path,
        entry.size_bytes,
        entry.version,
        file_format,
        codec,
        partition_values,
        digest=checksum.progress if checksum else None,
        downloads=checksum.downloads if checksum else None,
        table=selected.find_table(),
    )


def _read_magic_formats(files: list[_SelectedFile]) -> dict[FileEntry, FileFormat | None]:
    """Athena, Trino and Hive write Parquet files without a suffix."""

    def read_format(file: _SelectedFile) -> tuple[FileEntry, FileFormat | None]:
        with convert_file_errors(file.entry.path):
            return file.entry, _FORMATS_BY_MAGIC.get(file.lookup.store.read_file(file.entry, end=4))

    files = [file for file in files if "." not in file.named_path.rpartition("/")[2][1:]]
    return dict(map_requests(read_format, files, all(file.lookup.store.is_local for file in files)))
