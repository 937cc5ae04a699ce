"""The tables of pandas, Polars and DuckDB give the totals of the same pyarrow table."""

import datetime
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter, compute_totals
from tests.unit.releaser.outcomes import build_vector_plan

COLUMNS = {"unit": ["a", "b", "a", None, "c"], "x": [[0.5, 0.25], [3.0, 4.0], [0.125, 0.0], [1.0, 1.0], None]}
TABLE_BUILDERS = {
    "pandas": lambda: pd.DataFrame(COLUMNS),
    "pandas-categorical": lambda: pd.DataFrame(COLUMNS).astype({"unit": "category"}),
    "pandas-index": lambda: pd.DataFrame(COLUMNS).set_index("unit"),
    "polars": lambda: pl.DataFrame(COLUMNS),
    "polars-array": lambda: pl.DataFrame(COLUMNS, {"unit": pl.Categorical, "x": pl.Array(pl.Float32, 2)}),
    "duckdb": lambda: duckdb.connect().sql("SELECT unnest($unit) AS unit, unnest($x) AS x", params=COLUMNS),
}


@pytest.mark.parametrize("name", TABLE_BUILDERS)
def test_table_and_its_written_part_give_the_totals_of_a_pyarrow_table(tmp_path: Path, name: str) -> None:
    plan, build_table = build_vector_plan(2), TABLE_BUILDERS[name]
    expected = compute_totals(plan, pa.table(COLUMNS))
    assert expected.diagnostics.row_count == 5
    assert compute_totals(plan, build_table()) == expected
    path = OutcomeWriter(tmp_path, datetime.date(2027, 2, 10)).write_table(build_table())
    assert compute_totals(plan, path) == expected


def build_unit_frames(units: list[Any], with_index: bool) -> list[pd.DataFrame]:
    frame = pd.DataFrame({"unit": pd.Series(units, dtype=object), "x": [[3.0, 4.0]] * len(units)})
    indexed = frame[["x"]].set_axis(pd.Index(units, object, name="unit", tupleize_cols=False))
    return [frame, indexed] if with_index else [frame]


@pytest.mark.parametrize("nest", [lambda unit: unit, lambda unit: [unit], lambda unit: {"ids": unit}])
def test_set_is_one_unit_in_any_order(tmp_path: Path, nest: Callable[[Any], Any]) -> None:
    plan, writer = build_vector_plan(2), OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))
    units = [nest(set(each)) for each in ((0, 8, 16), (8, 16, 0), (16, 0, 8))]
    expected = compute_totals(plan, writer.write_rows({"unit": unit, "x": [3.0, 4.0]} for unit in units))
    assert expected.payloads == compute_totals(plan, pa.table({"unit": [1], "x": [[9.0, 12.0]]})).payloads
    for frame in build_unit_frames(units, isinstance(units[0], set)):
        assert compute_totals(plan, frame).payloads == expected.payloads
    path = writer.write_table({"unit": units, "x": pa.array([[3.0, 4.0]] * 3)})
    assert compute_totals(plan, path).payloads == expected.payloads


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    "units",
    [
        [datetime.date(2027, 1, 1), datetime.datetime(2027, 1, 1, 1)],
        [datetime.datetime(2027, 1, 1), datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)],
        [pd.Timestamp(1), pd.Timestamp(2)],
        [pd.Timedelta(1), pd.Timedelta(2)],
        [datetime.time(1), datetime.time(1, tzinfo=datetime.UTC)],
    ],
)
def test_times_that_one_arrow_type_would_merge_are_refused(
    tmp_path: Path, units: list[Any], is_nested: bool
) -> None:
    units = [[unit] for unit in units] if is_nested else units
    for frame in build_unit_frames(units, not is_nested):
        with pytest.raises(InputError, match="column 'unit' of outcomes needs one Arrow type"):
            compute_totals(build_vector_plan(2), frame)
    with pytest.raises(InputError, match="column 'unit' of table needs one Arrow type"):
        OutcomeWriter(tmp_path, datetime.date(2027, 2, 10)).write_table({"unit": units, "x": pa.nulls(2)})
