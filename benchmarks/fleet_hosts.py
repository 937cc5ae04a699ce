"""The fleet night on separate machines. The steps, in order:

provision  once; then copy --dir to every machine, and there run `egressgate cluster up --dir DIR --host HOST`
run        on each client machine, with the same --start-time; it writes its part of the times and the history
report     once, on the files that `run` wrote: the percentiles of each night, and the history checker
"""

import argparse
import collections
import contextlib
import datetime
import itertools
import json
import os
import sys
import time
from pathlib import Path

import msgspec

from benchmarks import workload
from benchmarks.fleet_clients import Night, Poll, SiteResult
from benchmarks.fleet_night import (
    FleetClients,
    add_client_arguments,
    list_sites,
    record_history,
    summarize_night,
)
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.topology import load_topology
from egressgate.owner.policy import build_budget
from egressgate.provision.layout import PORTS_PER_NODE, Address, NodeSettings, SiteLayout, VendorLayout
from tests.history.checker import check_history
from tests.history.recorder import pack_histories
from tests.load.clients import WINDOW_COUNT
from tests.load.site_kinds import get_site_kind
from tests.load.workload import FILE_PLAN, LOAD_PLAN

FIRST_PORT = 10000
MAX_NIGHT_COUNT = 366  # The budget and the lookback admit this many nights on one day.
MAX_QUARTER_DAY_COUNT = 92
NightRecord = tuple[float, list[SiteResult], list[Poll]]


def provision_hosts(arguments: argparse.Namespace) -> None:
    """Place each group's members on consecutive hosts, so that no host has two members of one group."""
    next_ports = collections.defaultdict(lambda: itertools.count(FIRST_PORT, PORTS_PER_NODE))

    def place_group(hosts: list[str], first_index: int, member_count: int) -> tuple[Address, ...]:
        members = [hosts[(first_index + offset) % len(hosts)] for offset in range(member_count)]
        return tuple(Address(host, next(next_ports[host])) for host in members)

    settings = NodeSettings(listen_host="0.0.0.0", runtime_root="/dev/shm/egressgate-fleet")
    vendor_hosts = arguments.vendor_hosts
    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=tuple(
            place_group(arguments.witness_hosts or vendor_hosts, 4 * index, 4)
            for index in range(arguments.witness_groups)
        ),
        shards=tuple(place_group(vendor_hosts, index, 3) for index in range(arguments.shards)),
        model_log=place_group(vendor_hosts, 1, 3),
        settings=settings,
    )
    if arguments.workload != "night":
        # A scheduled site sends the days of an earlier period only with spare runs.
        budget = build_budget(epsilon="8", runs_per_period=MAX_QUARTER_DAY_COUNT + WINDOW_COUNT)
        plan = LOAD_PLAN if arguments.workload == "load" else FILE_PLAN
    else:
        budget = build_budget(epsilon="1e6", runs_per_period=MAX_NIGHT_COUNT, lookback_days=MAX_NIGHT_COUNT)
        plan = workload.build_plan()
    site_hosts = [arguments.gate_hosts] * (arguments.sites - arguments.store_sites)
    site_hosts += [arguments.store_gate_hosts] * arguments.store_sites
    layouts = [
        SiteLayout(
            name=f"site-{index:04}",
            replicas=place_group(hosts, index, arguments.replicas),
            witness=place_group(hosts, index + arguments.replicas, 1)[0]
            if arguments.workload != "night" and get_site_kind(f"site-{index}") == "own-witness"
            else None,
            settings=settings,
        )
        for index, hosts in enumerate(site_hosts)
    ]
    provision_cluster(arguments.dir, vendor, [SiteDefinition(layout, budget, plan) for layout in layouts])


def run_part(arguments: argparse.Namespace) -> None:
    site_count = len({node.site for node in load_topology(arguments.dir).nodes if node.site})
    sites = list_sites(arguments.dir, site_count, arguments.rows, arguments.seed, arguments.copies)
    sites = sites[arguments.part :: arguments.parts]
    nights: list[NightRecord] = []
    history_file = arguments.dir / f"history-{arguments.start_time}.jsonl"
    with contextlib.ExitStack() as stack:
        clients = FleetClients(sites, arguments, stack)
        os.sync()
        for index in range(arguments.nights):
            start_time = arguments.start_time + index * arguments.interval_seconds
            if time.time() > start_time - 1:
                option = "--interval-seconds" if index else "--start-time"
                sys.exit(f"the clients were not ready for night {index + 1}; increase {option}")
            window = arguments.first_window + datetime.timedelta(days=index)
            clients.schedule_night(Night(window, start_time, arguments.single_query, arguments.concurrency))
            clients.wait_for_releases()
            # Other machines may still be releasing, and this one holds replicas of their sites.
            time.sleep(max(0, start_time + arguments.interval_seconds / 2 - time.time()))
            nights.append((start_time, clients.collect_results(), clients.collect_polls()))
        record_history(history_file, sites, [each for _, results, _ in nights for each in results], clients)
    for _, results, _ in nights:
        for result in results:
            result.calls.clear()
    (arguments.output / f"times-{arguments.part}.json").write_bytes(msgspec.json.encode(nights))
    pack_histories([history_file], arguments.output / f"history-{arguments.part}.jsonl.xz")


def report_parts(arguments: argparse.Namespace) -> None:
    time_files = [path for path in arguments.files if path.suffix == ".json"]
    parts = [msgspec.json.decode(path.read_bytes(), type=list[NightRecord]) for path in time_files]
    for records in zip(*parts, strict=True):
        results = [result for _, part_results, _ in records for result in part_results]
        polls = [poll for _, _, part_polls in records for poll in part_polls]
        print(json.dumps({"site_count": len(results)} | summarize_night(results, polls, records[0][0])))
    report = check_history(
        [path for path in arguments.files if path.suffix == ".xz"], max_clock_offset_seconds=1
    )
    print(report.format_summary())
    sys.exit(1 if report.violations else 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(required=True)
    provision, run, report = (steps.add_parser(name) for name in ("provision", "run", "report"))
    for step, function in ((provision, provision_hosts), (run, run_part), (report, report_parts)):
        step.set_defaults(function=function)
    for step in (provision, run):
        step.add_argument("--dir", type=Path, required=True)
    provision.add_argument("--sites", type=int, required=True)
    provision.add_argument("--gate-hosts", nargs="+", required=True)
    provision.add_argument(
        "--store-sites", type=int, default=0, help="of --sites; see benchmarks.fault_matrix"
    )
    provision.add_argument("--store-gate-hosts", nargs="+", help="the gate machines of --store-sites")
    provision.add_argument("--vendor-hosts", nargs="+", required=True)
    provision.add_argument("--witness-hosts", nargs="+", help="default: --vendor-hosts")
    provision.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="of each gate")
    provision.add_argument("--witness-groups", type=int, default=1)
    provision.add_argument("--shards", type=int, default=1)
    provision.add_argument(
        "--workload",
        choices=("night", "load", "load-files"),
        default="night",
        help="load and load-files: for tests.load",
    )
    add_client_arguments(run)
    run.add_argument("--copies", type=int, default=1, help="repeat the Zipf sizes of a smaller fleet")
    run.add_argument("--part", type=int, required=True)
    run.add_argument("--parts", type=int, required=True)
    run.add_argument("--start-time", type=float, required=True, help="of the first night, in POSIX seconds")
    run.add_argument("--interval-seconds", type=float, default=15)
    run.add_argument("--first-window", type=datetime.date.fromisoformat, required=True)
    run.add_argument("--output", type=Path, required=True)
    report.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
