"""The logic of an ingest worker, which moves and hashes chunks so that the state process need not.

A worker has no durable state and no key. Its grants are a cache: the state process judges every write again.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Hashable, Mapping
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Empty
from egressgate.api.payloads import ChunkIndex
from egressgate.api.shard import DELIVER_CHUNKS
from egressgate.api.vendor import OPERATOR_ROLES, READ_SITE_CHUNKS, SiteChunks, SiteChunksRequest
from egressgate.errors import EgressGateError, FormatError, InputError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_DELIVERY_CHUNK_COUNT
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard import worker_calls as calls
from egressgate.shard.disk_store import DiskRangeStore
from egressgate.shard.file_forwarding import ChunkForwarder, ForwardedChunks
from egressgate.shard.payload_stores import RangeStore, WriteGrant
from egressgate.shard.timing import COPY_WAIT_SECONDS, RANGE_TIMEOUT_SECONDS
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router, has_json_body
from egressgate.transport.rpc import Call, Endpoint, Reply, check_request_size, decode_body
from egressgate.transport.signed import verify_request

MAX_GRANT_COUNT = 1024  # In each of a worker's two caches.
# A worker also relays small requests, which wait while it hashes this many chunks, for about 1 ms.
_HASH_STEP_CHUNK_COUNT = 12
_MAX_ATTEMPT_COUNT = 3  # A write is repeated after its grant has ended.
_GRANT_ENDED_DETAIL = "the payload file was replaced during each attempt to write it"
_ABSENT_FIELD = msgspec.Raw()

Decision = TypeVar("Decision", calls.UploadDecision, calls.ForwardDecision)


class IngestSettings(msgspec.Struct, frozen=True):
    shard: str
    member_count: int


class CompleteRangeRequest(msgspec.Struct, frozen=True, array_like=True, tag="complete-range/1"):
    """Between workers. The reply has the verified chunks, or nothing unless the file is complete."""

    key: str
    file: PayloadFile
    start: int
    end: int


WorkerRequest = ForwardedChunks | CompleteRangeRequest
_BULK_DECODER = msgspec.msgpack.Decoder(WorkerRequest)


class _UndecodedDelivery(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `ChunkDelivery` that is neither copied nor decoded. The state process validates the other fields."""

    roster_notes: msgspec.Raw = _ABSENT_FIELD
    roster_base: msgspec.Raw = _ABSENT_FIELD
    generation: msgspec.Raw = _ABSENT_FIELD
    index: msgspec.Raw = _ABSENT_FIELD
    file_index: msgspec.Raw = _ABSENT_FIELD
    start: ChunkIndex
    data: memoryview


class _GrantCache(Generic[Decision]):
    def __init__(self) -> None:
        self._calls: dict[Hashable, asyncio.Future[Decision]] = {}  # The oldest first.

    async def fetch_decision(self, name: Hashable, ask_state: Callable[[], Awaitable[Decision]]) -> Decision:
        """Concurrent requests share one grant. Any other decision answers only the request that asked."""
        if (earlier_call := self._calls.get(name)) is not None:
            with contextlib.suppress(EgressGateError):
                if (decision := await asyncio.shield(earlier_call)).grant is not None:
                    return decision
        self._calls.pop(name, None)
        call = self._calls[name] = asyncio.ensure_future(ask_state())
        if len(self._calls) > MAX_GRANT_COUNT:
            del self._calls[next(iter(self._calls))]
        return await asyncio.shield(call)

    def discard_grant(self, name: Hashable) -> None:
        self._calls.pop(name, None)


