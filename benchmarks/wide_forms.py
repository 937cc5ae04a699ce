"""One site's release of a sealed day of gradients, through the API, the command and `releaser serve`.

    python -m benchmarks.wide_forms [--values 41943040] [--tensors 448] [--input summed]
    unshare --net python -m benchmarks.wide_forms --forms serve --mbit 100 --round-trip-ms 80

The first two forms are timed from their start to the receipt, and `serve` from its send time. With --mbit,
the site reaches the vendor over a shaped link, which needs root, cc and tc. CPU times include what `serve`
does early, and each process's start. `wide_release` checks the values.
"""

import argparse
import contextlib
import datetime
import json
import math
import resource
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np

from benchmarks import fleet_measurements as measure
from benchmarks.accumulator import build_shapes, wait_for_accumulator
from benchmarks.chunk_transfer import KernelLink, read_peak_mib, run_commands
from egressgate.admin.accumulator_setup import add_accumulator
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.privacy.plan import Plan, Query
from egressgate.provision.layout import Address
from egressgate.releaser import AccumulatorClient, OutcomeWriter, release_outcomes

COMMAND = (sys.executable, "-m", "egressgate")
FORMS = ("api", "command", "serve")
START_SECONDS = 3  # `releaser serve` starts this long before its reading.
POLL_SECONDS = 0.01


def write_days(
    site_directory: Path, plan: Plan, windows: list[datetime.date], arguments: argparse.Namespace
) -> None:
    def generate_rows() -> Iterator[dict[str, object]]:
        return ({"contract_id": f"c{index}", "gradient": gradient} for index in range(arguments.units))

    gradient = np.random.default_rng(1).standard_normal(arguments.values, np.float32).astype(np.float16)
    directory = site_directory / "days"
    if arguments.input == "files":
        for window in windows:
            writer = OutcomeWriter(directory, window, plan=plan)
            writer.write_rows(generate_rows(), name="trainer", table_name="gradients")
        return
    address = Address(LOOPBACK_HOST, allocate_ports(1)[0])
    setup = add_accumulator(site_directory / "owner.toml", address, str(directory))
    with run_process("accumulator", "serve", "--config", setup.node_config) as process:
        for window in windows:
            with AccumulatorClient(setup.trainer_config, window) as client:
                wait_for_accumulator(client, process)
                for row in generate_rows():
                    client.add_row(row)


