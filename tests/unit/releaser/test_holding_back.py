"""Names, schemas and settings may hold a day back, and cells never do, however the day is completed."""

import base64
import datetime
import enum
import itertools
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from pyarrow import feather
from pyarrow.parquet import encryption

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.releaser import OutcomeWriter, seal_outcomes
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.export_settings import refuse_exported_files
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.readers import repeated_rows
from egressgate.releaser.sources.day_directories import DayDirectories
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_file_totals
from tests.support.object_store import StoreRequest, serve_object_store
from tests.unit.releaser.outcomes import build_plan, write_table

WINDOW = datetime.date(2027, 2, 10)
COUNT_PLAN = build_plan(Query(name="q", kind="count", clip_norm=8))
SHAPES = {"a": (2, 40), "b": (3,)}
TENSOR_PLAN = build_plan(
    Query(name="q", kind="vector_sum", table="g", column="x", tensors=SHAPES, clip_norm=64, encoding="int64")
)
TENSORS = {name: np.ones(shape, np.float32) for name, shape in SHAPES.items()}
UNIT_LABELS = [
    *("c2", "c1 (1)", "c1 copy", "Copy of c1", "c1.csv"),
    *("20270101", "20270210", "2027-02-09", "export_2027-02-09"),
]
EXPORT_PATHS = ["task-{index}.jsonl", "{unit}.jsonl", "{unit}/{index}.jsonl", "unit={unit}/{index}.jsonl"]

CompleteDay = Callable[[Path], object]
COMPLETIONS: dict[str, CompleteDay] = {
    "seal": seal_outcomes,
    "mark_complete": lambda day: OutcomeWriter(day.parent, WINDOW).mark_complete(),
    "success-file": lambda day: (day / "_SUCCESS").touch(),
}


@pytest.fixture(params=COMPLETIONS)
def complete_day(request: pytest.FixtureRequest) -> CompleteDay:
    return COMPLETIONS[request.param]


@pytest.fixture
def day(tmp_path: Path) -> Path:
    (directory := tmp_path / str(WINDOW)).mkdir()
    return directory


def read_scheduled_day(plan: Plan, day: Path, **options: Any) -> tuple[list[float], list[str]]:
    """Return the total and the warnings that the scheduler would have."""
    files, *_ = DayDirectories(day.parent).list_files(WINDOW)
    totals = compute_file_totals(encode_plan(plan), files, options=ReadOptions(is_unattended=True, **options))
    values = [round(value, 3) for value in decode_values(plan.queries[0], totals.payloads["q"])]
    return values, files.warnings + totals.diagnostics.list_warnings()


def read_day_of_site(plan: Plan, day: Path, ambiguous_rows: Any) -> tuple[list[float], list[str]]:
    """Like `read_scheduled_day`, at a site that has made every declaration but perhaps `ambiguous_rows`."""
    files, *_ = DayDirectories(day.parent).list_files(WINDOW)
    schedule = ScheduleConfig(directory=day.parent, equal_rows="count", ambiguous_rows=ambiguous_rows)
    refuse_exported_files(files, plan, plan.queries, ReadOptions(unit_pattern=".*"), schedule)
    return read_scheduled_day(
        plan, day, has_valid_rows=ambiguous_rows == "never", has_ambiguous_rows=ambiguous_rows == "skip"
    )


def export_units(day: Path, path_template: str, units: list[str]) -> None:
    for index, unit in enumerate(units):
        (path := day / path_template.format(unit=unit, index=index)).parent.mkdir(exist_ok=True)
        with path.open("a") as file:
            file.write(json.dumps({"unit": unit}) + "\n")


@pytest.mark.parametrize("path_template", EXPORT_PATHS)
def test_no_unit_holds_back_an_export_that_names_files_after_units(
    tmp_path: Path, complete_day: CompleteDay, path_template: str
) -> None:
    for index, (unit, row_count) in enumerate(itertools.product(UNIT_LABELS, (1, 2))):
        (day := tmp_path / f"{index}/{WINDOW}").mkdir(parents=True)
        export_units(day, path_template, ["c1", "20270102", *[unit] * row_count])
        complete_day(day)
        assert read_scheduled_day(COUNT_PLAN, day)[0] == [2 + row_count], unit


@pytest.mark.parametrize("units", [["a"], ["a", "b"], [None, "a", "b", None]])
@pytest.mark.parametrize("name", ["a (1).csv", "Copy of a.csv", "a.parquet"])
def test_named_copy_holds_back_its_day_until_the_files_are_declared(
    day: Path, complete_day: CompleteDay, name: str, units: list[str | None]
) -> None:
    for each in ("a.csv", name):
        write_table(day / each, {"unit": units, "id": range(len(units))})
    complete_day(day)
    with pytest.raises(InputError, match=r"named as copies.*--files-from"):
        read_scheduled_day(COUNT_PLAN, day)
    row_count = len(units) - units.count(None)
    assert read_scheduled_day(COUNT_PLAN, day, row_id_column="id")[0] == [row_count]
    seal_outcomes(day, ["a.csv", name])
    seal_outcomes(day)
    values, warnings = read_scheduled_day(COUNT_PLAN, day)
    assert values == [2 * row_count] and any(warning.startswith("copy_name: ") for warning in warnings)
    write_table(day / "a (2).csv", {"unit": ["c", "d"]})
    assert "named as copies" in seal_outcomes(day).warnings[0]
    with pytest.raises(InputError, match="named as copies"):
        read_scheduled_day(COUNT_PLAN, day)


def test_directory_of_another_day_raises_an_alert(day: Path, complete_day: CompleteDay) -> None:
    export_units(day, "{unit}/a.jsonl", ["c1", "2027-02-09"])
    complete_day(day)
    values, [warning] = read_scheduled_day(COUNT_PLAN, day)
    assert values == [2] and warning.startswith("other_day: ")
    assert seal_outcomes(day).warnings == [warning]
    staged_day = day.rename(day.with_name("staged"))
    export_units(staged_day, "{unit}/a.jsonl", ["2027-02-08"])
    with pytest.raises(InputError, match=r"different days.*--files-from"):
        seal_outcomes(staged_day)
    assert "different days" in seal_outcomes(staged_day, staged_day.glob("*/a.jsonl")).warnings[0]


