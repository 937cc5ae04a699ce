"""One query's totals as a summed part stores them, which is about 3 bytes for each value."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from egressgate.privacy._payload import unpack_values
from egressgate.privacy.plan import VALUE_SIZE_BYTES


class PackedValues(NamedTuple):
    data: memoryview
    value_size_bytes: int

    @property
    def unpacked_size_bytes(self) -> int:
        return len(self.data) * VALUE_SIZE_BYTES // self.value_size_bytes


class PackedTotals:
    """Its length and offsets are those of the int64 values, so they do not depend on any row."""

    def __init__(
        self,
        read_block: Callable[[int], memoryview],
        block_size_bytes: int,
        size_bytes: int,
        *,
        is_streamed: bool = False,
    ) -> None:
        """Each block but the last unpacks to `block_size_bytes`, and all of them to `size_bytes`.

        If `is_streamed`, `read_block` reads the part's file, and raises InputError for a damaged block.
        """
        self.is_streamed = is_streamed
        self._read_block = read_block
        self._block_size_bytes = block_size_bytes
        self._size_bytes = size_bytes

    def __len__(self) -> int:
        return self._size_bytes

    def read_range(self, start: int, end: int) -> Iterator[PackedValues]:
        """Yield the whole values from the offset `start` to `end`, block by block."""
        while start < end:
            index, offset = divmod(start, self._block_size_bytes)
            block_size_bytes = min(self._block_size_bytes, self._size_bytes - (start - offset))
            size_bytes, block = min(end - start, block_size_bytes - offset), self._read_block(index)
            value_size_bytes = len(block) * VALUE_SIZE_BYTES // block_size_bytes
            first, last = (bound // VALUE_SIZE_BYTES for bound in (offset, offset + size_bytes))
            yield PackedValues(block[first * value_size_bytes : last * value_size_bytes], value_size_bytes)
            start += size_bytes


QueryTotals = bytes | PackedTotals


def unpack_segments(segments: Iterable[PackedValues], buffer: memoryview) -> memoryview:
    """Return the concatenated int64 values of `segments`, at the start of `buffer`."""
    end = 0
    for segment in segments:
        output = buffer[end : (end := end + segment.unpacked_size_bytes)]
        if segment.value_size_bytes == VALUE_SIZE_BYTES:
            output[:] = segment.data
        else:
            unpack_values(segment.data, output)
    return buffer[:end]
