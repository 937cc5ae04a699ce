"""Compares the gate's log, by digest, with each source that only the owner's machine can read."""

import asyncio
import datetime
from collections.abc import Callable, Collection, Sequence

from egressgate.api import gate
from egressgate.api.merge_state import is_covered
from egressgate.api.recovery_facts import (
    GateFacts,
    LogRelation,
    PrefixPosition,
    SourceKind,
    SourceStatement,
    SourceStatus,
    StatedHead,
)
from egressgate.api.recovery_heads import find_bounded_range, list_vetoing_heads, truncate_root
from egressgate.errors import AuthorizationError, EgressGateError, VerificationError
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Action, Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.evidence import (
    Evidence,
    ModelLogClaims,
    has_gate_prefix,
    read_checkpoint,
    read_tree_head,
)
from egressgate.owner.session import LogSession, find_diverged_sequence
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class OwnerSources:
    """One reading of those sources. A successor would extend `chain`.

    `ledger` is the gate's state after the refill. Only in a dry run does it follow `stored_ledger`.
    """

    def __init__(
        self,
        session: LogSession,
        evidence: Evidence,
        chain: RosterChain,
        ledger: SiteLedger,
        stored_ledger: SiteLedger,
    ) -> None:
        self._session, self._evidence, self._chain = session, evidence, chain
        self._ledger, self._stored_ledger = ledger, stored_ledger
        self._gate_sizes = {ledger.chain.roster.generation: ledger.size}
        self._shared_positions: dict[StatedHead, PrefixPosition] = {}  # Of each head that the gate lacks.
        self._claims = ModelLogClaims()
        self._model_log = SourceStatement(kind=SourceKind.MODEL_LOG)
        self._is_read_refused = False
        self._statements: list[SourceStatement] = []
        self.audited_actions: list[Action] = []  # Of the auditor's commands that the gate lacks.
        self.diverged_sequence: int | None = None  # From it, the gate has other commands than the archive.
        self.has_lost_pause = False

    async def read_sources(self, *, skips_model_log: bool) -> None:
        if self._ledger.chain.roster.generation:
            reply = await self._session.call_endpoint(gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))
            sizes = {head.generation: read_checkpoint(head.checkpoint).size for head in reply.heads}
            self._gate_sizes = sizes | self._gate_sizes
        self.diverged_sequence = await find_diverged_sequence(self._session, self._stored_ledger)
        is_diverged = self.diverged_sequence is not None
        self.has_lost_pause = self._session.archive.has_lost_pause(self._ledger, is_diverged=is_diverged)
        self._statements = [
            await self._read_archive(),
            await self._read_auditor(),
            await self._read_witnesses(),
        ]
        self._model_log = await self._read_model_log(is_skippable=skips_model_log)

    def list_lost_heads(self) -> tuple[StatedHead, ...]:
        """Omit the vendor's claims, which the gate would restate as the witnesses' evidence."""
        return tuple(stated for statement in self._statements for stated in statement.heads)

    def find_max_proven_position(self) -> PrefixPosition | None:
        return min(
            (
                position
                for head, position in self._shared_positions.items()
                if list_vetoing_heads(self._ledger, [head])
            ),
            default=None,
        )

    def list_statements(
        self, facts: GateFacts, accepted_branches: Collection[str], *, skips_model_log: bool
    ) -> tuple[SourceStatement, ...]:
        """Return every source's statement. A successor would excuse a false claim of the vendor in audits."""
        statements, model_log = (*facts.statements, *self._statements), self._model_log
        # The model log accepts no key of an abandoned roster branch, so it is read after the successor.
        if self._is_read_refused and any(
            statement.rosters is not LogRelation.PREFIX for statement in statements
        ):
            model_log = _build_model_log_failure(model_log.failure, is_skipped=True)
        other_heads = [stated for statement in statements for stated in statement.heads]
        for claim in list_vetoing_heads(facts.ledger, model_log.heads):
            if claim.head.root not in accepted_branches and not self._is_corroborated(claim, other_heads):
                model_log = _build_model_log_failure(
                    f"a model version has used {claim.head.size} entries, which are not those of this log. "
                    "If the gate was restored, keep the releaser stopped, and pass --accept-branch "
                    f"{claim.head.root}, which starts a successor log. Otherwise the vendor's claim is "
                    "false: export an audit as evidence, and pass --skip-model-log",
                    is_skipped=skips_model_log,
                )
        return (*statements, model_log)

    def list_lost_withdrawals(self, facts: GateFacts) -> tuple[Withdraw, ...]:
        """Return each withdrawal that the model log has, and the gate lacks."""
        ledger = facts.ledger
        if ledger.is_closed or (ledger.chain.roster.generation and ledger.closed_through is None):
            return ()
        return tuple(
            withdrawal
            for withdrawal in self._claims.withdrawals
            if (withdrawal.last_window or datetime.date.max) > (ledger.closed_through or datetime.date.min)
            and not is_covered(withdrawal, facts.withdrawals)
        )

    def _is_corroborated(self, claim: StatedHead, other_heads: Sequence[StatedHead]) -> bool:
        return any(
            copy.generation == claim.generation and copy.has_prefix(claim.head)
            for copy in self._evidence.audited_copies
        ) or any(
            truncate_root(stated.head) == truncate_root(claim.head)
            or (claim.relation is LogRelation.LONGER and claim.head.size <= stated.head.size)
            for stated in other_heads
            if stated.generation == claim.generation
        )

    async def _read_archive(self) -> SourceStatement:
        archive, ledger, heads = self._session.archive, self._ledger, []
        own_generation = ledger.chain.roster.generation
        for generation in range(self._chain.roster.generation + 1):
            acknowledged_heads = list(map(read_tree_head, archive.list_checkpoints(generation)))
            heads += await self._compare_heads(generation, acknowledged_heads)
        if (bounded := find_bounded_range(ledger)) is not None and any(
            copy.acknowledgement and copy.acknowledgement.index >= bounded.start
            for copy in archive.list_commands(own_generation - 1)
        ):
            head = TreeHead(bounded.stop + 1, UNKNOWN_ROOT)
            heads.append(self._state_lost_head(own_generation - 1, head, bounded.start))
        if (generation := self._chain.roster.generation) > own_generation:
            heads.append(self._state_lost_head(generation, TreeHead(0, EMPTY_ROOT.hex()), shared_size=0))
        # A log has all of a bootstrap's commands or none.
        has_lost_command = archive.list_lost_closure_files(ledger) or any(
            copy.acknowledgement or not copy.is_in_bootstrap
            for copy in archive.list_commands(own_generation, ledger.next_sequence)
        )
        has_lost_roster = self._chain.notes != ledger.roster_notes or archive.list_lost_branches()
        commands = LogRelation.LONGER if has_lost_command else LogRelation.PREFIX
        return SourceStatement(
            kind=SourceKind.ARCHIVE,
            heads=tuple(heads),
            commands=commands if self.diverged_sequence is None else LogRelation.FORKED,
            rosters=LogRelation.LONGER if has_lost_roster else LogRelation.PREFIX,
        )

    async def _read_auditor(self) -> SourceStatement:
        heads = []
        for copy in self._evidence.audited_copies:
            if copy.generation > self._chain.roster.generation:
                failure = (
                    f"the auditor's state has generation {copy.generation}, which follows other rosters or a "
                    "lost owner key. Restore the owner's archive and keys from that time, or move the "
                    "auditor's state_directory away. The budget then omits that generation's releases"
                )
                return SourceStatement(kind=SourceKind.AUDITOR, status=SourceStatus.SILENT, failure=failure)
            head_count = copy.ledger.size
            shared_size = await self._count_shared_heads(copy.generation, copy.compute_head, head_count)
            if shared_size < head_count:
                is_fork = shared_size < self._gate_sizes.get(copy.generation, 0)
                head = copy.compute_head(head_count)
                heads.append(self._state_lost_head(copy.generation, head, shared_size, is_fork=is_fork))
                if list_vetoing_heads(self._ledger, heads[-1:]):
                    entries = (
                        entry for entry in copy.entries[shared_size:] if isinstance(entry, CommandEntry)
                    )
                    self.audited_actions += [entry.parse_command().action for entry in entries]
        commands = LogRelation.LONGER if self.audited_actions else LogRelation.PREFIX
        return SourceStatement(kind=SourceKind.AUDITOR, heads=tuple(heads), commands=commands)

    async def _read_witnesses(self) -> SourceStatement:
        heads, roster = [], self._chain.roster
        for note in self._evidence.witness_checkpoints:
            if read_checkpoint(note).origin == roster.origin:
                heads += await self._compare_heads(roster.generation, [read_tree_head(note)])
        return SourceStatement(kind=SourceKind.WITNESSES, heads=tuple(heads))

    async def _read_model_log(self, *, is_skippable: bool) -> SourceStatement:
        remaining_seconds = max(0.0, self._session.deadline - asyncio.get_running_loop().time())
        timeout_seconds = (
            min(CALL_TIMEOUT_SECONDS, remaining_seconds / 6) if is_skippable else remaining_seconds / 2
        )
        try:
            if self._evidence.fetch_claims is not None:
                self._claims = await self._evidence.fetch_claims(self._chain, timeout_seconds)
        except EgressGateError as error:
            self._is_read_refused = isinstance(error, AuthorizationError | VerificationError)
            remedy = "restore any newer archive" if self._is_read_refused else "retry when it answers"
            return _build_model_log_failure(
                f"the model log has not shown whether a restore lost merged releases; {remedy}, "
                f"or pass --skip-model-log. The gate can then noise those releases again: {error}",
                is_skipped=is_skippable,
            )
        if (generation := max(self._claims.heads, default=0)) > self._chain.roster.generation:
            return _build_model_log_failure(
                f"a model version has used generation {generation}, which no other source has. Restore the "
                "owner's archive from that time, or pass --skip-model-log. The budget then omits that log",
                is_skipped=is_skippable,
            )
        heads = []
        for generation, used_heads in self._claims.heads.items():
            heads += await self._compare_heads(generation, used_heads)
        return SourceStatement(kind=SourceKind.MODEL_LOG, heads=tuple(heads))

    async def _compare_heads(self, generation: int, heads: Sequence[TreeHead]) -> list[StatedHead]:
        """Return the last of one source's growing `heads`, if the gate lacks it."""
        count = await self._count_shared_heads(generation, lambda number: heads[number - 1], len(heads))
        if count == len(heads):
            return []
        gate_size = self._gate_sizes.get(generation, 0)
        is_fork = heads[count].size <= gate_size
        shared_size = (heads[count - 1].size if count else 0) if is_fork else gate_size
        return [self._state_lost_head(generation, heads[-1], shared_size, is_fork=is_fork)]

    async def _count_shared_heads(
        self, generation: int, get_head: Callable[[int], TreeHead], head_count: int
    ) -> int:
        """Bisect for the number of leading heads that the gate has. `get_head` counts from 1."""
        low, high, number = 0, head_count + 1, head_count
        while number > low:
            is_shared = await self._has_prefix(generation, get_head(number))
            low, high = (number, high) if is_shared else (low, number)
            number = (low + high) // 2
        return low

    async def _has_prefix(self, generation: int, head: TreeHead) -> bool:
        stored_end, end = (
            (ledger.chain.roster.generation, ledger.size) for ledger in (self._stored_ledger, self._ledger)
        )
        return stored_end < (generation, head.size) <= end or await has_gate_prefix(
            self._session, generation, head
        )

    def _state_lost_head(
        self, generation: int, head: TreeHead, shared_size: int, *, is_fork: bool = False
    ) -> StatedHead:
        own_generation = self._ledger.chain.roster.generation
        position = PrefixPosition(generation, shared_size)
        if generation > own_generation:  # A log that has passed its declared end ran beside its successor.
            end_size = map_final_heads(self._chain)[own_generation].size
            is_fork, position = self._ledger.size > end_size, PrefixPosition(own_generation, end_size)
        relation = LogRelation.FORKED if is_fork else LogRelation.LONGER
        stated = StatedHead(generation=generation, head=head, relation=relation)
        self._shared_positions[stated] = min(position, self._shared_positions.get(stated, position))
        return stated


def _build_model_log_failure(failure: str, *, is_skipped: bool) -> SourceStatement:
    status = SourceStatus.SKIPPED if is_skipped else SourceStatus.SILENT
    return SourceStatement(kind=SourceKind.MODEL_LOG, status=status, failure=failure)
