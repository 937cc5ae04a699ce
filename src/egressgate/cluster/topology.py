"""The topology file: which nodes a cluster has, and where each one runs."""

from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import InputError, NotFoundError
from egressgate.owner.files import read_json_file

TOPOLOGY_FILE_NAME = "topology.json"

Role = Literal["gate", "witness", "aggregator", "model-log", "accumulator", "ingest"]


class Node(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: Role
    site: str | None
    group: str | None  # The replica group; None for a witness.
    host: str
    url: str
    metrics_address: str
    # These two are relative to the cluster directory, which can therefore be copied to other machines.
    config_file: str
    data_directory: str
    runtime_directory: str


class Topology(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    nodes: tuple[Node, ...]
    options: dict[str, str] = {}

    def select_by_name(self, names: Collection[str]) -> list[Node]:
        if unknown_names := set(names).difference(node.name for node in self.nodes):
            raise NotFoundError(f"the cluster has no node named {', '.join(sorted(unknown_names))}")
        return [node for node in self.nodes if node.name in names]

    def select_by_host(self, host: str | None) -> list[Node]:
        """Return the nodes placed on `host`, or all nodes if it is None."""
        nodes = [node for node in self.nodes if host in (None, node.host)]
        if not nodes:
            raise NotFoundError(f"the cluster has no node on host {host}")
        return nodes


def load_topology(directory: Path) -> Topology:
    if not (directory / TOPOLOGY_FILE_NAME).exists():
        raise InputError(f"{directory} is not a cluster directory: it has no {TOPOLOGY_FILE_NAME}")
    return read_json_file(directory / TOPOLOGY_FILE_NAME, Topology)