def write_gradients(day: Path, table_name: str, column: str, cells: list[Any], **options: Any) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, **options)
    writer.write_rows([{"unit": "main"}])
    for index, cell in enumerate(cells):
        writer.write_rows([{"unit": index, column: cell}], table_name=table_name)


@pytest.mark.parametrize("row_count", [0, 1])
@pytest.mark.parametrize(
    ("table_name", "column", "tensors", "message"),
    [
        ("g", "other", TENSORS, r"declares tensors in \['other'\]"),
        ("g", "x", {"a": TENSORS["a"]}, "tensor 'b' is absent"),
        ("g", "x", TENSORS | {"a": TENSORS["a"].T}, r"tensor 'a' is \[40, 2\]"),
    ],
)
def test_wrong_declaration_holds_back_the_day_whoever_completes_it(
    day: Path,
    complete_day: CompleteDay,
    table_name: str,
    column: str,
    tensors: dict[str, Any],
    message: str,
    row_count: int,
) -> None:
    write_gradients(day, table_name, column, [tensors] * row_count, tables={table_name: {column: tensors}})
    complete_day(day)
    with pytest.raises(InputError, match=message):
        read_scheduled_day(TENSOR_PLAN, day)


def test_declarations_of_all_writers_apply(day: Path, complete_day: CompleteDay) -> None:
    write_gradients(day, "reviews", "x", [1], tables={"reviews": {}, "g": {}})
    write_gradients(day, "g", "x", [TENSORS], tables={"g": {"x": SHAPES}})
    complete_day(day)
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83
    (day / "_SUCCESS").unlink()
    write_gradients(day, "g", "x", [], tables={"g": {"x": {"a": (4, 40), "b": (3,)}}})
    complete_day(day)
    with pytest.raises(InputError, match=r"tensor 'a' is \[4, 40\]"):
        read_scheduled_day(TENSOR_PLAN, day)


@pytest.mark.parametrize("completion", ["seal", "mark_complete"])
def test_marker_keeps_the_declaration_in_a_copy_without_hidden_files(day: Path, completion: str) -> None:
    write_gradients(day, "g", "x", [TENSORS], tables={"g": {"x": SHAPES}})
    COMPLETIONS[completion](day)
    [path] = day.glob(".*")
    path.unlink()
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize("tables", [None, {"g": {}, "other": {}}])
@pytest.mark.parametrize("cell", [TENSORS, {"a.default": TENSORS["a"]}, np.ones(83), None])
def test_rows_for_tensors_need_a_declaration(
    day: Path, complete_day: CompleteDay, cell: Any, tables: Any
) -> None:
    write_gradients(day, "g", "x", [cell], tables=tables)
    complete_day(day)
    with pytest.raises(InputError, match=r"nothing declares the tensors .* 'x' of the table 'g' .* `tables`"):
        read_scheduled_day(TENSOR_PLAN, day)


@pytest.mark.parametrize("tables", [None, {"gradient": {"x": SHAPES}}])
def test_table_that_no_query_reads_needs_the_declaration_of_the_site(
    day: Path, complete_day: CompleteDay, tables: Any
) -> None:
    write_gradients(day, "gradient", "x", [TENSORS], tables=tables)
    complete_day(day)
    with pytest.raises(InputError, match=r"a table that no query reads.* set ambiguous_rows"):
        read_day_of_site(TENSOR_PLAN, day, None)
    with pytest.raises(InputError, match=r"expected the table 'g', and found \['gradient'\]"):
        read_day_of_site(TENSOR_PLAN, day, "never")
    values, warnings = read_day_of_site(TENSOR_PLAN, day, "skip")
    assert values == [0] * 83 and warnings[0].startswith("unknown_table: ")


FLOATS = pa.list_(pa.float32())
FLAT_TENSORS = {name: tensor.ravel().tolist() for name, tensor in TENSORS.items()}


@pytest.mark.parametrize("row_count", [0, 1])
@pytest.mark.parametrize(
    ("column_type", "cell", "message"),
    [
        (FLOATS, [1] * 83, None),
        (pa.struct({"a": FLOATS, "b": pa.list_(pa.float32(), 3), "c": FLOATS}), FLAT_TENSORS, None),
        (pa.struct({"a.default": FLOATS, "b": FLOATS}), FLAT_TENSORS, "tensor 'a' is absent"),
        (pa.struct({"a": FLOATS, "b": pa.list_(pa.float32(), 2)}), {"b": [1, 1]}, r"tensor 'b' is \[2\]"),
        (pa.map_(pa.string(), FLOATS), FLAT_TENSORS, "nothing declares the tensors"),
    ],
)
def test_arrow_schema_is_a_declaration(
    day: Path, column_type: pa.DataType, cell: Any, message: str | None, row_count: int
) -> None:
    table = pa.table({"unit": ["u"], "x": pa.array([cell], column_type)})
    OutcomeWriter(day.parent, WINDOW).write_table(table[:row_count], table_name="g")
    seal_outcomes(day)
    if message is None:
        assert read_scheduled_day(TENSOR_PLAN, day)[0] == [row_count] * 83
    else:
        with pytest.raises(InputError, match=message):
            read_scheduled_day(TENSOR_PLAN, day)


@pytest.mark.parametrize("table", ["g", None])
@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
@pytest.mark.parametrize("form", ["none", "absent", "struct"])
def test_declared_tensor_without_a_gradient_is_zero(
    day: Path, form: str, dtype: Any, table: str | None
) -> None:
    a, b = (TENSORS[name].astype(dtype) for name in "ab")
    cells: list[dict[str, Any]] = [{"a": a}, {"b": b}, {"b": b}]
    writer = OutcomeWriter(day.parent, WINDOW, tables={table: {"x": SHAPES}})
    if form == "struct":
        column = pa.array([{name: each.ravel() for name, each in cell.items()} for cell in cells])
        writer.write_table(pa.table({"unit": range(3), "x": column}), table_name=table)
    else:
        defaults = dict.fromkeys(SHAPES) if form == "none" else {}
        rows = [{"unit": index, "x": defaults | cell} for index, cell in enumerate(cells)]
        writer.write_rows(rows, table_name=table)
    writer.mark_complete()
    assert read_scheduled_day(TENSOR_PLAN if table else MAIN_TENSOR_PLAN, day) == ([1] * 80 + [2] * 3, [])


