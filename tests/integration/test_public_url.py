"""A vendor behind one public URL, served by a real nginx and HAProxy, where they are installed."""

import asyncio
import contextlib
import functools
import json
import random
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from egressgate.aggregator.config import OperatorConfig
from egressgate.api.shard import DELIVER
from egressgate.cluster.clock import get_shared_clock_file
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import list_topology_nodes
from egressgate.owner.policy import build_budget
from egressgate.privacy.plan import Plan, Query
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import initialize_site, join_site, load_site_record
from egressgate.provision.vendor import enrol_site
from egressgate.transport.config import load_config
from egressgate.transport.error_body import OverloadedError
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.throttling import ServerBusyError, Throttle
from egressgate.transport.tls import create_server_context
from egressgate.witness.config import WitnessConfig
from tests.support.cluster import SITE, TODAY
from tests.support.machines import (
    HAPROXY,
    NGINX,
    Balancer,
    HaproxyBalancer,
    MachineCluster,
    allocate_addresses,
    forward_connections,
    provision_machines,
)
from tests.support.release_load import LOAD_PLAN, run_audit_load, run_release_load

SECOND_SITE = "site-0001"


@pytest.fixture
def public_url() -> str:
    return f"https://localhost:{allocate_ports(1)[0]}/egress/v1"


@pytest.fixture(
    params=[
        pytest.param(Balancer, marks=pytest.mark.skipif(NGINX is None, reason="nginx is not installed")),
        pytest.param(
            HaproxyBalancer, marks=pytest.mark.skipif(HAPROXY is None, reason="haproxy is not installed")
        ),
    ]
)
def balancer_type(request: pytest.FixtureRequest) -> type[Balancer]:
    return request.param


def list_vendor_hosts(cluster: MachineCluster) -> set[str]:
    return {node.host for node in cluster.nodes if node.site is None}


def read_site_settings(cluster: MachineCluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.directory.rglob("site-*/**/*.toml")}


def test_vendor_grows_from_four_machines_to_seven_under_load(
    tmp_path: Path, public_url: str, balancer_type: type[Balancer]
) -> None:
    with (
        provision_machines(tmp_path, [LOAD_PLAN] * 2, public_url) as cluster,
        balancer_type(cluster, public_url) as balancer,
    ):
        cluster.restart_nodes()
        settings = read_site_settings(cluster)
        assert len(list_vendor_hosts(cluster)) == 4
        with (
            run_release_load(cluster) as first,
            run_release_load(cluster, SECOND_SITE) as second,
            run_audit_load(cluster),
        ):
            leader = cluster.wait_for_leader("model-log").name
            # The leader's machine keeps its witness, so that it stays in use.
            witness = "witness-2" if leader == "model-log-0" else "witness-1"
            moves = {leader: 15, "witness-0": 15, "shard-0-1": 16, witness: 16, "shard-0-2": 17}
            for name, machine_number in moves.items():
                result = cluster.move_node(name, machine_number)
                assert result["needs_balancer_reload"] and not result["needs_roster_update"]
                balancer.reload_routes()
                cluster.wait_until_ready()
                first.wait_for_progress()
                second.wait_for_progress()
                cluster.run_as("operator", "model", "merge", "--label", name)

        cluster.run_as("operator", "model", "merge", "--label", "last")
        for site, load in ((SITE, first), (SECOND_SITE, second)):
            report = cluster.run_as("auditor", "audit", site=site)
            assert report["warnings"] == []
            assert sum(row["model_version"] is not None for row in report["releases"]) == len(load.releases)
            assert cluster.run_as("owner", "roster", "show", site=site)["epoch"] == 0
        assert len(list_vendor_hosts(cluster)) == 7
        assert settings and read_site_settings(cluster) == settings
        assert (tmp_path / "vendor/balancer" / balancer.config_name).read_text() == balancer.config_text


def test_site_needs_one_destination_and_a_large_delivery_passes_stopped_nodes(
    tmp_path: Path, public_url: str, balancer_type: type[Balancer]
) -> None:
    queries = (
        Query(name=f"q{index}", kind="vector_sum", column="update", dimension=2**16, clip_norm=1.0)
        for index in range(3)  # 1.5 MiB, which exceeds nginx's default limit.
    )
    plan = Plan(privacy_unit="contract_id", queries=tuple(queries))
    with provision_machines(tmp_path, [plan], public_url) as cluster, balancer_type(cluster, public_url):
        cluster.restart_nodes()
        rules = cluster.run_as("owner", "site", "doctor")["allow_list"]
        urls = (public_url, cluster.get_node(f"{SITE}-witness").url)
        assert {rule["destination"] for rule in rules} == {urlsplit(url).netloc for url in urls}
        assert len({tuple(rule.values()) for rule in rules}) == len(rules)

        stopped_names = ["witness-0", "shard-0-0", cluster.wait_for_leader("model-log").name]
        cluster.kill_nodes(*stopped_names)
        outcomes = tmp_path / "outcomes.jsonl"
        outcomes.write_text(json.dumps({"contract_id": "c0", "update": [0.5] * 2**16}) + "\n")
        report = cluster.run_as("releaser", "release", outcomes, "--window", TODAY)
        assert [row["status"] for row in report["releases"]] == ["delivered"] * 3
        cluster.run_as("auditor", "audit")
        (site,) = cluster.run_as("operator", "fleet", "status", "--window", TODAY)["sites"]
        assert site["state"] == "delivered"
        checks = cluster.run_as("owner", "site", "doctor", expected_exit_code=1)["checks"]
        failures = {check["subject"]: check["detail"] for check in checks if check["status"] == "failed"}
        assert failures.keys() == {f"{public_url}/{name}" for name in stopped_names}
        assert all(str(balancer_type.failure_status) in detail for detail in failures.values())


