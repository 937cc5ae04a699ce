"""Brings this replica and one peer to the same state of one key: each sends the records that the other lacks.

A replica stores only records that extend its own prefix, so an exchange never loses anything of a site.
"""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
from msgspec.structs import asdict, replace

from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.log_state import LogState
from egressgate.ledger.roster import Enrolment
from egressgate.shard.claimed_origins import is_claim_replaceable
from egressgate.shard.membership import ShardMembership
from egressgate.shard.peer_messages import Answer, EpochAnswer, Offer
from egressgate.shard.peers import Peer
from egressgate.shard.record_log import RecordLog
from egressgate.shard.records import (
    DropRosters,
    MirrorLeaves,
    Record,
    StoreConflict,
    StoreErasure,
    StoreProposalRevision,
    StoreRosters,
    StoreTargetedProposals,
    decode_record,
    encode_record,
)
from egressgate.shard.snapshot import (
    ERASURE_KEY_PREFIX,
    REVISION_KEY,
    ROSTERS_ORIGIN,
    TARGETED_KEY,
    Heads,
    MirrorState,
    Snapshot,
)
from egressgate.shard.store import Replay, ShardStore, is_replay_costly

MAX_UNSENT_ANSWER_BYTES = 64 << 20
PAGE_SIZE_BYTES = 1 << 20  # Of the records in one offer or answer. A larger record travels alone.


class Outcome(msgspec.Struct, frozen=True):
    """The end of an exchange. Without `diverged_origins`, the peer has synced exactly `snapshot`."""

    snapshot: Snapshot  # This replica's.
    is_verified: bool  # Whether this replica was verified when it took `snapshot`.
    peer_heads: Heads
    is_peer_verified: bool
    peer_restart_count: int  # From before the offer.
    diverged_origins: frozenset[str]
    is_excluded: bool  # Whether the peer excludes this replica.


