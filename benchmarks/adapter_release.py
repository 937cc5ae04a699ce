"""One site's CPU time for a release of the adapter night's plan, from the totals to the receipt.

    python -m benchmarks.adapter_release [--ranks 2 8 31 124] [--encodings int8 int16 int64]

It reads no files and shapes no links. The adapter has 135,168 values for each rank. Its totals are those of
`--contracts` random gradients at the clip norm, and the noise of its first release is checked.
"""

import argparse
import asyncio
import datetime
import json
import math
import os
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks import workload
from benchmarks.adapter_night.inputs import ADAPTER_QUERY_NAME, STATISTIC_COUNT, build_shapes
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import decode_blocks
from egressgate.privacy.encodings import INTEGER_SIZES_BYTES, Encoding
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient
from tests.history.log_reader import read_payload_copies


def build_plan(rank: int, encoding: Encoding) -> Plan:
    adapter = Query(
        name=ADAPTER_QUERY_NAME,
        kind="vector_sum",
        table="gradients",
        column="gradient",
        tensors=build_shapes(rank),
        clip_norm=1.0,
        weight=STATISTIC_COUNT,
        encoding=encoding,
    )
    return Plan(
        privacy_unit="contract_id", queries=(*workload.build_plan().queries[:STATISTIC_COUNT], adapter)
    )


async def time_releases(cluster: Cluster, plan: Plan, arguments: argparse.Namespace) -> dict[str, Any]:
    labels = measure.label_processes(await asyncio.to_thread(cluster.get_status)) | {os.getpid(): "releaser"}
    print(json.dumps({label: pid for pid, label in labels.items()}), flush=True)  # For a profiler.
    site_directory, adapter = cluster.directory / "sites/site-0000", plan.get_query(ADAPTER_QUERY_NAME)
    scale = GRID_BOUND * math.sqrt(arguments.contracts / adapter.size)
    totals = np.random.default_rng(1).normal(0, scale, adapter.size).astype("<i8")
    payloads = {query.name: totals[: query.size].tobytes() for query in plan.queries}
    seconds, cpu_seconds = [], []
    for age_days in range(arguments.releases + 1):
        window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
        await asyncio.sleep(0.1)
        async with ReleaseClient.from_config_file(site_directory / "releaser.toml") as client:
            cpu_before, start_time = measure.read_cpu_seconds(labels), time.perf_counter()
            encoded_plan = await client.fetch_plan()
            report = await client.submit_totals(encoded_plan, payloads, window)
            seconds.append(time.perf_counter() - start_time)
            cpu_seconds.append(measure.sum_cpu_by_label(labels, cpu_before))
        if any(release.status != "delivered" or release.duplicate for release in report.releases):
            raise ValueError(f"not every query was newly delivered: {report}")
        if age_days == 0:
            release = report.releases[-1]
            _, payload = read_payload_copies(site_directory / "auditor.toml", release.index)
            errors = (decode_blocks(payload, adapter.size, adapter.payload_encoding) - totals) / GRID_BOUND
            if abs((ratio := np.sqrt(np.mean(errors**2)) / release.sigma) - 1) > 0.015:
                raise ValueError(f"the adapter's errors are {ratio:.4f} times its sigma")
    return {
        "median_ms": round(1000 * statistics.median(seconds[1:]), 1),
        "max_ms": round(1000 * max(seconds[1:]), 1),
        "cpu_ms": {
            label: round(1000 * statistics.median(each[label] for each in cpu_seconds[1:]))
            for label in ("releaser", "gate-leader", "gate", "witness", "aggregator")
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--ranks", nargs="+", type=int, default=[8])
    parser.add_argument("--encodings", nargs="+", choices=INTEGER_SIZES_BYTES, default=["int8"])
    parser.add_argument("--contracts", type=int, default=40)
    parser.add_argument("--releases", type=int, default=9, help="timed, after one that is not; at most 35")
    arguments = parser.parse_args()
    for rank in arguments.ranks:
        for encoding in arguments.encodings:
            plan = build_plan(rank, encoding)
            with tempfile.TemporaryDirectory(prefix="adapter-release-") as directory:
                try:
                    cluster = start_cluster(Path(directory), ClusterOptions(site_count=1, plan=plan))
                    result = uvloop.run(time_releases(cluster, plan, arguments))
                finally:
                    Cluster(Path(directory)).stop_nodes()
            print(json.dumps({"rank": rank, "encoding": encoding} | result), flush=True)


if __name__ == "__main__":
    main()