@pytest.mark.parametrize("is_arrow", [False, True])
def test_writer_refuses_declared_tensors_in_another_column(day: Path, is_arrow: bool) -> None:
    writer, convert = (
        OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}}),
        pa.table if is_arrow else dict,
    )
    cell = FLAT_TENSORS if is_arrow else TENSORS
    with pytest.raises(InputError, match=r"column 'y' has the tensors .* absent column 'x'"):
        writer.write_table(convert({"unit": ["u"], "y": [cell]}), table_name="g")
    writer.write_table(convert({"unit": ["u"], "X": [cell], "y": [cell]}), table_name="g")
    writer.write_table(convert({"unit": ["v"], "y": [[1.0, 2.0]]}), table_name="g")
    with pytest.raises(InputError, match="absent column 'x'"):
        writer.write_table(convert({"unit": ["u"], "y": [[0] + [0.5] * 82]}), table_name="g")
    with pytest.raises(InputError, match="another length"):
        writer.write_table(convert({"unit": ["u"], "x": [[0.5] * 82]}), table_name="g")


@pytest.mark.parametrize("cell", [["tag"] * 83, [1] * 82, np.arange(84), {"a": "label"}])
def test_writer_takes_no_label_for_the_declared_tensors(day: Path, cell: Any) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={None: {"x": SHAPES}})
    assert writer.write_rows([{"unit": "u", "y": cell}]).exists()


@pytest.mark.parametrize(
    "units",
    [
        pa.array(
            [[datetime.datetime(2027, 1, 1, hour)] for hour in (0, 5)], pa.list_(pa.timestamp("us", "UTC"))
        ),
        pa.array([[1] * 65, [2] * 1000]),
    ],
    ids=["timestamps", "long"],
)
def test_list_is_the_same_unit_in_arrow_and_pandas(day: Path, units: pa.Array) -> None:
    pytest.importorskip("pandas")
    writer, table = OutcomeWriter(day.parent, WINDOW), pa.table({"unit": units})
    for each in (table, table.to_pandas()):
        writer.write_table(each, table_name="g")
    plan = build_plan(Query(name="q", kind="count", table="g", clip_norm=1))
    assert read_scheduled_day(plan, day) == ([2], [])


@pytest.mark.parametrize(
    "cell",
    [
        *(TENSORS | {"a": each} for each in (TENSORS["a"].T, TENSORS["a"].T.tolist(), [1.0] * 80)),
        *(np.ones(84), [1.0] * 84),
    ],
)
def test_writer_refuses_a_part_in_which_a_cell_lacks_the_declared_shapes(day: Path, cell: Any) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    with pytest.raises(InputError, match=r"row 1: column 'x' has a .* than tables declares"):
        writer.write_rows([{"unit": "v", "x": TENSORS}, {"unit": "u", "x": cell}], table_name="g")
    assert not list(day.iterdir())


@pytest.mark.parametrize("is_arrow", [False, True])
def test_empty_parts_of_a_named_table_are_no_copies(day: Path, is_arrow: bool) -> None:
    writer = OutcomeWriter(day.parent, WINDOW)
    for units, warning_count in (([], 0), (["u"], 1)):
        for name in "ab":
            writer.write_table(
                pa.table({"unit": units}) if is_arrow else {"unit": units}, name, table_name="g"
            )
        assert len(seal_outcomes(day).warnings) == warning_count
        (day / "_SUCCESS").unlink()


TWO_TABLE_PLAN = build_plan(*TENSOR_PLAN.queries, Query(name="r", kind="count", table="r", clip_norm=1))


@pytest.mark.parametrize("tables", [None, {"r": {}}])
@pytest.mark.parametrize(("gradient_count", "review_count"), [(0, 1), (1, 0), (1, 1)])
def test_writer_without_rows_holds_no_day_back(
    day: Path, complete_day: CompleteDay, gradient_count: int, review_count: int, tables: Any
) -> None:
    if gradient_count:
        write_gradients(day, "g", "x", [TENSORS], tables={"g": {"x": SHAPES}})
    if review_count:
        write_gradients(day, "r", "x", [1], tables=tables)
    complete_day(day)
    assert read_scheduled_day(TWO_TABLE_PLAN, day)[0] == [gradient_count] * 83


@pytest.mark.parametrize("review_count", [0, 1])
def test_writer_that_completes_the_day_must_name_every_table(day: Path, review_count: int) -> None:
    if review_count:
        write_gradients(day, "r", "x", [1], tables={"r": {}})
    OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}}).mark_complete()
    with pytest.raises(InputError, match=r"declares only \['g'\]; .* remove _SUCCESS"):
        read_scheduled_day(TWO_TABLE_PLAN, day)
    (day / "_SUCCESS").unlink()
    OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}, "r": {}}).mark_complete()
    assert read_scheduled_day(TWO_TABLE_PLAN, day)[0] == [0] * 83


MAIN_TENSOR_PLAN = build_plan(replace(TENSOR_PLAN.queries[0], table=None))
RENAMED_TENSORS = {f"{name}.default": tensor for name, tensor in TENSORS.items()}


@pytest.mark.parametrize(
    ("tensors", "is_declared", "message"),
    [
        (TENSORS, True, None),
        (RENAMED_TENSORS, True, "tensor 'a' is absent"),
        (RENAMED_TENSORS, False, "nothing declares the tensors .* of the main table"),
    ],
)
def test_tensors_in_the_main_table_need_a_declaration(
    day: Path, complete_day: CompleteDay, tensors: dict[str, Any], is_declared: bool, message: str | None
) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={None: {"x": tensors}} if is_declared else None)
    writer.write_rows([{"unit": "u", "x": tensors}])
    complete_day(day)
    if message is None:
        assert read_scheduled_day(MAIN_TENSOR_PLAN, day) == ([1] * 83, [])
    else:
        with pytest.raises(InputError, match=message):
            read_scheduled_day(MAIN_TENSOR_PLAN, day)


def test_struct_in_the_main_table_is_a_declaration(day: Path) -> None:
    writer = OutcomeWriter(day.parent, WINDOW)
    writer.write_table(pa.table({"unit": ["u"], "x": [FLAT_TENSORS]}))
    assert read_scheduled_day(MAIN_TENSOR_PLAN, day) == ([1] * 83, [])
    writer.write_table(pa.table({"unit": ["u"], "x": [{"a.default": [1.0]}]}))
    with pytest.raises(InputError, match="tensor 'a' is absent"):
        read_scheduled_day(MAIN_TENSOR_PLAN, day)


