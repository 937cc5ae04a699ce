"""The adapter night on separate machines, whose clocks must agree. The steps, in order:

provision  once; then copy --dir to every machine
start      on every machine: its inputs, links and nodes. Run again, it starts the nodes that have stopped
night      on every machine, with the same options, as often as the budget allows
compare    like `night`: Flower or plain TCP over the same links
collect    on every machine: checks its sites' history, and writes its results
report     once, on the files that `collect` wrote

`start` enables forwarding and adds namespaces and nftables rules, which stay, so use disposable machines.
Each site machine limits its uploads to its sites' fair share of --vendor-mbit. To alternate between two
versions, provision a second --dir with another --port-offset and the same --input-directory: both fleets then
use the same inputs and links.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from benchmarks.adapter_night import comparison, links
from benchmarks.adapter_night.arguments import add_fleet_arguments, add_night_arguments, list_fleet
from benchmarks.adapter_night.fair_sharing import compute_link_share
from benchmarks.adapter_night.history import check_site_histories
from benchmarks.adapter_night.inputs import write_days
from benchmarks.adapter_night.machine import Machine, find_interface
from benchmarks.adapter_night.nights import (
    CPU_SAMPLE_INTERVAL_SECONDS,
    NightInterval,
    run_night,
    start_clients,
)
from benchmarks.adapter_night.nodes import provision_nodes, start_nodes
from benchmarks.adapter_night.report import AdapterNightRecord, format_summary
from benchmarks.adapter_night.roofline import Rates, Roofline, compute_roofline, measure_rates
from benchmarks.adapter_night.timeline import print_night
from benchmarks.fleet_night import QUERY_COUNT
from egressgate.cluster.control import Cluster

_FLEET_FILE_NAME = "fleet.json"


@dataclass(frozen=True)
class SiteMachineSetup:
    rates: Rates
    link_pids: list[int]


@dataclass(frozen=True)
class ComparisonRound:
    system: str
    send_time: float
    seconds: list[float]  # Of one server's sites.


@dataclass(frozen=True)
class MachineResults:
    fleet_site_count: int
    nights: list[AdapterNightRecord]
    roofline: Roofline | None  # This machine's compute, and the fleet's network. None without sites.
    violations: list[str]
    rounds: list[ComparisonRound] = field(default_factory=list)


def provision_hosts(arguments: argparse.Namespace) -> None:
    fleet = list_fleet(arguments.dir, arguments.input_directory, arguments)
    provision_nodes(arguments.dir, fleet, arguments.vendor_hosts, arguments)
    comparison.write_certificate(arguments.dir, arguments.vendor_hosts[0])
    (arguments.dir / _FLEET_FILE_NAME).write_text(json.dumps(vars(arguments), default=str))


def load_options(directory: Path) -> argparse.Namespace:
    return argparse.Namespace(**json.loads((directory / _FLEET_FILE_NAME).read_text()))


def load_machine(directory: Path, host: str) -> Machine:
    options = load_options(directory)
    fleet = list_fleet(directory, Path(options.input_directory), options)
    if host in options.vendor_hosts:
        return Machine(host, Cluster(directory, host), fleet, [], [], find_interface(options.site_hosts[0]))
    cluster, sites = Cluster(directory), fleet[options.site_hosts.index(host) :: len(options.site_hosts)]
    cluster.nodes = [node for site in sites for node in cluster.topology.select_by_host(site.link.host)]
    return Machine(host, cluster, fleet, sites, [])


def get_setup_file(directory: Path, host: str) -> Path:
    return Path(load_options(directory).input_directory, f"{host}-setup.json")


def load_setup(directory: Path, host: str) -> SiteMachineSetup:
    return msgspec.json.decode(get_setup_file(directory, host).read_bytes(), type=SiteMachineSetup)


def enter_machine(directory: Path, host: str) -> Machine:
    """Return the started machine. If it has sites, also enter their router's namespace."""
    machine = load_machine(directory, host)
    if not machine.sites:
        return machine
    links.enter_host(f"{host}-router")
    return replace(machine, link_pids=load_setup(directory, host).link_pids)


def create_network(machine: Machine, directory: Path) -> list[int]:
    """Create the links of a site machine, and return their processes' IDs."""
    options, site_links = load_options(directory), [site.link for site in machine.sites]
    site_router, vendor_router = f"{machine.name}-router", f"{machine.name}-vendor-router"
    links.create_routers(site_router, vendor_router, options.mtu)
    share_mbit = compute_link_share(
        [link.rate_mbit for link in site_links],
        [site.link.rate_mbit for site in machine.fleet],
        options.vendor_mbit,
    )
    links.limit_vendor_rate(vendor_router, share_mbit, options.mtu)
    return links.create_links(site_links, directory, site_router, vendor_router, options.mtu)


