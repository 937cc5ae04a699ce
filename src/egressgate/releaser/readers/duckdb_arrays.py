"""Reads Parquet row groups in which DuckDB wrote a NULL of a fixed-size array type, such as FLOAT[2].

DuckDB writes one entry for each element of such an array, even if the array is NULL. The format allows one
entry for a null list, and pyarrow rejects the column. So each page is given to pyarrow again as a file of its
own, without its repetition levels, where each entry is a row (journal/framing.md).
"""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.parquet_metadata import MAGIC
from egressgate.releaser.readers.parquet_pages import (
    COMPRESSED_SIZE,
    DETAIL_IDS_BY_PAGE_TYPE,
    PAGE_TYPE,
    UNCOMPRESSED_SIZE,
    Page,
    iterate_pages,
)
from egressgate.releaser.readers.thrift import Int64, Struct, encode_value, get_field

# Numbers and field ids are those of parquet.thrift.
_PHYSICAL_TYPES = (
    *("BOOLEAN", "INT32", "INT64", "INT96", "FLOAT", "DOUBLE"),
    *("BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"),
)
_OPTIONAL, _UNCOMPRESSED, _PLAIN = 1, 0, 0
_CONVERTED_TYPES = {"UTF8": 0, "DECIMAL": 5, "UINT_32": 13, "UINT_64": 14}  # Those that change a value.


def iterate_batches(
    parquet_file: pq.ParquetFile, source: pa.NativeFile, names: list[str], row_count: int
) -> Iterator[pa.RecordBatch]:
    """Yield the columns `names` of any Parquet file of one row group, in batches of `row_count` rows."""
    decoded_row_count, metadata = 0, parquet_file.metadata
    try:
        for batch in parquet_file.iter_batches(row_count, [0], names, use_threads=False):
            decoded_row_count += batch.num_rows
            yield batch
        return
    except pa.ArrowInvalid as error:
        if not metadata.created_by.startswith("DuckDB") or "list offsets" not in str(error):
            raise
    if len(names) > 1:
        columns = [iterate_batches(parquet_file, source, [name], row_count) for name in names]
        arrays = [_resize_arrays((batch[0] for batch in batches), row_count) for batches in columns]
    else:
        arrays = [_read_arrays(parquet_file, source, names[0], row_count)]
    for batch_columns in zip(*arrays, strict=True):
        if (batch := pa.record_batch(list(batch_columns), names)).num_rows > decoded_row_count:
            yield batch.slice(decoded_row_count)
        decoded_row_count = max(0, decoded_row_count - batch.num_rows)


def _read_arrays(
    parquet_file: pq.ParquetFile, source: pa.NativeFile, name: str, row_count: int
) -> Iterator[pa.Array]:
    leaf_index = [path[0] for path in parquet_file.reader.column_paths].index(name)
    group = parquet_file.metadata.row_group(0)
    chunk = group.column(leaf_index)  # pyarrow has read pages of this chunk, so its metadata cannot abort.
    width, remainder = divmod(chunk.num_values, group.num_rows)
    if remainder or width < 1:
        raise DamagedFileError("the arrays of a column differ in length")
    pages = _read_entries(source, chunk, parquet_file.schema.column(leaf_index))
    list_type = parquet_file.schema_arrow.field(name).type
    for entries in _resize_arrays(pages, row_count * width):
        is_null = entries.is_null().take(pa.arange(0, len(entries), width))
        if is_null.true_count * width != entries.null_count:
            raise DamagedFileError("the arrays of a column differ in length")
        arrays = pa.FixedSizeListArray.from_arrays(entries.field(0).field(0), width, mask=is_null)
        yield arrays.cast(list_type)