@pytest.mark.parametrize("row_count", [0, 1])
@pytest.mark.parametrize("table_name", [None, "g"])
@pytest.mark.parametrize("file_format", ["parquet", "arrow", "arrows", "egtable"])
def test_fixed_size_of_a_flat_list_is_compared_with_the_plan(
    day: Path, file_format: str, table_name: str | None, row_count: int
) -> None:
    def write_vectors(size: int) -> None:
        table = pa.table({"unit": ["u"], "x": pa.array([[1] * size], pa.list_(pa.float32(), size))})
        table, path = table[:row_count], directory / f"a.{file_format}"
        if file_format == "egtable":
            OutcomeWriter(day.parent, WINDOW).write_table(table, "a", table_name=table_name)
        elif file_format == "parquet":
            pq.write_table(table, path)
        else:
            with (pa.ipc.new_file if file_format == "arrow" else pa.ipc.new_stream)(
                path, table.schema
            ) as sink:
                sink.write_table(table)

    (directory := day / ("_tables/g" if table_name else "")).mkdir(parents=True, exist_ok=True)
    plan = TENSOR_PLAN if table_name else MAIN_TENSOR_PLAN
    write_vectors(83)
    assert read_scheduled_day(plan, day)[0] == [row_count] * 83
    write_vectors(84)
    with pytest.raises(InputError, match=r"column 'x' has 84 values, but .* expects 83"):
        read_scheduled_day(plan, day)


@pytest.mark.parametrize(
    ("parts", "omitted_name"),
    [
        ([[{"a": TENSORS["a"]}] * 2, [], [{"a": TENSORS["a"]}]], "b"),
        ([[dict.fromkeys(SHAPES)]], "a"),
        ([pa.array([{"b": FLAT_TENSORS["b"]}])], "a"),
        ([[{"a": TENSORS["a"]}], [{"b": TENSORS["b"]}]], None),
        ([[dict.fromkeys(SHAPES), {"a": TENSORS["a"], "b": None}]], None),
        ([[{"a": TENSORS["a"]}], [np.ones(83)]], None),
    ],
)
@pytest.mark.parametrize("table", ["g", None])
def test_declared_tensor_that_no_row_has_raises_an_alert(
    day: Path, parts: list[Any], omitted_name: str | None, table: str | None
) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={table: {"x": SHAPES}})
    for cells in parts:
        writer.write_table({"unit": range(len(cells)), "x": cells}, table_name=table)
    writer.mark_complete()
    warnings = read_scheduled_day(TENSOR_PLAN if table else MAIN_TENSOR_PLAN, day)[1]
    assert [f"no row has, such as {omitted_name!r}" in each for each in warnings] == [True] * bool(
        omitted_name
    )


def test_tensor_that_only_an_undeclared_writer_has_raises_no_alert(day: Path) -> None:
    OutcomeWriter(day.parent, WINDOW).write_rows([{"unit": "u", "x": TENSORS}])
    writer = OutcomeWriter(day.parent, WINDOW, tables={None: {"x": SHAPES}})
    writer.write_rows([{"unit": "v", "x": {"a": TENSORS["a"]}}])
    assert read_scheduled_day(MAIN_TENSOR_PLAN, day) == ([2] * 80 + [1] * 3, [])


def is_held_back(plan: Plan, day: Path, **options: Any) -> bool:
    try:
        read_scheduled_day(plan, day, **options)
    except InputError:
        return True
    return False


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet", "arrow"])
@pytest.mark.parametrize(
    "unit_lists",
    [
        [range(200), range(90), range(90, 200)],
        [range(200), range(199, 150, -1)],
        [[*range(200), *range(200)]],
    ],
)
def test_repetition_in_other_files_holds_back_a_day_of_distinct_rows(
    day: Path, suffix: str, unit_lists: list[list[int]]
) -> None:
    for index, units in enumerate(unit_lists):
        write_table(day / f"{index}.{suffix}", {"unit": units})
    seal_outcomes(day)
    assert is_held_back(COUNT_PLAN, day, has_distinct_rows=True)
    assert not is_held_back(COUNT_PLAN, day)


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet", "arrow"])
def test_rows_that_differ_only_in_an_unread_column_or_a_partition_are_distinct(
    day: Path, suffix: str
) -> None:
    notes = ["", "a\nb", "a\nc", 'x\n"u",""\ny', "A\nb", None]
    for index, note in enumerate(notes):
        write_table(day / f"{index}.{suffix}", {"unit": ["u"], "note": pa.array([note], pa.string())})
    (day / "k=1").mkdir()
    write_table(day / f"k=1/a.{suffix}", {"unit": ["u", "v"], "note": ["", ""]})
    write_table(day / f"empty.{suffix}", {"unit": pa.array([], pa.string())})
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([len(notes) + 2], [])


def test_no_unread_parquet_cell_holds_back_a_day_of_distinct_rows(day: Path) -> None:
    texts = pa.array([b"\xff", b"\xfe"]).view(pa.string())
    times = pa.array([2**62, 2**62 + 1], pa.timestamp("us"))
    for index, cells in enumerate((texts, times, pa.ListArray.from_arrays([0, 1, 2], times))):
        write_table(day / f"{index}.parquet", {"unit": ["u", "u"], "other": cells})
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([6], [])


@pytest.mark.parametrize("ambiguous_rows", [None, "never"])
def test_misspelled_table_of_an_undeclared_count_holds_back_the_day(day: Path, ambiguous_rows: Any) -> None:
    write_gradients(day, "review", "x", [1])
    seal_outcomes(day)
    plan = build_plan(Query(name="q", kind="count", table="reviews", clip_norm=1))
    with pytest.raises(InputError, match=r"ambiguous_rows|misspelled|no value is usable"):
        read_day_of_site(plan, day, ambiguous_rows)


@pytest.mark.parametrize("ambiguous_rows", [None, "never"])
def test_variable_list_of_the_wrong_length_holds_back_the_day(day: Path, ambiguous_rows: Any) -> None:
    write_table(day / "a.parquet", {"unit": ["u"], "x": [[1.0] * 84]})
    seal_outcomes(day)
    with pytest.raises(InputError, match=r"ambiguous_rows|misspelled|no value is usable"):
        read_day_of_site(MAIN_TENSOR_PLAN, day, ambiguous_rows)


