"""Adds noise to totals as their chunks arrive, so that the leader keeps only the payloads, in memory.

A release request that the ledger would admit opens an upload, with a fresh draw for each query. The request's
repetition then finds the payloads. An upload that precedes its send time is also stored on a majority as
soon as it is complete. journal/release-pipeline.md has the reasons.
"""

import asyncio
import bisect
import contextlib
import datetime
import functools
import itertools
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from egressgate.api.gate import ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import MissingTotals, TotalsChunks
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.gate.payload_builder import (
    UploadedPayloads,
    create_draw,
    is_stored_as_file,
    require_totals_size,
    store_files,
)
from egressgate.gate.periods import GateLog
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.ledger.schedule import Charge
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PLAN_PAYLOAD_BYTES, MAX_TOTALS_BYTES
from egressgate.node.waiting import ChangeSignal
from egressgate.privacy._payload import unpack_values
from egressgate.privacy.noise import TOTALS_BLOCK_SIZE_BYTES, NoisedPayload, Sampler
from egressgate.privacy.plan import VALUE_SIZE_BYTES
from egressgate.transport.timing import MAX_CALL_SECONDS, STALLED_UPLOAD_SECONDS

MAX_BUFFERED_BYTES = MAX_PLAN_PAYLOAD_BYTES  # Of the payloads in memory.
MAX_UPLOAD_COUNT = 64
MAX_PARTIAL_BLOCK_COUNT = 512  # Of one upload. A releaser sends its chunks in order, and leaves a few.
MAX_LISTED_CHUNK_COUNT = 1024  # Of one reply. A releaser has at most a quarter as many in flight.
IDLE_TIMEOUT_SECONDS = MAX_CALL_SECONDS


