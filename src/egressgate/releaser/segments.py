"""Divides outcome files into segments, and reads them on several threads in the order of the files."""

from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.batches import EncodedBatch
from egressgate.releaser.file_names import FileFormat
from egressgate.releaser.layout import Layout
from egressgate.releaser.outcome_file import OutcomeFile
from egressgate.releaser.read_ahead import read_ahead
from egressgate.releaser.readers import arrow, delimited, json_lines, parquet
from egressgate.releaser.readers.base import DamagedFileError, Segment
from egressgate.releaser.resources import MemoryBudget
from egressgate.releaser.workers import Workers

# A batch, with the number of its rows that came from each file.
FileBatch = tuple[EncodedBatch, list[tuple[OutcomeFile, int]]]
FileSegment = Callable[[Workers], Iterator[FileBatch]]

_SEGMENT_LISTERS: dict[FileFormat, Callable[[OutcomeFile, Layout], list[Segment]]] = {
    "parquet": parquet.list_segments,
    "arrow": arrow.list_segments,
    "jsonl": json_lines.list_segments,
    "csv": delimited.list_segments,
}


def list_segments(files: Iterable[OutcomeFile], layout: Layout) -> list[FileSegment]:
    return [segment for file in files for segment in _list_file_segments(file, layout)]


def read_segments(
    segments: list[FileSegment], thread_count: int, budget: MemoryBudget
) -> Generator[FileBatch, None, None]:
    if thread_count <= 1:
        for segment in segments:
            yield from segment(Workers())
        return

    def produce_batches(segment: FileSegment) -> Iterator[tuple[FileBatch, int]]:
        return ((item, item[0].size_bytes) for item in segment(workers))

    reader_count = max(1, min(thread_count, len(segments)))
    decoders = ThreadPoolExecutor(thread_count, "decoder")
    workers = Workers(decoders, look_ahead_count=thread_count // reader_count)
    producers = (partial(produce_batches, segment) for segment in segments)
    with decoders, ThreadPoolExecutor(reader_count, "reader") as readers:
        yield from read_ahead(
            producers, readers, reader_count, budget.read_ahead_bytes, budget.next_read_ahead_bytes
        )


def _list_file_segments(file: OutcomeFile, layout: Layout) -> list[FileSegment]:
    def read_segment(segment: Segment, workers: Workers) -> Iterator[FileBatch]:
        with _attribute_errors(file):
            yield from ((batch, [(file, batch.units.keys.row_count)]) for batch in segment(workers))

    with _attribute_errors(file):
        return [partial(read_segment, segment) for segment in _SEGMENT_LISTERS[file.format](file, layout)]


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