@pytest.mark.parametrize("ambiguous_rows", [None, "never"])
def test_numeric_column_with_only_text_holds_back_the_day(day: Path, ambiguous_rows: Any) -> None:
    write_table(day / "a.csv", {"unit": ["u", "v"], "x": ["high", "low"]})
    seal_outcomes(day)
    plan = build_plan(Query(name="q", kind="sum", column="x", clip_norm=1))
    with pytest.raises(InputError, match=r"ambiguous_rows|misspelled|no value is usable"):
        read_day_of_site(plan, day, ambiguous_rows)


@pytest.mark.parametrize("suffix", ["jsonl", "csv", "parquet", "arrow"])
@pytest.mark.parametrize("path_template", ["{unit}/a.{suffix}", "{unit}.{suffix}"])
def test_unit_with_a_hidden_or_temporary_name_does_not_stop_sealing(
    day: Path, complete_day: CompleteDay, path_template: str, suffix: str
) -> None:
    for unit in (units := ["c1", "_x", "x.tmp", ".x", "x~"]):
        (path := day / path_template.format(unit=unit, suffix=suffix)).parent.mkdir(exist_ok=True)
        write_table(path, {"unit": [unit]})
    complete_day(day)
    assert read_scheduled_day(COUNT_PLAN, day)[0] == [len(units)]


@pytest.mark.parametrize("suffix", ["jsonl", "csv", "parquet", "arrow"])
def test_staging_directory_that_is_named_like_a_column_or_a_later_cell_stops_sealing(
    day: Path, suffix: str
) -> None:
    (day / "_x").mkdir()
    write_table(day / f"_x/a.{suffix}", {"unit": ["c1", "_x"], "_x": [1, 2]})
    with pytest.raises(InputError, match="'_x' is a hidden or temporary name"):
        seal_outcomes(day)


FLAT_QUERY = Query(name="q", kind="vector_sum", column="x", dimension=2, clip_norm=8, encoding="int64")
TENSOR_QUERY = Query(
    name="q", kind="vector_sum", column="x", tensors={"a": (2,)}, clip_norm=8, encoding="int64"
)


@pytest.mark.parametrize("row_count", [0, 1])
@pytest.mark.parametrize("form", ["parquet", "part", "named-part"])
@pytest.mark.parametrize(
    ("query", "column_type", "cell"),
    [
        (Query(name="q", kind="sum", column="x", clip_norm=8), pa.list_(pa.float32(), 2), [1, 1]),
        (FLAT_QUERY, pa.list_(pa.string(), 3), ["1"] * 3),
        (FLAT_QUERY, pa.struct({"a": pa.list_(pa.float32())}), {"a": [1, 1]}),
        (TENSOR_QUERY, pa.struct({"a": pa.list_(pa.list_(pa.float32(), 1), 3)}), {"a": [[1]] * 3}),
    ],
    ids=["vector-for-sum", "texts", "struct-for-dimension", "nested-shape"],
)
def test_type_that_contradicts_the_plan_holds_the_day_back(
    day: Path, query: Query, column_type: pa.DataType, cell: Any, form: str, row_count: int
) -> None:
    table = pa.table({"unit": ["u"], "x": pa.array([cell], column_type)})[:row_count]
    table_name = "g" if form == "named-part" else None
    if form == "parquet":
        write_table(day / "a.parquet", table)
    else:
        OutcomeWriter(day.parent, WINDOW).write_table(table, table_name=table_name)
    seal_outcomes(day)
    with pytest.raises(InputError, match="column 'x'"):
        read_scheduled_day(build_plan(replace(query, table=table_name)), day)


def test_declaration_does_not_excuse_a_type_of_another_length(day: Path) -> None:
    write_table(day / "a.parquet", {"unit": ["u"], "x": pa.array([[1] * 3], pa.list_(pa.float32(), 3))})
    OutcomeWriter(day.parent, WINDOW, tables={None: {"x": {"a": [2]}}}).mark_complete()
    with pytest.raises(InputError, match="column 'x' has 3 values"):
        read_scheduled_day(build_plan(TENSOR_QUERY), day)


@pytest.mark.parametrize("query", [FLAT_QUERY, TENSOR_QUERY])
@pytest.mark.parametrize("suffix", ["parquet", "egtable"])
def test_size_that_an_exporter_inferred_from_one_unit_holds_no_day_back(
    day: Path, query: Query, suffix: str
) -> None:
    for unit, size in enumerate((3, 2)):  # Polars gives NumPy cells such a type.
        cells = pa.array([[1] * size], pa.list_(pa.float32(), size))
        write_table(day / f"{unit}.{suffix}", {"unit": [unit], "x": cells})
    seal_outcomes(day)
    assert read_scheduled_day(build_plan(query), day)[0] == [1, 1]
    assert is_held_back(build_plan(query), day, has_valid_rows=True)


def test_size_that_an_exporter_inferred_from_the_only_unit_holds_no_day_back(day: Path) -> None:
    write_table(day / "a.parquet", {"unit": [1], "x": pa.array([[1] * 3], pa.list_(pa.float32(), 3))})
    seal_outcomes(day)
    values, warnings = read_scheduled_day(build_plan(FLAT_QUERY), day, has_ambiguous_rows=True)
    assert values == [0, 0] and any(warning.startswith("no_matching_tensors: ") for warning in warnings)


@pytest.mark.parametrize("has_row", [False, True])
@pytest.mark.parametrize("tables", [{"other": {}}, {"other": {}, "g": {}}])
def test_writer_of_an_unread_table_need_not_name_the_table_of_another_writer(
    day: Path, complete_day: CompleteDay, tables: Any, has_row: bool
) -> None:
    write_gradients(day, "other", "x", [1], tables=tables)
    if has_row:
        write_gradients(day, "g", "x", [TENSORS], tables={"g": {"x": SHAPES}})
    complete_day(day)
    assert read_day_of_site(TENSOR_PLAN, day, "skip")[0] == [has_row] * 83
    (day / "_SUCCESS").unlink()
    OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}}).mark_complete()
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [has_row] * 83


