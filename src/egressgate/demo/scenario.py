"""`egressgate demo`: simulated weeks on a real local cluster, with every claim checked as it is printed."""

import asyncio
import contextlib
import datetime
import signal
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from egressgate.aggregator.candidates import promote_candidate, reject_candidate
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.results import VersionSummary
from egressgate.aggregator.session import Session, open_session
from egressgate.aggregator.statistics_export import export_pending_statistics
from egressgate.aggregator.versions import merge_releases, publish_model
from egressgate.audit.auditor import Auditor, open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions
from egressgate.demo import task
from egressgate.demo.offline_training import Training, skip_noise, train_offline
from egressgate.errors import UnavailableError, VerificationError
from egressgate.lineage.candidates import VersionState
from egressgate.owner.client import Owner
from egressgate.owner.replay_key import enable_replay, load_replay_key
from egressgate.privacy.accounting import GRID_BOUND, allocate_charges, compute_grid_sigma, compute_rho_cap
from egressgate.releaser.client import ReleaseClient, WaitFor
from egressgate.releaser.reports import ReleaseReport
from egressgate.replay.releases import run_replay
from egressgate.replay.site_inputs import load_site_inputs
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
GOOD_CANDIDATE_WEEK, BAD_CANDIDATE_WEEK = 2, 7  # The first night of the next week evaluates each.
LARGEST_CONTRACT_COUNT = 600  # In one window. Site i has 1 / (i + 1) as many.
MIN_CONTRACT_COUNT = 20


@dataclass(frozen=True, slots=True)
class DemoResult:
    accuracy: list[float]  # On held-out clauses, after each week's merge.
    accuracy_without_noise: list[float]
    candidates: dict[int, VersionState]  # The decision about each, by version.
    audit: AuditReport  # Of the first site.


@dataclass(slots=True)
class _Site:
    index: int
    name: str
    releaser: ReleaseClient
    auditor: Auditor
    version: int = 0
    model: bytes | None = None
    candidate_model: bytes | None = None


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
        self._undecided_version: int | None = None
        self._candidates: dict[int, VersionState] = {}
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
        site_directory = self._cluster.directory / "sites" / self._sites[0].name
        key_file = site_directory / "replay.key"
        await asyncio.to_thread(enable_replay, Owner(site_directory / "owner.toml"), key_file)
        accuracy, accuracy_without_noise = [], []
        for week, windows in enumerate(WEEKS, 1):
            for window in windows:
                await self._run_night(window)
                await self._decide_candidate()
            result = await merge_releases(
                self._session, f"week-{week}", task.RECIPE, is_candidate=week == GOOD_CANDIDATE_WEEK
            )
            await self._pull_models(result)
            site = self._sites[0]
            accuracy.append(held_out.measure_accuracy(site.candidate_model or site.model))
            accuracy_without_noise.append(held_out.measure_accuracy(next(exact_models)))
            self._report_progress(
                f"Week {week}: version {result.version} merged {result.release_count} releases; "
                f"accuracy {accuracy[-1]:.1%}" + "; it is a candidate" * (result.state == "candidate")
            )
            if week == BAD_CANDIDATE_WEEK:
                await self._publish_bad_candidate(result.version)
        scratch_file.unlink()
        await self._exceed_budget()
        recomputed = (await recompute_version(self._session)).summary
        self._report_progress(
            f"The vendor recomputed version {recomputed.version} bit for bit from its releases."
        )
        await self._replay_window(self._sites[0], WEEKS[-1][-1], key_file)
        audit = await self._sites[0].auditor.run_audit()
        return DemoResult(accuracy, accuracy_without_noise, self._candidates, audit)

    async def _replay_window(self, site: _Site, window: datetime.date, key_file: Path) -> None:
        path, keys = self._get_outcomes_file(site, window), [load_replay_key(key_file)]
        audit, inputs = await site.auditor.run_audit(), load_site_inputs(key_file.parent)
        report = await run_replay(site.auditor, audit, path, (window, window), keys, inputs)
        if not report.ok:
            raise VerificationError("demo", f"the replay of {window} has exit code {report.exit_code}")
        self._report_progress(
            f"The auditor of {site.name} replayed the {len(report.releases)} releases of {window}: "
            "each byte is that day's clipped totals plus noise."
        )

    def _get_outcomes_file(self, site: _Site, window: datetime.date) -> Path:
        return self._cluster.directory / "sites" / site.name / "outcomes" / f"{window}.parquet"

    async def _pull_models(self, newest: VersionSummary) -> None:
        """Each site takes a model only with its proof, and computes its updates on the stable one."""
        self._undecided_version = newest.version if newest.state == "candidate" else None

        async def pull_models(site: _Site) -> None:
            manifest, site.model = await site.auditor.pull_model()
            site.version, site.candidate_model = manifest.version, None
            if site.version != (newest.parent_version if self._undecided_version else newest.version):
                raise VerificationError("demo", f"{site.name} was given version {site.version}")
            if self._undecided_version:
                _, site.candidate_model = await site.auditor.pull_model(is_candidate=True)

        await asyncio.gather(*map(pull_models, self._sites))

    async def _publish_bad_candidate(self, parent_version: int) -> None:
        model = task.encode_weights(-task.read_weights(self._sites[0].model))
        result = await publish_model(self._session, "wrong-sign", model, parent_version, is_candidate=True)
        self._report_progress(f"  Version {result.version} is a candidate whose weights have the wrong sign.")
        await self._pull_models(result)

    async def _decide_candidate(self) -> None:
        """The vendor sees only the noised sum of the sites' evaluations, which no version has merged yet."""
        if (version := self._undecided_version) is None:
            return
        pending = await export_pending_statistics(self._session)
        ((low, high),) = next(
            item.total_intervals for item in pending.statistics if item.query.name == "candidate-gain"
        )
        newest = await (promote_candidate if low > 0 else reject_candidate)(self._session, version)
        self._candidates[version] = "stable" if newest.version == version else "rejected"
        self._report_progress(
            f"  The sites measured a gain of {low:.0f} to {high:.0f} correct verdicts for version {version}, "
            f"so the vendor {'promoted' if low > 0 else 'rejected'} it."
        )
        await self._pull_models(newest)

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
        path = self._get_outcomes_file(site, window)
        contract_count = self._contract_counts[site.index] + added_contract_count
        candidate_weights = task.read_weights(site.candidate_model) if site.candidate_model else None
        task.write_outcomes(
            path, site.index, window, contract_count, task.read_weights(site.model), candidate_weights
        )
        return await site.releaser.release(path, window, base_version=site.version, wait_for=wait_for)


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
