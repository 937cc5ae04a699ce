"""Gathers the facts of the gate and of the owner's own sources, and passes them to `decide_recovery`."""

import dataclasses
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import msgspec
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.merge_state import format_withdrawal_command, is_covered
from egressgate.api.recovery_facts import (
    READ_RECOVERY_FACTS,
    FactsQuery,
    GateFacts,
    SourceKind,
    SourceStatement,
)
from egressgate.api.successor import GET_PREDECESSOR, PredecessorQuery
from egressgate.errors import ConflictError, NotFoundError, UpgradeNeededError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Action, SetBudget, Withdraw
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, TreeHead
from egressgate.owner.archive import Archive
from egressgate.owner.files import read_json_file, write_json_file
from egressgate.owner.recovery.decision import (
    ContinueDecision,
    RecoveryDecision,
    SuccessorDecision,
    WaitDecision,
    decide_recovery,
)
from egressgate.owner.recovery.evidence import Evidence
from egressgate.owner.recovery.facts import RecoveryFacts
from egressgate.owner.recovery.result import Successor
from egressgate.owner.recovery.statements import OwnerSources
from egressgate.owner.recovery.successor import SuccessorDraft, get_shared_command_position
from egressgate.owner.session import LogSession
from egressgate.owner.supersession import ReplaceKey, refuse_new_key

_DECISION_FILE_NAME = "unsigned-successor.json"


@dataclass(frozen=True, slots=True, kw_only=True)
class RecoverySettings:
    """The options of `gate recover`."""

    skips_former_shard: bool = False
    skips_lost_witnesses: bool = False
    skips_model_log: bool = False
    accepted_branches: tuple[str, ...] = ()
    highest_epsilon: str | None = None  # Of a budget that the archive lacks.
    replace_key: ReplaceKey = refuse_new_key  # It writes a new key, to repeat a rotation of another branch.
    accepts_successor: Callable[[Successor], bool] = lambda _: True


DEFAULT_SETTINGS = RecoverySettings()


@dataclass(frozen=True, slots=True, kw_only=True)
class SourceAssessment:
    decision: RecoveryDecision
    facts: GateFacts
    cause: str  # Why a successor would be needed.
    diverged_sequence: int | None  # From it, the gate has other commands than the archive.
    lost_withdrawals: tuple[Withdraw, ...]
    lacks_witnesses: bool
    refillable_count: int  # In a dry run, the entries that a refill would copy.

    def list_repeat_commands(self, draft: SuccessorDraft | None = None) -> tuple[str, ...]:
        """Return the command that repeats each of `lost_withdrawals`, unless `draft` covers it."""
        repeated = [action for action, _ in (draft.actions if draft else ()) if isinstance(action, Withdraw)]
        uncovered = (
            withdrawal for withdrawal in self.lost_withdrawals if not is_covered(withdrawal, repeated)
        )
        return tuple(dict.fromkeys(map(format_withdrawal_command, uncovered)))

    def describe_wait(self) -> str | None:
        return self.decision.reason if isinstance(self.decision, WaitDecision) else None


class _UnsignedDecision(msgspec.Struct, frozen=True):
    ended_generation: int
    declared_end: TreeHead
    time_seconds: int  # As in `RecoveryFacts`.
    format: Literal[1] = 1


