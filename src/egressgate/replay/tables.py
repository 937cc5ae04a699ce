"""Replays the releases that one reading of one table made."""

import asyncio
import datetime
import os
import posixpath
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

import msgspec

from egressgate.audit.reports.report import ReplayStatus
from egressgate.errors import InputError
from egressgate.ledger.entries import ReleaseEntry
from egressgate.privacy.plan import Query, decode_plan
from egressgate.releaser.options import ReadOptions, SummedTables
from egressgate.releaser.readings import KERNEL_VERSION, TableReading
from egressgate.releaser.results import ReadTotals
from egressgate.releaser.sending.due_queries import encode_due_plan
from egressgate.releaser.sources.files import (
    FileListing,
    Outcomes,
    find_outcome_files,
    list_outcome_files,
)
from egressgate.releaser.sources.lookups import Lookup, create_lookups
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.marker import MARKER_FILE_NAME
from egressgate.releaser.stores.store import RetryableStoreError, convert_file_errors, make_outages_retryable
from egressgate.releaser.totals import RowSelector, compute_totals_in_thread
from egressgate.replay.payloads import matches_entry
from egressgate.replay.site_inputs import SiteInputs
from egressgate.replay.units import create_row_selector, encode_unit, has_summed_unit

_DAY_NAME_PATTERN = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")
_NO_INPUT_REASON = "its record names no input files, as after submit_totals"
_UNHASHED_INPUT_REASON = "its record names no input files, because replay was enabled while they were read"


@dataclass(frozen=True, slots=True)
class RecordedRelease:
    entry: ReleaseEntry
    query: Query
    seed: bytes = field(repr=False)


class Verdict(NamedTuple):
    status: ReplayStatus
    reason: str | None = None
    is_conclusive: bool = False  # Whether it replaces the stored result of an earlier replay.
    has_unit: bool | None = None


