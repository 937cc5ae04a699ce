"""The arithmetic that the merge algorithms share, and algorithm 1's variance-weighted mean.

Every result is the same on every machine. Only elementwise IEEE 754 operations are used, and sums run in
index order: `np.sum`, `np.dot` and `np.linalg.norm` choose their order by CPU and library version.

A `Matrix` is read a chunk at a time, and no result depends on the size of a chunk.
Vectors are in units of their query's `clip_norm`, and counts in units of the denominator's.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from egressgate.lineage.spool import Floats as Floats
from egressgate.lineage.spool import Matrix, iterate_chunks

# Noise exceeds this many standard deviations, in a count or in a vector's norm, with probability below 2e-8.
TAIL_SIGMAS = 6.0
# A count enters a weight as at least this many sigmas, so that its own noise does not choose the weight.
COUNT_FLOOR_SIGMAS = 2.0
DENOMINATOR_FLOOR_SIGMAS = 3.0
CLIP_RADIUS_FACTOR = 3.0
MIN_CONSENSUS_SITE_COUNT = 3
MEDIAN_BLOCK_VALUE_COUNT = 2**22  # 32 MiB: some columns of every site.
_MIN_LOOP_COLUMN_COUNT = 256  # From this width, a call for each row is faster than `accumulate`.


@dataclass(frozen=True, slots=True)
class Updates:
    """One row for each release, or for each site, with the variance of the noise in each value."""

    vectors: Matrix
    vector_variances: Floats
    counts: Floats
    count_variances: Floats

    def compute_noise_norms(self) -> Floats:
        """Return a bound on the norm of the noise in each vector."""
        return np.sqrt(self.vector_variances) * (math.sqrt(self.vectors.shape[1]) + TAIL_SIGMAS)

    def compute_count_margins(self) -> Floats:
        return np.sqrt(self.count_variances) * TAIL_SIGMAS

    def find_reliable_rows(self) -> NDArray[np.intp] | None:
        """Return the rows whose count exceeds its noise, if there are enough for a median."""
        rows = np.flatnonzero(self.counts > self.compute_count_margins())
        return rows if len(rows) >= MIN_CONSENSUS_SITE_COUNT else None

    def iterate_means(self, rows: NDArray[np.intp]) -> Iterator[Floats]:
        for index, vectors in iterate_chunks(self.vectors, rows):
            yield vectors / self.counts[index, None]


def sum_rows(values: Floats, total: Floats | None = None) -> Floats:
    """Sum over the first axis, in index order. `total` is the sum of the rows before these."""
    if values[0].size < _MIN_LOOP_COLUMN_COUNT:
        return np.array(np.add.accumulate(values if total is None else np.concatenate([[total], values]))[-1])
    result: Floats = np.array(values[0]) if total is None else total + values[0]
    for row in values[1:]:
        result += row
    return result


def sum_chunks(chunks: Iterable[Floats], total: Floats | None = None) -> Floats:
    """Return `sum_rows` of the concatenated `chunks`."""
    for chunk in chunks:
        total = sum_rows(chunk, total)
    if total is None:
        raise ValueError("chunks must not be empty")
    return total


def sum_groups(values: Floats, starts: NDArray[np.intp]) -> Floats:
    """Sum each run of rows, in index order. `starts` holds the first row of each run."""
    lengths = np.diff(starts, append=len(values))
    if len(starts) < lengths.max():
        return np.array([sum_rows(run) for run in np.split(values, starts[1:])])
    totals = values[starts]
    for offset in range(1, lengths.max()):
        runs = np.flatnonzero(lengths > offset)
        totals[runs] += values[starts[runs] + offset]
    return totals


def compute_norms(vectors: Floats) -> Floats:
    """Return the L2 norm over the last axis."""
    return np.sqrt(sum_rows((vectors * vectors).T))


def compute_median(values: Floats) -> Floats:
    """Return the median over the first axis."""
    ordered = np.sort(values, axis=0)
    # Adding 0.0 turns -0.0, whose position among zeros depends on the sort, into 0.0.
    return np.array((ordered[(len(values) - 1) // 2] + ordered[len(values) // 2]) / 2 + 0.0)


def find_absurd_rows(
    releases: Updates, release_norms: Floats, sites: Updates, mean_bound: float, outlier_factor: float
) -> NDArray[np.bool_]:
    """Return which releases are longer than noise and their count can explain.

    A mean is at most `mean_bound` if the releaser clipped, and is expected within `outlier_factor` times the
    norm of the median site's.
    """
    if (rows := sites.find_reliable_rows()) is not None:
        mean_norms = np.concatenate([compute_norms(means) for means in sites.iterate_means(rows)])
        mean_bound = min(mean_bound, outlier_factor * float(compute_median(mean_norms)))
    if math.isinf(mean_bound):
        return np.zeros(len(release_norms), np.bool_)
    highest_counts = np.maximum(releases.counts, 0.0) + releases.compute_count_margins()
    limits = highest_counts * mean_bound + releases.compute_noise_norms()
    return release_norms > limits


@dataclass(frozen=True, slots=True)
class FleetMean:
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


def compute_median_mean(sites: Updates, rows: NDArray[np.intp]) -> Floats:
    """Return the coordinate-wise median of the means of `rows`."""
    step = max(1, MEDIAN_BLOCK_VALUE_COUNT // len(rows))
    return np.concatenate(
        [
            compute_median(sites.vectors[rows, start : start + step] / sites.counts[rows, None])
            for start in range(0, sites.vectors.shape[1], step)
        ]
    )


def clip_toward_median(
    sites: Updates, center_rows: NDArray[np.intp] | None = None
) -> Iterator[tuple[slice, Floats]]:
    """Yield chunks of the vectors, each within a radius of the median, whatever count its site claims.

    The median is that of `center_rows`, which are all reliable rows by default.
    """
    if (rows := sites.find_reliable_rows()) is None:
        yield from iterate_chunks(sites.vectors)
        return
    center = compute_median_mean(sites, rows if center_rows is None else center_rows)
    center_norm = float(compute_norms(center))
    distances = np.concatenate([compute_norms(means - center) for means in sites.iterate_means(rows)])
    radius = max(center_norm, CLIP_RADIUS_FACTOR * float(compute_median(distances)))
    noise_norms = sites.compute_noise_norms() + sites.compute_count_margins() * center_norm
    all_limits = np.maximum(sites.counts, 0.0) * radius + noise_norms
    for index, vectors in iterate_chunks(sites.vectors):
        expected, limits = sites.counts[index, None] * center, all_limits[index]
        residuals = vectors - expected
        norms = compute_norms(residuals)
        clipped = expected + residuals * (limits / np.maximum(norms, limits))[:, None]
        yield index, np.where((norms > limits)[:, None], clipped, vectors)


def divide_weighted(
    sites: Updates, weights: Floats, *, is_clipped: bool, center_rows: NDArray[np.intp] | None = None
) -> FleetMean:
    """Return the ratio of the weighted sums of the vectors and of the counts. The divisor has a floor."""
    chunks = clip_toward_median(sites, center_rows) if is_clipped else iterate_chunks(sites.vectors)
    total = sum_chunks(vectors * weights[index, None] for index, vectors in chunks)
    squared_weights = weights * weights
    count = float(sum_rows(weights * sites.counts))
    count_variance = float(sum_rows(squared_weights * sites.count_variances))
    denominator = max(count, DENOMINATOR_FLOOR_SIGMAS * math.sqrt(count_variance))
    variance = float(sum_rows(squared_weights * sites.vector_variances)) / (denominator * denominator)
    return FleetMean(total / denominator, variance, count, count_variance)


def divide_sums(sites: Updates) -> Floats:
    """Return the sum of the vectors divided by the sum of the counts, or zeros if that is 0."""
    total = sum_chunks(vectors for _, vectors in iterate_chunks(sites.vectors))
    count = float(sum_rows(sites.counts))
    return total / count if count else np.zeros_like(total)
