"""Compares a site's totals and its released adapter with the reference."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from benchmarks import workload
from benchmarks.adapter_night.inputs import Reference
from egressgate.privacy.plan import Plan

_INT8_BLOCK = np.dtype([("exponent", "u1"), ("integers", "i1", 256)])
_GRID_STEP = 2.0**-30  # In clip norms.
_MAX_Z_SCORE = 8  # One of 10^15 normal values exceeds it, and a night has at most 1.4 * 10^10.
_SLICE_VALUE_COUNT = 2**16


def _list_slices(value_count: int) -> list[slice]:
    """An LLM's adapter is checked in slices, which bounds the memory of the intermediate arrays."""
    return [slice(start, start + _SLICE_VALUE_COUNT) for start in range(0, value_count, _SLICE_VALUE_COUNT)]


def check_totals(plan: Plan, totals: Mapping[str, bytes], reference: Reference, contract_count: int) -> None:
    """The totals have no noise, so this detects the errors that sigma hides in a release."""
    for query in plan.queries:
        integers, expected = np.frombuffer(totals[query.name], "<i8"), reference[query.name]
        for part in _list_slices(max(len(integers), len(expected))):
            values = integers[part] * (query.clip_norm * _GRID_STEP)
            workload.check_values(query, values, expected[part], contract_count)


def check_adapter(payload: bytes, expected: NDArray[np.float64], clip_norm: float, sigma: float) -> float:
    """Return the measured sigma over the expected one. Raise ValueError unless the errors are such noise."""
    all_blocks, value_count = np.frombuffer(payload, _INT8_BLOCK), len(expected)
    if 256 * len(all_blocks) != value_count:
        raise ValueError(f"the adapter has {256 * len(all_blocks)} values instead of {value_count}")
    sums, largest_error = np.zeros(4), 0.0
    for part in _list_slices(value_count):
        blocks, values = all_blocks[part.start // 256 : part.stop // 256], expected[part].astype(np.float64)
        steps = 2.0 ** blocks["exponent"].astype(np.float64)[:, None] * (clip_norm * _GRID_STEP)
        errors = blocks["integers"] * steps - values.reshape(-1, 256)
        # Rounding adds a uniform error of one step.
        z_scores = (errors / np.sqrt(sigma**2 + steps**2 / 12)).ravel()
        sums += z_scores.sum(), z_scores @ z_scores, z_scores @ values, values @ values
        largest_error = max(largest_error, (np.abs(errors) - steps / 2).max())
    z_sum, squared_z_sum, z_along_reference, squared_norm = sums
    sigma_ratio = float(np.sqrt(squared_z_sum / value_count))
    statistics = {
        "largest error": largest_error / sigma,
        "mean error": abs(z_sum) / value_count**0.5,
        "error along the reference": abs(z_along_reference) / squared_norm**0.5,
        "sigma": abs(sigma_ratio - 1) * (2 * value_count) ** 0.5,
    }
    for name, z_score in statistics.items():
        if not z_score <= _MAX_Z_SCORE:
            raise ValueError(f"the adapter's {name} has a z-score of {z_score:.1f}, above {_MAX_Z_SCORE}")
    return sigma_ratio
