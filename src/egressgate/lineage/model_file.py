"""Models as safetensors files. A merge updates the tensor that is named by a query's definition digest."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from egressgate.errors import InputError, NotFoundError
from egressgate.limits import MAX_MODEL_BYTES
from egressgate.lineage.matrices import list_column_ranges
from egressgate.lineage.model_metadata import (
    DIGEST_PATTERN,
    ModelMetadata,
    QueryLayout,
    WeightType,
    list_layouts,
    read_header_metadata,
    read_model_metadata,
)
from egressgate.lineage.precision import (
    WEIGHT_SIZES_BYTES,
    choose_weight_type,
    drain_files,
    exceeds_type,
    read_weight_type,
    restore_weights,
)
from egressgate.lineage.spool import Floats
from egressgate.lineage.tensor_files import BFLOAT16, Tensors, get_type_name, view_tensors
from egressgate.lineage.tensor_files import decode_model as decode_model
from egressgate.lineage.tensor_files import encode_model as encode_model
from egressgate.lineage.version_payload import MAX_STATE_PART_COUNT, STATE_PART_SIZE_BYTES, ModelFiles
from egressgate.privacy.plan import Plan

EMPTY_MODEL_FILES = ModelFiles(encode_model({}))


def read_metadata(model: bytes) -> dict[str, str]:
    decode_model(model)  # Validates the header.
    return read_header_metadata(model)


def convert_weights(name: str, tensor: NDArray[Any], value_count: int) -> Floats:
    """Return the tensor that the vector sum `name` updates, exactly, as float64."""
    if tensor.dtype == BFLOAT16:  # The upper half of a float32.
        tensor = (tensor["bfloat16"].astype(np.uint32) << 16).view(np.float32)
    if tensor.dtype.kind not in "biuf":
        raise InputError(
            f"the tensor of {name} has the data type {get_type_name(tensor)}; save it as float32"
        )
    if tensor.size != value_count or not np.isfinite(tensor).all():
        raise InputError(f"the tensor of {name} must have {value_count} finite values")
    return tensor.astype(np.float64, copy=False)


def check_file_sizes(files: ModelFiles) -> ModelFiles:
    if len(files.model) > MAX_MODEL_BYTES:
        raise InputError(f"the model has {len(files.model)} bytes; the limit is {MAX_MODEL_BYTES}")
    if len(files.optimizer_state) > (max_state_bytes := MAX_STATE_PART_COUNT * STATE_PART_SIZE_BYTES):
        raise InputError(
            f"the float64 weights and the optimizer's state have {len(files.optimizer_state)} bytes; the "
            f"limit is {max_state_bytes}. Remove a tensor with `model publish --drop-tensor`"
        )
    return files


def extract_query(model: bytes, query_name: str, layout: QueryLayout) -> bytes:
    """Return one query's weights as bfloat16 or else float32, named as in the plan or by `query_name`."""
    if (weights := view_tensors(model).get(layout.definition_sha256)) is None:
        raise NotFoundError(
            f"this model version has no weights for query {query_name!r}, whose definition is "
            f"{layout.definition_sha256}; the vendor adds them with `model init`, `model publish` or a merge"
        )
    if weights.dtype != BFLOAT16:
        if exceeds_type(weights, "float32"):
            raise InputError(f"the weights of query {query_name!r} exceed float32; pull the whole model")
        weights = weights.astype(np.float32, copy=False)
    return encode_model(_split_weights(weights, layout) or {query_name: weights}, {"format": "pt"})


def _split_weights(weights: NDArray[Any], layout: QueryLayout) -> Tensors:
    """Return a view of `weights` for each tensor of `layout`."""
    values, end, views = weights.reshape(-1), 0, {}
    for name, shape in layout.tensors.items():
        start, end = end, end + math.prod(shape)
        views[name] = values[start:end].reshape(shape)
    return views


class _Model(NamedTuple):
    tensors: Tensors  # The weights are float64.
    metadata: ModelMetadata


