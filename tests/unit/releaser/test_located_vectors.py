"""Wide cells of local Parquet and Arrow files are read by position, with the results of a sequential pass."""

import random
import tempfile
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.releaser._kernel import decode_dictionary_indexes, find_lower_levels, index_compressed_blocks
from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.stored_buffers import index_buffer
from egressgate.releaser.results import Totals
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_vector_plan

LENGTH = 50_003
PLAN = build_vector_plan(LENGTH, clip_norm=300)
FILE_OPTIONS: list[dict[str, Any]] = [
    {"data_page_size": 10**5, "dictionary_pagesize_limit": 10**5},
    {
        "data_page_version": "1.0",
        "compression": "snappy",
        "use_dictionary": False,
        "data_page_size": 10**8,
    },  # DuckDB
    {
        "data_page_version": "1.0",
        "compression": "zstd",
        "use_dictionary": False,
        "data_page_size": 10**4,
    },  # Polars
    {
        "data_page_version": "1.0",
        "compression": "gzip",
        "data_page_size": 10**4,
        "row_group_size": 5,
        "dictionary_pagesize_limit": 10**5,
    },
    {"data_page_version": "1.0", "compression": "none", "use_dictionary": False, "write_page_checksum": True},
    {"data_page_version": "2.0", "compression": "snappy", "dictionary_pagesize_limit": 100},
    {"chunksize": 5, "compression": "uncompressed"},
    {"chunksize": 99, "compression": "lz4"},
]


def write_file(directory: Path, dtype: str, options: dict[str, Any], has_units: bool = True) -> Path:
    vectors = np.random.default_rng(0).standard_normal((11, LENGTH)).astype(dtype)
    vectors[2, 100:30_000], vectors[4, 7] = 0, np.nan
    cells = [
        None,
        *vectors[:3],
        [],
        *vectors[3:6],
        None,
        vectors[0, :9],
        vectors[:2].ravel(),
        *vectors[6:],
        None,
    ]
    table = pa.table({"x": pa.array(cells, pa.list_(pa.type_for_alias(dtype)))})
    table = table.append_column("unit", [[index % 5 for index in range(len(cells))]]) if has_units else table
    directory.mkdir(exist_ok=True)
    if "chunksize" in options:
        pyarrow.feather.write_feather(table, path := directory / "a.arrow", **options)
    else:
        pq.write_table(table, path := directory / "a.parquet", **options)
    return path


def compute_sequential_totals(path: Path) -> Totals:
    with (
        mock.patch("egressgate.releaser.readers.parquet.has_random_access", return_value=False),
        mock.patch("egressgate.releaser.readers.arrow.has_random_access", return_value=False),
    ):
        return compute_totals(PLAN, path)


def forbid_open_sums() -> AbstractContextManager[Any]:
    error = AssertionError("a cell was decoded before the last row of its unit")
    return mock.patch("egressgate.releaser.sums.unit_sums.UnitClipper.sum_pending_rows", side_effect=error)


@pytest.mark.parametrize("dtype", ["float16", "float32", "float64"])
@pytest.mark.parametrize("options", FILE_OPTIONS)
def test_scattered_units_need_no_open_sums(tmp_path: Path, dtype: str, options: dict[str, Any]) -> None:
    expected = compute_sequential_totals(path := write_file(tmp_path, dtype, options))
    assert expected.diagnostics.queries["q"].skipped_rows == {
        "null_value": 3,
        "wrong_length": 3,
        "non_finite": 1,
    }
    with forbid_open_sums():
        assert compute_totals(PLAN, path, (), 2) == expected


@pytest.mark.parametrize("options", [FILE_OPTIONS[0], FILE_OPTIONS[-1]])
def test_file_may_have_only_the_vector_column(tmp_path: Path, options: dict[str, Any]) -> None:
    write_file(tmp_path / "unit=a", "float32", options, has_units=False)
    expected = compute_sequential_totals(tmp_path)
    assert expected.diagnostics.queries["q"].used_row_count == 10
    with forbid_open_sums():
        assert compute_totals(PLAN, tmp_path) == expected


