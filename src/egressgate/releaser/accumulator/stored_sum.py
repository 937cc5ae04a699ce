"""Keeps a running sum and its summed part consistent, under one rule.

The stored part must be the one that the sum was loaded from, or a snapshot of that sum, and the day must be
as open or as sealed as it was then. Otherwise the sum is discarded with its unflushed rows, and loaded again.
"""

import logging
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager
from functools import partial
from typing import BinaryIO, NamedTuple

from egressgate.errors import ActionNeededError, ConflictError, InputError, UnavailableError
from egressgate.releaser.accumulator.messages import OutdatedSumError
from egressgate.releaser.accumulator.part_slots import PartSlot
from egressgate.releaser.accumulator.rows import TablePlan
from egressgate.releaser.accumulator.running_sum import RunningSum
from egressgate.releaser.parts.summed_format import (
    PartScope,
    SummedIndex,
    UnitRules,
    compute_unit_key_id,
    encode_index,
    get_summed_part_name,
    read_index,
)
from egressgate.releaser.stores.store import FileEntry, StoreOutageError
from egressgate.releaser.writing.completion import includes_file
from egressgate.tlog.keys import SigningKey

logger = logging.getLogger(__name__)


class SumSettings(NamedTuple):
    signing_key: SigningKey
    unit_hash_key: bytes
    unit_rules: UnitRules
    executor: Executor  # For hashing and additions. None of its tasks waits.


class StoredSum:
    """Only `check_seal` may overlap another call. Each raises OutdatedSumError under the module's rule."""

    def __init__(
        self,
        scope: PartScope,
        slot: PartSlot,
        plan: TablePlan,
        settings: SumSettings,
        confirm_plan: Callable[[], None],
    ) -> None:
        """Load the part. `confirm_plan` raises unless `plan` is still the approved one."""
        self.scope, self._slot, self._settings = scope, slot, settings
        self._unit_key_id = compute_unit_key_id(settings.unit_hash_key)
        with self._convert_errors():
            entry, index = self._read_part()
            self._loaded_index = index
            # This follows the part's lookup, so an open day will include that part or a later one.
            self.running = RunningSum(plan, slot.is_sealed(), settings.executor)
            if entry is not None and index is not None:
                if not self._has_same_definitions(index):
                    confirm_plan()  # An outdated plan must not replace the rows of a newer one.
                    logger.warning("%s has other definitions, so its window starts again", slot.path)
                elif not self.running.is_sealed or self._is_in_sealed_day(entry):
                    with self._attribute_damage():
                        self.running.load_part(index, partial(slot.store.read_file, entry))
        self.flushed_unit_count = self._loaded_unit_count = self.running.unit_count

    def check_seal(self) -> None:
        with self._convert_errors():
            if self._slot.is_sealed() != self.running.is_sealed or self.running.is_damaged:
                raise OutdatedSumError

    def check_part(self) -> FileEntry | None:
        """Return the stored part, and update `flushed_unit_count`, which a failed write may have changed."""
        with self._convert_errors():
            entry, index = self._read_part()
            if index is not None and index.sum_id == self.running.id:
                flushed_unit_count = index.unit_count
            elif index == self._loaded_index and self.flushed_unit_count == self._loaded_unit_count:
                flushed_unit_count = self._loaded_unit_count
            else:
                logger.warning("%s was replaced or deleted by another process", self._slot.path)
                raise OutdatedSumError
        self.check_seal()
        self.flushed_unit_count = flushed_unit_count
        return entry

    def flush_units(self, unit_count: int) -> bool:
        """Make the first `unit_count` units durable. Return whether that needed a write."""

        def write_part(file: BinaryIO) -> None:
            queries, units = self.running.write_snapshot(file)
            indexes.append(
                SummedIndex(
                    site=self.scope.site,
                    window=self.scope.window,
                    table=self.scope.table,
                    unit_rules=self._settings.unit_rules,
                    unit_key_id=self._unit_key_id,
                    sum_id=self.running.id,
                    queries=queries,
                    units=units,
                )
            )
            file.write(encode_index(indexes[-1], self._settings.signing_key))

        indexes: list[SummedIndex] = []
        entry = self.check_part()
        if self.flushed_unit_count >= unit_count:
            return False
        with self._convert_errors():
            self._slot.replace_part(entry, write_part)
        self.flushed_unit_count = indexes[-1].unit_count
        return True

    def _read_part(self) -> tuple[FileEntry | None, SummedIndex | None]:
        if (entry := self._slot.find_part()) is None:
            return None, None
        read_range, key = partial(self._slot.store.read_file, entry), self._settings.signing_key.verifier
        with self._attribute_damage():
            return entry, read_index(read_range, entry.size_bytes, key, self.scope)

    def _has_same_definitions(self, index: SummedIndex) -> bool:
        has_same_units = (index.unit_rules, index.unit_key_id) == (
            self._settings.unit_rules,
            self._unit_key_id,
        )
        return has_same_units and index.queries.keys() >= self.running.plan.queries.keys()

    def _is_in_sealed_day(self, entry: FileEntry) -> bool:
        name = get_summed_part_name(self.scope.table)
        # Until the day is listed, its part can only gain units.
        if (marker := self._slot.read_manifest()) is None or includes_file(
            self._slot.store, marker, name, entry
        ):
            return True
        if name in marker.sha256_digests:
            raise ActionNeededError(
                f"{entry.path} was replaced during or after sealing, and is not restored; "
                "try again, and run `egressgate outcomes seal` if the error persists"
            )
        return False

    @contextmanager
    def _attribute_damage(self) -> Iterator[None]:
        """The part may hold confirmed rows, so only an administrator may give them up."""
        try:
            yield
        except (ConflictError, StoreOutageError):
            raise
        except InputError as error:
            raise ActionNeededError(
                f"{self._slot.path}: {error}; restore the file, or delete it to start the window again"
            ) from None

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """A trainer takes an InputError for a fault of its row, which no error of the directory is."""
        try:
            yield
        except ConflictError:
            raise OutdatedSumError from None
        except (OSError, InputError) as error:
            raise UnavailableError(
                f"the accumulator cannot read or write {self._slot.path}: {error}"
            ) from None
