"""`plan simulate` predicts the noise that the ledger will charge for."""

import math

import numpy as np
import pytest

from egressgate.aggregator.forecast import SiteGroup, forecast_noise
from egressgate.ledger.cadence import RunCounts
from egressgate.lineage.estimator import Updates, divide_weighted
from egressgate.lineage.pooling import compute_site_weights
from egressgate.lineage.release_table import group_by_definition
from egressgate.lineage.releases import DecodedRelease
from egressgate.lineage.statistics import compute_statistic
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import PLAN_TOML, START_DATE

PLAN = parse_plan_toml(PLAN_TOML)
GROUP = SiteGroup(sites=4, units=100, epsilon=8.0)


def test_equal_sites_average_their_noise():
    update = forecast_noise(PLAN, [GROUP], "1e-6", RunCounts(1840, 1), RunCounts(9, 1))[1]
    sigma = 41.815  # Of each of 3,680 releases that share epsilon 8.
    assert update.lowest_sigma == update.highest_sigma == pytest.approx(sigma, rel=1e-4)
    assert update.total_standard_error == pytest.approx(sigma * 6, rel=1e-4)
    assert update.relative_noise == pytest.approx(sigma / 100 / 6 * math.sqrt(4), rel=1e-4)


def test_step_without_a_denominator_is_a_mean_over_releases() -> None:
    plan = parse_plan_toml(PLAN_TOML.replace(b'denominator = "tasks"', b""))
    update = forecast_noise(plan, [GROUP], "1e-6", RunCounts(1840, 1), RunCounts(9, 1))[1]
    assert update.step_noise == pytest.approx(update.lowest_sigma / 6 * math.sqrt(4))


def test_small_budget_raises_the_error_of_the_total_but_not_of_the_mean():
    alone = forecast_noise(PLAN, [GROUP], "1e-6", RunCounts(90, 13), RunCounts(7, 1))[0]
    mixed = forecast_noise(
        PLAN, [GROUP, SiteGroup(sites=1, units=100, epsilon=0.01)], "1e-6", RunCounts(90, 13), RunCounts(7, 1)
    )[0]
    assert mixed.total_standard_error > 100 * alone.total_standard_error
    assert mixed.mean_standard_error < alone.mean_standard_error


def test_query_whose_share_rounds_to_zero_has_no_forecast():
    count = forecast_noise(
        PLAN, [SiteGroup(sites=1, units=1, epsilon=1e-4)], "1e-6", RunCounts(10**9, 1), RunCounts(7, 1)
    )[0]
    assert (count.site_count, count.relative_noise) == (0, None)


def test_predicted_errors_are_those_of_the_estimators_that_exist() -> None:
    groups = [SiteGroup(sites=2, units=20_000, epsilon=8), SiteGroup(sites=30, units=500, epsilon=2)]
    forecast = forecast_noise(PLAN, groups, "1e-6", RunCounts(90, 13), RunCounts(1, 1))[1]
    unit_counts = np.repeat([20_000.0, 500.0], [2, 30])
    variances = np.repeat([forecast.lowest_sigma, forecast.highest_sigma], [2, 30]) ** 2
    releases = [
        DecodedRelease(
            window=START_DATE,
            query="update",
            plan_sha256="plan",
            grid_sigma=round(math.sqrt(variance) * GRID_BOUND),
            payload=encode_grid_values([int(unit_count) * GRID_BOUND, 0, 0, 0]),
        )
        for unit_count, variance in zip(unit_counts, variances, strict=True)
    ]
    (statistic,) = map(compute_statistic, group_by_definition(releases, {"plan": PLAN}).values())
    assert forecast.weighted_mean_standard_error == pytest.approx(statistic.weighted_mean_standard_error)
    assert forecast.mean_standard_error == pytest.approx(
        min(
            statistic.total_standard_error / statistic.totals[0],
            statistic.weighted_mean_standard_error / statistic.weighted_means[0],
        )
    )
    sites = Updates(np.zeros((32, 4)), variances, unit_counts, variances)
    estimate = divide_weighted(sites, compute_site_weights(sites), is_clipped=False)
    assert forecast.step_noise == pytest.approx(math.sqrt(4 * estimate.variance), rel=0.05)
