"""The adapter night or the LLM night on separate machines, whose clocks must agree. The steps, in order:

provision  once; then copy --dir to every machine
start      on every machine: its inputs, links and nodes. Run again, it starts the nodes that have stopped
run        on every machine, with the same options: nights, comparisons, merges and pulls, in the given order.
           Each starts when all machines are ready. The comparisons are Flower, plain TCP, and uploads
           straight to the store, over the same links. A merge has the nights since the last one
collect    on every machine: checks its sites' history, and writes its results
report     once, on the files that `collect` wrote

The LLM night has --model llama --rank 16 --format summed --dtype bfloat16 --contracts 100 --vendor-mbit 10000
--mtu 9000 --epsilon 1e6, with --ingest-hosts and --store-hosts. Those need nginx and minio.

`start` enables forwarding and adds namespaces, host names and nftables rules, which stay, so use disposable
machines. Each site machine limits its traffic to its sites' fair share of --vendor-mbit. To alternate between
two versions, provision a second --dir with another --port-offset and the same --input-directory: both fleets
then use the same links and inputs, unless those are summed.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from benchmarks.adapter_night import comparison, links, services
from benchmarks.adapter_night.arguments import add_fleet_arguments, add_night_arguments, list_fleet
from benchmarks.adapter_night.barrier import FleetBarrier
from benchmarks.adapter_night.fair_sharing import compute_link_share
from benchmarks.adapter_night.fleet_report import MachineResults, TransferRound, print_report
from benchmarks.adapter_night.history import check_site_histories
from benchmarks.adapter_night.inputs import write_days
from benchmarks.adapter_night.machine import Machine, find_interface
from benchmarks.adapter_night.nights import start_clients
from benchmarks.adapter_night.nodes import provision_nodes, start_machine_programs
from benchmarks.adapter_night.report import AdapterNightRecord
from benchmarks.adapter_night.roofline import Rates, measure_rates
from benchmarks.adapter_night.steps import STEP_NAMES, StepRunner
from egressgate.cluster.control import Cluster

_FLEET_FILE_NAME = "fleet.json"


@dataclass(frozen=True)
class MachineSetup:
    rates: Rates
    link_pids: list[int]


def provision_hosts(arguments: argparse.Namespace) -> None:
    if bool(arguments.ingest_hosts) != bool(arguments.store_hosts):
        sys.exit("--ingest-hosts and --store-hosts need each other")
    if len(arguments.vendor_hosts) % 3:
        sys.exit("the number of --vendor-hosts must be a multiple of 3")
    fleet = list_fleet(arguments.dir, arguments.input_directory, arguments)
    provision_nodes(arguments.dir, fleet, arguments.vendor_hosts, arguments, arguments.ingest_hosts)
    comparison.write_certificate(arguments.dir, (arguments.ingest_hosts or arguments.vendor_hosts)[0])
    (arguments.dir / _FLEET_FILE_NAME).write_text(json.dumps(vars(arguments), default=str))


def load_options(directory: Path) -> argparse.Namespace:
    return argparse.Namespace(**json.loads((directory / _FLEET_FILE_NAME).read_text()))


def load_machine(directory: Path, host: str) -> Machine:
    options, cluster = load_options(directory), Cluster(directory)
    fleet = list_fleet(directory, Path(options.input_directory), options)
    services.add_host_name(services.STORE_HOST, options.store_hosts)
    services.add_host_name(services.PUBLIC_HOST, options.ingest_hosts)
    machine = Machine(host, cluster, fleet, [], [], ingest_hosts=options.ingest_hosts)
    if options.store_hosts:
        drive_directory = Path(options.drive_directory or options.input_directory)
        machine = replace(
            machine,
            store=services.Store(options.store_hosts, drive_directory, options.set_size, options.parity),
        )
    if host not in options.site_hosts:
        cluster.nodes = [node for node in cluster.nodes if node.host == host]
        return replace(machine, interface=find_interface(options.site_hosts[0]))
    sites = fleet[options.site_hosts.index(host) :: len(options.site_hosts)]
    site_hosts = {site.link.host for site in sites}
    cluster.nodes = [node for node in cluster.nodes if node.host in site_hosts and node.role == "gate"]
    return replace(machine, sites=sites)


def get_setup_file(directory: Path, host: str) -> Path:
    return Path(load_options(directory).input_directory, f"{host}-setup.json")


def load_setup(directory: Path, host: str) -> MachineSetup:
    return msgspec.json.decode(get_setup_file(directory, host).read_bytes(), type=MachineSetup)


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
    links.limit_vendor_rate(None, share_mbit, options.mtu, "vendor")
    links.count_forwarded_bytes(site_links)
    return links.create_links(site_links, directory, site_router, vendor_router, options.mtu)


def start_machine(arguments: argparse.Namespace) -> None:
    directory, host = arguments.dir, arguments.host
    machine = load_machine(directory, host)
    if not (links.NAMESPACE_DIRECTORY / host).exists():
        subprocess.run(["ip", "netns", "attach", host, str(os.getpid())], check=True)
    has_rates = machine.sites or (machine.store and host in machine.store.hosts)
    if has_rates and not (setup_file := get_setup_file(directory, host)).exists():
        setup = MachineSetup(
            measure_rates(directory), create_network(machine, directory) if machine.sites else []
        )
        setup_file.parent.mkdir(parents=True, exist_ok=True)
        setup_file.write_bytes(msgspec.json.encode(setup))
    start_machine_programs(enter_machine(directory, host))
    write_days([site for site in machine.sites if not site.outcome_file.exists()])
    os.sync()


def run_steps(arguments: argparse.Namespace) -> None:
    options = load_options(arguments.dir)
    hosts = [*options.site_hosts, *options.vendor_hosts, *options.ingest_hosts, *options.store_hosts]
    # A site's machine coordinates, because no fault silences one.
    with contextlib.closing(FleetBarrier(arguments.host, list(dict.fromkeys(hosts)))) as barrier:
        machine = enter_machine(arguments.dir, arguments.host)
        failed_steps = StepRunner(machine, options.vendor_hosts, arguments, barrier).run_steps(
            arguments.steps
        )
    if failed_steps:
        sys.exit(f"these steps failed: {', '.join(failed_steps)}")


def collect_results(arguments: argparse.Namespace) -> None:
    directory, host, violations = arguments.dir, arguments.host, []
    machine = enter_machine(directory, host)
    contents = (path.read_bytes() for path in sorted(directory.glob("night-*.json")))
    nights = [msgspec.json.decode(content, type=AdapterNightRecord) for content in contents if content]
    results = [result for night in nights for result in night.results]
    # The first sites are the largest. Links and faults are independent of a site's size.
    if sites := machine.sites[: arguments.history_sites]:
        names = {site.directory.name for site in sites}
        with contextlib.ExitStack() as stack:
            clients = start_clients(sites, arguments, stack)
            report = check_site_histories(
                sites, [result for result in results if result.site in names], clients
            )
            violations = list(map(str, report.violations))
    for result in results:
        result.calls.clear()
    round_files = sorted(directory.glob("round-*.json"))
    record = MachineResults(
        options=vars(load_options(directory)),
        host=host,
        core_count=len(os.sched_getaffinity(0)),
        rates=load_setup(directory, host).rates if get_setup_file(directory, host).exists() else None,
        nights=nights,
        violations=violations,
        rounds=[msgspec.json.decode(path.read_bytes(), type=TransferRound) for path in round_files],
    )
    arguments.output.write_bytes(msgspec.json.encode(record))


def report_results(arguments: argparse.Namespace) -> None:
    machines = [msgspec.json.decode(path.read_bytes(), type=MachineResults) for path in arguments.files]
    sys.exit("\n".join(print_report(machines)) or 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    functions = {
        "provision": provision_hosts,
        "start": start_machine,
        "run": run_steps,
        "collect": collect_results,
        "report": report_results,
    }
    steps = parser.add_subparsers(required=True, dest="step")
    provision, start, run, collect, report = map(steps.add_parser, functions)
    for step in (provision, start, run, collect):
        step.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
    for step in (start, run, collect):
        step.add_argument("--host", required=True, help="this machine, as `provision` named it")
    add_fleet_arguments(provision)
    provision.add_argument(
        "--vendor-hosts", nargs="+", required=True, help="in triples; the faults affect the second"
    )
    provision.add_argument("--site-hosts", nargs="+", required=True, help="sites are assigned round-robin")
    provision.add_argument("--input-directory", type=Path, required=True, help="on each of --site-hosts")
    provision.add_argument("--ingest-hosts", nargs="+", default=[], help="each also runs a balancer")
    provision.add_argument("--store-hosts", nargs="+", default=[], help="each is one drive of MinIO")
    provision.add_argument(
        "--drive-directory", type=Path, help="on each of those; default: --input-directory"
    )
    provision.add_argument("--parity", type=int, default=1, help="of each set's drives")
    provision.add_argument("--set-size", type=int, default=4, help="the store's drives that hold one object")
    run.add_argument("steps", nargs="+", choices=STEP_NAMES)
    add_night_arguments(run)
    comparison.add_comparison_arguments(run)
    collect.add_argument("--output", type=Path, required=True)
    collect.add_argument("--history-sites", type=int, help="of this machine, to check; default: all")
    collect.set_defaults(releaser_processes=None, no_auditors=False)
    report.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The launcher and the clients' server fork after importing it.
    functions[arguments.step](arguments)


if __name__ == "__main__":
    main()
