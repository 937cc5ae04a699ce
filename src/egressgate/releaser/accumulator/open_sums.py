"""The sums that the accumulator holds in memory: the plan of each, and when it is loaded or dropped."""

import datetime
import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from egressgate.errors import ActionNeededError, EgressGateError, InputError, UnavailableError
from egressgate.ledger.cadence import is_due, list_week_days
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Cadence, Plan
from egressgate.releaser.accumulator.config import AccumulatorConfig
from egressgate.releaser.accumulator.messages import OutdatedSumError
from egressgate.releaser.accumulator.part_slots import open_slot
from egressgate.releaser.accumulator.rows import RegisterReader, TablePlan
from egressgate.releaser.accumulator.stored_sum import StoredSum, SumSettings
from egressgate.releaser.accumulator.timing import (
    CHECKPOINT_INTERVAL_SECONDS,
    SUM_IDLE_SECONDS,
    SUM_TIME_SLICE_SECONDS,
)
from egressgate.releaser.parts.summed_format import PartScope, get_summed_part_name
from egressgate.releaser.stores.locations import resolve_location
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

# Two windows of each table always stay, for the hours around midnight. Further ones stay within these limits.
_MIN_WINDOW_COUNT, _MAX_SUM_COUNT, _MAX_TOTALS_SIZE_BYTES = 2, 256, 512 * 2**20
_MAX_LOAD_COUNT = 8

# Returns the approved plan. Unless its argument demands the gate's answer, that may be the last known one.
FetchPlan = Callable[[bool], Plan]

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _SumHolder:
    lock: threading.Lock = field(
        default_factory=threading.Lock
    )  # Held to load, check, flush or drop the sum.
    stored: StoredSum | None = None
    use_time_seconds: float = 0.0
    load_time_seconds: float = 0.0
    loaded_unit_count: int = 0
    upload_count: int = 0  # Of the rows that are arriving.

    def may_be_evicted(self) -> bool:
        """A sum in use gets a time slice and at least one row, so that concurrent windows all advance."""
        if (stored := self.stored) is None:
            return False
        now = time.monotonic()
        is_slice_over = now >= self.load_time_seconds + SUM_TIME_SLICE_SECONDS
        if self.upload_count:
            return is_slice_over and stored.running.unit_count > self.loaded_unit_count
        return is_slice_over or now >= self.use_time_seconds + SUM_IDLE_SECONDS


