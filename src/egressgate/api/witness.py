"""What an egressgate witness offers beyond C2SP tlog-witness.

A log sends `POST /add-checkpoint` with its roster epoch in `ROSTER_EPOCH_HEADER`. A witness answers 404 for
an unknown origin and 403 if its own chain is older; the log then calls `ADD_ROSTER` and tries again.
A witness keeps one chain for each site, and cosigns only that chain's newest generation, whether or not the
newest roster lists it. The note may hold other witnesses' cosignatures, which is how a witness learns that a
checkpoint reached its quorum.
"""

import contextlib
import random
from collections.abc import Iterable
from typing import Annotated, Self

import msgspec

from egressgate.api import rosters
from egressgate.api.log import Message
from egressgate.errors import AuthorizationError
from egressgate.ledger.canonical import Count
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.roster import TreeHead, Witness
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import Call, Endpoint
from egressgate.transport.signed import Credentials

ADD_CHECKPOINT_PATH = "/add-checkpoint"
ROSTER_EPOCH_HEADER = "egressgate-roster-epoch"
ROOT_PREFIX_BYTES = 12
MAX_LOG_SIZE_COUNT = 32
MAX_BATCHED_LOG_COUNT = 256
MAX_FENCING_TOKEN_COUNT = 256
MAX_BATCHED_LOG_BYTES = 32 * 2**10  # Bounds the reply to an unauthenticated request.


AddRoster = rosters.ChainRequest


class LogQuery(Message, frozen=True, kw_only=True, omit_defaults=True):
    origin: str  # Of any generation. Its random suffix is the capability to read the checkpoint.
    lists_trees: bool = False  # Whether a `LogReport` has `trees`. Only a recovery needs them.


class CosignedTree(msgspec.Struct, frozen=True, array_like=True):
    """It distinguishes the branches that restores create. No verifier of the log relies on it."""

    size: Count
    root_prefix: bytes

    @classmethod
    def from_checkpoint(cls, checkpoint: Checkpoint) -> Self:
        return cls(checkpoint.size, checkpoint.root[:ROOT_PREFIX_BYTES])


def build_listed_head(size: int, root: bytes) -> TreeHead:
    """A witness lists only a prefix of the root, so zero bytes fill the rest."""
    return TreeHead(size, root[:ROOT_PREFIX_BYTES].ljust(len(EMPTY_ROOT), b"\0").hex())


def is_listed_head(head: TreeHead) -> bool:
    """Return whether `head` stands for a `CosignedTree` whose entries no copy has: zeros end its root."""
    return not any(bytes.fromhex(head.root)[ROOT_PREFIX_BYTES:])


# Ends each run of `replaced_trees`. A tree extends the earlier ones of its run only.
RUN_SEPARATOR = CosignedTree(0, b"")


class LogReport(Message, frozen=True, kw_only=True, omit_defaults=True):
    roster_notes: RosterNotes  # The site's longest known chain, later generations included; empty if unknown.
    checkpoint: bytes | None  # The newest checkpoint held for the origin, with the log's signatures.
    trees: tuple[
        CosignedTree, ...
    ] = ()  # The last cosigned trees, oldest first. Each extends the one before.
    replaced_trees: tuple[CosignedTree, ...] = ()  # Earlier ones, which it left without a consistency proof.


class Closure(msgspec.Struct, frozen=True):
    is_closed: bool  # The owner has closed the site, or the vendor has removed it.


class KnownCheckpoints(Message, frozen=True, kw_only=True):
    roster_notes: RosterNotes
    checkpoints: list[bytes]  # The newest cosigned note and the newest quorum-witnessed note, where held.

    def count_bytes(self) -> int:
        return sum(map(len, self.roster_notes)) + sum(map(len, self.checkpoints))


class LogQueryBatch(Message, frozen=True, kw_only=True):
    queries: Annotated[list[LogQuery], msgspec.Meta(min_length=1, max_length=MAX_BATCHED_LOG_COUNT)]

    def __post_init__(self) -> None:
        # Otherwise a client that knows one origin could obtain the largest reply.
        if len({query.origin for query in self.queries}) != len(self.queries):
            raise ValueError("queries lists an origin twice")


