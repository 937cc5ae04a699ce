"""Divides outcome files into segments, and reads them on several threads in the order of the files."""

from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import groupby
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import FileChangedError, InputError
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.readers import arrow, delimited, json_lines, parquet, row_parts, table_parts
from egressgate.releaser.readers.base import (
    DamagedFileError,
    FileBatch,
    NotSmallError,
    PartReader,
    Reader,
    Segment,
)
from egressgate.releaser.readers.frames import forecast_part_ranges
from egressgate.releaser.readers.parquet_metadata import get_footer_range
from egressgate.releaser.readers.read_ahead import read_ahead
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import (
    PrefetchedFile,
    Prefetcher,
    SegmentRanges,
    fits_one_request,
)
from egressgate.releaser.sums.batches import encode_anomalies
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.resources import MemoryBudget, count_thread_shares

_ReadFunction = Callable[[Workers], Iterator[FileBatch]]


class FileSegment(NamedTuple):
    read_batches: _ReadFunction
    prefetched_ranges: SegmentRanges
    page_memory_bytes: int = 0  # While it is read.
    metadata_size_bytes: int = 0  # For as long as it is listed.
    # Both are None for a run of small files.
    source: Segment | None = None
    file: OutcomeFile | None = None


_READERS: dict[FileFormat, Reader] = {
    "parquet": parquet,
    "arrow": arrow,
    "jsonl": json_lines,
    "csv": delimited,
}
_PART_READERS: dict[FileFormat, PartReader] = {"egrows": row_parts, "egtable": table_parts}
_MAX_PART_RUN_SIZE_BYTES = 16 * 2**20  # Parts are not compressed, and their numbers are not text.
_MAX_RUN_SIZE_BYTES, _MAX_RUN_FILE_COUNT = 4 * 2**20, 256
_MAX_RUN_DECODED_SIZE_BYTES = 32 * 2**20
_READ_ERRORS = (InputError, OSError, EOFError, ValueError, ArithmeticError, pa.ArrowException)


def refuse_summed_parts(files: Iterable[OutcomeFile]) -> None:
    for file in files:
        if file.format == "egsum":
            raise InputError(
                f"{file.path}: a summed part has no rows, and can be read only if summed_tables in "
                "releaser.toml names its table"
            )


def list_segments(files: Sequence[OutcomeFile], layout: Layout) -> list[FileSegment]:
    refuse_summed_parts(files)
    runs, segments = list(_list_runs(enable_prefetching(files))), []
    footers = [
        file.forecast_ranges([get_footer_range(file)]) if _is_read_by_column(file) else []
        for file, *_ in runs
    ]
    with closing(Prefetcher(footers)) as prefetcher:
        for index, run in enumerate(runs):
            segments += _list_run_segments(run, layout)
            prefetcher.finish_segment(index)
    return segments


