"""A text file has exactly the rows that its writer meant, or is refused on both paths."""

import csv
import gzip
import io
import random
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import pytest

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.causes import FramingFault
from egressgate.releaser.parts.part_format import ROW_PART_MAGIC, FrameContent, write_frames
from egressgate.releaser.readers.row_splitter import Dialect, Quoting, split_columns
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, write_row_part, write_table

QUERY = Query(name="q", kind="sum", column="x", clip_norm=1024)
HEADER = "unit,x,note\n"
JSON_ROW = '{"unit": "a", "x": 1}'
MAX_ROW_SIZE_BYTES = 250
LONG_TEXT = "y" * 3 * MAX_ROW_SIZE_BYTES
SPARK_NAME = "part-00000-0b7c6f0e-5d1c-4b53-9a0e-2f4a8f1f6a11-c000.csv"


@pytest.fixture(autouse=True, params=[1, 7, 2**20])
def use_small_limits(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", request.param)
    for module in ("row_splitter", "json_lines"):
        monkeypatch.setattr(f"egressgate.releaser.readers.{module}.MAX_ROW_SIZE_BYTES", MAX_ROW_SIZE_BYTES)


def compute_total(path: Path, text: str | None = None, **options: Any) -> float:
    if text is not None:
        path.write_bytes(text.encode())
    totals = compute_totals(build_plan(QUERY), path, **{"is_unattended": True} | options)
    return decode_values(QUERY, totals.payloads["q"])[0]


@pytest.mark.parametrize(
    ("name", "text", "line_number", "fault"),
    [
        ("a.csv", HEADER + 'a,1,"7\\""\nb,2,\n', 2, FramingFault.BACKSLASH_QUOTE),
        ("a.csv", HEADER + 'a,1,"7\\"\nb,2,\nc,4,end"\n', 4, FramingFault.BACKSLASH_QUOTE),
        ("a.csv", HEADER + 'a,1,"the \\"cap\\", as agreed"\n', 2, FramingFault.BACKSLASH_QUOTE),
        ("a.csv", HEADER + 'a,1,"5\\", wide"\nb,2,"5\\""\n', 2, FramingFault.BACKSLASH_QUOTE),
        ("a.tsv", '"unit"\tx\tnote\na\t1\t"open\nc\t4\ta 5" margin\n', 2, FramingFault.STRAY_QUOTE),
        ("a.csv", HEADER + 'a,1,"open\nb,2,\nc,4,a 5" margin\n', 2, FramingFault.STRAY_QUOTE),
        ("a.csv", HEADER + 'a,1,\nb,2,"open\nc,4,\n', 3, FramingFault.STRAY_QUOTE),
        ("a.csv", HEADER + 'a,1,"Cap" clause\n', 2, FramingFault.STRAY_QUOTE),
        ("a.csv", HEADER + "a,1,text,\n", 2, FramingFault.WRONG_FIELD_COUNT),
        ("a.csv", HEADER + 'a,1,"two\nlines"\nb,2\n', 4, FramingFault.WRONG_FIELD_COUNT),
        ("a.csv", HEADER + "a,1,\rb,2,\r", 2, FramingFault.WRONG_FIELD_COUNT),
        ("a.csv", HEADER + "a,1,\nunit,note,x\nb,,2\n", 3, FramingFault.OTHER_HEADER),
        ("a.csv", HEADER + 'a,1,\n\ufeff"X","Unit","other"\n2,b,\n', 3, FramingFault.OTHER_HEADER),
        ("a.jsonl", f"{JSON_ROW}\n{JSON_ROW * 2}\n", 2, FramingFault.MALFORMED_JSON),
        ("a.csv", "unit,x,0\na,1,\n0,unit,x\n,b,2\n", 3, FramingFault.OTHER_HEADER),
        ("a.jsonl", JSON_ROW * 99, 1, FramingFault.MALFORMED_JSON),
        ("a.jsonl", f'{{"unit": "a", "note": "\n{JSON_ROW}\n"}}\n', 1, FramingFault.MALFORMED_JSON),
        ("a.jsonl", f"{JSON_ROW}\n7\n", 2, FramingFault.MALFORMED_JSON),
        ("a.json", '{"unit": {"0": "a"}, "x": {"0": 1}}', None, FramingFault.JSON_DOCUMENT),
        ("a.json", '{"unit":{"0":"a","1":"b"},"x":{"0":1,"1":2}}\n', None, FramingFault.JSON_DOCUMENT),
        ("a.jsonl", f'{{"x":[],"unit":[{"1," * 99}1]}}', None, FramingFault.JSON_DOCUMENT),
    ],
    ids=lambda value: value.name if isinstance(value, FramingFault) else "",
)
def test_framing_fault_is_an_error_on_both_paths(
    tmp_path: Path, name: str, text: str, line_number: int | None, fault: FramingFault
) -> None:
    for is_unattended in (False, True):
        with pytest.raises(InputError, match=f"line {line_number}: " if line_number else name) as raised:
            compute_total(tmp_path / name, text, is_unattended=is_unattended)
        assert fault in str(raised.value)


@pytest.mark.parametrize(
    "row", [f"b,2,{LONG_TEXT},", f"{LONG_TEXT},2", f'b,2,"{LONG_TEXT}"x', f'b,2,"{LONG_TEXT}']
)
def test_oversized_row_must_be_well_formed_too(tmp_path: Path, row: str) -> None:
    with pytest.raises(InputError, match="line 3: "):
        compute_total(tmp_path / "a.csv", f"{HEADER}a,1,\n{row}\nc,4,\n")


@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        ("x,unit\n1,a\rb\rc\n2,d\n", 3),
        ("x,unit\r\n1,a\rb\r\n2,d\n", 3),
        ("x,unit\r1,a\r2,d\r", 3),
        (HEADER + 'a,1,a 5" disk\nb,2,"C:\\"\nc,4,"""\\"""\n', 7),
        (HEADER + 'a,1,\n\ufeff"Unit","X","Note"\nb,2,\n', 3),
        (HEADER + "a,x,unit\nnote,2,\n", 2),
    ],
)
def test_well_formed_text_has_the_rows_of_its_writer(tmp_path: Path, text: str, expected_total: int) -> None:
    assert compute_total(tmp_path / "a.csv", text) == expected_total


