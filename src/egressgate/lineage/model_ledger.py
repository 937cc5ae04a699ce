"""The model log's state machine, and the payload of a version, which only the vendor may read."""

import bisect
import hashlib
from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple, TypeVar

import msgspec

from egressgate.errors import FormatError, VerificationError
from egressgate.ledger.canonical import Count, Digest, Name, compute_digest, encode_canonical
from egressgate.ledger.log_state import Entry, Leaf, LogState
from egressgate.lineage.manifest import (
    FormatHeader,
    Manifest,
    VersionEntry,
    decode_manifest,
    verify_manifest,
    verify_model,
)
from egressgate.lineage.model_metadata import verify_optimizer_state
from egressgate.lineage.recipe import OptimizerSettings, Recipe
from egressgate.lineage.usage import UsageRange, UsageRecord, verify_ranges
from egressgate.tlog.merkle import Frontier, MemoryTree, build_inclusion_proof, hash_leaf

MAX_SLOT_COUNT = 65_536
MIN_USAGE_SIZE = 256
MAX_MODEL_BYTES = 32 * 2**20
SALT_SEED_SIZE_BYTES = 32
VERSION_PAYLOAD_FORMAT = 2


class ModelFiles(NamedTuple):
    """The safetensors files of a version."""

    model: bytes
    optimizer_state: bytes = b""  # Empty if there is none. No site downloads it.


