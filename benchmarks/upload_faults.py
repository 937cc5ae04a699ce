"""One gate uploads an LLM's adapter to ingest machines and a store, with each fault of the LLM night alone.

    unshare --net --mount python -m benchmarks.upload_faults [--mbit 60] [--round-trip-ms 250]

It needs root, cc, tc, nft and nginx. The default rate is a fast site's share of that night's link. A machine
is an ingest node and its balancer, at one address of the public URL. The time and the copies are those of
`shard_upload`, and include a new leader's. Copies count the packets that the link has dropped too.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import signal
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from benchmarks.chunk_transfer import run_commands
from benchmarks.fault_matrix.injection import reset_connections
from benchmarks.ingest_faults import format_host, run_balancer
from benchmarks.ingest_scaling import allocate_addresses
from benchmarks.shard_upload import IDLE_SECONDS, UploadBenchmark, filter_packets, limit_link
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.owner.policy import build_budget
from egressgate.privacy.plan import Plan
from egressgate.provision.layout import NodeSettings, SiteLayout, VendorLayout
from egressgate.shard.timing import STORE_TIMEOUT_SECONDS
from tests.support.object_store import StoreRequest, StoreResponse, serve_object_store

PUBLIC_HOST, PUBLIC_PORT = "gate.vendor.example", 8443
MACHINE_COUNT = 4
STORE_LATENCY_SECONDS = 0.3
HUNG_PUT_FRACTION = 1 / 6  # One of six erasure sets has a silent machine.
FAULTS = ("none", "reset", "silent-machine", "slow-machine", "silent-store-machine", "leader")


class FaultBenchmark(UploadBenchmark):
    hung_put_fraction = 0.0

    def delay_put(self, request: StoreRequest) -> StoreResponse | None:
        if request.method == "PUT" and random.random() < self.hung_put_fraction:
            time.sleep(STORE_TIMEOUT_SECONDS)
            return StoreResponse(503)
        return time.sleep(STORE_LATENCY_SECONDS * (request.method == "PUT"))

    def provision_nodes(self, directory: Path, plan: Plan, stack: contextlib.ExitStack) -> dict[str, int]:
        hosts = [format_host(index) for index in range(MACHINE_COUNT)]
        lines = ["127.0.0.1 localhost\n", *(f"{host} {PUBLIC_HOST}\n" for host in hosts)]
        (directory / "hosts").write_text("".join(lines))
        run_commands(f"mount --bind {directory}/hosts /etc/hosts")
        settings = NodeSettings(runtime_root=str(generate_runtime_root()))
        vendor = VendorLayout(
            name="vendor.example",
            witness_groups=(allocate_addresses(4),),
            shards=(allocate_addresses(3),),
            model_log=allocate_addresses(3),
            ingest=allocate_addresses(MACHINE_COUNT),
            settings=settings,
            public_url=f"https://{PUBLIC_HOST}:{PUBLIC_PORT}",
        )
        site = SiteLayout(name="site-0000", replicas=allocate_addresses(3), settings=settings)
        (directory / "store/bucket").mkdir(parents=True)
        uri = stack.enter_context(serve_object_store(directory / "store", self.delay_put)).format(
            "bucket/vendor"
        )
        provision_cluster(directory, vendor, [SiteDefinition(site, build_budget(), plan)], payload_uri=uri)
        for index, host in enumerate(hosts):
            path = directory / f"vendor/ingest-{index}/node.toml"
            path.write_text(f"worker_count = 1\n{path.read_text()}")
            stack.enter_context(run_balancer(directory / f"vendor/balancer/ingest-{index}", host))
        return {"balancer": PUBLIC_PORT}

    @contextlib.contextmanager
    def inject_fault(self, fault: str, mbit: float) -> Iterator[None]:
        """Return to the caller once the fault has begun, in the upload that is about to start."""
        [leader] = [node for node in self.cluster.get_status() if node.site and node.is_leader]
        # A slow machine is slow from the start, so the gate's first large packets identify it.
        threshold_bytes = 2**16 if fault in ("slow-machine", "silent-store-machine") else self.size_bytes / 2
        while sum((sent_bytes := read_sent_bytes()).values()) < threshold_bytes:
            time.sleep(0.01)
        host = max(sent_bytes, key=sent_bytes.__getitem__)
        with contextlib.ExitStack() as stack:
            if fault == "leader":
                os.kill(leader.pid, signal.SIGKILL)
                stack.callback(self.cluster.start_nodes, [leader.name])
            elif fault == "reset":
                reset_connections(f"dport = {PUBLIC_PORT}")
            elif fault == "silent-machine":
                rules = f"ip daddr {host} drop; ip saddr {host} drop;"
                stack.enter_context(filter_packets(rules, "silence", "input"))
            elif fault == "slow-machine":
                stack.enter_context(limit_link(f"dst {host}/32", mbit / 3))
            elif fault == "silent-store-machine":
                stack.enter_context(mock.patch.object(self, "hung_put_fraction", HUNG_PUT_FRACTION))
            yield

    def measure_fault(self, fault: str, mbit: float) -> None:
        time.sleep(IDLE_SECONDS)
        self.link.set_rate(mbit)
        rules = " ".join(f"ip daddr {format_host(index)} counter;" for index in range(MACHINE_COUNT))
        with filter_packets(rules), ThreadPoolExecutor(1) as executor:
            release = executor.submit(self.time_release)
            with self.inject_fault(fault, mbit):
                seconds, copies = release.result(), sum(read_sent_bytes().values()) / self.size_bytes
        result = {"fault": fault, "mbit": mbit, "seconds": round(seconds, 2), "copies": round(copies, 3)}
        print(json.dumps(result), flush=True)


def read_sent_bytes() -> dict[str, int]:
    rows = re.findall(
        r"daddr (\S+) counter packets \d+ bytes (\d+)", run_commands("nft list table ip faults")
    )
    return {host: int(size_bytes) for host, size_bytes in rows}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--mbit", type=float, default=60)
    parser.add_argument("--round-trip-ms", type=int, default=250)
    parser.add_argument("--repeats", type=int, default=3, help="of each fault; at most 35 releases in all")
    parser.set_defaults(size_mib=40, queue_ms=50, jitter_ms=0, nginx=False)
    arguments = parser.parse_args()
    if run_commands("ip link show up") or Path.samefile(
        Path("/proc/self/ns/mnt"), f"/proc/{os.getppid()}/ns/mnt"
    ):
        parser.error("the benchmark changes the routes and /etc/hosts, so it needs `unshare --net --mount`")
    run_commands("ip link set lo up")
    with tempfile.TemporaryDirectory(prefix="upload-faults-") as directory, contextlib.ExitStack() as stack:
        benchmark = FaultBenchmark(arguments, Path(directory), stack)
        benchmark.measure_fault("first-upload", arguments.mbit)  # The gate has not measured its path yet.
        for _, fault in itertools.product(range(arguments.repeats), arguments.faults):
            benchmark.measure_fault(fault, arguments.mbit)


if __name__ == "__main__":
    main()
