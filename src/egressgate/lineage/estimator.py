"""The arithmetic that the merge algorithms share, and algorithm 1's variance-weighted mean.

Every result is the same on every machine. Only elementwise IEEE 754 operations are used, and sums run in
index order: `np.sum`, `np.dot` and `np.linalg.norm` choose their order by CPU and library version.

A `Matrix` is read a tile at a time, and no result depends on the size of a tile.
Vectors are in units of their query's `clip_norm`, and counts in units of the denominator's.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from egressgate.lineage.matrices import (
    Matrix,
    RowIndex,
    build_row,
    iterate_row_chunks,
    list_column_ranges,
    map_parts,
)
from egressgate.lineage.spool import Floats as Floats

# Noise exceeds this many standard deviations, in a count or in a vector's norm, with probability below 2e-8.
TAIL_SIGMAS = 6.0
# A count enters a weight as at least this many sigmas, so that its own noise does not choose the weight.
COUNT_FLOOR_SIGMAS = 2.0
DENOMINATOR_FLOOR_SIGMAS = 3.0
CLIP_RADIUS_FACTOR = 3.0
MIN_CONSENSUS_SITE_COUNT = 3
MEDIAN_BLOCK_VALUE_COUNT = 2**20  # 8 MiB: some columns of every site.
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

    def read_means(self, rows: RowIndex, columns: slice) -> Floats:
        return self.vectors[rows, columns] / self.counts[rows, None]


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


def compute_norm(vector: Floats) -> float:
    return float(compute_row_norms(vector[None])[0])


def compute_row_norms(
    matrix: Matrix,
    read_tile: Callable[[RowIndex, slice], Floats] | None = None,
    rows: NDArray[np.intp] | None = None,
) -> Floats:
    """Return the L2 norm of each of `rows`, or of all. `read_tile` derives other values from `matrix`."""

    def compute_chunk(index: RowIndex) -> Floats:
        totals: Floats | float = 0.0
        for columns in list_column_ranges(matrix):
            squares = np.square(read_tile(index, columns) if read_tile else matrix[index, columns])
            # NumPy may reorder additions but not subtractions, and negation is exact.
            squares[:, 0] = -(totals + squares[:, 0])
            totals = -np.subtract.reduce(squares, axis=1)
        return np.asarray(np.sqrt(totals))

    return np.concatenate(map_parts(matrix, compute_chunk, list(iterate_row_chunks(matrix, rows))))


def compute_median(values: Floats) -> Floats:
    """Return the median over the first axis."""
    ordered = np.sort(values, axis=0)
    # Adding 0.0 turns -0.0, whose position among zeros depends on the sort, into 0.0.
    return np.array((ordered[(len(values) - 1) // 2] + ordered[len(values) // 2]) / 2 + 0.0)


def find_absurd_rows(
    releases: Updates,
    release_norms: Floats,
    sites: Updates,
    mean_bound: float,
    outlier_factor: float,
    site_norms: Floats | None = None,
) -> NDArray[np.bool_]:
    """Return which releases are longer than noise and their count can explain.

    A mean is at most `mean_bound` if the releaser clipped, and is expected within `outlier_factor` times the
    norm of the median site's. With `site_norms`, no vector is read.
    """
    if (rows := sites.find_reliable_rows()) is not None:
        if site_norms is None:
            mean_norms = compute_row_norms(sites.vectors, sites.read_means, rows)
        else:
            mean_norms = site_norms[rows] / sites.counts[rows]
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
        """Shrink `mean` toward zero, in place, as the norm of its noise approaches `prior_norm`."""
        divisor = 1 + len(self.mean) * self.variance / (prior_norm * prior_norm)
        return np.divide(self.mean, divisor, out=self.mean)


def compute_variance_weights(sites: Updates) -> Floats:
    """Return algorithm 1's weights, which assume that every site has the same true mean."""
    # A site's mean has the variance (noise + count / dimension) / count^2 in each coordinate, where the
    # second term bounds the sampling variance. Without noise the weights are equal: the pooled mean.
    counts = np.maximum(sites.counts, np.sqrt(sites.count_variances) * COUNT_FLOOR_SIGMAS)
    weights: Floats = counts / (sites.vector_variances + counts / sites.vectors.shape[1])
    return weights


