"""Real balancers in front of nodes whose host names change their addresses, or have none."""

# ruff: noqa: F811, ASYNC110

import asyncio
import contextlib
import socket
import struct
from pathlib import Path
from types import SimpleNamespace

import pytest

from egressgate.admin.public_url import set_public_url
from egressgate.cluster.ports import allocate_ports
from egressgate.provision import balancer
from egressgate.provision.layout import Address, VendorLayout
from egressgate.provision.vendor import initialize_vendor
from egressgate.transport.config import load_config
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.tls import create_server_context
from egressgate.witness.config import WitnessConfig
from tests.integration.test_public_url import balancer_type, public_url  # noqa: F401 - fixtures
from tests.support.machines import Balancer

HOST = "node-0.vendor.test"
TIMEOUT_SECONDS = 60


class NameServer(asyncio.DatagramProtocol):
    """Knows only the IPv4 address of `HOST`, with a TTL of 1 s."""

    address = ""

    def connection_made(self, transport: asyncio.DatagramTransport) -> None:
        self._transport = transport

    def datagram_received(self, query: bytes, client: tuple[str, int]) -> None:
        name = b"".join(bytes([len(label)]) + label for label in HOST.encode().split(b"."))
        end = query.index(b"\0", 12)
        is_known = query[12:end].lower() == name
        has_answer = is_known and query[end + 1 : end + 3] == b"\0\1"
        header = query[:2] + struct.pack(">5H", 0x8180 if is_known else 0x8183, 1, has_answer, 0, 0)
        answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(self.address)
        self._transport.sendto(header + query[12 : end + 5] + answer * has_answer, client)


def initialize_named_vendor(directory: Path, url: str, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Return the balancer's directory."""
    (resolver_file := directory / "resolv.conf").write_text("nameserver 127.0.0.9\nnameserver fe80::1%eth0\n")
    monkeypatch.setattr(balancer, "_RESOLVER_FILE", resolver_file)
    addresses = tuple(
        Address(f"node-{index}.vendor.test", port) for index, port in enumerate(allocate_ports(10))
    )
    layout = VendorLayout(
        name="vendor.example",
        witness_groups=(addresses[:4],),
        shards=(addresses[4:7],),
        model_log=addresses[7:],
        public_url=url,
    )
    initialize_vendor(directory / "vendor", layout)
    return directory / "vendor/balancer"


def replace_text(path: Path, old_text: str, new_text: str) -> None:
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


async def echo_path(request: Request) -> Response:
    return Response(200, request.path.encode())


def test_balancer_starts_with_unknown_names_and_follows_a_new_address(
    tmp_path: Path,
    public_url: str,
    balancer_type: type[Balancer],
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def check_addresses() -> None:
        config = load_config(tmp_path / "vendor/witness-0/node.toml", WitnessConfig)
        router, context = Router(), create_server_context(config.tls, require_client_certificate=False)
        router.add_raw("POST", "/", echo_path, None, 1)
        transport, name_server = await asyncio.get_running_loop().create_datagram_endpoint(
            NameServer, ("127.0.0.1", 0)
        )
        # Every lookup must go to the test's name server.
        socket_address = f"127.0.0.1:{transport.get_extra_info('sockname')[1]}"
        replace_text(directory / "nginx.conf", "resolver 127.0.0.9:53;", f"resolver {socket_address};")
        replace_text(directory / "haproxy.cfg", "parse-resolv-conf", f"nameserver test {socket_address}")
        replace_text(directory / "backends.conf", "init-addr libc,none", "init-addr none")
        assert "vendor.test" not in (directory / "upstreams.conf").read_text()
        with contextlib.closing(transport), balancer_type(SimpleNamespace(directory=tmp_path), public_url):
            for name_server.address in ("127.0.0.31", "127.0.0.32"):
                async with (
                    serve_http(config.listen.replace(HOST, name_server.address), router, context),
                    create_outbound_client(config.outbound) as http,
                    asyncio.timeout(TIMEOUT_SECONDS),
                ):
                    request = Request("POST", "/v1/path")
                    while (
                        response := await http.send_request(
                            f"{public_url}/witness-0", request, TIMEOUT_SECONDS
                        )
                    ).status != 200:
                        await asyncio.sleep(0.1)
                    assert response.body == b"/v1/path"

    directory = initialize_named_vendor(tmp_path, public_url, monkeypatch)
    asyncio.run(check_addresses())


def test_configuration_without_a_resolver_keeps_static_routes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = initialize_named_vendor(tmp_path, "https://gate.vendor.test", monkeypatch)
    replace_text(directory / "nginx.conf", "resolver ", "# resolver ")
    replace_text(directory / "haproxy.cfg", "resolvers dns", "")
    set_public_url(tmp_path / "vendor/operator.toml", None)
    assert f"server {HOST}:" in (directory / "upstreams.conf").read_text()
    assert "$node" not in (directory / "locations.conf").read_text()
    assert "resolvers" not in (directory / "backends.conf").read_text()
