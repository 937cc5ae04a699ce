"""The closed schemas of docs/protocol.md and docs/lineage-protocol.md."""

import datetime
from typing import Annotated, Any, Literal

import msgspec

from tests.history.formats import Checkpoint, Closed

Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
StopId = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Count = Annotated[int, msgspec.Meta(ge=0)]
CHUNK_SIZE_BYTES = 128 * 2**10


class Mirror(Closed):
    shard: str
    key: str
    urls: list[str]


class Enrolment(Closed):
    site: str
    origin: str
    owner_key: str
    vendor_key: str
    slot: int | None
    mirror: Mirror | None


class Replica(Closed):
    key: str
    serial: int


class Witness(Closed):
    key: str
    url: str
    operator: str
    is_mandatory: bool
    is_standard: bool


class TreeHead(Closed):
    size: int
    root: Digest


class Roster(Closed):
    epoch: int
    previous_sha256: Digest | None
    generation: int
    enrolment: str
    owner_key: str
    log_key: str
    replicas: list[Replica]
    witnesses: list[Witness]
    witness_threshold: int
    auditor_keys: list[str]
    last_witnessed: TreeHead | None

    def list_checkpoint_keys(self) -> list[str]:
        return [self.log_key, *(signer.key for signer in (*self.replicas, *self.witnesses))]

    def find_replica_majority_time(self, checkpoint: Checkpoint) -> int | None:
        """Return the latest time that a replica majority has reached, or None without such a majority."""
        times = checkpoint.note.list_signature_times(replica.key for replica in self.replicas)
        index = len(self.replicas) // 2
        is_signed = checkpoint.note.find_signature_time(self.log_key) is not None
        return times[index] if is_signed and index < len(times) else None

    def is_witnessed(self, checkpoint: Checkpoint, min_time: int = 0) -> bool:
        """Count only cosignatures whose time is at least `min_time`."""
        replica_time = self.find_replica_majority_time(checkpoint)
        optional_count = 0
        for witness in self.witnesses:
            time = checkpoint.note.find_signature_time(witness.key)
            if time is not None and time >= min_time:
                optional_count += not witness.is_mandatory
            elif witness.is_mandatory:
                return False
        return (
            replica_time is not None and replica_time >= min_time and optional_count >= self.witness_threshold
        )


class Action(Closed, tag_field="type"):
    pass


class SetBudget(Action, tag="set-budget"):
    epsilon: str
    delta: str
    period_length: str
    runs_per_period: int | None
    lookback_days: int
    payload_cap_bytes: int | None


class ApprovePlan(Action, tag="approve-plan"):
    plan_sha256: Digest


class Pause(Action, tag="pause"):
    pass


class Resume(Action, tag="resume", omit_defaults=True):
    stop_id: StopId | None = None


class Withdraw(Action, tag="withdraw"):
    first_window: datetime.date | None
    last_window: datetime.date | None
    queries: list[str] | None


class Erase(Withdraw, tag="erase"):
    pass


class SetRetention(Action, tag="set-retention", omit_defaults=True):
    days: Annotated[int, msgspec.Meta(ge=1)]
    last_window: datetime.date | None = None


class Close(Action, tag="close"):
    pass


class ActivateFormat(Action, tag="activate-format"):
    format: int


class SetLifetimeCap(Action, tag="set-lifetime-cap"):
    epsilon: str
    delta: str
    earlier_rho: int


class SetReplayKey(Action, tag="set-replay-key"):
    public_key: Digest | None


class ForfeitAmount(Closed):
    known_rho: Count
    known_size_bytes: Count
    lost_rho: Count
    lost_size_bytes: Count


class ReceiptedPeriod(Closed):
    start: Count
    end: Count
    total_rho: Count


class BranchCharge(Closed):
    generation: Count
    head: TreeHead
    rho: Count


class Forfeit(Closed, omit_defaults=True):
    forfeited_until: Count
    closed_through: datetime.date
    earlier_rho: Count
    receipted_period: ReceiptedPeriod | None
    highest_epsilon: str
    highest_delta: str
    period_lengths: list[str]
    later_period_lengths: list[str]
    branch_charges: tuple[BranchCharge, ...] = ()
    lost_branch_count: Count = 1
    amount: ForfeitAmount | None = None


class StartSuccessor(Action, tag="start-successor"):
    budget: SetBudget
    next_budget: SetBudget | None
    lifetime_cap: SetLifetimeCap | None
    plan_sha256: Digest | None
    is_closed: bool
    forfeit: Forfeit


class Command(Closed, omit_defaults=True):
    origin: str
    sequence: int
    action: (
        SetBudget
        | ApprovePlan
        | Pause
        | Resume
        | Withdraw
        | Erase
        | SetRetention
        | Close
        | ActivateFormat
        | SetLifetimeCap
        | StartSuccessor
        | SetReplayKey
    )
    previous_sha256: Digest | None = None
    expires_at: Count | None = None


class Receipt(Closed, omit_defaults=True):
    origin: str
    size: int
    root: Digest
    time: int
    declined_start: Count | None = None


