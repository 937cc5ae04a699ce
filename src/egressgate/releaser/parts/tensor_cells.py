"""Converts an agent's lists, NumPy arrays and PyTorch tensors to vector cells. It never imports PyTorch.

The writer does not know the plan. It records each cell's names and shapes, and the releaser skips a row whose
cell differs from the query's.
"""

import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from egressgate.privacy.plan import MAX_QUERY_VALUE_COUNT
from egressgate.releaser.parts.part_format import ROW_PART_MAGIC
from egressgate.releaser.parts.row_encoding import encode_row_frames
from egressgate.releaser.parts.tensor_format import CellLayout, CellType, CellWriter, write_tensor_part

# A cell of up to this many values also stays in the column part, because it may be a nested unit or a label.
MAX_INLINE_VALUE_COUNT = 64

# NumPy has no bfloat16, so an array holds its bits.
_STORED_TYPES: dict[CellType, str] = {"float16": "<f2", "bfloat16": "<u2", "float32": "<f4", "float64": "<f8"}
_CELL_TYPES: dict[str, CellType] = {"e": "float16", "f": "float32"}


class TensorValues(NamedTuple):
    values: NDArray[Any]
    dtype: CellType
    shape: tuple[int, ...] | int  # As in `CellLayout.tensors`.


def write_tensor_rows(rows: Iterable[Mapping[str, Any]], file: BinaryIO) -> None:
    write_tensor_part(
        file, ROW_PART_MAGIC, lambda writer: encode_row_frames(_extract_vector_cells(rows, writer))
    )


def _extract_vector_cells(rows: Iterable[Mapping[str, Any]], writer: CellWriter) -> Iterator[dict[str, Any]]:
    """Write the vector cells of each row before the next is requested, and yield the column part's rows."""
    for index, row in enumerate(rows):
        yield {
            column: None if write_vector_cell(writer, index, column, cell) else cell
            for column, cell in row.items()
        }


def write_vector_cell(writer: CellWriter, row_index: int, column: str, cell: Any) -> bool:
    """Write `cell` if it is a vector or has tensors. Return whether the column part must leave it out."""
    if cell is None or isinstance(cell, str | int | float) or not _is_valid_name(column):
        return False
    if isinstance(cell, Mapping):
        tensors = {name: tensor for name, value in cell.items() if (tensor := convert_tensor(value))}
        is_valid, is_flat = len(tensors) == len(cell) and all(map(_is_valid_name, tensors)), False
    elif (tensor := convert_tensor(cell)) and tensor.values.ndim:
        tensors, is_valid, is_flat = {"": tensor}, tensor.values.size == tensor.values.shape[-1], True
    else:
        return False
    if not tensors:
        return False
    value_count = sum(tensor.values.size for tensor in tensors.values())
    if is_valid and value_count <= MAX_QUERY_VALUE_COUNT:
        names = sorted(tensors)
        dtype, values = _concatenate_tensors([tensors[name] for name in names])
        shapes = None if is_flat else tuple((str(name), tensors[name].shape) for name in names)
        writer.write_cell(row_index, CellLayout(str(column), dtype, value_count, shapes), values.data)
    else:
        writer.write_cell(row_index, CellLayout(str(column), "float64", 0, ()), memoryview(b""))
    return value_count > MAX_INLINE_VALUE_COUNT


def convert_tensor(value: Any) -> TensorValues | None:
    """Return None unless `value` is a regular array of real numbers. An array on the CPU is not copied."""
    if isinstance(value, TensorValues):
        return value
    if (torch := sys.modules.get("torch")) is not None and isinstance(value, torch.Tensor):
        if value.layout != torch.strided:  # The gradient of an embedding may be sparse.
            value = value.to_dense()
        if value.dtype == torch.bfloat16:
            bits = value.detach().view(torch.int16).numpy(force=True).view(np.uint16)
            return TensorValues(bits, "bfloat16", bits.shape)
        if value.is_floating_point() and value.element_size() == 1:
            value = value.float()
        value = value.numpy(force=True)
    if not isinstance(value, list | tuple | int | float) and not hasattr(value, "__array__"):
        return None
    try:
        array = np.asarray(value)
    except (
        ValueError,
        TypeError,
        RuntimeError,
    ):  # Ragged lists, or a list of tensors that NumPy cannot view.
        return None
    if array.dtype.kind not in "fiu":
        is_bfloat16 = array.dtype.name == "bfloat16"  # The type of ml_dtypes, which JAX uses.
        return TensorValues(array.view(np.uint16), "bfloat16", array.shape) if is_bfloat16 else None
    if array is not value and np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        return None
    return TensorValues(array, _CELL_TYPES.get(array.dtype.char, "float64"), array.shape)


def _is_valid_name(name: object) -> bool:
    return isinstance(name, str) and (name.isascii() or name.encode(errors="ignore").decode() == name)


def _concatenate_tensors(tensors: list[TensorValues]) -> tuple[CellType, NDArray[Any]]:
    """Tensors of several types are widened to one that holds every value exactly."""
    types = {tensor.dtype for tensor in tensors}
    dtype: CellType = tensors[0].dtype if len(types) == 1 else "float64" if "float64" in types else "float32"
    arrays = [
        (tensor.values.astype(np.uint32) << 16).view(np.float32)
        if tensor.dtype == "bfloat16" != dtype
        else tensor.values
        for tensor in tensors
    ]
    with np.errstate(all="ignore"):  # Widening a signaling NaN sets a floating-point flag.
        if len(arrays) == 1:
            return dtype, np.ascontiguousarray(arrays[0], _STORED_TYPES[dtype]).reshape(-1)
        return dtype, np.concatenate(arrays, axis=None, dtype=_STORED_TYPES[dtype])
