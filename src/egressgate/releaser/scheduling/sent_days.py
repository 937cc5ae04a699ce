"""Remembers each day's files and queries at its release, to report late rows and omitted queries.

The records only raise alerts. Without one, a day is compared with its first listing and the current plan.
"""

import datetime
import logging
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeVar
from urllib.parse import quote

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.sending.manual_days import MAX_WINDOW_ATTEMPT_COUNT, ManualAttempt
from egressgate.releaser.sources.day_directories import FileVersions
from egressgate.storage.files import write_state_file

Record = TypeVar("Record")

logger = logging.getLogger(__name__)


class _SentDaysFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    file_versions: dict[datetime.date, FileVersions]
    unreleased_queries: dict[datetime.date, frozenset[str]] = {}
    changed_windows: frozenset[datetime.date] = frozenset()
    change_times_seconds: dict[datetime.date, float] = {}  # Of the last change that was found in each.
    # The scheduler's own readings of each day, oldest first, until the committed one is known.
    readings: dict[datetime.date, list[ManualAttempt]] = {}


class SentDays:
    """With `path`, the records outlast the process. Every update blocks."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._records = _SentDaysFile(file_versions={})
        try:
            with suppress(FileNotFoundError):
                if path is not None:
                    self._records = msgspec.json.decode(path.read_bytes(), type=_SentDaysFile)
        except (OSError, ValueError) as error:
            logger.warning(
                "cannot read %s, so earlier changes to sent days are not reported: %s", path, error
            )

    def retain_days(
        self, windows: Collection[datetime.date], sent_windows: Collection[datetime.date]
    ) -> None:
        """Keep the readings of `windows`, and the other records of `sent_windows`."""
        records = self._records
        self._store_records(
            file_versions=_select_windows(records.file_versions, sent_windows),
            changed_windows=records.changed_windows.intersection(sent_windows),
            change_times_seconds=_select_windows(records.change_times_seconds, sent_windows),
            readings=_select_windows(records.readings, windows),
        )

    def get_file_versions(self) -> Mapping[datetime.date, FileVersions]:
        return self._records.file_versions

    def record_day(self, window: datetime.date, versions: FileVersions) -> None:
        readings = self._records.readings
        self._store_records(
            file_versions=self._records.file_versions | {window: versions},
            readings=_select_windows(readings, readings.keys() - {window}),
        )

    def get_readings(self, window: datetime.date) -> list[ManualAttempt]:
        return self._records.readings.get(window, [])

    def record_reading(self, window: datetime.date, reading: ManualAttempt) -> ManualAttempt:
        """Return the record whose attempt ID the request must have. Readings of the same files share one."""
        readings = self.get_readings(window)
        reading = next(
            (
                each
                for each in readings
                if each == msgspec.structs.replace(reading, attempt_id=each.attempt_id)
            ),
            reading,
        )
        readings = [*(each for each in readings if each != reading), reading][-MAX_WINDOW_ATTEMPT_COUNT:]
        self._store_records(readings=self._records.readings | {window: readings})
        return reading

    def get_changed_windows(self) -> frozenset[datetime.date]:
        return self._records.changed_windows

    def list_recent_changes(self, start_time_seconds: float) -> set[datetime.date]:
        """Return the windows in which a change was found after `start_time_seconds`."""
        times = self._records.change_times_seconds
        return {window for window, time_seconds in times.items() if time_seconds > start_time_seconds}

    def record_change(self, window: datetime.date, time_seconds: float) -> None:
        self._store_records(
            changed_windows=self._records.changed_windows | {window},
            change_times_seconds=self._records.change_times_seconds | {window: time_seconds},
        )

    def get_unreleased_queries(self) -> Mapping[datetime.date, frozenset[str]]:
        return self._records.unreleased_queries

    def record_unreleased_queries(self, queries: dict[datetime.date, frozenset[str]]) -> None:
        self._store_records(unreleased_queries=queries)

    def _store_records(self, **changes: object) -> None:
        records = msgspec.structs.replace(self._records, **changes)
        is_changed, self._records = records != self._records, records
        if is_changed and self._path is not None:
            try:
                write_state_file(self._path, msgspec.json.encode(records), is_secret=True)
            except (OSError, InputError) as error:
                # A read-only directory must not stop releases.
                logger.warning("cannot write %s, so its records end with the process: %s", self._path, error)


def _select_windows(
    records: Mapping[datetime.date, Record], windows: Collection[datetime.date]
) -> dict[datetime.date, Record]:
    return {window: record for window, record in records.items() if window in windows}


def prepare_sent_days_file(directory: Path, site: str) -> Path:
    """Several sites may share `directory`. The first takes over the file of 0.3.0, which names no site."""
    path = directory / f"sent-days-{quote(site, safe='')}.json"
    with suppress(OSError):  # `SentDays` reports a directory that it cannot use.
        if not path.exists():
            (directory / "sent-days.json").rename(path)
    return path
