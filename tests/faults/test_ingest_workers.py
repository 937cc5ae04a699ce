"""Ingest workers that are killed, paused or slow, and erasures during their uploads, on real processes."""

import contextlib
import datetime
import random
import signal
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from tests.faults.cluster import FaultyCluster
from tests.faults.node import get_fault_directory
from tests.faults.scenario import GATE, SHARD, Scenario
from tests.faults.test_erased_bytes import find_payloads
from tests.faults.test_shard_files import cluster, list_files, release_adapter, wait_for_files  # noqa: F401
from tests.support.cluster import TODAY, wait_until
from tests.support.worker_processes import has_exited, list_worker_pids, send_signal, throttle_processes

# ruff: noqa: F811 - the parameters named `cluster` request the imported fixture.


@pytest.fixture
def has_files() -> bool:
    return True


def read_state_pids(cluster: FaultyCluster) -> dict[str, int]:
    return {name: cluster.get_node(name).pid for name in cluster.list_members(SHARD)}


def sum_metric(cluster: FaultyCluster, metric: str) -> float:
    return sum(cluster.read_metrics(name)[metric] for name in cluster.list_members(SHARD))


def wait_for_workers(cluster: FaultyCluster, restart_count: int) -> None:
    wait_until(lambda: sum_metric(cluster, "worker_restarts_total") >= restart_count)
    wait_until(lambda: sum_metric(cluster, "workers_running") == sum_metric(cluster, "workers_configured"))


def test_killed_workers_cost_only_retries(scenario: Scenario) -> None:
    state_pids, random_source, kill_count = read_state_pids(scenario.cluster), random.Random(0), 0
    for replica_count in (1, 2, 3, 3):
        victims = random_source.sample(list(state_pids.values()), replica_count)
        send_signal(pids := [pid for victim in victims for pid in list_worker_pids(victim)], signal.SIGKILL)
        scenario.require_progress()
        wait_for_workers(scenario.cluster, kill_count := kill_count + len(pids))
    assert read_state_pids(scenario.cluster) == state_pids
    scenario.verify_history()


def test_replicas_replace_paused_workers(scenario: Scenario) -> None:
    state_pids = read_state_pids(scenario.cluster)
    send_signal(
        pids := [pid for each in state_pids.values() for pid in list_worker_pids(each)], signal.SIGSTOP
    )
    scenario.require_progress()
    wait_for_workers(scenario.cluster, len(pids))
    assert all(map(has_exited, pids)) and read_state_pids(scenario.cluster) == state_pids
    scenario.verify_history()


def test_slow_workers_are_not_replaced(scenario: Scenario) -> None:
    pids = [pid for each in read_state_pids(scenario.cluster).values() for pid in list_worker_pids(each)]
    with throttle_processes(pids):
        for _ in range(3):
            scenario.require_progress()
    assert sum_metric(scenario.cluster, "worker_restarts_total") == 0
    scenario.verify_history()


@contextlib.contextmanager
def hold_upload(cluster: FaultyCluster, names: list[str]) -> Iterator[Future[dict]]:
    """Yield a release whose chunks a worker of each of `names` has received, and writes after the block."""
    for name in names:
        cluster.set_faults(name, are_worker_writes_held=True)
    with ThreadPoolExecutor(1) as executor:
        try:
            release = executor.submit(release_adapter, cluster, 1, exit_code=None)
            for name in names:
                wait_until((get_fault_directory(cluster.directory, name) / "triggered").exists)
            yield release
        finally:
            for name in names:
                cluster.set_faults(name)


def test_upload_continues_after_its_workers_are_killed(cluster: FaultyCluster) -> None:
    with hold_upload(cluster, cluster.list_members(SHARD)) as release:
        pids = [pid for each in read_state_pids(cluster).values() for pid in list_worker_pids(each)]
        send_signal(pids, signal.SIGKILL)
    assert release.result()["status"] == "delivered"
    wait_for_files(cluster, SHARD, [release.result()])
    wait_for_workers(cluster, len(pids))


def test_receipt_does_not_wait_for_a_replica_whose_workers_hang(cluster: FaultyCluster) -> None:
    with hold_upload(cluster, [cluster.get_leader(SHARD)]) as release:
        assert release.result()["status"] == "delivered"
    wait_for_files(cluster, SHARD, [release.result()])


def test_write_that_follows_an_erasure_leaves_no_byte(cluster: FaultyCluster) -> None:
    with hold_upload(cluster, cluster.list_members(SHARD)):
        payload = list_files(cluster, cluster.get_leader(GATE))[0].read_bytes()
        window = TODAY - datetime.timedelta(days=1)
        cluster.run_as("owner", "policy", "erase", "--from", window, "--to", window, "--yes")
    wait_until(lambda: sum_metric(cluster, "http_active_requests") == 0)
    wait_for_files(cluster, SHARD, [release_adapter(cluster, 2)])
    assert not find_payloads(cluster.directory / "vendor", {payload})
    assert [row["vendor_copy"] for row in cluster.run_as("auditor", "audit")["releases"]] == [
        "erased",
        "stored",
    ]
