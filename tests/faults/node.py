"""Runs a production node with its `Disk` and `HttpClient` wrapped, so that a test can inject faults.

The test controls the wrappers through files in the node's fault directory:

    settings.json   the current `Faults`, read before every step
    triggered       written by the node: the step at which `Faults.step_count` ran out
    steps-*         one byte for each step of the node or of its workers under one setting
    synced/         each file's contents at its last completed sync, which is what survives a power loss
    unsynced/       for each subdirectory, an empty file for each name that a power loss removes

A step is a write, a sync, or a request that is outbound or has chunks; the last two count before and after.
"""

import asyncio
import dataclasses
import errno
import fcntl
import functools
import os
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Literal

import msgspec

from egressgate.api.witness import EXCHANGE_FENCING_TOKENS
from egressgate.cluster.clock import create_node_clock
from egressgate.cluster.processes import get_log_file
from egressgate.cluster.topology import Node
from egressgate.errors import UnavailableError
from egressgate.gate import server as gate_server
from egressgate.modellog import server as model_log_server
from egressgate.node.environment import Environment, Service
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.node.runner import CreateService, run_node
from egressgate.node.worker_environment import WorkerEnvironment, WorkerService
from egressgate.node.worker_messages import CreateWorkerService
from egressgate.shard import ingest_server
from egressgate.shard import server as shard_server
from egressgate.storage.interfaces import Directory, Disk, File
from egressgate.transport.interfaces import HttpClient, PeerNetwork, Response
from egressgate.witness import server as witness_server
from tests.support.directories import replace_file_in_steps

SERVERS = {
    "gate": (gate_server, gate_server.serve_gate),
    "witness": (witness_server, witness_server.serve_witness),
    "aggregator": (shard_server, shard_server.serve_shard),
    "model-log": (model_log_server, model_log_server.serve_model_log),
    "ingest": (ingest_server, ingest_server.serve_ingest_node),
}


class Faults(msgspec.Struct, kw_only=True):
    # After `step_count` steps, the node is killed, or its writes and syncs fail with ENOSPC.
    step_count: int | None = None
    action: Literal["kill", "fail"] = "kill"
    is_sync_failing: bool = False
    sync_delay_seconds: float = 0
    is_outside_blocked: bool = (
        False  # Outbound requests get no reply, as behind a firewall that drops packets.
    )
    are_worker_writes_held: bool = False  # A held write creates `triggered`.
    # Differs between two settings with equal faults, so that each starts its own countdown.
    created_at_ns: int = msgspec.field(default_factory=time.monotonic_ns)


def get_fault_directory(cluster_directory: Path, name: str) -> Path:
    return cluster_directory / "faults" / name


def replace_contents(path: Path, data: bytes) -> None:
    """Replace the file atomically, without a sync."""
    temporary_file = path.with_name(f".{path.name}")
    temporary_file.write_bytes(data)
    temporary_file.replace(path)


class _Injector:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.faults = Faults()

    def take_step(self, description: str, can_fail: bool = False, is_counted: bool = True) -> None:
        faults = self.faults = msgspec.json.decode(
            (self.directory / "settings.json").read_bytes(), type=Faults
        )
        if not is_counted or faults.step_count is None or (faults.action == "fail" and not can_fail):
            return
        with (self.directory / f"steps-{faults.created_at_ns}-{os.getpgrp()}").open(
            "ab", buffering=0
        ) as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # A later step must not kill this process before its report.
            file.write(b".")
            if (step_count := file.tell()) == faults.step_count + 1:
                replace_contents(self.directory / "triggered", description.encode())
        if step_count > faults.step_count:
            if faults.action == "kill":
                os.killpg(0, signal.SIGKILL)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    async def wait_while_writes_are_held(self) -> None:
        self.take_step("", is_counted=False)
        while self.faults.are_worker_writes_held:
            (self.directory / "triggered").touch()
            await asyncio.sleep(0.01)
            self.take_step("", is_counted=False)

    async def start_sync(self, name: str) -> None:
        self.take_step(f"before sync of {name}", can_fail=True)
        if self.faults.is_sync_failing:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        if self.faults.sync_delay_seconds:
            await asyncio.sleep(self.faults.sync_delay_seconds)


