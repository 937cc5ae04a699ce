"""Computes the digests of outcome files, and verifies them against stated ones. It needs no pyarrow."""

import os
import threading
import zlib
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, TypeVar

from egressgate.errors import InputError
from egressgate.releaser.sources.download_log import DownloadLog
from egressgate.releaser.sources.running_digest import RunningDigest
from egressgate.releaser.stores.concurrency import check_cancellation, map_requests, start_request
from egressgate.releaser.stores.local_store import open_listed_file, read_listed_range
from egressgate.releaser.stores.store import FileEntry, Store, convert_file_errors

# Hadoop's .NAME.crc is this magic, a chunk size, and the CRC-32 of each chunk, all of 4 big-endian bytes.
_HADOOP_MAGIC = b"crc\0"
_BLOCK_SIZE_BYTES = 2**20
_READ_AHEAD_BLOCK_COUNT = 32  # The files share them in proportion to their sizes.
_MIN_PARALLEL_SIZE_BYTES = 2**16  # For smaller local files, threads mostly wait for the GIL.
_CANCELLATION_POLL_SECONDS = 0.1
_MAX_LOCAL_THREAD_COUNT = 8  # Each hashes about 1.5 GB/s.

_Result = TypeVar("_Result")


@dataclass(slots=True)
class Checksum:
    store: Store
    entry: FileEntry
    source: FileEntry  # The file that states the checksum.
    algorithm: str  # One of hashlib, or "crc" if `source` is Hadoop's.
    digest: str = ""
    restored_digest: str = ""  # Also accepted; see `Marker`.
    progress: RunningDigest | None = None  # Of the bytes that the file's reader has fetched anyway.
    downloads: DownloadLog | None = None  # Of an object's readers. They must equal the verified bytes.


class _BlockReader(NamedTuple):
    store: Store
    read_ahead_count: int = 0
    cancellation: threading.Event | None = None

    def read_blocks(
        self, entry: FileEntry, block_size_bytes: int, first_offset: int = 0
    ) -> Generator[bytes | memoryview, None, None]:
        offsets = range(first_offset, entry.size_bytes, block_size_bytes)
        if self.store.is_local:  # The kernel reads ahead. One descriptor saves waits for the GIL.
            with open_listed_file(entry) as descriptor:
                for offset in offsets:
                    check_cancellation(self.cancellation)
                    yield read_listed_range(descriptor, entry, offset, offset + block_size_bytes)
            return
        requests: deque[Future[memoryview]] = deque()
        try:
            for index in range(len(offsets)):
                check_cancellation(self.cancellation)
                for start in offsets[index + len(requests) : index + 1 + self.read_ahead_count]:
                    end = min(start + block_size_bytes, entry.size_bytes)
                    requests.append(start_request(self.store.fetch_range(entry, start, end)))
                yield requests.popleft().result()
        finally:
            for request in requests:
                request.cancel()

    def finish_digest(self, entry: FileEntry, digest: RunningDigest) -> str:
        if digest.result is None:
            for block in self.read_blocks(entry, _BLOCK_SIZE_BYTES, digest.offset):
                digest.add_range(digest.offset, block)
        return digest.get_result()


def check_size(entry: FileEntry, expected_size_bytes: int, source: FileEntry) -> None:
    """The message omits both sizes, because it is logged, and they reveal a count of rows."""
    if entry.size_bytes != expected_size_bytes:
        raise _build_mismatch_error(entry, "size", source)


def count_hashing_threads() -> int:
    return min(len(os.sched_getaffinity(0)), _MAX_LOCAL_THREAD_COUNT)


def compute_sha256_digests(
    store: Store, entries: Sequence[FileEntry], cancellation: threading.Event | None = None
) -> list[str]:
    def hash_file(index: int, reader: _BlockReader) -> None:
        digests[index] = reader.finish_digest(
            entries[index], RunningDigest("sha256", entries[index].size_bytes)
        )

    digests = [""] * len(entries)
    _read_files([(store, entry) for entry in entries], hash_file, cancellation)
    return digests


def verify_checksums(checksums: Sequence[Checksum], cancellation: threading.Event | None = None) -> None:
    """Raise InputError if a file differs from a checksum, and UnavailableError once `cancellation` is set."""
    pending = [each for each in checksums if not _is_verified(each)]
    files = [(each.store, each.entry) for each in pending]
    _read_files(files, lambda index, reader: _verify_checksum(pending[index], reader), cancellation)


