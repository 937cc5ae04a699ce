"""Converts a value column of any physical type, text included, to rows of numbers."""

import math
from bisect import bisect_right
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser._kernel import parse_numbers
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.parts.arrow_types import TEXT_TYPES, is_number_type
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.layout import ValueColumn
from egressgate.releaser.sums.rows import (
    FORMAT_CODES,
    Rows,
    build_statuses,
    build_text_array,
    take_values,
    view_texts,
    view_values,
)
from egressgate.releaser.sums.tensor_text import flatten_tensor_texts

# Text such as 1,5 or $1 200 is a number in a display format. It shows how the whole file was saved, so
# skipping it in silence would release a wrong total.
_FORMAT_CHARACTERS = r"\s\pZ\p{Sc},.;'\x{2019}\x{2212}\x{ff0c}-\x{ff0e}%()+-"
_FORMATTED_NUMBER_PATTERN = (
    rf"^[{_FORMAT_CHARACTERS}]*\p{{Nd}}[\p{{Nd}}{_FORMAT_CHARACTERS}]*([eE][+-]?\d+)?$"
)
_DATE_PATTERN = r"^\d+-\d+-\d+$"


class NumberTexts(NamedTuple):
    """A text column, with the arguments of `_kernel.parse_numbers` that depend on its file."""

    cells: pa.Array
    decimal_marks: str = "."
    packed: tuple[pa.Buffer, ...] = ()


def encode_numbers(array: pa.Array | NumberTexts, column: ValueColumn, anomalies: list[Anomaly]) -> Rows:
    """Return rows of a type in FORMAT_CODES. A scalar is a row of length 1, and a null element is NaN."""
    if isinstance(array, NumberTexts):
        return _parse_texts(array, column, anomalies)
    if isinstance(array, pa.FixedShapeTensorArray) and 0 < array.storage.type.list_size <= column.max_length:
        array = order_tensor_elements(array)
    array = _unwrap_array(array)
    if array.null_count == len(array):
        array = pa.nulls(len(array))  # A writer that infers types may give such a column any type.
    if array.type in TEXT_TYPES:
        return _parse_texts(NumberTexts(array), column, anomalies)
    statuses = build_statuses(array)
    elements, offsets = _flatten_rows(array)
    elements = _unwrap_array(elements)
    if elements.type in TEXT_TYPES:
        scalars = _parse_texts(NumberTexts(elements), ValueColumn(column.name, max_length=0), anomalies)
        if scalars.statuses is not None:
            statuses = _mark_unreadable_rows(bytearray(statuses or len(array)), offsets, scalars.statuses)
        return Rows(len(array), scalars.elements, offsets, statuses)
    if elements.type not in FORMAT_CODES:
        elements = _cast_numbers(elements, column.name)
    if elements.null_count and pa.types.is_nested(array.type):
        is_floating = pa.types.is_floating(elements.type)
        elements = (elements if is_floating else _cast_numbers(elements, column.name)).fill_null(math.nan)
    return Rows(len(array), view_values(elements), offsets, statuses)


def _parse_texts(texts: NumberTexts, column: ValueColumn, anomalies: list[Anomaly]) -> Rows:
    cells = texts.cells.cast(pa.large_string()) if texts.cells.type == pa.string_view() else texts.cells
    if column.tensor_query is not None:
        cells = flatten_tensor_texts(cells, column.tensor_query)
    # In a vector, a comma separates elements. Writers that have a decimal comma use a point there too.
    marks = "." if column.max_length else texts.decimal_marks
    values, offsets, statuses, unreadable = parse_numbers(
        view_texts(cells), column.max_length, marks, *texts.packed
    )
    if unreadable[1] and (formatted_count := _count_formatted_numbers(build_text_array(*unreadable))):
        anomalies.append(Anomaly(Cause.DISPLAY_FORMAT, f"column {column.name!r}", formatted_count))
    return Rows(len(cells), memoryview(values).cast("d"), memoryview(offsets).cast("q"), statuses)


def _count_formatted_numbers(texts: pa.Array) -> int:
    import pyarrow.compute as pc  # It takes 30 ms to import, and clean files do not need it.

    is_formatted = pc.match_substring_regex(texts, _FORMATTED_NUMBER_PATTERN)
    return int(pc.and_not(is_formatted, pc.match_substring_regex(texts, _DATE_PATTERN)).true_count)


def _mark_unreadable_rows(statuses: bytearray, offsets: memoryview | int, element_statuses: bytes) -> bytes:
    """Skip each list that has an element that is not a number."""
    end = 0
    while (index := element_statuses.find(RowStatus.NOT_A_NUMBER, end)) >= 0:
        row = index // offsets if isinstance(offsets, int) else bisect_right(offsets, index) - 1
        end = (row + 1) * offsets if isinstance(offsets, int) else offsets[row + 1]
        statuses[row] = statuses[row] or RowStatus.NOT_A_NUMBER
    return bytes(statuses)


def order_tensor_elements(tensors: pa.FixedShapeTensorArray) -> pa.Array:
    """Return lists in the row-major order of the logical shape, whose axis i is stored as permutation[i]."""
    shape, permutation, storage = tensors.type.shape, tensors.type.permutation, tensors.storage
    if not permutation or permutation == sorted(permutation):
        return storage
    import pyarrow.compute as pc

    elements, _ = _flatten_rows(storage)
    indexes = pc.multiply(pa.arange(0, len(storage)), storage.type.list_size)
    for axis in permutation:
        positions = pa.arange(0, len(indexes) * shape[axis])
        parents = pc.divide(positions, shape[axis])
        coordinates = pc.subtract(positions, pc.multiply(parents, shape[axis]))
        indexes = pc.add(indexes.take(parents), pc.multiply(coordinates, math.prod(shape[axis + 1 :])))
    return pa.FixedSizeListArray.from_arrays(
        elements.take(indexes), type=storage.type, mask=storage.is_null()
    )


def _unwrap_array(array: pa.Array) -> pa.Array:
    if isinstance(array, pa.ExtensionArray):
        return _unwrap_array(array.storage)
    if isinstance(array, pa.DictionaryArray):
        return _unwrap_array(take_values(array.dictionary, array.indices))
    return array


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
    if pa.types.is_struct(elements.type):
        raise InputError(
            f"column {name!r} holds structs, which cannot be summed; write named tensors with "
            "OutcomeWriter.write_table, or as one flat list, sorted by tensor name"
        )
    if not (is_number_type(elements.type) or pa.types.is_null(elements.type)):
        raise InputError(f"column {name!r} holds values of type {elements.type}, which cannot be summed")
    return elements.cast(pa.float64(), safe=False)
