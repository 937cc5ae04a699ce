"""Reads chosen cells of an Arrow column. A compressed record batch is still decompressed from its start."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import accumulate, groupby
from typing import NamedTuple

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.readers.arrow import ArrowSegment
from egressgate.releaser.readers.arrow_columns import Field, count_message_rows, describe_field, open_columns
from egressgate.releaser.readers.arrow_messages import FileRange, IpcMessage, read_messages
from egressgate.releaser.readers.validation import validate_structure


class ArrowCells(NamedTuple):
    segment: ArrowSegment
    fields: list[Field]
    field_index: int
    batches: list[IpcMessage]
    batch_offsets: list[int]  # The number of rows before each batch, and before the end.

    def read_cells(self, row_indexes: Sequence[int]) -> Iterator[pa.Array]:
        """Yield an array of one cell for each of the ascending `row_indexes`."""
        with self.segment.file.open_random_access() as source:
            for index, rows in groupby(row_indexes, lambda row: bisect_right(self.batch_offsets, row) - 1):
                _, header, body = self.batches[index]
                _, columns = open_columns(
                    header, body._replace(source=source), self.fields, lambda _: None, self.segment.layout
                )
                for start in (row - self.batch_offsets[index] for row in rows):
                    yield validate_structure(columns[self.field_index].read_rows(start, start + 1))


def index_arrow_cells(segment: ArrowSegment, name: str, row_count: int) -> ArrowCells | None:
    """Return None if rows may share values, or if `row_count` omits an oversized row."""
    with segment.file.open_random_access() as source:
        schema, field_tables, is_big_endian, messages = read_messages(
            FileRange(source, 0, segment.file.size_bytes)
        )
        batches = [message for message in messages if not message.is_dictionary]
    fields = list(map(partial(describe_field, is_big_endian), schema.types, field_tables))
    batch_offsets = list(accumulate((count_message_rows(batch.header) for batch in batches), initial=0))
    names = list(map(normalize_label, schema.names))
    if name not in names or batch_offsets[-1] != row_count:
        return None
    field = fields[field_index := names.index(name)]
    has_shared_values = field.has_views or any(field.list_dictionary_fields())
    return None if has_shared_values else ArrowCells(segment, fields, field_index, batches, batch_offsets)