def test_only_row_of_an_undeclared_table_does_not_decide_whether_the_day_leaves(tmp_path: Path) -> None:
    plan, verdicts = build_plan(Query(name="q", kind="count", table="t", clip_norm=1)), set()
    for has_row in (False, True):
        (root := tmp_path / str(has_row)).mkdir()
        OutcomeWriter(root, WINDOW, tables={"other": {}}).write_rows([{"unit": "u"}], table_name="other")
        if has_row:
            (table_directory := root / f"{WINDOW}/_tables/t").mkdir()
            write_table(table_directory / "a.csv", {"unit": ["v"]})
        seal_outcomes(root / str(WINDOW))
        verdicts.add(is_held_back(plan, root / str(WINDOW)))
    assert len(verdicts) == 1


@pytest.mark.parametrize("has_valid_rows", [False, True])
def test_size_of_rows_that_a_filter_excludes_holds_no_day_back(day: Path, has_valid_rows: bool) -> None:
    cells = pa.array([[1] * 3], pa.list_(pa.float32(), 3))
    write_table(day / "a.parquet", {"unit": [1], "kind": ["b"], "x": cells})
    seal_outcomes(day)
    plan = build_plan(replace(FLAT_QUERY, where={"kind": ("a",)}))
    assert read_scheduled_day(plan, day, has_valid_rows=has_valid_rows)[0] == [0, 0]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "unit,note\nu,M\xfcller\nu,M\xf6ller\n"),
        ("a.csv", "unit,note\n,\nu,a\nu,b\n,\n"),
        ("a.jsonl", '{}\n{"unit": "u", "note": "a"}\n{"unit": "u", "note": "b"}\n{}\n'),
    ],
)
def test_blank_rows_and_undecodable_letters_are_no_repetition(day: Path, name: str, content: str) -> None:
    (day / name).write_bytes(content.encode("latin-1"))
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True)[0] == [2]


def test_encrypted_column_holds_back_no_day_of_distinct_rows(day: Path) -> None:
    class DummyKmsClient(encryption.KmsClient):
        def wrap_key(self, key_bytes: bytes, _: str) -> bytes:
            return base64.b64encode(key_bytes)

    configuration = encryption.EncryptionConfiguration(
        footer_key="footer", column_keys={"text": ["note"]}, plaintext_footer=True, double_wrapping=False
    )
    properties = encryption.CryptoFactory(lambda _: DummyKmsClient()).file_encryption_properties(
        encryption.KmsConnectionConfig(), configuration
    )
    table = pa.table({"unit": ["u", "u"], "note": ["a", "b"]})
    pq.write_table(table, day / "a.parquet", encryption_properties=properties)
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True)[0] == [2]


@pytest.mark.parametrize(
    "cells",
    [
        pl.Series([1, 2, 3], dtype=pl.Int128),
        pl.Series(pa.StructArray.from_arrays([pa.array([2**31 - 1, 0, 1], pa.date32())], ["end"])),
        pl.Series([[0.5, 1], [0.5, 2], [0.5, None]]),
        pl.Series([[["a"]], [["a"], []], None]),
    ],
    ids=["int128", "infinite-date", "vector", "nested-list"],
)
def test_repetition_is_found_beside_any_type(day: Path, cells: pl.Series) -> None:
    frame = pl.DataFrame({"unit": ["u"] * 3, "other": cells})
    frame.write_parquet(day / "first.parquet")
    seal_outcomes(day)
    assert not is_held_back(COUNT_PLAN, day, has_distinct_rows=True)
    frame[1:].write_parquet(day / "retry.parquet")
    seal_outcomes(day)
    assert is_held_back(COUNT_PLAN, day, has_distinct_rows=True)


def test_search_for_repetitions_converts_columns_not_cells(
    day: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_table(day / "a.csv", {"unit": ["u"] * 1000, "task": range(1000)})
    seal_outcomes(day)
    monkeypatch.setattr(
        repeated_rows, "_list_cells", list_cells := mock.Mock(wraps=repeated_rows._list_cells)
    )
    assert not is_held_back(COUNT_PLAN, day, has_distinct_rows=True)
    assert list_cells.call_count < 100


class Name(str, enum.Enum):  # noqa: UP042  # Unlike that of a StrEnum, its `str` is not its value.
    TABLE, UNIT, COLUMN, FIRST, SECOND = "g", "unit", "x", "a", "b"


@pytest.mark.parametrize("form", ["rows", "mapping", "arrow-column"])
def test_member_of_a_string_enum_is_its_value_in_any_name(day: Path, form: str) -> None:
    cell = {Name.FIRST: TENSORS["a"], Name.SECOND: TENSORS["b"]}
    writer = OutcomeWriter(day.parent, WINDOW, tables={Name.TABLE: {Name.COLUMN: cell}})
    if form == "rows":
        writer.write_rows([{Name.UNIT: "u", Name.COLUMN: cell}], table_name=Name.TABLE)
    else:
        cells = [cell] if form == "mapping" else pa.array([FLAT_TENSORS])
        writer.write_table({Name.UNIT: ["u"], Name.COLUMN: cells}, table_name=Name.TABLE)
    assert read_scheduled_day(TENSOR_PLAN, day) == ([1] * 83, [])


@pytest.mark.parametrize("is_arrow", [False, True])
def test_declaration_applies_to_its_column_in_any_letter_case(day: Path, is_arrow: bool) -> None:
    def write_cells(cells: list[Any]) -> None:
        columns = {"unit": range(len(cells)), " X": cells}
        writer.write_table(pa.table(columns) if is_arrow else columns, table_name="g")

    writer, tensors = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}}), FLAT_TENSORS
    with pytest.raises(InputError, match="another length"):
        write_cells([[0.5] * 82])
    write_cells([(tensors if is_arrow else TENSORS) | {name: None} for name in "ab"])
    assert read_scheduled_day(TENSOR_PLAN, day) == ([1] * 83, [])


