"""Exact discrete Gaussian noise from OpenDP.

OpenDP draws from a cryptographic generator that cannot be seeded and does not repeat after a fork. It
releases the GIL while it samples, and its measurements are immutable, so threads may share them. Importing
OpenDP also imports numpy, so only processes that draw noise should import this module.
"""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from opendp import domains, measurements, metrics
from opendp.mod import enable_features

from egressgate.errors import InputError
from egressgate.privacy.accounting import MAX_GRID_TOTAL, compute_grid_sigma
from egressgate.privacy.payload import decode_grid_values, encode_grid_values
from egressgate.privacy.plan import VALUE_SIZE_BYTES

MAX_GRID_SIGMA = compute_grid_sigma(1)
_MIN_THREAD_VALUE_COUNT = 1024
_MAX_THREAD_COUNT = min(os.cpu_count() or 1, 16)

enable_features("contrib")  # OpenDP keeps make_gaussian behind this flag.


def add_noise(totals: Sequence[tuple[bytes, int]]) -> list[bytes]:
    """Return the noised payload for each pair of exact totals and grid sigma, in the same order."""
    indexes_by_sigma: dict[int, list[int]] = {}
    for index, (payload, sigma) in enumerate(totals):
        if not payload or len(payload) % VALUE_SIZE_BYTES:
            raise InputError(f"totals of {len(payload)} bytes are not a sequence of int64 values")
        indexes_by_sigma.setdefault(sigma, []).append(index)

    # Coordinates are noised independently, so payloads with equal sigma can share one call.
    payloads = [b""] * len(totals)
    for sigma, indexes in indexes_by_sigma.items():
        exact_values = _decode_totals(b"".join(totals[index][0] for index in indexes))
        noised = _apply_measurement(exact_values, sigma)
        offset = 0
        for index in indexes:
            end_offset = offset + len(totals[index][0])
            payloads[index] = noised[offset:end_offset]
            offset = end_offset
    return payloads


def _apply_measurement(exact_values: NDArray[np.int64], sigma: int) -> bytes:
    """Noise a long vector in consecutive chunks on several threads, because a value takes about 15 µs."""
    measurement = _build_measurement(sigma)
    thread_count = min(len(exact_values) // _MIN_THREAD_VALUE_COUNT, _MAX_THREAD_COUNT)
    if thread_count <= 1:
        chunks = [measurement(exact_values)]
    else:
        with ThreadPoolExecutor(thread_count, "noise") as executor:
            chunks = list(executor.map(measurement, np.array_split(exact_values, thread_count)))
    return b"".join(map(encode_grid_values, chunks))


def _decode_totals(totals: bytes) -> NDArray[np.int64]:
    values = decode_grid_values(totals)
    if min(values) < -MAX_GRID_TOTAL or max(values) > MAX_GRID_TOTAL:
        raise InputError(f"a total exceeds the limit of {MAX_GRID_TOTAL} grid units")
    return np.array(values, dtype=np.int64)


@lru_cache(maxsize=1024)
def _build_measurement(sigma: int) -> Callable[[NDArray[np.int64]], list[int]]:
    if not 1 <= sigma <= MAX_GRID_SIGMA:
        raise InputError(f"grid sigma must be between 1 and {MAX_GRID_SIGMA}, not {sigma}")
    input_domain = domains.vector_domain(domains.atom_domain(T="i64"))
    measurement: Callable[[NDArray[np.int64]], list[int]] = measurements.make_gaussian(
        input_domain, metrics.l2_distance(T="i64"), scale=float(sigma)
    )
    return measurement
