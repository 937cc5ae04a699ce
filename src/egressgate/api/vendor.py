"""The endpoints inside the vendor. They need a client certificate with the role operator.

Except for the reads of one version and `READ_INVENTORY`, a reply reflects every earlier
acknowledgement. Any replica of a shard answers, and the leader of the model log.
"""

import datetime
from typing import Annotated, Literal

import msgspec

from egressgate.api.log import (
    MAX_BATCH_BYTES,
    Acknowledgement,
    Empty,
    Message,
    RosterView,
)
from egressgate.api.payloads import ChunkData, ChunkIndex, Chunks, MissingChunks
from egressgate.api.targeted_proposals import TargetedProposals
from egressgate.api.usage_evidence import UsageEvidence
from egressgate.errors import InputError
from egressgate.ledger.budget_forecast import Budget
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.chain import MAX_CHAIN_BYTES, RosterNotes
from egressgate.ledger.entries import ModelVersion
from egressgate.ledger.erasure import ErasedWindows
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_DELIVERY_REQUEST_BYTES, MAX_VERSION_RANGE_CHUNK_COUNT
from egressgate.lineage.candidates import VersionState
from egressgate.lineage.recipe import OptimizerSettings
from egressgate.lineage.site_lineage import LineageItem
from egressgate.privacy.plan import MAX_PLAN_SIZE_BYTES
from egressgate.transport.rpc import Endpoint

OPERATOR_ROLES = ("operator",)
MAX_BATCH_SITE_COUNT = 32
# In `READ_WINDOW_STATUS`: the operator asks for `next_plan_sha256`.
NEXT_PLANS_HEADER = "egressgate-next-plans"
# In `READ_WINDOW_STATUS`: the operator asks for `outlook`, which an operator of 0.6.0 would reject.
OUTLOOKS_HEADER = "egressgate-outlooks"
# Without these, a shard of 0.6.0 omits fields from `READ_WINDOW_STATUS` and `READ_SITE_LOGS`.
LOG_FORMATS_HEADER = "egressgate-log-formats"
FILE_COPIES_HEADER = "egressgate-file-copies"

Origins = Annotated[list[str], msgspec.Meta(max_length=MAX_BATCH_SITE_COUNT)]  # Each is `Enrolment.origin`.
WindowState = Literal[
    "delivered",
    "erased",
    "partial",
    "missing",
    "paused",
    "out-of-budget",
    "closed",
    "not-joined",
    "withdrawn",
    "removed",
]
MAX_SITE_CHUNK_COUNT = 32  # In one reply of `READ_SITE_CHUNKS`.


class SitesRequest(Message, frozen=True, kw_only=True):
    origins: Origins


class MirroredLog(Message, frozen=True, kw_only=True, omit_defaults=True):
    origin: str  # `Enrolment.origin`.
    roster_notes: RosterNotes  # The chain up to the roster in force at `checkpoint`.
    checkpoint: bytes
    # Set while no majority holds some payload file: the last checkpoint before it, or empty if there is none.
    receipted_checkpoint: bytes | None = None
    is_copying_files: bool = False  # Some replica has that file.
    erased_windows: ErasedWindows | None = None  # On the shard's date. It may not have removed them yet.
    expired_size: Count = 0  # The vendor has expired the payloads below this index.
    declined_start: Count | None = None  # The site is removed, and no payload is kept from this index on.


class MirroredLogs(Message, frozen=True, kw_only=True):
    logs: list[MirroredLog]  # Each generation that has a leaf.


class SiteLogs(MirroredLogs, frozen=True, kw_only=True):
    # By origin: why `logs` lacks the site, or why its mirror cannot follow its log. No merge may use it.
    unavailable_sites: dict[str, str]


class LeafRange(Message, frozen=True, kw_only=True):
    origin: str  # `Enrolment.origin`.
    generation: Count
    start: Count
    end: Count


class RangesRequest(Message, frozen=True, kw_only=True):
    ranges: list[LeafRange]


class RangesPage(Message, frozen=True, kw_only=True):
    # The leaves of the first ranges. The last list may be incomplete because the page is full. A list is
    # empty if the mirror ends before its range does.
    leaves: list[list[Leaf]]


class SiteChunksRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    origin: str  # `Enrolment.origin`.
    generation: Count
    index: Count  # Of a release that has a payload file.
    start: ChunkIndex
    end: ChunkIndex
    # The reader checks the chunks, and asks for damaged ones again without this, which starts their repair.
    skips_digests: bool = False


