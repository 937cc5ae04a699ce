"""No type or layout that a writer chooses because of one cell makes its file unreadable."""

import base64
import json
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser import cell_text
from egressgate.releaser.sums import json_cells
from egressgate.releaser.sums.json_cells import format_json_array
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, build_vector_plan, compute_values, write_table

FIXTURES = Path(__file__).parents[2] / "fixtures/polars"
COUNT_PLAN = build_plan(Query(name="q", kind="count", clip_norm=1))


@pytest.fixture(autouse=True, params=[0, 2**20], ids=["alone", "in a run"])
def choose_read_path(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("egressgate.releaser.sources.outcome_file.MAX_SMALL_FILE_SIZE_BYTES", request.param)


@pytest.mark.parametrize("name", ["int128.parquet", "int128.arrow", "int128.arrows"])
def test_128_bit_integers_of_polars_are_units_and_values(tmp_path: Path, name: str) -> None:
    plan = build_plan(
        *COUNT_PLAN.queries,
        Query(name="x", kind="sum", column="x", clip_norm=2.0**64),
        Query(name="v", kind="vector_sum", column="v", dimension=2, clip_norm=2.0**64),
    )
    path = write_table(tmp_path / name.rstrip("s"), {"unit": [str(2**127)], "x": [None], "v": [None]})
    assert compute_values(plan, FIXTURES / name, path) == {"q": [2], "x": [2**62], "v": [2**62] * 2}


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable"])
def test_range_index_of_pandas_is_a_column_only_of_the_table_that_it_describes(
    tmp_path: Path, file_format: str
) -> None:
    index = {"kind": "range", "name": "Unit", "start": 940, "stop": -1529, "step": -823}
    table = pa.table({"x": [1] * 3}, metadata={"pandas": json.dumps({"index_columns": [index]})})
    write_table(tmp_path / f"a.{file_format}", {"unit": [117, -706, 5]})
    path = write_table(tmp_path / f"b.{file_format}", pa.concat_tables([table[:1], table[1:]]))
    if file_format == "parquet":
        pq.write_table(table, path, row_group_size=2)
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [4]}
    for other_table in (table[:2], pa.concat_tables([table] * 2)):
        write_table(path, other_table)
        with pytest.raises(InputError, match="missing column 'unit'"):
            compute_totals(COUNT_PLAN, tmp_path)


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
@pytest.mark.parametrize("row_counts", [(1, 2), (3, 3)])
def test_partition_takes_precedence_over_a_range_index_of_its_name(
    tmp_path: Path, file_format: str, row_counts: tuple[int, int]
) -> None:
    index = {"kind": "range", "name": "unit", "start": 0, "stop": 3, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [index]})}
    (tmp_path / "Unit=7").mkdir()
    for part, row_count in enumerate(row_counts):
        table = pa.table({"x": [part] * row_count}, metadata=metadata)
        write_table(tmp_path / f"Unit=7/{part}.{file_format}", table)
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [1]}


def test_dictionaries_may_outgrow_their_index_type_in_one_row_group(tmp_path: Path) -> None:
    units, data_type = list(map(str, range(200))), pa.dictionary(pa.int8(), pa.string())
    write_table(tmp_path / "a.parquet", {"unit": pa.chunked_array([units[:100], units[100:]], data_type)})
    write_table(tmp_path / "b.parquet", {"unit": [0]})
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [200]}


def test_types_that_only_the_stored_schema_states_keep_their_text(tmp_path: Path) -> None:
    members = [pa.array([bytes(range(16))], pa.uuid()), pa.array([1], pa.bool8())]
    for index, suffix in enumerate(("arrow", "parquet", "parquet")):
        write_table(
            tmp_path / f"{index}.{suffix}",
            {"unit": pa.StructArray.from_arrays(members, ["a", "b"]), "x": [index]},
        )
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [1]}


def test_stored_list_size_is_not_trusted(tmp_path: Path) -> None:
    schemas = [pa.schema({"unit": pa.int64(), "x": pa.list_(pa.int8(), size)}) for size in (2, 2 + 2**20)]
    path = write_table(tmp_path / "a.parquet", pa.table({"unit": [1, 2], "x": [None, [1, 0]]}, schemas[0]))
    intact_text, damaged_text = (base64.b64encode(schema.serialize()) for schema in schemas)
    assert intact_text in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(intact_text, damaged_text))
    assert compute_values(build_vector_plan(2), path) == {"q": [1, 0]}


