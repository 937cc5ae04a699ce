"""Limits the replies that list what grows with the fleet's age or size."""

from collections.abc import Iterable
from typing import TypeVar

import msgspec

from egressgate.limits import MAX_PAGE_BYTES

Item = TypeVar("Item")


def select_page(items: Iterable[Item]) -> list[Item]:
    """Return the longest prefix whose encoding fits `MAX_PAGE_BYTES`, and at least the first item."""
    page: list[Item] = []
    size_bytes = 0
    for item in items:
        size_bytes += len(msgspec.msgpack.encode(item))
        if page and size_bytes > MAX_PAGE_BYTES:
            break
        page.append(item)
    return page
