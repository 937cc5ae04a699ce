"""A gate keeps sending releases over connections that the vendor's former authority certified, after its
replacement has ended.

Trigger: before the replacement, a proxy terminates the gate's connections to the shard with certificates
of the former authority. All four steps of docs/keys.md then succeed, with SIGHUP. From then on the proxy
only tunnels new connections. With `control`, the gate is also restarted.
Cause: node/runner.py, `_serve_node`, reloads the outbound context but has no closer for its pool, and
`_update_authorities` compares only `tls.ca_file`. `PooledHttpClient` keeps connections without any
timeout.
"""

import asyncio
import contextlib
import ssl

from access_support import (
    IS_CONTROL,
    copy_path,
    create_client_context,
    get_vendor_directory,
    list_vendor_nodes,
    reload_certificates,
    require_condition,
    require_exit_code,
    restart_gate,
    run_scenario,
)
from support import GATES, HOST, SHARDS, Proxy, get_port, start_cluster


class TerminatingProxy(Proxy):
    """Routes new connections for the ports in `terminator_ports` through a TLS server, and records their requests."""

    def __init__(self, node_names):
        super().__init__(node_names)
        self.terminator_ports, self.requests = {}, bytearray()

    def add_terminator(self, port, tls_directory):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tls_directory / "certificate.pem", tls_directory / "key.pem")
        start = asyncio.start_server(
            lambda reader, writer: self.relay_plaintext(port, reader, writer), HOST, 0, ssl=context
        )
        own_port = asyncio.run_coroutine_threadsafe(start, self.loop).result().sockets[0].getsockname()[1]
        self.terminator_ports[port], self.node_names[own_port] = own_port, self.node_names[port]

    async def serve_relay(self, source, port, reader, writer, greeting=b""):
        await super().serve_relay(source, self.terminator_ports.get(port, port), reader, writer, greeting)

    async def relay_plaintext(self, port, reader, writer):
        """Like a reverse proxy, it opens another upstream connection if the shard has closed the last one."""
        self.tasks.add(asyncio.current_task())
        reply_task = upstream_writer = None

        async def forward_replies(upstream_reader):
            with contextlib.suppress(OSError):
                while data := await upstream_reader.read(1 << 20):
                    writer.write(data)

        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if reply_task is None or reply_task.done():
                    upstream_reader, upstream_writer = await asyncio.open_connection(
                        HOST, port, ssl=create_client_context()
                    )
                    reply_task = asyncio.create_task(forward_replies(upstream_reader))
                self.requests += data
                upstream_writer.write(data)
        writer.close()


def check_scenario():
    with start_cluster() as cluster:
        cluster.proxy = proxy = TerminatingProxy(cluster.proxy.node_names)
        for name in SHARDS:
            proxy.add_terminator(
                get_port(cluster.nodes[name]["url"]),
                copy_path(cluster, get_vendor_directory(cluster) / name / "tls", f"{name}-tls"),
            )
        cluster.route_gates_through_proxy()
        require_exit_code(cluster.release_window())
        require_condition(
            b"/v1/deliver" in proxy.requests, "the proxy reads deliveries before the replacement"
        )

        digest = require_exit_code(
            cluster.run_as("operator", "vendor", "renew-certificates", "--new-authority")
        )["authority_sha256"]
        reload_certificates(cluster, *list_vendor_nodes(cluster))
        require_exit_code(cluster.run_as("operator", "vendor", "distrust-authority"))
        reload_certificates(cluster, *list_vendor_nodes(cluster))
        proxy.terminator_ports.clear()
        require_exit_code(cluster.run_as("owner", "roster", "accept-proposal", digest), 75)
        reload_certificates(cluster, *GATES)
        require_exit_code(cluster.run_as("owner", "roster", "accept-proposal", digest))
        require_exit_code(cluster.run_as("operator", "vendor", "end-overlap"))
        reload_certificates(cluster, *list_vendor_nodes(cluster))
        if IS_CONTROL:
            restart_gate(cluster)

        proxy.requests.clear()
        for _ in range(3):
            require_exit_code(cluster.release_window())
        delivery_count = proxy.requests.count(b"POST /v1/deliver ")
        return (
            not delivery_count,
            "no delivery reaches a server of the former authority",
            f"it read {delivery_count} deliveries of 3 releases",
        )


run_scenario(check_scenario)