class RosterHead(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    epoch: Count
    sha256: Digest  # `RosterChain.head_sha256`.


class SiteUsage(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    """The source of one site's usage record, and the cursor at which the next merge starts."""

    slot: Annotated[int, msgspec.Meta(ge=0, lt=MAX_SLOT_COUNT)]
    site: Name
    origin: str
    ranges: tuple[UsageRange, ...] = ()
    frontiers: tuple[Frontier, ...] = ()  # Of the site log at the end of each range.
    release_count: Count = 0
    roster_head: RosterHead | None = None  # The site's newest known roster. Earlier keys cannot read.


class VersionPayload(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything in one version. It is one leaf, so its parts are committed together or not at all."""

    format: Literal[1, 2] = 1  # 2 if the model has `ModelMetadata`, which the next merge must continue.
    manifest: bytes
    model: Annotated[bytes, msgspec.Meta(max_length=MAX_MODEL_BYTES)]
    salt_seed: Annotated[bytes, msgspec.Meta(min_length=SALT_SEED_SIZE_BYTES)]
    sites: tuple[SiteUsage, ...]  # By increasing slot.
    excluded_sites: tuple[Name, ...] = ()
    # Format 1 lacks these. Only a merge has `optimizer`, a copy of its model's metadata for listings.
    optimizer: OptimizerSettings | msgspec.UnsetType = msgspec.UNSET
    optimizer_state: bytes | msgspec.UnsetType = msgspec.UNSET

    @property
    def files(self) -> ModelFiles:
        return ModelFiles(self.model, self.optimizer_state or b"")

    @property
    def release_count(self) -> int:
        return sum(usage.release_count for usage in self.sites)


class PublicParts(msgspec.Struct, frozen=True):
    """The fields of a `VersionPayload` that every site may read. Decoding them skips each site's usage."""

    manifest: bytes
    model: bytes
    format: int


Parts = TypeVar("Parts", VersionPayload, PublicParts)


def decode_version_payload(data: bytes) -> VersionPayload:
    return _decode_parts(data, VersionPayload)


def decode_public_parts(data: bytes) -> PublicParts:
    return _decode_parts(data, PublicParts)


def _decode_parts(data: bytes, parts_type: type[Parts]) -> Parts:
    try:
        msgspec.msgpack.decode(data, type=FormatHeader).verify_format(
            "a model version", VERSION_PAYLOAD_FORMAT
        )
        return msgspec.msgpack.decode(data, type=parts_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"invalid model version: {error}") from error


def build_version_leaf(payload: bytes, time_seconds: int) -> Leaf:
    manifest = decode_public_parts(payload).manifest
    entry = VersionEntry(
        time=time_seconds, version=decode_manifest(manifest).version, manifest_sha256=compute_digest(manifest)
    )
    return entry.build_leaf(payload)


class UsageTree:
    """The Merkle tree of a version's records, padded with vacant ones so that it hides the site count."""

    def __init__(self, version: int, salt_seed: bytes, sites: Sequence[SiteUsage]) -> None:
        sites_by_slot = {usage.slot: usage for usage in sites}
        self.size = max(MIN_USAGE_SIZE, 1 << max(sites_by_slot, default=0).bit_length())
        self.records: list[bytes] = []
        self._tree = MemoryTree()
        for slot in range(self.size):
            usage = sites_by_slot.get(slot)
            record = UsageRecord(
                salt=hashlib.sha256(b"%b/%d/%d" % (salt_seed, version, slot)).hexdigest(),
                version=version,
                slot=slot,
                origin=usage.origin if usage else None,
                ranges=usage.ranges if usage else (),
            )
            self.records.append(encode_canonical(record))
            self._tree.append(hash_leaf(self.records[-1]))
        self.root = self._tree.compute_root().hex()

    def build_proof(self, slot: int) -> tuple[bytes, ...]:
        return tuple(build_inclusion_proof(slot, self.size, self._tree.read_subtree))


class LoggedVersion(msgspec.Struct, frozen=True):
    index: int  # In the model log.
    entry: VersionEntry
    manifest: Manifest
    release_count: int
    optimizer: OptimizerSettings | None = None

    @property
    def recipe(self) -> Recipe | None:
        """None unless the version merged releases."""
        recipe = self.manifest.recipe
        return None if recipe is None or self.manifest.is_published else recipe.add_optimizer(self.optimizer)


class ModelLedger(LogState, kw_only=True):
    """The versions and each site's cursor after some prefix of the model log."""

    entry_types = LogState.entry_types | VersionEntry

    versions: tuple[LoggedVersion, ...] = ()  # From version 1.
    sites: tuple[SiteUsage, ...] = ()  # Of the newest version.

    def find_label(self, label: str) -> LoggedVersion | None:
        return next((version for version in self.versions if version.manifest.label == label), None)

    def find_site(self, slot: int) -> SiteUsage | None:
        index = bisect.bisect_left(self.sites, slot, key=lambda usage: usage.slot)
        return self.sites[index] if index < len(self.sites) and self.sites[index].slot == slot else None

    def _apply_entry(self, entry: Entry, payload: bytes) -> None:
        if not isinstance(entry, VersionEntry):
            raise FormatError(f"entry {self.size} is not a model version")
        # 1. This is the next version, with a new label and the model that its manifest names.
        version = decode_version_payload(payload)
        model_digests = tuple(logged.manifest.model_sha256 for logged in self.versions)
        manifest = verify_manifest(entry, version.manifest, model_digests)
        if (earlier := self.find_label(manifest.label)) is not None:
            raise VerificationError(
                "label", f"version {earlier.entry.version} has the label {manifest.label!r}"
            )
        verify_model(manifest, version.model)
        if version.format > 1:
            verify_optimizer_state(*version.files)

        # 2. Every site keeps its slot and continues from its cursor.
        verify_sites(manifest, version.sites, self.sites)

        # 3. The manifest commits to exactly these records.
        tree = UsageTree(manifest.version, version.salt_seed, version.sites)
        if (manifest.usage_size, manifest.usage_root) != (tree.size, tree.root):
            raise VerificationError("usage-root", f"version {manifest.version} has the wrong usage root")

        self.versions += (
            LoggedVersion(self.size, entry, manifest, version.release_count, version.optimizer or None),
        )
        self.sites = version.sites


def verify_sites(manifest: Manifest, sites: Sequence[SiteUsage], previous_sites: Sequence[SiteUsage]) -> None:
    slots = [usage.slot for usage in sites]
    if slots != sorted(set(slots)) or len({usage.origin for usage in sites}) != len(sites):
        raise VerificationError("slot", "each site needs exactly one slot, in increasing order")
    cursors = {usage.slot: usage for usage in previous_sites}
    for usage in sites:
        cursor = cursors.pop(usage.slot, None)
        if cursor is not None and cursor.origin != usage.origin:
            raise VerificationError("slot", f"slot {usage.slot} belongs to {cursor.site} permanently")
        verify_ranges(manifest, usage.ranges, cursor.ranges if cursor else ())
        frontier_heads = [
            (frontier.size, len(frontier.hashes), frontier.compute_root().hex())
            for frontier in usage.frontiers
        ]
        if frontier_heads != [(item.end, item.end.bit_count(), item.root) for item in usage.ranges]:
            raise VerificationError("usage-root", f"the frontiers of {usage.site} do not match its ranges")
    if cursors:
        raise VerificationError("slot", f"version {manifest.version} has no record for slot {min(cursors)}")
