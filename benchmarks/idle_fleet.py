"""What idle sites cost the vendor, behind a proxy that closes each connection after 60 s without traffic.

The vendor's nodes are real processes, and each site runs the real auditor with its default configuration. Its
gate is scripted (`scripted_site`), and last changed at a random time of the past day. As in most of a large
fleet, the sites have other witnesses than the model log. TLS ends at the nodes, so their CPU time includes
every handshake. What they use with no site at all is measured first, and reported separately.
"""

import argparse
import asyncio
import collections
import contextlib
import gc
import itertools
import json
import math
import multiprocessing
import resource
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import uvloop
from msgspec.structs import asdict, replace

from benchmarks.fleet_measurements import read_cpu_seconds, sum_metric
from benchmarks.scripted_site import ScriptedSite, Vendor
from egressgate.audit import Auditor, AuditorConfig
from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS
from egressgate.audit.watch import Watcher
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import allocate_ports
from egressgate.cluster.provisioning import provision_cluster
from egressgate.ledger.chain import Trust
from egressgate.provision.layout import Address, NodeSettings, VendorLayout
from egressgate.transport.config import write_config
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.sockets import LISTEN_BACKLOG
from tests.support.audit_site import FakeSite

HOST = "127.0.0.1"
PROXY_IDLE_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 10.0  # Polls stay inside the site, and would only saturate the client processes.
SITES_PER_CLIENT = 350  # With its tunnels, a site has about 50 descriptors open in its first minute.
FLEET_SITE_COUNT, MAX_SITE_COUNT = 34_000, 65_536


async def _serve_tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
    except asyncio.IncompleteReadError:  # A hedged request's rival has won.
        writer.close()
        return
    server_reader, server_writer = await asyncio.open_connection(HOST, port)
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")

    async def copy_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while (data := await source.read(65536)) and not target.is_closing() and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + PROXY_IDLE_TIMEOUT_SECONDS)
                target.write(data)
        target.close()

    with contextlib.closing(writer), contextlib.closing(server_writer), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(PROXY_IDLE_TIMEOUT_SECONDS) as timeout:
            await asyncio.gather(copy_bytes(reader, server_writer), copy_bytes(server_reader, writer))


class _Gate(ScriptedSite):
    async def _cross_check(self) -> None:
        """Send nothing, because the site has a real auditor."""


async def _start_site(vendor: Vendor, directory: Path, slot: int) -> tuple[_Gate, Auditor]:
    log = vendor.enrol_site(f"site-{slot}", slot, has_own_plan=True)
    gate = _Gate(vendor, log)
    await gate.open_connections(is_witnessed=True)
    gate_http = FakeSite(Path(tempfile.mkdtemp(dir=directory)), log)
    gate_http.requests = collections.deque(maxlen=0)
    write_config(gate_http.config.trust_file, Trust(gate_http.trust.site, vendor.config.model_log))
    fields = asdict(gate_http.config) | {"model_log_urls": vendor.config.model_log_urls}
    del fields["cross_check_interval_seconds"]
    config = replace(AuditorConfig(**fields), outbound=vendor.outbound)
    return gate, Auditor(config, gate_http, PooledHttpClient(vendor.context, vendor.outbound))


async def _run_sites(directory: Path, slots: Sequence[int], pipe) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    proxy = await asyncio.start_server(_serve_tunnel, HOST, 0, backlog=LISTEN_BACKLOG)
    vendor = Vendor(directory / "vendor")
    vendor.outbound = replace(vendor.outbound, proxy_url=f"http://{HOST}:{proxy.sockets[0].getsockname()[1]}")
    sites, verdicts = [], collections.Counter()
    async with asyncio.TaskGroup() as tasks:
        for slot in slots:
            sites.append(site := await _start_site(vendor, directory, slot))
            watcher = Watcher(site[1], lambda report: verdicts.update([report.verdict]))
            tasks.create_task(watcher.run(POLL_INTERVAL_SECONDS, QUORUM_TIMEOUT_SECONDS))
            # A full collection would stop all of this process's sites for longer than an auditor's timeout.
            gc.collect()
            gc.freeze()
        pipe.send(None)
        await asyncio.to_thread(pipe.recv)
        pipe.send(verdicts)


