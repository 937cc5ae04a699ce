"""Adds noise to totals as their chunks arrive, so that the leader keeps only the payloads, in memory.

A release request that the ledger would admit opens an upload, with a fresh draw for each query. The request's
repetition then finds the payloads. journal/release-pipeline.md has the reasons.
"""

import asyncio
import bisect
import datetime
import functools
import itertools
from collections.abc import Mapping
from typing import NamedTuple

from egressgate.api.gate import ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import MissingTotals, TotalsChunks
from egressgate.errors import InputError, UnavailableError
from egressgate.gate.payload_builder import UploadedPayloads
from egressgate.gate.periods import GateLog
from egressgate.ledger.payload_file import count_chunks
from egressgate.ledger.schedule import Charge
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PLAN_PAYLOAD_BYTES, MAX_TOTALS_BYTES
from egressgate.privacy.noise import TOTALS_BLOCK_SIZE_BYTES, NoisedPayload, Sampler
from egressgate.transport.timing import MAX_CALL_SECONDS

MAX_BUFFERED_BYTES = 2 * MAX_PLAN_PAYLOAD_BYTES
MAX_UPLOAD_COUNT = 64
MAX_PARTIAL_BLOCK_COUNT = 512  # Of one upload. A releaser sends its chunks in order, and leaves a few.
IDLE_TIMEOUT_SECONDS = MAX_CALL_SECONDS


