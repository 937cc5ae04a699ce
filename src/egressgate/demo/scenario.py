"""`egressgate demo`: simulated weeks on a real local cluster, with every claim checked as it is printed."""

import asyncio
import contextlib
import datetime
import signal
from collections.abc import Callable
from dataclasses import dataclass

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.session import Session, open_session
from egressgate.aggregator.versions import merge_releases
from egressgate.audit.auditor import Auditor, open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions
from egressgate.demo import task
from egressgate.demo.offline_training import Training, skip_noise, train_offline
from egressgate.errors import UnavailableError, VerificationError
from egressgate.privacy.accounting import GRID_BOUND, allocate_charges, compute_grid_sigma, compute_rho_cap
from egressgate.releaser.client import ReleaseClient, WaitFor
from egressgate.releaser.reports import ReleaseReport
from egressgate.transport.config import load_config

EPSILON, DELTA = "8", "1e-6"
FULL_PLAN_QUERY_COUNT, FULL_PLAN_RUN_COUNT = 40, 90  # The default limit, on every night of the quarter.
FIRST_MONDAY = datetime.date(2030, 1, 7)
WEEK_COUNT = 8
RELEASE_WEEKDAYS = (0, 2, 4)
WEEKS = [
    [FIRST_MONDAY + datetime.timedelta(weeks=week, days=day) for day in RELEASE_WEEKDAYS]
    for week in range(WEEK_COUNT)
]
RUN_COUNT = WEEK_COUNT * len(RELEASE_WEEKDAYS)  # These runs spend the quarter's whole budget.
FAULT_WINDOW = WEEKS[2][1]
LARGEST_CONTRACT_COUNT = 600  # In one window. Site i has 1 / (i + 1) as many.
MIN_CONTRACT_COUNT = 20


@dataclass(frozen=True, slots=True)
class DemoResult:
    accuracy: list[float]  # On held-out clauses, from version 1.
    accuracy_without_noise: list[float]
    audit: AuditReport  # Of the first site.


@dataclass(slots=True)
class _Site:
    index: int
    name: str
    releaser: ReleaseClient
    auditor: Auditor
    version: int = 0
    model: bytes | None = None


def build_cluster_options(site_count: int) -> ClusterOptions:
    return ClusterOptions(
        site_count=site_count,
        plan=task.PLAN,
        epsilon=EPSILON,
        delta=DELTA,
        runs_per_period=RUN_COUNT,
        clock=_get_release_time(FIRST_MONDAY - datetime.timedelta(days=1)),
    )


def describe_sizes(contract_counts: list[int]) -> str:
    return (
        f"The plan has {len(task.PLAN.queries)} queries, and its update has {task.DIMENSION} values. "
        f"Sites have {min(contract_counts)} to {max(contract_counts)} contracts a night, "
        f"of {task.CLAUSES_PER_CONTRACT} clauses each."
    )


def describe_noise() -> str:
    rho_cap = compute_rho_cap(EPSILON, DELTA)
    update_rho = allocate_charges(task.PLAN, rho_cap, RUN_COUNT)["update"]
    full_plan_rho = rho_cap // (FULL_PLAN_QUERY_COUNT * FULL_PLAN_RUN_COUNT)
    return (
        f"The update's noise has a sigma of {compute_grid_sigma(update_rho) / GRID_BOUND:.1f} clip norms. "
        f"A full plan, {FULL_PLAN_QUERY_COUNT} equal queries on {FULL_PLAN_RUN_COUNT} nights, would have "
        f"{compute_grid_sigma(full_plan_rho) / GRID_BOUND:.1f}."
    )


async def run_tour(cluster: Cluster, report_progress: Callable[[str], None]) -> DemoResult:
    """Run on a new cluster that was started with `build_cluster_options`."""
    async with contextlib.AsyncExitStack() as stack:
        operator_config = load_config(cluster.directory / "vendor" / "operator.toml", OperatorConfig)
        session = await stack.enter_async_context(open_session(operator_config))
        sites = []
        for index, name in enumerate(sorted({node.site for node in cluster.nodes if node.site})):
            directory = cluster.directory / "sites" / name
            releaser = await stack.enter_async_context(
                ReleaseClient.from_config_file(directory / "releaser.toml")
            )
            auditor_config = load_config(directory / "auditor.toml", AuditorConfig)
            sites.append(
                _Site(index, name, releaser, await stack.enter_async_context(open_auditor(auditor_config)))
            )
        return await _Tour(cluster, session, sites, report_progress).run_weeks()


