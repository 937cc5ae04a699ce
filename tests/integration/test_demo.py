"""`egressgate demo`, as a new user runs it."""

import signal
import subprocess
import sys

from egressgate.cluster.control import Cluster
from tests.support.cluster import run_cli


def list_running_nodes(directory) -> list[str]:
    return [node.name for node in Cluster(directory).get_status() if node.pid is not None]


def test_model_learns_from_the_releases_and_no_process_remains(tmp_path):
    result = run_cli("demo", "--dir", tmp_path, "--sites", 3, "--json")
    accuracy, exact_accuracy = result.json["accuracy"], result.json["accuracy_without_noise"]
    assert len(accuracy) == len(exact_accuracy) == 8
    assert 0.7 < accuracy[0] < accuracy[3] < accuracy[7]
    assert accuracy[-1] > max(0.85, exact_accuracy[-1] - 0.02)
    assert accuracy != exact_accuracy
    assert result.json["candidates"] == {"2": "stable", "8": "rejected"}
    for step in ("killed the leader", "the same bytes", "was refused", "replayed the"):
        assert step in result.stderr
    for figure in ("32 values", "200 to 600 contracts", "sigma of 3.8 clip norms", "would have 41.4"):
        assert figure in result.stderr
    assert list_running_nodes(tmp_path) == []
    assert "not empty" in run_cli("demo", "--dir", tmp_path, expected_exit_code=2).stderr


def test_terminated_demo_stops_its_cluster(tmp_path):
    command = [sys.executable, "-m", "egressgate", "demo", "--dir", tmp_path, "--sites", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if line.startswith("Week 1"))
        process.terminate()
        process.communicate()
    assert process.returncode == 128 + signal.SIGTERM
    assert list_running_nodes(tmp_path) == []
