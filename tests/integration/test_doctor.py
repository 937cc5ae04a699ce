"""`site doctor` reports the live state of a site, and no command or file exposes a proxy's password."""

import asyncio
import datetime
import http.server
import itertools
import json
import logging
import shutil
import signal
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from egressgate import __version__
from egressgate.api.log import Empty
from egressgate.api.node_status import CHECK_STOP, READ_BUILD_INFO
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.errors import AuthorizationError, InputError
from egressgate.gate.config import GateConfig
from egressgate.node.logs import JsonFormatter
from egressgate.owner.policy import DEFAULT_BUDGET
from egressgate.provision.layout import Address, NodeSettings, SiteLayout, VendorLayout
from egressgate.transport.certificates import issue_tls_files, load_authority, read_identity
from egressgate.transport.config import OutboundConfig, TlsConfig, load_config, write_config
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.support.cluster import SITE, RunningCluster, run_cli, wait_until

HOST = "127.0.0.1"
PASSWORD = "hunter2"


def provision_site(directory: Path, proxy_url: str | None = None) -> RunningCluster:
    """Provision a vendor, and one site that has its own witness."""
    addresses = (Address(HOST, port) for port in allocate_ports(14))
    witnesses, shard, model_log, replicas = (tuple(itertools.islice(addresses, n)) for n in (4, 3, 3, 3))
    settings = NodeSettings(runtime_root=str(generate_runtime_root()), proxy_url=proxy_url)
    vendor = VendorLayout(
        name="vendor", witness_groups=(witnesses,), shards=(shard,), model_log=model_log, settings=settings
    )
    site = SiteLayout(name=SITE, replicas=replicas, witness=next(addresses), settings=settings)
    provision_cluster(directory, vendor, [SiteDefinition(site, DEFAULT_BUDGET, DEFAULT_PLAN)])
    return RunningCluster(directory)


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RunningCluster]:
    cluster = provision_site(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.restart_nodes()
        yield cluster
    finally:
        cluster.stop_nodes()


def run_doctor(config_file: Path, expected_exit_code: int | None = 0) -> Any:
    arguments = ("site", "doctor", "--json", "--config", config_file)
    return run_cli(*arguments, expected_exit_code=expected_exit_code).json


def list_problems(diagnosis: Any) -> set[tuple[str, str, str]]:
    checks = diagnosis["checks"]
    return {(check["status"], check["kind"], check["subject"]) for check in checks if check["status"] != "ok"}


def reissue_certificate(site: RunningCluster, directory_name: str, validity_days: float) -> TlsConfig:
    directory = site.get_config("owner").parent
    tls_directory = directory / directory_name / "tls"
    identity = read_identity(tls_directory / "certificate.pem")
    assert identity is not None
    hosts = [HOST] if identity.role in ("gate", "witness") else []
    return issue_tls_files(
        load_authority(directory / "authority"), tls_directory, identity, hosts, validity_days
    )


def test_every_kind_of_configuration_passes_and_lists_its_connections(site: RunningCluster) -> None:
    directory = site.get_config("owner").parent
    destinations = {
        urlsplit(node.url).netloc for node in site.nodes if node.site is None and node.role != "model-log"
    }
    for name, expected_rule_count, has_witness_rules in [
        ("owner.toml", 11, True),
        ("witness/node.toml", 7, True),
        ("gate-0/node.toml", 8, False),
        ("auditor.toml", 11, False),
        ("releaser.toml", 0, False),
    ]:
        diagnosis = run_doctor(directory / name)
        rules = diagnosis["allow_list"]
        assert (list_problems(diagnosis), len(rules)) == (set(), expected_rule_count)
        witness_destinations = {rule["destination"] for rule in rules if "site witness" in rule["source"]}
        assert witness_destinations == (destinations if has_witness_rules else set())
        versions = [check["detail"] for check in diagnosis["checks"] if check["kind"] == "version"]
        expected_node_count = 1 if name.endswith("node.toml") else 4 if name == "owner.toml" else 3
        assert versions == [__version__] * expected_node_count


def test_witness_refuses_its_version_and_stop_check_without_a_certificate(site: RunningCluster) -> None:
    witness = site.get_node(f"{SITE}-witness")
    config = OutboundConfig(ca_file=witness.config_file.parent / "tls" / "ca.pem")

    async def check_refusals() -> None:
        async with create_outbound_client(config) as client:
            for endpoint in (READ_BUILD_INFO, CHECK_STOP):
                with pytest.raises(AuthorizationError, match="needs a certificate"):
                    await call_endpoint(client, witness.url, endpoint, Empty(), 60)

    asyncio.run(check_refusals())


def test_reboot_of_the_mandatory_witness_would_stop_its_site(site: RunningCluster) -> None:
    config_file = site.get_node(f"{SITE}-witness").config_file
    result = run_cli("node", "check-stop", "--config", config_file, expected_exit_code=3)
    assert "mandatory witness" in result.stdout


def test_expired_releaser_certificate_fails(site: RunningCluster) -> None:
    tls = reissue_certificate(site, "releaser", validity_days=-0.5)
    try:
        for role in ("owner", "releaser"):
            problems = list_problems(run_doctor(site.get_config(role), expected_exit_code=1))
            assert ("failed", "certificate", str(tls.certificate_file)) in problems
    finally:
        reissue_certificate(site, "releaser", validity_days=365)


@pytest.mark.parametrize(("validity_days", "expected_status"), [(3, "warning"), (-0.5, "failed")])
def test_served_certificate_counts_and_not_its_renewed_file(
    site: RunningCluster, validity_days: float, expected_status: str
) -> None:
    witness = site.get_node(f"{SITE}-witness")

    def reload_certificate(validity_days: float) -> None:
        reissue_certificate(site, "witness", validity_days)
        site.signal_node(witness.name, signal.SIGHUP)
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=validity_days)
        metric = "certificate_expiry_timestamp_seconds"
        wait_until(lambda: abs(site.read_metrics(witness.name)[metric] - expiry.timestamp()) < 3600)

    try:
        reload_certificate(validity_days)
        reissue_certificate(site, "witness", validity_days=365)
        for config_file in (site.get_config("owner"), witness.config_file):
            problems = list_problems(run_doctor(config_file, expected_exit_code=None))
            assert (expected_status, "certificate", witness.url) in problems
    finally:
        reload_certificate(365)


