"""The native accumulator; its source is in native/. Invalid arguments raise ValueError or TypeError."""

from collections.abc import Callable
from typing import Any

import pyarrow as pa

from egressgate.releaser.sums.layout import Condition
from egressgate.releaser.sums.rows import Labels, Rows

# Kind, column index, size, clip norm, category codes.
_Query = tuple[str, int, int, float, tuple[int, ...]]

# Delimiter, quoting, whether a lone carriage return ends a row, field count.
_Dialect = tuple[bytes, int, bool, int]

_Buffer = bytes | bytearray | memoryview

def add_vector(sums: bytearray | memoryview[Any], data: _Buffer, element_type: str, /) -> bool:
    """Add `data` to the float64 `sums`, or return False if an element is not finite.

    `element_type` is an ElementType of clip.h.
    """

def add_clipped_vector(
    totals: bytearray | memoryview, data: _Buffer, element_type: str, clip_norm: float, is_sum: bool, /
) -> bool | None:
    """Clip one unit's vector to the grid, add it to the int64 `totals`, and return whether it was clipped.

    If its squared norm is not finite, a row is not added and gives None, whereas a sum is scaled in place.
    """

def add_clipped_units(
    totals: bytearray | memoryview,
    rows: tuple[tuple[str, _Buffer | tuple[int, int, int]], ...],
    row_counts: bytes,
    workspace: bytearray | memoryview,
    clip_norm: float,
    hashed_descriptor: int = ...,
    sha256_state: bytearray = ...,
    /,
) -> bytes:
    """Like `add_vector` and `add_clipped_vector`, for units that have `row_counts` of `rows` each.

    A row is its element type, and its data or else a file descriptor, an offset, and
    `StoredVector.block_offset` or -1. `workspace` is at least as large as `totals`.
    Return for each unit whether it was clipped, or 2 if a short read or a non-finite norm left it out.
    """

def compute_unit_norm(
    rows: tuple[tuple[str, _Buffer | tuple[int, int, int]], ...],
    size: int,
    hashed_descriptor: int = ...,
    sha256_state: bytearray = ...,
    /,
) -> float:
    """Return the norm by which `add_clipped_units` clips a unit. A NaN or a short read makes it NaN."""

def add_unit_columns(
    totals: bytearray | memoryview,
    rows: tuple[tuple[str, _Buffer | tuple[int, int, int]], ...],
    row_counts: bytes,
    divisors: tuple[float, ...],
    start: int,
    end: int,
    /,
) -> bytes | None:
    """Add the grid values from index `start` to `end` of up to 8 units. No divisor is below its unit's norm.

    Return each unit's sum of their squares as uint64, or None after a short read.
    """

def enforce_clip_bound(
    totals: bytearray | memoryview, data: _Buffer, element_type: str, divisor: float, squared_norm: int, /
) -> None:
    """Shrink a unit that `add_unit_columns` has added whole, if its `squared_norm` exceeds the bound."""

def advise_huge_pages(memory: bytearray | memoryview, /) -> None: ...
def find_lower_levels(
    data: _Buffer, level_count: int, max_level: int, max_result_count: int, /
) -> list[tuple[int, int]] | None:
    """Return the index and value of each Parquet level below `max_level`. None if malformed or too many."""

def decode_dictionary_indexes(
    data: _Buffer, start: int, dictionary: _Buffer, item_size_bytes: int, output: memoryview, /
) -> bool:
    """Fill `output` with a Parquet page's values from index `start`, or return False if it is malformed."""

def index_compressed_blocks(
    descriptor: int, start: int, end: int, size_bytes: int, is_snappy: bool, /
) -> bytes | None:
    """Return the int64 file offset of each 64 KiB of content, or -1 where it depends on earlier content.

    From `start` to `end` are the elements of Snappy or the blocks of an LZ4 frame, for `size_bytes` of
    content. Return None if they are malformed, or do not divide in that way.
    """

def has_sha_extensions() -> bool: ...
def update_sha256(state: bytearray, data: _Buffer, /) -> None: ...
def add_totals(totals: bytearray | memoryview, other_totals: _Buffer, /) -> None:
    """Add int64 values in place."""

