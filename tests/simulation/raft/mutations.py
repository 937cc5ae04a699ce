"""Weakened versions of the restart rule, applied by patching. The simulator must catch each of them."""

from msgspec.structs import replace

from egressgate.raft import quorum
from egressgate.raft.core import RaftCore
from egressgate.raft.leader import Leadership
from egressgate.raft.messages import NO_INCARNATION, VoteReply
from egressgate.raft.quorum import QuorumLevel, count_votes, find_quorum_level
from egressgate.raft.replica import NO_MEMBER
from egressgate.raft.storage import RaftStorage
from egressgate.storage.entries import EntryKind
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
_create_marker = RaftStorage._create_marker
_write_marker = RaftStorage._write_marker
_contains_marker = RaftStorage._contains_marker
_store_changes = RaftStorage.store_changes
_is_own_reply = RaftCore._is_own_reply
_name_incarnations = Leadership._name_incarnations


def count_plain_votes(core, candidacy):
    return count_votes(dict.fromkeys(candidacy.voters, True), core.replica.get_membership())


def find_plain_match_level(leadership):
    return find_quorum_level(
        [(member.match_index, True) for member in leadership._members], leadership.membership
    )


def find_level_among_verified(reports, _included_ids):
    """Leave the members that replied as unverified out of the count, instead of counting them as absent."""
    values = sorted((value for value, is_verified in reports if is_verified or not value), reverse=True)
    return QuorumLevel(values[len(values) // 2] if values else min(reports)[0], is_weak=False)


def trust_any_used_disk(storage):
    if storage.log.last.log_index:
        storage.mark_verified()


def write_marker_while_unverified(storage):
    is_verified, storage.is_verified = storage.is_verified, True
    _write_marker(storage)
    storage.is_verified = is_verified


def count_writes(storage):
    return storage.votes.head.sequence + storage.log.last.log_index


async def store_changes_with_late_marker(storage, write):
    """Cover each write with the marker only at the next one, which is after the replies that it allowed."""
    _write_marker(storage)
    storage._write_marker = lambda: None
    await _store_changes(storage, write)
    del storage._write_marker


def can_vote_for_any_incarnation(core, vote):
    stored = core.replica.vote
    return stored.term == vote.term and stored.candidate_id in (NO_MEMBER, vote.candidate_id)


def keep_progress(leadership, member_id, incarnation):
    progress = leadership._members[member_id]
    progress.incarnation = incarnation
    return progress


def reuse_record_of_earlier_term(leadership, *arguments):
    """Let the newest record of an earlier term stand in for a new one."""
    log = leadership._replica.log
    earlier_indexes = [
        index
        for index in range(1, getattr(leadership, "first_index", log.last.log_index + 1))
        if log.get_entries(index, index)[0].kind == EntryKind.INCARNATIONS
    ]
    for progress in leadership._members:
        if earlier_indexes and progress.incarnation != NO_INCARNATION and not progress.is_verified:
            progress.naming_index = earlier_indexes[-1]
    _name_incarnations(leadership, *arguments)


def accept_any_vote_reply(core, reply):
    return isinstance(reply, VoteReply) or _is_own_reply(core, reply)


MUTATIONS.add_mutation("plain-raft", (RaftStorage, "mark_unverified", RaftStorage.mark_verified))
MUTATIONS.add_mutation("plain-majority-for-elections", (RaftCore, "_count_votes", count_plain_votes))
MUTATIONS.add_mutation(
    "plain-majority-for-commits", (Leadership, "_find_match_level", find_plain_match_level)
)
MUTATIONS.add_mutation("no-marker", (RaftStorage, "mark_unverified", trust_any_used_disk))
MUTATIONS.add_mutation(
    "marker-written-while-unverified",
    (RaftStorage, "_write_marker", write_marker_while_unverified),
    (RaftStorage, "mark_unverified", write_marker_while_unverified),
)
MUTATIONS.add_mutation(
    "marker-is-a-counter",
    (
        RaftStorage,
        "_create_marker",
        lambda storage: replace(_create_marker(storage), log_index=count_writes(storage)),
    ),
    (RaftStorage, "_contains_marker", lambda storage, marker: count_writes(storage) >= marker.log_index),
)
MUTATIONS.add_mutation(
    "marker-omits-term-and-vote",
    (
        RaftStorage,
        "_contains_marker",
        lambda storage, marker: _contains_marker(
            storage, replace(marker, vote_digest=storage.votes.head_digest)
        ),
    ),
)
MUTATIONS.add_mutation(
    "marker-written-after-reply", (RaftStorage, "store_changes", store_changes_with_late_marker)
)
MUTATIONS.add_mutation("majority-among-verified-only", (quorum, "_find_set_level", find_level_among_verified))
MUTATIONS.add_mutation(
    "record-does-not-name-incarnation",
    (RaftCore, "_is_verification_notice", lambda _, request: request.verified_incarnation != NO_INCARNATION),
)
MUTATIONS.add_mutation(
    "verified-by-plain-majority",
    (Leadership, "_find_unanimous_index", lambda leadership: find_plain_match_level(leadership).value),
)
MUTATIONS.add_mutation(
    "no-incarnation-in-stored-vote", (RaftCore, "_can_cast_vote", can_vote_for_any_incarnation)
)
MUTATIONS.add_mutation("no-incarnation-in-vote-reply", (RaftCore, "_is_own_reply", accept_any_vote_reply))
MUTATIONS.add_mutation("no-incarnation-in-acknowledgement", (Leadership, "_reset_progress", keep_progress))
MUTATIONS.add_mutation(
    "verified-by-record-of-earlier-term", (Leadership, "_name_incarnations", reuse_record_of_earlier_term)
)
