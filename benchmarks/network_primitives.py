"""CPU per TLS handshake, HTTP request and peer frame, with the product's own transport on loopback."""

import asyncio
import multiprocessing
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from egressgate.cluster.ports import allocate_ports
from egressgate.storage.group_identity import GroupIdentity
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.config import OutboundConfig, ReplicaConfig, TlsConfig
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.peer_network import TlsPeerNetwork
from egressgate.transport.router import Router
from egressgate.transport.rpc import Endpoint, call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.tls import create_client_context, create_outbound_context, create_server_context

MESSAGE_BYTES = 300
TIMEOUT_SECONDS = 60
FORK = multiprocessing.get_context("fork")
GROUP = GroupIdentity("gate", "benchmark")
KEY = generate_signing_key("benchmark", KeyType.ED25519)


class Blob(msgspec.Struct):
    data: bytes


ECHO = Endpoint("/echo", Blob, Blob, max_request_bytes=2 << 20)
SIGNED_ECHO = Endpoint("/signed-echo", Blob, Blob)


def create_group(directory: Path) -> list[ReplicaConfig]:
    authority = create_authority("benchmark")
    ports = allocate_ports(3)
    peer_addresses = [f"127.0.0.1:{port + 1}" for port in ports]
    names = [f"gate-{member_id}" for member_id in range(3)]
    return [
        ReplicaConfig(
            name=name,
            listen=f"127.0.0.1:{ports[member_id]}",
            data_directory=directory / name / "data",
            runtime_directory=directory / name / "run",
            tls=issue_tls_files(authority, directory / name, PeerIdentity("gate", name), ["127.0.0.1"]),
            member_id=member_id,
            peer_listen=peer_addresses[member_id],
            peer_addresses=peer_addresses,
            peer_names=names,
        )
        for member_id, name in enumerate(names)
    ]


def measure_handshake(
    client_context: ssl.SSLContext, server_context: ssl.SSLContext, count: int
) -> dict[str, float]:
    """Run handshakes in memory. They resume the previous session if the server issues tickets."""
    cpu_seconds = {"client": 0.0, "server": 0.0}
    session = None
    for _ in range(count):
        to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(to_client, to_server, server_hostname="127.0.0.1", session=session)
        server = server_context.wrap_bio(to_server, to_client, server_side=True)
        steps = [("client", client.do_handshake), ("server", server.do_handshake)] * 2
        for side, run_step in (*steps, ("client", client.read)):
            start = time.process_time()
            with suppress(ssl.SSLWantReadError):
                run_step()
            cpu_seconds[side] += time.process_time() - start
        if server.version() != "TLSv1.3" or server.session_reused != (session is not None):
            raise RuntimeError("the handshake did not complete as expected")
        session = client.session if server_context.num_tickets else None
    return {f"{side}_cpu_us": seconds / count * 1e6 for side, seconds in cpu_seconds.items()}


def measure_handshakes(tls: TlsConfig, count: int) -> dict[str, dict[str, float]]:
    server_context = create_server_context(tls, require_client_certificate=False)
    system_tls = msgspec.structs.replace(tls, key_exchange_group="system")
    client_contexts = {
        "tls_handshake_mutual": create_client_context(tls),
        "tls_handshake_mutual_system_group": create_client_context(system_tls),
        "tls_handshake_server_only": create_outbound_context(OutboundConfig(ca_file=tls.ca_file)),
    }
    return {
        name: measure_handshake(context, server_context, count) for name, context in client_contexts.items()
    }


class FrameEcho:
    def __init__(self, network: TlsPeerNetwork) -> None:
        self.receive_frame = network.send_frame

    def handle_partial_frame(self, member_id: int) -> None:
        """Do nothing: only complete frames are echoed."""

    def handle_disconnect(self, member_id: int) -> None:
        """The benchmark's client disconnects when it finishes."""


async def serve_echo(
    config: ReplicaConfig, context: ssl.SSLContext, report_ready: Callable[[], None]
) -> None:
    async def echo_blob(message: Blob, caller: object) -> Blob:
        return message

    router = Router()
    router.add_endpoint(ECHO, echo_blob, None)
    router.add_signed(SIGNED_ECHO, echo_blob, "benchmark", KEY)
    network = TlsPeerNetwork(config, GROUP)
    network.set_receiver(FrameEcho(network))
    async with serve_http(config.listen, router, context), network.serve_links():
        report_ready()
        await network.wait_for_failure()


