"""Wide vectors are summed one unit at a time, with the results of the kernel that holds all units."""

import datetime
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from numpy.typing import NDArray

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import add_clipped_vector, add_totals, add_vector, hash_vector
from egressgate.releaser.results import QueryDiagnostics
from egressgate.releaser.sums.layout import MIN_WIDE_LENGTH, compile_layout
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.support.object_store import StoreRequest, serve_object_store
from tests.unit.releaser.outcomes import FORMATS, build_plan, build_vector_plan, write_table

WINDOW = datetime.date(2027, 2, 10)
PEAK_SCRIPT = """
import re, sys
sys.modules["numpy"] = None
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.totals import compute_totals
query = Query(name="q", kind="vector_sum", column="x", dimension=2**16, clip_norm=1, table="gradients")
totals = compute_totals(Plan(privacy_unit="unit", queries=(query,)), sys.argv[1], (), 2)
status, io = (open(f"/proc/self/{name}").read() for name in ("status", "io"))
print(totals.diagnostics.queries["q"].clipped_unit_count)
print(re.search(r"VmHWM:\\s+(\\d+)", status)[1], io.split()[1])
"""


@contextmanager
def set_min_wide_length(length: int) -> Iterator[None]:
    compile_layout.cache_clear()
    try:
        with mock.patch("egressgate.releaser.sums.layout.MIN_WIDE_LENGTH", length):
            yield
    finally:
        compile_layout.cache_clear()


def build_tensor_query(width: int, table: str | None = "gradients") -> Query:
    tensors: dict[str, tuple[int, ...]] = {"b": (width, 2), "a": (2, width)}
    return Query(name="q", kind="vector_sum", column="x", tensors=tensors, clip_norm=1, table=table)


def split_tensors(vector: NDArray[Any]) -> dict[str, NDArray[Any]]:
    first, second = np.split(vector, 2)
    return {"b": second.reshape(-1, 2), "a": first.reshape(2, -1)}


def compute_expected_payload(*unit_sums: NDArray[Any]) -> bytes:
    """Exact for small integers, whose squared norm does not depend on the order of additions."""
    vectors = [each.astype(np.float64) for each in unit_sums]
    grids = [(each * (2**30 / max(1, np.sqrt(np.square(each).sum())))).astype(np.int64) for each in vectors]
    return bytes(np.sum(grids, axis=0).tobytes())


def write_random_day(directory: Path, seed: int) -> Path:
    """Write rows of every kind, a third of them repeated, to tensor parts and to files of every format."""
    generator = random.Random(seed)

    def generate_row() -> dict[str, Any]:
        vector = [generator.gauss() for _ in range(generator.choice((69, 71, *[70] * 9)))]
        vector[5] = generator.choice((np.nan, np.inf, 1e300, *[0.0] * 20))
        unit = f"{generator.choice('U' + 'u' * 60)}{generator.randrange(50)}"
        return {
            "unit": generator.choice((None, *[unit] * 20)),
            "id": generator.choice((None, *range(12))),
            "kind": generator.randrange(3),
            "x": generator.choice((None, *[vector] * 15)),
        }

    rows = [generate_row() for _ in range(160)]
    rows = generator.sample(rows + rows[:80], 240)
    writer = OutcomeWriter(directory, WINDOW)
    writer.write_rows(rows[:30], name="2", table_name="gradients")
    writer.write_table(pa.Table.from_pylist(rows[30:60]), name="5", table_name="gradients")
    for index, suffix in enumerate(generator.sample(FORMATS, 6), 2):
        path = directory / f"{WINDOW}/_tables/gradients/{index}-other.{suffix}"
        write_table(path, pa.Table.from_pylist(rows[30 * index : 30 * index + 30]))
    return directory / str(WINDOW)


@pytest.mark.parametrize("seed", range(12))
@mock.patch("egressgate.releaser.totals.check_table_schemas", mock.Mock())  # No declaration fits all queries.
def test_totals_and_diagnostics_equal_those_of_the_kernel(tmp_path: Path, seed: int) -> None:
    common: dict[str, Any] = {"kind": "vector_sum", "column": "x", "table": "gradients"}
    plan = build_plan(
        Query(name="filtered", dimension=70, clip_norm=12, where={"kind": (1, 2)}, **common),
        Query(name="shorter", dimension=69, clip_norm=1, where={"kind": (1,)}, **common),
        Query(name="tensors", tensors={"a": (7, 10)}, clip_norm=9, **common),
        Query(name="count", kind="count", clip_norm=3, where={"kind": (0, 1)}, table="gradients"),
    )
    register = write_table(tmp_path / "units.csv", {"unit": [f"u{index}" for index in range(40)]})
    options: dict[str, Any] = {
        "is_unattended": True,
        "row_id_column": ("id", None)[seed % 2],
        "unit_register": register if seed % 4 == 2 else None,
        "unit_matching": (None, None, "normalized")[seed % 3],
        "unit_pattern": "[uU][1-4].?" if seed % 5 == 0 else None,
        "query_names": ("filtered", "count") if seed > 8 else (),
    }
    day = write_random_day(tmp_path / "days", seed)
    expected = compute_totals(plan, day, **options)
    assert expected.diagnostics.queries["filtered"].clipped_unit_count
    assert bool(expected.diagnostics.duplicate_row_count) == bool(options["row_id_column"])
    with set_min_wide_length(2):
        assert compute_totals(plan, day, thread_count=1 + seed % 3, **options) == expected
        with mock.patch("egressgate.releaser.wide_passes._divide_memory", return_value=(2, seed * 2000)):
            assert compute_totals(plan, day, thread_count=2, **options) == expected
            assert compute_totals(plan, day, thread_count=3, **options) == expected  # They share the totals.


