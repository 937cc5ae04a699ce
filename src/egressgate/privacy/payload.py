"""A payload is `query.size` values in grid units, in the query's encoding. Un-noised totals are int64."""

import struct
from collections.abc import Sequence

from egressgate.errors import FormatError
from egressgate.privacy._payload import scale_values
from egressgate.privacy.accounting import get_grid_step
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
    if query.payload_encoding != "int64":
        from egressgate.privacy.block_encoding import decode_blocks

        payload = decode_blocks(payload, query.size, query.payload_encoding).astype("<i8").tobytes()
    return scale_values(payload, get_grid_step(query))