def test_list_of_labels_is_an_input_error(tmp_path: Path) -> None:
    plan = build_plan(Query(name="q", kind="histogram", column="x", categories=("a",), clip_norm=1))
    with pytest.raises(InputError, match="a label must be a single value"):
        compute_totals(plan, write_table(tmp_path / "a.parquet", {"unit": [1], "x": [["a"]]}))


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".egtable"])
@pytest.mark.parametrize("has_long_text", [False, True])
def test_json_type_has_the_units_and_labels_of_json_lines(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, suffix: str, has_long_text: bool
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.parquet.may_repeat_long_text", lambda *_: has_long_text)
    histogram = Query(name="h", kind="histogram", column="x", categories=("a", "b", "0.50"), clip_norm=9)
    cells = ['"a"', ' "\\u0062"', "0.5", "7.50", "null", '{"k": [1]}']
    (tmp_path / "a.jsonl").write_text("".join(f'{{"unit": {cell}, "x": {cell}}}\n' for cell in cells))
    column = pa.array([*cells, None, "not JSON", "[" * 5000], pa.json_())
    write_table(tmp_path / f"b{suffix}", {"unit": column, "x": column})
    assert compute_values(build_plan(*COUNT_PLAN.queries, histogram), tmp_path) == {"q": [7], "h": [2, 2, 2]}


@pytest.mark.parametrize("unit", ["c1", " C1", "É", "7.0", "2027-02-10T01:02:03Z", ""])
def test_json_string_and_its_csv_export_are_spellings_of_one_unit(tmp_path: Path, unit: str) -> None:
    write_table(tmp_path / "a.parquet", {"unit": pa.array([f'"{unit}"'], pa.json_())})
    (tmp_path / "b.csv").write_text(f'unit,x\n"""{unit}""",1\n"""other""",1\n"""",1\n')
    with pytest.raises(InputError, match="enclosing quotes"):
        compute_totals(COUNT_PLAN, tmp_path)
    for unit_matching, expected_count in (("normalized", 3), ("exact", 4)):
        totals = compute_totals(COUNT_PLAN, tmp_path, unit_matching=unit_matching)
        assert totals.diagnostics.queries["q"].unit_count == expected_count


@pytest.mark.parametrize("has_long_text", [False, True])
def test_json_member_of_a_nested_unit_has_the_text_of_json_lines(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_long_text: bool
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.parquet.may_repeat_long_text", lambda *_: has_long_text)
    cells = ['"a"', '"[1]"', "[1]", '{"k": true}', "7.50", "null", "[1e300]"]
    (tmp_path / "a.jsonl").write_text("".join(f'{{"unit": {{"id": {cell}}}}}\n' for cell in cells))
    members = pa.array([*cells, None, "not JSON", "[" * 5000], pa.json_())
    write_table(tmp_path / "b.parquet", {"unit": pa.StructArray.from_arrays([members], ["id"])})
    diagnostics = compute_totals(COUNT_PLAN, tmp_path, is_unattended=True).diagnostics
    assert (diagnostics.queries["q"].unit_count, diagnostics.causes) == (8, {"rounded_unit": 2})


@pytest.mark.parametrize("cell", ['{"b": 1, "a": "\\u00c9"}', "[1, null]", '{ "a": null }', '"[1]"'])
def test_nested_json_value_and_its_csv_export_are_spellings_of_one_unit(tmp_path: Path, cell: str) -> None:
    write_table(tmp_path / "a.parquet", {"unit": pa.array([cell], pa.json_())})
    write_table(tmp_path / "b.csv", {"unit": [cell]})
    with pytest.raises(InputError, match="unit_matching"):
        compute_totals(COUNT_PLAN, tmp_path)
    totals = compute_totals(COUNT_PLAN, tmp_path, unit_matching="normalized")
    assert totals.diagnostics.queries["q"].unit_count == 1


@pytest.mark.parametrize(
    ("member", "expected_count"),
    [("b" * 2**16, 1), ("b" * (2**16 - 8), 1), ("b" * (2**16 - 9), 2), ("é" * 30_000, 2), ([1] * 20_000, 1)],
    ids=["far above", "above", "at the limit", "longer JSON text", "shorter JSON text"],
)
def test_nested_unit_over_64_kib_has_the_same_count_in_parquet_and_json_lines(
    tmp_path: Path, member: str | list[int], expected_count: int
) -> None:
    for name in ("a.parquet", "a.jsonl", "a.egrows"):
        path = write_table(tmp_path / name, {"unit": [{"id": member[:1]}, {"id": member}]})
        diagnostics = compute_totals(COUNT_PLAN, path, is_unattended=True).diagnostics
        assert diagnostics.queries["q"].unit_count == expected_count
        assert diagnostics.causes.get("oversized_unit", 0) == 2 - expected_count


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_json_string_label_matches_in_its_csv_export(tmp_path: Path, suffix: str) -> None:
    categories = ("accepted", "é\\", 7, '"b"', "b")
    plan = build_plan(Query(name="q", kind="histogram", column="x", categories=categories, clip_norm=1))
    labels = [" Accepted", '"accepted"', "É\\", "7.0", '"b"', "b.", "\ud800", "other"]
    cells = [*map(json.dumps, labels), '"accepted', '"accepted" "accepted"', '"']
    column = pa.array(cells, pa.json_() if suffix == ".parquet" else pa.string())
    path = write_table(tmp_path / f"a{suffix}", {"unit": range(len(cells)), "x": column})
    totals = compute_totals(plan, path, is_unattended=True)
    assert list(decode_values(plan.queries[0], totals.payloads["q"])) == [2, 1, 1, 1, 0]
    assert totals.diagnostics.causes == {"similar_label": 1}


@pytest.mark.parametrize("suffix", [".parquet", ".arrow", ".egtable"])
@pytest.mark.parametrize(
    "cell",
    [
        {"metadata": b"\x01\x00\x00", "value": b"\x05a"},
        {"metadata": b"\x01\x00\x00", "typed_value": "a"},
        [{"metadata": b"\x01\x00\x00", "value": None, "typed_value": "a"}],
    ],
    ids=["unshredded", "shredded", "in a list"],
)
def test_variant_unit_has_no_single_text(tmp_path: Path, suffix: str, cell: object) -> None:
    path = write_table(tmp_path / f"a{suffix}", {"unit": pa.array([None, cell])})
    with pytest.raises(InputError, match="column 'unit': a unit has no single text"):
        compute_totals(COUNT_PLAN, path)
    diagnostics = compute_totals(COUNT_PLAN, path, is_unattended=True).diagnostics
    assert (diagnostics.queries["q"].unit_count, diagnostics.causes) == (0, {"varying_text_unit": 1})


@pytest.mark.parametrize(
    "cell",
    [{"metadata": "a", "value": "b"}, {"metadata": b"a"}, {"metadata": b"a", "value": b"b", "id": 1}],
    ids=str,
)
def test_struct_that_resembles_a_variant_is_a_unit(tmp_path: Path, cell: object) -> None:
    assert compute_values(COUNT_PLAN, write_table(tmp_path / "a.parquet", {"unit": [cell]})) == {"q": [1]}


@pytest.mark.parametrize("convert", [json_cells.format_json_unit, json_cells.normalize_unit])
def test_formatting_of_a_nested_unit_stops_at_the_size_limit(convert: Callable[[str], object]) -> None:
    with mock.patch.object(cell_text, "format_cell", wraps=cell_text.format_cell) as format_cell:
        convert(json.dumps([["a" * 60] * 1000] * 5))
    assert format_cell.call_count < 1100


NESTED_ARRAY_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/json_text_unit_slows_reading.md"
)


@pytest.mark.parametrize("item", [1, -2.5, "a", pytest.param([1], marks=NESTED_ARRAY_ISSUE)])
def test_text_unit_that_is_a_json_array_needs_no_python_call_per_element(item: object) -> None:
    with mock.patch.object(cell_text, "format_cell", wraps=cell_text.format_cell) as format_cell:
        json_cells.normalize_unit(json.dumps([item] * 16_000))
    assert format_cell.call_count < 1100


def test_plain_array_has_the_text_of_its_items() -> None:
    numbers = (
        1,
        -7,
        10**15,
        2**70,
        10**5000,
        0.0,
        -0.0,
        10.0,
        0.05,
        1e-7,
        2.0**53,
        1e300,
        float("nan"),
        True,
    )
    decimals = map(Decimal, ("-0", "0.0", "-0.0", "1.0", "1.00", "1.50", "1E+2", "-0.5"))
    texts = ("", '"\\\n', "é", "\ud800", "1e+99", "2027-01-01 00:00:00", "2027-01-01 01:00:00+00:00", "1.0,")
    arrays = [[each] + [1] * 8 + [each] for each in (*numbers, *decimals, None)]
    arrays += [["a"] * 8 + [each] for each in texts]
    arrays += [[1] * 16_382 + [last] for last in (1, 1234, 12345)]  # The second has exactly the size limit.
    for items in arrays:
        with mock.patch.object(cell_text, "_format_plain_array", return_value=None):
            expected = cell_text.format_unit(items)
        assert cell_text.format_unit(items) == expected


def test_repeated_json_cell_is_formatted_once() -> None:
    format_value = mock.Mock(return_value=b"x")
    assert format_json_array(pa.array(["[1]", None, "[1]"], pa.json_()), format_value) == [b"x", None, b"x"]
    format_value.assert_called_once_with("[1]")
