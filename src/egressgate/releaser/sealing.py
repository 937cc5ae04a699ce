"""Writes the manifest of a day that a producer other than OutcomeWriter has exported."""

import inspect
import os
import posixpath
from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from pathlib import Path, PureWindowsPath
from typing import TYPE_CHECKING, cast
from urllib.parse import unquote, urlsplit

import msgspec

from egressgate.errors import FileChangedError, InputError
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.sources.checksums import compute_sha256_digests, verify_checksums
from egressgate.releaser.sources.copies import (
    build_copy_name_anomaly,
    find_copies_without_plan,
    group_copy_names,
)
from egressgate.releaser.sources.file_names import is_ignored_path, list_checksum_names
from egressgate.releaser.sources.files import FileListing, OutcomeFile, build_listing
from egressgate.releaser.sources.lookups import Lookup, create_lookups, run_lookups
from egressgate.releaser.sources.manifests import ManifestChecker
from egressgate.releaser.sources.scopes import list_inner_scopes
from egressgate.releaser.stores.day_names import list_day_names, list_other_day_warnings
from egressgate.releaser.stores.locations import Location, is_url
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker, check_base_version, read_marker
from egressgate.releaser.stores.store import FileEntry, convert_file_errors, make_outages_retryable
from egressgate.releaser.writing.completion import add_writer_records, build_manifest
from egressgate.releaser.writing.local_day import LocalDay, sync_files
from egressgate.releaser.writing.store_day import StoreDay
from egressgate.transport.redaction import redact_url

if TYPE_CHECKING:
    from egressgate.releaser.stores.object_store import ObjectStore


class SealReport(msgspec.Struct, frozen=True, kw_only=True):
    """`directory` is a local path or BUCKET/KEY, and `excluded_files` are relative to it."""

    directory: str
    file_count: int
    size_bytes: int
    base_version: int | None
    excluded_files: list[str]
    warnings: list[str]


@make_outages_retryable()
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
        paths = {file.path.removeprefix(f"{lookup.path}/") for file in listing}
        has_named_files = files is not None or (previous.has_named_files and paths == previous.list_paths())
        warnings = _check_single_day(lookup, listing, has_named_files)
        if base_version is None:
            base_version = listing.choose_base_version(previous.base_version)

        verify_checksums(listing.checksums)
        entries = [file.entry for file in listing]
        digests = compute_sha256_digests(lookup.store, entries)
        if not has_named_files:
            warnings += _list_copy_warnings(dict(zip(listing, digests, strict=True)))
        if lookup.store.is_local:
            sync_files(Path(lookup.path), paths)

        manifest = Marker(
            base_version=base_version,
            excluded_paths=tuple(excluded_paths := sorted(lookup.outcome_entries.keys() - paths)),
            tables=previous.tables,
            writer_tables=previous.writer_tables,
            has_named_files=has_named_files,
        )
        manifest = build_manifest(lookup.path, dict(zip(entries, digests, strict=True)), manifest)
        if add_writer_records(lookup.store, lookup.path, manifest, lookup.entries) != previous:
            _publish_manifest(lookup, manifest, previous)
    return SealReport(
        directory=lookup.path,
        file_count=len(entries),
        size_bytes=sum(entry.size_bytes for entry in entries),
        base_version=base_version,
        excluded_files=excluded_paths,
        warnings=warnings + _list_warnings(previous, manifest),
    )


def _list_copy_warnings(digests: dict[OutcomeFile, str]) -> Iterator[str]:
    """Only the releaser, which knows the unit column and any `row_id_column`, can judge these files."""
    for table in dict.fromkeys(file.table for file in digests):
        table_digests = {file: digest for file, digest in digests.items() if file.table == table}
        name_anomalies = map(build_copy_name_anomaly, group_copy_names(list(table_digests)))
        for anomalies in (name_anomalies, find_copies_without_plan(table_digests)):
            yield from (f"{location}: {cause.value}" for cause, location, _ in islice(anomalies, 1))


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
    names = sorted(filter(is_writer_part, entries.keys() - listed_paths - excluded_paths))
    if names and previous.parts is not None:
        raise InputError(
            f"{lookup.path}: the marker lacks {len(names):,} of OutcomeWriter's parts, such as "
            f"{names[0]}, which may be late copies or refused writes; list the files whose writes were "
            "confirmed with --files-from"
        )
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
    is_new_generator = inspect.isgenerator(files) and inspect.getgeneratorstate(files) == inspect.GEN_CREATED
    texts = [os.fspath(each) for each in files]
    if entries and not (texts or is_new_generator or isinstance(files, Collection)):
        raise InputError(f"files is empty, and may be consumed, but {lookup.name} has files; pass a list")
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
        from egressgate.transport.store_urls import parse_url  # Only a URL pays for the import.

        paths = [unquote(urlsplit(text).path) if lookup.store.is_local else parse_url(text)[1]]
        text = redact_url(text)
    else:
        paths = [posixpath.normpath(text), os.path.abspath(text), PureWindowsPath(text).as_posix()]  # noqa: PTH100
    for path in paths:
        for directory in (lookup.path, lookup.named_path):
            if (relative_path := path.removeprefix(f"{directory}/")) in lookup.outcome_entries:
                return relative_path
    raise InputError(f"{text!r} is in the list of files, but {lookup.name} has no such file")


def _check_single_day(lookup: Lookup, listing: FileListing, has_named_files: bool) -> list[str]:
    """Return warnings. If the caller or the directory's name states one day, any date may be a cell."""
    if names := list(list_day_names(lookup.named_path)):
        return list_other_day_warnings(names[-1].day, lookup.path, (file.path for file in listing))
    directories = {
        name.day: name.directory
        for directory in {posixpath.dirname(file.path) for file in listing}
        for name in list_day_names(directory)
        if not (name.is_partition and has_named_files) and len(name.directory) >= len(lookup.path)
    }
    if len(directories) < 2:
        return []
    first, second, *_ = sorted(directories.values())
    message = f"{first} and {second} are different days; seal each day's own directory"
    if not has_named_files:
        raise InputError(f"{message}, or if they are one day, list its files with --files-from")
    return [message]


def _publish_manifest(lookup: Lookup, manifest: Marker, previous: Marker) -> None:
    def check_files() -> list[FileEntry]:
        entries = store.list_files(path)
        outcome_entries = [entry for entry in entries if not is_ignored_path(entry.path)]
        marker = read_marker(store, posixpath.join(path, MARKER_FILE_NAME)) or previous
        declarations = {"base_version", "tables"}  # A concurrent `mark_complete` may have stated others.
        if outcome_entries != list(lookup.outcome_entries.values()) or any(
            getattr(marker, name) not in (getattr(previous, name), getattr(manifest, name))
            for name in declarations
        ):
            raise FileChangedError(
                f"{lookup.name} changed while it was read; seal it once its export has finished"
            )
        return entries

    store, path = lookup.store, lookup.path
    check_files()  # A day that is evidently unfinished stays open to OutcomeWriter.
    day = LocalDay(Path(path)) if store.is_local else StoreDay(cast("ObjectStore", store), path)
    day.replace_marker(manifest, lambda: add_writer_records(store, path, manifest, check_files()))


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
