"""Step 1 of a release: one streaming pass from outcome files to clipped integer totals."""

import asyncio
import os
import threading
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError, UnavailableError
from egressgate.privacy.plan import Plan, encode_plan
from egressgate.releaser.accumulator import Accumulator
from egressgate.releaser.batches import EncodedBatch
from egressgate.releaser.causes import Anomaly, Cause, CauseCounter
from egressgate.releaser.copies import find_equal_files
from egressgate.releaser.files import (
    FileFormat,
    FileListing,
    Location,
    OutcomeFile,
    convert_file_errors,
    find_outcome_files,
)
from egressgate.releaser.layout import Layout, compile_layout
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, FieldQuoting, ReadOptions, UnitMatching
from egressgate.releaser.read_ahead import read_ahead
from egressgate.releaser.readers import arrow, delimited, json_lines, parquet
from egressgate.releaser.readers.base import DamagedFileError, Segment
from egressgate.releaser.results import Diagnostics, QueryDiagnostics, RowStatus, Totals
from egressgate.releaser.workers import Workers

_SEGMENT_LISTERS: dict[FileFormat, Callable[[OutcomeFile, Layout], list[Segment]]] = {
    "parquet": parquet.list_segments,
    "arrow": arrow.list_segments,
    "jsonl": json_lines.list_segments,
    "csv": delimited.list_segments,
}
_MAX_THREAD_COUNT = 8
_MIN_THREADED_SIZE_BYTES = 32 * 2**20
_MIN_THREADED_SEGMENT_SIZE_BYTES = 2**20  # The measured break-even (journal/command-times.md).
_READ_AHEAD_SIZE_BYTES = 16 * 2**20
_NEXT_READ_AHEAD_SIZE_BYTES = 192 * 2**20


def compute_totals(
    plan: Plan,
    outcomes: Location | Iterable[Location],
    query_names: Iterable[str] = (),
    thread_count: int | None = None,
    *,
    unit_matching: UnitMatching | None = None,
    field_quoting: FieldQuoting | None = None,
    is_unattended: bool = False,
) -> Totals:
    """Compute the totals of the named queries (default: all) from outcome files and directories.

    The result does not depend on `thread_count`, which defaults to the available cores. Raises InputError for
    an unreadable file or a missing column and, unless `is_unattended`, for any `causes.Cause`.
    """
    options = ReadOptions(
        is_unattended=is_unattended, unit_matching=unit_matching, field_quoting=field_quoting
    )
    files = find_outcome_files(outcomes)
    return compute_file_totals(encode_plan(plan), files, query_names, thread_count, options=options)


async def compute_totals_in_thread(
    encoded_plan: bytes,
    files: FileListing,
    query_names: Iterable[str] = (),
    *,
    options: ReadOptions = DEFAULT_READ_OPTIONS,
) -> Totals:
    """Run `compute_file_totals` off the event loop. If this is cancelled, reading stops at the next batch."""
    cancellation = threading.Event()
    try:
        return await asyncio.to_thread(
            compute_file_totals, encoded_plan, files, query_names, None, cancellation, options=options
        )
    finally:
        cancellation.set()


