"""A table in memory gives the result of the same data in a file."""

import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter, compute_totals
from tests.unit.releaser.outcomes import build_vector_plan, write_table

PLAN, WINDOW = build_vector_plan(2), datetime.date(2027, 2, 10)


def build_table(dimension: int = 2) -> pa.Table:
    """It has scattered units, a repeated row, a null unit, a null vector and one of the wrong length."""
    first, second = np.random.default_rng(0).normal(size=(2, dimension)).astype("float32")
    units = pa.array(["a", "b", "a", "a", None, "c", "d"]).dictionary_encode()
    vectors = [first, second, second, first, first, None, first[1:]]
    return pa.table({"unit": units, "id": [0, 1, 2, 0, 3, 4, 5], "x": vectors})


@pytest.mark.parametrize("row_id_column", [None, "id"])
@pytest.mark.parametrize("dimension", [2, 100_000])
def test_table_and_stream_give_the_totals_of_a_file(
    tmp_path: Path, dimension: int, row_id_column: str | None
) -> None:
    plan, table = build_vector_plan(dimension), build_table(dimension)
    expected = compute_totals(plan, write_table(tmp_path / "a.parquet", table), row_id_column=row_id_column)
    assert expected.diagnostics.duplicate_row_count == (row_id_column is not None)
    for data in (table, lambda: table.to_reader(max_chunksize=2)):
        assert compute_totals(plan, data, thread_count=2, row_id_column=row_id_column) == expected


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"y": [1]}, "missing column 'x'"),
        ({"x": [{f"layer_{index}": [1.0] for index in range(192)}]}, "holds structs.*write_table"),
    ],
)
def test_table_gets_the_short_refusal_of_a_file(tmp_path: Path, columns: dict, message: str) -> None:
    table, causes = pa.table({"unit": ["a"], **columns}), set()
    for data in (table, write_table(tmp_path / "a.arrow", table), write_table(tmp_path / "a.parquet", table)):
        with pytest.raises(InputError, match=message) as error:
            compute_totals(PLAN, data)
        causes.add(str(error.value).partition(": ")[2])
    [cause] = causes
    assert len(cause) < 300


def test_consumed_stream_is_refused_and_replaces_no_part(tmp_path: Path) -> None:
    table, writer = build_table(), OutcomeWriter(tmp_path, WINDOW)
    stream = table.to_reader()
    path = writer.write_table(lambda: stream, "part")
    for data in (stream, lambda: stream):
        with pytest.raises(InputError, match="already be consumed"):
            writer.write_table(data, "part")
        with pytest.raises(InputError, match="already be consumed"):
            compute_totals(PLAN, data)
    assert compute_totals(PLAN, path) == compute_totals(PLAN, table)
    assert compute_totals(PLAN, table.slice(0, 0)).diagnostics.row_count == 0


def test_series_of_paths_names_files(tmp_path: Path) -> None:
    class Series(list):
        dtype = "str"

        def __arrow_c_stream__(self, requested_schema: object = None) -> object:
            return pa.chunked_array([list(self)]).__arrow_c_stream__(requested_schema)

    path = write_table(tmp_path / "a.parquet", build_table())
    assert compute_totals(PLAN, Series([str(path)])) == compute_totals(PLAN, path)


def test_failing_stream_is_refused_without_its_message() -> None:
    def generate_batches():
        yield from build_table().to_batches()
        raise ValueError("private cell")

    with pytest.raises(InputError, match="failed to export") as error:
        compute_totals(
            PLAN, lambda: pa.RecordBatchReader.from_batches(build_table().schema, generate_batches())
        )
    assert "private" not in str(error.value)


@pytest.mark.parametrize(
    "value", [None, b"a", {"x": 1}, [{"x": 1}], [build_table()], pa.chunked_array([[1]])]
)
def test_other_types_raise_input_error(tmp_path: Path, value: object) -> None:
    with pytest.raises(InputError, match=f"outcomes.*{type(value).__name__}"):
        compute_totals(PLAN, value)
    with pytest.raises(InputError, match="table"):
        OutcomeWriter(tmp_path, WINDOW).write_table(value)
