"""The SQLite tables in which a signed log keeps its derived state.

Each row holds one checksummed value that repeats the row's key, so a flipped bit is detected on read.
"""

import operator
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

import msgspec

from egressgate.errors import CorruptStateError
from egressgate.storage.sealed import seal, unseal

Value = TypeVar("Value")
Key = int | str
ScheduleRebuild = Callable[[str], CorruptStateError]  # Starts a rebuild, and returns the error to raise.

_COMPARISONS = {"=": operator.eq, ">": operator.gt}


class Table(Generic[Value]):
    """An ordered map from `(generation, key)` to a value."""

    def __init__(
        self, database: sqlite3.Connection, schedule_rebuild: ScheduleRebuild, name: str, value_type: Any
    ) -> None:
        database.execute(
            f"CREATE TABLE IF NOT EXISTS {name} (generation, key, value, PRIMARY KEY (generation, key))"
        )
        self._database = database
        self._schedule_rebuild = schedule_rebuild
        self._name = name
        self._unwritten: list[tuple[int, Iterable[tuple[Key, Value]]]] = []
        self._decoder = msgspec.msgpack.Decoder(tuple[int, Key, value_type])

    def iterate_verified_keys(self) -> Iterator[tuple[int, Key]]:
        """Return each row's generation and key. Raise `CorruptStateError` if SQLite's index hides a row."""
        (result,) = self._database.execute(f"PRAGMA integrity_check({self._name})").fetchone()
        if result != "ok":
            raise CorruptStateError(f"table {self._name} is damaged: {result}")
        return self._database.execute(f"SELECT generation, key FROM {self._name}")

    def write_values(self, generation: int, items: Iterable[tuple[Key, Value]]) -> None:
        self.buffer_values(generation, items)
        self.flush_values()

    def buffer_values(self, generation: int, items: Iterable[tuple[Key, Value]]) -> None:
        """Write `items` at the next read or `flush_values`, which the caller must run before a commit."""
        self._unwritten.append((generation, items))

    def flush_values(self) -> None:
        if self._unwritten:
            rows = [
                (generation, key, seal(msgspec.msgpack.encode((generation, key, value))))
                for generation, items in self._unwritten
                for key, value in items
            ]
            self._database.executemany(f"INSERT OR REPLACE INTO {self._name} VALUES (?, ?, ?)", rows)
            self._unwritten = []

    def delete_values_after(self, generation: int, key: Key) -> None:
        self.flush_values()
        self._database.execute(
            f"DELETE FROM {self._name} WHERE generation = ? AND key > ?", (generation, key)
        )

    def find_value(self, generation: int, key: Key) -> Value | None:
        items = self._select_items("=", generation, key, 1)
        return items[0][1] if items else None

    def list_values_after(self, generation: int, key: int, max_count: int) -> list[Value]:
        """Return the values whose keys are above `key`, in key order."""
        return [value for _, value in self._select_items(">", generation, key, max_count)]

    def _select_items(
        self, comparison: str, generation: int, key: Key, max_count: int
    ) -> list[tuple[Key, Value]]:
        query = (
            f"SELECT key, value FROM {self._name} "
            f"WHERE generation = ? AND key {comparison} ? ORDER BY key LIMIT ?"
        )
        items = []
        try:
            self.flush_values()
            for row_key, blob in self._database.execute(query, (generation, key, max_count)).fetchall():
                stored_generation, stored_key, value = self._decoder.decode(unseal(blob))
                if (stored_generation, stored_key) != (generation, row_key):
                    raise CorruptStateError("a row is stored under the wrong key")
                # SQLite trusts the order of its index, so a damaged index can return another key's row.
                if not _COMPARISONS[comparison](stored_key, key):
                    raise CorruptStateError(f"a query for key {comparison} {key} returned key {stored_key}")
                items.append((stored_key, value))
        except (CorruptStateError, sqlite3.DatabaseError, msgspec.DecodeError, TypeError) as error:
            raise self._schedule_rebuild(f"table {self._name} is unreadable: {error}") from error
        return items
