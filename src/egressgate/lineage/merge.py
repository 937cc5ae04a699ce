"""A merge: which releases a version excludes, and the model that the others produce.

`compute_model` sees only the releases that were not excluded, so an excluded release has no effect on it.
"""

import math
from collections.abc import Collection, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from egressgate.errors import InputError
from egressgate.limits import MAX_GROWN_MODEL_BYTES
from egressgate.lineage import estimator, pooling
from egressgate.lineage.algorithms import MERGE_ALGORITHM, is_wide_update
from egressgate.lineage.estimator import Floats, Updates, sum_groups
from egressgate.lineage.manifest import Manifest, compute_staleness
from egressgate.lineage.matrices import GroupSums
from egressgate.lineage.model_file import convert_weights
from egressgate.lineage.model_metadata import (
    WeightType,
    compute_file_size_bytes,
    list_tensor_headers,
    read_model_metadata,
)
from egressgate.lineage.optimizers import convert_to_direction, load_state
from egressgate.lineage.precision import (
    WEIGHT_SIZES_BYTES,
    drain_files,
    exceeds_type,
    read_weight_type,
    restore_weights,
)
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definition, Definitions, Mask, Selection
from egressgate.lineage.releases import DeferralAllowance
from egressgate.lineage.staleness import find_stale_rows
from egressgate.lineage.tensor_files import Tensors, view_tensors
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.plan import Query, normalize_label

TENSOR_HEADER_BYTES = 256  # Bounds one tensor's entry in a safetensors header.
OFFSET_GROWTH_BYTES = 16  # Bounds how much longer a tensor's two offsets in that header can become.


class ModelLimitError(InputError):
    """The model cannot hold the update of a definition that the sites of `slots` release."""

    def __init__(self, message: str, slots: Collection[int] = ()) -> None:
        super().__init__(message)
        self.slots = slots


def resolve_recipe(recipe: Recipe, definitions: Definitions, manifests: Mapping[int, Manifest]) -> Recipe:
    """Return what the next version records for `recipe`. The arithmetic of an algorithm never changes."""
    if recipe.rules.counts_published_versions:  # Its limit has to include them.
        staleness = compute_staleness(manifests, len(manifests), MERGE_ALGORITHM)
        oldest_version = min(version for version, count in staleness.items() if count <= recipe.max_staleness)
        max_staleness = compute_staleness(manifests, len(manifests), recipe.algorithm)[oldest_version]
        return msgspec.structs.replace(recipe, max_staleness=max(recipe.max_staleness, max_staleness))
    replacement = recipe.rules.replacement_for_wide_updates
    if replacement is not None and any(is_wide_update(item.query) for item in definitions.values()):
        return msgspec.structs.replace(recipe, algorithm=replacement)
    if (replacement := recipe.rules.replacement_for_repeats) is not None:
        updates = _select_updates(definitions)
        count_digests = {_get_denominator_digest(item) for item in updates if item.denominator}
        counts = [definitions[digest] for digest in count_digests & definitions.keys()]
        if any(item.drop_repeated_windows() is not item for item in (*updates, *counts)):
            return msgspec.structs.replace(recipe, algorithm=replacement)
    return recipe


def screen_updates(
    selection: Selection,
    parent_model: bytes,
    recipe: Recipe,
    staleness: Mapping[int, int],
    max_model_bytes: float | None = None,
    allowances: Mapping[int, DeferralAllowance] | None = None,
    weight_type: WeightType = "float64",
) -> None:
    """Exclude the unusable vector sums, apart from the absurd ones that only `aggregate_wide_updates` finds.

    Only the header of `parent_model` is read. `staleness` has an item for each ancestor of the new version.
    """
    definitions: Definitions = dict(selection.definitions)
    tensor_names = set(list_tensor_headers(parent_model))
    free_bytes = (max_model_bytes or MAX_GROWN_MODEL_BYTES) - compute_file_size_bytes(parent_model)
    if recipe.rules.reserves_offset_growth:
        free_bytes -= OFFSET_GROWTH_BYTES * len(tensor_names)
    counts = select_inputs(definitions, recipe) if recipe.rules.screens_with_distinct_counts else definitions
    # New tensors are added for the most widely released definitions first, so one site cannot displace them.
    for definition in sorted(_select_updates(definitions), key=lambda item: (-len(item.slots), item.digest)):
        is_stale = find_stale_rows(definition, staleness, recipe.max_staleness, allowances or {})
        usable = selection.exclude_rows(definition, is_stale, "stale")
        if len(usable.rows) and definition.denominator is not None:
            is_missing = _find_count_rows(usable, definitions, recipe) < 0
            usable = selection.exclude_rows(usable, is_missing, "missing-denominator")
        if not len(usable.rows):
            continue
        if definition.digest not in tensor_names:
            size_bytes = definition.query.size * WEIGHT_SIZES_BYTES[weight_type] + TENSOR_HEADER_BYTES
            if size_bytes > free_bytes:
                selection.exclude_rows(usable, np.ones(len(usable.rows), np.bool_), "model-full")
                continue
            free_bytes -= size_bytes
        if definition.denominator is not None and not recipe.rules.is_streamed(definition.query):
            selection.exclude_rows(usable, find_absurd_rows(usable, counts, recipe), "absurd")


