"""Flower's round over the files of `fleet_night --update-queries 1`, for the same sites, rows and seed.

    python -m benchmarks.flower_round --peer-python /tmp/peers/bin/python --form superlink

The time runs from the server's first instruction to the sum of every site's update, which is checked against
a plain reference. Flower runs in new network and PID namespaces (Linux), so it has only a private loopback
interface, and none of its processes outlives the benchmark.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np
import tomli_w
from numpy.typing import NDArray

from benchmarks import flower_peer, workload  # Importing `flower_peer` disables telemetry and update checks.
from benchmarks.fleet_clients import prepare_outcomes
from benchmarks.fleet_night import list_sites

HOST = "127.0.0.1"
SERVER_PORT = 20_000  # Every port is free in a new network namespace. SuperNodes use the following ones.
SERVER_ADDRESS = f"{HOST}:{SERVER_PORT}"
SIGMA = 0.001  # Small enough for the check to detect one missing unit.
WAIT_TIMEOUT_SECONDS = 300
UNSHARE_COMMAND = ("unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--peer-python", type=Path, required=True, help="has requirements-peers.txt")
    parser.add_argument("--form", choices=("superlink", "legacy"), default="superlink")
    parser.add_argument("--sites", type=int, default=24)
    parser.add_argument("--rows", type=int, default=10_000, help="in all, spread over the sites by Zipf")
    parser.add_argument("--dimension", type=int, default=7680)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--task-poll-seconds", type=float, default=1, help="SuperExec's polling interval")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


class FlowerProcesses:
    """Starts programs of the peers' environment in `directory`. They end with the PID namespace."""

    def __init__(self, directory: Path, arguments: argparse.Namespace) -> None:
        self.directory = directory
        self.log_file = directory / "flower.log"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.environment = os.environ | {
            "PATH": f"{arguments.peer_python.absolute().parent}{os.pathsep}{os.environ['PATH']}",
            "BENCHMARK_JOB_FILE": str(directory / "job.json"),
            "FLWR_SUPEREXEC_TASK_POLL_INTERVAL": str(arguments.task_poll_seconds),
            "OPENBLAS_NUM_THREADS": "1",  # The sites outnumber the cores.
        }

    def start_process(self, home_name: str, *command: str) -> None:
        environment = self.environment | {"FLWR_HOME": str(self.directory / home_name)}
        with self.log_file.open("ab") as log:
            # Linux weighs sessions first, and each egressgate node also has a session of its own.
            process = subprocess.Popen(
                command, cwd=self.directory, env=environment, stdout=log, stderr=log, start_new_session=True
            )
        self.processes.append(process)

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not condition():
            if any(process.poll() for process in self.processes) or time.monotonic() > deadline:
                log_tail = self.log_file.read_text()[-4000:]
                raise RuntimeError(f"Flower failed or exceeded {WAIT_TIMEOUT_SECONDS} s:\n{log_tail}")
            time.sleep(0.2)


def is_server_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, SERVER_PORT)) == 0


def start_legacy(flower: FlowerProcesses, site_count: int) -> None:
    command = ("python", "-m", "flower_peer.legacy", SERVER_ADDRESS)
    flower.start_process("server", *command)
    flower.wait_until(is_server_listening)
    for index in range(site_count):
        flower.start_process(f"site-{index}", *command, str(index))


def write_deployment(directory: Path) -> None:
    """Write a self-signed certificate, the app's manifest and the connection that `flwr run` uses."""
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -keyout tls.key "
        f"-out tls.pem -subj /CN=superlink -addext subjectAltName=IP:{HOST},DNS:localhost"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    components = {"serverapp": "flower_peer.app:server_app", "clientapp": "flower_peer.app:client_app"}
    manifest = {
        "project": {"name": "flower-peer", "version": "1.0.0"},
        "tool": {"flwr": {"app": {"publisher": "benchmark", "components": components}}},
    }
    shutil.copytree(directory / "flower_peer", directory / "app" / "flower_peer")
    (directory / "app" / "pyproject.toml").write_text(tomli_w.dumps(manifest))
    connection = {"address": SERVER_ADDRESS, "root-certificates": str(directory / "tls.pem")}
    (directory / "operator").mkdir()
    (directory / "operator" / "config.toml").write_text(
        tomli_w.dumps({"superlink": {"default": "benchmark", "benchmark": connection}})
    )


