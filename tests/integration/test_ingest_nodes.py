"""Ingest nodes of real processes, with MinIO and behind a real nginx and HAProxy, where installed."""

import asyncio
import contextlib
import datetime
import itertools
import json
import random
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.api.shard import READ_MIRROR_CHUNKS, MirrorChunksRequest
from egressgate.api.vendor import READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.audit.config import AuditorConfig
from egressgate.authorization.read_calls import AUTHORIZE_PULL, SignedRead
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import list_topology_nodes
from egressgate.errors import EgressGateError
from egressgate.ledger.payload_file import count_chunks
from egressgate.privacy.plan import Plan, Query
from egressgate.provision.vendor import load_vendor_record
from egressgate.shard.ingest_config import IngestConfig, load_routes
from egressgate.shard.worker_calls import AUTHORIZE_READ
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport import certificates
from egressgate.transport.config import TlsConfig, load_config, load_signing_key
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.rpc import Endpoint, call_endpoint
from egressgate.transport.signed import Credentials
from tests.integration.test_public_url import balancer_type as balancer_type
from tests.integration.test_public_url import public_url as public_url
from tests.support.cluster import TODAY, RunningCluster, run_cli, wait_until
from tests.support.machines import NGINX, Balancer, MachineCluster, allocate_addresses, provision_machines
from tests.support.object_store import SECRET_KEY
from tests.support.store_servers import run_minio

DIMENSION = 2**16 + 1  # A merge streams it.
PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(
            name="adapter",
            kind="vector_sum",
            column="update",
            dimension=DIMENSION,
            encoding="int16",
            clip_norm=1.0,
        ),
    ),
)
PAYLOAD_SIZE_BYTES = PLAN.queries[0].payload_size_bytes
ABSENT_CHUNKS = SiteChunksRequest(origin="vendor.example/absent/00", generation=0, index=0, start=0, end=1)

_age_days = itertools.cycle(range(30))


