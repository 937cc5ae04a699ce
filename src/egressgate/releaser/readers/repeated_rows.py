"""Finds a repeated export that is divided into other files, at a site whose outcomes are never equal.

Each file of a repetition starts with a row that the original has too. So one further pass, which reads every
column, looks for the first row of each file. It compares files of one format and partition.
"""

import hashlib
import threading
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from functools import partial, reduce
from itertools import chain
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import FileChangedError, InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.parts.arrow_types import TEXT_TYPES
from egressgate.releaser.readers import arrow, delimited, json_lines
from egressgate.releaser.readers.arrow_messages import FileRange, read_messages
from egressgate.releaser.readers.base import DamagedFileError, build_index_columns
from egressgate.releaser.readers.buffered_ranges import ReadAheadFile
from egressgate.releaser.readers.parquet_metadata import Footer, parse_row_group
from egressgate.releaser.readers.part_rows import read_comparable_rows
from egressgate.releaser.readers.segments import attribute_errors, enable_prefetching
from egressgate.releaser.sources.copies import is_unnamed_part
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import Prefetcher
from egressgate.releaser.stores.concurrency import check_cancellation
from egressgate.releaser.sums.keys import is_counted_time
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.writing.pandas_index import METADATA_KEY, find_range_indexes

# A footer does not show how far a dictionary or a delta encoding expands, so a batch has few rows.
_PARQUET_BATCH_ROW_COUNT, _PARQUET_BUFFER_SIZE_BYTES = 64, 2**16
_ROW_GROUP_MEMORY_DIVISOR = 4
_DECODED_PART_MEMORY_DIVISOR, _DECODED_PART_OVERHEAD_BYTES = 8, 2**13
_BATCH_VALUE_COUNT, _CONVERTED_ROW_COUNT = 2**20, 1024
_PART_FORMATS = "egrows", "egtable"
_BLANK_KEYS = None, b"{}"  # Such a row has no unit, so it is no outcome.


class _RowDigest(NamedTuple):
    key_hash: int
    digest: bytes


def refuse_repeated_rows(
    files: Iterable[OutcomeFile], layout: Layout, cancellation: threading.Event | None
) -> None:
    groups = defaultdict(list)
    for file in files:
        if file.format in ("csv", "jsonl", "parquet", "arrow", *_PART_FORMATS) and not file.is_in_memory:
            groups[file.format, frozenset(file.partition_values.items())].append(file)
    for group in groups.values():
        # A repeated write replaces a part that has a name.
        if group[0].format not in _PART_FORMATS or any(map(is_unnamed_part, group)):
            _search_group(group, layout, cancellation)


def _search_group(files: Sequence[OutcomeFile], layout: Layout, cancellation: threading.Event | None) -> None:
    # Decoding a small part costs more than searching it, so the second pass reuses those that fit.
    decoded_parts: dict[OutcomeFile, list[pa.Table | pa.RecordBatch]] = {}
    free_bytes = layout.options.memory_limit_mib * 2**20 // _DECODED_PART_MEMORY_DIVISOR

    def read_rows(file: OutcomeFile, key_hashes: set[int] | None) -> Generator[_RowDigest, None, None]:
        """Yield the rows that have one of `key_hashes`, or all."""
        with attribute_errors(file), closing(_read_tables(file, layout)) as tables:
            for table in decoded_parts.get(file, tables):
                check_cancellation(cancellation)
                yield from _digest_rows(table, layout.unit_column, key_hashes)

    paths_by_first_row: dict[_RowDigest, str] = {}
    with closing(_prefetch_small_files(files)) as prefetched_files:
        for file in prefetched_files:
            if file.format in _PART_FORMATS and file.is_small and free_bytes > 0:
                with attribute_errors(file):
                    decoded_parts[file] = list(_read_tables(file, layout))
                size_bytes = sum(table.get_total_buffer_size() for table in decoded_parts[file])
                free_bytes -= file.size_bytes + size_bytes + _DECODED_PART_OVERHEAD_BYTES
            with closing(read_rows(file, None)) as rows:
                if first_row := next(rows, None):
                    paths_by_first_row.setdefault(first_row, file.path)
    key_hashes, counts = {row.key_hash for row in paths_by_first_row}, Counter[_RowDigest]()
    with closing(_prefetch_small_files([file for file in files if file not in decoded_parts])) as other_files:
        for file in chain(decoded_parts, other_files):
            counts.update(row for row in read_rows(file, key_hashes) if row in paths_by_first_row)
    for row, count in counts.items():
        if count > 1:
            raise InputError(
                f'{paths_by_first_row[row]}: its first row occurs again, although equal_rows is "never", '
                "so an export was repeated; seal one export's files with `outcomes seal --files-from`"
            )


