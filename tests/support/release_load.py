"""Releases that run in the background of a test, and the check that none was lost or altered."""

import asyncio
import contextlib
import datetime
import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient
from tests.support.cluster import SITE, TODAY, RunningCluster, run_cli, wait_until, write_outcomes

LOAD_PLAN = Plan(
    privacy_unit="contract_id",
    queries=tuple(Query(name=f"count-{index}", kind="count", clip_norm=1) for index in range(200)),
)
_WINDOW_COUNT = 35
_INTERVAL_SECONDS = 0.02


@dataclass
class ReleaseLoad:
    # The index and payload digest of each acknowledged release, by window and query.
    releases: dict[tuple[str, str], tuple[int | None, str | None]] = field(default_factory=dict)
    is_stopping: threading.Event = field(default_factory=threading.Event)
    outcome: Future[None] = field(default_factory=Future)

    def wait_for_progress(self) -> None:
        """Return after a release that started after this call is delivered."""
        expected_count = len(self.releases) + 2
        wait_until(lambda: len(self.releases) >= expected_count or self.outcome.done())
        if self.outcome.done():
            self.outcome.result()


@contextlib.contextmanager
def run_release_load(cluster: RunningCluster, site: str = SITE) -> Iterator[ReleaseLoad]:
    """Release `LOAD_PLAN`'s queries one by one. Each must be delivered, and be in the final audit."""
    load = ReleaseLoad()
    with ThreadPoolExecutor(1) as executor:
        load.outcome = executor.submit(asyncio.run, _release_until_stopped(cluster, site, load))
        try:
            load.wait_for_progress()
            yield load
            load.wait_for_progress()
        finally:
            load.is_stopping.set()
    load.outcome.result()

    bundle = cluster.directory / f"{site}-final.jsonl"
    report = cluster.run_as("auditor", "audit", "--export", bundle, site=site)
    audited = {
        (row["window"], row["query"]): (row["index"], row["payload_sha256"]) for row in report["releases"]
    }
    assert audited == load.releases
    assert run_cli("verify", bundle, "--trust", cluster.get_config("trust", site), "--json").json["ok"]


@contextlib.contextmanager
def run_audit_load(cluster: RunningCluster, site: str = SITE) -> Iterator[None]:
    """Audit `site` repeatedly. Each audit must be proven."""
    is_stopping = threading.Event()

    def audit_until_stopped() -> None:
        while not is_stopping.is_set():
            cluster.run_as("auditor", "audit", site=site)

    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(audit_until_stopped)
        try:
            yield
        finally:
            is_stopping.set()
    outcome.result()


async def _release_until_stopped(cluster: RunningCluster, site: str, load: ReleaseLoad) -> None:
    outcomes = write_outcomes(cluster.directory / f"{site}-load.csv")
    async with ReleaseClient.from_config_file(cluster.get_config("releaser", site)) as client:
        for age_days, query in itertools.product(range(_WINDOW_COUNT), LOAD_PLAN.queries):
            if load.is_stopping.is_set():
                return
            window = TODAY - datetime.timedelta(days=age_days)
            (release,) = (await client.release(outcomes, window, query_names=[query.name])).releases
            assert release.status == "delivered", release
            load.releases[str(window), query.name] = (release.index, release.payload_sha256)
            await asyncio.sleep(_INTERVAL_SECONDS)
    raise AssertionError("the load ran out of release keys")