def start_superlink(flower: FlowerProcesses, site_count: int) -> None:
    write_deployment(flower.directory)
    certificate_file, key_file = str(flower.directory / "tls.pem"), str(flower.directory / "tls.key")
    flower.start_process(
        "server",
        *("flower-superlink", "--host", HOST, "--port", str(SERVER_PORT), "--ssl-keyfile", key_file),
        *("--ssl-certfile", certificate_file, "--ssl-ca-certfile", certificate_file),
    )
    flower.wait_until(is_server_listening)
    for index in range(site_count):
        flower.start_process(
            f"site-{index}",
            *("flower-supernode", "--superlink", SERVER_ADDRESS, "--root-certificates", certificate_file),
            *("--host", HOST, "--port", str(SERVER_PORT + 1 + index)),
            *("--node-config", f"partition-id={index}"),
        )
    flower.start_process("operator", "flwr", "run", "app", "benchmark")


def prepare_job(directory: Path, arguments: argparse.Namespace) -> NDArray[np.float64]:
    """Write the outcome files and `job.json`, and return the reference sum over all sites."""
    sites = [
        replace(site, dimension=arguments.dimension, update_query_count=1)
        for site in list_sites(directory, arguments.sites, arguments.rows, arguments.seed)
    ]
    (query,) = workload.build_update_plan(arguments.dimension, 1).queries
    job = {
        "outcome_files": [str(site.outcome_file) for site in sites],
        "result_file": str(directory / "rounds.jsonl"),
        "round_count": arguments.rounds,
        "clip_norm": query.clip_norm,
        "sigma": SIGMA,
    }
    (directory / "job.json").write_text(json.dumps(job))
    shutil.copytree(Path(flower_peer.__file__).parent, directory / "flower_peer")
    return np.sum([prepare_outcomes(site)[query.name] for site in sites], axis=0)


def check_aggregate(aggregate: list[float], expected: NDArray[np.float64], site_count: int) -> float:
    """Return the RMS error in sigmas. Raise ValueError unless the errors match the sites' summed noise."""
    errors = (np.array(aggregate) - expected) / (SIGMA * site_count**0.5)
    max_error, rms_error = np.abs(errors).max(), float(np.sqrt(np.mean(errors**2)))
    if not (max_error <= 7 and abs(rms_error - 1) <= 7 / (2 * len(errors)) ** 0.5):
        raise ValueError(f"the aggregate's error is {max_error:g} sigma at most and {rms_error:g} sigma RMS")
    return rms_error


def main() -> None:
    arguments = parse_arguments()
    if not arguments.in_namespace:
        # The outer process owns the temporary directory, so it is deleted after Flower's processes end.
        with tempfile.TemporaryDirectory(prefix="flower-round-") as name:
            command = [*UNSHARE_COMMAND, sys.executable, "-m", __spec__.name, *sys.argv[1:], "--in-namespace"]
            sys.exit(subprocess.run(command, env=os.environ | {"TMPDIR": name}).returncode)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    directory = Path(tempfile.mkdtemp())
    expected = prepare_job(directory, arguments)
    result_file = directory / "rounds.jsonl"
    result_file.touch()
    flower = FlowerProcesses(directory, arguments)
    {"superlink": start_superlink, "legacy": start_legacy}[arguments.form](flower, arguments.sites)
    for index in range(arguments.rounds):
        flower.wait_until(lambda index=index: result_file.read_bytes().count(b"\n") > index)
        result = json.loads(result_file.read_text().splitlines()[index])
        summary = {
            "form": arguments.form,
            "seconds": round(result["seconds"], 3),
            "rms_error_sigmas": round(check_aggregate(result["aggregate"], expected, arguments.sites), 3),
            "load_average": round(os.getloadavg()[0], 1),
        }
        print(json.dumps(summary), flush=True)


if __name__ == "__main__":
    main()
