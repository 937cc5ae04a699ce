"""One site's `releaser serve`, from its send time to the shard's receipt, with open and lost connections.

On one machine, with a simulated distance to the vendor:

    python -m benchmarks.site_night local --round-trip-ms 80

On separate machines, with the network between them:

    python -m benchmarks.fleet_hosts provision --dir DIR --sites 1 --gate-hosts ... --vendor-hosts ...
    python -m benchmarks.site_night configure --dir DIR --proxy-address HOST:PORT
    egressgate cluster up --dir DIR --host HOST    # On each machine, with a copy of DIR, while `run` waits.
    python -m benchmarks.site_night run --dir DIR --proxy-address HOST:PORT    # On HOST, inside the site.

The gates reach the vendor through this program's proxy. Before each night's reading starts, it leaves their
connections open, closes them, or forgets them without a reset. The form `api` submits totals itself,
with no path check before it. Every released value is checked against a plain reference.
To time the direct path, omit `configure` and pass `--connections open`.
"""

import argparse
import asyncio
import contextlib
import datetime
import itertools
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path
from urllib.parse import urlsplit

import tomli_w

from benchmarks import workload
from benchmarks.egress_proxy import EgressProxy
from benchmarks.single_site import summarize_latencies
from egressgate.api.path_check import PATH_CHECK_LEADS_SECONDS
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.topology import load_topology
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from egressgate.transport.config import parse_address
from tests.history.background_loop import BackgroundLoop

RELEASER_FILE = "sites/site-0000/releaser.toml"
LEAD_SECONDS = int(max(PATH_CHECK_LEADS_SECONDS)) + 2
PROCESS_START_SECONDS = 4
TIMEOUT_SECONDS = 300
ROW_COUNT = 20_000


def configure_gates(arguments: argparse.Namespace) -> None:
    """Route the gates through the proxy. Idle rechecks are as rare as possible, because they reconnect."""
    for node in load_topology(arguments.dir).nodes:
        if node.role == "gate":
            path = arguments.dir / node.config_file
            config = tomllib.loads(path.read_text()) | {"recheck_interval_seconds": 3600}
            config["outbound"]["proxy_url"] = f"http://{arguments.proxy_address}"
            path.write_text(tomli_w.dumps(config))


class SiteNights:
    def __init__(self, arguments: argparse.Namespace, proxy: EgressProxy, proxy_loop: BackgroundLoop) -> None:
        self._arguments, self._proxy, self._proxy_loop = arguments, proxy, proxy_loop
        self._config_file = arguments.dir / RELEASER_FILE
        self._client = ReleaseClient.from_config_file(self._config_file)
        self._plan = workload.build_plan()

    async def run_nights(self) -> None:
        arguments, latencies = self._arguments, defaultdict(list)
        async with self._client as client:
            encoded_plan = await client.fetch_plan(TIMEOUT_SECONDS)
            ledger, today = await client.fetch_ledger(), datetime.datetime.now(datetime.UTC).date()
            windows = (today - datetime.timedelta(days=age_days) for age_days in itertools.count(1))
            windows = (each for each in windows if not ledger.is_released(each, self._plan.queries[0].name))
            await self._time_night(encoded_plan, next(windows), "api", "open")  # Loads each node's code.
            for _, *kind in itertools.product(
                range(arguments.nights), arguments.forms, arguments.connections
            ):
                latencies[" ".join(kind)].append(await self._time_night(encoded_plan, next(windows), *kind))
        for name, seconds in latencies.items():
            print(name, json.dumps(summarize_latencies(seconds)))

    async def _time_night(
        self, encoded_plan: bytes, window: datetime.date, form: str, connections: str
    ) -> float:
        client, proxy = self._client, self._proxy
        table = workload.generate_outcomes(ROW_COUNT, window.toordinal())
        async with contextlib.AsyncExitStack() as stack:
            writer = OutcomeWriter(directory := stack.enter_context(tempfile.TemporaryDirectory()), window)
            writer.write_table(table)
            writer.mark_complete()
            payloads = compute_totals(self._plan, directory).payloads
            send_time = int(time.time()) + PROCESS_START_SECONDS + (LEAD_SECONDS if form == "serve" else 0)
            if form == "serve":
                log = await stack.enter_async_context(self._run_releaser(directory, send_time))
            await asyncio.sleep(PROCESS_START_SECONDS - 2)
            if connections != "open":
                self._proxy_loop.run_task(
                    proxy.close_tunnels() if connections == "closed" else proxy.forget_tunnels()
                )
            await asyncio.sleep(send_time - 0.5 - time.time())
            await client.fetch_plan()
            await asyncio.sleep(send_time - 0.01 - time.time())
            uploaded_bytes, connection_count = proxy.uploaded_bytes, proxy.connection_count
            await asyncio.sleep(send_time - time.time())
            if form == "serve":
                # The releaser stops waiting at "logged". Repeating one query returns once it has its receipt.
                await asyncio.wait_for(log.readuntil(f"{window} is logged".encode()), TIMEOUT_SECONDS)
            timed_payloads = dict([*payloads.items()][:1]) if form == "serve" else payloads
            timed_report = await client.submit_totals(encoded_plan, timed_payloads, window)
            seconds = time.time() - send_time
        if timed_report.exit_code or timed_report.releases[0].duplicate != (form == "serve"):
            raise RuntimeError(f"window {window} was not delivered by {form}: {timed_report.releases[0]}")
        reference = workload.compute_reference(self._plan, table)
        for release in (await client.submit_totals(encoded_plan, payloads, window)).releases:
            query = self._plan.get_query(release.query)
            workload.check_values(query, release.values, reference[query.name], ROW_COUNT, release.sigma)
        traffic = {
            "uploaded_bytes": proxy.uploaded_bytes - uploaded_bytes,
            "new_connection_count": proxy.connection_count - connection_count,
        }
        print(
            json.dumps({"form": form, "connections": connections, "ms": round(1000 * seconds)} | traffic),
            flush=True,
        )
        return seconds

    @contextlib.asynccontextmanager
    async def _run_releaser(self, directory: str, send_time: int) -> AsyncIterator[asyncio.StreamReader]:
        """Run `releaser serve`, and yield its log."""
        schedule = {
            "directory": directory,
            "send_time": datetime.datetime.fromtimestamp(send_time, datetime.UTC).time(),
            "retry_interval_seconds": 2 * LEAD_SECONDS,
            "catch_up_days": 366,
        }
        path = self._config_file.with_name("scheduled-releaser.toml")
        path.write_text(tomli_w.dumps(tomllib.loads(self._config_file.read_text()) | {"schedule": schedule}))
        process = await asyncio.create_subprocess_exec(
            self._arguments.executable, "releaser", "serve", "--config", path, stderr=subprocess.PIPE
        )
        try:
            yield process.stderr
        finally:
            process.terminate()
            await process.wait()