def compute_model(
    definitions: Definitions,
    parent: ModelFiles,
    recipe: Recipe,
    streamed_means: dict[str, Floats] | None = None,
    weight_type: WeightType | None = None,
) -> ModelFiles:
    """Return the parent with one step added for each vector sum. A tensor that it lacks starts at zero.

    It empties `streamed_means`, the result of `aggregate_wide_updates`. The default type is the parent's.
    """
    definitions = select_inputs(definitions, recipe)
    weight_type = weight_type or read_weight_type(parent.optimizer_state)
    tensors, state = view_tensors(parent.model), load_state(parent.optimizer_state, recipe)
    restore_weights(tensors, state)
    for definition in _select_updates(definitions):
        digest = definition.digest
        if recipe.rules.is_streamed(definition.query):
            step = (streamed_means or {}).pop(digest)
        else:
            step = _compute_mean(
                load_sites(definition, definitions, recipe), recipe, get_prior_norm(definition)
            )
        _convert_to_step(step, definition, state, recipe)
        if digest in tensors:
            weights = convert_weights(f"definition {digest}", tensors.pop(digest), len(step))
            step = step.reshape(weights.shape)
            step += weights
            del weights
        else:
            step += 0.0  # The sum of zero and -0.0 is 0.0.
        if weight_type != "float64" and exceeds_type(step, weight_type):
            raise ModelLimitError(
                f"the step would take a weight of query {definition.query.name[:80]!r} outside the range of "
                f"{weight_type}. Lower the recipe's learning_rate, or discard those sites' releases with "
                "--exclude-site",
                definition.slots,
            )
        tensors[digest] = step
        del step  # `drain_files` frees each tensor once it is copied.
    metadata = msgspec.structs.replace(read_model_metadata(parent.model), optimizer=recipe.optimizer_settings)
    return drain_files(tensors, state, metadata, weight_type, parent.optimizer_state)


def _convert_to_step(mean: Floats, definition: Definition, state: Tensors, recipe: Recipe) -> None:
    """Overwrite `mean` with the optimizer's step, and advance `state`."""
    clip_norm, denominator = definition.query.clip_norm, definition.denominator
    count_scale = denominator.clip_norm if denominator else 1.0
    if recipe.optimizer_settings is None:
        mean *= recipe.learning_rate * clip_norm / count_scale
    else:
        mean *= clip_norm / count_scale
        convert_to_direction(mean, state, definition.digest, recipe)
        mean *= recipe.learning_rate


def load_sites(definition: Definition, definitions: Definitions, recipe: Recipe) -> Updates:
    return _sum_by_site(definition, _load_updates(definition, definitions, recipe))


def compute_shares(definitions: Definitions, recipe: Recipe) -> dict[str, dict[int, tuple[float, float]]]:
    """Return, by vector sum and slot, the shares of the noised counts and of the step before clipping."""
    shares, definitions = {}, select_inputs(definitions, recipe)
    for definition in _select_updates(definitions):
        sites = load_sites(definition, definitions, recipe)
        counts = np.maximum(sites.counts, 0.0)
        columns = [
            (values / (values.sum() or 1.0)).tolist()
            for values in (counts, counts * compute_weights(sites, recipe))
        ]
        shares[definition.digest] = dict(zip(definition.slots, zip(*columns, strict=True), strict=True))
    return shares


