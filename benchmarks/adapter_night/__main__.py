"""The adapter night: every site releases 39 statistics and one adapter at once, over its own link.

    python -m benchmarks.adapter_night [--forms api serve command] [--fault-nights 1]
    python -m benchmarks.adapter_night --sites 20 --contracts 150

It needs root, cc, tc and nft, and runs in the private network of `emulated_hosts/run`. The defaults write
55 GB of inputs, and 3 GB for each night. The time runs from the start of reading, or from the send time of
`releaser serve`, to each site's verified receipt. journal/adapter-night.md has the method.
"""

import argparse
import contextlib
import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

import msgspec

from benchmarks import fleet_measurements as measure
from benchmarks.adapter_night import links
from benchmarks.adapter_night.clients import AdapterNight, serve_site_auditor, serve_site_releaser
from benchmarks.adapter_night.faults import PeakFaults, reset_vendor_connections
from benchmarks.adapter_night.inputs import (
    AdapterSite,
    count_gradient_bytes,
    count_payload_bytes,
    list_adapter_sites,
)
from benchmarks.adapter_night.nodes import provision_nodes, start_nodes
from benchmarks.adapter_night.phases import enable_probes
from benchmarks.adapter_night.report import AdapterNightRecord, format_summary, print_night
from benchmarks.adapter_night.roofline import compute_roofline, measure_rates
from benchmarks.fleet_night import FleetClients, record_history
from egressgate.cluster.control import Cluster
from tests.history.checker import check_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--contracts", type=int, default=2000, help="of the largest site")
    parser.add_argument("--rank", type=int, default=8, help="the adapter has 135,168 values for each rank")
    parser.add_argument("--dtype", choices=("float32", "float16"), default="float32", help="of the gradients")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--epsilon", help="default: the product's; 1e6 tightens the check of released values")
    parser.add_argument("--forms", nargs="+", choices=("api", "serve", "command"), default=["api"])
    parser.add_argument("--nights", type=int, default=3, help="of each form")
    parser.add_argument("--fault-nights", type=int, default=0, help="more API nights, with faults")
    parser.add_argument("--idle-seconds", type=float, default=5, help="the pause before each night")
    parser.add_argument(
        "--read-lead-seconds", type=int, choices=(10, 30, 60, 120), default=60, help="of `releaser serve`"
    )
    parser.add_argument("--close-connections", action="store_true", help="to the vendor, before each night")
    parser.add_argument("--no-auditors", action="store_true")
    parser.add_argument("--no-phases", action="store_true", help="for a commit without the probed functions")
    parser.add_argument("--input-directory", type=Path, help="default: TMPDIR, which has the nodes' data")
    parser.add_argument("--output", type=Path, help="write the roofline and every site's phases as JSON")
    parser.set_defaults(releaser_processes=None)
    return parser.parse_args()


def check_free_space(sites: Sequence[AdapterSite], input_directory: Path) -> None:
    input_bytes, free_bytes = count_gradient_bytes(sites), shutil.disk_usage(input_directory).free
    if input_bytes > 0.9 * free_bytes:
        sys.exit(
            f"the inputs need {input_bytes / 1e9:.1f} GB, over 90% of the {free_bytes / 1e9:.1f} GB that are "
            f"free in {input_directory.parent}; change --input-directory, --dtype or --contracts"
        )


