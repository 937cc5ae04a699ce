"""Builds the input of `decide_recovery` from in-memory logs, and starts the successor that it returns."""

import copy
import dataclasses

from egressgate.api.recovery_facts import LogRelation, SourceKind, SourceStatement, StatedHead
from egressgate.ledger.commands import StartSuccessor
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.decision import REQUIRED_SOURCES, BoundedSuccessor, FullSuccessor
from egressgate.owner.recovery.facts import RecoveryFacts
from tests.support.site_log import SiteLogBuilder
from tests.support.successor import list_opening_actions


def build_stated_head(ledger: SiteLedger, relation: LogRelation = LogRelation.LONGER) -> StatedHead:
    head = TreeHead(ledger.size, ledger.build_checkpoint().root.hex())
    return StatedHead(generation=ledger.chain.roster.generation, head=head, relation=relation)


def build_facts(ledger: SiteLedger, time_seconds: int, *witness_heads: StatedHead) -> RecoveryFacts:
    """All of `ledger` is proven, and every required source has answered."""
    statements = tuple(
        SourceStatement(kind=kind, heads=witness_heads if kind is SourceKind.WITNESSES else ())
        for kind in SourceKind
        if kind in REQUIRED_SOURCES
    )
    return RecoveryFacts(
        ledger=ledger, proven_ledger=ledger, statements=statements, time_seconds=time_seconds
    )


def build_head(
    size: int, relation: LogRelation = LogRelation.LONGER, generation: int = 0, byte: str = "ab"
) -> StatedHead:
    return StatedHead(generation=generation, head=TreeHead(size, byte * 32), relation=relation)


def build_lost_facts(log: SiteLogBuilder, *heads: StatedHead, **changes: object) -> RecoveryFacts:
    """Without `heads`, the witnesses have two more entries than `log`."""
    heads = heads or (build_head(log.ledger.size + 2, generation=log.ledger.chain.roster.generation),)
    return dataclasses.replace(build_facts(log.ledger.copy_state(), log.time_seconds, *heads), **changes)


def copy_log(log: SiteLogBuilder) -> SiteLogBuilder:
    other = copy.copy(log)
    other.ledger, other.leaves, other.tree = log.ledger.copy_state(), [*log.leaves], copy.deepcopy(log.tree)
    return other


def start_decided_successor(log: SiteLogBuilder, decision: BoundedSuccessor | FullSuccessor) -> None:
    """Replace `log` with the paused successor, and open its period. A full forfeit keeps the policy."""
    ledger, generation = log.ledger, decision.ended_generation + 1
    if isinstance(decision, BoundedSuccessor):
        start, plan = decision.start, decision.plan
    else:
        plan = ledger.plan
        start = StartSuccessor(
            budget=ledger.budget,
            next_budget=ledger.next_budget,
            lifetime_cap=ledger.lifetime_cap,
            plan_sha256=compute_payload_digest(plan),
            is_closed=False,
            forfeit=decision.forfeit,
        )
    log.log_key = log.log_key.rename_key(ledger.chain.enrolment.format_origin(generation))
    note = log.sign_roster(
        generation=generation, log_key=log.log_key.verifier.encode(), last_witnessed=decision.declared_end
    )
    log.start_log((*ledger.roster_notes, note))
    for action, payload in list_opening_actions(start, plan):
        log.append_command(action, payload)
    log.open_period()
