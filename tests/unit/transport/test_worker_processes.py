"""A node with real worker processes: their connections, their calls, and their supervision."""

import asyncio
import contextlib
import json
import logging
import multiprocessing
import os
import signal
import socket
import sys
from pathlib import Path

import pytest
import uvloop

from egressgate.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from egressgate.node import worker_supervisor
from egressgate.node.runner import run_node
from egressgate.node.worker_environment import WORKER_ROLE
from egressgate.node.worker_supervisor import WorkerOptions
from egressgate.storage.group_identity import GroupBinding
from egressgate.transport.certificates import issue_tls_files
from egressgate.transport.config import parse_address
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.refusal_log import handshake_refusals, request_refusals
from egressgate.transport.router import Router
from egressgate.transport.rpc import Endpoint, call_endpoint
from egressgate.transport.tls import create_client_context
from tests.support.worker_processes import has_exited, is_paused, list_worker_pids
from tests.unit.transport.support import ECHO, GROUP, WAIT_TIMEOUT_SECONDS, Organisation, Text, wait_until
from tests.unit.transport.test_runner import EchoService, get_monitoring_page, get_served_serial, send_text

WORKER_COUNT = 2
READ_PID, CALL_STATE, CALL_PEER, READ_IDENTITY, READ_SECRET = (
    Endpoint(f"/v1/{name}", Text, Text) for name in ("pid", "call-state", "call-peer", "identity", "secret")
)


class StateEchoService(EchoService):
    def __init__(self, environment, network):
        super().__init__(environment, network)
        router = self.handle_request.__self__
        router.add_endpoint(READ_IDENTITY, self._read_identity, None)
        router.add_endpoint(READ_SECRET, self._read_identity, [WORKER_ROLE])
        self.list_route_rules = router.list_rules

    async def _read_identity(self, _message, request):
        return Text(f"{request.peer.role} {os.getpid()}")


class PidService(Router):
    paths = frozenset(endpoint.path for endpoint in (READ_PID, CALL_STATE, CALL_PEER))

    def __init__(self, environment):
        super().__init__()
        self._environment, self._call_count = environment, 0
        self.add_endpoint(READ_PID, self._read_pid, None)
        self.add_endpoint(CALL_STATE, lambda message, _: environment.call_state(READ_SECRET, message), None)
        self.add_endpoint(CALL_PEER, self._call_peer, None)
        environment.peers.set_bulk_handler(self._answer_peer)

    async def run(self):
        await asyncio.Event().wait()

    def collect_metrics(self):
        return {"pid_calls_total": self._call_count}

    async def _read_pid(self, _message, _request):
        self._call_count += 1
        logging.getLogger(__name__).info("read the process ID")
        return Text(str(os.getpid()))

    async def _call_peer(self, message, _request):
        return Text((await self._environment.peers.call_bulk(int(message.value), bytes(2**23), 60)).decode())

    async def _answer_peer(self, member_id, request):
        return f"{member_id} {len(request)} {os.getpid()}".encode()


def run_test_node(config, log_file, has_workers):
    sys.stderr = log_file.open("a", buffering=1)
    os.dup2(sys.stderr.fileno(), 2)
    handshake_refusals.refusal_count = request_refusals.refusal_count = 0  # Inherited from earlier tests.
    workers = WorkerOptions(WORKER_COUNT, PidService) if has_workers else None
    binding = GroupBinding(GROUP)
    run_node(config, StateEchoService, binding=binding, require_client_certificate=False, workers=workers)


