"""The rules of exclusion, each removed by patching. Random schedules must catch each of them."""

from egressgate.raft import leader, quorum
from egressgate.raft.leader import Leadership
from egressgate.raft.membership import Membership, decode_membership
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import EntryKind
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
_change_membership = Leadership._change_membership
_exclude_members = Leadership.exclude_members
_find_level = Leadership._find_level
_find_set_level = quorum._find_set_level


def skip_joint_entry(is_skipped):
    def change_membership(leadership, membership):
        _change_membership(
            leadership, membership.finish_change() if is_skipped(leadership, membership) else membership
        )

    return Leadership, "_change_membership", change_membership


def commit_joint_entry_by_plain_majority(leadership, reports):
    is_joint = leadership.membership.is_joint
    return _find_level(leadership, [(value, is_verified or is_joint) for value, is_verified in reports])


def count_excluded_members(reports, included_ids):
    levels = _find_set_level(reports, included_ids), _find_set_level(reports, range(len(reports)))
    return max(levels, key=lambda level: (level.value, not level.is_weak))


def count_majority_of_included(reports, included_ids):
    return _find_set_level([reports[member_id] for member_id in included_ids], range(len(included_ids)))


def get_committed_membership(replica):
    entries = replica.log.iterate_entries(1, replica.commit_index)
    data = [entry.get_data() for entry in entries if entry.kind == EntryKind.MEMBERSHIP]
    return (
        decode_membership(data[-1], replica.member_count)
        if data
        else Membership.include_all(replica.member_count)
    )


def exclude_without_majority(leadership, member_ids, _sequence):
    if leadership.is_settled():
        leadership._change_membership(
            leadership.membership.begin_change(leadership.membership.new_ids - member_ids)
        )


def find_majority_index(leadership):
    indexes = sorted(leadership._members[key].match_index for key in leadership.membership.included_ids)
    return indexes[(len(indexes) - 1) // 2]


def finish_change_before_commit(leadership, membership):
    _change_membership(leadership, membership)
    if membership.is_joint:
        _change_membership(leadership, membership.finish_change())


MUTATIONS.add_mutation(
    "exclusion-without-joint-entry",
    skip_joint_entry(
        lambda leadership, joint: joint.new_ids < joint.old_ids and not leadership._get_forced_ids()
    ),
)
MUTATIONS.add_mutation(
    "readmission-without-joint-entry", skip_joint_entry(lambda _, joint: joint.new_ids > joint.old_ids)
)
MUTATIONS.add_mutation(
    "forced-exclusion-without-joint-entry",
    skip_joint_entry(lambda leadership, _: leadership._get_forced_ids()),
)
MUTATIONS.add_mutation(
    "final-entry-before-joint-commit", (Leadership, "_change_membership", finish_change_before_commit)
)
MUTATIONS.add_mutation(
    "joint-entry-commits-by-plain-majority", (Leadership, "_find_level", commit_joint_entry_by_plain_majority)
)
MUTATIONS.add_mutation("excluded-members-count", (quorum, "_find_set_level", count_excluded_members))
MUTATIONS.add_mutation(
    "majority-of-included-members", (quorum, "_find_set_level", count_majority_of_included)
)
MUTATIONS.add_mutation(
    "membership-applies-at-commit", (MemberState, "get_membership", get_committed_membership)
)
MUTATIONS.add_mutation("minority-is-included", (Leadership, "exclude_members", exclude_without_majority))
MUTATIONS.add_mutation(
    "verified-by-majority-of-included", (Leadership, "_find_unanimous_index", find_majority_index)
)
MUTATIONS.add_mutation("membership-is-not-repeated", (leader, "MAX_ENTRY_DISTANCE", 2**62))
MUTATIONS.add_mutation(
    "statement-covers-later-incarnations",
    (MemberState, "get_forced_ids", lambda replica, _: frozenset(replica.forced_incarnations)),
)
