"""The file of a dry run: a candidate model whose safetensors metadata names what it was computed from."""

from typing import Literal

import msgspec

from egressgate.errors import InputError
from egressgate.ledger.canonical import Count, Digest, Name
from egressgate.ledger.entries import ModelVersion
from egressgate.ledger.roster import TreeHead
from egressgate.lineage.model_file import encode_model, read_metadata
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.tensor_files import view_tensors

_METADATA_KEY = "egressgate-dry-run"


class MergePin(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1, 2, 3] = 3  # Format 3 adds the optimizer to the recipes.
    model_log_origin: str
    version: ModelVersion
    recipe: Recipe
    excluded_sites: tuple[Name, ...]
    heads: dict[Count, tuple[TreeHead, ...]]  # By slot, for each site that has new entries; by generation.
    model_sha256: Digest  # Of the model without this metadata, as the merge will log it.
    # Format 1 lacks these.
    deferred_sites: dict[str, str] | None = None
    requested_recipe: Recipe | None = None


def encode_preview(model: bytes, pin: MergePin) -> bytes:
    return encode_model(view_tensors(model), {_METADATA_KEY: msgspec.json.encode(pin).decode()})


def decode_pin(preview: bytes) -> MergePin:
    if (text := read_metadata(preview).get(_METADATA_KEY)) is None:
        raise InputError("the file is not the output of `egressgate model merge --dry-run`")
    try:
        return msgspec.json.decode(text, type=MergePin)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"the dry run's metadata is invalid: {error}") from error


def strip_tensors(preview: bytes) -> bytes:
    """Return a small file with the same pin."""
    return encode_model({}, read_metadata(preview) or None)


def refuse_preview(model: bytes) -> None:
    if _METADATA_KEY in read_metadata(model):
        raise InputError(
            "the file is the output of a dry run, and no version lists the releases that it derives from; "
            "log it with `egressgate model merge --pin FILE`"
        )
