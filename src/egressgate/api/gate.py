"""The gate's endpoints. They are inside the site, and need a client certificate with the stated role.

A follower forwards a request for an endpoint that is marked "leader only" (`signedlog/forwarding.py`).
A verified replica also serves C2SP tlog-tiles to the auditor and owner roles: `GET /checkpoint` and
`GET /tile/...` for the newest generation, and the same below `/logs/<generation>/`.
"""

import datetime
from typing import Annotated, Literal

import msgspec

from egressgate.api.log import (
    Acknowledgement,
    Bootstrap,
    Empty,
    Leaves,
    LeavesRequest,
    Message,
    RosterView,
)
from egressgate.api.shard import Proposal
from egressgate.ledger.canonical import Count, Digest, Name
from egressgate.ledger.chain import MAX_CHAIN_BYTES, RosterNotes
from egressgate.ledger.entries import ModelVersion
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.limits import MAX_INLINE_TOTALS_BYTES
from egressgate.privacy.replay_record import MAX_READING_BYTES
from egressgate.transport.rpc import Endpoint

MAX_WAIT_SECONDS = 10.0

RandomId = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
_EncodedReading = Annotated[bytes, msgspec.Meta(max_length=MAX_READING_BYTES)]


class PlanReply(Message, frozen=True, kw_only=True):
    plan: bytes | None  # The approved plan, in its canonical encoding.


class PolicyReply(Message, frozen=True, kw_only=True):
    """The committed state. It is not a proof; `egressgate audit` derives the same from witnessed entries."""

    ledger: SiteLedger
    last_witnessed: TreeHead | None
    halt_reason: str | None


class WindowRequest(Message, frozen=True, kw_only=True):
    window: datetime.date


class WindowQueries(Message, frozen=True, kw_only=True):
    window: datetime.date
    queries: list[Name]


class TotalsUpload(Message, frozen=True, kw_only=True):
    """Names totals that `gate_files.UPLOAD_TOTALS` carries."""

    reading_id: RandomId  # Random for each reading, so that no release mixes the totals of two.
    sha256: Digest | msgspec.UnsetType = msgspec.UNSET  # Of the totals. Only a gate of 0.6.0 needs it.
    sizes_bytes: dict[Name, Count]  # By query, in the order of the upload.


class ReleaseRequest(Message, frozen=True, kw_only=True):
    window: datetime.date
    plan_sha256: Digest  # Of the plan that the totals were computed for; ConflictError if it was replaced.
    totals: dict[Name, bytes]  # Exact clipped totals, in the payload format. Never logged or stored.
    # Random for each run, and the same in its retries. It sets `is_duplicate` and never leaves the site.
    attempt_id: RandomId
    base_version: ModelVersion | None = None
    wait_for: Literal["logged", "delivered"] = "delivered"
    # After this time the gate replies with the statuses reached so far. Send the request again to wait on.
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)] = MAX_WAIT_SECONDS
    # If set, it has the values for the keys of `totals`. NotFoundError if the leader needs and lacks them.
    upload: TotalsUpload | msgspec.UnsetType = msgspec.UNSET
    # For the replay records: how each table was read. The main one is "". A replica of 0.6.0 refuses it.
    readings: dict[str, _EncodedReading] | msgspec.UnsetType = msgspec.UNSET

    def __repr__(self) -> str:
        return f"ReleaseRequest(window={self.window}, queries={list(self.totals)})"


class ReleaseOutcome(Message, frozen=True, kw_only=True):
    """`index`, `entry`, `payload` and `proof` are present unless the status is pending or refused."""

    query: str
    status: Literal["delivered", "logged", "lost", "pending", "refused", "unconfirmed"]
    is_duplicate: bool | None = False  # None if a refill has lost the attempt ID, which may be the request's.
    index: int | None = None
    entry: bytes | None = None
    payload: bytes | None = None  # Empty for a file, and after a refill from a shard that has erased it.
    proof: list[bytes] | None = None
    reason: str | None = None


class ReleaseReply(Message, frozen=True, kw_only=True):
    outcomes: list[ReleaseOutcome]  # In plan order.
    checkpoint: bytes | None  # Every proof leads to it.
    # The chain up to the roster in force at `checkpoint`, or all of it if a later shard signed `receipt`.
    roster_notes: RosterNotes
    receipt: str | None  # The shard's newest `Receipt`; it covers every delivered outcome.
    earlier_plans: list[bytes]  # The plans that duplicates name, where they differ from the request's.


