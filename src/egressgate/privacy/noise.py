"""Adds exact discrete Gaussian noise to totals, block by block, and encodes the sums.

The noise comes from the seeded sampler in `gaussian`, or from OpenDP. Both release the GIL, and neither
receives the totals: a block's noise is drawn first, and then added in integers. Importing OpenDP also imports
numpy, so only processes that draw noise should import this module.
"""

import functools
from collections import Counter
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray
from opendp import domains, measurements, metrics
from opendp.mod import enable_features

from egressgate.errors import InputError
from egressgate.privacy._payload import encode_noised_totals
from egressgate.privacy.accounting import MAX_GRID_TOTAL, compute_grid_sigma
from egressgate.privacy.buffers import allocate_buffer
from egressgate.privacy.encodings import INTEGER_SIZES_BYTES, Encoding, compute_payload_size
from egressgate.privacy.gaussian import NOISE_BLOCK_VALUE_COUNT, fill_noise_block, generate_seed
from egressgate.privacy.plan import VALUE_SIZE_BYTES

Noise = NDArray[np.int64]
# Overwrites an array with the noise of the block that has the given index. Threads may share it.
NoiseSource = Callable[[int, Noise], None]
# Gets the value count and the grid sigma of one payload, and returns a source that no other call returns.
Sampler = Callable[[int, int], NoiseSource]

MAX_GRID_SIGMA = compute_grid_sigma(1)
MAX_NARROW_VALUE_COUNT = 256  # OpenDP draws this many in about 5 ms.
TOTALS_BLOCK_SIZE_BYTES = NOISE_BLOCK_VALUE_COUNT * VALUE_SIZE_BYTES

enable_features("contrib")  # OpenDP keeps make_gaussian behind this flag.


