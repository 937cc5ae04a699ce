"""TCP forwarders between the members of each replica group, which block, refuse or slow connections."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Iterable

from egressgate.cluster.control import Cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.transport.config import parse_address
from tests.history.background_loop import BackgroundLoop
from tests.load.proxy_setup import read_node_config, update_node_config

POLL_INTERVAL_SECONDS = 0.02
PACKET_SIZE_BYTES = 1400


class ForwardedNetwork:
    """Blocked bytes are held, as TCP would retransmit them, and arrive late once the link is healed."""

    def __init__(self, cluster: Cluster) -> None:
        """Rewrite `peer_addresses` of the cluster's replicas, which must not be running."""
        self._blocked_links: set[tuple[str, str]] = set()
        self._refused_links: set[tuple[str, str]] = set()  # By client and server.
        self._chunk_writers: dict[asyncio.StreamWriter, tuple[str, str]] = {}  # Each has carried a chunk.
        self._rates: dict[str, float] = {}  # In bytes a second, by sender. Its connections share it.
        self._idle_times: dict[str, float] = {}  # When each limited sender's queue ends.
        self._loop = BackgroundLoop()
        for node in (node for node in cluster.nodes if node.group):
            config = read_node_config(cluster.directory, node)
            addresses = config["peer_addresses"]
            for index, port in enumerate(allocate_ports(len(addresses))):
                peer = config["peer_names"][index]
                handler = functools.partial(self._forward_connection, node.name, peer, addresses[index])
                server = self._loop.run_task(asyncio.start_server(handler, LOOPBACK_HOST, port))
                self._loop.start_task(server.serve_forever())
                addresses[index] = f"{LOOPBACK_HOST}:{port}"
            update_node_config(cluster.directory, node, peer_addresses=addresses)

    def block_links(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        self._blocked_links |= set(itertools.product(senders, receivers))

    def refuse_connections(self, clients: Iterable[str], servers: Iterable[str]) -> None:
        """Refuse new connections, as a stateful firewall does. Those for chunks end, as if idle."""

        async def close_connections() -> None:
            for writer, link in list(self._chunk_writers.items()):
                if link in self._refused_links or link[::-1] in self._refused_links:
                    writer.close()

        self._refused_links |= set(itertools.product(clients, servers))
        self._loop.run_task(close_connections())

    def limit_rate(self, sender: str, bytes_per_second: float) -> None:
        self._rates[sender] = bytes_per_second

    def heal_links(self) -> None:
        self._blocked_links, self._refused_links, self._rates = set(), set(), {}

    def close(self) -> None:
        self._loop.close()

    async def _forward_connection(
        self,
        client: str,
        server: str,
        address: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if (client, server) in self._refused_links:
                return
            server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(
                self._copy_bytes((client, server), reader, server_writer),
                self._copy_bytes((server, client), server_reader, writer),
            )

    async def _copy_bytes(
        self, link: tuple[str, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(2**16)
                while link in self._blocked_links:  # noqa: ASYNC110 (the test's thread changes the set)
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
                if not data:
                    return
                if len(data) > MAX_INLINE_PAYLOAD_BYTES:
                    self._chunk_writers[writer] = link
                while data and (rate := self._rates.get(link[0])):
                    now, packet, data = time.monotonic(), data[:PACKET_SIZE_BYTES], data[PACKET_SIZE_BYTES:]
                    self._idle_times[link[0]] = (
                        max(now, self._idle_times.get(link[0], 0)) + len(packet) / rate
                    )
                    await asyncio.sleep(self._idle_times[link[0]] - now)
                    if writer.is_closing():
                        return
                    writer.write(packet)
                writer.write(data)
                await writer.drain()