@pytest.mark.parametrize("width", [3, 40, MIN_WIDE_LENGTH])
@pytest.mark.parametrize("table", ["gradients", None])
def test_unusable_tensor_cell_skips_only_its_row(tmp_path: Path, width: int, table: str | None) -> None:
    first, second, third = np.random.default_rng(0).integers(-99, 99, (3, 4 * width)).astype(np.float32)
    tensors = split_tensors(first)
    unusable_cells = [
        {"a": tensors["a"], "c": tensors["b"]},
        {"a": tensors["b"], "b": tensors["a"]},
        {"a": tensors["a"]},
        first[1:],
        tensors | {"b": np.full((width, 2), np.nan, np.float32)},
        None,
    ]
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_rows([{"unit": 1, "x": cell} for cell in (*unusable_cells, tensors)], table_name=table)
    rows = [{"unit": 1, "x": split_tensors(second.astype(np.float16))}, {"unit": 2, "X": third}]
    writer.write_rows(rows, table_name=table)
    writer.mark_complete()
    totals = compute_totals(build_plan(build_tensor_query(width, table)), tmp_path / str(WINDOW))
    assert totals.payloads["q"] == compute_expected_payload(first + second, third)
    skipped_rows = {"null_value": 1, "wrong_length": 4, "non_finite": 1}
    assert totals.diagnostics.queries["q"] == QueryDiagnostics(3, skipped_rows, 2, 2)


@pytest.mark.parametrize("width", [3, MIN_WIDE_LENGTH])
def test_day_without_the_tensors_of_the_plan_is_an_error_if_attended(tmp_path: Path, width: int) -> None:
    tensors = {f"{name}.default": tensor for name, tensor in split_tensors(np.ones(4 * width, "f4")).items()}
    plan = build_plan(query := build_tensor_query(width))
    writer = OutcomeWriter(tmp_path, WINDOW, tables={"gradients": {"x": query.tensors}})
    rows = [{"unit": 1, "x": tensors}, {"unit": 2, "x": None}]
    OutcomeWriter(tmp_path, WINDOW).write_rows(rows, table_name="gradients")  # `writer` would refuse them.
    writer.mark_complete()
    with pytest.raises(InputError, match=r"query 'q', column 'x': .* other tensor names or shapes"):
        compute_totals(plan, writer.directory)
    totals = compute_totals(plan, writer.directory, is_unattended=True)
    assert totals.payloads["q"] == compute_expected_payload(np.zeros(4 * width))
    assert totals.diagnostics.causes == {"no_matching_tensors": 1}


@pytest.mark.parametrize("is_complete", [False, True])
def test_only_row_of_a_unit_may_be_huge_or_not_finite(tmp_path: Path, is_complete: bool) -> None:
    writer, length = OutcomeWriter(tmp_path, WINDOW), 4 * MIN_WIDE_LENGTH
    values = enumerate((np.nan, 2.0**1000, 2**-10, -np.inf, 1.0))
    writer.write_rows(
        ({"unit": unit, "x": np.full(length, value)} for unit, value in values), table_name="gradients"
    )
    if is_complete:
        writer.mark_complete()
    totals = compute_totals(build_plan(build_tensor_query(MIN_WIDE_LENGTH)), tmp_path / str(WINDOW))
    assert totals.payloads["q"] == compute_expected_payload(
        *(np.full(length, each) for each in (1, 2**-10, 1))
    )
    assert totals.diagnostics.queries["q"] == QueryDiagnostics(3, {"non_finite": 2}, 5, 2)


