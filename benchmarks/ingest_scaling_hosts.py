"""`ingest_scaling` on separate machines: the number of nodes grows under one uninterrupted load. The steps:

provision  once; then copy --dir to every machine. They must be disposable, because `run` edits /etc/hosts
run        on every machine, with the same options
report     once, on the files that `run` wrote

Each ingest machine runs nginx at one of the public URL's addresses, and a store that discards the bytes. Its
node has one core, and starts when --nodes includes it. Until then, its nginx uses the other machines' nodes.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import re
import statistics
import threading
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks import fleet_measurements as measure
from benchmarks import ingest_scaling as scaling
from benchmarks.adapter_night import services
from benchmarks.adapter_night.barrier import FleetBarrier
from benchmarks.adapter_night.machine import read_machine_usage
from benchmarks.adapter_night.nodes import provision_nodes
from benchmarks.discarding_store import run_discarding_store
from egressgate.cluster.control import Cluster

_OPTIONS_FILE_NAME = "options.json"
_SETTLING_SECONDS = 10  # Of each number of nodes. The mean rate follows them.


def provision_vendor(arguments: argparse.Namespace) -> None:
    provision_nodes(arguments.dir, [], arguments.vendor_hosts, arguments, arguments.ingest_hosts)
    for path in arguments.dir.glob("vendor/ingest-*/node.toml"):
        path.write_text(f"worker_count = 1\n{path.read_text()}")
    for path in arguments.dir.glob("vendor/balancer/ingest-*/upstreams.conf"):
        # The replicas would otherwise take a share from each balancer whose own node is stopped.
        path.write_text(re.sub(r".* max_fails=0 backup;\n", "", path.read_text()))
    (arguments.dir / _OPTIONS_FILE_NAME).write_text(json.dumps(vars(arguments), default=str))


def sample_counters(
    arguments: argparse.Namespace, start_time: float, read_counters: Callable[[], dict[str, float]]
) -> None:
    samples = []
    for second in range(len(arguments.nodes) * arguments.seconds + 1):
        time.sleep(max(0, start_time + second - time.time()))
        samples.append(read_machine_usage() | read_counters())
    arguments.output.write_text(json.dumps([arguments.nodes, arguments.host, samples]))


def run_sites(arguments: argparse.Namespace, slots: range, fleet_barrier: FleetBarrier) -> None:
    barrier, is_finished = multiprocessing.Barrier(arguments.clients + 1), multiprocessing.Event()
    fleet_barrier.wait_for_machines()
    clients = scaling.start_clients(arguments, arguments.dir, slots, barrier, is_finished)
    barrier.wait(timeout=300)
    start_time = fleet_barrier.wait_for_machines()
    sample_counters(arguments, start_time, lambda: {"accepted_mb": scaling.accepted_bytes.value / 1e6})
    scaling.stop_clients(clients, is_finished)


def run_nodes(arguments: argparse.Namespace, ingest_index: int | None, barrier: FleetBarrier) -> None:
    cluster, worker_pids = Cluster(arguments.dir, arguments.host), []

    def start_nodes() -> None:
        cluster.start_nodes([node.name for node in cluster.nodes])
        if ingest_index is None:
            return cluster.wait_until_ready()
        [node] = cluster.get_status()
        scaling.pin_node(node, max(os.sched_getaffinity(0)))
        return worker_pids.extend(measure.label_processes([node]))

    if ingest_index is not None:
        services.start_balancer(arguments.dir, f"ingest-{ingest_index}")
    stage = sum(node_count <= (ingest_index or 0) for node_count in arguments.nodes)
    if stage == 0:
        start_nodes()
    barrier.wait_for_machines()
    start_time = barrier.wait_for_machines()
    if 0 < stage < len(arguments.nodes):
        threading.Timer(start_time + stage * arguments.seconds - time.time(), start_nodes).start()
    sample_counters(
        arguments, start_time, lambda: {"node_seconds": sum(measure.read_cpu_seconds(worker_pids).values())}
    )


def run_machine(arguments: argparse.Namespace) -> None:
    options = argparse.Namespace(**json.loads((arguments.dir / _OPTIONS_FILE_NAME).read_text()))
    host, site_hosts, ingest_hosts = arguments.host, options.site_hosts, options.ingest_hosts
    services.add_host_name(services.STORE_HOST, ["127.0.0.1"])
    services.add_host_name(services.PUBLIC_HOST, ingest_hosts)
    with contextlib.ExitStack() as stack:
        if host not in site_hosts:
            primary_host = None if host == options.vendor_hosts[0] else options.vendor_hosts[0]
            stack.enter_context(run_discarding_store(0, ("0.0.0.0", services.STORE_PORT), primary_host))
            stack.callback(Cluster(arguments.dir, host).stop_nodes)
        barrier = FleetBarrier(host, [*options.vendor_hosts, *ingest_hosts, *site_hosts])
        stack.callback(barrier.close)
        barrier.wait_for_machines()
        if host in site_hosts:
            run_sites(arguments, range(site_hosts.index(host), arguments.sites, len(site_hosts)), barrier)
        else:
            run_nodes(arguments, ingest_hosts.index(host) if host in ingest_hosts else None, barrier)
        barrier.wait_for_machines()


def report_results(arguments: argparse.Namespace) -> None:
    records = [json.loads(path.read_text()) for path in arguments.files]
    node_counts, machines = records[0][0], {host: samples for _, host, samples in records}
    stage_seconds, rates = (len(records[0][2]) - 1) // len(node_counts), []

    def compute_rates(name: str, start: int, end: int) -> dict[str, float]:
        return {
            host: (samples[end][name] - samples[start][name]) / (end - start)
            for host, samples in machines.items()
            if name in samples[0]
        }

    for stage, node_count in enumerate(node_counts):
        start, end = stage * stage_seconds + _SETTLING_SECONDS, (stage + 1) * stage_seconds
        rates += (
            round(sum(compute_rates("accepted_mb", second, second + 1).values()))
            for second in range(stage * stage_seconds, end)
        )
        node_cores = [cores for cores in compute_rates("node_seconds", start, end).values() if cores]
        result = {"nodes": node_count, "mb_per_second": round(statistics.mean(rates[start:]))}
        result["mb_per_node_cpu_second"] = round(result["mb_per_second"] / sum(node_cores))
        result["node_cores"] = [round(cores, 2) for cores in node_cores]
        for name in ("busy", "steal"):
            shares = compute_rates(f"{name}_seconds", start, end)
            result[name] = {host: round(share, 2) for host, share in shares.items()}
        print(json.dumps(result | (scaling.summarize_doubling(rates[-2 * stage_seconds :]) if stage else {})))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    functions = {"provision": provision_vendor, "run": run_machine, "report": report_results}
    provision, run, report = map(parser.add_subparsers(required=True, dest="step").add_parser, functions)
    for step in (provision, run):
        step.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
    provision.add_argument("--vendor-hosts", nargs=3, required=True)
    provision.add_argument("--ingest-hosts", nargs="+", required=True)
    provision.add_argument("--site-hosts", nargs="+", required=True)
    provision.add_argument("--shards", type=int, default=3)
    provision.set_defaults(witnesses=4, port_offset=0, no_phases=True)
    run.add_argument("--host", required=True, help="this machine, as `provision` named it")
    run.add_argument("--output", type=Path, required=True)
    run.add_argument("--nodes", type=int, nargs="+", default=[2, 4, 8])
    run.add_argument("--seconds", type=int, default=60 + _SETTLING_SECONDS, help="of each number of nodes")
    run.add_argument("--rank", type=int, default=310, help="the adapter has 135,168 bytes for each rank")
    run.add_argument("--sites", type=int, default=720, help="of all machines")
    run.add_argument("--uploads", type=int, default=10, help="sites of each machine that upload at any time")
    run.add_argument("--clients", type=int, default=2, help="processes of each machine")
    report.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    functions[arguments.step](arguments)


if __name__ == "__main__":
    main()
