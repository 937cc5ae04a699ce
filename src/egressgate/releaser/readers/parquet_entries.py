"""Decodes single pages of a Parquet list column, for which pyarrow has no interface.

Each page is given to pyarrow as a file of its own, without its repetition levels, where each entry is a row.
An entry is an element, or a null or empty list.
"""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.readers.parquet_metadata import MAGIC
from egressgate.releaser.readers.parquet_pages import (
    COMPRESSED_SIZE,
    DETAIL_IDS_BY_PAGE_TYPE,
    PAGE_TYPE,
    UNCOMPRESSED_SIZE,
    Page,
)
from egressgate.releaser.readers.thrift import Int64, Struct, encode_value, get_field

# Numbers and field ids are those of parquet.thrift.
_PHYSICAL_TYPES = (
    *("BOOLEAN", "INT32", "INT64", "INT96", "FLOAT", "DOUBLE"),
    *("BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"),
)
_OPTIONAL, _UNCOMPRESSED, _PLAIN = 1, 0, 0
_CONVERTED_TYPES = {"UTF8": 0, "DECIMAL": 5, "UINT_32": 13, "UINT_64": 14}  # Those that change a value.
_V1_PAGE, _V2_PAGE, _RLE, _DICTIONARY_ENCODINGS = 0, 3, 3, (2, 8)
_V1_ENCODING, _V1_REPETITION_ENCODING = 2, 4
_V2_ENCODING, _V2_DEFINITION_SIZE, _V2_REPETITION_SIZE, _V2_IS_COMPRESSED = 4, 5, 6, 7


class PageDecoder:
    """For the pages of one column chunk. `compression` is the name of its codec."""

    def __init__(self, source: pa.NativeFile, leaf: pq.ColumnSchema, compression: str) -> None:
        self._source, self._leaf = source, leaf
        self._codec = {"UNCOMPRESSED": None, "LZ4": "lz4_raw"}.get(compression, compression)
        self._dictionary_page = b""

    def needs_dictionary(self, page: Page) -> bool:
        encoding = _get_details(page).get(
            _V2_ENCODING if page.header[PAGE_TYPE] == _V2_PAGE else _V1_ENCODING
        )
        return encoding in _DICTIONARY_ENCODINGS and not self._dictionary_page

    def load_dictionary(self, page: Page) -> None:
        data = self._read_range(page.stored, page.size_bytes)
        self._dictionary_page = _encode_header(page, data.size) + data

    def decode_entries(self, page: Page) -> Iterator[pa.Array]:
        """Yield arrays with a struct around the element for each of its definition levels but the last."""
        # Only `data` refers to the page, which may have 100 MB, so that no step keeps an earlier copy.
        data = self._read_without_repetition_levels(page)
        data = _build_file(
            self._leaf, [self._dictionary_page, _encode_header(page, len(data)), data], page.value_count
        )
        yield from (
            batch[0] for batch in pq.ParquetFile(pa.BufferReader(data)).iter_batches(use_threads=False)
        )

    def _read_without_repetition_levels(self, page: Page) -> pa.Buffer:
        if page.header[PAGE_TYPE] != _V2_PAGE:
            data = self._read_range(page.stored, page.size_bytes)
            return data[4 + int.from_bytes(data[:4], "little") :]  # Levels follow their size.
        details = _get_details(page)
        start = get_field(details, _V2_REPETITION_SIZE, int)
        end = start + get_field(details, _V2_DEFINITION_SIZE, int)
        levels = self._read_range(page.stored[start:end])
        is_compressed = details.get(_V2_IS_COMPRESSED, True)
        values = self._read_range(page.stored[end:], page.size_bytes - end if is_compressed else 0)
        return b"".join((len(levels).to_bytes(4, "little"), levels, values))

    def _read_range(self, stored: range, decompressed_size_bytes: int = 0) -> pa.Buffer:
        data = self._source.get_stream(stored.start, len(stored)).read_buffer(len(stored))
        is_compressed = self._codec and decompressed_size_bytes
        return pa.decompress(data, decompressed_size_bytes, self._codec) if is_compressed else data


def can_decode_entries(page: Page) -> bool:
    """Early writers stored the levels of a data page in an encoding that does not state their size."""
    return bool(page.header[PAGE_TYPE] != _V1_PAGE or _get_details(page).get(_V1_REPETITION_ENCODING) == _RLE)


def _get_details(page: Page) -> Struct:
    return get_field(page.header, DETAIL_IDS_BY_PAGE_TYPE[page.header[PAGE_TYPE]], dict)


def _encode_header(page: Page, size_bytes: int) -> bytes:
    """Return the header of `page` in version 1, without compression, statistics or checksum."""
    page_type, details = int(page.header[PAGE_TYPE]), _get_details(page)
    details = {key: get_field(details, key, int) for key, value in details.items() if type(value) is int}
    if page_type == _V2_PAGE:
        # DataPageHeader: num_values, encoding, and the encodings of the two kinds of levels.
        page_type, details = (
            _V1_PAGE,
            {1: page.value_count, 2: get_field(details, _V2_ENCODING, int), 3: _RLE, 4: _RLE},
        )
    detail_id = DETAIL_IDS_BY_PAGE_TYPE[page_type]
    return encode_value(
        {PAGE_TYPE: page_type, UNCOMPRESSED_SIZE: size_bytes, COMPRESSED_SIZE: size_bytes, detail_id: details}
    )


def _build_file(leaf: pq.ColumnSchema, pages: list[bytes], entry_count: int) -> bytes:
    """Optional groups give the element the definition levels that it has in a list."""
    physical_type = _PHYSICAL_TYPES.index(leaf.physical_type)
    # SchemaElement: type, type_length, repetition_type, name, num_children, converted_type, scale, precision.
    element: Struct = {1: physical_type, 2: max(0, leaf.length), 3: _OPTIONAL, 4: b"element"}
    if leaf.converted_type in _CONVERTED_TYPES:
        element |= {
            6: _CONVERTED_TYPES[leaf.converted_type],
            7: max(0, leaf.scale),
            8: max(0, leaf.precision),
        }
    group_names = [b"group"] * (leaf.max_definition_level - 1)
    groups = [{3: _OPTIONAL, 4: name, 5: 1} for name in (b"schema", *group_names)]
    count, size_bytes, offset = (
        Int64(entry_count),
        Int64(sum(map(len, pages))),
        Int64(len(MAGIC)),
    )
    # ColumnMetaData: type, encodings, path_in_schema, codec, num_values, two total sizes, data_page_offset.
    column = {1: physical_type, 2: [_PLAIN], 3: [*group_names, b"element"], 4: _UNCOMPRESSED}
    column |= {5: count, 6: size_bytes, 7: size_bytes, 9: offset}
    # RowGroup: columns (file_offset, meta_data), total_byte_size, num_rows.
    row_group = {1: [{2: offset, 3: column}], 2: size_bytes, 3: count}
    # FileMetaData: version, schema, num_rows, row_groups.
    footer = encode_value({1: 1, 2: [*groups, element], 3: count, 4: [row_group]})
    return b"".join((MAGIC, *pages, footer, len(footer).to_bytes(4, "little"), MAGIC))
