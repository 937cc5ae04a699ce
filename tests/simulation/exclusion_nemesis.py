"""Adds the faults that make a Raft group exclude members: long outages, shutdowns and `node exclude`."""

import asyncio
import contextlib
from collections.abc import Callable

from egressgate.api.exclusion import ExclusionRequest
from egressgate.errors import EgressGateError
from egressgate.node.timing import FORCED_EXCLUSION_TIMEOUT_SECONDS
from egressgate.raft.timing import RaftTiming
from egressgate.signedlog.exclusion import MemberExcluder
from egressgate.storage.entries import DamagedEntryError, EntryKind
from tests.simulation.nemesis import FaultDomain, Nemesis
from tests.simulation.runtime.host import Host, World

FAST_EXCLUSION_TIMING = RaftTiming(exclusion_timeout_seconds=1.0)


class ExclusionNemesis(Nemesis):
    def __init__(
        self,
        world: World,
        domains: list[FaultDomain],
        get_excluder: Callable[[Host], MemberExcluder],
        max_clock_skew_seconds: float = 0.0,
    ) -> None:
        super().__init__(world, domains, max_clock_skew_seconds)
        self._get_excluder = get_excluder
        self._dead_names: set[str] = set()
        self._faults += [self._begin_long_outage, self._shut_down_and_reboot, self._force_exclusion]
        total_weight = sum(self._weights)
        self._weights += [total_weight * share for share in (0.4, 0.15, 0.1)]

    def heal_faults(self) -> None:
        self._dead_names.clear()
        super().heal_faults()

    def count_membership_entries(self) -> int:
        nodes = [domain.get_raft_node(domain.hosts[0]) for domain in self._domains if domain.get_raft_node]
        entry_count = 0
        for node in nodes:
            with contextlib.suppress(DamagedEntryError):  # The scrub has not found a flipped bit yet.
                for entry in node.membership_control.driver.replica.log.iterate_entries(1):
                    entry_count += entry.kind == EntryKind.MEMBERSHIP
        return entry_count

    def _start_if_stopped(self, host: Host) -> None:
        if host.name not in self._dead_names:
            super()._start_if_stopped(host)

    def _begin_long_outage(self, domain: FaultDomain, host: Host) -> None:
        if sum(other.name in self._dead_names for other in domain.hosts) < len(domain.hosts) // 2:
            self._dead_names.add(host.name)
            self._random.choice((host.kill_process, host.cut_power))()
            self._call_later(self._random.uniform(1.5, 12), self._end_long_outage, host)

    def _end_long_outage(self, host: Host) -> None:
        self._dead_names.discard(host.name)
        self._start_if_stopped(host)

    def _shut_down_and_reboot(self, domain: FaultDomain, host: Host) -> None:
        if domain.get_raft_node and host.is_running:
            host.process.create_task(self._get_excluder(host).prepare_shutdown())
            self._call_later(self._random.uniform(0, 1.5), self._cut_power, domain, host)

    def _force_exclusion(self, domain: FaultDomain, host: Host) -> None:
        """State truthfully that no disk has lost data, and keep that true while the statement holds."""
        stopped_hosts = [other for other in domain.hosts if not other.is_running]
        if not (domain.get_raft_node and host.is_running and stopped_hosts and domain.max_lost_count):
            return
        if domain.reserve_data_loss(stopped_hosts[0]) and len(domain.lost_hosts) == 1:
            self._call_later(
                2 * FORCED_EXCLUSION_TIMEOUT_SECONDS, setattr, domain, "max_lost_count", domain.max_lost_count
            )
            domain.max_lost_count = 0
            if self._random.random() < 0.5:
                for other in domain.hosts:
                    if other.is_running:
                        other.cut_power()
                        self._start_if_stopped(other)
            host.process.create_task(self._run_command(host, domain.hosts.index(stopped_hosts[0])))

    async def _run_command(self, host: Host, member_id: int) -> None:
        await asyncio.sleep(self._random.uniform(0, 1))
        with contextlib.suppress(EgressGateError):
            await self._get_excluder(host).exclude_member(ExclusionRequest(member_id=member_id))
