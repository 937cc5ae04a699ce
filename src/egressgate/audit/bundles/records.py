"""The evidence bundle: one JSON record on each line. `docs/audit-formats.md` specifies it."""

from typing import Self

import msgspec

from egressgate.audit.checks.observations import Observations
from egressgate.audit.findings import Assessment, Coverage, Finding
from egressgate.audit.fork_evidence import ForkEvidence
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.statement import Statement

BUNDLE_TYPE = "egressgate/bundle"
BUNDLE_FORMAT = 2  # Format 1 has no `VerdictRecord`.
FILES_BUNDLE_FORMAT = 3  # It adds `ChunkRecord` and `ErasureRecord`, and is used only for them.
OBSERVATIONS_BUNDLE_FORMAT = 4  # It adds `ObservationsRecord`, and is used only for that.
MAX_LINE_BYTES = 16 * 2**20


class _Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="type", gc=False):
    pass


class HeaderRecord(_Record, frozen=True, tag=BUNDLE_TYPE):
    format: int = BUNDLE_FORMAT


class LeafRecord(_Record, frozen=True, tag="leaf"):
    entry: msgspec.Raw  # The entry's canonical JSON, verbatim.
    payload: bytes


class CheckpointRecord(_Record, frozen=True, tag="checkpoint"):
    """Ends the leaves of one generation."""

    generation: Count
    note: str


class ReceiptRecord(_Record, frozen=True, tag="receipt"):
    """Belongs to the generation of the checkpoint before it."""

    note: str


class ModelEntryRecord(_Record, frozen=True, tag="model-entry"):
    """A `LineageItem`, with its JSON documents as text."""

    entry: str
    manifest: str | None
    usage_record: str | None
    proof: tuple[Digest, ...]


class ModelCheckpointRecord(_Record, frozen=True, tag="model-checkpoint"):
    note: str


class ChunkRecord(_Record, frozen=True, tag="payload-chunk"):
    """The next chunk of the file of the release at `generation` and `index`."""

    generation: Count
    index: Count
    data: bytes


class ErasureRecord(_Record, frozen=True, tag="erasure"):
    note: str  # The newest `ErasureStatement` of one shard.


class ObservationsRecord(_Record, frozen=True, tag="observations"):
    """The exporter's own claim, because neither a send journal nor a shard's head has a signature to keep."""

    observations: Observations


class VerdictRecord(_Record, frozen=True, tag="verdict"):
    """What the exporting audit found. A verifier adds these findings to its own, so they cannot hide one."""

    violations: list[Finding]
    upgrades: list[Finding]
    lags: list[Finding]
    warnings: list[Finding]
    coverage: Coverage
    acknowledged: list[Finding] = []

    @classmethod
    def from_assessment(cls, assessment: Assessment, coverage: Coverage) -> Self:
        # A finding with a file of evidence is exported as that evidence, which verifies by itself.
        violations = [finding for finding in assessment.violations if finding.evidence_file is None]
        return cls(
            violations,
            assessment.upgrades,
            assessment.lags,
            assessment.warnings,
            coverage,
            assessment.acknowledged,
        )

    def convert_to_assessment(self) -> Assessment:
        return Assessment(
            violations=self.violations,
            upgrades=self.upgrades,
            lags=self.lags,
            warnings=self.warnings,
            acknowledged=self.acknowledged,
        )


class SealRecord(_Record, frozen=True, tag="seal"):
    """The last line."""

    note: str  # A `Seal`, signed by an auditor key of the site's newest roster.


Record = (
    LeafRecord
    | CheckpointRecord
    | ReceiptRecord
    | ModelEntryRecord
    | ModelCheckpointRecord
    | ErasureRecord
    | ObservationsRecord
    | ChunkRecord
    | ForkEvidence
    | VerdictRecord
)


class Seal(Statement, frozen=True, kw_only=True):
    """The exporter's statement of what the bundle holds.

    Checkpoints prove that no entry before them is missing. Nothing else proves that about receipts, or about
    a whole section, or prevents the end of a log from being replaced by an older checkpoint.
    """

    kind = "bundle-seal"

    origin: str
    entry_count: Count  # Of all generations.
    receipt_count: Count
    model_entry_count: Count
    fork_count: Count
    sha256: Digest  # Of every byte before the seal's line.


def encode_record(record: msgspec.Struct) -> bytes:
    return msgspec.json.encode(record) + b"\n"
