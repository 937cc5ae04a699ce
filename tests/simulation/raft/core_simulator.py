"""Drives the real `RaftCore` and `RaftStorage` one event at a time, checking Raft's invariants after each.

There is no clock: a schedule decides which packet arrives, which sync finishes and which timer fires next.
"""

import random
from collections.abc import Callable, Coroutine, Iterable
from typing import NamedTuple
from unittest.mock import patch

from egressgate.errors import VerificationError
from egressgate.raft.core import RaftCore
from egressgate.raft.leader import Leadership
from egressgate.raft.membership import MembershipReader
from egressgate.raft.messages import Message
from egressgate.raft.replica import MemberState
from egressgate.raft.storage import RaftStorage
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import EntryKind
from egressgate.storage.log_window import LogWindow
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import Backup, Drive


class Packet(NamedTuple):
    sender_id: int
    receiver_id: int
    message: Message


class PendingSync:
    """Suspends a write at each sync, so that a schedule can crash the member there."""

    def __await__(self):
        yield


def advance_coroutine(coroutine: Coroutine) -> bool:
    """Run `coroutine` to its next sync. Return whether it has finished."""
    try:
        coroutine.send(None)
    except StopIteration:
        return True
    return False


class Member:
    def __init__(self, member_id: int, member_count: int, generator: random.Random) -> None:
        self.member_id = member_id
        self._member_count = member_count
        self._random = generator
        self.drive = Drive(generator)
        self.drive.wait_for_sync = PendingSync
        self.has_lost_data = False  # Until the member is verified again.
        self.write: Coroutine | None = None
        self.start_process()

    @property
    def leadership(self) -> Leadership | None:
        return self.core.role if isinstance(self.core.role, Leadership) else None

    def start_process(self) -> None:
        if self.write is not None:
            self.write.close()
        self.write = None
        self.now_seconds = 0.0
        self.checked_index = 0
        self.reads: list[tuple[Leadership, int, int, int]] = []
        storage = self.storage = RaftStorage(self.drive.attach_disk())
        opening = storage.open_storage()
        while not advance_coroutine(opening):
            pass
        incarnation = self._random.randrange(1, 2**62)
        vote, log = storage.votes.head.vote, LogWindow(storage.log)
        self.replica = MemberState(
            self.member_id, self._member_count, incarnation, storage.is_verified, vote, log, 0
        )
        self.core = RaftCore(self.replica, RaftTiming(), self.now_seconds)


