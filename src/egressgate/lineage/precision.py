"""Mixed precision: sites pull rounded weights, and the float64 ones stay in the vendor's state file.

A float64 model has no such copy. The state of any other has a tensor DEFINITION_DIGEST/weights for each
definition, and names the model's type in its metadata, where no auditor of release 0.6.0 meets it.
"""

from typing import Any, cast

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from egressgate.lineage.matrices import list_column_ranges
from egressgate.lineage.model_metadata import (
    DIGEST_PATTERN,
    ModelMetadata,
    WeightType,
    list_tensor_headers,
    read_header_metadata,
    read_model_metadata,
)
from egressgate.lineage.tensor_files import BFLOAT16, Tensors, drain_tensors, update_tensors
from egressgate.lineage.version_payload import ModelFiles, compute_state_digest

MAX_DEFAULT_FLOAT64_VALUE_COUNT = 2**24
WEIGHT_SIZES_BYTES: dict[WeightType, int] = {"float64": 8, "float32": 4, "bfloat16": 2}
MAX_WEIGHTS: dict[WeightType, float] = {
    "float64": float(np.finfo(np.float64).max),
    "float32": float(np.finfo(np.float32).max),
    "bfloat16": float.fromhex("0x1.fep127"),
}
WEIGHTS_SUFFIX = "/weights"
_TYPE_KEY = "weight_type"


def choose_weight_type(value_count: int) -> WeightType:
    return "float64" if value_count <= MAX_DEFAULT_FLOAT64_VALUE_COUNT else "float32"


def exceeds_type(weights: NDArray[Any], weight_type: WeightType) -> bool:
    return bool(max(weights.max(initial=0), -weights.min(initial=0)) > MAX_WEIGHTS[weight_type])


def read_weight_type(state: bytes | bytearray) -> WeightType:
    return cast(WeightType, read_header_metadata(state).get(_TYPE_KEY, "float64") if state else "float64")


def is_empty_model(model: bytes) -> bool:
    """Return whether `model` has neither a tensor nor a state, which could name its type."""
    return not list_tensor_headers(model) and read_model_metadata(model).optimizer_state_sha256 is None


def find_widest_weight_type(model: bytes) -> WeightType:
    """Bound the type of `model` without its state."""
    names = {
        header.dtype for name, header in list_tensor_headers(model).items() if DIGEST_PATTERN.fullmatch(name)
    }
    return "bfloat16" if names == {"BF16"} else "float32" if names == {"F32"} else "float64"


def restore_weights(tensors: Tensors, state: Tensors) -> None:
    """Move the float64 weights from `state` to `tensors`, where they replace the rounded ones."""
    for key in [key for key in state if key.endswith(WEIGHTS_SUFFIX)]:
        tensors[key.removesuffix(WEIGHTS_SUFFIX)] = state.pop(key)


def drain_files(
    tensors: Tensors,
    state: Tensors,
    metadata: ModelMetadata,
    weight_type: WeightType,
    parent_state: bytes | bytearray = b"",
) -> ModelFiles:
    """Encode the model `tensors`, whose weights are float64, and the optimizer's `state`. Empty both.

    No weight may exceed `weight_type`. The result may be an overwritten `parent_state`.
    """
    state_metadata = None if weight_type == "float64" else {_TYPE_KEY: str(weight_type)}
    for name in list(tensors) if state_metadata else ():
        if DIGEST_PATTERN.fullmatch(name) and tensors[name].dtype == np.float64:
            state[name + WEIGHTS_SUFFIX] = tensors[name]
            tensors[name] = _round_weights(tensors[name], weight_type)
    encoded_state = update_tensors(parent_state, state, state_metadata) if state or state_metadata else b""
    metadata = replace(metadata, optimizer_state_sha256=compute_state_digest(encoded_state))
    return ModelFiles(drain_tensors(tensors, metadata.encode_header()), encoded_state)


def _round_weights(weights: NDArray[Any], weight_type: WeightType) -> NDArray[Any]:
    """Round to nearest even, through float32 as PyTorch does."""
    values = weights.reshape(-1)
    rounded = np.empty(len(values), np.float32 if weight_type == "float32" else np.uint16)
    for columns in list_column_ranges(values[None]):
        part = values[columns].astype(np.float32)
        bits = part.view(np.uint32)
        rounded[columns] = part if weight_type == "float32" else (bits + 0x7FFF + (bits >> 16 & 1)) >> 16
    return (rounded if weight_type == "float32" else rounded.view(BFLOAT16)).reshape(weights.shape)
