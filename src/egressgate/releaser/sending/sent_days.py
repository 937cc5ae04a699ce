"""Remembers each day's files and queries at its release, to report late rows and omitted queries.

The records only raise alerts. Without one, a day is compared with its first listing and the current plan.
"""

import datetime
import logging
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.sources.day_directories import FileVersions
from egressgate.storage.files import write_file

SENT_DAYS_FILE_NAME = "sent-days.json"

logger = logging.getLogger(__name__)


class _SentDaysFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    file_versions: dict[datetime.date, FileVersions]
    unreleased_queries: dict[datetime.date, frozenset[str]] = {}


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
        self._store_records(file_versions={window: versions[window] for window in versions.keys() & windows})

    def record_day(self, window: datetime.date, versions: FileVersions) -> bool:
        """Return whether `versions` has a new or replaced file. Deleting a sent day's files is normal."""
        recorded_versions = self._records.file_versions.get(window, versions)
        has_new_file = not versions <= recorded_versions
        update = {window: versions if has_new_file else recorded_versions}
        self._store_records(file_versions=self._records.file_versions | update)
        return has_new_file

    def get_unreleased_queries(self) -> Mapping[datetime.date, frozenset[str]]:
        return self._records.unreleased_queries

    def record_unreleased_queries(self, queries: dict[datetime.date, frozenset[str]]) -> None:
        self._store_records(unreleased_queries=queries)

    def _store_records(self, **changes: object) -> None:
        records = msgspec.structs.replace(self._records, **changes)
        is_changed, self._records = records != self._records, records
        if is_changed and self._path is not None:
            try:
                write_file(self._path, msgspec.json.encode(records), is_secret=True)
            except (OSError, InputError) as error:
                # A read-only directory must not stop releases.
                logger.warning("cannot write %s, so its records end with the process: %s", self._path, error)
