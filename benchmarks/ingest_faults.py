"""Scripted sites upload one LLM adapter each, while one of the public URL's ingest machines fails.

    python -m benchmarks.ingest_faults [--machines 4] [--sites 16] [--faults none dead slow]

It needs nginx. A machine is an ingest node and its own balancer, at one loopback address. Each fault gets a
fresh vendor. Copies count the whole body of every request, also of a cancelled one, so they are a bound.
"""

import argparse
import asyncio
import collections
import contextlib
import contextvars
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks.ingest_scaling import CountingSite, provision_vendor, start_ingest_nodes
from benchmarks.scripted_site import Vendor
from benchmarks.shard_upload import throttle_processes
from egressgate.cluster.control import Cluster
from egressgate.transport import resolver
from egressgate.transport.http_connection import ClientConnection

FAULT_DELAY_SECONDS = 0.3
CLIENT_COUNT = 4
RANK = 310
# Those that end in -node spare the machine's balancer.
FAULTS = ("none", "dead", "hung", "slow", "dead-node", "hung-node", "slow-node")

current_slot = contextvars.ContextVar[int]("slot")


def format_host(index: int) -> str:
    return f"127.0.1.{index + 1}"


@contextlib.contextmanager
def run_balancer(directory: Path, host: str) -> Iterator[int]:
    text = (path := directory / "nginx.conf").read_text()
    path.unlink()  # It is a link to the file that all balancers share.
    path.write_text(text.replace("listen ", f"listen {host}:"))
    command = ["nginx", "-p", directory, "-c", "nginx.conf", "-g", "daemon off; master_process off;"]
    with subprocess.Popen([*command, "-e", "stderr"], stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def upload_adapters(directory: Path, slots: range, machine_count: int, barrier) -> list[tuple[float, float]]:
    """Return the seconds and the copies of each site."""
    sent_bytes, send_message = collections.Counter[int](), ClientConnection.send_message

    def count_message(
        connection: ClientConnection, head: bytes, body: bytes, deadline: float, **options: bool
    ):
        sent_bytes[current_slot.get(-1)] += len(body)
        return send_message(connection, head, body, deadline, **options)

    def look_up_host(_host: str, port: int, flags: int = 0) -> list[resolver.SocketAddress]:
        if flags:
            raise socket.gaierror("not numeric")
        return [(socket.AF_INET, (format_host(index), port)) for index in range(machine_count)]

    async def time_night(slot: int, site: CountingSite, run_night) -> tuple[float, float]:
        current_slot.set(slot)
        start_time = time.perf_counter()
        await run_night()
        site.verify_receipts()
        return time.perf_counter() - start_time, sent_bytes[slot] / site.size_bytes

    async def run_sites() -> list[tuple[float, float]]:
        vendor, nights = Vendor(directory / "vendor"), []
        for slot in slots:
            site = CountingSite(
                vendor, vendor.enrol_site(f"site-{slot}", slot, has_own_plan=False, rank=RANK)
            )
            await site.open_connections(is_witnessed=True)
            nights.append((slot, site, site.prepare_night(has_adapter=True)))
        await asyncio.to_thread(barrier.wait)
        return await asyncio.gather(*(time_night(*night) for night in nights))

    with (
        mock.patch.object(ClientConnection, "send_message", count_message),
        mock.patch.object(resolver, "look_up_host", look_up_host),
    ):
        return uvloop.run(run_sites())


@contextlib.contextmanager
def inject_fault(kind: str, pids: list[int]) -> Iterator[None]:
    with throttle_processes(pids) if kind == "slow" else contextlib.nullcontext():
        for pid in pids if kind in ("dead", "hung") else ():
            os.kill(pid, signal.SIGKILL if kind == "dead" else signal.SIGSTOP)
        yield


def measure_fault(
    arguments: argparse.Namespace, fault: str, stack: contextlib.ExitStack
) -> dict[str, object]:
    directory, layout = provision_vendor("discard", 1, stack)
    start_ingest_nodes(directory, arguments.machines, sorted(os.sched_getaffinity(0)))
    balancers = [directory / f"vendor/balancer/ingest-{index}" for index in range(arguments.machines)]
    pids = [
        stack.enter_context(run_balancer(path, format_host(index))) for index, path in enumerate(balancers)
    ]
    stack.enter_context(run_balancer(directory / "vendor/balancer", "127.0.0.1"))  # For the vendor's nodes.
    (cluster := Cluster(directory)).start_nodes([node.name for node in layout.list_nodes()])
    cluster.wait_until_ready()
    node_pids = list(
        measure.label_processes(node for node in cluster.get_status() if node.name == "ingest-0")
    )
    barrier = stack.enter_context(multiprocessing.Manager()).Barrier(CLIENT_COUNT + 1, timeout=120)
    with ProcessPoolExecutor(CLIENT_COUNT) as pool:
        slots = [range(index, arguments.sites, CLIENT_COUNT) for index in range(CLIENT_COUNT)]
        futures = [
            pool.submit(upload_adapters, directory, each, arguments.machines, barrier) for each in slots
        ]
        barrier.wait()
        time.sleep(FAULT_DELAY_SECONDS)
        with inject_fault(fault.partition("-")[0], node_pids + ([] if "-" in fault else pids[:1])):
            seconds, copies = zip(*(site for future in futures for site in future.result()), strict=True)
    return {
        "fault": fault,
        "median_seconds": round(measure.compute_percentile(seconds, 0.5), 1),
        "max_seconds": round(max(seconds), 1),
        "mean_copies": round(sum(copies) / len(copies), 2),
        "max_copies": round(max(copies), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    arguments = parser.parse_args()
    for fault in arguments.faults:
        with contextlib.ExitStack() as stack:
            print(json.dumps(measure_fault(arguments, fault, stack)), flush=True)


if __name__ == "__main__":
    main()
