"""What every reader produces, and how it finds the plan's columns."""

import difflib
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.resources import BASE_SIZE_BYTES
from egressgate.releaser.writing.pandas_index import find_range_indexes

Batches = Iterator[EncodedBatch]

# A batch, with the number of its rows that came from each file.
FileBatch = tuple[EncodedBatch, list[tuple[OutcomeFile, int]]]

# A range of a file that can be decoded independently of the other ranges. Each call reads it again.
Segment = Callable[[Workers], Batches]

BATCH_VALUE_COUNT = 2**21


class Reader(Protocol):
    """The module of one file format."""

    def list_segments(self, file: OutcomeFile, layout: Layout) -> Sequence[Segment]: ...

    def read_small_file(
        self, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
    ) -> Iterator[pa.Table]:
        """Yield tables that `encode_table` accepts, alone or concatenated with those of other files."""

    def encode_table(
        self, table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
    ) -> EncodedBatch:
        """`file` supplies the partition columns."""


class PartReader(Protocol):
    """The module of one of OutcomeWriter's formats, whose small files are read and decoded together."""

    def list_segments(self, file: OutcomeFile, layout: Layout) -> list[Segment]: ...

    def encode_run(self, files: list[OutcomeFile], layout: Layout) -> list[FileBatch]: ...


class NotSmallError(ValueError):
    """A small file has too many values to be decoded at once."""


class DamagedFileError(ValueError):
    """A reader's own integrity check failed. Unlike the message of a library, this one holds no cell."""


def get_batch_row_count(layout: Layout) -> int:
    return count_batch_rows(layout.values_per_row)


def count_batch_rows(values_per_row: int) -> int:
    return max(1, min(32_768, BATCH_VALUE_COUNT // values_per_row))


def check_decoded_size(description: str, size_bytes: int, layout: Layout) -> None:
    """Refuse what cannot be decoded in pieces and would get the process killed, with every other day."""
    if (size_mib := (BASE_SIZE_BYTES + size_bytes) // 2**20) > layout.options.memory_limit_mib:
        raise InputError(
            f"{description} needs about {size_mib} MiB to decode, which exceeds memory_limit_mib; "
            "raise that in releaser.toml, or write the file in smaller pieces and without oversized cells"
        )


def find_index_columns(
    pandas_metadata: bytes | None, file_column_names: Sequence[str], file: OutcomeFile, layout: Layout
) -> dict[str, range]:
    """Return the plan's columns that neither a column nor a partition supplies, by normalized name."""
    ranges = ((normalize_label(name), values) for name, values in find_range_indexes(pandas_metadata).items())
    stored_names = (*file_column_names, *file.partition_values)
    return {
        name: values
        for name, values in ranges
        if name in layout.column_names and name not in map(normalize_label, stored_names)
    }


def check_index_columns(index_columns: dict[str, range], row_count: int) -> None:
    """A writer that divides or joins tables keeps their metadata, which then describes other rows."""
    for name, values in index_columns.items():
        if len(values) != row_count:
            raise InputError(f"missing column {name!r}; write it as a column, with DataFrame.reset_index()")


def build_index_columns(index_columns: dict[str, range], start: int, end: int) -> dict[str, pa.Array]:
    check_index_columns({name: values[:end] for name, values in index_columns.items()}, end)
    return {name: pa.array(values[start:end], pa.int64()) for name, values in index_columns.items()}


def get_partition_values(file: OutcomeFile, layout: Layout) -> dict[str, str | None]:
    """Return the plan's columns that the file's directories state, by normalized name."""
    values = {normalize_label(name): value for name, value in file.partition_values.items()}
    return {name: values[name] for name in layout.column_names if name in values}


def build_partition_columns(file: OutcomeFile, layout: Layout, row_count: int) -> dict[str, pa.Array]:
    values = get_partition_values(file, layout)
    return {name: pa.repeat(pa.scalar(value, pa.string()), row_count) for name, value in values.items()}


def get_columns(table: pa.Table) -> dict[str, pa.Array]:
    arrays = (
        column.chunk(0) if column.num_chunks == 1 else column.combine_chunks() for column in table.columns
    )
    return dict(zip(table.column_names, arrays, strict=True))


def find_column_indexes(
    file_column_names: Sequence[str], file: OutcomeFile, layout: Layout
) -> dict[str, int]:
    """Return the index of each of `layout.column_names` in the file. A partition column may be absent."""
    names = [normalize_label(name) for name in file_column_names]
    indexes = {name: names.index(name) for name in layout.column_names if name in names}
    partition_values = get_partition_values(file, layout)
    for name in layout.column_names:
        if name not in indexes and name not in partition_values:
            # If no name matches, the names may be the cells of a file that has no header.
            other_names = set(names) - set(indexes) if indexes or file.format != "csv" else ()
            similar_names = difflib.get_close_matches(name, other_names, n=1)
            hint = f" (the closest is {similar_names[0]!r})" if similar_names else ""
            raise InputError(f"missing column {name!r}{hint}")
        if names.count(name) > 1:
            raise InputError(f"more than one column is named {name!r}, ignoring letter case and spaces")
    return indexes
