"""Converts the arguments of `write_rows` and `write_table` to rows or an Arrow table, or refuses them.

Only the types that are listed here and in `sources/arrow_data.py` are accepted. Rows need no pyarrow.
"""

import inspect
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence, Sized, ValuesView
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.cell_text import NARROW_INTEGER_LIMITS
from egressgate.releaser.parts.table_schemas import format_name
from egressgate.releaser.sources.lengths import find_length

if TYPE_CHECKING:
    import pyarrow as pa

Row = Mapping[str, Any]

# The iterators from which the latest failed writes took rows. Most iterators allow no weak reference.
_INTERRUPTED_ITERATORS: deque[object] = deque(maxlen=1024)
_ITERATOR_REMEDY = "pass a list, or create a new iterator for each call"


@contextmanager
def open_rows(rows: Iterable[Row]) -> Iterator[Iterator[Row]]:
    """Yield the rows for one write. Raise InputError for an iterator that is known to lack its first rows."""
    has_started, row_count = False, 0

    def iterate_rows() -> Iterator[Row]:
        nonlocal has_started, row_count
        has_started = True
        for row in rows:
            if type(row) is not dict and not all(hasattr(row, name) for name in ("keys", "items", "get")):
                raise InputError(
                    f"rows must hold mappings, not {type(row).__name__}; pass a table to write_table"
                )
            row_count += 1
            yield row
        if expected_count not in (None, row_count):
            raise build_error()

    def build_error() -> InputError:
        return InputError(f"rows: the {type(rows).__name__} is partly or wholly consumed; {_ITERATOR_REMEDY}")

    # Only the length shows whether an iterable starts again, as a dataset does, or wraps an iterator.
    is_retry = any(each is rows for each in _INTERRUPTED_ITERATORS.copy())
    expected_count = find_length(rows) if is_retry and not isinstance(rows, Iterator) else None
    is_used_generator = inspect.isgenerator(rows) and inspect.getgeneratorstate(rows) != inspect.GEN_CREATED
    if is_used_generator or (is_retry and expected_count is None):
        raise build_error()
    try:
        yield iterate_rows()
    except BaseException:
        if has_started and not is_retry and may_be_consumed(rows):
            _INTERRUPTED_ITERATORS.append(rows)
        raise


def may_be_consumed(rows: Iterable[Row]) -> bool:
    """Unlike a generator, another iterator or a wrapper such as tqdm does not show whether it was used."""
    if isinstance(rows, Iterator):
        return not inspect.isgenerator(rows)
    return not isinstance(rows, Sequence | ValuesView) and find_length(rows) != 0


def refuse_empty_iterator(rows: Iterator[Row], is_replacement: Callable[[], bool]) -> Iterator[Row]:
    """Yield `rows`. A repeated call with a consumed iterator would replace its own part with an empty one."""
    row = None
    for row in rows:
        yield row
    if row is None and is_replacement():
        raise InputError(f"rows is empty, and may be consumed, so it replaces no part; {_ITERATOR_REMEDY}")


def convert_table(table: Any) -> "Iterator[Row] | pa.Table":
    """A pandas DataFrame or a mapping becomes rows, unless Python objects would lose a column's meaning."""
    if hasattr(type(table), "items"):  # A DuckDB relation has an attribute for each column.
        columns = _list_columns(table)
        if not any(map(_needs_arrow_type, columns.values())):
            cells = zip(*map(_iterate_cells, columns.values()), strict=True)
            return (dict(zip(columns, each, strict=True)) for each in cells)
    from egressgate.releaser.parts.arrow_types import build_arrow_table, check_column_types, unwrap_extensions
    from egressgate.releaser.sources.arrow_data import read_arrow_table

    table = build_arrow_table(columns) if hasattr(type(table), "items") else read_arrow_table(table)
    _check_column_names(table.column_names)
    check_column_types(table.schema)
    return unwrap_extensions(table)


def _list_columns(table: Any) -> dict[str, Any]:
    items = list(table.items())
    index = getattr(table, "index", None)  # A named level of a pandas index is a column.
    for level, name in enumerate(getattr(index, "names", ())):
        if name and name not in table:
            items.append((name, index.get_level_values(level)))  # type: ignore[union-attr]
    for name, column in items:
        if isinstance(name, tuple):
            raise InputError(f"column {name!r} of table must have one name, not several levels")
        if not _is_column(column):
            raise InputError(
                f"column {name!r} of table must be a sequence of cells, not {type(column).__name__}; "
                'use a list, an array or a Series, as from DataFrame.to_dict("list")'
            )
    _check_column_names([format_name(name) for name, _ in items])
    lengths = {name: len(column) for name, column in items}
    if len(set(lengths.values())) > 1:
        raise InputError(f"the columns of table differ in length: {lengths}")
    return dict(items)


def _check_column_names(names: list[str]) -> None:
    for name, count in Counter(map(normalize_label, names)).items():
        if count > 1:
            raise InputError(f"table has {count} columns named {name!r}, ignoring letter case and spaces")


def _is_column(column: Any) -> bool:
    """Return whether iteration yields one cell for each row, in order. A DataFrame yields its columns."""
    if isinstance(column, Sequence | KeysView | ValuesView):
        return not isinstance(column, str | bytes | bytearray)
    is_array = isinstance(column, Sized) and hasattr(column, "__array__") and getattr(column, "ndim", 1) > 0
    return is_array and not hasattr(type(column), "columns")


def _needs_arrow_type(column: Any) -> bool:
    """As Python objects, a tensor loses its permutation, a map its type, and a time in Polars its digits."""
    dtype = getattr(column, "dtype", None)
    if (data_type := getattr(dtype, "pyarrow_dtype", None)) is not None:
        return bool(data_type.num_fields) or hasattr(data_type, "storage_type")
    return type(column).__module__.startswith("pyarrow.") or getattr(dtype, "time_unit", None) == "ns"


def _iterate_cells(column: Any) -> Any:
    """A Series yields a float32 as a Python float, which hides that it stands for several integers."""
    dtype = getattr(column, "dtype", None)
    value_type = str(getattr(getattr(dtype, "categories", None), "dtype", dtype)).lower()
    is_series = hasattr(column, "to_numpy") and value_type.startswith(("float", "halffloat", "sparse[float"))
    if not is_series and getattr(column, "typecode", None) != "f":
        return column
    import numpy as np

    dtype = np.asarray(column).dtype
    if (limit := NARROW_INTEGER_LIMITS.get(dtype.name)) is None:
        return column
    return (dtype.type(cell) if type(cell) is float and abs(cell) >= limit else cell for cell in column)
