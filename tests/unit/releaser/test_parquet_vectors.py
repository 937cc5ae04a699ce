"""The page reader returns what pyarrow returns for a column of float lists, and rejects damaged pages."""

import io
import math
import struct
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import InputError
from egressgate.releaser.readers import parquet, parquet_pages
from egressgate.releaser.readers._parquet_runs import decode_dictionary_indexes, decode_levels, insert_nans
from egressgate.releaser.readers.parquet_pages import Page, list_pages
from egressgate.releaser.readers.parquet_vectors import VectorColumn, VectorReader, describe_column
from egressgate.releaser.rows import Rows
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.workers import Workers
from tests.unit.releaser.outcomes import build_vector_plan

Cell = list[float | None] | None

ELEMENTS = st.none() | st.sampled_from([0.0, 1.0, math.inf]) | st.floats(-9, 9, width=32)
# Repeating elements and rows makes the writer mix both kinds of run.
LISTS = st.lists(ELEMENTS, max_size=4) | st.builds(lambda x, count: [x] * count, ELEMENTS, st.integers(0, 40))
CELLS = st.lists(st.tuples(st.none() | LISTS, st.sampled_from([1, 1, 1, 20])), min_size=1, max_size=12).map(
    lambda runs: [cell for cell, count in runs for _ in range(count)]
)
WRITER_OPTIONS = st.fixed_dictionaries(
    {
        "compression": st.sampled_from(["none", "snappy", "zstd"]),
        "data_page_version": st.sampled_from(["1.0", "2.0"]),
        "version": st.sampled_from(["1.0", "2.6"]),
        "use_dictionary": st.booleans(),
        "dictionary_pagesize_limit": st.sampled_from([16, 2**20]),
        "data_page_size": st.sampled_from([1, 64, 2**20]),
        "write_batch_size": st.sampled_from([1, 7, 1024]),
        "write_page_checksum": st.booleans(),
        "write_statistics": st.booleans(),
    }
)
NULLABLE_COLUMN = VectorColumn(pa.float32(), element_level=2, max_level=3, list_size=-1)


@pytest.fixture(autouse=True, scope="module")
def allow_small_pages() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(parquet_pages, "_MIN_MEAN_PAGE_VALUE_COUNT", 1)
        monkeypatch.setattr(parquet, "_MIN_PAGED_SIZE_BYTES", 0)
        yield


def convert_chunks(chunks: tuple[Rows, ...]) -> list[Cell]:
    return [
        None if status else [None if math.isnan(x) else x for x in chunk.elements[start:end]]
        for chunk in chunks
        for status, (start, end) in zip(chunk.statuses, pairwise(chunk.offsets), strict=True)
    ]


def read_cells(reader: VectorReader, row_count: int, batch_row_count: int) -> list[Cell]:
    cells = []
    for start in range(0, row_count, batch_row_count):
        cells += convert_chunks(reader.read_rows(min(batch_row_count, row_count - start)))
    reader.check_end()
    return cells


def pack_levels(levels: list[int], bit_count: int) -> bytes:
    """Return one bit-packed run of at most 504 levels, after its size."""
    group_count = (len(levels) + 7) // 8
    bits = sum(level << index * bit_count for index, level in enumerate(levels))
    run = bytes([2 * group_count + 1]) + bits.to_bytes(group_count * bit_count, "little")
    return struct.pack("<I", len(run)) + run


def open_pages(pages: list[list[tuple[int, int, float | None]]], column: VectorColumn) -> VectorReader:
    """Each page lists a repetition level, a definition level and a value for each position."""
    data, descriptions = b"", []
    for page in pages:
        repetition, definition, values = map(list, zip(*page, strict=True))
        content = pack_levels(repetition, 1) + pack_levels(definition, 2)
        content += np.array([value for value in values if value is not None], np.float32).tobytes()
        descriptions.append(Page(0, 0, len(page), len(data), len(content), len(content), None, None, None))
        data += content
    return VectorReader(pa.BufferReader(data), column, descriptions, Workers())


