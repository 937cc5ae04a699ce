"""Reads ranges of a Parquet page or an Arrow buffer in a local file, and decompresses little around them.

Snappy and LZ4 compress blocks of 64 KiB. Decompression can start at any block of Snappy's usual encoders, and
at each block that LZ4 could not compress.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser._kernel import index_compressed_blocks
from egressgate.releaser.readers.arrow_messages import read_exactly
from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.thrift import encode_varint
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.local_store import open_listed_file
from egressgate.releaser.sums.vectors import BLOCK_HEADER_SIZE_BYTES, BLOCK_SIZE_BYTES

# Of frames with linked or independent blocks of that size, and no checksums.
_LZ4_HEADERS = (bytes.fromhex("04224d184040c0"), bytes.fromhex("04224d18604082"))
_LZ4_END_MARK = bytes(4)
_STREAM_CODECS = ("lz4", "zstd", "gzip", "brotli")


class StoredBuffer(NamedTuple):
    stored: range
    size_bytes: int  # Without compression.
    codec: str | None = None
    block_offsets: Sequence[int] = ()  # See `index_compressed_blocks`. `stored` then has only the blocks.

    def expand_range(self, start: int, end: int) -> range:
        """Return the content that `read_range` decodes."""
        if not self.block_offsets:
            return range(self.size_bytes) if self.codec else range(start, end)
        first, last = start // BLOCK_SIZE_BYTES, -(-end // BLOCK_SIZE_BYTES)
        while first and self.block_offsets[first] < 0:
            first -= 1
        while last < len(self.block_offsets) and self.block_offsets[last] < 0:
            last += 1
        return range(first * BLOCK_SIZE_BYTES, min(last * BLOCK_SIZE_BYTES, self.size_bytes))

    def locate_verbatim_range(self, start: int, end: int) -> tuple[range, int | None] | None:
        """Return the `byte_range` and `block_offset` of a StoredVector, or None if it is compressed."""
        if self.codec is None:
            return self.stored[start:end], None
        (first, first_offset), (last, last_offset) = (
            divmod(start, BLOCK_SIZE_BYTES),
            divmod(end - 1, BLOCK_SIZE_BYTES),
        )
        offsets = self.block_offsets[first : last + 1]
        if self.codec != "lz4" or min(offsets, default=-1) < 0:
            return None
        start, end = offsets[0] + first_offset, offsets[-1] + last_offset + 1
        return range(start + BLOCK_HEADER_SIZE_BYTES, end + BLOCK_HEADER_SIZE_BYTES), first_offset

    def read_range(self, descriptor: int, start: int, end: int) -> memoryview:
        if not 0 <= start < end <= self.size_bytes:
            raise DamagedFileError("a cell is outside its page or buffer")
        if self.codec is None:
            return _read_stored(descriptor, self.stored[start:end])
        span = self.expand_range(start, end)
        stored, header, trailer = self.stored, b"", b""
        if offsets := self.block_offsets:
            stored = range(
                offsets[span.start // BLOCK_SIZE_BYTES] if span.start else stored.start,
                offsets[span.stop // BLOCK_SIZE_BYTES] if span.stop < self.size_bytes else stored.stop,
            )
            is_snappy = self.codec == "snappy"
            header, trailer = (
                (encode_varint(len(span)), b"") if is_snappy else (_LZ4_HEADERS[0], _LZ4_END_MARK)
            )
        data = _decompress_data(_read_stored(descriptor, stored, header, trailer), len(span), self.codec)
        return data[start - span.start : end - span.start]

    def open_stream(self, source: pa.NativeFile) -> pa.NativeFile:
        """Only for a compressed buffer without `block_offsets`."""
        return pa.CompressedInputStream(source.get_stream(self.stored.start, len(self.stored)), self.codec)


def index_buffer(descriptor: int, stored: range, size_bytes: int, codec: str | None) -> StoredBuffer | None:
    """Return None if the buffer is damaged or in an unusual format. `codec` is a name of pyarrow."""
    if codec is None:
        return StoredBuffer(stored, size_bytes) if len(stored) == size_bytes else None
    blocks = range(0)
    if codec == "snappy":
        header = encode_varint(size_bytes)
        if os.pread(descriptor, len(header), stored.start) == header:
            blocks = stored[len(header) :]
    elif (
        codec == "lz4"
        and (header := os.pread(descriptor, len(_LZ4_HEADERS[0]), stored.start)) in _LZ4_HEADERS
    ):
        blocks = stored[len(header) : -len(_LZ4_END_MARK)]
    if offsets := index_compressed_blocks(
        descriptor, blocks.start, blocks.stop, size_bytes, codec == "snappy"
    ):
        return StoredBuffer(blocks, size_bytes, codec, memoryview(offsets).cast("q"))
    return StoredBuffer(stored, size_bytes, codec) if codec in _STREAM_CODECS else None


def has_random_access(file: OutcomeFile) -> bool:
    return file.is_local and file.prefetched is None and file.codec is None


@contextmanager
def open_cell_file(file: OutcomeFile) -> Iterator[int]:
    """Yield a descriptor. A failure to read or decode becomes an InputError that names the file."""
    try:
        with open_listed_file(file.entry) as descriptor:
            yield descriptor
    except (OSError, DamagedFileError, pa.ArrowInvalid) as error:
        raise InputError(f"{file.path}: unreadable {file.format} file: {error}") from None


def allocate_bytes(size_bytes: int) -> memoryview:
    """Unlike a bytearray, it is not zeroed, and its pages are reused."""
    return memoryview(pa.allocate_buffer(size_bytes)).cast("B")


def _read_stored(descriptor: int, stored: range, header: bytes = b"", trailer: bytes = b"") -> memoryview:
    end = len(header) + len(stored)
    data = allocate_bytes(end + len(trailer))
    data[: len(header)], data[end:] = header, trailer
    if os.preadv(descriptor, [data[len(header) : end]], stored.start) != len(stored):
        raise DamagedFileError("it is truncated")
    return data


def _decompress_data(data: memoryview, size_bytes: int, codec: str) -> memoryview:
    if codec in ("snappy", "zstd"):  # For the others, `pa.decompress` accepts a shorter result.
        return memoryview(pa.decompress(data, size_bytes, codec)).cast("B")
    content = read_exactly(stream := pa.CompressedInputStream(pa.BufferReader(data), codec), size_bytes)
    if stream.read(1):  # This read also verifies any checksum of the codec.
        raise DamagedFileError("a buffer is longer than its stated size")
    return memoryview(content).cast("B")
