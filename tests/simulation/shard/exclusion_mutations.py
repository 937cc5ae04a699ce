"""One defect for each rule of exclusion."""

import dataclasses
from unittest import mock

from msgspec.structs import replace

from egressgate.shard import quorum
from egressgate.shard.exchange import Outcome
from egressgate.shard.exclusion import ShardExcluder
from egressgate.shard.member_copy import MemberCopier
from egressgate.shard.membership import (
    CatchUpPlan,
    MemberSurvey,
    ShardMembership,
    ShardMemberState,
    ViewPhase,
)
from egressgate.shard.replica import ShardReplica
from egressgate.shard.verification import Verification
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
_list_valid_outcomes = quorum._Round._list_valid_outcomes
_find_own_state = ShardExcluder.find_own_state
_start_catch_up = ShardExcluder._start_catch_up
_set_sources = Verification.set_sources
_is_view_current = MemberSurvey._is_view_current
_list_changes = ShardReplica._list_changes


def ignore_own_exclusion(attempt: quorum._Round) -> list[Outcome]:
    attempt._outcomes = {
        peer: replace(outcome, is_excluded=False) for peer, outcome in attempt._outcomes.items()
    }
    return _list_valid_outcomes(attempt)


def report_unsynced_record(exclusion: ShardExcluder) -> ShardMemberState | None:
    with mock.patch.object(exclusion, "_record_index", 0):
        return _find_own_state(exclusion)


def catch_up_with_old_record(exclusion: ShardExcluder, survey: MemberSurvey, plan: CatchUpPlan) -> None:
    with mock.patch.object(exclusion, "_store_record"):
        _start_catch_up(exclusion, survey, plan)


def count_without_adopting(
    verification: Verification, *arguments, adopted_view: ShardMembership | None
) -> None:
    _set_sources(verification, *arguments, adopted_view=None)


def trust_one_record(survey: MemberSurvey, view: ShardMembership) -> bool:
    return survey.states.keys() >= set(survey.list_included_ids(view.excluded_ids))


def trust_bound_records(survey: MemberSurvey, view: ShardMembership) -> bool:
    states = {
        member_id: replace(state, membership=replace(state.membership, phase=ViewPhase.COMPLETE))
        if state.membership.is_active
        else state
        for member_id, state in survey.states.items()
    }
    return _is_view_current(dataclasses.replace(survey, states=states), view)


def claim_verification(exclusion: ShardExcluder) -> ShardMemberState | None:
    return (state := _find_own_state(exclusion)) and replace(state, is_verified=True)


def agree_without_majority(survey: MemberSurvey) -> bool:
    included_ids = survey.list_included_ids(survey.own_state.suspected_ids)
    return all(
        member_id in survey.states and survey.states[member_id].is_verified for member_id in included_ids
    )


for name, *replacements in [
    ("excluded-peer-counts", (quorum.Quorum, "is_included", lambda *_: True)),
    ("excluded-replica-counts", (quorum._Round, "_list_valid_outcomes", ignore_own_exclusion)),
    ("without-record-copy", (MemberCopier, "_copy_key", mock.AsyncMock(return_value=True))),
    ("without-file-copy", (MemberCopier, "_find_uncopied_key", mock.AsyncMock(return_value=None))),
    ("without-releasing", (MemberSurvey, "_has_view_ended", lambda *_: True)),
    ("reports-unsynced-record", (ShardExcluder, "find_own_state", report_unsynced_record)),
    ("trusts-one-record", (MemberSurvey, "_is_view_current", trust_one_record)),
    ("trusts-bound-records", (MemberSurvey, "_is_view_current", trust_bound_records)),
    ("catch-up-ignores-views", (MemberSurvey, "_is_in_active_view", lambda _: False)),
    ("catch-up-keeps-record", (ShardExcluder, "_start_catch_up", catch_up_with_old_record)),
    ("counts-without-adopting", (Verification, "set_sources", count_without_adopting)),
    (
        "by-unverified-members",
        (ShardExcluder, "find_own_state", claim_verification),
        (
            ShardReplica,
            "_list_changes",
            lambda *arguments: replace(_list_changes(*arguments), is_verified=True),
        ),
    ),
    ("by-a-minority", (MemberSurvey, "_has_agreement", agree_without_majority)),
    ("covers-conflicting-branches", (MemberSurvey, "list_uncovered_keys", lambda *_: ())),
    ("round-spans-epochs", (quorum.Quorum, "get_membership_version", lambda _: (0, 0))),
]:
    MUTATIONS.add_mutation(f"shard-exclusion-{name}", *replacements)
