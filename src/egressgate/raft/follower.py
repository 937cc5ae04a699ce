"""Following one leader: log matching, acknowledgements and the commit index."""

import math

from egressgate.errors import FormatError, VerificationError
from egressgate.raft.messages import PARTIAL_FRAME_SEQUENCE, AppendReply, AppendRequest
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import RaftEntry, decode_entry


class BranchConflictError(VerificationError):
    """The leader's log conflicts with an entry that this member knows to be committed."""


class Followership:
    """A follower's link to one incarnation of one leader in one term."""

    def __init__(self, replica: MemberState, leader_id: int, leader_incarnation: int) -> None:
        self._replica = replica
        self.leader_id = leader_id
        self.leader_incarnation = leader_incarnation
        self.is_leader_suspected = False
        self.silence_start_seconds = 0.0  # The time of its last message or partial frame.
        self.partial_frame_start_seconds: float | None = None  # Of the first since its last message.
        # After a `TransferRequest`: whether each member that has replied to this one is verified, by ID.
        self.reachable_members: dict[int, bool] = {}
        self.transfer_end_seconds = -math.inf  # Later replies start no election.
        self._match_index = 0  # The end of the prefix that is known to equal the leader's.
        self._acknowledged_index = 0
        self._accepted_sequence = 0
        self.next_partial_reply_seconds = 0.0

    def handle_request(self, request: AppendRequest, *, is_verifying: bool) -> AppendReply | None:
        """Return the reply, or `None` if it is not needed or must wait for `handle_own_write`."""
        replica, log = self._replica, self._replica.log
        if not log.contains_prefix(request.previous_index, request.previous_digest):
            retry_index = self._choose_retry_index(request.previous_index)
            return self._create_reply(request.sequence, is_accepted=False, index=retry_index)
        last_index = request.previous_index
        if request.entries:
            for entry in self._decode_entries(request):
                self._append_entry(entry)
            last_index += len(request.entries)
        if last_index > self._match_index:
            self._match_index = last_index
        if request.sequence > self._accepted_sequence:
            self._accepted_sequence = request.sequence
        if request.commit_index > replica.commit_index:
            self.advance_commit_index(request.commit_index)
        # Only now does the commit index cover all that an earlier incarnation can have served.
        replica.is_verified |= is_verifying
        if request.entries and last_index > log.durable_index:
            return None
        if request.is_reply_optional and replica.is_verified:
            return None
        return self._create_acknowledgement()

    def handle_own_write(self) -> AppendReply | None:
        if min(self._match_index, self._replica.log.durable_index) > self._acknowledged_index:
            return self._create_acknowledgement()
        return None

    def create_partial_frame_reply(self) -> AppendReply:
        return self._create_reply(PARTIAL_FRAME_SEQUENCE, is_accepted=True, index=0)

    def advance_commit_index(self, leader_commit_index: int) -> None:
        replica = self._replica
        replica.commit_index = max(replica.commit_index, min(leader_commit_index, self._match_index))

    def _decode_entries(self, request: AppendRequest) -> list[RaftEntry]:
        entries = list(map(decode_entry, request.entries))
        previous = self._replica.log.get_position(request.previous_index)
        for entry in entries:
            if (
                not entry.is_successor_of(previous)
                or not previous.term <= entry.position.term <= request.term
            ):
                raise FormatError(f"entry {entry.position.log_index} does not follow {previous.log_index}")
            previous = entry.position
        return entries

    def _append_entry(self, entry: RaftEntry) -> None:
        log, index = self._replica.log, entry.position.log_index
        if index <= log.last.log_index:
            if log.contains_prefix(index, entry.position.digest):
                return
            self._require_uncommitted(index)
            log.truncate_after(index - 1)
            self._match_index = min(self._match_index, index - 1)
        log.append_entry(entry)

    def _choose_retry_index(self, rejected_index: int) -> int:
        """Double the distance from the end of the log at each rejection, down to the committed prefix."""
        last_index = self._replica.log.last.log_index
        if rejected_index > last_index:
            return last_index
        self._require_uncommitted(rejected_index)
        return max(self._replica.commit_index, 2 * rejected_index - last_index - 1)

    def _require_uncommitted(self, conflict_index: int) -> None:
        if conflict_index <= self._replica.commit_index:
            raise BranchConflictError(
                "log-matching",
                f"the log of leader {self.leader_id} conflicts with committed entry {conflict_index}; "
                "at least half of the members have lost data. Delete no data directory. Keep the one that "
                "was in use most recently, even if its member stopped with this error. Move away those that "
                "were restored from an older backup, and restart the members",
            )

    def _create_acknowledgement(self) -> AppendReply:
        self._acknowledged_index = min(self._match_index, self._replica.log.durable_index)
        return self._create_reply(self._accepted_sequence, is_accepted=True, index=self._acknowledged_index)

    def _create_reply(self, sequence: int, *, is_accepted: bool, index: int) -> AppendReply:
        replica = self._replica
        return AppendReply(
            incarnation=replica.incarnation,
            term=replica.vote.term,
            requester_incarnation=self.leader_incarnation,
            is_verified=replica.is_verified,
            sequence=sequence,
            is_accepted=is_accepted,
            index=index,
        )