def test_dropped_line_does_not_shift_later_cells(tmp_path: Path) -> None:
    first, second = np.random.default_rng(0).integers(-99, 99, (2, 4 * MIN_WIDE_LENGTH)).astype(np.float32)
    rows = [{"unit": 1, "x": first, "note": "x" * 2**24}, {"unit": 2, "x": second}]
    plan = build_plan(query := build_tensor_query(MIN_WIDE_LENGTH))
    writer = OutcomeWriter(tmp_path, WINDOW, tables={"gradients": {"x": query.tensors}})
    writer.write_rows(rows, table_name="gradients")
    totals = compute_totals(plan, tmp_path / str(WINDOW), is_unattended=True)
    assert (totals.payloads["q"], totals.diagnostics.causes) == (
        compute_expected_payload(second),
        {"oversized_row": 1},
    )


@pytest.mark.parametrize("is_complete", [False, True])
@pytest.mark.parametrize("width", [40, 2**17])
def test_damaged_cell_is_an_error(tmp_path: Path, is_complete: bool, width: int) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_rows([{"unit": 1, "x": np.ones(4 * width, np.float32)}], table_name="gradients")
    if is_complete:
        writer.mark_complete()
    with next(tmp_path.rglob("*.egrows")).open("r+b") as file:
        file.seek(100)
        file.write(b"\1")
    with pytest.raises(InputError, match=r"egrows.* does not match its .*checksum"):
        compute_totals(build_plan(build_tensor_query(width)), tmp_path / str(WINDOW))


@pytest.mark.parametrize("suffix", ["parquet", "arrow"])
def test_flat_list_of_16_million_values_is_read(tmp_path: Path, suffix: str) -> None:
    vector = np.ones(2**24, np.float32)
    path = write_table(
        tmp_path / f"a.{suffix}", {"unit": [1], "x": pa.ListArray.from_arrays([0, len(vector)], vector)}
    )
    payload = compute_totals(build_vector_plan(len(vector)), path).payloads["q"]
    assert (np.frombuffer(payload, np.int64) == 2**18).all()


@pytest.mark.parametrize("dtype", ["float16", "float32", "float64"])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"data_page_size": 5000, "row_group_size": 7, "compression": "zstd", "use_dictionary": False},
        {"data_page_size": 50_000, "data_page_version": "2.0", "compression": "lz4"},
        {"data_page_version": "2.0", "compression": "none", "dictionary_pagesize_limit": 100},
        {"use_byte_stream_split": True, "use_dictionary": False, "write_page_checksum": True},
        {"chunksize": 7, "compression": "uncompressed"},
        {"chunksize": 25, "compression": "zstd"},
    ],
)
def test_deferred_units_are_read_again_by_position(
    tmp_path: Path, dtype: str, options: dict[str, Any]
) -> None:
    vectors = np.random.default_rng(0).integers(-99, 99, (30, MIN_WIDE_LENGTH + 1)).astype(dtype)
    null_elements = pa.array(vectors[0], mask=vectors[0] > 0)
    cells = [*vectors[:3], None, [], vectors[0, :9], null_elements, vectors[:2].ravel(), *vectors[3:]]
    units = [0, 1, 2, *[4] * 5, *(index % 10 for index in range(3, 30))]
    table = pa.table({"unit": units, "x": pa.array(cells, pa.list_(pa.type_for_alias(dtype)))})
    if "chunksize" in options:
        pyarrow.feather.write_feather(table, tmp_path / "a.arrow", **options)
    else:
        pq.write_table(table, tmp_path / "a.parquet", **options)
    with (
        mock.patch("egressgate.releaser.wide_passes._divide_memory", return_value=(2, 100_000)),
        mock.patch(
            "egressgate.releaser.readers.cell_reader.Workers", side_effect=AssertionError("a whole pass")
        ),
    ):
        totals = compute_totals(build_vector_plan(MIN_WIDE_LENGTH + 1), tmp_path, (), 2)
    assert totals.payloads["q"] == compute_expected_payload(*vectors.reshape(3, 10, -1).sum(axis=0))
    assert totals.diagnostics.queries["q"].skipped_rows == {
        "null_value": 1,
        "wrong_length": 3,
        "non_finite": 1,
    }


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
def test_deferred_cells_of_a_text_file_are_read_again_by_offset(tmp_path: Path, suffix: str) -> None:
    vectors = np.random.default_rng(0).integers(-9999, 9999, (60, 4 * MIN_WIDE_LENGTH))
    vectors[41] = vectors[40]
    cells = [{name: each.tolist() for name, each in split_tensors(vector).items()} for vector in vectors]
    units = [7, *(index % 20 for index in range(60))]
    path = write_table(tmp_path / f"a.{suffix}", {"unit": units, "x": [None, *cells]})
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    with (
        mock.patch("egressgate.releaser.wide_passes._divide_memory", return_value=(2, 300_000)),
        mock.patch(
            "egressgate.releaser.readers.cell_reader.Workers", side_effect=AssertionError("a whole pass")
        ),
    ):
        totals = compute_totals(build_plan(build_tensor_query(MIN_WIDE_LENGTH, None)), path, (), 2)
    assert totals.payloads["q"] == compute_expected_payload(*vectors.reshape(3, 20, -1).sum(axis=0))