def build_initial_files(plan: Plan, model: bytes | None, weight_type: WeightType | None = None) -> ModelFiles:
    """Return `model` with a tensor of `weight_type` for each vector sum of `plan`.

    Its initial value is the query's `tensors`, or a tensor with the query's name or definition digest. The
    default is zeros. Other tensors are kept, and no merge changes them.
    """
    if weight_type is not None and weight_type not in WEIGHT_SIZES_BYTES:
        raise InputError(f"dtype must be one of {', '.join(WEIGHT_SIZES_BYTES)}, not {weight_type!r}")
    given = {} if model is None else _decode_weights(model)
    initial = _complete_model(plan, given, _Model({}, ModelMetadata()), weight_type or "float64")
    digests = {layout.definition_sha256 for layout in list_layouts(plan).values()}
    weight_type = weight_type or choose_weight_type(sum(initial.tensors[digest].size for digest in digests))
    return check_file_sizes(drain_files(initial.tensors, {}, initial.metadata, weight_type))


def _decode_weights(model: bytes) -> Tensors:
    if not (tensors := decode_model(model)):
        raise InputError("the model has no tensor; after sharded training, gather the weights before saving")
    return tensors


def build_published_files(
    plan: Plan | None,
    model: bytes,
    parent: ModelFiles,
    site_plans: Iterable[Plan] = (),
    whole_parent: ModelFiles | None = None,
) -> ModelFiles:
    """Return `model` as `build_initial_files` does, with the parent's value for each tensor that it omits.

    Without `plan`, `site_plans` show the other definitions that a tensor's name could mean.
    `whole_parent` is `parent` before `drop_tensors`.
    """
    given, parent_model = _decode_weights(model), parent.model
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
    parent_tensors, state = _view_files(parent)
    weight_type = read_weight_type(parent.optimizer_state)
    published = _complete_model(
        plan, given, _Model(parent_tensors, read_model_metadata(parent_model)), weight_type
    )
    _carry_over_weights(published.tensors, whole_parent or parent)
    files = drain_files(published.tensors, state, published.metadata, weight_type, parent.optimizer_state)
    return check_file_sizes(files)


def _carry_over_weights(tensors: Tensors, parent: ModelFiles) -> None:
    """Give a new definition the float64 weights of one of `parent`, if it has their rounded values."""
    rounded, unrounded = view_tensors(parent.model), _view_files(parent)[0]
    sources = [name for name in sorted(rounded) if rounded[name].dtype != unrounded[name].dtype]
    new_digests = filter(DIGEST_PATTERN.fullmatch, tensors.keys() - rounded.keys())
    for name, source in itertools.product(new_digests, sources):
        if (weights := tensors[name]).size == rounded[source].size:
            values, source_values = weights.reshape(-1), rounded[source].reshape(-1)
            if all(
                np.array_equal(convert_weights(source, source_values[part], len(values[part])), values[part])
                for part in list_column_ranges(values[None])
            ):
                tensors[name] = unrounded[source].reshape(weights.shape)


def _view_files(files: ModelFiles) -> tuple[Tensors, Tensors]:
    """Return the model's tensors, with float64 weights, and the optimizer's state."""
    tensors = view_tensors(files.model)
    restore_weights(tensors, state := view_tensors(files.optimizer_state) if files.optimizer_state else {})
    return tensors, state


def list_changed_names(given: Tensors, parent_model: bytes) -> set[str]:
    """Return the names in `given`, except digests, whose tensor the parent lacks or has with other bytes."""
    names = {name for name in given if not DIGEST_PATTERN.fullmatch(name)}
    parent = view_tensors(parent_model) if names else {}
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
    (tensors, state), metadata = _view_files(files), read_model_metadata(files.model)
    for name in sorted(set(names)):
        if tensors.pop(name, None) is None:
            raise InputError(
                f"the parent has no tensor {name[:80]!r}; a query's tensor is named by its definition digest"
            )
    state = {key: tensor for key, tensor in state.items() if key.partition("/")[0] not in names}
    queries = {
        name: layout for name, layout in metadata.queries.items() if layout.definition_sha256 not in names
    }
    weight_type = read_weight_type(files.optimizer_state)
    return drain_files(tensors, state, replace(metadata, queries=queries), weight_type)


def _complete_model(
    plan: Plan | None, given: Tensors, parent_model: _Model, weight_type: WeightType
) -> _Model:
    parent, metadata = parent_model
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
        if (name in given or digest in given) and exceeds_type(tensors[digest], weight_type):
            raise InputError(f"the tensor of {name} has a value outside the range of {weight_type}")
    return _Model(tensors, replace(metadata, queries=metadata.queries | layouts))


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