def find_absurd_rows(
    definition: Definition,
    definitions: Definitions,
    recipe: Recipe,
    norms: tuple[Floats, Floats] | None = None,
) -> Mask:
    """`norms` are those of each release and of each site's sum. Without them, the spool is read."""
    count = definition.denominator
    mean_bound = (
        get_prior_norm(definition) if count and _counts_every_row(count, definition.query) else math.inf
    )
    release_norms, site_norms = norms or (definition.values.compute_norms(), None)
    releases = _load_updates(definition, definitions, recipe)
    # The encodings may have rounded a vector up and its count down.
    rounding_factors = (
        definition.rounding_factors * _select_counts(definition, definitions, recipe).rounding_factors
    )
    sites = _sum_by_site(definition, releases)
    return estimator.find_absurd_rows(
        releases, release_norms / rounding_factors, sites, mean_bound, recipe.outlier_factor, site_norms
    )


def compute_weights(sites: Updates, recipe: Recipe) -> Floats:
    if recipe.weighting == "plain":
        return np.ones_like(sites.counts)
    return {
        "variance": estimator.compute_variance_weights,
        "combined-pooling": pooling.compute_vector_weights,
        "separate-pooling": pooling.compute_site_weights,
    }[recipe.rules.estimator](sites)


def _compute_mean(sites: Updates, recipe: Recipe, prior_norm: float) -> Floats:
    weights = compute_weights(sites, recipe)
    if recipe.weighting == "plain":
        if recipe.rules.has_plain_divisor_floor:
            return estimator.divide_weighted(sites, weights, is_clipped=False).mean
        return estimator.divide_sums(sites)
    match recipe.rules.estimator:
        case "variance":
            return estimator.divide_weighted(sites, weights, is_clipped=True).shrink_mean(prior_norm)
        case "combined-pooling":
            return pooling.compute_combined_mean(sites, weights, prior_norm)
        case "separate-pooling":
            return pooling.compute_pooled_mean(sites, weights, prior_norm)


def select_inputs(definitions: Definitions, recipe: Recipe) -> Definitions:
    if not recipe.rules.drops_repeated_windows:
        return definitions
    by_cadence = recipe.rules.matches_overlaps
    inputs = {
        digest: item.drop_repeated_windows(by_cadence=by_cadence) for digest, item in definitions.items()
    }
    # A count keeps its days, because a daily update of another definition may need them.
    updates = _select_updates(inputs) if by_cadence else ()
    return inputs | {item.digest: item.drop_covered_days() for item in updates}


def _select_updates(definitions: Definitions) -> list[Definition]:
    return [definition for definition in definitions.values() if definition.query.kind == "vector_sum"]


def _get_denominator_digest(definition: Definition) -> str:
    return definition.plan.definition_digests[definition.query.denominator or ""]


def _find_count_rows(definition: Definition, definitions: Definitions, recipe: Recipe) -> NDArray[np.intp]:
    """Return the row of each release's denominator, which has the same slot and window, or -1."""
    if (counts := definitions.get(_get_denominator_digest(definition))) is None:
        return np.full(len(definition.rows), -1)
    by_cadence = recipe.rules.matches_overlaps
    return counts.find_last_rows(definition.compute_window_keys(by_cadence=by_cadence), by_cadence=by_cadence)


def _load_updates(definition: Definition, definitions: Definitions, recipe: Recipe) -> Updates:
    vectors, variances = definition.values, definition.compute_variances()
    if definition.denominator is None:  # Each release counts as exactly 1.
        return Updates(vectors, variances, np.ones_like(variances), np.zeros_like(variances))
    counts = _select_counts(definition, definitions, recipe)
    return Updates(vectors, variances, counts.values[:, :1][:, 0], counts.compute_variances())


def _select_counts(definition: Definition, definitions: Definitions, recipe: Recipe) -> Definition:
    counts = definitions[_get_denominator_digest(definition)]
    return counts.select_rows(_find_count_rows(definition, definitions, recipe))


def _sum_by_site(definition: Definition, releases: Updates) -> Updates:
    starts = definition.site_starts
    vectors = GroupSums(definition.values, starts, np.append(starts[1:], len(definition.rows)))
    columns = (releases.vector_variances, releases.counts, releases.count_variances)
    return Updates(vectors, *(sum_groups(column, starts) for column in columns))


def get_prior_norm(definition: Definition) -> float:
    """Return the ratio of a unit's longest vector, 1, to its least count, in units of the clip norms."""
    return max(1.0, definition.denominator.clip_norm) if definition.denominator else math.inf


def _counts_every_row(denominator: Query, query: Query) -> bool:
    """Return whether each row that passes the filter of `query` also passes that of `denominator`."""
    filters, count_filters = (
        {normalize_label(column): set(map(normalize_label, labels)) for column, labels in item.where.items()}
        for item in (query, denominator)
    )
    return all(column in filters and filters[column] <= labels for column, labels in count_filters.items())
