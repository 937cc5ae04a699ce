"""The core's random schedules, with exclusions, readmissions and the administrator's forced exclusion."""

from collections import Counter

from egressgate.raft.membership import MAX_ENTRY_DISTANCE
from egressgate.storage.entries import EntryKind
from tests.simulation.outcome import RunSummary
from tests.simulation.raft.core_schedule import RandomSchedule


class ExclusionSchedule(RandomSchedule):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._majority = len(self.simulator.members) // 2 + 1
        # Members that a forced exclusion has left with an obsolete membership, and the index that ends that.
        self._obsolete_indexes: dict[int, int] = {}
        self.forced_count = 0
        for action, weight in {
            self._exclude_members: 6,
            self._run_included_members: 6,
            self._force_exclusion: 1,
            self._propose_many_records: 0.2,
            self.simulator.reboot_host: 2,
        }.items():
            self._actions.append(action)
            self._weights.append(weight * self._random.choice((0.05, 0.5, 1.0)))

    def _list_lost_ids(self) -> list[int]:
        members = self.simulator.members
        self._obsolete_indexes = {
            member_id: index
            for member_id, index in self._obsolete_indexes.items()
            if not members[member_id].replica.is_verified
            or min(members[member_id].replica.commit_index, members[member_id].replica.log.durable_index)
            < index
        }
        return sorted({*super()._list_lost_ids(), *self._obsolete_indexes})

    def _choose_leader(self, member_id: int) -> int:
        leader_ids = [member.member_id for member in self.simulator.members if member.leadership]
        return self._random.choice(leader_ids or [member_id])

    def _exclude_members(self, member_id: int) -> None:
        simulator, leader_id = self.simulator, self._choose_leader(member_id)
        other_ids = [other_id for other_id in simulator.member_ids if other_id != leader_id]
        excluded_ids = self._random.sample(other_ids, self._random.randint(1, self._majority))
        simulator.exclude_members(leader_id, excluded_ids)
        remaining_ids = [other_id for other_id in simulator.member_ids if other_id not in excluded_ids]
        self._run_events(self._random.choice((remaining_ids, remaining_ids, [leader_id])))

    def _run_included_members(self, member_id: int) -> None:
        """Let the members that one log includes, which may be an old log, elect a leader and commit."""
        simulator = self.simulator
        subset = sorted({member_id, *simulator.members[member_id].replica.get_membership().new_ids})
        if not simulator.members[member_id].leadership:
            simulator.start_election(member_id)
            self._run_events(subset)
        self._random.choice((simulator.propose_record, simulator.request_read))(member_id)
        self._run_events(subset)

    def _propose_many_records(self, member_id: int) -> None:
        leader_id = self._choose_leader(member_id)
        for _ in range(self._random.randint(1, MAX_ENTRY_DISTANCE + 2)):
            self.simulator.propose_record(leader_id)
        self._run_events(self._choose_subset(leader_id))

    def _force_exclusion(self, member_id: int) -> None:
        """The administrator's statement is true, but the command may end at any step."""
        simulator, lost_ids = self.simulator, set(self._list_lost_ids())
        subset = set(self._choose_subset(member_id))
        obsolete_ids = set()
        for member in simulator.members:
            membership = member.replica.get_membership()
            for included_ids in (membership.old_ids, membership.new_ids):
                if len(included_ids & subset) < self._majority:
                    obsolete_ids |= included_ids - subset
        if subset & lost_ids or len(lost_ids | obsolete_ids) > self._max_lost_count:
            return
        self.forced_count += 1
        simulator.force_membership(subset)
        if not obsolete_ids and self._random.random() < 0.3:  # The statement does not cover a later restore.
            self._restore_backup(self._random.choice(sorted(subset)))
        simulator.start_election(member_id)
        simulator.run_events(subset, self._random.choice((self._random.randrange(40), 200)))
        simulator.force_membership(())
        self._obsolete_indexes |= dict.fromkeys(obsolete_ids, len(simulator.committed))


def run_core_exclusion_seed(seed: int) -> RunSummary:
    schedule = ExclusionSchedule(seed)
    schedule.run_schedule()
    simulator = schedule.simulator
    entries = simulator.members[0].replica.log.iterate_entries(1)
    counts = Counter(
        entries=len(simulator.committed),
        membership_entries=sum(entry.kind == EntryKind.MEMBERSHIP for entry in entries),
        forced_exclusions=schedule.forced_count,
    )
    return RunSummary(simulator.committed[-1][0].hex(), counts)
