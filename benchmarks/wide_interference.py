"""The time of a small release, a policy command and a stop, while a wide release crosses slow replica links.

    unshare --net python -m benchmarks.wide_interference [--values 41943040] [--mbit 50]

All packets between the gate's replicas share one token bucket and its queue. It needs root, cc and tc.
Each call has a new client. The first line has the times without a wide release.
"""

import argparse
import datetime
import json
import multiprocessing
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from benchmarks.chunk_transfer import KernelLink, run_commands
from benchmarks.wide_release import draw_totals
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.owner.client import Owner
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient

UNIT_COUNT = 20_000
RETENTION_DAYS = 1000
IDLE_BYTES_PER_SECOND = 100_000


def submit_totals(site_directory: Path, query: str, totals: bytes, age_days: int) -> tuple[str, float]:
    """Return the release's status, and the seconds until it was logged."""

    async def submit_and_time() -> tuple[str, float]:
        window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
        start_time = time.perf_counter()
        async with ReleaseClient.from_config_file(site_directory / "releaser.toml") as client:
            report = await client.submit_totals(
                await client.fetch_plan(), {query: totals}, window, wait_for="logged", downloads_values=False
            )
        return report.releases[0].status, time.perf_counter() - start_time

    return uvloop.run(submit_and_time())


def time_calls(site_directory: Path, index: int) -> dict[str, float]:
    """The stop comes last, because the gate then refuses the wide release."""
    status, release_seconds = submit_totals(site_directory, "tasks", bytes(8), index)
    if status not in ("logged", "delivered"):
        raise ValueError(f"the small release is {status}")
    owner, times = Owner(site_directory / "owner.toml"), [time.perf_counter()]
    owner.set_retention(RETENTION_DAYS - index)
    times.append(time.perf_counter())
    owner.pause_releases(lambda _: times.append(time.perf_counter()))
    seconds = {"small_release": release_seconds, "command": times[1] - times[0], "stop": times[2] - times[1]}
    return {name: round(value, 3) for name, value in seconds.items()}


def wait_for_idle_link(link: KernelLink) -> None:
    size_bytes = -IDLE_BYTES_PER_SECOND
    while link.count_bytes() >= size_bytes + IDLE_BYTES_PER_SECOND:
        size_bytes = link.count_bytes()
        time.sleep(1)


def measure_interference(site_directory: Path, link: KernelLink, arguments: argparse.Namespace) -> None:
    totals = draw_totals(np.random.default_rng(1), arguments.values, UNIT_COUNT).tobytes()
    print(json.dumps(time_calls(site_directory, 0)), flush=True)
    for index, delay_seconds in enumerate(arguments.delays_seconds, 1):
        Owner(site_directory / "owner.toml").resume_releases()
        link.set_rate(arguments.mbit)
        receiver, sender = multiprocessing.Pipe(duplex=False)
        process = multiprocessing.get_context("fork").Process(
            target=lambda: sender.send(submit_totals(site_directory, "adapter", totals, index))  # noqa: B023
        )
        process.start()
        time.sleep(delay_seconds)
        result = time_calls(site_directory, index)
        status, _ = receiver.recv()
        process.join()
        print(json.dumps({"delay_seconds": delay_seconds, "wide_release": status} | result), flush=True)
        wait_for_idle_link(link)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--values", type=int, default=41_943_040)
    parser.add_argument("--mbit", type=float, default=50)
    parser.add_argument("--round-trip-ms", type=int, default=2)
    parser.add_argument("--queue-ms", type=int, default=50)
    parser.add_argument("--delays-seconds", type=float, nargs="+", default=[0.3, 1, 3, 8])
    arguments = parser.parse_args()
    if run_commands("ip link show up"):
        parser.error("this changes the routes, so it needs `unshare --net`")
    run_commands("ip link set lo up")
    adapter = Query(
        name="adapter",
        kind="vector_sum",
        column="a",
        dimension=arguments.values,
        encoding="int8",
        clip_norm=1,
    )
    plan = Plan(privacy_unit="contract_id", queries=(Query(name="tasks", kind="count", clip_norm=1), adapter))
    link = KernelLink(arguments.round_trip_ms, arguments.queue_ms, is_upload=False, is_shared=True)
    with tempfile.TemporaryDirectory(prefix="wide-interference-") as directory:
        provision_local_cluster(Path(directory), ClusterOptions(site_count=1, plan=plan))
        cluster = Cluster(Path(directory))
        # A node's port for its peers follows that of its URL.
        ports = [urlsplit(node.url).port + 1 for node in cluster.nodes if node.role == "gate"]
        with link.route_ports(ports, cluster.directory):
            try:
                cluster.restart_nodes()
                link.set_rate(arguments.mbit)
                measure_interference(cluster.directory / "sites/site-0000", link, arguments)
            finally:
                cluster.stop_nodes()


if __name__ == "__main__":
    main()
