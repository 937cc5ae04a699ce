"""The arguments that `write_rows`, `write_table` and `compute_totals` accept and refuse."""

import array
import datetime
import sqlite3
import subprocess
import sys
import uuid
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_grid_values
from egressgate.privacy.plan import Query
from egressgate.releaser import OutcomeWriter, compute_totals
from tests.unit.releaser.outcomes import build_plan, compute_values, write_table

COUNT_PLAN = build_plan(Query(name="n", kind="count", clip_norm=1))
LARGE_IDS = np.array([2**24, 2**24 + 1, 7], np.float32)


@pytest.fixture
def writer(tmp_path: Path) -> OutcomeWriter:
    return OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))


def count_units(outcomes: Any, **options: Any) -> tuple[int, dict[str, int]]:
    diagnostics = compute_totals(COUNT_PLAN, outcomes, is_unattended=True, **options).diagnostics
    return diagnostics.queries["n"].unit_count, diagnostics.causes


@pytest.mark.parametrize(
    ("table", "message"),
    [
        *(
            ({"unit": column}, "sequence of cells")
            for column in ("ab", b"ab", {1, 2}, {0: "a"}, np.array(1), pd.DataFrame({"a": [1]}), iter([1]))
        ),
        (pd.DataFrame([[1, 2]], columns=["unit", "unit"]), "2 columns named 'unit'"),
        (pd.DataFrame({("unit", "a"): [1]}), "one name"),
        (pa.table({"unit": [1], "Unit ": [2]}), "2 columns named 'unit'"),
        (pl.DataFrame({"unit": [uuid.UUID(int=1)]}), "Python objects in column 'unit'"),
        (
            lambda: pl.LazyFrame({"unit": [uuid.UUID(int=1)]}).collect_batches(),
            "Python objects in column 'unit'",
        ),
        ({"unit": pa.array([1, 2]), "x": [datetime.date.min, datetime.datetime.max]}, "one Arrow type"),
        (
            {"unit": pa.array([1, 2]), "x": [datetime.datetime.now(zone) for zone in (None, datetime.UTC)]},
            "one Arrow type",
        ),
        (pa.table({"unit": pa.RunEndEncodedArray.from_arrays([2], ["a"])}), "cannot read"),
        (pa.table({"unit": pa.array([b"a"], pa.opaque(pa.binary(), "bignum", "DuckDB"))}), "cannot read"),
        (pa.table({"unit": [1], "x": [[[1.0, 2.0], [3.0, 4.0]]]}), "a matrix"),
        (pa.table({"unit": [1], "x": [[[1.0, 2.0], [3.0, 4.0]]]}).to_pandas(), "a matrix"),
        ({"unit": pa.array([1, 2]), "x": [1, "a"]}, "one Arrow type"),
        *(
            (pd.DataFrame({"unit": [1], "x": pa.array([[("a", cell)]], map_type).to_pandas()}), "pairs")
            for cell in ([1.0], [[1.0]])
            for map_type in [pa.map_(pa.string(), pa.infer_type([cell]))]
        ),
        (list, "that the function returned"),
    ],
)
@pytest.mark.parametrize("table_name", [None, "t"])
def test_table_without_a_known_meaning_is_refused(
    writer: OutcomeWriter, tmp_path: Path, table: Any, message: str, table_name: str | None
) -> None:
    with pytest.raises(InputError, match=message):
        writer.write_table(table, table_name=table_name)
    assert not list(tmp_path.rglob("*.eg*"))


@pytest.mark.parametrize("rows", [[("a",)], {"unit": "a"}, pd.DataFrame({"unit": [1]}), [sqlite3.Row]])
def test_rows_that_are_no_mappings_are_refused(writer: OutcomeWriter, rows: Any) -> None:
    with pytest.raises(InputError, match="must hold mappings"):
        writer.write_rows(rows)


@pytest.mark.parametrize(
    "column",
    [
        range(2),
        {"a": 1, "b": 2}.keys(),
        pd.Categorical(["a", "b"]),
        pl.Series([uuid.UUID(int=1), uuid.UUID(int=2)]),
        pl.Series([1, 2]).cast(pl.Datetime("ns")),
    ],
)
def test_column_of_an_accepted_type_keeps_its_units(writer: OutcomeWriter, column: Any) -> None:
    assert count_units(writer.write_table({"unit": column})) == (2, {})
    assert count_units(writer.write_table({"unit": column, "x": pa.array([1, 2])})) == (2, {})


