"""The logic of an ingest worker, which moves and hashes chunks so that the state process need not.

It serves gates' uploads, its peers' workers and all reads of chunks. It has no durable state and no key.
"""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Mapping

import msgspec

from egressgate.api.log import Empty
from egressgate.api.shard import DELIVER_CHUNKS, READ_MIRROR_CHUNKS
from egressgate.api.vendor import READ_SITE_CHUNKS
from egressgate.errors import EgressGateError, FormatError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard import worker_calls as calls
from egressgate.shard.disk_store import DiskRangeStore
from egressgate.shard.file_forwarding import ChunkForwarder, ForwardedChunks
from egressgate.shard.grant_cache import GRANT_ENDED_DETAIL, MAX_ATTEMPT_COUNT, GrantCache
from egressgate.shard.object_client import BucketClient
from egressgate.shard.object_ranges import ObjectRangeStore
from egressgate.shard.payload_stores import RangeStore, ReadGrant
from egressgate.shard.timing import COPY_WAIT_SECONDS, RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_ranges import (
    read_verified_range,
    write_range,
)
from egressgate.shard.worker_reads import ReadHandler
from egressgate.shard.worker_uploads import UploadHandler
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router


class IngestSettings(msgspec.Struct, frozen=True):
    shard: str
    member_count: int
    payload_uri: str | None = None  # It replaces `WorkerEnvironment.object_client`.


class CompleteRangeRequest(msgspec.Struct, frozen=True, array_like=True, tag="complete-range/1"):
    """Between workers. The reply has the verified chunks, or nothing unless the file is complete."""

    key: str
    file: PayloadFile
    start: int
    end: int


WorkerRequest = ForwardedChunks | CompleteRangeRequest
_BULK_DECODER = msgspec.msgpack.Decoder(WorkerRequest)


class IngestWorker:
    """Implements `WorkerService`."""

    paths = frozenset([DELIVER_CHUNKS.path, READ_MIRROR_CHUNKS.path, READ_SITE_CHUNKS.path])

    def __init__(self, settings: IngestSettings, environment: WorkerEnvironment) -> None:
        if settings.payload_uri is not None:
            environment = dataclasses.replace(
                environment, object_client=BucketClient(settings.payload_uri, settings.shard)
            )
        self._environment = environment
        self._store: RangeStore = DiskRangeStore(environment.open_directory)
        if environment.object_client is not None:
            self._store = ObjectRangeStore(environment.object_client, self._store, environment.random)
        self._forwarder = ChunkForwarder(environment, settings.member_count)
        self._uploads = UploadHandler(settings.shard, environment, self._store, self._forwarder)
        self._forward_grants = GrantCache[calls.ForwardDecision]()
        self._copied_bytes = 0
        self._router = Router()
        self._router.add_raw(
            "POST", DELIVER_CHUNKS.path, self._uploads.serve_upload, None, DELIVER_CHUNKS.max_request_bytes
        )
        self._reads = ReadHandler(environment, self._store, calls.RECOVER_CHUNKS)
        self._reads.add_routes(self._router)
        environment.peers.set_bulk_handler(self._handle_bulk_call)

    async def run(self) -> None:
        """Run the state process's copy jobs, of which it bounds the number."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                try:
                    if job := (await self._environment.call_state(calls.TAKE_COPY_JOB, Empty())).job:
                        tasks.create_task(self._run_copy_job(job))
                except UnavailableError:
                    await asyncio.sleep(COPY_WAIT_SECONDS)

    def get_max_request_bytes(self, request: Request) -> int:
        return self._router.get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        return await self._router.handle_request(request)

    def collect_metrics(self) -> Mapping[str, float]:
        return {
            "shard_uploaded_bytes_total": self._uploads.uploaded_bytes,
            "shard_forwarded_bytes_total": self._forwarder.forwarded_bytes,
            "shard_served_bytes_total": self._reads.count_served_bytes(),
            "shard_copied_bytes_total": self._copied_bytes,
        }

    async def serve_member(self, request: WorkerRequest) -> bytes:
        if isinstance(request, CompleteRangeRequest):
            return await read_verified_range(
                self._store, ReadGrant(request.key, request.file), range(request.start, request.end)
            )
        await self._store_forward(request)
        return b""

    async def _handle_bulk_call(self, _sender_id: int, data: bytes) -> bytes:
        try:
            request = _BULK_DECODER.decode(data)
        except msgspec.DecodeError:
            raise FormatError("the call neither requests nor forwards chunks") from None
        return await self.serve_member(request)

    async def _store_forward(self, message: ForwardedChunks) -> None:
        """The sender has hashed the chunks. The scrub and every read verify them again."""
        call_state = self._environment.call_state
        file = calls.ForwardedFile(message.key, message.position, message.file)
        for _ in range(MAX_ATTEMPT_COUNT):
            decision = await self._forward_grants.fetch_decision(
                file, functools.partial(call_state, calls.AUTHORIZE_FORWARD, file)
            )
            if decision.grant is None:
                self._forward_grants.discard_grant(file)
                return
            written = await write_range(self._store, decision.grant, message.start, message.data)
            acceptance = await call_state(calls.ACCEPT_FORWARD, written)
            if acceptance.is_complete or not acceptance.is_accepted:
                self._forward_grants.discard_grant(file)
            if acceptance.is_accepted:
                return
        raise UnavailableError(GRANT_ENDED_DETAIL)

    async def _run_copy_job(self, job: calls.CopyJob) -> None:
        request = msgspec.msgpack.encode(
            CompleteRangeRequest(job.grant.key, job.grant.file, job.start, job.end)
        )
        written = None
        with contextlib.suppress(EgressGateError, TimeoutError):
            async with asyncio.timeout(RANGE_TIMEOUT_SECONDS):
                data = await self._environment.peers.call_bulk(job.member_id, request, RANGE_TIMEOUT_SECONDS)
            if count_chunks(len(data)) == job.end - job.start:
                written = await write_range(self._store, job.grant, job.start, memoryview(data))
                self._copied_bytes += len(data)
        with contextlib.suppress(UnavailableError):  # The job expires.
            await self._environment.call_state(
                calls.FINISH_COPY_JOB, calls.CopyJobResult(job.job_id, written)
            )