def test_tensor_parts_in_an_object_store_are_downloaded_once(tmp_path: Path) -> None:
    def record_range(request: StoreRequest) -> None:
        if request.method == "GET" and request.path.endswith(".egrows"):
            size_bytes = (tmp_path / request.path).stat().st_size
            ranges.add((request.path, range(size_bytes)[request.byte_slice]))

    ranges = set[tuple[str, range]]()  # A slow request may be sent twice.
    vectors = np.random.default_rng(0).integers(-9, 9, (40, 100_004)).astype(np.float32)
    writer = OutcomeWriter(tmp_path / "bucket", WINDOW)
    for indexes in (range(30), range(30, 40)):
        writer.write_rows(
            ({"unit": index // 2, "x": vectors[index]} for index in indexes), table_name="gradients"
        )
    writer.mark_complete()
    with serve_object_store(tmp_path, record_range) as url_template:
        totals = compute_totals(
            build_plan(build_tensor_query(25_001)), url_template.format(f"bucket/{WINDOW}"), (), 2
        )
    assert totals.payloads["q"] == compute_expected_payload(*(vectors[::2] + vectors[1::2]))
    assert vectors.nbytes < sum(len(span) for _, span in ranges) < 1.05 * vectors.nbytes


@pytest.mark.skipif(not Path("/proc/self/io").exists(), reason="reads its counters from /proc")
def test_units_in_two_parts_need_no_memory_and_no_second_read(tmp_path: Path) -> None:
    writer, vector, unit_count = OutcomeWriter(tmp_path, WINDOW), np.ones(2**16, np.float16), 800
    for units in (range(unit_count), reversed(range(unit_count))):  # Their sums have 400 MiB.
        writer.write_rows(({"unit": unit, "x": vector} for unit in units), table_name="gradients")
    output = subprocess.check_output([sys.executable, "-c", PEAK_SCRIPT, tmp_path / str(WINDOW)])
    clipped_count, peak_kib, read_size_bytes = map(int, output.split())
    assert clipped_count == unit_count
    assert peak_kib < 200 * 1024
    assert read_size_bytes < 1.2 * 2 * unit_count * vector.nbytes


@pytest.mark.parametrize("element_type", ["e", "E"])
def test_every_16_bit_value_is_converted_exactly(element_type: str) -> None:
    bits = np.arange(2**16, dtype=np.uint16)
    values = bits.view(np.float16) if element_type == "e" else (bits.astype(np.uint32) << 16).view(np.float32)
    is_finite = np.isfinite(values)
    data, expected = bits[is_finite].tobytes(), values[is_finite].astype(np.float64)
    assert add_vector(sums := bytearray(expected.nbytes), data, element_type)
    assert (np.frombuffer(sums) == expected).all()
    assert hash_vector(bytes(16), data, element_type) == hash_vector(bytes(16), sums, "d") != b""
    assert add_clipped_vector(totals := bytearray(len(sums)), data, element_type, 1, False)
    assert add_clipped_vector(expected_totals := bytearray(len(sums)), sums, "d", 1, True)
    assert totals == expected_totals
    for element in bits[~is_finite]:
        assert not add_vector(bytearray(8), element.tobytes(), element_type)
        assert add_clipped_vector(bytearray(8), element.tobytes(), element_type, 1, False) is None


def test_integer_check_shrinks_a_vector_that_rounding_leaves_outside_the_bound() -> None:
    vector, totals = np.zeros(MIN_WIDE_LENGTH, np.float32), bytearray(8 * MIN_WIDE_LENGTH)
    vector[:2] = -1, 2**-29  # The floating-point norm is exactly 1.
    assert add_clipped_vector(totals, vector.data, "f", 1, False) is False
    assert Counter(memoryview(totals).cast("q")) == {1 - 2**30: 1, 1: 1, 0: MIN_WIDE_LENGTH - 2}


def test_native_functions_reject_inconsistent_buffers() -> None:
    for output, data, element_type in (
        (bytearray(8), bytes(8), "f"),
        (bytearray(8), bytes(5), "f"),
        (bytearray(8), bytes(8), "x"),
    ):
        with pytest.raises(ValueError, match=r"differ in length|does not fit"):
            add_vector(output, data, element_type)
        with pytest.raises(ValueError, match=r"differ in length|does not fit"):
            add_clipped_vector(output, data, element_type, 1, False)
    with pytest.raises(ValueError, match="must be writable"):
        add_clipped_vector(bytearray(8), bytes(8), "d", 1, True)
    with pytest.raises(ValueError, match="differ in length"):
        add_totals(bytearray(8), bytes(16))
