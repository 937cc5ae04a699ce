"""One term of leadership: replication, commitment, read barriers and the verification of incarnations."""

import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from egressgate.raft.messages import (
    NO_INCARNATION,
    PARTIAL_FRAME_SEQUENCE,
    AppendReply,
    AppendRequest,
    Message,
    TransferRequest,
)
from egressgate.raft.quorum import QuorumLevel, find_quorum_level
from egressgate.raft.replica import MemberState
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import EntryKind, create_entry

# Unacknowledged data per follower. This also bounds the follower's memory while it catches up.
MAX_IN_FLIGHT_SIZE_BYTES = 4 << 20
MAX_IN_FLIGHT_BATCH_COUNT = 128
_NAMED_INCARNATION = struct.Struct(">BQ")


def count_named_incarnations(data: bytes) -> int:
    return len(data) // _NAMED_INCARNATION.size


@dataclass(slots=True)
class Progress:
    """What the leader knows of one incarnation of one member, itself included."""

    incarnation: int
    is_verified: bool
    next_index: int
    match_index: int = 0
    replied_sequence: int = 0
    unanswered_heartbeat_count: int = 0  # Of those that needed a reply.
    # While probing, only heartbeats are sent. Replies to requests before `probe_sequence` are outdated.
    is_probing: bool = False
    probe_sequence: int = 0
    is_request_due: bool = True
    in_flight: deque[tuple[int, int]] = field(default_factory=deque)  # (last index, size in bytes) per batch
    in_flight_size_bytes: int = 0
    naming_index: int | None = None  # The record of this term that names the unverified incarnation.
    is_verification_granted: bool = False
    transfer_request_count: int = 0
    transfer_reply_sequence: int = 0  # A reply with this sequence follows its last `TransferRequest`.

    def can_send_entries(self) -> bool:
        return (
            not self.is_probing
            and self.in_flight_size_bytes < MAX_IN_FLIGHT_SIZE_BYTES
            and len(self.in_flight) < MAX_IN_FLIGHT_BATCH_COUNT
        )

    def record_match(self, index: int) -> None:
        self.match_index = max(self.match_index, index)
        self.next_index = max(self.next_index, index + 1)
        while self.in_flight and self.in_flight[0][0] <= index:
            self.in_flight_size_bytes -= self.in_flight.popleft()[1]

    def start_probe(self, previous_index: int, sequence: int) -> None:
        self.next_index = max(previous_index, self.match_index) + 1
        self.is_probing = self.is_request_due = True
        self.probe_sequence = sequence
        self.in_flight.clear()
        self.in_flight_size_bytes = 0


