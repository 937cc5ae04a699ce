"""Records the files of each run of `egressgate release`, so that `releaser serve` can report late ones.

A record precedes its request, which can take effect without a reply. The gate knows which run it committed,
unless it was refilled from its shard, so a run that gets a logged reply adds that release to its record.
"""

import datetime
import logging
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.releaser.config import ReleaserConfig, ScheduleConfig
from egressgate.releaser.sources.day_directories import DayDirectories, FileVersions
from egressgate.releaser.stores.store import FileEntry
from egressgate.storage.files import hold_directory_lock, write_state_file

MAX_WINDOW_ATTEMPT_COUNT = 8  # The committed run is among the last, because later runs are not recorded.

logger = logging.getLogger(__name__)


class ManualAttempt(msgspec.Struct, frozen=True, kw_only=True):
    attempt_id: Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
    file_versions: FileVersions
    first_release: tuple[int, str] | None = None  # The index and `payload_sha256` of the first that it made.
    read_files_sha256: str | None = (
        None  # Of the versions that the scheduler summed, which a manifest selects.
    )


class _ManualDaysFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[3] = 3
    attempts: dict[datetime.date, list[ManualAttempt]]  # Oldest first.


def get_manual_days_file(config: ReleaserConfig) -> Path:
    """Several sites may share its directory."""
    return config.tls.ca_file.with_name(f"manual-days-{quote(config.site, safe='')}.json")


def read_manual_attempts(path: Path | None) -> dict[datetime.date, list[ManualAttempt]]:
    try:
        with suppress(FileNotFoundError):
            if path is not None:
                return msgspec.json.decode(path.read_bytes(), type=_ManualDaysFile).attempts
    except (OSError, ValueError) as error:
        logger.warning("cannot read %s, so its records of manual releases are ignored: %s", path, error)
    return {}


def record_manual_attempt(
    path: Path,
    schedule: ScheduleConfig,
    window: datetime.date,
    attempt_id: bytes,
    entries: list[FileEntry],
    today: datetime.date,
) -> None:
    """Record those `entries` that are in the directory of `window`. A failure raises nothing."""
    try:
        versions = DayDirectories(schedule.get_location()).select_versions(window, entries)
    except InputError:
        return  # `releaser serve` reports an invalid location.
    # The newest due window is up to 2 days before `today`.
    oldest_window = today - datetime.timedelta(days=schedule.catch_up_days + 2)
    if versions is None or window < oldest_window:
        return
    attempt = ManualAttempt(attempt_id=attempt_id, file_versions=versions.without_change_times)
    try:
        with hold_directory_lock(path.parent):
            attempts = {day: each for day, each in read_manual_attempts(path).items() if day >= oldest_window}
            others = [each for each in attempts.get(window, ()) if each != attempt]
            attempts[window] = [*others, attempt][-MAX_WINDOW_ATTEMPT_COUNT:]
            write_state_file(path, msgspec.json.encode(_ManualDaysFile(attempts=attempts)), is_secret=True)
    except (OSError, InputError) as error:
        logger.warning("cannot write %s, so it lacks the files of window %s: %s", path, window, error)


def record_first_release(
    path: Path, window: datetime.date, attempt_id: bytes, first_release: tuple[int, str]
) -> None:
    """Add `first_release` to the record of `attempt_id`, if there is one. A failure raises nothing."""
    try:
        with hold_directory_lock(path.parent):
            attempts = read_manual_attempts(path)
            if any(each.attempt_id == attempt_id for each in attempts.get(window, ())):
                attempts[window] = [
                    replace(each, first_release=first_release) if each.attempt_id == attempt_id else each
                    for each in attempts[window]
                ]
                encoded_file = msgspec.json.encode(_ManualDaysFile(attempts=attempts))
                write_state_file(path, encoded_file, is_secret=True)
    except (OSError, InputError) as error:
        logger.warning("cannot write %s, so it lacks the release of window %s: %s", path, window, error)
