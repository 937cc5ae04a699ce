"""The adapter night: every site releases 39 statistics and one adapter at once, over its own link.

    python -m benchmarks.adapter_night [--forms api serve command] [--fault-nights 1] [--slow-nights 1]
    python -m benchmarks.adapter_night --sites 20 --contracts 150

It needs root, cc, tc and nft, and runs in the private network of `emulated_hosts/run`. The defaults write
55 GB of inputs, and 3 GB for each night. The time runs from the start of reading, or from the send time of
`releaser serve`, to each site's verified receipt. journal/adapter-night.md has the method, and `hosts.py`
has the steps for separate machines.
"""

import argparse
import contextlib
import json
import os
import shutil
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

import msgspec

from benchmarks.adapter_night import links
from benchmarks.adapter_night.arguments import add_fleet_arguments, add_night_arguments, list_fleet
from benchmarks.adapter_night.history import check_site_histories
from benchmarks.adapter_night.inputs import AdapterSite, count_gradient_bytes, write_days
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.nights import run_night, start_clients
from benchmarks.adapter_night.nodes import provision_nodes, start_nodes
from benchmarks.adapter_night.power_loss import unmount_disks
from benchmarks.adapter_night.report import format_summary
from benchmarks.adapter_night.roofline import compute_roofline, measure_rates
from benchmarks.adapter_night.timeline import print_night
from benchmarks.fleet_night import QUERY_COUNT
from egressgate.cluster.control import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_fleet_arguments(parser)
    add_night_arguments(parser)
    parser.add_argument("--forms", nargs="+", choices=("api", "serve", "command"), default=["api"])
    parser.add_argument("--nights", type=int, default=3, help="of each form")
    parser.add_argument("--fault-nights", type=int, default=0, help="more API nights, with faults")
    parser.add_argument("--zone-nights", type=int, default=0, help="more API nights, which lose a zone")
    parser.add_argument("--slow-nights", type=int, default=0, help="more API nights, with a slow zone")
    parser.add_argument("--idle-seconds", type=float, default=5, help="the pause before each night")
    parser.add_argument("--input-directory", type=Path, help="default: TMPDIR, which has the nodes' data")
    parser.add_argument("--output", type=Path, help="write the roofline and every site's phases as JSON")
    return parser.parse_args()


def check_free_space(sites: Sequence[AdapterSite], input_directory: Path) -> None:
    input_bytes, free_bytes = count_gradient_bytes(sites), shutil.disk_usage(input_directory).free
    if input_bytes > 0.9 * free_bytes:
        sys.exit(
            f"the inputs need {input_bytes / 1e9:.1f} GB, over 90% of the {free_bytes / 1e9:.1f} GB that are "
            f"free in {input_directory.parent}; change --input-directory, --dtype or --contracts"
        )


def run_benchmark(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    """Return whether everything was delivered and the history has no violation. A wrong value raises."""
    directory, input_directory = (
        Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="adapter-night-", dir=parent)))
        for parent in (None, arguments.input_directory)
    )
    sites = list_fleet(directory, input_directory, arguments)
    check_free_space(sites, input_directory)
    rates = measure_rates(directory)
    roofline = compute_roofline(sites, sites, rates, len(os.sched_getaffinity(0)), arguments.vendor_mbit)
    header = {
        "input_bytes": count_gradient_bytes(sites),
        "rates": asdict(rates),
        "roofline": roofline.list_terms(),
    }
    print(json.dumps(header), flush=True)

    site_links = [site.link for site in sites]
    link_pids = links.create_links(site_links, directory, "site-router", "vendor-router", arguments.mtu)
    links.limit_vendor_rate("vendor-router", arguments.vendor_mbit, arguments.mtu)
    provision_nodes(directory, sites, ("vendor0", "vendor1", "vendor2"), arguments)
    machine = Machine("local", Cluster(directory), sites, sites, link_pids)
    stack.callback(unmount_disks, machine.cluster)
    stack.callback(machine.cluster.stop_nodes)
    start_nodes(machine.cluster)
    write_days(sites)
    clients = start_clients(sites, arguments, stack)
    os.sync()  # Writing the inputs back to disk would otherwise compete with the replicas' syncs.

    records = []
    kinds = ["slow"] * arguments.slow_nights + ["faults"] * arguments.fault_nights
    kinds += ["zone"] * arguments.zone_nights
    for index, kind in enumerate(arguments.forms * arguments.nights + kinds):
        lead_seconds = arguments.idle_seconds + (arguments.read_lead_seconds + 1 if kind == "serve" else 0)
        records.append(run_night(machine, clients, index, kind, arguments, lead_seconds=lead_seconds))
        print_night(records[-1], roofline)
    results = [result for record in records for result in record.results]
    report = check_site_histories(sites, results, clients)
    print(report.format_summary())
    print(format_summary(records, roofline))
    if arguments.output:
        for result in results:
            result.calls.clear()
        arguments.output.write_bytes(msgspec.json.encode(header | {"nights": records}))
    return not report.violations and all(result.delivered_count == QUERY_COUNT for result in results)


def main() -> None:
    arguments = parse_arguments()
    links.enter_emulated_network(__package__, arguments.mtu)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The launcher and the clients' server fork after importing it.
    with contextlib.ExitStack() as stack:
        is_passed = run_benchmark(arguments, stack)
    sys.exit(0 if is_passed else 1)


if __name__ == "__main__":
    main()