class Leadership:
    """It is discarded when the term's leadership ends, so no acknowledgement counts in a later term."""

    def __init__(self, replica: MemberState, timing: RaftTiming, voters: dict[int, tuple[int, bool]]) -> None:
        """`voters` maps the members that elected this leader to their incarnation and verified flag."""
        self._replica = replica
        self._timing = timing
        self.term = replica.vote.term
        self.first_index = replica.log.last.log_index + 1
        self._members = [
            Progress(*voters.get(member_id, (NO_INCARNATION, False)), next_index=self.first_index)
            for member_id in range(replica.member_count)
        ]
        self._own = self._members[replica.member_id]
        self._followers = [(member_id, self._members[member_id]) for member_id in replica.list_peer_ids()]
        self._sequence = 0
        self._requested_read_sequence = 0
        self.confirmed_read_sequence = 0
        # Counting heartbeats instead of seconds keeps this member's own pause from looking like a fault.
        self._heartbeat_sequences: deque[int] = deque(maxlen=2 * timing.reply_heartbeat_count)
        self._stalled_heartbeat_count = 0
        self._blocked_link_seconds = 0.0  # For this long, unanswered heartbeats do not count.
        self._overdue_seconds = 0.0  # For this long, check-quorum has failed.
        self.is_transferring = False
        self._is_transfer_request_due = False
        self._transfer_sequence = 0
        self._successor_id: int | None = None  # None: any follower.
        # Whether the last round of requests makes the next heartbeat unnecessary for one interval.
        self.is_heartbeat_replaced = False
        # The last index and read sequence at the last round that reached every follower.
        self._round_index = self._round_read_sequence = 0
        self._name_incarnations()

    def append_entry(self, kind: EntryKind, data: bytes) -> int:
        log = self._replica.log
        log.append_entry(create_entry(log.last, self.term, kind, data))
        return log.last.log_index

    def request_read(self) -> tuple[int, int]:
        """Return the sequence that a quorum must confirm, and the index that must be applied, for a read."""
        self._requested_read_sequence = self._sequence + 1
        self._schedule_requests()
        return self._requested_read_sequence, max(self._replica.commit_index, self.first_index)

    def list_current_followers(self, index: int) -> list[int]:
        """Return the followers that have synced the log up to `index`."""
        return [member_id for member_id, progress in self._followers if progress.match_index >= index]

    def is_follower_silent(self, member_id: int) -> bool:
        return self._members[member_id].unanswered_heartbeat_count > 1

    def get_applicable_index(self) -> int:
        """Return the index after which this term's entries wait for a sync of this member or its quorum."""
        replica = self._replica
        if not self._own.is_verified:  # Its commits may wait for an absent member instead.
            return replica.log.durable_index
        return min(replica.log.durable_index, max(replica.commit_index, self.first_index - 1))

    def is_own_sync_behind(self) -> bool:
        """Return whether a majority may do without this member and the syncs that its quorum waits for.

        A silent follower may still reach the others.
        """
        synced_ids = self.list_current_followers(self.get_applicable_index() + 1)
        ahead_ids = [member_id for member_id in synced_ids if self._members[member_id].is_verified]
        return bool(ahead_ids) and self._replica.member_count // 2 < sum(
            member_id in ahead_ids or self.is_follower_silent(member_id) for member_id, _ in self._followers
        )

    def start_transfer(self, successor_id: int | None = None) -> None:
        self._successor_id = successor_id
        self.is_transferring = self._is_transfer_request_due = True
        self._transfer_sequence = self._sequence + 1
        self._schedule_requests()

    def cancel_transfer(self) -> None:
        self.is_transferring = self._is_transfer_request_due = False

    def handle_pre_vote(self, member_id: int, term: int) -> bool:
        """Return whether to reply. The successor of a cancelled transfer would count even a refusal.

        That includes a reply to a `probe_leader` that crossed the `TransferRequest`.
        """
        progress = self._members[member_id]
        if term == self.term:
            progress.transfer_reply_sequence = 0
            return self.is_transferring
        return self.is_transferring or progress.replied_sequence >= progress.transfer_reply_sequence

    def handle_heartbeat_timer(self, get_reply_delay_seconds: Callable[[], float]) -> bool:
        """Schedule heartbeats. Return whether this member should remain the leader.

        It waits `get_reply_delay_seconds()` longer for a quorum's replies.
        """
        sequences = self._heartbeat_sequences
        # If no follower is ahead, every disk is slow, and another leader would be no faster.
        is_behind = bool(self.list_current_followers(self._replica.log.durable_index + 1))
        self._stalled_heartbeat_count = self._stalled_heartbeat_count + 1 if is_behind else 0
        if self._stalled_heartbeat_count * self._timing.heartbeat_seconds > self._timing.max_sync_seconds:
            return False
        if self._blocked_link_seconds > 0:
            self._blocked_link_seconds -= self._timing.heartbeat_seconds
        elif len(sequences) == sequences.maxlen and self._should_step_down(sequences[0]):
            self._overdue_seconds += self._timing.heartbeat_seconds
            if self._overdue_seconds > get_reply_delay_seconds():
                return False
        else:
            self._overdue_seconds = 0.0
            sequences.append(self._sequence + 1)
            for _, progress in self._followers:
                progress.unanswered_heartbeat_count += not self._is_follower_idle(progress)
        self._schedule_requests()
        self._is_transfer_request_due = self.is_transferring
        return True

    def _should_step_down(self, sequence: int) -> bool:
        """Return whether no quorum has answered `sequence`, or this leader keeps a verified majority idle."""
        level = self._find_replied_level()
        return level.value < sequence or not (self._own.is_verified or level.is_weak)

    def get_heartbeat_seconds(self) -> float:
        sequences, timing = self._heartbeat_sequences, self._timing
        is_idle = len(sequences) == sequences.maxlen and self._sequence - sequences[0] < len(sequences)
        return timing.heartbeat_seconds * (timing.idle_heartbeat_factor if is_idle else 1)

    def handle_own_write(self) -> None:
        self._stalled_heartbeat_count = 0
        self._own.match_index = self._replica.log.durable_index
        self._advance_commit_index()

    def handle_reply(self, member_id: int, reply: AppendReply) -> None:
        progress = self._members[member_id]
        if reply.incarnation != progress.incarnation:
            progress = self._reset_progress(member_id, reply.incarnation)
        progress.is_verified |= reply.is_verified
        progress.unanswered_heartbeat_count = 0
        if reply.sequence == PARTIAL_FRAME_SEQUENCE:
            self.allow_blocked_link()
        elif reply.sequence > progress.replied_sequence:
            progress.replied_sequence = reply.sequence
        index = min(reply.index, self._replica.log.last.log_index)
        is_current = reply.sequence >= progress.probe_sequence
        if reply.is_accepted:
            progress.record_match(index)
            progress.is_probing &= not is_current
        elif is_current:
            progress.start_probe(index, self._sequence + 1)
        if not progress.is_verified and progress.naming_index is None:
            self._name_incarnations()
        self._advance_commit_index()
        if self.confirmed_read_sequence < self._requested_read_sequence:
            self._advance_read_sequence()

    def collect_messages(self) -> list[tuple[int, Message]]:
        """Return the next round of requests. The leader's own write need not have finished."""
        messages: list[tuple[int, Message]] = []
        last_index, reached_count = self._replica.log.last.log_index, 0
        for member_id, progress in self._followers:
            if progress.next_index <= last_index and progress.can_send_entries():
                self._collect_batches(member_id, progress, messages)
            elif progress.is_request_due:
                messages.append((member_id, self._create_request(progress, [])))
            else:
                continue
            progress.is_request_due = False
            reached_count += 1
        self.is_heartbeat_replaced = reached_count == len(self._followers) and self._record_full_round()
        if messages:
            self._sequence += 1
        if self._is_transfer_request_due and (successor_id := self._choose_successor()) is not None:
            messages.append((successor_id, TransferRequest(self._replica.incarnation, self.term)))
            self._members[successor_id].transfer_request_count += 1
            self._members[successor_id].transfer_reply_sequence = self._sequence + 1
            # The next heartbeat asks another successor, so this one gets a whole interval.
            self._is_transfer_request_due, self.is_heartbeat_replaced = False, True
        return messages

    def _collect_batches(
        self, member_id: int, progress: Progress, messages: list[tuple[int, Message]]
    ) -> None:
        log = self._replica.log
        while progress.next_index <= log.last.log_index and progress.can_send_entries():
            entries = [entry.encoded for entry in log.get_entries(progress.next_index, log.last.log_index)]
            size_bytes = sum(map(len, entries))
            messages.append((member_id, self._create_request(progress, entries)))
            progress.next_index += len(entries)
            progress.in_flight.append((progress.next_index - 1, size_bytes))
            progress.in_flight_size_bytes += size_bytes

    def _record_full_round(self) -> bool:
        """Take note of a round that reaches every follower. Return whether it can replace a heartbeat.

        The heartbeat timer also detects a lost quorum and a stalled disk, so it is postponed only by a round
        with new entries or reads, and only if those of the previous round have completed.
        """
        index, read_sequence = self._round_index, self._round_read_sequence
        self._round_index = self._replica.log.last.log_index
        self._round_read_sequence = self._requested_read_sequence
        return (
            (self._round_index > index or self._round_read_sequence > read_sequence)
            and self._replica.commit_index >= index <= self._own.match_index
            and self.confirmed_read_sequence >= read_sequence
            and self._blocked_link_seconds <= 0
            and not self.is_transferring
        )

    def allow_blocked_link(self) -> None:
        self._blocked_link_seconds = self._timing.partial_frame_timeout_seconds

    def _create_request(self, progress: Progress, entries: list[bytes]) -> AppendRequest:
        replica = self._replica
        previous = replica.log.get_position(progress.next_index - 1)
        is_notice_due = progress.is_verification_granted and not progress.is_verified
        return AppendRequest(
            incarnation=replica.incarnation,
            term=self.term,
            sequence=self._sequence + 1,
            previous_index=previous.log_index,
            previous_digest=previous.digest,
            commit_index=replica.commit_index,
            verified_incarnation=progress.incarnation if is_notice_due else NO_INCARNATION,
            is_reply_optional=not entries and self._is_follower_idle(progress),
            entries=entries,
        )

    def _is_follower_idle(self, progress: Progress) -> bool:
        """Return whether the follower has the whole log, and no read or check-quorum needs its reply."""
        sequences, count = self._heartbeat_sequences, self._timing.reply_heartbeat_count
        return (
            progress.match_index == self._replica.log.last.log_index
            and progress.is_verified
            and not (progress.is_probing or self.is_transferring)
            and len(sequences) >= count
            and progress.replied_sequence >= max(sequences[-count], self._requested_read_sequence)
        )

    def _schedule_requests(self) -> None:
        for _, progress in self._followers:
            progress.is_request_due = True

    def _reset_progress(self, member_id: int, incarnation: int) -> Progress:
        """Forget what another incarnation acknowledged: its disk may be gone (restart rule, clause 4)."""
        progress = Progress(incarnation, is_verified=False, next_index=self._members[member_id].next_index)
        self._members[member_id] = progress
        self._followers = [(peer_id, self._members[peer_id]) for peer_id in self._replica.list_peer_ids()]
        return progress

    def _name_incarnations(self) -> None:
        """Append a record that names each unverified incarnation not yet named (restart rule, clause 3)."""
        names = []
        for member_id, progress in enumerate(self._members):
            is_known = progress.incarnation != NO_INCARNATION
            if is_known and not progress.is_verified and progress.naming_index is None:
                progress.naming_index = self._replica.log.last.log_index + 1
                names.append(_NAMED_INCARNATION.pack(member_id, progress.incarnation))
        self.append_entry(EntryKind.INCARNATIONS, b"".join(names))

    def _advance_commit_index(self) -> None:
        replica = self._replica
        if replica.commit_index < replica.log.last.log_index:
            level = self._find_match_level()
            # Entries of earlier terms commit only together with one of this term.
            if level.value >= self.first_index and level.value > replica.commit_index:
                replica.weak_quorum_count += level.is_weak
                replica.commit_index = level.value
        for progress in self._members:
            if progress.naming_index is not None and not progress.is_verification_granted:
                self._grant_verification(progress, progress.naming_index)

    def _grant_verification(self, progress: Progress, naming_index: int) -> None:
        if self._find_unanimous_index() >= naming_index:
            progress.is_verification_granted = progress.is_request_due = True
            if progress is self._own:
                progress.is_verified = self._replica.is_verified = True

    def _advance_read_sequence(self) -> None:
        level = self._find_replied_level()
        if level.value > self.confirmed_read_sequence:
            self._replica.weak_quorum_count += level.is_weak
            self.confirmed_read_sequence = level.value

    def _find_match_level(self) -> QuorumLevel:
        return find_quorum_level([(member.match_index, member.is_verified) for member in self._members])

    def _find_unanimous_index(self) -> int:
        return min(member.match_index for member in self._members)

    def _find_replied_level(self) -> QuorumLevel:
        self._own.replied_sequence = self._sequence + 1
        return find_quorum_level([(member.replied_sequence, member.is_verified) for member in self._members])

    def _choose_successor(self) -> int | None:
        """Return a verified follower that holds the whole log and replied during the transfer."""
        last_index = self._replica.log.last.log_index
        if self._replica.commit_index < last_index and not self.is_own_sync_behind():
            return None
        member_ids = (
            member_id
            for member_id, progress in self._followers
            if progress.match_index == last_index
            and progress.is_verified
            and self._successor_id in (None, member_id)
            and progress.replied_sequence >= self._transfer_sequence
        )
        return min(member_ids, key=lambda each: self._members[each].transfer_request_count, default=None)
