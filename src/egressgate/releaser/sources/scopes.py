"""Finds the directories whose markers and lists apply to the outcome files, however those were named."""

import os
import posixpath
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple

from egressgate.releaser.sources import file_names
from egressgate.releaser.sources.lookups import Lookup, find_permitted_file
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.day_names import is_day_directory
from egressgate.releaser.stores.marker import MARKER_FILE_NAME
from egressgate.releaser.stores.store import FileEntry, Store, convert_file_errors

_CHECKSUM_DIRECTORY_NAME = "checksums"  # Its sidecars describe the directory above it.


@dataclass(eq=False)
class DirectoryScope:
    """The keys of `files` and `sidecars` are paths relative to the directory."""

    store: Store
    path: str
    is_whole: bool = (
        False  # An argument includes all of it. Otherwise `files` has only those that were named.
    )
    is_link_target: bool = False  # Only symbolic links to its files or subdirectories lead into it.
    files: dict[str, FileEntry] = field(default_factory=dict)  # The outcome files, at any depth.
    sidecars: dict[str, FileEntry] = field(default_factory=dict)  # Its own marker, lists and checksums.

    def get_path(self, name: str) -> str:
        return posixpath.join(self.path, name)


class _Selection(NamedTuple):
    """An argument or the target of a link, by one of the paths that lead to it."""

    store: Store
    path: str
    files: dict[str, FileEntry]  # By the rest of each path after `path`, which is empty for a file.
    is_link_target: bool


def list_inner_scopes(lookup: Lookup) -> list[DirectoryScope]:
    """Return the directory of `lookup`, and then each one below it that has a sidecar."""
    if lookup.get_named_file() is not None:
        return []
    files = lookup.outcome_entries
    scopes = {"": DirectoryScope(lookup.store, lookup.path, is_whole=True, files=dict(files))}
    names, prefix = sorted(files), posixpath.join(lookup.path, "")
    for entry in lookup.entries:
        if (relative_path := entry.path.removeprefix(prefix)) in files:
            continue
        directory, _, name = relative_path.rpartition("/")
        if posixpath.basename(directory) == _CHECKSUM_DIRECTORY_NAME and not _select_paths(names, directory):
            directory, name = posixpath.dirname(directory), f"{_CHECKSUM_DIRECTORY_NAME}/{name}"
        if directory not in scopes:
            inner_files = {
                each[len(directory) + 1 :]: files[each] for each in _select_paths(names, directory)
            }
            scopes[directory] = DirectoryScope(
                lookup.store, prefix + directory, is_whole=True, files=inner_files
            )
        scopes[directory].sidecars[name] = entry
    return list(scopes.values())


def _select_paths(sorted_paths: list[str], directory: str) -> list[str]:
    start, end = (bisect_left(sorted_paths, directory + each) for each in "/0")  # Consecutive code points.
    return sorted_paths[start:end]


def find_outer_scopes(lookups: list[Lookup], inner_scopes: list[DirectoryScope]) -> list[DirectoryScope]:
    """Return the directories, other than `inner_scopes`, that an argument or a link's target is a part of."""
    selections = [each for lookup in lookups for each in _list_selections(lookup)]
    list_ancestors, resolve_path = cache(_list_ancestors), cache(os.path.realpath)
    has_marker = {(each.store, each.path): MARKER_FILE_NAME in each.sidecars for each in inner_scopes}
    inner_keys = set(has_marker)
    parents = {(each.store, posixpath.dirname(each.path)) for each in selections}
    keys = list({(store, path) for store, parent in parents for path in list_ancestors(parent)} - inner_keys)
    is_local = all(store.is_local for store, _ in keys)
    markers = map_requests(
        lambda key: find_permitted_file(key[0], posixpath.join(key[1], MARKER_FILE_NAME)), keys, is_local
    )
    has_marker.update(zip(keys, map(bool, markers), strict=True))

    scopes: dict[tuple[Store, str], DirectoryScope] = {}
    for store, path, files, is_link_target in selections:
        chain = [path, *list_ancestors(posixpath.dirname(path))]
        # It belongs to the nearest directory with a marker. A file or a partition belongs to its parent too.
        end = next(
            (index for index, each in enumerate(chain) if has_marker.get((store, each))), int("" in files)
        )
        while end + 1 < len(chain) and "=" in posixpath.basename(chain[end]):
            end += 1
        for directory in chain[1 : end + 1]:
            if (key := (store, resolve_path(directory) if store.is_local else directory)) not in inner_keys:
                scope = scopes.setdefault(key, DirectoryScope(*key, is_link_target=True))
                scope.is_link_target &= is_link_target
                name = path[len(directory) :].lstrip("/")
                scope.files.update((name + rest, entry) for rest, entry in files.items())
    map_requests(_find_sidecars, list(scopes.values()), is_local)
    return list(scopes.values())


def _list_selections(lookup: Lookup) -> Iterator[_Selection]:
    for path in dict.fromkeys((lookup.named_path, lookup.path)):
        if lookup.outcome_entries and not is_day_directory(path):
            files = {name and f"/{name}": entry for name, entry in lookup.outcome_entries.items()}
            yield _Selection(lookup.store, path, files, is_link_target=path != lookup.named_path)
    for entry in lookup.outcome_entries.values():
        if entry.target_path is not None and not entry.target_path.startswith(f"{lookup.path}/"):
            yield _Selection(lookup.store, entry.target_path, {"": entry}, is_link_target=True)


def _list_ancestors(directory: str) -> list[str]:
    """Return `directory` and those above it, up to the first that is named for a day."""
    paths = []
    while directory and directory not in paths:
        paths.append(directory)
        if not is_day_directory(directory):
            directory = posixpath.dirname(directory)
    return paths


def _find_sidecars(scope: DirectoryScope) -> None:
    """Leave out the checksums of single files that were not named."""
    store = scope.store
    own_names = {
        each for name in scope.files if "/" not in name for each in file_names.list_checksum_names(name)
    }
    names = own_names | file_names.FIXED_LIST_NAMES
    # Credentials may allow reading, but not listing.
    with convert_file_errors(scope.path), suppress(PermissionError, FileNotFoundError):
        present_names = set(store.list_file_names(scope.path))
        names = own_names & present_names | {
            name
            for name in filter(file_names.is_list_name, present_names)
            if name.rpartition(".")[0] not in present_names
        }
    paths = list(map(scope.get_path, sorted(names)))
    entries = map_requests(lambda path: find_permitted_file(store, path), paths, store.is_local)
    scope.sidecars = {posixpath.basename(entry.path): entry for entry in entries if entry is not None}
