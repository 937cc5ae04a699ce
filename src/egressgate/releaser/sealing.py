"""Writes the manifest of a day that a producer other than OutcomeWriter has exported."""

import os
import posixpath
from collections.abc import Iterable
from pathlib import Path, PureWindowsPath
from typing import TYPE_CHECKING, cast
from urllib.parse import unquote, urlsplit

import msgspec

from egressgate.errors import FileChangedError, InputError
from egressgate.releaser.parts.completion import build_manifest
from egressgate.releaser.parts.local_day import LocalDay
from egressgate.releaser.parts.store_day import StoreDay
from egressgate.releaser.sources.checksums import compute_sha256_digests, verify_checksums
from egressgate.releaser.sources.copies import find_copies_without_plan
from egressgate.releaser.sources.day_names import list_day_names
from egressgate.releaser.sources.file_names import is_ignored_path, list_checksum_names
from egressgate.releaser.sources.files import FileListing, OutcomeFile, build_listing
from egressgate.releaser.sources.locations import Location, is_url
from egressgate.releaser.sources.lookups import Lookup, create_lookups, run_lookups
from egressgate.releaser.sources.manifests import ManifestChecker, is_writer_part
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, Marker, check_base_version, read_marker
from egressgate.releaser.sources.scopes import list_inner_scopes
from egressgate.releaser.sources.store import convert_file_errors
from egressgate.transport.redaction import redact_url

if TYPE_CHECKING:
    from egressgate.releaser.sources.object_store import ObjectStore


class SealReport(msgspec.Struct, frozen=True, kw_only=True):
    """`directory` is a local path or BUCKET/KEY, and `excluded_files` are relative to it."""

    directory: str
    file_count: int
    size_bytes: int
    base_version: int | None
    excluded_files: list[str]
    warnings: list[str]


def seal_outcomes(
    directory: Location, files: Iterable[Location] | None = None, *, base_version: int | None = None
) -> SealReport:
    """Complete the day in `directory` with a manifest of its outcome files, or of exactly `files`.

    Each of `files` is relative to `directory`, or is a path or URL inside it. `base_version` defaults to that
    of the present marker. Repeating the call is safe. Raises InputError, and then writes no marker.
    """
    check_base_version(base_version)
    (lookup,) = create_lookups([directory])
    run_lookups([lookup])
    if lookup.get_named_file() is not None:
        raise InputError(f"{lookup.name} is a file; name the day's directory")
    with convert_file_errors(lookup.name):
        previous = read_marker(lookup.store, posixpath.join(lookup.path, MARKER_FILE_NAME)) or Marker()
        listing = (
            _select_present_files(lookup, previous) if files is None else _select_named_files(lookup, files)
        )
        _check_single_day(lookup, listing, are_files_named=files is not None)
        if base_version is None:
            base_version = listing.choose_base_version(previous.base_version)

        verify_checksums(listing.checksums)
        entries = [file.entry for file in listing]
        digests = compute_sha256_digests(lookup.store, entries)
        if files is None:
            _check_copies(dict(zip(listing, digests, strict=True)))

        declaration = Marker(base_version=base_version, tables=previous.tables)
        manifest = build_manifest(lookup.path, dict(zip(entries, digests, strict=True)), declaration)
        excluded_paths = sorted(lookup.outcome_entries.keys() - manifest.list_paths())
        if (manifest := msgspec.structs.replace(manifest, excluded_paths=tuple(excluded_paths))) != previous:
            _publish_manifest(lookup, manifest)
    return SealReport(
        directory=lookup.path,
        file_count=len(entries),
        size_bytes=sum(entry.size_bytes for entry in entries),
        base_version=base_version,
        excluded_files=excluded_paths,
        warnings=_list_warnings(previous, manifest),
    )


def _check_copies(digests: dict[OutcomeFile, str]) -> None:
    for table in dict.fromkeys(file.table for file in digests):
        table_digests = {file: digest for file, digest in digests.items() if file.table == table}
        for cause, location, _ in find_copies_without_plan(table_digests):
            raise InputError(f"{location}: {cause.value}; or pass the day's files with --files-from")


