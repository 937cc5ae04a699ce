"""All sites upload one file at once over the adapter night's links: the chunk transfer against plain TCP.

    python -m benchmarks.shared_link [--sites 340] [--faults none loss zone] [--modes chunks plain]

The senders are the product's transfer, hedges, HTTP and TLS. The three receivers only note the chunks, and
there is no gate, so five cores can fill the vendor's link. "plain" is one request on one open connection.
It needs root, cc, tc and nft. Copies include headers and dropped packets, so one copy is about 1.03.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import mmap
import multiprocessing
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from unittest import mock

import msgspec
import uvloop

from benchmarks.adapter_night import links
from benchmarks.adapter_night.arguments import add_fleet_arguments, list_fleet
from benchmarks.adapter_night.inputs import count_payload_bytes
from benchmarks.adapter_night.nodes import provision_nodes
from egressgate.api.payloads import MissingChunks
from egressgate.cluster.control import Cluster
from egressgate.gate.config import GateConfig
from egressgate.ledger.payload_file import PayloadFile, count_chunks, describe_payload
from egressgate.shard.config import ShardConfig
from egressgate.transport import http_connection
from egressgate.transport.call_history import CallHistory
from egressgate.transport.chunk_transfer import FileUpload, deliver_files
from egressgate.transport.config import load_config
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.router import Router
from egressgate.transport.rpc import Call, Endpoint, call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS
from egressgate.transport.tls import create_server_context
from egressgate.transport.transfer_window import DeliveryPath

# Each is the time after the start at which it begins, and its nftables rules.
FAULTS = {
    "none": (0.0, ""),
    "loss": (0.0, "numgen random mod 1000 < 5 drop;"),
    "zone": (2.5, "ip daddr 198.51.100.1 drop; ip saddr 198.51.100.1 drop;"),
}
_LEAD_SECONDS = 3.0
_COMPUTING_SECONDS = (0.4, 1.0)  # The range of a site's time for its reading and noise.
_ENTRIES_BYTES = 10_000


class UploadedRange(msgspec.Struct):
    site_index: int
    start: int
    data: bytes


UPLOAD = Endpoint("/upload-chunks", UploadedRange, MissingChunks, 2**28)
SEND_ENTRIES = Endpoint("/entries", bytes, bytes)


async def receive_ranges(config: ShardConfig, chunk_count: int, received_flags: mmap.mmap) -> None:
    """The receivers share `received_flags`, as if each forwarded its chunks at once."""

    async def record_range(message: UploadedRange, _: object) -> MissingChunks:
        offset = message.site_index * chunk_count
        for index in range(count_chunks(len(message.data))):
            received_flags[offset + message.start + index] = 1
        return MissingChunks(
            indexes=[each for each in range(chunk_count) if not received_flags[offset + each]]
        )

    async def accept_entries(_entries: bytes, _: object) -> bytes:
        return b""

    (router := Router()).add_endpoint(UPLOAD, record_range, None)
    router.add_endpoint(SEND_ENTRIES, accept_entries, None)
    context = create_server_context(config.tls, require_client_certificate=False)
    async with serve_http(config.listen, router, context):
        await asyncio.Event().wait()


async def run_site(
    pipe: Connection,
    site_index: int,
    config: GateConfig,
    urls: list[str],
    file: PayloadFile,
    round_trip_seconds: float,
) -> None:
    path = DeliveryPath(round_trip_seconds)  # As in a gate, it lasts from one night to the next.

    async def time_upload(mode: str, start_time: float, delay_seconds: float) -> float:
        async def send_range(chunks: range, route: RangeRoute) -> list[int]:
            offsets = file.locate_chunks(chunks)
            message = UploadedRange(site_index, chunks.start, bytes(offsets.stop - offsets.start))
            call = Call(UPLOAD, message, None)
            return (await client.send_call(call, CALL_TIMEOUT_SECONDS, route=route)).indexes

        async with create_outbound_client(config.outbound) as http:
            path.avoidance_end_times.clear()  # They would end before the next night.
            history = CallHistory(random.Random(site_index))
            client, url = (
                ShardClient(http, urls, None, history, fails_fast=True),
                history.shuffle_targets(urls)[0],
            )

            http.open_connection(url, path.count_connections(file.chunk_count))
            await asyncio.sleep(start_time + delay_seconds - time.time())
            await client.call(SEND_ENTRIES, bytes(_ENTRIES_BYTES), MAX_CALL_SECONDS)
            if mode == "plain":
                message = UploadedRange(site_index, 0, bytes(file.size_bytes))
                with mock.patch.object(http_connection, "enable_pacing"):
                    await call_endpoint(http, url, UPLOAD, message, 3 * MAX_CALL_SECONDS)
            else:
                uploads = [FileUpload(file.chunk_count, send_range)]
                await deliver_files(uploads, history.shuffle_targets(urls), path)
            return time.time() - start_time

    while True:
        pipe.send(await time_upload(*await asyncio.to_thread(pipe.recv)))


def start_process(host: str, function: object, *arguments: object) -> None:
    def run_on_host() -> None:
        links.enter_host(host)
        uvloop.run(function(*arguments))

    multiprocessing.get_context("fork").Process(target=run_on_host, daemon=True).start()


@contextlib.contextmanager
def filter_packets(rules: str) -> Iterator[None]:
    command = ["ip", "netns", "exec", "vendor-router", "nft"]
    table = f"table ip faults {{ chain forward {{ type filter hook forward priority 0; {rules} }}; }}"
    subprocess.run([*command, table], check=True)
    yield
    subprocess.run([*command, "delete table ip faults"], check=True)


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    sites = list_fleet(directory, directory, arguments)
    file = describe_payload(bytes(count_payload_bytes(sites[0].build_plan())))
    site_links = [site.link for site in sites]
    links.create_links(site_links, directory, "site-router", "vendor-router", arguments.mtu)
    links.limit_vendor_rate("vendor-router", arguments.vendor_mbit, arguments.mtu)
    provision_nodes(directory, sites[:1], ("vendor0", "vendor1", "vendor2"), arguments)
    nodes = Cluster(directory).nodes
    replicas = [node for node in nodes if node.group == "shard-0"]
    gate_config = load_config(directory / next(node for node in nodes if node.site).config_file, GateConfig)
    received_flags, pipes = mmap.mmap(-1, arguments.sites * file.chunk_count), []
    for node in replicas:
        config = load_config(directory / node.config_file, ShardConfig)
        start_process(node.host, receive_ranges, config, file.chunk_count, received_flags)
    urls = [node.url for node in replicas]
    for index, link in enumerate(site_links):
        pipe, child_pipe = multiprocessing.Pipe()
        start_process(
            link.host, run_site, child_pipe, index, gate_config, urls, file, link.round_trip_ms / 1000
        )
        child_pipe.close()
        pipes.append(pipe)

    for fault, _, mode in itertools.product(arguments.faults, range(arguments.repeats), arguments.modes):
        if (fault, mode) == ("zone", "plain"):
            continue  # It would never end.
        received_flags[:] = bytes(len(received_flags))
        start_time, (delay_seconds, rules) = time.time() + _LEAD_SECONDS, FAULTS[fault]
        for pipe, link in zip(pipes, site_links, strict=True):
            # In a night, the roster's proof and the cosignatures take two round trips first.
            pipe.send((mode, start_time, random.uniform(*_COMPUTING_SECONDS) + 2 * link.round_trip_ms / 1000))
        time.sleep(_LEAD_SECONDS - 0.1)
        initial_bytes = links.read_sent_bytes(site_links)
        time.sleep(delay_seconds)
        with filter_packets(rules):
            seconds = [round(pipe.recv(), 2) for pipe in pipes]
        byte_counts = zip(links.read_sent_bytes(site_links), initial_bytes, strict=True)
        copies = [round((end - start) / file.size_bytes, 3) for end, start in byte_counts]
        ranked = sorted(zip(seconds, site_links, strict=True), key=lambda each: each[0])
        result = {
            "fault": fault,
            "mode": mode,
            "p50_seconds": ranked[len(ranked) // 2][0],
            "p99_seconds": ranked[len(ranked) * 99 // 100][0],
            "copies": round(sum(copies) / len(copies), 3),
            "max_site_copies": max(copies),
            "max_seconds_by_round_trip_ms": dict(
                sorted({link.round_trip_ms: each for each, link in ranked}.items())
            ),
        }
        print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_fleet_arguments(parser)
    parser.add_argument("--modes", nargs="+", choices=("chunks", "plain"), default=["chunks", "plain"])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["none"])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    links.enter_emulated_network(__spec__.name, arguments.mtu)
    with tempfile.TemporaryDirectory(prefix="shared-link-") as directory:
        run_benchmark(arguments, Path(directory))


if __name__ == "__main__":
    main()
