"""Encodes an agent's table as the frames of a table part. No cell changes a column's type."""

from collections.abc import Iterator

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.parts import part_format
from egressgate.releaser.parts.part_format import FrameContent
from egressgate.releaser.parts.plan_stamp import STAMP_METADATA_KEY
from egressgate.releaser.writing.pandas_index import METADATA_KEY, find_range_indexes

_LARGE_TYPES = {
    **dict.fromkeys((pa.string().id, pa.string_view().id), pa.large_string()),
    **dict.fromkeys((pa.binary().id, pa.binary_view().id), pa.large_binary()),
}


def encode_table_frames(table: pa.Table, stamp: bytes = b"") -> Iterator[tuple[FrameContent, bool]]:
    """Yield at least one frame, each with whether it is the last."""
    for name, values in find_range_indexes((table.schema.metadata or {}).get(METADATA_KEY)).items():
        if len(values) == len(table) and normalize_label(name) not in map(
            normalize_label, table.column_names
        ):
            table = table.append_column(name, pa.array(values, pa.int64()))
    # The metadata of pandas differs from part to part.
    table = table.replace_schema_metadata({STAMP_METADATA_KEY: stamp.hex()} if stamp else None)
    frame_row_count = max(
        1, len(table) * part_format.FRAME_SIZE_BYTES // max(1, _estimate_decoded_size(table))
    )
    for offset in range(0, max(1, len(table)), frame_row_count):
        rows = _copy_shared_values(table.slice(offset, min(frame_row_count, len(table))))
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, rows.schema, options=pa.ipc.IpcWriteOptions()) as writer:
            writer.write_table(rows)
        stream = memoryview(sink.getvalue())
        schema_size_bytes = 8 + int.from_bytes(stream[4:8], "little")
        frame = FrameContent(len(rows), stream[:schema_size_bytes], stream[schema_size_bytes:])
        yield frame, offset + frame_row_count >= len(table)


def _estimate_decoded_size(table: pa.Table) -> int:
    chunks = (
        chunk for column in table.columns if pa.types.is_dictionary(column.type) for chunk in column.chunks
    )
    sizes = (len(chunk) * chunk.dictionary.nbytes // max(1, len(chunk.dictionary)) for chunk in chunks)
    return int(table.nbytes + sum(sizes))


def _copy_shared_values(table: pa.Table) -> pa.Table:
    """Decode dictionaries and views, because every frame would repeat all their values."""
    for index, field in enumerate(table.schema):
        if pa.types.is_dictionary(field.type):
            value_type = _LARGE_TYPES.get(field.type.value_type.id, field.type.value_type)
            chunks = [chunk.dictionary.cast(value_type).take(chunk.indices) for chunk in table[index].chunks]
            table = table.set_column(index, field.name, pa.chunked_array(chunks, value_type))
        elif pa.types.is_string_view(field.type) or pa.types.is_binary_view(field.type):
            table = table.set_column(index, field.name, table[index].cast(_LARGE_TYPES[field.type.id]))
    return table
