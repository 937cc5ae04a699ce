"""A writer converts a cell or raises InputError, and a day of named, checked parts needs no declaration."""

import datetime
import json
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Plan, Query, encode_plan, parse_plan_toml
from egressgate.releaser import OutcomeWriter, compute_totals
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.export_settings import refuse_exported_files
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.results import RowStatus
from egressgate.releaser.row_checks import RowChecker
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_file_totals
from tests.support.object_store import serve_object_store
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.releaser.outcomes import build_plan, compute_values
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, run_scheduler

WINDOW = datetime.date(2027, 2, 10)
WIDE_LENGTH = 4096
SHAPES = {"a": (2, 40), "b": (3,)}
TENSORS = {name: np.ones(shape, np.float32) for name, shape in SHAPES.items()}
VECTOR_FIELDS: dict[str, Any] = {"kind": "vector_sum", "clip_norm": 128, "encoding": "int64"}
PLAN = build_plan(
    Query(name="amount", kind="sum", column="amount", clip_norm=8),
    Query(name="kinds", kind="histogram", column="kind", categories=("a", "b"), clip_norm=8),
    Query(name="score", kind="sum", column="score", where={"kind": ("a",)}, clip_norm=8),
    Query(name="narrow", column="narrow", dimension=8, **VECTOR_FIELDS),
    Query(name="wide", column="wide", dimension=WIDE_LENGTH, **VECTOR_FIELDS),
)
NAMED_TABLE_PLAN = build_plan(*(replace(query, table="g") for query in PLAN.queries))
TENSOR_PLAN = build_plan(Query(name="q", table="g", column="x", tensors=SHAPES, **VECTOR_FIELDS))
ROW = {"unit": "u", "amount": 1, "kind": "a", "score": 2, "narrow": [1.0] * 8, "wide": [1.0] * WIDE_LENGTH}

# Each changes one cell of ROW. The text is in the error, and None means that the row is accepted.
CELL_CASES = [
    ({"amount": "1.5"}, None),
    ({"amount": None, "kind": None, "narrow": None, "wide": None}, None),
    ({"kind": " B", "score": "high"}, None),  # The filter excludes the row.
    ({"amount": "1 USD"}, "row 1: query 'amount' .*not_a_number"),
    ({"amount": "$12"}, "display format"),
    ({"amount": float("nan")}, "row 1: query 'amount' .*non_finite"),
    ({"amount": float("-inf")}, "row 1: query 'amount' .*non_finite"),
    ({"kind": "c"}, "row 1: query 'kinds' .*unlisted_category"),
    ({"kind": "a."}, "final period"),
    ({"score": "high"}, "row 1: query 'score' .*not_a_number"),
    ({"unit": None}, "row 1: the unit in column 'unit' is null"),
    ({"unit": "Total"}, "a row's unit is Total"),
    ({"narrow": [1.0] * 7}, "row 1: query 'narrow' .*wrong_length"),
    ({"narrow": [1.0] * 9}, "row 1: query 'narrow' .*wrong_length"),
    ({"narrow": [1.0] * 7 + [None]}, "row 1: query 'narrow' .*non_finite"),
    ({"wide": [1.0] * (WIDE_LENGTH - 1)}, "row 1: query 'wide' .*wrong_length"),
    ({"wide": [1.0] * (WIDE_LENGTH - 1) + [float("-inf")]}, "row 1: query 'wide' .*non_finite"),
]


def write_rows_as(writer: OutcomeWriter, form: str, rows: list[dict[str, Any]], **options: Any) -> None:
    if form == "rows":
        writer.write_rows(rows, **options)
        return
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    for name, cells in columns.items():
        if any(isinstance(cell, str) for cell in cells):
            columns[name] = [None if cell is None else str(cell) for cell in cells]
    writer.write_table(pa.table(columns), **options)


def has_skipped_cell(plan: Plan, day: Path) -> bool:
    diagnostics = compute_totals(plan, day, is_unattended=True).diagnostics
    causes = {cause for query in diagnostics.queries.values() for cause in query.skipped_rows}
    return bool(causes - {"null_value"} or diagnostics.causes or diagnostics.null_unit_row_count)


