"""Releases and pulls through a real nginx in front of each replica. Skipped where nginx is not installed."""

import asyncio
import contextlib
import datetime
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
import tomli_w

from benchmarks import chunk_transfer
from benchmarks.link_proxies import CountingProxy, format_nginx_server, insert_proxies, run_nginx
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient
from egressgate.shard.config import ShardConfig
from egressgate.transport.config import load_config
from tests.load.proxy_setup import read_node_config, update_node_config
from tests.support.cluster import SITE, START_TIME, TODAY, RunningCluster, wait_until, write_outcomes
from tests.support.machines import NGINX, is_listening

pytestmark = pytest.mark.skipif(NGINX is None, reason="nginx is not installed")

# 128 KiB a night, from the default outcomes file.
WIDE_PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(
            name="clauses",
            kind="histogram",
            column="clause_type",
            categories=("indemnity", *(f"c{index}" for index in range(16383))),
            clip_norm=1.0,
        ),
    ),
)


class ShardProxy:
    """Takes over the enrolled address of each shard replica, which moves to another port."""

    def __init__(self, cluster: RunningCluster) -> None:
        self._directory = cluster.directory / "nginx"
        self._directory.mkdir()
        self._servers: dict[str, str] = {}  # By address.
        nodes = [node for node in cluster.nodes if node.group == "shard-0"]
        for node, port in zip(nodes, allocate_ports(len(nodes)), strict=True):
            config = load_config(cluster.directory / node.config_file, ShardConfig)
            update_node_config(cluster.directory, node, listen=f"{LOOPBACK_HOST}:{port}")
            self._servers[config.listen] = format_nginx_server(
                config.listen, f"{LOOPBACK_HOST}:{port}", config.tls
            )

    @contextlib.contextmanager
    def run_nginx(self, directives: str = "") -> Iterator[None]:
        with run_nginx(str(NGINX), self._directory, [directives, *self._servers.values()]) as process:
            wait_until(lambda: process.poll() is not None or all(map(is_listening, self._servers)))
            assert process.poll() is None
            yield

    def count_refusals(self) -> int:
        return (self._directory / "access.log").read_text().count('" 413 ')


async def log_release(cluster: RunningCluster, age_days: int) -> None:
    outcomes = write_outcomes(cluster.directory / "outcomes.csv")
    async with ReleaseClient.from_config_file(cluster.get_config("releaser")) as client:
        report = await client.release(outcomes, TODAY - datetime.timedelta(days=age_days), wait_for="logged")
    assert [release.status for release in report.releases] == ["logged"]


def is_delivered(cluster: RunningCluster) -> bool:
    metrics = cluster.read_metrics(cluster.wait_for_leader(f"{SITE}-gate").name)
    return metrics["log_delivered_size"] == metrics["log_size"]


def test_backlog_passes_the_default_body_limit_and_doctor_names_a_smaller_one(tmp_path: Path) -> None:
    provision_local_cluster(tmp_path, ClusterOptions(site_count=1, plan=WIDE_PLAN, clock=START_TIME))
    cluster = RunningCluster(tmp_path)
    proxy = ShardProxy(cluster)
    try:
        with proxy.run_nginx():
            cluster.restart_nodes()
        for age_days in range(9):
            asyncio.run(log_release(cluster, age_days))
        with proxy.run_nginx():
            wait_until(lambda: is_delivered(cluster))
        assert proxy.count_refusals() == 0

        with proxy.run_nginx("client_max_body_size 100k;"):
            asyncio.run(log_release(cluster, 9))
            wait_until(lambda: proxy.count_refusals() >= 4)
            checks = cluster.run_as("owner", "site", "doctor", expected_exit_code=1)["checks"]
            (failure,) = (check for check in checks if check["status"] == "failed")
            assert "client_max_body_size" in failure["detail"] and "HTTP 413" in failure["detail"]
        with proxy.run_nginx():
            wait_until(lambda: is_delivered(cluster))
            assert cluster.run_as("auditor", "audit")["state"] == "ok"
    finally:
        cluster.stop_nodes()


@contextlib.contextmanager
def reset_transfer(proxy: CountingProxy, size_bytes: int) -> Iterator[None]:
    """A restart would carry 1.9 copies. The simulator checks the exact bounds, as load can cause a hedge."""
    proxy.forwarded_bytes, proxy.reset_offsets = 0, chunk_transfer.list_reset_offsets(size_bytes, 1)
    yield
    assert not proxy.reset_offsets and size_bytes < proxy.forwarded_bytes < 1.9 * size_bytes


def test_release_and_pull_of_4_mib_pass_the_default_body_limit_and_a_reset(tmp_path: Path) -> None:
    size_bytes = 4 * 2**20
    provision_local_cluster(
        tmp_path, ClusterOptions(site_count=1, plan=chunk_transfer.build_plan(size_bytes))
    )
    cluster = RunningCluster(tmp_path)
    proxies = {link: CountingProxy(is_upload=link != "model") for link in chunk_transfer.GROUPS}
    with contextlib.ExitStack() as stack:
        for link, proxy in proxies.items():
            stack.enter_context(insert_proxies(cluster, chunk_transfer.GROUPS[link], proxy, str(NGINX)))
        stack.callback(cluster.stop_nodes)
        cluster.restart_nodes()
        packed_bytes = chunk_transfer.compute_transfer_bytes("gate", size_bytes)
        with reset_transfer(proxies["gate"], packed_bytes), reset_transfer(proxies["shard"], size_bytes):
            asyncio.run(chunk_transfer.release_totals(cluster, size_bytes, 1))
        chunk_transfer.merge_releases(cluster)
        # nginx presents the releaser's certificate, so the auditor reaches the gate directly.
        gates = (read_node_config(tmp_path, node) for node in cluster.nodes if node.role == "gate")
        settings = tomllib.loads((config_file := cluster.get_config("auditor")).read_text())
        settings["gate_urls"] = [f"https://{gate['listen']}" for gate in gates]
        config_file.write_text(tomli_w.dumps(settings))
        with reset_transfer(proxies["model"], size_bytes):
            assert chunk_transfer.pull_model(cluster) > size_bytes
