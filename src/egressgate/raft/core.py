"""The Raft state machine: messages and timer expiries go in, and a `Ready` value comes out.

The core writes nothing, reads no clock and draws no randomness, so equal inputs give equal outputs. This
module holds terms and elections; `leader` and `follower` hold replication.

It extends Raft with the restart rule, which keeps committed entries through old and empty disks:

1. A replica starts verified only if its storage contains the head that its marker names (`storage`).
2. A quorum is a verified majority of the group, of included members only; or all included members (`quorum`).
3. An included incarnation becomes verified once all included members acknowledge a record that names it, in
   the term that created the record (`leader`).
4. Stored votes and all replies name the requester's incarnation, and a change of the sender's incarnation
   resets the leader's progress for that member (here and in `leader`).
5. The included members are a majority, and change by joint consensus (`membership` and `leader`).
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from egressgate.raft.follower import Followership
from egressgate.raft.leader import Leadership
from egressgate.raft.messages import (
    NO_INCARNATION,
    AppendReply,
    AppendRequest,
    CommitNotice,
    Message,
    TermNotice,
    TransferRequest,
    VoteReply,
    VoteRequest,
)
from egressgate.raft.quorum import QuorumLevel, count_votes
from egressgate.raft.replica import NO_MEMBER, MemberState, Ready, Vote, Write
from egressgate.raft.timing import RaftTiming

# Messages that wait for a vote to become durable. Beyond this, the oldest are dropped, as a network might.
MAX_HELD_MESSAGE_COUNT = 256
# The verified members may be unable to reach each other, so an unverified one stands in the end.
MAX_DEFERRAL_COUNT = 4
_REPLY_TYPES = (AppendReply, VoteReply)


def _has_prospective_term(message: Message) -> bool:
    return (isinstance(message, VoteRequest) and message.is_pre_vote) or (
        isinstance(message, VoteReply) and message.is_pre_vote and message.is_granted
    )


@dataclass(slots=True)
class Candidacy:
    is_pre_vote: bool
    retry_seconds: float
    voters: dict[int, tuple[int, bool]] = field(default_factory=dict)  # ID -> (incarnation, is verified)


class RaftCore:
    def __init__(self, replica: MemberState, timing: RaftTiming, now_seconds: float) -> None:
        self.replica = replica
        self._timing = timing
        self.role: Leadership | Followership | Candidacy | None = None  # None: waiting for a leader.
        # While an entry awaits repair, this member neither stands for election nor becomes verified.
        self.is_damaged = False
        # Asked before an unverified member starts an election. If it says no, the pre-vote is repeated.
        self.confirm_branch: Callable[[], bool] = lambda: True
        # By member ID. It includes the time in the link's queues, which bulk transfers fill.
        self.read_round_trip_seconds: Callable[[int], float] = lambda _: 0.0
        # By member ID: the time since bytes of a bulk transfer arrived from it.
        self.read_bulk_silence_seconds: Callable[[int], float] = lambda _: math.inf
        # The same for its bytes in either direction. Those that this member sent count once acknowledged.
        self.read_bulk_idle_seconds: Callable[[int], float] = lambda _: math.inf
        self.election_count = 0
        self._leaderless_term_count = 0  # The terms that this member has entered since it last knew a leader.
        self._deferral_count = 0  # The elections that it has left to others since then.
        self._deferral_end_seconds = now_seconds  # It starts no pre-vote before this time.
        # The leader whose request or partial frame arrived last in this term, and the time of that.
        self._trusted_leader_id: int | None = None
        self._trust_seconds = now_seconds
        self._distrust = (NO_MEMBER, 0, now_seconds)  # A slow leader's ID and term, and the verdict's time.
        self._pre_vote_grantee_ids: set[int] = set()  # For the next term.
        self._next_grant_seconds = now_seconds  # No further member gets its pre-vote before this time.
        self._outbox: deque[tuple[int, Message]] = deque(maxlen=MAX_HELD_MESSAGE_COUNT)
        self._durable_vote = replica.vote
        self._vote_change_seconds: float | None = None  # Since when the vote has not been durable.
        self._vote_sync_seconds = 0.0  # How long that last took.
        self._is_disk_probe_due = False
        self._write_in_flight: Write | None = None
        # Until this time, the last write is evidence of a slow disk. See `record_write_duration`.
        self.slow_disk_end_seconds = now_seconds
        # The driver calls `handle_timer` at this time. Clients try member 0 first, so it starts at once.
        self.deadline_seconds = now_seconds
        if replica.member_id != 0:
            self._wait_for_leader(now_seconds)

    @property
    def leader_id(self) -> int | None:
        if isinstance(self.role, Followership):
            return self.role.leader_id
        return self.replica.member_id if isinstance(self.role, Leadership) else None

    def take_ready(self, now_seconds: float) -> Ready:
        """Return the pending effects. At most one write is in flight, so later changes batch behind it."""
        replica, role = self.replica, self.role
        messages: list[tuple[int, Message]] = []
        changed_vote = None if replica.vote == self._durable_vote else replica.vote
        # Every message states or relies on the term and vote, so none leaves before they are durable.
        if changed_vote is None:
            if self._vote_change_seconds is not None:
                self._vote_sync_seconds = now_seconds - self._vote_change_seconds
                self._vote_change_seconds = None
            if isinstance(role, Leadership):
                messages = role.collect_messages()
                if messages and role.is_heartbeat_replaced:
                    self.deadline_seconds = now_seconds + self._timing.heartbeat_seconds
            if self._outbox:
                messages += self._outbox
                self._outbox.clear()
        elif self._vote_change_seconds is None:
            self._vote_change_seconds = now_seconds
        vote = replica.vote if self._is_disk_probe_due else changed_vote
        if self._write_in_flight is None and (vote or replica.log.has_unsubmitted_changes()):
            self._write_in_flight, self._is_disk_probe_due = Write(vote, *replica.log.submit_changes()), False
            return Ready(messages, self._write_in_flight)
        return Ready(messages, None)

    def confirm_write(self) -> None:
        """Take note that the last `Ready.write` is durable and, if verified, covered by the marker."""
        if self._write_in_flight is not None and self._write_in_flight.vote is not None:
            self._durable_vote = self._write_in_flight.vote
        self._write_in_flight = None
        self.replica.log.confirm_changes()
        if isinstance(self.role, Leadership):
            self.role.handle_own_write()
        elif isinstance(self.role, Followership) and (reply := self.role.handle_own_write()):
            self._outbox.append((self.role.leader_id, reply))

    def record_write_duration(self, duration_seconds: float, now_seconds: float) -> None:
        """After a slow write, stay out of leadership transfers for as long as it took."""
        if duration_seconds > self._timing.heartbeat_seconds:
            self.slow_disk_end_seconds = now_seconds + duration_seconds
        else:
            self.slow_disk_end_seconds = now_seconds

    def handle_message(self, sender_id: int, message: Message, now_seconds: float) -> None:
        if isinstance(message, _REPLY_TYPES) and not self._is_own_reply(message):
            return
        if self._is_distrusted(sender_id, now_seconds):
            return
        if message.term > self.replica.vote.term and not _has_prospective_term(message):
            self.replica.vote = Vote(message.term)
            self._leaderless_term_count += 1
            self._wait_for_leader(now_seconds)
        if isinstance(self.role, Followership) and sender_id == self.role.leader_id:
            self.role.silence_start_seconds = now_seconds
            self.role.partial_frame_start_seconds = None
        is_current_term = message.term == self.replica.vote.term
        match message:
            case AppendRequest():
                self._handle_append_request(sender_id, message, now_seconds)
            case AppendReply() if is_current_term and isinstance(self.role, Leadership):
                self.role.handle_reply(sender_id, message, now_seconds)
            case CommitNotice() if is_current_term and isinstance(self.role, Followership):
                self.role.advance_commit_index(message.commit_index)
            case VoteRequest(is_pre_vote=True):
                self._handle_pre_vote_request(sender_id, message, now_seconds)
            case VoteRequest():
                self._handle_vote_request(sender_id, message, now_seconds)
            case VoteReply():
                self._handle_vote_reply(sender_id, message, now_seconds)
            case TransferRequest() if is_current_term and sender_id == self.leader_id and not self.is_damaged:
                self._probe_voters(now_seconds)

    def handle_timer(self, now_seconds: float) -> None:
        if now_seconds < self.deadline_seconds:
            return
        role, timing = self.role, self._timing
        if isinstance(role, Leadership):
            self.deadline_seconds = now_seconds + role.get_heartbeat_seconds()
            if not role.handle_heartbeat_timer(self._get_reply_delay_seconds):
                self._wait_for_leader(now_seconds)
        elif isinstance(role, Followership) and not role.is_leader_suspected:
            silence_seconds = self.get_bulk_silence_seconds(now_seconds)
            remaining_seconds = timing.election_timeout_seconds - timing.grace_seconds - silence_seconds
            if remaining_seconds > timing.pre_vote_retry_seconds:
                self.deadline_seconds = now_seconds + remaining_seconds
                return
            # A late timer means that this machine is saturated, and the leader's may be too. The grace
            # period starts now and grows with the delay, so that pending frames are read first.
            lateness_seconds = min(now_seconds - self.deadline_seconds, timing.election_timeout_seconds)
            lateness_seconds += self._get_round_trip_seconds([role.leader_id])
            self._suspect_leader(role, now_seconds + timing.grace_seconds + lateness_seconds)
        else:
            self._start_pre_vote(now_seconds)

    def get_bulk_silence_seconds(self, now_seconds: float) -> float:
        """Return the time since the last bytes of a bulk transfer that count as the leader's heartbeat."""
        end_seconds = self._trust_seconds + self._timing.max_congestion_seconds
        if self._trusted_leader_id is None or now_seconds >= end_seconds:
            return math.inf  # A member that no longer leads still serves chunks.
        return self.read_bulk_silence_seconds(self._trusted_leader_id)

    def handle_partial_frame(self, sender_id: int, now_seconds: float) -> None:
        """A large frame blocks heartbeats or their replies, so its progress counts in their place."""
        role = self.role
        if self._is_distrusted(sender_id, now_seconds):
            return
        if isinstance(role, Leadership):
            role.allow_blocked_link()
        elif isinstance(role, Followership) and role.leader_id == sender_id:
            if role.partial_frame_start_seconds is None:
                role.partial_frame_start_seconds = now_seconds
            self._trust_leader(role, now_seconds, self._timing.partial_frame_timeout_seconds)
            if now_seconds >= role.next_partial_reply_seconds:
                role.next_partial_reply_seconds = now_seconds + self._timing.heartbeat_seconds
                self._outbox.append((sender_id, role.create_partial_frame_reply()))

    def handle_disconnect(self, member_id: int, now_seconds: float) -> None:
        if isinstance(self.role, Followership) and self.role.leader_id == member_id:
            self._suspect_leader(self.role, now_seconds)

    def distrust_leader(self, leader_id: int, now_seconds: float) -> None:
        """Act for a while as if cut off from the leader, and then still grant the others' pre-votes."""
        self._distrust = leader_id, self.replica.vote.term, now_seconds
        self._trusted_leader_id = None
        self.handle_disconnect(leader_id, now_seconds)

    def probe_leader(self) -> None:
        """Ask the leader for a pre-vote. A leader of any version refuses it at once, and changes nothing."""
        if isinstance(self.role, Followership):
            self.role.reachable_members.clear()  # The reply does not show that a transfer is still running.
            self._outbox.append((self.role.leader_id, self._create_vote_request(is_pre_vote=True)))

    def repeat_pre_vote(self, now_seconds: float) -> None:
        if isinstance(self.role, Candidacy) and self.role.is_pre_vote:
            self._start_pre_vote(now_seconds)

    def step_down(self, now_seconds: float) -> None:
        if isinstance(self.role, Leadership):
            self._wait_for_leader(now_seconds)

    def start_unverified_incarnation(self, incarnation: int, now_seconds: float) -> None:
        """Continue as if restarted without a marker, because stored data turned out to be damaged."""
        self.replica.incarnation = incarnation
        self.replica.is_verified = False
        self._outbox.clear()
        self._wait_for_leader(now_seconds)

    def _get_round_trip_seconds(self, member_ids: list[int]) -> float:
        return min(
            max(map(self.read_round_trip_seconds, member_ids), default=0.0),
            self._timing.max_round_trip_seconds,
        )

    def _is_distrusted(self, member_id: int, now_seconds: float) -> bool:
        return self._get_distrust_age_seconds(member_id, now_seconds) < self._timing.hold_down_seconds

    def _get_distrust_age_seconds(self, member_id: int | None, now_seconds: float) -> float:
        leader_id, term, start_seconds = self._distrust
        is_current = member_id == leader_id and term == self.replica.vote.term
        return now_seconds - start_seconds if is_current else math.inf

    def _is_leader_sending(self, now_seconds: float) -> bool:
        """One queue can serve the followers in turn, so bytes may arrive after a suspicion."""
        return self.get_bulk_silence_seconds(now_seconds) < self._timing.probe_silence_seconds

    def _get_reply_delay_seconds(self) -> float:
        """Return how long the links may delay a follower's reply: its round trip and one retransmission."""
        peer_ids, timing = self.replica.list_peer_ids(), self._timing
        if (
            min(map(self.read_bulk_idle_seconds, peer_ids), default=math.inf)
            < timing.partial_frame_timeout_seconds
        ):
            return timing.max_congestion_seconds
        return 2 * self._get_round_trip_seconds(peer_ids)

    def _get_stagger_seconds(self, candidate_ids: list[int]) -> float:
        """Return the time from the pre-vote of one of `candidate_ids` to this member's vote for it."""
        timing = self._timing
        return timing.stagger_seconds + timing.stagger_round_trip_count * self._get_round_trip_seconds(
            candidate_ids
        )

    def _is_own_reply(self, reply: VoteReply | AppendReply) -> bool:
        return reply.requester_incarnation == self.replica.incarnation

    def _wait_for_leader(self, now_seconds: float) -> None:
        self.role = self._trusted_leader_id = None
        self._pre_vote_grantee_ids.clear()
        timing = self._timing
        timeout_seconds = timing.election_timeout_seconds + self.replica.member_id * timing.stagger_seconds
        # An election takes two syncs in sequence. On slow disks, a fixed timeout would end every one of them.
        doubling_count = min(max(self._leaderless_term_count - 1, 0), timing.max_election_doubling_count)
        timeout_seconds *= 1 << doubling_count
        if doubling_count == timing.max_election_doubling_count:
            sync_seconds = min(self._vote_sync_seconds, timing.max_vote_sync_seconds)
            timeout_seconds = max(timeout_seconds, timing.election_sync_count * sync_seconds)
        self.deadline_seconds = now_seconds + timeout_seconds

    def _trust_leader(self, role: Followership, now_seconds: float, timeout_seconds: float) -> None:
        role.is_leader_suspected, role.silence_start_seconds = False, now_seconds
        self._trusted_leader_id, self._trust_seconds = role.leader_id, now_seconds
        self.deadline_seconds = now_seconds + timeout_seconds - self._timing.grace_seconds

    def _suspect_leader(self, role: Followership, first_pre_vote_seconds: float) -> None:
        """Start granting pre-votes, and schedule this member's own after those of lower IDs."""
        # Of three members, an election needs both followers. Of five, it should not rely on a slow disk.
        self._is_disk_probe_due |= self.replica.member_count > 3 and not role.is_leader_suspected
        role.is_leader_suspected = True
        earlier_ids = [
            member_id for member_id in range(self.replica.member_id) if member_id != role.leader_id
        ]
        pre_vote_seconds = first_pre_vote_seconds + len(earlier_ids) * self._get_stagger_seconds(earlier_ids)
        self.deadline_seconds = max(pre_vote_seconds, self._deferral_end_seconds)

    def _handle_append_request(self, leader_id: int, request: AppendRequest, now_seconds: float) -> None:
        replica, role = self.replica, self.role
        if request.term < replica.vote.term:
            # Not an `AppendReply`: the sender may lead the current term by now, and would count that.
            self._outbox.append((leader_id, TermNotice(replica.incarnation, replica.vote.term)))
            return
        if not isinstance(role, Followership) or role.leader_incarnation != request.incarnation:
            role = self.role = Followership(replica, leader_id, request.incarnation)
            self._leaderless_term_count = self._deferral_count = 0
            self._deferral_end_seconds = self._next_grant_seconds = now_seconds
        self._trust_leader(role, now_seconds, self._timing.election_timeout_seconds)
        is_verifying = self._is_verification_notice(request) and not self.is_damaged
        if reply := role.handle_request(request, is_verifying=is_verifying):
            self._outbox.append((leader_id, reply))

    def _is_verification_notice(self, request: AppendRequest) -> bool:
        return request.verified_incarnation == self.replica.incarnation

    def _probe_voters(self, now_seconds: float) -> None:
        """A successor starts its election once a quorum has answered a pre-vote, even with refusals.

        The leader's copy has the current term, which distinguishes it from the request of `probe_leader`.
        """
        if isinstance(role := self.role, Followership) and now_seconds >= self.slow_disk_end_seconds:
            role.reachable_members = {self.replica.member_id: self.replica.is_verified}
            role.transfer_end_seconds = now_seconds + self._timing.election_timeout_seconds
            request = self._create_vote_request(is_pre_vote=True)
            for member_id in self.replica.list_peer_ids():
                term = self.replica.vote.term if member_id == role.leader_id else request.term
                self._outbox.append((member_id, replace(request, term=term)))

    def _start_pre_vote(self, now_seconds: float) -> None:
        if self.is_damaged:
            self._wait_for_leader(now_seconds)
            return
        if isinstance(self.role, Candidacy) and self.role.is_pre_vote:
            self.role.retry_seconds = min(2 * self.role.retry_seconds, self._timing.heartbeat_seconds)
        else:
            self.role = Candidacy(is_pre_vote=True, retry_seconds=self._timing.pre_vote_retry_seconds)
        self.deadline_seconds = now_seconds + self.role.retry_seconds
        self._request_votes(self.role)

    def _start_election(self, now_seconds: float) -> None:
        replica = self.replica
        replica.vote = Vote(replica.vote.term + 1, replica.member_id, replica.incarnation)
        self.election_count += 1
        self._leaderless_term_count += 1
        self._wait_for_leader(now_seconds)
        self.role = Candidacy(is_pre_vote=False, retry_seconds=0.0)
        self._request_votes(self.role)

    def _create_vote_request(self, *, is_pre_vote: bool) -> VoteRequest:
        replica, last = self.replica, self.replica.log.last
        term = replica.vote.term + is_pre_vote
        return VoteRequest(replica.incarnation, term, is_pre_vote, last.log_index, last.term)

    def _request_votes(self, candidacy: Candidacy) -> None:
        replica, request = self.replica, self._create_vote_request(is_pre_vote=candidacy.is_pre_vote)
        self._outbox.extend((member_id, request) for member_id in replica.list_peer_ids())
        candidacy.voters[replica.member_id] = (replica.incarnation, replica.is_verified)

    def _handle_pre_vote_request(self, sender_id: int, request: VoteRequest, now_seconds: float) -> None:
        replica, last = self.replica, self.replica.log.last
        is_term_newer = request.term > replica.vote.term
        if is_term_newer:
            # A leader that asks for a pre-vote has restarted or stepped down.
            self.handle_disconnect(sender_id, now_seconds)
            if sender_id == self._trusted_leader_id:
                self._trusted_leader_id = None
        role = self.role
        if isinstance(role, Leadership) and not role.handle_pre_vote(sender_id, request.term):
            return
        # Its vote would wait for a pending write, and the successor in a transfer would count even a refusal.
        is_writing = self._write_in_flight is not None or self._is_disk_probe_due
        has_leader = isinstance(role, Leadership) or (
            isinstance(role, Followership) and not role.is_leader_suspected
        )
        is_vote_slow = is_writing or (has_leader and now_seconds < self.slow_disk_end_seconds)
        if isinstance(role, Leadership):
            if role.is_transferring and (is_vote_slow or role.is_own_sync_behind()):
                return
        elif is_vote_slow and is_term_newer:
            return
        # Two members that both win a pre-vote can split the election, which costs a term and a timeout.
        is_new_grantee = sender_id not in self._pre_vote_grantee_ids
        has_rival = is_new_grantee and now_seconds < self._next_grant_seconds
        distrust_age_seconds = self._get_distrust_age_seconds(self.leader_id, now_seconds)
        keeps_leader = distrust_age_seconds >= self._timing.slow_link_verdict_seconds and (
            has_leader or self._is_leader_sending(now_seconds)
        )
        if keeps_leader or not is_term_newer or has_rival:
            self._send_vote_reply(sender_id, request, is_granted=False)
            return
        # The longest log has priority, then the lowest ID. An unverified member's vote matters only when
        # all members are up, so it can insist on that order at no cost in availability.
        own_priority = (last.term, last.log_index, -replica.member_id)
        has_priority = (request.last_term, request.last_index, -sender_id) > own_priority
        is_granted = self._is_log_current(request) and (
            has_priority or replica.is_verified or self.is_damaged
        )
        self._send_vote_reply(sender_id, request, is_granted=is_granted)
        if not is_granted:
            if now_seconds >= self._deferral_end_seconds:
                self._start_pre_vote(now_seconds)
            return
        if has_priority and isinstance(role, Candidacy) and role.is_pre_vote:
            self.role = None
        end_seconds = now_seconds + self._get_stagger_seconds([sender_id])
        if is_new_grantee:  # The retries of a member that cannot win must not block the others.
            self._pre_vote_grantee_ids.add(sender_id)
            self._next_grant_seconds = end_seconds
        self._deferral_end_seconds = max(self._deferral_end_seconds, end_seconds)
        self.deadline_seconds = max(self.deadline_seconds, end_seconds)

    def _handle_vote_request(self, sender_id: int, request: VoteRequest, now_seconds: float) -> None:
        vote = Vote(request.term, sender_id, request.incarnation)
        is_granted = self._can_cast_vote(vote) and self._is_log_current(request)
        if is_granted and vote != self.replica.vote:
            self.replica.vote = vote
            self._wait_for_leader(now_seconds)
        self._send_vote_reply(sender_id, request, is_granted=is_granted)

    def _can_cast_vote(self, vote: Vote) -> bool:
        stored = self.replica.vote
        return stored == vote or (stored.term == vote.term and stored.candidate_id == NO_MEMBER)

    def _is_log_current(self, request: VoteRequest) -> bool:
        last = self.replica.log.last
        return (request.last_term, request.last_index) >= (last.term, last.log_index)

    def _send_vote_reply(self, candidate_id: int, request: VoteRequest, *, is_granted: bool) -> None:
        reply = VoteReply(
            incarnation=self.replica.incarnation,
            term=request.term if is_granted else self.replica.vote.term,
            requester_incarnation=request.incarnation,
            is_verified=self.replica.is_verified,
            is_pre_vote=request.is_pre_vote,
            is_granted=is_granted,
        )
        self._outbox.append((candidate_id, reply))

    def _handle_vote_reply(self, voter_id: int, reply: VoteReply, now_seconds: float) -> None:
        replica, role = self.replica, self.role
        if (
            isinstance(role, Followership)
            and role.reachable_members
            and now_seconds < role.transfer_end_seconds
        ):
            role.reachable_members[voter_id] = reply.is_verified
            if count_votes(role.reachable_members, replica.get_membership()).value:
                self._start_election(now_seconds)
        if not isinstance(role, Candidacy) or not reply.is_granted or reply.is_pre_vote != role.is_pre_vote:
            return
        if reply.term != replica.vote.term + role.is_pre_vote:
            return
        if role.is_pre_vote and self._is_leader_sending(now_seconds):
            return
        role.voters[voter_id] = (reply.incarnation, reply.is_verified)
        level = self._count_votes(role)
        if level.value and role.is_pre_vote and self._should_defer_election(level):
            self._deferral_count += 1
            self._wait_for_leader(now_seconds)
            self._deferral_end_seconds = self.deadline_seconds
        elif level.value and role.is_pre_vote:
            if self._may_start_election(role, level):
                self._start_election(now_seconds)
        elif level.value:
            replica.weak_quorum_count += level.is_weak
            self.role = Leadership(replica, self._timing, role.voters, now_seconds)
            self._leaderless_term_count = self._deferral_count = 0
            self.deadline_seconds = now_seconds + self._timing.heartbeat_seconds

    def _should_defer_election(self, level: QuorumLevel) -> bool:
        """Let a verified majority elect one of its own, because it holds every committed entry."""
        return not (self.replica.is_verified or level.is_weak) and self._deferral_count < MAX_DEFERRAL_COUNT

    def _may_start_election(self, candidacy: Candidacy, level: QuorumLevel) -> bool:
        replica, voter_ids = self.replica, candidacy.voters.keys()
        # If these disks are too old, an excluded member has the newest log, and stands during the retries.
        is_partial = level.is_weak and len(voter_ids) < replica.member_count
        if is_partial and candidacy.retry_seconds < self._timing.heartbeat_seconds:
            return False
        # An unverified leader serves nothing until every included member has acknowledged it.
        needed_ids = self._get_forced_ids(candidacy) or replica.get_membership().included_ids
        return replica.is_verified or (needed_ids <= voter_ids and self.confirm_branch())

    def _count_votes(self, candidacy: Candidacy) -> QuorumLevel:
        verified_flags = {voter_id: is_verified for voter_id, (_, is_verified) in candidacy.voters.items()}
        return count_votes(verified_flags, self.replica.get_membership(), self._get_forced_ids(candidacy))

    def _get_forced_ids(self, candidacy: Candidacy) -> frozenset[int]:
        return self.replica.get_forced_ids(lambda key: candidacy.voters.get(key, (NO_INCARNATION,))[0])
