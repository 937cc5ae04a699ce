"""The schedules of a shard alone, with short exclusion timers and with faults that follow each record."""

import asyncio
import contextlib
import functools
import sys
from collections import Counter
from collections.abc import Collection
from unittest import mock

from egressgate.api.exclusion import check_forced_exclusion
from egressgate.errors import ConflictError, EgressGateError, UnavailableError
from egressgate.shard import exclusion, member_monitor
from egressgate.shard.membership import ShardMembership, ViewPhase
from egressgate.shard.snapshot import PROPOSAL_KEY
from tests.simulation.nemesis import FaultDomain, Nemesis
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.shard import erasure_schedule, file_schedule, roster_schedule, schedule, store_schedule
from tests.simulation.shard.fleet import SimulatedShard
from tests.simulation.shard.schedule import ShardSchedule, SiteHistory
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs

EXCLUSION_TIMEOUT_SECONDS = 0.2
POLL_TIMEOUT_SECONDS = 0.3
STEP_COUNT = 90
RESUMPTION_TIMEOUT_SECONDS = 5.0


def get_membership(host: Host) -> ShardMembership:
    return host.program.replica.exclusion._membership or ShardMembership()


class ShardExclusionNemesis(Nemesis):
    """Long outages cause exclusions. Each synced record gets a backup, and may trigger a fault."""

    def __init__(
        self, counts: Counter[str], world: World, domains: list[FaultDomain], *options: float
    ) -> None:
        super().__init__(world, domains, *options)
        [self._domain] = domains
        self._counts = counts
        self._is_healed = False
        self._records = dict.fromkeys(self._hosts, ShardMembership())
        self._complete_backups: dict[Host, list[Backup]] = {host: [] for host in self._hosts}
        self._abandoned_views: dict[Host, ShardMembership] = {}
        self._trigger_probability = self._random.choice((0.0, 0.15, 0.4))
        has_recovered = self._domain.has_recovered
        self._domain.has_recovered = lambda host: has_recovered(host) and self._has_left_view(host)
        self._weights = [weight * self._random.choice((0.05, 0.3)) for weight in self._weights]
        for fault in (
            self._isolate_host,
            self._cut_link,
            self._stop_host,
            self._reboot_included_hosts,
            self._revive_view,
            self._restore_beside_outage,
            self._heal_links,
            self._run_command,
        ):
            self._faults.append(fault)
            self._weights.append(self._random.choice((0.2, 1.0, 2.0)))
        for host in self._hosts:
            host.drive.observe_sync = lambda _, host=host: self._observe_record(host)
        exclusion.check_forced_exclusion.side_effect = self._check_statement

    def heal_faults(self) -> None:
        self._is_healed = True
        super().heal_faults()

    def _observe_record(self, host: Host) -> None:
        record = host.program.replica.exclusion._membership  # None until the log is loaded.
        if not self._is_healed and record not in (None, self._records[host]):
            self._records[host] = record
            self._counts[f"{record.phase.name.lower()} records"] += 1
            self._world.trace_event(f"{host.name} has {record}")
            self._backups[host.name].append(backup := host.drive.take_backup())
            if record.phase == ViewPhase.COMPLETE:
                self._complete_backups[host].append(backup)
            if self._random.random() < self._trigger_probability:
                self._call_later(
                    self._random.choice((0.001, 0.01)) * self._random.random(), self.inject_fault
                )

    def _draw_outage_seconds(self) -> float:
        return self._random.choice((2.0, 6.0)) * self._random.uniform(0.3, 1.0)

    def _block_links(self, hosts: Collection[Host], others: Collection[Host]) -> None:
        pairs = [(host.name, other.name) for host in hosts for other in others if other is not host]
        links = {*pairs, *((second, first) for first, second in pairs)}
        self._world.network.blocked_links |= links
        self._call_later(
            self._draw_outage_seconds(), self._world.network.blocked_links.difference_update, links
        )

    def _isolate_host(self, domain: FaultDomain, host: Host) -> None:
        self._heal_links(domain, host)
        self._block_links([host], domain.hosts)

    def _cut_link(self, domain: FaultDomain, host: Host) -> None:
        self._block_links([host], [self._random.choice(domain.hosts)])

    def _heal_links(self, _domain: FaultDomain, _host: Host) -> None:
        self._world.network.blocked_links.clear()

    def _stop_host(self, _domain: FaultDomain, host: Host) -> None:
        self._random.choice((host.kill_process, host.cut_power))()
        self._call_later(self._draw_outage_seconds(), self._start_if_stopped, host)

    def _reboot_host(self, host: Host) -> None:
        host.cut_power()
        self._call_later(0.05 * self._random.random(), self._start_if_stopped, host)

    def _reboot_included_hosts(self, domain: FaultDomain, host: Host) -> None:
        for member_id, other in enumerate(domain.hosts):
            if member_id not in self._records[host].excluded_ids and self._random.random() < 0.7:
                self._reboot_host(other)

    def _revive_view(self, domain: FaultDomain, _host: Host) -> None:
        """Return as many disks as the fault bound allows to a complete record."""
        for host in self._random.sample(domain.hosts, len(domain.hosts)):
            if (backups := self._complete_backups[host]) and domain.reserve_data_loss(host):
                host.restore_backup(self._random.choice(backups[-2:]))
                self._reboot_host(host)

    def _restore_beside_outage(self, domain: FaultDomain, host: Host) -> None:
        if domain.reserve_data_loss(host):
            host.restore_backup(self._random.choice([EMPTY_BACKUP, *self._backups[host.name][-6:]]))
            self._reboot_host(host)

    def _run_command(self, domain: FaultDomain, host: Host) -> None:
        async def exclude_member(member_id: int) -> None:
            with contextlib.suppress(EgressGateError):
                await host.program.replica.exclusion.force_exclusion(member_id)

        if host.is_running and host.program.replica.log.is_loaded:
            silent_ids = host.program.replica.exclusion.monitor.list_silent_ids()
            host.process.create_task(
                exclude_member(self._random.choice(silent_ids or range(len(domain.hosts))))
            )

    def _check_statement(
        self, member_id: int, member_count: int, running_ids: Collection[int], restored_ids: Collection[int]
    ) -> None:
        """The administrator is truthful. An absent member's view stays on its disk, which counts as lost."""
        check_forced_exclusion(member_id, member_count, running_ids, restored_ids)
        if self._is_healed or any(self._hosts[each].name in self._domain.lost_hosts for each in running_ids):
            raise ConflictError("a running member's disk was restored")
        for absent_id, host in enumerate(self._hosts):
            if absent_id not in running_ids and (record := self._records[host]).phase != ViewPhase.OPEN:
                if not self._domain.reserve_data_loss(host):
                    raise ConflictError("the fault bound is reached")
                self._abandoned_views[host] = record
        self._counts["forced exclusions"] += 1

    def _has_left_view(self, host: Host) -> bool:
        view = self._abandoned_views.get(host)
        return view is None or get_membership(host).epoch > view.epoch


