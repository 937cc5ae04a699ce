"""The endpoints that the model log offers to sites.

A site polls `READ_MODEL_HEAD`. Its other requests are signed by an auditor key or a replica key: the audience
is the model log's origin, and the reply key is the log key of the newest roster in `ModelHead.roster_notes`.
"""

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Message
from egressgate.api.payloads import ChunkIndex, Chunks
from egressgate.api.rosters import ChainRequest
from egressgate.ledger.canonical import Count
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.entries import ModelVersion
from egressgate.ledger.payload_file import PayloadFile
from egressgate.lineage.candidates import VersionState
from egressgate.lineage.site_lineage import LineageItem
from egressgate.transport.rpc import Endpoint

PENDING_VERSION_HEADER = "egressgate-pending-version"  # The client accepts `ModelHead.may_omit_version`.
ROSTER_COUNT_HEADER = "egressgate-roster-count"  # The client accepts `ModelHead.committed_roster_count`.


class ModelHeadRequest(Message, frozen=True, kw_only=True):
    origin: str  # Of the model log. Its random suffix is the capability to read the checkpoint.
    known_size: Count = 0
    # If true, only the leader answers, and the reply reflects every version acknowledged before the request.
    # If false, any verified replica answers from its own state, even without a quorum.
    is_linearizable: bool = False


class ModelHead(Message, frozen=True, kw_only=True, omit_defaults=True):
    checkpoint: bytes  # The newest witnessed checkpoint.
    roster_notes: RosterNotes  # The model log's chain; empty if the checkpoint's size is `known_size`.
    # A version after `checkpoint` is committed, or may be on the mirror alone. Set only in a linearizable
    # reply to a request with `PENDING_VERSION_HEADER`.
    may_omit_version: bool = False
    # It includes rosters that are not witnessed yet. Set only in a linearizable reply to a request with
    # `ROSTER_COUNT_HEADER`, and not by a halted log.
    committed_roster_count: Count = 0


class LineageRequest(ChainRequest, frozen=True, kw_only=True):
    """The chain is the site's own. It names the slot."""

    start: Count
    end: Count  # At most the size of a checkpoint from `READ_MODEL_HEAD`.


class LineagePage(Message, frozen=True, kw_only=True):
    items: list[LineageItem]  # From `start`; at least one, and fewer than requested if the page is full.


class ModelRequest(ChainRequest, frozen=True, kw_only=True):
    version: ModelVersion
    accepts_unstable: bool = False  # Otherwise an undecided or rejected candidate is refused.


class ModelChunksRequest(ModelRequest, frozen=True, kw_only=True):
    start: ChunkIndex
    end: ChunkIndex


class ModelDescription(Message, frozen=True, kw_only=True):
    file: PayloadFile  # Its `sha256` must be the manifest's `model_sha256`.


class ModelAdvice(ModelDescription, frozen=True, kw_only=True):
    state: VersionState = "stable"
    is_default: bool = True  # Otherwise the requesting site should run the version's parent.


# Unsigned, because the caller verifies the contents.
READ_MODEL_HEAD = Endpoint(
    "/v1/model-head", ModelHeadRequest, ModelHead, headers=((PENDING_VERSION_HEADER, "1"),)
)
READ_ROSTER_COUNT = Endpoint(
    READ_MODEL_HEAD.path, ModelHeadRequest, ModelHead, headers=((ROSTER_COUNT_HEADER, "1"),)
)
# Any verified replica. One that lacks the entry answers UnavailableError, so the client tries another.
READ_LINEAGE = Endpoint("/v1/lineage", LineageRequest, LineagePage, MAX_ROSTER_CHAIN_BYTES)
# UpgradeNeededError for a model that release 0.6.0 cannot read, which the second path describes too.
# For an undecided candidate, only the leader answers the second.
DESCRIBE_MODEL = Endpoint("/v1/model-file", ModelRequest, ModelDescription, MAX_ROSTER_CHAIN_BYTES)
DESCRIBE_ANY_MODEL = Endpoint("/v1/any-model-file", ModelRequest, ModelAdvice, MAX_ROSTER_CHAIN_BYTES)
READ_MODEL_CHUNKS = Endpoint("/v1/model-chunks", ModelChunksRequest, Chunks, MAX_ROSTER_CHAIN_BYTES)
