"""The accumulator's endpoints. Each connection's thread calls them, and reads its row's cells itself."""

import hmac
import logging
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import TypeVar

import msgspec

from egressgate.errors import InputError, NotFoundError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.accumulator import messages
from egressgate.releaser.accumulator.buffers import BufferPool, ReadData
from egressgate.releaser.accumulator.messages import UnitsReply, UnitStatus
from egressgate.releaser.accumulator.open_sums import OpenSums
from egressgate.releaser.accumulator.rows import TablePlan
from egressgate.releaser.accumulator.running_sum import AdmittedRow, RunningSum
from egressgate.releaser.accumulator.stored_sum import StoredSum
from egressgate.releaser.parts.summed_format import UNIT_HASH_SIZE_BYTES, compute_unit_hash
from egressgate.releaser.parts.tensor_format import CELL_ALIGNMENT_BYTES, CellLayout, EncodedCell

Request = TypeVar("Request")

# The row buffers hold six rows of bfloat16: one for each of four trainers, and two that are being added.
_BUFFER_BYTES_PER_VALUE, _MIN_BUFFER_LIMIT_BYTES = 12, 256 * 2**20

logger = logging.getLogger(__name__)


class AccumulatorService:
    def __init__(self, sums: OpenSums, unit_hash_key: bytes) -> None:
        self._sums, self._unit_hash_key = sums, unit_hash_key
        # By table. In one pool, the buffers of a wide table would exceed the limit of a narrow one.
        self._buffer_pools: dict[str, BufferPool] = {}
        # A task may wait for its sum's snapshot, so one thread would stop the other sums too.
        self._adders = ThreadPoolExecutor(4, "adder")
        self._row_counts = Counter[str]()

    def handle_request(self, path: str, message: bytes, read_data: ReadData) -> msgspec.Struct:
        match path:
            case messages.OPEN_PATH:
                return self._open_sum(_decode_request(message, messages.OpenRequest))
            case messages.FIND_UNITS_PATH:
                return self._find_units(_decode_request(message, messages.FindUnitsRequest))
            case messages.ADD_ROW_PATH:
                try:
                    request = _decode_request(message, messages.AddRowRequest)
                    with self._sums.use_sum(request.sum_id) as stored:
                        return self._add_row(stored, request, read_data)
                except InputError:
                    self._row_counts["refused"] += 1
                    raise
            case messages.FLUSH_PATH:
                self._sums.flush_sum(_decode_request(message, messages.SumRequest).sum_id)
                return UnitsReply(units=[])
        raise NotFoundError("no endpoint has this method and path")

    def write_checkpoints(self, is_stopping: bool = False) -> None:
        self._sums.write_checkpoints(is_stopping)
        for buffer_pool in list(self._buffer_pools.values()):
            buffer_pool.free_idle_buffers()

    def collect_metrics(self) -> dict[str, float]:
        results = ("added", "duplicate", "refused")
        return self._sums.collect_metrics() | {
            f"accumulator_{result}_rows_total": self._row_counts[result] for result in results
        }

    def _open_sum(self, request: messages.OpenRequest) -> messages.OpenReply:
        running = self._sums.open_sum(request.window, request.table).running
        return messages.OpenReply(
            sum_id=running.id,
            is_sealed=running.is_sealed,
            schema=running.plan.schema,
            vector_columns=frozenset(running.plan.vector_lengths),
            lost_records=running.list_absent_records(request.unit_records),
        )

    def _find_units(self, request: messages.FindUnitsRequest) -> UnitsReply:
        stored, units = self._sums.check_sum(request.sum_id), []
        for unit_key in stored.running.plan.read_unit_keys(request.lines):
            if unit_key is None:
                units.append(UnitStatus(b"", None))
                continue
            unit_hash = compute_unit_hash(self._unit_hash_key, stored.scope, unit_key)
            units.append(self._build_status(unit_key, stored.running.find_record(unit_hash)))
        return UnitsReply(units=units)

    def _build_status(self, unit_key: bytes, record: bytes | None) -> UnitStatus:
        unit_id = hmac.digest(self._unit_hash_key, b"unit id\n" + unit_key, "sha256")
        return UnitStatus(unit_id[:UNIT_HASH_SIZE_BYTES], record)

    def _add_row(self, stored: StoredSum, request: messages.AddRowRequest, read_data: ReadData) -> UnitsReply:
        # 1. Receive and check the row. Until it is admitted, a failure leaves no trace.
        running = stored.running
        offsets = _compute_cell_offsets(request.cells, running.plan)
        limit_bytes = _BUFFER_BYTES_PER_VALUE * sum(running.plan.vector_lengths.values())
        buffer_pool = self._buffer_pools.setdefault(stored.scope.table, BufferPool())
        spans = [
            range(offset, offset + cell.size_bytes)
            for cell, offset in zip(request.cells, offsets, strict=False)
        ]
        buffer, release_buffer = buffer_pool.receive_row(
            spans, offsets[-1], max(limit_bytes, _MIN_BUFFER_LIMIT_BYTES), read_data
        )
        with ExitStack() as cleanup:
            cleanup.callback(release_buffer)
            cells = [
                EncodedCell(layout, buffer[span.start : span.stop], False)
                for layout, span in zip(request.cells, spans, strict=True)
            ]
            row = running.plan.clip_row(request.line, cells, request.omitted_tensors)

            # 2. Admit it. From now on its unit counts, and the next snapshot has it, unless the sum is lost.
            record = compute_unit_hash(self._unit_hash_key, stored.scope, row.unit_key) + request.row_id
            if first_record := running.admit_row(AdmittedRow(record, row.contributions, release_buffer)):
                self._row_counts["duplicate"] += 1
                return UnitsReply(units=[self._build_status(row.unit_key, first_record)])
            cleanup.pop_all()

        # 3. Add it while the trainer computes its next row.
        self._adders.submit(_add_pending_rows, running)
        self._row_counts["added"] += 1
        return UnitsReply(units=[self._build_status(row.unit_key, record)])


def _add_pending_rows(running: RunningSum) -> None:
    try:
        running.add_pending_rows()
    except Exception:
        logger.exception("an addition failed, so its sum is discarded")


def _decode_request(message: bytes, request_type: type[Request]) -> Request:
    try:
        return msgspec.msgpack.decode(message, type=request_type)
    except (ValueError, RecursionError):  # Its text may quote a cell.
        raise InputError(f"the body is not a valid {request_type.__name__}") from None


def _compute_cell_offsets(cells: list[CellLayout], plan: TablePlan) -> list[int]:
    """Return the offset of each cell in a buffer, and then its size, which `plan` bounds."""
    offsets, max_lengths = [0], dict(plan.vector_lengths)
    for cell in cells:
        if (max_length := max_lengths.pop(normalize_label(cell.column), None)) is None:
            raise InputError(f"the row has the column {cell.column!r} twice, or no query reads it")
        if cell.value_count > max_length:
            raise InputError(
                f"wrong_length: column {cell.column!r} has {cell.value_count:,} values, "
                f"and the plan at most {max_length:,}"
            )
        offsets.append(offsets[-1] + cell.size_bytes + -cell.size_bytes % CELL_ALIGNMENT_BYTES)
    return offsets
