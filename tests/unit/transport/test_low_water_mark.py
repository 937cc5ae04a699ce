"""A TLS connection's SO_RCVLOWAT never exceeds the bytes that its peer still has to send."""

import asyncio
import contextlib
import socket
import ssl
from pathlib import Path
from unittest.mock import Mock

import pytest

from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.tls import create_client_context, create_server_context
from egressgate.transport.tls_transport import MAX_LOW_WATER_BYTES, TlsTransport


def test_read_that_completes_no_record_lowers_the_mark(tmp_path: Path) -> None:
    tls = issue_tls_files(create_authority("test"), tmp_path, PeerIdentity("gate", "gate"), ["127.0.0.1"])
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_client_context(tls).wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    async def run_server(tcp_socket: socket.socket) -> None:
        server = TlsTransport(
            protocol := Mock(), create_server_context(tls, require_client_certificate=False)
        )
        server.connection_made(
            Mock(write=incoming.write, is_closing=lambda: False, get_extra_info=lambda _: tcp_socket)
        )

        def receive_bytes(data: bytes) -> None:
            server.get_buffer(-1)[: len(data)] = data
            server.buffer_updated(len(data))

        for _ in range(3):
            with contextlib.suppress(ssl.SSLWantReadError):
                client.do_handshake()
            receive_bytes(outgoing.read())
        client.write(body := bytes(10_000))
        record = outgoing.read()
        server.expect_plaintext(len(body))
        receive_bytes(record[:-5])
        assert tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) <= 5
        receive_bytes(record[-5:])
        protocol.data_received.assert_called_once_with(body)

    with socket.socket() as tcp_socket:
        asyncio.run(run_server(tcp_socket))


@pytest.mark.parametrize("is_reading", [True, False])
def test_receive_buffer_grows_to_a_large_body_unless_it_is_paused(tmp_path: Path, is_reading: bool) -> None:
    tls = issue_tls_files(create_authority("test"), tmp_path, PeerIdentity("gate", "gate"), ["127.0.0.1"])

    async def expect_body(tcp_socket: socket.socket) -> None:
        server = TlsTransport(Mock(), create_server_context(tls, require_client_certificate=False))
        server.connection_made(
            Mock(is_closing=lambda: False, is_reading=lambda: is_reading, get_extra_info=lambda _: tcp_socket)
        )
        server.expect_plaintext(2**20)

    with socket.socket() as tcp_socket:
        asyncio.run(expect_body(tcp_socket))
        assert (tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= 2**20) == is_reading
        assert tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == MAX_LOW_WATER_BYTES
