"""The fleet night: every site releases 40 queries at once, while its auditor polls each second.

    python -m benchmarks.fleet_night [--forms api serve command] [--compare-auditors] [--fault-nights 3]

The time runs from the scheduled start to each site's verified receipt. Every value is checked against a plain
reference, at an epsilon whose noise is small, and the history checker must pass the run.
"""

import argparse
import contextlib
import datetime
import json
import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from benchmarks import fleet_measurements as measure
from benchmarks import workload
from benchmarks.fleet_clients import (
    ClientProcess,
    Night,
    Poll,
    Site,
    SiteResult,
    prepare_outcomes,
    serve_auditors,
    serve_releasers,
)
from benchmarks.fleet_commands import SCHEDULER_START_LEAD_SECONDS
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, provision_local_cluster, start_cluster
from tests.history.checker import check_history
from tests.history.events import ReleaseCall
from tests.history.log_reader import record_final_state
from tests.history.recorder import Recorder

QUERY_COUNT = 40
SITES_PER_AUDITOR_PROCESS = 20
HEADLINE_KEYS = ("p50_seconds", "p99_seconds", "max_seconds", "completed_fraction", "releases_per_second")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_client_arguments(parser)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--dimension", type=int, default=workload.REFERENCE_DIMENSION, help="of each update")
    parser.add_argument("--update-queries", type=int, help="replace the plan by this many vector sums")
    parser.add_argument("--noise-sampler", choices=("opendp", "native"))
    parser.add_argument("--idle-seconds", type=float, default=3, help="the pause before each night")
    parser.add_argument("--compare-auditors", action="store_true", help="repeat each night without auditors")
    parser.add_argument(
        "--forms",
        nargs="+",
        choices=("api", "serve", "command"),
        default=["api"],
        help="the Python API, `releaser serve` from its send time, or the whole `release` command",
    )
    parser.add_argument("--fault-nights", type=int, default=0, help="more nights, with faults at their peak")
    parser.add_argument(
        "--rows-per-site", type=int, help="all sites read one file; a process runs one at a time"
    )
    parser.add_argument("--fault-delay-seconds", type=float, default=0.2, help="from the start to the peak")
    parser.add_argument("--output", type=Path, help="write the median night's times as a JSON list")
    return parser.parse_args()


