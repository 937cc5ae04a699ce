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

def pack_values(values: bytes | memoryview, output: memoryview, min_value_size_bytes: int, /) -> int:
    """Write int64 `values` as little-endian integers of the least size that holds all, without the GIL.

    Return that size. `output` must be at least as large as `values`.
    """

def unpack_values(packed: bytes | memoryview, output: memoryview, /) -> None:
    """Fill `output` with the int64 values of `packed`, without the GIL. Their sizes give that of a value."""