def run_night(
    cluster: Cluster,
    clients: FleetClients,
    sites: Sequence[AdapterSite],
    link_pids: Sequence[int],
    night_index: int,
    kind: str,
    arguments: argparse.Namespace,
) -> AdapterNightRecord:
    nodes, site_links = cluster.get_status(), [site.link for site in sites]
    labels = measure.label_processes(nodes) | clients.label_processes()
    labels |= dict.fromkeys(link_pids, "links")
    faults = PeakFaults(sites, nodes, arguments.seed + night_index + 1) if kind == "faults" else None
    survivors = [node for node in nodes if not faults or node not in faults.victims]
    election_count = measure.sum_metric(survivors, "raft_elections_total")
    for link in site_links if arguments.close_connections else ():
        reset_vendor_connections(link)
    lead_seconds = arguments.idle_seconds + (arguments.read_lead_seconds + 1 if kind == "serve" else 0)
    night = AdapterNight(
        window=datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=night_index),
        start_time=time.time() + lead_seconds,
        is_single_query=False,
        form="api" if faults else kind,
        read_lead_seconds=arguments.read_lead_seconds,
    )
    clients.schedule_night(night)

    time.sleep(max(0, night.start_time - time.time() - 0.05))
    cpu_seconds, initial_bytes = measure.read_cpu_seconds(labels), sum(links.read_sent_bytes(site_links))
    measurements = {"faults": faults.inject_faults(clients.have_releases_ended)} if faults else {}
    clients.wait_for_releases()
    sent_bytes = sum(links.read_sent_bytes(site_links)) - initial_bytes
    measurements |= {
        "cpu_seconds": measure.sum_cpu_by_label(labels, cpu_seconds),
        "uplink_copies": round(sent_bytes / len(sites) / count_payload_bytes(sites[0].build_plan()), 3),
        "election_count": int(measure.sum_metric(survivors, "raft_elections_total") - election_count),
        "load_average": round(os.getloadavg()[0]),
    }

    if faults:
        for node in faults.victims:
            cluster.signal_node(node.name, signal.SIGCONT)
        start_nodes(cluster, [node.name for node in cluster.get_status() if node.pid is None])
    time.sleep(1)  # Polls that began during the burst must end.
    return AdapterNightRecord(
        kind, night.start_time, clients.collect_results(), clients.collect_polls(), measurements
    )


def run_benchmark(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    """Return whether everything was delivered and the history has no violation. A wrong value raises."""
    directory, input_directory = (
        Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="adapter-night-", dir=parent)))
        for parent in (None, arguments.input_directory)
    )
    sites = list_adapter_sites(
        directory,
        input_directory,
        site_count=arguments.sites,
        max_contract_count=arguments.contracts,
        rank=arguments.rank,
        dtype=arguments.dtype,
        seed=arguments.seed,
    )
    check_free_space(sites, input_directory)
    rates = measure_rates(directory)
    roofline = compute_roofline(sites, rates, len(os.sched_getaffinity(0)))
    header = {
        "input_bytes": count_gradient_bytes(sites),
        "rates": asdict(rates),
        "roofline": asdict(roofline),
    }
    print(json.dumps(header), flush=True)

    link_pids = links.create_links([site.link for site in sites], directory, stack)
    hosts_by_site = {site.directory.name: site.link.host for site in sites}
    plan = sites[0].build_plan()
    cluster = provision_nodes(directory, hosts_by_site, plan, arguments.epsilon, arguments.shards)
    for site in () if arguments.no_phases else sites:
        enable_probes(site.directory)
    stack.callback(cluster.stop_nodes)
    start_nodes(cluster, [node.name for node in cluster.nodes])
    clients = FleetClients(sites, arguments, stack, serve_site_releaser, serve_site_auditor, 1)
    os.sync()  # Writing the inputs back to disk would otherwise compete with the replicas' syncs.

    records = []
    for index, kind in enumerate(arguments.forms * arguments.nights + ["faults"] * arguments.fault_nights):
        records.append(run_night(cluster, clients, sites, link_pids, index, kind, arguments))
        print_night(records[-1], roofline)
    results = [result for record in records for result in record.results]
    record_history(history_file := directory / "history.jsonl", sites, results, clients)
    report = check_history([history_file])
    print(report.format_summary())
    print(format_summary(records, roofline))
    if arguments.output:
        for result in results:
            result.calls.clear()
        arguments.output.write_bytes(msgspec.json.encode(header | {"nights": records}))
    return not report.violations and all(result.delivered_count == len(plan.queries) for result in results)


def main() -> None:
    arguments = parse_arguments()
    if subprocess.check_output(["ip", "netns", "identify"], text=True).strip() != "site-router":
        # The link of `run` gets no delay, and carries only this process's own requests.
        script = links.EMULATED_HOSTS_DIRECTORY / "run"
        os.execv(script, [script, "0", sys.executable, "-m", __package__, *sys.argv[1:]])
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The launcher and the clients' server fork after importing it.
    with contextlib.ExitStack() as stack:
        is_passed = run_benchmark(arguments, stack)
    sys.exit(0 if is_passed else 1)


if __name__ == "__main__":
    main()