def test_cells_cannot_pose_as_a_header_if_the_directory_names_the_unit(tmp_path: Path) -> None:
    (tmp_path / "unit=a").mkdir()
    (tmp_path / "unit=a/a.csv").write_text("x,note\nnote,x\n2,\n")
    assert compute_total(tmp_path) == 2


def test_spark_part_needs_a_declaration_whatever_its_rows(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="set field_quoting"):
        compute_total(tmp_path / SPARK_NAME, HEADER + "a,1,\n")
    assert compute_total(tmp_path, is_unattended=False) == 1
    text = HEADER + 'a,1,"7\\""\nb,2,"C:\\\\"\nc,4,C:\\\n'
    assert compute_total(tmp_path / SPARK_NAME, text, field_quoting="backslash") == 7


def test_declared_quoting_applies_to_commas(tmp_path: Path) -> None:
    assert compute_total(tmp_path / "a.csv", HEADER + 'a,1,"as\nb,2,\nc,4,5"\n', field_quoting="none") == 7
    with pytest.raises(InputError, match="differ in field count"):
        compute_total(tmp_path / "a.csv", HEADER + 'a,1,"x,y"\nb,2,\n', field_quoting="none")


@pytest.mark.parametrize(
    ("quoting", "escapes"), [(Quoting.RFC4180, {'"': '""'}), (Quoting.BACKSLASH, {'"': '\\"', "\\": "\\\\"})]
)
def test_quoted_cells_keep_their_text(quoting: Quoting, escapes: dict[str, str]) -> None:
    generator = random.Random(1)
    cells = ["".join(generator.choices('a"\\,\r\n ', k=generator.randrange(6))) for _ in range(2000)]
    text = "".join(f',"{cell.translate(str.maketrans(escapes))}"\n' for cell in cells)
    columns = split_columns(text.encode(), Dialect(b",", quoting, False, 2), [(1, ""), (0, "")])
    assert [column.to_pylist() for column in columns] == [cells, [None] * len(cells)]


def test_raw_cell_keeps_its_value_and_stays_in_its_row(tmp_path: Path) -> None:
    injection = msgspec.Raw(f'0}}\n{JSON_ROW}\n{{"a":0')
    write_row_part(tmp_path / "a.egrows", [{"unit": "b", "x": msgspec.Raw("\n2\r\n"), "note": injection}])
    assert compute_total(tmp_path, is_unattended=False) == 2


@pytest.mark.parametrize("line_ending", ["\n", "\r"])
def test_row_part_with_more_lines_than_rows_is_an_error(tmp_path: Path, line_ending: str) -> None:
    write_row_part(tmp_path / "a.egrows", [{"unit": "b", "x": 2}])
    with (tmp_path / "b.egrows").open("wb") as file:
        frame = FrameContent(1, f"{JSON_ROW}{line_ending}{JSON_ROW}\n".encode(), b"")
        write_frames(file, ROW_PART_MAGIC, [(frame, True)])
    with pytest.raises(InputError, match=r"b\.egrows: .* number of rows"):
        compute_total(tmp_path)


@pytest.mark.parametrize("file_format", ["parquet", "csv.gz", "egrows"])
@pytest.mark.parametrize("unit_count", [2, 100])
def test_equal_files_never_hold_an_unattended_day_back(
    tmp_path: Path, file_format: str, unit_count: int
) -> None:
    units = [index % unit_count for index in range(120)]
    for index in range(2):
        path = write_table(tmp_path / f"{index}.{file_format}", {"unit": [*units, None], "x": [1] * 121})
        if path.suffix == ".gz":
            path.write_bytes(gzip.compress(path.read_bytes(), mtime=index))
    assert compute_total(tmp_path) == 240
    with pytest.raises(InputError, match="same content"):
        compute_totals(build_plan(QUERY), tmp_path)


