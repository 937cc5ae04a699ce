"""The length of a caller's table or rows. It needs no pyarrow."""

from typing import Any


def find_length(value: Any) -> int | None:
    """Return None if `value` has no length. Ibis, Daft and tqdm define `__len__` even then."""
    try:
        return len(value)
    except Exception:  # Each library has its own error class.
        return None