def compute_median_mean(sites: Updates, rows: NDArray[np.intp]) -> Floats:
    """Return the coordinate-wise median of the means of `rows`."""
    return build_row(
        sites.vectors,
        lambda columns: compute_median(sites.read_means(rows, columns)),
        max(1, MEDIAN_BLOCK_VALUE_COUNT // len(rows)),
    )


@dataclass(frozen=True, slots=True)
class _ClippedVectors:
    sites: Updates
    center: Floats
    norms: Floats  # Of each site's residual: its vector, less its count times `center`.
    limits: Floats

    @property
    def shape(self) -> tuple[int, ...]:
        return self.sites.vectors.shape

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats:
        vectors, norms, limits = self.sites.vectors[key], self.norms[key[0]], self.limits[key[0]]
        if not (is_clipped := norms > limits).any():
            return vectors
        expected = self.sites.counts[key[0], None] * self.center[key[1]]
        clipped = expected + (vectors - expected) * (limits / np.maximum(norms, limits))[:, None]
        return np.where(is_clipped[:, None], clipped, vectors)


def clip_toward_median(sites: Updates, center_rows: NDArray[np.intp] | None = None) -> Matrix:
    """Return the vectors, each within a radius of the median, whatever count its site claims.

    The median is that of `center_rows`, which are all reliable rows by default.
    """
    if (rows := sites.find_reliable_rows()) is None:
        return sites.vectors
    vectors, center = sites.vectors, compute_median_mean(sites, rows if center_rows is None else center_rows)
    center_norm = compute_norm(center)
    distances = compute_row_norms(
        vectors, lambda index, columns: sites.read_means(index, columns) - center[columns], rows
    )
    norms = compute_row_norms(
        vectors, lambda index, columns: vectors[index, columns] - sites.counts[index, None] * center[columns]
    )
    return _ClippedVectors(sites, center, norms, compute_residual_limits(sites, center_norm, distances))


def compute_residual_limits(sites: Updates, center_norm: float, distances: Floats) -> Floats:
    """Return the longest residual of each site. `distances` are the reliable sites' from the center."""
    radius = max(center_norm, CLIP_RADIUS_FACTOR * float(compute_median(distances)))
    noise_norms = sites.compute_noise_norms() + sites.compute_count_margins() * center_norm
    limits: Floats = np.maximum(sites.counts, 0.0) * radius + noise_norms
    return limits


def _sum_weighted_rows(vectors: Matrix, weights: Floats) -> Floats:
    return build_row(
        vectors,
        lambda columns: sum_chunks(
            vectors[index, columns] * weights[index, None] for index in iterate_row_chunks(vectors)
        ),
    )


def divide_weighted(
    sites: Updates, weights: Floats, *, is_clipped: bool, center_rows: NDArray[np.intp] | None = None
) -> FleetMean:
    """Return the ratio of the weighted sums of the vectors and of the counts. The divisor has a floor."""
    vectors = clip_toward_median(sites, center_rows) if is_clipped else sites.vectors
    return divide_total(sites, weights, _sum_weighted_rows(vectors, weights))


def divide_total(sites: Updates, weights: Floats, total: Floats) -> FleetMean:
    """Divide `total`, the weighted sum of the vectors, in place."""
    squared_weights = weights * weights
    count = float(sum_rows(weights * sites.counts))
    count_variance = float(sum_rows(squared_weights * sites.count_variances))
    denominator = max(count, DENOMINATOR_FLOOR_SIGMAS * math.sqrt(count_variance))
    variance = float(sum_rows(squared_weights * sites.vector_variances)) / (denominator * denominator)
    total /= denominator
    return FleetMean(total, variance, count, count_variance)


def divide_sums(sites: Updates) -> Floats:
    """Return the sum of the vectors divided by the sum of the counts, or zeros if that is 0."""
    return divide_by_counts(sites, _sum_weighted_rows(sites.vectors, np.ones_like(sites.counts)))


def divide_by_counts(sites: Updates, total: Floats) -> Floats:
    count = float(sum_rows(sites.counts))
    return np.divide(total, count, out=total) if count else np.zeros_like(total)
