"""The rules by which a shard's verified replicas exclude silent members and readmit them. No I/O.

No log orders such a change, so each replica stores its own `ShardMembership`. A *view* is an epoch and
the members that it includes, which are always a majority. A replica's epoch only grows.

    OPEN -> BOUND -> COMPLETE -> RELEASING -> OPEN, with a higher epoch

1. BOUND: the replica is verified, and from now on counts in no majority with an excluded member.
2. COMPLETE: it has seen all included members bound and verified, and has then copied all that they hold. So
   each confirmed state is on a majority of the included members.
3. An unverified replica may catch up from the included members alone, if each of them is complete or has
   visibly lost its record. Fewer than half of all disks are lost, so one of the complete records is current.
4. RELEASING: it still obeys the view, until so many have left it that restored disks cannot pass step 3.
5. A catch-up from all members opens a replica's record, and therefore waits until no peer's view includes it.

Every change passes through OPEN, also one from four of five members to three.
"""

import enum
from collections.abc import Collection, Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace


class ViewPhase(enum.IntEnum):
    OPEN = 0
    BOUND = 1
    COMPLETE = 2
    RELEASING = 3


class ShardMembership(msgspec.Struct, frozen=True, array_like=True, tag="membership/1"):
    """A record of the replica's log. It is stored by no other replica."""

    epoch: int = 0
    phase: ViewPhase = ViewPhase.OPEN
    excluded_ids: tuple[int, ...] = ()  # In ascending order. Empty only if the phase is OPEN.
    # The keys with conflicting branches, which the members cannot copy. Their catch-up needs every member.
    uncovered_keys: tuple[str, ...] = ()

    @property
    def is_active(self) -> bool:
        return self.phase in (ViewPhase.BOUND, ViewPhase.COMPLETE)

    def has_same_view(self, other: "ShardMembership") -> bool:
        return (self.epoch, self.excluded_ids) == (other.epoch, other.excluded_ids)

    def is_complete_in(self, view: "ShardMembership") -> bool:
        return self.phase == ViewPhase.COMPLETE and self.has_same_view(view)

    def has_left_view(self, view: "ShardMembership") -> bool:
        """A lower epoch proves nothing, because that replica may yet adopt the view."""
        return self.epoch > view.epoch or (self.phase == ViewPhase.RELEASING and self.has_same_view(view))

    def compute_open_epoch(self) -> int:
        """Return the lowest epoch of an OPEN record that is not older than this one."""
        return self.epoch + (self.phase != ViewPhase.OPEN)


class ShardMemberState(msgspec.Struct, frozen=True, array_like=True):
    incarnation: int
    membership: ShardMembership  # Synced.
    is_verified: bool  # For every key that has no conflicting branches.
    suspected_ids: tuple[int, ...] = ()  # The members that it would exclude, in ascending order.
    is_enabled: bool = False  # Whether it knows that every member's release can exclude.
    is_restored: bool = False  # Whether it is unverified, and knows that its disk is old or new.

    def has_lost_view(self, view: ShardMembership) -> bool:
        """Every member of a complete `view` was once bound to it, so a lower epoch shows an old disk."""
        return self.membership.epoch < view.epoch and not self.is_verified


@dataclass(frozen=True)
class CatchUpPlan:
    source_ids: frozenset[int]
    view: ShardMembership | None = (
        None  # The complete one whose members are the sources, if they are not all.
    )


