"""Reads and writes safetensors files, with as few copies of their values as possible."""

import io
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, TensorSpec, deserialize, serialize

from egressgate.errors import FormatError, InputError
from egressgate.lineage.model_metadata import list_tensor_headers

Tensors = dict[str, NDArray[Any]]

# A data type that NumPy lacks is a record of its raw bits, whose field has the type's name in `TensorSpec`.
BFLOAT16 = np.dtype([("bfloat16", "<u2")])
_DATA_TYPES: dict[str, np.dtype[Any]] = {
    "BOOL": np.dtype("?"),
    "C64": np.dtype("<c8"),
    **{f"F{8 * size}": np.dtype(f"<f{size}") for size in (2, 4, 8)},
    **{f"{kind}{8 * size}": np.dtype(f"<{kind.lower()}{size}") for kind in "IU" for size in (1, 2, 4, 8)},
    "BF16": BFLOAT16,
    "F8_E4M3": np.dtype([("float8_e4m3fn", "u1")]),
    "F8_E4M3FNUZ": np.dtype([("float8_e4m3fnuz", "u1")]),
    "F8_E5M2": np.dtype([("float8_e5m2", "u1")]),
    "F8_E5M2FNUZ": np.dtype([("float8_e5m2fnuz", "u1")]),
    "F8_E8M0": np.dtype([("float8_e8m0fnu", "u1")]),
    "F4": np.dtype([("float4_e2m1fn_x2", "u1")]),  # Two values of the last axis in each byte.
}


def encode_model(tensors: Mapping[str, NDArray[Any]], metadata: dict[str, str] | None = None) -> bytes:
    """The bytes are reproducible only if `metadata` has at most one key: the library uses a hash map."""
    return drain_tensors(dict(tensors), metadata)


def drain_tensors(tensors: Tensors, metadata: dict[str, str] | None = None) -> bytes:
    """Like `encode_model`, but remove each tensor from `tensors` once it is copied."""
    (header, names), output = _encode_header(tensors, metadata), io.BytesIO()
    output.write(header)
    for tensor in map(tensors.pop, names):
        output.write(np.ascontiguousarray(tensor, tensor.dtype.newbyteorder("<")).data)
    return output.getvalue()


def update_tensors(
    file: bytes | bytearray, tensors: Tensors, metadata: dict[str, str] | None
) -> bytes | bytearray:
    """Like `drain_tensors`, but overwrite and return `file` if it is a `bytearray` with the same header.

    A tensor may be the view of its own name in `file`, which then needs no copy.
    """
    if not (isinstance(file, bytearray) and file.startswith(_encode_header(tensors, metadata)[0])):
        return drain_tensors(tensors, metadata)
    for name, view in view_tensors(file).items():
        view[...] = tensors.pop(name)
    return file


def _encode_header(tensors: Tensors, metadata: dict[str, str] | None) -> tuple[bytes, list[str]]:
    """Also return the names in the order of their values.

    The library holds two copies of all values at once, so it only orders the header and names its types.
    """
    placeholders = {
        name: TensorSpec(
            dtype=get_type_name(tensor), shape=(0,), data_ptr=np.asarray(tensor).ctypes.data, data_len=0
        )
        for name, tensor in tensors.items()
    }
    header, offset = msgspec.json.decode(serialize(placeholders, metadata)[8:]), 0
    for name in (names := [name for name in header if name in tensors]):
        shape = list(tensors[name].shape)
        if header[name]["dtype"] == "F4":
            shape[-1] *= 2
        header[name] |= {"shape": shape, "data_offsets": [offset, offset := offset + tensors[name].nbytes]}
    text = msgspec.json.encode(header)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text, names


def decode_model(model: bytes | bytearray) -> Tensors:
    """Return writable copies of the tensors."""
    try:
        views = deserialize(bytes(model))  # type: ignore[no-untyped-call]
    except SafetensorError as error:
        raise InputError(f"the model is not a safetensors file: {error}") from error
    tensors = {}
    for name, view in views:
        try:
            tensors[name] = _view_tensor(view["data"], view["dtype"], view["shape"])
        except (KeyError, ValueError):
            raise InputError(
                f"tensor {name!r} has the unsupported data type {view['dtype']} or shape {view['shape']}"
            ) from None
    return tensors


def get_type_name(tensor: NDArray[Any]) -> str:
    return tensor.dtype.names[0] if tensor.dtype.names else tensor.dtype.name


def view_tensors(logged_file: bytes | bytearray) -> Tensors:
    """Return views of the tensors of a file that `drain_tensors` wrote."""
    data = memoryview(logged_file)[8 + int.from_bytes(logged_file[:8], "little") :]
    try:
        return {
            name: _view_tensor(data[slice(*header.data_offsets)], header.dtype, header.shape)
            for name, header in list_tensor_headers(logged_file).items()
        }
    except (LookupError, ValueError) as error:
        raise FormatError(f"a tensor of the model has an invalid type, shape or offset: {error}") from error


def _view_tensor(data: memoryview, type_name: str, shape: list[int]) -> NDArray[Any]:
    shape = [*shape[:-1], shape[-1] // 2] if type_name == "F4" else shape
    return np.frombuffer(data, _DATA_TYPES[type_name]).reshape(shape)
