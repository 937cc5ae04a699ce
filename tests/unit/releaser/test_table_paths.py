"""A table has one meaning: each path gives the totals of a NumPy reference, or refuses before it confirms."""

import datetime
import os
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pytest

from egressgate.errors import InputError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import decode_grid_values
from egressgate.releaser import OutcomeWriter, compute_totals
from tests.unit.releaser.outcomes import write_table
from tests.unit.releaser.table_cases import ROW_COUNT, UNIT_KINDS, TableCase, generate_case

SEED_COUNT = int(os.environ.get("EGRESSGATE_TABLE_SEED_COUNT", "600"))
WINDOW = datetime.date(2027, 2, 10)


def build_columns(case: TableCase) -> dict[str, list[Any]]:
    return {name: [row[name] for row in case.rows] for name in case.rows[0]}


def build_frame(case: TableCase) -> pd.DataFrame:
    return pd.DataFrame(build_columns(case))


def build_duplicate_column(case: TableCase) -> pd.DataFrame:
    return pd.concat([build_frame(case), pd.DataFrame({"unit": range(len(case.rows))})], axis=1)


def build_used_stream(case: TableCase) -> Any:
    (stream := case.table.to_reader(max_chunksize=2)).read_next_batch()
    return stream


def build_relation(case: TableCase) -> Any:
    relation = duckdb.connect().from_arrow(case.table)
    if hasattr(relation, "fetchone"):  # Only DuckDB 1 has it.
        relation.fetchone()
    return relation


def build_polars_objects(case: TableCase) -> pl.DataFrame:
    return pl.from_arrow(case.table).with_columns(pl.Series("unit", build_columns(case)["unit"], pl.Object))


def is_plain(case: TableCase) -> bool:
    """Return whether other libraries keep the meaning of the case's Arrow types."""
    return case.vector_kind not in ("tensor", "transposed", "tensors")


class Source(NamedTuple):
    build_table: Callable[[TableCase], Any]
    is_applicable: Callable[[TableCase], bool] = lambda _: True
    may_refuse: bool = False


SOURCES = {
    "lists": Source(build_columns),
    "series": Source(lambda case: dict(build_frame(case).items())),
    "arrays": Source(lambda case: {name: each.to_numpy() for name, each in build_frame(case).items()}),
    "arrow-columns": Source(lambda case: dict(zip(case.table.column_names, case.table.columns, strict=True))),
    "pandas": Source(build_frame),
    "pandas-index": Source(lambda case: build_frame(case).set_index("score")),
    "pandas-from-arrow": Source(
        lambda case: case.table.to_pandas(), lambda case: case.vector_kind in ("list", "matrices")
    ),
    "pandas-with-arrow-types": Source(lambda case: case.table.to_pandas(types_mapper=pd.ArrowDtype)),
    "pyarrow": Source(lambda case: case.table),
    "stream-function": Source(lambda case: lambda: case.table.to_reader(max_chunksize=5)),
    "polars": Source(lambda case: pl.from_arrow(case.table), is_plain),
    "duckdb": Source(build_relation, is_plain),
    "mapping-of-dicts": Source(lambda case: build_frame(case).to_dict(), may_refuse=True),
    "duplicate-column": Source(build_duplicate_column, may_refuse=True),
    "used-stream": Source(build_used_stream, may_refuse=True),
    "polars-objects": Source(build_polars_objects, is_plain, may_refuse=True),
}


def retry_rows(writer: OutcomeWriter, rows: Any, name: str, table_name: str | None) -> None:
    """The first call consumes `rows`, and then fails."""
    with pytest.MonkeyPatch.context() as monkeypatch, suppress(InputError, OSError):
        monkeypatch.setattr(os, "fsync", lambda _: os.close(-1))
        writer.write_rows(rows, name, table_name=table_name)
    writer.write_rows(rows, name, table_name=table_name)


