"""What each site does during a load run. Every machine derives the same plan from the topology."""

import random
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from egressgate.admin.moves import move_node
from egressgate.cluster.topology import Node
from egressgate.errors import RefusedError
from egressgate.provision import organisation as organisation_module
from egressgate.provision.layout import PORTS_PER_NODE, Address
from tests.support.cluster import wait_until

# The length is prime, so the sites of one kind have different shards, witnesses and machines.
SITE_KINDS = (
    *("default", "scheduled", "erasing", "own-witness", "small-budget", "moved-replica", "moved-site"),
    *("restored", "object-store", "own-witness", "moved-site", "restored", "default"),
)
# Fractions of the run's duration.
MOVE_TIME_FRACTION = 0.25
RESTORE_TIME_FRACTION = 0.55
FIRST_MOVED_PORT = 14000


def get_site_index(site: str) -> int:
    return int(site.rpartition("-")[2])


def get_site_kind(site: str | None) -> str | None:
    return SITE_KINDS[get_site_index(site) % len(SITE_KINDS)] if site else None


def may_lose_disk(node: Node) -> bool:
    """Return True for one fixed member of each group, and for a site's own witness."""
    if node.site and node.role == "witness":
        return True
    index = int(node.name.rpartition("-")[2])
    return index % 4 == 0 if node.group is None else index == random.Random(node.group).randrange(3)


def plan_moves(nodes: Sequence[Node]) -> dict[Node, Node]:
    """Map each replica that moves to the same replica on a machine that has no member of its group."""
    gates, moves = [node for node in nodes if node.role == "gate"], {}
    for node in gates:
        if node.site and get_site_kind(node.site) == "moved-replica" and may_lose_disk(node):
            hosts = {gate.host for gate in gates} - {gate.host for gate in gates if gate.site == node.site}
            port = FIRST_MOVED_PORT + PORTS_PER_NODE * get_site_index(node.site)
            address = Address(random.Random(node.name).choice(sorted(hosts) or [node.host]), port)
            metrics_address = address.format_socket(2, "127.0.0.1")
            moves[node] = replace(node, host=address.host, url=address.url, metrics_address=metrics_address)
    return moves


def apply_move(directory: Path, moved_node: Node) -> None:
    """Run `node move --disk-destroyed` on this machine's copy of the site, in place of copying its output."""
    address = Address.parse_text(moved_node.url.removeprefix("https://"))
    config_file = directory / f"sites/{moved_node.site}/owner.toml"

    def try_move() -> bool:
        try:
            move_node(config_file, moved_node.name, address, None)
        except RefusedError as error:  # Another process was first, or the old copy is still running.
            return "already moved" in str(error)
        return True

    # Every machine's copy of the site must get the same serial.
    with mock.patch.object(organisation_module, "read_clock_serial", return_value=0):
        wait_until(try_move)
