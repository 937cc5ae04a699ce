"""The quorum rule: included members that were verified when they replied, and that are more than half of the
whole group; or all included members.
"""

from collections.abc import Collection, Mapping, Sequence

import msgspec

from egressgate.raft.membership import Membership

Report = tuple[int, bool]  # A member's value, which is zero if it is silent, and whether it is verified.


class QuorumLevel(msgspec.Struct, frozen=True, gc=False):
    """The highest value that a quorum has reached. It is weak if no verified majority has reached it."""

    value: int
    is_weak: bool


def find_quorum_level(
    reports: Sequence[Report], membership: Membership, forced_ids: Collection[int] = ()
) -> QuorumLevel:
    """Apply the rule to one report per member.

    `forced_ids` are a majority whose disks an administrator has declared intact, and so a quorum as well.
    """
    level = _find_set_level(reports, membership.new_ids)
    if membership.is_joint:
        old_level = _find_set_level(reports, membership.old_ids)
        level = QuorumLevel(min(level.value, old_level.value), level.is_weak or old_level.is_weak)
    if forced_ids and (forced_value := min(reports[member_id][0] for member_id in forced_ids)) > level.value:
        return QuorumLevel(forced_value, is_weak=True)
    return level


def _find_set_level(reports: Sequence[Report], included_ids: Collection[int]) -> QuorumLevel:
    missing_count = len(reports) // 2 + 1
    included_reports = sorted([reports[member_id] for member_id in included_ids], reverse=True)
    for value, is_verified in included_reports:
        missing_count -= is_verified
        if missing_count == 0:
            return QuorumLevel(value, is_weak=False)
    return QuorumLevel(included_reports[-1][0], is_weak=True)


def count_votes(
    verified_flags: Mapping[int, bool], membership: Membership, forced_ids: Collection[int] = ()
) -> QuorumLevel:
    """Apply the rule to the granted votes, given by member ID. The value is 1 if they are a quorum."""
    reports = [
        (int(member_id in verified_flags), verified_flags.get(member_id, False))
        for member_id in range(membership.member_count)
    ]
    return find_quorum_level(reports, membership, forced_ids)
