"""The arithmetic of merge algorithms 2 to 6: the linear estimate of the pooled mean, for sites that differ.

The weights depend on counts and noise variances alone, and the median on a bounded number of
vectors. `estimator` has the units and the rules for reproducible results, and journal/merge-pooling.md has
the experiments.
"""

import math

import numpy as np
from numpy.typing import NDArray

from egressgate.lineage import estimator
from egressgate.lineage.estimator import FleetMean, Floats, Updates, sum_chunks, sum_rows
from egressgate.lineage.matrices import iterate_row_chunks

# The assumed squared distance between a site's true mean and the fleet's, in squared clip norms.
BETWEEN_SITE_VARIANCE = 0.2
SIZE_MARGIN_SIGMAS = 6.0
MAX_SEPARATE_SITE_COUNT = 64
# The step is zero while the evidence of data is below the first value, and complete from the second.
MIN_EVIDENCE_SIGMAS = 3.0
FULL_EVIDENCE_SIGMAS = 6.0


def estimate_sizes(counts: Floats, count_variances: Floats) -> Floats:
    """Return, for each site, the value nearest the fleet's mean count that its own noised count allows.

    A count that is mostly noise thus neither raises its own weight nor stands for a large site.
    """
    if not count_variances.any():
        return counts
    mean_count = float(sum_rows(counts / count_variances) / sum_rows(1 / count_variances))
    margins = np.sqrt(count_variances) * SIZE_MARGIN_SIGMAS
    sizes: Floats = np.maximum(np.clip(mean_count, counts - margins, counts + margins), 1.0)
    return sizes


def compute_pooling_weights(
    sizes: Floats,
    noise_energies: Floats,
    between_site_variance: float = BETWEEN_SITE_VARIANCE,
    site_counts: Floats | float = 1.0,
) -> Floats:
    """Return the weights that minimise the expected squared distance from the pooled mean.

    `noise_energies` holds the expected squared norm of the noise in each site's sum. A row stands for
    `site_counts` equal sites. Without noise, every weight is 1.
    """
    # The second term bounds the sampling variance.
    signal_energies = sizes * sizes * between_site_variance + sizes
    energies = signal_energies + noise_energies
    # Each site stands for the fraction of its own data that its noise allows. The rest is predicted by the
    # inverse-variance mean of all sites, in which a site's influence stops growing with its size.
    predicted_size = sum_rows(site_counts * sizes * noise_energies / energies)
    precision = sum_rows(site_counts * sizes * sizes / energies)
    return (signal_energies + sizes * (predicted_size / precision)) / energies


def compute_site_weights(sites: Updates) -> Floats:
    """The noise of a count moves a mean of one clip norm as far as the same noise in one value does."""
    sizes = estimate_sizes(sites.counts, sites.count_variances)
    return compute_pooling_weights(
        sizes, sites.vector_variances * sites.vectors.shape[1] + sites.count_variances
    )


def select_center_rows(sites: Updates, weights: Floats) -> NDArray[np.intp] | None:
    """Return the reliable sites with the largest shares, if there are enough for a median."""
    if (rows := sites.find_reliable_rows()) is None:
        return None
    ranking = np.argsort(-(weights * sites.counts)[rows], kind="stable")
    return np.sort(rows[ranking[:MAX_SEPARATE_SITE_COUNT]])


def compute_pooled_mean(sites: Updates, weights: Floats, prior_norm: float) -> Floats:
    rows = select_center_rows(sites, weights)
    estimate = estimator.divide_weighted(sites, weights, is_clipped=True, center_rows=rows)
    return scale_mean(sites, estimate, prior_norm)


def scale_mean(sites: Updates, estimate: FleetMean, prior_norm: float) -> Floats:
    """Return the mean of `estimate`: shrunk, and zero unless the releases show that there was data."""
    evidence = _measure_evidence(estimate)
    if estimate.count_variance:  # One noisy count must not hide the data that the precise ones show.
        precision = float(sum_rows(1 / sites.count_variances))
        evidence = max(evidence, float(sum_rows(sites.counts / sites.count_variances)) / math.sqrt(precision))
    mean = estimate.shrink_mean(prior_norm)
    mean *= _compute_step_fraction(evidence)
    return mean


def compute_vector_weights(sites: Updates) -> Floats:
    """Return the weights of algorithms 2 and 3, which ignore the noise of the counts."""
    sizes = estimate_sizes(sites.counts, sites.count_variances)
    return compute_pooling_weights(sizes, sites.vector_variances * sites.vectors.shape[1])


def compute_combined_mean(sites: Updates, weights: Floats, prior_norm: float) -> Floats:
    """Return the mean of algorithms 2 and 3, which clip the small sites only as one sum."""
    rows, row_weights = _combine_small_sites(sites, weights)
    estimate = estimator.divide_weighted(rows, row_weights, is_clipped=True)
    fraction = _compute_step_fraction(_measure_evidence(estimate))
    return estimate.shrink_mean(prior_norm) * fraction


def _compute_step_fraction(evidence: float) -> float:
    return min(max((evidence - MIN_EVIDENCE_SIGMAS) / (FULL_EVIDENCE_SIGMAS - MIN_EVIDENCE_SIGMAS), 0.0), 1.0)


def _combine_small_sites(sites: Updates, weights: Floats) -> tuple[Updates, Floats]:
    """Return a row for each site with one of the largest shares, and one row of weight 1 for all others."""
    if len(weights) <= MAX_SEPARATE_SITE_COUNT:
        return sites, weights
    ranking = np.argsort(-(weights * sites.counts), kind="stable")
    separate, combined = (np.sort(rows) for rows in np.split(ranking, [MAX_SEPARATE_SITE_COUNT]))
    vectors = np.zeros((MAX_SEPARATE_SITE_COUNT + 1, sites.vectors.shape[1]))
    for index in iterate_row_chunks(sites.vectors, separate):
        vectors[np.searchsorted(separate, index)] = sites.vectors[index, :]
    weighted = (
        sites.vectors[index, :] * weights[index, None]
        for index in iterate_row_chunks(sites.vectors, combined)
    )
    vectors[-1] = sum_chunks(weighted, vectors[-1])

    def append_total(values: Floats, factors: Floats) -> Floats:
        return np.append(values[separate], sum_rows((values * factors)[combined]))

    rows = Updates(
        vectors,
        append_total(sites.vector_variances, weights * weights),
        append_total(sites.counts, weights),
        append_total(sites.count_variances, weights * weights),
    )
    return rows, np.append(weights[separate], 1.0)


def _measure_evidence(estimate: FleetMean) -> float:
    """Return by how many standard deviations the releases exceed those of empty tables."""
    if estimate.count_variance:
        return estimate.count / math.sqrt(estimate.count_variance)
    # Without a denominator: the norm of d standard normal values has mean near sqrt(d), and variance below 1.
    norm = estimator.compute_norm(estimate.mean)
    return norm / math.sqrt(estimate.variance) - math.sqrt(len(estimate.mean))
