"""Models as safetensors files. A merge updates the tensor that is named by a query's definition digest."""

import json
import re
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, TensorSpec, deserialize, serialize

from egressgate.errors import InputError
from egressgate.lineage.estimator import Floats
from egressgate.lineage.model_ledger import MAX_MODEL_BYTES
from egressgate.privacy.plan import Plan

Tensors = dict[str, NDArray[Any]]

_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")

# A data type that NumPy lacks is a record of its raw bits, whose field has the type's name in `TensorSpec`.
_BFLOAT16 = np.dtype([("bfloat16", "<u2")])
_DATA_TYPES: dict[str, np.dtype[Any]] = {
    "BOOL": np.dtype("?"),
    "C64": np.dtype("<c8"),
    **{f"F{8 * size}": np.dtype(f"<f{size}") for size in (2, 4, 8)},
    **{f"{kind}{8 * size}": np.dtype(f"<{kind.lower()}{size}") for kind in "IU" for size in (1, 2, 4, 8)},
    "BF16": _BFLOAT16,
    "F8_E4M3": np.dtype([("float8_e4m3fn", "u1")]),
    "F8_E4M3FNUZ": np.dtype([("float8_e4m3fnuz", "u1")]),
    "F8_E5M2": np.dtype([("float8_e5m2", "u1")]),
    "F8_E5M2FNUZ": np.dtype([("float8_e5m2fnuz", "u1")]),
    "F8_E8M0": np.dtype([("float8_e8m0fnu", "u1")]),
    "F4": np.dtype([("float4_e2m1fn_x2", "u1")]),  # Two values of the last axis in each byte.
}


def encode_model(tensors: Mapping[str, NDArray[Any]], metadata: dict[str, str] | None = None) -> bytes:
    """A logged model has no `metadata`: the library keeps it in a hash map, whose order is unspecified."""
    # `arrays` keeps each buffer alive while `serialize` reads it.
    arrays = {
        name: np.asarray(tensor, tensor.dtype.newbyteorder("<"), order="C")
        for name, tensor in tensors.items()
    }
    specifications = {
        name: TensorSpec(
            dtype=_get_type_name(array), shape=array.shape, data_ptr=array.ctypes.data, data_len=array.nbytes
        )
        for name, array in arrays.items()
    }
    return bytes(serialize(specifications, metadata))


def decode_model(model: bytes) -> Tensors:
    try:
        views = deserialize(model)  # type: ignore[no-untyped-call]
    except SafetensorError as error:
        raise InputError(f"the model is not a safetensors file: {error}") from error
    tensors = {}
    for name, view in views:
        try:
            shape = [*view["shape"][:-1], view["shape"][-1] // 2] if view["dtype"] == "F4" else view["shape"]
            tensors[name] = np.frombuffer(view["data"], _DATA_TYPES[view["dtype"]]).reshape(shape)
        except (KeyError, ValueError):
            raise InputError(
                f"tensor {name!r} has the unsupported data type {view['dtype']} or shape {view['shape']}"
            ) from None
    return tensors


def read_metadata(model: bytes) -> dict[str, str]:
    """Return the metadata of a safetensors file. The library reads it only from a path."""
    decode_model(model)  # Validates the header.
    header = json.loads(model[8 : 8 + int.from_bytes(model[:8], "little")])
    return header.get("__metadata__") or {}


def convert_weights(name: str, tensor: NDArray[Any], value_count: int) -> Floats:
    """Return the tensor that the vector sum `name` updates, exactly, as float64."""
    if tensor.dtype == _BFLOAT16:  # The upper half of a float32.
        tensor = (tensor["bfloat16"].astype(np.uint32) << 16).view(np.float32)
    if tensor.dtype.kind not in "biuf":
        raise InputError(
            f"the tensor of {name} has the data type {_get_type_name(tensor)}; save it as float32"
        )
    if tensor.size != value_count or not np.isfinite(tensor).all():
        raise InputError(f"the tensor of {name} must have {value_count} finite values")
    return tensor.astype(np.float64)


def _get_type_name(tensor: NDArray[Any]) -> str:
    return tensor.dtype.names[0] if tensor.dtype.names else tensor.dtype.name


def build_initial_model(plan: Plan, model: bytes | None) -> bytes:
    """Return `model` with a float64 tensor for each vector sum of `plan`.

    A tensor that has the query's name or definition digest is its initial value; the default is zeros.
    Other tensors are kept, and no merge changes them.
    """
    return _complete_model(plan, decode_model(model) if model is not None else {}, {})


def build_published_model(plan: Plan | None, model: bytes, parent_model: bytes) -> bytes:
    """Return `model` as `build_initial_model` does, with the parent's value for each tensor that it omits."""
    if not (tensors := decode_model(model)):
        raise InputError("the model has no tensor")
    return _complete_model(plan, tensors, decode_model(parent_model))


def _complete_model(plan: Plan | None, given: Tensors, parent: Tensors) -> bytes:
    tensors = parent | given
    # The name in `given` and the size of each tensor that a merge updates, by definition digest.
    updates = {
        name: (name, tensor.size) for name, tensor in parent.items() if _DIGEST_PATTERN.fullmatch(name)
    }
    if plan is not None:
        for query in plan.queries:
            if query.kind == "vector_sum":
                updates[plan.definition_digests[query.name]] = (query.name, query.size)
    if given and not any(name in given or digest in given for digest, (name, _) in updates.items()):
        raise InputError(
            "no tensor of the model has the name of a vector_sum query of the plan"
            if plan is not None
            else "no tensor of the model has a definition digest of the parent as its name; to use the names "
            "of queries, pass --plan"
        )
    for digest, (name, size) in updates.items():
        tensor = tensors.pop(name) if name in given else tensors.get(digest, np.zeros(size))
        tensors[digest] = convert_weights(name, tensor, size)
    encoded = encode_model(tensors)
    if len(encoded) > MAX_MODEL_BYTES:
        raise InputError(f"the model has {len(encoded)} bytes; the limit is {MAX_MODEL_BYTES}")
    return encoded