class Exchanger:
    def __init__(
        self,
        store: ShardStore,
        log: RecordLog,
        is_verified: Callable[[str], bool],
        check_space: Callable[[Snapshot, int], None],
        is_enrolled: Callable[[Enrolment], bool],
        get_membership: Callable[[], ShardMembership],
    ) -> None:
        self.get_membership = get_membership
        self._check_space = check_space
        self._is_enrolled = is_enrolled
        self._store = store
        self._log = log
        self._is_verified = is_verified
        self._unsent_answers: list[tuple[int, Peer, int, Answer]] = []  # With the index to sync first.
        self._unsent_size_bytes = 0
        self._costly_records: asyncio.Queue[MirrorLeaves] = asyncio.Queue()
        self._costly_origins: set[str] = set()  # Each has one record that is queued or being replayed.

    def store_record(
        self, record: Record, *, encoded: bytes | None = None, replay: Replay | None = None
    ) -> bytes | None:
        """Append `record` and return its encoding, or return None if it would change nothing."""
        self._log.require_loaded()
        if isinstance(record, StoreRosters) and self._replaces_claim(record):
            self.store_record(DropRosters(record.key, self._store.get_snapshot(record.key).heads[-1].root))
        if not self._store.is_new_record(record):
            return None
        if replay is None and isinstance(record, MirrorLeaves):
            replay = self._store.replay_leaves(record)
        if replay is not None and isinstance(record, MirrorLeaves):
            chain = replay.ledger.chain
            if erased := self._store.erasures.get_selection(chain.enrolment.origin, chain.roster.generation):
                leaves = erased.strip_leaves(record.start, record.leaves)
                record, encoded = replace(record, leaves=leaves), None
        self._store.prepared_record = (record, replay)
        try:
            self._log.append_record(encoded := encoded or encode_record(record))
        finally:
            self._store.prepared_record = None
        return encoded

    async def agree_with(self, peer: Peer, key: str, records: list[bytes]) -> Outcome:
        """Exchange until both hold the same heads, or a conflict shows. The first offer carries `records`."""
        previous_heads = None
        while True:
            self._log.require_loaded()
            snapshot, restart_count = self._store.get_snapshot(key), peer.restart_count
            is_verified = self._is_verified(key)
            answer: Answer = await peer.call(Offer(key, snapshot.heads, records + snapshot.list_evidence()))
            peer.record_epoch(answer.epoch if isinstance(answer, EpochAnswer) else 0)
            diverged_origins = answer.diverged_origins + self._store_records(answer.records)
            if answer.heads != snapshot.heads:
                records, own_diverged_origins = self._compare_heads(key, answer.heads)
                diverged_origins += own_diverged_origins
            if answer.heads == snapshot.heads or diverged_origins:
                self._keep_evidence(diverged_origins)
                origins = frozenset(diverged_origins)
                return Outcome(
                    snapshot,
                    is_verified,
                    answer.heads,
                    answer.is_verified,
                    restart_count,
                    origins,
                    isinstance(answer, EpochAnswer) and answer.is_excluded,
                )
            # Each round moves a head, so the lengths of the logs bound the loop.
            if previous_heads == (previous_heads := (snapshot.heads, answer.heads)):
                raise UnavailableError(
                    f"member {peer.member_id} and this one cannot store each other's records"
                )

    def answer_offer(self, peer: Peer, call_id: int, offer: Offer) -> Answer | None:
        """Return the answer if its heads are synced. Otherwise `send_answers_forever` sends it."""
        forked_origins = self._store_records(offer.records)
        snapshot = self._store.get_snapshot(offer.key)
        records, diverged_origins = self._compare_heads(offer.key, offer.heads)
        diverged_origins += forked_origins
        answer = Answer(
            snapshot.heads, records + snapshot.list_evidence(), diverged_origins, self._is_verified(offer.key)
        )
        if (membership := self.get_membership()).epoch:
            is_excluded = peer.member_id in membership.excluded_ids
            answer = EpochAnswer(**asdict(answer), epoch=membership.epoch, is_excluded=is_excluded)
        if snapshot.record_index <= self._log.synced_index:
            return answer
        if self._unsent_size_bytes >= MAX_UNSENT_ANSWER_BYTES:
            raise UnavailableError(f"{len(self._unsent_answers)} answers are waiting for this replica's disk")
        self._unsent_size_bytes += _estimate_size_bytes(answer)
        self._unsent_answers.append((snapshot.record_index, peer, call_id, answer))
        return None

    async def send_answers_forever(self) -> None:
        while True:
            await self._log.wait_for_sync()
            synced_index = self._log.synced_index
            for record_index, peer, call_id, answer in self._unsent_answers:
                if record_index <= synced_index:
                    peer.send_message(call_id, answer)
                    self._unsent_size_bytes -= _estimate_size_bytes(answer)
            self._unsent_answers = [each for each in self._unsent_answers if each[0] > synced_index]

    async def store_costly_records_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._store_costly_record(await self._costly_records.get()))

    async def _store_costly_record(self, record: MirrorLeaves) -> None:
        with contextlib.suppress(EgressGateError):  # The next exchange finds that the record is absent.
            self.store_record(record, replay=await self._store.replay_in_steps(record))
        self._costly_origins.remove(record.origin)

    def _replaces_claim(self, record: StoreRosters) -> bool:
        return (
            record.start == 0
            and is_claim_replaceable(self._store, record.key, self._is_enrolled)
            and self._is_enrolled(verify_chain(record.roster_notes).enrolment)
        )

    def _store_peer_record(self, record: Record, encoded: bytes) -> None:
        if isinstance(record, MirrorLeaves) and self._store.is_new_record(record):
            mirror = self._store.find_mirror(record.origin)
            key = mirror.ledger.chain.enrolment.origin if mirror else record.origin
            self._check_space(self._store.get_snapshot(key), len(encoded))
        if not isinstance(record, MirrorLeaves) or not is_replay_costly(record):
            self.store_record(record, encoded=encoded)
        elif self._store.extends_mirror(record):
            if record.origin not in self._costly_origins:
                self._costly_origins.add(record.origin)
                self._costly_records.put_nowait(record)
            raise UnavailableError(f"a replica is still verifying the leaves of {record.origin}")

    def _store_records(self, records: list[bytes]) -> list[str]:
        """Return the origins of the heads, of either replica, whose roster chains contradict each other."""
        self._log.require_loaded()
        forked_origins = []
        for encoded in records:
            try:
                self._store_peer_record(record := decode_record(encoded), encoded)
            except VerificationError as error:
                # Any other record follows a gap or another tree. The comparison of the heads finds out which.
                if error.check == "roster-fork":
                    forked_origins += [ROSTERS_ORIGIN, *self._list_forked_logs(record)]
        return forked_origins

    def _list_forked_logs(self, record: Record) -> list[str]:
        if isinstance(record, StoreRosters):
            return [mirror.origin for mirror in self._store.get_snapshot(record.key).mirrors[-1:]]
        return [record.origin] if isinstance(record, MirrorLeaves) else []

    def _compare_heads(self, key: str, peer_heads: Heads) -> tuple[list[bytes], list[str]]:
        """Return a page of the records that the peer lacks, and the origins whose heads contradict ours."""
        snapshot = self._store.get_snapshot(key)
        if snapshot.heads == peer_heads:
            return [], []
        if key == REVISION_KEY and snapshot.heads > peer_heads:
            return [encode_record(StoreProposalRevision(snapshot.heads[0].size))], []
        if key.startswith(ERASURE_KEY_PREFIX) and snapshot.heads:
            site_key = key.removeprefix(ERASURE_KEY_PREFIX)
            return [encode_record(StoreErasure(site_key, self._store.erasures.get_facts(site_key)))], []
        if key == TARGETED_KEY and snapshot.heads:
            return [encode_record(StoreTargetedProposals(snapshot.targeted))], []
        if snapshot.proposal is not None:
            return ([encode_record(snapshot.proposal)] if snapshot.heads > peer_heads else []), []
        records: list[bytes] = []
        diverged_origins = []
        peer_heads_by_origin = {head.origin: head for head in peer_heads}
        for mirror in snapshot.mirrors:
            head = peer_heads_by_origin.get(mirror.origin)
            if head is not None and head.size > mirror.ledger.size:
                continue
            if head is not None and head.root != self._store.segments.compute_root(mirror, head.size):
                diverged_origins.append(mirror.origin)
            elif not records:
                records = self._read_page(mirror, head.size if head else 0)
        return records or snapshot.list_missing_rosters(peer_heads), diverged_origins

    def _read_page(self, mirror: MirrorState[LogState], start: int) -> list[bytes]:
        records: list[bytes] = []
        size_bytes = 0
        for segment in self._store.segments.iterate_segments(mirror, start):
            if (size_bytes := size_bytes + segment.record_size_bytes) > PAGE_SIZE_BYTES and records:
                break
            records.append(self._log.read_record(segment.record_index))
        return records

    def _keep_evidence(self, diverged_origins: list[str]) -> None:
        """Store this replica's checkpoint, which is the evidence for the members on the other branch."""
        for mirror in filter(None, map(self._store.find_mirror, diverged_origins)):
            if len(self._store.segments.list_conflicts(mirror)) == len(mirror.conflicts):
                self.store_record(StoreConflict(mirror.origin, mirror.checkpoint))


def _estimate_size_bytes(answer: Answer) -> int:
    return 1024 + sum(map(len, answer.records))
