"""Converts the list, tensor, struct and map columns of an Arrow table to vector cells.

The writer and the reader of parts share it, so it needs no NumPy, which the releaser's commands do not load.
"""

import math
from collections.abc import Iterable, Mapping
from itertools import chain
from types import SimpleNamespace
from typing import BinaryIO, NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import MAX_QUERY_VALUE_COUNT
from egressgate.releaser.parts.arrow_types import (
    LIST_TYPES,
    TEXT_TYPES,
    has_tensor_type,
    is_binary_type,
    is_number_type,
)
from egressgate.releaser.parts.part_format import TABLE_PART_MAGIC
from egressgate.releaser.parts.table_schemas import find_declared_shapes, refuse_unreadable_cells
from egressgate.releaser.parts.tensor_format import (
    CellLayout,
    CellType,
    CellWriter,
    EncodedCell,
    encode_tensors,
    write_tensor_part,
)
from egressgate.releaser.stores.marker import TableSchema
from egressgate.releaser.sums.numbers import order_tensor_elements
from egressgate.releaser.writing.table_encoding import encode_table_frames

_CELL_TYPES: dict[pa.DataType, CellType] = {
    pa.float16(): "float16",
    pa.float32(): "float32",
    pa.float64(): "float64",
}


class _ArrowTensor(NamedTuple):
    values: pa.Array  # In row-major order.
    shape: tuple[int, ...] | int  # As in `CellLayout.tensors`.

    @property
    def value_count(self) -> int:
        return len(self.values)

    @property
    def has_integers(self) -> bool:
        return bool(pa.types.is_integer(self.values.type))


def refuse_unreadable_tensors(table: pa.Table, schema: TableSchema) -> None:
    """Raise InputError for an undeclared column that `write_rows` would refuse."""

    def describe_cell(cell: pa.Scalar) -> object:
        if isinstance(cell, pa.StructScalar | pa.MapScalar):
            return {name: _convert_member(member) for name, member in _list_members(cell) if member.is_valid}
        tensor = _convert_tensor(cell)
        if tensor is None:
            return None
        shape = (tensor.shape,) if isinstance(tensor.shape, int) else tensor.shape
        if len(shape) > 1 and not pa.types.is_floating(tensor.values.type):
            return None  # Nested lists of integers may be a unit.
        return SimpleNamespace(shape=shape, dtype="float", ndim=len(shape))

    for field, column in zip(table.schema, table.columns, strict=True):
        if (schema or has_tensor_type(field.type)) and _has_vectors(field.type):
            cells = (describe_cell(cell) for cell in column if cell.is_valid)
            refuse_unreadable_cells(field.name, cells, schema, table.column_names)


def write_tensor_table(table: pa.Table, schema: TableSchema, stamp: bytes, file: BinaryIO) -> None:
    write_tensor_part(
        file,
        TABLE_PART_MAGIC,
        lambda writer: encode_table_frames(_extract_vector_columns(table, schema, writer), stamp),
    )


def _extract_vector_columns(table: pa.Table, schema: TableSchema, writer: CellWriter) -> pa.Table:
    """Write the vector cells of `table`, and return the table of the column part."""
    for index, field in enumerate(table.schema):
        has_vectors = _has_vectors(field.type)
        if (has_vectors or isinstance(field.type, pa.FixedSizeListType)) and (
            layout := describe_column_type(field)
        ):
            writer.add_layout(layout)
        if shapes := find_declared_shapes(schema, field.name):
            _write_declared_cells(field.name, table[index], shapes, writer)
            table = table.set_column(index, field.name, pa.nulls(len(table)))
        if shapes or not has_vectors:
            continue
        inline_rows = [
            None if writer.write_cell(row_index, encode_arrow_cell(field.name, cell)) else row_index
            for row_index, cell in enumerate(table[index])
        ]
        if None in inline_rows:
            has_inline_cell = inline_rows.count(None) + table[index].null_count < len(table)
            column = _clear_cells(table[index], inline_rows) if has_inline_cell else pa.nulls(len(table))
            table = table.set_column(index, field.name, column)
    return table


