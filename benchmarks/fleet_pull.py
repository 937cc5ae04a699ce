"""Every site pulls a new model version at once, over the links of `benchmarks.adapter_night`.

    python -m benchmarks.fleet_pull [--sites 340] [--rank 8] [--pulls 3]
    python -m benchmarks.fleet_pull --sites 85 --vendor-mbit 250  # The same shares, for fewer than 16 cores.

It needs root, cc and tc. The sites are scripted, and run the auditor's own reader with no state and no open
connection: all of `model pull` after its request to the local gate. Each model is compared with the published
one. The roofline is the time of the model's bytes on the vendor's link or on the worst one.
"""

import argparse
import asyncio
import functools
import gc
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from threading import Barrier
from typing import NamedTuple

import numpy as np

from benchmarks import fleet_measurements as measure
from benchmarks.adapter_night import links
from benchmarks.adapter_night.nodes import provision_nodes, start_nodes
from benchmarks.scripted_reader import SMALL_PLAN_TOML, open_model_reader, pull_newest_model
from benchmarks.scripted_site import Vendor
from benchmarks.weekly_merge import build_adapter_plan, deliver_fleet, parse_plan
from egressgate.aggregator import fetch_model, initialize_model, run_operation
from egressgate.cluster.control import Cluster
from egressgate.errors import EgressGateError
from egressgate.lineage.model_file import encode_model

SETUP_TIMEOUT_SECONDS = 120
PACKET_OVERHEAD = 1514 / 1448  # Ethernet, IP and TCP headers.
ROUND_TRIP_COUNT = 5  # TCP, TLS, the head, the manifests, and the model.


class Pull(NamedTuple):
    link: links.Link
    seconds: float
    cpu_seconds: float
    error: str | None


def limit_vendor_uplink(rate_mbit: int) -> None:
    """The queue is in the router, so the vendor's nodes get no local backpressure."""
    for command in (
        "ip link add uplink up txqueuelen 20000 type ifb",
        f"tc qdisc add dev uplink root tbf rate {rate_mbit}mbit burst 250000 latency 50ms",
        "tc qdisc add dev lan ingress",
        "tc filter add dev lan ingress u32 match u32 0 0 action mirred egress redirect dev uplink",
    ):
        subprocess.run(["ip", "netns", "exec", "vendor-router", *command.split()], check=True)


def read_vendor_sent_bytes() -> int:
    command = "tc -n vendor-router -s -j qdisc show dev uplink"
    return json.loads(subprocess.check_output(command.split()))[0]["bytes"]


def pull_at_sites(directory: Path, barrier: Barrier, sites: Sequence[tuple[int, links.Link]]) -> list[Pull]:
    """Each of `sites`, a slot and its link, gets a thread in its own network namespace."""
    vendor, expected_model = Vendor(directory / "vendor"), (directory / "model.safetensors").read_bytes()

    async def pull_model(slot: int, link: links.Link) -> Pull:
        links.enter_host(link.host)
        async with open_model_reader(vendor, slot) as reader:
            thread_barrier.wait()
            start_seconds, start_cpu_seconds = time.perf_counter(), time.thread_time()
            try:
                model = await pull_newest_model(reader)
                failure = None if model == expected_model else "the model is not the published one"
            except EgressGateError as error:
                failure = str(error)
            return Pull(
                link, time.perf_counter() - start_seconds, time.thread_time() - start_cpu_seconds, failure
            )

    gc.freeze()
    thread_barrier = Barrier(len(sites), barrier.wait, SETUP_TIMEOUT_SECONDS)
    with ThreadPoolExecutor(len(sites)) as pool:
        return list(pool.map(lambda site: asyncio.run(pull_model(*site)), sites))


def publish_version(directory: Path, rank: int, seed: int) -> int:
    """Return the size of the new model, in bytes."""
    plan, config_file = parse_plan(build_adapter_plan(rank, "int8")), directory / "vendor" / "operator.toml"
    weights = encode_model({"adapter": np.random.default_rng(seed).normal(size=plan.queries[-1].size)})
    run_operation(config_file, lambda session: initialize_model(session, f"week-{seed}", plan, weights))
    return (directory / "model.safetensors").write_bytes(run_operation(config_file, fetch_model))


