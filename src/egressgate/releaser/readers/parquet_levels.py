"""Finds a long list in the repetition levels of a Parquet page, without decoding the page's values."""

import re

_RUN_HEADER_PATTERN = re.compile(rb"[\x80-\xff]{0,4}[\x00-\x7f]")  # A varint.
_CONTINUATION_PATTERN = re.compile(rb"\xff+")


def measure_longest_list(levels: bytes, value_count: int) -> int:
    """Return a lower bound, which lacks at most 15 values for each run of the list.

    `levels` is in the RLE and bit-packing hybrid encoding, with a bit width of 1. Level 0 starts a list.
    """
    bitmap, offset = bytearray(), 0
    while value_count > 0 and (match := _RUN_HEADER_PATTERN.match(levels, offset)):
        header = sum((byte & 127) << 7 * index for index, byte in enumerate(match[0]))
        count, is_bit_packed = divmod(header, 2)
        run = levels[match.end() : (offset := match.end() + (count if is_bit_packed else 1))]
        if is_bit_packed:
            bitmap += run
        else:
            bitmap += b"\xff" * (min(count, value_count) // 8) if run == b"\1" else b"\0"
        value_count -= 8 * count if is_bit_packed else count
    return 8 * max(
        (match.end() - match.start() for match in _CONTINUATION_PATTERN.finditer(bitmap)), default=0
    )