def _prefetch_small_files(files: Sequence[OutcomeFile]) -> Generator[OutcomeFile, None, None]:
    """Yield `files` in order, while concurrent requests fetch the following small ones from a store."""
    small_files = {file: file for file in enable_prefetching([file for file in files if file.is_small])}
    files = [small_files.get(file, file) for file in files]
    with closing(Prefetcher([file.forecast_ranges() for file in files])) as prefetcher:
        for index, file in enumerate(files):
            yield file
            prefetcher.finish_segment(index)


def _read_tables(file: OutcomeFile, layout: Layout) -> Generator[pa.Table | pa.RecordBatch, None, None]:
    if file.format == "csv":
        yield from delimited.read_all_columns(file, layout)
    elif file.format == "jsonl":
        yield from json_lines.read_lines(file)
    elif file.format == "arrow":
        with file.open_random_access() as source:
            yield from _read_arrow_batches(file, layout, FileRange(source, 0, file.size_bytes))
    elif file.format in _PART_FORMATS:
        yield from read_comparable_rows(file, layout, partial(_read_arrow_batches, file, layout))
    else:
        yield from _read_parquet_batches(file, layout.options.memory_limit_mib * 2**20)


def _read_arrow_batches(file: OutcomeFile, layout: Layout, content: FileRange) -> Iterator[pa.RecordBatch]:
    """Rows with an unread column that the reader refuses, as for its size, are not known to be equal."""
    max_size_bytes = layout.options.memory_limit_mib * 2**20 // _ROW_GROUP_MEMORY_DIVISOR
    if not file.is_local and content.size_bytes <= max_size_bytes // 4:  # Each batch would take requests.
        content = content.load_content()
    schema, *_ = read_messages(content)
    names = tuple(map(normalize_label, schema.names))
    if len(set(names)) < len(names) or not all(map(_is_comparable_type, schema.types)):
        return
    names += tuple(map(normalize_label, find_range_indexes((schema.metadata or {}).get(METADATA_KEY))))
    try:
        for item in arrow.read_batches(content, file, replace(layout, column_names=names), max_size_bytes):
            if isinstance(item, pa.RecordBatch):
                yield item
    except FileChangedError:
        raise
    except (InputError, pa.ArrowNotImplementedError, pa.ArrowInvalid, DamagedFileError):
        return


def _is_comparable_type(data_type: pa.DataType) -> bool:
    """Return whether `_list_cells` accepts it."""
    if isinstance(data_type, pa.BaseExtensionType):
        return _is_comparable_type(data_type.storage_type)
    if isinstance(data_type, pa.DictionaryType):
        return _is_comparable_type(data_type.value_type)
    if pa.types.is_union(data_type) or pa.types.is_run_end_encoded(data_type):
        return False
    if pa.types.is_interval(data_type):
        return bool(data_type == pa.month_day_nano_interval())
    return all(_is_comparable_type(data_type.field(index).type) for index in range(data_type.num_fields))


