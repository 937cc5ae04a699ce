"""Remembers each day's files and queries at its release, to report late rows and omitted queries.

The records only raise alerts. Without one, a day is compared with its first listing and the current plan.
"""

import datetime
import logging
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal
from urllib.parse import quote

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.sources.day_directories import FileVersions
from egressgate.storage.files import write_state_file

logger = logging.getLogger(__name__)


class _SentDaysFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    file_versions: dict[datetime.date, FileVersions]
    unreleased_queries: dict[datetime.date, frozenset[str]] = {}
    changed_windows: frozenset[datetime.date] = frozenset()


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

    def retain_days(self, windows: Collection[datetime.date]) -> None:
        versions = self._records.file_versions
        self._store_records(
            file_versions={window: versions[window] for window in versions.keys() & windows},
            changed_windows=self._records.changed_windows.intersection(windows),
        )

    def get_file_versions(self) -> Mapping[datetime.date, FileVersions]:
        return self._records.file_versions

    def record_day(self, window: datetime.date, versions: FileVersions) -> None:
        self._store_records(file_versions=self._records.file_versions | {window: versions})

    def get_changed_windows(self) -> frozenset[datetime.date]:
        return self._records.changed_windows

    def record_change(self, window: datetime.date) -> None:
        self._store_records(changed_windows=self._records.changed_windows | {window})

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


def prepare_sent_days_file(directory: Path, site: str) -> Path:
    """Several sites may share `directory`. The first takes over the file of 0.3.0, which names no site."""
    path = directory / f"sent-days-{quote(site, safe='')}.json"
    with suppress(OSError):  # `SentDays` reports a directory that it cannot use.
        if not path.exists():
            (directory / "sent-days.json").rename(path)
    return path
