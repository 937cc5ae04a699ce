"""Moves some of the vendor's nodes, with their data, as docs/addresses.md describes.

The sites have no public URL, so each old machine forwards the old address.
"""

import contextlib
import functools
import http.client
import http.server
import os
import signal
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.moves import move_node
from egressgate.admin.retirement import NodeFilesConfig, retire_node
from egressgate.cluster.control import Cluster
from egressgate.cluster.topology import Node
from egressgate.errors import InputError
from egressgate.provision.layout import PORTS_PER_NODE, Address
from egressgate.transport.config import load_config
from tests.load.site_kinds import may_lose_disk
from tests.support.cluster import wait_until

VENDOR_MOVE_TIME_FRACTION = 0.84
FIRST_MOVED_PORT = 13900
EXPORT_PORT_OFFSET = 3000


def plan_vendor_moves(nodes: Sequence[Node]) -> dict[Node, Node]:
    """Map one node of each role to the same node on a machine of the gates that has no vendor's node."""
    vendor_nodes, moves = [node for node in nodes if not node.site], {}
    hosts = sorted({node.host for node in nodes} - {node.host for node in vendor_nodes})
    for index, (role, host) in enumerate(zip(("witness", "aggregator", "model-log"), hosts, strict=False)):
        node = next(node for node in vendor_nodes if node.role == role and not may_lose_disk(node))
        address = Address(host, FIRST_MOVED_PORT + PORTS_PER_NODE * index)
        metrics_address = address.format_socket(2, "127.0.0.1")
        moves[node] = replace(node, host=host, url=address.url, metrics_address=metrics_address)
    return moves


def get_address(node: Node) -> Address:
    return Address.parse_text(node.url.removeprefix("https://"))


def export_node(cluster: Cluster, node: Node) -> None:
    """Retire `node` on this machine, and serve its retirement code and its data to the others."""
    cluster.signal_node(node.name, signal.SIGTERM)
    config = load_config(cluster.directory / node.config_file, NodeFilesConfig)
    (directory := config.data_directory.with_name("export")).mkdir()
    (directory / "code").write_text(retire_node(config))
    with contextlib.suppress(InputError):
        cluster.start_nodes([node.name])
        raise AssertionError(f"{node.name} started after its retirement")
    subprocess.run(["tar", "-cf", directory / "data.tar", "data"], cwd=directory.parent, check=True)
    server = http.server.ThreadingHTTPServer(
        (node.host, get_address(node).port + EXPORT_PORT_OFFSET),
        functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory),
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()


def apply_vendor_move(directory: Path, host: str, node: Node, moved_node: Node) -> None:
    """Run `node move` on the vendor's directory at `host`, in place of copying its output."""
    code = wait_until(lambda: _fetch_export(node, "code")).decode()
    config_file = directory / "vendor/operator.toml"
    move_node(config_file, node.name, get_address(moved_node), code, allows_direct_sites=True)
    if host == moved_node.host:
        archive = wait_until(lambda: _fetch_export(node, "data.tar"))
        subprocess.run(["tar", "-x"], input=archive, cwd=(directory / node.config_file).parent, check=True)
    os.sync()


def _fetch_export(node: Node, file_name: str) -> bytes | None:
    """Return None until `export_node` has finished."""
    connection = http.client.HTTPConnection(node.host, get_address(node).port + EXPORT_PORT_OFFSET)
    with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
        connection.request("GET", f"/{file_name}")
        return connection.getresponse().read()
    return None
