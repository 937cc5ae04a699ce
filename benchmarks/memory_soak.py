"""The resident memory of gates, shard replicas and witnesses while one site makes a million releases.

    python -m benchmarks.memory_soak

Every node is a real process, and none restarts. The releases take the ordinary path under a simulated
clock, and every value is checked. Each line gives the largest resident size of a role, in MiB.
"""

import argparse
import asyncio
import datetime
import itertools
import json
import tempfile
import time
from pathlib import Path

from benchmarks import workload
from benchmarks.fleet_measurements import label_processes
from benchmarks.long_history import FIRST_DATE, NIGHTS_PER_CLOCK_STEP, read_resident_mib, set_date
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.privacy.plan import Plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.totals import compute_totals

ROW_COUNT = 1000
SAMPLE_COUNT = 20


def print_sample(cluster: Cluster, release_count: int, seconds: float) -> None:
    nodes = [node for node in cluster.get_status() if node.role != "model-log"]
    labels = label_processes(nodes)
    sizes = {
        label: max(read_resident_mib(node) for node in nodes if labels[node.pid] == label)
        for label in sorted(set(labels.values()))
    }
    print(json.dumps({"releases": release_count, "seconds": round(seconds), **sizes}), flush=True)


async def run_soak(cluster: Cluster, plan: Plan, arguments: argparse.Namespace) -> None:
    outcomes = workload.generate_outcomes(ROW_COUNT, seed=1, dimension=arguments.dimension)
    workload.write_outcomes(outcomes, outcome_file := cluster.directory / "outcomes.parquet")
    totals = list(compute_totals(plan, outcome_file).payloads.items())
    reference = workload.compute_reference(plan, outcomes)
    config_file = cluster.directory / "sites/site-0000/releaser.toml"
    semaphore, size = asyncio.Semaphore(arguments.concurrency), arguments.queries_per_request
    start_time, step_release_count = time.monotonic(), NIGHTS_PER_CLOCK_STEP * len(totals)
    step_count = arguments.releases // step_release_count

    async def submit_queries(client: ReleaseClient, window: datetime.date, start: int) -> None:
        async with semaphore:
            report = await client.submit_totals(encoded_plan, dict(totals[start : start + size]), window)
        for release in report.releases:
            if release.status != "delivered" or release.duplicate:
                raise ValueError(f"expected a new, delivered release: {release}")
            query = plan.get_query(release.query)
            workload.check_values(query, release.values, reference[query.name], ROW_COUNT, release.sigma)

    for step in range(step_count):
        days = range(step * NIGHTS_PER_CLOCK_STEP, (step + 1) * NIGHTS_PER_CLOCK_STEP)
        windows = [FIRST_DATE + datetime.timedelta(days=day) for day in days]
        set_date(cluster, windows[-1])
        async with ReleaseClient.from_config_file(config_file) as client:  # New connections in each step.
            encoded_plan = await client.fetch_plan()
            requests = itertools.product(windows, range(0, len(totals), size))
            await asyncio.gather(*(submit_queries(client, window, start) for window, start in requests))
        if step == 0 or (step + 1) % max(1, step_count // SAMPLE_COUNT) == 0:
            seconds = time.monotonic() - start_time
            await asyncio.to_thread(print_sample, cluster, (step + 1) * step_release_count, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--releases", type=int, default=1_000_000)
    parser.add_argument("--queries-per-request", type=int, default=40)
    parser.add_argument("--concurrency", type=int, default=3, help="requests in flight")
    parser.add_argument("--dimension", type=int, default=8, help="of the update")
    arguments = parser.parse_args()
    plan = workload.build_plan(arguments.dimension)
    # A clock step charges its nights to one period, so a period needs room for more runs than it has days.
    clock = datetime.datetime.combine(FIRST_DATE, datetime.time(), datetime.UTC)
    options = ClusterOptions(site_count=1, plan=plan, epsilon="1e6", runs_per_period=200, clock=clock)
    with tempfile.TemporaryDirectory(prefix="memory-soak-") as directory:
        cluster = start_cluster(Path(directory), options)
        try:
            asyncio.run(run_soak(cluster, plan, arguments))
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
