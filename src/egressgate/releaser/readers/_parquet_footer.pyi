from typing import Any

def measure_longest_text(page: bytes | memoryview, /) -> int:
    """Return the size in bytes of the longest BYTE_ARRAY in a decompressed dictionary page."""

def read_value(data: bytes, offset: int, type_code: int, depth: int, /) -> tuple[Any, int]:
    """Return the value of Thrift's compact protocol at `offset`, and its end.

    A struct is a dict by field ID. A binary, a double, and a list or struct that is nested in `depth` others,
    is the slice of `data` that holds it. Raises EOFError if `data` ends first, or else ValueError.
    """
