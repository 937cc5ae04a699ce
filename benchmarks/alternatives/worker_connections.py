"""Ways to get connections and small requests to workers. journal/ingest-processes.md has the results.

First, four processes accept from one shared socket, or from SO_REUSEPORT sockets. Then a real node serves
small requests by itself, and through its workers, to which it hands each connection.
"""

import asyncio
import collections
import contextlib
import itertools
import multiprocessing
import os
import signal
import socket
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.fleet_measurements import compute_percentile, read_cpu_seconds
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.rpc import call_endpoint
from tests.support.worker_processes import list_worker_pids
from tests.unit.transport.support import Organisation, Text, wait_until
from tests.unit.transport.test_worker_processes import READ_IDENTITY, StartedNode

PROCESS_COUNT, CONNECTION_COUNT, REQUEST_COUNT = 4, 100, 2000


def serve_index(listener: socket.socket, index: int) -> None:
    async def serve_forever() -> None:
        server = await asyncio.start_server(lambda _, writer: writer.write(bytes([index])), sock=listener)
        await server.serve_forever()

    uvloop.run(serve_forever())


def count_connections(address: tuple[str, int]) -> list[tuple[str, int]]:
    counts = collections.Counter()
    for _ in range(CONNECTION_COUNT):
        with socket.create_connection(address, timeout=0.1) as client:
            try:
                counts[str(client.recv(1)[0])] += 1
            except TimeoutError:
                counts["stalled"] += 1
    return sorted(counts.items())


def compare_listeners() -> None:
    for name in ("shared", "reuseport"):
        listeners = [socket.create_server(("127.0.0.1", 0), reuse_port=name == "reuseport")]
        address = listeners[0].getsockname()
        for _ in range(PROCESS_COUNT - 1):
            listeners.append(
                listeners[0] if name == "shared" else socket.create_server(address, reuse_port=True)
            )
        processes = [
            multiprocessing.Process(target=serve_index, args=pair[::-1]) for pair in enumerate(listeners)
        ]
        for process in processes:
            process.start()
        time.sleep(1)
        print(name, count_connections(address))
        os.kill(processes[0].pid, signal.SIGSTOP)
        print(name, "with one paused", count_connections(address))
        for process in processes:
            process.kill()


async def measure_requests(node: StartedNode) -> dict[str, int]:
    await wait_until(lambda: "listening" in node.log_file.read_text())
    await node.call(READ_IDENTITY)
    pids, results = [node.process.pid, *list_worker_pids(node.process.pid)], {}

    @contextlib.contextmanager
    def measure_cpu(label: str, count: int):
        before = read_cpu_seconds(pids)
        yield
        state_us, *worker_us = (
            1e6 * (after - before[pid]) / count for pid, after in read_cpu_seconds(pids).items()
        )
        results.update({f"{label}_state_us": round(state_us), f"{label}_worker_us": round(sum(worker_us))})

    async with create_internal_client(node.client_tls, ["gate"]) as http:

        async def time_requests(count: int) -> list[float]:
            times = [time.perf_counter()]
            for _ in range(count):
                await call_endpoint(
                    http, f"https://{node.config.listen}", READ_IDENTITY, Text("a" * 2000), 60
                )
                times.append(time.perf_counter())
            return [end - start for start, end in itertools.pairwise(times)]

        with measure_cpu("serial", REQUEST_COUNT):
            results["p50_us"] = round(1e6 * compute_percentile(await time_requests(REQUEST_COUNT), 0.5))
        await asyncio.gather(*(time_requests(1) for _ in range(50)))
        with measure_cpu("burst", 50 * 100):
            await asyncio.gather(*(time_requests(100) for _ in range(50)))
    with measure_cpu("connection", CONNECTION_COUNT):
        for _ in range(CONNECTION_COUNT):
            await node.call(READ_IDENTITY)
    return results


def compare_relays() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        organisation = Organisation((directory := Path(name)) / "site")
        config, client_tls = organisation.create_group(directory / "run")[0], organisation.issue_client()
        for has_workers in (False, True) * 3:
            node = StartedNode(config, client_tls, directory / "log", has_workers)
            try:
                print("workers" if has_workers else "one process", uvloop.run(measure_requests(node)))
            finally:
                node.process.kill()
                node.process.join()


if __name__ == "__main__":
    compare_listeners()
    compare_relays()
