"""Applies the restart rule to a data directory into which a backup was extracted."""

import contextlib
import os
from pathlib import Path

from egressgate.errors import InputError
from egressgate.storage.derived_state import DATABASE_NAME
from egressgate.storage.files import read_optional_file, sync_directory, write_state_file
from egressgate.storage.interfaces import Disk

# The first and the last file of a backup.
HEADER_FILE_NAME = "backup-header"
MANIFEST_FILE_NAME = "backup-manifest"
PAYLOAD_DIRECTORY_PATTERN = "payloads*"
# The restore record: the POSIX time of the node's first start after a restore, in seconds. Empty means none.
RESTORE_TIME_FILE_NAME = "restore-time"
_MAX_TIME_SIZE_BYTES = 16
_MAX_TIME_SECONDS = 10**_MAX_TIME_SIZE_BYTES - 1


def require_complete_extraction(data_directory: Path) -> None:
    is_restored = (data_directory / HEADER_FILE_NAME).exists()
    if is_restored and not read_optional_file(data_directory / MANIFEST_FILE_NAME).endswith(b"\n"):
        raise InputError(
            f"data_directory {data_directory} holds only a part of a backup; check the archive with "
            "`egressgate node verify-backup`, and extract it again"
        )


def finish_restore(data_directory: Path, disk: Disk, time_seconds: float) -> None:
    """Make a restored node unverified. Each step can be repeated until the header is deleted."""
    if (data_directory / HEADER_FILE_NAME).exists():
        require_complete_extraction(data_directory)
        # Within one boot, the marker outlives the data directory, and an idle node's log still matches it.
        disk.delete_marker()
        disk.delete_database(DATABASE_NAME)
        # `tar` syncs nothing, and a node takes a payload file's final name as proof that it is durable.
        for directory in data_directory.glob(f"{PAYLOAD_DIRECTORY_PATTERN}/"):
            for path in filter(Path.is_file, directory.iterdir()):
                with path.open("rb") as file:
                    os.fsync(file.fileno())
            sync_directory(directory)
        write_state_file(data_directory / RESTORE_TIME_FILE_NAME, b"%d" % time_seconds)
        (data_directory / HEADER_FILE_NAME).unlink()
        sync_directory(data_directory)
    (data_directory / MANIFEST_FILE_NAME).unlink(missing_ok=True)


def read_restore_time(disk: Disk) -> int | None:
    """Return None unless the node has a restore record."""
    return read_time_file(disk, RESTORE_TIME_FILE_NAME)


def read_time_file(disk: Disk, file_name: str) -> int | None:
    """Return None if the file is absent or empty. A damaged one has the latest possible time."""
    if not disk.has_file(file_name):
        return None
    with contextlib.closing(disk.open_file(file_name)) as file:
        content = file.read_with_zero_fill(0, _MAX_TIME_SIZE_BYTES)
    if not content:
        return None
    return int(content) if content.isdigit() else _MAX_TIME_SECONDS


async def clear_restore_time(disk: Disk) -> None:
    with contextlib.closing(disk.open_file(RESTORE_TIME_FILE_NAME)) as file:
        file.truncate(0)
        await file.sync()
