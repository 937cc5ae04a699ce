"""The payload files that a replica's mirrors name, and which of them it lacks.

Each log has its own directory, so no site can name another's file. The marker does not cover files, so they
are checked after each load.
"""

import functools
import hashlib
import sqlite3
from collections.abc import Callable, Iterator

import msgspec

from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.environment import Environment
from egressgate.node.payload_store import PayloadStore
from egressgate.shard.segments import Mirror
from egressgate.shard.snapshot import Snapshot
from egressgate.storage.tables import ScheduleRebuild, Table

_PAGE_ROW_COUNT = 256


class FileRow(msgspec.Struct, frozen=True, array_like=True):
    leaf_index: int
    files: tuple[PayloadFile, ...]

    @property
    def size_bytes(self) -> int:
        return sum(file.size_bytes for file in self.files)


class MirrorFiles:
    def __init__(
        self,
        environment: Environment,
        get_snapshot: Callable[[str], Snapshot],
        schedule_rebuild: ScheduleRebuild,
    ) -> None:
        self._environment = environment
        self._get_snapshot = get_snapshot
        self._schedule_rebuild = schedule_rebuild
        self.stores: dict[str, PayloadStore] = {}  # By directory name.
        self.keys: dict[str, None] = {}  # Those that have files.
        # By key, and then by generation and index: the leaves that lack a needed file. No value is empty.
        self._missing: dict[str, dict[tuple[int, int], FileRow]] = {}
        self._missing_size_bytes = 0
        self._unchecked_keys: dict[str, None] = {}

    def load_state(self, database: sqlite3.Connection) -> None:
        self.table: Table[FileRow] = Table(database, self._schedule_rebuild, "files", FileRow)  # By log ID.
        self.keys, self._missing, self._unchecked_keys, self._missing_size_bytes = {}, {}, {}, 0

    def open_store(self, key: str) -> PayloadStore:
        name = f"payloads-{hashlib.sha256(key.encode()).hexdigest()[:32]}"
        if name not in self.stores:
            self.stores[name] = PayloadStore(self._environment, name)
            self.stores[name].on_damage = functools.partial(self._handle_damage, key)
        return self.stores[name]

    def schedule_check(self, key: str) -> None:
        """Look for every file of `key` again before the next answer about it."""
        self.keys[key] = self._unchecked_keys[key] = None
        self.open_store(key)

    def add_rows(self, key: str, mirror: Mirror, rows: list[FileRow]) -> None:
        """Index the new leaves of `mirror`, which may also have logged losses."""
        self.table.buffer_values(mirror.log_id, [(row.leaf_index, row) for row in rows])
        self.keys[key] = None
        for row in rows:
            self.check_row(key, mirror.generation, row)
        for position in mirror.lost_positions:
            self._remove_missing(key, position)

    def check_row(self, key: str, generation: int, row: FileRow) -> None:
        """Record whether this replica lacks a file of `row`, which must be in its present mirror."""
        self._remove_missing(key, position := (generation, row.leaf_index))
        is_stored = all(map(self.open_store(key).has_file, row.files))
        if not is_stored and self._get_snapshot(key).is_file_needed(*position):
            self._missing.setdefault(key, {})[position] = row
            self._missing_size_bytes += row.size_bytes

    def record_arrival(self, key: str, generation: int, leaf_index: int) -> None:
        if (row := self._missing.get(key, {}).get((generation, leaf_index))) is not None:
            self.check_row(key, generation, row)

    def list_missing_rows(self, key: str, generation: int) -> list[FileRow]:
        """Return them in log order."""
        self._check_key(key)
        missing = self._missing.get(key, {})
        return [missing[position] for position in sorted(missing) if position[0] == generation]

    def list_incomplete_keys(self) -> list[str]:
        return list(dict.fromkeys(self._missing) | self._unchecked_keys)

    def count_missing_leaves(self) -> int:
        return sum(map(len, self._missing.values()))

    def count_reserved_bytes(self) -> int:
        """Return the size of the files that this replica has yet to store."""
        for key in list(self._unchecked_keys):
            self._check_key(key)
        return self._missing_size_bytes

    def has_space(self, file: PayloadFile) -> bool:
        """A replica whose disk is smaller than the majority's stops copying, and keeps space for entries."""
        return self._environment.disk.get_free_bytes() >= file.size_bytes + file.size_bytes // 8

    def iterate_rows(self, mirror: Mirror) -> Iterator[FileRow]:
        remaining_count, leaf_index = mirror.file_leaf_count, -1
        while remaining_count:
            rows = self.table.list_values_after(
                mirror.log_id, leaf_index, min(remaining_count, _PAGE_ROW_COUNT)
            )
            if not rows or (leaf_index := rows[-1].leaf_index) >= mirror.ledger.size:
                raise self._schedule_rebuild(f"the derived state lacks files of {mirror.origin}")
            remaining_count -= len(rows)
            yield from rows

    def _check_key(self, key: str) -> None:
        if key in self._unchecked_keys:
            for position in list(self._missing.get(key, ())):
                self._remove_missing(key, position)
            for mirror in self._get_snapshot(key).mirrors:
                for row in self.iterate_rows(mirror):
                    self.check_row(key, mirror.generation, row)
            del self._unchecked_keys[key]

    def _remove_missing(self, key: str, position: tuple[int, int]) -> None:
        if (row := self._missing.get(key, {}).pop(position, None)) is not None:
            self._missing_size_bytes -= row.size_bytes
            if not self._missing[key]:
                del self._missing[key]

    def _handle_damage(self, key: str, _file: PayloadFile) -> None:
        self.schedule_check(key)
