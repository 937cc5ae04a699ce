"""The adapter's tensors over the night's links, through Flower or plain TCP, with no noise and no storage.

    python -m benchmarks.adapter_night.comparison --peer-python /tmp/peers/bin/python

"flower" sends float32. The others send one byte for each value, as egressgate does, and "tcp-bbr" uses its
congestion control. The time runs from a common send time until the server has a site's tensors, so it
compares with `--forms serve`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any

from benchmarks import fleet_measurements as measure
from benchmarks.adapter_night import links
from benchmarks.adapter_night.arguments import add_fleet_arguments, list_fleet
from benchmarks.adapter_night.inputs import AdapterSite, build_shapes
from benchmarks.adapter_night.upload_job import UploadJob

_MODULES = {
    "flower": "benchmarks.flower_peer.upload",
    "tcp": "benchmarks.adapter_night.tcp_upload",
    "store": "benchmarks.adapter_night.store_upload",
}
SYSTEMS = ("tcp", "tcp-bbr", "flower", "flower-int8")


def add_comparison_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--peer-python", default=sys.executable, help="has the flwr of requirements-peers.txt"
    )
    parser.add_argument("--peer-rank", type=int, help="default: --rank")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--idle-seconds", type=float, default=5, help="the pause before each round")


def write_certificate(directory: Path, server_host: str) -> None:
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout upload.key "
        f"-out upload.pem -subj /CN=upload -addext subjectAltName=DNS:{server_host}"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def build_job(
    system: str,
    directory: Path,
    server_host: str,
    fleet: Sequence[AdapterSite],
    sites: Sequence[AdapterSite],
    arguments: argparse.Namespace,
    send_times: Sequence[float] = (),
) -> UploadJob:
    """Return the job of the clients of `sites`, or if there are none, of the server of `fleet`."""
    return UploadJob(
        server_host=server_host,
        client_hosts=[site.link.host for site in sites],
        site_count=len(fleet),
        shapes=list(build_shapes(arguments.peer_rank or fleet[0].rank, fleet[0].model).values()),
        dtype="float32" if system == "flower" else "int8",
        certificate_file=str(directory / "upload.pem"),
        key_file=str(directory / "upload.key"),
        send_times=list(send_times),
        uses_bbr=system == "tcp-bbr",
        round_count=len(send_times) or arguments.rounds,
        idle_seconds=arguments.idle_seconds,
    )


def start_program(system: str, directory: Path, job: UploadJob, peer_python: str) -> subprocess.Popen[bytes]:
    python, module = peer_python if "flower" in system else sys.executable, _MODULES[system.partition("-")[0]]
    environment = os.environ | {
        "FLWR_HOME": str(directory / "flower"),
        "FLWR_LOG_LEVEL": "ERROR",
        "GRPC_DNS_RESOLVER": "native",
        "no_grpc_proxy": job.server_host,
        "OPENBLAS_NUM_THREADS": "1",
    }
    return subprocess.Popen(
        [python, "-m", module, json.dumps(asdict(job))], stdout=subprocess.PIPE, env=environment
    )


def read_rounds(process: subprocess.Popen[bytes]) -> Iterator[dict[str, Any]]:
    """Yield a server's rounds until `process` exits."""
    with process:
        yield from map(json.loads, process.stdout)
    if process.returncode:
        sys.exit(f"{process.args[2]} exited with status {process.returncode}")


def print_measurements(system: str, measurements: dict[str, Any]) -> None:
    values = {
        name: round(measure.compute_percentile(list(measurements["seconds"].values()), fraction), 2)
        for name, fraction in (("p50", 0.5), ("p99_seconds", 0.99), ("max", 1))
    } | {name: value for name, value in measurements.items() if name not in ("seconds", "rates_mbit")}
    print(f"{system}:", *(f"{name}={value:g}" for name, value in values.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_fleet_arguments(parser)
    add_comparison_arguments(parser)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    arguments = parser.parse_args()
    links.enter_emulated_network(__spec__.name, arguments.mtu)
    with tempfile.TemporaryDirectory(prefix="adapter-night-") as name:
        directory = Path(name)
        fleet = list_fleet(directory, directory, arguments)
        site_links = [site.link for site in fleet]
        pids = links.create_links(site_links, directory, "site-router", "vendor-router", arguments.mtu)
        links.limit_vendor_rate("vendor-router", arguments.vendor_mbit, arguments.mtu)
        write_certificate(directory, "vendor0")
        for system in arguments.systems:
            jobs = (build_job(system, directory, "vendor0", fleet, sites, arguments) for sites in ([], fleet))
            with links.use_host("vendor0"):
                server = start_program(system, directory, next(jobs), arguments.peer_python)
            clients = start_program(system, directory, next(jobs), arguments.peer_python)
            cpu_seconds = measure.read_cpu_seconds(pids)
            for process in (server, clients):
                for measurements in read_rounds(process):
                    measurements |= measure.sum_cpu_by_label(dict.fromkeys(pids, "links_cpu"), cpu_seconds)
                    print_measurements(system, measurements)
                    cpu_seconds = measure.read_cpu_seconds(pids)


if __name__ == "__main__":
    main()