class ShardExclusionSchedule(ShardSchedule):
    """Proposals are writes that never run out. At the end, members die and all others reboot."""

    async def run_schedule(self) -> RunSummary:
        async def check_forever() -> None:
            while True:
                await asyncio.sleep(0.05)
                self._check_every_majority()

        await self.shard.start_hosts()
        checks = asyncio.create_task(check_forever())
        summary = asyncio.create_task(super().run_schedule())
        done, _ = await asyncio.wait([checks, summary], return_when=asyncio.FIRST_COMPLETED)
        checks.cancel()
        return done.pop().result()

    async def _deliver(self, member_id: int, site: SiteHistory) -> None:
        operation = super()._deliver if self._random.random() < 0.3 else self._change_proposal
        await operation(member_id, site)

    def _check_every_majority(self) -> None:
        super()._check_every_majority()
        time = self._confirmed_proposal_time
        replicas = [host.program.replica for host in self.shard.hosts if host.is_running]
        lacking_count = sum(
            replica.log.is_loaded
            and replica.verification.is_verified(PROPOSAL_KEY)
            and (proposal.time if (proposal := replica.store.totals.proposal) else 0) < time
            for replica in replicas
        )
        require(
            lacking_count <= len(self.shard.hosts) // 2,
            "P3-lost",
            f"a verified majority lacks proposal {time}",
        )

    async def _check_final_state(self, earlier_heads: list) -> None:
        await super()._check_final_state(earlier_heads)
        hosts = self._random.sample(self.shard.hosts, len(self.shard.hosts))
        await self._wait_for_view(hosts)
        if any(self._domain.lost_hosts.values()):
            return  # A damaged record may be found at any moment.
        for _ in range(len(hosts) // 2):
            hosts.pop().cut_power()
            await self._wait_for_view(hosts)
            for rebooted_hosts in (*([host] for host in hosts), hosts, hosts):
                for host in rebooted_hosts:
                    host.cut_power()
                if rebooted_hosts is hosts and self._random.random() < 0.5:
                    hosts[0].restore_backup(EMPTY_BACKUP)
                for host in rebooted_hosts:
                    host.start_process()
                await self._require_resumption(hosts)

    async def _wait_for_view(self, hosts: list[Host]) -> None:
        excluded_ids = tuple(index for index, host in enumerate(self.shard.hosts) if host not in hosts)
        phase = ViewPhase.COMPLETE if excluded_ids else ViewPhase.OPEN

        def has_view(host: Host) -> bool:
            state = host.program.replica.exclusion.find_own_state()
            record = get_membership(host)
            return bool(state and state.is_verified) and (record.phase, record.excluded_ids) == (
                phase,
                excluded_ids,
            )

        try:
            await wait_until(lambda: all(map(has_view, hosts)))
        except TimeoutError:
            raise ViolationError(
                "P7-no-exclusion", f"the records are {list(map(get_membership, hosts))}"
            ) from None

    async def _require_resumption(self, hosts: list[Host]) -> None:
        deadline = get_loop_seconds() + RESUMPTION_TIMEOUT_SECONDS
        for host in hosts:
            while True:
                with contextlib.suppress(UnavailableError):
                    await self._read_head(self.shard.hosts.index(host), self._sites[-1])
                    if host.program.is_ready():
                        break
                require(get_loop_seconds() < deadline, "P7-stall", f"{host.name} has not resumed")
                await asyncio.sleep(0.1)
        await self._wait_for_view(hosts)


def _run_main_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await ShardExclusionSchedule(seed).run_schedule()

    with mock.patch.object(schedule, "STEP_COUNT", STEP_COUNT):
        return run_simulation(run_schedule())


# The seed's remainder selects one. The length shares no factor with the choices of the schedules themselves.
RUNNERS = (
    *[_run_main_seed] * 3,
    file_schedule.run_file_seed,
    erasure_schedule.run_erasure_seed,
    roster_schedule.run_roster_seed,
    store_schedule.run_store_seed,
)


def run_exclusion_seed(seed: int) -> RunSummary:
    run_seed, counts = RUNNERS[seed % len(RUNNERS)], Counter[str]()
    replacements = {
        "Nemesis": functools.partial(ShardExclusionNemesis, counts),
        "SimulatedShard": functools.partial(
            SimulatedShard, exclusion_timeout_seconds=EXCLUSION_TIMEOUT_SECONDS
        ),
    }
    is_derived = run_seed in (_run_main_seed, roster_schedule.run_roster_seed)
    with (
        mock.patch.multiple(schedule if is_derived else sys.modules[run_seed.__module__], **replacements),
        mock.patch.object(member_monitor, "MAX_CALL_TIMEOUT_SECONDS", POLL_TIMEOUT_SECONDS),
        mock.patch.object(exclusion, "check_forced_exclusion"),
    ):
        summary = run_seed(seed)
    summary.counts.update(counts)
    return summary
