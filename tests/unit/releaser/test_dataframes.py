"""The tables of pandas, Polars and DuckDB give the totals of the same pyarrow table."""

import datetime
from pathlib import Path

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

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