async def assess_sources(
    session: LogSession,
    settings: RecoverySettings,
    evidence: Evidence,
    refill: gate.RecoveryReply | None = None,
) -> SourceAssessment:
    """Without `refill`, it is a dry run, in which the gate states the log that a refill would leave."""
    archived = session.archive.find_chain()
    query = FactsQuery(
        roster_notes=archived.notes if archived else (),
        lost_chains=evidence.lost_chains,
        skips_former_shard=settings.skips_former_shard,
        skips_lost_witnesses=settings.skips_lost_witnesses,
        previews_refill=refill is None,
    )

    # 1. The owner's sources come first, because the proven prefix must precede each of their vetoing heads.
    ledger = stored_ledger = (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger
    if refill is None:
        facts = await _fetch_facts(session, query, refill)
        ledger, notes = facts.ledger, facts.roster_notes
    else:
        notes = refill.roster_notes if refill.last_witnessed else ledger.roster_notes
    sources = OwnerSources(session, evidence, verify_chain(notes), ledger, stored_ledger)
    await sources.read_sources(skips_model_log=settings.skips_model_log)

    # 2. The gate reads the witnesses and the shards, and then the time.
    query = replace(
        query, max_proven_position=sources.find_max_proven_position(), owner_heads=sources.list_lost_heads()
    )
    facts = await _fetch_facts(session, query, refill)
    if (facts.ledger.next_sequence, facts.roster_notes) != (ledger.next_sequence, notes):
        raise ConflictError("the log has changed during the recovery; run `egressgate gate recover` again")

    # 3. One pure function decides.
    statements = sources.list_statements(
        facts, settings.accepted_branches, skips_model_log=settings.skips_model_log
    )
    lost_withdrawals = sources.list_lost_withdrawals(facts)
    actions = [*facts.later_actions, *facts.returned_actions, *sources.audited_actions]
    actions += _list_archived_actions(session.archive, facts, sources.diverged_sequence)
    if settings.highest_epsilon is not None:
        budgets = [facts.ledger.newest_budget, *actions]
        actions += [
            replace(budget, epsilon=settings.highest_epsilon)
            for budget in budgets
            if isinstance(budget, SetBudget)
        ]
    archived_commands = session.archive.list_commands(facts.ledger.chain.roster.generation)
    archived_sequences = {copy.command.sequence for copy in archived_commands}
    decision = _decide_at_signed_time(
        session.archive,
        RecoveryFacts(
            ledger=facts.ledger,
            proven_ledger=facts.proven_ledger,
            statements=statements,
            time_seconds=facts.time_seconds,
            lacks_archived_stop=session.archive.has_stop() or sources.has_lost_pause,
            lacks_registered_withdrawal=bool(lost_withdrawals),
            is_archive_stale=(
                settings.highest_epsilon is not None
                or not archived_sequences.issuperset(range(facts.ledger.next_sequence))
            ),
            later_actions=tuple(actions),
        ),
    )
    if refill and refill.last_witnessed and isinstance(decision, ContinueDecision):
        raise ConflictError("the halted log has become complete; run `egressgate gate recover` again")
    halt_reason = (await session.call_endpoint(gate.GET_POLICY, Empty())).halt_reason
    return SourceAssessment(
        decision=decision,
        facts=facts,
        cause=(halt_reason or "a source holds entries that the log lacks").partition(";")[0],
        diverged_sequence=sources.diverged_sequence,
        lost_withdrawals=lost_withdrawals,
        lacks_witnesses=bool(refill and refill.lacks_witnesses),
        refillable_count=facts.previewed_count,
    )


def store_decision_time(archive: Archive, decision: SuccessorDecision) -> None:
    """Keep the statements that await detached signatures the same on a later day."""
    unsigned = _UnsignedDecision(
        decision.ended_generation, decision.declared_end, decision.time_seconds - CLOCK_TOLERANCE_SECONDS
    )
    write_json_file(archive.directory / _DECISION_FILE_NAME, unsigned)


def _decide_at_signed_time(archive: Archive, facts: RecoveryFacts) -> RecoveryDecision:
    """An earlier time still follows every lost entry, as long as the declared end is the same."""
    decision, path = decide_recovery(facts), archive.directory / _DECISION_FILE_NAME
    if not (isinstance(decision, SuccessorDecision) and path.exists()):
        return decision
    unsigned = read_json_file(path, _UnsignedDecision)
    if (unsigned.ended_generation, unsigned.declared_end) != (
        decision.ended_generation,
        decision.declared_end,
    ):
        return decision
    earlier = decide_recovery(dataclasses.replace(facts, time_seconds=unsigned.time_seconds))
    return earlier if type(earlier) is type(decision) else decision


def _list_archived_actions(archive: Archive, facts: GateFacts, diverged_sequence: int | None) -> list[Action]:
    """Return every action that the owner has signed since the proven prefix, logged or not."""
    proven_position = facts.proven_ledger.command_position if facts.proven_ledger else (0, 0)
    first_position = min(proven_position, get_shared_command_position(facts.ledger, diverged_sequence))
    return [
        candidate.command.action
        for generation in range(verify_chain(facts.roster_notes).roster.generation + 1)
        for copy in archive.list_commands(generation)
        if (generation, copy.command.sequence) >= first_position
        for candidate in copy.list_candidates()
    ]


async def _fetch_facts(
    session: LogSession, query: FactsQuery, refill: gate.RecoveryReply | None
) -> GateFacts:
    try:
        return await session.call_endpoint(READ_RECOVERY_FACTS, query)
    except NotFoundError as error:
        if refill is None or refill.last_witnessed is not None:
            raise UpgradeNeededError(
                "upgrade needed: the gate's leader runs 0.6.0; upgrade every replica, or use the "
                "command of 0.6.0"
            ) from error
    # A leader of 0.6.0 has compared its log with the witnesses and the shards during the refill.
    branch = (await session.call_endpoint(GET_PREDECESSOR, PredecessorQuery())).branches[0]
    return GateFacts(
        ledger=branch.ledger,
        withdrawals=branch.withdrawals,
        proven_ledger=None,
        later_actions=[],
        statements=(SourceStatement(kind=SourceKind.WITNESSES), SourceStatement(kind=SourceKind.SHARD)),
        time_seconds=None,
        roster_notes=branch.ledger.roster_notes,
    )
