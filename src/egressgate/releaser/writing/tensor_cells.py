"""Converts an agent's lists, NumPy arrays and PyTorch tensors to vector cells. It never imports PyTorch.

A cell of a declared column is converted, or raises InputError. Any other column may be one that no query
reads, so its cells keep their names and shapes, and the releaser skips a row that differs from the query's.
"""

import math
import sys
from array import ArrayType
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from decimal import Decimal
from functools import cache, partial
from numbers import Real
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import ROW_PART_MAGIC
from egressgate.releaser.parts.row_encoding import encode_row, encode_row_frames
from egressgate.releaser.parts.table_schemas import find_declared_shapes, format_name
from egressgate.releaser.parts.tensor_format import (
    CellType,
    EncodedCell,
    encode_tensors,
    write_tensor_part,
)
from egressgate.releaser.stores.marker import TableSchema

# NumPy has no bfloat16, so an array holds its bits.
_STORED_TYPES: dict[CellType, str] = {"float16": "<f2", "bfloat16": "<u2", "float32": "<f4", "float64": "<f8"}
_CELL_TYPES: dict[str, CellType] = {"e": "float16", "f": "float32"}
# The signed integer type of each width, and the bits of the infinity, which only a NaN's exceed.
_INFINITY_BITS = {
    "float16": ("i2", 0x7C00),
    "bfloat16": ("i2", 0x7F80),
    "float32": ("i4", 0x7F80 << 16),
    "float64": ("i8", 0x7FF0 << 48),
}

Shapes = Mapping[str, tuple[int, ...]]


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


def write_tensor_rows(
    rows: Iterable[Mapping[str, Any]], schema: TableSchema, stamp: bytes, file: BinaryIO
) -> None:
    write_tensor_part(
        file,
        ROW_PART_MAGIC,
        lambda writer: encode_row_frames(_extract_vector_cells(rows, schema, writer.write_cell), stamp),
    )


def split_row(row: Mapping[str, Any], schema: TableSchema) -> tuple[bytes, list[EncodedCell]]:
    """Return one row as a part stores it: a line of JSON, and its vector cells."""
    cells: list[EncodedCell] = []

    def append_cell(_: int, cell: EncodedCell | None) -> bool:
        cells.extend([cell] if cell else [])
        return cell is not None and not cell.is_inline

    [inline_cells] = _extract_vector_cells([row], schema, append_cell)
    return encode_row(inline_cells), cells


def _extract_vector_cells(
    rows: Iterable[Mapping[str, Any]],
    schema: TableSchema,
    write_cell: Callable[[int, EncodedCell | None], bool],
) -> Iterator[dict[str, Any]]:
    """Write the vector cells of each row before the next is requested, and yield the column part's rows."""
    find_shapes = cache(partial(find_declared_shapes, schema))
    for row_index, row in enumerate(rows):
        inline_cells = {}
        for column, cell in row.items():
            shapes = find_shapes(column)
            is_stored = write_cell(row_index, encode_cell(column, cell, shapes, row_index))
            inline_cells[column] = None if is_stored or shapes else cell
        yield inline_cells


def encode_cell(column: str, cell: Any, shapes: Shapes | None, row_index: int = 0) -> EncodedCell | None:
    """Return None if `cell` is null, or if it is no vector and the column has no declared `shapes`.

    With `shapes`, the result has exactly those tensors and only finite values, or InputError is raised.
    """
    if shapes:
        try:
            return _encode_declared_cell(column, cell, shapes)
        except InputError as error:
            raise InputError(f"row {row_index}: column {format_name(column)!r} has {error}") from None
    if cell is None or isinstance(cell, str | int | float):
        return None
    if isinstance(cell, Mapping):
        tensors = {name: convert_tensor(value) for name, value in cell.items()}
        return encode_tensors(column, tensors, _concatenate_tensors)
    return encode_tensors(column, convert_tensor(cell), _concatenate_tensors)


def has_finite_values(data: memoryview, dtype: str) -> bool:
    """The two maxima find a positive and a negative NaN or infinity, without a temporary array."""
    integer_type, infinity_bits = _INFINITY_BITS[dtype]
    bits = np.frombuffer(data, integer_type)
    sign_bit = 1 << 8 * bits.itemsize - 1
    unsigned_bits = bits.view(integer_type.replace("i", "u"))
    return int(bits.max(initial=0)) < infinity_bits > int(unsigned_bits.max(initial=0)) - sign_bit


def _encode_declared_cell(column: str, cell: Any, shapes: Shapes) -> EncodedCell | None:
    cell = _decode_json_text(cell)
    if cell is None or (isinstance(cell, float) and math.isnan(cell)) or type(cell).__name__ == "NAType":
        return None
    if isinstance(cell, Mapping):
        # One None is deliberate. Without any tensor, the agent has probably reset its gradients.
        has_tensor = any(value is not None for value in cell.values())
        omitted_names = shapes.keys() - cell.keys() if has_tensor else shapes
        encoded_cell = encode_tensors(
            column, _convert_declared_tensors(cell, shapes), _concatenate_tensors, omitted_names
        )
    else:
        encoded_cell = encode_tensors(column, _convert_flat_vector(cell, shapes), _concatenate_tensors)
    if encoded_cell is None or not encoded_cell.layout.value_count:
        raise InputError("more values than a query can have, or a name that is not valid Unicode")
    if not has_finite_values(encoded_cell.data, encoded_cell.layout.dtype):
        raise InputError("a NaN, an infinity or a null element; omit the row")
    return encoded_cell._replace(is_inline=False)  # A declared column holds no unit or label.


