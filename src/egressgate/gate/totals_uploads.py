"""Un-noised totals that arrive in chunks. They exist only in the leader's memory."""

import asyncio
import hashlib
import itertools

from egressgate.api.gate import TotalsUpload
from egressgate.api.gate_files import TotalsChunks
from egressgate.api.payloads import MissingChunks
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.gate.periods import GateLog
from egressgate.gate.sequencer import stores_payload_files
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_INLINE_TOTALS_BYTES
from egressgate.privacy.buffers import allocate_buffer
from egressgate.privacy.plan import MAX_PLAN_VALUE_COUNT, VALUE_SIZE_BYTES
from egressgate.transport.timing import MAX_CALL_SECONDS

MAX_TOTALS_BYTES = MAX_PLAN_VALUE_COUNT * VALUE_SIZE_BYTES
MAX_BUFFERED_BYTES = 2 * MAX_TOTALS_BYTES
MAX_UPLOAD_COUNT = 64
IDLE_TIMEOUT_SECONDS = MAX_CALL_SECONDS

_UploadKey = tuple[bytes, str]  # The reading's ID, and the digest of its totals.


class _ReceivedTotals:
    """One upload. Its anonymous mapping takes memory only as chunks arrive, and needs no final copy."""

    def __init__(self, size_bytes: int) -> None:
        self.size_bytes = size_bytes
        self.content = allocate_buffer(size_bytes)
        self.missing_chunks = set(range(count_chunks(size_bytes)))
        self.sha256: str | None = None  # Computed once no chunk is missing.
        self.lock = asyncio.Lock()
        self.expiry_timer: asyncio.TimerHandle | None = None

    def write_chunks(self, start: int, data: bytes) -> None:
        """Complete totals never change, so their digest stays valid."""
        chunks, offset = range(start, start + count_chunks(len(data))), start * CHUNK_SIZE_BYTES
        if offset + len(data) != min(chunks.stop * CHUNK_SIZE_BYTES, self.size_bytes):
            raise InputError(
                f"{len(data)} bytes from chunk {start} are not whole chunks of {self.size_bytes} bytes"
            )
        if not self.missing_chunks.isdisjoint(chunks):
            self.content[offset : offset + len(data)] = data
            self.missing_chunks.difference_update(chunks)


class TotalsUploads:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._uploads: dict[_UploadKey, _ReceivedTotals] = {}

    async def receive_chunks(self, message: TotalsChunks) -> MissingChunks:
        self._log.require_leadership()
        if not self._log.is_checked:
            raise UnavailableError(self._log.delay_reason or "the log has not passed its rollback check yet")
        key, size_bytes = (message.reading_id, message.sha256), message.size_bytes
        if key not in self._uploads:
            self._check_capacity(size_bytes)
            self._uploads[key] = _ReceivedTotals(size_bytes)
        upload = self._renew_upload(key)
        upload.write_chunks(message.start, message.data)
        self._log.record_upload(key, size_bytes, is_complete=not upload.missing_chunks)
        return MissingChunks(indexes=sorted(upload.missing_chunks))

    async def find_totals(self, reference: TotalsUpload) -> dict[str, memoryview] | None:
        """Return the totals by query, or None if a chunk is missing."""
        if (key := (reference.reading_id, reference.sha256)) not in self._uploads:
            return None
        upload, sizes = self._renew_upload(key), reference.sizes_bytes
        if sum(sizes.values()) != upload.size_bytes:
            raise InputError(f"sizes_bytes does not add up to the {upload.size_bytes} bytes of the upload")
        if upload.missing_chunks:
            return None
        view = upload.content.toreadonly()
        async with upload.lock:
            if upload.sha256 is None:
                upload.sha256 = await self._log.environment.run_in_worker(
                    lambda: hashlib.sha256(view).hexdigest()
                )
        if upload.sha256 != reference.sha256:
            raise VerificationError("payload-digest", "the uploaded totals do not match their sha256")
        ends = itertools.accumulate(sizes.values())
        return {query: view[end - sizes[query] : end] for query, end in zip(sizes, ends, strict=True)}

    def discard_totals(self, reference: TotalsUpload) -> None:
        upload = self._uploads.pop((reference.reading_id, reference.sha256), None)
        if upload is not None and upload.expiry_timer is not None:
            upload.expiry_timer.cancel()

    def _check_capacity(self, size_bytes: int) -> None:
        max_size_bytes = (
            MAX_TOTALS_BYTES if stores_payload_files(self._log.store.state) else MAX_INLINE_TOTALS_BYTES
        )
        if size_bytes > max_size_bytes:
            raise InputError(f"the totals have {size_bytes} bytes, and this log's limit is {max_size_bytes}")
        buffered_bytes = sum(upload.size_bytes for upload in self._uploads.values())
        if len(self._uploads) >= MAX_UPLOAD_COUNT or buffered_bytes + size_bytes > MAX_BUFFERED_BYTES:
            raise UnavailableError("the gate is receiving too many other totals; nothing was charged")

    def _renew_upload(self, key: _UploadKey) -> _ReceivedTotals:
        if (upload := self._uploads[key]).expiry_timer is not None:
            upload.expiry_timer.cancel()
        upload.expiry_timer = asyncio.get_running_loop().call_later(
            IDLE_TIMEOUT_SECONDS, self._uploads.pop, key
        )
        return upload
