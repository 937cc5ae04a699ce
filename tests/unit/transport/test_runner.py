import asyncio
import json
import multiprocessing
import os
import signal
import socket
import ssl
import sys
from contextlib import contextmanager
from functools import partial

import pytest
import uvloop

from egressgate.errors import UnavailableError
from egressgate.node.logs import log_loop_exception
from egressgate.node.runner import run_node
from egressgate.storage.group_identity import GroupBinding
from egressgate.transport.certificates import issue_tls_files
from egressgate.transport.config import OutboundConfig, parse_address
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.tls import create_client_context, get_peer_identity
from tests.unit.transport.support import ECHO, GROUP, WAIT_TIMEOUT_SECONDS, Organisation, Text, wait_until


class EchoService:
    def __init__(self, environment, network):
        self._environment = environment
        self._has_failed = asyncio.Event()
        self._failure_text = ""
        router = Router()
        router.add_endpoint(ECHO, self._echo_text, ["releaser"])
        self.handle_request = router.handle_request
        self.get_max_request_bytes = router.get_max_request_bytes

    async def run(self):
        await self._has_failed.wait()
        raise ValueError(self._failure_text)

    async def prepare_shutdown(self):
        self._environment.disk.write_marker(b"prepared")

    def is_ready(self):
        return True

    def collect_metrics(self):
        return {"tree_size": 7, "releases_total": 3}

    async def _echo_text(self, message, request):
        if message.value.startswith("fail"):
            self._failure_text = message.value
            self._has_failed.set()
        return await self._environment.run_in_worker(lambda: message)


def run_echo_node(config, log_file):
    sys.stderr = log_file.open("w", buffering=1)
    run_node(config, EchoService, binding=GroupBinding(GROUP), require_client_certificate=True)


@contextmanager
def start_node(config, log_file):
    log_file.touch()
    process = multiprocessing.get_context("fork").Process(target=run_echo_node, args=(config, log_file))
    process.start()
    try:
        uvloop.run(wait_until(lambda: "listening" in log_file.read_text() or not process.is_alive()))
        yield process
    finally:
        process.kill()
        process.join()


@pytest.fixture
def configs(organisation, runtime_directory):
    return organisation.create_group(runtime_directory)


async def send_text(config, tls, value):
    async with create_internal_client(tls, ["gate"]) as http:
        return await call_endpoint(http, f"https://{config.listen}", ECHO, Text(value), WAIT_TIMEOUT_SECONDS)


async def get_monitoring_page(config, path):
    async with create_outbound_client(OutboundConfig(ca_file=config.tls.ca_file)) as http:
        return await http.send_request(f"http://{config.metrics_listen}", Request("GET", path), 60)


def test_forked_node_serves_and_prepares_shutdown_on_sigterm(configs, organisation, tmp_path):
    config, log_file = configs[0], tmp_path / "log"
    with start_node(config, log_file) as process:
        assert uvloop.run(send_text(config, organisation.issue_client(), "hello")) == Text("hello")
        assert uvloop.run(get_monitoring_page(config, "/healthz")).status == 200
        assert uvloop.run(get_monitoring_page(config, "/readyz")).status == 200
        metrics = uvloop.run(get_monitoring_page(config, "/metrics")).body.decode()
        process.terminate()
        process.join(WAIT_TIMEOUT_SECONDS)
        assert process.exitcode == 0
    assert "\negressgate_tree_size 7.0\n" in metrics
    assert "# TYPE egressgate_releases_total counter\n" in metrics
    assert "\negressgate_peers_connected 0.0\n" in metrics
    assert (config.runtime_directory / "marker").read_bytes().endswith(b"prepared")
    records = [json.loads(line) for line in log_file.read_text().splitlines()]
    assert {(record["node"], record["level"]) for record in records} == {("gate-0", "info")}


def test_service_failure_exits_with_a_log_that_omits_the_exception_text(configs, organisation, tmp_path):
    log_file = tmp_path / "log"
    with start_node(configs[0], log_file) as process:
        uvloop.run(send_text(configs[0], organisation.issue_client(), "fail 123456789"))
        process.join(WAIT_TIMEOUT_SECONDS)
        assert process.exitcode == 1
    assert '"type": "ValueError"' in log_file.read_text()
    assert "123456789" not in log_file.read_text()


