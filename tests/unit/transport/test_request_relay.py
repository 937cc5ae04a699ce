"""The queue and the heartbeats of a state process, as the client of a worker sees them."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import uvloop

from egressgate.transport.interfaces import Request, Response
from egressgate.transport.request_relay import WorkerRelayClient, WorkerRelayServer
from egressgate.transport.request_scheduler import BusyPolicy, RequestScheduler
from tests.unit.transport.support import wait_until
from tests.unit.transport.test_heartbeats import is_queue_running  # noqa: F401


@contextlib.asynccontextmanager
async def open_relay(bodies: list[bytes]):
    async def echo_body(request: Request) -> Response:
        bodies.append(request.body)
        request.record_signer(b"signer")
        return Response(409, request.body, {"name": "value"})

    loop, (client_socket, server_socket) = asyncio.get_running_loop(), socket.socketpair()
    scheduler = RequestScheduler(SimpleNamespace(handle_request=echo_body), 100)
    _, client = await loop.create_unix_connection(WorkerRelayClient, sock=client_socket)
    await loop.create_unix_connection(lambda: WorkerRelayServer(scheduler), sock=server_socket)
    yield client, scheduler
    client.transport.abort()


def test_queued_request_gets_heartbeats_while_a_workers_own_call_passes(is_queue_running):  # noqa: F811
    async def run():
        async with open_relay([]) as (client, _):
            responder, send_heartbeat, record_signer, body = Mock(), Mock(), Mock(), bytes(range(256)) * 2**14
            request = Request("POST", "/", body, send_heartbeat=send_heartbeat, record_signer=record_signer)
            client.submit_request(request, responder, BusyPolicy.QUEUE)
            await wait_until(lambda: send_heartbeat.call_count > 1)
            assert (await client.send_request(Request("POST", "/", b"own"))).body == b"own"
            assert not responder.mock_calls
            is_queue_running.set()
            await wait_until(lambda: responder.mock_calls)
            responder.send_response.assert_called_once_with(Response(409, body, {"name": "value"}))
            record_signer.assert_called_once_with(b"signer")

    uvloop.run(run())


def test_queued_requests_of_a_departed_client_and_of_a_dead_worker_never_start(is_queue_running):  # noqa: F811
    async def run():
        async with open_relay(bodies := []) as (client, scheduler):
            request, responder = Request("POST", "/", b"a", send_heartbeat=Mock()), Mock()
            submission = client.submit_request(request, responder, BusyPolicy.QUEUE)
            client.submit_request(request, Mock(), BusyPolicy.QUEUE)
            await wait_until(lambda: len(scheduler.queue) == 2)
            submission.handle_disconnect()
            await wait_until(lambda: responder.refuse_request.called)  # The worker then frees the body.
            assert len(scheduler.queue) == 1
        await wait_until(lambda: not scheduler.queue)
        assert bodies == []

    uvloop.run(run())
