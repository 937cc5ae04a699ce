"""The encodings of a payload, and the size that each gives it. `block_encoding` has the arithmetic."""

from typing import Literal

Encoding = Literal["int8", "int16", "int64"]

INTEGER_SIZES_BYTES: dict[Encoding, int] = {"int8": 1, "int16": 2, "int64": 8}
BLOCK_VALUE_COUNT = 256  # In int8 and int16, this many values share an exponent byte.


def compute_payload_size(value_count: int, encoding: Encoding) -> int:
    exponent_count = 0 if encoding == "int64" else -(-value_count // BLOCK_VALUE_COUNT)
    return value_count * INTEGER_SIZES_BYTES[encoding] + exponent_count
