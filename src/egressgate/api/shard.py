"""The endpoints that an aggregator shard offers to its sites, and to the model log, which it mirrors too.

All are signed: the audience is `Mirror.shard` and the reply key is `Mirror.key`. The shard verifies
the request's roster chain, checks that its own vendor enrolled the site on this shard, selects the longer of
that chain and the one that it stores, and authorizes the signer against the result.
"""

from typing import Annotated

import msgspec

from egressgate.api.log import MAX_BATCH_BYTES, MAX_ROSTER_CHAIN_BYTES, Empty, Message
from egressgate.api.payloads import ChunkIndex, Chunks, MissingChunks
from egressgate.api.rosters import ChainRequest
from egressgate.ledger.canonical import Count
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import (
    CHUNK_SIZE_BYTES,
    MAX_CHUNK_REQUEST_BYTES,
    MAX_DELIVERY_CHUNK_COUNT,
    MAX_DELIVERY_REQUEST_BYTES,
    MAX_VERSION_RANGE_CHUNK_COUNT,
)
from egressgate.transport.rpc import Endpoint

# A log admits nothing while 16 MiB await the witnesses, and its entries average more than 128 bytes.
MAX_DELIVERY_LEAF_COUNT = 2**17
# No valid entry is shorter. The bound keeps the work on a delivery proportional to its size.
MIN_ENTRY_BYTES = 64
# With the roster chain and the checkpoint, a range of this size fits nginx's default body limit of 1 MiB.
MAX_RANGE_BYTES = 896 * 2**10
MAX_MISSING_INDEX_COUNT = 64  # In one `MirrorHead`.
# Starts the message of a 503.
QUOTA_REFUSAL_PREFIX = "site quota exceeded: "


class MirrorRequest(ChainRequest, frozen=True, kw_only=True):
    generation: Count


class MirrorReply(Message, frozen=True, kw_only=True, omit_defaults=True):
    # For a read with a `roster_base`: the links that the shard holds after the request's chain.
    later_roster_notes: RosterNotes = ()


class MirrorHead(MirrorReply, frozen=True, kw_only=True):
    size: int
    checkpoint: bytes | None  # None if `size` is 0.
    receipt: str | None  # The signed `Receipt` for `size` or `receipted_size`, the same bytes each time.
    receipted_size: Count | None = None  # Set, and below `size`, while no majority holds some payload file.
    # The first leaves whose files the shard needs.
    missing_indexes: Annotated[tuple[Count, ...], msgspec.Meta(max_length=MAX_MISSING_INDEX_COUNT)] = ()


class Delivery(MirrorRequest, frozen=True, kw_only=True):
    """The leaves from `start` up to a witnessed checkpoint.

    The shard stores them only if `start` is its size. Either way it replies with its committed head, from
    which the gate continues.
    """

    start: Count
    leaves: Annotated[list[Leaf], msgspec.Meta(max_length=MAX_DELIVERY_LEAF_COUNT)]
    checkpoint: bytes

    def __post_init__(self) -> None:
        if any(len(leaf.entry) < MIN_ENTRY_BYTES for leaf in self.leaves):
            raise ValueError(f"an entry has fewer than {MIN_ENTRY_BYTES} bytes")


class MirrorReadRequest(MirrorRequest, frozen=True, kw_only=True):
    start: Count


class MirrorPage(MirrorReply, frozen=True, kw_only=True):
    """The leaves from `start` up to a witnessed checkpoint; all fields are empty at the mirror's end."""

    leaves: list[Leaf]
    checkpoint: bytes | None
    receipts: list[str]  # Each with a size above `start`, up to the checkpoint's or to a missing file.


class ChunkRequest(MirrorRequest, frozen=True, kw_only=True):
    index: Count  # Of a leaf that a majority of the shard holds.
    file_index: Count  # In `LogState.list_files` of that leaf.
    start: ChunkIndex


class ChunkDelivery(ChunkRequest, frozen=True, kw_only=True):
    # If it is empty, the request only asks for the missing chunks.
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_DELIVERY_CHUNK_COUNT * CHUNK_SIZE_BYTES)]


class ChunkDeliveryReply(MissingChunks, frozen=True, kw_only=True, omit_defaults=True):
    head: MirrorHead | None = None  # The reply of `READ_MIRROR_HEAD`, if the chunks completed the last file.


class ModelChunkDelivery(MirrorRequest, frozen=True, kw_only=True):
    index: Count  # Of the leaf that names `file`. The shard need not have it yet.
    file: PayloadFile
    start: ChunkIndex
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_VERSION_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]


class MirrorChunksRequest(ChunkRequest, frozen=True, kw_only=True):
    end: ChunkIndex


class Proposal(Message, frozen=True, kw_only=True):
    proposal: str | None  # A vendor-signed `PlanProposal`.
    plan: bytes | None


class RevisionRequest(MirrorRequest, frozen=True, kw_only=True):
    revision: Count  # Of the model log's service proposals.


class RevisionReply(Message, frozen=True, kw_only=True):
    revision: Count  # The highest that a majority holds.


class LogFormat(Message, frozen=True, kw_only=True):
    log_format: int  # The newest format of site logs that this member can replay.


# Any key. Each member answers for itself. An owner probes a proposed shard with it.
READ_LOG_FORMAT = Endpoint("/v1/log-format", Empty, LogFormat)
# Replica keys only.
DELIVER = Endpoint("/v1/deliver", Delivery, MirrorHead, MAX_BATCH_BYTES + MAX_ROSTER_CHAIN_BYTES)
# Replica and auditor keys. Linearizable. A replica whose chain lacks a successor log that
# the shard holds gets ConflictError instead of the head of a generation that has ended.
READ_MIRROR_HEAD = Endpoint("/v1/mirror-head", MirrorRequest, MirrorHead, MAX_ROSTER_CHAIN_BYTES)
# A shard that the site has left serves it too, to replica keys only.
READ_MIRROR = Endpoint("/v1/mirror", MirrorReadRequest, MirrorPage, MAX_ROSTER_CHAIN_BYTES)
# Replica keys only. NotFoundError unless a majority holds the leaf.
DELIVER_CHUNKS = Endpoint("/v1/deliver-chunks", ChunkDelivery, ChunkDeliveryReply, MAX_DELIVERY_REQUEST_BYTES)
# The model log's replica keys only. The reply is empty once a majority has synced the file.
STAGE_MODEL_CHUNKS = Endpoint(
    "/v1/stage-model-chunks", ModelChunkDelivery, MissingChunks, MAX_DELIVERY_REQUEST_BYTES
)
# Authorised like `READ_MIRROR`. The reply is empty if every replica has answered that it lacks a chunk.
READ_MIRROR_CHUNKS = Endpoint("/v1/mirror-chunks", MirrorChunksRequest, Chunks, MAX_CHUNK_REQUEST_BYTES)
READ_PROPOSAL = Endpoint("/v1/proposal", MirrorRequest, Proposal, MAX_ROSTER_CHAIN_BYTES)
# The model log's replica keys only. Idempotent, because the revision never decreases.
RAISE_PROPOSAL_REVISION = Endpoint(
    "/v1/raise-proposal-revision", RevisionRequest, RevisionReply, MAX_ROSTER_CHAIN_BYTES
)