@contextlib.contextmanager
def run_process(*arguments: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([*COMMAND, *arguments], stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def time_scheduled_release(cluster: Cluster, config_file: Path, lead_seconds: int) -> float:
    """Return the seconds from the send time until the leader has the receipt."""
    send_time = math.ceil(time.time()) + START_SECONDS + lead_seconds
    schedule = {
        "directory": str(config_file.with_name("days")),
        "send_time": datetime.datetime.fromtimestamp(send_time, datetime.UTC).time(),
        "retry_interval_seconds": 2 * lead_seconds,
        "catch_up_days": 35,
    }
    serve_file = config_file.with_name("serve.toml")
    serve_file.write_bytes(
        msgspec.toml.encode(tomllib.loads(config_file.read_text()) | {"schedule": schedule})
    )
    leaders = [node for node in cluster.get_status() if node.role == "gate" and node.is_leader]
    size = measure.sum_metric(leaders, "log_size")
    with run_process("releaser", "serve", "--config", serve_file):
        time.sleep(send_time - time.time())
        while measure.sum_metric(leaders, "log_delivered_size") <= size:
            if time.time() > send_time + 2 * lead_seconds + 120:
                raise TimeoutError("`releaser serve` has not delivered the day")
            time.sleep(POLL_SECONDS)
        return time.time() - send_time


def time_release(cluster: Cluster, form: str, window: datetime.date, lead_seconds: int) -> float:
    config_file, start_time = cluster.directory / "sites/site-0000/releaser.toml", time.perf_counter()
    directory = config_file.with_name("days")
    if form == "serve":
        return time_scheduled_release(cluster, config_file, lead_seconds)
    if form == "command":
        subprocess.check_output(
            [*COMMAND, "release", directory, "--window", str(window), "--config", config_file]
        )
    elif (report := release_outcomes(config_file, directory, window)).exit_code:
        raise ValueError(f"the day is not delivered: {report}")
    return time.perf_counter() - start_time


def read_releaser_cpu_seconds(form: str) -> float:
    usage = resource.getrusage(resource.RUSAGE_SELF if form == "api" else resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_forms(cluster: Cluster, plan: Plan, arguments: argparse.Namespace) -> None:
    site_directory, today = cluster.directory / "sites/site-0000", datetime.datetime.now(datetime.UTC).date()
    forms = arguments.forms * arguments.repeats
    windows = [today - datetime.timedelta(days=1 + index) for index in range(len(forms))]
    write_days(site_directory, plan, windows, arguments)
    labels = measure.label_processes(cluster.get_status())
    for form, window in zip(forms, windows, strict=True):
        OutcomeWriter(site_directory / "days", window).mark_complete()
        cpu_before, releaser_before = measure.read_cpu_seconds(labels), read_releaser_cpu_seconds(form)
        seconds = time_release(cluster, form, window, arguments.lead_seconds)
        cpu_seconds = {"releaser": round(read_releaser_cpu_seconds(form) - releaser_before, 2)}
        gate_seconds = measure.sum_cpu_by_label(labels, cpu_before)
        cpu_seconds |= {label: round(gate_seconds[label], 2) for label in ("gate-leader", "gate")}
        print(
            json.dumps({"form": form, "seconds": round(seconds, 3), "cpu_seconds": cpu_seconds}), flush=True
        )
    result: dict[str, float] = {"leader_peak_mib": read_peak_mib(cluster)["gate-leader"]}
    if arguments.mbit:
        link_seconds = plan.payload_size_bytes / (arguments.mbit * 125_000)
        result["link_and_three_round_trips"] = round(link_seconds + 0.003 * arguments.round_trip_ms, 3)
    print(json.dumps(result))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--values", type=int, default=41_943_040)
    parser.add_argument("--tensors", type=int, default=448)
    parser.add_argument("--input", choices=("files", "summed"), default="summed")
    parser.add_argument("--units", type=int, default=4)
    parser.add_argument("--forms", choices=FORMS, nargs="+", default=list(FORMS))
    parser.add_argument("--repeats", type=int, default=1, help="of each form; at most 34 releases in all")
    parser.add_argument("--lead-seconds", type=int, default=15, help="half of retry_interval_seconds")
    parser.add_argument("--mbit", type=float)
    parser.add_argument("--round-trip-ms", type=int, default=80)
    arguments = parser.parse_args()
    if arguments.mbit:
        if run_commands("ip link show up"):
            parser.error("--mbit changes the routes, so it needs `unshare --net`")
        run_commands("ip link set lo up")
    query = Query(
        name="adapter",
        kind="vector_sum",
        table="gradients",
        column="gradient",
        tensors=build_shapes(arguments),
        encoding="int8",
        clip_norm=1,
    )
    plan = Plan(privacy_unit="contract_id", queries=(query,))
    with tempfile.TemporaryDirectory(prefix="wide-forms-") as directory, contextlib.ExitStack() as stack:
        provision_local_cluster(Path(directory), ClusterOptions(site_count=1, plan=plan))
        cluster = Cluster(Path(directory))
        if arguments.mbit:
            link = KernelLink(arguments.round_trip_ms, 50, is_upload=True, is_shared=False)
            nodes = [node for node in cluster.nodes if node.role == "witness" or node.group == "shard-0"]
            stack.enter_context(
                link.route_ports([urlsplit(node.url).port for node in nodes], cluster.directory)
            )
            link.set_rate(arguments.mbit)
        stack.callback(cluster.stop_nodes)
        cluster.restart_nodes()
        measure_forms(cluster, plan, arguments)


if __name__ == "__main__":
    main()