def test_paused_member_is_bypassed_by_hedging(configs, organisation, tmp_path):
    async def run():
        async with create_internal_client(organisation.issue_client(), ["gate"]) as http:
            group = GroupClient(http, [f"https://{config.listen}" for config in configs])
            with pytest.raises(UnavailableError, match="no reply"):
                await call_endpoint(http, f"https://{configs[0].listen}", ECHO, Text("a"), 0.1)
            assert await group.call(ECHO, Text("b"), WAIT_TIMEOUT_SECONDS) == Text("b")

    with start_node(configs[0], tmp_path / "first") as paused, start_node(configs[1], tmp_path / "second"):
        os.kill(paused.pid, signal.SIGSTOP)
        uvloop.run(run())


async def get_served_serial(address, context: ssl.SSLContext):
    _, writer = await asyncio.open_connection(*parse_address(address), ssl=context)
    identity = get_peer_identity(writer.transport)
    writer.transport.abort()
    return identity.serial


def test_sighup_reloads_valid_certificates_without_failing_a_request(configs, organisation, tmp_path):
    config, log_file = configs[0], tmp_path / "log"
    client_tls = organisation.issue_client()
    context = create_client_context(client_tls)

    async def send_requests():
        while True:
            assert await send_text(config, client_tls, "load") == Text("load")

    async def run(process):
        async with asyncio.TaskGroup() as tasks:
            load_tasks = [tasks.create_task(send_requests()) for _ in range(4)]
            for serial in range(1, 4):
                # A reload between the two writes of a rotation finds a key that does not match.
                config.tls.key_file.write_bytes(configs[1].tls.key_file.read_bytes())
                os.kill(process.pid, signal.SIGHUP)
                await wait_until(lambda count=serial: log_file.read_text().count("reload failed") == count)
                assert await get_served_serial(config.listen, context) == serial - 1
                identity = PeerIdentity("gate", "gate-0", serial)
                issue_tls_files(organisation.authority, config.tls.key_file.parent, identity, ["127.0.0.1"])
                os.kill(process.pid, signal.SIGHUP)
                await wait_until(lambda count=serial: log_file.read_text().count("reloaded") == count)
                assert await get_served_serial(config.listen, context) == serial
                assert await get_served_serial(config.peer_listen, context) == serial
            for task in load_tasks:
                task.cancel()

    with start_node(config, log_file) as process:
        uvloop.run(run(process))


def test_reload_closes_open_connections_only_when_an_authority_is_removed(configs, organisation, tmp_path):
    config, log_file = configs[0], tmp_path / "log"
    new_authority = Organisation(tmp_path / "new").authority.encode_certificate()

    async def run(process):
        async def replace_authorities(pem, reload_count):
            config.tls.ca_file.write_bytes(pem)
            os.kill(process.pid, signal.SIGHUP)
            await wait_until(lambda: log_file.read_text().count("reloaded") == reload_count)

        async with create_internal_client(organisation.issue_client(), ["gate"]) as http:
            call_echo = partial(call_endpoint, http, f"https://{config.listen}", ECHO, Text("a"), 60)
            await call_echo()
            await replace_authorities(config.tls.ca_file.read_bytes() + new_authority, 1)
            await call_echo()
            assert b"http_connections_total 1.0" in (await get_monitoring_page(config, "/metrics")).body
            await replace_authorities(new_authority, 2)
            with pytest.raises(UnavailableError):
                await call_echo()

    with start_node(config, log_file) as process:
        uvloop.run(run(process))


def test_write_to_a_closed_transport_is_an_error_only_outside_uvloop(caplog):
    async def write_after_close():
        loop, (local, remote) = asyncio.get_running_loop(), socket.socketpair()
        with remote:
            _, writer = await asyncio.open_connection(sock=local)
            writer.close()
            await writer.wait_closed()
        with pytest.raises(RuntimeError) as raised:
            writer.write(b"late")
        log_loop_exception(loop, {"message": "from this program", "exception": raised.value})
        frames = raised.tb
        while not frames.tb_frame.f_code.co_filename.startswith("uvloop/"):
            frames = frames.tb_next
        log_loop_exception(loop, {"message": "from TLS", "exception": raised.value.with_traceback(frames)})

    with caplog.at_level("INFO", "egressgate.node.logs"):
        uvloop.run(write_after_close())
    levels = {record.getMessage(): record.levelname for record in caplog.records}
    assert (levels["from this program"], levels["from TLS"]) == ("ERROR", "INFO")
