"""Large request bodies over TLS: their admission, their memory, and their arrival in small packets."""

import asyncio
import contextlib
import math
import random
import ssl
import tracemalloc
from unittest import mock

import pytest
import uvloop

from egressgate.transport import upload_admission
from egressgate.transport.config import OutboundConfig
from egressgate.transport.heartbeats import HEARTBEATS_HEADER, HEARTBEATS_VERSION
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_message import encode_head
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, RequestMonitor, Response
from egressgate.transport.router import Router
from egressgate.transport.tls import create_outbound_context, create_server_context
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS, Organisation, wait_until

UPLOAD = Request("POST", "/v1/test-chunks", random.Random(0).randbytes(2**19))


@contextlib.asynccontextmanager
async def serve_uploads(directory, may_reply=None, **limits):
    async def count_bytes(request):
        if may_reply is not None and request.body:
            await may_reply.wait()
        return Response(200 if UPLOAD.body.startswith(request.body) else 409, b"%d." % len(request.body))

    router, tls = Router(), Organisation(directory).issue_server()
    router.add_raw("POST", "/", count_bytes, None, 2**20)
    context = create_server_context(tls, require_client_certificate=False)
    async with serve_http("127.0.0.1:0", router, context, ServerLimits(**limits)) as server:
        yield server, f"https://127.0.0.1:{server.port}", OutboundConfig(ca_file=tls.ca_file)


def test_waiting_uploads_are_not_read_get_heartbeats_and_let_a_small_request_pass(tmp_path, monkeypatch):
    monkeypatch.setattr(upload_admission, "MAX_UNANSWERED_BYTES", 1)

    async def run():
        may_reply = asyncio.Event()
        async with (
            serve_uploads(tmp_path, may_reply) as (server, url, config),
            create_outbound_client(config) as http,
        ):

            def start_upload():
                return asyncio.create_task(http.send_request(url, UPLOAD, WAIT_TIMEOUT_SECONDS))

            uploads = [start_upload()]
            await wait_until(lambda: server.scheduler.tasks)
            uploads += [start_upload() for _ in range(8)]
            await wait_until(lambda: sum(each._deferred is not None for each in server.uploads.waiting) == 8)
            assert server.buffered_bytes < 1.5 * len(UPLOAD.body)
            assert (await http.send_request(url, Request("POST", "/"), WAIT_TIMEOUT_SECONDS)).body == b"0."
            may_reply.set()
            assert {(each.status, each.body) for each in await asyncio.gather(*uploads)} == {
                (200, b"524288.")
            }

    uvloop.run(run())


def test_waiting_upload_from_a_reverse_proxy_is_read_before_its_response_begins(tmp_path, monkeypatch):
    """nginx removes the `connection` header, and stops sending a body at the response's head."""
    monkeypatch.setattr(upload_admission, "MAX_UNANSWERED_BYTES", 0)

    async def run():
        async with serve_uploads(tmp_path) as (server, _, config), asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            context = create_outbound_context(config)
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context)
            headers = {"content-length": str(len(UPLOAD.body)), HEARTBEATS_HEADER: HEARTBEATS_VERSION}
            writer.write(encode_head(f"POST {UPLOAD.path} HTTP/1.1", headers) + UPLOAD.body[:-1])
            status_line = asyncio.create_task(reader.readline())
            await wait_until(lambda: status_line.done() or server.buffered_bytes > len(UPLOAD.body) / 2)
            assert not status_line.done()
            writer.write(UPLOAD.body[-1:])
            assert await status_line == b"HTTP/1.1 200 OK\r\n"
            writer.close()

    uvloop.run(run())


async def start_partial_upload(server, config, size_bytes):
    context = create_outbound_context(config)
    reader, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context)
    headers = {"content-length": str(len(UPLOAD.body))}
    writer.write(encode_head(f"POST {UPLOAD.path} HTTP/1.1", headers) + UPLOAD.body[:size_bytes])
    return reader, writer


def test_slow_uploads_that_exceed_the_memory_are_paused_and_none_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(upload_admission, "STALLED_UPLOAD_SECONDS", 3600)

    async def run():
        limit_bytes, step_bytes = 8 * len(UPLOAD.body), 2**15
        async with (
            serve_uploads(tmp_path, max_buffered_bytes=limit_bytes) as (server, _, config),
            asyncio.timeout(WAIT_TIMEOUT_SECONDS),
        ):
            streams = [await start_partial_upload(server, config, 0) for _ in range(12)]
            for start in range(0, len(UPLOAD.body), step_bytes):  # All would be nearly complete at once.
                for _, writer in streams:
                    writer.write(UPLOAD.body[start : start + step_bytes])
                await asyncio.sleep(0.002)
            assert [await reader.readline() for reader, _ in streams] == [b"HTTP/1.1 200 OK\r\n"] * 12
            assert (server.overload_count, server.buffered_bytes, len(server.uploads)) == (0, 0, 0)

    uvloop.run(run())


