"""The fleet-wide statistics of the releases in one version."""

import datetime
import hashlib
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from egressgate.lineage.estimator import Floats, sum_rows
from egressgate.lineage.releases import Definition, Release
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.plan import Query


@dataclass(frozen=True, slots=True)
class Statistic:
    """Values are in the query's own units. A standard error is that of the noise in each value."""

    definition_sha256: str
    query: Query
    site_count: int
    release_count: int
    first_window: datetime.date
    last_window: datetime.date
    totals: list[float]  # Of the clipped contributions, and as noisy as the smallest budget.
    total_standard_error: float
    weighted_means: list[float]  # Per release, weighted by inverse noise variance.
    weighted_mean_standard_error: float


def stack_releases(releases: Sequence[Release]) -> tuple[Floats, Floats]:
    """Return one row of values and one noise variance for each release, in units of `clip_norm`."""
    grid_values = np.frombuffer(b"".join([release.payload for release in releases]), "<i8")
    sigmas = np.array([release.grid_sigma for release in releases], np.float64) / GRID_BOUND
    return grid_values.reshape(len(releases), -1).astype(np.float64) / GRID_BOUND, sigmas * sigmas


def compute_statistic(definition: Definition) -> Statistic:
    values, variances = stack_releases(definition.releases)
    scale = definition.query.clip_norm
    precision = float(sum_rows(1 / variances))
    windows = {release.window for release in definition.releases}
    return Statistic(
        definition_sha256=definition.digest,
        query=definition.query,
        site_count=definition.site_count,
        release_count=len(definition.releases),
        first_window=min(windows),
        last_window=max(windows),
        totals=(sum_rows(values) * scale).tolist(),
        total_standard_error=math.sqrt(sum_rows(variances)) * scale,
        weighted_means=(sum_rows(values / variances[:, None]) / precision * scale).tolist(),
        weighted_mean_standard_error=scale / math.sqrt(precision),
    )


def compute_statistics_digest(statistics: Iterable[Statistic]) -> str:
    digest = hashlib.sha256()
    for item in sorted(statistics, key=lambda item: item.definition_sha256):
        values = [
            *item.totals,
            item.total_standard_error,
            *item.weighted_means,
            item.weighted_mean_standard_error,
        ]
        digest.update(bytes.fromhex(item.definition_sha256) + np.array(values, "<f8").tobytes())
    return digest.hexdigest()
