"""What a logged model says about itself, as one canonical value: safetensors does not order several keys."""

import json
import re
from collections.abc import Iterable
from typing import Literal

import msgspec

from egressgate.errors import FormatError, InputError, NotFoundError, VerificationError
from egressgate.ledger.canonical import Digest
from egressgate.lineage.recipe import OptimizerSettings
from egressgate.privacy.plan import Plan

METADATA_KEY = "egressgate"
DIGEST_PATTERN = re.compile("[0-9a-f]{64}")

WeightType = Literal["float64", "float32", "bfloat16"]  # Of the weights that sites pull.


class QueryLayout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Which tensor of a model a vector sum updates, and how its values divide into the plan's tensors."""

    definition_sha256: Digest
    tensors: dict[str, tuple[int, ...]]  # Shapes, by sorted name. Empty if the query has a `dimension`.


class ModelMetadata(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    # Of the merge that produced the version's optimizer state.
    optimizer: OptimizerSettings | None = None
    optimizer_state_sha256: Digest | None = None
    # By query name. Every site reads these, so they come from the vendor's plans and never from a site's.
    queries: dict[str, QueryLayout] = {}

    def encode_header(self) -> dict[str, str] | None:
        if self == ModelMetadata():
            return None
        return {METADATA_KEY: json.dumps(msgspec.to_builtins(self), sort_keys=True, separators=(",", ":"))}


def list_layouts(plan: Plan) -> dict[str, QueryLayout]:
    return {
        query.name: QueryLayout(plan.definition_digests[query.name], query.tensors or {})
        for query in plan.queries
        if query.kind == "vector_sum"
    }


class _SafetensorsHeader(msgspec.Struct):
    metadata: dict[str, str] | None = msgspec.field(default=None, name="__metadata__")


class TensorHeader(msgspec.Struct):
    dtype: str
    shape: list[int]
    data_offsets: tuple[int, int]


def list_tensor_headers(logged_file: bytes | bytearray) -> dict[str, TensorHeader]:
    try:
        items = msgspec.json.decode(_read_header(logged_file), type=dict[str, msgspec.Raw])
        items.pop("__metadata__", None)
        return {name: msgspec.json.decode(item, type=TensorHeader) for name, item in items.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"the model's header is invalid: {error}") from error


def compute_file_size_bytes(prefix: bytes) -> int:
    """Return the size of the logged file whose header `prefix` has."""
    ends = (header.data_offsets[1] for header in list_tensor_headers(prefix).values())
    return 8 + len(_read_header(prefix)) + max(ends, default=0)


def has_bfloat16_weights(logged_model: bytes) -> bool:
    headers = list_tensor_headers(logged_model)
    return any(DIGEST_PATTERN.fullmatch(name) and header.dtype == "BF16" for name, header in headers.items())


def read_header_metadata(model: bytes | bytearray) -> dict[str, str]:
    """Return the metadata of a safetensors file. The library reads it only from a path."""
    return msgspec.json.decode(_read_header(model), type=_SafetensorsHeader).metadata or {}


def list_definition_digests(logged_model: bytes) -> set[str]:
    return set(filter(DIGEST_PATTERN.fullmatch, list_tensor_headers(logged_model)))


def _read_header(model: bytes | bytearray) -> bytes | bytearray:
    return model[8 : 8 + int.from_bytes(model[:8], "little")]


def find_layout(logged_model: bytes, query_name: str, plan: Plan | None) -> QueryLayout:
    """Look `query_name` up in `plan`, or without one in the model's metadata."""
    layouts = list_layouts(plan) if plan else read_model_metadata(logged_model).queries
    if query_name in layouts:
        return layouts[query_name]
    if plan is not None:
        raise NotFoundError(f"the plan has no vector_sum query named {query_name[:80]!r}")
    raise NotFoundError(
        f"this version has no weights that its metadata or an approved plan calls {query_name[:80]!r}; "
        "check the name, or pass --plan"
    )


def resolve_layout(logged_model: bytes, query_name: str, approved_plans: Iterable[Plan]) -> QueryLayout:
    """Look `query_name` up in the metadata and in `approved_plans`. Raise InputError if it is ambiguous.

    A merge records no name, so any unnamed definition may have superseded that of the metadata, unless a
    plan shows that it has other tensors.
    """
    digests, recorded = list_definition_digests(logged_model), read_model_metadata(logged_model).queries
    approved = [item for plan in approved_plans for item in list_layouts(plan).items()]
    named = {layout.definition_sha256: layout for name, layout in approved if name == query_name}
    candidates = {digest: layout for digest, layout in named.items() if digest in digests}
    if not candidates or query_name in recorded:
        layout = find_layout(logged_model, query_name, None)
        candidates.setdefault(digest := layout.definition_sha256, layout)
        current_digests = named.keys() or {each.definition_sha256 for _, each in approved}
        unrelated = [each for _, each in approved if each.tensors.keys().isdisjoint(layout.tensors)]
        successors = digests - {each.definition_sha256 for each in (*recorded.values(), *unrelated)}
        if len(candidates) == 1 and digest not in current_digests and successors:
            raise InputError(
                f"no approved plan has the definition that the model's metadata calls {query_name!r}, and "
                "another of the model's definitions may have superseded it; select one with --plan"
            )
    if len(candidates) > 1:
        raise InputError(
            f"the model has {len(candidates)} definitions that some plan calls {query_name!r}; "
            "select one with --plan"
        )
    return next(iter(candidates.values()))


def read_model_metadata(logged_model: bytes) -> ModelMetadata:
    try:
        return msgspec.json.decode(
            read_header_metadata(logged_model).get(METADATA_KEY, "{}"), type=ModelMetadata
        )
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"the model's metadata is invalid: {error}") from error


def verify_state_digest(model: bytes, state_sha256: str | None) -> None:
    if read_model_metadata(model).optimizer_state_sha256 != state_sha256:
        raise VerificationError("model-digest", "the optimizer state is not the one that the model names")
