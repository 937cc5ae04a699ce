"""Statistics over a range of versions, with ratios and confidence intervals."""

import datetime
import random

import numpy as np
import pytest

from egressgate.aggregator.inspection import fetch_model, recompute_version
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.errors import InputError
from egressgate.ledger.commands import Withdraw
from egressgate.lineage.model_file import decode_model
from egressgate.lineage.ratios import compute_ratio_interval
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import group_by_definition
from egressgate.lineage.statistics import DistinctStatistic, RunningStatistic, compute_statistic
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.accounting import GRID_BOUND
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, simulate_vendor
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


@simulate_vendor(site_count=1)
async def test_queries_that_differ_only_in_name_count_once_with_the_least_noise(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    site.approve_plan(PLAN_TOML + b'[[query]]\nname = "total"\nkind = "count"\nclip_norm = 1.0\nweight = 9\n')
    windows = [START_DATE - datetime.timedelta(days) for days in (1, 0)]
    for window in windows:
        for name, count in (("tasks", 5010), ("total", 5001)):
            site.append_leaf(site.build_release(name, window, [count * GRID_BOUND]))
    site.append_command(Withdraw(first_window=START_DATE, queries=("total",)))
    await vendor.deliver_log(site)
    version = await merge_releases(vendor.session, "week")
    assert (version.release_count, version.recipe.algorithm) == (3, 5)
    (tasks,) = (await export_statistics(vendor.session)).statistics
    assert (tasks.totals, tasks.release_count) == ([5001 + 5010], 2)
    sigmas = [site.ledger.get_schedule().charges[name].grid_sigma / GRID_BOUND for name in ("tasks", "total")]
    assert tasks.total_standard_error == pytest.approx(np.hypot(*sigmas))
    (recomputed,) = (await recompute_version(vendor.session)).statistics
    assert vars(tasks) == vars(recomputed) | {"by_base_version": tasks.by_base_version}


@simulate_vendor()
async def test_ratio_includes_every_name_of_its_definitions(vendor: SimulatedVendor) -> None:
    site, other = vendor.sites
    await vendor.deliver_updates(1, mean=(0.25, 0, 0, 0))
    await merge_releases(vendor.session, "first")
    append_update(other, mean=(0.5, 0, 0, 0))
    site.approve_plan(PLAN_TOML.replace(b'"tasks"', b'"total"'))
    site.append_leaf(site.build_release("total", START_DATE, [100 * GRID_BOUND]))
    site.append_leaf(site.build_release("update", START_DATE, [80 * GRID_BOUND, 0, 0, 0]))
    for each in vendor.sites:
        await vendor.deliver_log(each)
    await merge_releases(vendor.session, "second")
    for name in ("tasks", "total"):
        (ratio,) = (await export_statistics(vendor.session, 1, 2, [("update", name)])).ratios
        assert (ratio.values[0], ratio.window_count) == (0.45, 4)
    with pytest.raises(InputError, match="tasks and total have one definition"):
        await export_statistics(vendor.session, 1, 2, [("tasks", "total")])


@simulate_vendor()
async def test_renamed_update_does_not_double_its_sites_share(vendor: SimulatedVendor) -> None:
    site, other = vendor.sites
    append_update(site, mean=(0.5, 0, 0, 0))
    append_update(other, mean=(0, 0.5, 0, 0))
    site.approve_plan(PLAN_TOML.replace(b'name = "update"', b'name = "gradient"'))
    site.append_leaf(site.build_release("gradient", START_DATE, [50 * GRID_BOUND, 0, 0, 0]))
    for each in vendor.sites:
        await vendor.deliver_log(each)
    preview, model = await preview_merge(vendor.session, "first", Recipe(algorithm=2))
    assert (
        (await merge_preview(vendor.session, "first", model)).recipe == preview.recipe == Recipe(algorithm=3)
    )
    (weights,) = decode_model(await fetch_model(vendor.session)).values()
    assert weights == pytest.approx([0.25, 0.25, 0, 0], abs=1e-3)
    assert (await merge_releases(vendor.session, "first", Recipe(algorithm=2))).duplicate
    assert (await recompute_version(vendor.session)).statistics[1].totals == [50, 50, 0, 0]
    assert (await merge_releases(vendor.session, "second")).recipe == Recipe()


@pytest.mark.parametrize("seed", range(20))
def test_each_sites_window_counts_once_however_the_releases_are_divided(seed: int) -> None:
    generator, running = random.Random(seed), DistinctStatistic()
    keys = [(generator.choice([0, 7, 8, 65_535]), generator.randint(1, 5)) for _ in range(24)]
    releases = [
        build_pair(
            slot, 1, (slot % 10 + day) * MEAN, plan=generator.choice(["standard", "renamed"]), day=day
        )[1]
        for slot, day in keys
    ]
    part_size = generator.randint(1, len(keys))
    for start in range(0, len(keys), part_size):
        definition = group_by_definition(releases[start : start + part_size], PLANS)[DIGEST]
        run_event_loop(running.add_releases(definition, 1, None))
    statistic = running.get_statistic()
    assert statistic.release_count == len(set(keys))
    assert statistic.totals == pytest.approx(sum(slot % 10 + day for slot, day in set(keys)) * MEAN, abs=0.01)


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


@simulate_vendor(site_count=1)
async def test_each_base_version_has_its_own_statistic_and_ratio(vendor: SimulatedVendor) -> None:
    (site,), age_days = vendor.sites, 0
    # For each version: the base versions of the numerator and the denominator, and the numerator's total.
    for version, runs in enumerate([[(None, None, 10), (1, 1, 20)], [(1, 1, 90), (1, None, 70), (0, 1, 50)]]):
        for base_version, count_base_version, total in runs:
            window = START_DATE - datetime.timedelta(age_days := age_days + 1)
            site.approve_plan(
                PLAN_TOML + b'[[query]]\nname = "score"\nkind = "sum"\ncolumn = "x"\nclip_norm = 1.0\n'
            )
            site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND], count_base_version))
            site.append_leaf(site.build_release("score", window, [total * GRID_BOUND], base_version))
        await vendor.deliver_log(site)
        await merge_releases(vendor.session, f"week-{version}")
    result = await export_statistics(vendor.session, 1, 2, [("score", "tasks")])
    ((_, score), (ratio,)) = result.statistics, result.ratios
    keys = [(None, False), (0, False), (1, False), (1, True)]
    for item in (score, ratio):
        assert [(group.base_version, group.is_unknown_version) for group in item.by_base_version] == keys
    assert [group.totals for group in score.by_base_version] == [[10], [50], [160], [20]]
    assert [group.values for group in ratio.by_base_version] == [[0.1], [0.5], [0.8], [0.2]]
    assert (score.totals, ratio.values) == ([240], [0.48])
