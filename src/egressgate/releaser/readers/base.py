"""What every reader produces, and how it finds the plan's columns."""

import difflib
from collections.abc import Callable, Iterator, Sequence

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.batches import EncodedBatch
from egressgate.releaser.layout import Layout
from egressgate.releaser.workers import Workers

Batches = Iterator[EncodedBatch]

# A range of a file that can be decoded independently of the other ranges.
Segment = Callable[[Workers], Batches]

BATCH_VALUE_COUNT = 2**21


def get_batch_row_count(layout: Layout) -> int:
    return max(1, min(32_768, BATCH_VALUE_COUNT // layout.values_per_row))


def find_column_indexes(file_column_names: Sequence[str], layout: Layout) -> list[int]:
    """Return the index in the file of each of `layout.column_names`."""
    names = [normalize_label(name) for name in file_column_names]
    for name in layout.column_names:
        if name not in names:
            similar_names = difflib.get_close_matches(name, set(names) - set(layout.column_names), n=1)
            hint = f" (the closest is {similar_names[0]!r})" if similar_names else ""
            raise InputError(f"missing column {name!r}{hint}")
        if names.count(name) > 1:
            raise InputError(f"more than one column is named {name!r}, ignoring letter case and spaces")
    return [names.index(name) for name in layout.column_names]
