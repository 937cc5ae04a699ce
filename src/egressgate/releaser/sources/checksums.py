"""Verifies outcome files against the checksums that their writer left beside them. It needs no pyarrow."""

import hashlib
import posixpath
import re
import threading
import zlib
from bisect import bisect_left
from collections import deque
from collections.abc import Collection, Generator, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser.sources.concurrency import check_cancellation, map_requests, start_request
from egressgate.releaser.sources.digest_formats import NO_NAME, parse_digests
from egressgate.releaser.sources.file_names import is_ignored_path, is_known_suffix, split_file_name
from egressgate.releaser.sources.store import FileEntry, Store, convert_file_errors

_ALGORITHMS = ("md5", "sha1", "sha256", "sha512")
_ALGORITHM = f"({'|'.join(_ALGORITHMS)})"
_DIGEST_LIST_NAME = re.compile(rf"{_ALGORITHM}sums(?:\.txt)?$|(.+)\.{_ALGORITHM}$", re.IGNORECASE)
_INPUT_LIST_STEM = re.compile(r"(?<![a-z])inputs?(?![a-z])", re.IGNORECASE)
_SIZE_FIELD = re.compile(r"^\d+\s+|\s+\d+$")
# Hadoop's .NAME.crc is this magic, a chunk size, and the CRC-32 of each chunk, all of 4 big-endian bytes.
_HADOOP_MAGIC = b"crc\0"
_BLOCK_SIZE_BYTES = 2**20
_READ_AHEAD_BLOCK_COUNT = 32  # The files share them in proportion to their sizes.
_MAX_DIGEST_LIST_SIZE_BYTES = 2**28


class Checksum(NamedTuple):
    store: Store
    entry: FileEntry
    source: FileEntry  # The file that states the checksum.
    algorithm: str  # One of hashlib, or "crc" if `source` is Hadoop's.
    digest: str = ""
    restored_digest: str = ""  # Also accepted; see `Marker`.


class _BlockReader(NamedTuple):
    store: Store
    read_ahead_count: int = 0
    cancellation: threading.Event | None = None

    def read_blocks(
        self, entry: FileEntry, block_size_bytes: int, first_offset: int = 0
    ) -> Generator[bytes | memoryview, None, None]:
        offsets = range(first_offset, entry.size_bytes, block_size_bytes)
        requests: deque[Future[memoryview]] = deque()
        try:
            for index, offset in enumerate(offsets):
                check_cancellation(self.cancellation)
                if self.store.is_local:  # The kernel reads ahead.
                    yield self.store.read_file(entry, offset, offset + block_size_bytes)
                    continue
                for start in offsets[index + len(requests) : index + 1 + self.read_ahead_count]:
                    end = min(start + block_size_bytes, entry.size_bytes)
                    requests.append(start_request(self.store.fetch_range(entry, start, end)))
                yield requests.popleft().result()
        finally:
            for request in requests:
                request.cancel()

    def compute_digest(self, entry: FileEntry, algorithm: str) -> str:
        digest = hashlib.new(algorithm, usedforsecurity=False)
        for block in self.read_blocks(entry, _BLOCK_SIZE_BYTES):
            digest.update(block)
        return digest.hexdigest()


def find_adjacent_checksums(
    entries_by_directory: Mapping[tuple[Store, str], Mapping[str, FileEntry]],
    unresolved_paths: Mapping[str, Collection[str]],
) -> list[Checksum]:
    """Return what the checksum files in each directory state about its entries, a subset of its files.

    `unresolved_paths` has the argument of `list_checksums` for each directory.
    """

    def read_checksums(candidate: tuple[Store, str, str]) -> list[Checksum]:
        store, directory, name = candidate
        # Credentials may be limited to the entries.
        with convert_file_errors(path := posixpath.join(directory, name)), suppress(PermissionError):
            if (source := store.find_file(path)) is not None:
                if name.endswith(".crc"):  # Check the permission, because `list_checksums` does not read it.
                    store.read_file(source, end=1)
                entries = entries_by_directory[store, directory]
                # A digest of one file must not take time for every other.
                if (covered_path := path.rpartition(".")[0]) in entries:
                    entries = {covered_path: entries[covered_path]}
                return list_checksums(
                    store,
                    entries,
                    [source],
                    is_whole_directory=False,
                    unresolved_paths=unresolved_paths[directory],
                )
        return []

    candidates = [
        (store, directory, name)
        for (store, directory), entries in entries_by_directory.items()
        for name in _list_checksum_names(store, directory, entries)
    ]
    is_local = all(store.is_local for store, _ in entries_by_directory)
    return [each for found in map_requests(read_checksums, candidates, is_local) for each in found]