class IngestWorker:
    """Implements `WorkerService`."""

    paths = frozenset([DELIVER_CHUNKS.path, READ_SITE_CHUNKS.path])

    def __init__(self, settings: IngestSettings, environment: WorkerEnvironment) -> None:
        self._settings = settings
        self._environment = environment
        self._store: RangeStore = DiskRangeStore(environment.open_directory)
        self._forwarder = ChunkForwarder(environment, settings.member_count)
        self._upload_grants = _GrantCache[calls.UploadDecision]()
        self._forward_grants = _GrantCache[calls.ForwardDecision]()
        self._uploaded_bytes = self._copied_bytes = 0
        self._router = Router()
        self._router.add_raw(
            "POST", DELIVER_CHUNKS.path, self._serve_upload, None, DELIVER_CHUNKS.max_request_bytes
        )
        self._router.add_endpoint(READ_SITE_CHUNKS, self._serve_read, OPERATOR_ROLES)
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
            "shard_uploaded_bytes_total": self._uploaded_bytes,
            "shard_forwarded_bytes_total": self._forwarder.forwarded_bytes,
            "shard_copied_bytes_total": self._copied_bytes,
        }

    async def serve_member(self, request: WorkerRequest) -> bytes:
        if isinstance(request, CompleteRangeRequest):
            return await self._read_range(request.key, request.file, range(request.start, request.end))
        await self._store_forward(request)
        return b""

    async def _handle_bulk_call(self, _sender_id: int, data: bytes) -> bytes:
        try:
            request = _BULK_DECODER.decode(data)
        except msgspec.DecodeError:
            raise FormatError("the call neither requests nor forwards chunks") from None
        return await self.serve_member(request)

    async def _serve_upload(self, request: Request) -> Response:
        # A request that fails verification may have been altered in transit, so its refusal is unsigned.
        is_large = len(request.body) > _HASH_STEP_CHUNK_COUNT * CHUNK_SIZE_BYTES
        signer, digest = await verify_request(
            request, self._settings.shard, self._environment.run_in_worker if is_large else None
        )
        if request.record_signer is not None:
            request.record_signer(signer.public_key)
        upload = calls.VerifiedUpload(signer.encode(), digest, has_json_body(request), b"", 0)
        try:
            upload, start, data = _split_delivery(upload, inflate_body(request))
        except (InputError, FormatError) as error:
            return await self._refuse_upload(upload, None, error)
        if not data:
            decision = await self._environment.call_state(
                calls.AUTHORIZE_UPLOAD, upload, request.send_heartbeat
            )
            if decision.response is not None:
                return decision.response
        for _ in range(_MAX_ATTEMPT_COUNT):
            if (response := await self._store_upload(upload, start, data, request)) is not None:
                return response
        return await self._refuse_upload(upload, None, UnavailableError(_GRANT_ENDED_DETAIL))

    async def _store_upload(
        self, upload: calls.VerifiedUpload, start: int, data: memoryview, request: Request
    ) -> Response | None:
        """Return the signed reply, or None if the grant has ended."""
        call_state, grant_name = self._environment.call_state, (upload.signer, upload.body)
        # 1. A majority stores the file's entry, the file is not erased, and the quota admits it.
        decision = await self._upload_grants.fetch_decision(
            grant_name, functools.partial(call_state, calls.AUTHORIZE_UPLOAD, upload, request.send_heartbeat)
        )
        if (grant := decision.grant) is None:
            self._upload_grants.discard_grant(grant_name)
            return decision.response
        # 2. The chunks are those of the entry. No other replica hashes them.
        try:
            await _verify_in_steps(grant.file, start, data)
        except VerificationError as error:
            return await self._refuse_upload(upload, grant.key, error)
        # 3. Write and forward them. A crash here leaves bytes that do not count, and the gate repeats them.
        message = ForwardedChunks(grant.key, grant.position, grant.file, start, data)
        forwards = self._forwarder.start_forwards(message, decision.member_ids)
        try:
            written = await self._write_range(grant, start, data)
            is_on_majority = await self._forwarder.wait_for_majority(forwards, request.send_heartbeat)
        finally:
            self._forwarder.detach_forwards(forwards)
        self._uploaded_bytes += len(data)
        # 4. The state process checks erasure again, counts the chunks, and signs the reply.
        report = calls.WrittenUpload(upload, written, is_on_majority, self._forwarder.build_report())
        decision = await call_state(calls.ACCEPT_UPLOAD, report, request.send_heartbeat)
        if not decision.keeps_grant:
            self._upload_grants.discard_grant(grant_name)
        return decision.response

    async def _refuse_upload(
        self, upload: calls.VerifiedUpload, key: str | None, error: EgressGateError
    ) -> Response:
        response = encode_error(error)
        refusal = calls.RefusedUpload(replace(upload, body=b""), key, response.status, response.body)
        return await self._environment.call_state(calls.REFUSE_UPLOAD, refusal)

    async def _store_forward(self, message: ForwardedChunks) -> None:
        """The sender has hashed the chunks. The scrub and every read verify them again."""
        call_state = self._environment.call_state
        file = calls.ForwardedFile(message.key, message.position, message.file)
        for _ in range(_MAX_ATTEMPT_COUNT):
            decision = await self._forward_grants.fetch_decision(
                file, functools.partial(call_state, calls.AUTHORIZE_FORWARD, file)
            )
            if decision.grant is None:
                self._forward_grants.discard_grant(file)
                return
            written = await self._write_range(decision.grant, message.start, message.data)
            acceptance = await call_state(calls.ACCEPT_FORWARD, written)
            if acceptance.is_complete or not acceptance.is_accepted:
                self._forward_grants.discard_grant(file)
            if acceptance.is_accepted:
                return
        raise UnavailableError(_GRANT_ENDED_DETAIL)

    async def _serve_read(self, message: SiteChunksRequest, request: Request) -> SiteChunks:
        async def call_as_client(endpoint: Endpoint[SiteChunksRequest, Reply]) -> Reply:
            call = Call(endpoint, message, None)
            relayed = replace(call.request, peer=request.peer, send_heartbeat=request.send_heartbeat)
            return call.decode_reply(await self._environment.send_to_state(relayed))

        if (file := (await call_as_client(calls.AUTHORIZE_READ)).file) is None:
            return SiteChunks(data=b"")
        if data := await self._read_range(message.origin, file, range(message.start, message.end)):
            return SiteChunks(data=data)
        return await call_as_client(calls.RECOVER_CHUNKS)

    async def _read_range(self, key: str, file: PayloadFile, chunks: range) -> bytes:
        """Return nothing unless a complete file has them intact. Only the state process can tell why not."""
        with contextlib.suppress(OSError, VerificationError):
            data = await self._store.read_range(key, file, chunks)
            if await _verify_in_steps(file, chunks.start, memoryview(data)) == chunks:
                return data
        return b""

    async def _run_copy_job(self, job: calls.CopyJob) -> None:
        request = msgspec.msgpack.encode(
            CompleteRangeRequest(job.grant.key, job.grant.file, job.start, job.end)
        )
        written = None
        with contextlib.suppress(EgressGateError, TimeoutError):
            async with asyncio.timeout(RANGE_TIMEOUT_SECONDS):
                data = await self._environment.peers.call_bulk(job.member_id, request, RANGE_TIMEOUT_SECONDS)
            if count_chunks(len(data)) == job.end - job.start:
                written = await self._write_range(job.grant, job.start, memoryview(data))
                self._copied_bytes += len(data)
        with contextlib.suppress(UnavailableError):  # The job expires.
            await self._environment.call_state(
                calls.FINISH_COPY_JOB, calls.CopyJobResult(job.job_id, written)
            )

    async def _write_range(self, grant: WriteGrant, start: int, data: memoryview) -> calls.WrittenRange:
        chunks, failure = grant.file.find_chunks(start, len(data)), None
        try:
            await self._store.write_range(grant, start, data)
        except OSError as error:
            failure = (error.errno or 0, error.strerror or type(error).__name__)
        return calls.WrittenRange(grant, chunks.start, chunks.stop, failure)


