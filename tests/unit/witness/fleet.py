"""Four witnesses and a shard in memory, with disks that can lose power, and a log that submits to them."""

import asyncio
import contextlib
import functools
import random
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from egressgate.api import witness as messages
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.chain import verify_chain
from egressgate.node.environment import Environment
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import MemoryTree, build_consistency_proof, hash_leaf
from egressgate.tlog.note import Note, cosign_text, sign_text
from egressgate.tlog.witness_protocol import AddCheckpoint, hash_origin
from egressgate.transport.config import TlsConfig
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService
from tests.support.site_log import START_TIME_SECONDS, VENDOR_KEY, WITNESS_KEYS, SiteLogBuilder
from tests.support.witness_links import send_endorsed_chain

WITNESS_URLS = [f"https://witness-{index}.example" for index in range(4)]
SHARD_URL = "https://shard-0.example"
EMPTY_REPLY = messages.KnownCheckpoints(roster_notes=(), checkpoints=[])


class MemoryFile:
    def __init__(self, disk: "MemoryDisk") -> None:
        self.disk = disk
        self.data = self.durable_data = b""

    def get_size_bytes(self) -> int:
        return len(self.data)

    def read(self, offset: int, size_bytes: int) -> bytes:
        return self.data[offset : offset + size_bytes]

    read_with_zero_fill = read

    def append(self, data: bytes) -> None:
        self.disk.count_operation()
        self.data += data

    def truncate(self, size_bytes: int) -> None:
        self.data = self.data[:size_bytes]

    async def sync(self) -> None:
        data = self.data
        await asyncio.sleep(0)
        await self.disk.sync_allowed.wait()
        self.disk.count_operation()
        self.durable_data = data

    def close(self) -> None:
        pass


class MemoryDisk:
    def __init__(self) -> None:
        self.files: dict[str, MemoryFile] = {}
        self.marker: bytes | None = None
        self.operation_count = 0
        self.failing_operation: int | None = None
        self.sync_allowed = asyncio.Event()
        self.sync_allowed.set()

    def count_operation(self) -> None:
        self.operation_count += 1
        if self.operation_count == self.failing_operation:
            raise OSError("No space left on device")

    def open_file(self, name: str) -> MemoryFile:
        return self.files.setdefault(name, MemoryFile(self))

    def replace_file(self, source_name: str, target_name: str) -> None:
        self.count_operation()
        self.files[target_name] = self.files.pop(source_name)

    def read_marker(self) -> bytes | None:
        return self.marker

    def write_marker(self, marker: bytes) -> None:
        self.count_operation()
        self.marker = marker

    def lose_power(self) -> None:
        self.marker = None
        for file in self.files.values():
            file.data = file.durable_data


def build_environment(disk: Any, http: Any = None) -> Environment:
    generator = random.Random(disk.operation_count)  # A different seed at every start.
    return Environment(lambda: START_TIME_SECONDS, generator, disk, http, asyncio.to_thread)


class SubmittingLog:
    """A site's keys over a tree of arbitrary entries. Logs with another `branch` fork after entry 0."""

    def __init__(self, site: str = "site-0000", branch: bytes = b"main") -> None:
        self.builder = SiteLogBuilder(site)
        self.roster_notes = self.builder.ledger.roster_notes
        self.tree = MemoryTree()
        for index in range(40):
            self.tree.append(hash_leaf(b"%d %b" % (index, branch) if index else b"genesis"))

    @property
    def origin(self) -> str:
        return verify_chain(self.roster_notes).roster.origin

    def sign_note(self, size: int, witness_indexes: Sequence[int] = (), replica_count: int = 2) -> bytes:
        text = Checkpoint(self.origin, size, self.tree.compute_root(size)).encode()
        keys = self.builder.replica_keys[:replica_count] + [WITNESS_KEYS[index] for index in witness_indexes]
        cosignatures = [cosign_text(text, key, START_TIME_SECONDS) for key in keys]
        return Note(text, (sign_text(text, self.builder.log_key), *cosignatures)).encode()

    def build_submission(
        self, old_size: int, size: int, witness_indexes: Sequence[int] = ()
    ) -> AddCheckpoint:
        proof = build_consistency_proof(old_size, size, self.tree.read_subtree)
        return AddCheckpoint(old_size, proof, self.sign_note(size, witness_indexes))


