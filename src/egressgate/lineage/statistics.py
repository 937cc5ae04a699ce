"""The fleet-wide statistics of the releases in one or more versions."""

import datetime
import functools
import hashlib
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from egressgate.lineage.algorithms import is_wide_update
from egressgate.lineage.estimator import Floats, sum_rows
from egressgate.lineage.lazy_list import build_list
from egressgate.lineage.release_table import NO_BASE_VERSION, Definition, Definitions
from egressgate.lineage.stripes import RunScan, Scan
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.privacy.plan import MAX_LABEL_COUNT, Cadence, Query

CONFIDENCE_LEVEL = 0.95
CONFIDENCE_SIGMAS = 1.959963984540054  # The standard normal distribution's quantile at 0.975.
# By default, a wider vector sum lists no values: they would take about 170 bytes each.
MAX_LISTED_VALUE_COUNT = MAX_LABEL_COUNT

Interval = tuple[float, float]


@dataclass(frozen=True)
class Statistic:
    """Values are in the query's own units. A standard error is that of the noise in each value.

    The three lists are empty above `MAX_LISTED_VALUE_COUNT` values, unless those were requested. They are
    then computed on use.
    """

    definition_sha256: str
    query: Query
    cadence: Cadence
    site_count: int
    release_count: int
    first_window: datetime.date
    last_window: datetime.date
    totals: Sequence[float]  # Of the clipped contributions, and as noisy as the smallest budget.
    total_standard_error: float
    total_intervals: Sequence[Interval]  # At `CONFIDENCE_LEVEL`.
    weighted_means: Sequence[float]  # Per release, weighted by inverse noise variance.
    weighted_mean_standard_error: float


@dataclass(frozen=True)
class BaseVersionStatistic(Statistic):
    """Of the releases that name one base version."""

    base_version: int | None  # None if they name none.
    is_unknown_version: bool  # Whether the model log lacked `base_version` when they were merged.


@dataclass(frozen=True)
class PooledStatistic(Statistic):
    by_base_version: list[BaseVersionStatistic]


class RunningStatistic:
    """The sums of the releases of one definition and cadence, which may be added in several parts."""

    def __init__(self, *, include_wide_values: bool = False) -> None:
        self._include_wide_values = include_wide_values
        self._digest = ""
        self._query: Query | None = None
        self._slots: set[int] = set()
        self._windows: set[int] = set()  # Ordinals, including the first and the last.
        self._release_count = 0
        self._sums: list[Floats] = []  # As `_compute_sums` returns them.

    def add_releases(self, definition: Definition, sums: list[Floats] | None = None) -> None:
        has_values = self._include_wide_values or definition.query.size <= MAX_LISTED_VALUE_COUNT
        if sums is None or not has_values:
            sums = _compute_sums(definition, has_values=has_values)
        self._sums = [old + new for old, new in zip(self._sums, sums, strict=True)] if self._sums else sums
        self._digest, self._query = definition.digest, self._query or definition.query
        self._slots.update(definition.slots)
        self._windows.update((int(definition.rows["window"].min()), int(definition.rows["window"].max())))
        self._release_count += len(definition.rows)

    def get_statistic(self) -> Statistic:
        if self._query is None:
            raise ValueError("a statistic needs at least one release")
        total, variance, weighted_total, precision = self._sums
        scale = self._query.clip_norm
        standard_error = math.sqrt(variance) * scale
        margin = CONFIDENCE_SIGMAS * standard_error
        totals = build_list(len(total), lambda part: (total[part] * scale).tolist())
        return Statistic(
            definition_sha256=self._digest,
            query=self._query,
            cadence=self._query.cadence,
            site_count=len(self._slots),
            release_count=self._release_count,
            first_window=datetime.date.fromordinal(
                min(self._windows) - (6 if self._query.cadence == "week" else 0)
            ),
            last_window=datetime.date.fromordinal(max(self._windows)),
            totals=totals,
            total_standard_error=standard_error,
            total_intervals=build_list(
                len(total), lambda part: [(value - margin, value + margin) for value in totals[part]]
            ),
            weighted_means=build_list(
                len(total), lambda part: (weighted_total[part] / precision * scale).tolist()
            ),
            weighted_mean_standard_error=scale / math.sqrt(precision),
        )