def add_client_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rows", type=int, default=2_000_000, help="in all, spread over the sites by Zipf")
    parser.add_argument("--nights", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-auditors", action="store_true")
    parser.add_argument(
        "--single-query", action="store_true", help="one query per request, totals precomputed"
    )
    parser.add_argument(
        "--concurrency", type=int, default=1, help="single-query requests in flight at a site"
    )
    parser.add_argument("--releaser-processes", type=int, help="default: one for each site")


def list_sites(
    directory: Path, site_count: int, row_count: int, seed: int, copy_count: int = 1
) -> list[Site]:
    """Return the sites, the largest first. In each copy, rank k has a share 1 / k of `row_count`, scaled."""
    (directory / "outcomes").mkdir(exist_ok=True)
    harmonic_sum = sum(1 / rank for rank in range(1, site_count // copy_count + 1))
    return [
        Site(
            directory=directory / "sites" / f"site-{index:04}",
            outcome_file=directory / "outcomes" / f"site-{index:04}.parquet",
            row_count=round(row_count / harmonic_sum / (index // copy_count + 1)),
            seed=seed * 100_000 + index,
        )
        for index in range(site_count)
    ]


class FleetClients:
    def __init__(
        self,
        sites: Sequence[Site],
        arguments: argparse.Namespace,
        stack: contextlib.ExitStack,
        run_releasers: Callable = serve_releasers,
        run_auditors: Callable = serve_auditors,
        sites_per_auditor_process: int = SITES_PER_AUDITOR_PROCESS,
    ) -> None:
        releaser_count = min(len(sites), arguments.releaser_processes or len(sites))
        auditor_count = 0 if arguments.no_auditors else -(-len(sites) // sites_per_auditor_process)
        self.releasers, self.auditors = [], []
        for processes, serve, count in (
            (self.releasers, run_releasers, releaser_count),
            (self.auditors, run_auditors, auditor_count),
        ):
            for index in range(count):
                processes.append(ClientProcess(serve, sites[index::count]))
                stack.callback(processes[-1].stop_process)
            for client in processes:
                client.connection.recv()

    def label_processes(self) -> dict[int, str]:
        labelled = [(client, "releaser") for client in self.releasers] + [
            (client, "auditor") for client in self.auditors
        ]
        return {client.process.pid: label for client, label in labelled}

    def signal_auditors(self, signal_number: signal.Signals) -> None:
        for client in self.auditors:
            os.kill(client.process.pid, signal_number)

    def schedule_night(self, night: Night) -> None:
        for client in self.releasers:
            client.connection.send(night)

    def have_releases_ended(self) -> bool:
        return all(client.connection.poll() for client in self.releasers)

    def wait_for_releases(self) -> None:
        for client in self.releasers:
            client.connection.recv()

    def collect_results(self) -> list[SiteResult]:
        return _ask_clients(self.releasers, "check")

    def collect_polls(self) -> list[Poll]:
        return _ask_clients(self.auditors, "polls")

    def collect_audits(self) -> list[tuple[str, float, dict[str, Any]]]:
        return _ask_clients(self.auditors, "audit")


def _ask_clients(clients: Sequence[ClientProcess], request: str) -> list[Any]:
    for client in clients:
        client.connection.send(request)
    return [item for client in clients for item in client.connection.recv()]


def summarize_night(
    results: Sequence[SiteResult], polls: Sequence[Poll], start_time: float, query_count: int = QUERY_COUNT
) -> dict[str, Any]:
    seconds = [result.seconds for result in results]
    delivered_count = sum(result.delivered_count for result in results)
    summary = {
        "p50_seconds": round(measure.compute_percentile(seconds, 0.5), 3),
        "p99_seconds": round(measure.compute_percentile(seconds, 0.99), 3),
        "max_seconds": round(max(seconds), 3),
        "completed_fraction": delivered_count / (query_count * len(results)),
        "releases_per_second": round(delivered_count / max(seconds)),
    }
    if any(poll.state in ("violation", "upgrade-needed") for poll in polls):
        raise ValueError("an auditor reported a violation")
    if burst := [poll.seconds for poll in polls if 0 <= poll.start_time - start_time <= max(seconds)]:
        summary |= {
            "poll_count": len(burst),
            "poll_p99_seconds": round(measure.compute_percentile(burst, 0.99), 3),
        }
    return summary


def choose_victims(nodes: Sequence[NodeStatus], generator: random.Random) -> dict[NodeStatus, signal.Signals]:
    """Choose 10% of gate leaders, a shard replica and a witness to kill, and 5% of leaders to pause."""
    leaders = [node for node in nodes if node.role == "gate" and node.is_leader]
    generator.shuffle(leaders)
    killed_count, paused_count = round(len(leaders) * 0.10), round(len(leaders) * 0.05)
    shard_replica = generator.choice([node for node in nodes if node.role == "aggregator"])
    witness = generator.choice([node for node in nodes if node.role == "witness"])
    victims = dict.fromkeys([shard_replica, witness, *leaders[:killed_count]], signal.SIGKILL)
    return victims | dict.fromkeys(leaders[killed_count : killed_count + paused_count], signal.SIGSTOP)


def list_night_kinds(arguments: argparse.Namespace) -> list[str]:
    kinds = ["plain" if form == "api" else form for form in arguments.forms]
    kinds += ["no-auditors"] if arguments.compare_auditors else []
    return kinds * arguments.nights + ["faults"] * arguments.fault_nights


def run_night(
    cluster: Cluster, clients: FleetClients, night_index: int, kind: str, arguments: argparse.Namespace
) -> tuple[dict[str, Any], list[SiteResult]]:
    nodes = cluster.get_status()
    labels = measure.label_processes(nodes) | clients.label_processes()
    victims = choose_victims(nodes, random.Random(arguments.seed + night_index)) if kind == "faults" else {}
    survivors = [node for node in nodes if node not in victims]
    election_count = measure.sum_metric(survivors, "raft_elections_total")
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=night_index)
    night = Night(
        window,
        time.time() + arguments.idle_seconds + (SCHEDULER_START_LEAD_SECONDS if kind == "serve" else 0),
        arguments.single_query,
        arguments.concurrency,
        is_serial=arguments.rows_per_site is not None,
        form=kind if kind in ("serve", "command") else "api",
    )
    clients.schedule_night(night)
    if kind == "no-auditors":
        clients.signal_auditors(signal.SIGSTOP)

    time.sleep(max(0, night.start_time - time.time() - 0.02))
    cpu_seconds = measure.read_cpu_seconds(labels)
    if victims:
        time.sleep(max(0, night.start_time + arguments.fault_delay_seconds - time.time()))
        for node, signal_number in victims.items():
            os.kill(node.pid, signal_number)
    clients.wait_for_releases()
    cpu_by_label = measure.sum_cpu_by_label(labels, cpu_seconds)

    clients.signal_auditors(signal.SIGCONT)
    time.sleep(1)  # Polls that began during the burst must end.
    results, polls = clients.collect_results(), clients.collect_polls()
    query_count = arguments.update_queries or QUERY_COUNT
    summary = {"kind": kind} | summarize_night(results, polls, night.start_time, query_count)
    summary["election_count"] = int(measure.sum_metric(survivors, "raft_elections_total") - election_count)
    if victims:
        for node, signal_number in victims.items():
            if signal_number == signal.SIGSTOP:
                os.kill(node.pid, signal.SIGCONT)
        cluster.start_nodes([node.name for node in victims])
        cluster.wait_until_ready()
    return summary | {"cpu_seconds": cpu_by_label}, results


def record_history(
    path: Path, sites: Sequence[Site], results: Sequence[SiteResult], clients: FleetClients
) -> None:
    """Write every release call, a last audit and the final logs of `sites`, for the history checker."""
    with Recorder(path) as recorder, ThreadPoolExecutor(8) as executor:
        for start_time, end_time, report in (call for result in results for call in result.calls):
            recorder.write_event(
                msgspec.convert(report | {"invoked_at": start_time, "completed_at": end_time}, ReleaseCall)
            )
        for site, start_time, report in clients.collect_audits():
            recorder.record_audit(site, start_time, report, is_quorum_up=True)
        list(
            executor.map(
                lambda site: record_final_state(recorder, site.directory / "auditor.toml", 120), sites
            )
        )


def start_cluster_with_sampler(
    directory: Path, options: ClusterOptions, noise_sampler: str | None
) -> Cluster:
    if noise_sampler is not None:
        provision_local_cluster(directory, options)
        for node in Cluster(directory).topology.nodes:
            if node.role == "gate":
                config_file = directory / node.config_file
                config_file.write_text(f'noise_sampler = "{noise_sampler}"\n{config_file.read_text()}')
    return start_cluster(directory, options)


def measure_idle(cluster: Cluster, duration_seconds: float = 3) -> dict[str, float]:
    labels = measure.label_processes(cluster.get_status())
    before = measure.read_cpu_seconds(labels)
    time.sleep(duration_seconds)
    core_count = sum(measure.sum_cpu_by_label(labels, before).values()) / duration_seconds
    return {
        "idle_cores": round(core_count, 2),
        "idle_gib": round(measure.read_memory_bytes(labels) / 2**30, 2),
    }


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fleet-night-")))
        stack.callback(lambda: Cluster(directory).stop_nodes())
        sites = [
            replace(site, dimension=arguments.dimension, update_query_count=arguments.update_queries)
            for site in list_sites(directory, arguments.sites, arguments.rows, arguments.seed)
        ]
        options = ClusterOptions(
            site_count=arguments.sites,
            shard_count=arguments.shards,
            plan=sites[0].build_plan(),
            epsilon="1e6",
        )
        start_time = time.monotonic()
        cluster = start_cluster_with_sampler(directory, options, arguments.noise_sampler)
        print(
            json.dumps({"ready_seconds": round(time.monotonic() - start_time, 1)} | measure_idle(cluster)),
            flush=True,
        )
        if arguments.rows_per_site:
            shared = replace(sites[0], row_count=arguments.rows_per_site)
            prepare_outcomes(shared)
            sites = [replace(shared, directory=site.directory) for site in sites]
        clients = FleetClients(sites, arguments, stack)
        os.sync()  # Writing the outcome files back to disk would otherwise compete with the replicas' syncs.
        nights = []
        for night_index, kind in enumerate(list_night_kinds(arguments)):
            nights.append(run_night(cluster, clients, night_index, kind, arguments))
            print(json.dumps(nights[-1][0]), flush=True)
        history_file = directory / "history.jsonl"
        record_history(history_file, sites, [each for _, results in nights for each in results], clients)
        report = check_history([history_file])
    print(report.format_summary())
    for kind in dict.fromkeys(summary["kind"] for summary, _ in nights):
        selected = sorted(
            (each for each in nights if each[0]["kind"] == kind), key=lambda each: each[0]["p99_seconds"]
        )
        summary, results = selected[len(selected) // 2]
        print(f"median {kind} night:", *(f"{key}={summary[key]:g}" for key in HEADLINE_KEYS))
        if arguments.output and kind == "plain":
            arguments.output.write_text(json.dumps(sorted(result.seconds for result in results)))
    completed_fraction = min(summary["completed_fraction"] for summary, _ in nights)
    sys.exit(0 if completed_fraction == 1 and not report.violations else 1)


if __name__ == "__main__":
    main()