def run_benchmark(arguments: argparse.Namespace, *, starts_cluster: bool = False) -> None:
    addresses = {
        urlsplit(node.url).netloc for node in load_topology(arguments.dir).nodes if node.role != "gate"
    }
    proxy = EgressProxy(addresses, arguments.round_trip_ms / 1000)
    with contextlib.ExitStack() as stack:
        loop = stack.enter_context(contextlib.closing(BackgroundLoop()))
        loop.run_task(asyncio.start_server(proxy.serve_tunnel, *parse_address(arguments.proxy_address)))
        if starts_cluster:
            command, options = (
                [arguments.executable, "cluster"],
                {"check": True, "stdout": subprocess.DEVNULL},
            )
            stack.callback(subprocess.run, [*command, "down", "--dir", arguments.dir], **options)
            subprocess.run([*command, "up", "--dir", arguments.dir], **options)
        asyncio.run(SiteNights(arguments, proxy, loop).run_nights())


def run_local_benchmark(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="site-night-") as directory:
        arguments.dir = Path(directory)
        provision_local_cluster(
            arguments.dir, ClusterOptions(site_count=1, plan=workload.build_plan(), epsilon=arguments.epsilon)
        )
        arguments.proxy_address = f"127.0.0.1:{allocate_ports(1)[0]}"
        configure_gates(arguments)
        run_benchmark(arguments, starts_cluster=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(required=True)
    local, configure, run = (steps.add_parser(name) for name in ("local", "configure", "run"))
    for step, function in ((local, run_local_benchmark), (configure, configure_gates), (run, run_benchmark)):
        step.set_defaults(function=function)
    for step in (configure, run):
        step.add_argument("--dir", type=Path, required=True)
        step.add_argument("--proxy-address", required=True, help="where `run` listens, as the gates reach it")
    for step in (local, run):
        states = ["open", "closed", "forgotten"]
        step.add_argument("--connections", nargs="+", choices=states, default=states)
        step.add_argument("--forms", nargs="+", choices=("serve", "api"), default=["serve"])
        step.add_argument("--nights", type=int, default=3, help="of each form and state of the connections")
        step.add_argument("--round-trip-ms", type=float, default=0, help="simulated by the proxy")
        step.add_argument(
            "--executable",
            default=Path(sys.executable).with_name("egressgate"),
            help="to time another version",
        )
    local.add_argument("--epsilon", default="1e6", help="more noise compresses less, and loosens the check")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
