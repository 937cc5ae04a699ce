"""Each cause is an error on the attended path. On the unattended path it costs only the rows that have it."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Cause
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, compute_values, write_table

QUERY = Query(name="q", kind="sum", column="x", clip_norm=1024)
PLAN = build_plan(QUERY)
LABEL_PLAN = build_plan(QUERY, Query(name="z", kind="count", clip_norm=1, where={"note": ("z",)}))
SECRET = "SECRET"
LONG_TEXT = "y" * MAX_ROW_SIZE_BYTES


def build_csv(rows: str) -> bytes:
    """The clean rows on both sides of `rows` add up to 3."""
    return f'unit,x,note\na,1,\n{rows}\nb,2,"z"\n'.encode(errors="surrogateescape")


def build_tsv(rows: str) -> bytes:
    return build_csv(rows).replace(b",", b"\t")


def build_jsonl(rows: str) -> bytes:
    return f'{{"unit": "a", "x": 1}}\n{rows}\n{{"unit": "b", "x": 2}}\n'.encode(errors="surrogateescape")


# The cause, a file's suffix and content, and the total on the unattended path.
CASES = [
    (Cause.AMBIGUOUS_UNIT, "csv", build_csv(f"{SECRET},4,\n{SECRET.lower()},8,\n{SECRET},16,"), 3),
    (Cause.NULL_MARKER_UNIT, "csv", build_csv("\\N,4,\nNA,8,\n NULL,16,"), 3),
    (Cause.NULL_MARKER_UNIT, "csv", build_csv('\\\\N,4,\n"c",\\\\N,'), 3),  # As Snowflake writes it.
    (Cause.VARYING_TEXT_UNIT, "csv", b"unit;x\na;3\n7,000;4\n", 3),
    (Cause.ROUNDED_UNIT, "csv", build_csv("1.23457E+11,4,\n1.2345678901234568e+17,8,"), 3),
    (Cause.ROUNDED_UNIT, "jsonl", build_jsonl('{"unit": 9007199254740993.0, "x": 4}'), 3),
    (
        Cause.NESTED_UNIT,
        "json",
        json.dumps({"unit": [SECRET, "b"], "x": [1, 2]}).encode() + b"\n",
        0,
    ),
    *((Cause.DISPLAY_FORMAT, "csv", build_csv(f"c,{x},"), 3) for x in ("5%", "(5)", "10-20", "1.2.3")),
    (Cause.OVERSIZED_UNIT, "csv", build_csv("é" * 2**16 + ",4,"), 3),
    (Cause.OVERSIZED_UNIT, "jsonl", build_jsonl(f'{{"unit": {"[" * 500}{"]" * 500}, "x": 4}}'), 3),
    (Cause.ROUNDED_UNIT, "jsonl", build_jsonl('{"unit": {"id": 1e20}, "x": 4}'), 3),
    (Cause.SUMMARY_ROW, "csv", build_csv("Grand Total,4,\ntotals,8,"), 3),
    (Cause.SIMILAR_LABEL, "csv", build_csv("c,4,z.\nd,8,\uff5a\ne,16,z+"), 31),
    (Cause.NO_READABLE_VALUE, "csv", f"unit,x\na,{SECRET}\nb,\n".encode(), 0),
    (Cause.MISSING_KEY, "jsonl", b'{"unit": "a"}\n', 0),
    (Cause.DUPLICATE_KEY, "jsonl", build_jsonl('{"unit": "c", "x": 4, "X": 8}'), 3),
    (Cause.OVERSIZED_ROW, "jsonl", build_jsonl("") + b'{"a": %s}' % (b"[" * 9999 + b"]" * 9999), 3),
    (Cause.HEADER_ROW, "csv", build_csv(f"Unit,4,{SECRET}"), 3),
    (Cause.INVALID_ENCODING, "csv", build_csv(f"c,4,{SECRET}\udcc3\nd\udce9,8,\ne,16,\0"), 23),
    (Cause.INVALID_ENCODING, "jsonl", build_jsonl('{"unit": "c\\ud83d", "x": 4}'), 3),
    (Cause.OVERSIZED_ROW, "csv", build_csv(f'c,4,"{LONG_TEXT * 2}""\nd,8,\n"'), 3),
    (Cause.OVERSIZED_ROW, "tsv", build_tsv(f'c,4,"text\n{LONG_TEXT}\nd,8,\n"'), 3),
    (Cause.OVERSIZED_ROW, "tsv", build_tsv(f"c,4,{LONG_TEXT}"), 3),
    (Cause.OVERSIZED_ROW, "jsonl", build_jsonl(f'{{"unit": "c", "x": 4, "note": "{LONG_TEXT * 2}"}}'), 3),
]


def test_every_cause_has_a_case() -> None:
    """The tests of discovery, framing, units, declared units, duplicates and tensors have the others."""
    other_causes = {Cause.EQUAL_FILES, Cause.COPY_NAME, Cause.UNQUOTED_DELIMITER, Cause.MIXED_FORMAT_UNIT}
    other_causes |= {
        Cause.WRONG_TYPE_UNIT,
        Cause.UNMATCHED_UNIT,
        Cause.MISSING_ROW_ID,
        Cause.CONFLICTING_ROW_ID,
        Cause.NO_MATCHING_TENSORS,
        Cause.UNKNOWN_TABLE,
    }
    other_causes |= {Cause.UNSUMMED_FILE, Cause.UNSUMMED_QUERY}  # See integration/test_accumulator.py.
    assert {case[0] for case in CASES} == set(Cause) - other_causes


@pytest.mark.parametrize(
    ("cause", "suffix", "data", "expected_total"),
    CASES,
    ids=lambda value: "" if isinstance(value, bytes) else None,
)
def test_cause_is_an_error_if_attended_and_a_warning_if_not(
    tmp_path: Path, cause: Cause, suffix: str, data: bytes, expected_total: int
) -> None:
    (tmp_path / f"a.{suffix}").write_bytes(data)
    plan = LABEL_PLAN if cause == Cause.SIMILAR_LABEL else PLAN
    with pytest.raises(InputError) as raised:
        compute_totals(plan, tmp_path)
    totals = compute_totals(plan, tmp_path, field_quoting="rfc4180", is_unattended=True)
    assert list(decode_values(QUERY, totals.payloads["q"])) == [expected_total]
    warnings = "\n".join(totals.diagnostics.list_warnings())
    for text in (str(raised.value), warnings):
        assert cause.value in text
        assert SECRET.lower() not in text.lower()


def test_key_that_one_file_lacks_is_reported_although_another_file_has_it(tmp_path: Path) -> None:
    (tmp_path / "a.jsonl").write_bytes(build_jsonl('{"unit": "c"}'))
    (tmp_path / "b.jsonl").write_text("")
    assert compute_values(PLAN, tmp_path) == {"q": [3]}
    (tmp_path / "c.jsonl").write_text('{"unit": "d", "y": 4}\n')
    with pytest.raises(InputError, match=r"c\.jsonl: missing column 'x'"):
        compute_totals(PLAN, tmp_path)


def test_header_of_a_concatenated_file_is_not_a_row(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("\ufeffunit,x\na,1\n" * 3, "utf-8")
    assert compute_totals(PLAN, tmp_path).diagnostics.row_count == 3


def test_row_of_five_megabytes_is_read(tmp_path: Path) -> None:
    for file_format in FORMATS:
        write_table(
            tmp_path / f"{file_format}.{file_format}", {"unit": ["a"], "x": [1], "note": ["y\n" * 2_500_000]}
        )
    assert compute_values(PLAN, tmp_path) == {"q": [len(FORMATS)]}


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("a.csv", build_csv("") + b"c,4", "truncated"),
        ("a.csv", build_csv("") + b'c,4,"cut', "truncated"),
        ("a.csv", build_csv("") + f'c,4,"{LONG_TEXT}\n'.encode(), "truncated"),
        ("a.csv", b"unit1,x1\nunit2,x2\n", "missing column 'unit'; the first row"),
        ("a.csv", build_csv("").decode().encode("utf-16"), "not UTF-8"),
        ("a.jsonl", build_jsonl("")[:-4], "truncated"),
        ("a.json", json.dumps([{"unit": "a", "x": 1}], indent=2).encode() + b"\n", "not JSON Lines"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_fault_of_the_container_or_header_is_an_error_even_if_unattended(
    tmp_path: Path, name: str, data: bytes, message: str
) -> None:
    (tmp_path / name).write_bytes(data)
    with pytest.raises(InputError, match=message):
        compute_totals(PLAN, tmp_path, is_unattended=True)


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable", "egrows"])
@pytest.mark.parametrize("columns", [{}, {"index": pa.nulls(0)}, {"unit": [], "x": pa.nulls(0, pa.date32())}])
def test_part_without_rows_adds_nothing_whatever_its_schema(
    tmp_path: Path, file_format: str, columns: dict[str, pa.Array]
) -> None:
    write_table(tmp_path / f"a.{file_format}", {"unit": ["a"], "x": [3]})
    path = write_table(tmp_path / f"b.{file_format}", columns)
    assert compute_values(PLAN, tmp_path) == {"q": [3]}
    assert compute_values(PLAN, path) == {"q": [0]}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("b.csv", ""),
        ("b.csv", "\n"),
        ("b.csv", '""\r\n'),
        ("b.tsv", "\ufeff\n"),
        ("b.json", ""),
        ("b.json", "\n"),
    ],
)
def test_text_part_without_a_header_or_rows_adds_nothing(tmp_path: Path, name: str, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(build_csv(""))
    (tmp_path / name).write_text(text, "utf-8")
    assert compute_values(PLAN, tmp_path) == {"q": [3]}
    assert compute_totals(PLAN, tmp_path, is_unattended=True) == compute_totals(PLAN, tmp_path)


def test_message_of_a_library_is_not_repeated(tmp_path: Path) -> None:
    """pyarrow's message for a dictionary index that is out of range quotes the index."""
    units = pa.DictionaryArray.from_arrays(pa.array([424242], pa.int32()), ["a"], safe=False)
    path = tmp_path / "a.arrow"
    with pa.ipc.new_file(path, pa.schema({"unit": units.type, "x": pa.int64()})) as writer:
        writer.write_batch(pa.record_batch({"unit": units, "x": [1]}))
    with pytest.raises(InputError, match="unreadable arrow file") as raised:
        compute_totals(PLAN, path)
    assert "424242" not in str(raised.value)


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_parquet_with_delta_encodings_is_read(tmp_path: Path, encoding: str) -> None:
    plan = build_plan(Query(name="q", kind="sum", column="x", clip_norm=128, where={"label": ("even",)}))
    table = pa.table({"unit": list(map(str, range(100))), "label": ["even", "odd"] * 50, "x": range(100)})
    encodings = {"unit": encoding, "label": encoding, "x": "DELTA_BINARY_PACKED"}
    pq.write_table(table, tmp_path / "a.parquet", use_dictionary=False, column_encoding=encodings)
    assert compute_values(plan, tmp_path) == {"q": [2450]}


