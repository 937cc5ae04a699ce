"""A running `egressgate releaser serve` for a site of a local cluster."""

import contextlib
import json
import re
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import tomli_w

from egressgate.cluster.ports import allocate_ports
from tests.support.cluster import RunningCluster, wait_until

_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class RunningReleaser:
    process: subprocess.Popen[bytes]
    config_file: Path
    log_file: Path
    metrics_address: str

    def fetch_status(self, path: str) -> int | None:
        """Return the HTTP status of a monitoring endpoint, or None if nothing listens yet."""
        assert self.process.poll() is None, self.log_file.read_text()
        try:
            with _OPENER.open(f"http://{self.metrics_address}{path}", timeout=30) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code
        except urllib.error.URLError:
            return None

    def read_metrics(self) -> dict[str, float]:
        """Return the metrics with their labels, without the `egressgate_` prefix."""
        with _OPENER.open(f"http://{self.metrics_address}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if line.startswith("egressgate_"))
        return {metric.removeprefix("egressgate_"): float(value) for metric, _, value in samples}

    def list_messages(self, prefix: str = "") -> list[str]:
        """Return the log messages that start with `prefix`."""
        *complete_lines, _ = self.log_file.read_text().split("\n")
        messages = (json.loads(line)["message"] for line in complete_lines)
        return [message for message in messages if message.startswith(prefix)]


@contextlib.contextmanager
def run_releaser(
    cluster: RunningCluster, settings: str = "", *arguments: str, **schedule: object
) -> Iterator[RunningReleaser]:
    """`settings` are top-level lines of releaser.toml, and `schedule` is its [schedule] table."""
    address = f"127.0.0.1:{allocate_ports(1)[0]}"
    defaults = {
        "retry_interval_seconds": 1,
        "metrics_listen": address,
        "equal_rows": "count",
        "ambiguous_rows": "skip",
    }
    if not re.search("unit_(type|pattern|register)", settings):
        settings = f'unit_pattern = ".*"\n{settings}'
    table = tomli_w.dumps({"schedule": defaults | schedule})
    config_file, log_file = cluster.get_config("scheduled-releaser"), cluster.directory / "releaser.log"
    config_file.write_text(f"{settings}\n{cluster.get_config('releaser').read_text()}\n{table}")
    command = [sys.executable, "-m", "egressgate", "releaser", "serve", "--config", str(config_file)]
    with log_file.open("wb") as log, subprocess.Popen([*command, *arguments], stderr=log) as process:
        try:
            releaser = RunningReleaser(process, config_file, log_file, address)
            wait_until(lambda: releaser.fetch_status("/healthz"))
            yield releaser
        finally:
            process.terminate()
    assert process.returncode == 0, log_file.read_text()
