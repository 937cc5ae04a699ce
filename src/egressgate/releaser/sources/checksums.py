"""Verifies outcome files against the checksums that their writer left beside them. It needs no pyarrow."""

import hashlib
import posixpath
import re
import zlib
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser.sources.concurrency import map_requests
from egressgate.releaser.sources.file_names import is_ignored_path, is_known_suffix, split_file_name
from egressgate.releaser.sources.store import FileEntry, Store, convert_file_errors

_ALGORITHM = "(md5|sha1|sha256|sha512)"
_DIGEST_LIST_NAME = re.compile(rf"{_ALGORITHM}sums(?:\.txt)?$|(.+)\.{_ALGORITHM}$", re.IGNORECASE)
# As `sha256sum` writes a line, with or without --tag. Beside its file, a digest needs no name.
_DIGEST_LINE = re.compile(r"(?P<digest>[0-9a-fA-F]+)(?:\s+\*?(?P<name>.+))?")
_TAGGED_DIGEST_LINE = re.compile(r"[\w-]+ ?\((?P<name>.+)\) ?= (?P<digest>[0-9a-fA-F]+)")
# Hadoop's .NAME.crc is this magic, a chunk size, and the CRC-32 of each chunk, all of 4 big-endian bytes.
_HADOOP_MAGIC = b"crc\0"
_BLOCK_SIZE_BYTES = 2**20
_MAX_DIGEST_LIST_SIZE_BYTES = 2**28


class Checksum(NamedTuple):
    store: Store
    entry: FileEntry
    source: FileEntry  # The file that states the checksum.
    algorithm: str  # One of hashlib, or "crc" if `source` is Hadoop's.
    digest: str = ""


def compute_file_digest(store: Store, entry: FileEntry, algorithm: str) -> str:
    digest = hashlib.new(algorithm, usedforsecurity=False)
    for start in range(0, entry.size_bytes, _BLOCK_SIZE_BYTES):
        digest.update(store.read_file(entry, start, start + _BLOCK_SIZE_BYTES))
    return digest.hexdigest()


def list_checksums(
    store: Store, outcome_entries: Mapping[str, FileEntry], other_entries: Sequence[FileEntry]
) -> list[Checksum]:
    """Return what the checksum files among `other_entries` state about `outcome_entries`."""

    def read_checksums(source: FileEntry) -> list[Checksum]:
        return list(_read_digest_list(store, source, outcome_entries))

    checksums, digest_lists = [], []
    for source in other_entries:
        directory, name = posixpath.split(source.path)
        if _DIGEST_LIST_NAME.fullmatch(name):
            digest_lists.append(source)
        elif (name[0], name[-4:]) == (".", ".crc") and (
            entry := outcome_entries.get(f"{directory}/{name[1:-4]}")
        ):
            checksums.append(Checksum(store, entry, source, "crc"))
    return checksums + [
        each for found in map_requests(read_checksums, digest_lists, store.is_local) for each in found
    ]


def verify_checksums(checksums: Sequence[Checksum]) -> None:
    """Raise InputError if a file differs from one of its checksums."""
    map_requests(_verify_checksum, checksums, all(each.store.is_local for each in checksums))


def _read_digest_list(
    store: Store, source: FileEntry, entries: Mapping[str, FileEntry]
) -> Iterator[Checksum]:
    """Skip a line in another format, or about a file that holds no outcomes."""
    directory, source_name = posixpath.split(source.path)
    list_algorithm, default_name, file_algorithm = _DIGEST_LIST_NAME.findall(source_name)[0]
    algorithm = (list_algorithm or file_algorithm).lower()
    digit_count = 2 * hashlib.new(algorithm, usedforsecurity=False).digest_size
    if source.size_bytes > _MAX_DIGEST_LIST_SIZE_BYTES:
        raise InputError(f"{source.path} is larger than the limit of {_MAX_DIGEST_LIST_SIZE_BYTES} bytes")
    digests = []
    for line in map(str.strip, store.read_file(source).decode("utf-8-sig", "replace").splitlines()):
        match = _DIGEST_LINE.fullmatch(line) or _TAGGED_DIGEST_LINE.fullmatch(line)
        if match is not None and len(match["digest"]) == digit_count:
            digests.append((posixpath.normpath((match["name"] or "-").replace("\\", "/")), match["digest"]))
    prefix = _find_name_prefix([name for name, _ in digests], directory, entries) if list_algorithm else ""
    for name, digest in digests:
        entry = entries.get(path := posixpath.normpath(posixpath.join(directory, name.removeprefix(prefix))))
        if entry is None and posixpath.basename(name) in ("-", default_name):
            entry = entries.get(f"{directory}/{default_name}")  # The tool ran in another directory.
        if entry is not None:
            yield Checksum(store, entry, source, algorithm, digest)
        elif list_algorithm and _is_missing_part(path, directory, entries):
            raise InputError(
                f"{path}: {source_name} lists this file, but it is missing; add it, or edit that list"
            )


def _find_name_prefix(names: list[str], directory: str, entries: Mapping[str, FileEntry]) -> str:
    """Return the start of all `names` that stands for `directory`, if their tool ran in another directory."""
    prefix = ""
    for component in posixpath.commonprefix(names).split("/"):
        paths = (posixpath.normpath(posixpath.join(directory, name.removeprefix(prefix))) for name in names)
        if any(path in entries for path in paths) or (prefix and f"{directory}/".endswith(f"/{prefix}")):
            return prefix
        prefix += f"{component}/"
    return ""


def _is_missing_part(path: str, directory: str, entries: Mapping[str, FileEntry]) -> bool:
    """A file that was compressed or converted after the list was written is not missing."""
    stem, suffix, _ = split_file_name(path)
    is_part = path.startswith(f"{directory}/") and is_known_suffix(suffix) and not is_ignored_path(path)
    return is_part and not any(each.startswith(f"{stem}.") for each in entries)


def _verify_checksum(checksum: Checksum) -> None:
    store, entry, source, algorithm, digest = checksum
    with convert_file_errors(entry.path):
        if algorithm == "crc":
            is_intact = _matches_hadoop_checksums(store, entry, source)
        else:
            is_intact = compute_file_digest(store, entry, algorithm) == digest.lower()
    if not is_intact:
        raise InputError(
            f"{entry.path}: the file does not match its {algorithm} checksum in {source.path}; "
            "restore the file, or remove that checksum if the change was intended"
        )


def _matches_hadoop_checksums(store: Store, entry: FileEntry, source: FileEntry) -> bool:
    """A `source` in another format states nothing, so any file matches it."""
    header = store.read_file(source, end=8)
    chunk_size_bytes = int.from_bytes(header[4:])
    if header[:4] != _HADOOP_MAGIC or not 0 < chunk_size_bytes <= _BLOCK_SIZE_BYTES:
        return True
    block_size_bytes, offset = _BLOCK_SIZE_BYTES // chunk_size_bytes * chunk_size_bytes, len(header)
    for start in range(0, entry.size_bytes, block_size_bytes):
        block = store.read_file(entry, start, start + block_size_bytes)
        checksums = b"".join(
            zlib.crc32(block[index : index + chunk_size_bytes]).to_bytes(4)
            for index in range(0, len(block), chunk_size_bytes)
        )
        if store.read_file(source, offset, offset := offset + len(checksums)) != checksums:
            return False
    return offset == source.size_bytes
