"""Hashes local tensor parts from the buffers that are clipped, which saves a copy from the page cache."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

from egressgate.releaser.parts.tensor_format import CELL_ALIGNMENT_BYTES
from egressgate.releaser.sources.checksums import Checksum, count_hashing_threads
from egressgate.releaser.sources.file_ranges import fill_buffer
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.running_digest import RunningDigest
from egressgate.releaser.sums.vectors import LoadedVector, StoredVector, Vector

PartDigests = Mapping[str, RunningDigest]  # By path.

ROW_BUFFER_SIZE_BYTES = 16 * 2**20  # It replaces a thread's PREFETCH_SIZE_BYTES.
_GAP_BLOCK_SIZE_BYTES = 2**20
# The measured range (journal/wide-vectors.md). Each row costs Python calls, and should fit the cache.
_MIN_VALUE_COUNT, _MAX_VALUE_COUNT = 2**17, 2**20


def create_part_digests(files: FileListing, value_count: int) -> PartDigests:
    """Return no digests if separate threads should hash `files`. `value_count` is that of the widest query.

    One thread hashes and clips a whole part, so no part may exceed a thread's share of the table.
    """
    max_size_bytes = sum(file.size_bytes for file in files) // count_hashing_threads()
    if not _MIN_VALUE_COUNT <= value_count <= _MAX_VALUE_COUNT or not all(
        file.is_local
        and file.prefetched is None
        and file.table is not None
        and file.format in ("egrows", "egtable")
        and file.size_bytes <= max_size_bytes
        for file in files
    ):
        return {}
    return {
        each.entry.path: RunningDigest(each.algorithm, each.entry.size_bytes)
        for each in files.checksums
        if each.algorithm == "sha256" and each.progress is None
    }


def attach_part_digests(checksums: Sequence[Checksum], digests: PartDigests) -> list[Checksum]:
    """Return checksums whose verification reads only the bytes that `digests` then lack."""
    return [
        replace(each, progress=digests[each.entry.path])
        if each.algorithm == "sha256" and each.entry.path in digests
        else each
        for each in checksums
    ]


class HashingReader:
    """Reads one open part in order, and adds each byte to `digest`. `check_stop` raises to cancel it."""

    def __init__(
        self,
        file: OutcomeFile,
        descriptor: int,
        digest: RunningDigest,
        buffer: memoryview,
        check_stop: Callable[[], None],
    ) -> None:
        self._file, self._descriptor, self._digest = file, descriptor, digest
        self._buffer, self._check_stop = buffer, check_stop
        self.used_size_bytes = 0

    def load_row(self, row: Vector) -> Vector:
        """Return a view that is valid until `clear_buffer`, after hashing the row and the gap before it.

        Return `row` itself if it is in another file, is hashed already, or does not fit the buffer.
        """
        output = self._buffer[self.used_size_bytes :]
        if not (
            isinstance(row, StoredVector)
            and row.file.path == self._file.path
            and row.byte_range.start >= self._digest.offset
            and len(row.byte_range) <= len(output)
        ):
            return row
        start, size_bytes = row.byte_range.start, len(row.byte_range)
        while (offset := self._digest.offset) < start:
            self._hash_range(offset, output[: min(start - offset, _GAP_BLOCK_SIZE_BYTES)])
        self._hash_range(start, output[:size_bytes])
        self.used_size_bytes += size_bytes + -size_bytes % CELL_ALIGNMENT_BYTES
        return LoadedVector(row.length, row.element_type, output[:size_bytes])

    def clear_buffer(self) -> None:
        self.used_size_bytes = 0

    def _hash_range(self, offset: int, output: memoryview) -> None:
        self._check_stop()
        self._digest.add_range(offset, fill_buffer(output, self._file, self._descriptor, offset))
