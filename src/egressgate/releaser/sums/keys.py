"""Converts unit and label columns of any physical type to text, and labels to codes."""

import datetime
import struct
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import islice
from typing import Any, cast

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.cell_text import (
    EPOCH,
    FLOAT64_INTEGER_LIMIT,
    VARYING_TEXT_LABEL,
    format_cell,
    format_decimal,
    format_timestamp_count,
    format_unit,
)
from egressgate.releaser.sums.json_cells import (
    format_json_array,
    format_json_label,
    format_json_member,
    format_json_unit,
)
from egressgate.releaser.sums.layout import NULL_CODE, UNLISTED_CODE, LabelColumn
from egressgate.releaser.sums.rows import TEXT_OFFSET_TYPES, Labels, take_values, view_values

_INTEGER_LIMITS = {pa.float16(): 2**11, pa.float32(): 2**24, pa.float64(): FLOAT64_INTEGER_LIMIT}
_EXACT_DIGIT_COUNTS = {pa.float16(): 3, pa.float32(): 6}  # Every writer keeps this many significant digits.
# pyarrow reads these types of Parquet as plain bytes.
GEOMETRY_TYPE = pa.opaque(pa.binary(), "geometry", "egressgate")
INTERVAL_TYPE = pa.opaque(pa.binary(12), "interval", "egressgate")
_NANOSECONDS_BY_UNIT = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_NANOSECONDS_BY_DATE_TYPE = {pa.date32(): 86_400 * 10**9, pa.date64(): 10**6}
# Batches share a dictionary. Of a larger one, each converts only the labels that its own rows use.
_MAX_SHARED_DICTIONARY_SIZE_BYTES = 1024


def encode_labels(array: pa.Array, column: LabelColumn, anomalies: list[Anomaly]) -> Labels:
    if pa.types.is_dictionary(array.type) and array.dictionary.nbytes > _MAX_SHARED_DICTIONARY_SIZE_BYTES:
        used = array.indices.dictionary_encode()
        array = pa.DictionaryArray.from_arrays(used.indices, take_values(array.dictionary, used.dictionary))
    if isinstance(array, pa.JsonArray):
        encoded = array.storage.cast(pa.large_binary()).dictionary_encode()
        labels = pa.json_(pa.large_string()).wrap_array(encoded.dictionary.view(pa.large_string()))
        array = pa.DictionaryArray.from_arrays(encoded.indices, labels)
    if not pa.types.is_dictionary(array.type):
        if pa.types.is_decimal(array.type) and array.type.byte_width < 16:
            array = array.cast(pa.decimal128(38, array.type.scale), safe=False)  # pyarrow cannot hash it.
        elif not (pa.types.is_integer(array.type) or array.type == pa.bool_() or _is_fractional(array.type)):
            array = convert_to_text(array, column.name)
        array = array.dictionary_encode()
    texts = _format_labels(array.dictionary, column)
    codes = [NULL_CODE if text is None else column.get_code(text) for text in texts]
    is_similar = [
        bool(text and code == UNLISTED_CODE and column.is_similar_label(text))
        for text, code in zip(texts, codes, strict=True)
    ]
    indexes = array.indices
    # A dictionary may hold labels that no row uses.
    if any(is_similar) and (row_count := pa.array(is_similar).take(indexes).true_count):
        anomalies.append(Anomaly(Cause.SIMILAR_LABEL, f"column {column.name!r}", row_count))
    if indexes.type != pa.int32() or indexes.null_count:
        indexes = indexes.cast(pa.int32()).fill_null(len(codes))
        codes.append(NULL_CODE)
    return Labels(view_values(indexes), memoryview(struct.pack(f"{len(codes)}i", *codes)).cast("i"))


def _format_labels(labels: pa.Array, column: LabelColumn) -> list[str | None]:
    if pa.types.is_decimal(labels.type):
        texts = _format_decimals(labels)
    else:
        if isinstance(labels, pa.JsonArray):
            keys = format_json_array(labels, partial(format_json_label, column))
        else:
            keys = _format_cells(labels, column.name)
        texts = [None if key is None else key.decode(errors="replace") for key in keys]
    return [text and column.spell_number(text) for text in texts] if _is_fractional(labels.type) else texts