def _write_declared_cells(
    column: str, cells: pa.ChunkedArray, shapes: Mapping[str, tuple[int, ...]], writer: CellWriter
) -> None:
    """Each cell is converted and checked as in a row."""
    from egressgate.releaser.writing.tensor_cells import encode_cell  # It loads NumPy.

    def convert_value(value: pa.Scalar, declared_shape: tuple[int, ...] | None) -> object:
        value = value.value if isinstance(value, pa.DictionaryScalar) and value.is_valid else value
        if value.is_valid and value.type in TEXT_TYPES:
            return value.as_buffer().to_pybytes()  # It may be invalid UTF-8.
        if (tensor := _convert_member(value)) is None:
            return value.as_py() if is_binary_type(value.type) or not value.is_valid else value.type
        array = tensor.values.to_numpy(zero_copy_only=False)
        if declared_shape is None:  # As in any Arrow file, a whole cell of the tensor type is a vector.
            return array if isinstance(value.type, pa.FixedShapeTensorType) else array.reshape(tensor.shape)
        return array.reshape(declared_shape if tensor.shape == math.prod(declared_shape) else tensor.shape)

    def convert_cell(row_index: int, cell: pa.Scalar) -> object:
        if not (cell.is_valid and isinstance(cell, pa.StructScalar | pa.MapScalar)):
            return convert_value(cell, None)
        # A struct has a null member for each name that only other rows have.
        members = [
            (name, member) for name, member in _list_members(cell) if member.is_valid or name in shapes
        ]
        if len(tensors := dict(members)) < len(members):
            raise InputError(f"row {row_index}: column {column!r} has two tensors with one name")
        return {name: convert_value(member, shapes.get(name or "", ())) for name, member in tensors.items()}

    for row_index, cell in enumerate(cells):
        writer.write_cell(row_index, encode_cell(column, convert_cell(row_index, cell), shapes, row_index))


def describe_column_type(field: pa.Field) -> CellLayout | None:
    """Return what the type states about tensors. A column part loses it, and the releaser compares it."""

    def get_shape(data_type: pa.DataType) -> tuple[int, ...] | int:
        if isinstance(data_type, pa.FixedShapeTensorType):
            return tuple(
                data_type.shape[axis] for axis in data_type.permutation or range(len(data_type.shape))
            )
        if not isinstance(data_type, pa.FixedSizeListType):
            return 0
        if is_number_type(data_type.value_type) or data_type.value_type in TEXT_TYPES:
            return int(data_type.list_size)
        row_shape = get_shape(data_type.value_type)
        return row_shape and (
            data_type.list_size,
            *([row_shape] if isinstance(row_shape, int) else row_shape),
        )

    if isinstance(field.type, pa.StructType):
        shapes = tuple((member.name, get_shape(member.type)) for member in field.type)
        return CellLayout(field.name, "float64", 0, shapes, is_schema=True)
    size = shape if isinstance(shape := get_shape(field.type), int) else math.prod(shape)
    if 0 < size <= MAX_QUERY_VALUE_COUNT or isinstance(field.type, pa.MapType):
        return CellLayout(field.name, "float64", size, None, is_schema=True)
    return None


def _clear_cells(column: pa.ChunkedArray, inline_rows: list[int | None]) -> pa.Array:
    """Like `take`, which rejects the views of text that Polars has in its structs and maps."""
    null_cell = pa.nulls(1, column.type)
    rows = ([null_cell] if row is None else column.slice(row, 1).chunks for row in inline_rows)
    return pa.concat_arrays(list(chain.from_iterable(rows)))


def _has_vectors(column_type: pa.DataType) -> bool:
    if isinstance(column_type, pa.StructType):
        return any(_has_vectors(field.type) for field in column_type)
    if isinstance(column_type, pa.MapType):
        return _has_vectors(column_type.item_type)
    if not isinstance(column_type, (*LIST_TYPES, pa.FixedShapeTensorType)):
        return False
    return is_number_type(column_type.value_type) or _has_vectors(column_type.value_type)


