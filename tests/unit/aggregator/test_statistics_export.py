"""Statistics over a range of versions, with ratios and confidence intervals."""

import datetime

import numpy as np
import pytest

from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_releases
from egressgate.errors import InputError
from egressgate.lineage.ratios import compute_ratio_interval
from egressgate.lineage.release_table import group_by_definition
from egressgate.lineage.statistics import RunningStatistic, compute_statistic
from egressgate.privacy.accounting import GRID_BOUND
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor
from tests.unit.lineage.test_merge import DIGEST, MEAN, PLANS, build_pair


@simulate_vendor()
async def test_range_adds_its_versions_and_a_ratio_uses_only_paired_windows(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    for week in range(3):
        site.append_leaf(
            site.build_release("tasks", START_DATE - datetime.timedelta(10 + week), [50 * GRID_BOUND])
        )
        await vendor.deliver_updates(week)
        await merge_releases(vendor.session, f"week-{week}")
    result = await export_statistics(vendor.session, 2, None, [("update", "tasks")])
    ((tasks,), (ratio,)) = result.statistics, result.ratios
    assert (result.first_version, result.version, result.release_count) == (2, 3, 10)
    assert (tasks.totals, tasks.site_count, tasks.release_count) == ([500], 2, 6)
    assert tasks.total_intervals[0] == pytest.approx(
        500 + np.array([-1.96, 1.96]) * tasks.total_standard_error
    )
    assert (ratio.values, ratio.window_count) == ([0.5, 0, 0, 0], 4)
    assert len((await export_statistics(vendor.session, 1, 1, include_updates=True)).statistics) == 2
    for arguments, cause in [
        ((3, 2), "after the last"),
        ((0, 2), "between 1 and 3"),
        ((1, 2, [("tasks", "misspelt")]), "both tasks and misspelt"),
        ((1, 2, [("tasks", "tasks")]), "different queries"),
        ((1, 2, [("tasks", "update")]), "must be a count"),
    ]:
        with pytest.raises(InputError, match=cause):
            await export_statistics(vendor.session, *arguments)


def test_running_statistic_equals_that_of_all_releases_at_once() -> None:
    releases = [build_pair(day % 3, 1, day * MEAN, multiplier=day, day=day)[1] for day in range(1, 8)]
    running = RunningStatistic()
    for part in (releases[2:5], releases[:2], releases[5:]):
        running.add_releases(group_by_definition(part, PLANS)[DIGEST])
    combined, expected = (
        running.get_statistic(),
        compute_statistic(group_by_definition(releases, PLANS)[DIGEST]),
    )
    for name in ("totals", "total_standard_error", "weighted_means", "weighted_mean_standard_error"):
        assert getattr(combined, name) == pytest.approx(getattr(expected, name))
    assert (combined.site_count, combined.first_window.day, combined.last_window.day) == (3, 1, 7)


@pytest.mark.parametrize("denominator", [10.0, 30.0, 1000.0])
def test_ratio_interval_covers_the_true_ratio_95_times_in_100(denominator: float) -> None:
    samples = np.random.default_rng(1).normal([0.7 * denominator, denominator], [3, 2], (10_000, 2))
    intervals = [compute_ratio_interval(total, 3, divisor, 2) for total, divisor in samples]
    coverage = np.mean([interval is None or interval[0] <= 0.7 <= interval[1] for interval in intervals])
    assert coverage == pytest.approx(0.95, abs=0.007)
    assert compute_ratio_interval(5, 3, 3.9, 2) is None
