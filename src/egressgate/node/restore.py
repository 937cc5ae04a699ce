"""Applies the restart rule to a data directory into which a backup was extracted."""

import os
from pathlib import Path

from egressgate.errors import InputError
from egressgate.storage.derived_state import DATABASE_NAME
from egressgate.storage.files import read_optional_file, sync_directory
from egressgate.storage.interfaces import Disk

# The first and the last file of a backup.
HEADER_FILE_NAME = "backup-header"
MANIFEST_FILE_NAME = "backup-manifest"
PAYLOAD_DIRECTORY_PATTERN = "payloads*"


def require_complete_extraction(data_directory: Path) -> None:
    is_restored = (data_directory / HEADER_FILE_NAME).exists()
    if is_restored and not read_optional_file(data_directory / MANIFEST_FILE_NAME).endswith(b"\n"):
        raise InputError(
            f"data_directory {data_directory} holds only a part of a backup; check the archive with "
            "`egressgate node verify-backup`, and extract it again"
        )


def finish_restore(data_directory: Path, disk: Disk) -> None:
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
        (data_directory / HEADER_FILE_NAME).unlink()
        sync_directory(data_directory)
    (data_directory / MANIFEST_FILE_NAME).unlink(missing_ok=True)