class DistinctStatistic:
    """Counts each site's window once, in the first version that has it, and keeps base versions apart."""

    def __init__(self, *, include_wide_values: bool = False) -> None:
        create_statistic = functools.partial(RunningStatistic, include_wide_values=include_wide_values)
        self._include_wide_values = include_wide_values
        self._pooled = create_statistic()
        # By `base_version` and `is_unknown_version`.
        self._groups: defaultdict[tuple[int, bool], RunningStatistic] = defaultdict(create_statistic)
        self._slot_bits: dict[int, bytes] = {}  # By the window's ordinal: the slots that are counted.

    async def add_releases(self, definition: Definition, version: int, run_scan: RunScan) -> None:
        """Add the releases that `version` merged."""
        definition = definition.drop_repeated_windows()
        windows, is_new = definition.rows["window"], np.zeros(len(definition.rows), np.bool_)
        for window in np.unique(windows).tolist():
            indexes = np.flatnonzero(windows == window)
            slots = definition.rows["slot"][indexes]
            packed_bits = self._slot_bits.get(window, b"").ljust(MAX_SLOT_COUNT // 8, b"\0")
            bits = np.unpackbits(np.frombuffer(packed_bits, np.uint8))
            is_new[indexes] = bits[slots] == 0
            bits[slots] = 1
            self._slot_bits[window] = np.packbits(bits).tobytes().rstrip(b"\0")
        if not is_new.any():
            return
        sums = await self._sum_streamed(definition := definition.select_rows(is_new), run_scan)
        self._pooled.add_releases(definition, sums)
        for base_version in np.unique(base_versions := definition.rows["base_version"]).tolist():
            group = self._groups[base_version, base_version >= version]
            part = definition.select_rows(base_versions == base_version)
            is_whole = len(part.rows) == len(definition.rows)
            group.add_releases(part, sums if is_whole else await self._sum_streamed(part, run_scan))

    async def _sum_streamed(self, definition: Definition, run_scan: RunScan) -> list[Floats] | None:
        """Like `_compute_sums`, if values are needed that the spool lacks."""
        if not self._include_wide_values or (definition.rows["address"] >= 0).all():
            return None
        variances = definition.compute_variances()
        starts, ones = np.arange(len(variances)), np.ones_like(variances)
        total, weighted_total = [
            (await run_scan(definition, Scan(starts, ones, factors, starts[:0]))).total
            for factors in (ones, 1 / variances)
        ]
        return [total, sum_rows(variances), weighted_total, sum_rows(1 / variances)]

    def get_statistic(self) -> PooledStatistic:
        groups = [
            BaseVersionStatistic(
                **vars(group.get_statistic()),
                base_version=None if base_version == NO_BASE_VERSION else base_version,
                is_unknown_version=is_unknown_version,
            )
            for (base_version, is_unknown_version), group in sorted(self._groups.items())
        ]
        return PooledStatistic(**vars(self._pooled.get_statistic()), by_base_version=groups)


def compute_statistic(definition: Definition, sums: list[Floats] | None = None) -> Statistic:
    running = RunningStatistic()
    running.add_releases(definition, sums)
    return running.get_statistic()


def compute_version_statistics(
    definitions: Definitions, *, covers_wide_values: bool = True
) -> tuple[str, list[Statistic]]:
    """Return the manifest's digest, which covers every release, and statistics that count a window once."""
    digest, statistics = hashlib.sha256(), {key: list[Statistic]() for key in definitions}
    for key in sorted(definitions):
        for part in definitions[key].split_by_cadence():
            has_values = covers_wide_values or not is_wide_update(part.query)
            total, variance, weighted_total, precision = sums = _compute_sums(part, has_values=has_values)
            distinct, scale = part.drop_repeated_windows(), part.query.clip_norm
            statistics[key].append(compute_statistic(distinct, sums if distinct is part else None))
            total *= scale
            weighted_total /= precision
            weighted_total *= scale
            digest.update(bytes.fromhex(key))
            for values in (
                total,
                [math.sqrt(variance) * scale],
                weighted_total,
                [scale / math.sqrt(precision)],
            ):
                digest.update(np.asarray(values, "<f8").data)
    return digest.hexdigest(), [item for items in statistics.values() for item in items]


def _compute_sums(definition: Definition, *, has_values: bool) -> list[Floats]:
    """Sum the values, their variances, the values divided by their variances, and the inverse variances."""
    variances = definition.compute_variances()
    total, weighted_total = definition.values.sum_rows(variances) if has_values else np.zeros((2, 0))
    return [total, sum_rows(variances), weighted_total, sum_rows(1 / variances)]