def _is_fractional(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_floating(data_type) or pa.types.is_decimal(data_type))


def _format_decimals(array: pa.Array) -> list[str | None]:
    return [None if cell is None else format_decimal(cell) for cell in array.to_pylist()]


def convert_to_text(array: pa.Array, name: str) -> pa.Array:
    """Return the text of each cell, in one of the types of TEXT_OFFSET_TYPES. It may not be UTF-8."""
    if array.type in TEXT_OFFSET_TYPES:
        return array
    if pa.types.is_dictionary(array.type):
        if len(array.dictionary) > len(array):
            return convert_to_text(take_values(array.dictionary, array.indices), name)
        return convert_to_text(array.dictionary, name).take(array.indices)
    if pa.types.is_integer(array.type):
        return array.cast(pa.large_string())
    if array.type in (pa.string_view(), pa.binary_view()) or pa.types.is_fixed_size_binary(array.type):
        return array.cast(pa.large_binary())
    if array.type == pa.uuid():
        return _format_uuids(array.storage)
    return pa.array(_format_cells(array, name), pa.large_binary())


def convert_to_unit_text(array: pa.Array, name: str) -> pa.Array:
    """Like `convert_to_text`, with the rules of `format_unit` and `format_decimal`."""
    if pa.types.is_nested(array.type):
        return pa.array(list(map(format_unit, _convert_values(array, name))), pa.large_binary())
    if pa.types.is_decimal(get_value_type(array.type)):
        return pa.array(_format_decimals(array), pa.large_binary())
    return _convert_scalars(array, name)


def get_value_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if pa.types.is_dictionary(data_type) else data_type


def _convert_scalars(array: pa.Array, name: str) -> pa.Array:
    data_type = get_value_type(array.type)
    if _has_varying_text(data_type):
        labels = [VARYING_TEXT_LABEL if is_valid else None for is_valid in array.is_valid().to_pylist()]
        return pa.array(labels, pa.large_binary())
    if integer_limit := _INTEGER_LIMITS.get(data_type):
        format_float = partial(_format_float, integer_limit, _EXACT_DIGIT_COUNTS.get(data_type))
        return pa.array(list(map(format_float, array.to_pylist())), pa.large_binary())
    return convert_to_text(array, name)


def _format_float(integer_limit: int, exact_digit_count: int | None, cell: float | None) -> bytes | None:
    """The float32 7.5 has one text, but 0.7 is also written as 0.699999988 and as 0.699999988079071."""
    if (
        exact_digit_count
        and cell is not None
        and cell % 1 > 0
        and float(f"{cell:.{exact_digit_count}g}") != cell
    ):
        return VARYING_TEXT_LABEL
    return format_unit(cell, integer_limit)


def _has_varying_text(data_type: pa.DataType) -> bool:
    """Return whether each exporter has its own text for every value of this type."""
    if pa.types.is_struct(data_type):
        # DuckDB exports unions and tuples as such structs. Its JSON has no tag, and an array for a tuple.
        return data_type.names[:1] in ([""], ["element1"]) or _is_variant(data_type)
    if isinstance(data_type, pa.OpaqueType):
        return data_type in (GEOMETRY_TYPE, INTERVAL_TYPE)
    return bool(pa.types.is_duration(data_type) or pa.types.is_interval(data_type))


def _convert_values(array: pa.Array, name: str) -> Sequence[object]:
    """Like `to_pylist`, but each scalar is its text, so that no value makes this fail."""
    values: Iterable[object]
    if isinstance(array, pa.StructArray) and not _has_varying_text(array.type):
        fields = [_convert_values(field, name) for field in array.flatten()]
        values = (
            {key: field[row] for key, field in zip(array.type.names, fields, strict=True)}
            for row in range(len(array))
        )
    elif isinstance(array, pa.MapArray):
        entries = _convert_values(array.cast(pa.list_(array.values.type)), name)
        key, item = array.values.type.names
        values = ({format_unit(pair[key]): pair[item] for pair in cast(Any, row) or ()} for row in entries)
    elif hasattr(array, "value_lengths"):
        items = iter(_convert_values(array.flatten(), name))
        values = (list(islice(items, length or 0)) for length in array.value_lengths().to_pylist())
    elif isinstance(array, pa.JsonArray):
        return format_json_array(array, format_json_member)
    elif isinstance(get_value_type(array.type), pa.JsonType):
        return _convert_values(take_values(array.dictionary, array.indices), name)
    else:
        return list(_convert_scalars(array, name).cast(pa.large_binary()).to_pylist())
    return [
        value if is_valid else None
        for value, is_valid in zip(values, array.is_valid().to_pylist(), strict=True)
    ]