def _list_checksum_names(store: Store, directory: str, paths: Collection[str]) -> list[str]:
    file_names = [name for parent, name in map(posixpath.split, paths) if parent == directory]
    names = {f".{name}.crc" for name in file_names}
    for algorithm in _ALGORITHMS:
        names.update(f"{name}.{algorithm}" for name in file_names)
        for list_name in (f"{algorithm}sums", f"{algorithm.upper()}SUMS"):
            names |= {list_name, f"{list_name}.txt"}
    if store.is_local:  # In an object store, the number of other keys would decide the time of a listing.
        with convert_file_errors(directory), suppress(PermissionError, FileNotFoundError):
            present_names = set(store.list_file_names(directory))
            names &= present_names
            names.update(
                name
                for name in filter(_DIGEST_LIST_NAME.fullmatch, present_names)
                if name.rpartition(".")[0] not in present_names and Path(directory, name).is_file()
            )
    return sorted(names)


def list_checksums(
    store: Store,
    outcome_entries: Mapping[str, FileEntry],
    other_entries: Sequence[FileEntry],
    is_whole_directory: bool = True,
    unresolved_paths: Collection[str] = (),
) -> list[Checksum]:
    """Return what the checksum files among `other_entries` state about `outcome_entries`.

    `unresolved_paths` are the entries' locations before their symbolic links were resolved.
    """

    def read_checksums(source: FileEntry) -> list[Checksum]:
        return list(
            _read_digest_list(
                store, source, outcome_entries, sorted_paths, is_whole_directory, unresolved_paths
            )
        )

    checksums, digest_lists = [], []
    for source in other_entries:
        directory, name = posixpath.split(source.path)
        if _DIGEST_LIST_NAME.fullmatch(name):
            digest_lists.append(source)
        elif (name[0], name[-4:]) == (".", ".crc") and (
            entry := outcome_entries.get(f"{directory}/{name[1:-4]}")
        ):
            checksums.append(Checksum(store, entry, source, "crc"))
    sorted_paths = sorted(outcome_entries) if digest_lists else []
    return checksums + [
        each for found in map_requests(read_checksums, digest_lists, store.is_local) for each in found
    ]


def verify_checksums(checksums: Sequence[Checksum], cancellation: threading.Event | None = None) -> None:
    """Raise InputError if a file differs from a checksum, and UnavailableError once `cancellation` is set."""
    total_size_bytes = max(1, sum(each.entry.size_bytes for each in checksums))

    def verify_file(checksum: Checksum) -> None:
        read_ahead_count = _READ_AHEAD_BLOCK_COUNT * checksum.entry.size_bytes // total_size_bytes
        _verify_checksum(checksum, _BlockReader(checksum.store, read_ahead_count, cancellation))

    map_requests(verify_file, checksums, all(each.store.is_local for each in checksums))