class OpenSums:
    """Any thread may call its methods."""

    def __init__(self, config: AccumulatorConfig, settings: SumSettings, fetch_plan: FetchPlan) -> None:
        self._config, self._settings, self._fetch_plan = config, settings, fetch_plan
        self._options = config.get_read_options()
        self._registers = RegisterReader(self._options)
        self._lock = threading.Lock()  # It guards the mappings, `_loads` and each `upload_count`.
        self._loads: list[tuple[_SumHolder, int]] = []  # Those in progress, with the size of their totals.
        self._reservation_lock = threading.Lock()  # Windows that wait for memory queue here.
        self._holders = WeakValueDictionary[PartScope, _SumHolder]()
        self._holders_by_id: dict[str, _SumHolder] = {}  # Of the loaded sums.
        self._counts = Counter[str]()
        self._has_flush_failed, self._flush_seconds = False, 0.0

    def open_sum(self, window: datetime.date, table: str) -> StoredSum:
        for _ in range(_MAX_LOAD_COUNT):
            window, plan = self._select_queries(self._fetch_plan(False), window, table)
            with self._lock:
                scope = PartScope(self._config.site, window, table)
                holder = self._holders.setdefault(scope, _SumHolder())
            size_bytes, is_new = (
                VALUE_SIZE_BYTES * sum(query.size for query in plan.queries),
                not holder.stored,
            )
            with (
                self._reserve_memory(holder, size_bytes) if is_new else nullcontext(),
                suppress(OutdatedSumError),
                holder.lock,
                self._drop_if_outdated(holder),
            ):
                if holder.stored is not None:
                    self._check_definitions(holder.stored, plan)
                    holder.stored.check_part()
                    return holder.stored
                if is_new:
                    return self._load_sum(holder, scope, plan)
        raise UnavailableError(
            f"the summed part of {window} changed {_MAX_LOAD_COUNT} times while it was read"
        )

    def get_sum(self, sum_id: str) -> StoredSum:
        """Check only the seal, which costs no wait for a flush."""
        holder = self._holders_by_id.get(sum_id)
        if holder is None or (stored := holder.stored) is None or stored.running.id != sum_id:
            raise OutdatedSumError
        holder.use_time_seconds = time.monotonic()
        stored.check_seal()
        return stored

    @contextmanager
    def use_sum(self, sum_id: str) -> Iterator[StoredSum]:
        """Like `get_sum`, for the upload of a row, during which the sum is not idle."""
        with self._lock:
            if (holder := self._holders_by_id.get(sum_id)) is None:
                raise OutdatedSumError
            holder.upload_count += 1
        try:
            yield self.get_sum(sum_id)
        finally:
            with self._lock:
                holder.use_time_seconds = time.monotonic()
                holder.upload_count -= 1

    def check_sum(self, sum_id: str) -> StoredSum:
        with self._lock_sum(stored := self.get_sum(sum_id)):
            stored.check_part()
            return stored

    def flush_sum(self, sum_id: str) -> None:
        """Flushes that wait for a running one share the next write."""
        unit_count = (stored := self.get_sum(sum_id)).running.unit_count
        with self._lock_sum(stored):
            self._flush_units(stored, unit_count)

    def write_checkpoints(self, is_stopping: bool = False) -> None:
        """Flush every sum, and drop those that are idle or of an earlier plan. An error is only logged."""
        for holder in self._list_holders():
            with suppress(EgressGateError, OutdatedSumError):
                if is_stopping or time.monotonic() - holder.use_time_seconds > CHECKPOINT_INTERVAL_SECONDS:
                    self._drop_sum(holder)
                elif (stored := holder.stored) is not None:
                    with self._lock_sum(stored):
                        self._flush_units(stored, stored.running.unit_count)

    def collect_metrics(self) -> dict[str, float]:
        sums = [stored for holder in self._list_holders() if (stored := holder.stored)]
        return {
            "accumulator_open_sums": len(sums),
            "accumulator_unflushed_units": sum(map(_count_unflushed_units, sums)),
            "accumulator_flush_failed": self._has_flush_failed,
            "accumulator_flush_seconds": self._flush_seconds,
            "accumulator_part_writes_total": self._counts["write"],
            "accumulator_discarded_units_total": self._counts["discarded"],
        }

    def _list_holders(self) -> list[_SumHolder]:
        with self._lock:
            return list(self._holders_by_id.values())

    def _select_queries(self, plan: Plan, window: datetime.date, table: str) -> tuple[datetime.date, Plan]:
        """Return the window whose directory takes the rows, and the table's queries that are due for it."""
        if table not in self._config.summed_tables:
            raise InputError(
                f"table_name {table!r} is not in summed_tables, {list(self._config.summed_tables)}"
            )
        if not (queries := [query for query in plan.queries if query.table == table]):
            raise InputError(f"no query of the approved plan reads the table {table!r}")
        if not any(is_due(query.cadence, window) for query in queries):
            try:
                window = list_week_days(window)[-1]
            except OverflowError:
                raise InputError(f"the week of the window {window} has no Sunday") from None
        due_queries = tuple(query for query in queries if is_due(query.cadence, window))
        return window, Plan(privacy_unit=plan.privacy_unit, queries=due_queries)

    def _load_sum(self, holder: _SumHolder, scope: PartScope, plan: Plan) -> StoredSum:
        def confirm_plan() -> None:
            if self._select_queries(self._fetch_plan(True), scope.window, scope.table) != (
                scope.window,
                plan,
            ):
                raise OutdatedSumError

        try:
            # Each load reads the store's credentials again, and follows a symbolic link again.
            store, root = resolve_location(self._config.get_location())
            slot = open_slot(store, f"{root}/{scope.window}", get_summed_part_name(scope.table))
        except (OSError, InputError) as error:
            raise ActionNeededError(f"the accumulator cannot open the day {scope.window}: {error}") from None
        table_plan = TablePlan(plan, self._options, self._registers)
        stored = StoredSum(scope, slot, table_plan, self._settings, confirm_plan)
        holder.use_time_seconds = holder.load_time_seconds = time.monotonic()
        holder.loaded_unit_count, holder.stored = stored.running.unit_count, stored
        with self._lock:
            self._holders_by_id[stored.running.id] = holder
        return stored

    @contextmanager
    def _lock_sum(self, stored: StoredSum) -> Iterator[None]:
        """Raise OutdatedSumError unless `stored` is still loaded, and follows the approved plan."""
        approved_plan = self._fetch_plan(False)
        if (holder := self._holders_by_id.get(stored.running.id)) is None:
            raise OutdatedSumError
        with holder.lock:
            if holder.stored is not stored:
                raise OutdatedSumError
            with self._drop_if_outdated(holder):
                _, window, table = stored.scope
                self._check_definitions(stored, self._select_queries(approved_plan, window, table)[1])
                yield

    def _check_definitions(self, stored: StoredSum, plan: Plan) -> None:
        """The flush keeps the rows for a plan that only lacks some of the queries.

        A cadence is not in a definition's digest, but selects the day whose directory takes a client's rows.
        """
        if _list_cadences(plan) != _list_cadences(stored.running.plan.plan):
            self._close_sum(stored)
            raise OutdatedSumError

    def _close_sum(self, stored: StoredSum) -> None:
        stored.running.set_closed(True)
        try:
            if _count_unflushed_units(stored):
                self._flush_units(stored, stored.running.unit_count)
        except EgressGateError:
            stored.running.set_closed(False)
            raise

    def _flush_units(self, stored: StoredSum, unit_count: int) -> None:
        start_seconds = time.monotonic()
        try:
            is_written = stored.flush_units(unit_count)
        except EgressGateError as error:
            self._has_flush_failed = True
            logger.error("window %s is not flushed: %s", stored.scope.window, error)
            raise
        self._has_flush_failed = False
        if is_written:
            self._counts["write"] += 1
            self._flush_seconds = time.monotonic() - start_seconds

    def _drop_sum(self, holder: _SumHolder) -> None:
        with suppress(OutdatedSumError), holder.lock, self._drop_if_outdated(holder):
            if holder.stored is not None:
                self._close_sum(holder.stored)
                raise OutdatedSumError

    @contextmanager
    def _reserve_memory(self, holder: _SumHolder, size_bytes: int) -> Iterator[None]:
        """Wait until one more sum fits. The least recently used go first, and each is flushed."""
        with self._reservation_lock:
            while not self._fits_memory(holder, size_bytes):
                if candidates := list(filter(_SumHolder.may_be_evicted, self._list_holders())):
                    self._drop_sum(min(candidates, key=lambda candidate: candidate.use_time_seconds))
                else:
                    time.sleep(POLL_INTERVAL_SECONDS)
            with self._lock:
                self._loads.append((holder, size_bytes))
        try:
            yield
        finally:
            with self._lock:
                self._loads.remove((holder, size_bytes))

    def _fits_memory(self, new_holder: _SumHolder, new_size_bytes: int) -> bool:
        with self._lock:
            sizes_bytes = dict(self._loads) | {
                holder: stored.running.size_bytes
                for holder in self._holders_by_id.values()
                if (stored := holder.stored)
            }
        return (
            new_holder in sizes_bytes
            or len(sizes_bytes) < _MIN_WINDOW_COUNT * len(self._config.summed_tables)
            or (
                len(sizes_bytes) < _MAX_SUM_COUNT
                and sum(sizes_bytes.values()) + new_size_bytes <= _MAX_TOTALS_SIZE_BYTES
            )
        )

    @contextmanager
    def _drop_if_outdated(self, holder: _SumHolder) -> Iterator[None]:
        """The caller holds `holder.lock`."""
        try:
            yield
        except OutdatedSumError:
            if (stored := holder.stored) is not None:
                stored.running.free_totals()
                holder.stored = None
                with self._lock:
                    del self._holders_by_id[stored.running.id]
                if unit_count := _count_unflushed_units(stored):
                    self._counts["discarded"] += unit_count
                    logger.warning("window %s has lost its unflushed rows", stored.scope.window)
            raise


def _list_cadences(plan: Plan) -> set[tuple[str, Cadence]]:
    return {(plan.definition_digests[query.name], query.cadence) for query in plan.queries}


def _count_unflushed_units(stored: StoredSum) -> int:
    return stored.running.unit_count - stored.flushed_unit_count