def test_stalled_uploads_lose_their_memory_to_one_that_waits(tmp_path, monkeypatch):
    monkeypatch.setattr(upload_admission, "STALLED_UPLOAD_SECONDS", 3600)

    async def run():
        size_bytes = len(UPLOAD.body) - 1
        async with (
            serve_uploads(tmp_path, max_buffered_bytes=4 * len(UPLOAD.body)) as (server, url, config),
            create_outbound_client(config) as http,
            asyncio.timeout(WAIT_TIMEOUT_SECONDS),
        ):
            streams = []
            for count in (1, 2):
                streams.append(await start_partial_upload(server, config, size_bytes))
                await wait_until(lambda count=count: server.buffered_bytes == count * size_bytes)
            upload = asyncio.create_task(http.send_request(url, UPLOAD, WAIT_TIMEOUT_SECONDS))
            await wait_until(lambda: server.uploads.paused)
            for _ in range(2):  # The first check finds how much each has received.
                server.uploads._refuse_stalled_uploads()
            assert (await upload).status == 200
            assert [(await reader.readline())[:12] for reader, _ in streams] == [b"HTTP/1.1 503"] * 2

    uvloop.run(run())


@pytest.mark.parametrize(("step_bytes", "is_refused"), [(50_000, True), (2**20, False)])
def test_large_upload_keeps_scarce_memory_only_at_a_rate_that_completes_it(
    monkeypatch, step_bytes, is_refused
):
    monkeypatch.setattr(upload_admission, "STALLED_UPLOAD_SECONDS", 3600)

    async def run():
        admission, slow, other = upload_admission.UploadAdmission(2**23), mock.Mock(), mock.Mock()
        admission.admit_upload(slow, 2**23)
        received_bytes = 2**22 + 1
        assert admission.record_received_bytes(slow, received_bytes)
        admission.admit_upload(other, 2**20)
        admission.skip_wait(other)
        assert not admission.record_received_bytes(other, 1)
        admission._refuse_stalled_uploads()
        admission.record_received_bytes(slow, received_bytes + step_bytes)
        admission._refuse_stalled_uploads()
        assert slow.refuse_upload.called == is_refused

    uvloop.run(run())


def test_idle_connections_keep_no_read_buffer(tmp_path):
    async def run():
        async with serve_uploads(tmp_path) as (server, url, config), create_outbound_client(config) as http:
            tracemalloc.start()
            await asyncio.gather(*(http.send_request(url, UPLOAD, WAIT_TIMEOUT_SECONDS) for _ in range(16)))
            assert tracemalloc.get_traced_memory()[0] < len(server.connections) * 2**17

    try:
        uvloop.run(run())
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("tail_bytes", [1, 5, 1500, 2**14 + 20, 2**14 + 23])
def test_server_wakes_for_the_last_bytes_of_a_body_and_for_the_next_request(tmp_path, tail_bytes):
    async def run():
        async with serve_uploads(tmp_path) as (server, _, config), asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            tls = create_outbound_context(config).wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

            async def run_operation(operation):
                while True:
                    with contextlib.suppress(ssl.SSLWantReadError):
                        return operation()
                    writer.write(outgoing.read())
                    incoming.write(await reader.readexactly(1))

            await run_operation(tls.do_handshake)
            for size_bytes in (100_000, 1):
                tls.write(encode_head(f"POST {UPLOAD.path} HTTP/1.1", {"content-length": str(size_bytes)}))
                tls.write(UPLOAD.body[:size_bytes])
                records = outgoing.read()
                writer.write(records[:-tail_bytes])
                for _ in range(20):  # The server reads once in each iteration.
                    await asyncio.sleep(0)
                writer.write(records[-tail_bytes:])
                reply = await run_operation(tls.read)
                assert reply.startswith(b"HTTP/1.1 200") and reply.endswith(b"\n%d." % size_bytes)
            writer.close()

    uvloop.run(run())


def test_server_that_answers_no_upload_still_reports_the_arrival_of_a_body(tmp_path):
    async def run():
        may_reply = asyncio.Event()
        async with (
            serve_uploads(tmp_path, may_reply) as (server, url, config),
            create_outbound_client(config) as http,
        ):
            request = Request("POST", UPLOAD.path, UPLOAD.body, monitor=RequestMonitor())
            last_answer_time = mock.PropertyMock(return_value=-math.inf)
            with mock.patch.object(type(server.uploads), "answer_time", last_answer_time, create=True):
                upload = asyncio.create_task(http.send_request(url, request, WAIT_TIMEOUT_SECONDS))
                await wait_until(lambda: server.scheduler.tasks)
                await wait_until(lambda: request.monitor.read_progress().heartbeat_seconds > 0)
            may_reply.set()
            assert (await upload).status == 200

    uvloop.run(run())
