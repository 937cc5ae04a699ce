"""A gate's upload of large payloads, from the witnessed entry to the receipt, against plain TCP.

    unshare --net python -m benchmarks.shard_upload links --round-trip-ms 20 --mbit 4 100 1000 [--nginx]
    unshare --net python -m benchmarks.shard_upload backlog --mbit 1000 --size-mib 16
    unshare --net python -m benchmarks.shard_upload slow-replica --mbit 1000 --size-mib 16

It needs root, cc, tc and nft. Real TCP crosses the link of `chunk_transfer`. Plain TCP sends as many bytes
on an open connection, after one round trip that stands for the entry, and waits for a reply of one byte.
Copies include the headers of packets and retransmissions, so one copy is about 1.04.
"""

import argparse
import contextlib
import datetime
import itertools
import json
import os
import re
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks.chunk_transfer import KernelLink, build_plan, read_peak_mib, run_commands
from benchmarks.link_proxies import insert_proxies
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Plan, Query
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.timing import STALE_RATE_SECONDS

BYTES_PER_MBIT = 125_000
BACKLOG_NIGHT_COUNT = 7
SLOW_LINK_MBIT = 10
IDLE_SECONDS = STALE_RATE_SECONDS + 1  # Earlier requests end, and TCP starts slowly again, as in each night.


class UploadBenchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
        self.size_bytes = round(arguments.size_mib * 2**20)
        plan = build_plan(self.size_bytes)
        queries = (*plan.queries, Query(name="count", kind="count", clip_norm=1))
        self.ports = self.provision_nodes(directory, msgspec.structs.replace(plan, queries=queries), stack)
        self.cluster, self._ages = Cluster(directory), itertools.count()
        self._totals = np.random.default_rng(0).integers(2**40, size=self.size_bytes // VALUE_SIZE_BYTES)
        self._listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.link = KernelLink(
            arguments.round_trip_ms,
            arguments.queue_ms,
            is_upload=True,
            is_shared=False,
            jitter_ms=arguments.jitter_ms,
        )
        ports = [*self.ports.values(), self._listener.getsockname()[1]]
        stack.enter_context(self.link.route_ports(ports, directory))
        if arguments.nginx:
            stack.enter_context(insert_proxies(self.cluster, "shard-0", None, "nginx"))
        stack.callback(self.cluster.stop_nodes)
        self.cluster.restart_nodes()
        self._labels = measure.label_processes(
            node for node in self.cluster.get_status() if node.role == "gate"
        )
        self._cpu_seconds: dict[int, float] = {}  # When the last entry was witnessed.

    def provision_nodes(self, directory: Path, plan: Plan, _stack: contextlib.ExitStack) -> dict[str, int]:
        """Return the ports behind the link, by the name of their server."""
        provision_local_cluster(directory, ClusterOptions(site_count=1, plan=plan))
        nodes = Cluster(directory).nodes
        return {node.name: urlsplit(node.url).port for node in nodes if node.group == "shard-0"}

    def time_release(self, query: str = "adapter", *, is_delivered: bool = True) -> float:
        """Return the time from the witnessed entry to the receipt."""
        window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=next(self._ages))
        totals = {query: self._totals.tobytes() if query == "adapter" else bytes(VALUE_SIZE_BYTES)}
        config_file = self.cluster.directory / "sites/site-0000/releaser.toml"

        async def release_totals() -> float:
            async with ReleaseClient.from_config_file(config_file) as client:
                plan, times = await client.fetch_plan(), []
                # The second call is a duplicate, which sends no totals.
                for status in ("logged", "delivered") if is_delivered else ("logged",):
                    report = await client.submit_totals(
                        plan, totals, window, wait_for=status, timeout_seconds=300, downloads_values=False
                    )
                    times.append(time.perf_counter())
                    if status == "logged":
                        self._cpu_seconds = measure.read_cpu_seconds(self._labels)
                    if (release := report.releases[0]).status not in (status, "delivered"):
                        raise ValueError(f"the release is {release.status}: {release.reason}")
                return times[-1] - times[0]

        return uvloop.run(release_totals())

    def time_plain_tcp(self, size_bytes: int) -> float:
        def receive_bytes() -> None:
            buffer = bytearray(2**20)
            with self._listener.accept()[0] as connection:
                for remaining_bytes in (1, size_bytes):
                    while remaining_bytes:
                        remaining_bytes -= connection.recv_into(buffer)
                    connection.sendall(b"\0")

        data = bytes(size_bytes)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(receive_bytes)
            with socket.create_connection(self._listener.getsockname()) as connection:
                start_time = time.perf_counter()
                for message in (b"\0", data):
                    connection.sendall(message)
                    connection.recv(1)
                return time.perf_counter() - start_time

    @contextlib.contextmanager
    def measure_case(self, mbit: float, size_bytes: int) -> Iterator[dict[str, object]]:
        """Print the result that the block fills, with the copies and the CPU time of the gate's leader."""
        time.sleep(IDLE_SECONDS)
        self.link.set_rate(mbit)
        result = {"mbit": mbit}
        yield result
        result["copies"] = self.link.count_bytes(has_headers=True) / size_bytes
        result["link_seconds"] = size_bytes / (mbit * BYTES_PER_MBIT)
        result["leader_cpu_seconds"] = measure.sum_cpu_by_label(self._labels, self._cpu_seconds)[
            "gate-leader"
        ]
        print(json.dumps({key: round(value, 3) for key, value in result.items()}), flush=True)

    def find_busiest_replica(self) -> str:
        """Return the replica that gets most bytes of a release."""
        rules = " ".join(f"tcp dport {port} counter;" for port in self.ports.values())
        with filter_packets(rules):
            self.time_release()
            counts = map(int, re.findall(r"bytes (\d+)", run_commands("nft list table ip faults")))
        return max(zip(counts, self.ports, strict=True))[1]


