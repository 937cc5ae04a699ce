"""Releasers, auditors and mergers that use the Python API, and record each call in a history."""

import asyncio
import contextlib
import datetime
import itertools
import random
import time
import traceback
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.results import VersionResult
from egressgate.aggregator.session import open_session
from egressgate.aggregator.versions import merge_releases
from egressgate.audit.auditor import Auditor, open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.errors import UnavailableError
from egressgate.releaser.client import ReleaseClient, WaitFor
from egressgate.releaser.reports import Release, ReleaseReport
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds
from tests.history.events import VENDOR, ClientFailure
from tests.history.recorder import Recorder
from tests.load.workload import LOAD_PLAN, has_payload_files, write_outcomes

# Less than the default look-back of 35 days, so that a run may cross midnight.
WINDOW_COUNT = 34
RETRY_FRACTION = 0.15
DUPLICATE_FRACTION = 0.15


@dataclass(frozen=True)
class Batch:
    window: datetime.date
    query_names: Sequence[str]


@contextlib.contextmanager
def record_failure(recorder: Recorder, site: str) -> Iterator[None]:
    """Ignore a timeout, which faults cause. Record any other error for the checker to report."""
    try:
        yield
    except UnavailableError:
        pass
    except Exception:
        recorder.write_event(ClientFailure(site, traceback.format_exc()))


class SiteClients:
    """One site's releaser and auditor. Created by `open_site_clients`."""

    def __init__(
        self, releaser: ReleaseClient, auditor: Auditor, recorder: Recorder, seed: int, has_files: bool
    ) -> None:
        self.has_files = has_files
        self.site = releaser.config.site
        self.releaser = releaser
        self.auditor = auditor
        self._recorder = recorder
        self._random = random.Random(f"{seed} {self.site}")
        self._batches: list[Batch] = []
        # The fraction of the keys that `release_forever` and `send_bursts` must keep for later.
        self.get_reserved_fraction: Callable[[], float] = lambda: 0
        # New keys are released from the first input, which is Parquet at every second site.
        suffixes = ("parquet", "ndjson") if int(self.site[-1]) % 2 else ("ndjson", "parquet")
        self.inputs = [recorder.path.with_name(f"{self.site}.{suffix}") for suffix in suffixes]
        self.secrets = [
            write_outcomes(path, self.site, self._random, has_files=has_files) for path in self.inputs
        ]
        for secrets in self.secrets:
            recorder.write_event(secrets)
        self.reset_windows(WINDOW_COUNT)

    def reset_windows(self, window_count: int) -> None:
        """Take new keys from the `window_count` days up to the cluster's current date."""
        now = datetime.datetime.fromtimestamp(
            read_time_seconds(self.releaser.config.clock_file), datetime.UTC
        )
        windows = (now.date() - datetime.timedelta(days=age) for age in range(window_count))
        self._unused_queries = {window: [query.name for query in LOAD_PLAN.queries] for window in windows}

    def take_batch(self, max_query_count: int) -> Batch:
        """Return keys of the oldest window that no call has requested."""
        window, names = self._unused_queries.popitem()
        if names[max_query_count:]:
            self._unused_queries[window] = names[max_query_count:]
        self._batches.append(Batch(window, names[:max_query_count]))
        return self._batches[-1]

    async def release_batch(
        self, batch: Batch, timeout_seconds: float, input_index: int = 0, wait_for: WaitFor = "delivered"
    ) -> ReleaseReport:
        """Release from one of two different inputs. A call that raises an error is reported as pending."""
        pending = [Release(query=name, status="pending") for name in batch.query_names]
        report, invoked_at = ReleaseReport(site=self.site, window=batch.window, releases=pending), time.time()
        try:
            with record_failure(self._recorder, self.site):
                report = await self.releaser.release(
                    self.inputs[input_index],
                    batch.window,
                    query_names=batch.query_names,
                    wait_for=wait_for,
                    timeout_seconds=timeout_seconds,
                )
        finally:
            self._recorder.record_release(invoked_at, msgspec.to_builtins(report))
        return report

    async def run_audit(self, timeout_seconds: float, is_quorum_up: bool = False) -> AuditReport | None:
        """Return None if the audit raised an error."""
        invoked_at = time.time()
        with record_failure(self._recorder, self.site):
            report = await self.auditor.run_audit(timeout_seconds)
            self._recorder.record_audit(self.site, invoked_at, msgspec.to_builtins(report), is_quorum_up)
            return report
        return None

    async def release_forever(
        self, interval_seconds: float, query_counts: Sequence[int], timeout_seconds: float
    ) -> None:
        """Mix new batches, concurrent duplicates and retries, both with changed input.

        `interval_seconds` is the mean pause between calls. The newest window stays unused.
        """
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 * interval_seconds))
            draw = self._random.random()
            if self._batches and (draw < RETRY_FRACTION or not self._has_available_keys()):
                # Half of the retries are of the latest batch, which a fault is likeliest to have interrupted.
                batch = self._random.choice([self._batches[-1], self._random.choice(self._batches)])
                input_indexes = [1]
            else:
                batch = self.take_batch(self._random.choice(query_counts))
                input_indexes = [0, 1] if draw > 1 - DUPLICATE_FRACTION else [0]
            await asyncio.gather(*(self.release_batch(batch, timeout_seconds, i) for i in input_indexes))

    async def send_bursts(self, interval_seconds: float, call_count: int, timeout_seconds: float) -> None:
        """At each multiple of `interval_seconds`, as all other sites do, release one key in many calls."""
        while True:
            await asyncio.sleep(-time.time() % interval_seconds)
            batch = self.take_batch(1) if self._has_available_keys() else self._batches[-1]
            await asyncio.gather(
                *(self.release_batch(batch, timeout_seconds, i % 2) for i in range(call_count))
            )

    def _has_available_keys(self) -> bool:
        reserved_window_count = 1 + max(0, self.get_reserved_fraction()) * (WINDOW_COUNT - 2)
        return sum(map(len, self._unused_queries.values())) > reserved_window_count * len(LOAD_PLAN.queries)

    def get_newest_window(self) -> datetime.date:
        return max(self._unused_queries)

    def get_next_window(self) -> datetime.date:
        return min(self._unused_queries)

    async def audit_forever(self, interval_seconds: float, timeout_seconds: float) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 * interval_seconds))
            await self.run_audit(timeout_seconds)


