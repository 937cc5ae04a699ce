"""Compares a site's totals and its released adapter with the reference."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from benchmarks import workload
from benchmarks.adapter_night.inputs import Reference
from egressgate.privacy.plan import Plan

_INT8_BLOCK = np.dtype([("exponent", "u1"), ("integers", "i1", 256)])
_GRID_STEP = 2.0**-30  # In clip norms.
_MAX_Z_SCORE = 8  # One of 10^15 normal values exceeds it, and a night has 4 * 10^8.


def check_totals(plan: Plan, totals: Mapping[str, bytes], reference: Reference, contract_count: int) -> None:
    """The totals have no noise, so this detects the errors that sigma hides in a release."""
    for query in plan.queries:
        values = np.frombuffer(totals[query.name], "<i8") * (query.clip_norm * _GRID_STEP)
        workload.check_values(query, values, reference[query.name], contract_count)


def check_adapter(payload: bytes, expected: NDArray[np.float64], clip_norm: float, sigma: float) -> float:
    """Return the measured sigma over the expected one. Raise ValueError unless the errors are such noise."""
    blocks = np.frombuffer(payload, _INT8_BLOCK)
    steps = np.repeat(2.0 ** blocks["exponent"].astype(np.float64), 256) * (clip_norm * _GRID_STEP)
    errors = blocks["integers"].ravel() * steps - expected
    z_scores = errors / np.sqrt(sigma**2 + steps**2 / 12)  # Rounding adds a uniform error of one step.
    sigma_ratio = float(np.sqrt(np.mean(z_scores**2)))
    statistics = {
        "largest error": (np.abs(errors) - steps / 2).max() / sigma,
        "mean error": abs(z_scores.mean()) * len(errors) ** 0.5,
        "error along the reference": abs(z_scores @ expected) / np.linalg.norm(expected),
        "sigma": abs(sigma_ratio - 1) * (2 * len(errors)) ** 0.5,
    }
    for name, z_score in statistics.items():
        if not z_score <= _MAX_Z_SCORE:
            raise ValueError(f"the adapter's {name} has a z-score of {z_score:.1f}, above {_MAX_Z_SCORE}")
    return sigma_ratio
