"""The derived index of the committed leaves by lookup key."""

import sqlite3
from collections.abc import Mapping

from egressgate.storage.tables import ScheduleRebuild, Table


class LeafIndex:
    """A row's checksum cannot show that SQLite's index hides the row, so memory holds which keys exist.

    A key is a prefix that ends with a slash, and a suffix. Suffixes repeat, as a query's name does in each
    window, so each prefix has one bitmask of them.
    """

    def __init__(self, database: sqlite3.Connection, schedule_rebuild: ScheduleRebuild) -> None:
        self._table: Table[int] = Table(database, schedule_rebuild, "leaf_indexes", int)
        self._schedule_rebuild = schedule_rebuild
        self._bit_indexes: dict[str, int] = {}  # By suffix.
        self._bitmasks: dict[tuple[int, str], int] = {}  # By generation and prefix.
        for generation, key in self._table.iterate_verified_keys():
            self._add_key(generation, str(key))

    def add_indexes(self, generation: int, indexes: Mapping[str, int]) -> None:
        self._table.buffer_values(generation, indexes.items())
        for key in indexes:
            self._add_key(generation, key)

    def delete_generation(self, generation: int) -> None:
        self._table.delete_values_after(generation, "")
        self._bitmasks = {key: bitmask for key, bitmask in self._bitmasks.items() if key[0] != generation}

    def save_state(self) -> None:
        self._table.flush_values()

    def find_index(self, generation: int, key: str) -> int | None:
        prefix, suffix = _split_key(key)
        bit_index = self._bit_indexes.get(suffix)
        if bit_index is None or not self._bitmasks.get((generation, prefix), 0) >> bit_index & 1:
            return None
        if (index := self._table.find_value(generation, key)) is None:
            raise self._schedule_rebuild(f"the index lacks the logged key {key}")
        return index

    def list_key_suffixes(self, generation: int, prefix: str) -> list[str]:
        bitmask = self._bitmasks.get((generation, prefix), 0)
        return sorted(suffix for suffix, bit_index in self._bit_indexes.items() if bitmask >> bit_index & 1)

    def _add_key(self, generation: int, key: str) -> None:
        prefix, suffix = _split_key(key)
        bit = 1 << self._bit_indexes.setdefault(suffix, len(self._bit_indexes))
        self._bitmasks[generation, prefix] = self._bitmasks.get((generation, prefix), 0) | bit


def _split_key(key: str) -> tuple[str, str]:
    end = key.rfind("/") + 1
    return key[:end], key[end:]
