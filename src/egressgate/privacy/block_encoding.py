"""The encodings int8 and int16: blocks of one exponent byte and 256 integers. The last may have fewer.

A grid value is its integer times two to its block's exponent. Only noised values are encoded, so the rounding
and the exponents cost no budget. `payload` decodes without NumPy.
"""

import numpy as np
from numpy.typing import NDArray

from egressgate.privacy._payload import round_blocks
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.encodings import INTEGER_SIZES_BYTES, Encoding
from egressgate.privacy.payload import convert_to_int64
from egressgate.privacy.plan import Query


def encode_blocks(grid_values: NDArray[np.int64], encoding: Encoding) -> bytes:
    """Round each block at the least exponent at which it fits. Magnitudes must be below 127 * 2^56."""
    return round_blocks(np.ascontiguousarray(grid_values, np.int64).data, INTEGER_SIZES_BYTES[encoding])


def decode_blocks(payload: bytes | memoryview, value_count: int, encoding: Encoding) -> NDArray[np.int64]:
    """Return the first `value_count` grid values of a payload in any encoding. The array is read-only."""
    return np.frombuffer(convert_to_int64(payload, value_count, encoding), "<i8")


def convert_to_safetensors(query: Query, payload: bytes) -> bytes:
    """Return the values as float64 tensors, in the query's units. Without `tensors`, one has its name."""
    from safetensors.numpy import save

    values = decode_blocks(payload, query.size, query.payload_encoding) * get_grid_step(query)
    tensors = {
        tensor.name: values[tensor.start : tensor.end].reshape(tensor.shape) for tensor in query.tensor_ranges
    }
    return save(tensors or {query.name: values})
