"""The quorum rule: more than half of all members, each verified when it replied; or all members."""

from collections.abc import Iterable, Sequence

import msgspec


class QuorumLevel(msgspec.Struct, frozen=True, gc=False):
    """The highest value that a quorum has reached. It is weak if no verified majority has reached it."""

    value: int
    is_weak: bool


def find_quorum_level(reports: Sequence[tuple[int, bool]]) -> QuorumLevel:
    """Apply the rule to one `(value, is_verified)` report per member; a silent member reports zero."""
    missing_count = len(reports) // 2 + 1
    for value, is_verified in sorted(reports, reverse=True):
        missing_count -= is_verified
        if missing_count == 0:
            return QuorumLevel(value, is_weak=False)
    return QuorumLevel(min(reports)[0], is_weak=True)


def count_votes(verified_flags: Iterable[bool], member_count: int) -> QuorumLevel:
    """Apply the rule to the granted votes, given as one flag each. The value is 1 if they are a quorum."""
    reports = [(1, is_verified) for is_verified in verified_flags]
    return find_quorum_level(reports + [(0, False)] * (member_count - len(reports)))