def test_parquet_rows_are_read_once_if_dictionary_decoding_fails_at_a_later_page(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """pyarrow cannot write a column that switches from a dictionary to a delta encoding, as Spark does."""
    iterate_batches, failures = pq.ParquetFile.iter_batches, [OSError("Not yet implemented")]

    def fail_once(*arguments: object, **options: object) -> object:
        for index, batch in enumerate(iterate_batches(*arguments, **options)):
            if index == 3 and failures:
                raise failures.pop()
            yield batch

    monkeypatch.setattr(pq.ParquetFile, "iter_batches", fail_once)
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 14)
    write_table(tmp_path / "a.parquet", {"unit": range(100), "x": range(100)})
    assert compute_values(PLAN, tmp_path) == {"q": [4950]}
    assert not failures


@pytest.mark.parametrize("file_format", FORMATS)
def test_partition_directory_supplies_a_column_that_the_file_lacks(tmp_path: Path, file_format: str) -> None:
    plan = build_plan(
        Query(name="q", kind="sum", column="x", clip_norm=128, where={"region": ("eu",)}),
        Query(name="rows", kind="count", clip_norm=128),
    )
    for directory, columns in {
        "Region=eu/unit=a": {"x": [1, 2]},
        "region=us/unit=b": {"x": [4]},
        "region=us/unit=c": {"x": [8], "region": ["eu"]},
        "region=eu/unit=d/x=16": {"other": [0, 0]},
    }.items():
        (tmp_path / directory).mkdir(parents=True)
        write_table(tmp_path / directory / f"a.{file_format}", columns)
    assert compute_values(plan, tmp_path) == {"q": [43], "rows": [6]}


