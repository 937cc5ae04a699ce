"""Chunks that a follower forwards to its leader, or relays to the shard, between real processes."""

import asyncio
import contextlib
import tomllib
from pathlib import Path

import tomli_w

from benchmarks import chunk_transfer
from benchmarks.link_proxies import CountingProxy, insert_proxies
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from tests.load.proxy_setup import read_node_config, update_node_config
from tests.support.cluster import SITE, RunningCluster

SIZE_BYTES = 4 * 2**20


def test_leader_that_reaches_only_its_followers_receives_and_delivers_a_file(tmp_path: Path) -> None:
    provision_local_cluster(
        tmp_path, ClusterOptions(site_count=1, plan=chunk_transfer.build_plan(SIZE_BYTES))
    )
    cluster, proxy, group = RunningCluster(tmp_path), CountingProxy(), f"{SITE}-gate"
    closed_address = f"{LOOPBACK_HOST}:{allocate_ports(1)[0]}"
    relay, *isolated_gates = gates = [node for node in cluster.nodes if node.group == group]
    with contextlib.ExitStack() as stack:
        stack.enter_context(insert_proxies(cluster, "shard-0", proxy, None))
        stack.callback(cluster.stop_nodes)
        for node in isolated_gates:
            outbound = read_node_config(tmp_path, node)["outbound"]
            update_node_config(tmp_path, node, outbound=outbound | {"proxy_url": f"http://{closed_address}"})
        cluster.restart_nodes()
        while cluster.wait_for_leader(group).name == relay.name:
            cluster.kill_nodes(relay.name)
            cluster.wait_for_leader(group)
            cluster.start_nodes([relay.name])
        settings = tomllib.loads((config_file := cluster.get_config("releaser")).read_text())
        leader_name = cluster.wait_for_leader(group).name
        urls = [f"https://{closed_address}" if node.name == leader_name else node.url for node in gates]
        config_file.write_text(tomli_w.dumps(settings | {"gate_urls": urls}))
        proxy.forwarded_bytes, proxy.reset_offsets = 0, chunk_transfer.list_reset_offsets(SIZE_BYTES, 1)

        asyncio.run(chunk_transfer.release_totals(cluster, SIZE_BYTES, 1))

        # A restart would carry 1.9 copies. The simulator checks the exact bounds, as load can cause a hedge.
        assert not proxy.reset_offsets and SIZE_BYTES < proxy.forwarded_bytes < 1.9 * SIZE_BYTES
        metrics = [cluster.read_metrics(node.name) for node in gates]
        for name in ("forwarded_requests_total", "relayed_requests_total"):
            request_count = sum(each[name] for each in metrics)
            assert request_count >= SIZE_BYTES / (MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)
        assert cluster.run_as("auditor", "audit", "--check-payloads")["state"] == "ok"
