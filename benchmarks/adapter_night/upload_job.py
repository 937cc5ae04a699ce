"""What the servers and clients of `comparison` share. It imports only the standard library."""

import json
import math
import os
import socket
import sys
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from benchmarks.adapter_night.links import enter_host

PORT = 9000
TIMEOUT_SECONDS = 300  # For the server's start, and for each round.


@dataclass(frozen=True, kw_only=True)
class UploadJob:
    server_host: str
    client_hosts: list[str]  # The namespaces of this machine's sites. Empty for the server.
    site_count: int
    shapes: list[tuple[int, ...]]
    dtype: str
    certificate_file: str
    key_file: str
    round_count: int
    send_times: list[float]  # Of each round, if several servers must agree on them. Otherwise empty.
    uses_bbr: bool  # Instead of the links' CUBIC.
    idle_seconds: float  # From the server's instruction to the send time that it names.

    def count_bytes(self) -> int:
        return sum(map(math.prod, self.shapes)) * {"int8": 1, "float32": 4}[self.dtype]

    def choose_send_time(self, round_index: int) -> float:
        if not self.send_times:
            return time.time() + self.idle_seconds
        if time.time() > self.send_times[round_index] - 1:
            raise TimeoutError(f"round {round_index} was not prepared 1 s before its send time")
        return self.send_times[round_index]


def print_round(seconds: dict[str, float], **measurements: object) -> None:
    """`seconds` run from the send time until the server has each site's tensors, by the site's host."""
    print(json.dumps({"seconds": seconds, **measurements}), flush=True)


def run_job(run_server: Callable[[UploadJob], None], run_client: Callable[[UploadJob, str], None]) -> None:
    """The job is the program's argument. Clients are forked, so that they share the imported libraries."""
    job = UploadJob(**json.loads(sys.argv[1]))
    if not job.client_hosts:
        _run_and_exit(partial(run_server, job))

    def run_site(host: str) -> None:
        os.setsid()  # Linux weighs sessions first, and each gate also has its own.
        enter_host(host)
        _wait_for_server(job.server_host)
        run_client(job, host)

    for host in job.client_hosts:
        if os.fork() == 0:
            _run_and_exit(partial(run_site, host))
    statuses = [os.wait()[1] for _ in job.client_hosts]
    sys.exit(any(statuses))


def _run_and_exit(function: Callable[[], None]) -> None:
    """Exit without waiting for gRPC's threads, which outlive a failed server."""
    try:
        function()
    except Exception:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def _wait_for_server(host: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex((host, PORT)) == 0:
                return
        time.sleep(0.5)
    raise TimeoutError(f"{host}:{PORT} accepted no connection in {TIMEOUT_SECONDS} s")