@dataclass(frozen=True)
class MemberSurvey:
    """The states that some members, among them this replica, all had at one instant.

    `absent_ids` come from an administrator's statement that no other member's disk was restored.
    """

    member_id: int
    member_count: int
    states: Mapping[int, ShardMemberState]
    absent_ids: Collection[int] = ()

    @property
    def own_state(self) -> ShardMemberState:
        return self.states[self.member_id]

    @property
    def majority(self) -> int:
        return self.member_count // 2 + 1

    def list_included_ids(self, excluded_ids: Collection[int]) -> list[int]:
        return [member_id for member_id in range(self.member_count) if member_id not in excluded_ids]

    def select_next_record(self) -> ShardMembership | None:
        """Return the record that this replica should store now. `can_complete` covers the remaining step."""
        record = self.own_state.membership
        if record.is_active:
            is_ending = self._is_view_broken(record) or self._is_view_outdated(record)
            return replace(record, phase=ViewPhase.RELEASING) if is_ending else None
        if not self._may_change_record():
            return None
        if record.phase == ViewPhase.RELEASING:
            return ShardMembership(record.epoch + 1) if self._has_view_ended(record) else None
        return self._answer_proposal(record) or self._propose_view()

    def can_complete(self) -> bool:
        record = self.own_state.membership
        states = [self.states.get(member_id) for member_id in self.list_included_ids(record.excluded_ids)]
        return record.phase == ViewPhase.BOUND and all(
            state
            and state.is_verified
            and state.membership.is_active
            and state.membership.has_same_view(record)
            for state in states
        )

    def plan_catch_up(self) -> CatchUpPlan | None:
        for member_id, state in self.states.items():
            view = state.membership
            if (
                view.phase == ViewPhase.COMPLETE
                and member_id not in view.excluded_ids
                and self._is_view_current(view)
            ):
                included_ids = self.list_included_ids(view.excluded_ids)
                view = replace(view, uncovered_keys=self.list_uncovered_keys(view))
                return CatchUpPlan(frozenset(included_ids) - {self.member_id}, view)
        has_all_states = all(
            member_id in self.states for member_id in self.list_included_ids(self.absent_ids)
        )
        if has_all_states and not self._is_in_active_view():
            return CatchUpPlan(frozenset(self.states) - {self.member_id})
        return None

    def compute_open_epoch(self) -> int:
        """Return an epoch that has left every view that this replica may have forgotten."""
        return max(state.membership.compute_open_epoch() for state in self.states.values())

    def list_uncovered_keys(self, view: ShardMembership) -> tuple[str, ...]:
        records = [state.membership for state in self.states.values() if state.membership.has_same_view(view)]
        return tuple(sorted({key for record in records for key in record.uncovered_keys}))

    def _list_included_states(self, excluded_ids: Collection[int]) -> list[ShardMemberState]:
        return [state for member_id, state in self.states.items() if member_id not in excluded_ids]

    def _may_change_record(self) -> bool:
        """An unverified replica's record may be an old one. Only its catch-up may open or bind it."""
        return self.own_state.is_verified

    def _is_in_active_view(self) -> bool:
        return any(
            state.membership.is_active and self.member_id not in state.membership.excluded_ids
            for state in self.states.values()
        )

    def _is_view_current(self, view: ShardMembership) -> bool:
        states = self._list_included_states(view.excluded_ids)
        return (
            len(states) + len(view.excluded_ids) == self.member_count
            and all(state.membership.is_complete_in(view) or state.has_lost_view(view) for state in states)
            and not self._exceeds_fault_bound(view)
        )

    def _exceeds_fault_bound(self, view: ShardMembership) -> bool:
        """Return whether a majority is visibly restored. An excluded member may then have a newer state."""
        states = self._list_included_states(view.excluded_ids)
        return sum(state.is_restored or state.has_lost_view(view) for state in states) >= self.majority

    def _is_view_broken(self, view: ShardMembership) -> bool:
        """Return whether `view` can serve no catch-up, so that one from all members must become possible."""

        def is_out_of_view(state: ShardMemberState) -> bool:
            record = state.membership
            if record.has_left_view(view) or (record.epoch == view.epoch and not record.has_same_view(view)):
                return True
            if view.phase == ViewPhase.BOUND:
                return not state.is_verified
            return record.epoch < view.epoch and state.is_verified

        return (
            any(member_id not in view.excluded_ids for member_id in self.absent_ids)
            or any(map(is_out_of_view, self._list_included_states(view.excluded_ids)))
            or self._exceeds_fault_bound(view)
        )

    def _is_view_outdated(self, view: ShardMembership) -> bool:
        """Return whether a member has returned or fallen silent, and enough remain to release `view`."""
        own_state = self.own_state
        verified_count = sum(state.is_verified for state in self._list_included_states(view.excluded_ids))
        if not own_state.is_verified or verified_count < self.majority:
            return False
        has_returned = any(
            state.is_verified for member_id, state in self.states.items() if member_id in view.excluded_ids
        )
        return has_returned or (
            set(own_state.suspected_ids) > set(view.excluded_ids) and self._has_agreement()
        )

    def _has_view_ended(self, view: ShardMembership) -> bool:
        """A verified member with a higher epoch has seen the view end, or has never been bound to it."""
        states = self._list_included_states(view.excluded_ids)
        left_count = sum(state.membership.has_left_view(view) for state in states)
        left_count += sum(member_id not in view.excluded_ids for member_id in self.absent_ids)
        return left_count >= self.majority or any(
            state.is_verified and state.membership.epoch > view.epoch for state in states
        )

    def _has_agreement(self) -> bool:
        """Return whether the unsuspected members are a verified majority, and all suspect the same."""
        suspected_ids = self.own_state.suspected_ids
        states = [self.states.get(member_id) for member_id in self.list_included_ids(suspected_ids)]
        return len(states) >= self.majority and all(
            state and state.is_verified and state.is_enabled and state.suspected_ids == suspected_ids
            for state in states
        )

    def _answer_proposal(self, record: ShardMembership) -> ShardMembership | None:
        """Join a newer view, or let its members end one that this replica has not joined."""
        for state in self.states.values():
            if self.member_id not in (view := state.membership).excluded_ids:
                if view.phase == ViewPhase.RELEASING and view.epoch >= record.epoch:
                    return ShardMembership(view.epoch + 1)
                if view.phase == ViewPhase.BOUND and view.epoch > record.epoch and state.is_verified:
                    return ShardMembership(view.epoch, ViewPhase.BOUND, view.excluded_ids)
        return None

    def _propose_view(self) -> ShardMembership | None:
        suspected_ids = self.own_state.suspected_ids
        if (
            suspected_ids
            and self.member_id == self.list_included_ids(suspected_ids)[0]
            and self._has_agreement()
            and all(
                state.membership.phase == ViewPhase.OPEN
                for state in self._list_included_states(suspected_ids)
            )
        ):
            return ShardMembership(self.compute_open_epoch() + 1, ViewPhase.BOUND, suspected_ids)
        return None
