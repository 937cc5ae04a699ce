"""Reads Parquet row groups in which DuckDB wrote a NULL of a fixed-size array type, such as FLOAT[2].

DuckDB writes one entry for each element of such an array, even if the array is NULL. The format allows one
entry for a null list, and pyarrow rejects the column. So its pages are decoded as plain entries
(journal/framing.md).
"""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.parquet_entries import PageDecoder
from egressgate.releaser.readers.parquet_pages import (
    iterate_pages,
)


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
    decoder = PageDecoder(source, leaf, chunk.compression)
    for page in iterate_pages(source, range(offset, offset + chunk.total_compressed_size), chunk.num_values):
        if page.is_dictionary:
            decoder.load_dictionary(page)
        else:
            yield from decoder.decode_entries(page)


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
