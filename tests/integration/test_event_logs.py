"""What a SIEM receives from the gate's logs."""

import asyncio
import contextlib
import json
from typing import Any

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.api import gate
from egressgate.audit import AuditorConfig
from egressgate.errors import EgressGateError
from egressgate.transport.config import TlsConfig, load_config
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import Request
from tests.support.cluster import SITE, RunningCluster, wait_until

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
