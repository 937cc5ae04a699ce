"""The model log's state machine, and the checks of a version's usage records."""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from egressgate.errors import FormatError, VerificationError
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.log_state import Entry, Leaf, LogState, compute_payload_digest
from egressgate.ledger.payload_file import PayloadFile
from egressgate.lineage.candidates import VersionRole
from egressgate.lineage.manifest import (
    Manifest,
    VersionEntry,
    decode_manifest,
    verify_manifest,
    verify_model_digest,
)
from egressgate.lineage.model_metadata import verify_state_digest
from egressgate.lineage.recipe import OptimizerSettings, Recipe
from egressgate.lineage.usage import UsageRecord, verify_ranges
from egressgate.lineage.version_payload import (
    FileVersion,
    FleetUsage,
    SiteUsage,
    decode_version_payload,
    list_version_files,
)
from egressgate.tlog.encoding import HASH_SIZE_BYTES
from egressgate.tlog.merkle import MemoryTree, build_inclusion_proof, hash_leaf

MIN_USAGE_SIZE = 256
_PAGE_LEVEL = 6
USAGE_PAGE_SLOT_COUNT = 1 << _PAGE_LEVEL


def build_version_leaf(payload: bytes, time_seconds: int) -> Leaf:
    manifest = decode_version_payload(payload).manifest
    entry = VersionEntry(
        time=time_seconds, version=decode_manifest(manifest).version, manifest_sha256=compute_digest(manifest)
    )
    return entry.build_leaf(payload)


def compute_usage_size(sites: Sequence[SiteUsage]) -> int:
    return max(MIN_USAGE_SIZE, 1 << max((usage.slot for usage in sites), default=0).bit_length())


class ProvenRecord(NamedTuple):
    record: bytes
    proof: tuple[bytes, ...]


class UsageTree:
    """The Merkle tree of a version's records, padded with vacant ones so that it hides the site count.

    With `page_index`, it is only the subtree of that page's slots.
    """

    def __init__(
        self, version: int, salt_seed: bytes, sites: Sequence[SiteUsage], page_index: int | None = None
    ) -> None:
        sites_by_slot = {usage.slot: usage for usage in sites}
        self.size = compute_usage_size(sites) if page_index is None else USAGE_PAGE_SLOT_COUNT
        self._first_slot = (page_index or 0) * USAGE_PAGE_SLOT_COUNT
        self._records: list[bytes] = []
        self._tree = MemoryTree()
        for slot in range(self._first_slot, self._first_slot + self.size):
            usage = sites_by_slot.get(slot)
            record = UsageRecord(
                salt=hashlib.sha256(b"%b/%d/%d" % (salt_seed, version, slot)).hexdigest(),
                version=version,
                slot=slot,
                origin=usage.origin if usage else None,
                ranges=usage.ranges if usage else (),
            )
            self._records.append(encode_canonical(record))
            self._tree.append(hash_leaf(self._records[-1]))
        self.root = self._tree.compute_root().hex()

    def prove_record(self, slot: int) -> ProvenRecord:
        index = slot - self._first_slot
        proof = build_inclusion_proof(index, self.size, self._tree.read_subtree)
        return ProvenRecord(self._records[index], tuple(proof))

    def list_page_roots(self) -> list[bytes]:
        return [self._tree.read_subtree(_PAGE_LEVEL, index) for index in range(self.size >> _PAGE_LEVEL)]


class LoggedVersion(msgspec.Struct, frozen=True):
    index: int  # In the model log.
    entry: VersionEntry
    manifest: Manifest
    release_count: int
    optimizer: OptimizerSettings | None = None
    role: VersionRole | None = None  # The operator's listing has each version's state instead.

    @property
    def recipe(self) -> Recipe | None:
        """None unless the version merged releases."""
        recipe = self.manifest.recipe
        return None if recipe is None or self.manifest.is_published else recipe.add_optimizer(self.optimizer)


class ModelLedger(LogState, kw_only=True):
    """The versions after some prefix of the model log. It reads no file: the leader runs `verify_usage`."""

    entry_types = LogState.entry_types | VersionEntry

    versions: tuple[LoggedVersion, ...] = ()  # From version 1.
    # Unused. None makes a replica that is rolled back to 0.4.0 replay its log, because it needs the cursors.
    sites: tuple[SiteUsage, ...] | None = ()

    def find_label(self, label: str) -> LoggedVersion | None:
        return next((version for version in self.versions if version.manifest.label == label), None)

    @classmethod
    def list_files(cls, leaf: Leaf) -> list[PayloadFile]:
        return list_version_files(leaf.payload)

    def _apply_entry(self, entry: Entry, payload: bytes) -> None:
        if not isinstance(entry, VersionEntry):
            raise FormatError(f"entry {self.size} is not a model version")
        # This is the next version, with a new label and the model that its manifest names.
        version = decode_version_payload(payload)
        model_digests = tuple(logged.manifest.model_sha256 for logged in self.versions)
        manifest = verify_manifest(entry, version.manifest, model_digests)
        if (earlier := self.find_label(manifest.label)) is not None:
            raise VerificationError(
                "label", f"version {earlier.entry.version} has the label {manifest.label!r}"
            )
        if isinstance(version, FileVersion):
            verify_model_digest(manifest, version.model_file.sha256)
        else:
            verify_model_digest(manifest, compute_digest(version.model))
            if version.format > 1:
                verify_state_digest(version.model, compute_payload_digest(version.optimizer_state or b""))
        optimizer, role = version.optimizer or None, version.role or None
        self.versions += (LoggedVersion(self.size, entry, manifest, version.release_count, optimizer, role),)
        self.sites = None


def verify_usage(manifest: Manifest, usage: FleetUsage, previous_sites: Sequence[SiteUsage]) -> UsageTree:
    # 1. Every site keeps its slot and continues from its cursor.
    verify_sites(manifest, usage.sites, previous_sites)
    # 2. The manifest commits to exactly these records.
    tree = UsageTree(manifest.version, usage.salt_seed, usage.sites)
    if (manifest.usage_size, manifest.usage_root) != (tree.size, tree.root):
        raise VerificationError("usage-root", f"version {manifest.version} has the wrong usage root")
    return tree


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
            (frontier.size, list(map(len, frontier.hashes)), frontier.compute_root().hex())
            for frontier in usage.frontiers
        ]
        # A root does not determine the boundary between two hashes, so their lengths are checked too.
        expected_heads = [
            (item.end, [HASH_SIZE_BYTES] * item.end.bit_count(), item.root) for item in usage.ranges
        ]
        if frontier_heads != expected_heads:
            raise VerificationError("usage-root", f"the frontiers of {usage.site} do not match its ranges")
    if cursors:
        raise VerificationError("slot", f"version {manifest.version} has no record for slot {min(cursors)}")
