"""The vendor's capacity: real shards and witnesses under scripted sites, with TLS, signatures and syncs.

provision   once; copy --dir to every machine, and there run `egressgate cluster up --dir DIR --host HOST`
night       every site has 40 releases cosigned by its witnesses, and then delivers them. With --rank 8,
            one is an adapter of 1 MB (16 MB with --rank 120), and a local cluster's real site makes
            small releases meanwhile
deliveries  every site delivers --releases at a time, with checkpoints that were signed in advance
idle        no site releases, for --gap-seconds
observe     on a vendor machine, with --host and the clients' --start-time: its nodes' costs in each round

Each site has its own budget, plan and connections, which an untimed round opens. It uses the product's
clients and timers, and its gate and auditor recheck the vendor throughout. Every receipt is verified. With
several client machines, give each its own --first-slot and the same --start-time. Without --dir, the vendor
is local, and each round also reports the vendor's costs for one site.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import gc
import json
import multiprocessing
import os
import random
import resource
import signal
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import uvloop

from benchmarks import scripted_adapters
from benchmarks.fleet_measurements import compute_percentile, label_processes, read_cpu_seconds, sum_metric
from benchmarks.scripted_site import Round, ScriptedSite, Vendor, disable_timers
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.cluster.provisioning import provision_cluster
from egressgate.provision.layout import Address, NodeSettings, VendorLayout, repeat_groups
from egressgate.tlog import ed25519

MAX_CONCURRENT_SETUP_COUNT = 4
THROTTLE_PERIOD_SECONDS = 0.1  # As that of a container's CPU limit.
SETTLING_SECONDS = 2.0  # After a round, for the last witness of each site, and for the servers' saves.
# By role: its name in the output, and the counter of its main operation.
_ROLES = {"aggregator": ("shard", "deliveries"), "witness": ("witness", "cosignatures")}
_HTTP_COUNTERS = ("requests", "overload_rejections", "connections")


async def _run_sites(arguments: argparse.Namespace, slots: Sequence[int], pipe) -> None:
    vendor, semaphore = Vendor(arguments.dir / "vendor"), asyncio.Semaphore(MAX_CONCURRENT_SETUP_COUNT)
    enrol_site = functools.partial(
        vendor.enrol_site, has_own_plan=not arguments.one_plan, rank=arguments.rank
    )
    sites = [ScriptedSite(vendor, enrol_site(f"{arguments.run_id}-{slot}", slot)) for slot in slots]

    async def open_connections(site: ScriptedSite) -> None:
        async with semaphore:
            await site.open_connections(
                is_witnessed=arguments.step != "deliveries", release_count=arguments.releases
            )

    async def prepare_round(site: ScriptedSite) -> Round:
        await asyncio.sleep(0)  # A blocked event loop would make the other sites' rechecks overdue.
        if arguments.step == "idle":
            return functools.partial(asyncio.sleep, arguments.gap_seconds - SETTLING_SECONDS)
        if arguments.step == "night":
            return site.prepare_night(has_adapter=bool(arguments.rank))
        return site.prepare_deliveries(arguments.deliveries, arguments.releases)

    async def time_round(run_round: Round) -> float:
        await run_round()
        return time.time()

    await asyncio.gather(*map(open_connections, sites))
    for _ in range(arguments.rounds):
        rounds = [await prepare_round(site) for site in sites]
        gc.freeze()  # A full collection would stop all of this process's sites at once.
        pipe.send(None)
        start_time = await asyncio.to_thread(pipe.recv)
        tasks = []
        for run_round in rounds:
            tasks.append(asyncio.create_task(time_round(run_round)))
            await asyncio.sleep(0)  # A site's timers must not count its wait for the other sites' CPU time.
        finished, _ = await asyncio.wait(tasks, timeout=start_time + arguments.timeout_seconds - time.time())
        pipe.send([task.result() - start_time for task in finished])
        await asyncio.to_thread(pipe.recv)
        for site in sites:
            site.verify_receipts()
        pipe.send([file for site in sites for file in site.list_files()])
    await asyncio.Event().wait()  # Closing the connections would add to the vendor's costs.


def _run_client(arguments: argparse.Namespace, slots: Sequence[int], pipe) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # Each real gate has a cache of verified signatures to itself.
    ed25519.resize_result_cache(ed25519.CACHED_RESULT_COUNT * len(slots))
    if arguments.baseline:
        disable_timers()
    uvloop.run(_run_sites(arguments, slots, pipe))


def read_counters(nodes: Sequence[NodeStatus], *, is_start: bool = True) -> dict[tuple[str, str], float]:
    """The CPU time for serving the metrics is outside the interval."""
    counters = {}
    for role, (label, operation) in _ROLES.items():
        if members := [node for node in nodes if node.role == role]:
            cpu_seconds = read_cpu_seconds(label_processes(members))
            counters[label, operation] = sum_metric(members, f"{label}_{operation}_total")
            counters |= {(label, name): sum_metric(members, f"http_{name}_total") for name in _HTTP_COUNTERS}
            cpu_seconds = read_cpu_seconds(cpu_seconds) if is_start else cpu_seconds
            counters[label, "cpu_microseconds"] = 1e6 * sum(cpu_seconds.values())
            if worker_pids := cpu_seconds.keys() - {node.pid for node in members}:
                counters[label, "worker_cpu_microseconds"] = 1e6 * sum(map(cpu_seconds.get, worker_pids))
    return counters


def summarize_costs(
    nodes: Sequence[NodeStatus], before: dict[tuple[str, str], float], site_count: int
) -> dict[str, dict[str, float]]:
    """Return each counter's growth for one site, summed over a role's nodes, and their peak memory."""
    costs: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for (label, name), value in read_counters(nodes).items():
        costs[label][name] = round((value - before[label, name]) / site_count, 2)
    for role, (label, _) in _ROLES.items():
        members = [node for node in nodes if node.role == role]
        if sizes_bytes := [_read_peak_memory_bytes(node.pid) for node in members]:
            costs[label]["max_memory_mib"] = max(sizes_bytes) >> 20
        if worker_pids := label_processes(members).keys() - {node.pid for node in members}:
            costs[label]["max_worker_memory_mib"] = max(map(_read_peak_memory_bytes, worker_pids)) >> 20
    return costs


def _read_peak_memory_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def start_round(arguments: argparse.Namespace, nodes: Sequence[NodeStatus], index: int) -> None:
    if arguments.start_time:
        delay_seconds = arguments.start_time + index * arguments.gap_seconds - time.time()
        if delay_seconds < 0:
            raise RuntimeError(f"round {index} was ready {-delay_seconds:.0f} s after its start time")
        time.sleep(delay_seconds)
    limit_cores(nodes, {"aggregator": arguments.shard_cores, "witness": arguments.witness_cores})


def run_clients(arguments: argparse.Namespace, nodes: Sequence[NodeStatus]) -> None:
    arguments.run_id = f"s{random.getrandbits(24):06x}"
    slots, pipes = range(arguments.first_slot, arguments.first_slot + arguments.sites), []
    for index in range(arguments.clients):
        pipe, client_pipe = multiprocessing.Pipe()
        client_arguments = (arguments, slots[index :: arguments.clients], client_pipe)
        multiprocessing.Process(target=_run_client, args=client_arguments, daemon=True).start()
        client_pipe.close()  # If the client fails, `recv` then raises EOFError.
        pipes.append(pipe)

    def call_clients(message: float | None) -> list:
        for pipe in pipes:
            pipe.send(message)
        return [pipe.recv() for pipe in pipes]

    measure_releases = contextlib.nullcontext
    if arguments.rank and any(node.role == "gate" for node in nodes):
        measure_releases = scripted_adapters.SmallReleases(arguments.dir, nodes).measure_releases
    for index in range(arguments.rounds):
        for pipe in pipes:
            pipe.recv()
        start_round(arguments, nodes, index)
        counters = read_counters(nodes)
        with (
            throttle_replicas(nodes, arguments.slow_replica_count, arguments.slow_replica_share),
            measure_releases() as small_releases,
        ):
            seconds = [each for reply in call_clients(time.time()) for each in reply]
        summary = {"sites": arguments.sites, "finished": len(seconds)}
        if seconds and arguments.step != "idle":
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
                summary[name] = round(compute_percentile(seconds, fraction), 3)
            delivery_count = len(seconds) * (1 if arguments.step == "night" else arguments.deliveries)
            summary["deliveries_per_second"] = round(delivery_count / max(seconds))
        time.sleep(SETTLING_SECONDS)
        if len(seconds) == arguments.sites:
            scripted_adapters.wait_for_copies(nodes)
        summary |= summarize_costs(nodes, counters, arguments.sites)
        if arguments.rank and "shard" in summary:
            size_bytes = scripted_adapters.count_night_bytes(arguments.rank)
            # The CPU time is that of all three replicas, until each has every file. With --host, it is one's.
            summary["payload_mb_per_cpu_second"] = round(size_bytes / summary["shard"]["cpu_microseconds"])
        if small_releases:
            summary["small_releases"] = small_releases
        files = {file for reply in call_clients(None) for file in reply}
        print(json.dumps(summary), flush=True)
        if len(seconds) < arguments.sites:
            raise SystemExit(f"{arguments.sites - len(seconds)} sites exceeded --timeout-seconds")
        scripted_adapters.verify_stored_files(nodes, files)


def observe_nodes(arguments: argparse.Namespace, nodes: Sequence[NodeStatus]) -> None:
    """Each line covers a round and the idle traffic after it. --sites is the size of the whole fleet."""
    arguments.start_time -= SETTLING_SECONDS  # A node in a burst serves its metrics late.
    for index in range(arguments.rounds):
        start_round(arguments, nodes, index)
        counters = read_counters(nodes)
        time.sleep(arguments.gap_seconds / 2)
        print(json.dumps(summarize_costs(nodes, counters, arguments.sites)), flush=True)


def limit_cores(nodes: Sequence[NodeStatus], core_counts: dict[str, int]) -> None:
    """Make all nodes of a role share that many cores, which no other role or client uses. 0 is no limit."""
    free_cores = sorted(os.sched_getaffinity(0))
    cores = {role: [free_cores.pop() for _ in range(count)] for role, count in core_counts.items()}
    roles = {pid: label.partition("-")[0] for pid, label in label_processes(nodes).items()}
    processes = [(pid, cores.get(role) or free_cores) for pid, role in roles.items()]
    processes += [(client.pid, free_cores) for client in multiprocessing.active_children()]
    for pid, own_cores in processes:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), own_cores)


@contextlib.contextmanager
def throttle_replicas(nodes: Sequence[NodeStatus], count: int, share: float) -> Iterator[None]:
    """Let the first `count` shard replicas run for only `share` of each period, as on busy machines."""

    def alternate_signals(pid: int) -> None:
        while not is_finished.wait(share * THROTTLE_PERIOD_SECONDS):
            os.killpg(pid, signal.SIGSTOP)
            time.sleep((1 - share) * THROTTLE_PERIOD_SECONDS)
            os.killpg(pid, signal.SIGCONT)

    is_finished = threading.Event()
    for pid in [node.pid for node in nodes if node.role == "aggregator" and share < 1][:count]:
        threading.Thread(target=alternate_signals, args=[pid]).start()
    try:
        yield
    finally:
        is_finished.set()


def provision_vendor(arguments: argparse.Namespace) -> None:
    def place_group(hosts: list[str], port: int) -> tuple[Address, ...]:
        return tuple(Address(host, port) for host in hosts)

    layout = VendorLayout(
        name="vendor.example",
        witness_groups=repeat_groups([place_group(arguments.witness_hosts, 10000)], arguments.processes),
        shards=repeat_groups([place_group(arguments.shard_hosts, 11000)], arguments.processes),
        model_log=place_group(arguments.shard_hosts, 12000),
        settings=NodeSettings(listen_host="0.0.0.0", runtime_root="/dev/shm/egressgate-vendor"),
    )
    provision_cluster(arguments.dir, layout, [], payload_uri=arguments.payload_uri)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=("provision", "night", "deliveries", "idle", "observe"))
    parser.add_argument("--dir", type=Path, help="a cluster directory whose vendor is running")
    parser.add_argument("--host", help="with --dir: this machine, whose vendor nodes are then measured")
    parser.add_argument("--shard-hosts", nargs=3)
    parser.add_argument("--witness-hosts", nargs=4)
    parser.add_argument(
        "--processes", type=int, default=1, help="shards, and witness groups, on each machine"
    )
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--rank", type=int, default=0, help="of each site's adapter in a night; 0 is none")
    parser.add_argument("--payload-uri", help="the object store of a vendor that this command creates")
    parser.add_argument("--first-slot", type=int, default=0)
    parser.add_argument("--one-plan", action="store_true", help="all sites have the same budget and plan")
    parser.add_argument("--baseline", action="store_true", help="a round has no timeouts or hedges")
    parser.add_argument("--shard-cores", type=int, default=0, help="shared by all measured shard replicas")
    parser.add_argument("--witness-cores", type=int, default=0, help="shared by all measured witnesses")
    parser.add_argument("--slow-replica-share", type=float, default=1, help="of its time that one may run")
    parser.add_argument("--slow-replica-count", type=int, default=1, help="the replicas with that share")
    parser.add_argument("--clients", type=int, default=min(8, len(os.sched_getaffinity(0))), help="processes")
    parser.add_argument("--deliveries", type=int, default=20, help="of each site in one round")
    parser.add_argument("--releases", type=int, default=1, help="in each of those deliveries")
    parser.add_argument("--rounds", type=int, default=3, choices=range(1, 7))
    parser.add_argument("--timeout-seconds", type=float, default=60, help="of one round")
    parser.add_argument("--start-time", type=float, help="POSIX time of the first round")
    parser.add_argument("--gap-seconds", type=float, default=30, help="between rounds, with --start-time")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.step == "provision":
        return provision_vendor(arguments)
    with contextlib.ExitStack() as stack:
        if arguments.dir is None:
            arguments.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="vendor-load-")))
            options = ClusterOptions(
                site_count=1,
                shard_count=arguments.processes,
                plan=scripted_adapters.SMALL_PLAN,
                payload_uri=arguments.payload_uri,
            )
            stack.callback((cluster := start_cluster(arguments.dir, options)).stop_nodes)
            nodes = cluster.get_status()
        else:
            nodes = Cluster(arguments.dir, arguments.host).get_status() if arguments.host else []
        return (observe_nodes if arguments.step == "observe" else run_clients)(arguments, nodes)


if __name__ == "__main__":
    main()
