"""One term of leadership: replication, commitment, read barriers, verification and membership changes."""

import struct
from collections import deque
from collections.abc import Callable

from egressgate.raft.membership import MAX_ENTRY_DISTANCE, Membership
from egressgate.raft.messages import (
    NO_INCARNATION,
    PARTIAL_FRAME_SEQUENCE,
    AppendReply,
    AppendRequest,
    Message,
    TransferRequest,
)
from egressgate.raft.progress import Progress
from egressgate.raft.quorum import QuorumLevel, Report, find_quorum_level
from egressgate.raft.replica import MemberState
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import EntryKind, create_entry

_NAMED_INCARNATION = struct.Struct(">BQ")


def count_named_incarnations(data: bytes) -> int:
    return len(data) // _NAMED_INCARNATION.size


class Leadership:
    """It is discarded when the term's leadership ends, so no acknowledgement counts in a later term."""

    def __init__(
        self,
        replica: MemberState,
        timing: RaftTiming,
        voters: dict[int, tuple[int, bool]],
        now_seconds: float,
    ) -> None:
        """`voters` maps the members that elected this leader to their incarnation and verified flag."""
        self._replica = replica
        self._timing = timing
        self.term = replica.vote.term
        self._membership_index, self.membership = replica.membership_reader.find_newest_entry()
        next_index = replica.log.last.log_index + 1
        self._members = [
            Progress(*voters.get(member_id, (NO_INCARNATION, False)), next_index, now_seconds)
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
        # Naming the whole forced majority makes its election a weak one for `has_weak_election_since`.
        self._name_incarnations(self._get_forced_ids())
        self.first_index = replica.log.last.log_index
        self._change_index = self.first_index  # The membership changes again only once this has committed.

    def append_entry(self, kind: EntryKind, data: bytes) -> int:
        log = self._replica.log
        if (
            log.last.log_index + 1 - self._membership_index >= MAX_ENTRY_DISTANCE
            and not self.membership.is_full
        ):
            self._append_membership()
        log.append_entry(create_entry(log.last, self.term, kind, data))
        return log.last.log_index

    def is_settled(self) -> bool:
        """Return whether this term's first entry and every change of the membership have committed."""
        return self._replica.commit_index >= self._change_index and not self.membership.is_joint

    def measure_silences(self, now_seconds: float) -> dict[int, float]:
        """Return the time since the last reply of each included follower, by member ID."""
        included_ids = self.membership.included_ids
        return {
            member_id: now_seconds - progress.reply_seconds
            for member_id, progress in self._followers
            if member_id in included_ids
        }

    def list_replied_ids(self, sequence: int) -> frozenset[int]:
        return frozenset(key for key, progress in self._followers if progress.replied_sequence >= sequence)

    def exclude_members(self, member_ids: frozenset[int], sequence: int) -> bool:
        """Start to exclude those of `member_ids` that have not answered `sequence`. Return whether it has.

        A verified majority of the others must have answered it, which keeps a majority included.
        """
        remaining_ids = self.membership.new_ids - (member_ids - self.list_replied_ids(sequence))
        if not self.is_settled() or remaining_ids == self.membership.new_ids:
            return False
        joint = self.membership.begin_change(remaining_ids)
        level = find_quorum_level(self._list_replied_reports(), joint)
        if is_possible := level.value >= sequence and not level.is_weak:
            self._change_membership(joint)
        return is_possible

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
            member_id in ahead_ids or self.is_follower_silent(member_id)
            for member_id in self.membership.new_ids - {self._replica.member_id}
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

    def handle_reply(self, member_id: int, reply: AppendReply, now_seconds: float) -> None:
        progress = self._members[member_id]
        if reply.incarnation != progress.incarnation:
            progress = self._reset_progress(member_id, reply.incarnation)
        progress.is_verified |= reply.is_verified
        progress.unanswered_heartbeat_count, progress.reply_seconds = 0, now_seconds
        if progress.readmission_index is None and member_id not in self.membership.new_ids:
            progress.readmission_index = max(self._replica.commit_index, self._change_index)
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
        previous = self._members[member_id]
        progress = Progress(incarnation, False, previous.next_index, previous.reply_seconds)
        self._members[member_id] = progress
        self._followers = [(peer_id, self._members[peer_id]) for peer_id in self._replica.list_peer_ids()]
        return progress

    def _name_incarnations(self, forced_ids: frozenset[int] = frozenset()) -> None:
        """Append a record that names each unverified incarnation not yet named (restart rule, clause 3)."""
        named_members = [
            (member_id, progress)
            for member_id, progress in enumerate(self._members)
            if progress.incarnation != NO_INCARNATION
            and (not progress.is_verified or member_id in forced_ids)
            and progress.naming_index is None
        ]
        names = (_NAMED_INCARNATION.pack(key, progress.incarnation) for key, progress in named_members)
        index = self.append_entry(EntryKind.INCARNATIONS, b"".join(names))
        for _, progress in named_members:
            progress.naming_index = index

    def _advance_commit_index(self) -> None:
        replica = self._replica
        if replica.commit_index < replica.log.last.log_index:
            level = self._find_match_level()
            # Entries of earlier terms commit only together with one of this term.
            if level.value >= self.first_index and level.value > replica.commit_index:
                replica.weak_quorum_count += level.is_weak
                replica.commit_index = level.value
        for member_id, progress in enumerate(self._members):
            if progress.naming_index is not None and not progress.is_verification_granted:
                self._grant_verification(member_id, progress.naming_index)
        may_change = replica.forced_incarnations or not self.membership.is_full
        if may_change and replica.commit_index >= self._change_index:
            self._continue_membership_change()

    def _continue_membership_change(self) -> None:
        membership = self.membership
        if membership.is_joint:
            self._change_membership(membership.finish_change())
        elif (member_ids := self._get_forced_ids() or self._add_returned_ids()) != membership.new_ids:
            self._change_membership(membership.begin_change(member_ids))

    def _add_returned_ids(self) -> frozenset[int]:
        """Return the included members, and the excluded ones that have caught up."""
        included_ids, own_id = self.membership.new_ids, self._replica.member_id
        if own_id in included_ids and not self._own.is_verified:  # Its verification would need them too.
            return included_ids
        return included_ids.union(
            (
                member_id
                for member_id, progress in self._followers
                if progress.readmission_index is not None
                and progress.match_index >= progress.readmission_index
            ),
            [own_id],
        )

    def _change_membership(self, membership: Membership) -> None:
        self.membership = membership
        self._change_index = self._append_membership()
        for progress in self._members:
            progress.readmission_index = None

    def _append_membership(self) -> int:
        log = self._replica.log
        log.append_entry(create_entry(log.last, self.term, EntryKind.MEMBERSHIP, self.membership.encode()))
        self._membership_index = log.last.log_index
        return self._membership_index

    def _get_forced_ids(self) -> frozenset[int]:
        return self._replica.get_forced_ids(lambda member_id: self._members[member_id].incarnation)

    def _grant_verification(self, member_id: int, naming_index: int) -> None:
        if member_id in self.membership.included_ids and self._find_unanimous_index() >= naming_index:
            progress = self._members[member_id]
            progress.is_verification_granted = progress.is_request_due = True
            if progress is self._own:
                progress.is_verified = self._replica.is_verified = True

    def _advance_read_sequence(self) -> None:
        level = self._find_replied_level()
        if level.value > self.confirmed_read_sequence:
            self._replica.weak_quorum_count += level.is_weak
            self.confirmed_read_sequence = level.value

    def _find_match_level(self) -> QuorumLevel:
        return self._find_level([(member.match_index, member.is_verified) for member in self._members])

    def _find_unanimous_index(self) -> int:
        return min(self._members[member_id].match_index for member_id in self.membership.included_ids)

    def _find_replied_level(self) -> QuorumLevel:
        return self._find_level(self._list_replied_reports())

    def _list_replied_reports(self) -> list[Report]:
        self._own.replied_sequence = self._sequence + 1
        return [(member.replied_sequence, member.is_verified) for member in self._members]

    def _find_level(self, reports: list[Report]) -> QuorumLevel:
        forced_ids = self._get_forced_ids() if self._replica.forced_incarnations else ()
        return find_quorum_level(reports, self.membership, forced_ids)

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
            and member_id in self.membership.new_ids
            and self._successor_id in (None, member_id)
            and progress.replied_sequence >= self._transfer_sequence
        )
        return min(member_ids, key=lambda each: self._members[each].transfer_request_count, default=None)