def _convert_declared_tensors(cell: Mapping[Any, Any], shapes: Shapes) -> dict[object, TensorValues | None]:
    if names := cell.keys() - shapes.keys():
        raise InputError(f"a tensor that tables does not declare, such as {min(map(repr, names))}")
    tensors: dict[object, TensorValues | None] = {}
    for name, shape in shapes.items():
        if (value := cell.get(name)) is None:
            continue
        if (tensor := convert_tensor(_decode_json_text(value))) is None:
            raise InputError(
                f"a tensor {name!r} that is no array of real numbers, but {_describe_type(value)}"
            )
        if tensor.shape != shape:
            raise InputError(
                f"a tensor with another shape than tables declares: {name!r} is {list(tensor.shape)}, "
                f"not {list(shape)}"
            )
        tensors[name] = tensor
    # PyTorch leaves the gradient of a parameter that the loss does not depend on as None.
    dtype: CellType = next((tensor.dtype for tensor in tensors.values() if tensor), "float16")
    for name in shapes.keys() - tensors.keys():
        tensors[name] = TensorValues(np.zeros(shapes[name], _STORED_TYPES[dtype]), dtype, shapes[name])
    return tensors


def _convert_flat_vector(cell: Any, shapes: Shapes) -> TensorValues:
    if (vector := convert_tensor(cell)) is None:
        raise InputError(
            f"{_describe_type(cell)}, which is neither one flat array of numbers nor a mapping from names "
            'to tensors; for an Arrow map in pandas, use to_pandas(maps_as_pydicts="strict")'
        )
    if math.prod(vector.shape[:-1]) > 1:
        raise InputError(
            "a matrix or several arrays; write one flat vector, as from reshape(-1), or map names to tensors"
        )
    if vector.value_count != (size := sum(map(math.prod, shapes.values()))):
        raise InputError(
            f"a vector with another length than tables declares: {vector.value_count:,}, not {size:,}"
        )
    return vector._replace(shape=(size,))


def _decode_json_text(value: Any) -> Any:
    """Return any other value, and text that is not JSON, unchanged."""
    if isinstance(value, str | bytes | bytearray | memoryview):
        with suppress(ValueError, RecursionError):
            return msgspec.json.decode(value if isinstance(value, str) else bytes(value))
    return value


def _describe_type(value: Any) -> str:
    dtype = getattr(value, "dtype", None)
    return f"a value of type {type(value).__name__}" + ("" if dtype is None else f" with dtype {dtype}")


def convert_tensor(value: Any) -> TensorValues | None:
    """Return None unless `value` is a regular array of real numbers. An array on the CPU is not copied."""
    if isinstance(value, TensorValues):  # The benchmarks pass bfloat16 without PyTorch.
        return value
    if (torch := sys.modules.get("torch")) is not None:
        value = _stack_tensors(torch, value)
    if torch is not None and isinstance(value, torch.Tensor):
        try:
            value = _convert_torch_tensor(torch, value)
        except (NotImplementedError, TypeError) as error:  # It is quantized, or on the device "meta".
            raise InputError(f"a tensor that PyTorch cannot convert to NumPy: {error}") from None
        if isinstance(value, TensorValues):
            return value
    if hasattr(value, "todense"):  # A sparse array of SciPy or JAX.
        value = value.todense()
    if not isinstance(value, list | tuple | ArrayType | int | float | Decimal) and not hasattr(
        value, "__array__"
    ):
        return None
    try:
        array = _convert_objects(np.asarray(value))
    except (ValueError, TypeError, RuntimeError, OverflowError):
        return None  # Ragged lists, or a list of tensors that NumPy cannot view.
    if array is not value and np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        return None
    if array.dtype.name == "bfloat16":  # The types of ml_dtypes, which JAX uses, are not built into NumPy.
        return TensorValues(array.view(np.uint16), "bfloat16", array.shape)
    if array.dtype.isbuiltin == 2 and np.can_cast(array.dtype, np.float32):
        array = array.astype(np.float32)
    if array.dtype.kind not in "fiub":
        return None
    return TensorValues(array, _CELL_TYPES.get(array.dtype.char, "float64"), array.shape)


def _convert_torch_tensor(torch: Any, tensor: Any) -> Any:
    """Return a NumPy array, or TensorValues for bfloat16."""
    if tensor.layout != torch.strided:  # The gradient of an embedding may be sparse.
        tensor = tensor.to_dense()
    if tensor.dtype == torch.bfloat16:
        bits = tensor.detach().view(torch.int16).numpy(force=True).view(np.uint16)
        return TensorValues(bits, "bfloat16", bits.shape)
    if tensor.is_floating_point() and tensor.element_size() == 1:
        tensor = tensor.float()
    return tensor.numpy(force=True)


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
