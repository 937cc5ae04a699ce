"""The messages between replicas. A frame is a version byte, then a MessagePack list of calls."""

import msgspec

from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.erasure_rule import ErasedPayloads
from egressgate.shard.membership import ShardMemberState
from egressgate.shard.object_keys import ObjectPart
from egressgate.shard.segments import Segment
from egressgate.shard.snapshot import Heads, SnapshotHead

FRAME_VERSION = 2  # Version 1 is Raft, which a shard of release 0.1.0 speaks.


class _Message(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    pass


class Offer(_Message, frozen=True, tag=0):
    """The sender's heads for `key`, with records that the receiver may lack."""

    key: str
    heads: Heads
    records: list[bytes]


class Answer(_Message, frozen=True, tag=1):
    """The receiver's heads after an offer, sent once they are synced, with records that the sender lacks."""

    heads: Heads
    records: list[bytes]
    diverged_origins: list[str]  # The offered heads that contradict the receiver's longer or equal ones.
    is_verified: bool  # For this key.


class Restart(_Message, frozen=True, tag=2):
    """The sender has started, or has lost data. Its earlier answers must no longer count."""

    incarnation: int


class ChangesRequest(_Message, frozen=True, tag=3):
    """A cursor from the last `Changes`. One from another incarnation selects every key."""

    incarnation: int
    change_count: int


class Changes(_Message, frozen=True, tag=4):
    """The keys that changed after a cursor, oldest change first."""

    heads_by_key: dict[str, Heads]
    cursor: ChangesRequest
    is_last_page: bool
    is_verified: bool  # For every key.


class Done(_Message, frozen=True, tag=5):
    pass


class Refusal(_Message, frozen=True, tag=6):
    reason: str


class DiskUsage(_Message, frozen=True, tag=7):
    """A payload file counts as stored from the arrival of its leaf."""

    free_bytes: int
    log_size_bytes: int


class PeerFeatures(_Message, frozen=True, tag=8):
    names: tuple[str, ...]


class FilesOffer(_Message, frozen=True, tag=9):
    """The sender holds every needed payload file below these sizes, one for each of `heads`."""

    key: str
    heads: Heads
    complete_sizes: tuple[int, ...]


class FilesAnswer(_Message, frozen=True, tag=10):
    complete_sizes: tuple[int, ...]  # The receiver's. Each is 0 if it lacks that tree.
    is_verified: bool  # For this key. False if it excludes the sender.


class CopyRequest(_Message, frozen=True, tag=11):
    """The sender holds a file of the model log. The reply is `Done` once the receiver has synced a copy."""

    key: str
    generation: int
    leaf_index: int
    file: PayloadFile


class RemovalRequest(_Message, frozen=True, tag=12):
    key: str


class RemovalReport(_Message, frozen=True, tag=13):
    removed: dict[int, ErasedPayloads]  # By generation: the payloads that the sender's disk no longer has.
    time: int  # The sender's clock.


class MissingFilesRequest(_Message, frozen=True, tag=20):
    pass


class MissingFiles(_Message, frozen=True, tag=21):
    first_indexes: dict[str, dict[int, int]]  # By key and generation: the first leaf that lacks a file.


class ForwardsRequest(_Message, frozen=True, tag=22):
    key: str


class ForwardsReply(_Message, frozen=True, tag=23):
    positions: list[tuple[int, int]]  # The leaves of which a range is on its way to the request's sender.


class TransferPageRequest(_Message, frozen=True, tag=14):
    """The receiver refuses it unless `start` and `end` are prefixes of its mirror."""

    start: SnapshotHead  # The sender's own.
    end: SnapshotHead | None  # Of the first page's `derived_state`. None in the request for that page.
    next_index: int


class TransferPage(_Message, frozen=True, tag=15):
    records: list[bytes]
    segments: list[Segment]  # One for each record.
    derived_state: bytes  # Empty after the first page.


class LossTime(_Message, frozen=True, tag=30):
    time: int | None  # `LossRecord.time_seconds`.


class AbsentFiles(_Message, frozen=True, tag=31):
    # By key and generation: the first and last index of each run of leaves that lack an unerased file.
    ranges: dict[str, dict[int, list[tuple[int, int]]]]


class PartsOffer(_Message, frozen=True, tag=40):
    """What the sender knows of one file's objects. The reply follows the sync of a complete list."""

    marker_key: str  # The sender's. A receiver whose store lacks it ignores the parts.
    key: str
    position: tuple[int, int]
    file_name: str
    chunk_count: int
    versions: list[tuple[ObjectPart, int]]


class PartsAnswer(_Message, frozen=True, tag=41):
    versions: list[tuple[ObjectPart, int]]  # Those that the offer lacks.
    may_have_chunks: bool  # Whether the receiver's disk, or another store, may have chunks of the file.


class MemberReport(_Message, frozen=True, tag=50):
    state: ShardMemberState


class StateNotice(_Message, frozen=True, tag=51):
    """The sender's `ShardMemberState` has changed. It has no reply."""


class EpochAnswer(Answer, frozen=True, tag=53):
    """The `Answer` of a replica that is past epoch 0. No peer of such a replica runs 0.6.0."""

    epoch: int
    is_excluded: bool  # Whether the receiver excludes the sender.


class AbsenceStatement(_Message, frozen=True, tag=52):
    """An administrator excludes `absent_ids`, and states that no other member's disk was restored."""

    absent_ids: tuple[int, ...]
    incarnation: int  # The receiver's. The statement covers no later one.


class DeliveredFilesOffer(FilesOffer, frozen=True, tag=54):
    delivered_sizes: tuple[int, ...]  # The sender knows that a majority has held every file below these.


class DeliveredFilesAnswer(FilesAnswer, frozen=True, tag=55):
    delivered_sizes: tuple[int, ...]
    counted_sizes: tuple[int, ...]  # Like `complete_sizes`, as if the receiver had the delivered files.


# A replica drops a frame that has an unknown message. One that does not know these offers gives them an empty
# `Answer`, because no origin contains a space.
DISK_USAGE_REQUEST = Offer("disk usage/1", (), [])
FEATURES_REQUEST = Offer("peer features/1", (), [])
MEMBER_STATE_REQUEST = Offer("member state/1", (), [])
LOSS_TIME_REQUEST = Offer("loss time/1", (), [])
# Refused during the receiver's refill. Otherwise the reply is `AbsentFiles`, and a search for them starts.
REFILL_STATUS_REQUEST = Offer("refill status/1", (), [])

TRANSFER_FEATURE = "transfer/2"  # `TransferPageRequest`. New fields of `SiteLedger` need another name.
WORKERS_FEATURE = "ingest-workers/1"  # `ForwardsRequest` and `CompleteRangeRequest`.
OBJECTS_FEATURE = "object-parts/1"  # `PartsOffer`.
DELIVERED_FEATURE = "delivered-sizes/1"  # `DeliveredFilesOffer`.
# Every supported release has these, but a replica of 0.6.0 still requires its peers to report them.
_BASE_FEATURES = ("rosters", "proposal-revision", "payload-files", "erasure", "targeted-proposals")
OWN_FEATURES = PeerFeatures(
    (*_BASE_FEATURES, TRANSFER_FEATURE, WORKERS_FEATURE, OBJECTS_FEATURE, DELIVERED_FEATURE)
)

PeerRequest = (
    Offer
    | Restart
    | ChangesRequest
    | FilesOffer
    | MissingFilesRequest
    | ForwardsRequest
    | CopyRequest
    | RemovalRequest
    | TransferPageRequest
    | PartsOffer
    | DeliveredFilesOffer
    | StateNotice
    | AbsenceStatement
)
PeerReply = (
    Answer
    | Changes
    | Done
    | Refusal
    | DiskUsage
    | PeerFeatures
    | FilesAnswer
    | MissingFiles
    | ForwardsReply
    | RemovalReport
    | TransferPage
    | LossTime
    | AbsentFiles
    | PartsAnswer
    | MemberReport
    | EpochAnswer
    | DeliveredFilesAnswer
)
Call = tuple[int, PeerRequest | PeerReply]  # A reply repeats the call ID of its request.