@pytest.mark.parametrize(("row", "expected_total"), [("1,2,0,0", 3), ("0,2,x,1", 3), ("1,x,5,unit", 1)])
def test_unit_that_equals_a_numeric_column_name_cannot_hold_the_day_back(
    tmp_path: Path, row: str, expected_total: int
) -> None:
    assert compute_total(tmp_path / "a.csv", f"unit,x,0,1\n7,1,,\n{row}\n") == expected_total


@pytest.mark.parametrize(
    ("units", "decimal_mark", "unit_count"),
    [
        (("1", "1,0"), None, 1),
        (("1", "1,000"), None, 1),
        (("2", "1,000"), None, 1),
        (("1", "1,000"), ".", 2),
        (("1", "1,000"), ",", 1),
        (("1000", "1000,000"), None, 1),
        (("1", "1,2345678901234568e+16"), None, 1),
    ],
)
def test_comma_in_a_unit_follows_the_rule_of_values(
    tmp_path: Path, units: tuple[str, str], decimal_mark: str | None, unit_count: int
) -> None:
    text = "unit;x\n" + "".join(f"{unit};{QUERY.clip_norm:.0f}\n" for unit in units)
    assert compute_total(tmp_path / "a.csv", text, decimal_mark=decimal_mark) == unit_count * QUERY.clip_norm


def test_no_cell_of_a_writer_that_escapes_changes_the_framing(tmp_path: Path) -> None:
    notes = ["\nb,2,\n", "a,b", "C:\\", '"', "\r\n", "\r", "\\\n" * MAX_ROW_SIZE_BYTES, ""]
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONE, escapechar="\\", lineterminator="\n")
    writer.writerows([("unit", "x", "a,note"), *(("a", 1, note) for note in notes)])
    assert compute_total(tmp_path / "a.csv", output.getvalue(), field_quoting="escaped") == len(notes) - 1
    with pytest.raises(InputError, match="line 2: the file ends inside a row"):
        compute_total(tmp_path / "a.csv", HEADER + "a,1,\\\n", field_quoting="escaped")


def test_escapes_of_postgresql_are_decoded() -> None:
    text = rb"a\|b\\n\b\f\n\r\t\v|\N|\\N" + b"\n"
    columns = split_columns(text, Dialect(b"|", Quoting.ESCAPED, False, 3), [(0, ""), (1, ""), (2, "")])
    assert [column[0].as_py() for column in columns] == ["a|b\\n\b\f\n\r\t\v", None, "\\N"]


@pytest.mark.parametrize(
    ("name", "members"),
    [("a.csv", ["", "x,unit\n", "1,a\n", "", '"1",a\n', ""]), ("a.jsonl", [JSON_ROW + "\n"] * 2 + [""])],
)
def test_each_appended_member_may_start_with_a_byte_order_mark(
    tmp_path: Path, name: str, members: list[str]
) -> None:
    text = "".join("\ufeff" + member for member in members)
    assert compute_total(tmp_path / name, text, is_unattended=False) == 2


def test_comma_in_the_only_column_is_text(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text('unit\n"a,\nb"\nAcme, Inc.\nAcme\n')
    plan = build_plan(Query(name="q", kind="count", clip_norm=1))
    assert compute_totals(plan, tmp_path, decimal_mark=",").diagnostics.queries["q"].unit_count == 3
    diagnostics = compute_totals(plan, tmp_path, is_unattended=True).diagnostics
    assert (diagnostics.queries["q"].unit_count, diagnostics.causes) == (3, {"unquoted_delimiter": 1})
    with pytest.raises(InputError, match="line 4: the header has one column"):
        compute_totals(plan, tmp_path)


@pytest.mark.parametrize("text", ["unit,x,0,1\n1,1,0,1\n", "unit,x,template,clause\ntemplate,1,nda,x\n"])
def test_row_with_a_number_is_data_although_its_unit_is_a_column_name(tmp_path: Path, text: str) -> None:
    """`is_data_row` takes 20 times as long as reading the row."""
    with mock.patch("egressgate.releaser.readers.row_splitter._Header.is_data_row") as is_data_row:
        assert compute_total(tmp_path / "a.csv", text, is_unattended=False) == 1
    is_data_row.assert_not_called()


@pytest.mark.parametrize(
    ("text", "decimal_mark", "expected_value"),
    [
        ("1,234.5", None, 1234.5),
        ("-1,234,567", ".", -1234567),
        ("1.234,5", ",", 1234.5),
        ("1,234.5", ",", 0),
        *(
            (text, ".", 0)
            for text in ("1,234", "1.234,5", "1,23.5", "1,2345.5", "0,234.5", "1234,567.5", "1,234.")
        ),
    ],
)
def test_grouped_digits_are_read_only_if_the_cell_is_unambiguous(
    tmp_path: Path, text: str, decimal_mark: Any, expected_value: float
) -> None:
    (tmp_path / "a.csv").write_text(f'unit,x\na,"{text}"\n')
    query = Query(name="q", kind="sum", column="x", clip_norm=2**21)
    totals = compute_totals(build_plan(query), tmp_path, decimal_mark=decimal_mark, is_unattended=True)
    assert decode_values(query, totals.payloads["q"])[0] == expected_value
    assert ("display_format" in totals.diagnostics.causes) == (expected_value == 0)