def test_replica_lists_the_current_witnesses(cluster: RunningCluster, tmp_path: Path) -> None:
    owner_config, witness_file = cluster.get_config("owner"), tmp_path / "witnesses.toml"
    witnesses = run_cli("roster", "show", "--witnesses", "--config", owner_config).stdout
    removed_url = cluster.get_node("witness-3").url
    witness_file.write_text(witnesses.replace(removed_url, f"{removed_url}/"))
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)
    diagnosis = run_doctor(cluster.wait_for_leader(f"{SITE}-gate").config_file)
    urls = {check["subject"] for check in diagnosis["checks"] if check["kind"] == "outbound"}
    assert f"{removed_url}/" in urls and removed_url not in urls


def test_witness_that_the_roster_has_removed_is_not_checked(tmp_path: Path) -> None:
    cluster, witness_file = provision_site(tmp_path / "cluster"), tmp_path / "witnesses.toml"
    try:
        cluster.restart_nodes()
        owner_config = cluster.get_config("owner")
        witnesses = run_cli("roster", "show", "--witnesses", "--config", owner_config).stdout
        witness_file.write_text(witnesses.rpartition("[[witness]]")[0])
        cluster.run_as("owner", "roster", "set-witnesses", witness_file)
        cluster.kill_nodes(f"{SITE}-witness")
        assert "failed" not in {status for status, _, _ in list_problems(run_doctor(owner_config))}
    finally:
        cluster.stop_nodes()