@pytest.mark.parametrize(("cells", "message"), CELL_CASES)
@pytest.mark.parametrize("table_name", [None, "g"])
@pytest.mark.parametrize("form", ["rows", "arrow"])
def test_writer_with_a_plan_refuses_exactly_the_cells_that_the_releaser_skips(
    tmp_path: Path, form: str, table_name: str | None, cells: dict[str, Any], message: str | None
) -> None:
    plan, rows = NAMED_TABLE_PLAN if table_name else PLAN, [ROW, ROW | {"unit": "v"} | cells]
    unchecked_writer = OutcomeWriter(tmp_path / "unchecked", WINDOW)
    write_rows_as(unchecked_writer, form, rows, table_name=table_name)
    assert has_skipped_cell(plan, unchecked_writer.directory) == (message is not None)
    writer = OutcomeWriter(tmp_path / "checked", WINDOW, plan=plan)
    if message is None:
        write_rows_as(writer, form, rows, name="a", table_name=table_name)
        assert compute_values(plan, writer.directory) == compute_values(plan, unchecked_writer.directory)
    else:
        with pytest.raises(InputError, match=message):
            write_rows_as(writer, form, rows, name="a", table_name=table_name)
        assert not list(writer.directory.iterdir())


@pytest.mark.parametrize(("cells", "message"), CELL_CASES)
def test_single_row_has_the_same_check(cells: dict[str, Any], message: str | None) -> None:
    checker = RowChecker(PLAN, None)
    if message is None:
        assert checker.encode_row(ROW | cells).units.keys.row_count == 1
    else:
        with pytest.raises(InputError, match=message.replace("row 1", "row 0")):
            checker.encode_row(ROW | cells)


def test_single_row_keeps_its_wide_vector_in_place() -> None:
    vector = np.arange(WIDE_LENGTH, dtype=np.float32)
    [[cell]] = RowChecker(PLAN, None).encode_row(ROW | {"wide": vector}).vectors.values()
    assert not isinstance(cell, RowStatus) and np.shares_memory(np.asarray(cell.data), vector)


def test_error_has_the_index_of_a_row_in_a_later_frame(tmp_path: Path) -> None:
    rows = [ROW | {"unit": index, "kind": "c" if index == 290 else "a"} for index in range(300)]
    with pytest.raises(InputError, match="row 290: query 'kinds'"):
        OutcomeWriter(tmp_path, WINDOW, plan=PLAN).write_rows(rows)


@pytest.mark.parametrize("form", ["rows", "arrow"])
def test_misspelled_column_or_table_is_refused(tmp_path: Path, form: str) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW, plan=NAMED_TABLE_PLAN)
    row = {name.replace("amount", "amuont"): cell for name, cell in ROW.items()}
    with pytest.raises(InputError, match="missing column 'amount'"):
        write_rows_as(writer, form, [row], table_name="g")
    for table_name in (None, "h"):
        with pytest.raises(InputError, match=r"no query of the plan reads .* one of \['g'\]"):
            write_rows_as(writer, form, [ROW], table_name=table_name)


def test_weekly_query_applies_only_to_its_sunday(tmp_path: Path) -> None:
    weekly_query = replace(PLAN.queries[0], cadence="week")
    count_query = Query(name="count", kind="count", clip_norm=1)
    plan = build_plan(count_query, weekly_query, replace(weekly_query, name="named", table="g"))
    writer = OutcomeWriter(tmp_path, WINDOW, plan=plan)
    writer.write_rows([{"unit": "u"}])
    with pytest.raises(InputError, match="not a Sunday"):
        writer.write_rows([ROW], table_name="g")
    with pytest.raises(InputError, match="missing column 'amount'"):
        OutcomeWriter(tmp_path, datetime.date(2027, 2, 14), plan=plan).write_rows([{"unit": "u"}])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"plan": "absent.toml"}, "cannot read the plan absent.toml"),
        ({"plan": __file__}, "test_writer_plan.py: invalid plan"),
        ({"plan": {"query": []}}, "plan must be the path"),
        ({"plan": TENSOR_PLAN, "tables": {"g": {"x": {"a": (1,)}}}}, "tables and plan differ"),
    ],
)
def test_invalid_plan_is_refused(tmp_path: Path, options: dict[str, Any], message: str) -> None:
    with pytest.raises(InputError, match=message):
        OutcomeWriter(tmp_path, WINDOW, **options)