@pytest.mark.parametrize(("file_count", "row_count"), [(40, 2), (1, 520)])
def test_unit_may_exceed_the_limits_of_one_native_call(
    tmp_path: Path, file_count: int, row_count: int
) -> None:
    vectors = np.random.default_rng(0).integers(-9, 9, (file_count, row_count * 4096)).astype(np.float32)
    for index, values in enumerate(vectors):
        table = pa.table(
            {"unit": [1, 2] * (row_count // 2), "x": pa.FixedSizeListArray.from_arrays(values, 4096)}
        )
        (directory := tmp_path / f"part={index}").mkdir()
        pq.write_table(table, directory / "a.parquet", compression="none", use_dictionary=False)
    with forbid_open_sums():
        payload = compute_totals(build_vector_plan(4096, clip_norm=2**16), tmp_path).payloads["q"]
    assert (np.frombuffer(payload, np.int64) == vectors.reshape(-1, 4096).sum(axis=0) * 2**14).all()


def test_page_checksum_is_verified(tmp_path: Path) -> None:
    content = bytearray((path := write_file(tmp_path, "float32", FILE_OPTIONS[4])).read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(InputError, match="checksum"):
        compute_totals(PLAN, path)


@pytest.mark.parametrize("options", FILE_OPTIONS)
def test_damaged_headers_and_levels_give_an_input_error_or_the_sequential_result(
    tmp_path: Path, options: dict[str, Any]
) -> None:
    content, generator = (path := write_file(tmp_path, "float16", options)).read_bytes(), random.Random(0)
    error_count = 0
    for offset in generator.sample(range(4, 600 if "chunksize" in options else 120), 25):
        path.write_bytes(content[:offset] + generator.randbytes(1) + content[offset + 1 :])
        try:
            totals = compute_totals(PLAN, path)
        except InputError:
            error_count += 1
        else:
            assert totals == compute_sequential_totals(path)
    assert error_count


@pytest.mark.parametrize("codec", ["snappy", "lz4", "zstd", "gzip", "brotli"])
@pytest.mark.parametrize("excess_bytes", [-1, 1])
def test_buffer_with_another_size_than_stated_is_not_read(codec: str, excess_bytes: int) -> None:
    with tempfile.TemporaryFile(buffering=0) as file:
        stored, size_bytes = range(file.write(pa.compress(bytes(10**5), codec))), 10**5 + excess_bytes
        file.write(b"trailer")
        if (buffer := index_buffer(file.fileno(), stored, size_bytes, codec)) is None:
            assert codec == "snappy"
            return
        with pytest.raises((OSError, DamagedFileError)):
            buffer.read_range(file.fileno(), 0, size_bytes)


def test_snappy_block_that_copies_from_an_earlier_one_is_not_indexed() -> None:
    literal = b"\xf4\xff\xff" + bytes(2**16)
    for element, expected_offsets in ((b"\x0cabcd", [0, len(literal)]), (b"\x0e\x01\x00", [])):
        with tempfile.TemporaryFile(buffering=0) as file:
            file.write(literal + element + b"trailer")
            offsets = index_compressed_blocks(file.fileno(), 0, len(literal + element), 2**16 + 4, True)
        assert memoryview(offsets or b"").cast("q").tolist() == expected_offsets


def test_runs_are_decoded_only_within_their_data() -> None:
    runs, output = (
        b"\x06\x03" + b"\x03\xe4\xff",
        memoryview(bytearray(8)),
    )  # 3, 3, 3, and 0, 1, 2, 3, 3, 3, 3, 3.
    assert find_lower_levels(runs, 11, 3, 3) == [(3, 0), (4, 1), (5, 2)]
    assert find_lower_levels(runs, 12, 3, 3) is find_lower_levels(runs, 11, 3, 2) is None
    assert decode_dictionary_indexes(b"\2" + runs, 2, b"aabbccdd", 2, output)
    assert output.tobytes() == b"ddaabbcc"
    assert not decode_dictionary_indexes(b"\2" + runs, 2, b"aabbcc", 2, output)
    assert not decode_dictionary_indexes(b"\2" + runs, 8, b"aabbccdd", 2, output)
    generator = random.Random(0)
    for _ in range(5000):
        data = bytes([generator.randrange(34)]) + generator.randbytes(generator.randrange(20))
        if decode_dictionary_indexes(data, generator.randrange(9), b"aabbccdd", 2, output):
            assert set(output) <= set(b"abcd")
        assert len(find_lower_levels(data, 50, generator.randrange(4), 9) or ()) <= 9
