"""One site's releases and audits through a proxy that is short of CPU time.

    python -m benchmarks.slow_proxy [--tunnel-seconds 0.3 1]

The proxy does one thing at a time. Opening a tunnel takes --tunnel-seconds, also if its client has gone, and
passing on one read takes a twentieth of that. Each trial starts when the proxy has closed all tunnels. A
release needs four, and an audit about five.
"""

import argparse
import asyncio
import contextlib
import datetime
import json
import tempfile
import time
import tomllib
from pathlib import Path

import tomli_w

from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import load_config

READS_PER_TUNNEL = 20
TIMEOUT_SECONDS = 60


class SlowProxy:
    def __init__(self) -> None:
        self.tunnel_seconds = 0.0
        self.tunnel_count = 0
        self._cpu = asyncio.Lock()
        self._tasks: set[asyncio.Task] = set()

    def restart(self, tunnel_seconds: float) -> None:
        self.tunnel_seconds, self.tunnel_count = tunnel_seconds, 0
        for task in self._tasks:
            task.cancel()

    async def serve_tunnel(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._tasks.add(asyncio.current_task())
        self.tunnel_count += 1
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            host, _, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rpartition(":")
            await self._use_cpu(self.tunnel_seconds)
            server_reader, server_writer = await asyncio.open_connection(host, int(port))
            with contextlib.closing(server_writer):
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                await asyncio.gather(self._copy(reader, server_writer), self._copy(server_reader, writer))
        self._tasks.discard(asyncio.current_task())

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            while data := await reader.read(2**20):
                await self._use_cpu(self.tunnel_seconds / READS_PER_TUNNEL)
                writer.write(data)

    async def _use_cpu(self, seconds: float) -> None:
        async with self._cpu:
            await asyncio.sleep(seconds)


def configure_proxy(config_file: Path, proxy_url: str) -> None:
    config = tomllib.loads(config_file.read_text())
    config["outbound"]["proxy_url"] = proxy_url
    config_file.write_text(tomli_w.dumps(config))


async def run_trials(
    directory: Path, arguments: argparse.Namespace, stack: contextlib.AsyncExitStack
) -> None:
    proxy, site_directory = SlowProxy(), directory / "sites/site-0000"
    server = await asyncio.start_server(proxy.serve_tunnel, "127.0.0.1", backlog=1024)
    plan = Plan(privacy_unit="contract_id", queries=(Query(name="count", kind="count", clip_norm=1.0),))
    provision_local_cluster(directory, ClusterOptions(site_count=1, plan=plan))
    stack.callback((cluster := Cluster(directory)).stop_nodes)
    gate_files = [directory / node.config_file for node in cluster.nodes if node.site]
    for config_file in (*gate_files, auditor_file := site_directory / "auditor.toml"):
        configure_proxy(config_file, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    await asyncio.to_thread(cluster.restart_nodes)
    client = await stack.enter_async_context(ReleaseClient.from_config_file(site_directory / "releaser.toml"))
    encoded_plan, today = await client.fetch_plan(), datetime.datetime.now(datetime.UTC).date()
    windows = (today - datetime.timedelta(days=age_days) for age_days in range(35))

    async def release_count() -> str:
        totals = {"count": encode_grid_values([0])}
        report = await client.submit_totals(
            encoded_plan, totals, next(windows), timeout_seconds=TIMEOUT_SECONDS
        )
        return report.releases[0].status

    async def run_audit() -> str:
        async with open_auditor(load_config(auditor_file, AuditorConfig)) as auditor:
            return (await auditor.run_audit(timeout_seconds=TIMEOUT_SECONDS)).verdict

    for tunnel_seconds in arguments.tunnel_seconds:
        for operation in (release_count, run_audit):
            proxy.restart(0)
            await release_count()
            proxy.restart(tunnel_seconds)
            await asyncio.sleep(2)  # The last roster proof expires.
            start_time, outcome = time.monotonic(), await operation()
            seconds = round(time.monotonic() - start_time, 1)
            row = {"tunnel_seconds": tunnel_seconds, "operation": operation.__name__, "outcome": outcome}
            print(json.dumps(row | {"seconds": seconds, "tunnel_count": proxy.tunnel_count}), flush=True)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tunnel-seconds", type=float, nargs="+", default=[0.1, 0.3, 1])
    arguments = parser.parse_args()
    async with contextlib.AsyncExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="slow-proxy-"))
        await run_trials(Path(directory), arguments, stack)


if __name__ == "__main__":
    asyncio.run(main())
