"""Parquet's run-length and bit-packed hybrid encoding; the source is in native/.

Damaged input raises ValueError. `data`, `dictionary`, `values` and `output` are any contiguous buffers, and
`size_bytes` is the size of a value.
"""

def decode_levels(
    repetition_data: memoryview,
    definition_data: memoryview,
    level_count: int,
    element_level: int,
    max_level: int,
    list_size: int,
    /,
) -> tuple[bytes, bytes, bytes]:
    """Return int32 element offsets and statuses for the rows that start in a page, and its null elements.

    The elements before the first offset continue the previous page's last row, and the last offset is the
    page's element count. The null elements are int32 indexes.

    `element_level` is the lowest definition level that stands for an element, and `max_level` the one that
    stands for a value. Unless `list_size` is -1, every row but the last must be null or have that length.
    """

def decode_dictionary_indexes(data: object, dictionary: object, size_bytes: int, output: object, /) -> None:
    """Fill `output` with the entries of `dictionary` that the indexes in `data` select."""

def insert_nans(values: object, null_indexes: bytes, size_bytes: int, output: object, /) -> None:
    """Fill `output` with NaN at the ascending int32 `null_indexes`, and with `values` everywhere else."""
