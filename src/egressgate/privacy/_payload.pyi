def scale_values(payload: bytes, factor: float, /) -> list[float]:
    """Return each little-endian int64 of `payload`, times `factor`."""

def add_payloads(first: bytes, second: bytes, /) -> bytes:
    """Return the sums, value by value, modulo 2^64. Raises ValueError if the sizes differ."""

def round_blocks(grid_values: memoryview, integer_size_bytes: int, /) -> bytes:
    """Return the int8 or int16 payload for the int64 `grid_values`, without the GIL."""

def encode_noised_totals(
    totals: bytes | memoryview,
    noise: memoryview,
    output: memoryview,
    integer_size_bytes: int,
    max_total: int,
    /,
) -> bool:
    """Add `totals` to `noise`, and write the payload of the sums to `output`, without the GIL.

    Return False, and write no output, if a total's magnitude exceeds `max_total`.
    """

def expand_blocks(payload: bytes | memoryview, value_count: int, integer_size_bytes: int, /) -> bytes:
    """Return the first grid values of an int8 or int16 payload as int64. Too few raise ValueError."""

def pack_values(values: bytes | memoryview, min_value_size_bytes: int, /) -> tuple[bytes, int]:
    """Return int64 `values` as little-endian integers of the least size that holds them all, and that size."""

def unpack_values(packed: bytes | memoryview, value_size_bytes: int, /) -> bytes:
    """Return the int64 values that `pack_values` has packed. It releases the GIL."""
