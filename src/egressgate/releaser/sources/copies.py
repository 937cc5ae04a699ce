"""Finds outcome files that may hold the same rows as another, which would then be counted twice."""

import hashlib
import posixpath
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.sources.concurrency import map_requests
from egressgate.releaser.sources.file_names import remove_copy_affix, split_file_name
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import Prefetcher

_SAMPLE_SIZE_BYTES, _BLOCK_SIZE_BYTES = 4096, 2**18
# Separate calls of OutcomeWriter can write the same few rows. It gives each such part a random name.
_GENERATED_NAME_PATTERN = re.compile(r"[0-9a-f]{32}\.(egrows|egtable|jsonl|parquet)")
# A name for a run of the exporter, as in the partitions attempt=2, dag_run_id=7 or exported_at=TIME.
_RUN_NAME = (
    "(attempt|try|retry|run|rerun|job|execution|export|load|snapshot)"
    "(ed)?[ _-]?(id|uuid|no|num|number|at|date|time|timestamp|ts)?"
)
_RUN_PARTITION_PATTERN = re.compile(rf"(.*[ _-])?{_RUN_NAME}", re.IGNORECASE)
# In a path: such a name with its value, or the UUID that Spark and pyarrow give all parts of one write.
_RUN_LABEL_PATTERN = re.compile(
    rf"(?<![a-z]){_RUN_NAME}(?![a-z])(=[^/]*|[ _-]?\d+)?|[0-9a-f]{{8}}(-?[0-9a-f]{{4}}){{6}}", re.IGNORECASE
)
_MAX_COINCIDENT_ROW_COUNT = 9
_MIN_REPEATED_PART_UNIT_COUNT, _MIN_REPEATED_EXPORT_UNIT_COUNT = 10, 100
_MIN_WHOLE_DAY_PART_UNIT_COUNT = 3


def check_copy_names(files: Sequence[OutcomeFile]) -> None:
    """Raise InputError if the name of a file marks it as a copy or a conversion of another."""
    for group in _group_files([files], _get_original_stem):
        _check_related_names(group)


def find_equal_files(
    row_counts: Mapping[OutcomeFile, int],
    boundary_unit_hashes: Mapping[OutcomeFile, Hashable],
    read_unit_hashes: Callable[[OutcomeFile, int], set[int]],
    column_names: Collection[str],
) -> Iterator[Anomaly]:
    """Yield an Anomaly for each group of files that have rows and the same bytes.

    One unit's rows can decide whether two files of a few units are equal, so an unattended pass can neither
    refuse the day nor leave one of the files out. Equal files of many units are an export that was repeated,
    and raise InputError, also if the export has many small parts. `read_unit_hashes` may stop at a limit.

    Files are no copies if they differ in a partition. One that names a run of the exporter, and is not among
    the `column_names` that the plan reads, excuses only few units.
    """

    def get_key(file: OutcomeFile) -> Hashable:
        name, row_count = posixpath.basename(file.path), row_counts[file]
        is_own_part = row_count <= _MAX_COINCIDENT_ROW_COUNT and _GENERATED_NAME_PATTERN.fullmatch(name)
        return row_count, _select_partitions(file, column_names), name if is_own_part else None

    groups = _group_files(
        _group_files(
            [list(boundary_unit_hashes)], lambda file: (file.size_bytes, boundary_unit_hashes[file])
        ),
        get_key,
    )
    for hash_files in (_hash_samples, partial(_hash_contents, hash_stream=_hash_bytes)):
        groups = _group_by_hashes(groups, hash_files)
    # Bytes alone do not show that small parts are copies: two checks that every unit passed have equal parts.
    is_whole_day = sum(map(len, groups)) == len(boundary_unit_hashes) and _are_named_as_runs(groups)
    min_unit_count = _MIN_WHOLE_DAY_PART_UNIT_COUNT if is_whole_day else _MIN_REPEATED_PART_UNIT_COUNT
    repeated_hashes: set[int] = set()
    has_enough_rows = sum(row_counts[group[0]] for group in groups) >= _MIN_REPEATED_EXPORT_UNIT_COUNT
    for group in groups:
        if has_enough_rows and row_counts[group[0]] >= min_unit_count:
            hashes = read_unit_hashes(group[0], _MIN_REPEATED_EXPORT_UNIT_COUNT)
            repeated_hashes |= hashes if len(hashes) >= min_unit_count else set()
        if len(repeated_hashes) >= _MIN_REPEATED_EXPORT_UNIT_COUNT:
            raise InputError(f"{_join_paths(group)}: {Cause.EQUAL_FILES.value}")
        for copies in _group_files([group], lambda file: frozenset(file.partition_values.items())):
            yield Anomaly(Cause.EQUAL_FILES, _join_paths(copies), len(copies) - 1)


