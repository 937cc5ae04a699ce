"""Accepts a table through the Arrow C stream interface, and presents it as an Arrow file in memory."""

from collections.abc import Iterator, Sequence, Sized
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Protocol, TypeGuard, cast

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.store import FileEntry, Store


class ArrowData(Protocol):
    """A table or a stream of record batches, such as those of pyarrow, pandas, Polars and DuckDB."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


def is_arrow_data(value: object) -> TypeGuard[ArrowData]:
    """A Series also exports a stream. It has one `dtype`, and may be an iterable of paths."""
    return hasattr(value, "__arrow_c_stream__") and not hasattr(type(value), "dtype")


def read_arrow_table(data: ArrowData) -> pa.Table:
    """Consume `data`, the argument `table`, without copying its buffers."""
    with _open_stream(data, "table") as reader:
        table = reader.read_all()
    _refuse_exhausted_stream(data, "table", len(table))
    return table


def create_memory_file(data: ArrowData) -> OutcomeFile:
    """Consume `data`, the argument `outcomes`, once. The copy serves every pass and every retry."""
    sink, row_count = pa.BufferOutputStream(), 0
    with (
        _open_stream(data, "outcomes") as reader,
        pa.ipc.new_stream(sink, reader.schema, options=pa.ipc.IpcWriteOptions(allow_64bit=True)) as writer,
    ):
        for batch in reader:
            writer.write_batch(batch)
            row_count += len(batch)
    _refuse_exhausted_stream(data, "outcomes", row_count)
    store = _BufferStore(sink.getvalue())
    return _MemoryFile(cast(Store, store), f"<{type(data).__name__}>", store.content.size, "", "arrow", None)


@contextmanager
def _open_stream(data: ArrowData, parameter_name: str) -> Iterator[pa.RecordBatchReader]:
    try:
        with pa.RecordBatchReader.from_stream(data) as reader:
            yield reader
    except MemoryError:
        raise
    except Exception as error:  # Each producer has its own error classes, whose messages may quote a cell.
        raise InputError(
            f"{parameter_name}: the {type(data).__name__} failed to export an Arrow table "
            f"({type(error).__name__}); it needs named columns of one type each, and "
            f"pyarrow.table({parameter_name}) shows the cause"
        ) from None


def _refuse_exhausted_stream(data: ArrowData, parameter_name: str, row_count: int) -> None:
    """A second use of a one-shot stream would release zeros, or replace a part with an empty one."""
    if not row_count and not isinstance(data, Sized):
        raise InputError(
            f"{parameter_name}: the {type(data).__name__} has no rows, and may already be consumed; "
            "pass a new stream, or an empty pyarrow.Table if there are no rows"
        )


@dataclass(frozen=True, eq=False)
class _BufferStore:
    """The members of `Store` that the readers use for a file that is already listed."""

    content: pa.Buffer
    is_local = False

    def read_file(self, entry: FileEntry, start: int = 0, end: int | None = None) -> bytes:
        return bytes(self.content[start:end])

    def has_latency(self, entries: Sequence[FileEntry]) -> bool:
        return False


class _MemoryFile(OutcomeFile):
    @contextmanager
    def open_raw(self) -> Iterator[pa.NativeFile]:
        yield pa.BufferReader(cast(_BufferStore, self.store).content)
