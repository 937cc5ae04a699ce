"""Name lookups, listeners, trust anchors, and what the HTTP client does with its connections for a call."""

import asyncio
import contextlib
import math
import random
import socket
import ssl
import threading
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from egressgate.admin import doctor_checks
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.transport import http_connector, resolver, system_roots
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.certificates import create_authority
from egressgate.transport.config import OutboundConfig
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import PooledHttpClient, create_internal_client, create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, RequestMonitor
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.sockets import create_listener, race_addresses, read_transfer_state
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from egressgate.transport.tls import create_outbound_context, create_server_context
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text, wait_until
from tests.unit.transport.test_peer_network import drop_incoming_packets

HOST = "gate.example.test"


class NameServer:
    """Replaces the system's lookups. Each one waits until `is_answering` is set."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.is_answering = threading.Event()
        self.address: str | None = "127.0.0.1"
        self.lookup_count = 0
        monkeypatch.setattr(resolver, "look_up_host", self._look_up_host)

    def _look_up_host(self, host: str, port: int, flags: int = 0) -> list[resolver.SocketAddress]:
        if not flags:
            self.lookup_count += 1
            if self.is_answering.wait(WAIT_TIMEOUT_SECONDS) and self.address:
                return [(socket.AF_INET, (self.address, port))]
        raise socket.gaierror("unknown name")


@contextlib.asynccontextmanager
async def serve_echo(
    organisation: Organisation, ca_text: bytes = b""
) -> AsyncIterator[tuple[PooledHttpClient, str]]:
    server_tls, client_tls, router = organisation.issue_server(), organisation.issue_client(), Router()
    for tls in (server_tls, client_tls) if ca_text else ():
        tls.ca_file.write_bytes(ca_text)
    router.add_endpoint(ECHO, echo_text, ["releaser"])
    context = create_server_context(server_tls, require_client_certificate=True)
    async with (
        serve_http("127.0.0.1:0", router, context) as server,
        create_internal_client(client_tls, ["gate"]) as http,
    ):
        yield http, f"https://127.0.0.1:{server.port}"


def test_timeouts_name_a_slow_lookup_and_do_not_repeat_it(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        async with create_outbound_client(OutboundConfig()) as http:
            for _ in range(3):
                with pytest.raises(UnavailableError, match=rf"name lookup \(DNS\) of {HOST} did not finish"):
                    await http.send_request(f"https://{HOST}", Request("GET", "/"), 0.01)
            await wait_until(lambda: name_server.lookup_count)

    name_server = NameServer(monkeypatch)
    uvloop.run(run())
    name_server.is_answering.set()
    assert name_server.lookup_count == 1


def test_last_address_applies_only_while_lookups_are_slow_or_fail(monkeypatch: pytest.MonkeyPatch) -> None:
    async def get_address() -> str:
        return (await host_resolver.resolve_host(HOST, 443))[0][1][0]

    async def run() -> None:
        name_server.is_answering.set()
        assert await get_address() == "127.0.0.1"
        name_server.address = None
        assert await get_address() == "127.0.0.1"
        await wait_until(lambda: not host_resolver._lookups)
        name_server.is_answering.clear()
        name_server.address = "127.0.0.2"
        assert await get_address() == "127.0.0.1"
        name_server.is_answering.set()
        await wait_until(lambda: not host_resolver._lookups)
        assert await get_address() == "127.0.0.2"

    name_server, host_resolver = NameServer(monkeypatch), resolver.Resolver()
    uvloop.run(run())


@pytest.mark.parametrize(
    ("address", "warning_seconds", "expected_status"),
    [("127.0.0.1", 3600, "ok"), ("127.0.0.1", 0, "warning"), (None, 3600, "failed")],
)
def test_doctor_reports_a_slow_or_failed_lookup(
    monkeypatch: pytest.MonkeyPatch, address: str | None, warning_seconds: float, expected_status: str
) -> None:
    name_server = NameServer(monkeypatch)
    name_server.address = address
    name_server.is_answering.set()
    monkeypatch.setattr(doctor_checks, "LOOKUP_WARNING_SECONDS", warning_seconds)
    (check,) = asyncio.run(doctor_checks.check_host_names([HOST, "127.0.0.1", "::1", HOST]))
    assert (check.subject, check.status) == (HOST, expected_status)
    assert "name lookup (DNS)" in check.detail


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
def test_listener_on_the_ipv6_wildcard_accepts_ipv4(monkeypatch: pytest.MonkeyPatch) -> None:
    def bind_loopback(tcp_socket: socket.socket, address: tuple[str, int]) -> None:
        bind_socket(tcp_socket, ("::ffff:127.0.0.1", address[1]))  # Keeps the test off other interfaces.

    async def run() -> None:
        async with await create_listener("[::]:0", asyncio.Protocol, None) as listener:
            _, writer = await asyncio.open_connection("127.0.0.1", listener.sockets[0].getsockname()[1])
            assert listener.sockets[0].family == socket.AF_INET6
            writer.close()

    bind_socket = socket.socket.bind
    monkeypatch.setattr(socket.socket, "bind", bind_loopback)
    asyncio.run(run())


def test_intermediate_authority_is_trusted_without_its_root(
    organisation: Organisation, tmp_path: Path
) -> None:
    root = create_authority("root")

    def issue_intermediate(member: Organisation) -> bytes:
        own = member.authority.certificate
        builder = x509.CertificateBuilder(
            root.certificate.subject,
            own.subject,
            own.public_key(),
            own.serial_number,
            extensions=list(own.extensions),
        )
        builder = builder.not_valid_before(own.not_valid_before_utc).not_valid_after(own.not_valid_after_utc)
        return builder.sign(root.key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    async def run() -> None:
        sibling = Organisation(tmp_path / "sibling")
        async with (
            serve_echo(organisation, issue_intermediate(organisation)) as (http, url),
            serve_echo(sibling, issue_intermediate(sibling)) as (_, sibling_url),
        ):
            assert await ShardClient(http, [url]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            with pytest.raises(AuthorizationError, match="was refused"):
                await http.send_request(sibling_url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)

    uvloop.run(run())


def test_call_replaces_forgotten_connections_and_none_is_used_again(organisation: Organisation) -> None:
    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            await asyncio.gather(
                *(http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS) for _ in range(3))
            )
            forgotten_connections = list(http._pools[url].connections)
            for connection in forgotten_connections:
                drop_incoming_packets(connection.transport.get_extra_info("socket"))
            assert await ShardClient(http, [url]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            await wait_until(lambda: http._pools[url].connections.isdisjoint(forgotten_connections))

    uvloop.run(run())


def test_probe_replaces_only_forgotten_idle_connections(organisation: Organisation) -> None:
    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            urls = [f"{url}/forgotten", f"{url}/healthy"]
            for each in urls:
                await http.send_request(each, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
            (forgotten,), (healthy,) = pools = [http._pools[each].connections for each in urls]
            drop_incoming_packets(forgotten.detector.socket)
            for each in urls:
                http.open_connection(each)
            await wait_until(lambda: pools[0] - {forgotten} and healthy.detector.probe_time == math.inf)
            assert (len(pools[0]), pools[1]) == (1, {healthy})

    uvloop.run(run())


def test_request_after_an_unanswered_probe_reports_its_loss_at_once(organisation: Organisation) -> None:
    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
            (detector,) = (each.detector for each in http._pools[url].connections)
            drop_incoming_packets(detector.socket)
            detector.start_probes(asyncio.get_running_loop().time())
            await wait_until(lambda: read_transfer_state(detector.socket).silence_seconds > 1.5)
            monitor = RequestMonitor(wake_caller=mock.Mock())
            task = asyncio.create_task(http.send_request(url, Request("GET", "/", monitor=monitor), 1))
            await asyncio.sleep(0)
            monitor.wake_caller.assert_called_once()
            assert monitor.read_progress().loss_time < asyncio.get_running_loop().time()
            task.cancel()

    uvloop.run(run())


def test_repeat_that_overtakes_its_original_replaces_other_servers_connections(
    organisation: Organisation,
) -> None:
    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            for each in (f"{url}/other", url):
                request = Request("GET", "/", needs_new_connection=True)
                await http.send_request(each, request, WAIT_TIMEOUT_SECONDS)
            (other_connection,) = other_connections = http._pools[f"{url}/other"].connections
            drop_incoming_packets(next(iter(http._pools[url].connections)).detector.socket)
            assert await ShardClient(http, [url]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            assert other_connection not in other_connections
            await wait_until(lambda: other_connections)

    uvloop.run(run())


def test_repeat_with_several_requests_opens_one_connection_and_closes_the_lost_one(
    organisation: Organisation,
) -> None:
    async def run() -> None:
        async def send_requests(attempt: Attempt[str]) -> None:
            for _ in range(3):
                await attempt.bind_client(http).send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
                connections.update(http._pools[url].connections)

        async with serve_echo(organisation) as (http, url):
            await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
            (forgotten,) = connections = set(http._pools[url].connections)
            drop_incoming_packets(forgotten.detector.socket)
            history = CallHistory(random.Random(0))
            await run_call(history, [Candidate(url)], send_requests, WAIT_TIMEOUT_SECONDS, fan_out="all")
            assert len(connections) == 2
            await wait_until(forgotten.transport.is_closing)

    uvloop.run(run())


def test_connect_that_succeeds_ends_the_lost_ones(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lose_first_connects(
        addresses: list[resolver.SocketAddress], sockets: list[socket.socket]
    ) -> socket.socket:
        if len(lost_connects) == 2:
            return await race_addresses(addresses, sockets)
        with socket.socket() as tcp_socket:
            sockets.append(tcp_socket)
            lost_connects.append(asyncio.Future())
            return await lost_connects[-1]

    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            assert await ShardClient(http, [url]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            assert [each.cancelled() for each in lost_connects] == [True, True]

    lost_connects: list[asyncio.Future[socket.socket]] = []
    monkeypatch.setattr(http_connector, "race_addresses", lose_first_connects)
    uvloop.run(run())


def test_connect_that_succeeds_spares_one_that_has_a_further_address(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def resolve_host(
        _resolver: object, host: str, port: int, **_: object
    ) -> list[resolver.SocketAddress]:
        return [(listener.family, listener.getsockname()), (socket.AF_INET, ("127.0.0.1", port))]

    async def run() -> None:
        async def call_after(delay_seconds: float) -> Text:
            await asyncio.sleep(delay_seconds)
            return await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS)

        async with serve_echo(organisation) as (http, url):
            assert await asyncio.gather(call_after(0), call_after(0.02)) == [Text("a")] * 2

    monkeypatch.setattr(resolver.Resolver, "resolve_host", resolve_host)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        drop_incoming_packets(listener)
        uvloop.run(run())


def test_straggler_whose_first_address_drops_packets_is_awaited(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def resolve_host(
        _resolver: object, host: str, port: int, **_: object
    ) -> list[resolver.SocketAddress]:
        return [(listener.family, listener.getsockname()), (socket.AF_INET, ("127.0.0.1", port))]

    async def run() -> None:
        async def send_request(attempt: Attempt[str]) -> Text:
            if attempt.target != url:
                return Text("a")
            return await call_endpoint(
                attempt.bind_client(http), url, ECHO, Text("a"), attempt.timeout_seconds
            )

        async with serve_echo(organisation) as (http, url):
            answers = await run_call(
                CallHistory(random.Random(0)),
                [Candidate("quorum"), Candidate(url)],
                send_request,
                WAIT_TIMEOUT_SECONDS,
                fan_out="all",
                straggler_seconds=WAIT_TIMEOUT_SECONDS,
            )
            assert answers.errors == {} and url in answers.replies

    monkeypatch.setattr(resolver.Resolver, "resolve_host", resolve_host)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        drop_incoming_packets(listener)
        uvloop.run(run())


@pytest.mark.parametrize("is_hello_acknowledged", [False, True])
def test_connection_that_is_forgotten_in_its_handshake_is_replaced(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, is_hello_acknowledged: bool
) -> None:
    async def connect_first_to_listener(addresses: list[resolver.SocketAddress], _: object) -> socket.socket:
        tcp_socket = await race_addresses(
            addresses if sockets else [(listener.family, listener.getsockname())]
        )
        sockets.append(stack.enter_context(tcp_socket.dup()))
        if len(sockets) == 1 and not is_hello_acknowledged:
            drop_incoming_packets(tcp_socket)
        return tcp_socket

    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            task = asyncio.create_task(ShardClient(http, [url]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS))
            if is_hello_acknowledged:
                await wait_until(lambda: sockets and read_transfer_state(sockets[0]).acknowledged_bytes > 1)
                # A server that is only slow answers the keepalive probes, and keeps its one handshake.
                await asyncio.wait([task], timeout=1.6)
                assert len(sockets) == 1
                drop_incoming_packets(sockets[0])
            assert (await task, len(sockets)) == (Text("a"), 2)

    sockets: list[socket.socket] = []
    monkeypatch.setattr(http_connector, "race_addresses", connect_first_to_listener)
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        uvloop.run(run())


def test_slow_reply_shows_progress() -> None:
    async def send_slowly(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        while monitor.read_progress().transfer_seconds < MIN_OVERDUE_SECONDS:
            writer.write(bytes(5000))
            await asyncio.sleep(0.01)
        writer.close()

    async def run() -> None:
        async with (
            await asyncio.start_server(send_slowly, "127.0.0.1", 0) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url, request = (
                f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",
                Request("GET", "/", monitor=monitor),
            )
            assert (await http.send_request(url, request, WAIT_TIMEOUT_SECONDS)).body

    monitor = RequestMonitor()
    uvloop.run(run())


def test_requests_that_time_out_share_one_pending_handshake() -> None:
    async def run() -> None:
        async with create_outbound_client(OutboundConfig()) as http:
            for _ in range(4):
                monitor = RequestMonitor()
                request = Request("GET", "/", needs_new_connection=True, monitor=monitor)
                task = asyncio.create_task(http.send_request(url, request, WAIT_TIMEOUT_SECONDS))
                await wait_until(lambda each=monitor: getattr(each.read_progress(), "is_in_handshake", False))
                task.cancel()
                await asyncio.wait([task])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        uvloop.run(run())
        listener.setblocking(False)
        listener.accept()[0].close()
        with pytest.raises(BlockingIOError):
            listener.accept()


@pytest.mark.parametrize("iteration_count", range(4))
def test_connection_that_closes_just_after_its_handshake_fails_the_request(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, iteration_count: int
) -> None:
    async def open_and_close(*arguments: Any) -> Any:
        connection = await open_connection(*arguments)
        connection.transport.abort()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        return connection

    async def run() -> None:
        async with serve_echo(organisation) as (http, url):
            with pytest.raises(UnavailableError, match="closed the connection"):
                await http.send_request(
                    url, Request("GET", "/", monitor=RequestMonitor()), WAIT_TIMEOUT_SECONDS
                )

    open_connection = http_connector.Handshake._open_connection
    monkeypatch.setattr(http_connector.Handshake, "_open_connection", open_and_close)
    uvloop.run(run())


def test_request_uses_the_connection_that_was_opened_for_it(tmp_path: Path) -> None:
    async def run() -> None:
        async with serve_echo(Organisation(tmp_path)) as (http, url):
            http.open_connection("no URL")
            http.open_connection(url)
            server = http._pools[url]
            handshake = server.spare_handshake
            await wait_until(lambda: handshake.read_progress().is_in_handshake)
            for _ in range(2):
                http.open_connection(url)
                assert await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
                assert (server.connections, server.spare_handshake) == ({handshake.task.result()}, None)

    uvloop.run(run())


def test_concurrent_requests_use_the_connections_that_were_opened_for_them(tmp_path: Path) -> None:
    async def run() -> None:
        async with serve_echo(Organisation(tmp_path)) as (http, url):
            for _ in range(2):
                http.open_connection(url, 2)
            connections = http._pools[url].connections
            await wait_until(lambda: len(connections) == 2)
            calls = (call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) for _ in range(2))
            assert (await asyncio.gather(*calls), len(connections)) == (2 * [Text("a")], 2)

    uvloop.run(run())


def test_outbound_context_has_the_system_roots_without_openssl_paths(
    organisation: Organisation, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    paths = mock.Mock(openssl_cafile=tmp_path / "absent", openssl_capath=tmp_path / "absent")
    monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: paths)
    monkeypatch.setattr(system_roots, "_SYSTEM_BUNDLE_PATHS", (path := organisation.issue_server().ca_file,))
    roots = create_outbound_context(OutboundConfig()).get_ca_certs(binary_form=True)
    assert roots == [ssl.PEM_cert_to_DER_cert(path.read_text())]


def test_outbound_context_has_a_system_root_with_trust_settings(
    organisation: Organisation, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    paths = mock.Mock(openssl_cafile=tmp_path / "cert.pem", openssl_capath=tmp_path / "absent")
    monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: paths)
    pem = organisation.issue_server().ca_file.read_text()
    paths.openssl_cafile.write_text(pem.replace(" CERTIFICATE", " TRUSTED CERTIFICATE"))
    roots = create_outbound_context(OutboundConfig()).get_ca_certs(binary_form=True)
    assert ssl.PEM_cert_to_DER_cert(pem) in roots
