"""The state that a replica derives from its records: each log's mirror and rosters, and the plan proposal.

Memory holds one ledger for each log. Leaves stay in the replica's log.
"""

import asyncio
import contextlib
import functools
import hashlib
import itertools
import sqlite3
from collections.abc import Callable, Iterable
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from egressgate.api.targeted_proposals import TargetedProposals
from egressgate.errors import CorruptStateError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.entries import CommandEntry, PayloadLostEntry, ReleaseEntry, verify_retained_payload
from egressgate.ledger.log_state import MAX_RUN_LENGTH, Entry, Leaf, LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.environment import Environment
from egressgate.shard.erasure_index import ErasureIndex, StoredErasures
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.shard.log_kinds import MirroredLedger, ModelLogCopy
from egressgate.shard.membership import ShardMembership
from egressgate.shard.mirror_files import FileRow, MirrorFiles
from egressgate.shard.records import (
    CompactedMirror,
    DropBranch,
    DropRosters,
    FinishCompaction,
    MirrorLeaves,
    Record,
    SkipDamagedRecord,
    StoreConflict,
    StoreErasure,
    StoreProposal,
    StoreProposalRevision,
    StoreRosters,
    StoreTargetedProposals,
    decode_record,
    encode_record,
)
from egressgate.shard.segments import Segment, SegmentReader
from egressgate.shard.snapshot import (
    ERASURE_KEY_PREFIX,
    PROPOSAL_KEY,
    REVISION_KEY,
    ROSTERS_ORIGIN,
    TARGETED_KEY,
    MirrorState,
    Snapshot,
    SnapshotHead,
    build_proposal_head,
)
from egressgate.storage.tables import ScheduleRebuild, Table
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.note import parse_note

MAX_CONFLICT_COUNT = 8  # For each log.
# The cost of a replay, in releases. A command can cost as much as a search for a budget's cap, 2.5 ms.
_MAX_BLOCKING_REPLAY_COST = 8192
_COMMAND_COST = 128
_PLAN_BYTES_PER_COST = 256


class Replay(msgspec.Struct, frozen=True):
    """The result of applying a record's leaves to a copy of their mirror's ledger."""

    ledger: MirroredLedger
    head: SnapshotHead
    plans: dict[str, bytes]  # The plans that the leaves approve, by digest.
    file_rows: list[FileRow]
    lost_positions: tuple[tuple[int, int], ...]


class PreparedTransfer(msgspec.Struct, frozen=True):
    """Consecutive records of one mirror, which a peer has replayed."""

    last_record: MirrorLeaves
    replay: Replay  # Of all of them.
    segments: list[Segment]


class _PlanReference(msgspec.Struct, frozen=True, array_like=True, tag="plan/1"):
    sha256: str


class _StoredSiteLedger(SiteLedger, kw_only=True):
    """A plan is most of a ledger's size, and the table `plans` has it. Rows of release 0.2.0 include it."""

    plan: bytes | _PlanReference | None = None  # type: ignore[assignment]


class _Totals(msgspec.Struct):
    log_count: int = 0
    leaf_count: int = 0
    conflict_count: int = 0
    proposal: StoreProposal | None = None
    plan_digests: list[str] = []  # A row's checksum cannot show that the row is missing.
    damaged_indexes: list[int] = []
    advance_link_counts: dict[str, int] = {}  # By the key of each `advance_chain`.
    proposal_revision: int = 0
    erasures: StoredErasures = msgspec.field(default_factory=StoredErasures)
    targeted: TargetedProposals = TargetedProposals()
    membership: ShardMembership = ShardMembership()


