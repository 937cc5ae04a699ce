"""What the gate and the sources that only it can read state for the owner's decision on a recovery."""

import enum
from typing import NamedTuple

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Message
from egressgate.ledger.canonical import Count
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.commands import Action, Withdrawal
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.rpc import Endpoint


class SourceKind(enum.Enum):
    WITNESSES = "witnesses"  # One source, which has answered once a quorum of each active roster has.
    SHARD = "shard"
    FORMER_SHARD = "former-shard"
    ARCHIVE = "archive"
    MODEL_LOG = "model-log"
    AUDITOR = "auditor"


class SourceStatus(enum.Enum):
    ANSWERED = "answered"
    SILENT = "silent"
    SKIPPED = "skipped"  # Silent, and the owner has chosen not to wait. A source that answers is ANSWERED.


class LogRelation(enum.Enum):
    """How a source's entries, commands or rosters compare with those of the gate's log."""

    PREFIX = "prefix"  # The log has all of them.
    LONGER = "longer"  # The log lacks some, and nothing shows a contradiction.
    FORKED = "forked"  # The two differ at some position.


class StatedHead(Message, frozen=True, kw_only=True):
    generation: Count
    head: TreeHead  # A claim of a size alone has `UNKNOWN_ROOT`. A lost successor's roster alone has size 0.
    relation: LogRelation


class SourceStatement(Message, frozen=True, kw_only=True):
    """A source's evidence counts whatever its status, so one witness can veto without its quorum."""

    kind: SourceKind
    status: SourceStatus = SourceStatus.ANSWERED
    heads: tuple[StatedHead, ...] = ()
    commands: LogRelation = LogRelation.PREFIX  # Unacknowledged ones count, because they may be logged.
    rosters: LogRelation = LogRelation.PREFIX  # Without branches that are unwitnessed or superseded.
    failure: str = ""  # Why a silent or skipped source has not answered, and the remedy.


class PrefixPosition(NamedTuple):
    generation: Count
    size: Count


class FactsQuery(Message, frozen=True, kw_only=True):
    roster_notes: RosterNotes = ()  # The owner's chain. It names the services that the log has lost.
    lost_chains: tuple[RosterNotes, ...] = ()  # Of the shards that neither the log nor `roster_notes` names.
    skips_former_shard: bool = False
    skips_lost_witnesses: bool = False
    # The end of the prefix that the log is known to share with every vetoing source of the owner.
    max_proven_position: PrefixPosition | None = None
    # Of the owner's sources. The witnesses' statement repeats, as forks, those that their trees contradict.
    owner_heads: tuple[StatedHead, ...] = ()
    previews_refill: bool = False  # State the log that a refill would leave, and write nothing.


class GateFacts(Message, frozen=True, kw_only=True):
    ledger: SiteLedger  # The committed state, witnessed or not. A pending stop does not show as a pause.
    withdrawals: list[Withdrawal]  # Of `ledger`. Each ends by the date on which it was logged.
    # The newest witnessed state that has a period and precedes every lost, forked or late entry, from a
    # replay. It can be of an ended generation. None if there is no such state.
    proven_ledger: SiteLedger | None
    later_actions: list[Action]  # Of the log's commands after `proven_ledger`.
    statements: tuple[SourceStatement, ...]  # Of the witnesses, the present shard and each former shard.
    # Read after every head. None unless a replica majority and a witness quorum agree on it.
    time_seconds: int | None
    # Of the commands that a bounded forfeit took for releases, if the gate or its shard has regained them.
    returned_actions: tuple[Action, ...] = ()
    previewed_count: int = 0  # With `previews_refill`: the entries that a refill would copy.
    roster_notes: RosterNotes = ()  # The selected chain, which a successor extends.
    blocking_chains: tuple[RosterNotes, ...] = ()  # Witnesses' branches that the successor must supersede.


# Role owner. Leader only. It reads every source again, and logs nothing.
READ_RECOVERY_FACTS = Endpoint("/v1/recovery-facts", FactsQuery, GateFacts, 8 * MAX_ROSTER_CHAIN_BYTES)


class ModelLogRead(Message, frozen=True, kw_only=True):
    """A request that the owner sends to the model log. The auditor's key is usually on another machine."""

    roster_notes: RosterNotes  # Its last roster lists the replica key that signs.
    audience: str  # The model log's origin.
    path: str  # That of `READ_LINEAGE` or `READ_SITE_WITHDRAWALS`.
    headers: dict[str, str]
    body: bytes
    nonce: bytes


class SignedHeaders(Message, frozen=True, kw_only=True):
    headers: dict[str, str]  # Those of `sign_request`.


# Role owner. Leader only. InputError for another path.
SIGN_MODEL_LOG_READ = Endpoint(
    "/v1/sign-model-log-read", ModelLogRead, SignedHeaders, 3 * MAX_ROSTER_CHAIN_BYTES
)