INVALID_TEXTS = pa.array([b"a", b"\xff", b"\xfe"]).view(pa.string())
COMPARED_COLUMNS = {
    "view": pa.array(["a", "b" * 20, None], pa.string_view()),
    "binary-view": pa.array([b"a", b"b" * 20, b"\xff"], pa.binary_view()),
    "json-view": pa.json_(pa.string_view()).wrap_array(pa.array(["1", "2", "3"], pa.string_view())),
    "invalid-text": INVALID_TEXTS,
    "dictionary": pa.DictionaryArray.from_arrays([None, 2, 1], INVALID_TEXTS),
    "categorical": pl.Series(["a", "b", "c"], dtype=pl.Categorical).to_arrow(),
    "time": pa.array([0, 2**62, 2**62 + 1], pa.timestamp("ns", "UTC")),
    "float16": pa.array(np.arange(3, dtype=np.float16)),
    "decimal": pa.array([1, 2, 3], pa.decimal256(50, 2)),
    "interval": pa.array([(0, 0, index) for index in range(3)], pa.month_day_nano_interval()),
    "map": pa.array([{"k": index} for index in range(3)], pa.map_(pa.string(), pa.int8())),
    "list-view": pa.array([[1], [1, 2], None], pa.list_view(pa.int8())),
    "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(12.0).reshape(3, 2, 2)),
    "nested-view": pa.array([[{"a": each}] for each in "abc"], pa.list_(pa.struct({"a": pa.string_view()}))),
}
UNCOMPARED_COLUMNS = {
    "union": pa.UnionArray.from_sparse(pa.array([0] * 3, pa.int8()), [pa.array([1, 2, 3])]),
    "run-end": pa.RunEndEncodedArray.from_arrays([1, 2, 3], [1, 2, 3]),
}


@pytest.mark.parametrize("name", COMPARED_COLUMNS | UNCOMPARED_COLUMNS)
@pytest.mark.parametrize("units", ["uuu", "uvu"])
def test_unread_arrow_column_tells_rows_apart(day: Path, name: str, units: str) -> None:
    table = pa.table({"unit": list(units), "other": (COMPARED_COLUMNS | UNCOMPARED_COLUMNS)[name]})
    write_table(day / "first.arrow", table)
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([3], [])
    write_table(day / "retry.arrow", table[2:])
    seal_outcomes(day)
    assert is_held_back(COUNT_PLAN, day, has_distinct_rows=True) == (name in COMPARED_COLUMNS)


def test_arrow_columns_that_differ_only_in_letter_case_tell_rows_apart(day: Path) -> None:
    write_table(day / "a.arrow", {"unit": ["u", "u"], "note": [1, 2], "Note": [3, 3]})
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([2], [])


@pytest.mark.parametrize("suffix", ["parquet", "arrow"])
def test_named_range_index_tells_rows_apart(day: Path, suffix: str) -> None:
    pd = pytest.importorskip("pandas")
    frame = pd.DataFrame({"unit": ["u"] * 200}).rename_axis("task")
    write_table(day / f"first.{suffix}", pa.Table.from_pandas(frame))
    seal_outcomes(day)
    assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([8], [])
    write_table(day / f"retry.{suffix}", pa.Table.from_pandas(frame[150:]))
    seal_outcomes(day)
    assert is_held_back(COUNT_PLAN, day, has_distinct_rows=True)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/undeclared_export_is_summed_twice.md"
)
def test_repetition_in_another_format_holds_back_a_day_of_distinct_rows(day: Path) -> None:
    for name in ("first.csv", "retry.parquet"):
        write_table(day / name, {"unit": range(200)})
    seal_outcomes(day)
    assert is_held_back(COUNT_PLAN, day, has_distinct_rows=True)


def test_null_member_of_an_undeclared_struct_is_zero(day: Path) -> None:
    cells = pa.array([FLAT_TENSORS, FLAT_TENSORS | {"b": None}])
    OutcomeWriter(day.parent, WINDOW).write_table(pa.table({"unit": [1, 2], "x": cells}), table_name="g")
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [2] * 80 + [1] * 3


def test_further_member_of_one_struct_skips_only_its_row(day: Path) -> None:
    cells = pa.array([FLAT_TENSORS, FLAT_TENSORS | {"c": [1.0]}])
    OutcomeWriter(day.parent, WINDOW).write_table(pa.table({"unit": [1, 2], "x": cells}), table_name="g")
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize("text_type", [pa.string(), pa.string_view(), pa.dictionary(pa.int32(), pa.string())])
def test_search_for_repetitions_converts_arrow_columns_not_cells(day: Path, text_type: pa.DataType) -> None:
    notes = pa.array(map(str, range(2000))).cast(text_type)
    write_table(day / "a.arrow", {"unit": ["u", "v"] * 1000, "note": notes})
    seal_outcomes(day)
    with mock.patch.object(repeated_rows, "_list_cells", wraps=repeated_rows._list_cells) as list_cells:
        assert not is_held_back(COUNT_PLAN, day, has_distinct_rows=True)
    assert list_cells.call_count < 50


def test_search_for_repetitions_decodes_no_arrow_batch_beyond_its_memory(day: Path) -> None:
    table = pa.table({"unit": range(1000), **{f"x{index}": range(1000) for index in range(200)}})
    feather.write_feather(table, day / "a.arrow")
    seal_outcomes(day)
    with mock.patch.object(repeated_rows, "_digest_rows") as digest_rows:
        assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([1000], [])
    digest_rows.assert_not_called()


def test_undeclared_unread_table_holds_back_no_day_with_gradients(day: Path) -> None:
    write_gradients(day, "other", "x", [1])
    write_gradients(day, "g", "x", [TENSORS], tables={"g": {"x": SHAPES}})
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize("tables", [None, {"other": {}}])
def test_only_row_of_an_unread_table_does_not_decide_whether_the_day_leaves(day: Path, tables: Any) -> None:
    OutcomeWriter(day.parent, WINDOW).write_rows([{"unit": "u"}])
    for row_count in (0, 1):
        write_gradients(day, "other", "x", [1] * row_count, tables=tables)
        seal_outcomes(day)
        assert read_day_of_site(TENSOR_PLAN, day, "skip")[0] == [0] * 83
        (day / "_SUCCESS").unlink()


@pytest.mark.xfail(strict=True, raises=InputError, reason="journal/bugs/unread_table_row_holds_day.md")
@pytest.mark.parametrize("table_name", ["g", "other"])
def test_only_row_of_an_unchecked_writer_does_not_decide_at_a_site_without_declarations(
    day: Path, table_name: str
) -> None:
    for row_count in (0, 1):
        write_gradients(day, table_name, "x", [TENSORS] * row_count, tables={table_name: {"x": SHAPES}})
        seal_outcomes(day)
        read_day_of_site(TENSOR_PLAN, day, None)
        (day / "_SUCCESS").unlink()


@pytest.mark.parametrize("convert", [bytes, memoryview])
def test_writer_refuses_a_part_whose_declared_tensors_are_buffers(day: Path, convert: Any) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    cell = {name: convert(tensor) for name, tensor in TENSORS.items()}
    with pytest.raises(InputError, match="row 0: column 'x' has"):
        writer.write_rows([{"unit": "u", "x": cell}], table_name="g")


