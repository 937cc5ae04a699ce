"""Prepares Python objects for `pyarrow.array`, so that each keeps the value that it has in a row."""

import datetime
from collections.abc import Iterable
from typing import Any

from egressgate.releaser._kernel import is_plain_json
from egressgate.releaser.parts.row_encoding import sort_set_items

_TIME_TYPES = datetime.date, datetime.time, datetime.timedelta

FieldPath = tuple[object, ...]  # The keys of dicts, and None for the items of a list.


class LossyTimeError(TypeError):
    """Its message quotes no cell."""


def prepare_cells(cells: Iterable[Any]) -> list[Any]:
    """Sort sets and unmask arrays, at any depth. Raise LossyTimeError if Arrow would change a time."""
    time_kinds: dict[FieldPath, tuple[bool, bool]] = {}

    def prepare_cell(cell: Any, path: FieldPath) -> Any:
        if is_plain_json(cell):
            return cell
        if isinstance(cell, _TIME_TYPES) and cell == cell:  # pandas.NaT differs from itself.
            kind = hasattr(cell, "tzinfo"), getattr(cell, "tzinfo", None) is not None
            if time_kinds.setdefault(path, kind) != kind:
                raise LossyTimeError("dates beside timestamps, or times with and without a time zone")
            has_nanoseconds = getattr(cell, "nanosecond", 0) or getattr(cell, "nanoseconds", 0)
            if has_nanoseconds or (isinstance(cell, datetime.time) and cell.tzinfo):
                raise LossyTimeError("objects with nanoseconds, or a time of day with a time zone")
            return cell
        if isinstance(cell, dict):
            return {key: prepare_cell(item, (*path, key)) for key, item in cell.items()}
        if type(cell).__name__ in ("MaskedArray", "MaskedConstant"):
            return cell.tolist()
        if isinstance(cell, set | frozenset):
            cell = sort_set_items(cell)
        is_object_array = getattr(cell, "ndim", 0) == 1 and getattr(cell, "dtype", "") == "O"
        if is_object_array or isinstance(cell, list | tuple):
            return [prepare_cell(item, (*path, None)) for item in cell]
        return cell

    return [prepare_cell(cell, ()) for cell in cells]