@pytest.mark.parametrize(
    "column",
    [
        LARGE_IDS,
        array.array("f", LARGE_IDS),
        pl.Series(LARGE_IDS),
        *(pd.Series(LARGE_IDS, dtype=name) for name in ("float32", "Float32", "float[pyarrow]", "category")),
        np.array([2048, 2049, 7], np.float16),
        [{"id": each} for each in LARGE_IDS],
        list(LARGE_IDS.reshape(3, 1)),
    ],
)
def test_float_that_stands_for_several_integers_is_no_unit(writer: OutcomeWriter, column: Any) -> None:
    assert count_units(writer.write_table({"unit": column})) == (1, {"rounded_unit": 2})


@pytest.mark.parametrize("table_name", [None, "t"])
def test_large_float32_is_still_a_value_and_a_label(writer: OutcomeWriter, table_name: str | None) -> None:
    columns = {"unit": range(3), "x": LARGE_IDS, "v": list(LARGE_IDS.reshape(3, 1)), "label": LARGE_IDS}
    plan = build_plan(
        Query(name="x", kind="sum", column="x", clip_norm=2**25, table=table_name),
        Query(name="v", kind="vector_sum", column="v", dimension=1, clip_norm=2**25, table=table_name),
        Query(
            name="h",
            kind="histogram",
            column="label",
            categories=(str(2**24),),
            clip_norm=1,
            table=table_name,
        ),
    )
    path = writer.write_table(columns, table_name=table_name)
    assert compute_values(plan, path) == {"x": [2**25 + 7], "v": [2**25 + 7], "h": [2]}


def test_consumed_iterator_replaces_no_part(writer: OutcomeWriter) -> None:
    path = writer.write_rows(rows := iter([{"unit": 1}]), "a")
    with pytest.raises(InputError, match="may be consumed"):
        writer.write_rows(rows, "a")
    assert count_units(path) == (1, {})
    assert count_units(writer.write_rows(iter([]), "b")) == count_units(writer.write_rows([], "a")) == (0, {})


def test_iterator_of_a_failed_call_is_refused_by_another_writer(
    writer: OutcomeWriter, tmp_path: Path
) -> None:
    rows = iter([{"unit": 1}, {"unit": object()}, {"unit": 3}])
    with pytest.raises(InputError, match="name"):
        writer.write_rows(rows, "-")
    with pytest.raises(InputError, match="cannot be written"):
        writer.write_rows(rows, "a")
    with pytest.raises(InputError, match="partly or wholly consumed"):
        OutcomeWriter(tmp_path, datetime.date(2027, 2, 10)).write_rows(rows, "a")


class ProgressBar:
    """Like tqdm, it is no iterator, and shares the position of `rows`."""

    def __init__(self, rows: Any, total: int | None = None) -> None:
        self._rows, self._total = rows, total

    def __iter__(self) -> Iterator[Any]:
        yield from self._rows

    def __len__(self) -> int:
        return self._total or len(self._rows)


@pytest.mark.parametrize(("container", "total"), [(iter, None), (iter, 3), (list, None)])
def test_retry_with_a_wrapper_has_every_row_or_is_refused(
    writer: OutcomeWriter, container: Any, total: int | None
) -> None:
    rows = ProgressBar(container([{"unit": 1}, row := {"unit": object()}, {"unit": 3}]), total)
    with pytest.raises(InputError, match="cannot be written"):
        writer.write_rows(rows, "a")
    row["unit"] = 2
    if container is list:
        assert count_units(writer.write_rows(rows, "a")) == (3, {})
        return
    with pytest.raises(InputError, match="partly or wholly consumed"):
        writer.write_rows(rows, "a")
    assert not list(Path(str(writer.directory)).glob("*.egrows"))


def test_consumed_wrapper_replaces_no_part(writer: OutcomeWriter) -> None:
    path = writer.write_rows(rows := ProgressBar(iter([{"unit": 1}])), "a")
    with pytest.raises(InputError, match="may be consumed"):
        writer.write_rows(rows, "a")
    assert count_units(path) == (1, {})
    assert count_units(writer.write_rows(ProgressBar([]), "a")) == (0, {})


def test_lazy_table_need_not_tell_its_length(writer: OutcomeWriter) -> None:
    class LazyTable:
        """Like a table of Ibis."""

        __arrow_c_stream__ = pa.table({"unit": [1, 2]}).__arrow_c_stream__

        def __len__(self) -> int:
            raise RuntimeError("use count")

    assert count_units(LazyTable()) == count_units(writer.write_table(LazyTable())) == (2, {})