def _run_client(*arguments) -> None:
    uvloop.run(_run_sites(*arguments))


def provision_vendor(directory: Path, runtime_root: str) -> Cluster:
    addresses = (Address(HOST, port) for port in allocate_ports(14))
    first, second, shard, model_log = (tuple(itertools.islice(addresses, count)) for count in (4, 4, 3, 3))
    layout = VendorLayout(
        name="vendor.example",
        witness_groups=(first, second),
        shards=(shard,),
        model_log=model_log,
        settings=NodeSettings(runtime_root=runtime_root),
    )
    provision_cluster(directory, layout, [])
    return Cluster(directory)


def measure_rates(nodes: Sequence[NodeStatus], duration_seconds: float) -> dict[str, list[float]]:
    """Return the CPU seconds and the HTTP requests of each node, for each second."""
    request_counts = [sum_metric([node], "http_requests_total") for node in nodes]
    cpu_before = read_cpu_seconds(node.pid for node in nodes)
    time.sleep(duration_seconds)
    cpu_after = read_cpu_seconds(cpu_before)
    return {
        node.name: [
            (cpu_after[node.pid] - cpu_before[node.pid]) / duration_seconds,
            (sum_metric([node], "http_requests_total") - request_count) / duration_seconds,
        ]
        for node, request_count in zip(nodes, request_counts, strict=True)
    }


def summarize_rates(rates: dict, empty_rates: dict, site_count: int) -> dict:
    cores, requests = (
        {name: (rates[name][index] - empty_rates[name][index]) / site_count for name in rates}
        for index in range(2)
    )
    return {
        "requests_per_site_minute": round(60 * sum(requests.values()), 2),
        "cpu_ms_per_site_minute": round(60e3 * sum(cores.values()), 2),
        f"cores_for_{FLEET_SITE_COUNT}": round(FLEET_SITE_COUNT * sum(cores.values()), 2),
        "cores_without_sites": round(sum(rate[0] for rate in empty_rates.values()), 3),
        f"cores_and_requests_per_second_for_{MAX_SITE_COUNT}": {
            name: (round(MAX_SITE_COUNT * cores[name], 2), round(MAX_SITE_COUNT * requests[name]))
            for name in rates
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=1000)
    parser.add_argument("--warm-up-seconds", type=float, default=70, help="until the first connections close")
    parser.add_argument("--seconds", type=float, default=250, help="of each round")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="idle-fleet-")))
        cluster = provision_vendor(
            directory, stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        )
        stack.callback(cluster.stop_nodes)
        cluster.restart_nodes(60)
        nodes, pipes = cluster.get_status(), []
        empty_rates = measure_rates(nodes, min(30, arguments.seconds))
        slots, client_count = range(1, 2 * arguments.sites, 2), math.ceil(arguments.sites / SITES_PER_CLIENT)
        for index in range(client_count):
            pipe, client_pipe = multiprocessing.Pipe()
            client_arguments = (directory, slots[index::client_count], client_pipe)
            (process := multiprocessing.Process(target=_run_client, args=client_arguments)).start()
            stack.callback(process.join)
            stack.callback(process.kill)
            client_pipe.close()  # If the client fails, `recv` then raises EOFError.
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        time.sleep(arguments.warm_up_seconds)
        for _ in range(arguments.rounds):
            cpu_before = read_cpu_seconds(client.pid for client in multiprocessing.active_children())
            summary = summarize_rates(measure_rates(nodes, arguments.seconds), empty_rates, arguments.sites)
            summary["client_cores"] = [
                round((seconds - cpu_before[pid]) / arguments.seconds, 2)
                for pid, seconds in read_cpu_seconds(cpu_before).items()
            ]
            print(json.dumps(summary), flush=True)
        for pipe in pipes:
            pipe.send(None)
        print(json.dumps({"reported_verdicts": sum((pipe.recv() for pipe in pipes), collections.Counter())}))


if __name__ == "__main__":
    main()
