"""The encodings int8 and int16: blocks of one exponent byte and 256 integers. The last may have fewer.

A grid value is its integer times two to its block's exponent. Only noised values are encoded, so the rounding
and the exponents cost no budget. `payload` decodes without NumPy.
"""

import numpy as np
from numpy.typing import NDArray

from egressgate.privacy.encodings import (
    BLOCK_VALUE_COUNT,
    INTEGER_SIZES_BYTES,
    Encoding,
    compute_payload_size,
)
from egressgate.privacy.payload import convert_to_int64

_SLICE_VALUE_COUNT = 256 * BLOCK_VALUE_COUNT  # Bounds the temporary arrays.


def encode_blocks(grid_values: NDArray[np.int64], encoding: Encoding) -> bytes:
    """Round each block at the least exponent at which it fits. Magnitudes must be below 127 * 2^56."""
    starts = range(0, len(grid_values), _SLICE_VALUE_COUNT)
    return b"".join(
        [_encode_slice(grid_values[start : start + _SLICE_VALUE_COUNT], encoding) for start in starts]
    )


def _encode_slice(grid_values: NDArray[np.int64], encoding: Encoding) -> bytes:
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
    blocks = np.zeros(len(starts), [("exponent", "u1"), ("integers", data_type, BLOCK_VALUE_COUNT)])
    blocks["exponent"] = exponents
    blocks["integers"] = np.resize(integers.astype(data_type), blocks["integers"].shape)
    return blocks.view(np.uint8)[: compute_payload_size(len(grid_values), encoding)].tobytes()


def decode_blocks(payload: bytes | memoryview, value_count: int, encoding: Encoding) -> NDArray[np.int64]:
    """Return the first `value_count` grid values of a payload in any encoding. The array is read-only."""
    return np.frombuffer(convert_to_int64(payload, value_count, encoding), "<i8")


def _get_data_type(encoding: Encoding) -> np.dtype[np.signedinteger]:
    return np.dtype(f"<i{INTEGER_SIZES_BYTES[encoding]}")


def _get_max_exponent(encoding: Encoding) -> int:
    """Up to this exponent, every grid value fits int64."""
    return 64 - 8 * INTEGER_SIZES_BYTES[encoding]
