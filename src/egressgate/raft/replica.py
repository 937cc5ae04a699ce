"""The state that a member keeps in every role, and the effects that the core hands to its driver."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from egressgate.raft.membership import Membership, MembershipReader
from egressgate.raft.messages import NO_INCARNATION, Message
from egressgate.storage.entries import RaftEntry
from egressgate.storage.log_window import LogWindow

NO_MEMBER = -1


class Vote(NamedTuple):
    """A member's term, and the incarnation that it voted for in that term, if any."""

    term: int
    candidate_id: int = NO_MEMBER
    candidate_incarnation: int = NO_INCARNATION


class Write(msgspec.Struct, frozen=True, gc=False):
    """Changes to make durable, in this order. The driver then writes the marker and calls `confirm_write`."""

    vote: Vote | None
    kept_index: int  # Stored entries after this index are removed.
    entries: list[RaftEntry]


class Ready(msgspec.Struct, frozen=True, gc=False):
    """All pending effects. No message depends on `write`, so both may proceed in parallel."""

    messages: list[tuple[int, Message]]
    write: Write | None


@dataclass(slots=True)
class MemberState:
    member_id: int
    member_count: int
    incarnation: int  # Random; new at each start, and whenever stored data turns out to be damaged.
    is_verified: bool
    vote: Vote
    log: LogWindow
    commit_index: int
    weak_quorum_count: int = 0
    # During `node exclude`, by member ID: the incarnations whose disks an administrator has declared intact.
    forced_incarnations: Mapping[int, int] = field(default_factory=dict)
    membership_reader: MembershipReader = field(init=False)

    def __post_init__(self) -> None:
        self.membership_reader = MembershipReader(self.log, self.member_count)

    def get_membership(self) -> Membership:
        return self.membership_reader.find_newest_entry()[1]

    def get_forced_ids(self, get_incarnation: Callable[[int], int]) -> frozenset[int]:
        """Return the members of `forced_incarnations`, or none if one of them has another incarnation."""
        forced = self.forced_incarnations
        is_current = all(get_incarnation(member_id) == forced[member_id] for member_id in forced)
        return frozenset(forced if is_current else ())

    def list_peer_ids(self) -> list[int]:
        """Start at the next ID, so that repeated leadership transfers tend to visit every member."""
        return [(self.member_id + offset) % self.member_count for offset in range(1, self.member_count)]
