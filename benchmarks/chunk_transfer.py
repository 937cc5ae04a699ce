"""A release or a pull across a slow, distant or faulty link: its time, and the copies that the link carries.

    python -m benchmarks.chunk_transfer --link shard --size-mib 4 --mbit 1 [--nginx] [--reset every]
    unshare --net python -m benchmarks.chunk_transfer --link gate --mbit 1 1000 --round-trip-ms 250

Without `--round-trip-ms`, a TCP proxy limits the rate, and ends each request after 15 s. With it, real
TCP crosses `emulated_hosts/delay_link.c` and a token bucket, which needs root and a private network.
Copies include TLS, all requests on that link, and retransmissions, but not the headers of packets.
With `--link peers`, all packets between the gate's replicas share one queue, so it carries two copies.
"""

import argparse
import contextlib
import datetime
import itertools
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks.link_proxies import CountingProxy, insert_proxies
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.privacy.encodings import Encoding
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Plan, Query
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.sending.totals_sender import MAX_UNCHUNKED_BYTES

GROUPS = {
    "gate": "site-0000-gate",
    "shard": "shard-0",
    "model": "model-log",
}  # The server's side of each link.
PROXY_TIMEOUT_SECONDS = 15
RESET_COUNTS = {"never": 0, "once": 1, "every": 100}
_PACKET_HEADER_BYTES = 52
_PACKED_TOTAL_BYTES = 6  # The totals of `release_totals` have 41 bits.


class KernelLink:
    """Routes the loopback traffic of some ports through two TUN devices."""

    def __init__(
        self, round_trip_ms: int, queue_ms: int, *, is_upload: bool, is_shared: bool, jitter_ms: int = 0
    ) -> None:
        """If `is_shared`, both directions use the limited device."""
        self._device = "uplink" if is_upload else "downlink"  # The one that is limited and counted.
        self._round_trip_ms = round_trip_ms
        self._queue_ms = max(queue_ms, round_trip_ms)
        self._is_shared = is_shared
        self._jitter_ms = jitter_ms

    @contextlib.contextmanager
    def route_ports(self, ports: list[int], directory: Path) -> Iterator[None]:
        source_file = Path(__file__).with_name("emulated_hosts") / "delay_link.c"
        run_commands(f"cc -O2 -o {directory}/delay_link {source_file}")
        delays_microseconds = str(500 * self._round_trip_ms), str(1000 * self._jitter_ms)
        command = ["nice", "-n", "-15", directory / "delay_link", "uplink", "downlink", *delays_microseconds]
        with subprocess.Popen(command) as process:
            try:
                while "downlink" not in dict(socket.if_nameindex()).values() and process.poll() is None:
                    time.sleep(0.01)
                run_commands("ip rule add priority 20 table local", "ip rule delete priority 0")
                run_commands(*(f"ip link set {name} up txqueuelen 20000" for name in ("uplink", "downlink")))
                for table, (device, field) in enumerate((("uplink", "dport"), ("downlink", "sport")), 100):
                    route = f"default dev {self._device if self._is_shared else device} src 127.0.0.1"
                    run_commands(
                        f"sysctl net.ipv4.conf.{device}.route_localnet=1",
                        f"sysctl net.ipv4.conf.{device}.accept_local=1",
                        f"ip route add {route} congctl cubic table {table}",
                        *(f"ip rule add priority 10 iif lo {field} {port} table {table}" for port in ports),
                    )
                yield
            finally:
                process.terminate()

    def set_rate(self, mbit: float) -> None:
        """The queue holds at least one round trip, and the bucket 2 ms. The count of bytes restarts."""
        bucket = f"rate {mbit}mbit burst {max(3000, round(250 * mbit))} latency {self._queue_ms}ms"
        run_commands(
            f"tc qdisc replace dev {self._device} root pfifo",
            f"tc qdisc replace dev {self._device} root tbf {bucket}",
        )

    def count_bytes(self, *, has_headers: bool = False) -> int:
        [counters] = json.loads(run_commands(f"tc -json -statistics qdisc show dev {self._device}"))
        return counters["bytes"] - (0 if has_headers else _PACKET_HEADER_BYTES * counters["packets"])


def run_commands(*commands: str) -> str:
    return "".join(subprocess.check_output(command.split(), text=True) for command in commands)