class SiteChunks(Message, frozen=True, kw_only=True):
    # The requested chunks, concatenated, or nothing if no replica has them.
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_SITE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]


class PlanRequest(Message, frozen=True, kw_only=True):
    plan_sha256: Digest


class StoredPlan(Message, frozen=True, kw_only=True):
    plan: bytes


class StatusRequest(Message, frozen=True, kw_only=True):
    origins: Origins
    window: datetime.date

    def __post_init__(self) -> None:
        if self.window.year in (datetime.MINYEAR, datetime.MAXYEAR):  # Its week may have no dates.
            raise InputError(f"the window {self.window} is outside the years 2 to 9998")


class MirrorConflict(Message, frozen=True, kw_only=True):
    """Two witnessed checkpoints of one log that the shard could not reconcile."""

    refused_checkpoint: str
    mirror_checkpoint: str


class SiteBudget(Budget, frozen=True, kw_only=True):
    """The forecast of the site's audit, for the period that is open now."""

    epsilon: float
    epsilon_spent: float
    delta: float
    renews_on: datetime.date
    lifetime_exhausted_on: datetime.date | None  # The first day whose run the lifetime cap refuses.


class SiteOutlook(Message, frozen=True, kw_only=True):
    is_paused: bool
    due_time: int  # From then on, a release of the window is late.
    is_past_due: bool
    base_version: int | None  # The highest that a release of the newest released window names.
    budget: SiteBudget | None


class WindowStatus(Message, frozen=True, kw_only=True):
    delivered_count: int = 0  # Releases of the window.
    query_count: int = 0  # In the window's plan.
    plan_sha256: str | None = None  # Of the plan that is in force now.
    rho_remaining: int | None = None
    last_delivery_time: int | None = None
    conflicts: list[MirrorConflict] = msgspec.field(default_factory=list)
    state: WindowState
    arrival_time: int | None = None  # Of the receipt for the window's last release.
    missing_queries: list[str] = msgspec.field(default_factory=list)  # Neither released nor withdrawn.
    last_window: datetime.date | None = None  # The newest that has a release.
    log_format: int | msgspec.UnsetType = msgspec.UNSET
    outstanding_queries: list[str] | msgspec.UnsetType = msgspec.UNSET  # They wait for a payload file.
    lost_queries: list[str] | msgspec.UnsetType = msgspec.UNSET
    file_refusal: str | msgspec.UnsetType = msgspec.UNSET  # Why the shard refuses the site's next file.
    next_plan_sha256: str | msgspec.UnsetType = msgspec.UNSET  # Of a plan that awaits the next period.
    base_versions: list[int] | msgspec.UnsetType = msgspec.UNSET  # Those that the window's releases name.
    erased_queries: list[str] | msgspec.UnsetType = msgspec.UNSET  # Their payloads may never have arrived.
    outlook: SiteOutlook | msgspec.UnsetType = msgspec.UNSET


class WindowStatuses(Message, frozen=True, kw_only=True):
    sites: list[WindowStatus]  # In the order of `origins`.


class ProposalRequest(Message, frozen=True, kw_only=True):
    proposal: str  # A vendor-signed `PlanProposal`.
    plan: bytes


class Inventory(Message, frozen=True, kw_only=True):
    # For each site that this replica mirrors, its newest roster's signed enrolment, with that roster's epoch.
    enrolments: dict[str, Count]
    proposal: ProposalRequest | None
    targeted: TargetedProposals | msgspec.UnsetType = msgspec.UNSET


class SlotReservation(Message, frozen=True, kw_only=True):
    origin: str  # Of the new site. A repeated request gets the same slot.
    slot: Count  # In a request, the lowest one that the operator knows to be free.


class AssignedSlots(Message, frozen=True, kw_only=True):
    next_slot: Count  # The operator has an enrolment for the slot before it.


class VersionList(Message, frozen=True, kw_only=True, omit_defaults=True):
    checkpoint: bytes
    items: list[LineageItem]  # Every entry up to `checkpoint`, without usage records.
    release_counts: list[int]  # From version 1.
    optimizers: dict[int, OptimizerSettings] = msgspec.field(default_factory=dict)  # By version.
    states: dict[int, VersionState] = msgspec.field(default_factory=dict)  # By version, unless it is stable.


class VersionPageRequest(Message, frozen=True, kw_only=True):
    start: Count  # The index of the first entry.


class VersionPage(Message, frozen=True, kw_only=True):
    versions: VersionList  # Its lists cover only this page's entries.
    has_more: bool


