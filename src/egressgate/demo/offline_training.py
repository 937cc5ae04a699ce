"""The same clipping and merge with no cluster, to compare budgets and recipes on the synthetic task."""

import datetime
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from egressgate.demo import task
from egressgate.ledger.canonical import compute_digest
from egressgate.lineage.merge import compute_model, screen_updates
from egressgate.lineage.model_file import EMPTY_MODEL_FILES
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Selection, group_by_definition
from egressgate.lineage.releases import DecodedRelease
from egressgate.privacy.plan import encode_plan
from egressgate.releaser.totals import compute_totals

_PLAN_SHA256 = compute_digest(encode_plan(task.PLAN))

# From a site's index, a query's name and its exact payload to the released payload and its grid sigma.
Mechanism = Callable[[int, str, bytes], tuple[bytes, int]]


def skip_noise(site_index: int, query_name: str, payload: bytes) -> tuple[bytes, int]:
    """Return the exact totals, with the smallest sigma that a merge accepts: 2^-30 of a clip norm."""
    return payload, 1


@dataclass(frozen=True, slots=True)
class Training:
    contract_counts: Sequence[int]  # Of each site, in each window.
    weeks: Sequence[Sequence[datetime.date]]  # The windows of each version.
    recipe: Recipe = task.RECIPE


def train_offline(training: Training, mechanism: Mechanism, scratch_file: Path) -> Iterator[bytes]:
    """Yield the model after each week."""
    plans = {_PLAN_SHA256: task.PLAN}
    files = None
    for windows in training.weeks:
        weights = task.read_weights(files.model if files else None)
        releases: list[DecodedRelease] = []
        for slot, contract_count in enumerate(training.contract_counts):
            for window in windows:
                task.write_outcomes(scratch_file, slot, window, contract_count, weights)
                for name, totals in compute_totals(task.PLAN, scratch_file).payloads.items():
                    payload, grid_sigma = mechanism(slot, name, totals)
                    release = DecodedRelease(
                        window=window,
                        query=name,
                        plan_sha256=_PLAN_SHA256,
                        grid_sigma=grid_sigma,
                        slot=slot,
                        payload=payload,
                    )
                    releases.append(release)
        parent = files or EMPTY_MODEL_FILES
        selection = Selection(group_by_definition(releases, plans))
        screen_updates(selection, parent.model, training.recipe, {})
        files = compute_model(selection.definitions, parent, training.recipe)
        yield files.model
