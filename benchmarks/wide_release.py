"""One site's release at real update widths, from the totals to the verified receipt, beside its roofline.

    python -m benchmarks.wide_release [--noise-sampler opendp] [--encoding int8] [--shape 41943040x1 ...]

Every value is downloaded afterwards, and checked against its total.

The roofline is the time of a release of one value, which has the same round trips, signatures and syncs, plus
the work that each byte needs on the critical path, at its cost in a tight loop.
"""

import argparse
import asyncio
import datetime
import hashlib
import json
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks import workload
from benchmarks.chunk_transfer import read_peak_mib
from benchmarks.fleet_night import start_cluster_with_sampler
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions
from egressgate.privacy.accounting import GRID_BOUND, get_grid_step
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Plan
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.tls import create_client_context, create_server_context

DEFAULT_SHAPES = ("7680x1", "7680x8", "50000x2", "65536x16")
# The payload's steps, which follow the upload of the totals and each other. Transfers: to a follower, the
# shard and its peer. Hashes: at the leader, a follower and the shard. Syncs: on a follower and the shard.
STEP_COUNTS = {"transfer": 3, "hash": 3, "sync": 2}


def draw_totals(generator: np.random.Generator, value_count: int, unit_count: int) -> np.ndarray:
    """Return the largest sum that `unit_count` clipped units can have, in a random direction."""
    bound = int(unit_count * GRID_BOUND * (3 / value_count) ** 0.5)
    return generator.integers(-bound, bound, value_count)


async def time_releases(cluster: Cluster, plan: Plan, arguments: argparse.Namespace) -> dict[str, Any]:
    nodes, generator = await asyncio.to_thread(cluster.get_status), np.random.default_rng(1)
    labels = measure.label_processes(nodes) | {os.getpid(): "releaser"}
    seconds, cpu_seconds = [], []
    async with ReleaseClient.from_config_file(cluster.directory / "sites/site-0000/releaser.toml") as client:
        encoded_plan = await client.fetch_plan()
        for age_days in range(arguments.releases + 1):
            window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
            totals = {
                query.name: draw_totals(generator, query.size, arguments.unit_count) for query in plan.queries
            }
            payloads = {name: values.astype("<i8").tobytes() for name, values in totals.items()}
            await asyncio.sleep(0.1)
            if arguments.lead_seconds:
                sleep = asyncio.sleep(arguments.lead_seconds)
                preparation = client.prepare_totals(encoded_plan, payloads, window, arguments.lead_seconds)
                await asyncio.gather(preparation, sleep)
                await client.request_path_check(1)
            await client.fetch_plan()  # As in `release`, the roster's confirmation precedes the totals.
            cpu_before, start_time = measure.read_cpu_seconds(labels), time.perf_counter()
            report = await client.submit_totals(encoded_plan, payloads, window, downloads_values=False)
            seconds.append(time.perf_counter() - start_time)
            cpu_seconds.append(measure.sum_cpu_by_label(labels, cpu_before))
            for release in report.releases:
                if release.status != "delivered" or release.duplicate:
                    raise ValueError(f"query {release.query} is {release.status}: {release.reason}")
            for release in (await client.submit_totals(encoded_plan, payloads, window)).releases:
                query = plan.get_query(release.query)
                expected = totals[query.name] * get_grid_step(query)
                workload.check_values(query, release.values, expected, 0, release.sigma)
            del release  # Its list of values would be collected or freed during the next timed release.
    return {
        "median_ms": round(1000 * statistics.median(seconds[1:]), 1),
        "max_ms": round(1000 * max(seconds[1:]), 1),
        "leader_peak_mib": (await asyncio.to_thread(read_peak_mib, cluster))["gate-leader"],
        "cpu_ms": {
            label: round(1000 * statistics.median(each[label] for each in cpu_seconds[1:]))
            for label in ("releaser", "gate-leader", "gate", "aggregator")
        },
    }


