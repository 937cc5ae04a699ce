"""The pooled mean, on fleets whose sites differ. Values are in units of the clip norms."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.ledger.canonical import compute_digest
from egressgate.lineage import pooling
from egressgate.lineage.estimator import Floats, Updates
from tests.unit.lineage.test_merge import DIGEST, UPDATE, build_pair, run_merge

WEEKLY_VARIANCE = 7 * 2 * 6.54**2  # Of each of two queries that share epsilon 8 over 90 nights.


def draw_sites(counts: Floats, means: Floats, variances: Floats | float, seed: int = 1) -> Updates:
    generator, variances = np.random.default_rng(seed), np.broadcast_to(variances, counts.shape)
    vectors = generator.normal(counts[:, None] * means, np.sqrt(variances)[:, None])
    return Updates(vectors, variances, generator.normal(counts, np.sqrt(variances)), variances)


def merge_sites(sites: Updates, prior_norm: float = 1.0) -> Floats:
    return pooling.compute_pooled_mean(sites, pooling.compute_site_weights(sites), prior_norm)


def test_default_recipe_gives_a_site_with_half_of_the_data_half_of_the_step() -> None:
    large = build_pair(0, 40_000, [4e5, 0, 0], multiplier=10)
    small = [
        build_pair(slot, 20_000, total, multiplier=10) for slot, total in enumerate(np.eye(3)[1:] * 2e5, 1)
    ]
    step = run_merge([large, *small])[0][DIGEST] / UPDATE.clip_norm * 10
    assert step == pytest.approx([0.5, 0.25, 0.25], abs=0.005)


@pytest.mark.parametrize(
    "counts", [np.array([10_000.0, *[2000] * 5]), 10_000 / np.arange(1, 341)], ids=["1+5", "zipf-340"]
)
def test_largest_site_has_its_share_of_the_data_at_epsilon_8(counts: Floats) -> None:
    step = merge_sites(draw_sites(7 * counts, 0.5 * np.eye(len(counts), 7680), WEEKLY_VARIANCE))
    assert step[0] / 0.5 == pytest.approx(counts[0] / counts.sum(), abs=0.02)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 10**7), min_size=1, max_size=150))
def test_without_noise_any_fleet_gives_the_pooled_mean(counts: list[int]) -> None:
    means = np.random.default_rng(counts).uniform(0.3, 0.4, (len(counts), 4))
    step = merge_sites(draw_sites(np.array(counts, np.float64), means, 1e-16))
    assert step == pytest.approx(np.average(means, axis=0, weights=counts))


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 2**32), st.floats(1, 1e6), st.floats(1e2, 1e16), st.sampled_from([1, 32, 2000]))
def test_one_small_budget_adds_bounded_noise(
    seed: int, count: float, variance: float, dimension: int
) -> None:
    mean = np.full(dimension, 0.5 / np.sqrt(dimension))
    counts, variances = np.array([count, *[10_000] * 5]), np.array([variance, *[1] * 5])
    step = merge_sites(draw_sites(counts, mean, variances, seed))
    assert np.linalg.norm(step - mean) < (0.01 if variance > 1e14 else 0.5)


@pytest.mark.parametrize(("site_count", "dimension"), [(1, 2), (6, 32), (6, 7680), (340, 32), (34_000, 2)])
@pytest.mark.parametrize("has_denominator", [True, False])
def test_empty_tables_leave_the_model_nearly_unchanged(
    site_count: int, dimension: int, has_denominator: bool
) -> None:
    norms = []
    for seed in range(3 if site_count > 1000 else 50):
        sites = draw_sites(np.zeros(site_count), np.zeros(dimension), WEEKLY_VARIANCE, seed)
        if not has_denominator:
            sites = Updates(
                sites.vectors, sites.vector_variances, np.full(site_count, 7.0), np.zeros(site_count)
            )
        norms.append(np.linalg.norm(merge_sites(sites, 1.0 if has_denominator else np.inf)))
    assert np.mean(norms) < 0.002


def test_sites_whose_counts_are_each_within_the_noise_still_move_the_model_together() -> None:
    step = merge_sites(draw_sites(np.full(340, 40.0), np.array([0.5, 0]), WEEKLY_VARIANCE))
    assert step == pytest.approx([0.5, 0], abs=0.1)


@pytest.mark.parametrize("false_count", [1e3, 1e9])
def test_false_release_in_a_large_fleet_cannot_reverse_the_step(false_count: float) -> None:
    means = np.vstack([np.tile([0.05, 0], (199, 1)), [-1, 0]])
    step = merge_sites(draw_sites(np.array([*[2000] * 199, false_count]), means, 1.0))
    assert np.linalg.norm(step - [0.05, 0]) < 0.051


@pytest.mark.parametrize("broken_index", [0, 89])
def test_one_broken_site_is_clipped_whatever_its_rank(broken_index: int) -> None:
    vectors = np.random.default_rng(1).normal([0.8, 0, 0, 0], [0, 0.8, 0.8, 0.8], (90, 4))
    vectors[broken_index] = [-200, 0, 0, 0]
    step = merge_sites(Updates(vectors, np.full(90, 1e-6), np.ones(90), np.zeros(90)), np.inf)
    assert step[0] == pytest.approx(0.8, abs=0.06)


@pytest.mark.parametrize("count_sigma", [1e2, 5e2, 3e3, 1e4, 1e6])
@pytest.mark.parametrize("vector_variance", [1.0, 3e6])
def test_one_noisy_count_does_not_cancel_the_step(count_sigma: float, vector_variance: float) -> None:
    def merge_with_sigma(sigma: float) -> Floats:
        vectors, count_variances = np.tile([500.0, 0], (5, 1)), np.array([1, 1, 1, 1, sigma**2])
        return merge_sites(Updates(vectors, np.full(5, vector_variance), np.full(5, 1000.0), count_variances))

    assert merge_with_sigma(count_sigma) == pytest.approx(merge_with_sigma(1.0), rel=0.15)


def test_large_fleets_step_has_not_changed() -> None:
    """Stored versions must stay recomputable, so a change of these digests needs a new algorithm number."""
    ranks = np.arange(1.0, 201.0)
    counts = 9000 / (ranks * 37 % 200 + 1)
    vectors = counts[:, None] * (ranks[:, None] * [3, 5, 7] % 11) / 20
    sites = Updates(vectors, ranks * 9, counts, ranks)
    steps = [
        pooling.compute_combined_mean(sites, pooling.compute_vector_weights(sites), 1.0),
        merge_sites(sites),
    ]
    assert [compute_digest(step.astype("<f8").tobytes())[:16] for step in steps] == [
        "dcd741276cb6bd5d",
        "1b0acf9196d4c5dd",
    ]