def build_plan(size_bytes: int, encoding: Encoding = "int64") -> Plan:
    """The totals have `size_bytes`, and so has a payload in int64."""
    tensors = {"weights": (size_bytes // VALUE_SIZE_BYTES,)}
    query = Query(
        name="adapter",
        kind="vector_sum",
        table="updates",
        column="update",
        tensors=tensors,
        encoding=encoding,
        clip_norm=1,
    )
    return Plan(privacy_unit="contract_id", queries=(query,))


async def release_totals(cluster: Cluster, size_bytes: int, age_days: int) -> None:
    totals = (
        np.random.default_rng(age_days).integers(-(2**40), 2**40, size_bytes // VALUE_SIZE_BYTES).tobytes()
    )
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
    async with ReleaseClient.from_config_file(cluster.directory / "sites/site-0000/releaser.toml") as client:
        report = await client.submit_totals(
            await client.fetch_plan(), {"adapter": totals}, window, timeout_seconds=200
        )
    [release] = report.releases
    if release.status != "delivered" or release.duplicate:
        raise ValueError(f"the release is {release.status}: {release.reason}")


def compute_transfer_bytes(link: str, size_bytes: int) -> int:
    """Return the size on `link` of one copy of `size_bytes`. The releaser packs totals that need chunks."""
    is_packed = link == "gate" and size_bytes > MAX_UNCHUNKED_BYTES
    return size_bytes // VALUE_SIZE_BYTES * _PACKED_TOTAL_BYTES if is_packed else size_bytes


def merge_releases(cluster: Cluster) -> None:
    _run_model_command("merge", "--label", "first", "--config", cluster.directory / "vendor/operator.toml")


def pull_model(cluster: Cluster) -> int:
    """Return the model's size in bytes."""
    model_file, config_file = cluster.directory / "model", cluster.directory / "sites/site-0000/auditor.toml"
    _run_model_command("pull", "--output", model_file, "--config", config_file)
    return model_file.stat().st_size


def _run_model_command(*arguments: str | Path) -> None:
    subprocess.check_output([sys.executable, "-m", "egressgate", "model", *arguments])


def list_reset_offsets(size_bytes: int, reset_count: int) -> list[float]:
    return [0.9 * size_bytes * (index + 1) for index in range(reset_count)]


def read_peak_mib(cluster: Cluster) -> dict[str, int]:
    """Return the largest peak of resident memory in each role."""
    peaks: dict[str, int] = {}
    for pid, label in (measure.label_processes(cluster.get_status())).items():
        peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
        peaks[label] = max(peaks.get(label, 0), peak_kib // 1024)
    return peaks


def measure_link(arguments: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
    size_bytes, group = round(arguments.size_mib * 2**20), GROUPS.get(arguments.link)
    is_upload = arguments.link != "model"
    link = (
        None
        if arguments.round_trip_ms is None
        else KernelLink(
            arguments.round_trip_ms,
            arguments.queue_ms,
            is_upload=arguments.link in ("gate", "shard"),
            is_shared=arguments.link == "peers",
        )
    )
    provision_local_cluster(directory, ClusterOptions(site_count=1, plan=build_plan(size_bytes)))
    cluster, proxy = Cluster(directory), CountingProxy(is_upload=is_upload)
    proxy.request_timeout_seconds = PROXY_TIMEOUT_SECONDS
    if link:
        ports = [urlsplit(node.url).port for node in cluster.nodes if node.group == group]
        if group is None:  # A node's port for its peers follows that of its URL.
            ports = [urlsplit(node.url).port + 1 for node in cluster.nodes if node.role == "gate"]
        stack.enter_context(link.route_ports(ports, directory))
    if not link or arguments.nginx or arguments.reset != ["never"]:
        stack.enter_context(insert_proxies(cluster, group, proxy, "nginx" if arguments.nginx else None))
    stack.callback(cluster.stop_nodes)
    cluster.restart_nodes()
    if not is_upload:
        uvloop.run(release_totals(cluster, size_bytes, 0))
        merge_releases(cluster)
        size_bytes = pull_model(cluster)
    transfer_bytes = compute_transfer_bytes(arguments.link, size_bytes)
    cases = itertools.product(arguments.mbit, arguments.reset, range(arguments.repeats))
    for age_days, (mbit, reset, _) in enumerate(cases):
        time.sleep(3)  # Earlier requests end, and TCP starts slowly again, as in each night.
        if link:
            link.set_rate(mbit)
        proxy.bytes_per_second = math.inf if link else mbit * 125_000
        proxy.forwarded_bytes = proxy.timeout_count = 0
        proxy.reset_offsets = list_reset_offsets(transfer_bytes, RESET_COUNTS[reset])
        start_time = time.perf_counter()
        if is_upload:
            uvloop.run(release_totals(cluster, size_bytes, age_days))
        else:
            pull_model(cluster)
        seconds = time.perf_counter() - start_time
        time.sleep(1)  # A redundant copy may still be on its way.
        result = {
            "mbit": mbit,
            "reset": reset,
            "seconds": round(seconds, 2),
            "link_seconds": round(transfer_bytes / (mbit * 125_000), 2),
            "copies": round((link.count_bytes() if link else proxy.forwarded_bytes) / transfer_bytes, 3),
            "proxy_timeouts": proxy.timeout_count,
        }
        print(json.dumps(result), flush=True)
    gates = [node for node in cluster.get_status() if node.role == "gate"]
    print(
        json.dumps(
            {"peak_mib": read_peak_mib(cluster), "gate_term": measure.sum_metric(gates[:1], "raft_term")}
        )
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--link", choices=[*GROUPS, "peers"], default="shard", help="the servers at the link's far end"
    )
    parser.add_argument("--size-mib", type=float, default=4)
    parser.add_argument("--mbit", type=float, nargs="+", default=[10])
    parser.add_argument("--round-trip-ms", type=int)
    parser.add_argument("--queue-ms", type=int, default=50, help="the token bucket's maximum queueing delay")
    parser.add_argument("--nginx", action="store_true", help="with its default limits")
    parser.add_argument(
        "--reset", choices=RESET_COUNTS, nargs="+", default=["never"], help="at 90%% of the payload"
    )
    parser.add_argument("--repeats", type=int, default=1, help="of each case; at most 35 releases in all")
    arguments = parser.parse_args()
    has_proxy = arguments.round_trip_ms is None or arguments.nginx or arguments.reset != ["never"]
    if arguments.link == "peers" and has_proxy:
        parser.error("--link peers needs --round-trip-ms, and supports neither --nginx nor --reset")
    if arguments.round_trip_ms is not None:
        if run_commands("ip link show up"):
            parser.error("--round-trip-ms changes the routes, so it needs `unshare --net`")
        run_commands("ip link set lo up")
    with tempfile.TemporaryDirectory(prefix="chunk-transfer-") as directory, contextlib.ExitStack() as stack:
        measure_link(arguments, Path(directory), stack)


if __name__ == "__main__":
    main()
