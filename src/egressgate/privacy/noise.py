"""Exact discrete Gaussian noise, from OpenDP or from the native sampler in `gaussian`.

Both draw from a cryptographic generator that cannot be seeded and does not repeat after a fork, and both
release the GIL. Neither receives the totals: noise is drawn first, and then added in integers. Importing
OpenDP also imports numpy, so only processes that draw noise should import this module.
"""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from opendp import domains, measurements, metrics
from opendp.mod import enable_features

from egressgate.errors import InputError
from egressgate.privacy.accounting import MAX_GRID_TOTAL, compute_grid_sigma
from egressgate.privacy.block_encoding import encode_blocks
from egressgate.privacy.buffers import allocate_buffer
from egressgate.privacy.encodings import Encoding
from egressgate.privacy.gaussian import fill_gaussian
from egressgate.privacy.plan import VALUE_SIZE_BYTES

Noise = NDArray[np.int64]
NoiseShape = tuple[int, int]  # The value count and the grid sigma of one payload.
DrawNoise = Callable[[Sequence[NoiseShape]], list[Noise]]

MAX_GRID_SIGMA = compute_grid_sigma(1)
MAX_NARROW_VALUE_COUNT = 16_384  # OpenDP draws this many in about 0.3 CPU seconds.
_PAYLOAD_DTYPE = np.dtype("<i8")

enable_features("contrib")  # OpenDP keeps make_gaussian behind this flag.


@dataclass(frozen=True, slots=True)
class Sampler:
    fill_array: Callable[[Noise, int], None]
    min_thread_value_count: int  # Fewer values do not repay the start of a thread.

    def draw_noise(self, shapes: Sequence[NoiseShape]) -> list[Noise]:
        """Return independent noise for each shape, in the same order. A wide draw uses every core."""
        indexes_by_sigma: dict[int, list[int]] = {}
        for index, (_, sigma) in enumerate(shapes):
            if not 1 <= sigma <= MAX_GRID_SIGMA:
                raise InputError(f"grid sigma must be between 1 and {MAX_GRID_SIGMA}, not {sigma}")
            indexes_by_sigma.setdefault(sigma, []).append(index)

        # Values are independent, so shapes with equal sigma are slices of one array.
        arrays: dict[int, Noise] = {}
        slices: dict[int, Noise] = {}
        for sigma, indexes in indexes_by_sigma.items():
            size_bytes = VALUE_SIZE_BYTES * sum(shapes[index][0] for index in indexes)
            arrays[sigma] = remainder = np.frombuffer(allocate_buffer(size_bytes), np.int64)
            for index in indexes:
                slices[index], remainder = remainder[: shapes[index][0]], remainder[shapes[index][0] :]
        self._fill_arrays(arrays)
        return [slices[index] for index in range(len(shapes))]

    def _fill_arrays(self, arrays: dict[int, Noise]) -> None:
        value_count = sum(map(len, arrays.values()))
        thread_count = min(value_count // self.min_thread_value_count, len(os.sched_getaffinity(0)))
        if thread_count <= 1:
            for sigma, array in arrays.items():
                self.fill_array(array, sigma)
            return
        chunk_length = -(-value_count // thread_count)
        with ThreadPoolExecutor(thread_count, "noise") as executor:
            futures = [
                executor.submit(self.fill_array, array[start : start + chunk_length], sigma)
                for sigma, array in arrays.items()
                for start in range(0, len(array), chunk_length)
            ]
        for future in futures:
            future.result()


@dataclass(frozen=True, slots=True)
class AutomaticSampler:
    """Chooses by each payload's own size, so that no other query of a request changes its sampler."""

    narrow: Sampler
    wide: Sampler

    def draw_noise(self, shapes: Sequence[NoiseShape]) -> list[Noise]:
        narrow = iter(
            self.narrow.draw_noise([shape for shape in shapes if shape[0] <= MAX_NARROW_VALUE_COUNT])
        )
        wide = iter(self.wide.draw_noise([shape for shape in shapes if shape[0] > MAX_NARROW_VALUE_COUNT]))
        return [next(narrow if value_count <= MAX_NARROW_VALUE_COUNT else wide) for value_count, _ in shapes]


def add_noise(totals: bytes, noise: Noise, encoding: Encoding = "int64") -> bytes:
    """Return the payload for the exact `totals`. The sum overwrites `noise`, which would reveal them."""
    if len(totals) != len(noise) * VALUE_SIZE_BYTES:
        raise InputError(f"totals of {len(totals)} bytes are not {len(noise)} int64 values")
    values = np.frombuffer(totals, _PAYLOAD_DTYPE)
    if values.min() < -MAX_GRID_TOTAL or values.max() > MAX_GRID_TOTAL:
        raise InputError(f"a total exceeds the limit of {MAX_GRID_TOTAL} grid units")
    noise += values
    noise.flags.writeable = False  # A second use of this draw raises.
    if encoding != "int64":
        return encode_blocks(noise, encoding)
    return noise.astype(_PAYLOAD_DTYPE, copy=False).tobytes()


def _fill_with_opendp(output: Noise, sigma: int) -> None:
    output[:] = _build_measurement(sigma)(np.zeros_like(output))


@lru_cache(maxsize=1024)
def _build_measurement(sigma: int) -> Callable[[Noise], list[int]]:
    """Measurements are immutable, so threads may share them."""
    input_domain = domains.vector_domain(domains.atom_domain(T="i64"))
    measurement: Callable[[Noise], list[int]] = measurements.make_gaussian(
        input_domain, metrics.l2_distance(T="i64"), scale=float(sigma)
    )
    return measurement


_OPENDP_SAMPLER = Sampler(_fill_with_opendp, min_thread_value_count=1024)
_NATIVE_SAMPLER = Sampler(fill_gaussian, min_thread_value_count=2**20)
SAMPLERS: dict[str, Sampler | AutomaticSampler] = {
    "auto": AutomaticSampler(_OPENDP_SAMPLER, _NATIVE_SAMPLER),
    "opendp": _OPENDP_SAMPLER,
    "native": _NATIVE_SAMPLER,
}