class RosterEntries(Message, frozen=True, kw_only=True):
    """The entries after a version, or after the genesis entry. None of them has a payload."""

    start: Count
    entries: list[bytes]


class RecoveryRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    roster_notes: RosterNotes  # The operator's copy of the model log's chain; empty if it has none.
    roster_entries: RosterEntries | None = None  # The operator's copy, from its last roster change.


class RecoveryResult(Message, frozen=True, kw_only=True):
    refilled_count: int  # Entries copied back from the mirror.
    version_count: int
    has_mirror: bool


class VersionRequest(Message, frozen=True, kw_only=True):
    version: ModelVersion


class VersionSubmission(Message, frozen=True, kw_only=True, omit_defaults=True):
    payload: bytes  # A `StoredVersion`.
    evidence: UsageEvidence | None = None


class VersionDescription(Message, frozen=True, kw_only=True):
    payload: ChunkData | PayloadFile  # A `StoredVersion`, or its chunks' digests if it exceeds one range.


class VersionChunks(Message, frozen=True, kw_only=True):
    file: PayloadFile
    start: ChunkIndex
    # If it is empty, the request only asks for the missing chunks.
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_VERSION_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]


class CopyProgress(Message, frozen=True, kw_only=True):
    range_count: Count  # The ranges of chunks that the leader's process has sent or stored.
    log_size: Count


class VersionChunksRequest(VersionRequest, frozen=True, kw_only=True):
    file_index: Count | None  # In `FileVersion.payload_files`. None selects the leaf's payload.
    start: ChunkIndex
    end: ChunkIndex


# A shard.
READ_SITE_LOGS = Endpoint("/v1/site-logs", SitesRequest, SiteLogs, headers=((FILE_COPIES_HEADER, "1"),))
# The same without the unavailable sites.
READ_MIRRORED_LOGS = Endpoint("/v1/mirrored-logs", SitesRequest, MirroredLogs)
READ_RANGES = Endpoint("/v1/ranges", RangesRequest, RangesPage, 2**20)
READ_SITE_CHUNKS = Endpoint("/v1/site-chunks", SiteChunksRequest, SiteChunks)
READ_PLAN = Endpoint("/v1/stored-plan", PlanRequest, StoredPlan)
READ_WINDOW_STATUS = Endpoint("/v1/window-status", StatusRequest, WindowStatuses)
READ_INVENTORY = Endpoint("/v1/inventory", Empty, Inventory)
# Idempotent. ConflictError if the shard holds a proposal with a later time.
PUBLISH_PROPOSAL = Endpoint("/v1/publish-proposal", ProposalRequest, Empty, 2 * MAX_PLAN_SIZE_BYTES)

# The model log.
LIST_VERSIONS_PAGE = Endpoint("/v1/versions-page", VersionPageRequest, VersionPage)
# Unlike the chain of a model head, it includes the rosters that are not witnessed yet.
READ_COMMITTED_CHAIN = Endpoint("/v1/committed-chain", Empty, RosterView)
# Those after the newest version.
READ_ROSTER_ENTRIES = Endpoint("/v1/roster-entries", Empty, RosterEntries)
RESERVE_SLOT = Endpoint("/v1/reserve-slot", SlotReservation, SlotReservation)
# Idempotent. No later reservation returns a slot below `next_slot`.
RECORD_SLOTS = Endpoint("/v1/record-slots", AssignedSlots, Empty)
DESCRIBE_VERSION = Endpoint("/v1/version-description", VersionRequest, VersionDescription)
READ_COPY_PROGRESS = Endpoint("/v1/copy-progress", Empty, CopyProgress)
READ_VERSION_CHUNKS = Endpoint("/v1/version-chunks", VersionChunksRequest, Chunks)
UPLOAD_VERSION_CHUNKS = Endpoint(
    "/v1/upload-version-chunks", VersionChunks, MissingChunks, MAX_DELIVERY_REQUEST_BYTES
)
# Idempotent. RefusedError if the log is still halted after it has adopted all that the mirror holds.
RECOVER_MODEL_LOG = Endpoint("/v1/recover", RecoveryRequest, RecoveryResult, 4 * MAX_CHAIN_BYTES)
# If a version has the label already, it is acknowledged instead. Otherwise ConflictError unless the payload
# is the next version, and NotFoundError unless the leader has its files.
SUBMIT_VERSION = Endpoint("/v1/submit-version", VersionSubmission, Acknowledgement, MAX_BATCH_BYTES)
