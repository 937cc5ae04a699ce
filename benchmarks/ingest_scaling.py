"""The throughput of ingest nodes of one core each, under saturating uploads of scripted sites.

    python -m benchmarks.ingest_scaling --nodes 2 8       # A fresh vendor for each number.
    python -m benchmarks.ingest_scaling --nodes 4 --double  # `add-ingest` doubles them at half of the time.
    python -m benchmarks.ingest_scaling --nodes 2 --seconds 10 --store minio

It needs nginx or HAProxy, and about three cores for each node. Every site delivers one witnessed adapter
after another through one balancer, with the gate's own client, and verifies each receipt. The default store
discards the bytes, because a minute fills over 100 GB. A rate counts the bytes that a shard has accepted.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import resource
import statistics
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from benchmarks import fleet_measurements as measure
from benchmarks.discarding_store import run_discarding_store
from benchmarks.scripted_adapters import create_payload
from benchmarks.scripted_site import ScriptedSite, Vendor
from egressgate.admin.ingest_nodes import add_ingest_nodes
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import provision_cluster, update_topology
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.provision.layout import Address, NodeSettings, VendorLayout
from egressgate.provision.vendor import load_vendor_record
from tests.support.machines import Balancer, HaproxyBalancer
from tests.support.store_servers import run_minio

WARM_UP_SECONDS = 3
CLOUD_LATENCY_SECONDS = 0.15  # Of each write to the store `discard-late`.
MAX_NIGHT_COUNT = 24  # Of one site, whose windows must not be too old.
BALANCER_TYPES = {"nginx": Balancer, "haproxy": HaproxyBalancer}

# Of all client processes.
accepted_bytes, receipted_bytes, accepted_request_count = (multiprocessing.Value("q", 0) for _ in range(3))


def increment_counter(counter, amount: int) -> None:
    with counter.get_lock():
        counter.value += amount


@functools.cache
def describe_night(size_bytes: int, _night: int) -> tuple[PayloadFile, memoryview]:
    """Sites share each night's bytes, which spares their hashing. The vendor stores each site's own."""
    return describe_payload(payload := create_payload(size_bytes)), payload


class CountingSite(ScriptedSite):
    def create_file(self, size_bytes: int) -> tuple[PayloadFile, memoryview]:
        self.size_bytes = size_bytes
        return describe_night(size_bytes, len(self._files))

    async def _send_range(self, index: int, chunks: range, route) -> list[int]:
        missing = await super()._send_range(index, chunks, route)
        offsets = self._files[index][0].locate_chunks(chunks)
        increment_counter(accepted_bytes, offsets.stop - offsets.start)
        increment_counter(accepted_request_count, 1)
        return missing


async def run_sites(
    arguments: argparse.Namespace, directory: Path, slots: range, barrier, is_finished
) -> None:
    vendor, lane_count = Vendor(directory / "vendor"), arguments.uploads // arguments.clients
    sites = [
        CountingSite(vendor, vendor.enrol_site(f"site-{slot}", slot, has_own_plan=False, rank=arguments.rank))
        for slot in slots
    ]

    async def deliver_nights(own_sites: Sequence[CountingSite]) -> None:
        for _, site in itertools.product(range(MAX_NIGHT_COUNT), own_sites):
            if is_finished.is_set():
                return
            await site.prepare_night(has_adapter=True)()
            site.verify_receipts()
            increment_counter(receipted_bytes, site.size_bytes)
        raise RuntimeError("the sites have no night left; raise --sites")

    for site in sites:
        await site.open_connections(is_witnessed=True)
    await asyncio.to_thread(barrier.wait)
    await asyncio.gather(*(deliver_nights(sites[index::lane_count]) for index in range(lane_count)))


def run_client(*arguments: object) -> None:
    uvloop.run(run_sites(*arguments))


def start_clients(
    arguments: argparse.Namespace, directory: Path, slots: range, barrier, is_finished
) -> list[multiprocessing.Process]:
    clients = [
        multiprocessing.Process(
            target=run_client,
            args=(arguments, directory, slots[index :: arguments.clients], barrier, is_finished),
            daemon=True,
        )
        for index in range(arguments.clients)
    ]
    for client in clients:
        client.start()
    return clients


def stop_clients(clients: Sequence[multiprocessing.Process], is_finished) -> None:
    """Every upload that has started ends with a receipt."""
    is_finished.set()
    for client in clients:
        client.join()
    if any(client.exitcode for client in clients):
        raise SystemExit("a client has failed")


def allocate_addresses(count: int) -> tuple[Address, ...]:
    return tuple(Address("127.0.0.1", port) for port in allocate_ports(count))


def start_ingest_nodes(directory: Path, count: int, free_cores: list[int]) -> None:
    """Give each new node one worker, and one of `free_cores` for all of its processes and threads."""
    vendor = directory / "vendor"
    names = [node.name for node in add_ingest_nodes(vendor / "operator.toml", allocate_addresses(count))]
    update_topology(vendor, load_vendor_record(vendor).layout)
    for path in (vendor / name / "node.toml" for name in names):
        path.write_text(f"worker_count = 1\n{path.read_text()}")
    (cluster := Cluster(directory)).start_nodes(names)
    for node in (node for node in cluster.get_status() if node.name in names):
        pin_node(node, free_cores.pop())


def pin_node(node: NodeStatus, core: int) -> None:
    for pid in measure.label_processes([node]):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [core])


@contextlib.contextmanager
def open_store(name: str, directory: Path) -> Iterator[str]:
    if name != "minio":
        with run_discarding_store(CLOUD_LATENCY_SECONDS if name == "discard-late" else 0) as uri:
            yield uri
    else:
        with run_minio(directory) as server:
            server.filesystem.create_dir("bucket")
            yield server.url_template.format("bucket/vendor")


def provision_vendor(
    store_name: str, shard_count: int, stack: contextlib.ExitStack
) -> tuple[Path, VendorLayout]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ingest-scaling-")))
    layout = VendorLayout(
        name="vendor.example",
        witness_groups=(allocate_addresses(4),),
        shards=tuple(allocate_addresses(3) for _ in range(shard_count)),
        model_log=allocate_addresses(3),
        settings=NodeSettings(runtime_root=str(generate_runtime_root())),
        public_url=f"https://localhost:{allocate_ports(1)[0]}",
    )
    provision_cluster(
        directory, layout, [], payload_uri=stack.enter_context(open_store(store_name, directory))
    )
    stack.callback(lambda: Cluster(directory).stop_nodes())
    return directory, layout


def measure_vendor(arguments: argparse.Namespace, node_count: int, stack: contextlib.ExitStack) -> dict:
    # 1. Everything but the ingest nodes inherits the other cores.
    cores = sorted(os.sched_getaffinity(0))
    stack.callback(os.sched_setaffinity, 0, cores)
    ingest_cores = cores[-max(arguments.nodes) * (1 + arguments.double) :]
    os.sched_setaffinity(0, set(cores) - set(ingest_cores))
    directory, layout = provision_vendor(arguments.store, arguments.shards, stack)
    start_ingest_nodes(directory, node_count, ingest_cores)
    balancer = BALANCER_TYPES[arguments.balancer](Cluster(directory), layout.public_url, process_count=8)
    stack.enter_context(balancer)
    Cluster(directory).start_nodes([node.name for node in layout.list_nodes()])
    Cluster(directory).wait_until_ready()

    # 2. Sample the rate each second.
    barrier, is_finished = multiprocessing.Barrier(arguments.clients + 1), multiprocessing.Event()
    accepted_bytes.value = receipted_bytes.value = accepted_request_count.value = 0
    clients = start_clients(arguments, directory, range(arguments.sites), barrier, is_finished)
    barrier.wait(timeout=300)
    time.sleep(WARM_UP_SECONDS)
    labels = measure.label_processes(Cluster(directory).get_status())
    labels |= dict.fromkeys((client.pid for client in clients), "client")
    cpu_seconds, start_time, totals = (
        measure.read_cpu_seconds(labels),
        time.monotonic(),
        [accepted_bytes.value],
    )
    for second in range(1, arguments.seconds + 1):
        if arguments.double and second == arguments.seconds // 2 + 1:
            doubling = stack.enter_context(ThreadPoolExecutor(1))
            stack.callback(doubling.submit(double_nodes, directory, ingest_cores, balancer).result)
        time.sleep(max(0, start_time + second - time.monotonic()))
        totals.append(accepted_bytes.value)
    cpu_by_label = measure.sum_cpu_by_label(labels, cpu_seconds)

    # 3. Summarize.
    stop_clients(clients, is_finished)
    nodes, rates = (
        Cluster(directory).get_status(),
        [round((b - a) / 1e6) for a, b in itertools.pairwise(totals)],
    )
    ingest_bytes = measure.sum_metric(
        (each for each in nodes if each.role == "ingest"), "ingest_uploaded_bytes_total"
    )
    result = {"nodes": node_count, "mb_per_second": round(statistics.mean(rates))}
    result["copies_at_ingest_nodes"] = round(ingest_bytes / receipted_bytes.value, 3)
    result["mb_per_request"] = round(accepted_bytes.value / accepted_request_count.value / 1e6, 2)
    if arguments.double:
        return result | summarize_doubling(rates)
    result["mb_per_worker_cpu_second"] = round(sum(rates) / cpu_by_label["ingest-worker"])
    return result | {"cores": {label: round(value / len(rates), 2) for label, value in cpu_by_label.items()}}


def double_nodes(directory: Path, free_cores: list[int], balancer: Balancer) -> None:
    start_ingest_nodes(directory, len(free_cores), free_cores)
    balancer.reload_routes()


def summarize_doubling(rates: list[int]) -> dict:
    """The time runs from the start of `add-ingest` until three seconds have 90% of the final rate."""
    before, after = rates[: len(rates) // 2], rates[len(rates) // 2 :]
    final_rate = statistics.mean(after[len(after) // 2 :])
    means = (statistics.mean(after[index : index + 3]) for index in range(len(after)))
    return {
        "mb_per_second_before": round(statistics.mean(before)),
        "mb_per_second_after": round(final_rate),
        "seconds_to_follow": next(index for index, mean in enumerate(means) if mean >= 0.9 * final_rate),
        "rates": after[:15],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, nargs="+", default=[2, 8])
    parser.add_argument("--double", action="store_true")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--store", choices=("discard", "discard-late", "minio"), default="discard")
    parser.add_argument("--balancer", choices=BALANCER_TYPES, default="nginx")
    parser.add_argument("--rank", type=int, default=310, help="the adapter has 135,168 bytes for each rank")
    parser.add_argument("--shards", type=int, default=3, help="one shard cannot keep eight nodes busy")
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--uploads", type=int, default=60, help="sites that upload at any time")
    parser.add_argument("--clients", type=int, default=10, help="processes")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rates = []
    for node_count in arguments.nodes:
        with contextlib.ExitStack() as stack:
            result = measure_vendor(arguments, node_count, stack)
        rates.append(result["mb_per_second"])
        print(json.dumps(result | {"ratio": round(rates[-1] / rates[0], 2)}), flush=True)


if __name__ == "__main__":
    main()