def start_machine(arguments: argparse.Namespace) -> None:
    directory, host = arguments.dir, arguments.host
    machine = load_machine(directory, host)
    if not (links.NAMESPACE_DIRECTORY / host).exists():
        subprocess.run(["ip", "netns", "attach", host, str(os.getpid())], check=True)
    if machine.sites and not (setup_file := get_setup_file(directory, host)).exists():
        setup = SiteMachineSetup(measure_rates(directory), create_network(machine, directory))
        write_days(machine.sites)
        setup_file.write_bytes(msgspec.json.encode(setup))
    start_nodes(enter_machine(directory, host).cluster)
    os.sync()


def run_nights(arguments: argparse.Namespace) -> None:
    machine = enter_machine(arguments.dir, arguments.host)
    start_time = arguments.start_time
    with contextlib.ExitStack() as stack:
        clients = start_clients(machine.sites, arguments, stack)
        for index, kind in enumerate(arguments.kinds, len(list(arguments.dir.glob("night-*.json")))):
            (night_file := arguments.dir / f"night-{index:03}.json").touch()  # A failed night uses a window.
            interval = NightInterval(start_time, start_time + arguments.duration_seconds)
            lead_seconds = arguments.read_lead_seconds + 1 if kind == "serve" else 1
            record = run_night(
                machine, clients, index, kind, arguments, lead_seconds=lead_seconds, interval=interval
            )
            night_file.write_bytes(msgspec.json.encode(record))
            seconds = max((result.seconds for result in record.results), default=0)
            print(f"{kind} night: max_seconds={seconds:.2f}", dict(record.measurements["faults"]), flush=True)
            start_time += arguments.interval_seconds


def run_comparison(arguments: argparse.Namespace) -> None:
    """Flower has one server. Plain TCP has one on each vendor host, as egressgate does."""
    machine, system, directory = enter_machine(arguments.dir, arguments.host), arguments.system, arguments.dir
    server_hosts = load_options(directory).vendor_hosts[: 3 if "tcp" in system else 1]
    send_times = [
        arguments.start_time + index * arguments.interval_seconds for index in range(arguments.rounds)
    ]
    processes = []
    for index, server_host in enumerate(server_hosts):
        fleet = machine.fleet[index :: len(server_hosts)]
        if (sites := [site for site in machine.sites if site in fleet]) or arguments.host == server_host:
            processes.append(
                comparison.start_program(system, directory, server_host, fleet, sites, arguments, send_times)
            )
    for process in processes:
        for index, measurements in enumerate(comparison.read_rounds(process)):
            comparison.print_measurements(system, measurements)
            record = ComparisonRound(system, send_times[index], measurements["seconds"])
            (directory / f"round-{send_times[index]:.0f}.json").write_bytes(msgspec.json.encode(record))


def collect_results(arguments: argparse.Namespace) -> None:
    machine, roofline, violations = enter_machine(arguments.dir, arguments.host), None, []
    contents = (path.read_bytes() for path in sorted(arguments.dir.glob("night-*.json")))
    nights = [msgspec.json.decode(content, type=AdapterNightRecord) for content in contents if content]
    results = [result for night in nights for result in night.results]
    if machine.sites:
        with contextlib.ExitStack() as stack:
            clients = start_clients(machine.sites, arguments, stack)
            violations = list(map(str, check_site_histories(machine.sites, results, clients).violations))
        rates, core_count = load_setup(arguments.dir, arguments.host).rates, len(os.sched_getaffinity(0))
        vendor_mbit = load_options(arguments.dir).vendor_mbit
        roofline = compute_roofline(machine.sites, machine.fleet, rates, core_count, vendor_mbit)
    for result in results:
        result.calls.clear()
    round_files = sorted(arguments.dir.glob("round-*.json"))
    rounds = [msgspec.json.decode(path.read_bytes(), type=ComparisonRound) for path in round_files]
    arguments.output.write_bytes(
        msgspec.json.encode(MachineResults(len(machine.fleet), nights, roofline, violations, rounds))
    )


