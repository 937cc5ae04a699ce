"""A merge: which releases a version excludes, and the model that the others produce.

`compute_model` sees only the releases that were not excluded, so an excluded release has no effect on it.
"""

import datetime
import math
from collections.abc import Mapping, Sequence

import numpy as np

from egressgate.lineage import estimator, pooling
from egressgate.lineage.estimator import Floats, Updates
from egressgate.lineage.model_file import convert_weights, decode_model, encode_model
from egressgate.lineage.model_ledger import MAX_MODEL_BYTES
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.releases import Definition, Release
from egressgate.lineage.statistics import stack_releases
from egressgate.lineage.usage import ExclusionReason
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Query, normalize_label

TENSOR_HEADER_BYTES = 256  # Bounds one tensor's entry in a safetensors header.

Definitions = Mapping[str, Definition]


def screen_updates(
    definitions: Definitions, parent_model: bytes, recipe: Recipe, staleness: Mapping[int, int]
) -> dict[Release, ExclusionReason]:
    """Return the vector sums to exclude. `staleness` has an item for each ancestor of the new version."""
    exclusions: dict[Release, ExclusionReason] = {}
    tensor_names = set(decode_model(parent_model))
    free_bytes = MAX_MODEL_BYTES - len(parent_model)
    # New tensors are added for the most widely released definitions first, so one site cannot displace them.
    for definition in sorted(_select_updates(definitions), key=lambda item: (-item.site_count, item.digest)):
        counts = _index_counts(definition, definitions)
        releases = []
        for release in definition.releases:
            base_version = release.base_version
            if base_version is not None and staleness.get(base_version, math.inf) > recipe.max_staleness:
                exclusions[release] = "stale"
            elif counts is not None and (release.slot, release.window) not in counts:
                exclusions[release] = "missing-denominator"
            else:
                releases.append(release)
        if releases and definition.digest not in tensor_names:
            size_bytes = definition.query.size * VALUE_SIZE_BYTES + TENSOR_HEADER_BYTES
            if size_bytes > free_bytes:
                exclusions.update((release, "model-full") for release in releases)
                continue
            free_bytes -= size_bytes
        if releases and (denominator := definition.denominator) is not None:
            updates = _stack_updates(releases, counts)
            bound = (
                _get_mean_norm(denominator) if _counts_every_row(denominator, definition.query) else math.inf
            )
            rows = estimator.find_absurd_rows(
                updates, _sum_by_site(updates, releases), bound, recipe.outlier_factor
            )
            exclusions.update((releases[row], "absurd") for row in rows)
    return exclusions


def compute_model(definitions: Definitions, parent_model: bytes, recipe: Recipe) -> bytes:
    """Return the parent with one step added for each vector sum. A tensor that it lacks starts at zero."""
    tensors = decode_model(parent_model)
    for definition in _select_updates(definitions):
        query, denominator = definition.query, definition.denominator
        sites = _sum_definition(definition, definitions)
        mean = _compute_mean(sites, recipe, _get_mean_norm(denominator) if denominator else math.inf)
        scale = recipe.learning_rate * query.clip_norm / (denominator.clip_norm if denominator else 1.0)
        tensor = tensors.get(definition.digest, np.zeros(query.size))
        weights = convert_weights(f"definition {definition.digest}", tensor, query.size)
        tensors[definition.digest] = weights + (mean * scale).reshape(tensor.shape)
    return encode_model(tensors)


def compute_shares(definitions: Definitions, recipe: Recipe) -> dict[str, dict[int, tuple[float, float]]]:
    """Return, by vector sum and slot, the shares of the noised counts and of the step before clipping."""
    shares = {}
    for definition in _select_updates(definitions):
        sites = _sum_definition(definition, definitions)
        counts = np.maximum(sites.counts, 0.0)
        columns = [
            (values / (values.sum() or 1.0)).tolist()
            for values in (counts, counts * _compute_weights(sites, recipe))
        ]
        slots = dict.fromkeys(release.slot for release in definition.releases)
        shares[definition.digest] = dict(zip(slots, zip(*columns, strict=True), strict=True))
    return shares


def _sum_definition(definition: Definition, definitions: Definitions) -> Updates:
    updates = _stack_updates(definition.releases, _index_counts(definition, definitions))
    return _sum_by_site(updates, definition.releases)


def _compute_weights(sites: Updates, recipe: Recipe) -> Floats:
    if recipe.weighting == "plain":
        return np.ones_like(sites.counts)
    if recipe.algorithm == 1:
        return estimator.compute_variance_weights(sites)
    return pooling.compute_site_weights(sites)


def _compute_mean(sites: Updates, recipe: Recipe, prior_norm: float) -> Floats:
    weights = _compute_weights(sites, recipe)
    if recipe.weighting == "plain":
        return estimator.divide_weighted(sites, sites.vectors, weights).mean
    if recipe.algorithm == 1:
        estimate = estimator.divide_weighted(sites, estimator.clip_toward_median(sites), weights)
        return estimate.shrink_mean(prior_norm)
    return pooling.compute_pooled_mean(sites, weights, prior_norm)


def _select_updates(definitions: Definitions) -> list[Definition]:
    return [definition for definition in definitions.values() if definition.query.kind == "vector_sum"]


def _index_counts(
    definition: Definition, definitions: Definitions
) -> dict[tuple[int, datetime.date], Release] | None:
    """Return the denominator's releases by slot and window, or None if the query names no denominator."""
    if definition.query.denominator is None:
        return None
    counts = definitions.get(definition.plan.definition_digests[definition.query.denominator])
    return {(release.slot, release.window): release for release in counts.releases} if counts else {}


def _stack_updates(
    releases: Sequence[Release], counts: Mapping[tuple[int, datetime.date], Release] | None
) -> Updates:
    vectors, variances = stack_releases(releases)
    if counts is None:  # Each release counts as exactly 1.
        return Updates(vectors, variances, np.ones(len(releases)), np.zeros(len(releases)))
    values, count_variances = stack_releases([counts[release.slot, release.window] for release in releases])
    return Updates(vectors, variances, values[:, 0], count_variances)


def _sum_by_site(updates: Updates, releases: Sequence[Release]) -> Updates:
    return updates.sum_groups(
        [row for row in range(1, len(releases)) if releases[row].slot != releases[row - 1].slot]
    )


def _get_mean_norm(denominator: Query) -> float:
    """Return the ratio of a unit's longest vector, 1, to its least count, in units of the clip norms."""
    return max(1.0, denominator.clip_norm)


def _counts_every_row(denominator: Query, query: Query) -> bool:
    """Return whether each row that passes the filter of `query` also passes that of `denominator`."""
    filters, count_filters = (
        {normalize_label(column): set(map(normalize_label, labels)) for column, labels in item.where.items()}
        for item in (query, denominator)
    )
    return all(column in filters and filters[column] <= labels for column, labels in count_filters.items())