class _FaultyFile:
    def __init__(self, file: File, name: str, injector: _Injector) -> None:
        self.name = name
        self.get_size_bytes, self.read, self.close = file.get_size_bytes, file.read, file.close
        self.truncate, self.read_with_zero_fill = file.truncate, file.read_with_zero_fill
        self._file = file
        self._injector = injector
        self._sync_lock = asyncio.Lock()
        if not (injector.directory / "synced" / name).exists():
            self._store_synced_contents(self._read_contents())

    def append(self, data: bytes) -> None:
        """A fault leaves the first half of `data` in the file."""
        self._file.append(data[: len(data) // 2])
        self._injector.take_step(f"append to {self.name}", can_fail=True)
        self._file.append(data[len(data) // 2 :])

    def overwrite(self, offset: int, data: bytes) -> None:
        self._injector.take_step(f"overwrite {self.name}", can_fail=True)
        self._file.overwrite(offset, data)

    async def sync(self) -> None:
        contents = self._read_contents()
        async with self._sync_lock:
            await self._injector.start_sync(self.name)
            await self._file.sync()
            self._store_synced_contents(contents)
            self._injector.take_step(f"after sync of {self.name}")

    def _read_contents(self) -> bytes:
        return self.read(0, self.get_size_bytes())

    def _store_synced_contents(self, contents: bytes) -> None:
        replace_contents(self._injector.directory / "synced" / self.name, contents)


class _FaultyDirectory:
    def __init__(self, directory: Directory, name: str, injector: _Injector) -> None:
        self.list_names, self.read_range = directory.list_names, directory.read_range
        self._directory = directory
        self._injector = injector
        self._unsynced_directory = injector.directory / "unsynced" / name
        self._inherited_markers = list(self._unsynced_directory.glob("*"))

    def get_size_bytes(self, name: str) -> int | None:
        if (size_bytes := self._directory.get_size_bytes(name)) is not None:
            self._confirm_names(self._inherited_markers)
            self._inherited_markers = []
        return size_bytes

    async def write_range(self, name: str, offset: int, data: bytes) -> None:
        """A fault leaves the first half of `data` in the file."""
        self._mark_unsynced(name)
        await self._directory.write_range(name, offset, data[: len(data) // 2])
        self._injector.take_step("write to a payload file", can_fail=True)
        await self._directory.write_range(name, offset, data)

    def create_file(self, name: str) -> bool:
        self._mark_unsynced(name)
        self._injector.take_step("create a payload file", can_fail=True)
        return self._directory.create_file(name)

    async def write_existing_range(self, name: str, offset: int, data: memoryview, needs_sync: bool) -> None:
        await self._injector.wait_while_writes_are_held()
        await self._directory.write_existing_range(name, offset, data[: len(data) // 2], False)
        self._injector.take_step("a worker's write to a payload file", can_fail=True)
        write = functools.partial(self._directory.write_existing_range, name, offset, data, needs_sync)
        await (self._run_sync("a payload file", write) if needs_sync else write())

    async def sync_file(self, name: str, size_bytes: int) -> None:
        await self._run_sync("a payload file", functools.partial(self._directory.sync_file, name, size_bytes))

    replace_file = replace_file_in_steps

    def rename_file(self, source_name: str, target_name: str) -> None:
        self._mark_unsynced(target_name)
        self._injector.take_step("rename a payload file", can_fail=True)
        self._directory.rename_file(source_name, target_name)

    def delete_file(self, name: str) -> None:
        self._injector.take_step("delete a payload file")
        self._directory.delete_file(name)

    async def sync_names(self) -> None:
        async def sync_and_confirm() -> None:
            markers = list(self._unsynced_directory.glob("*"))
            await self._directory.sync_names()
            self._confirm_names(markers)

        await self._run_sync("a payload directory", sync_and_confirm)

    async def _run_sync(self, description: str, sync: Callable[[], Awaitable[None]]) -> None:
        await self._injector.start_sync(description)
        await sync()
        self._injector.take_step(f"after sync of {description}")

    def _mark_unsynced(self, name: str) -> None:
        self._unsynced_directory.mkdir(parents=True, exist_ok=True)
        (self._unsynced_directory / name).touch()

    def _confirm_names(self, markers: list[Path]) -> None:
        for marker in markers:
            if marker.suffix != PARTIAL_SUFFIX:  # The content of a partial file is not synced.
                marker.unlink(missing_ok=True)


class _FaultyDisk:
    def __init__(self, disk: Disk, injector: _Injector) -> None:
        self.open_database, self.delete_database = disk.open_database, disk.delete_database
        self.has_file, self.get_free_bytes = disk.has_file, disk.get_free_bytes
        self.read_marker, self.delete_marker = disk.read_marker, disk.delete_marker
        self._disk = disk
        self._injector = injector
        self._files: dict[str, _FaultyFile] = {}

    def open_file(self, name: str) -> _FaultyFile:
        self._files[name] = _FaultyFile(self._disk.open_file(name), name, self._injector)
        return self._files[name]

    def open_directory(self, name: str) -> _FaultyDirectory:
        return _FaultyDirectory(self._disk.open_directory(name), name, self._injector)

    def replace_file(self, source_name: str, target_name: str) -> None:
        self._disk.replace_file(source_name, target_name)
        synced_directory = self._injector.directory / "synced"
        (synced_directory / source_name).replace(synced_directory / target_name)
        self._files[source_name].name = target_name

    def write_marker(self, marker: bytes) -> None:
        self._injector.take_step("write the marker")
        self._disk.write_marker(marker)


class _FaultyHttpClient:
    def __init__(self, http: HttpClient, injector: _Injector) -> None:
        self._http = http
        self._injector = injector

    async def send_request(self, base_url: str, request: Any, timeout_seconds: float) -> Response:
        # A timer sends this request, so it would shift the steps of the operation under test.
        is_step = request.path != EXCHANGE_FENCING_TOKENS.path
        self._injector.take_step(f"before {request.path}", is_counted=is_step)
        if self._injector.faults.is_outside_blocked:
            await asyncio.sleep(timeout_seconds)
            raise UnavailableError(f"{base_url} did not reply in {timeout_seconds} seconds")
        response = await self._http.send_request(base_url, request, timeout_seconds)
        self._injector.take_step(f"after {request.path}", is_counted=is_step)
        return response


async def _call_peer(
    injector: _Injector, call_bulk: Callable[..., Awaitable[bytes]], *arguments: Any
) -> bytes:
    injector.take_step("before a peer's chunks")
    reply = await call_bulk(*arguments)
    injector.take_step("after a peer's chunks")
    return reply


def _create_faulty_worker(
    directory: Path, create_service: CreateWorkerService, environment: WorkerEnvironment
) -> WorkerService:
    def open_directory(name: str) -> _FaultyDirectory:
        return _FaultyDirectory(environment.open_directory(name), name, injector)

    injector, peers = _Injector(directory), environment.peers
    peers.call_bulk = functools.partial(_call_peer, injector, peers.call_bulk)
    return create_service(dataclasses.replace(environment, open_directory=open_directory))


def _run_faulty_node(injector: _Injector, config: Any, create_service: CreateService, **options: Any) -> None:
    def create_faulty_service(environment: Environment, peers: PeerNetwork | None) -> Service:
        disk, http = _FaultyDisk(environment.disk, injector), _FaultyHttpClient(environment.http, injector)
        if peers is not None:
            peers.call_bulk = functools.partial(_call_peer, injector, peers.call_bulk)
        return create_service(dataclasses.replace(environment, disk=disk, http=http), peers)

    if workers := options.get("workers"):
        create_worker = functools.partial(_create_faulty_worker, injector.directory, workers.create_service)
        options["workers"] = dataclasses.replace(workers, create_service=create_worker)
    run_node(config, create_faulty_service, **options)


def serve_node(cluster_directory: Path, node: Node) -> None:
    """The main function of a node's process."""
    os.setpgid(0, 0)  # `ProcessTable` then kills and pauses a shard replica together with its workers.
    with get_log_file(cluster_directory, node.name).open("ab") as log_file:
        os.dup2(log_file.fileno(), 1)
        os.dup2(log_file.fileno(), 2)
    module, serve = SERVERS[node.role]
    injector = _Injector(get_fault_directory(cluster_directory, node.name))
    (injector.directory / "synced").mkdir(exist_ok=True)
    module.run_node = functools.partial(_run_faulty_node, injector)
    serve(cluster_directory / node.config_file, create_node_clock(cluster_directory, node.name))