class StartedNode:
    def __init__(self, config, client_tls, log_file: Path, has_workers: bool) -> None:
        self.config, self.client_tls, self.log_file = config, client_tls, log_file
        log_file.write_text("")
        arguments = (config, log_file, has_workers)
        self.process = multiprocessing.get_context("fork").Process(target=run_test_node, args=arguments)
        self.process.start()

    async def call(self, endpoint: Endpoint, value: str = "", timeout_seconds=WAIT_TIMEOUT_SECONDS) -> str:
        """Each call has a new connection."""
        async with create_internal_client(self.client_tls, ["gate"]) as http:
            url = f"https://{self.config.listen}"
            return (await call_endpoint(http, url, endpoint, Text(value), timeout_seconds)).value

    async def read_metric(self, name: str) -> float:
        page = (await get_monitoring_page(self.config, "/metrics")).body.decode()
        return float(page.partition(f"\negressgate_{name} ")[2].partition("\n")[0])

    async def wait_for_metric(self, name: str, expected: float) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while await self.read_metric(name) != expected:  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    async def wait_for_every_worker(self) -> None:
        """Wait until each worker has answered a client."""
        await self.wait_for_metric("workers_running", WORKER_COUNT)
        pids = set(list_worker_pids(self.process.pid))
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while pids:
                pids.discard(int(await self.call(READ_PID)))

    async def reload_certificates(self) -> None:
        count = self.log_file.read_text().count("reloaded")
        os.kill(self.process.pid, signal.SIGHUP)
        await wait_until(lambda: self.log_file.read_text().count("reloaded") > count)


@pytest.fixture
def start_node(organisation, runtime_directory, tmp_path):
    configs, client_tls = organisation.create_group(runtime_directory), organisation.issue_client()
    with contextlib.ExitStack() as stack:

        def start_member(member_id: int = 0, has_workers: bool = True) -> StartedNode:
            node = StartedNode(configs[member_id], client_tls, tmp_path / f"{member_id}.log", has_workers)
            stack.callback(node.process.join)
            stack.callback(node.process.kill)
            uvloop.run(wait_until(lambda: "listening" in node.log_file.read_text()))
            if has_workers:
                uvloop.run(node.wait_for_metric("workers_running", WORKER_COUNT))
            return node

        yield start_member


def test_workers_relay_identities_and_errors_and_only_they_have_their_role(start_node):
    async def run():
        assert await node.call(READ_IDENTITY) == f"releaser {node.process.pid}"
        assert await node.call(CALL_STATE) == f"{WORKER_ROLE} {node.process.pid}"
        with pytest.raises(AuthorizationError):
            await node.call(READ_SECRET)
        with pytest.raises(NotFoundError):
            await node.call(Endpoint("/v1/unknown", Text, Text))
        with pytest.raises(InputError, match="limit of 1000 bytes"):
            await node.call(Endpoint(ECHO.path, Text, Text), "a" * 2000)
        assert await node.read_metric("refused_credentials_total") == 1
        assert await node.read_metric("http_requests_total") == 5

    node = start_node()
    uvloop.run(run())


def test_certificate_that_states_the_role_of_workers_does_not_get_it(start_node, organisation, monkeypatch):
    monkeypatch.setattr(
        "egressgate.transport.certificates.ROLES", (WORKER_ROLE, "gate")
    )  # As another PKI may.
    node = start_node()
    node.client_tls = organisation.issue_client(WORKER_ROLE)
    with pytest.raises(AuthorizationError):
        uvloop.run(node.call(READ_SECRET))


def test_killed_workers_are_replaced_and_their_counters_and_log_lines_are_kept(start_node):
    async def run():
        await node.wait_for_every_worker()
        call_count = await node.read_metric("pid_calls_total")
        for pid in (pids := list_worker_pids(node.process.pid)):
            os.kill(pid, signal.SIGKILL)
        await node.wait_for_metric("worker_restarts_total", WORKER_COUNT)
        assert int(await node.call(READ_PID)) not in pids
        assert await node.read_metric("pid_calls_total") == call_count + 1
        await node.wait_for_every_worker()
        assert await send_text(node.config, node.client_tls, "hello") == Text("hello")

    node = start_node()
    uvloop.run(run())
    records = [json.loads(line) for line in node.log_file.read_text().splitlines()]
    sources = {(record["node"], record["worker"]) for record in records if "process ID" in record["message"]}
    assert sources == {("gate-0", index) for index in range(WORKER_COUNT)}