class Fleet:
    """Also the `HttpClient` of every witness."""

    def __init__(self) -> None:
        self.disks = [MemoryDisk() for _ in WITNESS_URLS]
        self.services: dict[int, WitnessService] = {}
        self.tasks: dict[int, asyncio.Task[None]] = {}
        self.fixed_replies: dict[str, messages.KnownCheckpoints] = {}
        self.paused_urls: set[str] = set()
        self.urls_without_batches: set[str] = set()  # Like servers of 0.2.0.
        self.error_statuses: dict[str, int] = {}  # By URL, as a proxy's replies.
        self.request_paths: list[str] = []
        self._running_roster_count = 0

    async def start_witness(self, index: int, **settings: Any) -> None:
        config = WitnessConfig(
            name=f"witness-{index}",
            listen="127.0.0.1:1",
            data_directory=Path("data"),
            runtime_directory=Path("run"),
            tls=TlsConfig(ca_file=Path(), certificate_file=Path(), key_file=Path()),
            key_file=Path(),
            peer_urls=tuple(url for url in WITNESS_URLS if url != WITNESS_URLS[index]),
            **(settings or {"vendor_keys": (VENDOR_KEY.verifier.encode(),)}),
        )
        self.services[index] = WitnessService(
            config, WITNESS_KEYS[index], build_environment(self.disks[index], self)
        )
        self.tasks[index] = asyncio.create_task(self.services[index].run())
        await wait_until(lambda: self.services[index].is_ready() or self.tasks[index].done())

    async def stop_witness(self, index: int) -> None:
        del self.services[index]
        task = self.tasks.pop(index)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def restart_witness(self, index: int, change_disk: Callable[[], object] = lambda: None) -> None:
        await self.stop_witness(index)
        change_disk()
        await self.start_witness(index)

    async def erase_witness(self, index: int) -> None:
        await self.restart_witness(index, self.disks[index].files.clear)

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float = 1) -> Response:
        self.request_paths.append(request.path)
        empty_replies = {SHARD_URL: EMPTY_REPLY} if self._running_roster_count else {}
        fixed_replies = empty_replies | self.fixed_replies
        if base_url in self.paused_urls:
            await asyncio.sleep(timeout_seconds)
        elif base_url in self.urls_without_batches and request.path.endswith("-batch"):
            return encode_error(NotFoundError("no endpoint has this method and path"))
        elif base_url in self.error_statuses:
            return Response(self.error_statuses[base_url])
        elif base_url in fixed_replies and request.path.endswith("-batch"):
            queries = msgspec.msgpack.decode(request.body, type=messages.LogQueryBatch).queries
            batch = messages.build_reply_batch(fixed_replies[base_url] for _ in queries)
            return Response(200, msgspec.msgpack.encode(batch))
        elif base_url in fixed_replies:
            return Response(200, msgspec.msgpack.encode(fixed_replies[base_url]))
        elif base_url in WITNESS_URLS and (service := self.services.get(WITNESS_URLS.index(base_url))):
            return await service.handle_request(request)
        raise UnavailableError(f"{base_url} is unreachable")

    async def add_roster(self, index: int, roster_notes: tuple[str, ...]) -> None:
        """A witness accepts a new log only once the shard has answered, so the shard runs meanwhile."""
        self._running_roster_count += 1
        try:
            await send_endorsed_chain(self, WITNESS_URLS[index], roster_notes)
        finally:
            self._running_roster_count -= 1

    async def submit_checkpoint(self, index: int, submission: AddCheckpoint, epoch: int = 0) -> Response:
        headers = {messages.ROSTER_EPOCH_HEADER: str(epoch)}
        request = Request("POST", messages.ADD_CHECKPOINT_PATH, submission.encode(), headers)
        return await self.send_request(WITNESS_URLS[index], request)

    async def cosign_tree(self, log: SubmittingLog, indexes: Sequence[int], old_size: int, size: int) -> None:
        for index in indexes:
            await self.add_roster(index, log.roster_notes)
            response = await self.submit_checkpoint(index, log.build_submission(old_size, size))
            if response.body == b"%d\n" % size:  # The witness adopted this tree from its peers.
                response = await self.submit_checkpoint(index, log.build_submission(size, size))
            assert response.status == 200, response

    async def read_monitoring(self, index: int, origin: str, name: str = "checkpoint") -> Response:
        return await self.send_request(WITNESS_URLS[index], Request("GET", f"/{hash_origin(origin)}/{name}"))

    async def report_log(self, index: int, origin: str) -> messages.LogReport:
        key = WITNESS_KEYS[index].verifier
        credentials = Credentials(VENDOR_KEY, key.name, key, random.Random(0))
        query = messages.LogQuery(origin=origin)
        return await call_endpoint(self, WITNESS_URLS[index], messages.REPORT_LOG, query, 1, credentials)

    async def report_size(self, index: int, origin: str) -> int:
        note = (await self.report_log(index, origin)).checkpoint
        return int(note.split(b"\n")[1]) if note else 0


async def wait_until(condition: Callable[[], bool]) -> None:
    for _ in range(10_000):
        if condition():
            return
        await asyncio.sleep(0)
    raise TimeoutError("the condition was not reached")


def with_fleet(test: Callable[[Fleet, SubmittingLog], Awaitable[None]]) -> Callable[[], None]:
    """Run an asynchronous test against four started witnesses."""

    async def run_test() -> None:
        fleet = Fleet()
        for index in range(4):
            await fleet.start_witness(index)
        await test(fleet, SubmittingLog())
        for index in list(fleet.services):
            await fleet.stop_witness(index)

    wrapper = functools.wraps(test)(lambda: asyncio.run(run_test()))
    del wrapper.__wrapped__  # pytest would otherwise look for fixtures named after the test's parameters.
    return wrapper
