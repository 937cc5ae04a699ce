"""A worker's side of `read_calls.py`."""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable, Callable
from typing import Generic

import msgspec
from msgspec.structs import replace

from egressgate.api.payloads import ChunkIndex, Chunks
from egressgate.authorization.read_calls import Grant, ReplyOffer, SignedRead, SignedReadDecision
from egressgate.errors import EgressGateError, NotFoundError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PULL_RANGE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import has_json_body
from egressgate.transport.rpc import Endpoint, decode_body
from egressgate.transport.signed import SIGNER_HEADER
from egressgate.transport.timing import MAX_CALL_SECONDS

MAX_GRANT_COUNT = 1024
MAX_CACHED_CHUNK_COUNT = 2048  # 256 MiB.


class _RequestedRange(msgspec.Struct, frozen=True):
    """The fields that select the file and its chunks, in a request to a shard or to the model log."""

    start: ChunkIndex
    end: ChunkIndex
    version: int = 0
    generation: int = 0
    index: int = 0
    file_index: int = 0


class SignedReadHandler(Generic[Grant]):
    """`read_chunks` returns verified chunks, or nothing. The state process then answers the request.

    With `is_model`, a request names the same file whoever signs it, and may have a longer range.
    """

    def __init__(
        self,
        environment: WorkerEnvironment,
        endpoint: Endpoint[SignedRead, SignedReadDecision[Grant]],
        read_chunks: Callable[[Grant, range, Request], Awaitable[bytes]],
        *,
        is_model: bool = False,
    ) -> None:
        self.served_bytes = 0
        self._is_model = is_model
        self._max_range_length = MAX_PULL_RANGE_CHUNK_COUNT if is_model else MAX_RANGE_CHUNK_COUNT
        self._environment = environment
        self._endpoint = endpoint
        self._read_chunks = read_chunks
        # The oldest first. Each only spares a call, because the state process judges every reply.
        self._grants: dict[bytes, Grant] = {}
        self._grant_calls: dict[bytes, asyncio.Event] = {}  # A pull's first requests arrive together.

    async def serve_read(self, request: Request) -> Response:
        try:
            fields = decode_body(inflate_body(request), _RequestedRange, is_json=has_json_body(request))
        except EgressGateError:
            return await self._environment.send_to_state(request)
        selection, chunks = replace(fields, start=0, end=0), range(fields.start, fields.end)
        name = hashlib.sha256(repr((request.headers.get(SIGNER_HEADER), selection)).encode()).digest()
        # A stranger can make the worker read only a short range, which costs about as much as a grant.
        is_shared = self._is_model and len(chunks) <= MAX_RANGE_CHUNK_COUNT
        shared_name = repr(selection).encode() if is_shared else name
        response = await self._build_reply(name, shared_name, chunks, request)
        if response is None or response.status != 200:
            self._grants.pop(name, None)
        return response or await self._environment.send_to_state(request)

    async def _build_reply(
        self, name: bytes, shared_name: bytes, chunks: range, request: Request
    ) -> Response | None:
        # 1. The signer, or another one, may read the file.
        if (first_call := self._grant_calls.get(name)) is not None:
            await first_call.wait()
        if (grant := self._grants.get(name) or self._grants.get(shared_name)) is None:
            if (grant := (decision := await self._ask_for_grant(name, request)).grant) is None:
                return decision.response
            self._store_grant(shared_name, grant)
            self._store_grant(name, grant)
        # 2. Read the chunks.
        if not (0 < len(chunks) <= self._max_range_length and chunks.stop <= grant.file.chunk_count):
            return None
        if not (data := await self._read_chunks(grant, chunks, request)):
            return None
        body = (msgspec.json.encode if has_json_body(request) else msgspec.msgpack.encode)(Chunks(data=data))
        # 3. The state process checks the signer and any erasure again, and signs the reply.
        offer = ReplyOffer(grant.file.sha256, hashlib.sha256(body).digest(), len(body))
        if (response := (await self._ask_state(request, offer)).response) is None or response.status != 200:
            return response
        self._store_grant(name, grant)
        self.served_bytes += len(data)
        return replace(response, body=body)

    def _store_grant(self, name: bytes, grant: Grant) -> None:
        self._grants[name] = grant
        if len(self._grants) > MAX_GRANT_COUNT:
            del self._grants[next(iter(self._grants))]

    async def _ask_for_grant(self, name: bytes, request: Request) -> SignedReadDecision[Grant]:
        has_ended = self._grant_calls.setdefault(name, asyncio.Event())
        try:
            return await self._ask_state(request, None)
        finally:
            has_ended.set()
            self._grant_calls.pop(name, None)

    async def _ask_state(self, request: Request, offer: ReplyOffer | None) -> SignedReadDecision[Grant]:
        read = SignedRead(dict(request.headers), request.body, offer)
        try:
            decision = await self._environment.call_state(self._endpoint, read, request.send_heartbeat)
        except NotFoundError:  # A replica of release 0.6.0, or one that lacks its signing key.
            return SignedReadDecision(b"")
        if request.record_signer is not None:
            request.record_signer(decision.signer)
        return decision


class ChunkCache:
    """The chunks of the models that a fleet pulls at once. A model is never erased."""

    def __init__(self) -> None:
        self._chunks: dict[tuple[str, int], asyncio.Future[bytes]] = {}  # By the file's digest and the index.

    async def read_chunks(
        self, file: PayloadFile, chunks: range, load_chunks: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        """Return the verified `chunks`, or nothing. Concurrent readers of a chunk share one load."""
        keys, loop = [(file.sha256, index) for index in chunks], asyncio.get_running_loop()
        if all(key in self._chunks for key in keys):
            futures = [self._chunks[key] for key in keys]
            if all(parts := [await asyncio.shield(future) for future in futures]):
                return b"".join(parts)
        has_space = len(self._chunks) < MAX_CACHED_CHUNK_COUNT
        loads = {key: loop.create_future() for key in keys if has_space and key not in self._chunks}
        self._chunks |= loads
        verified_data = b""
        try:
            with contextlib.suppress(OSError, EgressGateError):
                if file.verify_chunks(chunks.start, data := await load_chunks()) == chunks:
                    verified_data = data
        finally:
            for key, future in loads.items():
                offset = (key[1] - chunks.start) * CHUNK_SIZE_BYTES
                future.set_result(verified_data[offset : offset + CHUNK_SIZE_BYTES])
                loop.call_later(MAX_CALL_SECONDS if verified_data else 0, self._chunks.pop, key)
        return verified_data
