"""`egressgate cluster`, through the command line."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from egressgate.cli.main import run_command
from egressgate.errors import UnavailableError
from egressgate.owner.files import hold_lock
from tests.support.cluster import RunningCluster, run_cli, wait_until

GATE = "site-0000-gate"


def list_cluster_processes(directory: Path) -> list[int]:
    """Find the launchers and nodes by their command lines, independently of the cluster's own records."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"egressgate.cluster.launcher\0{directory}\0".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


def read_status(cluster):
    nodes = run_cli("cluster", "status", "--dir", cluster.directory, "--json").json["nodes"]
    return {node["name"]: node for node in nodes}


@pytest.fixture
def directory(tmp_path):
    yield tmp_path / "run"
    run_cli("cluster", "down", "--dir", tmp_path / "run", expected_exit_code=None)


def test_outcome_file_reaches_a_verified_model_version(directory, tmp_path):
    run_cli(
        *("cluster", "up", "--dir", directory, "--sites", 2, "--replicas", 5, "--shards", 2),
        *("--epsilon", "1e6", "--clock", "2030-02-15T12:00:00Z"),
    )
    cluster = RunningCluster(directory)
    nodes = read_status(cluster).values()
    roles = [node["role"] for node in nodes]
    assert [roles.count(role) for role in ("gate", "witness", "aggregator", "model-log")] == [10, 4, 6, 3]
    assert sum(node["is_leader"] for node in nodes) == 3
    assert len({node["pid"] for node in nodes}) == len(nodes)

    for site in ("site-0000", "site-0001"):
        tasks, histogram = cluster.run_release(site=site)["releases"]
        assert tasks["values"] == pytest.approx([10], abs=0.5)
        assert histogram["values"] == pytest.approx([10, 0], abs=0.5)
    assert cluster.run_as("operator", "model", "merge", "--label", "week-1")["release_count"] == 4
    cluster.run_as("auditor", "audit", "--export", tmp_path / "bundle")
    report = run_cli("verify", tmp_path / "bundle", "--trust", cluster.get_config("trust"), "--json").json
    assert [release["model_version"] for release in report["releases"]] == [1, 1]


def test_killed_node_is_reaped_and_stays_stopped_until_started(cluster):
    name = cluster.wait_for_leader(GATE).name
    pid = cluster.get_node(name).pid
    cluster.kill_nodes(name)
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    cluster.run_release()
    assert read_status(cluster)[name]["pid"] is None

    run_cli("cluster", "start", name, "--dir", cluster.directory)
    new_pid = read_status(cluster)[name]["pid"]
    assert new_pid not in (None, pid)
    run_cli("cluster", "start", name, "--dir", cluster.directory)
    assert read_status(cluster)[name]["pid"] == new_pid


def test_start_right_after_a_kill_is_not_mistaken_for_a_running_node(cluster):
    for _ in range(3):
        pid = cluster.get_node("witness-0").pid
        os.kill(pid, signal.SIGKILL)
        cluster.start_nodes(["witness-0"])
        assert cluster.get_node("witness-0").pid not in (None, pid)


def test_start_needs_no_quorum(cluster):
    cluster.erase_disks(*cluster.list_members(GATE))
    run_cli("cluster", "start", f"{GATE}-0", "--dir", cluster.directory)
    assert cluster.read_metrics(f"{GATE}-0")["ready"] == 0


def test_down_ends_paused_nodes_and_every_launcher(cluster):
    cluster.kill_nodes("witness-0")
    cluster.start_nodes(["witness-0"])
    leader = cluster.wait_for_leader(GATE).name
    cluster.signal_node(leader, signal.SIGSTOP)
    wait_until(lambda: cluster.get_node(leader).is_paused)
    assert not read_status(cluster)[leader]["is_leader"]
    replicas = [node.name for node in cluster.nodes if node.role in ("aggregator", "model-log")]
    worker_count = sum(cluster.read_metrics(name)["workers_configured"] for name in replicas)
    assert len(list_cluster_processes(cluster.directory)) == len(cluster.nodes) + worker_count + 2

    run_cli("cluster", "down", "--dir", cluster.directory)
    assert list_cluster_processes(cluster.directory) == []
    assert {node["pid"] for node in read_status(cluster).values()} == {None}


def test_down_spares_a_process_that_reuses_a_recorded_pid(cluster):
    record_file = cluster.directory / "processes" / "witness-0.pid"
    record = record_file.read_text()
    cluster.kill_nodes("witness-0")
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as other:
        record_file.write_text(f"{other.pid} {record.partition(' ')[2]}")
        run_cli("cluster", "down", "--dir", cluster.directory)
        other.communicate(b"\n")
        assert other.returncode == 0