@contextlib.asynccontextmanager
async def open_connections(
    cluster_directory: Path, site: str
) -> AsyncIterator[tuple[ReleaseClient, Auditor]]:
    directory = cluster_directory / "sites" / site
    async with (
        ReleaseClient.from_config_file(directory / "releaser.toml") as releaser,
        open_auditor(load_config(directory / "auditor.toml", AuditorConfig)) as auditor,
    ):
        yield releaser, auditor


@contextlib.asynccontextmanager
async def open_site_clients(
    cluster_directory: Path, site: str, recorder: Recorder, seed: int = 0
) -> AsyncIterator[SiteClients]:
    async with open_connections(cluster_directory, site) as (releaser, auditor):
        yield SiteClients(releaser, auditor, recorder, seed, has_payload_files(cluster_directory))


class Merger:
    def __init__(self, cluster_directory: Path, recorder: Recorder) -> None:
        self._config = load_config(cluster_directory / "vendor" / "operator.toml", OperatorConfig)
        self._recorder = recorder

    async def merge(
        self, label: str, timeout_seconds: float, is_quorum_up: bool = False
    ) -> VersionResult | None:
        """Return None if the merge raised an error."""
        started_at = time.time()
        with record_failure(self._recorder, VENDOR):
            try:
                return await self.merge_or_raise(label, timeout_seconds, is_quorum_up)
            except UnavailableError as error:  # The history has no event for it.
                print(f"merge {label} of {started_at:.1f} failed at {time.time():.1f}: {error}", flush=True)
        return None

    async def merge_or_raise(
        self, label: str, timeout_seconds: float, is_quorum_up: bool = False
    ) -> VersionResult:
        invoked_at = time.time()
        async with open_session(self._config, timeout_seconds) as session:
            result = await merge_releases(session, label)
        self._recorder.record_merge(invoked_at, msgspec.to_builtins(result), is_quorum_up)
        return result

    async def merge_forever(self, interval_seconds: float, timeout_seconds: float) -> None:
        """Run two merges at once, alternately with the same label and with different labels."""
        for index in itertools.count():
            await asyncio.sleep(interval_seconds)
            labels = [f"load-{index}", f"load-{index}" + "-other" * (index % 2)]
            await asyncio.gather(*(self.merge(label, timeout_seconds) for label in labels))