@contextmanager
def start_echo_server(config: ReplicaConfig, context: ssl.SSLContext) -> Iterator[int]:
    """Yield the process ID of a server that echoes HTTP requests and frames."""
    is_ready = FORK.Event()
    process = FORK.Process(target=lambda: uvloop.run(serve_echo(config, context, is_ready.set)))
    process.start()
    try:
        if process.pid is None or not is_ready.wait(TIMEOUT_SECONDS):
            raise RuntimeError("the echo server did not start")
        yield process.pid
    finally:
        process.kill()
        process.join()


def read_cpu_seconds(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


async def measure_round_trips(
    run_round_trip: Callable[[], Awaitable[object]], expected: object, server_id: int, count: int
) -> dict[str, float]:
    """Run `count` round trips, one at a time, after one that is not measured."""
    await run_round_trip()
    start, client_start, server_start = time.perf_counter(), time.process_time(), read_cpu_seconds(server_id)
    for _ in range(count):
        if await run_round_trip() != expected:
            raise RuntimeError("the reply differs from the request")
    return {
        "latency_us": (time.perf_counter() - start) / count * 1e6,
        "client_cpu_us": (time.process_time() - client_start) / count * 1e6,
        "server_cpu_us": (read_cpu_seconds(server_id) - server_start) / count * 1e6,
    }


async def measure_http(config: ReplicaConfig, server_id: int, count: int) -> dict[str, dict[str, float]]:
    url, small, large = f"https://{config.listen}", Blob(bytes(MESSAGE_BYTES)), Blob(bytes(1 << 20))
    credentials = Credentials(KEY, "benchmark", KEY.verifier, random.SystemRandom())
    outbound_config = OutboundConfig(ca_file=config.tls.ca_file)
    async with (
        create_internal_client(config.tls, ["gate"]) as http,
        create_outbound_client(outbound_config) as outbound,
    ):
        calls = {
            "http_round_trip": (partial(call_endpoint, http, url, ECHO), small, count),
            "http_group_round_trip": (partial(GroupClient(http, [url] * 3).call, ECHO), small, count),
            "http_signed_round_trip": (
                partial(call_endpoint, outbound, url, SIGNED_ECHO, credentials=credentials),
                small,
                count,
            ),
            "http_round_trip_1_mib": (partial(call_endpoint, http, url, ECHO), large, count // 50 + 1),
        }
        return {
            name: await measure_round_trips(partial(call, blob, TIMEOUT_SECONDS), blob, server_id, call_count)
            for name, (call, blob, call_count) in calls.items()
        }


class FrameClient:
    def __init__(self, network: TlsPeerNetwork) -> None:
        self._network = network
        self._reply: asyncio.Future[bytes] = asyncio.Future()

    def exchange_frame(self, frame: bytes) -> asyncio.Future[bytes]:
        self._reply = asyncio.Future()
        self._network.send_frame(0, frame)
        return self._reply

    def receive_frame(self, member_id: int, frame: bytes) -> None:
        self._reply.set_result(frame)

    def handle_partial_frame(self, member_id: int) -> None:
        """Do nothing: only complete frames are timed."""

    def handle_disconnect(self, member_id: int) -> None:
        self._reply.set_exception(ConnectionError("the echo server disconnected"))


async def measure_frames(config: ReplicaConfig, server_id: int, count: int) -> dict[str, dict[str, float]]:
    network = TlsPeerNetwork(config, GROUP)
    client = FrameClient(network)
    network.set_receiver(client)
    small, large = bytes(MESSAGE_BYTES), bytes(1 << 20)
    async with network.serve_links(), asyncio.timeout(TIMEOUT_SECONDS):
        while not network.collect_metrics()["peers_connected"]:  # noqa: ASYNC110 - no event is exposed
            await asyncio.sleep(0.01)
        cases = {"frame_round_trip": (small, count), "frame_round_trip_1_mib": (large, count // 50 + 1)}
        return {
            name: await measure_round_trips(
                partial(client.exchange_frame, frame), frame, server_id, frame_count
            )
            for name, (frame, frame_count) in cases.items()
        }


def measure_network(directory: Path, count: int) -> dict[str, dict[str, float]]:
    configs = create_group(directory)
    results = measure_handshakes(configs[0].tls, count // 20 + 1)
    context = create_server_context(configs[0].tls, require_client_certificate=False)
    with start_echo_server(configs[0], context) as server_id:
        results |= uvloop.run(measure_http(configs[0], server_id, count))
        results |= uvloop.run(measure_frames(configs[1], server_id, count))
    return results