def check_reordered_files(
    row_counts: Mapping[OutcomeFile, int],
    unit_checksums: Mapping[OutcomeFile, int],
    read_unit_hashes: Callable[[OutcomeFile, int], set[int]],
    column_names: Collection[str],
) -> None:
    """Raise InputError if two text files of many units have the same lines, in any order."""

    def get_key(file: OutcomeFile) -> Hashable:
        return file.size_bytes, row_counts[file], unit_checksums[file], _select_partitions(file, column_names)

    files = [file for file in unit_checksums if row_counts[file] >= _MIN_REPEATED_EXPORT_UNIT_COUNT]
    for group in _group_by_hashes(
        _group_files([files], get_key), partial(_hash_contents, hash_stream=_hash_lines)
    ):
        if (
            len(read_unit_hashes(group[0], _MIN_REPEATED_EXPORT_UNIT_COUNT))
            >= _MIN_REPEATED_EXPORT_UNIT_COUNT
        ):
            raise InputError(f"{_join_paths(group)}: {Cause.EQUAL_FILES.value}")


def _are_named_as_runs(groups: list[list[OutcomeFile]]) -> bool:
    """Return whether the files of each group, and no others, have one path but for the label of a run."""
    part_names = [
        {tuple(re.findall(r"[^\W_]+", _RUN_LABEL_PATTERN.sub(" ", file.path))) for file in group}
        for group in groups
    ]
    return sum(map(len, part_names)) == len(set().union(*part_names)) == len(groups)


def _select_partitions(file: OutcomeFile, column_names: Collection[str]) -> Hashable:
    return frozenset(
        (name, value)
        for name, value in file.partition_values.items()
        if normalize_label(name) in column_names or not _RUN_PARTITION_PATTERN.fullmatch(name)
    )


def _group_by_hashes(
    groups: list[list[OutcomeFile]], hash_files: Callable[[list[OutcomeFile]], Iterable[Hashable]]
) -> list[list[OutcomeFile]]:
    files = [file for group in groups for file in group]
    return _group_files(groups, dict(zip(files, hash_files(files), strict=True)).get)


def _check_related_names(files: list[OutcomeFile]) -> None:
    for group in _group_files([files], lambda file: split_file_name(file.path)[0]):
        raise InputError(
            f"{_join_paths(group)} differ only in format or compression; remove the copy, "
            "or rename one if their rows differ"
        )
    for group in _group_files([files], lambda file: split_file_name(file.path)[1]):
        # "a (1).csv" beside "a (2).csv" is a numbered series unless "a.csv" is there too.
        if any(split_file_name(file.path)[0] == _get_original_stem(file) for file in group):
            raise InputError(f"{_join_paths(group)} are named as copies of one file; remove or rename them")


def _group_files(
    groups: Iterable[Sequence[OutcomeFile]], get_key: Callable[[OutcomeFile], Hashable]
) -> list[list[OutcomeFile]]:
    """Split each group by `get_key`, and return the parts that have more than one file."""
    parts: list[list[OutcomeFile]] = []
    for group in groups:
        keys = list(map(get_key, group))
        key_counts, files_by_key = Counter(keys), defaultdict(list)
        for key, file in zip(keys, group, strict=True):
            if key_counts[key] > 1:
                files_by_key[key].append(file)
        parts += files_by_key.values()
    return parts


def _get_original_stem(file: OutcomeFile) -> str:
    directory, _, stem = split_file_name(file.path)[0].rpartition("/")
    return f"{directory}/{remove_copy_affix(stem)}"


def _hash_samples(files: list[OutcomeFile]) -> Iterable[bytes]:
    return map_requests(_hash_sample, files, all(file.is_local for file in files))


def _hash_sample(file: OutcomeFile) -> bytes:
    """Hash the start, the middle and the end of `file`, which tell most files of one size apart."""
    # A small file is read at once anyway. A gzip header holds the file's name and the time of writing.
    if file.is_small or file.codec is not None:
        return b""
    last_offset = max(0, file.size_bytes - _SAMPLE_SIZE_BYTES)
    with file.open_raw() as source:
        samples = [
            source.read_at(_SAMPLE_SIZE_BYTES, offset) for offset in (0, last_offset // 2, last_offset)
        ]
    return hashlib.sha256(b"".join(samples)).digest()


def _hash_contents(
    files: list[OutcomeFile], hash_stream: Callable[[pa.NativeFile], Hashable]
) -> Iterable[Hashable]:
    with closing(Prefetcher([file.forecast_ranges() for file in files])) as prefetcher:
        for index, file in enumerate(files):
            with file.open_stream() as source:
                yield hash_stream(source)
            prefetcher.finish_segment(index)


def _hash_bytes(source: pa.NativeFile) -> bytes:
    return hashlib.file_digest(source, "sha256").digest()


def _hash_lines(source: pa.NativeFile) -> int:
    """Ignore their order. Each CRC is squared, because it is linear, and swapped cells could cancel out."""
    total = checksum = 0
    while block := source.read(_BLOCK_SIZE_BYTES):
        first_line, *lines = block.split(b"\n")
        *checksums, checksum = zlib.crc32(first_line, checksum), *map(zlib.crc32, lines)
        total += sum(each**2 for each in checksums)
    return total + checksum**2


def _join_paths(files: list[OutcomeFile]) -> str:
    suffix = f" and {len(files) - 2} more" if len(files) > 2 else ""
    return f"{files[0].path}{',' if suffix else ' and'} {files[1].path}{suffix}"
