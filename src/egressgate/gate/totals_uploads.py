"""Un-noised totals that arrive in chunks. They exist only in the leader's memory."""

import asyncio
import itertools
from dataclasses import dataclass, field

from egressgate.api.gate import TotalsUpload
from egressgate.api.gate_files import TotalsChunks
from egressgate.api.payloads import MissingChunks
from egressgate.errors import InputError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.sequencer import stores_payload_files
from egressgate.ledger.payload_file import ChunkBuffer
from egressgate.limits import MAX_INLINE_TOTALS_BYTES
from egressgate.privacy.plan import MAX_PLAN_VALUE_COUNT, VALUE_SIZE_BYTES
from egressgate.transport.timing import MAX_CALL_SECONDS

MAX_TOTALS_BYTES = MAX_PLAN_VALUE_COUNT * VALUE_SIZE_BYTES
MAX_BUFFERED_BYTES = 2 * MAX_TOTALS_BYTES
MAX_UPLOAD_COUNT = 64
IDLE_TIMEOUT_SECONDS = MAX_CALL_SECONDS

_UploadKey = tuple[bytes, str]  # The reading's ID, and the digest of its totals.


@dataclass(slots=True, repr=False)
class _ReceivedTotals:
    size_bytes: int
    content: ChunkBuffer | bytes  # The bytes, once they have matched the whole digest.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    expiry_timer: asyncio.TimerHandle | None = None


class TotalsUploads:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._uploads: dict[_UploadKey, _ReceivedTotals] = {}

    async def receive_chunks(self, message: TotalsChunks) -> MissingChunks:
        self._log.require_leadership()
        if not self._log.is_checked:
            raise UnavailableError(self._log.delay_reason or "the log has not passed its rollback check yet")
        key, size_bytes = (message.reading_id, message.file.sha256), message.file.size_bytes
        if key not in self._uploads:
            self._check_capacity(size_bytes)
            self._uploads[key] = _ReceivedTotals(size_bytes, ChunkBuffer(message.file))
        if isinstance(buffer := self._renew_upload(key).content, bytes):
            return MissingChunks(indexes=[])
        buffer.write_chunks(message.start, message.data)
        return MissingChunks(indexes=buffer.list_missing_chunks())

    async def find_totals(self, reference: TotalsUpload) -> dict[str, memoryview] | None:
        """Return the totals by query, or None if a chunk is missing."""
        if (key := (reference.reading_id, reference.sha256)) not in self._uploads:
            return None
        upload, sizes = self._renew_upload(key), reference.sizes_bytes
        if sum(sizes.values()) != upload.size_bytes:
            raise InputError(f"sizes_bytes does not add up to the {upload.size_bytes} bytes of the upload")
        async with upload.lock:
            if isinstance(upload.content, ChunkBuffer):
                if upload.content.list_missing_chunks():
                    return None
                upload.content = await self._log.environment.run_in_worker(upload.content.build_payload)
            view = memoryview(upload.content)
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
