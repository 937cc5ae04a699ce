"""Remembers the files that each day's release was computed from, to report rows that arrive after it.

The records only raise alerts. Without one, a day's files are compared with their first listing.
"""

import datetime
import logging
from collections.abc import Collection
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


class SentDays:
    """With `path`, the records outlast the process. Every method blocks."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._versions: dict[datetime.date, FileVersions] = {}
        try:
            with suppress(FileNotFoundError):
                if path is not None:
                    self._versions = msgspec.json.decode(path.read_bytes(), type=_SentDaysFile).file_versions
        except (OSError, ValueError) as error:
            logger.warning(
                "cannot read %s, so earlier changes to sent days are not reported: %s", path, error
            )

    def retain_days(self, windows: Collection[datetime.date]) -> None:
        self._store_versions({window: each for window, each in self._versions.items() if window in windows})

    def record_day(self, window: datetime.date, versions: FileVersions) -> bool:
        """Return whether `versions` has a new or replaced file. Deleting a sent day's files is normal."""
        recorded_versions = self._versions.get(window, versions)
        has_new_file = not versions <= recorded_versions
        self._store_versions(self._versions | {window: versions if has_new_file else recorded_versions})
        return has_new_file

    def _store_versions(self, versions: dict[datetime.date, FileVersions]) -> None:
        is_changed, self._versions = versions != self._versions, versions
        if is_changed and self._path is not None:
            try:
                write_file(
                    self._path, msgspec.json.encode(_SentDaysFile(file_versions=versions)), is_secret=True
                )
            except (OSError, InputError) as error:
                # A read-only directory must not stop releases.
                logger.info("cannot write %s, so its records end with the process: %s", self._path, error)
