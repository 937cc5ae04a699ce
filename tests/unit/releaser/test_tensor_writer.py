"""What OutcomeWriter stores for the vector cells of a named table."""

import datetime
import tracemalloc
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.parts.tensor_format import CellLayout, read_tensor_index
from egressgate.releaser.writer import OutcomeWriter
from egressgate.releaser.writing.part_spool import add_nonce
from egressgate.releaser.writing.tensor_cells import TensorValues
from tests.unit.releaser.outcomes import build_plan, compute_values

TENSORS = {"a": (2, 40), "b": (3,)}
QUERY = Query(name="q", kind="vector_sum", table="gradients", column="x", tensors=TENSORS, clip_norm=1)
COUNT_PLAN = build_plan(Query(name="n", kind="count", table="gradients", clip_norm=1))
A, B = np.arange(80, dtype=np.float32).reshape(2, 40), np.arange(80, 83, dtype=np.float32)
EXPECTED_VALUES = list(range(83))


@pytest.fixture
def writer(tmp_path: Path) -> OutcomeWriter:
    return OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))


def read_cells(path: Path) -> dict[int, tuple[CellLayout, list[float]]]:
    data, cells = path.read_bytes(), {}
    index = read_tensor_index(lambda start, end: data[start:end], len(data))
    for row_index, offset, layout_index, checksum in index.records:
        layout = index.layouts[layout_index]
        cell = data[offset : offset + layout.size_bytes]
        assert zlib.crc32(cell) == checksum
        if layout.dtype == "bfloat16":
            values = (np.frombuffer(cell, np.uint16).astype(np.uint32) << 16).view(np.float32)
        else:
            values = np.frombuffer(cell, layout.dtype)
        cells[row_index] = layout, values.tolist()
    return cells


def check_stored_cell(writer: OutcomeWriter, cell: Any, expected_dtype: str) -> None:
    path = writer.write_rows([{"unit": "u", "x": cell}], table_name="gradients")
    layout, values = read_cells(path)[0]
    assert (layout.dtype, layout.matches_query(QUERY), values) == (expected_dtype, True, EXPECTED_VALUES)


@pytest.mark.parametrize(
    ("cell", "expected_dtype"),
    [
        ({"b": B, "a": A}, "float32"),
        ({"a": np.asfortranarray(A), "b": np.repeat(B, 2)[::2]}, "float32"),
        ({"a": A.astype(">f4"), "b": B}, "float32"),
        ({"a": A.astype(np.float16), "b": B.astype(np.float16)}, "float16"),
        ({"a": A.astype(np.float16), "b": B}, "float32"),
        ({"a": A.tolist(), "b": B}, "float64"),
        (np.arange(83, dtype=np.float16), "float16"),
        (np.arange(83, dtype=np.float32).reshape(1, 83), "float32"),
        (EXPECTED_VALUES, "float64"),
    ],
)
def test_cell_is_stored_exactly_in_the_order_of_its_names(
    writer: OutcomeWriter, cell: Any, expected_dtype: str
) -> None:
    check_stored_cell(writer, cell, expected_dtype)


def test_converted_tensor_of_the_benchmarks_is_stored(writer: OutcomeWriter) -> None:
    bits = (np.arange(83, dtype=np.float32).view(np.uint32) >> 16).astype(np.uint16)
    check_stored_cell(writer, TensorValues(bits, "bfloat16", bits.shape), "bfloat16")


@pytest.mark.parametrize("dtype_name", ["float32", "float16", "bfloat16", "float64"])
def test_torch_tensors_keep_their_type(writer: OutcomeWriter, dtype_name: str) -> None:
    torch = pytest.importorskip("torch")
    dtype = getattr(torch, dtype_name)
    transposed = torch.tensor(A.T.copy(), dtype=dtype, requires_grad=True).T
    parameter = torch.nn.Parameter(torch.tensor(B, dtype=dtype))
    assert not transposed.is_contiguous()
    check_stored_cell(writer, {"b": parameter, "a": transposed}, dtype_name)
    check_stored_cell(writer, {"b": parameter, "a": transposed.to_sparse()}, dtype_name)
    check_stored_cell(writer, torch.arange(83, dtype=dtype).repeat_interleave(2)[::2], dtype_name)
    check_stored_cell(writer, {"a": transposed, "b": B}, "float64" if dtype_name == "float64" else "float32")


@pytest.mark.parametrize(
    "cell",
    [
        {"a": A.T, "b": B},
        {"a": A.reshape(-1), "b": B},
        {"a": A, "c": B},
        {"a": A},
        {"a": A, "b": B, "c": None},
        {"a": A, "b": "text"},
        {"a": A, 1: B},
        {"a": A, "\ud800": B},
        {"a": A, "b": np.ma.masked_equal(B, 80)},
        np.zeros(84),
        np.zeros((83, 1)),
        np.zeros(0),
    ],
)
def test_wrong_cell_affects_only_its_own_row(writer: OutcomeWriter, cell: Any) -> None:
    rows = [{"unit": "u", "x": cell}, {"unit": "v", "x": {"a": A, "b": B}}]
    cells = read_cells(path := writer.write_rows(rows, table_name="gradients"))
    assert [layout.matches_query(QUERY) for layout, _ in cells.values()] == [False, True]
    assert cells[1][1] == EXPECTED_VALUES
    assert compute_values(COUNT_PLAN, path) == {"n": [2]}