def _read_digest_list(
    store: Store,
    source: FileEntry,
    entries: Mapping[str, FileEntry],
    sorted_paths: list[str],
    is_whole_directory: bool,
    unresolved_paths: Collection[str],
) -> Iterator[Checksum]:
    """Skip a line about a file that holds no outcomes."""
    directory, source_name = posixpath.split(source.path)
    list_algorithm, default_name, file_algorithm = _DIGEST_LIST_NAME.findall(source_name)[0]
    algorithm = (list_algorithm or file_algorithm).lower()
    digest_size_bytes = hashlib.new(algorithm, usedforsecurity=False).digest_size
    if source.size_bytes > _MAX_DIGEST_LIST_SIZE_BYTES:
        raise InputError(f"{source.path} is larger than the limit of {_MAX_DIGEST_LIST_SIZE_BYTES} bytes")
    digests = parse_digests(store.read_file(source), digest_size_bytes)
    names = _remove_size_fields([each.name for each in digests], default_name, directory, sorted_paths)
    if is_known_suffix(split_file_name(default_name)[1]) or f"{directory}/{default_name}" in entries:
        # The digest of one file, whose tool may have run in another directory.
        names = [
            default_name
            if posixpath.basename(name) in (NO_NAME, default_name) and f"{directory}/{name}" not in entries
            else name
            for name in names
        ]
        prefix, parent = "", posixpath.dirname(directory)
        if not _has_prefix(sorted_paths, f"{directory}/") and any(
            _has_stem(sorted_paths, f"{parent}/{name}") for name in names
        ):
            directory = parent  # As after `sha256sum a.csv > checksums/a.csv.sha256`.
        is_about_outcomes = names == [default_name] and _has_prefix(sorted_paths, f"{directory}/")
    else:
        directory, prefix = _locate_names(names, directory, entries, sorted_paths)
        if (
            prefix
            and not is_whole_directory
            and store.is_directory(posixpath.normpath(f"{directory}/{prefix}"))
            and not (store.is_local and _is_same_directory(Path(directory, prefix), directory))
        ):
            prefix = ""  # The names are those of another directory's files, which `entries` lacks.
        # A list such as inputs.sha256 may describe other files, even one with the stem of an outcome file.
        matches = [path for path in _resolve_names(names, directory, prefix) if _has_stem(sorted_paths, path)]
        has_own_prefix = bool(matches) and _is_prefix_of_directory(store, prefix, directory, unresolved_paths)
        has_equal_format = not entries.keys().isdisjoint(matches) or any(
            path in entries or _has_prefix(sorted_paths, f"{path}.")
            for path in map(_remove_codec_suffix, matches)
        )
        if _INPUT_LIST_STEM.search(default_name) and not (has_own_prefix and has_equal_format):
            return
        is_input_list = bool(matches) and not has_own_prefix and not has_equal_format
        is_about_outcomes = bool(list_algorithm) or (
            bool(matches or (prefix and entries)) and not is_input_list
        )
    paths = list(_resolve_names(names, directory, prefix))
    listed_paths = set(map(_remove_codec_suffix, paths))
    listed_stems = {split_file_name(path)[0] for path in paths}
    for path, (_, digest, is_name_exact) in zip(paths, digests, strict=True):
        is_required = is_whole_directory and is_name_exact and is_about_outcomes
        if (entry := entries.get(path)) is not None:
            yield Checksum(store, entry, source, algorithm, digest)
        elif is_required and _is_missing_part(path, directory, sorted_paths, listed_paths, listed_stems):
            raise InputError(
                f"{path}: {source_name} lists this file, but it is missing; add it, or edit that list"
            )


def _is_prefix_of_directory(
    store: Store, prefix: str, directory: str, unresolved_paths: Collection[str]
) -> bool:
    """Return whether `prefix`, the start of the names in a list, is a path of `directory`."""
    if f"{directory}/".endswith(f"/{prefix.lstrip('/')}"):
        return True
    if not store.is_local:  # A URL, or a path in a mount of the bucket.
        return f"/{prefix}".endswith(f"/{directory}/")
    paths = (directory, posixpath.realpath(directory), *unresolved_paths)
    ancestors = (parent for path in paths for parent in Path(path).parents)
    return any(
        _is_same_directory(working_directory / prefix, directory)
        for working_directory in dict.fromkeys((Path(directory), *ancestors))
    )


def _is_same_directory(path: Path, directory: str) -> bool:
    with suppress(OSError, ValueError):  # `path` may reach `directory` through a symbolic link.
        return path.samefile(directory)
    return False


def _remove_size_fields(
    names: list[str], default_name: str, directory: str, sorted_paths: list[str]
) -> list[str]:
    """Only the files tell a list with a column of sizes from one with names such as `1 a.csv`."""
    has_sizes = default_name not in names and all(
        _SIZE_FIELD.search(name)
        and not _has_prefix(sorted_paths, path := f"{described_directory}/{name}")
        and not (is_known_suffix(split_file_name(name)[1]) and _has_stem(sorted_paths, path))
        for name in names
        for described_directory in (directory, posixpath.dirname(directory))
    )
    return [posixpath.normpath(_SIZE_FIELD.sub("", name)) for name in names] if has_sizes else names


def _resolve_names(names: list[str], directory: str, prefix: str) -> Iterator[str]:
    return (posixpath.normpath(posixpath.join(directory, name.removeprefix(prefix))) for name in names)