@pytest.fixture
def payload_uri(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        server.filesystem.create_dir("bucket")
        yield server.url_template.format("bucket/vendor")


@pytest.fixture
def machines(tmp_path: Path, public_url: str, payload_uri: str) -> Iterator[MachineCluster]:
    """A stopped vendor with two ingest nodes, and one site."""
    with provision_machines(tmp_path, [PLAN], public_url, payload_uri) as cluster:
        addresses = ",".join(address.format_socket(0) for address in allocate_addresses(15, 16))
        assert list(cluster.run_as("operator", "vendor", "add-ingest", addresses)["nodes"]) == [
            "ingest-0",
            "ingest-1",
        ]
        for node in list_topology_nodes(load_vendor_record(tmp_path / "vendor").layout)[-2:]:
            cluster.install_node(node)
        yield cluster


@pytest.fixture
def cluster(machines: MachineCluster, public_url: str) -> Iterator[MachineCluster]:
    """The same, running behind nginx."""
    if NGINX is None:
        pytest.skip("nginx is not installed")
    with Balancer(machines, public_url):
        machines.restart_nodes()
        yield machines


def release_adapter(cluster: RunningCluster) -> None:
    outcomes = cluster.directory / "outcomes.jsonl"
    outcomes.write_text(json.dumps({"contract_id": "c0", "update": [0.5] * DIMENSION}) + "\n")
    window = TODAY - datetime.timedelta(days=next(_age_days))
    (release,) = cluster.run_as("releaser", "release", outcomes, "--window", window)["releases"]
    assert release["status"] == "delivered"


def read_mirrored_chunks(cluster: RunningCluster, index: int) -> bytes:
    """Read a file of four chunks or fewer, as the auditor of a retired gate does."""
    config = load_config(cluster.get_config("auditor"), AuditorConfig)
    chain = RosterEditor(cluster.get_config("owner")).read_archived_chain()
    mirror, end = chain.enrolment.mirror, count_chunks(PAYLOAD_SIZE_BYTES)
    key, reply_key = load_signing_key(config.key_file), parse_verifier_key(mirror.key)
    request = MirrorChunksRequest(
        roster_notes=chain.notes, generation=0, index=index, file_index=0, start=0, end=end
    )

    async def call_shard() -> bytes:
        async with create_outbound_client(config.outbound) as http:
            credentials = Credentials(key, mirror.shard, reply_key, random.Random())
            return (
                await call_endpoint(http, mirror.urls[0], READ_MIRROR_CHUNKS, request, 10, credentials)
            ).data

    return asyncio.run(call_shard())


def sum_metric(cluster: RunningCluster, names: list[str], metric: str) -> float:
    return sum(cluster.read_metrics(name)[metric] for name in names)


@contextlib.contextmanager
def expect_growth(cluster: RunningCluster, names: list[str], metric: str, min_bytes: int) -> Iterator[None]:
    """With `min_bytes` 0, expect no growth at all."""
    start_bytes = sum_metric(cluster, names, metric)
    yield
    growth_bytes = sum_metric(cluster, names, metric) - start_bytes
    assert growth_bytes >= min_bytes if min_bytes else growth_bytes == 0, (metric, growth_bytes)


def describe_call(tls: TlsConfig, url: str, endpoint: Endpoint, message: object) -> str:
    async def call_node() -> object:
        async with create_internal_client(tls, ["shard", "model-log", "ingest-node"]) as http:
            return await call_endpoint(http, url, endpoint, message, 10)

    try:
        asyncio.run(call_node())
    except EgressGateError as error:
        return f"{type(error).__name__}: {error}"
    return "answered"


def test_every_payload_passes_an_ingest_node_until_the_last_one_is_dead(
    machines: MachineCluster, public_url: str, balancer_type: type[Balancer], tmp_path: Path
) -> None:
    cluster, nodes, replicas = machines, ["ingest-0", "ingest-1"], machines.list_members("shard-0")
    with balancer_type(cluster, public_url) as balancer:
        cluster.restart_nodes()
        balancer.wait_for_ingest_nodes()
        with (
            expect_growth(cluster, nodes, "ingest_uploaded_bytes_total", PAYLOAD_SIZE_BYTES),
            expect_growth(cluster, replicas, "shard_uploaded_bytes_total", 0),
        ):
            release_adapter(cluster)
        with (
            expect_growth(cluster, nodes, "ingest_served_bytes_total", PAYLOAD_SIZE_BYTES),
            expect_growth(cluster, replicas, "shard_served_bytes_total", 0),
        ):
            (release,) = cluster.run_as("auditor", "audit")["releases"]
            assert len(read_mirrored_chunks(cluster, release["index"])) == PAYLOAD_SIZE_BYTES
        with expect_growth(cluster, nodes, "ingest_served_bytes_total", PAYLOAD_SIZE_BYTES):
            cluster.run_as("operator", "model", "merge", "--label", "first")
        with expect_growth(cluster, nodes, "ingest_served_bytes_total", 8 * DIMENSION):
            cluster.run_as("auditor", "model", "pull", "--output", tmp_path / "model")
        assert (
            sum_metric(cluster, cluster.list_members("model-log"), "model_log_served_bytes_total")
            >= 8 * DIMENSION
        )

        cluster.kill_nodes("ingest-0", "shard-0-0")
        with expect_growth(cluster, ["ingest-1"], "ingest_uploaded_bytes_total", PAYLOAD_SIZE_BYTES):
            release_adapter(cluster)
        cluster.kill_nodes("ingest-1")
        with expect_growth(cluster, replicas[1:], "shard_uploaded_bytes_total", PAYLOAD_SIZE_BYTES):
            release_adapter(cluster)
        assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
        assert cluster.run_as("owner", "roster", "show")["epoch"] == 0


def test_balancer_on_an_ingest_machine_prefers_its_own_node(
    machines: MachineCluster, public_url: str, balancer_type: type[Balancer]
) -> None:
    with balancer_type(machines, public_url, "ingest-1") as balancer:
        machines.restart_nodes()
        balancer.wait_for_ingest_nodes()
        with expect_growth(machines, ["ingest-1"], "ingest_uploaded_bytes_total", 2 * PAYLOAD_SIZE_BYTES):
            release_adapter(machines)
            release_adapter(machines)
        assert machines.read_metrics("ingest-0")["ingest_uploaded_bytes_total"] == 0
        machines.kill_nodes("ingest-1")
        release_adapter(machines)


def test_removed_node_is_refused_by_replicas_that_have_not_been_given_any_file(
    cluster: MachineCluster,
) -> None:
    removed, kept = (
        load_config(cluster.get_node(f"ingest-{i}").config_file, IngestConfig).tls for i in (0, 1)
    )

    def call_replica(tls: TlsConfig, name: str) -> str:
        return describe_call(tls, cluster.get_node(name).url, AUTHORIZE_READ, ABSENT_CHUNKS)

    wait_until(lambda: call_replica(removed, "shard-0-0") == "answered")
    cluster.signal_node("shard-0-2", signal.SIGTERM)
    result = cluster.run_as("operator", "vendor", "remove-ingest", "ingest-0", expected_exit_code=75)
    assert list(result["unconfirmed_replicas"]) == ["shard-0-2"]
    pull = SignedRead({}, b"", None)
    assert "removed" in describe_call(removed, cluster.get_node("model-log-0").url, AUTHORIZE_PULL, pull)
    assert "ingest-0" not in (cluster.directory / "vendor/balancer/backends.conf").read_text()

    revocations = "shard-0-2/tls/revocations.json"
    shutil.copy(
        cluster.directory / "vendor" / revocations, cluster.get_node("shard-0-2").data_dir.parent / "tls"
    )
    cluster.kill_nodes("shard-0-0")
    cluster.start_nodes(["shard-0-0", "shard-0-2"])
    for name in cluster.list_members("shard-0"):
        assert call_replica(removed, name) == "AuthorizationError: the vendor has removed ingest-0"
        wait_until(lambda name=name: call_replica(kept, name) == "answered")
    assert not cluster.run_as("operator", "vendor", "remove-ingest", "ingest-0")["unconfirmed_replicas"]


def test_only_an_unrevoked_operator_reads_through_an_ingest_node(cluster: MachineCluster) -> None:
    vendor, url = cluster.directory / "vendor", f"{cluster.get_node('ingest-0').url}/shard-0-0"
    former = certificates.build_tls_config(
        shutil.copytree(vendor / "operator/tls", cluster.directory / "former")
    )
    wait_until(lambda: describe_call(former, url, READ_SITE_CHUNKS, ABSENT_CHUNKS) == "answered")
    for holder in ("ingest-1", "balancer"):
        tls = certificates.build_tls_config(vendor / holder / "tls")
        assert "role operator" in describe_call(tls, url, READ_SITE_CHUNKS, ABSENT_CHUNKS)
    cluster.run_as("operator", "roster", "revoke-certificate", "operator")
    assert "revoked" in describe_call(former, url, READ_SITE_CHUNKS, ABSENT_CHUNKS)


def test_local_cluster_starts_renews_and_removes_ingest_nodes(
    create_cluster: Callable[..., RunningCluster], payload_uri: str, public_url: str
) -> None:
    cluster = create_cluster(payload_uri=payload_uri)
    directory, vendor = cluster.directory, cluster.directory / "vendor"
    first, second, *shard = (f"127.0.0.1:{port}" for port in allocate_ports(5))
    refusal = run_cli(
        "vendor", "add-ingest", first, "--config", cluster.operator_config, expected_exit_code=2
    )
    assert "need a public URL" in refusal.stderr
    cluster.run_as("operator", "vendor", "write-balancer", "--public-url", public_url)
    cluster.run_as("operator", "vendor", "add-ingest", first)
    cluster.run_as("operator", "vendor", "add-ingest", first, expected_exit_code=2)
    run_cli("cluster", "start", "ingest-0", "--dir", directory)
    cluster = RunningCluster(directory)
    cluster.wait_until_ready()
    assert cluster.read_metrics("ingest-0")["workers_running"] >= 1
    assert not (vendor / "ingest-0/keys").exists()
    assert (vendor / "ingest-0/node.toml").stat().st_mode & 0o077 == 0
    assert not any(
        SECRET_KEY in path.read_text() for path in (directory / "topology.json", vendor / "vendor.json")
    )

    certificate_file = vendor / "ingest-0/tls/certificate.pem"
    assert (
        str(certificate_file)
        in cluster.run_as("operator", "vendor", "renew-certificates")["certificate_files"]
    )
    cluster.run_as("operator", "vendor", "renew-certificates", "--new-authority")
    assert certificates.is_issued_by(certificates.load_authority(vendor / "authority"), certificate_file)
    assert set(certificates.read_host_names(certificate_file)) == {"127.0.0.1", "localhost"}

    cluster.run_as("operator", "vendor", "add-shard", ",".join(shard))
    assert "shard-1" in load_routes(vendor / "ingest-0/routes.json").groups
    assert payload_uri in (vendor / "shard-1-0/node.toml").read_text()

    pid = cluster.get_node("ingest-0").pid
    # The new shard has not started.
    cluster.run_as("operator", "vendor", "remove-ingest", "ingest-0", expected_exit_code=75)
    cluster.run_as("operator", "vendor", "remove-ingest", "ingest-7", expected_exit_code=2)
    assert list(cluster.run_as("operator", "vendor", "add-ingest", second)["nodes"]) == ["ingest-1"]
    assert [node.name for node in RunningCluster(directory).nodes if node.role == "ingest"] == ["ingest-1"]
    run_cli("cluster", "down", "--dir", directory)
    wait_until(lambda: not Path(f"/proc/{pid}").exists())


def test_vendor_without_an_object_store_gets_no_ingest_node(tmp_path: Path, public_url: str) -> None:
    with provision_machines(tmp_path, [PLAN], public_url) as cluster:
        arguments = ("vendor", "add-ingest", "i0:7430", "--config", cluster.operator_config)
        assert "payload_uri" in run_cli(*arguments, expected_exit_code=2).stderr
        assert not list(tmp_path.glob("vendor/ingest-*"))
