"""Accepts a table through the Arrow C stream interface, and presents it as an Arrow file in memory."""

import operator
import sys
from collections.abc import Callable, Iterator, Sequence, Sized
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Protocol, TypeGuard, cast

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.parts.python_cells import LossyTimeError, prepare_cells
from egressgate.releaser.sources.lengths import find_length
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.store import FileEntry, Store

# Linux maps Python's objects at the top of the address space, which has 47 bits on x86-64 and usually 48 on
# ARM64. One random 8-byte ID in 2**19 is an aligned address there. A millisecond timestamp has 41 bits.
_ADDRESS_BIT_COUNTS = 47, 48, id(object()).bit_length()


class ArrowExporter(Protocol):
    """A table or a stream of record batches, such as those of pyarrow, pandas, Polars and DuckDB."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


# A stream does not show its position, so only a function that opens one is accepted.
ArrowData = ArrowExporter | Callable[[], ArrowExporter]


def is_arrow_data(value: object) -> TypeGuard[ArrowData]:
    return _is_exporter(value) or callable(value)


def _is_exporter(value: object) -> bool:
    """A Series also exports a stream. It has one `dtype`, and may be an iterable of paths."""
    return hasattr(value, "__arrow_c_stream__") and not hasattr(type(value), "dtype")


def read_arrow_table(data: ArrowData) -> pa.Table:
    """Consume `data`, the argument `table`, without copying its buffers."""
    if not is_arrow_data(data):
        raise InputError(
            "table must be a mapping of columns, or have __arrow_c_stream__ (pyarrow, pandas, Polars or "
            f"DuckDB), not {type(data).__name__}; pass rows to write_rows"
        )
    with _open_batches(data, "table") as (schema, batches):
        return pa.Table.from_batches(batches, schema)


def create_memory_file(data: ArrowData) -> OutcomeFile:
    """Consume `data`, the argument `outcomes`, once. The copy serves every pass and every retry."""
    sink = pa.BufferOutputStream()
    with (
        _open_batches(data, "outcomes") as (schema, batches),
        pa.ipc.new_stream(sink, schema, options=pa.ipc.IpcWriteOptions(allow_64bit=True)) as writer,
    ):
        for batch in batches:
            writer.write_batch(batch)
    store = _BufferStore(sink.getvalue())
    return _MemoryFile(cast(Store, store), f"<{type(data).__name__}>", store.content.size, "", "arrow", None)


@contextmanager
def _open_batches(
    data: ArrowData, parameter_name: str
) -> Iterator[tuple[pa.Schema, Iterator[pa.RecordBatch]]]:
    """The block must read every batch. InputError is raised after it if rows may be missing."""
    row_count = 0

    def read_batches() -> Iterator[pa.RecordBatch]:
        nonlocal row_count
        for batch in reader:
            row_count += len(batch)
            _refuse_object_addresses(batch, parameter_name)
            yield batch.rename_columns(names) if is_relation else batch

    is_opened_here = not _is_exporter(data)
    table: Any = cast(Any, data)() if is_opened_here else data
    _check_exporter(table, parameter_name, is_opened_here)
    is_relation = type(table).__name__ == "DuckDBPyRelation"
    try:
        # DuckDB 1 exports only what `fetchone` left. A projection has every row, but renames equal columns.
        exporter = table.project("*") if is_relation else _convert_pandas_frame(table, parameter_name)
        with pa.RecordBatchReader.from_stream(exporter) as reader:
            _refuse_python_objects(table, reader.schema, parameter_name)
            names = table.columns if is_relation else reader.schema.names
            fields = map(pa.Field.with_name, reader.schema, names)
            yield pa.schema(fields, reader.schema.metadata), read_batches()
    except (MemoryError, InputError):
        raise
    except Exception as error:  # Each producer has its own error classes, whose messages may quote a cell.
        raise InputError(
            f"{parameter_name}: the {type(table).__name__} failed to export an Arrow table "
            f"({type(error).__name__}); it needs named columns of one type each, and "
            f"pyarrow.table({parameter_name}) shows the cause"
        ) from None
    expected_count = None if is_relation else find_length(table)  # That of a relation takes another query.
    if expected_count not in (None, row_count) or not (row_count or isinstance(table, Sized)):
        raise InputError(
            f"{parameter_name}: the {type(table).__name__} lacks rows, and may already be consumed; "
            "open a new stream, or pass an empty pyarrow.Table if there are no rows"
        )


def _convert_pandas_frame(table: Any, parameter_name: str) -> Any:
    """Return any other table as it is. pandas exports a set in any order, and a timestamp as a date."""
    frame: Any = table.to_native() if hasattr(type(table), "to_native") else table  # Narwhals may wrap it.
    if getattr(sys.modules.get("pandas"), "DataFrame", None) not in type(frame).__mro__:
        return table
    result = pa.Table.from_pandas(frame)
    columns = [column for _, column in frame.items()]
    columns += map(frame.index.get_level_values, range(frame.index.nlevels))
    # Only a RangeIndex has no field.
    for index, (field, column) in enumerate(zip(result.schema, columns, strict=False)):
        data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        has_objects = getattr(column.dtype, "categories", column).dtype == object
        if has_objects and (pa.types.is_nested(data_type) or pa.types.is_temporal(data_type)):
            try:
                cells = prepare_cells(original_cells := list(column))
            except LossyTimeError as error:
                raise InputError(
                    f"column {field.name!r} of {parameter_name} needs one Arrow type, but has {error}; "
                    "convert it to text, or drop it"
                ) from None
            if any(map(operator.is_not, cells, original_cells)):
                result = result.set_column(index, field.name, pa.array(cells, from_pandas=True))
    return result


def _check_exporter(table: Any, parameter_name: str, is_opened_here: bool) -> None:
    description = f"{parameter_name}: the {type(table).__name__}"
    if not _is_exporter(table):
        raise InputError(f"{description} that the function returned is no table or stream of Arrow")
    if not (is_opened_here or isinstance(table, Sized)):
        raise InputError(
            f"{description} is a stream, which may already be consumed in part; pass a function that opens "
            "a new one, such as lambda: dataset.scanner().to_reader(), or a table"
        )


def _refuse_python_objects(table: Any, schema: pa.Schema, parameter_name: str) -> None:
    """Polars exports no other type as fixed-size binary. Narwhals may wrap it."""
    if not any(each.__module__.startswith(("polars.", "narwhals.")) for each in type(table).__mro__):
        return
    for field in schema:
        if field.type == pa.binary(8):
            raise InputError(
                f"{parameter_name}: the {type(table).__name__} has Python objects in column {field.name!r}, "
                "and Polars exports only their addresses; convert them to text or numbers, or drop the column"
            )


def _refuse_object_addresses(batch: pa.RecordBatch, parameter_name: str) -> None:
    """After Polars' `to_arrow()`, only the values show an `Object` column: aligned user-space pointers."""
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        if column.type == pa.binary(8) and len(cells := column.view(pa.uint64()).drop_null()):
            addresses = cells.to_pylist()
            if max(addresses).bit_length() in _ADDRESS_BIT_COUNTS and not any(
                address % 8 for address in addresses
            ):
                raise InputError(
                    f"{parameter_name}: column {name!r} holds addresses of Python objects, as from Polars' "
                    "to_arrow(); convert the objects to text or numbers, or cast real IDs to pyarrow.binary()"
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
    @property
    def is_in_memory(self) -> bool:
        return True

    @contextmanager
    def open_raw(self) -> Iterator[pa.NativeFile]:
        yield pa.BufferReader(cast(_BufferStore, self.store).content)