def _is_variant(data_type: pa.StructType) -> bool:
    """pyarrow reads a VARIANT as this struct, whose members depend on the other rows of its file."""
    types = {field.name: get_value_type(field.type) for field in data_type}
    is_binary = types.get("metadata") in (pa.binary(), pa.large_binary(), pa.binary_view())
    return is_binary and len(types) > 1 and types.keys() <= {"metadata", "value", "typed_value"}


def _format_uuids(storage: pa.Array) -> pa.Array:
    """Return what `str` gives for each UUID, which takes 5 microseconds a row."""
    import pyarrow.compute as pc  # It takes 30 ms to import, and other types do not need it.

    storage = pa.concat_arrays([storage])  # Its offset is 0.
    validity, data = storage.buffers()
    digits = pa.py_buffer(memoryview(data or b"").hex().encode())
    texts = pa.Array.from_buffers(pa.binary(32), len(storage), [validity, digits]).cast(pa.large_binary())
    for offset in (20, 16, 12, 8):
        texts = pc.binary_replace_slice(texts, offset, offset, b"-")
    return texts


def is_counted_time(data_type: pa.DataType) -> bool:
    """Return whether a value is one integer count of a time unit."""
    return bool(pa.types.is_temporal(data_type)) and not pa.types.is_interval(data_type)


def _format_cells(array: pa.Array, name: str) -> list[bytes | None]:
    """No value makes this fail, although `to_pylist` rejects invalid UTF-8 and many times."""
    if isinstance(array, pa.JsonArray):
        return format_json_array(array, format_json_unit)
    if isinstance(array, pa.ExtensionArray) and array.type not in (pa.uuid(), pa.bool8()):
        return _format_cells(array.storage, name)
    if pa.types.is_dictionary(array.type):
        return _format_cells(take_values(array.dictionary, array.indices), name)
    if pa.types.is_nested(array.type):
        type_name = "struct" if pa.types.is_struct(array.type) else array.type  # Its fields can fill pages.
        raise InputError(f"column {name!r} has type {type_name}; a label must be a single value")
    if is_counted_time(array.type):
        counts = array.view(pa.int32() if array.type.bit_width == 32 else pa.int64()).to_pylist()
        return [None if count is None else _format_time(count, array.type) for count in counts]
    if array.type in (pa.string(), pa.large_string(), pa.string_view()):
        array = array.view(pa.binary()) if array.type == pa.string() else array.cast(pa.large_binary())
    return list(map(format_cell, array.to_pylist()))


def _format_time(count: int, data_type: pa.DataType) -> bytes | None:
    nanoseconds = count * (_NANOSECONDS_BY_DATE_TYPE.get(data_type) or _NANOSECONDS_BY_UNIT[data_type.unit])
    if pa.types.is_timestamp(data_type):
        return format_timestamp_count(nanoseconds, bool(data_type.tz))
    microseconds, nanosecond = divmod(nanoseconds, 1000)
    try:
        duration = datetime.timedelta(microseconds=microseconds)
        if pa.types.is_date(data_type):
            return format_cell((EPOCH + duration).date())
        if pa.types.is_time(data_type) and nanosecond:
            return f"{EPOCH + duration:%H:%M:%S.%f}{nanosecond:03}".encode()
        if not nanosecond:
            return format_cell((EPOCH + duration).time() if pa.types.is_time(data_type) else duration)
    except OverflowError:
        pass
    return b"%d ns" % nanoseconds  # No Python type holds this value.
