"""The Python API of a trainer, which streams one row for each unit to its site's accumulator."""

import datetime
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from itertools import islice
from pathlib import Path
from typing import Any, Self, TypeVar

from egressgate.errors import ConflictError, InputError, UnavailableError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.accumulator import messages
from egressgate.releaser.accumulator.config import TrainerConfig
from egressgate.releaser.accumulator.connection import TrainerConnection
from egressgate.releaser.accumulator.messages import MAX_REQUEST_UNIT_COUNT, OpenReply, UnitsReply, UnitStatus
from egressgate.releaser.parts.row_encoding import encode_row
from egressgate.releaser.parts.summed_format import ROW_ID_SIZE_BYTES
from egressgate.releaser.parts.tensor_format import EncodedCell
from egressgate.releaser.stores.table_paths import normalize_table_name
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

Item = TypeVar("Item")

_MAX_OPEN_COUNT = 8  # In one call.
_FIND_BATCH_UNIT_COUNT = 5000


class AccumulatorClient:
    """Adds rows to the summed table `table_name` of `window`. Any number of clients may share those.

    A unit counts once: its first row wins, whichever client sends it. If only weekly queries read the table,
    `window` stands for the Sunday of its week. `timeout_seconds` bounds each silence of the accumulator.
    The calls of several threads run one at a time.

    If a unit that this client was told counts is lost, the next call raises UnavailableError. So does
    `flush`, until `find_missing_units` or `add_row` has been called for each such unit.
    """

    def __init__(
        self,
        config_file: str | os.PathLike[str],
        window: datetime.date,
        table_name: str = "gradients",
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        if not isinstance(window, datetime.date):
            raise InputError(f"window must be a datetime.date, not {type(window).__name__}")
        if isinstance(window, datetime.datetime) and window.utcoffset():
            raise InputError(f"window must be a UTC date, but {window} has another time zone; pass a date")
        if not timeout_seconds > 0:
            raise InputError(f"timeout_seconds must be positive, not {timeout_seconds}")
        self._window = datetime.date(window.year, window.month, window.day)
        self._table = normalize_table_name(table_name)
        self._connection = TrainerConnection(load_config(Path(config_file), TrainerConfig), timeout_seconds)
        self._lock = threading.RLock()  # It guards the connection and the fields below.
        self._sum: OpenReply | None = None
        self._records: dict[bytes, bytes] = {}  # By unit ID, of each unit that the caller was told counts.
        self._lost_ids: set[bytes] = set()  # Of those that no longer do, and that it has not named since.
        self._needs_flush = False
        self._has_failed = False  # The last call raised UnavailableError, so the caller starts again anyway.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        with closing(self):
            if error_type is None:
                self.flush()

    def close(self) -> None:
        """Close the connection without a flush. A later call opens another."""
        with self._lock:
            self._connection.close()

    def find_missing_units(self, units: Iterable[Item]) -> list[Item]:
        """Return those of `units` that do not count yet, in their order. `flush` covers the others."""
        if isinstance(units, str | bytes) or not isinstance(units, Iterable):
            raise InputError(f"units must be an iterable of unit labels, not {type(units).__name__}")
        missing_units: list[Item] = []
        with self._lock_call() as has_failed:
            for batch in _divide_items(units, _FIND_BATCH_UNIT_COUNT):
                statuses = self._fetch_statuses(batch, reports_loss=not has_failed)
                missing_units += (
                    unit
                    for unit, status in zip(batch, statuses, strict=True)
                    if not self._store_status(status)
                )
                has_failed = False
        return missing_units

    def add_row(self, row: Mapping[str, Any]) -> bool:
        """Clip and add a unit's only row, or return False if the unit already counts.

        The cells are those of `OutcomeWriter.write_rows`, and the caller may reuse its arrays afterwards.
        Raises InputError for a row that the plan cannot use, and ConflictError for a sealed day's new unit.
        """

        def send_row(opened_sum: OpenReply) -> UnitsReply:
            line, cells = _encode_cells(row, opened_sum)
            request = messages.AddRowRequest(
                sum_id=opened_sum.sum_id,
                row_id=row_id,
                line=line,
                cells=[cell.layout for cell in cells],
                omitted_tensors={normalize_label(cell.layout.column): cell.omitted_tensors for cell in cells},
            )
            data = [cell.data.cast("B") for cell in cells if cell.data.nbytes]
            return self._connection.call_endpoint(messages.ADD_ROW_PATH, request, UnitsReply, data)

        if not hasattr(row, "items"):
            raise InputError(f"row must be a mapping from column names to cells, not {type(row).__name__}")
        row_id = os.urandom(ROW_ID_SIZE_BYTES)
        with self._lock_call():
            [status] = self._call_sum(send_row).units
            self._store_status(status)
        return status.record is not None and status.record.endswith(row_id)

    def flush(self) -> None:
        """Make every unit durable that this client was told counts, so that the sealed day will have it.

        Raises ConflictError if the day was sealed without one of them, and otherwise UnavailableError.
        """

        def send_flush(opened_sum: OpenReply) -> UnitsReply:
            request = messages.SumRequest(sum_id=opened_sum.sum_id)
            return self._connection.call_endpoint(messages.FLUSH_PATH, request, UnitsReply)

        with self._lock_call():
            if self._needs_flush:
                self._call_sum(send_flush)
                self._needs_flush = False
            if self._lost_ids:
                raise self._build_loss_error()

    @contextmanager
    def _lock_call(self) -> Iterator[bool]:
        """Yield whether the previous call raised UnavailableError."""
        with self._lock:
            has_failed, self._has_failed = self._has_failed, False
            try:
                yield has_failed
            except UnavailableError:
                self._has_failed = True
                raise

    def _fetch_statuses(self, units: list[Item], reports_loss: bool) -> list[UnitStatus]:
        def send_units(opened_sum: OpenReply) -> UnitsReply:
            request = messages.FindUnitsRequest(sum_id=opened_sum.sum_id, lines=lines)
            return self._connection.call_endpoint(messages.FIND_UNITS_PATH, request, UnitsReply)

        lines = [encode_row({"unit": unit}) for unit in units]
        return self._call_sum(send_units, reports_loss).units

    def _store_status(self, status: UnitStatus) -> bool:
        """Note what the caller is told of a unit, and return whether it counts."""
        self._lost_ids.discard(status.unit_id)
        if status.record is not None and status.unit_id not in self._records:
            self._records[status.unit_id], self._needs_flush = status.record, True
        return status.record is not None

    def _call_sum(
        self, send_request: Callable[[OpenReply], UnitsReply], reports_loss: bool = True
    ) -> UnitsReply:
        is_outdated = False
        for _ in range(_MAX_OPEN_COUNT):
            try:
                opened_sum = self._open_sum(reports_loss) if self._sum is None or is_outdated else self._sum
                return send_request(opened_sum)
            except messages.OutdatedSumError:
                is_outdated = True
        raise UnavailableError(
            f"the accumulator discarded the sum of {self._window} {_MAX_OPEN_COUNT} times during one call; "
            "run only one accumulator for a directory"
        )

    def _open_sum(self, reports_loss: bool) -> OpenReply:
        """Change no field unless one sum has answered for every record."""
        replies = [
            self._connection.call_endpoint(
                messages.OPEN_PATH,
                messages.OpenRequest(window=self._window, table=self._table, unit_records=records),
                OpenReply,
            )
            for records in list(_divide_items(self._records.values(), MAX_REQUEST_UNIT_COUNT)) or [[]]
        ]
        if len({reply.sum_id for reply in replies}) > 1:
            raise messages.OutdatedSumError
        self._sum = replies[0]
        lost_records = {record for reply in replies for record in reply.lost_records}
        lost_ids = {unit_id for unit_id, record in self._records.items() if record in lost_records}
        self._lost_ids |= lost_ids
        for unit_id in lost_ids:
            del self._records[unit_id]
        if lost_ids and reports_loss:
            raise self._build_loss_error()
        return self._sum

    def _build_loss_error(self) -> Exception:
        subject = f"{len(self._lost_ids):,} units that this client was told count"
        if self._sum is not None and self._sum.is_sealed:
            return ConflictError(f"the day was sealed without {subject}; add them to a later window")
        return UnavailableError(
            f"the accumulator has lost {subject}, after a restart, a second accumulator's write or a change "
            "of the plan; start again with find_missing_units"
        )


def _encode_cells(row: Mapping[str, Any], opened_sum: OpenReply) -> tuple[bytes, list[EncodedCell]]:
    from egressgate.releaser.writing.tensor_cells import split_row  # It loads NumPy.

    line, cells = split_row(row, opened_sum.schema)
    return line, [cell for cell in cells if normalize_label(cell.layout.column) in opened_sum.vector_columns]


def _divide_items(items: Iterable[Item], max_count: int) -> Iterator[list[Item]]:
    iterator = iter(items)
    while batch := list(islice(iterator, max_count)):
        yield batch
