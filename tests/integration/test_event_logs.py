"""What a SIEM receives from the gate's logs and from `audit --watch`."""

import asyncio
import contextlib
import json
import re
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.api import gate
from egressgate.audit import AuditorConfig
from egressgate.errors import EgressGateError
from egressgate.owner.config import OwnerConfig
from egressgate.transport.config import TlsConfig, load_config
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import Request
from tests.support.cluster import SITE, RunningCluster, run_cli, wait_until

SECRET = "s3cret-token"


def read_gate_logs(cluster: RunningCluster) -> str:
    names = cluster.list_members(f"{SITE}-gate")
    return "".join((cluster.directory / "logs" / f"{name}.log").read_text() for name in names)


def list_events(cluster: RunningCluster, name: str) -> list[dict[str, Any]]:
    lines = map(json.loads, read_gate_logs(cluster).splitlines())
    return [line for line in lines if line.get("event") == name]


def test_gate_logs_releases_stops_pauses_and_withdrawals(cluster: RunningCluster) -> None:
    releases = cluster.run_release()["releases"]
    cluster.run_release()  # A duplicate commits nothing.
    (event,) = list_events(cluster, "release")
    assert (event["release_count"], event["first_index"]) == (2, releases[0]["index"])
    cluster.run_as("owner", "policy", "withdraw", "--all")
    cluster.run_as("owner", "policy", "pause")
    assert all(list_events(cluster, name) for name in ("withdraw", "stop", "pause"))


def test_gate_logs_refused_credentials_and_nothing_of_the_request(cluster: RunningCluster) -> None:
    config = load_config(cluster.get_config("auditor"), AuditorConfig)
    vendor_tls = load_config(cluster.operator_config, OperatorConfig).tls

    async def send_release(tls: TlsConfig) -> None:
        request = Request("POST", gate.RELEASE.path, SECRET.encode(), {"authorization": SECRET})
        async with create_internal_client(replace(tls, ca_file=config.tls.ca_file), ["gate"]) as http:
            with contextlib.suppress(EgressGateError):
                await http.send_request(config.gate_urls[0], request, 30)

    for tls in (config.tls, vendor_tls):
        asyncio.run(send_release(tls))
    wait_until(lambda: len(list_events(cluster, "credential-refused")) >= 2)
    role_event, authority_event, *_ = list_events(cluster, "credential-refused")
    assert role_event["peer"]["role"] == "auditor" and "role releaser" in role_event["message"]
    assert "certificate" in authority_event["message"] and "peer" not in authority_event
    assert SECRET not in read_gate_logs(cluster)
    assert cluster.read_metrics(cluster.list_members(f"{SITE}-gate")[0])["refused_credentials_total"] >= 2


@contextlib.contextmanager
def run_watch(cluster: RunningCluster, events_file: Path) -> Iterator[str]:
    """Yield the URL of its metrics, and end it with SIGKILL."""
    command = [sys.executable, "-m", "egressgate", "audit", "--watch", "--interval", "0.1"]
    command += ["--events", str(events_file), "--metrics-listen", "127.0.0.1:0"]
    command += ["--config", str(cluster.get_config("auditor"))]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr is not None
            yield f"http://127.0.0.1:{process.stderr.readline().split()[-1]}/metrics"
        finally:
            process.kill()


def read_metric(url: str, name: str) -> float:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
        match = re.search(rf"(?m)^egressgate_{name} (.*)", response.read().decode())
    return float(match[1]) if match else 0


def test_watch_reports_what_happened_while_it_was_killed(cluster: RunningCluster, tmp_path: Path) -> None:
    path = tmp_path / "events.jsonl"
    with run_watch(cluster, path) as url:
        wait_until(lambda: '"verdict":"proven"' in path.read_text())
        assert read_metric(url, "audit_policy_weakened_timestamp_seconds") == 0
        assert read_metric(url, "certificate_expiry_timestamp_seconds") > 0
    releases = cluster.run_release()["releases"]
    cluster.run_as("owner", "policy", "set-budget", "--delta", "1e-3", "--yes")
    cluster.run_as("operator", "model", "merge", "--label", "first")
    with run_watch(cluster, path) as url:
        wait_until(lambda: '"model-version"' in path.read_text() and path.read_text().endswith("\n"))
        assert read_metric(url, "audit_policy_weakened_timestamp_seconds") > 0
    events = list({event["id"]: event for event in map(json.loads, path.read_text().splitlines())}.values())
    assert [event["payload_sha256"] for event in events if event["type"] == "release"] == [
        release["payload_sha256"] for release in releases
    ]
    assert sum(event["release_count"] for event in events if event["type"] == "delivery") == 2
    assert [event["change"] for event in events if event.get("weakenings")] == ["set-budget"]


def test_owner_acknowledges_the_journal_gap_of_a_new_disk_with_an_offline_key(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    cluster.run_release()
    cluster.run_as("auditor", "audit")
    name = cluster.wait_for_leader(f"{SITE}-gate").name
    cluster.kill_nodes(name)
    cluster.erase_disks(name)
    cluster.start_nodes([name])
    wait_until(lambda: cluster.read_metrics(name)["ready"])
    assert "journal-gap" in {finding["check"] for finding in cluster.run_as("auditor", "audit")["warnings"]}

    config = load_config(cluster.get_config("owner"), OwnerConfig)
    key_file = next(config.key_directory.glob("*.key")).rename(tmp_path / "owner.key")
    command = ("policy", "acknowledge-gap", "--reason", "new disk")
    cluster.run_as("owner", *command, expected_exit_code=2)
    run_cli("policy", "sign", *config.archive_directory.glob("unsigned/gap-*.txt"), "--key", key_file)
    assert cluster.run_as("owner", *command)["acknowledged"]
    report = cluster.run_as("auditor", "audit")
    assert report["warnings"] == [] and report["acknowledged"][0]["detail"].endswith("new disk")
