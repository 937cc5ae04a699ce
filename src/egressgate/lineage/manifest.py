"""A model version's public description, and the model-log entry that commits to it."""

from collections.abc import Mapping
from typing import Annotated, Literal, TypeVar

import msgspec

from egressgate.errors import FormatError, UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import Count, Digest, compute_digest, decode_canonical
from egressgate.ledger.entries import ModelVersion
from egressgate.ledger.log_state import Entry
from egressgate.lineage.algorithms import PUBLISH_ALGORITHM, get_algorithm
from egressgate.lineage.recipe import ManifestRecipe

Value = TypeVar("Value")

LINEAGE_FORMAT = 1
LABEL_PATTERN = r"\A[^\x00-\x1f\x7f-\x9f]{1,128}\Z"

Label = Annotated[str, msgspec.Meta(pattern=LABEL_PATTERN)]
VersionKind = Literal["merge", "init", "revert"]


def format_version_key(version: int) -> str:
    return f"version/{version}"


class VersionEntry(Entry, frozen=True, kw_only=True, tag="version"):
    """One model version. Versions count from 1; version 0 is the empty model and has no entry."""

    version: ModelVersion
    manifest_sha256: Digest

    def list_lookup_keys(self) -> tuple[str, ...]:
        return (format_version_key(self.version),)


class Manifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What every site may know about a version. It names no site and counts no release."""

    format: Literal[1] = 1
    version: ModelVersion
    label: Label
    kind: VersionKind
    # The version whose model this one starts from: the previous one for a merge, any earlier one for a
    # revert, and 0 for an init.
    parent_version: ModelVersion
    recipe: ManifestRecipe | None  # Only a merge has one.
    model_sha256: Digest
    statistics_sha256: Digest
    usage_size: Count  # A power of two; slots that no site holds have a vacant record.
    usage_root: Digest

    @property
    def is_published(self) -> bool:
        """Whether `model publish` supplied the weights. Such a merge uses no release."""
        return self.recipe is not None and self.recipe.algorithm == PUBLISH_ALGORITHM

    @property
    def reported_kind(self) -> VersionKind | Literal["publish"]:
        return "publish" if self.is_published else self.kind


class FormatHeader(msgspec.Struct):
    format: int

    def verify_format(self, description: str, newest_format: int = LINEAGE_FORMAT) -> None:
        if self.format > newest_format:
            raise UpgradeNeededError(f"upgrade needed: {description} has format {self.format}")


def decode_versioned(data: bytes, value_type: type[Value], description: str) -> Value:
    """Decode canonical JSON whose `format` field may be newer than this release."""
    try:
        value: Value = decode_canonical(data, value_type)
    except FormatError as error:
        try:
            msgspec.json.decode(data, type=FormatHeader).verify_format(description)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise error from None
        raise
    return value


def decode_manifest(data: bytes) -> Manifest:
    return decode_versioned(data, Manifest, "a manifest")


def verify_manifest(entry: VersionEntry, data: bytes, earlier_model_digests: tuple[str, ...]) -> Manifest:
    """Return the manifest that `entry` names. Item i of `earlier_model_digests` is that of version i + 1."""
    # 1. The entry is the next version, and commits to these bytes.
    version = len(earlier_model_digests) + 1
    if entry.version != version:
        raise VerificationError("version-order", f"version {entry.version} follows version {version - 1}")
    if compute_digest(data) != entry.manifest_sha256:
        raise VerificationError("manifest-digest", f"the manifest is not that of version {version}")
    manifest = decode_manifest(data)
    if manifest.version != version or (manifest.recipe is not None) != (manifest.kind == "merge"):
        raise VerificationError("manifest", f"the manifest of version {version} contradicts itself")

    # 2. The parent fits the kind, and a revert restores its parent's model exactly.
    parent = manifest.parent_version
    if manifest.kind == "revert":
        is_valid = 1 <= parent < version and earlier_model_digests[parent - 1] == manifest.model_sha256
    else:
        is_valid = parent == (version - 1 if manifest.kind == "merge" else 0)
    if not is_valid:
        raise VerificationError("manifest-parent", f"{manifest.kind} {version} cannot have parent {parent}")
    return manifest


def verify_model(manifest: Manifest, model: bytes) -> None:
    verify_model_digest(manifest, compute_digest(model))


def verify_model_digest(manifest: Manifest, model_sha256: str) -> None:
    if model_sha256 != manifest.model_sha256:
        raise VerificationError("model-digest", f"the model is not that of version {manifest.version}")


def list_inheriting_versions(manifests: Mapping[int, Manifest], version: int) -> list[int]:
    """Return the later versions whose model derives from `version`, and so from the releases it merged."""
    descendants = {version}
    for later_version in sorted(manifests):
        if manifests[later_version].parent_version in descendants:
            descendants.add(later_version)
    return sorted(descendants - {version})


def compute_staleness(manifests: Mapping[int, Manifest], version: int, algorithm: int) -> dict[int, int]:
    """Map `version` and each of its ancestors to the number of merges between the two."""
    counts_published_versions = get_algorithm(algorithm).counts_published_versions
    staleness = {version: 0}
    while version and manifests[version].kind != "init":
        manifest = manifests[version]
        is_merge = manifest.kind == "merge" and (counts_published_versions or not manifest.is_published)
        staleness[manifest.parent_version] = staleness[version] + is_merge
        version = manifest.parent_version
    return staleness


def find_reverting_version(manifests: Mapping[int, Manifest], version: int) -> int | None:
    """Return the revert that discarded `version`, unless a later one restored it."""
    last_version = max([version, *list_inheriting_versions(manifests, version)])
    reverts = [
        manifest.version
        for manifest in manifests.values()
        if manifest.kind == "revert" and manifest.parent_version <= last_version < manifest.version
    ]
    return min(reverts, default=None)
