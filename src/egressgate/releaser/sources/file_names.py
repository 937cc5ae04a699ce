"""What the name of a file or directory says about the rows in it. No I/O."""

import posixpath
import re
from functools import lru_cache
from typing import Literal
from urllib.parse import unquote

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import ROW_PART_SUFFIX, SUMMED_PART_SUFFIX, TABLE_PART_SUFFIX
from egressgate.releaser.stores.marker import MARKER_FILE_NAME
from egressgate.releaser.stores.table_paths import TABLES_DIRECTORY_NAME

# Only a summed table lists an "unknown" file, and no reader gets it.
FileFormat = Literal["parquet", "arrow", "jsonl", "csv", "egrows", "egtable", "egsum", "unknown"]

_FORMATS_BY_SUFFIX: dict[str, FileFormat] = {
    **dict.fromkeys((".parquet", ".parq", ".pq"), "parquet"),
    **dict.fromkeys((".arrow", ".arrows", ".feather", ".ipc"), "arrow"),
    **dict.fromkeys((".jsonl", ".ndjson", ".json"), "jsonl"),
    **dict.fromkeys((".csv", ".tsv", ".txt"), "csv"),
    ROW_PART_SUFFIX: "egrows",
    TABLE_PART_SUFFIX: "egtable",
    SUMMED_PART_SUFFIX: "egsum",
}
_CODECS_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_TEMPORARY_SUFFIXES = (".tmp", ".temp", ".part", ".partial", ".inprogress", ".crdownload", "._copying_", "~")

_ALGORITHMS = ("md5", "sha1", "sha256", "sha512")
_ALGORITHM = f"({'|'.join(_ALGORITHMS)})"
CHECKSUM_NAME = re.compile(rf"{_ALGORITHM}sums(?:\.txt)?$|(.+)\.{_ALGORITHM}$", re.IGNORECASE)
COMMIT_MARKER_NAME = re.compile(r"_(started|committed)_\d+")
PARQUET_SUMMARY_NAME = re.compile("_metadata")
REDSHIFT_MANIFEST_NAME = re.compile(".*manifest")  # After the prefix that UNLOAD gives each file.
ATHENA_MANIFEST_NAME = re.compile(r"[0-9a-f-]{36}-manifest\.csv")  # After the query's ID.
# The lists that can be found without the permission to list their directory.
FIXED_LIST_NAMES = {MARKER_FILE_NAME, "_metadata", "manifest"} | {
    name + suffix
    for algorithm in _ALGORITHMS
    for name in (f"{algorithm}sums", f"{algorithm.upper()}SUMS")
    for suffix in ("", ".txt")
}

# The only files that a directory may hold beside its outcomes: a release cannot be repeated with more rows.
_IGNORED_NAME = re.compile(
    rf"""{MARKER_FILE_NAME} | _(started|committed)_(vacuum)?\d+    # Commit markers of Hadoop and Databricks.
    | _metadata | _common_metadata                                 # Copies of Parquet footers.
    | {REDSHIFT_MANIFEST_NAME.pattern} | {ATHENA_MANIFEST_NAME.pattern}
    | .+\.(csv|txt)\.metadata | [0-9a-f-]{{36}}\.metadata          # Athena's description of the columns.
    | .*_\$folder\$ | \.keep | \.gitkeep | readme(\.md|\.txt)?     # Directory markers and descriptions.
    | \.ds_store | \._.+ | thumbs\.db | desktop\.ini               # Metadata of macOS and Windows.
    | .+\.(crc|md5|sha1|sha256|sha512) | (md5|sha1|sha256|sha512)sums(\.txt)?
    | \.[0-9a-f]{{32}}\.tmp                                        # What OutcomeWriter has not published.
    """,
    re.VERBOSE | re.IGNORECASE,
)
# What file managers and browsers add to the name of a second copy.
_COPY_AFFIX = re.compile(r"^copy of |( ?\(\d+\)|( -)? copy( \d+| \(\d+\))?| \(copy\))$", re.IGNORECASE)
# The value ends its path's component, or the path at the start of a message.
_PARTITION_VALUE = re.compile(r"(/[^/=]*=)[^/]*?(?=/|: [^/]*\Z|\Z)")


