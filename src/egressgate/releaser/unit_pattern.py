"""Matches whole texts against an RE2 pattern, in time that is linear in their size."""

import pyarrow as pa

from egressgate.errors import InputError


def check_unit_pattern(pattern: str) -> None:
    import pyarrow.compute as pc  # It takes 30 ms to import, and other options do not need it.

    if not isinstance(pattern, str) or not pattern:
        raise InputError(f"unit_pattern must be a string that is not empty, not {pattern!r}")
    try:
        pc.match_substring_regex(pa.array([""]), pattern)  # `a)|(b` would be valid inside a group.
        match_pattern(pa.array([""]), pattern)
    except (pa.ArrowInvalid, UnicodeError) as error:
        raise InputError(f"unit_pattern {pattern!r} is not an RE2 pattern: {error}") from None


def match_pattern(texts: pa.Array, pattern: str) -> pa.Array:
    """Return whether `pattern` matches all of each text. `texts` may be binary, and need not be UTF-8."""
    import pyarrow.compute as pc

    # pyarrow matches binary arrays as Latin-1.
    text_type = pa.string() if texts.type in (pa.string(), pa.binary()) else pa.large_string()
    return pc.match_substring_regex(texts.view(text_type), rf"\A(?:{pattern})\z")
