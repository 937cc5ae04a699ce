"""Refuses table formats, whose transaction log decides which of the data files are current.

Such a directory keeps superseded and deleted rows on disk, so a sum over its files would release them.
"""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from egressgate.errors import InputError
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.store import Store, convert_file_errors

_UUID = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_HIVE_WRITE_ID = r"1?\d{7}"  # Not a date, as in base_20270210.
_HUDI_WRITE_TOKEN = r"(?!\d{4}-\d\d-\d\d_)\d+-\d+-\d+"  # Not a date either.
_FORMATS_BY_LOG_DIRECTORY = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "an Apache Hudi table",
    "_spark_metadata": "a Spark streaming table",
}
_FORMATS_BY_PATH_PATTERN = {
    **{rf"{re.escape(name)}/": label for name, label in _FORMATS_BY_LOG_DIRECTORY.items()},
    r"metadata/[^/]*\.metadata\.json": "an Apache Iceberg table",
    r"manifest/manifest-list-": "an Apache Paimon table",
    # The prefix of a data file is configurable. "part-" is that of Flink's plain files.
    rf"bucket-(\d+|postpone)/(?!part-)[^/]*{_UUID}-\d+\.[^/]+$": "an Apache Paimon table",
    r"_versions/\d+\.manifest": "a Lance table",
    rf"(delete_)?delta_{_HIVE_WRITE_ID}_\d{{7,}}[^/]*/": "a Hive transactional table",
    rf"base_{_HIVE_WRITE_ID}(_v\d+)?/": "a Hive transactional table",
}
_TABLE_PATH = re.compile("/(?:" + "|".join(_FORMATS_BY_PATH_PATTERN) + ")")
# Delta Lake and Spark streaming name their data files as Spark names any part.
_DATA_PATHS_BY_METADATA_DIRECTORY = {
    ".hoodie": re.compile(rf"/{_UUID}(-\d+)?_{_HUDI_WRITE_TOKEN}_\d{{14,17}}\.parquet$"),
    "metadata": re.compile(rf"/\d{{5}}-\d+-{_UUID}(-\d+)*\.parquet$"),
}
_EXPORT_ADVICE = (
    "whose files include superseded and deleted rows; "
    "run `egressgate outcomes import` with --delta or --iceberg for those formats, "
    "or export the current rows to Parquet with the table's own library"
)


def check_table_paths(paths: Iterable[str]) -> None:
    """Raise InputError if one of `paths` is part of a table format's metadata."""
    for path in paths:
        if match := _TABLE_PATH.search(path):
            rest = path[match.start() + 1 :]
            label = next(
                label for pattern, label in _FORMATS_BY_PATH_PATTERN.items() if re.match(pattern, rest)
            )
            raise InputError(
                f"{path[: match.start()]} is {label} (it has {match[0].strip('/')}), {_EXPORT_ADVICE}"
            )


def check_original_files(files: Iterable[tuple[Store, str]]) -> None:
    """Raise InputError if Hive wrote one of `files` before the table around it became transactional."""

    def check_directory(location: tuple[Store, str]) -> None:
        store, directory = location
        with convert_file_errors(f"cannot check whether {directory} is a table"), suppress(PermissionError):
            check_table_paths(f"{directory}/{name}/" for name in store.list_directory_names(directory))

    locations = {(store, posixpath.dirname(path)) for store, path in files}
    map_requests(check_directory, list(locations), all(store.is_local for store, _ in locations))


def check_data_file_names(denied_paths: Iterable[str], paths: Iterable[str]) -> None:
    """Raise InputError if one of `paths` is named as a data file of a table with a denied metadata path."""
    roots = defaultdict(list)
    for root, name in map(posixpath.split, denied_paths):
        if name in _DATA_PATHS_BY_METADATA_DIRECTORY:
            roots[name].append(posixpath.join(root, ""))
    for path in paths if roots else ():
        for name, prefixes in roots.items():
            if _DATA_PATHS_BY_METADATA_DIRECTORY[name].search(path) and path.startswith(tuple(prefixes)):
                raise InputError(
                    f"{path}: permission to look for {name!r} above this file is denied, "
                    f"and its name is that of a file in a table, {_EXPORT_ADVICE}"
                )


def check_enclosing_directories(store: Store, directories: Iterable[str]) -> list[str]:
    """Raise InputError if one of `directories` is a table or is inside one.

    Return the metadata paths for which permission is denied.
    """
    metadata_paths = set()
    for directory in set(directories):
        while directory.strip("/"):
            metadata_paths |= {f"{directory}/{name}" for name in _FORMATS_BY_LOG_DIRECTORY}
            directory, name = posixpath.split(directory)
            if name == "data" and directory:
                metadata_paths.add(f"{directory.rstrip('/')}/metadata")

    def check_metadata_path(path: str) -> str | None:
        # Credentials may be limited to one prefix of a bucket. After any other error, the answer is unknown.
        with (
            convert_file_errors(f"cannot check whether {path} is a table's metadata"),
            suppress(FileNotFoundError, NotADirectoryError),
        ):
            try:
                if path.endswith("/metadata"):
                    check_table_paths(f"{path}/{name}" for name in store.list_file_names(path))
                elif store.is_directory(path):
                    check_table_paths([f"{path}/"])
            except PermissionError:
                return path
        return None

    return list(filter(None, map_requests(check_metadata_path, sorted(metadata_paths), store.is_local)))