@dataclass(frozen=True, slots=True)
class TableReplay:
    site: str
    window: datetime.date
    encoded_plan: bytes
    table: str | None
    reading: TableReading | None  # None if the request had none.
    inputs: SiteInputs

    async def replay_releases(
        self, releases: Sequence[RecordedRelease], outcomes: Outcomes, unit: str | None
    ) -> list[Verdict]:
        """Raise RetryableStoreError for an outage of the store. Other unusable files are "other-input"."""
        names = self._list_read_queries(releases)
        try:
            with make_outages_retryable():
                options = self._build_options()
                files = await (calls := ClientCalls()).close_if_cancelled(
                    asyncio.to_thread(self._list_files, outcomes, options, calls)
                )
                totals = await calls.close_if_cancelled(self._compute_totals(files, names, options))
        except RetryableStoreError:
            raise
        except InputError as error:
            return [Verdict("other-input", str(error))] * len(releases)
        verdicts = [await asyncio.to_thread(self._judge_release, release, totals) for release in releases]
        if unit is None or all(verdict.status != "identical" for verdict in verdicts):
            return verdicts
        used_names = {name for name in names if totals.diagnostics.queries[name].unit_count}
        del totals
        if used_names:
            with make_outages_retryable():
                used_names &= set(
                    await calls.close_if_cancelled(self._find_unit(unit, files, names, options))
                )
        return [
            verdict._replace(has_unit=release.query.name in used_names)
            if verdict.status == "identical"
            else verdict
            for release, verdict in zip(releases, verdicts, strict=True)
        ]

    @property
    def _due_plan(self) -> bytes:
        return encode_due_plan(self.encoded_plan, self.window) or self.encoded_plan

    def _list_read_queries(self, releases: Sequence[RecordedRelease]) -> list[str]:
        """`releaser serve` also reads queries that the gate refuses. Their rows can make a unit ambiguous."""
        if self.reading and self.reading.settings.is_unattended:
            return [query.name for query in decode_plan(self._due_plan).queries if query.table == self.table]
        return [release.query.name for release in releases]

    def _build_options(self) -> ReadOptions:
        """Of the checks that only refuse a day, it keeps none that the record does not imply."""
        own_options, register = self.inputs.options, self.inputs.unit_register
        if (reading := self.reading) is None:
            if own_options is None:
                raise InputError(f"{_NO_INPUT_REASON}; name the site's releaser.toml with --releaser")
            return replace(own_options, has_distinct_rows=False, unit_register=register)
        own_options, summed_tables = own_options or ReadOptions(has_default_memory_limit=True), None
        if reading.accumulator_key is not None:
            # Otherwise a releaser could sign a summed part itself.
            own_key = own_options.summed_tables.accumulator_key if own_options.summed_tables else None
            if reading.accumulator_key != own_key:
                raise InputError(
                    f"its summed part was signed by {reading.accumulator_key}; if that was the site's "
                    "accumulator, name a releaser.toml with this accumulator_key in --releaser"
                )
            summed_tables = SummedTables(self.site, (self.table or "",), reading.accumulator_key)
            register = Path()  # The reader of a summed part asks only whether there is one.
        return ReadOptions(
            **msgspec.structs.asdict(reading.settings),
            has_ambiguous_rows=True,
            unit_register=register if reading.has_register else None,
            memory_limit_mib=own_options.memory_limit_mib,
            has_default_memory_limit=own_options.has_default_memory_limit,
            summed_tables=summed_tables,
        )

    def _list_files(self, outcomes: Outcomes, options: ReadOptions, calls: ClientCalls) -> FileListing:
        """List them as the releaser did. `releaser serve` accepts names that `release` refuses."""
        summed_names = {*options.summed_table_names, *(self.inputs.options or options).summed_table_names}
        if isinstance(outcomes, str | os.PathLike):
            [lookup] = create_lookups(outcomes, calls)
            path = self._find_day_directory(lookup)
            if options.is_unattended:
                files = list_outcome_files(lookup.store, path, summed_names)
                if not files.is_completed_day:
                    raise InputError(f"{lookup.name} is not a completed day")
                files.window = self.window
                return files
        return find_outcome_files(
            outcomes, calls, window=self.window, allow_partial=True, summed_tables=summed_names
        )

    def _find_day_directory(self, lookup: Lookup) -> str:
        """Refuse a directory that has only other days, without listing their files."""
        store, path = lookup.store, posixpath.join(lookup.path, str(self.window))
        with convert_file_errors(lookup.name), suppress(PermissionError):
            if store.find_file(posixpath.join(lookup.path, MARKER_FILE_NAME)):
                return lookup.path
            if store.is_directory(path):
                return path
            names = store.list_directory_names(lookup.path) if store.is_directory(lookup.path) else []
            if names and all(_DAY_NAME_PATTERN.fullmatch(name) for name in names):
                raise InputError(f"{lookup.name} has other days, but not that of the window")
        return lookup.path

    async def _compute_totals(
        self,
        files: FileListing,
        names: Sequence[str],
        options: ReadOptions,
        select_rows: RowSelector | None = None,
    ) -> ReadTotals:
        return await compute_totals_in_thread(
            self._due_plan,
            files,
            names,
            options=options,
            approved_plan=self.encoded_plan,
            is_replay_enabled=None if select_rows else True,
            select_rows=select_rows,
        )

    def _judge_release(self, release: RecordedRelease, totals: ReadTotals) -> Verdict:
        recorded, actual = self.reading, totals.readings[self.table or ""]
        # 1. These are the recorded files. Another day's files may have the same totals.
        if recorded and recorded.files_sha256 not in (None, actual.files_sha256):
            return Verdict("other-input", "these are not the files that the release read")
        # 2. Their totals and the recorded noise give the logged bytes.
        payload = totals.payloads[release.query.name]
        if not matches_entry(release.entry, release.query, payload, release.seed):
            return _explain_mismatch(recorded, actual)
        # 3. The release was made from them.
        if recorded is None or recorded.files_sha256 is None:
            cause = _UNHASHED_INPUT_REASON if recorded else _NO_INPUT_REASON
            reason = f"its bytes are the totals of these files plus noise, but {cause}"
            return Verdict("other-input", reason, is_conclusive=True)
        return Verdict("identical", is_conclusive=True)

    async def _find_unit(
        self, label: str, files: FileListing, names: list[str], options: ReadOptions
    ) -> list[str]:
        """Return those of the queries `names` to which the unit contributes."""
        if (unit := encode_unit(label, options)) is None:
            return []
        if options.is_summed(self.table):
            arguments = unit, self.table or "", files, options, self.inputs.read_unit_hash_key()
            return names if await asyncio.to_thread(has_summed_unit, *arguments) else []
        totals = await self._compute_totals(files, names, options, create_row_selector(unit))
        return [name for name in names if totals.diagnostics.queries[name].unit_count]


def _explain_mismatch(recorded: TableReading | None, actual: TableReading) -> Verdict:
    """Only the recorded files, register and kernel can show that a reading's release is different."""
    if recorded and recorded.files_sha256 is None:
        return Verdict("other-input", f"these files do not give its bytes, and {_UNHASHED_INPUT_REASON}")
    if recorded and recorded.register_sha256 != actual.register_sha256:
        return Verdict("other-input", "it used another unit_register; name that day's with --unit-register")
    if recorded and recorded.kernel_version != KERNEL_VERSION:
        reason = f"it used kernel {recorded.kernel_version}; replay it with the version that released it"
        return Verdict("other-input", reason)
    reason = "its bytes are not the totals of these files plus the recorded noise"
    if recorded is None:
        reason += f", and {_NO_INPUT_REASON}"
    return Verdict("different", reason, is_conclusive=True)