def _locate_names(
    names: list[str], directory: str, entries: Mapping[str, FileEntry], sorted_paths: list[str]
) -> tuple[str, str]:
    """Return the directory that a list in `directory` describes, and the prefix of `names` for it."""
    if not _has_prefix(sorted_paths, f"{directory}/"):
        parent, directory_name = posixpath.split(directory)
        common_directory = posixpath.dirname(posixpath.commonprefix(names))
        start, separator, subdirectory = f"/{common_directory}/".rpartition(f"/{directory_name}/")
        own_prefix = (start + separator)[1:]
        if not subdirectory:  # All files of `directory` itself are missing.
            return directory, own_prefix
        prefix = _find_name_prefix(names, parent, entries, sorted_paths)
        if any(_has_stem(sorted_paths, path) for path in _resolve_names(names, parent, prefix)):
            return parent, prefix  # As after `sha256sum *.csv > checksums/SHA256SUMS`.
        if separator:  # All files of one subdirectory are missing.
            return directory, own_prefix
    return directory, _find_name_prefix(names, directory, entries, sorted_paths)


def _find_name_prefix(
    names: list[str], directory: str, entries: Mapping[str, FileEntry], sorted_paths: list[str]
) -> str:
    """Return the start of all `names` that stands for `directory`, if their tool ran in another directory."""
    prefix, common_prefix = "", posixpath.commonprefix(names)
    for component in common_prefix.split("/"):
        paths = _resolve_names(names, directory, prefix)
        has_match = any(path in entries or _has_stem(sorted_paths, path) for path in paths)
        if has_match or (prefix and f"{directory}/".endswith(f"/{prefix}")):
            return prefix
        prefix += f"{component}/"
    # If `entries` is empty, the listed files are missing, in whichever directory the tool ran.
    return "" if entries else common_prefix[: common_prefix.rfind("/") + 1]


def _is_missing_part(
    path: str, directory: str, sorted_paths: list[str], listed_paths: set[str], listed_stems: set[str]
) -> bool:
    def is_conversion(other_path: str) -> bool:
        """A file that another line accounts for, such as a.1.csv or a.tsv, is not a conversion of a.csv."""
        other_stem, other_suffix, _ = split_file_name(other_path)
        if other_stem != stem:
            return other_stem not in listed_stems
        return other_suffix == suffix or stem + other_suffix not in listed_paths

    stem, suffix, _ = split_file_name(path)
    is_part = path.startswith(f"{directory}/") and is_known_suffix(suffix) and not is_ignored_path(path)
    start, end = (bisect_left(sorted_paths, stem + each) for each in "./")  # Consecutive code points.
    return is_part and not any(map(is_conversion, sorted_paths[start:end]))


def _remove_codec_suffix(path: str) -> str:
    return "".join(split_file_name(path)[:2])


def _has_stem(sorted_paths: list[str], path: str) -> bool:
    """A file that was compressed or converted after the list was written keeps the stem of `path`."""
    return _has_prefix(sorted_paths, f"{split_file_name(path)[0]}.")


def _has_prefix(sorted_paths: list[str], prefix: str) -> bool:
    index = bisect_left(sorted_paths, prefix)
    return index < len(sorted_paths) and sorted_paths[index].startswith(prefix)


def _verify_checksum(checksum: Checksum, reader: _BlockReader) -> None:
    _, entry, source, algorithm, digest, restored_digest = checksum
    with convert_file_errors(entry.path):
        if algorithm == "crc":
            is_intact = _matches_hadoop_checksums(reader, entry, source)
        else:
            is_intact = reader.compute_digest(entry, algorithm) in (digest.lower(), restored_digest)
    if not is_intact:
        raise InputError(
            f"{entry.path}: the file does not match its {algorithm} checksum in {source.path}; "
            "restore the file, or remove that checksum if the change was intended"
        )


def _matches_hadoop_checksums(reader: _BlockReader, entry: FileEntry, source: FileEntry) -> bool:
    """A `source` in another format states nothing, so any file matches it."""
    header = reader.store.read_file(source, end=8)
    chunk_size_bytes = int.from_bytes(header[4:])
    if header[:4] != _HADOOP_MAGIC or not 0 < chunk_size_bytes <= _BLOCK_SIZE_BYTES:
        return True
    if source.size_bytes != len(header) + 4 * len(range(0, entry.size_bytes, chunk_size_bytes)):
        return False
    chunk_count = _BLOCK_SIZE_BYTES // chunk_size_bytes
    with (
        closing(reader.read_blocks(entry, chunk_count * chunk_size_bytes)) as blocks,
        closing(reader.read_blocks(source, 4 * chunk_count, len(header))) as checksum_blocks,
    ):
        for block, expected_checksums in zip(blocks, checksum_blocks, strict=True):
            checksums = b"".join(
                zlib.crc32(block[index : index + chunk_size_bytes]).to_bytes(4)
                for index in range(0, len(block), chunk_size_bytes)
            )
            if checksums != expected_checksums:
                return False
    return True
