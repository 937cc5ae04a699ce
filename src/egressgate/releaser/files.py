"""Finds outcome files, on a local disk or in an object store, and determines their formats."""

import os
import posixpath
from collections.abc import Iterable
from dataclasses import dataclass
from os import PathLike
from pathlib import PurePosixPath
from typing import Literal

import pyarrow as pa
from pyarrow.fs import FileInfo, FileSelector, FileSystem, FileType, LocalFileSystem

from egressgate.errors import InputError, NotFoundError

MAX_FILE_COUNT = 1_000_000

Location = str | PathLike[str]
FileFormat = Literal["parquet", "arrow", "jsonl", "csv"]

_FORMATS_BY_SUFFIX: dict[str, FileFormat] = {
    **dict.fromkeys((".parquet", ".parq", ".pq"), "parquet"),
    **dict.fromkeys((".arrow", ".arrows", ".feather", ".ipc"), "arrow"),
    **dict.fromkeys((".jsonl", ".ndjson", ".json"), "jsonl"),
    **dict.fromkeys((".csv", ".tsv", ".txt"), "csv"),
}
_CODECS_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}

# A directory may hold these beside its outcomes. Any other unknown file is an error, because a release that
# omitted it could not be repeated.
_IGNORED_PREFIXES = (".", "_")
_IGNORED_SUFFIXES = (".tmp", ".part", ".partial", ".crc", ".sha256", ".md", ".txt", ".log", ".toml")

_LOCAL_FILESYSTEM = LocalFileSystem()


@dataclass(frozen=True)
class OutcomeFile:
    filesystem: FileSystem
    path: str
    size_bytes: int
    format: FileFormat
    codec: str | None

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, LocalFileSystem)

    def open_stream(self) -> pa.NativeFile:
        """Open the decompressed content for sequential reading."""
        return self.filesystem.open_input_stream(self.path, compression=self.codec)

    def open_random_access(self) -> pa.NativeFile:
        if self.codec is not None:
            raise InputError(f"{self.format} files compress their own columns; remove the {self.codec} layer")
        return self.filesystem.open_input_file(self.path)


def resolve_location(location: Location) -> tuple[FileSystem, str]:
    """Split a local path, or a URI such as s3://bucket/prefix, into a file system and a path inside it."""
    text = os.fspath(location)
    try:
        if "://" not in text:
            return _LOCAL_FILESYSTEM, os.path.realpath(text)
        filesystem, path = FileSystem.from_uri(text)
    except (OSError, ValueError, RuntimeError) as error:
        raise InputError(f"invalid outcome location: {error}") from None
    return filesystem, path


def find_outcome_files(locations: Location | Iterable[Location]) -> list[OutcomeFile]:
    """List the named files and the files under the named directories. A file named twice is listed once."""
    files = []
    for location in [locations] if isinstance(locations, str | PathLike) else locations:
        filesystem, path = resolve_location(location)
        try:
            info = filesystem.get_file_info(path)
            if info.type == FileType.Directory:
                found = list_outcome_files(filesystem, path)
            elif info.type == FileType.File:
                found = [_describe_file(filesystem, info, PurePosixPath(location).name)]
            else:
                raise NotFoundError(f"{location}: no such file or directory")
        except OSError as error:
            raise InputError(f"{location}: {error}") from None
        if not found:
            raise InputError(f"{location}: the directory holds no outcome files")
        files += found
    if not files:
        raise InputError("no outcome files were named")
    return _remove_duplicates(files) if len(files) > 1 else files


def list_outcome_files(filesystem: FileSystem, directory: str) -> list[OutcomeFile]:
    """List the outcome files under `directory`, recursively and sorted by path."""
    infos = filesystem.get_file_info(FileSelector(directory, recursive=True))
    if len(infos) > MAX_FILE_COUNT:
        raise InputError(
            f"{directory}: the directory has {len(infos)} entries; the limit is {MAX_FILE_COUNT}"
        )
    return _remove_duplicates(
        _describe_file(filesystem, info, info.base_name)
        for info in sorted(infos, key=lambda info: info.path)
        if info.type != FileType.Directory and not _is_ignored(posixpath.relpath(info.path, directory))
    )


def _remove_duplicates(files: Iterable[OutcomeFile]) -> list[OutcomeFile]:
    return list(
        {os.path.realpath(file.path) if file.is_local else file.path: file for file in files}.values()
    )


def _is_ignored(relative_path: str) -> bool:
    return relative_path.lower().endswith(_IGNORED_SUFFIXES) or any(
        part.startswith(_IGNORED_PREFIXES) for part in relative_path.split("/")
    )


def _describe_file(filesystem: FileSystem, info: FileInfo, name: str) -> OutcomeFile:
    stem, suffix = posixpath.splitext(name.lower())
    codec = _CODECS_BY_SUFFIX.get(suffix)
    if codec is not None:
        suffix = posixpath.splitext(stem)[1]
    if suffix not in _FORMATS_BY_SUFFIX:
        raise InputError(
            f"{info.path}: unknown format; name the file .parquet, .arrow, .jsonl or .csv, "
            "or start its name with _ to exclude it from a directory"
        )
    return OutcomeFile(filesystem, info.path, info.size or 0, _FORMATS_BY_SUFFIX[suffix], codec)
