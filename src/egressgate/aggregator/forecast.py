"""Predicts the noise in one version of a fleet, from the plan and the budgets alone."""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec
import numpy as np

from egressgate.ledger.cadence import RunCounts
from egressgate.ledger.schedule import Charge, compute_schedule
from egressgate.lineage.estimator import Floats
from egressgate.lineage.pooling import compute_pooling_weights
from egressgate.privacy.accounting import GRID_BOUND, compute_rho_cap, get_grid_step
from egressgate.privacy.encodings import BLOCK_VALUE_COUNT, INTEGER_SIZES_BYTES
from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.transport.config import Config


class SiteGroup(Config, frozen=True, kw_only=True):
    """Sites of one size and budget."""

    sites: Annotated[int, msgspec.Meta(ge=1, le=10**6)]
    units: Annotated[int, msgspec.Meta(ge=1, le=2**31)]  # The privacy units that contribute to one release.
    epsilon: float


class Fleet(Config, frozen=True, kw_only=True):
    group: Annotated[tuple[SiteGroup, ...], msgspec.Meta(min_length=1, max_length=1000)]


class QueryForecast(msgspec.Struct, frozen=True, kw_only=True):
    """Values are in the query's own units, and None if no site's share is large enough to release it."""

    name: str
    site_count: int = 0
    lowest_sigma: float | None = None  # Of one release. The standard errors add the encoding's rounding.
    highest_sigma: float | None = None
    total_standard_error: float | None = None  # Of each value of `Statistic.totals`.
    weighted_mean_standard_error: float | None = None  # Of each value of `Statistic.weighted_means`.
    # Of each value for one unit: the better of those two estimates, divided by the units that it covers.
    mean_standard_error: float | None = None
    relative_noise: float | None = None  # The norm of the noise in that mean, as a fraction of `clip_norm`.
    step_noise: float | None = None  # The same for the mean by which a merge moves a vector sum's tensor.


def forecast_noise(
    plan: Plan,
    groups: Sequence[SiteGroup],
    delta: str,
    runs_per_period: RunCounts,
    runs_per_version: RunCounts,
) -> list[QueryForecast]:
    plan_bytes = encode_plan(plan)
    schedules = [
        compute_schedule(plan_bytes, compute_rho_cap(repr(group.epsilon), delta), runs_per_period, None)
        for group in groups
    ]
    charges = [(group, schedule.charges) for group, schedule in zip(groups, schedules, strict=True)]
    return [
        _forecast_query(query, charges, runs_per_version.get_count(query.cadence)) for query in plan.queries
    ]


def estimate_rounding_variance(query: Query, sigma: float, unit_count: int) -> float:
    """Return the encoding's variance for one value, if the total has the maximal norm and equal values."""
    if query.payload_encoding == "int64":
        return 0.0
    largest_noise = sigma * math.sqrt(2 * math.log(min(query.size, BLOCK_VALUE_COUNT) + 1))
    largest_value = unit_count * query.clip_norm / math.sqrt(query.size) + largest_noise
    largest_integer = (1 << 8 * INTEGER_SIZES_BYTES[query.payload_encoding] - 1) - 1
    exponent = max(0, math.ceil(math.log2(largest_value / get_grid_step(query) / largest_integer)))
    return math.ldexp(get_grid_step(query), exponent) ** 2 / 12


def _forecast_query(
    query: Query, group_charges: Sequence[tuple[SiteGroup, Mapping[str, Charge]]], run_count: int
) -> QueryForecast:
    group_charges = [(group, charges) for group, charges in group_charges if charges[query.name].rho]
    sigmas = [
        (group, charges[query.name].grid_sigma * get_grid_step(query)) for group, charges in group_charges
    ]
    if not sigmas:
        return QueryForecast(name=query.name)
    release_counts = run_count * np.array([group.sites for group, _ in sigmas], np.float64)
    unit_counts = np.array([group.units for group, _ in sigmas], np.float64)
    variances = np.array(
        [sigma**2 + estimate_rounding_variance(query, sigma, group.units) for group, sigma in sigmas]
    )

    def compute_mean_error(weights: Floats, counts: Floats = unit_counts) -> float:
        total_error = math.sqrt(np.sum(release_counts * weights**2 * variances))
        return total_error / float(np.sum(release_counts * weights * counts))

    mean_error = min(compute_mean_error(np.ones_like(variances)), compute_mean_error(1 / variances))
    norm_factor = math.sqrt(query.size) / query.clip_norm
    step_noise = None
    if query.kind == "vector_sum":
        # Without a denominator, a merge counts each release as 1.
        counts, noise_energies = np.ones_like(unit_counts), variances * norm_factor**2
        if query.denominator:
            count_sigmas = np.array(
                [charges[query.denominator].grid_sigma / GRID_BOUND for _, charges in group_charges]
            )
            counts, noise_energies = unit_counts, noise_energies + count_sigmas**2
        weights = compute_pooling_weights(
            run_count * counts, run_count * noise_energies, site_counts=release_counts / run_count
        )
        step_noise = compute_mean_error(weights, counts) * norm_factor
    return QueryForecast(
        name=query.name,
        site_count=sum(group.sites for group, _ in sigmas),
        lowest_sigma=min(sigma for _, sigma in sigmas),
        highest_sigma=max(sigma for _, sigma in sigmas),
        total_standard_error=math.sqrt(np.sum(release_counts * variances)),
        weighted_mean_standard_error=1 / math.sqrt(np.sum(release_counts / variances)),
        mean_standard_error=mean_error,
        relative_noise=mean_error * norm_factor,
        step_noise=step_noise,
    )
