"""Replies that their clients read slowly, or never, take a bounded amount of a server's memory."""

import asyncio
import contextlib
import random
import socket
from unittest import mock

import pytest
import uvloop

from egressgate.tlog.keys import VerifierKey
from egressgate.transport.http_message import encode_head
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.reply_writer import ReplyWriter, UnsentReplies
from egressgate.transport.router import Router
from egressgate.transport.rpc import Call
from egressgate.transport.signed import Credentials
from egressgate.transport.tls import create_client_context, create_server_context
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import derive_key
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, wait_until

BODY_BYTES = 16 << 20


async def build_body(request: Request) -> Response:
    return Response(200, request.path[1:].encode() * BODY_BYTES)


@pytest.mark.parametrize("connection_header", ["keep-alive", "close"])
def test_equal_replies_share_memory_and_a_stalled_one_is_dropped(tmp_path, connection_header):
    tls, router = Organisation(tmp_path).issue_server(), Router()
    router.add_raw("GET", "/", build_body, None)
    context = create_server_context(tls, require_client_certificate=False)
    limits = ServerLimits(max_unsent_bytes=2 * BODY_BYTES)

    async def run(stack: contextlib.ExitStack) -> None:
        async with serve_http("127.0.0.1:0", router, context, limits) as server:
            readers = []
            for letter in "abbbc":
                reader, writer = await asyncio.open_connection(
                    "127.0.0.1", server.port, ssl=create_client_context(tls)
                )
                stack.callback(writer.close)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**18)
                writer.write(f"GET /{letter} HTTP/1.1\r\nconnection: {connection_header}\r\n\r\n".encode())
                await reader.readuntil(b"\r\n\r\n")
                readers.append(reader)
            assert max(each.transport.get_write_buffer_size() for each in server.connections) < 2**20
            assert server.unsent_replies.size_bytes == 2 * BODY_BYTES
            received_letters = ""
            for letter, reader in zip("abbbc", readers, strict=True):
                with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
                    assert (await reader.readexactly(BODY_BYTES)).count(letter.encode()) == BODY_BYTES
                    received_letters += letter
            assert received_letters == "ac"
            await wait_until(lambda: server.unsent_replies.size_bytes == 0)
            stack.close()

    uvloop.run(asyncio.wait_for(run(contextlib.ExitStack()), WAIT_TIMEOUT_SECONDS))


@pytest.mark.parametrize(("interval_seconds", "expected_indexes"), [(1, [1, 2]), (100, [0, 1])])
def test_later_replies_evict_the_oldest_only_if_it_has_stalled(interval_seconds, expected_indexes):
    async def write_replies() -> None:
        unsent = UnsentReplies(2 << 20)
        transports = [mock.Mock(asyncio.Transport, get_extra_info={}.get) for _ in range(4)]
        for index, transport in enumerate(transports):
            writer = ReplyWriter(transport, unsent)
            writer.pause_writing()
            writer.write_reply(b"", bytes([index]) * 2**20)
            await asyncio.sleep(interval_seconds)
        assert [index for index, each in enumerate(transports) if each.abort.called] == expected_indexes

    run_simulation(write_replies())


def test_retries_of_slow_replies_do_not_evict_a_newer_fast_one():
    async def write_replies() -> None:
        unsent = UnsentReplies(4 << 20)
        writers = [ReplyWriter(mock.Mock(asyncio.Transport, get_extra_info={}.get), unsent) for _ in range(7)]
        for index, writer in enumerate(writers):
            writer.record_signer(b"fast" if index == 3 else b"slow")
            writer.pause_writing()
            writer.write_reply(b"", bytes([index]) * 2**20)
            await asyncio.sleep(1)
            if index >= 3:
                assert not writers[3].transport.abort.called
                unsent.record_progress(writers[3])

    run_simulation(write_replies())


def test_server_evicts_a_reply_of_the_signer_that_has_the_most():
    router, reply_key = Router(), derive_key("server")

    async def repeat_text(message: Text, _signer: VerifierKey) -> Text:
        return Text(message.value * BODY_BYTES)

    router.add_signed(ECHO, repeat_text, "server", reply_key)
    limits = ServerLimits(max_unsent_bytes=4 * BODY_BYTES)  # Three encoded replies fit.

    async def run(stack: contextlib.ExitStack) -> None:
        async with serve_http("127.0.0.1:0", router, None, limits) as server:
            for letter, name in zip("abcd", ["slow", "slow", "fast", "slow"], strict=True):
                credentials = Credentials(derive_key(name), "server", reply_key.verifier, random.Random(0))
                request = Call(ECHO, Text(letter), credentials).request
                headers = {**request.headers, "content-length": str(len(request.body))}
                reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
                stack.callback(writer.close)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**18)
                writer.write(encode_head(f"POST {request.path} HTTP/1.1", headers) + request.body)
                await reader.readuntil(b"\r\n\r\n")
            assert bytes(body.content[-1] for body in server.unsent_replies._bodies) == b"acd"
            stack.close()

    uvloop.run(asyncio.wait_for(run(contextlib.ExitStack()), WAIT_TIMEOUT_SECONDS))