def _read_entries(
    source: pa.NativeFile, chunk: pq.ColumnChunkMetaData, leaf: pq.ColumnSchema
) -> Iterator[pa.Array]:
    """Yield a struct for each entry, which is null if its array is, and otherwise encloses the element."""
    offset = chunk.dictionary_page_offset if chunk.has_dictionary_page else chunk.data_page_offset
    dictionary_page = b""
    for page in iterate_pages(source, range(offset, offset + chunk.total_compressed_size), chunk.num_values):
        data = source.get_stream(page.stored.start, len(page.stored)).read_buffer(len(page.stored))
        if chunk.compression != "UNCOMPRESSED":
            codec = "lz4_raw" if chunk.compression == "LZ4" else chunk.compression
            data = pa.decompress(data, page.size_bytes, codec)
        if page.is_dictionary:
            dictionary_page = _encode_header(page, data.size) + data
            continue
        data = data[4 + int.from_bytes(data[:4], "little") :]  # The repetition levels follow their size.
        # Only `data` refers to the page, which may have 100 MB, so that no step keeps an earlier copy.
        data = _build_file(leaf, [dictionary_page, _encode_header(page, data.size), data], page.value_count)
        yield from (
            batch[0] for batch in pq.ParquetFile(pa.BufferReader(data)).iter_batches(use_threads=False)
        )


def _encode_header(page: Page, size_bytes: int) -> bytes:
    """Return the header of `page` without compression, statistics or checksum."""
    detail_id = DETAIL_IDS_BY_PAGE_TYPE[page_type := int(page.header[PAGE_TYPE])]
    details = {
        key: get_field(page.header[detail_id], key, int)
        for key, value in page.header[detail_id].items()
        if type(value) is int
    }
    return encode_value(
        {PAGE_TYPE: page_type, UNCOMPRESSED_SIZE: size_bytes, COMPRESSED_SIZE: size_bytes, detail_id: details}
    )


def _build_file(leaf: pq.ColumnSchema, pages: list[bytes], entry_count: int) -> bytes:
    """Two optional groups give the element the definition levels that it has in a list."""
    physical_type = _PHYSICAL_TYPES.index(leaf.physical_type)
    # SchemaElement: type, type_length, repetition_type, name, num_children, converted_type, scale, precision.
    element: Struct = {1: physical_type, 2: max(0, leaf.length), 3: _OPTIONAL, 4: b"element"}
    if leaf.converted_type in _CONVERTED_TYPES:
        element |= {
            6: _CONVERTED_TYPES[leaf.converted_type],
            7: max(0, leaf.scale),
            8: max(0, leaf.precision),
        }
    groups = [{3: _OPTIONAL, 4: name, 5: 1} for name in (b"schema", b"array", b"entry")]
    count, size_bytes, offset = (
        Int64(entry_count),
        Int64(sum(map(len, pages))),
        Int64(len(MAGIC)),
    )
    # ColumnMetaData: type, encodings, path_in_schema, codec, num_values, two total sizes, data_page_offset.
    column = {1: physical_type, 2: [_PLAIN], 3: [b"array", b"entry", b"element"], 4: _UNCOMPRESSED}
    column |= {5: count, 6: size_bytes, 7: size_bytes, 9: offset}
    # RowGroup: columns (file_offset, meta_data), total_byte_size, num_rows.
    row_group = {1: [{2: offset, 3: column}], 2: size_bytes, 3: count}
    # FileMetaData: version, schema, num_rows, row_groups.
    footer = encode_value({1: 1, 2: [*groups, element], 3: count, 4: [row_group]})
    return b"".join((MAGIC, *pages, footer, len(footer).to_bytes(4, "little"), MAGIC))


def _resize_arrays(arrays: Iterator[pa.Array], length: int) -> Iterator[pa.Array]:
    """Yield the same items in arrays of `length`, except that the last may be shorter."""
    pending: list[pa.Array] = []
    for array in arrays:
        pending.append(array)
        if sum(map(len, pending)) >= length:
            items = pa.concat_arrays(pending)
            end = len(items) - len(items) % length
            yield from (items.slice(start, length) for start in range(0, end, length))
            pending = [items[end:]]
    if any(map(len, pending)):
        yield pa.concat_arrays(pending)
