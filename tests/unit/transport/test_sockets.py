"""Connections to a host that has several addresses (RFC 8305). Every address here is a loopback socket."""

import contextlib
import socket
from collections.abc import Iterator
from typing import Any

import pytest
import uvloop

from egressgate.errors import UnavailableError
from egressgate.transport import resolver
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.tls import create_server_context
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS, Organisation


@contextlib.contextmanager
def bind_failing_port(failure: str) -> Iterator[int]:
    """Linux drops a SYN while the listener's accept queue is full, and resets it if nothing listens."""
    with socket.socket() as listener, socket.socket() as queued:
        listener.bind(("127.0.0.1", 0))
        if failure == "drops":
            listener.listen(0)
            queued.connect(listener.getsockname())
        yield listener.getsockname()[1]


async def send_request(config: OutboundConfig, ports: list[int], monkeypatch: pytest.MonkeyPatch) -> int:
    def look_up_host(*_arguments: object) -> list[resolver.SocketAddress]:
        return [(socket.AF_INET, ("127.0.0.1", port)) for port in ports]

    monkeypatch.setattr(resolver, "look_up_host", look_up_host)
    async with create_outbound_client(config) as http:
        url = f"https://127.0.0.1:{ports[0]}"
        return (await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)).status


@pytest.mark.parametrize("failure", ["drops", "refuses"])
def test_later_address_is_used_if_the_first_ones_fail(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, failure: str
) -> None:
    async def run() -> None:
        tls = organisation.issue_server()
        context = create_server_context(tls, require_client_certificate=False)
        async with serve_http("127.0.0.1:0", Router(), context) as server:
            with bind_failing_port(failure) as port:
                config = OutboundConfig(ca_file=tls.ca_file)
                assert await send_request(config, [port, port, server.port], monkeypatch) == 404

    uvloop.run(run())


def test_failure_of_every_address_names_its_cause(monkeypatch: pytest.MonkeyPatch) -> None:
    with bind_failing_port("refuses") as port, pytest.raises(UnavailableError, match=r"refused|call failed"):
        uvloop.run(send_request(OutboundConfig(), [port, port], monkeypatch))


def test_address_families_alternate(monkeypatch: pytest.MonkeyPatch) -> None:
    families = {"a": socket.AF_INET6, "b": socket.AF_INET6, "c": socket.AF_INET6, "d": socket.AF_INET}
    results = [(family, socket.SOCK_STREAM, 0, "", (name, 443)) for name, family in families.items()]

    def get_address_info(*_arguments: Any, **_options: Any) -> list[Any]:
        return results

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    addresses = resolver.look_up_host("localhost", 443)
    assert [address[0] for _, address in addresses] == ["a", "d", "b", "c"]
