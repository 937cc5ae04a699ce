"""Converts the list, tensor and struct columns of an agent's Arrow table to vector cells."""

from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa

from egressgate.releaser.parts.part_format import TABLE_PART_MAGIC
from egressgate.releaser.parts.table_encoding import encode_table_frames
from egressgate.releaser.parts.tensor_cells import convert_tensor, write_vector_cell
from egressgate.releaser.parts.tensor_format import CellWriter, write_tensor_part

_LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType, pa.ListViewType, pa.LargeListViewType)


def write_tensor_table(table: pa.Table, file: BinaryIO) -> None:
    write_tensor_part(
        file, TABLE_PART_MAGIC, lambda writer: encode_table_frames(_extract_vector_columns(table, writer))
    )


def _extract_vector_columns(table: pa.Table, writer: CellWriter) -> pa.Table:
    """Write the vector cells of `table`, and return the table of the column part."""
    for index, field in enumerate(table.schema):
        if not _has_vectors(field.type):
            continue
        inline_rows = [
            None if write_vector_cell(writer, row_index, field.name, _convert_cell(cell)) else row_index
            for row_index, cell in enumerate(table[index])
        ]
        if None in inline_rows:
            has_inline_cell = inline_rows.count(None) + table[index].null_count < len(table)
            column = table[index].take(inline_rows) if has_inline_cell else pa.nulls(len(table))
            table = table.set_column(index, field.name, column)
    return table


def _has_vectors(column_type: pa.DataType) -> bool:
    if isinstance(column_type, pa.StructType):
        return any(_has_vectors(field.type) for field in column_type)
    if not isinstance(column_type, (*_LIST_TYPES, pa.FixedShapeTensorType)):
        return False
    item_type = column_type.value_type
    return pa.types.is_floating(item_type) or pa.types.is_integer(item_type) or _has_vectors(item_type)


def _convert_cell(cell: pa.Scalar) -> Any:
    if not cell.is_valid or not isinstance(cell, pa.StructScalar):
        values = _convert_values(cell)
        # As in any Arrow file, a column of tensors holds vectors in row-major order.
        return values.reshape(-1) if isinstance(values, np.ndarray) else values
    tensors = {}
    for field, member in zip(cell.type, (cell[index] for index in range(len(cell))), strict=True):
        tensor = convert_tensor(_convert_values(member))
        if tensor and tensor.values.ndim == 1 and isinstance(field.type, _LIST_TYPES):
            tensor = tensor._replace(shape=tensor.values.size)
        tensors[field.name] = None if field.name in tensors else tensor
    return tensors


def _convert_values(cell: pa.Scalar) -> Any:
    """Return an array or nested lists of arrays, with NaN for a null element, or else None."""
    if not cell.is_valid:
        return None
    if isinstance(cell.type, pa.FixedShapeTensorType):
        return None if cell.value.values.null_count else cell.to_numpy()
    if pa.types.is_floating(cell.type) or pa.types.is_integer(cell.type):
        return np.array(cell.as_py(), cell.type.to_pandas_dtype())
    if not isinstance(cell.type, _LIST_TYPES) or not _has_vectors(cell.type):
        return None
    if _has_vectors(cell.type.value_type):
        return list(map(_convert_values, cell.values))
    return cell.values.to_numpy(zero_copy_only=False)
