"""Holds a part for an object store, whose conditional upload is one request with one buffer.

A large part is a read-only mapping of an unnamed temporary file, so the kernel can evict its pages.
"""

import math
import mmap
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from tempfile import SpooledTemporaryFile
from typing import Any, BinaryIO, cast

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import CRC_RESIDUE, TRAILER_SIZE_BYTES
from egressgate.releaser.stores.store import FileEntry, Store

MAX_MEMORY_SIZE_BYTES = 16 * 2**20
MAX_PART_SIZE_BYTES = 5000 * 2**20  # Azure's limit for one request. That of S3 is 5 GiB.

PartData = bytes | memoryview


class _PartFile(SpooledTemporaryFile[bytes]):
    max_size_bytes: float

    def write(self, data: Any) -> int:
        if (size_bytes := self.tell() + memoryview(data).nbytes) > self.max_size_bytes:
            raise InputError(
                f"the part exceeds an object store's limit of {MAX_PART_SIZE_BYTES:,} bytes; "
                "divide the rows among several calls"
            )
        if size_bytes > MAX_MEMORY_SIZE_BYTES:  # The inherited method would first copy `data` in memory.
            self.rollover()
        return super().write(data)

    def writelines(self, chunks: Iterable[Any]) -> None:
        """The inherited method moves to the disk only after the last chunk."""
        for chunk in chunks:
            self.write(chunk)


@dataclass(frozen=True)
class SpooledPart:
    """A `write_content` function whose result `spool_part` need not copy."""

    data: PartData

    def __call__(self, file: BinaryIO) -> None:
        file.write(self.data)


def spool_part(write_content: Callable[[BinaryIO], object], *, has_size_limit: bool = True) -> PartData:
    if isinstance(write_content, SpooledPart):
        return write_content.data
    with _PartFile(MAX_MEMORY_SIZE_BYTES) as file:
        file.max_size_bytes = MAX_PART_SIZE_BYTES if has_size_limit else math.inf
        write_content(cast(BinaryIO, file))
        size_bytes = file.tell()
        file.seek(0)
        if size_bytes <= MAX_MEMORY_SIZE_BYTES:
            return file.read()
        file.flush()
        return memoryview(mmap.mmap(file.fileno(), size_bytes, access=mmap.ACCESS_READ))


def download_part(store: Store, entry: FileEntry) -> PartData:
    starts = range(0, max(1, entry.size_bytes), MAX_MEMORY_SIZE_BYTES)
    return _join_chunks(store.read_file(entry, start, start + MAX_MEMORY_SIZE_BYTES) for start in starts)


def add_nonce(part: PartData, suffix: str, nonce: bytes) -> PartData:
    """Return a part with the same rows, and with the 4 bytes of `nonce`, which every reader skips."""
    view = memoryview(part)
    if suffix == ".jsonl":  # Spaces and tabs at the end of the last line.
        whitespace = f"{int.from_bytes(nonce):032b}".replace("0", " ").replace("1", "\t")
        while bytes(view[-1:]).isspace():
            view = view[:-1]
        return _join_chunks((view, whitespace.encode(), b"\n"))
    if suffix == ".parquet":  # Before the footer, which is located from the end, and has absolute offsets.
        footer_offset = len(view) - 8 - int.from_bytes(view[-8:-4], "little")
        return _join_chunks((view[:footer_offset], nonce, view[footer_offset:]))
    view = view[:-TRAILER_SIZE_BYTES]  # The nonce replaces the padding before the last checksum.
    checksum = zlib.crc32(nonce, zlib.crc32(view, CRC_RESIDUE))
    return _join_chunks((view, nonce, checksum.to_bytes(4, "little")))


def _join_chunks(chunks: Iterable[PartData]) -> PartData:
    return spool_part(lambda file: file.writelines(chunks))