class CommandRequest(Message, frozen=True, kw_only=True):
    command: str  # An owner-signed `Command`.
    payload: bytes = b""
    # A budget that follows the budget `command`, and commits in the same record.
    next_command: str | msgspec.UnsetType = msgspec.UNSET


class HeadRequest(Message, frozen=True, kw_only=True):
    # If true, only the leader answers, and the reply reflects everything acknowledged before the request.
    # If false, any verified replica answers from its own state, even without a quorum.
    is_linearizable: bool


class LogHead(Message, frozen=True, kw_only=True):
    generation: int
    checkpoint: bytes  # The newest witnessed checkpoint.
    delivered_size: int  # The size in the newest stored receipt.


class HeadReply(Message, frozen=True, kw_only=True, omit_defaults=True):
    heads: list[LogHead]  # For each generation that has a witnessed checkpoint here, the oldest first.
    halt_reason: str | None  # Known to the leader only.
    # By generation: a witnessed checkpoint of a branch that a shard's branch has replaced.
    forked_checkpoints: dict[int, bytes] = msgspec.field(default_factory=dict)


class ReceiptsRequest(Message, frozen=True, kw_only=True):
    generation: Count
    after_size: Count


class Receipts(Message, frozen=True, kw_only=True):
    receipts: list[str]  # One page, by increasing size.


MAX_RECORD_AGE_SECONDS = 3600  # A request is sent within this time of the record that covers it.


class SendRecord(msgspec.Struct, frozen=True, array_like=True):
    """A request that a replica was about to send across the boundary."""

    sequence: int  # From 0 in each replica's journal. A record lost to damage leaves a gap.
    time: int
    url: str  # The peer's base URL and the path.
    size_bytes: int  # Of the body, before any compression.
    sha256: bytes  # Of the same bytes.
    generation: int
    # A request that carries a checkpoint has its size and root.
    tree_size: int | None = None
    root: bytes | None = None
    # A delivery also has these. Its body is the msgpack encoding of `Delivery(roster_notes=chain[:epoch + 1],
    # generation=generation, start=start, leaves=log[start:tree_size], checkpoint=checkpoint)`.
    start: int | None = None
    epoch: int | None = None  # A read has it too, because `gate recover` uses rosters that the log lacks.
    checkpoint: bytes | None = None
    # The same body may be sent to `url` this many times, within an hour of `time`, with no further record.
    # It is 0 in a copy of a record, which only adds evidence.
    max_send_count: int = 1
    wire_size_bytes: int | None = None  # Of the body as it was sent, if that was deflated.
    # Evidence that outlasts a restore of the log. After a start, each is set only when its subject changes.
    roster_note: str | None = None  # The replica's newest roster, from this record on.
    # The note of an `add-checkpoint`, which a replica majority has signed. Empty in a record of 0.3.0.
    signed_tree: bytes | None = b""
    # A delivery or a read of a payload file's chunks has these.
    leaf_index: int | None = None
    file_index: int | None = None
    chunk_start: int | None = None
    chunk_end: int | None = None
    chunk_digests: bytes | None = None  # In a delivery: the concatenated SHA-256 digests of its chunks.
    # In a delivery of leaves: a little-endian bit set, from `start`, of those sent without their payloads.
    omitted_payloads: bytes | None = None
    # With `roster_note`: the links between it and the replica's own chain, if it is of another branch.
    # Those that do not fit are in preceding copies of the record.
    earlier_roster_notes: tuple[str, ...] | None = None
    # In a delivery of chunks: False, or True in the copy that follows a reply which lists no missing chunk.
    is_file_complete: bool | None = None
    # In a delivery of leaves or chunks: the size of the replica's newest receipt. Entries below it had left.
    receipted_size: int | None = None


class JournalRequest(Message, frozen=True, kw_only=True):
    offset: Count  # 0, or the `next_offset` of an earlier reply with the same `journal_id`.


class JournalReply(Message, frozen=True, kw_only=True):
    journal_id: str  # Random for each journal file, so that a replaced disk is recognised.
    records: list[SendRecord]  # One page; empty at the end.
    next_offset: int  # Below the requested offset if the journal has shrunk.


class DeliveryState(Message, frozen=True, kw_only=True):
    delay_reason: str | None  # Why the last checkpoint or delivery was delayed; None on a follower.


