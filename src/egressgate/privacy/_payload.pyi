def scale_values(payload: bytes, factor: float, /) -> list[float]:
    """Return each little-endian int64 of `payload`, times `factor`."""

def add_payloads(first: bytes, second: bytes, /) -> bytes:
    """Return the sums, value by value, modulo 2^64. Raises ValueError if the sizes differ."""