async def _verify_in_steps(file: PayloadFile, start: int, data: memoryview) -> range:
    """Like `PayloadFile.verify_chunks`, but other tasks run meanwhile."""
    chunks = file.find_chunks(start, len(data))
    for index in chunks[::_HASH_STEP_CHUNK_COUNT]:
        if index > start:
            await asyncio.sleep(0)
        offset = (index - start) * CHUNK_SIZE_BYTES
        file.verify_chunks(index, data[offset : offset + _HASH_STEP_CHUNK_COUNT * CHUNK_SIZE_BYTES])
    return chunks


def _split_delivery(
    upload: calls.VerifiedUpload, body: bytes
) -> tuple[calls.VerifiedUpload, int, memoryview]:
    """Return `upload` with the body that all requests for one file share, and the `start` and `data`."""
    fields = decode_body(body, _UndecodedDelivery, is_json=upload.is_json)
    start, data = fields.start, fields.data
    if count_chunks(len(data)) > MAX_DELIVERY_CHUNK_COUNT:
        raise FormatError(f"a request has at most {MAX_DELIVERY_CHUNK_COUNT} chunks")
    fields.start, fields.data = 0, memoryview(b"")
    shared_body = (msgspec.json.encode if upload.is_json else msgspec.msgpack.encode)(fields)
    check_request_size(len(shared_body), MAX_ROSTER_CHAIN_BYTES)
    return replace(upload, body=shared_body, size_bytes=len(data)), start, data
