"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH."""

import json
import shutil
import sys
import tempfile
import tomllib
import traceback
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from support import CLOCK, HOST, Cluster, Proxy, describe_result, get_port, wait_until

IS_CONTROL = "control" in sys.argv[1:]
COUNT_QUERY = """privacy_unit = "contract_id"
[[query]]
name = "tasks"
kind = "count"
clip_norm = 1.0
"""
VECTOR_QUERY = """[[query]]
name = "{name}"
kind = "vector_sum"
column = "update"
dimension = {dimension}
clip_norm = 1.0
"""


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:600]}")
    return result


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def run_scenario(check_scenario):
    """`check_scenario` returns (is_correct, expected, actual). Exit with 0, 1, or 2 if the set-up failed."""
    try:
        is_correct, expected, actual = check_scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def list_statuses(result):
    return [release["status"] for release in result.get("releases", [])]


@contextmanager
def start_vector_cluster(*options, dimension, vector_names=("update",)):
    """Start one site whose plan has the count `tasks`, and an int64 vector sum for each of `vector_names`."""
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(Path(name), dimension)
        plan_file = cluster.root / "plan.toml"
        plan_file.write_text(
            COUNT_QUERY
            + "".join(VECTOR_QUERY.format(name=each, dimension=dimension) for each in vector_names)
        )
        try:
            require_exit_code(
                cluster.run_command("up", "--sites", 1, "--plan", plan_file, "--clock", CLOCK, *options)
            )
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)


def release_queries(cluster, *query_names, timeout_seconds=60, window=None):
    options = [item for name in query_names for item in ("--query", name)]
    window = window or cluster.allocate_window()
    result = cluster.run_as(
        "releaser", "release", cluster.outcomes, "--window", window, "--timeout", timeout_seconds, *options
    )
    print(f"release of {', '.join(query_names)}: {describe_result(result)}", flush=True)
    return result


def wait_until_ready(cluster, names):
    is_ready = wait_until(lambda: all(cluster.read_metric(name, "ready") for name in names), 60)
    require_condition(is_ready, f"{names} are ready")


class PeerFirewall:
    """Relays the replication links of one group, and restarts its members to use the relays.

    Like a stateful firewall, it refuses only new connections: those whose (source, target) is in `refused_pairs`.
    """

    def __init__(self, cluster, names):
        self.refused_pairs = set()
        config_files = {name: Path(cluster.nodes[name]["config_file"]) for name in names}
        addresses = {
            name: tomllib.loads(path.read_text())["peer_listen"] for name, path in config_files.items()
        }
        self.proxy = Proxy({get_port(address): name for name, address in addresses.items()})
        cluster.kill_nodes(*names)
        for source, path in config_files.items():
            text = path.read_text()
            for target in set(names) - {source}:
                port = self.proxy.start_server(
                    partial(self.serve_connection, source, target, get_port(addresses[target]))
                )
                text = text.replace(json.dumps(addresses[target]), json.dumps(f"{HOST}:{port}"))
            path.write_text(text)
        require_exit_code(cluster.start_nodes(*names))
        wait_until_ready(cluster, names)

    async def serve_connection(self, source, target, port, reader, writer):
        if (source, target) in self.refused_pairs:
            writer.transport.abort()
        else:
            await self.proxy.serve_relay(source, port, reader, writer)
