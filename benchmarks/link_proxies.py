"""Proxies between a local cluster's clients and servers: a TCP proxy that counts and resets, and nginx."""

import asyncio
import contextlib
import math
import subprocess
import threading
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from egressgate.cluster.control import Cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.transport.config import TlsConfig, parse_address
from egressgate.transport.sockets import discard_unsent_data

_SEGMENT_SIZE_BYTES = 4096
# A single process keeps the caller's user. `user` only replaces a default group that may not exist.
_NGINX_CONFIG = """
user root; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
  access_log access.log;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp;
  scgi_temp_path tmp; proxy_ssl_protocols TLSv1.3;
  %s
}
"""


class CountingProxy:
    """Forwards TCP connections, which share one link. Its settings apply to the direction of `is_upload`.

    Like any proxy it acknowledges bytes before it has forwarded them, which hides their progress.
    """

    def __init__(self, *, is_upload: bool = True) -> None:
        self.bytes_per_second = math.inf
        self.reset_offsets: list[float] = []  # All connections are reset when `forwarded_bytes` reaches one.
        self.request_timeout_seconds = math.inf  # From a request's first byte to any byte of its reply.
        self.forwarded_bytes = self.timeout_count = 0
        self._is_upload = is_upload
        self._idle_time = 0.0
        self._connections: set[asyncio.Task[None]] = set()

    async def serve_address(self, address: str, upstream_address: str) -> asyncio.Server:
        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.ExitStack() as stack, contextlib.suppress(OSError, asyncio.CancelledError):
                self._connections.add(task := asyncio.current_task())
                stack.callback(self._connections.discard, task)
                stack.callback(_reset_connection, writer)
                upstream_reader, upstream_writer = await asyncio.open_connection(
                    *parse_address(upstream_address)
                )
                stack.callback(_reset_connection, upstream_writer)
                exchange = _Exchange()
                copies = [
                    asyncio.create_task(self._copy_bytes(exchange, reader, upstream_writer, is_upload=True)),
                    asyncio.create_task(self._copy_bytes(exchange, upstream_reader, writer, is_upload=False)),
                ]
                for copy in copies:
                    stack.callback(copy.cancel)
                await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)

        return await asyncio.start_server(serve_connection, *parse_address(address))

    async def _copy_bytes(
        self,
        exchange: "_Exchange",
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        *,
        is_upload: bool,
    ) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(_SEGMENT_SIZE_BYTES):
                if is_upload == self._is_upload and not await self._cross_link(len(data)):
                    return
                if exchange.record_segment(is_upload, loop.time()) > self.request_timeout_seconds:
                    self.timeout_count += 1
                    return
                writer.write(data)
                await writer.drain()

    async def _cross_link(self, size_bytes: int) -> bool:
        """Return False if the segment has caused a reset."""
        now = asyncio.get_running_loop().time()
        self._idle_time = max(self._idle_time, now - 0.002) + size_bytes / self.bytes_per_second
        await asyncio.sleep(self._idle_time - now)
        self.forwarded_bytes += size_bytes
        if not self.reset_offsets or self.forwarded_bytes < self.reset_offsets[0]:
            return True
        del self.reset_offsets[0]
        for connection in self._connections:
            connection.cancel()
        return False


class _Exchange:
    """Finds the start of each request inside TLS: it is the first upload after a download."""

    def __init__(self) -> None:
        self._start_time = 0.0
        self._has_reply = True

    def record_segment(self, is_upload: bool, now: float) -> float:
        """Return the age of the segment's request in seconds."""
        if is_upload and self._has_reply:
            self._start_time = now
        self._has_reply = not is_upload
        return now - self._start_time


def _reset_connection(writer: asyncio.StreamWriter) -> None:
    discard_unsent_data(writer.get_extra_info("socket"))
    writer.transport.abort()


def format_nginx_server(
    address: str, upstream_address: str, tls: TlsConfig, client_tls: TlsConfig | None = None
) -> str:
    """nginx presents `tls` to its clients, and `client_tls` to the upstream server."""
    client = (
        f"proxy_ssl_certificate {client_tls.certificate_file};"
        f" proxy_ssl_certificate_key {client_tls.key_file};"
        if client_tls
        else ""
    )
    return (
        f"server {{ listen {address} ssl; ssl_protocols TLSv1.3;"
        f" ssl_certificate {tls.certificate_file}; ssl_certificate_key {tls.key_file};"
        f" location / {{ proxy_pass https://{upstream_address}; {client} }} }}"
    )


@contextlib.contextmanager
def run_nginx(program: str, directory: Path, directives: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    """Every limit that `directives` does not set has nginx's default."""
    directory.mkdir(exist_ok=True)
    (directory / "nginx.conf").write_text(_NGINX_CONFIG % "\n".join(directives))
    with subprocess.Popen([program, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def insert_proxies(
    cluster: Cluster, group: str, proxy: CountingProxy | None, nginx_program: str | None
) -> Iterator[None]:
    """Put any `proxy`, and then nginx, at the address of each stopped node of `group`, which gets another."""
    nodes = [node for node in cluster.nodes if node.group == group]
    client_file = f"sites/{nodes[0].site}/releaser.toml" if nodes[0].site else "vendor/operator.toml"
    client_tls = _read_tls_config(cluster.directory / client_file)
    routes, servers = {}, []
    for node, port in zip(nodes, allocate_ports(len(nodes)), strict=True):
        settings = tomllib.loads((config_file := cluster.directory / node.config_file).read_text())
        node_address, nginx_address = f"{LOOPBACK_HOST}:{port}", f"{LOOPBACK_HOST}:{port + 1}"
        config_file.write_text(tomli_w.dumps(settings | {"listen": node_address}))
        if proxy is None:
            nginx_address = settings["listen"]
        else:
            routes[settings["listen"]] = nginx_address if nginx_program else node_address
        servers.append(
            format_nginx_server(nginx_address, node_address, _read_tls_config(config_file), client_tls)
        )
    is_started, is_stopped = threading.Event(), threading.Event()

    async def serve_routes() -> None:
        listeners = [await proxy.serve_address(*route) for route in routes.items()]
        is_started.set()
        await asyncio.to_thread(is_stopped.wait)
        for listener in listeners:
            listener.close()

    with contextlib.ExitStack() as stack:
        if nginx_program:
            stack.enter_context(run_nginx(nginx_program, cluster.directory / f"nginx-{group}", servers))
        serving = stack.enter_context(ThreadPoolExecutor(1)).submit(asyncio.run, serve_routes())
        serving.add_done_callback(lambda _: is_started.set())
        stack.callback(serving.result)
        stack.callback(is_stopped.set)
        is_started.wait()
        yield


def _read_tls_config(config_file: Path) -> TlsConfig:
    settings = tomllib.loads(config_file.read_text())["tls"]
    return TlsConfig(
        **{key: config_file.parent / value for key, value in settings.items() if key.endswith("_file")}
    )
