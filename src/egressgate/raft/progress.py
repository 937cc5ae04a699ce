"""A leader's record of each member."""

from collections import deque
from dataclasses import dataclass, field

# Unacknowledged data per follower. This also bounds the follower's memory while it catches up.
MAX_IN_FLIGHT_SIZE_BYTES = 4 << 20
MAX_IN_FLIGHT_BATCH_COUNT = 128


@dataclass(slots=True)
class Progress:
    """What the leader knows of one incarnation of one member, itself included."""

    incarnation: int
    is_verified: bool
    next_index: int
    reply_seconds: float  # The time of its last reply, or of the election.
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
    readmission_index: int | None = None  # The commit index at its first reply as an excluded member.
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
