"""Divides batches whose rows share values, through dictionaries or views, before encoding copies them."""

import sys
from bisect import bisect_right
from collections.abc import Iterator, Mapping
from functools import reduce

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.readers.base import NotSmallError
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import TEXT_OFFSET_TYPES, take_values, view_values

MAX_EXPANDED_SIZE_BYTES = 16 * 2**20
_INDIRECT_ARRAY_TYPES = (pa.DictionaryArray, pa.StringViewArray, pa.BinaryViewArray, pa.StructArray)


def _list_expanded_columns(columns: Mapping[str, pa.Array], layout: Layout) -> list[pa.Array]:
    """Return the columns whose shared values are copied for each row.

    A label is copied once for each batch, so its dictionary counts only above MAX_EXPANDED_SIZE_BYTES.
    """
    copied_names = {
        layout.unit_column,
        layout.row_id_column,
        *(column.name for column in layout.value_columns),
    }
    return [
        column
        for name, column in columns.items()
        if _has_shared_values(column.type)
        and (
            not pa.types.is_dictionary(column.type)
            or normalize_label(name) in copied_names
            or column.dictionary.get_total_buffer_size() > MAX_EXPANDED_SIZE_BYTES
        )
    ]


def split_batch(batch: pa.RecordBatch, layout: Layout) -> Iterator[tuple[pa.RecordBatch, int]]:
    """Yield slices, each with a bound on its expanded size. Only a single row exceeds the maximum."""
    columns = _list_expanded_columns(dict(zip(batch.schema.names, batch.columns, strict=True)), layout)
    if (max_size_bytes := sum(map(_estimate_max_size, columns))) <= MAX_EXPANDED_SIZE_BYTES:
        yield batch, max_size_bytes
        return
    for rows, size_bytes in divide_rows(columns):
        yield batch[rows.start : rows.stop], size_bytes


def check_expanded_size(columns: Mapping[str, pa.Array], layout: Layout) -> None:
    """Raise NotSmallError unless the concatenated `columns` of small files can be encoded at once."""
    expanded_columns = _list_expanded_columns(columns, layout)
    if sum(_measure_cells(each).sum().as_py() or 0 for each in expanded_columns) > MAX_EXPANDED_SIZE_BYTES:
        raise NotSmallError


def divide_rows(columns: list[pa.Array]) -> Iterator[tuple[range, int]]:
    """Like `split_batch`, for the row indexes of one or more columns that are all expanded."""
    import pyarrow.compute as pc  # It takes 30 ms to import, and other columns do not need it.

    ends = view_values(pc.cumulative_sum(reduce(pc.add, map(_measure_cells, columns))))
    start = offset = 0
    while start < len(ends):
        end = bisect_right(ends, offset + MAX_EXPANDED_SIZE_BYTES, start + 1)
        yield range(start, end), ends[end - 1] - offset
        start, offset = end, ends[end - 1]


def list_leaves(array: pa.Array) -> list[pa.Array]:
    """Return the arrays without children in `array`, in the order of its Parquet columns."""
    array = getattr(array, "storage", array)
    if not array.type.num_fields:
        return [array]
    children = array.flatten() if isinstance(array, pa.StructArray) else [array.values]
    return [leaf for child in children for leaf in list_leaves(child)]


def _has_shared_values(data_type: pa.DataType) -> bool:
    data_type = getattr(data_type, "storage_type", data_type)
    return (
        isinstance(data_type, pa.DictionaryType | pa.ListViewType | pa.LargeListViewType)
        or data_type.has_variadic_buffers
        or any(_has_shared_values(data_type.field(index).type) for index in range(data_type.num_fields))
    )


def _estimate_max_size(array: pa.Array) -> int:
    """Return a bound on the expanded size that is cheaper than `_measure_cells`, or else `sys.maxsize`."""
    import pyarrow.compute as pc

    values = array.dictionary if isinstance(array, pa.DictionaryArray) else array
    if values.type in TEXT_OFFSET_TYPES and len(values) <= 8 * len(array):
        return len(array) * (pc.max(pc.binary_length(values)).as_py() or 0)
    if values.type.has_variadic_buffers:  # A text is inside one buffer, or inside its view of 16 bytes.
        return len(array) * max([16, *(len(buffer or b"") for buffer in values.buffers()[2:])])
    return sys.maxsize


def _measure_cells(array: pa.Array, indexes: pa.Array | None = None) -> pa.Array:
    """Return the int64 size in bytes of a copy of each cell of a valid array, or of those at `indexes`."""
    import pyarrow.compute as pc

    array = getattr(array, "storage", array)
    if offset_type := TEXT_OFFSET_TYPES.get(array.type):
        offsets = _view_integers(array, offset_type, array.offset, len(array) + 1 if len(array) else 0)
        bounds = [each if indexes is None else each.take(indexes) for each in (offsets[1:], offsets[:-1])]
        sizes = pc.subtract(*bounds)
    elif not (hasattr(array, "value_lengths") or isinstance(array, _INDIRECT_ARRAY_TYPES)):
        size_bytes = array.type.byte_width if isinstance(array.type, pa.FixedSizeBinaryType) else 8
        return pa.repeat(size_bytes, len(array if indexes is None else indexes))
    elif indexes is not None and array.type.has_variadic_buffers:
        return _measure_cells(take_values(array, indexes))
    elif indexes is not None:
        sizes = _measure_cells(array).take(indexes)
    elif isinstance(array, pa.DictionaryArray):
        return _measure_cells(array.dictionary, array.indices)
    elif array.type.has_variadic_buffers:  # A view has four int32, of which the first is its size.
        words = _view_integers(array, pa.int32(), 4 * array.offset, 4 * len(array))
        sizes = words.take(pa.arange(0, len(words), 4))
    elif isinstance(array, pa.StructArray):
        sizes = reduce(pc.add, map(_measure_cells, array.flatten()), pa.repeat(0, len(array)))
    else:
        sizes = _measure_lists(array)
    sizes = sizes.cast(pa.int64())
    return sizes.fill_null(0) if sizes.null_count else sizes


def _measure_lists(array: pa.Array) -> pa.Array:
    import pyarrow.compute as pc

    array = array.cast(pa.list_(array.values.type)) if isinstance(array, pa.MapArray) else array
    lengths, value_type = array.value_lengths().cast(pa.int64()), array.type.value_type
    sizes = pc.multiply(lengths, 8)  # For a float64, or for the offset of a longer element.
    if pa.types.is_primitive(value_type):
        return sizes
    if isinstance(array, pa.FixedSizeListArray):
        starts = pc.multiply(pa.arange(array.offset, array.offset + len(array)), array.type.list_size)
    else:
        starts = array.offsets[: len(array)].cast(pa.int64())
    # The values of a slice of views are those of its whole record batch.
    ends, first = pc.add(starts, lengths), pc.min(starts).as_py() or 0
    value_sizes = _measure_cells(array.values[first : pc.max(ends).as_py() or 0])
    offsets = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(value_sizes)])
    ends = pc.subtract(ends, first)
    return pc.add(sizes, pc.subtract(offsets.take(ends), offsets.take(pc.subtract(ends, lengths))))


def _view_integers(array: pa.Array, item_type: pa.DataType, offset: int, count: int) -> pa.Array:
    return pa.Array.from_buffers(item_type, count, [None, array.buffers()[1]], offset=offset)