def hash_vector(key: bytes, data: _Buffer, element_type: str, /) -> bytes:
    """Return a keyed 128-bit hash of the elements as float64, or no bytes if one is not finite."""

def build_hash_set(hashes: bytes, /) -> bytes:
    """Return a set of the hashes of `read_units`, in 16 bytes for each."""

def mark_absent_rows(hash_set: bytes, hashes: bytes, statuses: bytes, absent_status: int, /) -> bytes:
    """Return `statuses`, with `absent_status` for each used row whose hash is not in `hash_set`."""

def hash_rows(
    secret: bytes,
    row_ids: Rows,
    batch: tuple[Rows, bytes, bytes, tuple[Labels, ...], tuple[tuple[Rows, ...], ...]],
    label_column_count: int,
    max_lengths: tuple[int, ...],
    /,
) -> tuple[bytes, int]:
    """Return each row's RowKeys of row_keys.h, and the number of rows with a usable unit and no row ID.

    `batch` has the arguments of `Kernel.add_batch`. A cell longer than its column's maximum is unusable.
    """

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
    """Fill `output` with files, without the GIL. `paths` has each path and its version, all NUL-separated.

    Return False unless each was read and has its version and its size in `sizes`, which are int64.
    """

def count_byte(text: bytes | memoryview, byte: bytes, /) -> int:
    """Like `bytes.count`, which is about ten times slower."""

def read_units(
    labels: Rows,
    is_exact: bool,
    has_typed_nulls: bool,
    fold_table: bytes,
    normalize_text: Callable[[str], str],
    unit_type: int = 0,
    is_binary: bool = False,
    /,
) -> tuple[tuple[bytes, bytes] | None, bytes, bytes, bytes, tuple[int, ...], int]:
    """Apply unit_text.h to each label. A key is the spelling if `is_exact`, and otherwise is normalized.

    Return the keys' offsets and cells (None if they equal `labels`), the row statuses, the hashes of the keys
    and of the spellings, the row count of each UnitFault, and the number of calls of `normalize_text`.
    A hash has 64 bits, under a key that is random for each process.
    `fold_table` is empty, or caches that function for each code point below 2**16 as uint16, with 0 for none.
    """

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
    text: bytes, dialect: _Dialect, fields: tuple[tuple[int, str], ...], /
) -> list[tuple[bytes, bytes, bytes]]:
    """Return the validity, offsets and cells of each DelimitedColumn of row_scan.h."""

def parse_numbers(
    cells: Rows, max_length: int, decimal_marks: str, /, *packed: pa.Buffer
) -> tuple[bytes, bytes, bytes | None, tuple[bytes, bytes]]:
    """Parse vectors of up to `max_length` elements, or scalars if that is 0. A skipped scalar is NaN.

    Return float64 elements, int64 offsets, any row statuses, and the offsets and cells of the texts that are
    not numbers. `packed` is float64 values, and each row's int64 start and length in them. A row whose length
    is not 0 takes those values instead of its cell.
    """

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

class DuplicateFilter:
    """Finds repeated rows, in passes over the same rows in the same order. Calls must not overlap."""

    def __new__(cls, memory_limit_bytes: int, /) -> DuplicateFilter: ...
    def mark_duplicates(self, row_keys: bytes, statuses: bytes, duplicate_status: int, /) -> bytes:
        """Return `statuses`, with `duplicate_status` for each used row that is known to repeat another."""

    def finish_pass(self) -> None:
        """Free the keys. The next call of `mark_duplicates` starts at the first row again."""

    def get_size_bytes(self) -> int:
        """Return the size of the keys that this pass holds."""

    def has_deferred_keys(self) -> bool:
        """Return whether this pass has left keys to a later one, and so may miss repeated rows."""

    def is_complete(self) -> bool:
        """Return whether the finished passes have found every repeated row."""

    def get_counts(self) -> tuple[int, int]:
        """Once complete, return the numbers of repeated rows, and of distinct rows beyond one for each ID."""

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
