"""Parses TOML in time and memory that are linear in the size of the text."""

import re
import tomllib
from typing import Any

MAX_KEY_PART_COUNT = 8

# Each closing delimiter is optional, so that an unclosed string is scanned once.
_STRING_OR_COMMENT = re.compile(
    r'"""(?:[^"\\]++|\\.|"(?!""))*+"{0,5}'
    r"|'''(?:[^']++|'(?!''))*+'{0,5}"
    r'|"(?:[^"\\\n]++|\\.)*+"?'
    r"|'[^'\n]*+'?"
    r"|#[^\n]*+",
    re.DOTALL,
)
_LONG_DOTTED_KEY = re.compile(rf"(?:\.[\w \t-]++){{{MAX_KEY_PART_COUNT}}}")


def parse_toml(text: str) -> dict[str, Any]:
    """Raises ValueError. `tomllib` needs quadratic memory for a dotted key, so a long one is refused."""
    if _LONG_DOTTED_KEY.search(_STRING_OR_COMMENT.sub("_", text)):
        raise ValueError(f"a dotted key has more than {MAX_KEY_PART_COUNT} parts")
    try:
        return tomllib.loads(text)
    except RecursionError:
        raise ValueError("arrays or inline tables are nested too deeply") from None
