"""Gates behind an inspecting proxy, and leadership transfer during a rolling restart."""

import contextlib
import json
import signal

import pytest

from tests.history.recorder import Recorder
from tests.load.proxy_setup import configure_proxies, read_node_config, start_proxy, update_node_config
from tests.support.cluster import SITE, wait_until
from tests.support.release_load import LOAD_PLAN, run_release_load
from tests.unit.transport.support import allocate_addresses

GATE = f"{SITE}-gate"


def restart_gates(cluster):
    cluster.kill_nodes(*cluster.list_members(GATE))
    cluster.start_nodes(cluster.list_members(GATE))


def list_statuses(report):
    return [release["status"] for release in report["releases"]]


@pytest.fixture
def proxied_requests(cluster, tmp_path):
    """Route the gates through a proxy with its own authority, and return the requests that it decrypts."""
    requests = []

    async def record_request(request):
        requests.append(request)
        return True

    names = cluster.list_members(GATE)
    urls = (f"http://{address}" for address in allocate_addresses(len(names)))
    configure_proxies(cluster.directory, dict(zip(names, urls, strict=True)))
    with Recorder(tmp_path / "history") as recorder:
        proxy = start_proxy(cluster.directory, [SITE], recorder)
        with contextlib.closing(proxy):
            proxy.interceptors.append(record_request)
            yield requests


def test_release_is_delivered_through_the_proxy_once_its_authority_is_trusted(cluster, proxied_requests):
    nodes = cluster.topology.select_by_name(cluster.list_members(GATE))
    for node in nodes:
        outbound = read_node_config(cluster.directory, node)["outbound"]
        proxy_ca_file = (cluster.directory / node.config_file).parent / outbound["ca_file"]
        update_node_config(cluster.directory, node, outbound=outbound | {"ca_file": "outbound-ca.pem"})
    restart_gates(cluster)
    cluster.wait_for_leader(GATE)

    # The gates trust only the vendor, so a direct connection would succeed. They must not fall back to one.
    assert list_statuses(cluster.run_release(0, "--timeout", 3, expected_exit_code=75)) == ["pending"] * 2
    assert proxied_requests == []

    for node in nodes:
        ca_file = (cluster.directory / node.config_file).parent / "outbound-ca.pem"
        ca_file.write_bytes(proxy_ca_file.read_bytes())
        cluster.signal_node(node.name, signal.SIGHUP)
    assert list_statuses(cluster.run_release()) == ["delivered"] * 2
    assert {"/add-checkpoint", "/v1/deliver"} <= {request.path for request in proxied_requests}
    header_names = {name for request in proxied_requests for name, _ in request.message.parse_headers()}
    assert {name for name in header_names if not name.startswith("egressgate-")} == {
        "host",
        "content-encoding",
        "content-length",
        "content-type",
    }
    assert len(cluster.run_as("auditor", "audit")["releases"]) == 2


def read_log_messages(cluster, name):
    lines = (cluster.directory / "logs" / f"{name}.log").read_text().splitlines()
    return [json.loads(line) for line in lines]


@pytest.mark.parametrize("group", [GATE, "model-log"])
def test_stopping_leader_hands_over_before_it_closes_its_links(create_cluster, group):
    cluster = create_cluster(plan=LOAD_PLAN)
    names = cluster.list_members(group)
    with run_release_load(cluster) as load:
        for _ in names:
            leader = cluster.wait_for_leader(group).name
            followers = [name for name in names if name != leader]
            offsets = {name: len(read_log_messages(cluster, name)) for name in followers}
            cluster.signal_node(leader, signal.SIGTERM)
            load.wait_for_progress()

            successor = cluster.wait_for_leader(group).name
            messages = [
                record["message"] for record in read_log_messages(cluster, successor)[offsets[successor] :]
            ]
            events = [
                message.split()[0] for message in messages if message.startswith(("leadership began", "lost"))
            ]
            assert events[:2] == ["leadership", "lost"], messages
            cluster.start_nodes([leader])
            wait_until(lambda: all(cluster.read_metrics(name)["peers_connected"] == 2 for name in names))
            cluster.wait_until_ready()
    assert all(
        record["level"] in ("info", "warning")
        for name in names
        for record in read_log_messages(cluster, name)
    )