class ShardStore:
    def __init__(
        self, environment: Environment, read_record: Callable[[int], bytes], schedule_rebuild: ScheduleRebuild
    ) -> None:
        self.files = MirrorFiles(environment, self.get_snapshot, schedule_rebuild)
        self._read_record = read_record
        self._schedule_rebuild = schedule_rebuild
        self._mirrors: dict[str, MirrorState[Any]] = {}  # By the generation's origin, dropped ones too.
        self._snapshots: dict[str, Snapshot] = {}  # By key, in the order of their last change.
        self._change_count = 0  # A reload does not reset it, so that a peer's cursor misses nothing.
        self._changed_mirrors: dict[int, MirrorState[Any]] = {}
        # While it is set, `apply_record` takes this in place of a second decoding and replay.
        self.prepared_record: tuple[Record, Replay | None] | None = None
        self.prepared_transfer: PreparedTransfer | None = None  # Likewise, for several records.
        self.totals = _Totals()
        self.erasures = ErasureIndex(self.totals.erasures)
        self.dropped_branch_count = 0
        self._replaying_origins: set[str] = set()

    def load_state(self, database: sqlite3.Connection) -> None:
        create_table = functools.partial(Table, database, self._schedule_rebuild)
        self._mirror_tables: dict[type, Table[MirrorState[Any]]] = {  # Each is by log ID.
            SiteLedger: create_table("mirrors", MirrorState[_StoredSiteLedger]),
            ModelLogCopy: create_table("model_mirrors", MirrorState[ModelLogCopy]),
        }
        self._plan_table: Table[bytes] = create_table("plans", bytes)  # By digest.
        self._chain_table: Table[RosterNotes] = create_table("advance_chains", RosterNotes)  # By key.
        self._totals_table: Table[_Totals] = create_table("totals", _Totals)
        self._mirrors, self._snapshots = {}, {}
        self.totals = totals = self._totals_table.find_value(0, 0) or _Totals()
        self.erasures = ErasureIndex(totals.erasures)
        self.files.load_state(database, self.erasures)
        self.segments = SegmentReader(
            create_table("segments", Segment), self._read_record, self._schedule_rebuild, self.erasures
        )
        mirrors = [
            mirror
            for table in self._mirror_tables.values()
            for mirror in table.list_values_after(0, -1, totals.log_count + 1)
        ]
        if (len(mirrors), sum(each.ledger.size for each in mirrors)) != (totals.log_count, totals.leaf_count):
            raise CorruptStateError("the stored mirrors do not match the stored totals")
        find_plan = functools.cache(self.find_plan)
        for mirror in mirrors:
            self._set_mirror(_insert_plan(mirror, find_plan), record_index=0)
            if mirror.conflicts:
                self._schedule_orphan_removal(mirror)
            if mirror.file_leaf_count:
                self.files.schedule_check(mirror.ledger.chain.enrolment.origin)
        for key, link_count in list(totals.advance_link_counts.items()):
            if len(notes := self._chain_table.find_value(0, key) or ()) != link_count:
                raise CorruptStateError(f"the derived state lacks the rosters of {key}")
            self._set_advance_chain(key, verify_chain(notes), record_index=0)
        for key, facts in totals.erasures.facts.items():
            self._set_erasure_facts(key, facts, record_index=0)
        if totals.proposal is not None:
            self._set_proposal(totals.proposal, record_index=0)
        if totals.targeted != TargetedProposals():
            self._set_targeted_proposals(totals.targeted, record_index=0)
        if totals.proposal_revision:
            self._set_revision(totals.proposal_revision, record_index=0)
        self._changed_mirrors.clear()

    def apply_record(self, index: int, data: bytes) -> None:
        """Skip a record that does not fit. A replay meets such records after a damaged one."""
        if (transfer := self.prepared_transfer) is not None:
            if index == transfer.segments[-1].record_index:
                self._append_segments(transfer.last_record, transfer.replay, transfer.segments)
            return
        record, replay = self.prepared_record or (decode_record(data), None)
        if isinstance(record, MirrorLeaves):
            with contextlib.suppress(VerificationError):
                self._append_leaves(record, replay or self.replay_leaves(record), index, len(data))
        elif isinstance(record, StoreRosters):
            with contextlib.suppress(VerificationError):
                chain = self.get_snapshot(record.key).extend_chain(record)
                self._chain_table.buffer_values(0, [(record.key, chain.notes)])
                self._set_advance_chain(record.key, chain, index)
        elif isinstance(record, DropRosters):
            self._set_advance_chain(record.key, None, index)
        elif isinstance(record, SkipDamagedRecord):
            self.totals.damaged_indexes.append(index)
        elif isinstance(record, StoreProposal):
            # Of two proposals with the same rank, release 0.1.0 kept the later one.
            if self.totals.proposal is None or self.totals.proposal.time <= record.time:
                self._set_proposal(record, index)
        elif isinstance(record, StoreTargetedProposals):
            self._set_targeted_proposals(self.totals.targeted.merge_proposals(record.targeted), index)
        elif isinstance(record, StoreProposalRevision):
            self._set_revision(max(record.revision, self.totals.proposal_revision), index)
        elif isinstance(record, StoreErasure):
            facts = self.erasures.get_facts(record.key).merge_facts(record.facts)
            self._set_erasure_facts(record.key, facts, index)
        elif isinstance(record, ShardMembership):
            self.totals.membership = record
        elif isinstance(record, FinishCompaction):
            for compacted in record.mirrors:
                self._record_compaction(compacted)
        elif self.is_new_record(record):
            mirror = self._mirrors[record.origin]
            conflicts = (*mirror.conflicts[1 - MAX_CONFLICT_COUNT :], record.checkpoint)
            conflicts = tuple(dict.fromkeys(conflicts))
            self._set_mirror(
                replace(mirror, conflicts=conflicts, is_dropped=type(record) is DropBranch), index
            )
            self.totals.conflict_count += 1
            if type(record) is DropBranch:
                self.dropped_branch_count += 1
                self.erasures.stored.compacted.clear()  # The branch's commands no longer strip new records.
                self._schedule_orphan_removal(mirror)
            if (key := mirror.ledger.chain.enrolment.origin) in self.files.keys:
                self.files.schedule_check(key)

    def _schedule_orphan_removal(self, mirror: MirrorState[Any]) -> None:
        """`PayloadRemover` deletes a dropped branch's files. The model log's orphans may be staged ones."""
        if not (enrolment := mirror.ledger.chain.enrolment).is_model_log:
            self.erasures.changed_keys[enrolment.origin] = None

    def finish_batch(self) -> None:
        """Do nothing: requests wait for a sync or for a peer, not for a change of state."""

    def save_state(self) -> None:
        self.segments.table.flush_values()
        self.files.table.flush_values()
        self._chain_table.flush_values()
        for ledger_type, table in self._mirror_tables.items():
            changes = self._changed_mirrors.items()
            table.write_values(
                0, [(key, _remove_plan(each)) for key, each in changes if type(each.ledger) is ledger_type]
            )
        self._totals_table.write_values(0, [(0, self.totals)])
        self._changed_mirrors.clear()

    def is_new_record(self, record: Record) -> bool:
        """Return whether `record` would change the state, provided that it is valid."""
        if isinstance(record, SkipDamagedRecord | FinishCompaction | ShardMembership):
            return False
        if isinstance(record, StoreErasure):
            facts = self.erasures.get_facts(record.key)
            return facts.merge_facts(record.facts) != facts
        if isinstance(record, StoreProposal):
            return (build_proposal_head(record),) > self.get_snapshot(PROPOSAL_KEY).heads
        if isinstance(record, StoreTargetedProposals):
            return self.totals.targeted.merge_proposals(record.targeted) != self.totals.targeted
        if isinstance(record, StoreProposalRevision):
            return record.revision > self.totals.proposal_revision
        if isinstance(record, StoreRosters):
            snapshot = self.get_snapshot(record.key)
            return snapshot.extend_chain(record).notes != (snapshot.chain.notes if snapshot.chain else ())
        if isinstance(record, DropRosters):
            return any(head.root == record.sha256 for head in self.get_snapshot(record.key).heads)
        mirror = self.find_mirror(record.origin)
        if isinstance(record, MirrorLeaves):
            return record.start + len(record.leaves) > (mirror.ledger.size if mirror else 0)
        if mirror is None:
            return False
        if isinstance(record, StoreConflict):
            known_texts = [parse_note(note).text for note in mirror.conflicts]
            return (
                len(known_texts) < MAX_CONFLICT_COUNT
                and parse_note(record.checkpoint).text not in known_texts
            )
        return mirror.checkpoint == record.checkpoint

    def replay_leaves(self, record: MirrorLeaves) -> Replay:
        """Check that the record's new leaves extend this replica's prefix. It checks no cosignature."""
        ledger, leaves = self._start_replay(record)
        return self.finish_replay(
            record, ledger, leaves, ledger.apply_leaves(leaves, verify_retained_payload)[0]
        )

    def extends_mirror(self, record: MirrorLeaves) -> bool:
        """Return whether the hashes of the record's new leaves lead to its checkpoint. It needs no replay."""
        try:
            ledger, leaves = self._start_replay(record)
        except VerificationError:
            return False
        ledger.frontier.append_entries([leaf.entry for leaf in leaves])
        checkpoint = Checkpoint(record.origin, ledger.size, ledger.frontier.compute_root())
        return record.checkpoint.startswith(checkpoint.encode() + b"\n")

    async def replay_in_steps(self, record: MirrorLeaves) -> Replay:
        """Like `replay_leaves`, but other tasks run meanwhile. Each log has one such replay at a time."""
        origin, mirror = record.origin, self.find_mirror(record.origin)
        if origin in self._replaying_origins:
            raise UnavailableError(f"this replica is still verifying earlier leaves of {origin}")
        ledger, leaves = self._start_replay(record)
        self._replaying_origins.add(origin)
        try:
            entries = await apply_leaves_in_steps(ledger, leaves)
        finally:
            self._replaying_origins.remove(origin)
        if self.find_mirror(origin) is not mirror:
            raise UnavailableError(f"the mirror of {origin} changed while its new leaves were verified")
        return self.finish_replay(record, ledger, leaves, entries)

    def _start_replay(self, record: MirrorLeaves) -> tuple[MirroredLedger, list[Leaf]]:
        mirror = self.find_mirror(record.origin)
        ledger = mirror.ledger.copy_state() if mirror else record.ledger_type()
        if not record.start <= ledger.size < record.start + len(record.leaves):
            raise VerificationError("append-position", f"the leaves do not continue {ledger.size} entries")
        return ledger, record.leaves[ledger.size - record.start :]

    def finish_replay(
        self, record: MirrorLeaves, ledger: MirroredLedger, leaves: list[Leaf], entries: list[Entry]
    ) -> Replay:
        # The result must be the tree of the record's checkpoint.
        checkpoint = ledger.build_checkpoint()
        if not record.checkpoint.startswith(checkpoint.encode() + b"\n"):
            raise VerificationError("checkpoint-root", f"the checkpoint is not that of {ledger.size} entries")
        # A rotated owner key can sign another branch of the rosters that precede their entries.
        advance_chain = self.get_snapshot(ledger.chain.enrolment.origin).advance_chain
        if advance_chain is not None and not ledger.chain.supersedes_branch(advance_chain):
            advance_chain.select_longer(ledger.chain)
        plans = {
            entry.payload_sha256: leaf.payload
            for entry, leaf in zip(entries, leaves, strict=True)
            if type(entry) is CommandEntry and entry.payload_sha256 is not None
        }
        file_rows = [
            _build_file_row(index, files, entries[index - ledger.size])
            for index, files in enumerate(map(ledger.list_files, leaves), ledger.size - len(leaves))
            if files
        ]
        losses = tuple(
            (entry.generation, entry.index) for entry in entries if type(entry) is PayloadLostEntry
        )
        head = SnapshotHead(checkpoint.origin, checkpoint.size, checkpoint.root)
        return Replay(ledger, head, plans, file_rows, losses)

    def get_snapshot(self, key: str) -> Snapshot:
        return self._snapshots.get(key) or Snapshot(key)

    def list_changed_snapshots(self, change_count: int) -> list[Snapshot]:
        """Return the snapshots that are newer than `change_count`, oldest first."""
        newest_first = reversed(self._snapshots.values())
        return list(itertools.takewhile(lambda each: each.change_count > change_count, newest_first))[::-1]

    def find_mirror(self, origin: str) -> MirrorState[MirroredLedger] | None:
        mirror = self._mirrors.get(origin)
        return None if mirror is None or mirror.is_dropped else mirror

    def list_dropped_origins(self) -> set[str]:
        """Return those of the sites' dropped logs that no other branch has replaced."""
        return {
            origin
            for origin, mirror in self._mirrors.items()
            if mirror.is_dropped and type(mirror.ledger) is SiteLedger
        }

    def get_stored_bytes(self, origin: str) -> int:
        return self._mirrors[origin].stored_bytes

    def find_plan(self, plan_sha256: str) -> bytes | None:
        plan = self._plan_table.find_value(0, plan_sha256)
        if plan is None and plan_sha256 in self.totals.plan_digests:
            raise self._schedule_rebuild(f"the derived state lacks plan {plan_sha256}")
        return plan

    def _append_leaves(self, record: MirrorLeaves, replay: Replay, index: int, size_bytes: int) -> None:
        previous = self.find_mirror(record.origin)
        start_frontier = (previous.ledger if previous else record.ledger_type()).frontier
        self._append_segments(
            record, replay, [Segment(start_frontier, replay.ledger.size, index, size_bytes)]
        )

    def _append_segments(self, record: MirrorLeaves, replay: Replay, segments: list[Segment]) -> None:
        """`record` is that of the last of `segments`."""
        previous, totals = self.find_mirror(record.origin), self.totals
        log_id = previous.log_id if previous else totals.log_count
        self.segments.table.buffer_values(log_id, [(segment.end, segment) for segment in segments])
        if replay.plans:
            self._plan_table.write_values(0, list(replay.plans.items()))
            totals.plan_digests = list(dict.fromkeys([*totals.plan_digests, *replay.plans]))
        earlier = self._mirrors.get(record.origin)  # Unlike `previous`, it may be a dropped branch.
        conflicts, stored_bytes = (earlier.conflicts, earlier.stored_bytes) if earlier else ((), 0)
        stored_bytes += sum([each.record_size_bytes for each in segments])
        stored_bytes += count_plan_charge(replay.plans.values())
        mirror = MirrorState(
            log_id,
            replay.ledger,
            record.checkpoint,
            record.time,
            conflicts,
            stored_bytes=stored_bytes,
            file_leaf_count=(previous.file_leaf_count if previous else 0) + len(replay.file_rows),
            lost_positions=(previous.lost_positions if previous else ()) + replay.lost_positions,
        )
        self._set_mirror(mirror, segments[-1].record_index, replay.head)
        if replay.file_rows or replay.lost_positions:
            key = replay.ledger.chain.enrolment.origin
            self.files.add_rows(key, mirror, replay.file_rows, has_losses=bool(replay.lost_positions))
        totals.log_count += previous is None
        totals.leaf_count += replay.ledger.size - segments[0].start_frontier.size

    def _set_mirror(
        self, mirror: MirrorState[Any], record_index: int, head: SnapshotHead | None = None
    ) -> None:
        ledger, chain = mirror.ledger, mirror.ledger.chain
        head = head or SnapshotHead(chain.roster.origin, ledger.size, ledger.frontier.compute_root())
        self._mirrors[head.origin] = self._changed_mirrors[mirror.log_id] = mirror
        previous = self.get_snapshot(chain.enrolment.origin)
        logs = [
            each
            for each in zip(previous.heads, previous.mirrors, strict=False)
            if each[0].origin != head.origin
        ]
        if not mirror.is_dropped:
            logs.append((head, mirror))
        if len(logs) > 1:
            logs.sort(key=lambda each: each[1].ledger.chain.roster.generation)
        heads, mirrors = zip(*logs, strict=True) if logs else ((), ())
        self._set_snapshot(Snapshot(previous.key, heads, mirrors, None, record_index, self._change_count + 1))
        if previous.advance_chain is not None:
            self._set_advance_chain(previous.key, previous.advance_chain, record_index)
        self._update_erasures(previous.key)

    def _update_erasures(self, key: str) -> None:
        if self.erasures.update_selections(self.get_snapshot(key)) and key in self.files.keys:
            self.files.schedule_check(key)

    def _set_erasure_facts(self, site_key: str, facts: ErasureFacts, record_index: int) -> None:
        self.erasures.stored.facts[site_key] = facts
        digest = hashlib.sha256(encode_record(StoreErasure(site_key, facts))).digest()
        head = SnapshotHead(ERASURE_KEY_PREFIX + site_key, 0, digest)
        self._set_snapshot(Snapshot(head.origin, (head,), (), None, record_index, self._change_count + 1))
        self._update_erasures(site_key)

    def _record_compaction(self, compacted: CompactedMirror) -> None:
        """After a damaged record, the mirror may lack the command, and may store those payloads again."""
        if (mirror := self.find_mirror(compacted.origin)) is None:
            return
        snapshot = self.get_snapshot(mirror.ledger.chain.enrolment.origin)
        if self.erasures.get_selection(snapshot.key, mirror.generation).covers_selection(compacted.erased):
            self.erasures.stored.compacted[compacted.origin] = compacted.erased
        if compacted.stored_bytes < mirror.stored_bytes:
            self._set_mirror(replace(mirror, stored_bytes=compacted.stored_bytes), snapshot.record_index)

    def _set_advance_chain(self, key: str, chain: RosterChain | None, record_index: int) -> None:
        """Once the leaves have all of `chain`, the heads equal those of a replica that never stored it."""
        previous = self.get_snapshot(key)
        mirrors, heads = previous.mirrors, previous.heads[: len(previous.mirrors)]
        mirrored = previous.mirrored_chain
        if chain is None or (
            mirrored and (len(chain.notes) <= len(mirrored.notes) or mirrored.supersedes_branch(chain))
        ):
            chain = None
            self.totals.advance_link_counts.pop(key, None)
        else:
            heads += (SnapshotHead(ROSTERS_ORIGIN, len(chain.notes), bytes.fromhex(chain.head_sha256)),)
            self.totals.advance_link_counts[key] = len(chain.notes)
        self._set_snapshot(Snapshot(key, heads, mirrors, None, record_index, self._change_count + 1, chain))

    def _set_proposal(self, record: StoreProposal, record_index: int) -> None:
        self.totals.proposal = record
        heads = (build_proposal_head(record),)
        self._set_snapshot(Snapshot(PROPOSAL_KEY, heads, (), record, record_index, self._change_count + 1))

    def _set_targeted_proposals(self, targeted: TargetedProposals, record_index: int) -> None:
        self.totals.targeted = targeted
        digest = hashlib.sha256(encode_record(StoreTargetedProposals(targeted))).digest()
        heads, change_count = (SnapshotHead(TARGETED_KEY, 0, digest),), self._change_count + 1
        self._set_snapshot(
            Snapshot(TARGETED_KEY, heads, (), None, record_index, change_count, None, targeted)
        )

    def _set_revision(self, revision: int, record_index: int) -> None:
        self.totals.proposal_revision = revision
        heads = (SnapshotHead(REVISION_KEY, revision, b""),)
        self._set_snapshot(Snapshot(REVISION_KEY, heads, (), None, record_index, self._change_count + 1))

    def _set_snapshot(self, snapshot: Snapshot) -> None:
        self._change_count = snapshot.change_count
        self._snapshots.pop(snapshot.key, None)
        self._snapshots[snapshot.key] = snapshot


