"""Converts a value column of any physical type, text included, to rows of numbers."""

import math
from bisect import bisect_right

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser._kernel import parse_plain_vectors
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.layout import ValueColumn
from egressgate.releaser.sums.rows import FORMAT_CODES, Rows, build_statuses, view_texts, view_values

_PLAIN_TEXT_TYPES = frozenset((pa.string(), pa.large_string()))
_TEXT_TYPES = _PLAIN_TEXT_TYPES | {pa.string_view()}


def encode_numbers(array: pa.Array, column: ValueColumn, anomalies: list[Anomaly]) -> Rows:
    """Return rows of a type in FORMAT_CODES. A scalar is a row of length 1, and a null element is NaN."""
    array = _unwrap_array(array)
    statuses = build_statuses(array)
    if (
        column.is_vector
        and array.type in _PLAIN_TEXT_TYPES
        and (parsed := parse_plain_vectors(view_texts(array)))
    ):
        return Rows(len(array), memoryview(parsed[0]).cast("d"), memoryview(parsed[1]).cast("q"), statuses)
    elements, offsets = _flatten_rows(array)
    elements = _unwrap_array(elements)
    if elements.type in _TEXT_TYPES:
        # Imported here because pyarrow.compute, which typed files do not need, takes 30 ms to import.
        from egressgate.releaser.sums.number_text import parse_numbers, split_vectors

        elements = elements.cast(pa.large_string())
        if column.is_vector and array.type in _TEXT_TYPES:
            elements, offsets = _flatten_rows(split_vectors(elements))
        elements, causes = parse_numbers(elements, column.name, anomalies)
        if causes:
            statuses = _record_causes(bytearray(statuses or len(array)), offsets, causes)
    if elements.type not in FORMAT_CODES:
        elements = _cast_numbers(elements, column.name)
    if elements.null_count and pa.types.is_nested(array.type):
        elements = _cast_numbers(elements, column.name).fill_null(math.nan)
    return Rows(len(array), view_values(elements), offsets, statuses)


def _record_causes(statuses: bytearray, offsets: memoryview | int, causes: dict[int, RowStatus]) -> bytes:
    """Give each row the cause of its last element in `causes`, whose keys are ascending element indexes."""
    for index, cause in causes.items():
        row = index // offsets if isinstance(offsets, int) else bisect_right(offsets, index) - 1
        length = offsets if isinstance(offsets, int) else offsets[row + 1] - offsets[row]
        # As in a typed list, a null element makes a vector non-finite.
        statuses[row] = RowStatus.NON_FINITE if cause == RowStatus.NULL_VALUE and length > 1 else cause
    return bytes(statuses)


def _unwrap_array(array: pa.Array) -> pa.Array:
    if isinstance(array, pa.ExtensionArray):
        return _unwrap_array(array.storage)
    return _unwrap_array(array.dictionary_decode()) if isinstance(array, pa.DictionaryArray) else array


def _flatten_rows(array: pa.Array) -> tuple[pa.Array, memoryview | int]:
    """Return the elements of all rows and `Rows.offsets`, without a copy if possible."""
    if isinstance(array, pa.FixedSizeListArray):
        width = array.type.list_size
        return array.values.slice(array.offset * width, len(array) * width), width
    if isinstance(array, pa.ListArray | pa.LargeListArray):
        offsets = view_values(array.offsets)
        elements = array.values[offsets[0] : offsets[-1]]
        if offsets[0]:
            import pyarrow.compute as pc

            offsets = view_values(pc.subtract(array.offsets, array.offsets[0]))
        return elements, offsets
    if not isinstance(array, pa.ListViewArray | pa.LargeListViewArray):
        return array, 1
    import pyarrow.compute as pc

    ends = pc.cumulative_sum(array.value_lengths().cast(pa.int64()).fill_null(0))
    return array.flatten(), view_values(pa.concat_arrays([pa.array([0], pa.int64()), ends]))


def _cast_numbers(elements: pa.Array, name: str) -> pa.Array:
    kinds = (
        pa.types.is_floating,
        pa.types.is_integer,
        pa.types.is_decimal,
        pa.types.is_boolean,
        pa.types.is_null,
    )
    if not any(is_kind(elements.type) for is_kind in kinds):
        raise InputError(f"column {name!r} holds values of type {elements.type}, which cannot be summed")
    return elements.cast(pa.float64(), safe=False)