@pytest.fixture
def blocking_proxy_port(site: RunningCluster, tmp_path: Path) -> Iterator[int]:
    """A proxy that inspects TLS, and answers every request with a page of its own."""
    authority = load_authority(site.get_config("owner").parent / "authority")
    tls = issue_tls_files(authority, tmp_path / "proxy", PeerIdentity("witness", "proxy"), [HOST])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    statuses = itertools.cycle([200, 403, 404, 503])

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_error(next(statuses))

        def do_CONNECT(self) -> None:
            self.send_response(200)
            self.end_headers()
            with context.wrap_socket(self.connection, server_side=True) as connection:
                PageHandler(connection, self.client_address, self.server)

    class ProxyServer(http.server.ThreadingHTTPServer):
        request_queue_size = 64

    with ProxyServer((HOST, 0), PageHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server.server_port
        server.shutdown()


def test_proxys_own_page_fails_and_its_password_is_not_printed(
    site: RunningCluster, blocking_proxy_port: int, tmp_path: Path
) -> None:
    config, config_file = load_config(site.get_node(f"{SITE}-gate-0").config_file, GateConfig), tmp_path / "n"
    for password, expected_detail in [
        (PASSWORD, "from a proxy"),
        (f"a {PASSWORD}", "from a proxy"),
        (f"12#{PASSWORD}", "invalid URL"),
    ]:
        outbound = replace(config.outbound, proxy_url=f"http://user:{password}@{HOST}:{blocking_proxy_port}")
        write_config(config_file, replace(config, outbound=outbound))
        diagnosis = run_doctor(config_file, expected_exit_code=1)
        checks = [check for check in diagnosis["checks"] if check["kind"] in ("outbound", "clock")]
        assert [(check["status"], expected_detail in check["detail"]) for check in checks] == [
            ("failed", True)
        ] * 8
        text = run_cli("site", "doctor", "--config", config_file, expected_exit_code=1)
        assert f"***@{HOST}:{blocking_proxy_port}" in text.stdout
        assert PASSWORD not in json.dumps(diagnosis) + text.stdout + text.stderr


def test_direct_hosts_are_not_listed_for_the_proxy(
    site: RunningCluster, blocking_proxy_port: int, tmp_path: Path
) -> None:
    config = load_config(site.get_node(f"{SITE}-gate-0").config_file, GateConfig)
    proxy_url = f"http://{HOST}:{blocking_proxy_port}"
    outbound = replace(config.outbound, proxy_url=proxy_url, direct_hosts=(HOST,))
    write_config(config_file := tmp_path / "node.toml", replace(config, outbound=outbound))
    assert {rule["bypasses_proxy"] for rule in run_doctor(config_file)["allow_list"]} == {True}
    text = run_cli("site", "doctor", "--config", config_file).stdout
    assert "connections directly" in text and "through the proxy" not in text


def test_every_file_with_the_proxys_password_is_private(tmp_path: Path) -> None:
    cluster = provision_site(tmp_path, f"http://user:{PASSWORD}@{HOST}:1")
    shutil.rmtree(Path(cluster.nodes[0].runtime_directory).parent, ignore_errors=True)
    paths = [
        path for path in tmp_path.rglob("*") if path.is_file() and PASSWORD.encode() in path.read_bytes()
    ]
    assert {"site.json", "vendor.json", "node.toml", "auditor.toml"} <= {path.name for path in paths}
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    # The releaser's and the auditor's accounts share this file, so it has the mode of the other public one.
    (trust_file,) = tmp_path.rglob("trust.toml")
    assert trust_file.stat().st_mode == trust_file.with_name("tlog-policy.txt").stat().st_mode


def test_errors_and_log_lines_omit_credentials() -> None:
    url = f"http://user:a/{PASSWORD}@proxy.example:3128"
    result = run_cli("site", "doctor", "--config", "owner.toml", url, "--json", expected_exit_code=2)
    record = logging.makeLogRecord({"msg": url, "exc_info": (InputError, InputError(url), None)})
    for text in (result.stdout, result.stderr, JsonFormatter("node").format(record)):
        assert "http://***@proxy.example:3128" in text and PASSWORD not in text


def test_allow_list_has_the_owner_and_a_former_shard(create_cluster) -> None:
    cluster = create_cluster(shard_count=2)
    proposal = cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
    cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE])
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    diagnosis = cluster.run_as("owner", "site", "doctor")  # A retired shard is no failure.
    sources = {rule["destination"]: rule["source"].split(", ") for rule in diagnosis["allow_list"]}
    assert all("owner" in each for each in sources.values())
    for name in cluster.list_members("shard-0"):
        assert sources[urlsplit(cluster.get_node(name).url).netloc] == ["replicas", "auditor", "owner"]
