"""The input of a recovery's decision: the gate's log after its refill, and what each source has stated."""

from dataclasses import dataclass

from egressgate.api.recovery_facts import SourceStatement
from egressgate.ledger.commands import Action
from egressgate.ledger.site_ledger import SiteLedger


@dataclass(frozen=True, slots=True, kw_only=True)
class RecoveryFacts:
    ledger: SiteLedger  # The gate's committed state, witnessed or not.
    # The newest witnessed state that has a period and precedes every lost, forked or late entry. It can be
    # of an ended generation. None if there is no such state.
    proven_ledger: SiteLedger | None
    statements: tuple[SourceStatement, ...]
    # Read after every head. None unless both quorums agree on it, because a later date is irreversible.
    time_seconds: int | None
    lacks_archived_stop: bool = False
    lacks_registered_withdrawal: bool = False
    is_archive_stale: bool = False  # The archive lacks a logged command, so it can lack a lost one too.
    # Those that were logged or signed after `proven_ledger`, and the highest budget that the owner states.
    later_actions: tuple[Action, ...] = ()