@settings(derandomize=True, deadline=None, max_examples=500)
@given(CELLS, WRITER_OPTIONS, st.data())
def test_rows_equal_those_that_pyarrow_wrote(
    cells: list[Cell], options: dict[str, Any], data: st.DataObject
) -> None:
    is_list_nullable, is_element_nullable = data.draw(st.booleans()), data.draw(st.booleans())
    if not is_list_nullable:
        cells = [cell or [] for cell in cells]
    if not is_element_nullable:
        cells = [cell and [x or 0.0 for x in cell] for cell in cells]
    element = pa.field("x", data.draw(st.sampled_from([pa.float32(), pa.float64()])), is_element_nullable)
    list_type = data.draw(st.sampled_from([pa.list_(element), pa.large_list(element), pa.list_(element, 3)]))
    if pa.types.is_fixed_size_list(list_type):
        cells = [None if cell is None else [*cell, 1.0, 2.0, 3.0][:3] for cell in cells]
    sink = io.BytesIO()
    schema = pa.schema([pa.field("x", list_type, is_list_nullable)])
    pq.write_table(pa.table({"x": cells}, schema), sink, **options)

    source = pa.BufferReader(sink.getvalue())
    file = pq.ParquetFile(source)
    column = describe_column(file.schema_arrow.field(0), file.schema.column(0))
    reader = VectorReader(source, column, list_pages(source, file.metadata.row_group(0).column(0)), Workers())
    assert read_cells(reader, len(cells), data.draw(st.sampled_from([1, 5, 1000]))) == cells


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.none() | LISTS, min_size=1, max_size=8), st.integers(1, 20))
def test_page_may_end_anywhere_in_a_row(cells: list[Cell], page_level_count: int) -> None:
    levels = []
    for cell in cells:
        levels += [(int(i > 0), 2 if x is None else 3, x) for i, x in enumerate(cell or ())]
        levels += [] if cell else [(0, int(cell is not None), None)]
    pages = [levels[start : start + page_level_count] for start in range(0, len(levels), page_level_count)]
    assert read_cells(open_pages(pages, NULLABLE_COLUMN), len(cells), 3) == cells


