"""Models as safetensors files. A merge updates the tensor that is named by a query's definition digest."""

import io
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from safetensors import SafetensorError, TensorSpec, deserialize, serialize

from egressgate.errors import InputError, NotFoundError
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.limits import MAX_MODEL_BYTES
from egressgate.lineage.estimator import Floats
from egressgate.lineage.model_metadata import (
    DIGEST_PATTERN,
    QueryLayout,
    list_layouts,
    read_header_metadata,
    read_model_metadata,
)
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.plan import Plan

Tensors = dict[str, NDArray[Any]]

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
    """The bytes are reproducible only if `metadata` has at most one key: the library uses a hash map."""
    return drain_tensors(dict(tensors), metadata)


def drain_tensors(tensors: Tensors, metadata: dict[str, str] | None = None) -> bytes:
    """Like `encode_model`, but remove each tensor from `tensors` once it is copied.

    The library holds two copies of all values at once, so it only orders the header and names its types.
    """
    placeholders = {
        name: TensorSpec(
            dtype=_get_type_name(tensor), shape=(0,), data_ptr=np.asarray(tensor).ctypes.data, data_len=0
        )
        for name, tensor in tensors.items()
    }
    header, offset = msgspec.json.decode(serialize(placeholders, metadata)[8:]), 0
    for name in (names := [name for name in header if name in tensors]):
        shape = list(tensors[name].shape)
        if header[name]["dtype"] == "F4":
            shape[-1] *= 2
        header[name] |= {"shape": shape, "data_offsets": [offset, offset := offset + tensors[name].nbytes]}
    text, output = msgspec.json.encode(header), io.BytesIO()
    text += b" " * (-len(text) % 8)
    output.write(len(text).to_bytes(8, "little") + text)
    for tensor in map(tensors.pop, names):
        output.write(np.ascontiguousarray(tensor, tensor.dtype.newbyteorder("<")).data)
    return output.getvalue()


EMPTY_MODEL_FILES = ModelFiles(encode_model({}))


def decode_model(model: bytes) -> Tensors:
    """Return writable copies of the tensors."""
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
    decode_model(model)  # Validates the header.
    return read_header_metadata(model)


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
    return tensor.astype(np.float64, copy=False)


def _get_type_name(tensor: NDArray[Any]) -> str:
    return tensor.dtype.names[0] if tensor.dtype.names else tensor.dtype.name


def check_model_size(model: bytes) -> None:
    if len(model) > MAX_MODEL_BYTES:
        raise InputError(f"the model has {len(model)} bytes; the limit is {MAX_MODEL_BYTES}")


def extract_query(model: bytes, query_name: str, layout: QueryLayout) -> bytes:
    """Return one query's weights as float32, under the plan's tensor names or else under `query_name`."""
    if (weights := decode_model(model).get(layout.definition_sha256)) is None:
        raise NotFoundError(
            f"this model version has no weights for query {query_name!r}, whose definition is "
            f"{layout.definition_sha256}; the vendor adds them with `model init`, `model publish` or a merge"
        )
    if max(weights.max(), -weights.min()) > np.finfo(np.float32).max:
        raise InputError(f"the weights of query {query_name!r} exceed float32; pull the whole model")
    weights = weights.astype(np.float32)
    return encode_model(_split_weights(weights, layout) or {query_name: weights}, {"format": "pt"})


def _split_weights(weights: NDArray[Any], layout: QueryLayout) -> Tensors:
    """Return a view of `weights` for each tensor of `layout`."""
    values, end, views = weights.reshape(-1), 0, {}
    for name, shape in layout.tensors.items():
        start, end = end, end + math.prod(shape)
        views[name] = values[start:end].reshape(shape)
    return views


def build_initial_model(plan: Plan, model: bytes | None) -> bytes:
    """Return `model` with a float64 tensor for each vector sum of `plan`.

    Its initial value is the query's `tensors`, or a tensor with the query's name or definition digest. The
    default is zeros. Other tensors are kept, and no merge changes them.
    """
    return _complete_model(plan, {} if model is None else _decode_weights(model), EMPTY_MODEL_FILES.model)


def _decode_weights(model: bytes) -> Tensors:
    if not (tensors := decode_model(model)):
        raise InputError("the model has no tensor; after sharded training, gather the weights before saving")
    return tensors


def build_published_model(
    plan: Plan | None, model: bytes, parent_model: bytes, site_plans: Iterable[Plan] = ()
) -> bytes:
    """Return `model` as `build_initial_model` does, with the parent's value for each tensor that it omits.

    Without `plan`, `site_plans` show the other definitions that a tensor's name could mean.
    """
    given = _decode_weights(model)
    layouts = list_layouts(plan) if plan else read_model_metadata(parent_model).queries
    site_queries = [query for each in site_plans for query in list_layouts(each).items()]
    site_layouts = [layout for _, layout in site_queries]
    names = {name for layout in layouts.values() for name in layout.tensors}
    definitions: dict[str, str] = {}  # By tensor name.
    for layout in (*layouts.values(), *site_layouts):
        digest = layout.definition_sha256
        for name in layout.tensors.keys() & given.keys() & names if digest not in given else ():
            if definitions.setdefault(name, digest) != digest:
                raise InputError(
                    f"tensor {name!r} belongs to the definitions {definitions[name][:16]} and {digest[:16]}; "
                    "select one with --plan and a plan that has no other query with that tensor"
                )
    changed_names = list_changed_names(given, parent_model) - names if site_queries else set()
    for query_name, layout in site_queries if plan is None else ():
        if new_names := changed_names.intersection(layout.tensors or {query_name}):
            raise InputError(
                f"tensor {min(new_names)[:80]!r} has the weights of the sites' query {query_name!r}, whose "
                "names the parent does not record; pass --plan"
            )
    return _complete_model(plan, given, parent_model)


