"""The payload files that a replica's mirrors name, and which of them it lacks.

Each log has its own directory, so no site can name another's file. The marker does not cover files, so they
are checked after each load.
"""

import contextlib
import datetime
import functools
import itertools
import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.environment import Environment
from egressgate.node.payload_store import UnreadableFileError, WriteFailure, fits_free_space
from egressgate.shard.disk_store import DiskUploadRegistry, compute_directory_name
from egressgate.shard.erasure_index import ErasureIndex
from egressgate.shard.object_registry import ObjectRegistry, list_intact_parts
from egressgate.shard.payload_stores import Position, ReadGrant
from egressgate.shard.segments import LoggedFile, Mirror
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.store_marker import StoreMarker
from egressgate.storage.tables import ScheduleRebuild, Table

_PAGE_ROW_COUNT = 256
_DIRECTORY_PATTERN = re.compile("payloads-[0-9a-f]{32}")


class FileRow(msgspec.Struct, frozen=True, array_like=True):
    leaf_index: int
    files: tuple[PayloadFile, ...]
    windows: tuple[datetime.date | None, datetime.date] | None = None  # A release's first and last.

    @property
    def size_bytes(self) -> int:
        return sum(file.size_bytes for file in self.files)


class PayloadStores:
    """By directory name. It needs no derived state, which lacks sites in a replay or after damage."""

    def __init__(self, environment: Environment, write_failure: WriteFailure) -> None:
        client = environment.object_client
        self.marker = None if client is None else StoreMarker(environment, client)

        def create_store(name: str) -> DiskUploadRegistry:
            if client is None or self.marker is None:
                return DiskUploadRegistry(environment, name, write_failure)
            return ObjectRegistry(environment, name, write_failure, client, self.marker)

        self.open_store = functools.cache(create_store)

    def get(self, directory_name: str) -> DiskUploadRegistry | None:
        return self.open_store(directory_name) if _DIRECTORY_PATTERN.fullmatch(directory_name) else None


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
        self.write_failure = WriteFailure()
        self.stores = PayloadStores(environment, self.write_failure)
        self.has_object_store = environment.object_client is not None
        self.unmoved_files: dict[LoggedFile, None] = {}  # With an object store: those on the disk.
        self._stores_by_key: dict[str, DiskUploadRegistry] = {}
        self.keys: dict[str, None] = {}  # Those that have files.
        # By key: the leaves that lack a needed file. No value is empty.
        self._missing: dict[str, dict[Position, FileRow]] = {}
        self._charged_bytes: dict[str, int] = {}  # By key: the size of the files that are stored or needed.
        self._reservations: dict[
            str, dict[Position, int]
        ] = {}  # Each size lasts while its leaf lacks a file.
        self._reserved_bytes = 0
        self._unneeded_files: dict[str, set[PayloadFile]] = {}  # By key: the files to delete.
        self._unchecked_keys: dict[str, None] = {}

    def load_state(self, database: sqlite3.Connection, erasures: ErasureIndex) -> None:
        self._erasures = erasures
        self.table: Table[FileRow] = Table(database, self._schedule_rebuild, "files", FileRow)  # By log ID.
        self.keys, self._missing, self._unchecked_keys = {}, {}, {}
        self._charged_bytes, self._unneeded_files = {}, {}
        self._reservations, self._reserved_bytes = {}, 0

    def open_store(self, key: str) -> DiskUploadRegistry:
        if key not in self._stores_by_key:
            store = self.stores.open_store(compute_directory_name(key))
            store.on_damage = functools.partial(self._handle_damage, key)
            if isinstance(store, ObjectRegistry):
                store.on_loss = functools.partial(self.schedule_check, key)
            self._stores_by_key[key] = store
        return self._stores_by_key[key]

    def open_objects(self, key: str) -> ObjectRegistry:
        if not isinstance(store := self.open_store(key), ObjectRegistry):
            raise UnavailableError("this replica has no payload_uri")
        return store

    async def grant_read(self, key: str, file: PayloadFile) -> ReadGrant:
        store = self.open_store(key)
        if isinstance(store, ObjectRegistry) and store.has_manifest(file.name):
            return ReadGrant(key, file, list_intact_parts(await store.read_versions(file.name)))
        return ReadGrant(key, file)

    def find_row(self, key: str, position: Position) -> FileRow | None:
        if (row := self.find_missing_row(key, position)) is not None:
            return row
        for mirror in self._get_snapshot(key).mirrors:
            if mirror.generation == position[0] and position[1] < mirror.ledger.size:
                rows = self.table.list_values_after(mirror.log_id, position[1] - 1, 1)
                return next((row for row in rows if row.leaf_index == position[1]), None)
        return None

    def is_leaf_erased(self, key: str, position: Position) -> bool:
        return (row := self.find_row(key, position)) is not None and self._is_erased(key, position[0], row)

    async def recheck_unreadable_files(self) -> None:
        for key, store in list(self._stores_by_key.items()):
            for file in store.list_unreadable_files():
                await self.recheck_partial_file(key, file)

    async def recheck_partial_file(self, key: str, file: PayloadFile) -> None:
        """A read error makes an intact file partial, and no other replica may have a copy."""
        with contextlib.suppress(UnreadableFileError):
            if await self.open_store(key).recheck_partial_file(file):
                self.schedule_check(key)

    def schedule_check(self, key: str) -> None:
        """Look for every file of `key` again before the next answer about it."""
        self.keys[key] = self._unchecked_keys[key] = None
        self.open_store(key)

    def recheck_leaf(self, key: str, mirror: Mirror, leaf_index: int) -> None:
        """Schedule a check if a file of that leaf was deleted or truncated after its arrival."""
        if self.find_missing_row(key, (mirror.generation, leaf_index)) is not None:
            return
        for row in self.table.list_values_after(mirror.log_id, leaf_index - 1, 1):
            if (
                not all(map(self.open_store(key).has_file, row.files))
                and self._get_snapshot(key).is_file_needed(mirror.generation, row.leaf_index)
                and not self._is_erased(key, mirror.generation, row)
                and self.find_missing_row(key, (mirror.generation, row.leaf_index)) is None
            ):
                self.schedule_check(key)

    def add_rows(self, key: str, mirror: Mirror, rows: list[FileRow], *, has_losses: bool) -> None:
        """Index the new leaves of `mirror`."""
        self.table.buffer_values(mirror.log_id, [(row.leaf_index, row) for row in rows])
        self.keys[key] = None
        for row in rows:
            self._add_row(key, mirror.generation, row)
        if has_losses:
            self.schedule_check(key)

    def record_arrival(self, key: str, generation: int, leaf_index: int) -> None:
        row = self._missing.get(key, {}).get(position := (generation, leaf_index))
        if row is not None and all(map(self.open_store(key).has_file, row.files)):
            del self._missing[key][position]
            self._schedule_moves(key, generation, leaf_index, row.files)
            if not self._missing[key]:
                del self._missing[key]
            self._release_reservations(key)

    def find_missing_row(self, key: str, position: Position) -> FileRow | None:
        self._check_key(key)
        return self._missing.get(key, {}).get(position)

    def list_missing_rows(self, key: str, generation: int) -> list[FileRow]:
        """Return them in log order."""
        self._check_key(key)
        missing = self._missing.get(key, {})
        return [missing[position] for position in sorted(missing) if position[0] == generation]

    def list_incomplete_keys(self) -> list[str]:
        return list(dict.fromkeys(self._missing) | self._unchecked_keys)

    def find_first_missing_indexes(self) -> dict[str, dict[int, int]]:
        """Return the first leaf that lacks a file, by key and generation."""
        for key in list(self._unchecked_keys):
            self._check_key(key)
        return {key: dict(sorted(rows, reverse=True)) for key, rows in self._missing.items()}

    def list_absent_rows(self, key: str, mirror: Mirror) -> list[FileRow]:
        """Return the missing rows, and those whose loss is logged. A restore can return such a file."""
        snapshot, store = self._get_snapshot(key), self.open_store(key)
        lost_rows = [
            row
            for row in (self.iterate_rows(mirror) if snapshot.has_lost_files() else ())
            if not snapshot.is_file_needed(mirror.generation, row.leaf_index)
            and not self._is_erased(key, mirror.generation, row)
            and not all(map(store.has_file, row.files))
        ]
        return self.list_missing_rows(key, mirror.generation) + lost_rows

    def list_missing_ranges(self, key: str, mirror: Mirror) -> list[tuple[int, int]]:
        """Return the first and last index of each run of leaves that lack a file."""
        return self._group_rows(mirror, self.list_missing_rows(key, mirror.generation))

    def list_absent_ranges(self, key: str, mirror: Mirror) -> list[tuple[int, int]]:
        """Like `list_missing_ranges`, with the leaves whose loss is logged."""
        return self._group_rows(mirror, self.list_absent_rows(key, mirror))

    def _group_rows(self, mirror: Mirror, rows: list[FileRow]) -> list[tuple[int, int]]:
        if not (selected_indexes := {row.leaf_index for row in rows}):
            return []
        groups = itertools.groupby(
            (row.leaf_index for row in self.iterate_rows(mirror)), selected_indexes.__contains__
        )
        runs = (list(indexes) for is_selected, indexes in groups if is_selected)
        return [(run[0], run[-1]) for run in runs]

    def count_missing_leaves(self, shard_name: str) -> int:
        """Omit the sites that have left this shard, because no gate sends their files."""
        return sum(
            len(rows)
            for key, rows in self._missing.items()
            if not self._get_snapshot(key).has_left(shard_name)
        )

    def count_charged_bytes(self, key: str, position: Position) -> int:
        """Return the size of the files of `key`, once every needed one up to `position` has arrived."""
        self._check_key(key)
        later_rows = (row for each, row in self._missing.get(key, {}).items() if each > position)
        return self._charged_bytes.get(key, 0) - sum(row.size_bytes for row in later_rows)

    def sum_charged_bytes(self) -> int:
        """Return the size of every log's files, once all needed ones have arrived."""
        return sum(self._charged_bytes.values())

    def sum_missing_bytes(self) -> int:
        return sum(row.size_bytes for rows in self._missing.values() for row in rows.values())

    def has_space(self, file: PayloadFile) -> bool:
        """For a file that no stored leaf names, and that therefore has no reservation."""
        free_bytes = self._environment.disk.get_free_bytes() - self.count_reserved_bytes()
        return fits_free_space(file.size_bytes, free_bytes)

    def is_reserved(self, key: str, position: Position) -> bool:
        return position in self._reservations.get(key, ())

    def add_reservation(self, key: str, position: Position) -> None:
        if not self.is_reserved(key, position) and (row := self.find_missing_row(key, position)):
            self._reservations.setdefault(key, {})[position] = row.size_bytes
            self._reserved_bytes += row.size_bytes

    def count_reserved_bytes(self) -> int:
        """Return the size of the files that this replica has begun to store."""
        return self._reserved_bytes

    async def delete_unneeded_files(self, require_loaded: Callable[[], None]) -> None:
        """Delete the partial files of lost payloads. One that is unreadable or in a transfer stays."""
        for key in list(self._unneeded_files):
            self._check_key(key)
            store = self.open_store(key)
            names = set(store.list_names())
            files = {file for file in self._unneeded_files.pop(key, ()) if file.name in names}
            if not files:
                continue
            self._unneeded_files[key] = files
            for file in sorted(files, key=lambda file: file.name):
                await self.recheck_partial_file(key, file)
            require_loaded()
            if key in self._unchecked_keys or self._unneeded_files.get(key) is not files:
                continue
            # Two leaves can name the same file.
            snapshot = self._get_snapshot(key)
            files -= {
                file
                for mirror in snapshot.mirrors
                for row in self.iterate_rows(mirror)
                if snapshot.is_file_needed(mirror.generation, row.leaf_index)
                for file in row.files
            }
            await store.delete_files(
                sorted(file.name for file in files.difference(store.list_unreadable_files()))
            )
            require_loaded()

    def list_orphan_names(self, key: str) -> list[str]:
        """Return the names of the stored files that no leaf of this replica names."""
        logged_names = {
            file.name
            for mirror in self._get_snapshot(key).mirrors
            for row in self.iterate_rows(mirror)
            for file in row.files
        }
        return [name for name in self.open_store(key).list_names() if name not in logged_names]

    async def delete_erased_files(self, key: str) -> None:
        """Delete all but the files of retained releases, so also those of a dropped branch.

        This replica must be verified for `key`, and must have replaced that branch.
        """
        store, (erased_names, retained_names) = self.open_store(key), self.partition_names(key)
        store.erased_names = erased_names.union(store.list_names()) - retained_names
        await store.delete_erased_files()

    def partition_names(self, key: str) -> tuple[set[str], set[str]]:
        """Return the names of the files of the erased leaves, and those of the other leaves."""
        erased_names, retained_names = set[str](), set[str]()
        for mirror in self._get_snapshot(key).mirrors:
            for row in self.iterate_rows(mirror):
                names = erased_names if self._is_erased(key, mirror.generation, row) else retained_names
                names.update(file.name for file in row.files)
        return erased_names, retained_names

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
            for index in (self._missing, self._charged_bytes, self._unneeded_files):
                index.pop(key, None)
            for mirror in self._get_snapshot(key).mirrors:
                for row in self.iterate_rows(mirror):
                    self._add_row(key, mirror.generation, row)
            del self._unchecked_keys[key]
            self._release_reservations(key)

    def _release_reservations(self, key: str) -> None:
        sizes_bytes, missing = self._reservations.get(key, {}), self._missing.get(key, {})
        for position in [each for each in sizes_bytes if each not in missing]:
            self._reserved_bytes -= sizes_bytes.pop(position)

    def _add_row(self, key: str, generation: int, row: FileRow) -> None:
        """Only a whole file outlasts its logged loss, because a version may have used it."""
        if self._is_erased(key, generation, row):
            return
        (store := self.open_store(key)).erased_names.difference_update(file.name for file in row.files)
        stored_files = list(filter(store.has_file, row.files))
        self._schedule_moves(key, generation, row.leaf_index, stored_files)
        if len(stored_files) < len(row.files):
            if not self._get_snapshot(key).is_file_needed(generation, row.leaf_index):
                self._unneeded_files.setdefault(key, set()).update(row.files)
                return
            self._missing.setdefault(key, {})[generation, row.leaf_index] = row
        self._charged_bytes[key] = self._charged_bytes.get(key, 0) + row.size_bytes

    def _schedule_moves(
        self, key: str, generation: int, leaf_index: int, stored_files: Iterable[PayloadFile]
    ) -> None:
        for file in stored_files if self.has_object_store else ():
            if self.open_objects(key).has_disk_chunks(file.name):
                self.unmoved_files[LoggedFile(key, generation, leaf_index, file)] = None

    def _is_erased(self, key: str, generation: int, row: FileRow) -> bool:
        erased = self._erasures.get_selection(key, generation)
        return row.windows is not None and erased.matches_release(row.leaf_index, *row.windows)

    def _handle_damage(self, key: str, _file: PayloadFile) -> None:
        self.schedule_check(key)