def redact_partition_values(text: str) -> str:
    """Remove the cells from the paths in `text`."""
    return _PARTITION_VALUE.sub(r"\1***", text)


def is_ignored_path(path: str) -> bool:
    return _IGNORED_NAME.fullmatch(path.rpartition("/")[2]) is not None


def is_list_name(name: str) -> bool:
    """Return whether a sidecar with this name can describe several outcome files."""
    if CHECKSUM_NAME.fullmatch(name):
        return not has_outcome_suffix(name.rpartition(".")[0])
    patterns = COMMIT_MARKER_NAME, REDSHIFT_MANIFEST_NAME, ATHENA_MANIFEST_NAME
    return name in FIXED_LIST_NAMES or any(pattern.fullmatch(name) for pattern in patterns)


def list_checksum_names(name: str) -> list[str]:
    """Return the names of the sidecars that can hold the checksum of the file `name` alone."""
    return [f".{name}.crc", *(f"{name}.{algorithm}" for algorithm in _ALGORITHMS)]


def has_outcome_suffix(path: str) -> bool:
    return is_known_suffix(split_file_name(path)[1]) and not is_ignored_path(path)


def list_hidden_names(relative_path: str) -> tuple[str, ...]:
    """Return the names in a path that mark its file as hidden or unfinished."""
    directory, _, file_name = relative_path.rpartition("/")
    return _list_hidden_directories(directory) + ((file_name,) if _is_hidden_name(file_name) else ())


@lru_cache(maxsize=1024)
def _list_hidden_directories(relative_path: str) -> tuple[str, ...]:
    return tuple(
        name
        for name in relative_path.split("/")
        # The name of a Hive partition ends in a cell, and no cell may hold a day back.
        if name != TABLES_DIRECTORY_NAME and ("=" not in name or name[0] == ".") and _is_hidden_name(name)
    )


def _is_hidden_name(name: str) -> bool:
    return name.startswith((".", "_")) or name.lower().endswith(_TEMPORARY_SUFFIXES)


def split_file_name(name: str) -> tuple[str, str, str | None]:
    """Return the stem, the lower-case format suffix and the compression codec."""
    stem, _, suffix = name.rpartition(".")
    if f".{suffix}" in _FORMATS_BY_SUFFIX and stem[-1:] not in "./":  # `splitext` is five times slower.
        return stem, f".{suffix}", None
    stem, suffix = posixpath.splitext(name)
    if (codec := _CODECS_BY_SUFFIX.get(suffix.lower())) is not None:
        stem, suffix = posixpath.splitext(stem)
    return stem, suffix.lower(), codec


def is_known_suffix(suffix: str) -> bool:
    return suffix in _FORMATS_BY_SUFFIX


def get_suffix_format(suffix: str) -> FileFormat:
    if not is_known_suffix(suffix):
        raise InputError(
            "unknown format; name the file .parquet, .arrow, .jsonl or .csv, or move it out of the directory"
        )
    return _FORMATS_BY_SUFFIX[suffix]


def remove_copy_affix(stem: str) -> str:
    return _COPY_AFFIX.sub("", stem) if "(" in stem or "copy" in stem.lower() else stem


@lru_cache(maxsize=1024)
def parse_partition_values(directory: str) -> dict[str, str | None]:
    """Return the Hive partition columns, such as verdict=accepted, in `directory`. The innermost wins."""
    return dict(_parse_partition(name) for name in directory.split("/") if "=" in name)


def _parse_partition(name: str) -> tuple[str, str | None]:
    import pyarrow as pa  # OutcomeWriter imports this module, and needs no pyarrow.
    import pyarrow.dataset as ds  # The import takes 25 ms, which only a partitioned directory pays.

    key = unquote(name.partition("=")[0])
    try:
        expression = ds.HivePartitioning(pa.schema([(key, pa.string())])).parse(f"{name}/")
    except (pa.ArrowInvalid, UnicodeError):
        return key, None  # The cell is not UTF-8 text, so it is skipped like a null.
    return key, ds.get_partition_keys(expression).get(key)