@pytest.mark.parametrize(
    "columns",
    [
        {"unit": np.array([b"a\0b", b"a\0c"])},
        {"unit": np.array(["a\0b", "a\0c"])},
        {"unit": array.array("f", LARGE_IDS[1:])},
        {"unit": [frozenset((0, 8)), frozenset((8, 0))]},
        {"x": np.ma.masked_greater([[1.0, 2.0], [9.0, 2.0]], 5)},
    ],
)
def test_arrow_column_changes_no_other_column(writer: OutcomeWriter, columns: dict[str, Any]) -> None:
    plan = build_plan(Query(name="q", kind="vector_sum", column="x", dimension=2, clip_norm=1))
    columns = {"unit": [1, 2], "x": [[1.0, 2.0]] * 2} | columns
    expected, actual = (
        compute_totals(plan, writer.write_table(columns | {"other": other}), is_unattended=True).payloads
        for other in ([1, 2], pa.array([1, 2]))
    )
    assert actual == expected


def test_tensor_may_be_a_standard_array_beside_pairs_of_texts(writer: OutcomeWriter) -> None:
    query = Query(
        name="q", kind="vector_sum", table="t", column="x", tensors={"a": (1,), "b": (1,)}, clip_norm=8
    )
    row = {"unit": 1, "x": {"a": array.array("f", [1]), "b": [2.0]}, "tags": [("region", "eu"), ("fee", 1.5)]}
    totals = compute_totals(build_plan(query), writer.write_rows([row], table_name="t"))
    first_value, second_value = decode_grid_values(totals.payloads["q"])
    assert second_value == 2 * first_value > 0


class MatrixType(pa.ExtensionType):
    """Like the Array2D of Hugging Face's datasets."""

    def __init__(self) -> None:
        super().__init__(pa.list_(pa.list_(pa.float32())), "tests.matrix")

    def __arrow_ext_serialize__(self) -> bytes:
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, *_: object) -> "MatrixType":
        return cls()


@pytest.mark.parametrize("table_name", [None, "t"])
def test_registered_extension_type_is_read_as_its_storage(
    writer: OutcomeWriter, table_name: str | None, request: pytest.FixtureRequest
) -> None:
    pa.register_extension_type(data_type := MatrixType())
    request.addfinalizer(lambda: pa.unregister_extension_type(data_type.extension_name))
    matrices = data_type.wrap_array(pa.array([[[1, 2], [3, 4]]], data_type.storage_type))
    cells = pa.StructArray.from_arrays([matrices, pa.array([[5.0]])], ["a", "b"])
    tensors = {"a": (2, 2), "b": (1,)}
    query = Query(name="q", kind="vector_sum", table=table_name, column="x", tensors=tensors, clip_norm=8)
    path = writer.write_table(pa.table({"unit": [1], "x": cells}), table_name=table_name)
    values = decode_grid_values(compute_totals(build_plan(query), path).payloads["q"])
    assert [value / values[0] for value in values] == [1, 2, 3, 4, 5]
    with pytest.raises(InputError, match="a matrix"):
        writer.write_table(pa.table({"unit": [1], "x": matrices}), table_name=table_name)


def test_relation_is_exported_from_its_first_row() -> None:
    class DuckDBPyRelation:
        """As in DuckDB 1 after `fetchone`."""

        columns, table = ("unit",), pa.table({"unit": range(5)})

        def __len__(self) -> int:
            return len(self.table)

        def __arrow_c_stream__(self, requested_schema: object = None) -> object:
            return self.table[2:].__arrow_c_stream__(requested_schema)

        def project(self, _expression: str) -> pa.Table:
            return self.table

    assert count_units(DuckDBPyRelation()) == (5, {})
    with duckdb.connect() as connection, pytest.raises(InputError, match="'unit'"):
        count_units(connection.sql("SELECT 1 AS unit, 2 AS unit"))


def test_function_may_open_a_stream_of_any_length(writer: OutcomeWriter) -> None:
    def generate_batches() -> Iterator[pa.RecordBatch]:
        return (pa.record_batch({"unit": [index]}) for index in range(100))

    def open_stream() -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(pa.schema({"unit": pa.int64()}), generate_batches())

    assert count_units(open_stream) == count_units(writer.write_table(open_stream)) == (100, {})


@pytest.mark.parametrize("unit_type", ["string", "uuid"])
def test_bytes_that_look_like_text_are_one_unit_on_every_path(writer: OutcomeWriter, unit_type: str) -> None:
    units = [uuid.UUID("ea9c895c-7832-4329-aab0-c072c968e652").bytes, b"\0\\x2Cabcdefghijk"]
    if unit_type == "uuid":
        units += [b"abcdefG\xc3\xa9hijklmn", b"\1bcdefghijklmnop"]
    writer.write_table(pa.table({"unit": units}))
    writer.write_rows({"unit": unit} for unit in units)
    write_table(writer.directory / "a.csv", {"unit": [str(uuid.UUID(bytes=unit)) for unit in units]})
    write_table(writer.directory / "b.csv", {"unit": [f"\\x{unit.hex()}" for unit in units]})
    assert count_units(writer.directory, unit_type=unit_type) == (len(units), {})