def measure_plan(plan: Plan, arguments: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(prefix="wide-release-") as directory:
        try:
            options = ClusterOptions(site_count=1, plan=plan)
            cluster = start_cluster_with_sampler(Path(directory), options, arguments.noise_sampler)
            return uvloop.run(time_releases(cluster, plan, arguments))
        finally:
            Cluster(Path(directory)).stop_nodes()


def measure_median_ms(function: Callable[[], object]) -> float:
    seconds = []
    for _ in range(15):
        start_time = time.perf_counter()
        function()
        seconds.append(time.perf_counter() - start_time)
    return 1000 * statistics.median(seconds)


def measure_transfer_ms(data: bytes, directory: Path) -> float:
    """Send `data` over blocking TLS sockets on loopback, from one thread to another."""
    tls = issue_tls_files(create_authority("benchmark"), directory, PeerIdentity("gate", "a"), ["127.0.0.1"])
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        server_context = create_server_context(tls, require_client_certificate=True)
        accepted = executor.submit(lambda: server_context.wrap_socket(listener.accept()[0], server_side=True))
        connection = socket.create_connection(listener.getsockname())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with (
            create_client_context(tls).wrap_socket(connection, server_hostname="127.0.0.1") as sender,
            accepted.result() as receiver,
            receiver.makefile("rb") as reader,
        ):
            buffer = bytearray(len(data))

            def transfer_data() -> None:
                sent = executor.submit(sender.sendall, data)
                reader.readinto(buffer)
                sent.result()

            return measure_median_ms(transfer_data)


def measure_steps_ms(size_bytes: int) -> dict[str, float]:
    data = os.urandom(size_bytes)
    with (
        tempfile.TemporaryDirectory() as directory,
        (Path(directory) / "log").open("wb", buffering=0) as file,
    ):
        return {
            "transfer": measure_transfer_ms(data, Path(directory) / "tls"),
            "hash": measure_median_ms(lambda: hashlib.sha256(data).digest()),
            "sync": measure_median_ms(lambda: (file.write(data), os.fdatasync(file.fileno()))),
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--shape", nargs="+", default=DEFAULT_SHAPES, help="DIMENSIONxQUERY_COUNT")
    parser.add_argument("--noise-sampler", choices=("opendp", "native"))
    parser.add_argument("--encoding", choices=("int8", "int16", "int64"), default="int64")
    parser.add_argument("--releases", type=int, default=9, help="timed, after one that is not; at most 35")
    parser.add_argument("--unit-count", type=int, default=20_000, help="sets the totals' magnitude")
    parser.add_argument("--lead-seconds", type=float, default=0, help="upload early, like `releaser serve`")
    arguments = parser.parse_args()
    fixed_ms = measure_plan(workload.build_update_plan(1, 1), arguments)["median_ms"]
    fixed_steps_ms = measure_steps_ms(VALUE_SIZE_BYTES)
    print(json.dumps({"value_count": 1, "median_ms": fixed_ms}), flush=True)
    for shape in arguments.shape:
        dimension, query_count = map(int, shape.split("x"))
        plan = workload.build_update_plan(dimension, query_count, arguments.encoding)
        result, steps_ms = measure_plan(plan, arguments), measure_steps_ms(plan.payload_size_bytes)
        costs_ms = {step: max(0, steps_ms[step] - fixed_steps_ms[step]) for step in STEP_COUNTS}
        terms_ms = {step: count * costs_ms[step] for step, count in STEP_COUNTS.items()}
        terms_ms["totals"] = (
            costs_ms["transfer"] * plan.value_count * VALUE_SIZE_BYTES / plan.payload_size_bytes
        )
        roofline = {"roofline_ms": round(fixed_ms + sum(terms_ms.values()), 1)}
        terms = {"terms_ms": {step: round(value, 1) for step, value in terms_ms.items()}}
        print(json.dumps({"value_count": plan.value_count} | result | roofline | terms), flush=True)


if __name__ == "__main__":
    main()
