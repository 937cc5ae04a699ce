"""Releases of the largest plan through the command: each role's peak memory, and its longest delay.

python -m benchmarks.largest_release [--encoding int64]
"""

import argparse
import datetime
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks import fleet_measurements as measure
from benchmarks.chunk_transfer import build_plan, read_peak_mib
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.privacy.plan import MAX_PLAN_VALUE_COUNT, VALUE_SIZE_BYTES
from egressgate.releaser import OutcomeWriter

UNIT_COUNT = 4


def measure_longest_delay(node: NodeStatus, is_finished: threading.Event) -> float:
    """The node's one event loop also answers `/healthz`."""
    longest_seconds = 0.0
    while not is_finished.wait(0.01):
        start_time = time.perf_counter()
        urllib.request.urlopen(f"{node.metrics_url}/healthz").close()
        longest_seconds = max(longest_seconds, time.perf_counter() - start_time)
    return longest_seconds


def measure_release(cluster: Cluster, age_days: int, value_count: int) -> dict[str, object]:
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
    writer, generator = OutcomeWriter(cluster.directory / "outcomes", window), np.random.default_rng(age_days)
    rows = (
        {
            "contract_id": f"c{index}",
            "update": {"weights": generator.random(value_count, np.float32)},
        }
        for index in range(UNIT_COUNT)
    )
    part_file = writer.write_rows(rows, table_name="updates")
    writer.mark_complete()
    nodes = [node for node in cluster.get_status() if node.role in ("gate", "aggregator")]
    options = ["--window", str(window), "--config", cluster.directory / "sites/site-0000/releaser.toml"]
    is_finished, start_time = threading.Event(), time.perf_counter()
    with ThreadPoolExecutor(len(nodes)) as executor:
        process = subprocess.Popen(
            [sys.executable, "-m", "egressgate", "release", writer.directory, *options],
            stdout=subprocess.DEVNULL,
        )
        delays = [executor.submit(measure_longest_delay, node, is_finished) for node in nodes]
        try:
            _, status, usage = os.wait4(process.pid, 0)
        finally:
            is_finished.set()
    if status:
        raise ValueError(f"the release exited with {os.waitstatus_to_exitcode(status)}")
    seconds = time.perf_counter() - start_time
    part_file.unlink()
    return {
        "seconds": round(seconds, 1),
        "peak_mib": read_peak_mib(cluster) | {"releaser": usage.ru_maxrss // 1024},
        "longest_delay_ms": {
            node.name: round(1000 * delay.result()) for node, delay in zip(nodes, delays, strict=True)
        },
        "term_sum": measure.sum_metric([node for node in nodes if node.role == "gate"], "raft_term"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--encoding", choices=("int8", "int16", "int64"), default="int8")
    parser.add_argument("--values", type=int, default=41_943_040, help=f"at most {MAX_PLAN_VALUE_COUNT}")
    parser.add_argument("--releases", type=int, default=3)
    arguments = parser.parse_args()
    plan = build_plan(arguments.values * VALUE_SIZE_BYTES, arguments.encoding)
    with tempfile.TemporaryDirectory(prefix="largest-release-") as directory:
        try:
            cluster = start_cluster(Path(directory), ClusterOptions(site_count=1, plan=plan))
            for age_days in range(arguments.releases):
                print(json.dumps(measure_release(cluster, age_days, arguments.values)), flush=True)
        finally:
            Cluster(Path(directory)).stop_nodes()


if __name__ == "__main__":
    main()
