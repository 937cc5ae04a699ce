"""The native accumulator; its source is in native/. Invalid arguments raise ValueError or TypeError."""

from collections.abc import Callable
from typing import TypeVar

from egressgate.releaser.layout import Condition
from egressgate.releaser.rows import Labels, Rows

_Buffer = TypeVar("_Buffer")

# Kind, column index, size, clip norm, category codes.
_Query = tuple[str, int, int, float, tuple[int, ...]]

def hash_keys(keys: Rows, /) -> bytes:
    """Return a 64-bit hash of each row, under a key that is random for each process."""

def split_lists(
    texts: Rows, allocate_buffer: Callable[[int], _Buffer], /
) -> tuple[_Buffer, _Buffer, _Buffer]:
    """Return the int64 row offsets, the int64 element offsets and the text of an Arrow list of strings.

    Brackets around a cell are dropped. It is split at commas, or if it has none, at runs of white space and
    semicolons. White space and quotes around an element are dropped. A skipped row has no elements.
    """

class Kernel:
    """The sums of one shard of the units. Methods release the GIL; calls on one kernel must not overlap."""

    def __new__(
        cls,
        label_code_counts: tuple[int, ...],
        number_column_count: int,
        groups: tuple[tuple[tuple[Condition, ...], tuple[_Query, ...]], ...],
        shard_index: int,
        shard_count: int,
        /,
    ) -> Kernel: ...
    def add_batch(
        self,
        units: Rows,
        unit_hashes: bytes,
        labels: tuple[Labels, ...],
        numbers: tuple[tuple[Rows, ...], ...],
        /,
    ) -> None:
        """Add the rows to their units' sums. The arguments are the fields of an EncodedBatch."""

    def clip_and_sum(self) -> bytes:
        """Return int64 values in native byte order.

        For each query of each group: its totals, its row count per RowStatus, its unit count and its clipped
        unit count. The results of all shards add up.
        """