def write_part(
    writer: OutcomeWriter, case: TableCase, path_name: str, name: str, table_name: str | None
) -> None:
    if path_name in SOURCES:
        writer.write_table(SOURCES[path_name].build_table(case), name, table_name=table_name)
    elif path_name == "rows":
        writer.write_rows((row for row in case.rows), name, table_name=table_name)
    elif path_name.startswith("retried"):
        rows = map(dict, case.rows) if path_name == "retried-iterator" else (row for row in case.rows)
        retry_rows(writer, rows, name, table_name)
    else:
        path = writer.directory / (f"_tables/{table_name}" if table_name else "") / f"{name}.{path_name}"
        path.parent.mkdir(parents=True, exist_ok=True)
        if path_name == "csv":
            duckdb.connect().from_arrow(case.table).write_csv(str(path))
        else:
            write_table(path, case.table)


def list_paths(case: TableCase) -> list[str]:
    names = [name for name, source in SOURCES.items() if source.is_applicable(case)]
    names += ["rows"] * 4 + ["retried-generator", "retried-iterator"]
    if case.plan.queries[-1].tensors is None:  # In a file of another producer, tensors are one flat list.
        names += ["parquet", "arrow"]
        names += ["csv"] * 4 * (is_plain(case) and "float32" not in case.unit_kind)
    return names


def check_totals(case: TableCase, outcomes: Any) -> None:
    """It reads like `releaser serve`, which refuses less than `release` does."""
    totals = compute_totals(
        case.plan, outcomes, unit_type=UNIT_KINDS[case.unit_kind].unit_type, is_unattended=True
    )
    is_rounded = case.unit_kind == "rounded-float32"
    assert totals.diagnostics.causes == ({"rounded_unit": ROW_COUNT} if is_rounded else {})
    for query in case.plan.queries:
        expected_values = np.array(case.expected_values[query.name]) * (not is_rounded)
        values = np.array(decode_grid_values(totals.payloads[query.name])) * query.clip_norm / GRID_BOUND
        np.testing.assert_allclose(values, expected_values, atol=1e-5, err_msg=query.name)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_day_from_two_paths_has_the_reference_totals_or_is_refused(tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    case = generate_case(generator, table_name := generator.choice((None, "gradients")))
    query = case.plan.queries[-1]
    tables = {table_name: {query.column: query.tensors}} if query.tensors else None
    writer = OutcomeWriter(tmp_path, WINDOW, tables=tables)
    path_names = generator.choices(list_paths(case), k=2)
    has_struct_in_csv = case.unit_kind == "struct" and path_names.count("csv") == 1
    if has_struct_in_csv:  # For a struct in rows, see test_object_unit_in_rows_and_in_csv_counts_once.
        path_names = ["csv", generator.choice(("parquet", "arrow", "pyarrow"))]
    print(case.unit_kind, case.vector_kind, table_name, path_names)
    for index, path_name in enumerate(path_names):
        half = case.select_rows(index * ROW_COUNT // 2, (index + 1) * ROW_COUNT // 2)
        try:
            write_part(writer, half, path_name, f"part-{index}", table_name)
        except InputError as error:
            is_wrong_shape = half.has_wrong_shape and "column 'x' has a tensor" in str(error)
            assert is_wrong_shape or path_name.startswith("retried") or SOURCES[path_name].may_refuse
            assert not list(tmp_path.rglob(f"part-{index}*"))
            return
        assert not half.has_wrong_shape or case.vector_kind == "tensors"
    writer.mark_complete()
    if has_struct_in_csv:
        with pytest.raises(InputError, match="nested unit"):
            check_totals(case, writer.directory)
    else:
        check_totals(case, writer.directory)


@pytest.mark.parametrize("seed", range(SEED_COUNT // 3))
def test_table_in_memory_has_the_reference_totals_or_is_refused(seed: int) -> None:
    generator = random.Random(seed)
    case = generate_case(generator, generator.choice((None, "gradients")))
    name = generator.choice([name for name, source in SOURCES.items() if source.is_applicable(case)])
    print(case.unit_kind, case.vector_kind, name)
    table = SOURCES[name].build_table(case)
    try:
        check_totals(case, table)
    except InputError:
        assert SOURCES[name].may_refuse or isinstance(table, dict) or case.plan.queries[-1].tensors
