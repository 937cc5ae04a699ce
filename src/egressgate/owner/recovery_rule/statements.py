"""The input of a recovery's decision: the gate's log after its refill, and what each source has stated."""

import enum
from dataclasses import dataclass

from egressgate.ledger.commands import Action
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger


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


@dataclass(frozen=True, slots=True, kw_only=True)
class StatedHead:
    generation: int
    head: TreeHead  # A claim of a size alone has `UNKNOWN_ROOT`. A lost successor's roster alone has size 0.
    relation: LogRelation


@dataclass(frozen=True, slots=True, kw_only=True)
class SourceStatement:
    """A source's evidence counts whatever its status, so one witness can veto without its quorum."""

    kind: SourceKind
    status: SourceStatus = SourceStatus.ANSWERED
    heads: tuple[StatedHead, ...] = ()
    commands: LogRelation = LogRelation.PREFIX  # Unacknowledged ones count, because they may be logged.
    rosters: LogRelation = LogRelation.PREFIX  # Without branches that are unwitnessed or superseded.


@dataclass(frozen=True, slots=True, kw_only=True)
class RecoveryFacts:
    ledger: SiteLedger  # The gate's committed state, witnessed or not.
    # The newest witnessed state that has a period and precedes every lost, forked or late entry. It can be
    # of an ended generation. None if there is no such state.
    proven_ledger: SiteLedger | None
    statements: tuple[SourceStatement, ...]
    time_seconds: (
        int  # Read after every head. Both quorums agree on it, because a later date is irreversible.
    )
    lacks_archived_stop: bool = False
    lacks_registered_withdrawal: bool = False
    is_archive_stale: bool = False  # The archive lacks a logged command, so it can lack a lost one too.
    # Those that were logged or signed after `proven_ledger`, and the highest budget that the owner states.
    later_actions: tuple[Action, ...] = ()
