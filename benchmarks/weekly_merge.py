"""The weekly merge: 7 nights of 40 releases from each of 340 sites, to a witnessed manifest.

    python -m benchmarks.weekly_merge [--sites 340] [--shards 1] [--weeks 3]

Each week is released through real gates. Then two new processes are timed, after their imports: one only
reads that week's leaves from the shards and hashes each payload, and one merges. The model and statistics are
checked against the values that the gates returned, and one site audits its usage.
"""

import argparse
import asyncio
import datetime
import hashlib
import json
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks import workload
from egressgate.aggregator.inspection import fetch_model, recompute_version
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.versions import merge_releases
from egressgate.api import vendor
from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.roster import Mirror
from egressgate.lineage.model_file import decode_model
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.plan import encode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import load_config
from egressgate.transport.rpc import GroupClient

PLAN = workload.build_plan()
NIGHT_COUNT = 7
WEEK_SIZE = NIGHT_COUNT * len(PLAN.queries)
FIRST_RELEASE_INDEX = 4  # After the genesis entry, the budget, the plan and the period.
START_TIME = datetime.datetime(2030, 2, 15, 12, tzinfo=datetime.UTC)
CONCURRENT_SITE_COUNT = 16

Totals = dict[str, np.ndarray]


async def release_week(site_directories: list[Path], week: int) -> Totals:
    """Return the sum of the released values of each query."""
    totals = {query.name: np.zeros(query.size) for query in PLAN.queries}
    encoded_plan, slots = encode_plan(PLAN), asyncio.Semaphore(CONCURRENT_SITE_COUNT)

    async def release_site(index: int, directory: Path) -> None:
        generator = np.random.default_rng([week, index])
        async with slots, ReleaseClient.from_config_file(directory / "releaser.toml") as client:
            for night in range(week * NIGHT_COUNT, (week + 1) * NIGHT_COUNT):
                payloads = {
                    query.name: generator.integers(50 * GRID_BOUND, 100 * GRID_BOUND, query.size).tobytes()
                    for query in PLAN.queries
                }
                window = START_TIME.date() - datetime.timedelta(days=night)
                for release in (await client.submit_totals(encoded_plan, payloads, window)).releases:
                    if release.status != "delivered":
                        raise ValueError(f"{directory.name}: {release}")
                    totals[release.query] += release.values

    await asyncio.gather(*(release_site(*item) for item in enumerate(site_directories)))
    return totals


async def read_and_hash(session: Session, week: int) -> int:
    """The floor: fetch the week's leaves from every shard at once, and hash each payload."""
    enrolments = session.load_enrolments()
    start = FIRST_RELEASE_INDEX + week * WEEK_SIZE

    async def read_batch(mirror: Mirror, slots: list[int]) -> int:
        group, digests = GroupClient(session.http, mirror.urls), []
        starts = {enrolments[slot].origin: start for slot in slots}
        while starts := {origin: index for origin, index in starts.items() if index < start + WEEK_SIZE}:
            ranges = [
                vendor.LeafRange(origin=origin, generation=0, start=index, end=start + WEEK_SIZE)
                for origin, index in starts.items()
            ]
            page = await group.call(vendor.READ_RANGES, vendor.RangesRequest(ranges=ranges), 60)
            for item, leaves in zip(ranges, page.leaves, strict=False):
                digests += [hashlib.sha256(leaf.payload).digest() for leaf in leaves]
                starts[item.origin] += len(leaves)
        return len(digests)

    batches = [(mirror, slots) for mirror, lists in batch_by_shard(enrolments).items() for slots in lists]
    return sum(await asyncio.gather(*(read_batch(*batch) for batch in batches)))


async def merge_week(session: Session, week: int) -> int:
    return (await merge_releases(session, f"week-{week}")).release_count


def time_operation(
    config_file: Path, operation: Callable[[Session, int], Awaitable[int]], week: int
) -> tuple[float, int]:
    start_seconds = time.perf_counter()
    release_count = run_operation(config_file, lambda session: operation(session, week))
    return time.perf_counter() - start_seconds, release_count


def check_version(config_file: Path, weeks: list[Totals], site_count: int) -> None:
    for item in run_operation(config_file, recompute_version).statistics:
        np.testing.assert_allclose(item.totals, weeks[-1][item.query.name], rtol=1e-9)
    tensors = decode_model(run_operation(config_file, fetch_model))
    for query in PLAN.queries:
        if query.kind == "vector_sum":
            expected = sum(totals[query.name] for totals in weeks) / (site_count * NIGHT_COUNT)
            np.testing.assert_allclose(tensors[PLAN.definition_digests[query.name]], expected, rtol=1e-9)


async def check_usage(site_directory: Path, week_count: int) -> None:
    async with open_auditor(load_config(site_directory / "auditor.toml", AuditorConfig)) as auditor:
        report = await auditor.run_audit()
    if not report.ok or [version.release_count for version in report.versions] != [WEEK_SIZE] * week_count:
        raise ValueError(f"the audit of {site_directory.name} does not show every release merged once")


def measure_weeks(directory: Path, week_count: int) -> list[dict[str, float]]:
    config_file, site_directories = directory / "vendor" / "operator.toml", sorted(directory.glob("sites/*"))
    weeks, results = [], []
    for week in range(week_count):
        weeks.append(asyncio.run(release_week(site_directories, week)))
        result = {}
        for name, operation in (("read_and_hash_seconds", read_and_hash), ("merge_seconds", merge_week)):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                result[name], release_count = pool.submit(
                    time_operation, config_file, operation, week
                ).result()
            if release_count != WEEK_SIZE * len(site_directories):
                raise ValueError(f"{operation.__name__} covered {release_count} releases")
        check_version(config_file, weeks, len(site_directories))
        results.append(result | {"ratio": result["merge_seconds"] / result["read_and_hash_seconds"]})
        print(
            json.dumps(
                {"release_count": release_count} | {key: round(x, 3) for key, x in results[-1].items()}
            ),
            flush=True,
        )
    asyncio.run(check_usage(site_directories[-1], week_count))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--weeks", type=int, default=3, choices=range(1, 6))
    arguments = parser.parse_args()
    options = ClusterOptions(
        site_count=arguments.sites, shard_count=arguments.shards, plan=PLAN, epsilon="1e6", clock=START_TIME
    )
    with tempfile.TemporaryDirectory(prefix="weekly-merge-") as directory:
        try:
            start_cluster(Path(directory), options)
            results = measure_weeks(Path(directory), arguments.weeks)
        finally:
            Cluster(Path(directory)).stop_nodes()
    print(
        "median week:",
        *(f"{key}={statistics.median(result[key] for result in results):.3f}" for key in results[0]),
    )


if __name__ == "__main__":
    main()
