"""Ratios of two queries' totals. A confidence interval covers the noise, not the clipping."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

from egressgate.errors import InputError
from egressgate.lineage.releases import Definition, Release
from egressgate.lineage.statistics import CONFIDENCE_SIGMAS, Interval, Statistic


@dataclass(frozen=True, slots=True)
class Ratio:
    """Of the windows in which a site released both queries. A list has an item for each label."""

    numerator: str
    denominator: str
    numerator_sha256: str
    denominator_sha256: str
    labels: list[str | int]
    site_count: int
    window_count: int  # Summed over the sites.
    # None where the denominator is within its noise of zero, so that any ratio is possible.
    values: list[float | None]
    intervals: list[Interval | None]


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


def pair_releases(
    definitions: Mapping[str, Definition], numerator_name: str, denominator_name: str
) -> Iterator[tuple[Definition, Definition]]:
    """Yield each pair of definitions that has these names, reduced to the sites' windows that have both."""
    numerators, denominators = (
        [(item, index) for item in definitions.values() if (index := _index_releases(item, name))]
        for name in (numerator_name, denominator_name)
    )
    for numerator, numerator_index in numerators:
        for denominator, denominator_index in denominators:
            if keys := [key for key in numerator_index if key in denominator_index]:
                yield (
                    replace(numerator, releases=[numerator_index[key] for key in keys]),
                    replace(denominator, releases=[denominator_index[key] for key in keys]),
                )


def compute_ratio(names: tuple[str, str], numerator: Statistic, denominator: Statistic) -> Ratio:
    """Divide by a single value, or by the histogram with the same categories."""
    divisors, categories = denominator.totals, numerator.query.categories
    if denominator.query.size == 1 and not denominator.query.categories:
        divisors = divisors * numerator.query.size
    elif not categories or categories != denominator.query.categories:
        raise InputError(
            f"{names[1]} must be a count, a sum, or a histogram with the categories of {names[0]}"
        )
    pairs = list(zip(numerator.totals, divisors, strict=True))
    intervals = [
        compute_ratio_interval(
            total, numerator.total_standard_error, divisor, denominator.total_standard_error
        )
        for total, divisor in pairs
    ]
    return Ratio(
        numerator=names[0],
        denominator=names[1],
        numerator_sha256=numerator.definition_sha256,
        denominator_sha256=denominator.definition_sha256,
        labels=list(categories or range(numerator.query.size)),
        site_count=numerator.site_count,
        window_count=numerator.release_count,
        values=[
            total / divisor if interval else None
            for (total, divisor), interval in zip(pairs, intervals, strict=True)
        ],
        intervals=intervals,
    )


def _index_releases(definition: Definition, name: str) -> dict[tuple[int, int], Release]:
    """Return the releases whose own plan calls the definition `name`, by slot and window."""
    return {(item.slot, item.window.toordinal()): item for item in definition.releases if item.query == name}
