"""Reads chosen cells of a Parquet column of float lists, from only the pages that hold them."""

import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.readers.parquet import RowGroupSegment
from egressgate.releaser.readers.parquet_entries import PageDecoder, can_decode_entries
from egressgate.releaser.readers.parquet_metadata import parse_row_group
from egressgate.releaser.readers.parquet_pages import CODEC_NAMES, Page, iterate_pages


class ParquetCells(NamedTuple):
    segment: RowGroupSegment
    leaf: pq.ColumnSchema
    compression: str
    pages: list[Page]
    # The number of entries before each page or row, and before the end.
    page_offsets: list[int]
    row_offsets: Sequence[int]

    def read_cells(self, row_indexes: Sequence[int]) -> Iterator[pa.Array]:
        """Yield an array of one cell for each of the ascending `row_indexes`, whose cells have elements."""

        @lru_cache(maxsize=1)
        def decode_page(index: int) -> list[pa.Array]:
            if decoder.needs_dictionary(self.pages[index]):
                decoder.load_dictionary(self.pages[0])
            return list(map(_get_elements, decoder.decode_entries(self.pages[index])))

        with self.segment.file.open_random_access() as source:
            decoder = PageDecoder(source, self.leaf, self.compression)
            for row_index in row_indexes:
                start, end = self.row_offsets[row_index : row_index + 2]
                indexes = range(
                    bisect_right(self.page_offsets, start) - 1, bisect_left(self.page_offsets, end)
                )
                elements = pa.chunked_array([array for index in indexes for array in decode_page(index)])
                elements = elements.slice(start - self.page_offsets[indexes.start], end - start)
                yield pa.FixedSizeListArray.from_arrays(elements.combine_chunks(), end - start)


def index_parquet_cells(
    segment: RowGroupSegment, name: str, row_offsets: Sequence[int]
) -> ParquetCells | None:
    """Return None if the column can only be decoded from its start."""
    schema, file_name = segment.schema, segment.schema.file_names.get(name, "")
    column_type = schema.column_types.get(file_name)
    if (
        not isinstance(column_type, pa.ListType)
        or not pa.types.is_floating(column_type.value_type)
        or getattr(schema.stored_types.get(file_name), "permutation", None)
    ):
        return None
    [leaf] = (each for each in schema.leaves if each[1] == name)
    [chunk] = parse_row_group(zlib.decompress(segment.compressed_metadata), [leaf]).chunks
    # DuckDB writes several entries for a null array.
    if chunk.value_count != row_offsets[-1] or (chunk.codec and chunk.codec not in CODEC_NAMES):
        return None
    with segment.file.open_random_access() as source:
        pages = list(iterate_pages(source, chunk.stored, chunk.value_count))
    if not all(map(can_decode_entries, pages)):
        return None
    page_offsets = list(
        accumulate((0 if page.is_dictionary else page.value_count for page in pages), initial=0)
    )
    leaf_schema = schema.template.open_reader().metadata.schema.column(leaf[0])
    return ParquetCells(
        segment, leaf_schema, CODEC_NAMES.get(chunk.codec, "UNCOMPRESSED"), pages, page_offsets, row_offsets
    )


def _get_elements(entries: pa.Array) -> pa.Array:
    while isinstance(entries, pa.StructArray):
        [entries] = entries.flatten()
    return entries.view(pa.float16()) if entries.type == pa.binary(2) else entries