def merge_records(parts: Sequence[AdapterNightRecord]) -> AdapterNightRecord:
    """Combine the machines' records of one night. CPU time counts until the fleet's last receipt."""
    results = [result for part in parts for result in part.results]
    sample_index = math.ceil(max(result.seconds for result in results) / CPU_SAMPLE_INTERVAL_SECONDS)
    cpu_seconds, faults = Counter[str](), Counter[str]()
    for part in parts:
        samples = part.machines[0].cpu_samples
        cpu_seconds.update(samples[: sample_index + 1][-1])
        faults.update(part.measurements["faults"])
        if len(samples) < sample_index:  # --duration-seconds was too short.
            faults["machines_that_ended_early"] += 1
    measurements = {
        "machine_count": len(parts),
        "cpu_seconds": {label: round(seconds, 3) for label, seconds in sorted(cpu_seconds.items())},
        "uplink_copies": round(sum(part.measurements["uplink_copies"] for part in parts), 3),
        "election_count": sum(part.measurements["election_count"] for part in parts),
        "faults": faults,
    }
    for name in ("final_mib", "peak_mib"):
        measurements[name] = sum((Counter(part.measurements[name]) for part in parts), Counter())
    polls = [poll for part in parts for poll in part.polls]
    machines = [machine for part in parts for machine in part.machines]
    return replace(parts[0], results=results, polls=polls, measurements=measurements, machines=machines)


def report_results(arguments: argparse.Namespace) -> None:
    machines = [msgspec.json.decode(path.read_bytes(), type=MachineResults) for path in arguments.files]
    rooflines = [machine.roofline for machine in machines if machine.roofline]
    roofline = replace(
        max(rooflines, key=lambda roofline: roofline.compute_seconds("api")),
        site_limits={site: limit for roofline in rooflines for site, limit in roofline.site_limits.items()},
    )
    print(json.dumps({"roofline": roofline.list_terms()}))
    parts = [night for machine in machines for night in machine.nights]
    records = [
        merge_records([part for part in parts if part.start_time == start_time])
        for start_time in sorted({part.start_time for part in parts if part.results})
    ]
    errors = [violation for machine in machines for violation in machine.violations]
    violation_count, expected_count = len(errors), QUERY_COUNT * machines[0].fleet_site_count
    for index, record in enumerate(records):
        print_night(record, roofline)
        if (count := sum(result.delivered_count for result in record.results)) != expected_count:
            errors.append(f"night {index} has {count} delivered releases instead of {expected_count}")
    print(f"{violation_count} violations\n{format_summary(records, roofline)}")
    round_seconds = defaultdict[tuple[float, str], list[float]](list)
    for part in (part for machine in machines for part in machine.rounds):
        round_seconds[part.send_time, part.system] += part.seconds
    for (_, system), seconds in sorted(round_seconds.items()):
        comparison.print_measurements(system, {"seconds": seconds, "site_count": len(seconds)})
    sys.exit("\n".join(errors) or 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    functions = {
        "provision": provision_hosts,
        "start": start_machine,
        "night": run_nights,
        "collect": collect_results,
        "report": report_results,
        "compare": run_comparison,
    }
    steps = parser.add_subparsers(required=True, dest="step")
    provision, start, night, collect, report, compare = map(steps.add_parser, functions)
    for step in (provision, start, night, collect, compare):
        step.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
    for step in (start, night, collect, compare):
        step.add_argument("--host", required=True, help="this machine, as `provision` named it")
    add_fleet_arguments(provision)
    provision.add_argument("--vendor-hosts", nargs=3, required=True, help="the faults affect the second")
    provision.add_argument("--site-hosts", nargs="+", required=True, help="sites are assigned round-robin")
    provision.add_argument("--input-directory", type=Path, required=True, help="on each of --site-hosts")
    add_night_arguments(night)
    night.add_argument(
        "--kinds", nargs="+", choices=("api", "serve", "command", "faults", "zone", "slow"), default=["api"]
    )
    for step in (night, compare):
        step.add_argument("--start-time", type=float, required=True, help="of the first, in POSIX seconds")
        step.add_argument("--interval-seconds", type=float, default=75, help="between the start times")
    night.add_argument("--duration-seconds", type=float, default=35, help="faults then end, and checks start")
    collect.add_argument("--output", type=Path, required=True)
    collect.set_defaults(releaser_processes=None, no_auditors=False)
    report.add_argument("files", type=Path, nargs="+")
    comparison.add_comparison_arguments(compare)
    compare.add_argument("--system", choices=comparison.SYSTEMS, required=True)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The launcher and the clients' server fork after importing it.
    functions[arguments.step](arguments)


if __name__ == "__main__":
    main()
