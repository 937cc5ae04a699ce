"""What every source of an import provides."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError

_BATCH_SIZE_BYTES, _MAX_BATCH_ROW_COUNT = 4 * 2**20, 2**14

Comparison = tuple[str, str]  # An SQL operator, and a date as YYYY-MM-DD.


class TableSnapshot(NamedTuple):
    """One state of a table.

    `read_rows(columns, window_column, comparisons)` returns at least the rows that satisfy every comparison.
    Without comparisons it is a sample, which may end after one row whose `window_column` is not null.
    """

    version: str
    column_names: list[str]
    read_schema: Callable[[list[str]], pa.Schema]
    read_rows: Callable[[list[str], str, Sequence[Comparison]], Iterator[pa.RecordBatch]]


class TableSource(NamedTuple):
    name: str  # It has no credentials.
    open_snapshot: Callable[[], AbstractContextManager[TableSnapshot]]
    address_sha256: str = ""  # Of the parts of its address that `name` omits, apart from passwords.
    catalog_sha256: str | None = None  # Of an Iceberg catalog's address. None if no catalog is configured.


def find_column(name: str, column_names: list[str]) -> str:
    """Return the table's spelling of `name`. Letter case matters only between columns that differ in it."""
    if name in column_names:
        return name
    matches = [each for each in column_names if each.casefold() == name.casefold()]
    if len(matches) != 1:
        raise InputError(f"the table has no column {name!r}; its columns are {', '.join(column_names)}")
    return matches[0]


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def build_sql_predicate(column: str, comparisons: Sequence[Comparison]) -> str:
    conditions = [f"{operator} '{day}'" for operator, day in comparisons] or ["IS NOT NULL"]
    return " AND ".join(f"{quote_identifier(column)} {condition}" for condition in conditions)


def choose_batch_row_count(row_size_bytes: float) -> int:
    return max(1, min(_MAX_BATCH_ROW_COUNT, int(_BATCH_SIZE_BYTES / max(1, row_size_bytes))))
