"""Seeded faults against real `RaftNode`s under load, checked from the side of their callers."""

import asyncio
import contextlib
from collections import Counter

from egressgate.errors import CorruptStateError, UnavailableError
from tests.simulation.exclusion_nemesis import FAST_EXCLUSION_TIMING, ExclusionNemesis
from tests.simulation.nemesis import FaultDomain, Nemesis
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.raft.group import RaftGroup, RecordNode
from tests.simulation.runtime.loop import run_simulation, wait_until

FAULT_COUNT = 25


class NodeSchedule:
    def __init__(self, seed: int, has_exclusions: bool) -> None:
        self.group = RaftGroup((3, 5)[seed % 2], seed, FAST_EXCLUSION_TIMING if has_exclusions else None)
        self._has_exclusions = has_exclusions
        self.counts = Counter(faults=FAULT_COUNT)
        self._random = self.group.world.create_generator()
        self._acknowledged: dict[int, bytes] = {}
        self._exposed_indexes = [0] * len(self.group.hosts)
        self._proposal_count = 0

    async def run_schedule(self) -> None:
        group = self.group
        await group.start_members()
        domain = FaultDomain(
            group.hosts, len(group.hosts) // 2, lambda host: host.program, has_checksummed_state=False
        )
        nemesis = (
            ExclusionNemesis(group.world, [domain], lambda host: host.program.excluder)
            if self._has_exclusions
            else Nemesis(group.world, [domain])
        )
        tasks = []
        for _ in range(FAULT_COUNT):
            await asyncio.sleep(self._random.uniform(0, 1.5))
            for _ in range(self._random.randrange(8)):
                tasks += self._start_operations()
                await asyncio.sleep(self._random.uniform(0, 0.002))
            nemesis.inject_fault()
        nemesis.heal_faults()
        await asyncio.sleep(5)
        await group.wait_for_convergence()
        await self._commit_last_record()
        await group.wait_for_convergence()
        if isinstance(nemesis, ExclusionNemesis):
            await self._reboot_beside_dead_members(domain)
            self.counts["membership_entries"] = nemesis.count_membership_entries()
        for task in tasks:
            if not task.cancelled():
                task.result()
        if not self._acknowledged.items() <= group.history.items():
            raise ViolationError("acknowledged-record-lost", "the final log lacks an acknowledged record")

    async def _reboot_beside_dead_members(self, domain: FaultDomain) -> None:
        """Once a dead minority is excluded, the others may reboot in any combination."""
        group = self.group
        hosts = self._random.sample(group.hosts, len(group.hosts))
        # A flipped bit can end a member's verification at any time, so such members are among the dead.
        flipped_names = {name for name, index in domain.lost_hosts.items() if index == 2**62}
        hosts.sort(key=lambda host: host.name not in flipped_names)
        dead_count = max(self._random.randint(1, len(hosts) // 2), len(flipped_names))
        for host in hosts[:dead_count]:
            host.cut_power()
        survivors = hosts[dead_count:]
        await wait_until(
            lambda: all(
                len(host.program.excluder.build_report().excluded_ids) == dead_count for host in survivors
            )
        )
        await self._commit_last_record()
        for host in self._random.sample(survivors, self._random.randint(1, len(survivors))):
            host.cut_power()
            host.start_process()
        await self._commit_last_record()
        await group.start_members()
        await group.wait_for_convergence()

    async def _commit_last_record(self) -> None:
        # The scrub may still find an injected bit flip, which makes a leader step down once.
        for _ in range(FAULT_COUNT):
            with contextlib.suppress(UnavailableError):
                await self.group.commit_records(b"last")
                return
        raise ViolationError("no-convergence", "the healed group commits nothing")

    def _start_operations(self) -> list[asyncio.Task[None]]:
        operations = (self._propose_record, self._propose_record, self._read_as_leader, self._read_locally)
        return [
            host.process.create_task(self._random.choice(operations)(host.program))
            for host in self.group.hosts
            if host.is_running
        ]

    async def _propose_record(self, node: RecordNode) -> None:
        self._proposal_count += 1
        record = b"%d" % self._proposal_count + bytes(self._random.choice((0, 100, 5000)))
        with contextlib.suppress(UnavailableError):
            index = await node.propose(record)
            if self._acknowledged.setdefault(index, record) != record:
                raise ViolationError("acknowledged-record-lost", f"index {index} was acknowledged twice")

    async def _read_as_leader(self, node: RecordNode) -> None:
        expected_index = max(self.group.history, default=0)
        with contextlib.suppress(UnavailableError):
            await node.confirm_leadership()
            if expected_index and expected_index not in node.machine.records:
                raise ViolationError("stale-read", f"a confirmed leader lacks index {expected_index}")

    async def _read_locally(self, node: RecordNode) -> None:
        if not node.is_verified:
            return
        if node.applied_index < self._exposed_indexes[node.member_id]:
            raise ViolationError("view-rolled-back", f"member {node.member_id} serves an older state")
        self._exposed_indexes[node.member_id] = node.applied_index
        if node.machine.records:
            index = self._random.choice(list(node.machine.records))
            with contextlib.suppress(CorruptStateError):
                if node.read_record(index) != self.group.history[index]:
                    raise ViolationError(
                        "committed-entry-changed", f"index {index} was read with other bytes"
                    )


def run_node_seed(seed: int, has_exclusions: bool = False) -> RunSummary:
    async def run_schedule() -> RunSummary:
        schedule = NodeSchedule(seed, has_exclusions)
        await schedule.run_schedule()
        counts = schedule.counts + Counter(records=len(schedule.group.history))
        return RunSummary(schedule.group.world.compute_run_digest(), counts)

    return run_simulation(run_schedule())