class _Tour:
    def __init__(
        self, cluster: Cluster, session: Session, sites: list[_Site], report_progress: Callable[[str], None]
    ) -> None:
        self._cluster = cluster
        self._session = session
        self._sites = sites
        self._report_progress = report_progress
        self._contract_counts = [
            max(MIN_CONTRACT_COUNT, LARGEST_CONTRACT_COUNT // (site.index + 1)) for site in sites
        ]

    async def run_weeks(self) -> DemoResult:
        held_out = task.HeldOutSet()
        scratch_file = self._cluster.directory / "outcomes-without-noise.parquet"
        exact_models = train_offline(Training(self._contract_counts, WEEKS), skip_noise, scratch_file)
        self._report_progress(describe_sizes(self._contract_counts))
        self._report_progress(describe_noise())
        self._report_progress(f"Untrained held-out accuracy: {held_out.measure_accuracy(None):.1%}")
        accuracy, accuracy_without_noise = [], []
        for week, windows in enumerate(WEEKS, 1):
            for window in windows:
                await self._run_night(window)
            result = await merge_releases(self._session, f"week-{week}", task.RECIPE)
            # Each site takes the model only with its proof, and computes next week's updates on it.
            await asyncio.gather(*map(_pull_model, self._sites))
            accuracy.append(held_out.measure_accuracy(self._sites[0].model))
            accuracy_without_noise.append(held_out.measure_accuracy(next(exact_models)))
            self._report_progress(
                f"Week {week}: version {result.version} merged {result.release_count} releases; "
                f"accuracy {accuracy[-1]:.1%}"
            )
        scratch_file.unlink()
        await self._exceed_budget()
        recomputed = (await recompute_version(self._session)).summary
        self._report_progress(
            f"The vendor recomputed version {recomputed.version} bit for bit from its releases."
        )
        return DemoResult(accuracy, accuracy_without_noise, await self._sites[0].auditor.run_audit())

    async def _run_night(self, window: datetime.date) -> None:
        self._cluster.set_clock(_get_release_time(window))
        if window == FAULT_WINDOW:
            await self._kill_leader_during_release(self._sites[0], window)
        sites = self._sites[window == FAULT_WINDOW :]
        for report in await asyncio.gather(*(self._release_outcomes(site, window) for site in sites)):
            _require_status(report, "delivered")

    async def _kill_leader_during_release(self, site: _Site, window: datetime.date) -> None:
        nodes = await asyncio.to_thread(self._cluster.get_status)
        leader = next((node for node in nodes if node.site == site.name and node.is_leader), None)
        if leader is None:
            raise UnavailableError(f"the gate of {site.name} has no leader")
        # With the shard paused, the release stops between its witnessed proof and its receipt.
        shard_names = [node.name for node in nodes if node.role == "aggregator"]
        for name in shard_names:
            self._cluster.signal_node(name, signal.SIGSTOP)
        original = _require_status(await self._release_outcomes(site, window, wait_for="logged"), "logged")
        self._cluster.signal_node(leader.name, signal.SIGKILL)
        for name in shard_names:
            self._cluster.signal_node(name, signal.SIGCONT)
        self._report_progress(
            f"  {window}: killed the leader {leader.name} with a release logged but not delivered."
        )

        retry = _require_status(
            await self._release_outcomes(site, window, added_contract_count=50), "delivered"
        )
        digests = [release.payload_sha256 for release in original.releases]
        if [release.payload_sha256 for release in retry.releases if release.duplicate] != digests:
            raise VerificationError("demo", "the retry did not return the original bytes")
        self._report_progress(
            f"  A retry with other input returned the same bytes ({digests[-1]!s:.16}), charged once."
        )
        await asyncio.to_thread(self._cluster.start_nodes, [leader.name])

    async def _exceed_budget(self) -> None:
        window = FIRST_MONDAY + datetime.timedelta(weeks=WEEK_COUNT)
        self._cluster.set_clock(_get_release_time(window))
        report = _require_status(await self._release_outcomes(self._sites[0], window), "refused")
        self._report_progress(
            f"Run {RUN_COUNT + 1} of {report.site} was refused: {report.releases[-1].reason}"
        )

    async def _release_outcomes(
        self,
        site: _Site,
        window: datetime.date,
        *,
        wait_for: WaitFor = "delivered",
        added_contract_count: int = 0,
    ) -> ReleaseReport:
        path = self._cluster.directory / "sites" / site.name / "outcomes" / f"{window}.parquet"
        contract_count = self._contract_counts[site.index] + added_contract_count
        task.write_outcomes(path, site.index, window, contract_count, task.read_weights(site.model))
        return await site.releaser.release(path, window, base_version=site.version, wait_for=wait_for)


async def _pull_model(site: _Site) -> None:
    manifest, site.model = await site.auditor.pull_model()
    site.version = manifest.version


def _get_release_time(window: datetime.date) -> datetime.datetime:
    return datetime.datetime.combine(window + datetime.timedelta(days=1), datetime.time(2), datetime.UTC)


def _require_status(report: ReleaseReport, expected_status: str) -> ReleaseReport:
    for release in report.releases:
        if release.status != expected_status:
            detail = f"{release.query} of {report.site} is {release.status} ({release.reason})"
            raise (
                UnavailableError(detail) if release.status == "pending" else VerificationError("demo", detail)
            )
    return report
