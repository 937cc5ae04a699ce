"""Compares ways to weigh sites in a merge, on fleets whose sites differ (journal/merge-pooling.md).

    OMP_NUM_THREADS=1 python -m benchmarks.alternatives.merge_weightings [--repeats 3]

The task is a softmax classifier of 20 classes on 384 synthetic features: 7,680 values. Each site has its own
mix of labels. A site's weekly sum is its mix of the classes' mean clipped gradients, plus Gaussian sampling
error and Gaussian noise with the ledger's sigma. Accuracy is measured on the pooled mix of labels.
"""

import argparse
import functools
import itertools
import math
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from egressgate.lineage import estimator, pooling
from egressgate.lineage.estimator import Floats, Updates
from egressgate.privacy.accounting import RHO_UNITS, compute_rho_cap

CLASS_COUNT, FEATURE_COUNT, SAMPLES_PER_CLASS = 20, 384, 300
DIMENSION = CLASS_COUNT * FEATURE_COUNT
WEEK_COUNT, RUNS_PER_WEEK, RUNS_PER_QUARTER = 12, 7, 90
LEARNING_RATE = 40.0


class Fleet(NamedTuple):
    nightly_counts: tuple[int, ...]
    epsilons: tuple[float, ...]
    update_share: float = 0.8  # Of the budget. The count has at most 0.1.
    label_concentration: float = 0.3  # Of the Dirichlet distribution of a site's labels.
    clip_norm: float = 1.0  # No gradient is longer than 1.


