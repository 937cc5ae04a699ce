"""Reads a list of byte ranges, which may be in any files and in any order."""

import os
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import replace

import pyarrow as pa

from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import PrefetchedFile, Prefetcher
from egressgate.releaser.stores.local_store import open_listed_file
from egressgate.releaser.stores.store import build_change_error, convert_file_errors

PREFETCH_SIZE_BYTES = 24 * 2**20
_MAX_GAP_BYTES = 64  # The header of a tensor part, or the padding before a cell.


def read_ranges(ranges: Sequence[tuple[OutcomeFile, range]]) -> Generator[memoryview, None, None]:
    """Each result is valid until the next is requested. No range is empty.

    A request includes the gap before its range, so that a file that is read in order completes its digest.
    A range of an object is not added to its `downloads`, so the caller must verify the range's own checksum.
    """
    runs = _list_runs(ranges)
    forecasts = [
        file.forecast_ranges([range(max(0, spans[0].start - _MAX_GAP_BYTES), spans[-1].stop)])
        for file, spans in runs
    ]
    buffer = memoryview(pa.allocate_buffer(max(len(span) for _, span in ranges))).cast("B")
    with closing(Prefetcher(forecasts, PREFETCH_SIZE_BYTES)) as prefetcher:
        for index, (file, spans) in enumerate(runs):
            with convert_file_errors(file.path):
                if file.is_local and file.prefetched is None:
                    yield from _read_local_ranges(file, spans, buffer)
                else:
                    yield from (memoryview(file.read_range(span.start, span.stop)) for span in spans)
            prefetcher.finish_segment(index)


def fill_buffer(buffer: memoryview, file: OutcomeFile, descriptor: int, offset: int) -> memoryview:
    """Return `buffer`, with the bytes at `offset` of a local `file` that is open as `descriptor`."""
    size_bytes = 0
    while size_bytes < len(buffer):
        if not (count := os.preadv(descriptor, [buffer[size_bytes:]], offset + size_bytes)):
            raise build_change_error(file.path)
        size_bytes += count
    return buffer


def _list_runs(ranges: Sequence[tuple[OutcomeFile, range]]) -> list[tuple[OutcomeFile, list[range]]]:
    """Group adjacent ranges. Each run has its own PrefetchedFile, because other threads read the file too."""
    runs: list[tuple[OutcomeFile, list[range]]] = []
    for file, span in ranges:
        if (
            runs
            and runs[-1][0].path == file.path
            and 0 <= span.start - runs[-1][1][-1].stop <= _MAX_GAP_BYTES
        ):
            runs[-1][1].append(span)
        elif file.prefetched is None:
            runs.append((file, [span]))
        else:
            runs.append(
                (replace(file, prefetched=PrefetchedFile(file.store, file.entry, file.digest)), [span])
            )
    return runs


def _read_local_ranges(file: OutcomeFile, spans: list[range], buffer: memoryview) -> Iterator[memoryview]:
    """The file's version is checked before the last range is yielded, so the caller need not ask for more."""

    def read_range(span: range) -> memoryview:
        return fill_buffer(buffer[: len(span)], file, descriptor, span.start)

    with open_listed_file(file.entry) as descriptor:
        yield from map(read_range, spans[:-1])
        data = read_range(spans[-1])
    yield data