@contextlib.contextmanager
def filter_packets(rules: str, table: str = "faults", hook: str = "output") -> Iterator[None]:
    chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rules} }};"
    run_commands(f"nft table ip {table} {{ {chain} }}")
    yield
    run_commands(f"nft delete table ip {table}")


@contextlib.contextmanager
def limit_link(selector: str, mbit: float) -> Iterator[None]:
    """Limit the packets that leave the link and match `selector`, which has the syntax of tc-u32(8)."""
    run_commands(
        "tc qdisc add dev downlink clsact",
        "ip link add slow up type ifb",
        f"tc qdisc add dev slow root tbf rate {mbit}mbit burst 3000 latency 50ms",
        f"tc filter add dev downlink ingress u32 match ip {selector} action mirred egress redirect dev slow",
    )
    yield
    run_commands("tc qdisc delete dev downlink clsact", "ip link delete slow")


@contextlib.contextmanager
def throttle_processes(pids: list[int]) -> Iterator[None]:
    """Let `pids` run for 10 ms of every 100."""

    def alternate_signals() -> None:
        while not is_finished.is_set():
            for signal_number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(seconds)

    is_finished = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(alternate_signals)
        try:
            yield
        finally:
            is_finished.set()


def measure_links(benchmark: UploadBenchmark, mbit: float) -> None:
    benchmark.link.set_rate(mbit)
    tcp_seconds = benchmark.time_plain_tcp(benchmark.size_bytes)
    with benchmark.measure_case(mbit, benchmark.size_bytes) as result:
        seconds = benchmark.time_release()
        result.update(seconds=seconds, tcp_seconds=tcp_seconds, ratio=seconds / tcp_seconds)


def measure_backlog(benchmark: UploadBenchmark, mbit: float) -> None:
    """A small release after the outage ends the gate's backoff, and its receipt covers every file."""
    ports, size_bytes = ", ".join(map(str, benchmark.ports.values())), benchmark.size_bytes
    with contextlib.ExitStack() as outage:
        outage.enter_context(filter_packets(f"tcp dport {{ {ports} }} reject with tcp reset;"))
        for _ in range(BACKLOG_NIGHT_COUNT):
            benchmark.time_release(is_delivered=False)
        with benchmark.measure_case(mbit, BACKLOG_NIGHT_COUNT * size_bytes) as result:
            outage.close()
            start_time = time.perf_counter()
            benchmark.time_release("count")
            result["seconds"] = time.perf_counter() - start_time


def measure_slow_replica(benchmark: UploadBenchmark, mbit: float) -> None:
    def limit_port(name: str) -> contextlib.AbstractContextManager[None]:
        return limit_link(f"dport {benchmark.ports[name]} 0xffff", SLOW_LINK_MBIT)

    def limit_cpu(name: str) -> contextlib.AbstractContextManager[None]:
        nodes = [node for node in benchmark.cluster.get_status() if node.name == name]
        return throttle_processes(list(measure.label_processes(nodes)))

    def drop_packets(name: str) -> contextlib.AbstractContextManager[None]:
        return filter_packets(f"tcp dport {benchmark.ports[name]} drop;")

    faults = {
        "healthy": contextlib.nullcontext,
        "slow_link": limit_port,
        "slow_cpu": limit_cpu,
        "dead": drop_packets,
    }
    for label, inject_fault in faults.items():
        name = benchmark.find_busiest_replica()
        with benchmark.measure_case(mbit, benchmark.size_bytes) as result, inject_fault(name):
            result[f"{label}_seconds"] = benchmark.time_release()


SCENARIOS = {"links": measure_links, "backlog": measure_backlog, "slow-replica": measure_slow_replica}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--size-mib", type=float, default=40)
    parser.add_argument("--mbit", type=float, nargs="+", default=[100])
    parser.add_argument("--round-trip-ms", type=int, default=20)
    parser.add_argument("--queue-ms", type=int, default=50, help="the token bucket's maximum queueing delay")
    parser.add_argument("--jitter-ms", type=int, default=0, help="the most that is added to a round trip")
    parser.add_argument("--nginx", action="store_true", help="with its default limits")
    parser.add_argument("--repeats", type=int, default=3, help="of each case; at most 35 releases in all")
    arguments = parser.parse_args()
    if run_commands("ip link show up"):
        parser.error("the benchmark changes the routes, so it needs `unshare --net`")
    run_commands("ip link set lo up")
    with tempfile.TemporaryDirectory(prefix="shard-upload-") as directory, contextlib.ExitStack() as stack:
        benchmark = UploadBenchmark(arguments, Path(directory), stack)
        for mbit, _ in itertools.product(arguments.mbit, range(arguments.repeats)):
            SCENARIOS[arguments.scenario](benchmark, mbit)
        print(json.dumps({"peak_mib": read_peak_mib(benchmark.cluster)}))


if __name__ == "__main__":
    main()
