"""Shared by the scripts in this directory: a local cluster, and a search for payload bytes on a shard's
disks."""

import datetime
import json
import shutil
import struct
import sys
import tempfile
import traceback
from contextlib import contextmanager
from pathlib import Path

from support import CLOCK, HOST, SITE, Cluster, Proxy, get_port, wait_until

IS_CONTROL = "control" in sys.argv[1:]
START_DATE = datetime.date.fromisoformat(CLOCK[:10])
PLAN = """privacy_unit = "contract_id"
[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = {dimension}
clip_norm = 1.0
"""


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {json.dumps(result)[:900]}")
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
        print(f"expected: a complete set-up; got: {error!r}"[:1200])
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def list_shard_nodes(shard_index=0):
    return [f"shard-{shard_index}-{index}" for index in range(3)]


def list_gate_nodes(site=SITE):
    return [f"{site}-gate-{index}" for index in range(3)]


def get_date(day_offset):
    return START_DATE + datetime.timedelta(day_offset)


def encode_payload_prefix(release):
    """Return the first 32 payload bytes of an item of `releases`, for a query with int64 values and clip_norm 1."""
    return struct.pack("<4q", *(round(value * 2**30) for value in release["values"][:4]))


class ShardCluster(Cluster):
    def run_operator(self, *arguments):
        return self.run_as("operator", *arguments)

    def set_day(self, day_offset):
        """Set the simulated clock to noon, `day_offset` days after `START_DATE`."""
        require_exit_code(self.run_command("clock", f"{get_date(day_offset)}T12:00:00Z"))

    def restart_nodes(self, *names):
        self.kill_nodes(*names)
        require_exit_code(self.start_nodes(*names))

    def configure_shard(self, setting_line, shard_index=0):
        """Prepend `setting_line` to each replica's node.toml, and restart the replicas."""
        for name in (names := list_shard_nodes(shard_index)):
            path = self.directory / "vendor" / name / "node.toml"
            key = setting_line.partition(" ")[0]
            lines = [line for line in path.read_text().splitlines() if not line.startswith(key)]
            path.write_text("\n".join([setting_line, *lines]) + "\n")
        self.restart_nodes(*names)

    def route_shard_peers_through_relays(self, shard_index=0):
        """Set `self.proxy`, whose rules then apply to the links between the shard's replicas."""
        names = list_shard_nodes(shard_index)
        peer_ports = {name: get_port(self.nodes[name]["url"]) + 1 for name in names}
        node_names = {get_port(node["url"]): name for name, node in self.nodes.items()}
        self.proxy = Proxy(node_names | {port: name for name, port in peer_ports.items()})
        for name in names:
            text = (path := Path(self.nodes[name]["config_file"])).read_text()
            for port in (port for peer_name, port in peer_ports.items() if peer_name != name):
                text = text.replace(f'"{HOST}:{port}"', f'"{HOST}:{self.proxy.add_relay(name, port)}"')
            path.write_text(text)
        self.restart_nodes(*names)

    def move_site(self, shard_index, site=SITE):
        return self.accept_move(self.propose_move(shard_index, site), site)

    def propose_move(self, shard_index, site=SITE):
        proposal = self.run_operator("vendor", "propose", "--site", site, "--shard", f"shard-{shard_index}")
        return require_exit_code(proposal)["pending_sites"][site]

    def accept_move(self, proposal_sha256, site=SITE):
        return self.run_as("owner", "roster", "accept-proposal", proposal_sha256, site=site)

    def find_bytes(self, content, names):
        """Return the files in the data directories of the nodes `names` that contain `content`."""
        paths = []
        for name in names:
            for path in Path(self.nodes[name]["data_dir"]).rglob("*"):
                try:
                    if path.is_file() and content in path.read_bytes():
                        paths.append(path)
                except FileNotFoundError:
                    continue
        return paths

    def wait_until_refilled(self, leaf_count, shard_index=0, timeout_seconds=60):
        def is_refilled():
            counts = (self.read_metric(name, "shard_leaves_total") for name in list_shard_nodes(shard_index))
            return all((count or 0) >= leaf_count for count in counts)

        require_condition(
            wait_until(is_refilled, timeout_seconds), f"shard-{shard_index} has {leaf_count} leaves"
        )


@contextmanager
def start_shard_cluster(*options, dimension=7, site_count=1, plan_text=None):
    with tempfile.TemporaryDirectory() as name:
        cluster = ShardCluster(Path(name), dimension)
        cluster.plan_file = cluster.root / "plan.toml"
        cluster.plan_file.write_text(plan_text or PLAN.format(dimension=dimension))
        try:
            arguments = ("--sites", site_count, "--plan", cluster.plan_file, "--clock", CLOCK, *options)
            require_exit_code(cluster.run_command("up", *arguments))
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)