def test_paused_worker_gets_no_further_connection(start_node, monkeypatch):
    async def run():
        paused_pid, other_pid = list_worker_pids(node.process.pid)
        os.kill(paused_pid, signal.SIGSTOP)
        await wait_until(lambda: is_paused(paused_pid))
        await node.read_metric("workers_running")  # The paused worker leaves that request unread.
        assert {int(await node.call(READ_PID)) for _ in range(6)} == {other_pid}

    monkeypatch.setattr(worker_supervisor, "WORKER_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(worker_supervisor, "WORKER_CHECK_INTERVAL_SECONDS", 3600)
    node = start_node()
    uvloop.run(run())


def test_worker_reports_while_connections_displace_the_requests_for_a_report(start_node, monkeypatch):
    def send_unless_displaced(worker, instruction, *descriptors):
        is_displaced = worker.metrics and not descriptors  # As on a control socket that is always full.
        return not is_displaced and send_instruction(worker, instruction, *descriptors)

    async def run():
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not await node.read_metric("pid_calls_total"):
                await node.call(READ_PID)

    send_instruction = worker_supervisor._WorkerHandle.send_instruction
    monkeypatch.setattr(worker_supervisor._WorkerHandle, "send_instruction", send_unless_displaced)
    monkeypatch.setattr(worker_supervisor, "WORKER_CHECK_INTERVAL_SECONDS", 3600)
    monkeypatch.setattr(worker_supervisor, "WORKER_TIMEOUT_SECONDS", 7200)
    monkeypatch.setattr(worker_supervisor, "MAX_CALL_SECONDS", 7200)
    node = start_node()
    uvloop.run(run())


def test_paused_worker_is_killed_and_replaced(start_node):
    async def run():
        os.kill(paused_pid := list_worker_pids(node.process.pid)[0], signal.SIGSTOP)
        await node.wait_for_metric("worker_restarts_total", 1)
        assert has_exited(paused_pid)
        await node.wait_for_every_worker()

    node = start_node()
    uvloop.run(run())


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_paused_and_replaced_workers_end_with_the_state_process(start_node, signal_number):
    async def pause_workers():
        os.kill(list_worker_pids(node.process.pid)[0], signal.SIGKILL)
        await node.wait_for_metric("worker_restarts_total", 1)
        await node.wait_for_every_worker()
        for pid in (pids := list_worker_pids(node.process.pid)):
            os.kill(pid, signal.SIGSTOP)
        return pids

    node = start_node()
    pids = uvloop.run(pause_workers())
    os.kill(node.process.pid, signal_number)
    uvloop.run(wait_until(lambda: not node.process.is_alive()))
    assert node.process.exitcode == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(parse_address(node.config.listen))
    uvloop.run(wait_until(lambda: all(map(has_exited, pids))))
    assert uvloop.run(start_node().call(READ_IDENTITY)).startswith("releaser")


def test_every_worker_uses_a_reloaded_certificate_and_drops_a_removed_authority(
    start_node, organisation, tmp_path
):
    async def run():
        tls, context = node.config.tls, create_client_context(node.client_tls)
        identity = PeerIdentity("gate", "gate-0", 1)
        issue_tls_files(organisation.authority, tls.key_file.parent, identity, ["127.0.0.1"])
        await node.reload_certificates()
        assert {await get_served_serial(node.config.listen, context) for _ in range(6)} == {1}

        address = parse_address(node.config.listen)
        streams = [await asyncio.open_connection(*address, ssl=context) for _ in range(4)]
        tls.ca_file.write_bytes(Organisation(tmp_path / "new").authority.encode_certificate())
        await node.reload_certificates()
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            for reader, writer in streams:
                with contextlib.suppress(ConnectionResetError):
                    assert await reader.read() == b""
                writer.close()

    node = start_node()
    uvloop.run(run())


def test_worker_calls_a_worker_of_a_peer_but_not_a_peer_without_workers(start_node):
    async def run():
        sender_id, size_bytes, pid = map(int, (await caller.call(CALL_PEER, "1")).split())
        assert (sender_id, size_bytes) == (0, 2**23) and pid in list_worker_pids(peer.process.pid)
        with pytest.raises(UnavailableError, match="member 2"):
            await caller.call(CALL_PEER, "2")
        await caller.wait_for_metric("peers_connected", 2)

    caller, peer, _ = start_node(0), start_node(1), start_node(2, has_workers=False)
    uvloop.run(run())
