"""The Arrow types that OutcomeWriter accepts. It does not know which columns the plan reads."""

from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.parts.python_cells import prepare_cells
from egressgate.releaser.parts.table_schemas import format_name

LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType, pa.ListViewType, pa.LargeListViewType)
TEXT_TYPES = (pa.string(), pa.large_string(), pa.string_view())
_BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())


def is_number_type(data_type: pa.DataType) -> bool:
    tests = (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean)
    return any(is_type(data_type) for is_type in tests)


def is_binary_type(data_type: pa.DataType) -> bool:
    return data_type in _BINARY_TYPES or bool(pa.types.is_fixed_size_binary(data_type))


def has_tensor_type(data_type: pa.DataType) -> bool:
    """Return whether a cell has members or rows, and so is no flat vector."""
    if isinstance(data_type, LIST_TYPES) and not isinstance(data_type, pa.MapType):
        return isinstance(data_type.value_type, (*LIST_TYPES, pa.StructType, pa.FixedShapeTensorType))
    return isinstance(data_type, pa.StructType | pa.MapType)


def check_column_types(schema: pa.Schema) -> None:
    for field in schema:
        if not _is_accepted(field.type):
            raise InputError(
                f"column {field.name!r} of table has the type {str(field.type)[:200]}, which the releaser "
                "cannot read; cast it to text, numbers or lists, or drop it"
            )


def _is_accepted(data_type: pa.DataType) -> bool:
    if isinstance(data_type, pa.OpaqueType):  # Only its producer can decode bytes, such as DuckDB's BIGNUM.
        return data_type.storage_type in TEXT_TYPES
    if isinstance(data_type, pa.BaseExtensionType):
        is_ragged = data_type.extension_name == "arrow.variable_shape_tensor"
        return not is_ragged and _is_accepted(data_type.storage_type)
    if isinstance(data_type, pa.DictionaryType):
        return _is_accepted(data_type.value_type)
    if isinstance(data_type, (*LIST_TYPES, pa.MapType, pa.StructType)):
        return all(_is_accepted(data_type.field(index).type) for index in range(data_type.num_fields))
    return (
        data_type in (pa.null(), *TEXT_TYPES)
        or is_number_type(data_type)
        or is_binary_type(data_type)
        or bool(pa.types.is_temporal(data_type))
    )


def unwrap_extensions(table: pa.Table) -> pa.Table:
    """Replace each type that a Python library has registered by its storage, which the releaser reads."""
    schema = pa.schema(map(_unwrap_field, table.schema), table.schema.metadata)
    return table if schema == table.schema else table.cast(schema)


def _unwrap_field(field: pa.Field) -> pa.Field:
    if isinstance(data_type := field.type, pa.ExtensionType):
        return _unwrap_field(field.with_type(data_type.storage_type))
    if isinstance(data_type, pa.StructType):
        return field.with_type(pa.struct(map(_unwrap_field, data_type)))
    if isinstance(data_type, pa.MapType):
        item_field = _unwrap_field(data_type.item_field)
        return field.with_type(pa.map_(data_type.key_field, item_field, data_type.keys_sorted))
    return field


def build_arrow_table(columns: Mapping[str, Any]) -> pa.Table:
    arrays = {}
    for name, column in columns.items():
        # Polars exports a Series of Python objects as their addresses.
        is_polars = hasattr(column, "to_arrow") and not column.dtype.is_object()
        try:
            if isinstance(column, pa.Array | pa.ChunkedArray) or is_polars:
                arrays[format_name(name)] = column.to_arrow() if is_polars else column
            else:
                arrays[format_name(name)] = _convert_column(column)
        except (pa.ArrowException, TypeError, ValueError, OverflowError, RecursionError) as error:
            raise InputError(
                f"column {name!r} of table needs one Arrow type, because another column has one "
                f"({type(error).__name__}); convert it with pyarrow.array, or pass rows to write_rows"
            ) from None  # Its message may quote a cell.
    return pa.table(arrays)


def _convert_column(column: Any) -> pa.Array | pa.ChunkedArray:
    """Like `pyarrow.array`, which alone would give some cells another value than they have in a row."""
    if getattr(column, "typecode", None) == "f":
        return pa.array(column, pa.float32())
    dtype, is_pandas = getattr(column, "dtype", "O"), hasattr(column, "isna")
    # It would cut NumPy's texts at their first zero.
    if (is_pandas or getattr(column, "ndim", 0) == 1) and getattr(dtype, "char", dtype) not in (
        "O",
        "S",
        "U",
    ):
        return pa.array(column)
    return pa.array(prepare_cells(column), from_pandas=is_pandas)
