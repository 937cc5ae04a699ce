"""Refuses table formats, whose transaction log decides which of the data files are current.

Such a directory keeps superseded and deleted rows on disk, so a sum over its files would release them.
"""

import posixpath
import re
from collections.abc import Collection, Iterable
from contextlib import suppress

import msgspec
from pyarrow.fs import FileSelector, FileSystem, FileType

from egressgate.errors import InputError

_FORMATS_BY_LOG_DIRECTORY = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "an Apache Hudi table",
    "_spark_metadata": "a Spark streaming table",
}
_FORMATS_BY_PATH_PATTERN = {
    **{rf"{re.escape(name)}/": label for name, label in _FORMATS_BY_LOG_DIRECTORY.items()},
    r"metadata/[^/]*\.metadata\.json": "an Apache Iceberg table",
    r"manifest/manifest-list-": "an Apache Paimon table",
    r"_versions/\d+\.manifest": "a Lance table",
    r"(delete_)?delta_\d{7,}_\d{7,}[^/]*/|base_\d{7,}(_v\d+)?/": "a Hive transactional table",
}
_TABLE_PATH = re.compile("/(?:" + "|".join(_FORMATS_BY_PATH_PATTERN) + ")")
_COMMIT_MARKER_NAME = re.compile(r"_committed_\d+")
_MAX_COMMIT_MARKER_SIZE_BYTES = 64 * 2**20


class _CommitMarker(msgspec.Struct):
    added: list[str] = []
    removed: list[str] = []


def check_table_paths(paths: Iterable[str]) -> None:
    """Raise InputError if one of `paths` is part of a table format's metadata."""
    for path in paths:
        if match := _TABLE_PATH.search(path):
            rest = path[match.start() + 1 :]
            label = next(
                label for pattern, label in _FORMATS_BY_PATH_PATTERN.items() if re.match(pattern, rest)
            )
            raise InputError(
                f"{path[: match.start()]} is {label} (it has {match[0].strip('/')}), whose files include "
                "superseded and deleted rows; export the current rows to Parquet with the table's own library"
            )


def check_enclosing_directories(filesystem: FileSystem, directory: str, checked: set[str]) -> None:
    """Raise InputError if `directory` is inside a table. `checked` collects the directories that passed."""
    while directory.strip("/") and directory not in checked:
        checked.add(directory)
        parent, name = posixpath.split(directory)
        with suppress(OSError):  # Credentials may be limited to one prefix of a bucket.
            infos = filesystem.get_file_info([f"{directory}/{log}" for log in _FORMATS_BY_LOG_DIRECTORY])
            check_table_paths(f"{info.path}/" for info in infos if info.type == FileType.Directory)
            if name == "data" and parent:
                selector = FileSelector(f"{parent.rstrip('/')}/metadata", allow_not_found=True)
                check_table_paths(info.path for info in filesystem.get_file_info(selector))
        directory = parent


def check_commit_markers(
    filesystem: FileSystem, data_paths: Collection[str], other_paths: Iterable[str]
) -> None:
    """Raise InputError unless the files that Databricks wrote are those that its commit markers list."""
    added: set[str] = set()
    removed: set[str] = set()
    directories = set()
    for path in other_paths:
        directory, name = posixpath.split(path)
        if name.startswith(("_started_", "_committed_")):
            directories.add(directory)
        if _COMMIT_MARKER_NAME.fullmatch(name):
            with filesystem.open_input_stream(path) as stream:
                try:
                    marker = msgspec.json.decode(
                        stream.read(_MAX_COMMIT_MARKER_SIZE_BYTES), type=_CommitMarker
                    )
                except (ValueError, RecursionError):
                    raise InputError(f"{path} is not a valid Databricks commit marker") from None
            added.update(f"{directory}/{name}" for name in marker.added)
            removed.update(f"{directory}/{name}" for name in marker.removed)
    if not directories:
        return
    written = {
        path
        for path in data_paths
        if path in added or path in removed or ("-tid-" in path and posixpath.dirname(path) in directories)
    }
    if mismatched := written ^ (added - removed):
        path = min(mismatched)
        state = "is uncommitted or superseded" if path in written else "is missing"
        raise InputError(f"{path} {state}, according to the Databricks _committed_ markers beside it")