def list_zipf_counts(site_count: int, largest_count: int) -> tuple[int, ...]:
    return tuple(largest_count // rank for rank in range(1, site_count + 1))


UNEVEN_EPSILONS = (8.0, 8.0, 0.08, *(8.0, 8.0, 2.0) * 7)
FLEETS = {
    "1+5": Fleet((10_000, *[2000] * 5), (8.0,) * 6),
    "1+5,1/40": Fleet((10_000, *[2000] * 5), (8.0,) * 6, update_share=1 / 40),
    "zipf24": Fleet(list_zipf_counts(24, 10_000), (8.0,) * 24),
    "zipf24,e1": Fleet(list_zipf_counts(24, 10_000), (1.0,) * 24),
    "uneven24": Fleet(list_zipf_counts(24, 10_000), UNEVEN_EPSILONS),
    "alike24": Fleet(list_zipf_counts(24, 10_000), UNEVEN_EPSILONS, label_concentration=1000),
    "loose24": Fleet(list_zipf_counts(24, 10_000), UNEVEN_EPSILONS, clip_norm=5.0),
    "zipf340": Fleet(list_zipf_counts(340, 10_000), (8.0,) * 340),
    "zipf340,1/40": Fleet(list_zipf_counts(340, 10_000), (8.0,) * 340, update_share=1 / 40),
}


def compute_fixed_weights(variance: float, sites: Updates) -> Floats:
    sizes = pooling.estimate_sizes(sites.counts, sites.count_variances)
    return pooling.compute_pooling_weights(sizes, sites.vector_variances * DIMENSION, variance)


def compute_reliability_weights(variance: float, sites: Updates) -> Floats:
    """Weigh each site by the signal's fraction of its sum, and predict nothing."""
    sizes = pooling.estimate_sizes(sites.counts, sites.count_variances)
    signal_energies = sizes * sizes * variance + sizes
    return signal_energies / (signal_energies + sites.vector_variances * DIMENSION)


def compute_random_effects_weights(sites: Updates) -> Floats:
    """Estimate the mean of the population of sites, as a meta-analysis does."""
    sizes = pooling.estimate_sizes(sites.counts, sites.count_variances)
    signal_energies = sizes * sizes * estimate_between_site_variance(sites) + sizes
    return sizes / (signal_energies + sites.vector_variances * DIMENSION)


def compute_estimated_weights(factor: float, sites: Updates) -> Floats:
    return compute_fixed_weights(factor * estimate_between_site_variance(sites), sites)


def estimate_between_site_variance(sites: Updates) -> float:
    """Return the moment estimate of DerSimonian and Laird, summed over the values."""
    sizes = pooling.estimate_sizes(sites.counts, sites.count_variances)
    precisions = sizes * sizes / (sites.vector_variances * DIMENSION + sizes)
    center = (precisions / sizes) @ sites.vectors / ((precisions / sizes) @ sites.counts)
    residuals = (sites.vectors - sites.counts[:, None] * center) / sizes[:, None]
    excess = precisions @ (residuals * residuals).sum(axis=1) - (len(sizes) - 1)
    return max(0.0, float(excess / (precisions.sum() - precisions @ precisions / precisions.sum())))


WEIGHTINGS: dict[str, Callable[[Updates], Floats]] = {
    "no noise": lambda sites: np.ones_like(sites.counts),
    "plain": lambda sites: np.ones_like(sites.counts),
    "algorithm 1": estimator.compute_variance_weights,
    "algorithm 4": pooling.compute_site_weights,
    "random effects": compute_random_effects_weights,
    "reliability 0.1": functools.partial(compute_reliability_weights, 0.1),
    **{f"estimated x{factor}": functools.partial(compute_estimated_weights, factor) for factor in (1, 10)},
    **{
        f"fixed {value}": functools.partial(compute_fixed_weights, value)
        for value in (0.01, 0.03, 0.1, 0.2, 0.3, 1)
    },
}


def draw_features(generator: np.random.Generator, centers: Floats) -> Floats:
    """Return unit vectors, by class and sample."""
    features = centers[:, None] + generator.normal(size=(CLASS_COUNT, SAMPLES_PER_CLASS, FEATURE_COUNT))
    return features / np.linalg.norm(features, axis=2, keepdims=True)


def compute_class_gradients(features: Floats, model: Floats) -> Floats:
    """Return each class's mean clipped gradient step."""
    logits = features @ model
    probabilities = np.exp(logits - logits.max(axis=2, keepdims=True))
    errors = np.eye(CLASS_COUNT)[:, None] - probabilities / probabilities.sum(axis=2, keepdims=True)
    errors /= np.maximum(1.0, np.linalg.norm(errors, axis=2, keepdims=True))
    return (features.transpose(0, 2, 1) @ errors).reshape(CLASS_COUNT, -1) / SAMPLES_PER_CLASS


def train_model(fleet_name: str, weighting: str, seed: int) -> tuple[float, float]:
    """Return the final accuracy, and the largest site's mean share of the step."""
    fleet, generator = FLEETS[fleet_name], np.random.default_rng(seed)
    centers = generator.normal(size=(CLASS_COUNT, FEATURE_COUNT)) * 0.16
    features, held_out = draw_features(generator, centers), draw_features(generator, centers)
    counts = np.array(fleet.nightly_counts, np.float64) * RUNS_PER_WEEK
    mixes = generator.dirichlet([fleet.label_concentration] * CLASS_COUNT, len(counts))
    rhos = np.array([compute_rho_cap(repr(epsilon), "1e-6") / RHO_UNITS for epsilon in fleet.epsilons])
    variances = RUNS_PER_WEEK * RUNS_PER_QUARTER / (2 * rhos) * (1e-12 if weighting == "no noise" else 1)
    vector_variances, count_variances = (
        variances / fleet.update_share,
        variances / min(fleet.update_share, 0.1),
    )
    sigmas = np.sqrt(vector_variances + counts / DIMENSION / fleet.clip_norm**2)
    model, shares = np.zeros((FEATURE_COUNT, CLASS_COUNT)), []
    for _ in range(WEEK_COUNT):
        sums = counts[:, None] * mixes @ compute_class_gradients(features, model) / fleet.clip_norm
        sums += generator.standard_normal(sums.shape, np.float32) * sigmas[:, None]
        sites = Updates(
            sums, vector_variances, generator.normal(counts, np.sqrt(count_variances)), count_variances
        )
        weights = WEIGHTINGS[weighting](sites)
        if weighting in ("no noise", "plain"):
            mean = estimator.divide_sums(sites)
        elif weighting == "algorithm 1":
            mean = estimator.divide_weighted(sites, weights, is_clipped=True).shrink_mean(1)
        elif weighting == "algorithm 4":
            mean = pooling.compute_pooled_mean(sites, weights, 1.0)
        else:
            mean = pooling.compute_combined_mean(sites, weights, 1.0)
        model += LEARNING_RATE * fleet.clip_norm * mean.reshape(model.shape)
        shares.append(weights[0] * counts[0] / (weights @ counts))
    accuracies = ((held_out @ model).argmax(axis=2) == np.arange(CLASS_COUNT)[:, None]).mean(axis=1)
    return float(counts @ mixes @ accuracies / counts.sum()), math.fsum(shares) / WEEK_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--repeats", type=int, default=3, help="the fleet's labels and noise are new in each")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--weighting", action="append", choices=WEIGHTINGS, help="default: all")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    print("Accuracy in percent, and in brackets the largest site's share of the step.\n")
    print(f"| Weighting | {' | '.join(FLEETS)} |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        for weighting in arguments.weighting or WEIGHTINGS:
            seeds = range(arguments.first_seed, arguments.first_seed + arguments.repeats)
            cases = itertools.product(FLEETS, [weighting], seeds)
            results = np.array(list(pool.map(train_model, *zip(*cases, strict=True))))
            means = 100 * results.reshape(len(FLEETS), -1, 2).mean(axis=1)
            cells = " | ".join(f"{accuracy:.1f} ({share:.0f})" for accuracy, share in means)
            print(f"| {weighting} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
