"""One seed of the whole system: load and faults over several nights, a healed phase, then the checks."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator

import msgspec

from egressgate.aggregator.inspection import recompute_version
from egressgate.api import gate, vendor
from egressgate.api.log import LeavesRequest
from egressgate.errors import UnavailableError
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.version_payload import VersionPayload
from egressgate.transport.group_client import GroupClient
from tests.simulation.nemesis import Nemesis
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import CURRENT_PROCESS, get_loop_seconds, run_simulation, wait_until
from tests.simulation.system import checks
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS, ClientHistory, OperatorClient, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.system.recorder import Recorder
from tests.support.site_log import START_TIME_SECONDS

STEP_COUNT = 16
SECONDS_PER_DAY = 86_400


class ErrorCollector(logging.Handler):
    """A server reports an unexpected exception by logging it, so such a record fails the run."""

    def __init__(self, is_expected: Callable[[str], bool]) -> None:
        super().__init__(logging.ERROR)
        self._is_expected = is_expected
        self.messages: list[str] = []

    def emit(self, record: logging.LogRecord) -> None:
        process = CURRENT_PROCESS.get()
        is_injected = "simulation/runtime/disk.py" in record.getMessage()
        if (
            (process is None or process.is_alive)
            and not is_injected
            and not self._is_expected(record.getMessage())
        ):
            self.messages.append(self.format(record))


@contextlib.contextmanager
def forbid_error_logs(is_expected: Callable[[str], bool] = lambda _: False) -> Iterator[None]:
    logger, collector = logging.getLogger("egressgate"), ErrorCollector(is_expected)
    logger.addHandler(collector)
    try:
        yield
    finally:
        logger.removeHandler(collector)
    if collector.messages:
        raise ViolationError("unexpected-error", collector.messages[0])


class SystemSchedule:
    log_formats: tuple[int, ...] = (1,)

    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        self.world = World(seed, START_TIME_SECONDS)
        self._random = self.world.create_generator()
        self.deployment = Deployment(
            self.world,
            site_count=1 + (seed % 5 == 4),
            replica_count=(3, 5)[seed % 2],
            has_standard_witness=seed % 7 == 6,
            log_format=self.log_formats[seed // 2 % len(self.log_formats)],
        )
        self._recorder = Recorder(self.deployment)
        self._history = ClientHistory()
        self._sites = [
            SiteClients(self.deployment, site, self._history, cleanup) for site in self.deployment.sites
        ]
        self._operator = OperatorClient(self.deployment, self._history)
        self._nemesis = Nemesis(self.world, self.deployment.list_fault_domains(), 40 * SECONDS_PER_DAY)

    async def run_schedule(self) -> RunSummary:
        for host in self.deployment.hosts:
            host.start_process()
        if self._random.random() < 0.8:  # Otherwise the faults also hit the first start.
            await wait_until(lambda: all(host.program.is_ready() for host in self.deployment.hosts))
        clients = []
        for _ in range(STEP_COUNT):
            clients += await self._run_step()
        self._nemesis.heal_faults()
        await asyncio.gather(*clients)
        # A request can outlive its client. It must not add an entry after the checks have read the logs.
        await wait_until(lambda: self.world.network.pending_request_count == 0, HEALED_TIMEOUT_SECONDS)
        return await self._run_healed_phase()

    def is_expected_error(self, message: str) -> bool:
        return False

    async def _run_healed_phase(self) -> RunSummary:
        for site in self._sites:
            await self._wait_for_delivery(site)
        await self._release_and_merge_after_healing()
        await wait_until(lambda: all(host.program.is_ready() for host in self.deployment.hosts))
        return await self._check_history()

    def _weigh_operations(self, site: SiteClients) -> dict[Callable[[], Awaitable[None]], float]:
        return {
            site.release_random_window: 10,
            site.read_head: 6,
            site.poll_auditor: 2,
            site.run_audit: 2,
            site.change_policy: 1,
            site.stop_releases: 0.5,
            site.change_roster: 0.5,
            self._operator.merge_random_version: 1.5,
        }

    async def _run_step(self) -> list[asyncio.Task[None]]:
        """Start some clients, and inject a fault while they are in the middle of their work."""
        if self._random.random() < 0.3:
            self.world.time_offset_seconds += self._random.randint(1, 4) * SECONDS_PER_DAY
            self.world.trace_event("skipping to a later night")
        site = self._random.choice(self._sites)
        weights = self._weigh_operations(site)
        clients = []
        for operation in self._random.choices(
            list(weights), list(weights.values()), k=self._random.randint(1, 5)
        ):
            self.world.trace_event(f"client {operation.__name__} at {site.site.name}")
            clients.append(asyncio.create_task(operation()))
            await asyncio.sleep(self._random.uniform(0, 0.003))
        await asyncio.sleep(self._random.uniform(0, 0.025))
        for _ in range(self._random.choice((0, 1, 1, 2))):
            self._nemesis.inject_fault()
        await asyncio.sleep(self._random.choice((0.02, 0.5, 2.0)) * self._random.random())
        return clients

    async def _wait_for_delivery(self, site: SiteClients) -> int:
        """P7: with no client to prompt it, the gate delivers every entry that it has committed."""
        deadline_seconds = get_loop_seconds() + HEALED_TIMEOUT_SECONDS
        reply = None
        while get_loop_seconds() < deadline_seconds:
            with contextlib.suppress(UnavailableError):
                ledger = await site.fetch_ledger(5)
                reply = await site.owner.call(gate.READ_HEAD, gate.HeadRequest(is_linearizable=True), 5)
                if ledger.period and reply.heads and reply.heads[-1].delivered_size == ledger.size:
                    return ledger.size
            await asyncio.sleep(0.25)
        raise ViolationError("P7-undelivered", f"{site.site.name} after healing: {reply}")

    async def _release_and_merge_after_healing(self) -> None:
        self.world.time_offset_seconds += 7 * SECONDS_PER_DAY
        for site in self._sites:
            await site.resume_releases()
            report = await site.release_window(site.get_today(), ["tasks", "update"], HEALED_TIMEOUT_SECONDS)
            if any(release.index is None for release in report.releases):
                raise ViolationError("P7-no-release", f"after healing, in a new period: {report}")
            await self._wait_for_delivery(site)
        await self._operator.merge_version("last", HEALED_TIMEOUT_SECONDS)

    async def _fetch_leaves(self, site: SiteClients) -> list[Leaf]:
        """Return the site's log, which its mirror must equal."""
        size = await self._wait_for_delivery(site)
        request = LeavesRequest(generation=0, start=0, end=size)
        deadline_seconds = get_loop_seconds() + HEALED_TIMEOUT_SECONDS
        leaves: list[Leaf] = []
        while True:
            previous = leaves
            leaves = (await site.owner.call(gate.READ_LEAVES, request, HEALED_TIMEOUT_SECONDS)).leaves
            is_consistent = all(old == new for old, new in zip(previous, leaves, strict=False))
            checks.require(is_consistent, "P3-fork", f"replicas of {site.site.name} serve different leaves")
            # Any verified replica may answer, and a follower that lags returns a shorter page.
            if len(leaves) >= size or get_loop_seconds() >= deadline_seconds:
                break
            await asyncio.sleep(0.25)
        shard = GroupClient(self._operator.http, site.site.enrolment.mirror.urls)
        ranges = [vendor.LeafRange(origin=site.site.origin, generation=0, start=0, end=size)]
        page = await shard.call(
            vendor.READ_RANGES, vendor.RangesRequest(ranges=ranges), HEALED_TIMEOUT_SECONDS
        )
        checks.require(page.leaves == [leaves], "P7-undelivered", f"the mirror of {site.site.name} differs")
        return leaves

    async def _check_history(self) -> RunSummary:
        deployment, recorder, history = self.deployment, self._recorder, self._history
        session = self._operator.open_session(HEALED_TIMEOUT_SECONDS)
        model_log = session.model_log_client
        versions = [
            VersionPayload(
                manifest=(await model_log.fetch_stored_version(item)).manifest,
                model=await model_log.fetch_model(item),
                salt_seed=b"",
                sites=(await model_log.fetch_usage(item)).sites,
            )
            for item in (await model_log.fetch_history()).versions
        ]
        page = await GroupClient(self._operator.http, deployment.model_log.urls).call(
            vendor.LIST_VERSIONS_PAGE, vendor.VersionPageRequest(start=0), HEALED_TIMEOUT_SECONDS
        )
        checks.check_log(deployment.model_log, [item.entry for item in page.versions.items], recorder)
        checks.check_versions(versions, history)
        counts = history.counts + Counter(faults=self._nemesis.fault_count, versions=len(versions))
        for clients in self._sites:
            site, leaves = clients.site, await self._fetch_leaves(clients)
            checks.check_log(site, [leaf.entry for leaf in leaves], recorder)
            checks.check_deliveries(deployment, site, leaves, recorder)
            checks.check_ledger(deployment, leaves)
            checks.check_acknowledgements(site, leaves, history)
            checks.check_stops(site, leaves, recorder, history)
            checks.check_usage(deployment, site, leaves, versions, recorder, history)
            await clients.require_clean_audit(len(leaves), len(versions))
            counts.update(f"{msgspec.json.decode(leaf.entry)['type']} entries" for leaf in leaves)
        await self._check_versions(versions)
        return RunSummary(self.world.compute_run_digest(), counts)

    async def _check_versions(self, versions: list[VersionPayload]) -> None:
        session = self._operator.open_session(HEALED_TIMEOUT_SECONDS)
        await recompute_version(session, self._random.randint(1, len(versions)))


class NewFormatSchedule(SystemSchedule):
    log_formats = (3, 4)


def run_system_seed(seed: int, schedule_type: type[SystemSchedule] = SystemSchedule) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with contextlib.ExitStack() as cleanup:
            schedule = schedule_type(seed, cleanup)
            with forbid_error_logs(schedule.is_expected_error):
                return await schedule.run_schedule()

    return run_simulation(run_schedule())