def test_only_a_binary_cell_of_16_letters_is_a_uuid() -> None:
    assert count_units(pa.table({"unit": [b"abcdefghijklmnop"]}), unit_type="uuid") == (1, {})
    assert count_units(pa.table({"unit": ["abcdefghijklmnop"]}), unit_type="uuid") == (
        0,
        {"wrong_type_unit": 1},
    )


@pytest.mark.parametrize("table_name", [None, "t"])
@pytest.mark.parametrize("convert_rows", [list, pa.Table.from_pylist])
@pytest.mark.parametrize("member", [[Decimal("1.0"), Decimal("0.0")], [True, False], [1, 0]])
def test_tensors_may_have_any_numbers_and_another_row_other_names(
    writer: OutcomeWriter, table_name: str | None, convert_rows: Any, member: list[Any]
) -> None:
    rows = convert_rows([{"unit": 1, "x": {"a": member, "b": [0.5]}}, {"unit": 2, "x": {"c": [1.0]}}])
    path = (writer.write_rows if convert_rows is list else writer.write_table)(rows, table_name=table_name)
    query = Query(
        name="q", kind="vector_sum", table=table_name, column="x", tensors={"a": (2,), "b": (1,)}, clip_norm=2
    )
    assert decode_grid_values(compute_totals(build_plan(query), path).payloads["q"]) == (2**29, 0, 2**28)


def test_commands_read_tensors_that_stay_in_the_columns_without_numpy(writer: OutcomeWriter) -> None:
    cells = [{"a": [0.5] * 65}, {"a": []}]
    path = writer.write_table(pa.table({"unit": [1, 2], "x": cells}), table_name="t")
    script = """
import sys
sys.modules["numpy"] = None
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import compute_totals
query = Query(name="q", kind="vector_sum", table="t", column="x", tensors={"a": (65,)}, clip_norm=1)
totals = compute_totals(Plan(privacy_unit="unit", queries=(query,)), sys.argv[1])
print(totals.diagnostics.queries["q"].skipped_rows)
"""
    assert subprocess.check_output([sys.executable, "-c", script, path], text=True) == "{'wrong_length': 1}\n"


@pytest.mark.parametrize("name", ["b.egrows", "b.jsonl"])
@pytest.mark.parametrize(
    ("unit", "label"), [({"id": 1}, "{'id': 1}"), ({"id": 1}, "(1)"), ([1, 2], "[1 2]"), (["a"], "[a]")]
)
def test_nested_unit_beside_another_notation_in_csv_is_refused(
    tmp_path: Path, name: str, unit: object, label: str
) -> None:
    write_table(tmp_path / name, {"unit": [unit] * 2})
    write_table(tmp_path / "a.csv", {"unit": [label]})
    with pytest.raises(InputError, match="nested unit"):
        compute_totals(COUNT_PLAN, tmp_path)
    assert count_units(tmp_path, unit_pattern=r'[{[]".*') == (1, {"unmatched_unit": 1})
    assert count_units(tmp_path, unit_pattern=".*") == (2, {"mixed_format_unit": 2})
    write_table(tmp_path / "a.csv", {"unit": [unit]})
    assert count_units(tmp_path, unit_matching="normalized") == (1, {})


@pytest.mark.parametrize("build_table", [dict, pa.table])
def test_unit_that_a_tensor_part_stores_as_a_vector_is_refused(
    writer: OutcomeWriter, build_table: Any
) -> None:
    path = writer.write_table(build_table({"unit": [[0.5] * 64, [0.5] * 65, None]}), table_name="t")
    plan = build_plan(Query(name="n", kind="count", table="t", clip_norm=1))
    with pytest.raises(InputError, match="over 64 floats"):
        compute_totals(plan, path)
    assert compute_totals(plan, path, is_unattended=True).diagnostics.causes == {"oversized_unit": 1}


def test_addresses_that_polars_exports_for_objects_are_refused(writer: OutcomeWriter) -> None:
    table = pl.DataFrame(
        {"unit": pl.Series([uuid.UUID(int=1) for _ in range(3)], dtype=pl.Object)}
    ).to_arrow()
    for consume_table in (writer.write_table, count_units):
        with pytest.raises(InputError, match="addresses of Python objects"):
            consume_table(table)
    for labels in (
        [b"contract"],
        [(8).to_bytes(8, "little"), None],
        [(8).to_bytes(8, "big")],
        [None, b"12345678"],
        [(1_800_000_000_000).to_bytes(8, "little")],  # A timestamp in milliseconds.
    ):
        assert count_units(pa.table({"unit": pa.array(labels, pa.binary(8))}))[0] == 1
