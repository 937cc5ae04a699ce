"""Reads of each node's readiness and leadership from its metrics port."""

import asyncio
from collections.abc import Sequence

from egressgate.cluster.topology import Node
from egressgate.node.event_loop import run_event_loop
from egressgate.transport.config import parse_address

PROBE_TIMEOUT_SECONDS = 2.0
MAX_CONCURRENT_PROBES = 128  # Well below the usual limit of 1,024 open files.


def find_listening_nodes(nodes: Sequence[Node]) -> set[str]:
    return set(run_event_loop(_fetch_pages(nodes, "/healthz")))


def find_members_with_leader(nodes: Sequence[Node]) -> set[str]:
    leaders = find_leaders(nodes)
    groups = {node.group for node in nodes if node.name in leaders}
    return {node.name for node in nodes if node.group in groups}


def find_ready_nodes(nodes: Sequence[Node]) -> set[str]:
    return set(run_event_loop(_fetch_pages(nodes, "/readyz")))


def find_leaders(nodes: Sequence[Node]) -> set[str]:
    return _find_replicas_with_flag(nodes, b"raft_is_leader")


def find_halted_nodes(nodes: Sequence[Node]) -> set[str]:
    return _find_replicas_with_flag(nodes, b"is_halted")


def _find_replicas_with_flag(nodes: Sequence[Node], metric: bytes) -> set[str]:
    pages = run_event_loop(_fetch_pages([node for node in nodes if node.group is not None], "/metrics"))
    return {name for name, page in pages.items() if b"\negressgate_%b 1" % metric in page}


async def _fetch_pages(nodes: Sequence[Node], path: str) -> dict[str, bytes]:
    """Return the response of each node that answers with status 200 in time, by node name."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_PROBES)
    pages = {}

    async def fetch_page(node: Node) -> None:
        try:
            async with semaphore, asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                response = await _send_request(node.metrics_address, path)
        except OSError:
            return
        if response.split(maxsplit=2)[1:2] == [b"200"]:
            pages[node.name] = response

    await asyncio.gather(*map(fetch_page, nodes))
    return pages


async def _send_request(address: str, path: str) -> bytes:
    # Fault tests poll `cluster status`, and the full HTTP client would double its start-up time.
    reader, writer = await asyncio.open_connection(*parse_address(address))
    try:
        writer.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return await reader.read()
    finally:
        writer.close()