class WithheldRelease(Message, frozen=True, kw_only=True):
    """A logged release that never leaves after a full forfeit, because no shard holds it."""

    window: datetime.date
    query: str


class RecoveryReply(Message, frozen=True, kw_only=True, omit_defaults=True):
    refilled_count: int  # Leaves copied from the mirror.
    # None if the log is complete again. Otherwise a successor log is needed, which names this checkpoint.
    last_witnessed: TreeHead | None
    roster_notes: RosterNotes  # The longest chain that the gate or any witness holds.
    withheld_releases: tuple[WithheldRelease, ...] = ()
    # The replicas have only the keys of the request's branch. The owner must add those, and ask again.
    lacks_keys: bool = False
    # Only from a leader of 0.6.0: the shards' branches that it cannot read without a read grant.
    unreadable_chains: tuple[RosterNotes, ...] = ()
    # Another branch has a later generation. The owner must add an empty successor log, and ask again.
    lacks_generation: bool = False
    lacks_witnesses: bool = False  # With `skips_lost_witnesses`: no quorum answered, so an override is next.

    @property
    def needs_link(self) -> bool:
        return self.lacks_keys or self.lacks_generation or bool(self.unreadable_chains)


class ChainRecoveryRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    roster_notes: RosterNotes = ()  # The owner's copy. It names the services that the log has lost.
    skips_former_shard: bool = False
    skips_lost_witnesses: bool = False
    # The checkpoint that acknowledged a command which the log lacks. The owner has verified it.
    acknowledged_checkpoint: bytes | None = None
    lost_chains: tuple[RosterNotes, ...] = ()  # Of the shards that neither the log nor `roster_notes` names.
    owner_keys: tuple[str, ...] = ()  # The verifier keys with which the owner can sign a supersession.
    accepted_branches: tuple[str, ...] = ()  # The last link's digest of each branch that the owner confirms.


class ChainRecoveryReply(Message, frozen=True, kw_only=True):
    recovery: RecoveryReply
    times_seconds: list[int]  # The leader's clock. A command of 0.6.0 requires the field.


# Roles releaser, auditor and owner. Any verified replica, for itself.
GET_ROSTER = Endpoint("/v1/roster", Empty, RosterView)
# The same roles. Each replica, for itself.
GET_DELIVERY = Endpoint("/v1/delivery", Empty, DeliveryState)
# Roles releaser, auditor and owner. Leader only.
GET_PLAN = Endpoint("/v1/plan", Empty, PlanReply)
GET_POLICY = Endpoint("/v1/policy", Empty, PolicyReply)
# Role releaser. Leader only. InputError for a future window or malformed totals; nothing is then charged.
RELEASE = Endpoint("/v1/release", ReleaseRequest, ReleaseReply, MAX_INLINE_TOTALS_BYTES)
# Role releaser. Leader only. Returns every query for which `RELEASE` has an original, in any generation.
FIND_RELEASED = Endpoint("/v1/released", WindowRequest, WindowQueries)
# Role owner. Leader only. Idempotent. ConflictError for a used sequence number, RefusedError by the ledger.
SUBMIT_COMMAND = Endpoint("/v1/command", CommandRequest, Acknowledgement, 2**20)
# Role owner. Leader only. Asks the shard for the vendor's newest plan proposal.
GET_PROPOSAL = Endpoint("/v1/proposal", Empty, Proposal)
# Role owner. Leader only. Refills a halted log from its mirror; it changes nothing in a healthy log.
RECOVER_FROM_CHAIN = Endpoint(
    "/v1/recover-from-chain", ChainRecoveryRequest, ChainRecoveryReply, MAX_CHAIN_BYTES + 2**20
)
# Role owner. Leader only. Idempotent. The chain's last link starts the successor of a halted log.
START_SUCCESSOR = Endpoint("/v1/successor", Bootstrap, Acknowledgement, MAX_CHAIN_BYTES + 2**20)
# Roles auditor and owner. Any verified replica, up to its newest witnessed checkpoint.
READ_HEAD = Endpoint("/v1/head", HeadRequest, HeadReply)
READ_LEAVES = Endpoint("/v1/leaves", LeavesRequest, Leaves)
READ_RECEIPTS = Endpoint("/v1/receipts", ReceiptsRequest, Receipts)
# Roles auditor and owner. Each replica serves its own journal.
READ_JOURNAL = Endpoint("/v1/journal", JournalRequest, JournalReply)