class KnownCheckpointsBatch(Message, frozen=True, kw_only=True):
    replies: list[KnownCheckpoints | None]  # One for each query. None means that it must be sent by itself.


def build_reply_batch(replies: Iterable[KnownCheckpoints | None]) -> KnownCheckpointsBatch:
    return KnownCheckpointsBatch(
        replies=[each if each and each.count_bytes() <= MAX_BATCHED_LOG_BYTES else None for each in replies]
    )


class LogSize(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    origin: str  # Of any generation.
    size: Count


class LogSizes(Message, frozen=True, kw_only=True):
    logs: Annotated[list[LogSize], msgspec.Meta(max_length=MAX_LOG_SIZE_COUNT)]


class LongerLogs(Message, frozen=True, kw_only=True):
    indexes: list[Count]  # Of the logs that have a larger checkpoint or a later generation at this witness.


class LogRoot(LogSize, frozen=True, forbid_unknown_fields=True):
    root: bytes


class LogRoots(Message, frozen=True, kw_only=True):
    logs: Annotated[list[LogRoot], msgspec.Meta(max_length=MAX_LOG_SIZE_COUNT)]


class DifferingLogs(LongerLogs, frozen=True, kw_only=True):
    other_indexes: list[Count]  # Of the others whose checkpoint here is a smaller or a different tree.


class FencingTokens(Message, frozen=True, kw_only=True):
    tokens: Annotated[
        list[Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]],
        msgspec.Meta(max_length=MAX_FENCING_TOKEN_COUNT),
    ]


# See `witness/link_admission.py`. Idempotent, and durable before the reply if a key has signed the request.
ADD_ROSTER = rosters.ADD_ROSTER
# Signed by any key; the audience is the name of the witness's key, which signs the reply. It reports only
# durable state, and a witness without its marker first catches up on the log.
REPORT_LOG = Endpoint("/v1/report", LogQuery, LogReport)
# Unsigned, for a witness that is catching up. Every witness and every shard replica answers from whatever
# it holds, verified or not, because the caller verifies the contents.
READ_KNOWN_CHECKPOINTS = Endpoint("/v1/known-checkpoints", LogQuery, KnownCheckpoints)
# The same for several logs.
READ_KNOWN_CHECKPOINTS_BATCH = Endpoint("/v1/known-checkpoints-batch", LogQueryBatch, KnownCheckpointsBatch)
# Unsigned, at a shard, for a witness's stop check.
READ_CLOSURE = Endpoint("/v1/closure", LogQuery, Closure)
# Unsigned, for the vendor's operator, which then gets the proof for each from `READ_KNOWN_CHECKPOINTS`.
FIND_LONGER_LOGS = Endpoint("/v1/longer-logs", LogSizes, LongerLogs)
# The same by digest.
FIND_DIFFERING_LOGS = Endpoint("/v1/differing-logs", LogRoots, DifferingLogs)
# Between witnesses. The reply has the tokens of the key that signed the request, and then the unsigned ones.
EXCHANGE_FENCING_TOKENS = Endpoint("/v1/fencing-tokens", FencingTokens, FencingTokens)


async def send_endorsed_links(
    http: HttpClient,
    target: Witness,
    page: AddRoster,
    keys: Iterable[SigningKey],
    random_source: random.Random,
    timeout_seconds: float,
) -> None:
    """Send `page` under each of `keys` until `target` accepts one, and otherwise without a signature.

    The sender does not know which roster the witness holds. The reply has no signature.
    """

    async def send_call(credentials: Credentials | None) -> None:
        call = Call(ADD_ROSTER, page, credentials)
        call.decode_verified_reply(await http.send_request(target.url, call.request, timeout_seconds))

    witness_key = parse_verifier_key(target.key)
    for key in keys:
        with contextlib.suppress(AuthorizationError):
            await send_call(Credentials(key, witness_key.name, witness_key, random_source))
            return
    await send_call(None)
