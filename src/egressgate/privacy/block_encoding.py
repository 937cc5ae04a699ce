"""The encodings int8 and int16: integers, then one exponent byte for each block of 256 of them.

A grid value is its integer times two to its block's exponent. Only noised values are encoded, so the rounding
and the exponents cost no budget. This module needs NumPy, which a reader of int64 payloads does not load.
"""

import numpy as np
from numpy.typing import NDArray

from egressgate.privacy.encodings import BLOCK_VALUE_COUNT, INTEGER_SIZES_BYTES, Encoding


def encode_blocks(grid_values: NDArray[np.int64], encoding: Encoding) -> bytes:
    """Round each block at the least exponent at which it fits. Magnitudes must be below 127 * 2^56."""
    data_type = _get_data_type(encoding)
    max_integer = np.iinfo(data_type).max
    # The least magnitude that does not fit each exponent. `max_integer` is odd, so a tie above it rounds up.
    limits = [((2 * max_integer + 1 << exponent) + 1) // 2 for exponent in range(_get_max_exponent(encoding))]
    starts = np.arange(0, len(grid_values), BLOCK_VALUE_COUNT)
    exponents = np.searchsorted(limits, np.maximum.reduceat(np.abs(grid_values), starts), "right")
    shifts = np.repeat(exponents.astype(np.uint8), BLOCK_VALUE_COUNT)[: len(grid_values)]
    # Ties round to even. Where the shift is 0, the offset is too.
    offsets = ((np.int64(1) << shifts) - 1 + (grid_values >> shifts & 1)) >> 1
    integers: NDArray[np.int64] = (grid_values + offsets) >> shifts
    return integers.astype(data_type).tobytes() + exponents.astype(np.uint8).tobytes()


def decode_blocks(payload: bytes | memoryview, value_count: int, encoding: Encoding) -> NDArray[np.int64]:
    """Return the grid values of a payload of the right size, in any encoding. Any content is valid."""
    data_type = _get_data_type(encoding)
    grid_values = np.frombuffer(payload, data_type, value_count).astype(np.int64)
    if encoding != "int64":
        exponents = np.frombuffer(payload, np.uint8, offset=value_count * data_type.itemsize)
        shifts = np.minimum(exponents, _get_max_exponent(encoding))
        grid_values <<= np.repeat(shifts, BLOCK_VALUE_COUNT)[:value_count]
    return grid_values


def _get_data_type(encoding: Encoding) -> np.dtype[np.signedinteger]:
    return np.dtype(f"<i{INTEGER_SIZES_BYTES[encoding]}")


def _get_max_exponent(encoding: Encoding) -> int:
    """Up to this exponent, every grid value fits int64."""
    return 64 - 8 * INTEGER_SIZES_BYTES[encoding]
