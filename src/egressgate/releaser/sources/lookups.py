"""Asks the stores what each outcome location is, and refuses any that is part of a table."""

import datetime
import os
import posixpath
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from os import PathLike
from pathlib import PurePosixPath

from egressgate.errors import FileChangedError, InputError, NotFoundError
from egressgate.releaser.sources import table_formats
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.day_names import is_day_directory
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.locations import Location, is_url, resolve_location
from egressgate.releaser.stores.marker import MARKER_FILE_NAME
from egressgate.releaser.stores.store import FileEntry, Store, convert_file_errors
from egressgate.transport.redaction import redact_url


@dataclass
class Lookup:
    """What a store has at one location."""

    store: Store
    path: str
    name: str  # For messages.
    named_path: str  # With its symbolic links, whose names give the format and the partitions.
    file: FileEntry | None = None
    marker: FileEntry | None = None
    denial: PermissionError | None = None
    entries: list[FileEntry] = field(default_factory=list)

    def find_file(self) -> None:
        with self._defer_denial():
            self.file = self.store.find_file(self.path)

    def find_marker(self) -> None:
        self.marker = find_permitted_file(self.store, posixpath.join(self.path, MARKER_FILE_NAME))

    def list_files(self) -> None:
        with self._defer_denial():
            self.entries = self.store.list_files(self.path)

    def get_named_file(self) -> FileEntry | None:
        """In a hierarchical namespace, Azure answers for a directory as for an empty file."""
        return self.file if self.file is not None and (self.file.size_bytes or not self.entries) else None

    @cached_property
    def outcome_entries(self) -> dict[str, FileEntry]:
        """By the path relative to the directory, or by "" for a file. Use it after `run_lookups`."""
        if (file := self.get_named_file()) is not None:
            return {} if is_ignored_path(self.named_path) else {"": file}  # A shell expands DAY/* to both.
        prefix = posixpath.join(self.path, "")
        return {
            each.path.removeprefix(prefix): each for each in self.entries if not is_ignored_path(each.path)
        }

    def list_named_entries(self) -> list[FileEntry]:
        """Return everything that was found, with its `named_path`."""
        entries = [file] if (file := self.get_named_file()) else self.entries
        if self.named_path == self.path:
            return entries
        return [
            each._replace(named_path=self.named_path + each.path.removeprefix(self.path)) for each in entries
        ]

    def check_replies(self) -> None:
        """Credentials may cover only the file, or only the keys under the directory."""
        if self.denial is not None and not self.entries and not (self.file and self.file.size_bytes):
            raise InputError(f"{self.name}: {self.denial}")
        if self.marker is not None and all(entry.path != self.marker.path for entry in self.entries):
            raise FileChangedError(
                f"{self.name}: the listing lacks {MARKER_FILE_NAME}, so it is incomplete or outdated"
            )

    def check_content(self) -> None:
        """Raise InputError unless this is a file, or a directory with an outcome file or a marker."""
        if self.get_named_file() or self.marker or self.outcome_entries:
            return
        with convert_file_errors(self.name):
            if self.store.is_directory(self.path):
                raise InputError(f"{self.name}: the directory holds no outcome files")
        raise NotFoundError(f"{self.name}: no such file or directory")

    @contextmanager
    def _defer_denial(self) -> Iterator[None]:
        with convert_file_errors(self.name):
            try:
                yield
            except PermissionError as error:
                self.denial = error


def create_lookups(
    locations: Location | Iterable[Location], calls: ClientCalls | None = None
) -> list[Lookup]:
    open_stores: dict[Hashable, Store] = {}
    lookups = []
    for location in [locations] if isinstance(locations, str | PathLike) else locations:
        (store, path), text = resolve_location(location, open_stores, calls), os.fspath(location)
        path = (
            str(PurePosixPath(path)) if store.is_local else path
        )  # A file URL may have two slashes in a row.
        name, named_path = (redact_url(text), path) if is_url(text) else (text, os.path.abspath(text))  # noqa: PTH100
        lookups.append(Lookup(store, path, name, named_path))
    if not lookups:
        raise InputError("no outcome files were named")
    return lookups


def select_day_directory(lookup: Lookup, window: datetime.date) -> Lookup:
    """Return the directory of `window` if `lookup` holds nothing but days, and otherwise `lookup`."""
    store, path, name = lookup.store, lookup.path, str(window)
    with suppress(OSError):  # `run_lookups` reports it, unless the location is a file.
        if is_day_directory(path):
            return lookup
        names = set(store.list_directory_names(path))
        day_path = posixpath.join(path, name)
        if name not in names and not (store.is_local and store.is_directory(day_path)):
            return lookup
        file_names = set(store.list_file_names(path))
        if store.is_local:  # A link to a directory is listed as a file.
            days = (each for each in file_names if is_day_directory(f"/{each}"))
            file_names -= {each for each in days if store.is_directory(posixpath.join(path, each))}
        if all(is_day_directory(f"/{each}") or each == "lost+found" for each in names) and all(
            is_ignored_path(each) and each != MARKER_FILE_NAME for each in file_names
        ):
            real_path = os.path.realpath(day_path) if store.is_local else day_path
            return Lookup(store, real_path, day_path, posixpath.join(lookup.named_path, name))
    return lookup


def find_permitted_file(store: Store, path: str) -> FileEntry | None:
    # Credentials may be limited to the named files.
    with convert_file_errors(path), suppress(PermissionError):
        return store.find_file(path)
    return None


def run_lookups(lookups: list[Lookup], are_directories: bool = False) -> None:
    """Fill `lookups` and check the directories around them, all in one round trip."""

    def check_parents(store: Store) -> None:
        denied_paths.extend(table_formats.check_enclosing_directories(store, parents[store]))

    parents, denied_paths = defaultdict(list), list[str]()
    for lookup in lookups:
        parents[lookup.store].append(lookup.path)
    requests = [request for each in lookups for request in (each.find_marker, each.list_files)]
    requests += [] if are_directories else [each.find_file for each in lookups]
    requests += [partial(check_parents, store) for store in parents]
    map_requests(lambda request: request(), requests, all(store.is_local for store in parents))
    for lookup in lookups:
        lookup.check_replies()
    entries = [entry for lookup in lookups for entry in (lookup.file, *lookup.entries) if entry]
    target_paths = [entry.target_path for entry in entries if entry.target_path]
    table_formats.check_table_paths(target_paths + [entry.path for entry in entries])
    table_formats.check_original_files(
        (each.store, each.file.target_path or each.path) for each in lookups if each.file
    )
    denied_paths += table_formats.check_enclosing_directories(
        LOCAL_STORE, map(posixpath.dirname, target_paths)
    )
    table_formats.check_data_file_names(denied_paths, (entry.target_path or entry.path for entry in entries))
