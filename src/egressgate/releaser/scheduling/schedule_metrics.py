"""The readiness and the metrics of `releaser serve`. Counts of rows are exact, and must stay in the site."""

import asyncio
import datetime
import logging
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal, get_args

from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from egressgate.errors import EgressGateError
from egressgate.node.monitoring import METRIC_PREFIX
from egressgate.releaser.causes import Cause
from egressgate.releaser.results import Diagnostics, RowStatus
from egressgate.releaser.sources.file_names import redact_partition_values

# Why a due day is not released: it cannot be read, the budget or the policy forbids it, or it has no marker.
DayState = Literal["held_back", "waiting", "incomplete"]

_NULL_UNIT, _UNREGISTERED_UNIT, _DUPLICATE_ROW = "null_unit", "unregistered_unit", "duplicate_row"
_CAUSE_NAMES = (
    _NULL_UNIT,
    _UNREGISTERED_UNIT,
    _DUPLICATE_ROW,
    *(item.name.lower() for item in (*RowStatus, *Cause) if item != RowStatus.USED),
)

logger = logging.getLogger(__name__)


def count_skips(diagnostics: Diagnostics) -> Counter[str]:
    """Return the positive counts of skipped rows and cells by cause. A bad value counts for each query."""
    counts = Counter(diagnostics.causes) + Counter(
        {
            _NULL_UNIT: diagnostics.null_unit_row_count,
            _UNREGISTERED_UNIT: diagnostics.unregistered_unit_row_count,
            _DUPLICATE_ROW: diagnostics.duplicate_row_count,
        }
    )
    return sum((Counter(query.skipped_rows) for query in diagnostics.queries.values()), counts)


class ScheduleMetrics(Collector):
    def __init__(self, retry_interval_seconds: float, lead_seconds: float) -> None:
        self._get_monotonic_seconds = asyncio.get_running_loop().time
        self._retry_interval_seconds = retry_interval_seconds
        self._lead_seconds = lead_seconds
        self._attempt_end_seconds = self._get_monotonic_seconds()
        self._read_start_seconds: float | None = None
        self.read_seconds = 0.0  # Of the last attempt that read a day.
        self.is_check_passed = False  # The gate and the outcome directory answered after a start or SIGHUP.
        self.attempt_count = 0
        self.consecutive_failure_count = 0
        self.logged_day_count = 0
        self.error_count = 0
        self.warning_count = 0
        self.day_counts: Counter[DayState] = Counter()
        self.expired_windows: set[datetime.date] = set()  # Unreleased, and older than `catch_up_days`.
        self.changed_windows: set[datetime.date] = set()  # With files that are newer than the release.
        self.partial_windows: set[datetime.date] = set()  # With a release of only some queries.
        self.skip_counts: Counter[str] = Counter()

    def is_ready(self) -> bool:
        return self.is_check_passed and self.consecutive_failure_count == 0

    @contextmanager
    def record_attempt(self) -> Iterator[None]:
        """An attempt fails if `error_count` grows in the block."""
        error_count = self.error_count
        yield
        self.attempt_count += 1
        self._attempt_end_seconds = self._get_monotonic_seconds()
        if self.error_count > error_count:
            self.consecutive_failure_count += 1
        else:
            self.consecutive_failure_count, self.is_check_passed = 0, True

    @contextmanager
    def report_errors(self, context: str) -> Iterator[None]:
        """Count and log an error of the block, so that it stops neither the other days nor the process."""
        try:
            yield
        except EgressGateError as error:
            self.error_count += 1
            logger.error("%s: %s", context, redact_partition_values(str(error)))
        except Exception:
            self.error_count += 1
            logger.exception("%s: internal error", context)  # The formatter omits text that can quote a row.

    def start_reading(self) -> None:
        self._read_start_seconds = self._get_monotonic_seconds()

    def finish_reading(self) -> float:
        """Return the seconds since `start_reading`."""
        seconds, self._read_start_seconds = self._get_current_read_seconds(), None
        return seconds

    def collect_metrics(self) -> dict[str, float]:
        return {
            "ready": self.is_ready(),
            "releaser_attempts_total": self.attempt_count,
            "releaser_days_logged_total": self.logged_day_count,
            "releaser_errors_total": self.error_count,
            "releaser_warnings_total": self.warning_count,
            "releaser_consecutive_failures": self.consecutive_failure_count,
            "releaser_attempt_age_seconds": self._get_monotonic_seconds() - self._attempt_end_seconds,
            "releaser_retry_interval_seconds": self._retry_interval_seconds,
            "releaser_read_seconds": max(self.read_seconds, self._get_current_read_seconds()),
            "releaser_lead_seconds": self._lead_seconds,
            **{f"releaser_days_{state}": self.day_counts[state] for state in get_args(DayState)},
            "releaser_days_changed": len(self.changed_windows),
            "releaser_days_partial": len(self.partial_windows),
            "releaser_days_expired": len(self.expired_windows),
        }

    def collect(self) -> Iterator[Metric]:
        """Yield the labelled metric. Every cause starts at 0, because `increase` needs an earlier sample."""
        name = f"{METRIC_PREFIX}releaser_skipped_total"
        family = CounterMetricFamily(name, "skipped rows and cells", labels=["cause"])
        for cause in dict.fromkeys(_CAUSE_NAMES):
            family.add_metric([cause], self.skip_counts[cause])
        yield family

    def _get_current_read_seconds(self) -> float:
        start_seconds = self._read_start_seconds
        return 0.0 if start_seconds is None else self._get_monotonic_seconds() - start_seconds