def _select_present_files(lookup: Lookup, previous: Marker) -> FileListing:
    """Apply the reader's rules. What `previous` lists must be present, and what it left out stays out."""
    entries, listed_paths = lookup.outcome_entries, previous.list_paths()
    if missing_paths := listed_paths - entries.keys():
        raise InputError(
            f"{lookup.path}/{min(missing_paths)}: the marker lists this file, but it is missing; "
            f"add it, pass the day's files with --files-from, or remove {MARKER_FILE_NAME}"
        )
    checker, scopes = ManifestChecker(), list_inner_scopes(lookup)
    excluded_paths = set(previous.excluded_paths or ())
    if previous.parts is not None:
        excluded_paths.update(filter(is_writer_part, entries.keys() - listed_paths))
    checker.excluded_entries = {entries[path] for path in excluded_paths & entries.keys()}
    scopes[0].sidecars.pop(MARKER_FILE_NAME, None)
    checker.check_scopes(scopes)
    lookup.check_content()
    return build_listing([lookup], checker)


def _select_named_files(lookup: Lookup, files: Iterable[Location]) -> FileListing:
    """`files` replaces every other list in the directory. The checksum of a single file still applies."""
    if isinstance(files, str | os.PathLike):
        raise InputError("files must be a collection of paths, not one path")
    entries = lookup.outcome_entries
    texts = [os.fspath(each) for each in files]
    named_entries = {
        entries[_find_relative_path(lookup, text)] for text in texts if not is_ignored_path(text)
    }
    checker, scopes = ManifestChecker(), list_inner_scopes(lookup)
    checker.sealed_entries, checker.excluded_entries = named_entries, set(entries.values()) - named_entries
    for scope in scopes:
        paths = (path for path, entry in scope.files.items() if entry in named_entries)
        names = {name for path in paths for name in list_checksum_names(path)} & scope.sidecars.keys()
        scope.sidecars = {name: scope.sidecars[name] for name in sorted(names)}
    checker.check_scopes(scopes)
    return build_listing([lookup], checker)


def _find_relative_path(lookup: Lookup, text: str) -> str:
    if is_url(text):
        from egressgate.releaser.sources.store_urls import parse_url  # Only a URL pays for the import.

        paths = [unquote(urlsplit(text).path) if lookup.store.is_local else parse_url(text)[1]]
        text = redact_url(text)
    else:
        paths = [posixpath.normpath(text), os.path.abspath(text), PureWindowsPath(text).as_posix()]  # noqa: PTH100
    for path in paths:
        for directory in (lookup.path, lookup.named_path):
            if (relative_path := path.removeprefix(f"{directory}/")) in lookup.outcome_entries:
                return relative_path
    raise InputError(f"{text!r} is in the list of files, but {lookup.name} has no such file")


def _check_single_day(lookup: Lookup, listing: FileListing, are_files_named: bool) -> None:
    """A date in a partition is a cell only if the caller or the directory's name states one day."""
    is_stated_day = are_files_named or any(list_day_names(lookup.named_path))
    directories = {
        name.day: name.directory
        for directory in {posixpath.dirname(file.path) for file in listing}
        for name in list_day_names(directory)
        if not (name.is_partition and is_stated_day) and len(name.directory) >= len(lookup.path)
    }
    if len(directories) > 1:
        first, second, *_ = sorted(directories.values())
        raise InputError(f"{first} and {second} are different days; seal each day's own directory")


def _publish_manifest(lookup: Lookup, manifest: Marker) -> None:
    def check_files() -> None:
        current_entries = [entry for entry in store.list_files(path) if not is_ignored_path(entry.path)]
        if current_entries != list(lookup.outcome_entries.values()):
            raise FileChangedError(
                f"{lookup.name} changed while it was read; seal it once its export has finished"
            )

    store, path = lookup.store, lookup.path
    check_files()  # A day that is evidently unfinished stays open to OutcomeWriter.
    day = LocalDay(Path(path)) if store.is_local else StoreDay(cast("ObjectStore", store), path)
    day.replace_marker(manifest, check_files)


def _list_warnings(previous: Marker, manifest: Marker) -> list[str]:
    warnings = (
        [] if manifest.parts else ["the manifest lists no file, so the day is released as an empty table"]
    )
    changed_paths = previous.list_paths() ^ manifest.list_paths() | {
        path
        for path, digest in manifest.sha256_digests.items()
        if digest
        not in (previous.sha256_digests.get(path, digest).lower(), previous.restored_digests.get(path))
    }
    if previous.parts is not None and changed_paths:
        warnings.append(
            f"the day was already complete, and {len(changed_paths):,} of its files were added, changed or "
            f"removed since, such as {min(changed_paths)}; a release that was already made stays as it is"
        )
    return warnings
