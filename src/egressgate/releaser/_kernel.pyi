"""The native accumulator; its source is in native/. Invalid arguments raise ValueError or TypeError."""

from collections.abc import Callable

import pyarrow as pa

from egressgate.releaser.sums.layout import Condition
from egressgate.releaser.sums.rows import Labels, Rows

# Kind, column index, size, clip norm, category codes.
_Query = tuple[str, int, int, float, tuple[int, ...]]

# Delimiter, quoting, whether a lone carriage return ends a row, field count.
_Dialect = tuple[bytes, int, bool, int]

def hash_keys(keys: Rows, /) -> bytes:
    """Return a 64-bit hash of each row, under a key that is random for each process."""

def build_hash_set(hashes: bytes, /) -> bytes:
    """Return a set of the results of `hash_keys`, in 16 bytes for each."""

def mark_absent_rows(hash_set: bytes, hashes: bytes, statuses: bytes, absent_status: int, /) -> bytes:
    """Return `statuses`, with `absent_status` for each used row whose hash is not in `hash_set`."""

def is_plain_json(value: object, /) -> bool:
    """Return true only if `value` holds nothing but exact dict, list, tuple, str, int, float, bool and None.

    A float that is not an element of a list must also be finite.
    """

def pack_vectors(
    row: dict[str, object], body: bytearray, min_length: int, wrap_text: Callable[[bytes], object], /
) -> dict[str, object]:
    """Append each list of at least `min_length` finite floats to `body`, as little-endian float64.

    Return a copy of `row` with `wrap_text(reference)` for each such list, or `row` itself if there is none.
    """

def read_files(paths: bytes, sizes: bytes, output: memoryview, /) -> bool:
    """Fill `output` with the files at the NUL-separated `paths`, without the GIL.

    Return False unless each was read and has its size in `sizes`, which are int64.
    """

def count_byte(text: bytes | memoryview, byte: bytes, /) -> int:
    """Like `bytes.count`, which is about ten times slower."""

def fold_labels(
    labels: Rows, fold_table: bytes, elements: pa.Buffer, offsets: pa.Buffer, is_irregular: pa.Buffer, /
) -> int:
    """Write the FoldedKeys of unit_keys.h to the three buffers, and return a FoldResult."""

def find_irregular_row(
    data: bytes,
    offset: int,
    dialect: _Dialect,
    max_row_size_bytes: int,
    key_index: int,
    names: tuple[bytes, ...],
    has_backslash_quote: bool,
    /,
) -> tuple[int, int, int, bytes, bool]:
    """Scan with the RowScanner of row_scan.h.

    Return the row's status, start and end, a short text with its parser state, and `has_backslash_quote`.
    """

def split_delimited_rows(
    text: bytes, dialect: _Dialect, fields: tuple[tuple[int, bool], ...], /
) -> tuple[int, list[tuple[bytes, bytes, bytes]]]:
    """Return the row count, and the validity, offsets and cells of each DelimitedColumn of row_scan.h."""

def parse_plain_vectors(cells: Rows, /) -> tuple[bytes, bytes] | None:
    """Return the float64 elements and int64 offsets, or None unless every cell is like `[1.5, -2e-3]`."""

def split_json_lines(
    text: bytes,
    default_cells: tuple[bytes, ...],
    quoted_names: tuple[bytes, ...],
    find_column: Callable[[bytes], int],
    max_line_size_bytes: int = ...,
    /,
) -> tuple[bytes, list[tuple[bytes, bytes, int, int]]]:
    """Return each line's LineStatus, and for each column the offsets, cells and counts of json_scan.h.

    `find_column` is called for each distinct key that is not one of `quoted_names`.
    """

class Kernel:
    """The sums of a partition of the units. Methods release the GIL; calls on one kernel must not overlap."""

    def __new__(
        cls,
        label_code_counts: tuple[int, ...],
        number_column_count: int,
        groups: tuple[tuple[tuple[Condition, ...], tuple[_Query, ...]], ...],
        partition: tuple[int, int],
        memory_limit_bytes: int,
        /,
    ) -> Kernel: ...
    def add_batch(
        self,
        units: Rows,
        unit_hashes: bytes,
        spelling_hashes: bytes,
        labels: tuple[Labels, ...],
        numbers: tuple[tuple[Rows, ...], ...],
        /,
    ) -> None:
        """Add the rows to their units' sums. The arguments are the fields of an EncodedBatch."""

    def get_usage(self) -> tuple[int, int]:
        """Return the end of the part of `partition` that fit the limit, and the size of its sums."""

    def count_ambiguous_units(self) -> int:
        """Return the number of units whose rows differ in spelling hash. They contribute nothing."""

    def clip_and_sum(self) -> bytes:
        """Return int64 values in native byte order.

        For each query of each group: its totals, its row count per RowStatus, its unit count and its clipped
        unit count. Row counts cover the partition, and the rest covers the part that fit the limit.
        """