@contextmanager
def verify_while_reading(
    checksums: Sequence[Checksum], cancellation: threading.Event | None = None
) -> Iterator[None]:
    """Like `verify_checksums`, for files that the block reads. Its results are valid only after it.

    Large local files are hashed beside their readers, with which they share the page cache. For the others,
    only what the readers did not fetch remains afterwards.
    """

    def is_concurrent(checksum: Checksum) -> bool:
        return checksum.store.is_local and checksum.progress is None

    with hash_while_reading(partial(verify_checksums, list(filter(is_concurrent, checksums))), cancellation):
        yield
        verify_checksums([each for each in checksums if not is_concurrent(each)], cancellation)


@contextmanager
def hash_while_reading(
    hash_files: Callable[[threading.Event], _Result], cancellation: threading.Event | None
) -> Iterator[Future[_Result]]:
    """Run `hash_files` beside the block, and wait for it afterwards. Its argument is its own cancellation."""
    check_cancellation(cancellation)
    has_ended = threading.Event()
    with ThreadPoolExecutor(1, "checksums") as executor:
        try:
            yield (task := executor.submit(hash_files, has_ended))
            while not wait([task], _CANCELLATION_POLL_SECONDS).done:
                check_cancellation(cancellation)
            task.result()
        finally:
            has_ended.set()


def _read_files(
    files: Sequence[tuple[Store, FileEntry]],
    read_file: Callable[[int, _BlockReader], None],
    cancellation: threading.Event | None = None,
) -> None:
    """Call `read_file` with each index of `files`, in parallel."""

    def run_reader(index: int) -> None:
        store, entry = files[index]
        read_ahead_count = _READ_AHEAD_BLOCK_COUNT * entry.size_bytes // total_size_bytes
        with convert_file_errors(entry.path):
            read_file(index, _BlockReader(store, read_ahead_count, cancellation))

    total_size_bytes = max(1, sum(entry.size_bytes for _, entry in files))
    cpu_bound_indexes, other_indexes = list[int](), list[int]()
    for index, (store, entry) in enumerate(files):
        is_cpu_bound = store.is_local and entry.size_bytes >= _MIN_PARALLEL_SIZE_BYTES
        (cpu_bound_indexes if is_cpu_bound else other_indexes).append(index)
    map_requests(run_reader, cpu_bound_indexes, is_local=False, thread_count=count_hashing_threads())
    map_requests(run_reader, other_indexes, all(store.is_local for store, _ in files))


def _is_verified(checksum: Checksum) -> bool:
    if (downloads := checksum.downloads) and (downloads.has_late_download or downloads.has_mismatch):
        return False
    return checksum.progress is not None and checksum.progress.result == checksum.digest


def _verify_checksum(checksum: Checksum, reader: _BlockReader) -> None:
    entry, algorithm, downloads = checksum.entry, checksum.algorithm, checksum.downloads
    if downloads and (checksum.progress is None or downloads.has_late_download):
        downloads.restart_comparison()
        checksum.progress = None
    if algorithm == "crc":
        is_intact = _matches_hadoop_checksums(reader, entry, checksum.source, downloads)
    else:
        progress = checksum.progress or RunningDigest(algorithm, entry.size_bytes, downloads)
        digest = reader.finish_digest(entry, progress)
        is_intact = digest in (checksum.digest.lower(), checksum.restored_digest)
    if downloads and downloads.has_mismatch:
        raise InputError(
            f"{entry.path}: two downloads of the same bytes differ, so one was damaged; try again"
        )
    if not is_intact:
        raise _build_mismatch_error(entry, f"{algorithm} checksum", checksum.source)


def _build_mismatch_error(entry: FileEntry, attribute: str, source: FileEntry) -> InputError:
    return InputError(
        f"{entry.path}: the file does not match its {attribute} in {source.path}; restore the file, "
        "or if the change was intended, remove the outdated record and run `egressgate outcomes seal`"
    )


def _matches_hadoop_checksums(
    reader: _BlockReader, entry: FileEntry, source: FileEntry, downloads: DownloadLog | None
) -> bool:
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
            if downloads:
                downloads.compare_bytes(block)
            checksums = b"".join(
                zlib.crc32(block[index : index + chunk_size_bytes]).to_bytes(4)
                for index in range(0, len(block), chunk_size_bytes)
            )
            if checksums != expected_checksums:
                return False
    return True