def test_day_without_a_readable_value_has_the_totals_of_the_empty_day_and_a_warning(tmp_path: Path) -> None:
    """They differ by one unit, which must not decide whether the day leaves."""
    (tmp_path / "a.csv").write_text("unit,x\n")
    empty_totals = compute_totals(PLAN, tmp_path, is_unattended=True)
    (tmp_path / "a.csv").write_text("unit,x\na,Decimal<1.5>\n")
    totals = compute_totals(PLAN, tmp_path, is_unattended=True)
    assert (totals.payloads, totals.diagnostics.causes) == (empty_totals.payloads, {"no_readable_value": 1})
    with pytest.raises(InputError, match="no value is usable"):
        compute_totals(PLAN, tmp_path)


def test_row_whose_unit_and_other_cells_are_all_column_names_is_a_second_header(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_bytes(build_csv("x,unit,note"))
    with pytest.raises(InputError, match="line 3: a second header"):
        compute_totals(PLAN, tmp_path, is_unattended=True)


def test_declared_unit_type_reveals_a_second_header_that_has_the_form_of_a_row(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("unit,x,note\n1,1,\nx,2027,note\n5,7,\n")
    assert compute_totals(PLAN, tmp_path).diagnostics.queries["q"].used_row_count == 3
    with pytest.raises(InputError, match="unit_type"):
        compute_totals(PLAN, tmp_path, unit_type="integer")
    totals = compute_totals(PLAN, tmp_path, unit_type="integer", is_unattended=True)
    assert totals.diagnostics.causes == {"wrong_type_unit": 1}