def count_plan_charge(plans: Iterable[bytes]) -> int:
    """The table has a second copy of each plan. The least charge for one also bounds `plan_digests`."""
    return sum(max(len(plan), 2**18) for plan in plans)


def is_replay_costly(record: MirrorLeaves) -> bool:
    """Return whether a site's `record` needs `replay_in_steps`, because it could delay the other sites."""
    costs = (
        1
        if leaf.entry.startswith(b'{"type":"release"')
        else _COMMAND_COST + len(leaf.payload) // _PLAN_BYTES_PER_COST
        for leaf in record.leaves
    )
    return record.ledger_type is SiteLedger and sum(costs) > _MAX_BLOCKING_REPLAY_COST


async def apply_leaves_in_steps(ledger: LogState, leaves: list[Leaf]) -> list[Entry]:
    entries: list[Entry] = []
    while (start := len(entries)) < len(leaves):
        await asyncio.sleep(0)
        entries += ledger.apply_run(leaves[start : start + MAX_RUN_LENGTH], verify_retained_payload)[0]
    return entries


def _build_file_row(index: int, files: list[PayloadFile], entry: Entry) -> FileRow:
    windows = (entry.get_first_window(), entry.window) if isinstance(entry, ReleaseEntry) else None
    return FileRow(index, tuple(files), windows)


def _remove_plan(mirror: MirrorState[Any]) -> MirrorState[Any]:
    if (plan := getattr(mirror.ledger, "plan", None)) is None:
        return mirror
    return replace(mirror, ledger=replace(mirror.ledger, plan=_PlanReference(compute_digest(plan))))


def _insert_plan(mirror: MirrorState[Any], find_plan: Callable[[str], bytes | None]) -> MirrorState[Any]:
    if not isinstance(mirror.ledger, _StoredSiteLedger):
        return mirror
    fields = asdict(mirror.ledger)
    if isinstance(reference := fields["plan"], _PlanReference):
        if (plan := find_plan(reference.sha256)) is None:
            raise CorruptStateError(f"the derived state lacks plan {reference.sha256}")
        fields["plan"] = plan
    return replace(mirror, ledger=SiteLedger(**fields))