class Entry(Closed, tag_field="type"):
    format: int
    time: Count
    payload_sha256: Digest | None


class GenesisEntry(Entry, tag="genesis"):
    roster: str


class RosterEntry(Entry, tag="roster"):
    roster: str


class HandoverEntry(Entry, tag="handover"):
    checkpoint: str


class CommandEntry(Entry, tag="command"):
    command: str


class StopEntry(Entry, tag="stop"):
    stop_id: StopId
    requester: Literal["owner", "releaser"]


class PeriodEntry(Entry, tag="period"):
    checkpoint: str


class PayloadLostEntry(Entry, tag="payload-lost"):
    generation: Count
    index: Count


class BranchSpendEntry(Entry, tag="branch-spend"):
    charge: BranchCharge


class ChunkList(Closed):
    size_bytes: Annotated[int, msgspec.Meta(gt=16 * 2**10)]
    chunk_digests: bytes


class ReleaseEntry(Entry, tag="release", omit_defaults=True):
    window: datetime.date
    query: str
    plan_sha256: Digest
    rho: int
    grid_sigma: int
    base_version: Count | None
    first_window: datetime.date | None = None
    file: ChunkList | None = None
    replay_sha256: Digest | None = None

    @property
    def key(self) -> tuple[str, str]:
        return self.window.isoformat(), self.query

    def overlaps_range(self, first: datetime.date | None, last: datetime.date | None) -> bool:
        days = (self.window - datetime.timedelta(days=age) for age in range(7 if self.first_window else 1))
        return any((first or day) <= day <= (last or day) for day in days)


SiteEntry = (
    GenesisEntry
    | RosterEntry
    | HandoverEntry
    | CommandEntry
    | StopEntry
    | PeriodEntry
    | ReleaseEntry
    | PayloadLostEntry
    | BranchSpendEntry
)


class VersionEntry(Entry, tag="version"):
    version: int
    manifest_sha256: Digest


ModelEntry = GenesisEntry | RosterEntry | HandoverEntry | VersionEntry


class Manifest(Closed):
    format: int
    version: int
    label: str
    kind: Literal["merge", "init", "revert"]
    parent_version: int
    recipe: dict[str, Any] | None
    model_sha256: Digest
    statistics_sha256: Digest
    usage_size: int
    usage_root: Digest


class Exclusion(Closed):
    index: int
    reason: str


class UsageRange(Closed):
    start: Count
    end: Count
    root: Digest
    exclusions: list[Exclusion]


class UsageRecord(Closed):
    format: int
    salt: Digest
    version: int
    slot: int
    origin: str | None
    ranges: list[UsageRange]


class RosterBase(Closed):
    origin: str
    epoch: Count
    sha256: Digest


class ChainRequest(Closed, kw_only=True, omit_defaults=True):
    roster_base: RosterBase | None = None


class AddRosterRequest(ChainRequest):
    roster_notes: list[str]


class ReportRequest(Closed, omit_defaults=True):
    origin: str
    lists_trees: bool = False


class GenerationRequest(AddRosterRequest):
    generation: Count


class AddErasureRequest(GenerationRequest):
    entry: bytes
    start_time: Count


class AddErasureProofRequest(GenerationRequest):
    checkpoint: bytes
    entries: list[tuple[Count, bytes, list[bytes]]]


class MirrorRequest(GenerationRequest):
    start: Count


class DeliverRequest(MirrorRequest):
    leaves: list[tuple[bytes, bytes]]
    checkpoint: bytes


class ChunkRequest(MirrorRequest):
    index: Count
    file_index: Literal[0]


class DeliverChunksRequest(ChunkRequest):
    data: bytes


class MirrorChunksRequest(ChunkRequest):
    end: Count


class MirrorHeadReply(Closed):
    size: int
    checkpoint: bytes | None
    receipt: str | None
    later_roster_notes: tuple[str, ...] = ()
    receipted_size: Count | None = None
    missing_indexes: tuple[Count, ...] = ()


# The MessagePack request type of each documented route, by peer role and path.
REQUEST_TYPES: dict[tuple[str, str], type[Closed]] = {
    ("witness", "/v1/add-roster"): AddRosterRequest,
    ("witness", "/v1/report"): ReportRequest,
    ("shard", "/v1/add-roster"): AddRosterRequest,
    ("shard", "/v1/add-erasure"): AddErasureRequest,
    ("shard", "/v1/add-erasure-proof"): AddErasureProofRequest,
    ("shard", "/v1/deliver"): DeliverRequest,
    ("shard", "/v1/deliver-chunks"): DeliverChunksRequest,
    ("shard", "/v1/mirror-chunks"): MirrorChunksRequest,
    ("shard", "/v1/mirror-head"): GenerationRequest,
    ("shard", "/v1/known-checkpoints"): ReportRequest,
    ("shard", "/v1/mirror"): MirrorRequest,
    ("shard", "/v1/proposal"): GenerationRequest,
}