@pytest.mark.parametrize(
    ("pages", "list_size", "message"),
    [
        ([[(1, 3, 1.0), (0, 3, 1.0), (0, 3, 1.0)]], -1, "continues a row"),
        ([[(0, 3, 1.0), (0, 0, None)], [(1, 3, 1.0)]], -1, "continues a row"),
        ([[(0, 1, None), (1, 3, 1.0), (0, 3, 1.0)]], -1, "invalid levels"),
        ([[(0, 3, 1.0), (1, 0, None), (0, 3, 1.0)]], -1, "invalid levels"),
        ([[(0, 3, 1.0), (0, 3, None)]], -1, "shorter"),
        ([[(0, 3, 1.0)]], -1, "fewer rows"),
        ([[(0, 3, 1.0)] * 3], -1, "more rows"),
        ([[(0, 3, 1.0), (1, 3, 1.0), (0, 3, 1.0)]], 1, "invalid levels"),
        ([[(0, 3, 1.0), (0, 3, 1.0)], [(1, 3, 1.0)]], 1, "another length"),
    ],
)
def test_inconsistent_levels_are_an_error(pages: list, list_size: int, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        read_cells(open_pages(pages, NULLABLE_COLUMN._replace(list_size=list_size)), 2, 2)


@settings(derandomize=True, deadline=None, max_examples=2000)
@given(
    *[st.lists(st.sampled_from(b"\0\1\2\3\4\5\x10\x80\xff"), max_size=9).map(bytes)] * 2, st.integers(0, 9)
)
def test_any_bytes_give_consistent_rows_or_an_error(first: bytes, second: bytes, count: int) -> None:
    with suppress(ValueError):
        offset_data, statuses, null_data = decode_levels(first, second, count, 2, 3, -1)
        offsets = np.frombuffer(offset_data, np.int32).tolist()
        assert len(offsets) == len(statuses) + 1
        assert [0, *offsets, count] == sorted([0, *offsets, count])
        assert all(0 <= index < offsets[-1] for index in np.frombuffer(null_data, np.int32))
    with suppress(ValueError):
        output = np.zeros(count, np.float32)
        decode_dictionary_indexes(first, np.array([1, 2, 3], np.float32), 4, output)
        assert set(output.tolist()) <= {1, 2, 3}


@pytest.mark.parametrize("null_indexes", [[], [-1, 0], [1, 1], [2, 1], [0, 4], [3, 4]])
def test_invalid_null_indexes_are_an_error(null_indexes: list[int]) -> None:
    with pytest.raises(ValueError, match="out of range"):
        insert_nans(bytes(8), np.array(null_indexes, np.int32).tobytes(), 4, bytearray(16))


def write_vectors(path: Path, row_count: int, **options: Any) -> Path:
    vectors = np.random.default_rng(1).integers(0, 9, (row_count, 3)).astype(np.float32).tolist()
    vectors[1:4] = [None, [], [1.0, None, 2.0]]
    columns = {"nested": [{"a": 1, "b": 2}] * row_count, "unit": np.arange(row_count) % 4}
    pq.write_table(pa.table(columns | {"x": pa.array(vectors, pa.list_(pa.float32()))}), path, **options)
    return path


@pytest.mark.parametrize(
    "options",
    [
        {"row_group_size": 999, "data_page_size": 1000},
        {"compression": "gzip"},
        {"compression": "lz4"},
        {"use_dictionary": False, "use_byte_stream_split": ["x.list.element"]},
        {"use_compliant_nested_type": False, "store_schema": False},
    ],
)
def test_totals_do_not_depend_on_which_reader_decodes_the_pages(tmp_path: Path, options: dict) -> None:
    plan = build_vector_plan(3, clip_norm=1e5)
    expected = compute_totals(plan, write_vectors(tmp_path / "a.parquet", 5000))
    for thread_count in (1, 3):
        path = write_vectors(tmp_path / "b.parquet", 5000, **options)
        assert compute_totals(plan, path, thread_count=thread_count) == expected


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd"])
@pytest.mark.parametrize("data_page_version", ["1.0", "2.0"])
def test_corrupt_page_gives_what_pyarrow_gives_or_an_input_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, compression: str, data_page_version: str
) -> None:
    options = {"compression": compression, "data_page_version": data_page_version, "write_batch_size": 8}
    clean_path = write_vectors(tmp_path / "a.parquet", 12, dictionary_pagesize_limit=8, **options)
    data, chunk = clean_path.read_bytes(), pq.read_metadata(clean_path).row_group(0).column(3)
    plan, error_count = build_vector_plan(3, clip_norm=1e5), 0
    for offset in range(
        chunk.dictionary_page_offset, chunk.dictionary_page_offset + chunk.total_compressed_size
    ):
        for mask in (0x01, 0x82):
            path = tmp_path / f"{offset}-{mask}.parquet"
            path.write_bytes(data[:offset] + bytes([data[offset] ^ mask]) + data[offset + 1 :])
            try:
                totals = compute_totals(plan, path)
            except InputError:
                error_count += 1
                continue
            with monkeypatch.context() as context:
                context.setattr(parquet, "_MIN_PAGED_SIZE_BYTES", math.inf)
                assert totals == compute_totals(plan, path), (offset, mask)
    assert error_count > 0


def test_corrupt_footer_gives_a_result_or_an_input_error(tmp_path: Path) -> None:
    """pyarrow aborts the process if it is asked for a damaged chunk's metadata."""
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"unit": ["a"], "x": [[1.0]]}), path, store_schema=False)
    data, error_count = path.read_bytes(), 0
    for offset in range(len(data) - 8 - pq.read_metadata(path).serialized_size, len(data)):
        for mask in (0x01, 0x02, 0x10):
            path = tmp_path / f"{offset}-{mask}.parquet"
            path.write_bytes(data[:offset] + bytes([data[offset] ^ mask]) + data[offset + 1 :])
            try:
                compute_totals(build_vector_plan(1), path)
            except InputError:
                error_count += 1
    assert error_count > 0


def test_checksum_of_a_later_page_is_verified(tmp_path: Path) -> None:
    path = tmp_path / "a.parquet"
    table = pa.table({"unit": ["a"] * 2, "x": [[1.0], [321.0]]})
    options = {"write_statistics": False, "use_dictionary": False, "data_page_size": 1, "write_batch_size": 1}
    pq.write_table(table.take([0] * 9 + [1]), path, compression="none", write_page_checksum=True, **options)
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 321.0), bytes(8), 1))
    with pytest.raises(InputError, match="does not match its checksum"):
        compute_totals(build_vector_plan(1), path)
