"""Finds the keys that MinIO lists with U+FFFD in place of U+FFFE or U+FFFF, which XML cannot hold.

The client cannot request a URL-encoded listing, but the store compares `start-after` with the exact keys.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cache

from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.store import FileEntry, Store

REPLACEMENT_CHARACTER = "\ufffd"
_CODE_POINTS = range(0xFFFD, 0x10000)


def _count_versions(entries: list[FileEntry]) -> Counter[str]:
    return Counter(entry.version for entry in entries)


def restore_replaced_keys(
    store: Store, entries: list[FileEntry], list_page_after: Callable[[str], list[FileEntry]]
) -> list[FileEntry]:
    """Return `entries` with their exact paths. An entry without an object remains, so its reading fails."""

    @cache
    def list_matches(start_after: str, listed_prefix: str) -> list[FileEntry]:
        return [entry for entry in list_page_after(start_after) if entry.path.startswith(listed_prefix)]

    def list_candidate_paths(listed_path: str) -> list[str]:
        listed_prefix, *segments, suffix = listed_path.split(REPLACEMENT_CHARACTER)
        prefixes = [listed_prefix]
        for segment in segments:
            listed_prefix += REPLACEMENT_CHARACTER + segment
            prefixes = [
                prefix + chr(code_point) + segment
                for prefix in prefixes
                for code_point in _CODE_POINTS
                # The pages differ if a key has this prefix, and are equal if none lies between the offsets.
                if list_matches(prefix + chr(code_point) + segment, listed_prefix)
                != list_matches(prefix + chr(code_point + 1) + segment, listed_prefix)
            ]
        return [prefix + chr(code_point) + suffix for prefix in prefixes for code_point in _CODE_POINTS]

    def find_entries(listed_path: str) -> list[FileEntry]:
        return list(filter(None, map(store.find_file, candidate_paths[listed_path])))

    def find_uniform_entries(listed_path: str) -> list[FileEntry]:
        """A key that repeats one of the characters needs no search."""
        paths = (listed_path.replace(REPLACEMENT_CHARACTER, chr(each)) for each in _CODE_POINTS[1:])
        return list(filter(None, map(store.find_file, paths)))

    groups = defaultdict(list)
    for entry in entries:
        if entry.size_bytes and REPLACEMENT_CHARACTER in entry.path:  # Directory markers need no search.
            groups[entry.path].append(entry)
    exact_entries = map_requests(store.find_file, list(groups), is_local=False)
    inexact_paths = dict.fromkeys(
        path for path, exact_entry in zip(groups, exact_entries, strict=True) if groups[path] != [exact_entry]
    )
    restored_entries = [entry for entry in entries if entry.path not in inexact_paths]
    uniform_groups = map_requests(find_uniform_entries, list(inexact_paths), is_local=False)
    candidate_paths = {}
    for path, found_entries in zip(inexact_paths, uniform_groups, strict=True):
        if _count_versions(found_entries) == _count_versions(groups[path]):
            restored_entries += found_entries
        else:
            candidate_paths[path] = list_candidate_paths(path)
    found_groups = map_requests(find_entries, list(candidate_paths), is_local=False)
    for path, found_entries in zip(candidate_paths, found_groups, strict=True):
        restored_entries += found_entries if len(found_entries) >= len(groups[path]) else groups[path]
    return restored_entries