class _Block(NamedTuple):
    """The bytes from `start` to `end` of an upload are the totals of one noise block."""

    start: int
    end: int
    payload: NoisedPayload
    block_index: int

    @property
    def chunks(self) -> range:
        return range(self.start // CHUNK_SIZE_BYTES, count_chunks(self.end))


class _Upload:
    def __init__(
        self,
        window: datetime.date,
        sizes_bytes: Mapping[str, int],
        charges: dict[str, Charge],
        sampler: Sampler,
    ) -> None:
        self.window, self.sizes_bytes, self.charges = window, sizes_bytes, charges
        self.size_bytes = sum(sizes_bytes.values())
        self.payloads = {
            query: NoisedPayload(sampler, charge.value_count, charge.grid_sigma, charge.encoding)
            for query, charge in charges.items()
        }
        self._blocks = [
            _Block(start, min(start + TOTALS_BLOCK_SIZE_BYTES, end), self.payloads[query], index)
            for query, end in zip(sizes_bytes, itertools.accumulate(sizes_bytes.values()), strict=True)
            if query in charges
            for index, start in enumerate(range(end - sizes_bytes[query], end, TOTALS_BLOCK_SIZE_BYTES))
        ]
        self._partial_blocks: dict[int, bytearray] = {}  # By `_Block.start`.
        self.missing_chunks = {index for block in self._blocks for index in block.chunks}
        self.noise_tasks: set[asyncio.Task[None]] = set()
        self.expiry_timer: asyncio.TimerHandle | None = None

    @property
    def payload_size_bytes(self) -> int:
        return sum(charge.payload_size_bytes for charge in self.charges.values())

    def collect_blocks(self, first_chunk: int, data: memoryview) -> list[tuple[_Block, memoryview]]:
        """Return the blocks that `data` completes, with their totals. No block is ever returned twice."""
        chunks = range(first_chunk, first_chunk + count_chunks(len(data)))
        start, end = first_chunk * CHUNK_SIZE_BYTES, first_chunk * CHUNK_SIZE_BYTES + len(data)
        if end != min(chunks.stop * CHUNK_SIZE_BYTES, self.size_bytes):
            raise InputError(
                f"{len(data)} bytes from chunk {first_chunk} are not whole chunks of {self.size_bytes} bytes"
            )
        new_chunks = self.missing_chunks.intersection(chunks)
        self.missing_chunks -= new_chunks
        first_index = bisect.bisect_right(self._blocks, start, key=lambda block: block.end)
        end_index = bisect.bisect_left(self._blocks, end, key=lambda block: block.start)
        complete_blocks = []
        for block in self._blocks[first_index:end_index]:
            if new_chunks.isdisjoint(block.chunks):
                continue
            totals = data[max(block.start - start, 0) : block.end - start]
            buffer = self._partial_blocks.pop(block.start, None)
            if len(totals) < block.end - block.start:
                buffer, offset = buffer or bytearray(block.end - block.start), max(start - block.start, 0)
                buffer[offset : offset + len(totals)] = totals
                if not self.missing_chunks.isdisjoint(block.chunks):
                    self._partial_blocks[block.start] = buffer
                    continue
                totals = memoryview(buffer)
            complete_blocks.append((block, totals))
        if len(self._partial_blocks) > MAX_PARTIAL_BLOCK_COUNT:
            raise InputError(f"the chunks of the totals leave over {MAX_PARTIAL_BLOCK_COUNT} gaps")
        return complete_blocks


class TotalsUploads:
    def __init__(self, log: GateLog, sampler: Sampler) -> None:
        self._log = log
        self._sampler = sampler
        self._uploads: dict[bytes, _Upload] = {}  # By the reading's ID.

    def open_upload(self, window: datetime.date, reference: TotalsUpload, charges: dict[str, Charge]) -> None:
        """Expect the totals of `charges`. An upload of the reading for anything else is discarded."""
        if (upload := self._uploads.get(reference.reading_id)) is not None:
            has_same_layout = list(upload.sizes_bytes.items()) == list(reference.sizes_bytes.items())
            if upload.window == window and has_same_layout and charges.items() <= upload.charges.items():
                return
            self.discard_upload(reference.reading_id)
        if (size_bytes := sum(reference.sizes_bytes.values())) > MAX_TOTALS_BYTES:
            raise InputError(f"the totals have {size_bytes} bytes; the limit is {MAX_TOTALS_BYTES}")
        upload = _Upload(window, reference.sizes_bytes, charges, self._sampler)
        buffered_bytes = sum(each.payload_size_bytes for each in (*self._uploads.values(), upload))
        if len(self._uploads) >= MAX_UPLOAD_COUNT or buffered_bytes > MAX_BUFFERED_BYTES:
            raise UnavailableError("the gate is receiving too many other totals; nothing was charged")
        self._uploads[reference.reading_id] = upload
        self._renew_upload(reference.reading_id)

    async def receive_chunks(self, message: TotalsChunks) -> MissingTotals:
        """Without an open upload no chunk is needed, so the client repeats its release request."""
        self._log.require_leadership()
        if not self._log.is_checked:
            raise UnavailableError(self._log.delay_reason or "the log has not passed its rollback check yet")
        if (upload := self._renew_upload(reading_id := message.reading_id)) is None:
            return MissingTotals(indexes=[])
        try:
            if message.size_bytes != upload.size_bytes:
                raise InputError(f"size_bytes is not the {upload.size_bytes} bytes of the release request")
            blocks = upload.collect_blocks(message.start, message.data)
        except InputError:
            self.discard_upload(reading_id)
            raise
        self._log.record_upload(reading_id, upload.size_bytes, is_complete=not upload.missing_chunks)
        if blocks:  # The reply waits for the noise, which bounds the totals in memory.
            task = asyncio.create_task(
                self._log.environment.run_in_worker(functools.partial(_add_noise, blocks))
            )
            upload.noise_tasks.add(task)
            task.add_done_callback(functools.partial(self._finish_task, reading_id, upload))
            await asyncio.shield(task)
        return MissingTotals(indexes=sorted(upload.missing_chunks))

    async def find_payloads(self, request: ReleaseRequest) -> UploadedPayloads:
        """Return the payloads of the request's upload, or none unless it is complete."""
        upload = self._renew_upload(request.upload.reading_id) if request.upload else None
        if upload is None or upload.window != request.window or upload.missing_chunks:
            return {}
        if upload.noise_tasks:
            await asyncio.wait(upload.noise_tasks)
        if not all(payload.is_complete for payload in upload.payloads.values()):
            return {}
        return {query: (upload.charges[query], each.get_content()) for query, each in upload.payloads.items()}

    def discard_upload(self, reading_id: bytes) -> None:
        upload = self._uploads.pop(reading_id, None)
        if upload is not None and upload.expiry_timer is not None:
            upload.expiry_timer.cancel()

    def _finish_task(self, reading_id: bytes, upload: _Upload, task: asyncio.Task[None]) -> None:
        upload.noise_tasks.remove(task)
        if (task.cancelled() or task.exception()) and self._uploads.get(reading_id) is upload:
            self.discard_upload(reading_id)

    def _renew_upload(self, reading_id: bytes) -> _Upload | None:
        if (upload := self._uploads.get(reading_id)) is not None:
            if upload.expiry_timer is not None:
                upload.expiry_timer.cancel()
            upload.expiry_timer = asyncio.get_running_loop().call_later(
                IDLE_TIMEOUT_SECONDS, self.discard_upload, reading_id
            )
        return upload


def _add_noise(blocks: list[tuple[_Block, memoryview]]) -> None:
    for block, totals in blocks:
        block.payload.add_block(block.block_index, totals)
