"""Converts an agent's lists, NumPy arrays and PyTorch tensors to vector cells. It never imports PyTorch.

The writer does not know the plan. It records each cell's names and shapes, and the releaser skips a row whose
cell differs from the query's.
"""

import sys
from array import ArrayType
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from decimal import Decimal
from functools import cache, partial
from numbers import Real
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from egressgate.releaser.parts.part_format import ROW_PART_MAGIC
from egressgate.releaser.parts.row_encoding import encode_row_frames
from egressgate.releaser.parts.table_schemas import find_declared_shapes
from egressgate.releaser.parts.tensor_format import (
    CellType,
    CellWriter,
    EncodedCell,
    encode_tensors,
    write_tensor_part,
)
from egressgate.releaser.sources.marker import TableSchema

# NumPy has no bfloat16, so an array holds its bits.
_STORED_TYPES: dict[CellType, str] = {"float16": "<f2", "bfloat16": "<u2", "float32": "<f4", "float64": "<f8"}
_CELL_TYPES: dict[str, CellType] = {"e": "float16", "f": "float32"}


class TensorValues(NamedTuple):
    values: NDArray[Any]
    dtype: CellType
    shape: tuple[int, ...]

    @property
    def value_count(self) -> int:
        return self.values.size

    @property
    def has_integers(self) -> bool:
        return self.dtype == "float64" and self.values.dtype.kind in "iu"


def write_tensor_rows(rows: Iterable[Mapping[str, Any]], schema: TableSchema, file: BinaryIO) -> None:
    write_tensor_part(
        file, ROW_PART_MAGIC, lambda writer: encode_row_frames(_extract_vector_cells(rows, schema, writer))
    )


def _extract_vector_cells(
    rows: Iterable[Mapping[str, Any]], schema: TableSchema, writer: CellWriter
) -> Iterator[dict[str, Any]]:
    """Write the vector cells of each row before the next is requested, and yield the column part's rows."""
    find_shapes = cache(partial(find_declared_shapes, schema))
    for index, row in enumerate(rows):
        yield {
            column: None
            if writer.write_cell(index, _encode_cell(column, cell, find_shapes(column) or {}))
            else cell
            for column, cell in row.items()
        }


def _encode_cell(column: str, cell: Any, shapes: Mapping[str, tuple[int, ...]]) -> EncodedCell | None:
    if cell is None or isinstance(cell, str | int | float):
        return None
    if isinstance(cell, Mapping):
        tensors = {name: convert_tensor(value) for name, value in cell.items()}
        if cell and (absent_names := [name for name in shapes if cell.get(name) is None]):
            # PyTorch leaves the gradient of a parameter that the loss does not depend on as None.
            dtype: CellType = next((tensor.dtype for tensor in tensors.values() if tensor), "float16")
            for name in absent_names:
                tensors[name] = TensorValues(
                    np.zeros(shapes[name], _STORED_TYPES[dtype]), dtype, shapes[name]
                )
        # One None is deliberate. Without any tensor, the agent has probably reset its gradients.
        has_tensor = any(value is not None for value in cell.values())
        omitted_names = shapes.keys() - cell.keys() if has_tensor else shapes
        return encode_tensors(column, tensors, _concatenate_tensors, omitted_names)
    return encode_tensors(column, convert_tensor(cell), _concatenate_tensors)


def convert_tensor(value: Any) -> TensorValues | None:
    """Return None unless `value` is a regular array of real numbers. An array on the CPU is not copied."""
    if isinstance(value, TensorValues):  # The benchmarks pass bfloat16 without PyTorch.
        return value
    if (torch := sys.modules.get("torch")) is not None:
        value = _stack_tensors(torch, value)
    if torch is not None and isinstance(value, torch.Tensor):
        if value.layout != torch.strided:  # The gradient of an embedding may be sparse.
            value = value.to_dense()
        if value.dtype == torch.bfloat16:
            bits = value.detach().view(torch.int16).numpy(force=True).view(np.uint16)
            return TensorValues(bits, "bfloat16", bits.shape)
        if value.is_floating_point() and value.element_size() == 1:
            value = value.float()
        value = value.numpy(force=True)
    if not isinstance(value, list | tuple | ArrayType | int | float | Decimal) and not hasattr(
        value, "__array__"
    ):
        return None
    try:
        array = _convert_objects(np.asarray(value))
    except (ValueError, TypeError, RuntimeError, OverflowError):
        return None  # Ragged lists, or a list of tensors that NumPy cannot view.
    if array.dtype.kind not in "fiub":
        is_bfloat16 = array.dtype.name == "bfloat16"  # The type of ml_dtypes, which JAX uses.
        return TensorValues(array.view(np.uint16), "bfloat16", array.shape) if is_bfloat16 else None
    if array is not value and np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        return None
    return TensorValues(array, _CELL_TYPES.get(array.dtype.char, "float64"), array.shape)


def _stack_tensors(torch: Any, value: Any) -> Any:
    """Return a list of tensors as one. NumPy cannot view those that are bfloat16, or require a gradient."""
    if isinstance(value, list | tuple) and value and all(isinstance(each, torch.Tensor) for each in value):
        with suppress(RuntimeError):  # Their shapes or devices differ.
            return torch.stack([each.detach() for each in value])
    return value


def _convert_objects(array: NDArray[Any]) -> NDArray[Any]:
    """pandas gives a matrix as an array of its rows. A null element becomes NaN, as in the readers."""
    if array.dtype != object:
        return array
    items = [_convert_objects(each) if isinstance(each, np.ndarray) else each for each in array.flat]
    stacked = np.asarray(items)
    array = stacked.reshape(array.shape + stacked.shape[1:])
    is_numeric = array.dtype == object and all(isinstance(each, Real | Decimal | None) for each in array.flat)
    return array.astype(np.float64) if is_numeric else array


def _concatenate_tensors(tensors: list[TensorValues]) -> tuple[CellType, memoryview]:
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
            return dtype, np.ascontiguousarray(arrays[0], _STORED_TYPES[dtype]).reshape(-1).data
        return dtype, np.concatenate(arrays, axis=None, dtype=_STORED_TYPES[dtype]).data