def _read_parquet_batches(file: OutcomeFile, memory_limit_bytes: int) -> Iterator[pa.RecordBatch]:
    """Rows with a column that pyarrow cannot decode, such as an encrypted one, are not known to be equal."""
    with file.open_random_access() as source:
        footer = Footer(source, file.size_bytes)  # pyarrow rejects some stored Arrow schemas.
        ranges, end = find_range_indexes(footer.key_values.get(METADATA_KEY)), 0
        ranges = {name: values for name, values in ranges.items() if len(values) == footer.row_count}
        max_size_bytes = memory_limit_bytes // _ROW_GROUP_MEMORY_DIVISOR
        remote_file = None if file.is_local else ReadAheadFile(source, file.size_bytes, max_size_bytes // 4)
        for group in footer.iterate_row_groups():
            start, end = end, end + parse_row_group(group, [])[0]
            try:
                metadata = footer.template.open_reader(group).metadata
                if metadata.row_group(0).total_byte_size > max_size_bytes:
                    continue
                row_count, chunks = parse_row_group(
                    group, [(index, "") for index in range(metadata.num_columns)]
                )
                value_count = max(1, sum(chunk.value_count for chunk in chunks))
                batch_row_count = min(
                    _PARQUET_BATCH_ROW_COUNT, 1 + _BATCH_VALUE_COUNT * row_count // value_count
                )
                offsets = [offset for chunk in chunks for offset in (chunk.stored.start, chunk.stored.stop)]
                if remote_file is not None and offsets and max(offsets) - min(offsets) <= max_size_bytes:
                    remote_file.load_range(min(offsets), max(offsets))
                reader = pq.ParquetFile(
                    remote_file or source,
                    metadata=metadata,
                    buffer_size=_PARQUET_BUFFER_SIZE_BYTES,
                    pre_buffer=False,
                )
                for batch in reader.iter_batches(batch_row_count, use_threads=False):
                    index_columns = build_index_columns(ranges, start, start + len(batch))
                    start += len(batch)
                    yield reduce(lambda each, item: each.append_column(*item), index_columns.items(), batch)
            except (pa.ArrowNotImplementedError, pa.ArrowInvalid, DamagedFileError):
                continue
            except OSError as error:  # A store's errors have this class too.
                if "crypt" not in str(error).lower():
                    raise


def _digest_rows(
    table: pa.Table | pa.RecordBatch, unit_column: str, key_hashes: set[int] | None
) -> Iterator[_RowDigest]:
    """The key, which is the unit or else the first column, selects the rows that are converted."""
    names = list(map(normalize_label, table.column_names))
    keys = _list_cells(table.column(names.index(unit_column) if unit_column in names else 0))
    hashes = list(map(hash, map(repr, keys)))
    indexes = [
        index
        for index, key in enumerate(keys)
        if key not in _BLANK_KEYS and (key_hashes is None or hashes[index] in key_hashes)
    ]
    indexes = indexes[:1] if key_hashes is None else indexes
    header = repr(names).encode()
    for start in range(0, len(indexes), _CONVERTED_ROW_COUNT):
        selected = indexes[start : start + _CONVERTED_ROW_COUNT]
        columns = [_list_cells(_take_cells(column, selected)) for column in table.columns]
        for index, cells in zip(selected, zip(*columns, strict=True), strict=True):
            yield _RowDigest(hashes[index], hashlib.sha256(header + repr(cells).encode()).digest())


def _take_cells(column: pa.Array | pa.ChunkedArray, indexes: list[int]) -> pa.Array | pa.ChunkedArray:
    """`indexes` ascend. `take` rejects views of text, which only an Arrow file's arrays have."""
    if indexes[-1] - indexes[0] < len(indexes):
        return column.slice(indexes[0], len(indexes))
    try:
        return column.take(pa.array(indexes, pa.int64()))
    except pa.ArrowNotImplementedError:
        cells = [column.slice(index, 1) for index in indexes]
    try:
        return pa.concat_arrays(cells)
    except pa.ArrowInvalid:  # A dictionary with NaN differs from itself, and a null prevents unifying it.
        return pa.chunked_array(cells)


def _list_cells(column: pa.Array | pa.ChunkedArray) -> list[object]:
    """Unlike `to_pylist`, it accepts invalid UTF-8 and every time at any depth. A list becomes a digest."""
    if isinstance(column, pa.ChunkedArray):
        return [cell for chunk in column.chunks for cell in _list_cells(chunk)]
    if isinstance(column, pa.ExtensionArray):
        return _list_cells(column.storage)
    if isinstance(column, pa.DictionaryArray):
        used_indexes = sorted({*(indexes := column.indices.to_pylist())} - {None})
        values = _list_cells(_take_cells(column.dictionary, used_indexes)) if used_indexes else []
        return list(map(dict(zip(used_indexes, values, strict=True)).get, indexes))
    if isinstance(column, pa.StructArray):
        return list(zip(*map(_list_cells, [column.is_valid(), *column.flatten()]), strict=True))
    if pa.types.is_nested(column.type):
        return [_digest_items(cell.values) if cell.is_valid else None for cell in column]
    if column.type in TEXT_TYPES:
        column = column.cast(pa.large_binary())
    elif is_counted_time(column.type):
        column = column.cast(pa.int32() if column.type.bit_width == 32 else pa.int64())
    return list(column.to_pylist())


def _digest_items(items: pa.Array) -> bytes:
    digest = hashlib.sha256()
    if (
        (pa.types.is_floating(items.type) or pa.types.is_integer(items.type))
        and len(items)
        and not items.null_count
    ):
        width = items.type.byte_width
        digest.update(items.buffers()[1].slice(items.offset * width, len(items) * width))
    else:
        for start in range(0, len(items), _CONVERTED_ROW_COUNT):
            digest.update(repr(_list_cells(items.slice(start, _CONVERTED_ROW_COUNT))).encode())
    return digest.digest()