def join_second_site(cluster: MachineCluster) -> None:
    directory = cluster.directory / "sites" / SECOND_SITE
    settings = load_site_record(directory.with_name(SITE)).layout.settings
    layout = SiteLayout(name=SECOND_SITE, replicas=allocate_addresses(21, 22, 23), settings=settings)
    response, _ = enrol_site(cluster.operator_config, initialize_site(directory, layout), None, 60)
    vendor_key = load_config(cluster.operator_config, OperatorConfig).vendor_key
    join_site(
        directory,
        response,
        vendor_key,
        build_budget(),
        DEFAULT_PLAN,
        get_shared_clock_file(cluster.directory),
    )
    # Like a firewall, a proxy that is not running blocks every host except the public URL's.
    routes = (
        f'[outbound]\nproxy_url = "http://127.0.0.1:{allocate_ports(1)[0]}"\ndirect_hosts = ["localhost"]\n'
    )
    for path in directory.rglob("*.toml"):
        path.write_text(path.read_text().replace("direct_hosts = []\n", "").replace("[outbound]\n", routes))
    nodes = list_topology_nodes(layout)
    for node in nodes:
        cluster.install_node(node)
    cluster.start_nodes([node.name for node in nodes])


def test_later_site_uses_only_an_adopted_url_while_an_earlier_one_keeps_its_own(
    tmp_path: Path, public_url: str, balancer_type: type[Balancer]
) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_as("operator", "vendor", "write-balancer", "--public-url", public_url)
        with balancer_type(cluster, public_url) as balancer, contextlib.ExitStack() as forwarders:
            join_second_site(cluster)
            for name in ("witness-0", "shard-0-0", "shard-0-1"):
                result = cluster.move_node(name, 15, "--allow-direct-sites")
                assert result["direct_sites"] == [SITE]
                forwarders.enter_context(forward_connections(result["old_address"], result["address"]))
                balancer.reload_routes()
                cluster.wait_until_ready()
            for site in (SITE, SECOND_SITE):
                cluster.run_release(site=site)
            cluster.run_as("operator", "model", "merge", "--label", "first")
            for site in (SITE, SECOND_SITE):
                report = cluster.run_as("auditor", "audit", site=site)
                assert report["warnings"] == []
                assert [row["model_version"] for row in report["releases"]] == [1, 1]

            balancer.stop_process()
            cluster.run_release(1)
            assert cluster.run_as("auditor", "audit")["warnings"] == []


def test_balancer_passes_the_largest_body_and_a_busy_reply_and_verifies_nodes(
    tmp_path: Path, public_url: str, balancer_type: type[Balancer]
) -> None:
    async def report_size(request: Request) -> Response:
        if not request.body:
            raise OverloadedError("the server is overloaded", 1.25)
        return Response(200, b"%b %d" % (request.path.encode(), len(request.body)))

    async def check_replies(config: WitnessConfig, other_config: WitnessConfig) -> None:
        router, size_bytes = Router(), DELIVER.max_request_bytes
        router.add_raw("POST", "/", report_size, None, size_bytes)
        context = create_server_context(config.tls, require_client_certificate=False)
        async with (
            serve_http(config.listen, router, context),
            serve_http(other_config.listen, router, context),
            create_outbound_client(config.outbound) as http,
        ):
            send_request = functools.partial(
                Throttle(random.Random(0)).send_request, http, timeout_seconds=60
            )
            with pytest.raises(ServerBusyError) as error:
                await send_request(f"{public_url}/{config.name}", Request("POST", "/path"))
            assert error.value.retry_after_seconds == 1.25
            response = await send_request(
                f"{public_url}/{config.name}", Request("POST", "/path", bytes(size_bytes))
            )
            assert response.body == b"/path %d" % size_bytes
            response = await send_request(f"{public_url}/{other_config.name}", Request("POST", "/path", b"1"))
            assert response.status == balancer_type.failure_status

    with provision_machines(tmp_path, [], public_url) as cluster, balancer_type(cluster, public_url):
        paths = (tmp_path / f"vendor/witness-{index}/node.toml" for index in (0, 1))
        asyncio.run(check_replies(*(load_config(path, WitnessConfig) for path in paths)))