class CoreSimulator:
    def __init__(self, member_count: int, seed: int = 0) -> None:
        self.random = random.Random(seed)
        self.members = [Member(member_id, member_count, self.random) for member_id in range(member_count)]
        self.member_ids = list(range(member_count))
        self.packets: list[Packet] = []
        self.delivered_packets: list[Packet] = []
        self.committed: list[tuple[bytes, int]] = []  # Per index: the digest, and the term that committed it.
        self._leaders: dict[int, Leadership] = {}
        self._proposal_count = 0

    def deliver_packet(self, packet: Packet) -> None:
        member = self.members[packet.receiver_id]
        self.delivered_packets.append(packet)
        try:
            member.core.handle_message(packet.sender_id, packet.message, member.now_seconds)
        except VerificationError as error:
            raise ViolationError("committed-entry-changed", str(error)) from error
        self._flush_effects(member)

    def advance_write(self, member_id: int) -> None:
        member = self.members[member_id]
        if advance_coroutine(member.write):
            member.write = None
            member.core.confirm_write()
            self._flush_effects(member)

    def fire_timer(self, member_id: int) -> None:
        member = self.members[member_id]
        member.now_seconds = max(member.now_seconds, member.core.deadline_seconds)
        member.core.handle_timer(member.now_seconds)
        self._flush_effects(member)

    def start_campaign(self, candidate_id: int, voter_ids: Iterable[int]) -> None:
        """Make the voters give up on their leader, and the candidate start a pre-vote."""
        for member_id in {candidate_id, *voter_ids}:
            member = self.members[member_id]
            member.core.step_down(member.now_seconds)
            if member.core.leader_id is not None:
                member.core.handle_disconnect(member.core.leader_id, member.now_seconds)
            if member.write is None:
                self._flush_effects(member)
                while member.write is not None:  # The probe of its disk, which precedes any pre-vote.
                    self.advance_write(member_id)
        self.fire_timer(candidate_id)

    def start_election(self, member_id: int) -> None:
        """Skip the pre-vote, as a successor of version 0.2.0 does. Safety must not depend on it."""
        member = self.members[member_id]
        member.core._start_election(member.now_seconds)
        self._flush_effects(member)

    def propose_record(self, member_id: int) -> None:
        member = self.members[member_id]
        if member.leadership is not None:
            self._proposal_count += 1
            member.leadership.append_entry(EntryKind.APPLICATION, b"%d" % self._proposal_count)
            self._flush_effects(member)

    def request_read(self, member_id: int) -> None:
        member = self.members[member_id]
        if member.leadership is not None:
            member.reads.append((member.leadership, *member.leadership.request_read(), len(self.committed)))
            self._flush_effects(member)

    def start_transfer(self, member_id: int) -> None:
        member = self.members[member_id]
        if member.leadership is not None:
            member.leadership.start_transfer()
            self._flush_effects(member)

    def exclude_members(self, leader_id: int, member_ids: Iterable[int]) -> None:
        """Ask with sequence 0, which every member has answered. Safety must not depend on silence."""
        member = self.members[leader_id]
        if member.leadership is not None:
            with patch.object(member.leadership, "list_replied_ids", lambda _: frozenset()):
                member.leadership.exclude_members(frozenset(member_ids), 0)
            self._flush_effects(member)

    def force_membership(self, member_ids: Iterable[int]) -> None:
        """Give `member_ids` an administrator's statement that their disks are intact."""
        incarnations = {member_id: self.members[member_id].replica.incarnation for member_id in member_ids}
        for member in self.members:
            member.replica.forced_incarnations = incarnations if member.member_id in incarnations else {}

    def restart_process(self, member_id: int) -> None:
        self.members[member_id].start_process()

    def reboot_host(self, member_id: int) -> None:
        self.members[member_id].drive.lose_power()
        self.restart_process(member_id)

    def take_backup(self, member_id: int) -> Backup:
        return self.members[member_id].drive.take_backup()

    def restore_backup(self, member_id: int, backup: Backup) -> None:
        self.members[member_id].drive.restore_backup(backup)
        self.members[member_id].has_lost_data = True
        self.restart_process(member_id)

    def run_events(
        self,
        member_ids: Iterable[int],
        max_event_count: int = 1000,
        is_held: Callable[[Packet], bool] = lambda _: False,
    ) -> None:
        """Deliver packets and finish syncs among `member_ids`, until none is left. Other packets wait."""
        member_ids = sorted(member_ids)
        for _ in range(max_event_count):
            writer_ids = [member_id for member_id in member_ids if self.members[member_id].write is not None]
            packet_index = next(
                (
                    index
                    for index, packet in enumerate(self.packets)
                    if packet.sender_id in member_ids
                    and packet.receiver_id in member_ids
                    and not is_held(packet)
                ),
                None,
            )
            if writer_ids and (packet_index is None or self.random.random() < 0.5):
                self.advance_write(self.random.choice(writer_ids))
            elif packet_index is not None:
                self.deliver_packet(self.packets.pop(packet_index))
            else:
                return

    def _flush_effects(self, member: Member) -> None:
        if member.replica.is_verified and not member.storage.is_verified:
            member.storage.mark_verified()
            member.has_lost_data = False
        ready = member.core.take_ready(member.now_seconds)
        self.packets += [Packet(member.member_id, *addressed) for addressed in ready.messages]
        if ready.write is not None:
            member.write = member.storage.store_changes(ready.write)
            advance_coroutine(member.write)
        self._check_leader(member)
        self._check_commits(member)
        self._check_reads(member)
        self._check_membership(member)
        member.replica.log.evict_entries(member.replica.commit_index)

    def _check_leader(self, member: Member) -> None:
        leadership = member.leadership
        if leadership is None or self._leaders.get(leadership.term) is leadership:
            return
        if self._leaders.setdefault(leadership.term, leadership) is not leadership:
            raise ViolationError("two-leaders", f"term {leadership.term} has a second leader")
        for index, (digest, commit_term) in enumerate(self.committed, start=1):
            if commit_term < leadership.term and not member.replica.log.contains_prefix(index, digest):
                raise ViolationError("committed-entry-lost", f"leader {member.member_id} lacks entry {index}")

    def _check_commits(self, member: Member) -> None:
        replica = member.replica
        for index in range(member.checked_index + 1, replica.commit_index + 1):
            digest = replica.log.get_position(index).digest
            if index > len(self.committed):
                self.committed.append((digest, replica.vote.term))
            if self.committed[index - 1][0] != digest:
                raise ViolationError("committed-entry-changed", f"two entries committed at index {index}")
        member.checked_index = replica.commit_index

    def _check_membership(self, member: Member) -> None:
        if member.leadership is not None:
            replica = member.replica
            _, stored = MembershipReader(replica.log, replica.member_count).find_newest_entry()
            if stored != member.leadership.membership:
                raise ViolationError(
                    "membership-lost", f"member {member.member_id} would restart with {stored}"
                )

    def _check_reads(self, member: Member) -> None:
        for leadership, sequence, index, committed_count in member.reads:
            if leadership.confirmed_read_sequence >= sequence and index < committed_count:
                raise ViolationError("stale-read", f"a read at index {index} missed entry {committed_count}")
        member.reads = [read for read in member.reads if read[0].confirmed_read_sequence < read[1]][-4:]
