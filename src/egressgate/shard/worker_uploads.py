"""A worker's side of `DELIVER_CHUNKS`. `upload_endpoints.py` has that of the state process."""

import contextlib
import functools
import hashlib
import logging
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES
from egressgate.api.payloads import ChunkIndex
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    FormatError,
    InputError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_DELIVERY_CHUNK_COUNT
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard import worker_calls as calls
from egressgate.shard.file_forwarding import ChunkForwarder, ForwardedChunks
from egressgate.shard.grant_cache import GRANT_ENDED_DETAIL, MAX_ATTEMPT_COUNT, GrantCache
from egressgate.shard.payload_stores import RangeStore
from egressgate.shard.worker_ranges import (
    HASH_STEP_CHUNK_COUNT,
    hash_in_steps,
    write_range,
)
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.error_body import encode_error
from egressgate.transport.heartbeats import hold_reply_until_exit
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import has_json_body
from egressgate.transport.rpc import check_request_size, decode_body
from egressgate.transport.signed import (
    CHUNK_SIGNATURE_HEADER,
    TrailingChunks,
    verify_chunk_signature,
    verify_request,
)

_ABSENT_FIELD = msgspec.Raw()

logger = logging.getLogger(__name__)


class _UndecodedDelivery(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `ChunkDelivery` that is neither copied nor decoded. The state process validates the other fields."""

    roster_notes: msgspec.Raw = _ABSENT_FIELD
    roster_base: msgspec.Raw = _ABSENT_FIELD
    generation: msgspec.Raw = _ABSENT_FIELD
    index: msgspec.Raw = _ABSENT_FIELD
    file_index: msgspec.Raw = _ABSENT_FIELD
    start: ChunkIndex
    data: memoryview


class _ReceivedChunks(NamedTuple):
    data: memoryview
    digests: bytes | None  # Computed from `data` by this worker, if it has hashed them yet.


class UploadHandler:
    def __init__(
        self,
        shard: str,
        environment: WorkerEnvironment,
        store: RangeStore,
        forwarder: ChunkForwarder,
        *,
        has_disk: bool = True,
    ) -> None:
        """Without `has_disk`, a request for a replica's disk is passed on to that replica."""
        self._has_disk = has_disk
        self.uploaded_bytes = 0
        self._last_error: tuple[int, str] | None = None  # A replica's log does not name the ingest node.
        self._shard = shard
        self._environment = environment
        self._store = store
        self._forwarder = forwarder
        self._grants = GrantCache[calls.UploadDecision]()  # By the signer and the digest of the shared body.

    async def serve_upload(self, request: Request) -> Response:
        # A request that fails verification may have been altered in transit, so its refusal is unsigned.
        signer, digest, chunks = await self._verify_signature(request)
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
        chunks = chunks or _ReceivedChunks(data, None)
        for _ in range(MAX_ATTEMPT_COUNT):
            if (response := await self._store_upload(upload, start, chunks, request)) is not None:
                return response
        return await self._refuse_upload(upload, None, UnavailableError(GRANT_ENDED_DETAIL))

    async def _verify_signature(self, request: Request) -> tuple[VerifierKey, bytes, _ReceivedChunks | None]:
        """Return the signer, the request's digest, and the chunks if their signature is valid.

        Either signature covers every byte of the body.
        """
        if CHUNK_SIGNATURE_HEADER in request.headers:
            with contextlib.suppress(FormatError, AuthorizationError):
                size_bytes = len(decode_body(request.body, _UndecodedDelivery, is_json=False).data)
                # Only the hashed bytes are ever stored, even if `data` is not the last field.
                data = memoryview(request.body)[len(request.body) - size_bytes :]
                digests = await hash_in_steps(data)
                signer, digest = verify_chunk_signature(
                    request, self._shard, TrailingChunks(size_bytes, digests)
                )
                return signer, digest, _ReceivedChunks(data, digests)
        is_large = len(request.body) > HASH_STEP_CHUNK_COUNT * CHUNK_SIZE_BYTES
        signer, digest = await verify_request(
            request, self._shard, self._environment.run_in_worker if is_large else None
        )
        return signer, digest, None

    async def _store_upload(
        self, upload: calls.VerifiedUpload, start: int, chunks: _ReceivedChunks, request: Request
    ) -> Response | None:
        """Return the signed reply, or None if the grant has ended."""
        data = chunks.data
        call_state, grant_name = (
            self._environment.call_state,
            (upload.signer, hashlib.sha256(upload.body).digest()),
        )
        # 1. A majority stores the file's entry, the file is not erased, and the quota admits it.
        decision = await self._grants.fetch_decision(
            grant_name, functools.partial(call_state, calls.AUTHORIZE_UPLOAD, upload, request.send_heartbeat)
        )
        if (grant := decision.grant) is None:
            self._grants.discard_grant(grant_name)
            return decision.response
        if grant.objects is None and not self._has_disk:
            self._grants.discard_grant(grant_name)
            return await self._environment.send_to_state(request)
        # 2. The chunks are those of the entry. No other replica hashes them.
        try:
            grant.file.verify_chunk_digests(start, len(data), chunks.digests or await hash_in_steps(data))
        except VerificationError as error:
            self._grants.discard_grant(grant_name)
            return await self._refuse_upload(upload, grant.key, error)
        # 3. Write and forward them. A crash here leaves bytes that do not count, and the gate repeats them.
        message = ForwardedChunks(grant.key, grant.position, grant.file, start, data)
        forwards = self._forwarder.start_forwards(message, decision.member_ids)
        try:
            # A gate would only repeat its bytes to the same object store through another worker.
            with hold_reply_until_exit(request.send_heartbeat if grant.objects else None):
                written = await write_range(self._store, grant, start, data)
            is_on_majority = await self._forwarder.wait_for_majority(forwards, request.send_heartbeat)
        finally:
            self._forwarder.detach_forwards(forwards)
        self.uploaded_bytes += len(data)
        if not self._has_disk and written.error not in (None, self._last_error):
            logger.warning("this node refuses uploads, because %s", written.error and written.error[1])
        self._last_error = written.error
        # 4. The state process checks erasure again, counts the chunks, and signs the reply.
        report = calls.WrittenUpload(upload, written, is_on_majority, self._forwarder.build_report())
        decision = await call_state(calls.ACCEPT_UPLOAD, report, request.send_heartbeat)
        if decision.is_part_refused and written.part is not None:
            await self._store.delete_part(grant, written.part)
        if not decision.keeps_grant:
            self._grants.discard_grant(grant_name)
        return decision.response

    async def _refuse_upload(
        self, upload: calls.VerifiedUpload, key: str | None, error: EgressGateError
    ) -> Response:
        response = encode_error(error)
        refusal = calls.RefusedUpload(replace(upload, body=b""), key, response.status, response.body)
        return await self._environment.call_state(calls.REFUSE_UPLOAD, refusal)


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