def compute_file_totals(
    encoded_plan: bytes,
    files: FileListing,
    query_names: Iterable[str] = (),
    thread_count: int | None = None,
    cancellation: threading.Event | None = None,
    *,
    options: ReadOptions = DEFAULT_READ_OPTIONS,
) -> Totals:
    """Like `compute_totals`, for files that are already listed. No files is a table with no rows."""
    layout = compile_layout(encoded_plan, frozenset(query_names), options)
    segments: list[tuple[OutcomeFile, Segment]] = []
    for file in files:
        with _attribute_errors(file):
            segments.extend((file, segment) for segment in _SEGMENT_LISTERS[file.format](file, layout))
    if thread_count is None:
        thread_count = choose_thread_count(files, len(segments))

    # Batches arrive in file order, so each unit's rows are added in the same order in every run.
    row_counts, null_unit_row_count = Counter[OutcomeFile](), 0
    causes = CauseCounter(options.is_unattended)
    with (
        closing(Accumulator(layout, shard_count=max(1, thread_count))) as accumulator,
        closing(_read_segments(segments, layout, thread_count)) as batches,
    ):
        for file, batch in batches:
            if cancellation is not None and cancellation.is_set():
                raise UnavailableError("reading was cancelled")
            causes.add_anomalies(batch.anomalies, file.path)
            accumulator.add_batch(batch)
            row_counts[file] += batch.units.keys.row_count
            null_unit_row_count += (batch.units.keys.statuses or b"").count(RowStatus.NULL_VALUE)
        results = accumulator.clip_and_sum()
    with convert_file_errors("cannot compare the outcome files"):
        causes.add_anomalies(find_equal_files(row_counts))
    query_diagnostics = {query.name: results[query.name][1] for query in layout.queries}
    causes.add_anomalies(
        _list_table_anomalies(layout, accumulator.count_ambiguous_units(), query_diagnostics)
    )
    return Totals(
        payloads={query.name: results[query.name][0] for query in layout.queries},
        diagnostics=Diagnostics(
            len(files),
            row_counts.total(),
            null_unit_row_count,
            query_diagnostics,
            causes.get_counts(),
            files.ignored_paths,
        ),
    )


def _list_table_anomalies(
    layout: Layout, ambiguous_unit_count: int, query_diagnostics: dict[str, QueryDiagnostics]
) -> Iterator[Anomaly]:
    """Yield the causes that only the whole table shows."""
    if ambiguous_unit_count:
        yield Anomaly(Cause.AMBIGUOUS_UNIT, f"column {layout.unit_column!r}", ambiguous_unit_count)
    for query in layout.queries:
        diagnostics = query_diagnostics[query.name]
        if diagnostics.used_row_count == 0 and "not_a_number" in diagnostics.skipped_rows:
            yield Anomaly(Cause.NO_READABLE_VALUE, f"query {query.name!r}, column {query.column!r}")


def choose_thread_count(files: Sequence[OutcomeFile], segment_count: int) -> int:
    # Small segments are mostly decoded under the GIL, so threads only add contention.
    size_bytes = sum(file.size_bytes for file in files)
    if size_bytes < max(_MIN_THREADED_SIZE_BYTES, segment_count * _MIN_THREADED_SEGMENT_SIZE_BYTES):
        return 1
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(core_count, _MAX_THREAD_COUNT)


def _read_segments(
    segments: list[tuple[OutcomeFile, Segment]], layout: Layout, thread_count: int
) -> Generator[tuple[OutcomeFile, EncodedBatch], None, None]:
    if thread_count <= 1:
        for file, segment in segments:
            with _attribute_errors(file):
                yield from ((file, batch) for batch in segment(Workers()))
        return

    def produce_batches(
        file: OutcomeFile, segment: Segment
    ) -> Iterator[tuple[tuple[OutcomeFile, EncodedBatch], int]]:
        with _attribute_errors(file):
            yield from (((file, batch), batch.size_bytes) for batch in segment(workers))

    reader_count = max(1, min(thread_count, len(segments)))
    decoders = ThreadPoolExecutor(thread_count, "decoder")
    workers = Workers(decoders, look_ahead_count=thread_count // reader_count)
    producers = (partial(produce_batches, file, segment) for file, segment in segments)
    with decoders, ThreadPoolExecutor(reader_count, "reader") as readers:
        yield from read_ahead(
            producers, readers, reader_count, _READ_AHEAD_SIZE_BYTES, _NEXT_READ_AHEAD_SIZE_BYTES
        )


@contextmanager
def _attribute_errors(file: OutcomeFile) -> Iterator[None]:
    """Turn a failure to read `file` into an InputError that names it and quotes no cell."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{file.path}: {error}") from None
    except UnicodeError:
        raise InputError(f"{file.path}: the file is not UTF-8 text; save it as UTF-8") from None
    except (OSError, DamagedFileError, pa.ArrowNotImplementedError) as error:
        raise InputError(f"{file.path}: unreadable {file.format} file: {error}") from None
    except (ValueError, ArithmeticError, pa.ArrowException) as error:
        # These messages may quote a value.
        cause = f"it is truncated, damaged or in another format ({type(error).__name__})"
        raise InputError(f"{file.path}: unreadable {file.format} file: {cause}") from None