def list_changed_names(given: Tensors, parent_model: bytes) -> set[str]:
    """Return the names in `given`, except digests, whose tensor the parent lacks or has with other bytes."""
    names = {name for name in given if not DIGEST_PATTERN.fullmatch(name)}
    parent = decode_model(parent_model) if names else {}
    return {name for name in names if name not in parent or given[name].tobytes() != parent[name].tobytes()}


def _require_one_source(given: Tensors, layouts: Mapping[str, QueryLayout], parent: Tensors) -> None:
    """Raise if `given` has one definition's weights under two kinds of name.

    A pulled model also has the parent's unrelated tensors, whose names a later plan can use. Those are
    removed from `given`.
    """
    sources: defaultdict[str, set[str]] = defaultdict(set)  # By digest: one name of each kind.
    for query_name, layout in layouts.items():
        digest = layout.definition_sha256
        names = {query_name, *layout.tensors} - {digest} if digest in given else set()
        for name in names & given.keys() & parent.keys():
            if np.array_equal(given[name], parent[name]):
                del given[name]
        tensor_names = sorted(layout.tensors.keys() & given.keys())[:1]
        sources[digest].update(tensor_names, ({digest, query_name} - layout.tensors.keys()) & given.keys())
        if len(sources[digest]) > 1:
            first_name, second_name, *_ = sorted(sources[digest])
            raise InputError(
                f"the tensors {first_name!r} and {second_name!r} both have weights of query {query_name!r}; "
                "remove one of them"
            )


def drop_tensors(files: ModelFiles, names: Collection[str]) -> ModelFiles:
    """Return `files` without the tensors `names`, their optimizer state and their queries' metadata."""
    if not names:
        return files
    tensors, metadata = decode_model(files.model), read_model_metadata(files.model)
    for name in sorted(set(names)):
        if tensors.pop(name, None) is None:
            raise InputError(
                f"the parent has no tensor {name[:80]!r}; a query's tensor is named by its definition digest"
            )
    state = decode_model(files.optimizer_state) if files.optimizer_state else {}
    state = {key: tensor for key, tensor in state.items() if key.partition("/")[0] not in names}
    encoded_state = drain_tensors(state) if state else b""
    metadata = replace(
        metadata,
        optimizer_state_sha256=compute_payload_digest(encoded_state),
        queries={
            name: each for name, each in metadata.queries.items() if each.definition_sha256 not in names
        },
    )
    return ModelFiles(drain_tensors(tensors, metadata.encode_header()), encoded_state)


def _complete_model(plan: Plan | None, given: Tensors, parent_model: bytes) -> bytes:
    parent, metadata = decode_model(parent_model), read_model_metadata(parent_model)
    # The name in `given` and the size of each tensor that a merge updates, by definition digest.
    updates = {name: (name, tensor.size) for name, tensor in parent.items() if DIGEST_PATTERN.fullmatch(name)}
    layouts = metadata.queries
    # Only `plan` gives a query's name a meaning in `given`.
    by_digest = {layout.definition_sha256: layout for layout in layouts.values()}
    _require_one_source(given, list_layouts(plan) if plan else by_digest, parent)
    if plan is not None:
        layouts = {name: layout for name, layout in list_layouts(plan).items() if layout.tensors}
        for name, layout in list_layouts(plan).items():
            if name in given or layout.definition_sha256 not in updates:  # Queries can share a definition.
                updates[layout.definition_sha256] = (name, plan.get_query(name).size)
    given = _join_tensors(given, layouts, parent)
    if given and not any(name in given or digest in given for digest, (name, _) in updates.items()):
        raise InputError(
            "no tensor of the model has the name of a vector_sum query of the plan, or of one of its tensors"
            if plan is not None
            else "no tensor of the model has a definition digest of the parent as its name; to use the names "
            "of queries or of their tensors, pass --plan"
        )
    tensors = parent | given
    for digest, (name, size) in updates.items():
        tensor = tensors.pop(name) if name in given else tensors.get(digest, np.zeros(size))
        tensors[digest] = convert_weights(name, tensor, size)
    encoded = encode_model(tensors, replace(metadata, queries=metadata.queries | layouts).encode_header())
    check_model_size(encoded)
    return encoded


def _join_tensors(given: Tensors, layouts: Mapping[str, QueryLayout], parent: Tensors) -> Tensors:
    """Return `given` with the tensors of each of `layouts` as one, under the definition digest."""
    joined, used_names = {}, set[str]()
    for query_name, layout in layouts.items():
        if not (names := layout.tensors.keys() & given.keys()):
            continue
        digest, size = layout.definition_sha256, sum(map(math.prod, layout.tensors.values()))
        if (missing_names := layout.tensors.keys() - names) and digest not in parent:
            raise InputError(
                f"the model lacks {len(missing_names)} of the {len(layout.tensors)} tensors of query "
                f"{query_name!r}, starting with {min(missing_names)!r}"
            )
        joined[digest] = parent[digest].copy() if missing_names else np.empty(size)
        for name, view in _split_weights(joined[digest], layout).items():
            if name not in given:
                continue
            if given[name].shape != view.shape:
                raise InputError(
                    f"tensor {name!r} has the shape {list(given[name].shape)}, and query {query_name!r} "
                    f"requires {list(view.shape)}"
                )
            view[...] = convert_weights(repr(name), given[name], view.size)
        used_names |= names
    return {name: tensor for name, tensor in given.items() if name not in used_names} | joined