class _Block(NamedTuple):
    """The bytes from `start` to `end` of an upload are the totals of one noise block."""

    start: int
    end: int
    query: str
    block_index: int

    @property
    def chunks(self) -> range:
        return range(self.start // CHUNK_SIZE_BYTES, count_chunks(self.end))


class _PackedTotals(NamedTuple):
    """Offsets and sizes are those of the int64 totals, of which `data` has `value_size_bytes` for each."""

    data: memoryview
    value_size_bytes: int = VALUE_SIZE_BYTES

    @property
    def size_bytes(self) -> int:
        return _divide_exactly(len(self.data) * VALUE_SIZE_BYTES, self.value_size_bytes)

    def select_range(self, start: int, end: int) -> "_PackedTotals":
        start, end = (
            _divide_exactly(offset * self.value_size_bytes, VALUE_SIZE_BYTES) for offset in (start, end)
        )
        return self._replace(data=self.data[start:end])

    def unpack_totals(self) -> memoryview:
        if self.value_size_bytes == VALUE_SIZE_BYTES:
            return self.data
        value_count = _divide_exactly(len(self.data), self.value_size_bytes)
        unpack_values(self.data, totals := np.empty(value_count, np.int64).data.cast("B"))
        return totals


def _divide_exactly(dividend: int, divisor: int) -> int:
    if dividend % divisor:
        raise InputError("with value_size_bytes, the data and each query must consist of whole values")
    return dividend // divisor


class _Upload:
    def __init__(
        self,
        window: datetime.date,
        sizes_bytes: Mapping[str, int],
        charges: dict[str, Charge],
        sampler: Sampler,
        send_time: float,
    ) -> None:
        self.window, self.sizes_bytes, self.charges = window, sizes_bytes, charges
        self.size_bytes = sum(sizes_bytes.values())
        self.send_time = self.request_time = send_time  # Both are in loop time.
        self.files: dict[str, PayloadFile] = {}  # Each has replaced an item of `payloads`.
        self.file_holds = contextlib.ExitStack()
        self.storage_task: asyncio.Task[None] | None = None
        self.push_task: asyncio.Task[None] | None = None
        self.changes = ChangeSignal()  # Notified when blocks have their noise.
        self.draws = {query: create_draw(charge, sampler) for query, charge in charges.items()}
        self.payloads = {
            query: NoisedPayload(
                self.draws[query].sampler, charge.value_count, charge.grid_sigma, charge.encoding
            )
            for query, charge in charges.items()
        }
        self._blocks = [
            _Block(start, min(start + TOTALS_BLOCK_SIZE_BYTES, end), query, index)
            for query, end in zip(sizes_bytes, itertools.accumulate(sizes_bytes.values()), strict=True)
            if query in charges
            for index, start in enumerate(range(end - sizes_bytes[query], end, TOTALS_BLOCK_SIZE_BYTES))
        ]
        self._partial_blocks: dict[int, bytearray] = {}  # By `_Block.start`.
        self.missing_chunks = {index for block in self._blocks for index in block.chunks}
        self.noise_tasks: set[asyncio.Task[None]] = set()
        self.expiry_timer: asyncio.TimerHandle | None = None

    @property
    def buffered_bytes(self) -> int:
        return sum(self.charges[query].payload_size_bytes for query in self.payloads)

    @property
    def is_complete(self) -> bool:
        return not self.missing_chunks and all(payload.is_complete for payload in self.payloads.values())

    def is_abandoned(self, now: float) -> bool:
        """Return whether its client is silent, although it has chunks or the release request to send."""
        silence_start_time = max(self.request_time, self.send_time if self.storage_task else 0)
        return now >= silence_start_time + STALLED_UPLOAD_SECONDS

    def add_noise(self, blocks: list[tuple[_Block, _PackedTotals]]) -> None:
        for block, totals in blocks:
            self.payloads[block.query].add_block(block.block_index, totals.unpack_totals())

    def collect_blocks(self, first_chunk: int, data: _PackedTotals) -> list[tuple[_Block, _PackedTotals]]:
        """Return the blocks that `data` completes, with their totals. No block is ever returned twice."""
        chunks = range(first_chunk, first_chunk + count_chunks(data.size_bytes))
        start, end = first_chunk * CHUNK_SIZE_BYTES, first_chunk * CHUNK_SIZE_BYTES + data.size_bytes
        if end != min(chunks.stop * CHUNK_SIZE_BYTES, self.size_bytes):
            raise InputError(
                f"{end - start} bytes from chunk {first_chunk} are not whole chunks of {self.size_bytes}"
            )
        new_chunks = self.missing_chunks.intersection(chunks)
        self.missing_chunks -= new_chunks
        first_index = bisect.bisect_right(self._blocks, start, key=lambda block: block.end)
        end_index = bisect.bisect_left(self._blocks, end, key=lambda block: block.start)
        complete_blocks = []
        for block in self._blocks[first_index:end_index]:
            if new_chunks.isdisjoint(block.chunks):
                continue
            totals = data.select_range(max(block.start - start, 0), block.end - start)
            buffer = self._partial_blocks.pop(block.start, None)
            if totals.size_bytes < block.end - block.start:
                buffer, offset = buffer or bytearray(block.end - block.start), max(start - block.start, 0)
                buffer[offset : offset + totals.size_bytes] = totals.unpack_totals()
                if not self.missing_chunks.isdisjoint(block.chunks):
                    self._partial_blocks[block.start] = buffer
                    continue
                totals = _PackedTotals(memoryview(buffer))
            complete_blocks.append((block, totals))
        if len(self._partial_blocks) > MAX_PARTIAL_BLOCK_COUNT:
            raise InputError(f"the chunks of the totals leave over {MAX_PARTIAL_BLOCK_COUNT} gaps")
        return complete_blocks


class TotalsUploads:
    def __init__(self, log: GateLog, sampler: Sampler) -> None:
        self._log = log
        self._sampler = sampler
        self._uploads: dict[bytes, _Upload] = {}  # By the reading's ID.

    def open_upload(
        self,
        window: datetime.date,
        reference: TotalsUpload,
        charges: dict[str, Charge],
        lead_seconds: float = 0,
    ) -> None:
        """Expect the totals of `charges`. An upload of the reading for anything else is discarded.

        `lead_seconds` is the time until the release request.
        """
        if (upload := self._uploads.get(reference.reading_id)) is not None:
            has_same_layout = list(upload.sizes_bytes.items()) == list(reference.sizes_bytes.items())
            if upload.window == window and has_same_layout and charges.items() <= upload.charges.items():
                return
            self.discard_upload(reference.reading_id)
        if (size_bytes := sum(reference.sizes_bytes.values())) > MAX_TOTALS_BYTES:
            raise InputError(f"the totals have {size_bytes} bytes; the limit is {MAX_TOTALS_BYTES}")
        for query, charge in charges.items():
            require_totals_size(query, charge, reference.sizes_bytes[query])
        now = asyncio.get_running_loop().time()
        self._require_capacity(sum(charge.payload_size_bytes for charge in charges.values()), now)
        self._uploads[reference.reading_id] = upload = _Upload(
            window, reference.sizes_bytes, charges, self._sampler, now + lead_seconds
        )
        self._renew_upload(reference.reading_id)
        if readers := [payload.read_prefix for payload in self._select_file_payloads(upload).values()]:
            upload.push_task = asyncio.create_task(
                self._log.chunk_push.push_payloads(readers, upload.changes)
            )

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
            totals = _PackedTotals(message.data, message.value_size_bytes or VALUE_SIZE_BYTES)
            blocks = upload.collect_blocks(message.start, totals)
        except InputError:
            self.discard_upload(reading_id)
            raise
        self._log.record_upload(reading_id, upload.size_bytes, is_complete=not upload.missing_chunks)
        if blocks:  # The reply waits for the noise, which bounds the totals in memory.
            task = asyncio.create_task(
                self._log.environment.run_in_worker(functools.partial(upload.add_noise, blocks))
            )
            upload.noise_tasks.add(task)
            task.add_done_callback(functools.partial(self._finish_task, reading_id, upload))
            await asyncio.shield(task)
        return MissingTotals(indexes=sorted(upload.missing_chunks)[:MAX_LISTED_CHUNK_COUNT])

    async def find_payloads(self, request: ReleaseRequest) -> UploadedPayloads:
        """Return the payloads of the request's upload, or none unless it is complete."""
        if not request.upload or (upload := self._renew_upload(request.upload.reading_id)) is None:
            return {}
        if upload.window != request.window or upload.missing_chunks:
            return {}
        if upload.noise_tasks:
            await asyncio.wait(upload.noise_tasks)
        if not upload.is_complete:
            return {}
        if not all(map(self._log.payloads.has_file, upload.files.values())):
            self.discard_upload(request.upload.reading_id)
            return {}
        contents = {query: payload.get_content() for query, payload in upload.payloads.items()} | upload.files
        return {query: (upload.draws[query], content) for query, content in contents.items()}

    def discard_upload(self, reading_id: bytes) -> None:
        """Its files are deleted like any others that no entry names."""
        if (upload := self._uploads.pop(reading_id, None)) is not None:
            for handle in (upload.expiry_timer, upload.storage_task, upload.push_task):
                if handle is not None:
                    handle.cancel()
            upload.file_holds.close()

    def _require_capacity(self, size_bytes: int, now: float) -> None:
        """Discard abandoned uploads, the oldest first, until a further one fits."""
        abandoned_ids = [
            reading_id for reading_id, upload in self._uploads.items() if upload.is_abandoned(now)
        ]
        while (
            len(self._uploads) >= MAX_UPLOAD_COUNT
            or size_bytes + sum(upload.buffered_bytes for upload in self._uploads.values())
            > MAX_BUFFERED_BYTES
        ):
            if not abandoned_ids:
                raise UnavailableError("the gate is receiving too many other totals; nothing was charged")
            self.discard_upload(abandoned_ids.pop(0))

    def _finish_task(self, reading_id: bytes, upload: _Upload, task: asyncio.Task[None]) -> None:
        upload.noise_tasks.remove(task)
        upload.changes.notify_waiters()
        has_failed = task.cancelled() or task.exception()
        if self._uploads.get(reading_id) is not upload:
            return
        if has_failed:
            self.discard_upload(reading_id)
        elif not upload.noise_tasks and upload.is_complete and task.get_loop().time() < upload.send_time:
            upload.storage_task = asyncio.create_task(self._store_payloads(upload))

    def _select_file_payloads(self, upload: _Upload) -> dict[str, NoisedPayload]:
        ledger, charges = self._log.store.state, upload.charges
        return {
            query: each
            for query, each in upload.payloads.items()
            if is_stored_as_file(ledger, charges[query])
        }

    async def _store_payloads(self, upload: _Upload) -> None:
        """After an error the payloads stay in memory, and the release request repeats the steps."""
        contents: dict[str, memoryview | PayloadFile] = {
            query: payload.get_content() for query, payload in self._select_file_payloads(upload).items()
        }
        with contextlib.suppress(EgressGateError, OSError):  # The store's `write_failure` stops the node.
            if files := await store_files(self._log, contents, upload.file_holds):
                upload.files = files
                for query in files:
                    del upload.payloads[query]
                await self._log.replicate_files(list(files.values()))

    def _renew_upload(self, reading_id: bytes) -> _Upload | None:
        if (upload := self._uploads.get(reading_id)) is not None:
            if upload.expiry_timer is not None:
                upload.expiry_timer.cancel()
            loop = asyncio.get_running_loop()
            upload.request_time = loop.time()
            upload.expiry_timer = loop.call_at(
                max(loop.time(), upload.send_time) + IDLE_TIMEOUT_SECONDS, self.discard_upload, reading_id
            )
        return upload
