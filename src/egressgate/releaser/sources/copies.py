"""Finds outcome files that may hold the same rows as another, which would then be counted twice.

One unit can decide whether two files are equal, so that is an Anomaly, unless the site declares that no rows
are equal. The name of a copy holds a scheduled day back, unless the names may come from cells.
"""

import hashlib
import posixpath
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import replace
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.sources.file_names import remove_copy_affix, split_file_name
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import PrefetchedFile, Prefetcher
from egressgate.releaser.sources.row_counts import count_rows
from egressgate.releaser.stores.concurrency import map_requests

_SAMPLE_SIZE_BYTES, _BLOCK_SIZE_BYTES = 4096, 2**18
# Separate calls of OutcomeWriter can write the same few rows. It gives each such part a random name.
_GENERATED_NAME_PATTERN = re.compile(r"[0-9a-f]{32}\.(egrows|egtable|jsonl|parquet)")
# A name for a run of the exporter, as in the partitions attempt=2, dag_run_id=7 or exported_at=TIME.
_RUN_NAME = (
    "(attempt|try|retry|run|rerun|job|execution|export|load|snapshot)"
    "(ed)?[ _-]?(id|uuid|no|num|number|at|date|time|timestamp|ts)?"
)
_RUN_PARTITION_PATTERN = re.compile(rf"(.*[ _-])?{_RUN_NAME}", re.IGNORECASE)
_MAX_COINCIDENT_ROW_COUNT = 9
# Fewer rows may be equal across runs, or in another order of their lines, by coincidence.
_MIN_REPEATED_EXPORT_ROW_COUNT = 100


def is_unnamed_part(file: OutcomeFile) -> bool:
    return _GENERATED_NAME_PATTERN.fullmatch(posixpath.basename(file.path)) is not None


def find_copies(
    files: Sequence[OutcomeFile],
    row_counts: Mapping[OutcomeFile, int],
    byte_keys: Mapping[OutcomeFile, Hashable],
    line_keys: Mapping[OutcomeFile, Hashable],
    column_names: Collection[str],
    has_distinct_rows: bool = False,
) -> Iterator[Anomaly]:
    """Yield an Anomaly for each group of files that have the same bytes or lines.

    Only files of one size are compared: by bytes if they have equal `byte_keys`, and by lines if they have
    equal `line_keys`. Files are no copies if they differ in a partition, unless it names a run of the
    exporter and is not among the `column_names` that the plan reads.
    """

    def get_key(file: OutcomeFile) -> Hashable:
        name, row_count = posixpath.basename(file.path), row_counts[file]
        may_coincide = (
            not has_distinct_rows and row_count <= _MAX_COINCIDENT_ROW_COUNT and is_unnamed_part(file)
        )
        return row_count, _select_partitions(file, column_names), name if may_coincide else None

    def group_candidates(keys: Mapping[OutcomeFile, Hashable]) -> list[list[OutcomeFile]]:
        return _group_files(_group_files([list(keys)], lambda file: (file.size_bytes, keys[file])), get_key)

    line_keys = {
        file: key for file, key in line_keys.items() if row_counts[file] >= _MIN_REPEATED_EXPORT_ROW_COUNT
    }
    groups = group_candidates({file: key for file, key in byte_keys.items() if file not in line_keys})
    for hash_files in (_hash_samples, partial(_hash_contents, hash_stream=_hash_bytes)):
        groups = _group_by_hashes(groups, hash_files)
    groups += _group_by_hashes(group_candidates(line_keys), partial(_hash_contents, hash_stream=_hash_lines))
    groups = _split_coincident_runs(groups, files, row_counts)
    yield from (Anomaly(Cause.EQUAL_FILES, _join_paths(group), len(group) - 1) for group in groups)


def _split_coincident_runs(
    groups: list[list[OutcomeFile]], files: Sequence[OutcomeFile], row_counts: Mapping[OutcomeFile, int]
) -> list[list[OutcomeFile]]:
    """Small equal files of different runs are copies only if the whole export is repeated."""
    has_unique_file = sum(map(len, groups)) < sum(row_counts.get(file) != 0 for file in files)
    if (
        not has_unique_file
        and sum(row_counts[group[0]] for group in groups) >= _MIN_REPEATED_EXPORT_ROW_COUNT
    ):
        return groups
    return _group_files(
        groups,
        lambda file: (
            row_counts[file] >= _MIN_REPEATED_EXPORT_ROW_COUNT or frozenset(file.partition_values.items())
        ),
    )


def find_copies_without_plan(digests: Mapping[OutcomeFile, str]) -> Iterator[Anomaly]:
    """Like `find_copies`, for files whose rows have not been read."""

    def count_first_rows(file: OutcomeFile) -> int:
        return min(count_rows(file, _MIN_REPEATED_EXPORT_ROW_COUNT), _MIN_REPEATED_EXPORT_ROW_COUNT)

    # A gzip header holds the file's name, and a text file may have its lines in another order.
    groups = _group_files(
        [list(digests)], lambda file: (file.size_bytes, file.format in ("csv", "jsonl") or digests[file])
    )
    files = [file for group in groups for file in group]
    counts = map_requests(count_first_rows, files, all(file.is_local for file in files))
    files = [
        replace(file, prefetched=PrefetchedFile(file.store, file.entry)) if not file.is_local else file
        for file in files
    ]
    row_counts = {file: count for file, count in zip(files, counts, strict=True) if count}
    byte_keys = {file: file.codec or digests[file] for file in row_counts}
    line_keys = {file: None for file in row_counts if file.format in ("csv", "jsonl") and not file.codec}
    return find_copies(list(digests), row_counts, byte_keys, line_keys, column_names=())


def group_copy_names(files: Sequence[OutcomeFile]) -> list[list[OutcomeFile]]:
    """Return each group of files whose names mark them as copies or conversions of one file."""
    groups = []
    for related_files in _group_files([files], _get_original_stem):
        groups += _group_files([related_files], lambda file: split_file_name(file.path)[0]) or [
            group
            for group in _group_files([related_files], lambda file: split_file_name(file.path)[1])
            # "a (1).csv" beside "a (2).csv" is a numbered series unless "a.csv" is there too.
            if any(split_file_name(file.path)[0] == _get_original_stem(file) for file in group)
        ]
    return groups


def build_copy_name_anomaly(group: list[OutcomeFile]) -> Anomaly:
    return Anomaly(Cause.COPY_NAME, _join_paths(group), len(group) - 1)


def check_copy_names(
    groups: list[list[OutcomeFile]],
    unit_hashes: Mapping[OutcomeFile, Collection[bytes]],
    declared_paths: Collection[str],
) -> list[Anomaly]:
    """Raise InputError unless names may come from cells: they are declared, or each file is another unit's.

    `unit_hashes` has the units of each file's rows, or any two or more of them.
    """
    for group in groups:
        units = [hashes for file in group if (hashes := unit_hashes[file])]
        has_own_units = sum(map(len, units)) == len(units) == len(set[bytes]().union(*units))
        if len(units) > 1 and not has_own_units and not all(file.path in declared_paths for file in group):
            raise InputError(
                f"{_join_paths(group)}: {Cause.COPY_NAME.value}; if such names come from cells, list each "
                "day's files with `egressgate outcomes seal --files-from`"
            )
    return list(map(build_copy_name_anomaly, groups))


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
