"""One query's totals in memory as a summed part stores them, which is about 3 bytes for each value."""

from collections.abc import Sequence

from egressgate.privacy._payload import unpack_values
from egressgate.privacy.plan import VALUE_SIZE_BYTES


class PackedTotals:
    """Its length and offsets are those of the int64 values, so they do not depend on any row."""

    def __init__(self, blocks: Sequence[memoryview], block_size_bytes: int, size_bytes: int) -> None:
        """Each of `blocks` but the last unpacks to `block_size_bytes`, and all of them to `size_bytes`."""
        self._blocks = blocks
        self._block_size_bytes = block_size_bytes
        self._size_bytes = size_bytes

    def __len__(self) -> int:
        return self._size_bytes

    def unpack_range(self, start: int, output: memoryview) -> None:
        """Fill `output` with the whole values from the offset `start` on."""
        while output:
            index, offset = divmod(start, self._block_size_bytes)
            block_size_bytes = min(self._block_size_bytes, self._size_bytes - (start - offset))
            size_bytes = min(len(output), block_size_bytes - offset)
            value_size_bytes = len(self._blocks[index]) * VALUE_SIZE_BYTES // block_size_bytes
            first, last = (bound // VALUE_SIZE_BYTES for bound in (offset, offset + size_bytes))
            packed = self._blocks[index][first * value_size_bytes : last * value_size_bytes]
            unpack_values(packed, output[:size_bytes])
            start, output = start + size_bytes, output[size_bytes:]


QueryTotals = bytes | PackedTotals
