"""The synthetic task: predict from a clause's features whether a reviewer accepts it.

The model is a logistic regression. A site's agent writes one outcome row for each reviewed clause, with the
gradient step that the clause suggests. Nothing but the releases of those rows reaches the vendor.
"""

import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import safetensors.numpy

from egressgate.lineage.estimator import Floats
from egressgate.lineage.model_file import decode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.plan import Plan, Query

DIMENSION = 32
CLAUSES_PER_CONTRACT = 4
CLAUSE_TYPES = ("indemnity", "liability", "termination", "confidentiality")
HELD_OUT_CLAUSE_COUNT = 50_000

PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="clauses", kind="count", clip_norm=CLAUSES_PER_CONTRACT, weight=2),
        Query(
            name="accepted-by-clause",
            kind="histogram",
            column="clause_type",
            categories=CLAUSE_TYPES,
            where={"verdict": ("accepted",)},
            clip_norm=2.0,
        ),
        Query(name="candidate-gain", kind="sum", column="candidate_gain", clip_norm=0.5),
        Query(
            name="update",
            kind="vector_sum",
            column="update",
            dimension=DIMENSION,
            denominator="clauses",
            clip_norm=1.5,
            weight=16,
        ),
    ),
)
RECIPE = Recipe(learning_rate=20.0)

# Features with a small scale matter as much as the others but are learned later, as rare wording would be.
_FEATURE_SCALES = np.geomspace(1.0, 0.2, DIMENSION)
_TRUE_WEIGHTS = np.resize([1.0, -1.0], DIMENSION) / _FEATURE_SCALES
_SITE_SHIFT_SCALE = 0.2  # How far one customer's contracts differ from the fleet's, in feature scales.
_HELD_OUT_SEED, _SITE_SEED, _NIGHT_SEED = range(3)


def read_weights(model: bytes | None) -> Floats:
    """Return the weights in a safetensors model. Before the first version they are zeros."""
    if model is None:
        return np.zeros(DIMENSION)
    return decode_model(model)[PLAN.definition_digests["update"]]


def encode_weights(weights: Floats) -> bytes:
    """Return a safetensors file for `model publish`."""
    return safetensors.numpy.save({PLAN.definition_digests["update"]: weights})


def write_outcomes(
    path: Path,
    site_index: int,
    window: datetime.date,
    contract_count: int,
    weights: Floats,
    candidate_weights: Floats | None = None,
) -> Path:
    """Write one night of a site as Parquet. The clauses depend on the site and window, not on `weights`.

    `candidate_gain` is the probability that `candidate_weights` add to a clause's true verdict.
    """
    generator = np.random.default_rng([_NIGHT_SEED, site_index, window.toordinal()])
    shift = np.random.default_rng([_SITE_SEED, site_index]).normal(0, _SITE_SHIFT_SCALE, DIMENSION)
    features, is_accepted = _draw_clauses(generator, contract_count * CLAUSES_PER_CONTRACT, shift)
    errors, candidate_errors = (
        is_accepted - _compute_probabilities(features, each)
        for each in (weights, weights if candidate_weights is None else candidate_weights)
    )
    updates = errors[:, None] * features
    contract_ids = [f"{window}/{index}" for index in range(contract_count)]
    table = pa.table(
        {
            "contract_id": np.repeat(contract_ids, CLAUSES_PER_CONTRACT),
            "clause_type": generator.choice(CLAUSE_TYPES, len(features)),
            "verdict": np.where(is_accepted, "accepted", "rejected"),
            "candidate_gain": np.abs(errors) - np.abs(candidate_errors),
            "update": pa.FixedSizeListArray.from_arrays(updates.astype(np.float32).ravel(), DIMENSION),
        }
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, use_dictionary=False)
    return path


class HeldOutSet:
    """Clauses that no site has seen."""

    def __init__(self) -> None:
        generator = np.random.default_rng([_HELD_OUT_SEED])
        self._features, self._is_accepted = _draw_clauses(
            generator, HELD_OUT_CLAUSE_COUNT, np.zeros(DIMENSION)
        )

    def measure_accuracy(self, model: bytes | None) -> float:
        predictions = _compute_probabilities(self._features, read_weights(model)) > 0.5
        return float(np.mean(predictions == self._is_accepted))


def _draw_clauses(generator: np.random.Generator, clause_count: int, shift: Floats) -> tuple[Floats, Floats]:
    features = (generator.normal(size=(clause_count, DIMENSION)) + shift) * _FEATURE_SCALES
    is_accepted = generator.random(clause_count) < _compute_probabilities(features, _TRUE_WEIGHTS)
    return features, is_accepted.astype(np.float64)


def _compute_probabilities(features: Floats, weights: Floats) -> Floats:
    logits: Floats = (features * weights).sum(axis=1)
    probabilities: Floats = (1 + np.tanh(logits / 2)) / 2
    return probabilities