class SparseArray:
    """The interface of SciPy's and JAX's sparse arrays."""

    shape = SHAPES["a"]

    def todense(self) -> Any:
        return TENSORS["a"]


DECLARATIONS = [{"plan": TENSOR_PLAN}, {"tables": {"g": {"x": SHAPES}}}]


@pytest.mark.parametrize("options", DECLARATIONS)
@pytest.mark.parametrize(
    "tensor",
    [
        *(np.empty(0), np.empty((0, 2, 40)), 1.0, "text", object(), [[1.0] * 40, [1.0]]),
        *(np.full((2, 40), value, dtype) for value in (np.nan, np.inf, -np.inf) for dtype in "efd"),
        np.ones((2, 40), np.complex64),
        np.ma.masked_all((2, 40)),
    ],
)
def test_one_unusable_declared_tensor_fails_the_write(tmp_path: Path, tensor: Any, options: Any) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW, **options)
    rows = [{"unit": "u", "x": TENSORS}, {"unit": "v", "x": TENSORS | {"a": tensor}}]
    with pytest.raises(InputError, match="row 1: column 'x' has"):
        writer.write_rows(rows, table_name="g")
    assert not list(writer.directory.iterdir())


@pytest.mark.parametrize("options", DECLARATIONS)
@pytest.mark.parametrize("tensor", [SparseArray(), json.dumps(TENSORS["a"].tolist()), np.ones((2, 40), bool)])
def test_declared_tensor_is_converted(tmp_path: Path, tensor: Any, options: Any) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW, **options)
    writer.write_rows([{"unit": "u", "x": TENSORS | {"a": tensor}}], table_name="g")
    assert compute_values(TENSOR_PLAN, writer.directory) == {"q": [1] * 83}


@pytest.mark.parametrize("dtype_name", ["float8_e4m3fn", "float8_e5m2", "float4_e2m1fn", "int4", "bfloat16"])
def test_narrow_type_of_jax_is_converted(tmp_path: Path, dtype_name: str) -> None:
    dtype = getattr(pytest.importorskip("ml_dtypes"), dtype_name)
    writer = OutcomeWriter(tmp_path, WINDOW, plan=TENSOR_PLAN)
    writer.write_rows([{"unit": "u", "x": TENSORS | {"a": np.ones((2, 40), dtype)}}], table_name="g")
    assert compute_values(TENSOR_PLAN, writer.directory) == {"q": [1] * 83}


@pytest.mark.parametrize("table_name", [None, "g"])
@pytest.mark.parametrize("length", [3, WIDE_LENGTH])
@pytest.mark.parametrize("null_name", ["a", "b", "c"])
def test_null_member_of_an_undeclared_struct_is_zero(
    tmp_path: Path, null_name: str, length: int, table_name: str | None
) -> None:
    shapes = {"a": (2,), "b": (length,), "c": (1,)}
    plan = build_plan(Query(name="q", table=table_name, column="x", tensors=shapes, **VECTOR_FIELDS))
    cell = {"a": [0.25] * 2, "b": [0.5] * length, "c": [1.0]}
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_table(
        pa.table({"unit": [1, 2], "x": [cell, cell | {null_name: None}]}), table_name=table_name
    )
    expected = [value * (1 if name == null_name else 2) for name in cell for value in cell[name]]
    assert compute_values(plan, writer.directory) == {"q": expected}


def test_release_refuses_a_struct_whose_type_lacks_a_tensor(tmp_path: Path) -> None:
    """Otherwise another unit's cell, from which the type is inferred, would decide whether a row counts."""
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_table(pa.table({"unit": [1], "x": [{"b": [1.0] * 3}]}), table_name="g")
    with pytest.raises(InputError, match="tensor 'a' is absent"):
        compute_totals(TENSOR_PLAN, writer.directory)