def test_search_for_repetitions_makes_no_request_for_each_arrow_batch(tmp_path: Path) -> None:
    (tmp_path / "bucket").mkdir()
    table = pa.table({"unit": range(200_000)})
    feather.write_feather(table, tmp_path / "bucket/a.arrow", compression="uncompressed", chunksize=500)
    requests, options = list[StoreRequest](), ReadOptions(has_distinct_rows=True)
    with serve_object_store(tmp_path, requests.append) as template:
        files = find_outcome_files(template.format("bucket/a.arrow"))
        compute_file_totals(encode_plan(COUNT_PLAN), files, options=options)
    assert len(requests) < 400


@mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)  # A busy machine causes hedges.
def test_search_for_repetitions_makes_no_request_for_each_row_group(tmp_path: Path) -> None:
    (tmp_path / "bucket").mkdir()
    table = pa.table({"unit": range(200_000)})
    pq.write_table(table, tmp_path / "bucket/a.parquet", row_group_size=2000)
    requests, options = list[StoreRequest](), ReadOptions(has_distinct_rows=True)
    with serve_object_store(tmp_path, requests.append) as template:
        files = find_outcome_files(template.format("bucket/a.parquet"))
        with mock.patch("egressgate.releaser.totals.refuse_repeated_rows") as search:
            compute_file_totals(encode_plan(COUNT_PLAN), files, options=options)
        requests.clear()  # The sums have concurrent requests for the 100 row groups.
        repeated_rows.refuse_repeated_rows(*search.call_args.args)
    assert 0 < len(requests) < 25
    pq.write_table(table.slice(199_000), tmp_path / "bucket/b.parquet")
    with (
        serve_object_store(tmp_path) as template,
        pytest.raises(InputError, match=r"b\.parquet: its first row"),
    ):
        compute_file_totals(
            encode_plan(COUNT_PLAN), find_outcome_files(template.format("bucket")), options=options
        )


@pytest.mark.parametrize("is_arrow", [False, True])
@mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)  # A busy machine causes hedges.
def test_search_for_repetitions_requests_each_small_part_once(tmp_path: Path, is_arrow: bool) -> None:
    writer, part_count = OutcomeWriter(tmp_path / "bucket", WINDOW), 20
    for index in range(part_count):
        writer.write_table((pa.table if is_arrow else dict)({"unit": [index]}))

    def count_requests(has_distinct_rows: bool) -> int:
        requests, options = list[StoreRequest](), ReadOptions(has_distinct_rows=has_distinct_rows)
        with serve_object_store(tmp_path, requests.append) as template:
            files = find_outcome_files(template.format(f"bucket/{WINDOW}"))
            compute_file_totals(encode_plan(COUNT_PLAN), files, options=options)
        return len(requests)

    assert count_requests(True) - count_requests(False) <= part_count


def test_writer_refuses_a_number_for_a_declared_tensor(day: Path) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    with pytest.raises(InputError):
        writer.write_rows([{"unit": "u", "x": dict.fromkeys(SHAPES, 1.0)}], table_name="g")


JSON_TENSORS = {name: json.dumps(tensor.tolist()) for name, tensor in TENSORS.items()}


@pytest.mark.parametrize(
    "cell",
    [
        json.dumps([1.0] * 83).encode(),
        json.dumps({name: tensor.tolist() for name, tensor in TENSORS.items()}, indent="\t").encode(),
        {name: text.encode() for name, text in JSON_TENSORS.items()},
    ],
    ids=["vector", "mapping", "members"],
)
def test_declared_tensors_that_are_json_in_bytes_are_summed(day: Path, cell: Any) -> None:
    write_gradients(day, "g", "x", [cell], tables={"g": {"x": SHAPES}})
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize(
    "cells",
    [
        pa.array([np.ones(83, np.float32).tobytes()]),
        pa.array([{name: tensor.tobytes() for name, tensor in TENSORS.items()}]),
        pa.array([{"a": [1.0] * 80, "b": TENSORS["b"].tobytes()}]),
        pa.array([{"b": TENSORS["b"].tobytes()}], pa.map_(pa.string(), pa.large_binary())),
    ],
    ids=["column", "struct", "member", "map"],
)
def test_writer_refuses_a_table_whose_declared_tensors_are_binary(day: Path, cells: pa.Array) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    with pytest.raises(InputError, match="row 0: column 'x' has"):
        writer.write_table(pa.table({"unit": ["u"], "x": cells}), table_name="g")
    writer.write_table(pa.table({"unit": ["u"], "x": [FLAT_TENSORS], "note": cells}), table_name="g")
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize("is_dictionary", [False, True])
def test_binary_column_of_json_tensors_is_summed(day: Path, is_dictionary: bool) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    cells = pa.array([json.dumps({name: tensor.tolist() for name, tensor in TENSORS.items()}).encode()])
    table = pa.table({"unit": ["u"], "x": cells.dictionary_encode() if is_dictionary else cells})
    writer.write_table(table, table_name="g")
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


def test_declared_struct_members_that_are_json_text_are_summed(day: Path) -> None:
    writer = OutcomeWriter(day.parent, WINDOW, tables={"g": {"x": SHAPES}})
    writer.write_table(pa.table({"unit": ["u"], "x": [JSON_TENSORS]}), table_name="g")
    assert read_scheduled_day(TENSOR_PLAN, day)[0] == [1] * 83


@pytest.mark.parametrize("is_repeated", [False, True])
def test_search_for_repetitions_accepts_a_view_beside_a_dictionary_with_nan(
    day: Path, is_repeated: bool
) -> None:
    scores = pa.array([0.5, float("nan"), None] * 4).dictionary_encode(null_encoding="encode")
    details = pa.StructArray.from_arrays([scores, pa.array(["a"] * 12, pa.string_view())], ["score", "note"])
    table = pa.table({"unit": [0, 1, 2, 3] * 3, "task": range(12), "details": details})
    write_table(day / "first.arrow", table)
    if is_repeated:
        write_table(day / "retry.arrow", table.slice(4, 1))
    seal_outcomes(day)
    if is_repeated:
        with pytest.raises(InputError, match="its first row occurs again"):
            read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True)
    else:
        assert read_scheduled_day(COUNT_PLAN, day, has_distinct_rows=True) == ([12], [])
