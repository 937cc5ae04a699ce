"""An open client or server follows a replacement of its TLS files."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest
import uvloop

from egressgate.errors import AuthorizationError
from egressgate.transport.config import OutboundConfig
from egressgate.transport.frame_parser import encode_frame
from egressgate.transport.http_client import (
    CertificateReloadingClient,
    create_internal_client,
    create_outbound_client,
)
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request
from egressgate.transport.peer_network import HELLO_FRAME
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.tls import ReloadableContext, create_client_context, create_server_context
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text, wait_until
from tests.unit.transport.test_peer_network import Member, open_link


@pytest.mark.parametrize("has_new_files", [False, True])
def test_first_request_after_a_new_authority_succeeds_only_with_its_files(tmp_path, has_new_files):
    client_tls, renewed, router = Organisation(tmp_path).issue_client(), Organisation(tmp_path), Router()
    router.add_endpoint(ECHO, echo_text, ["releaser"])
    context = create_server_context(server_tls := renewed.issue_server(), require_client_certificate=True)

    async def run():
        async with (
            serve_http("127.0.0.1:0", router, context) as server,
            create_internal_client(client_tls, ["gate"]) as pooled,
        ):
            if has_new_files:
                renewed.issue_client().ca_file.write_bytes(server_tls.ca_file.read_bytes())
            http, url = CertificateReloadingClient(pooled), f"https://127.0.0.1:{server.port}"
            with contextlib.nullcontext() if has_new_files else pytest.raises(AuthorizationError):
                assert await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            assert server.request_count == has_new_files

    uvloop.run(run())


def create_authority_files(tmp_path):
    """Return two organisations, and a PEM text that trusts both."""
    former, present = Organisation(tmp_path / "former"), Organisation(tmp_path / "present")
    return former, present, b"".join(each.authority.encode_certificate() for each in (former, present))


@pytest.mark.parametrize("is_removed", [False, True])
def test_server_refuses_a_handshake_that_began_before_its_authority_was_removed(tmp_path, is_removed):
    former, present, both_pem = create_authority_files(tmp_path)
    server_tls, client_tls = present.issue_server(), former.issue_client()
    for tls in (server_tls, client_tls):
        tls.ca_file.write_bytes(both_pem)
    context = ReloadableContext(partial(create_server_context, server_tls, require_client_certificate=True))

    async def run():
        with mock.patch.object(context, "wrap_bio", wraps=context.wrap_bio) as wrap_bio:
            async with serve_http("127.0.0.1:0", Router(), context) as server:
                reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
                await wait_until(lambda: wrap_bio.called)
                context.reload_files()  # The connection's context is then not the last one to be replaced.
                if is_removed:
                    server_tls.ca_file.write_bytes(present.authority.encode_certificate())
                context.reload_files()
                with contextlib.suppress(OSError):
                    await writer.start_tls(create_client_context(client_tls), server_hostname="127.0.0.1")
                    writer.write(b"GET / HTTP/1.1\r\n\r\n")
                    await reader.readline()
                writer.transport.abort()
                assert server.request_count == (not is_removed)

    uvloop.run(run())


@pytest.mark.parametrize("is_removed", [False, True])
def test_client_sends_nothing_on_an_open_connection_of_a_removed_authority(tmp_path, is_removed):
    former, present, both_pem = create_authority_files(tmp_path)
    context = create_server_context(former.issue_server(), require_client_certificate=False)
    (ca_file := tmp_path / "outbound-ca.pem").write_bytes(both_pem)

    async def run():
        async with (
            serve_http("127.0.0.1:0", Router(), context) as server,
            create_outbound_client(OutboundConfig(ca_file=ca_file)) as http,
        ):
            arguments = f"https://127.0.0.1:{server.port}", Request("GET", "/"), WAIT_TIMEOUT_SECONDS
            await http.send_request(*arguments)
            if is_removed:
                ca_file.write_bytes(present.authority.encode_certificate())
            http.context.reload_files()
            with pytest.raises(AuthorizationError) if is_removed else contextlib.nullcontext():
                await http.send_request(*arguments)
            assert server.request_count == 2 - is_removed

    uvloop.run(run())


def test_peer_link_is_refused_if_its_authority_is_removed_before_its_hello(tmp_path, runtime_directory):
    former, present, both_pem = create_authority_files(tmp_path)
    config, peer_tls = present.create_group(runtime_directory)[0], former.issue_server("gate-1")
    for tls in (config.tls, peer_tls):
        tls.ca_file.write_bytes(both_pem)

    async def run():
        async with Member(config) as member:
            reader, writer = await open_link(config, peer_tls, b"")
            await reader.readexactly(len(encode_frame(HELLO_FRAME)))
            config.tls.ca_file.write_bytes(present.authority.encode_certificate())
            member.network.server_context.reload_files()
            writer.write(encode_frame(HELLO_FRAME) + encode_frame(b"frame"))
            await wait_until(lambda: member.frames or reader.at_eof() or reader.exception())
            writer.transport.abort()
            assert not member.frames

    uvloop.run(run())
