"""The arithmetic that the merge algorithms share, and algorithm 1's variance-weighted mean.

Every result is the same on every machine. Only elementwise IEEE 754 operations are used, and sums run in
index order: `np.sum`, `np.dot` and `np.linalg.norm` choose their order by CPU and library version.

Vectors are in units of their query's `clip_norm`, and counts in units of the denominator's.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

# Noise exceeds this many standard deviations, in a count or in a vector's norm, with probability below 2e-8.
TAIL_SIGMAS = 6.0
# A count enters a weight as at least this many sigmas, so that its own noise does not choose the weight.
COUNT_FLOOR_SIGMAS = 2.0
DENOMINATOR_FLOOR_SIGMAS = 3.0
CLIP_RADIUS_FACTOR = 3.0
MIN_CONSENSUS_SITE_COUNT = 3


@dataclass(frozen=True, slots=True)
class Updates:
    """One row for each release, or for each site, with the variance of the noise in each value."""

    vectors: Floats
    vector_variances: Floats
    counts: Floats
    count_variances: Floats

    def sum_groups(self, boundaries: list[int]) -> "Updates":
        """Sum each run of rows, in index order. `boundaries` are the indexes at which a new run starts."""
        fields = (self.vectors, self.vector_variances, self.counts, self.count_variances)
        starts = np.array([0, *boundaries])
        lengths = np.diff(starts, append=len(self.counts))
        totals = [rows[starts] for rows in fields]
        for offset in range(1, lengths.max()):
            runs = np.flatnonzero(lengths > offset)
            for total, rows in zip(totals, fields, strict=True):
                total[runs] += rows[starts[runs] + offset]
        return Updates(*totals)

    def compute_noise_norms(self) -> Floats:
        """Return a bound on the norm of the noise in each vector."""
        return np.sqrt(self.vector_variances) * (math.sqrt(self.vectors.shape[1]) + TAIL_SIGMAS)

    def compute_count_margins(self) -> Floats:
        return np.sqrt(self.count_variances) * TAIL_SIGMAS

    def compute_reliable_means(self) -> Floats | None:
        """Return the means of the rows whose count exceeds its noise, if there are enough for a median."""
        is_reliable = self.counts > self.compute_count_margins()
        if np.count_nonzero(is_reliable) < MIN_CONSENSUS_SITE_COUNT:
            return None
        return self.vectors[is_reliable] / self.counts[is_reliable, None]


def sum_rows(values: Floats) -> Floats:
    """Sum over the first axis, in index order."""
    return np.array(np.add.accumulate(values)[-1])


def compute_norms(vectors: Floats) -> Floats:
    """Return the L2 norm over the last axis."""
    return np.sqrt(sum_rows((vectors * vectors).T))


def compute_median(values: Floats) -> Floats:
    """Return the median over the first axis."""
    ordered = np.sort(values, axis=0)
    # Adding 0.0 turns -0.0, whose position among zeros depends on the sort, into 0.0.
    return np.array((ordered[(len(values) - 1) // 2] + ordered[len(values) // 2]) / 2 + 0.0)


def find_absurd_rows(
    releases: Updates, sites: Updates, mean_bound: float, outlier_factor: float
) -> list[int]:
    """Return the releases that are longer than noise and their count can explain.

    A mean is at most `mean_bound` if the releaser clipped, and is expected within `outlier_factor` times the
    norm of the median site's.
    """
    if (means := sites.compute_reliable_means()) is not None:
        mean_bound = min(mean_bound, outlier_factor * float(compute_median(compute_norms(means))))
    if math.isinf(mean_bound):
        return []
    highest_counts = np.maximum(releases.counts, 0.0) + releases.compute_count_margins()
    limits = highest_counts * mean_bound + releases.compute_noise_norms()
    return [int(row) for row in np.flatnonzero(compute_norms(releases.vectors) > limits)]


@dataclass(frozen=True, slots=True)
class Estimate:
    """A fleet's mean, before shrinkage. Variances are those of the noise."""

    mean: Floats
    variance: float  # Of each value of `mean`.
    count: float  # The weighted sum of the counts.
    count_variance: float

    def shrink_mean(self, prior_norm: float) -> Floats:
        """Return `mean`, shrunk toward zero as the norm of its noise approaches `prior_norm`."""
        return self.mean / (1 + len(self.mean) * self.variance / (prior_norm * prior_norm))


def compute_variance_weights(sites: Updates) -> Floats:
    """Return algorithm 1's weights, which assume that every site has the same true mean."""
    # A site's mean has the variance (noise + count / dimension) / count^2 in each coordinate, where the
    # second term bounds the sampling variance. Without noise the weights are equal: the pooled mean.
    counts = np.maximum(sites.counts, np.sqrt(sites.count_variances) * COUNT_FLOOR_SIGMAS)
    weights: Floats = counts / (sites.vector_variances + counts / sites.vectors.shape[1])
    return weights


def clip_toward_median(sites: Updates) -> Floats:
    """Return the vectors, each moved to within a radius of the median, whatever count its site claims."""
    if (means := sites.compute_reliable_means()) is None:
        return sites.vectors
    center = compute_median(means)
    center_norm = float(compute_norms(center))
    radius = max(center_norm, CLIP_RADIUS_FACTOR * float(compute_median(compute_norms(means - center))))
    expected = sites.counts[:, None] * center
    residuals = sites.vectors - expected
    noise_norms = sites.compute_noise_norms() + sites.compute_count_margins() * center_norm
    limits = np.maximum(sites.counts, 0.0) * radius + noise_norms
    norms = compute_norms(residuals)
    clipped = expected + residuals * (limits / np.maximum(norms, limits))[:, None]
    return np.where((norms > limits)[:, None], clipped, sites.vectors)


def divide_weighted(sites: Updates, vectors: Floats, weights: Floats) -> Estimate:
    """Return the ratio of the weighted sums of `vectors` and of the counts."""
    squared_weights = weights * weights
    count = float(sum_rows(weights * sites.counts))
    count_variance = float(sum_rows(squared_weights * sites.count_variances))
    denominator = max(count, DENOMINATOR_FLOOR_SIGMAS * math.sqrt(count_variance))
    variance = float(sum_rows(squared_weights * sites.vector_variances)) / (denominator * denominator)
    return Estimate(sum_rows(vectors * weights[:, None]) / denominator, variance, count, count_variance)
