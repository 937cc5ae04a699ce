"""Seeded random schedules for the core simulator, each ending in a healed phase."""

from collections import Counter

from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.raft.core_simulator import CoreSimulator
from tests.simulation.runtime.disk import EMPTY_BACKUP

ACTION_COUNT = 120
MAX_DELAYED_PACKET_COUNT = 40
MAX_HEALING_ROUND_COUNT = 40


class RandomSchedule:
    """Each action involves a random subset of members, so the rest see a partition with delayed packets."""

    def __init__(self, seed: int, extra_lost_disk_count: int = 0) -> None:
        member_count = (3, 5)[seed % 2]
        self.simulator = CoreSimulator(member_count, seed)
        self._random = self.simulator.random
        self._max_lost_count = (member_count - 1) // 2 + extra_lost_disk_count
        self._backups = [[EMPTY_BACKUP] for _ in range(member_count)]
        base_weights = {
            self._run_campaign: 4,
            self._run_leader: 8,
            self._deliver_stale_packet: 3,
            self._take_backup: 3,
            self._restore_backup: 2,
            self.simulator.restart_process: 1,
            self.simulator.reboot_host: 0.5,
            self.simulator.fire_timer: 1,
        }
        # Each seed has its own mix, which reaches states that an even mix almost never does.
        self._actions = list(base_weights)
        self._weights = [weight * self._random.uniform(0.2, 1.0) for weight in base_weights.values()]

    def run_schedule(self) -> None:
        simulator = self.simulator
        heal_group(simulator)
        for action in self._random.choices(self._actions, self._weights, k=ACTION_COUNT):
            action(self._random.choice(simulator.member_ids))
            while len(simulator.packets) > MAX_DELAYED_PACKET_COUNT:
                del simulator.packets[self._random.randrange(len(simulator.packets))]
        heal_group(simulator)

    def _choose_subset(self, member_id: int) -> list[int]:
        other_ids = [other_id for other_id in self.simulator.member_ids if other_id != member_id]
        count = self._random.choice((len(other_ids) // 2, len(other_ids) // 2, len(other_ids)))
        return [member_id, *self._random.sample(other_ids, count)]

    def _run_events(self, subset: list[int]) -> None:
        if self._random.random() < 0.3:
            self._random.shuffle(self.simulator.packets)
        if self._random.random() < 0.3:
            self.simulator.packets[: len(self.simulator.packets) // 2] = []
        undone_id = self._random.choice(subset) if self._random.random() < 0.2 else None
        if undone_id is not None:
            self._take_backup(undone_id)
        self.simulator.run_events(subset, self._random.choice((self._random.randrange(25), 200)))
        if undone_id is not None:
            self._restore_backup(undone_id)

    def _run_campaign(self, member_id: int) -> None:
        subset = self._choose_subset(member_id)
        if self._random.random() < 0.7:
            # A leader that does not hear of the election goes on as a stale leader.
            subset = [
                voter_id
                for voter_id in self.simulator.member_ids
                if not self.simulator.members[voter_id].leadership
            ]
        if self._random.random() < 0.3:
            self.simulator.start_election(member_id)
        else:
            self.simulator.start_campaign(member_id, subset)
        self._run_events(subset)

    def _run_leader(self, member_id: int) -> None:
        simulator = self.simulator
        leader_ids = [member.member_id for member in simulator.members if member.leadership]
        if not leader_ids:
            self._run_campaign(member_id)
            return
        leader_id = self._random.choice(leader_ids)
        operations = (simulator.propose_record, simulator.request_read, simulator.start_transfer)
        for operation in self._random.choices(operations, (10, 3, 1), k=self._random.randint(1, 3)):
            operation(leader_id)
        self._run_events(self._choose_subset(leader_id))

    def _deliver_stale_packet(self, _member_id: int) -> None:
        self.simulator.deliver_packet(self._random.choice(self.simulator.delivered_packets[-100:]))

    def _take_backup(self, member_id: int) -> None:
        self._backups[member_id].append(self.simulator.take_backup(member_id))

    def _list_lost_ids(self) -> list[int]:
        return [member.member_id for member in self.simulator.members if member.has_lost_data]

    def _restore_backup(self, member_id: int) -> None:
        lost_ids = self._list_lost_ids()
        if len(lost_ids) >= self._max_lost_count:
            member_id = self._random.choice(lost_ids)
        backups = self._backups[member_id]
        self.simulator.restore_backup(
            member_id, self._random.choice((backups[-1], self._random.choice(backups)))
        )


def heal_group(simulator: CoreSimulator) -> None:
    """With every link up and timers fired in turn, all members must become verified and converge."""
    for round_index in range(MAX_HEALING_ROUND_COUNT):
        simulator.run_events(simulator.member_ids)
        leaders = [member for member in simulator.members if member.leadership]
        if leaders and all(
            member.replica.is_verified
            and member.replica.get_membership().is_full
            and member.replica.log.last == leaders[0].replica.log.last
            and member.replica.commit_index == member.replica.log.last.log_index >= len(simulator.committed)
            for member in simulator.members
        ):
            return
        for member in leaders or [simulator.members[round_index % len(simulator.members)]]:
            simulator.fire_timer(member.member_id)
    raise ViolationError("no-convergence", f"not converged after {MAX_HEALING_ROUND_COUNT} healed rounds")


def run_core_seed(seed: int) -> RunSummary:
    schedule = RandomSchedule(seed)
    schedule.run_schedule()
    committed = schedule.simulator.committed
    return RunSummary(committed[-1][0].hex(), Counter(entries=len(committed), terms=committed[-1][1]))