def test_down_on_a_copy_spares_the_original(cluster, tmp_path):
    shutil.copytree(cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    run_cli("cluster", "down", "--dir", tmp_path / "copy")
    assert all(node.pid for node in cluster.get_status())


def test_restart_keeps_data_addresses_and_clock(cluster):
    first = cluster.run_release()["releases"]
    urls = {name: node["url"] for name, node in read_status(cluster).items()}
    run_cli("cluster", "clock", "2030-02-20T00:00:00Z", "--dir", cluster.directory)
    run_cli("cluster", "down", "--dir", cluster.directory)
    run_cli("cluster", "up", "--dir", cluster.directory, "--sites", 1, "--clock", "2030-02-15T12:00:00Z")

    assert {name: node["url"] for name, node in read_status(cluster).items()} == urls
    assert cluster.run_release()["releases"] == [release | {"duplicate": True} for release in first]
    assert cluster.run_release(-5)["releases"][0]["status"] == "delivered"


def test_restart_refuses_options_that_it_would_ignore(cluster):
    pids = [node.pid for node in cluster.get_status()]
    result = run_cli("cluster", "up", "--dir", cluster.directory, "--epsilon", "1", expected_exit_code=2)
    assert "--epsilon" in result.stderr
    assert [node.pid for node in cluster.get_status()] == pids


def test_clock_change_opens_the_next_period_at_once(cluster):
    cluster.run_release()
    run_cli("cluster", "clock", "2030-04-02T00:00:00Z", "--dir", cluster.directory)
    cluster.run_release(-45)
    periods = cluster.run_as("auditor", "audit")["periods"]
    assert [period["start"][:10] for period in periods] == ["2030-01-01", "2030-04-01"]


def test_one_wrong_clock_opens_no_period(cluster):
    leader = cluster.wait_for_leader(GATE).name
    run_cli("cluster", "clock", "2031-01-01T00:00:00Z", "--node", leader, "--dir", cluster.directory)
    cluster.run_release()
    report = cluster.run_as("auditor", "audit")
    assert len(report["periods"]) == 1
    assert report["releases"][0]["logged_at"].startswith("2030-02-15")


def test_clusters_started_together_do_not_share_ports(tmp_path):
    directories = [tmp_path / name for name in ("a", "b", "c")]
    try:
        with ThreadPoolExecutor() as executor:
            results = list(
                executor.map(
                    lambda path: run_cli("cluster", "up", "--dir", path, "--sites", 1, "--json"), directories
                )
            )
        urls = [node["url"] for result in results for node in result.json["nodes"]]
        assert len(set(urls)) == len(urls) == 3 * 13
    finally:
        for path in directories:
            run_cli("cluster", "down", "--dir", path, expected_exit_code=None)


def test_node_that_cannot_start_fails_up_and_leaves_no_process(cluster):
    cluster.get_node("witness-2").config_file.write_text("name = 7\n")
    result = run_cli("cluster", "up", "--dir", cluster.directory, "--json", expected_exit_code=2)
    assert "witness-2" in json.loads(result.stdout)["error"]["message"]
    assert "invalid configuration file" in result.stderr
    assert list_cluster_processes(cluster.directory) == []


@pytest.mark.parametrize(
    "arguments",
    [
        (),
        ("--sites", 0),
        ("--sites", 10**9),
        ("--sites", 1, "--replicas", 4),
        ("--sites", 1, "--epsilon", "nan"),
        ("--sites", 1, "--epsilon", "1e7"),
        ("--sites", 1, "--delta", "1"),
        ("--sites", 1, "--runs-per-period", 0),
        ("--sites", 1, "--clock", "2030-01-01"),
        ("--sites", 1, "--plan", "absent.toml"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, arguments):
    result = run_cli("cluster", "up", "--dir", tmp_path / "run", *arguments, "--json", expected_exit_code=2)
    assert result.json["error"]["code"] == "bad-input"
    assert not (tmp_path / "run").exists()


def test_concurrent_starts_leave_every_node_running(directory):
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda _: run_cli("cluster", "up", "--dir", directory, "--sites", 1), range(2)))
    assert all(node["pid"] for node in read_status(RunningCluster(directory)).values())


def test_interrupted_start_leaves_no_launcher_that_forks_later(directory, monkeypatch):
    launchers = []

    class InterruptedLauncher(subprocess.Popen):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            launchers.append(self)
            self.stdout.read = Mock(side_effect=[KeyboardInterrupt, b""])

    with monkeypatch.context() as patch:
        patch.setattr(subprocess, "Popen", InterruptedLauncher)
        assert run_command(["cluster", "up", "--dir", str(directory), "--sites", "1"]) == 130
    assert [launcher.wait(20) for launcher in launchers] == [-signal.SIGKILL]


def test_launcher_of_a_killed_command_holds_the_lock_until_its_nodes_are_recorded(directory, monkeypatch):
    launchers = []

    class OrphanedLauncher(subprocess.Popen):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            launchers.append(self)
            self.send_signal(signal.SIGSTOP)
            self.stdout.read = Mock(side_effect=SystemExit(143))

    with monkeypatch.context() as patch:
        patch.setattr(subprocess, "Popen", OrphanedLauncher)
        assert run_command(["cluster", "up", "--dir", str(directory), "--sites", "1"]) == 143
    [launcher] = launchers
    try:
        with pytest.raises(UnavailableError), hold_lock(directory / "lock", timeout_seconds=0):
            pass
        launcher.send_signal(signal.SIGCONT)
        run_cli("cluster", "down", "--dir", directory)
        assert list_cluster_processes(directory) == []
    finally:
        launcher.kill()