def encode_arrow_cell(column: str, cell: pa.Scalar) -> EncodedCell | None:
    """Return None unless `cell` is a vector or has tensors."""
    if not cell.is_valid or not isinstance(cell, pa.StructScalar | pa.MapScalar):
        if (tensor := _convert_tensor(cell)) and isinstance(cell.type, pa.FixedShapeTensorType):
            tensor = tensor._replace(shape=(tensor.value_count,))  # As in any Arrow file, it is a vector.
        return encode_tensors(column, tensor, _concatenate_tensors)
    tensors: dict[object, _ArrowTensor | None] = {}
    for name, member in _list_members(cell):
        if member.is_valid:  # A struct has a null member for each name that only other rows have.
            tensors[name] = None if name in tensors else _convert_member(member)
    return encode_tensors(column, tensors, _concatenate_tensors)


def _convert_member(member: pa.Scalar) -> _ArrowTensor | None:
    tensor = _convert_tensor(member)
    if tensor and isinstance(member.type, LIST_TYPES) and is_number_type(member.type.value_type):
        return tensor._replace(shape=tensor.value_count)
    return tensor


def _list_members(cell: pa.StructScalar | pa.MapScalar) -> Iterable[tuple[str | None, pa.Scalar]]:
    if isinstance(cell, pa.StructScalar):
        return zip(cell.type.names, (cell[index] for index in range(len(cell))), strict=True)
    keys, items = cell.values.flatten()
    if keys.type not in TEXT_TYPES:
        return ((None, item) for item in items)
    names = (key.decode(errors="surrogateescape") for key in keys.cast(pa.large_binary()).to_pylist())
    return zip(names, items, strict=True)


def _convert_tensor(cell: pa.Scalar) -> _ArrowTensor | None:
    """Return None unless `cell` is a number or a regular array of numbers."""
    if not cell.is_valid:
        return None
    if is_number_type(data_type := cell.type):
        return _ArrowTensor(pa.repeat(cell, 1), ())
    if not isinstance(data_type, (*LIST_TYPES, pa.FixedShapeTensorType)) or not _has_vectors(data_type):
        return None
    if isinstance(data_type, pa.FixedShapeTensorType):
        values, shape = cell.value.values, data_type.shape
        if (axes := data_type.permutation) and axes != sorted(axes):
            storage = pa.FixedSizeListArray.from_arrays(values, type=data_type.storage_type)
            values = order_tensor_elements(data_type.wrap_array(storage)).flatten()
            shape = [shape[axis] for axis in axes]
        return _ArrowTensor(values, tuple(shape))
    if is_number_type(data_type.value_type):
        return _ArrowTensor(cell.values, (len(cell),))
    rows = [row for item in cell.values if (row := _convert_tensor(item))]
    if len(rows) < len(cell) or len({row.shape for row in rows}) != 1:
        return None
    return _ArrowTensor(pa.concat_arrays([row.values for row in rows]), (len(rows), *rows[0].shape))  # type: ignore[misc]


def _concatenate_tensors(tensors: list[_ArrowTensor]) -> tuple[CellType, memoryview]:
    """The type holds every float exactly, and a null element becomes NaN."""
    types = (
        each.values.type if each.values.type in _CELL_TYPES and not each.values.null_count else pa.float64()
        for each in tensors
    )
    data_type = max(types, key=lambda each: each.bit_width)
    arrays = [each.values.cast(data_type, safe=False) for each in tensors]
    values = arrays[0] if len(arrays) == 1 else pa.concat_arrays(arrays)
    values = values.fill_null(math.nan) if values.null_count else values
    start, width = values.offset, data_type.byte_width
    data = memoryview(values.buffers()[1] or b"").cast("B")[start * width : (start + len(values)) * width]
    return _CELL_TYPES[data_type], data
