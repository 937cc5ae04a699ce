"""Finds a repeated export that is divided into other files, at a site whose outcomes are never equal.

Each file of a repetition starts with a row that the original has too. So one further pass, which reads every
column, looks for the first row of each file. It compares files of one format and partition.
"""

import hashlib
import threading
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.parts.arrow_types import TEXT_TYPES
from egressgate.releaser.readers import delimited, json_lines
from egressgate.releaser.readers.segments import attribute_errors
from egressgate.releaser.sources.concurrency import check_cancellation
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.keys import is_counted_time
from egressgate.releaser.sums.layout import Layout

# A footer does not show how far a dictionary or a delta encoding expands, so a batch has few rows.
_PARQUET_BATCH_ROW_COUNT, _PARQUET_BUFFER_SIZE_BYTES = 64, 2**16
_ROW_GROUP_MEMORY_DIVISOR = 4


class _RowDigest(NamedTuple):
    key_hash: int
    digest: bytes


def refuse_repeated_rows(
    files: Iterable[OutcomeFile], layout: Layout, cancellation: threading.Event | None
) -> None:
    groups = defaultdict(list)
    for file in files:
        if file.format in ("csv", "jsonl", "parquet"):
            groups[file.format, frozenset(file.partition_values.items())].append(file)
    for group in groups.values():
        _search_group(group, layout, cancellation)


def _search_group(files: Sequence[OutcomeFile], layout: Layout, cancellation: threading.Event | None) -> None:
    def read_rows(file: OutcomeFile, key_hashes: set[int] | None) -> Generator[_RowDigest, None, None]:
        """Yield the rows that have one of `key_hashes`, or all."""
        with attribute_errors(file), closing(_read_tables(file, layout)) as tables:
            for table in tables:
                check_cancellation(cancellation)
                with suppress(ValueError, OverflowError):  # Python has no value for some nested cells.
                    yield from _digest_rows(table, layout.unit_column, key_hashes)

    paths_by_first_row: dict[_RowDigest, str] = {}
    for file in files:
        with closing(read_rows(file, None)) as rows:
            if first_row := next(rows, None):
                paths_by_first_row.setdefault(first_row, file.path)
    key_hashes, counts = {row.key_hash for row in paths_by_first_row}, Counter[_RowDigest]()
    for file in files:
        counts.update(row for row in read_rows(file, key_hashes) if row in paths_by_first_row)
    for row, count in counts.items():
        if count > 1:
            raise InputError(
                f'{paths_by_first_row[row]}: its first row occurs again, although equal_rows is "never", '
                "so an export was repeated; seal one export's files with `outcomes seal --files-from`"
            )


def _read_tables(file: OutcomeFile, layout: Layout) -> Generator[pa.Table | pa.RecordBatch, None, None]:
    if file.format == "csv":
        yield from delimited.read_all_columns(file, layout)
    elif file.format == "jsonl":
        yield from json_lines.read_lines(file)
    else:
        with file.open_random_access() as source, suppress(pa.ArrowNotImplementedError, pa.ArrowInvalid):
            reader = pq.ParquetFile(source, buffer_size=_PARQUET_BUFFER_SIZE_BYTES, pre_buffer=False)
            limit_bytes = layout.options.memory_limit_mib * 2**20 // _ROW_GROUP_MEMORY_DIVISOR
            for index in range(reader.num_row_groups):
                if reader.metadata.row_group(index).total_byte_size <= limit_bytes:
                    yield from reader.iter_batches(_PARQUET_BATCH_ROW_COUNT, [index], use_threads=False)


def _digest_rows(
    table: pa.Table | pa.RecordBatch, unit_column: str, key_hashes: set[int] | None
) -> Iterator[_RowDigest]:
    """The key, which is the unit or else the first column, selects the few rows that are converted."""
    names = list(map(normalize_label, table.column_names))
    keys = _list_cells(table.column(names.index(unit_column) if unit_column in names else 0))
    for index, key_hash in enumerate(map(hash, map(repr, keys))):
        if key_hashes is None or key_hash in key_hashes:
            cells = [_list_cells(column.slice(index, 1)) for column in table.columns]
            yield _RowDigest(key_hash, hashlib.sha256(repr((names, cells)).encode()).digest())


def _list_cells(column: pa.Array | pa.ChunkedArray) -> list[object]:
    """Unlike `to_pylist`, it accepts invalid UTF-8 and every time."""
    if column.type in TEXT_TYPES:
        column = column.cast(pa.large_binary())
    elif is_counted_time(column.type):
        column = column.cast(pa.int32() if column.type.bit_width == 32 else pa.int64())
    return list(column.to_pylist())
