"""Algorithm 6 for a wide update: the estimator of algorithm 5, from whole passes over its releases.

The weights need only the counts, so a pass measures every norm while it sums the weighted vectors. That sum
is the result, unless the norms exclude a release or clip a site: each of those costs one more pass.
"""

from dataclasses import replace

import numpy as np

from egressgate.lineage import estimator, merge, pooling
from egressgate.lineage.estimator import Floats, Updates, sum_rows
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definition, Definitions, Selection
from egressgate.lineage.stripes import RunScan, Scan


async def aggregate_wide_updates(
    selection: Selection, recipe: Recipe, run_scan: RunScan
) -> dict[str, Floats]:
    """Exclude the absurd releases of each streamed update, and return the others' means by digest."""
    means = {}
    for digest, definition in list(selection.definitions.items()):
        if recipe.rules.is_streamed(definition.query):
            mean = await _aggregate_update(selection, definition, recipe, run_scan)
            means.update({} if mean is None else {digest: mean})
    return means


async def _aggregate_update(
    selection: Selection, definition: Definition, recipe: Recipe, run_scan: RunScan
) -> Floats | None:
    # 1. Screen every release.
    result, inputs = None, merge.select_inputs(selection.definitions, recipe)
    if definition.denominator is not None:
        result = await run_scan(definition, _build_scan(definition, inputs, recipe)[1])
        norms = (result.release_norms, result.group_norms)
        is_absurd = merge.find_absurd_rows(definition, inputs, recipe, norms)
        if not len(selection.exclude_rows(definition, is_absurd, "absurd").rows):
            return None
        inputs = merge.select_inputs(selection.definitions, recipe)

    # 2. Measure and sum the releases that enter the step, so that no other has an effect on it.
    update = inputs[definition.digest]
    sites, scan = _build_scan(update, inputs, recipe)
    if result is None or len(update.rows) < len(definition.rows):
        del result  # Its total has the size of the weights.
        result = await run_scan(update, scan)
    if recipe.weighting == "plain":
        return estimator.divide_by_counts(sites, result.total)

    # 3. A clipped site is a fraction of its vector, and the rest of its count times the center.
    if (rows := sites.find_reliable_rows()) is not None:
        distances = result.residual_norms[rows] / sites.counts[rows]
        limits = estimator.compute_residual_limits(sites, result.center_norm, distances)
        fractions = limits / np.maximum(result.residual_norms, limits)
        if (fractions < 1).any():
            del result
            center_factor = float(sum_rows(scan.factors * sites.counts * (1 - fractions)))
            result = await run_scan(
                update, replace(scan, factors=scan.factors * fractions, center_factor=center_factor)
            )
    estimate = estimator.divide_total(sites, scan.factors, result.total)
    return pooling.scale_mean(sites, estimate, merge.get_prior_norm(update))


def _build_scan(definition: Definition, inputs: Definitions, recipe: Recipe) -> tuple[Updates, Scan]:
    sites = merge.load_sites(definition, inputs, recipe)
    weights = merge.compute_weights(sites, recipe)
    rows = None if recipe.weighting == "plain" else pooling.select_center_rows(sites, weights)
    center_rows = np.empty(0, np.intp) if rows is None else rows
    return sites, Scan(definition.site_starts, np.ascontiguousarray(sites.counts), weights, center_rows)