def compute_roofline_seconds(site_links: Sequence[links.Link], size_bytes: int, vendor_mbit: int) -> float:
    size_mbit = size_bytes * PACKET_OVERHEAD / links.BYTES_PER_MBIT
    paths = [(link.rate_mbit, link.round_trip_ms) for link in site_links]
    paths.append((vendor_mbit / len(site_links), min(links.ROUND_TRIPS_MS)))
    return max(size_mbit / rate_mbit + ROUND_TRIP_COUNT * delay_ms / 1000 for rate_mbit, delay_ms in paths)


def measure_pulls(
    cluster: Cluster, site_links: Sequence[links.Link], size_bytes: int, vendor_mbit: int
) -> dict[str, object]:
    sites, nodes = list(enumerate(site_links)), cluster.get_status()
    process_count = min(len(sites), 4 * len(os.sched_getaffinity(0)))
    labels, initial_bytes = measure.label_processes(nodes), read_vendor_sent_bytes()
    node_seconds, context = measure.read_cpu_seconds(labels), multiprocessing.get_context("fork")
    election_count = measure.sum_metric(nodes, "raft_elections_total")
    with context.Manager() as manager, ProcessPoolExecutor(process_count, context) as pool:
        barrier = manager.Barrier(process_count, timeout=SETUP_TIMEOUT_SECONDS)
        pull = functools.partial(pull_at_sites, cluster.directory, barrier)
        parts = pool.map(pull, [sites[index::process_count] for index in range(process_count)])
        pulls = sorted((each for part in parts for each in part), key=lambda each: each.seconds)
    roofline_seconds = compute_roofline_seconds(site_links, size_bytes, vendor_mbit)
    errors = [each.error for each in pulls if each.error]
    return {
        "model_bytes": size_bytes,
        "roofline_seconds": round(roofline_seconds, 2),
        "median_seconds": round(pulls[len(pulls) // 2].seconds, 2),
        "max_seconds": round(pulls[-1].seconds, 2),
        "max_seconds_by_mbit": {each.link.rate_mbit: round(each.seconds, 1) for each in pulls},
        "max_seconds_by_round_trip_ms": {each.link.round_trip_ms: round(each.seconds, 1) for each in pulls},
        "sent_copies": round((read_vendor_sent_bytes() - initial_bytes) / len(sites) / size_bytes, 3),
        "cpu_seconds": measure.sum_cpu_by_label(labels, node_seconds)
        | {"sites": round(sum(each.cpu_seconds for each in pulls), 1)},
        "election_count": int(measure.sum_metric(nodes, "raft_elections_total") - election_count),
        "first_errors": errors[:3],
        "failure_count": len(errors),
        "ratio": round(pulls[-1].seconds / roofline_seconds, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--rank", type=int, default=8, help="the adapter has 135,168 values for each rank")
    parser.add_argument("--pulls", type=int, default=3, help="each is of a new version")
    parser.add_argument("--vendor-mbit", type=int, default=links.VENDOR_RATE_MBIT)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--link", type=int, nargs=2, metavar=("MBIT", "MS"), help="of every site")
    parser.set_defaults(shards=1, witnesses=4, port_offset=0, no_phases=True)
    arguments = parser.parse_args()
    links.enter_emulated_network(__spec__.name)
    site_links, failure_count = links.choose_links(arguments.sites, arguments.seed), 0
    if arguments.link:
        subnet = 16 * links.ROUND_TRIPS_MS.index(arguments.link[1])
        site_links = [
            links.Link(f"198.18.{subnet}.{index + 1}", *arguments.link) for index in range(arguments.sites)
        ]
    with tempfile.TemporaryDirectory(prefix="fleet-pull-") as name:
        links.create_links(site_links, directory := Path(name), "site-router", "vendor-router")
        limit_vendor_uplink(arguments.vendor_mbit)
        provision_nodes(directory, [], ["vendor0", "vendor1", "vendor2"], arguments)
        try:
            start_nodes(cluster := Cluster(directory))
            deliver_fleet(directory / "vendor", SMALL_PLAN_TOML, range(arguments.sites))
            for index in range(arguments.pulls):
                size_bytes = publish_version(directory, arguments.rank, index)
                result = measure_pulls(cluster, site_links, size_bytes, arguments.vendor_mbit)
                failure_count += result["failure_count"]
                print(json.dumps(result), flush=True)
        finally:
            cluster.stop_nodes()
    raise SystemExit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