@pytest.mark.parametrize("table_name", [None, "gradients"])
def test_arrow_tensor_column_is_a_vector_in_any_table(writer: OutcomeWriter, table_name: str | None) -> None:
    column = pa.FixedShapeTensorArray.from_numpy_ndarray(np.stack([A]))
    path = writer.write_table(pa.table({"unit": ["u"], "x": column}), table_name=table_name)
    query = Query(name="q", kind="vector_sum", table=table_name, column="x", dimension=80, clip_norm=1024)
    assert compute_values(build_plan(query), path) == {"q": EXPECTED_VALUES[:80]}


def test_generator_may_reuse_its_array_and_needs_bounded_memory(writer: OutcomeWriter) -> None:
    def generate_rows() -> Iterator[dict[str, Any]]:
        for index in range(40):
            array[:] = index
            yield {"unit": index, "x": {"a": array, "b": array}}

    array = np.empty(2**16, np.float32)
    writer.write_rows([], table_name="gradients")  # It imports the modules.
    tracemalloc.start()
    try:
        path = writer.write_rows(generate_rows(), table_name="gradients")
        assert tracemalloc.get_traced_memory()[1] < 8 * array.nbytes
    finally:
        tracemalloc.stop()
    assert [set(values) for _, values in read_cells(path).values()] == [{index} for index in range(40)]


@pytest.mark.parametrize(
    "column",
    [
        pa.array([None, EXPECTED_VALUES], pa.list_(pa.float32())),
        pa.array([[0] * 83, None, EXPECTED_VALUES], pa.list_(pa.float32(), 83))[1:],
        pa.array([None, {"b": B, "a": A.reshape(-1)}]),
        pa.array([None, {"b": B, "a": list(A)}]),
        pa.StructArray.from_arrays(
            [pa.FixedShapeTensorArray.from_numpy_ndarray(np.stack([A, A])), pa.array([B, B])],
            ["a", "b"],
            mask=pa.array([True, False]),
        ),
        [None, {"a": A, "b": B}],
    ],
)
def test_table_columns_are_stored_like_rows(writer: OutcomeWriter, column: Any) -> None:
    columns = {"unit": ["u", "v"], "x": column}
    path = writer.write_table(
        columns if isinstance(column, list) else pa.table(columns), table_name="gradients"
    )
    [(row_index, (layout, values))] = read_cells(path).items()
    assert (row_index, layout.dtype, layout.matches_query(QUERY), values) == (
        1,
        "float32",
        True,
        EXPECTED_VALUES,
    )
    assert compute_values(COUNT_PLAN, path) == {"n": [2]}


def test_nested_units_are_not_taken_for_vectors(writer: OutcomeWriter) -> None:
    writer.write_rows([{"unit": [1, 2]}, {"unit": {"site": 1, "id": 2}}], table_name="gradients")
    writer.write_table(pa.table({"unit": [[1, 2], [1, 3]]}), table_name="gradients")
    assert compute_values(COUNT_PLAN, writer.directory) == {"n": [3]}


def test_damaged_index_is_refused_and_a_nonce_is_skipped(writer: OutcomeWriter) -> None:
    path = writer.write_rows([{"unit": "u", "x": {"a": A, "b": B}}], table_name="gradients")
    data = path.read_bytes()
    path.write_bytes(add_nonce(data, path.suffix, b"1234"))
    assert compute_values(COUNT_PLAN, path) == {"n": [1]}
    column_offset = read_tensor_index(lambda start, end: data[start:end], len(data)).column_range.start
    for offset in range(column_offset, len(data) - 8, 3):
        for damaged_data in (data[:offset], data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]):
            path.write_bytes(damaged_data)
            with pytest.raises(InputError, match=path.name):
                compute_values(COUNT_PLAN, path)


@pytest.mark.parametrize("tables", [None, {"g": {"x": {"a": (2,)}}}])
def test_torch_tensor_without_values_is_refused(tmp_path: Path, tables: Any) -> None:
    """The parameters of an offloaded model are on the device "meta"."""
    torch = pytest.importorskip("torch")
    writer = OutcomeWriter(tmp_path, datetime.date(2027, 2, 10), tables=tables)
    with pytest.raises(InputError, match=r"PyTorch cannot convert .* meta tensor"):
        writer.write_rows([{"unit": "u", "x": {"a": torch.ones(2, device="meta")}}], table_name="g")
