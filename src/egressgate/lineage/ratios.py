"""Ratios of two queries' totals. A confidence interval covers the noise, not the clipping."""

import itertools
import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from egressgate.errors import InputError
from egressgate.lineage.lazy_list import build_list
from egressgate.lineage.release_table import Definition, Definitions
from egressgate.lineage.statistics import CONFIDENCE_SIGMAS, Interval, PooledStatistic, Statistic
from egressgate.privacy.plan import Cadence


@dataclass(frozen=True)
class Ratio:
    """Of the windows in which a site released both queries. A list has an item for each label."""

    numerator: str
    denominator: str
    numerator_sha256: str
    denominator_sha256: str
    cadence: Cadence
    labels: Sequence[str | int]
    site_count: int
    window_count: int  # Summed over the sites.
    # None where the denominator is within its noise of zero, so that any ratio is possible.
    values: Sequence[float | None]
    intervals: Sequence[Interval | None]


@dataclass(frozen=True)
class BaseVersionRatio(Ratio):
    """Of the windows whose numerator names one base version. `BaseVersionStatistic` explains the fields."""

    base_version: int | None
    is_unknown_version: bool


@dataclass(frozen=True)
class PooledRatio(Ratio):
    by_base_version: list[BaseVersionRatio]


def compute_ratio_interval(
    numerator: float, numerator_error: float, denominator: float, denominator_error: float
) -> Interval | None:
    """Return Fieller's interval, which is exact for independent Gaussian noise. None if it is unbounded."""
    numerator_margin, denominator_margin = (
        CONFIDENCE_SIGMAS * numerator_error,
        CONFIDENCE_SIGMAS * denominator_error,
    )
    if (divisor := denominator**2 - denominator_margin**2) <= 0:
        return None
    margin = math.sqrt((numerator * denominator_margin) ** 2 + numerator_margin**2 * divisor)
    return (numerator * denominator - margin) / divisor, (numerator * denominator + margin) / divisor


def find_named_digests(definitions: Definitions, name: str) -> set[str]:
    """Return the definitions that the plan of any release calls `name`."""
    return {
        digest
        for digest, definition in definitions.items()
        for source in np.unique(definition.rows["source"]).tolist()
        if definition.sources[source][1].name == name
    }


def pair_releases(
    definitions: Definitions, numerator_digests: Collection[str], denominator_digests: Collection[str]
) -> Iterator[tuple[Definition, Definition]]:
    """Yield each pair of these definitions with one cadence, reduced to the sites' windows that have both.

    Each denominator gets its numerator's base version, so that no group separates a pair.
    """
    numerators, denominators = (
        [
            part.drop_repeated_windows()
            for digest, item in definitions.items()
            if digest in digests
            for part in item.split_by_cadence()
        ]
        for digests in (numerator_digests, denominator_digests)
    )
    for numerator, denominator in itertools.product(numerators, denominators):
        if numerator.query.cadence != denominator.query.cadence:
            continue
        rows = denominator.find_last_rows(numerator.compute_window_keys())
        if (is_paired := rows >= 0).any() and numerator.digest != denominator.digest:
            pair = numerator.select_rows(is_paired), denominator.select_rows(rows[is_paired])  # Copies.
            pair[1].rows["base_version"] = pair[0].rows["base_version"]
            yield pair


def compute_pooled_ratio(
    names: tuple[str, str], numerator: PooledStatistic, denominator: PooledStatistic
) -> PooledRatio:
    groups = [
        BaseVersionRatio(
            **vars(compute_ratio(names, group, divisor)),
            base_version=group.base_version,
            is_unknown_version=group.is_unknown_version,
        )
        for group, divisor in zip(numerator.by_base_version, denominator.by_base_version, strict=True)
    ]
    return PooledRatio(**vars(compute_ratio(names, numerator, denominator)), by_base_version=groups)


def compute_ratio(names: tuple[str, str], numerator: Statistic, denominator: Statistic) -> Ratio:
    """Divide by a single value, or by the histogram with the same categories."""
    if not numerator.totals:
        raise InputError(
            f"{names[0]} has {numerator.query.size:,} values; to list their ratios, pass --updates"
        )
    categories, length = numerator.query.categories, numerator.query.size
    is_single = denominator.query.size == 1 and not denominator.query.categories
    if not is_single and (not categories or categories != denominator.query.categories):
        raise InputError(
            f"{names[1]} must be a count, a sum, or a histogram with the categories of {names[0]}"
        )

    def list_pairs(part: slice) -> list[tuple[float, float]]:
        divisors = itertools.repeat(denominator.totals[0]) if is_single else denominator.totals[part]
        return list(zip(numerator.totals[part], divisors, strict=False))

    def compute_interval(total: float, divisor: float) -> Interval | None:
        return compute_ratio_interval(
            total, numerator.total_standard_error, divisor, denominator.total_standard_error
        )

    return Ratio(
        numerator=names[0],
        denominator=names[1],
        numerator_sha256=numerator.definition_sha256,
        denominator_sha256=denominator.definition_sha256,
        cadence=numerator.cadence,
        labels=build_list(length, lambda part: list((categories or range(length))[part])),
        site_count=numerator.site_count,
        window_count=numerator.release_count,
        values=build_list(
            length,
            lambda part: [
                pair[0] / pair[1] if compute_interval(*pair) else None for pair in list_pairs(part)
            ],
        ),
        intervals=build_list(length, lambda part: [compute_interval(*pair) for pair in list_pairs(part)]),
    )