def needs_declarations(location: Any, plan: Plan) -> bool:
    files, schedule = find_outcome_files(location), ScheduleConfig(directory=Path("unused"))
    try:
        refuse_exported_files(files, plan, plan.queries, ReadOptions(), schedule)
    except InputError:
        return True
    return False


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("table_name", [None, "g"])
@pytest.mark.parametrize("form", ["rows", "arrow"])
def test_only_a_named_part_of_the_approved_plan_needs_no_declaration(
    tmp_path: Path, form: str, table_name: str | None, is_remote: bool
) -> None:
    plan = NAMED_TABLE_PLAN if table_name else PLAN
    (tmp_path / "bucket").mkdir()
    with serve_object_store(tmp_path) as template:
        root = template.format("bucket") if is_remote else tmp_path / "bucket"
        day = template.format(f"bucket/{WINDOW}") if is_remote else tmp_path / f"bucket/{WINDOW}"
        writer = OutcomeWriter(root, WINDOW, plan=plan)
        write_rows_as(OutcomeWriter(root, WINDOW), form, [ROW], name="a", table_name=table_name)
        assert needs_declarations(day, plan)
        write_rows_as(writer, form, [ROW], name="a", table_name=table_name)
        assert not needs_declarations(day, plan)
        assert not needs_declarations(day, build_plan(replace(plan.queries[0], name="new", clip_norm=1)))
        assert needs_declarations(day, build_plan(replace(plan.queries[0], column="kind")))
        write_rows_as(writer, form, [ROW], table_name=table_name)
        assert needs_declarations(day, plan)


def test_queries_with_different_tensors_can_share_a_column(tmp_path: Path) -> None:
    queries = [
        Query(name=name, column="x", tensors={name: shape}, where={"kind": (name,)}, **VECTOR_FIELDS)
        for name, shape in SHAPES.items()
    ]
    writer = OutcomeWriter(tmp_path, WINDOW, plan=(plan := build_plan(*queries)))
    writer.write_rows([{"unit": name, "kind": name, "x": {name: TENSORS[name]}} for name in SHAPES], "a")
    with pytest.raises(InputError, match=r"query 'b' .*wrong_length"):
        writer.write_rows([{"unit": "u", "kind": "b", "x": {"a": TENSORS["a"]}}], "b")
    writer.mark_complete()
    files, options = find_outcome_files(writer.directory), ReadOptions(is_unattended=True)
    payloads = compute_file_totals(encode_plan(plan), files, options=options).payloads
    assert [round(sum(decode_values(query, payloads[query.name]))) for query in queries] == [80, 3]


@pytest.mark.usefixtures("inline_threads")
@pytest.mark.parametrize(
    ("equal_rows", "ambiguous_rows", "expected_ages"),
    [(None, None, [1]), ("never", None, [1]), (None, "never", [1]), ("never", "never", [1, 2])],
)
def test_scheduler_charges_no_day_of_a_restarted_or_faulty_agent(
    tmp_path: Path, equal_rows: str | None, ambiguous_rows: str | None, expected_ages: list[int]
) -> None:
    async def scenario(site: ClientSite) -> None:
        settings = {"equal_rows": equal_rows, "ambiguous_rows": ambiguous_rows, "unit_pattern": None}
        async with run_scheduler(site, tmp_path, **settings):
            assert await list_released_ages(site, 0) == expected_ages

    plan, row = parse_plan_toml(PLAN_TOML), {"contract_id": "c1", "update": [1.0, 0, 0, 0]}
    days = [
        (plan, row, ["a", "a"]),
        (None, row, [None]),
        (plan, row, [None, None]),
        (None, row | {"update": "1 USD"}, ["a"]),
    ]
    for age_days, (writer_plan, day_row, names) in enumerate(days, 1):
        writer = OutcomeWriter(tmp_path, START_DATE - datetime.timedelta(days=age_days), plan=writer_plan)
        for name in names:
            writer.write_rows([day_row], name)
        writer.mark_complete()
    run_scenario(scenario)