def read_segments(
    segments: list[FileSegment], thread_count: int, budget: MemoryBudget
) -> Generator[FileBatch, None, None]:
    def read_segment(index: int, workers: Workers) -> Iterator[FileBatch]:
        has_large_pages = count_thread_shares(segments[index].page_memory_bytes) > 1
        for batch, sources in segments[index].read_batches(workers):
            yield batch._replace(segment_index=index), sources
            if has_large_pages:
                pa.default_memory_pool().release_unused()  # It would keep earlier pages for a second.
        if has_large_pages:
            pa.default_memory_pool().release_unused()
        prefetcher.finish_segment(index)

    def produce_batches(index: int) -> Iterator[tuple[FileBatch, int]]:
        return ((item, item[0].size_bytes) for item in read_segment(index, workers))

    ranges = [segment.prefetched_ranges for segment in segments]
    with closing(Prefetcher(ranges, budget.prefetch_bytes)) as prefetcher:
        if thread_count <= 1:
            for index in range(len(segments)):
                yield from read_segment(index, Workers())
            return
        reader_count = max(1, min(thread_count, len(segments)))
        decoders = ThreadPoolExecutor(thread_count, "decoder")
        workers = Workers(decoders, look_ahead_count=thread_count // reader_count)
        producers = (partial(produce_batches, index) for index in range(len(segments)))
        slot_counts = (count_thread_shares(segment.page_memory_bytes) for segment in segments)
        with decoders, ThreadPoolExecutor(reader_count, "reader") as readers:
            yield from read_ahead(
                producers,
                readers,
                thread_count,
                budget.read_ahead_bytes,
                budget.next_read_ahead_bytes,
                slot_counts,
            )


def enable_prefetching(files: Sequence[OutcomeFile]) -> list[OutcomeFile]:
    entries_by_store = defaultdict(list)
    for file in files:
        entries_by_store[file.store].append(file.entry)
    slow_stores = [store for store, entries in entries_by_store.items() if store.has_latency(entries)]
    return [
        replace(file, prefetched=PrefetchedFile(file.store, file.entry, file.digest, file.downloads))
        if file.store in slow_stores and not (file.is_local and file.format == "arrow" and not file.is_small)
        else file  # The columns of a large Arrow file are read side by side, and the kernel reads ahead.
        for file in files
    ]


def _list_run_segments(files: list[OutcomeFile], layout: Layout) -> list[FileSegment]:
    whole_files = [item for file in files for item in file.forecast_ranges()]
    if len(files) > 1 or (whole_files and files[0].is_small):
        return [FileSegment(partial(_read_run, files, layout), whole_files)]
    return _list_file_segments(files[0], layout)


def _is_read_by_column(file: OutcomeFile) -> bool:
    return file.prefetched is not None and file.format == "parquet" and not file.is_small


def _list_runs(files: Iterable[OutcomeFile]) -> Iterator[list[OutcomeFile]]:
    """Yield the files in order. Small ones of one format and partition come together, and others alone."""
    for (file_format, _), similar_files in groupby(files, lambda file: (file.format, file.partition_values)):
        limit_bytes = _MAX_PART_RUN_SIZE_BYTES if file_format in _PART_READERS else _MAX_RUN_SIZE_BYTES
        run: list[OutcomeFile] = []
        size_bytes = 0
        for file in similar_files:
            cost_bytes = (
                max(file.size_bytes, _MAX_RUN_SIZE_BYTES // _MAX_RUN_FILE_COUNT)
                if file.is_small
                else limit_bytes
            )
            if run and size_bytes + cost_bytes > limit_bytes:
                yield run
                run, size_bytes = [], 0
            run.append(file)
            size_bytes += cost_bytes
        yield run


def _read_run(files: list[OutcomeFile], layout: Layout, workers: Workers) -> Iterator[FileBatch]:
    """Encode small files together, because most of that cost is for each batch, not for each row.

    No cell is read differently beside other cells. If anything must be refused, the files are read again one
    by one, so that the message names the right one.
    """
    batches = None
    with suppress(*_READ_ERRORS):
        batches = _encode_run(files, layout)
    if batches is not None and (
        layout.options.is_unattended or not any(batch.anomalies for batch, _ in batches)
    ):
        yield from batches
        return
    for file in files:
        for segment in _list_file_segments(file, layout):
            yield from segment.read_batches(workers)


def _encode_run(files: list[OutcomeFile], layout: Layout) -> list[FileBatch]:
    if part_reader := _PART_READERS.get(files[0].format):
        return part_reader.encode_run(files, layout)
    reader, anomalies, parts, size_bytes = _READERS[files[0].format], list[Anomaly](), [], 0
    for file in files:
        for table in reader.read_small_file(file, layout, anomalies):
            parts.append((file, table))
            if (size_bytes := size_bytes + table.get_total_buffer_size()) > _MAX_RUN_DECODED_SIZE_BYTES:
                raise NotSmallError
    batches: list[FileBatch] = [(encode_anomalies(anomalies, layout), [(files[0], 0)])] if anomalies else []
    for _, group in groupby(parts, lambda part: part[1].schema):
        sources, tables = zip(*group, strict=True)
        batch = reader.encode_table(pa.concat_tables(tables), files[0], layout, [])
        batches.append((batch, list(zip(sources, map(len, tables), strict=True))))
    return batches


def _list_file_segments(file: OutcomeFile, layout: Layout) -> list[FileSegment]:
    def read_segment(segment: Segment, workers: Workers) -> Iterator[FileBatch]:
        with attribute_errors(file):
            yield from ((batch, [(file, batch.units.keys.row_count)]) for batch in segment(workers))

    def describe_segment(segment: Segment) -> FileSegment:
        if not isinstance(segment, parquet.RowGroupSegment):
            memory_bytes = segment.memory_bytes if isinstance(segment, arrow.ArrowSegment) else 0
            is_part = file.format in _PART_READERS
            ranges = forecast_part_ranges(file, layout) if is_part else file.forecast_ranges()
            return FileSegment(
                partial(read_segment, segment), ranges, memory_bytes, source=segment, file=file
            )
        # A digest needs the other columns too, so one request for the whole file saves a second download.
        is_whole = file.digest and len(segments) == 1 and fits_one_request(file.size_bytes)
        ranges = file.forecast_ranges(None if is_whole else segment.stored_ranges)
        return FileSegment(
            partial(read_segment, segment),
            ranges,
            segment.forecast.memory_bytes,
            len(segment.compressed_metadata),
            segment,
            file,
        )

    reader = _PART_READERS.get(file.format) or _READERS[file.format]
    with attribute_errors(file):
        segments = list(reader.list_segments(file, layout))
        return list(map(describe_segment, segments))


@contextmanager
def attribute_errors(file: OutcomeFile) -> Iterator[None]:
    """Turn a failure to read `file` into an InputError that names it and quotes no cell."""
    try:
        yield
    except FileChangedError:
        raise
    except InputError as error:
        raise InputError(f"{file.path}: {error}") from None
    except UnicodeError:
        raise InputError(f"{file.path}: the file is not UTF-8 text; save it as UTF-8") from None
    except (OSError, DamagedFileError, pa.ArrowNotImplementedError) as error:
        raise InputError(f"{file.path}: unreadable {file.format} file: {error}") from None
    except (EOFError, ValueError, ArithmeticError, pa.ArrowException) as error:
        # These messages may quote a value.
        cause = f"it is truncated, damaged or in another format ({type(error).__name__})"
        raise InputError(f"{file.path}: unreadable {file.format} file: {cause}") from None
