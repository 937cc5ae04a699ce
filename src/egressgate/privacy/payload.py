"""A payload is `query.size` values in grid units, in the query's encoding. Un-noised totals are int64."""

import struct
from collections.abc import Sequence

from egressgate.errors import FormatError
from egressgate.privacy._payload import expand_blocks, scale_values
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.encodings import INTEGER_SIZES_BYTES, Encoding
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Query


def encode_grid_values(grid_values: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(grid_values)}q", *grid_values)


def decode_grid_values(payload: bytes) -> tuple[int, ...]:
    value_count, remainder = divmod(len(payload), VALUE_SIZE_BYTES)
    if remainder:
        raise FormatError(f"a payload of {len(payload)} bytes is not a sequence of int64 values")
    return struct.unpack(f"<{value_count}q", payload)


def decode_values(query: Query, payload: bytes) -> list[float]:
    """Return the payload's values in the query's own units."""
    if len(payload) != query.payload_size_bytes:
        raise FormatError(
            f"the payload of query {query.name!r} has {len(payload)} bytes, not {query.payload_size_bytes}"
        )
    return decode_first_values(query, payload, query.size)


def decode_first_values(query: Query, prefix: bytes, max_value_count: int) -> list[float]:
    """Like `decode_values`, for a `prefix` of the payload that holds those values."""
    grid_values = convert_to_int64(prefix, min(max_value_count, query.size), query.payload_encoding)
    return scale_values(grid_values, get_grid_step(query))


def convert_to_int64(payload: bytes | memoryview, value_count: int, encoding: Encoding) -> bytes:
    """Return the first `value_count` grid values in the encoding int64. Any content is valid."""
    if encoding == "int64":
        return bytes(payload[: value_count * VALUE_SIZE_BYTES])
    return expand_blocks(payload, value_count, INTEGER_SIZES_BYTES[encoding])