class NoisedPayload:
    """One draw of noise, and the payload that it makes of one query's totals. It keeps no totals.

    Threads may add different blocks at once, in any order. After an error, the payload never completes.
    """

    def __init__(self, sampler: Sampler, value_count: int, grid_sigma: int, encoding: Encoding) -> None:
        if not 1 <= grid_sigma <= MAX_GRID_SIGMA:
            raise InputError(f"grid sigma must be between 1 and {MAX_GRID_SIGMA}, not {grid_sigma}")
        self._value_count = value_count
        self._encoding: Encoding = encoding
        self._content = allocate_buffer(compute_payload_size(value_count, encoding))
        self._block_count = -(-value_count // NOISE_BLOCK_VALUE_COUNT)
        # A block leaves this map before it meets any totals, so no block of noise is used twice.
        self._sources = dict.fromkeys(range(self._block_count), sampler(value_count, grid_sigma))
        self._finished_indexes: set[int] = set()
        self._prefix_block_count = 0

    @property
    def is_complete(self) -> bool:
        return len(self._finished_indexes) == self._block_count

    def add_block(self, index: int, totals: bytes | memoryview) -> None:
        """Add the noise of block `index` to its exact `totals`. A second call for an index raises."""
        if (source := self._sources.pop(index, None)) is None:
            raise ValueError(f"the payload has no unused noise block {index}")
        start = index * NOISE_BLOCK_VALUE_COUNT
        end = min(start + NOISE_BLOCK_VALUE_COUNT, self._value_count)
        if len(totals) != (end - start) * VALUE_SIZE_BYTES:
            raise InputError(f"totals of {len(totals)} bytes are not {end - start} int64 values")
        source(index, noise := np.empty(end - start, np.int64))
        encoding = self._encoding
        output = self._content[compute_payload_size(start, encoding) : compute_payload_size(end, encoding)]
        # The sums overwrite the noise, which would reveal the totals.
        if not encode_noised_totals(
            totals, noise.data, output, INTEGER_SIZES_BYTES[encoding], MAX_GRID_TOTAL
        ):
            raise InputError(f"a total exceeds the limit of {MAX_GRID_TOTAL} grid units")
        self._finished_indexes.add(index)

    def read_prefix(self) -> tuple[memoryview, bool]:
        """Return the bytes before the first block without noise, and whether they are the whole payload."""
        while self._prefix_block_count in self._finished_indexes:
            self._prefix_block_count += 1
        value_count = min(self._prefix_block_count * NOISE_BLOCK_VALUE_COUNT, self._value_count)
        prefix = self._content[: compute_payload_size(value_count, self._encoding)]
        return prefix.toreadonly(), value_count == self._value_count

    def get_content(self) -> memoryview:
        if not self.is_complete:
            raise ValueError(f"only {len(self._finished_indexes)} of {self._block_count} blocks have noise")
        return self._content.toreadonly()


def add_noise(sampler: Sampler, totals: bytes, grid_sigma: int, encoding: Encoding = "int64") -> bytes:
    """Return the payload for all the exact `totals` of one query."""
    value_count, remainder = divmod(len(totals), VALUE_SIZE_BYTES)
    if remainder or not value_count:
        raise InputError(f"totals of {len(totals)} bytes are not a sequence of int64 values")
    payload, view = NoisedPayload(sampler, value_count, grid_sigma, encoding), memoryview(totals)
    for index, offset in enumerate(range(0, len(view), TOTALS_BLOCK_SIZE_BYTES)):
        payload.add_block(index, view[offset : offset + TOTALS_BLOCK_SIZE_BYTES])
    return bytes(payload.get_content())


def create_seeded_source(_value_count: int, grid_sigma: int) -> NoiseSource:
    return functools.partial(fill_noise_block, generate_seed(), grid_sigma)


def bind_seed(seed: bytes) -> Sampler:
    """Return the seeded sampler of one payload. A second payload would get the same noise."""
    return lambda _value_count, grid_sigma: functools.partial(fill_noise_block, seed, grid_sigma)


def create_opendp_source(_value_count: int, grid_sigma: int) -> NoiseSource:
    """OpenDP's generator cannot be seeded, and does not repeat after a fork."""

    def fill_block(_index: int, output: Noise) -> None:
        output[:] = _build_measurement(grid_sigma)(np.zeros_like(output))

    return fill_block


def create_automatic_source(value_count: int, grid_sigma: int) -> NoiseSource:
    """Choose by the payload's own size, so that no other query of a request changes its sampler."""
    is_narrow = value_count <= MAX_NARROW_VALUE_COUNT
    return (create_opendp_source if is_narrow else create_seeded_source)(value_count, grid_sigma)


def batch_opendp_calls(sampler: Sampler, shapes: Iterable[tuple[int, int]]) -> Sampler:
    """Return `sampler` for one thread's payloads of `shapes`, which are value counts and grid sigmas.

    A call of OpenDP costs as much as ten values. Values are independent, so narrow payloads with equal sigma
    get disjoint slices of one call.
    """
    if sampler not in (create_automatic_source, create_opendp_source):
        return sampler
    value_counts, unused_noise = Counter[int](), dict[int, Noise]()  # Both are by grid sigma.
    for value_count, grid_sigma in shapes:
        value_counts[grid_sigma] += value_count if value_count <= MAX_NARROW_VALUE_COUNT else 0

    def fill_block(grid_sigma: int, _index: int, output: Noise) -> None:
        if value_count := value_counts.pop(grid_sigma, 0):
            unused_noise[grid_sigma] = np.empty(value_count, np.int64)
            create_opendp_source(value_count, grid_sigma)(0, unused_noise[grid_sigma])
        if len(noise := unused_noise.pop(grid_sigma, output[:0])) < len(output):
            raise ValueError(f"shapes has no further {len(output)} values of grid sigma {grid_sigma}")
        output[:], unused_noise[grid_sigma] = noise[: len(output)], noise[len(output) :]
        noise[: len(output)] = 0

    def create_source(value_count: int, grid_sigma: int) -> NoiseSource:
        is_narrow = value_count <= MAX_NARROW_VALUE_COUNT
        return functools.partial(fill_block, grid_sigma) if is_narrow else sampler(value_count, grid_sigma)

    return create_source


@functools.lru_cache(maxsize=1024)
def _build_measurement(sigma: int) -> Callable[[Noise], list[int]]:
    """Measurements are immutable, so threads may share them."""
    input_domain = domains.vector_domain(domains.atom_domain(T="i64"))
    measurement: Callable[[Noise], list[int]] = measurements.make_gaussian(
        input_domain, metrics.l2_distance(T="i64"), scale=float(sigma)
    )
    return measurement


SAMPLERS: dict[str, Sampler] = {
    "auto": create_automatic_source,
    "opendp": create_opendp_source,
    "native": create_seeded_source,
}
