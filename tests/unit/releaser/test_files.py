"""Outcome files as people save them: the clean file's result, or an error that names the cause."""

import codecs
import csv
import dataclasses
import gzip
import io
import math
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from egressgate.errors import InputError, UnavailableError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.sums.layout import ValueColumn
from egressgate.releaser.sums.numbers import encode_numbers
from egressgate.releaser.sums.resources import choose_thread_count
from egressgate.releaser.totals import compute_file_totals, compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, compute_values, write_table

PLAN = build_plan(
    Query(name="units", kind="count", clip_norm=1),
    Query(
        name="clauses", kind="histogram", column="clause", categories=("résiliation", "audit"), clip_norm=8
    ),
    Query(name="hours", kind="sum", column="hours", clip_norm=100),
    Query(name="update", kind="vector_sum", column="update", dimension=2, clip_norm=100),
)
EXPECTED = {"units": [2], "clauses": [1, 2], "hours": [7.75], "update": [9, 12]}
CSV = """unit,clause,note,hours,update
007,résiliation,first,1.5,"[1, 2]"
7,audit,second,2.25,"[3, 4]"
7,audit,third,4,"[5, 6]"
"""
JSONL = """{"unit": "007", "clause": "résiliation", "hours": 1.5, "update": [1, 2]}
{"unit": "7", "clause": "audit", "hours": 2.25, "update": [3, 4]}
{"unit": "7", "clause": "audit", "hours": 4, "update": [5, 6]}
"""
TABLE = pa.table(
    {"unit": ["a"] * 500, "clause": ["audit"] * 500, "hours": range(500), "update": [[1, 2]] * 500}
)
SAMPLES = {"csv": CSV, "jsonl": JSONL}
MARKER = "SECRET-MARKER"
CSV_CELLS = st.text('a"').map("a{}".format) | st.text('a,"\r\né').map(
    lambda text: '"' + text.replace('"', '""') + '"'
)

TEXT_VARIANTS: dict[str, Callable[[str], str]] = {
    "clean": lambda text: text,
    "byte-order-mark": lambda text: "\ufeff" + text,
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "cr": lambda text: text.replace("\n", "\r"),
    "no-final-newline": lambda text: text.rstrip(),
    "blank-lines": lambda text: "\n \n" + text.replace("\n", "\n\n  \n"),
    "upper-case": lambda text: text.upper(),
    "padded-names": lambda text: text.replace("hours", " hours ").replace("audit", "\u00a0audit "),
    "decomposed-accents": lambda text: text.replace("é", "e\u0301"),
}
FORMAT_VARIANTS = [
    ("csv", CSV.replace(",", ";").replace("; ", ", ")),
    ("csv", CSV.replace(",", ";")),
    ("csv", CSV.replace(",", ";").replace(".", ",")),
    ("csv", CSV.replace(",", "\t").replace("\t ", ", ").replace('"', "")),
    ("csv", CSV.replace(",", "|").replace("| ", ", ")),
    ("csv", ",,,,\n" + CSV + ",,,,\n,,\n"),
    ("csv", CSV.replace("first", '"one, ""two""\nthree"')),
    ("csv", CSV.replace("note", '"a note\non two lines"')),
    ("csv", CSV.replace("note", "a;b;c;d;e;f;g")),
    ("csv", CSV.replace("1.5", " +15e-1 ")),
    ("csv", CSV.replace('"[1, 2]"', "[1. 2.]").replace('"[3, 4]"', '"{3,4}"')),
    ("csv", CSV.replace("\n", ",\n")),
    ("csv", CSV + '7,"two\nlines",5" disk,,'),
    ("csv", CSV.replace("[1, 2]", "[np.float64(1.0), np.int32(2)]")),
    ("csv", CSV.replace('"[3, 4]"', '"[3, 4]" ').replace('"[1, 2]"', "1 2")),
    ("csv", CSV.replace("7,audit,third", CSV.splitlines()[0] + "\n7.0,audit,third")),
    ("csv", CSV.replace(",", "\t").replace("\t ", ", ").replace("first", '"one\ttwo\nthree"')),
    ("jsonl", JSONL.replace("2.25", '"\\u0032.25"') + '{"unit": NaN, "hours": 1, "note": "\\ud83d NaN"}'),
    ("jsonl", JSONL.replace('"7"', "7", 1)),
    ("jsonl", JSONL.replace('"7"', "7.0", 1)),
    ("jsonl", JSONL.replace("2.25", '"2.25"').replace("[3, 4]", '"[3, 4]"')),
    ("jsonl", JSONL.replace("[3, 4]", '["3", "4.0"]')),
    ("jsonl", JSONL.replace('"hours"', '"Hours"', 1)),
    ("jsonl", JSONL + '{"unit": "7"}\n{}\n{"unit": "7", "hours": NaN, "update": [1e999, 1]}\n'),
    ("jsonl", JSONL + '{"unit": "7", "clause": {"a": 1}, "hours": [1], "update": [[1], {"b": 2}]}\n'),
]


@pytest.mark.parametrize("file_format", SAMPLES)
@pytest.mark.parametrize("variant", TEXT_VARIANTS)
def test_text_variant_gives_the_clean_result(tmp_path: Path, file_format: str, variant: str) -> None:
    path = tmp_path / f"a.{file_format}"
    path.write_bytes(TEXT_VARIANTS[variant](SAMPLES[file_format]).encode())
    assert compute_values(PLAN, path) == EXPECTED


@pytest.mark.parametrize(("file_format", "text"), FORMAT_VARIANTS)
def test_format_variant_gives_the_clean_result(tmp_path: Path, file_format: str, text: str) -> None:
    path = tmp_path / f"a.{file_format}"
    path.write_bytes(text.encode())
    assert compute_values(PLAN, path) == EXPECTED


@pytest.mark.parametrize("file_format", SAMPLES)
def test_gzip_gives_the_clean_result_unless_truncated(tmp_path: Path, file_format: str) -> None:
    path, data = tmp_path / f"A.{file_format.upper()}.GZ", gzip.compress(SAMPLES[file_format].encode())
    path.write_bytes(data)
    assert compute_values(PLAN, path) == EXPECTED
    path.write_bytes(data[:-6])
    with pytest.raises(InputError, match=r"(?i)truncated"):
        compute_totals(PLAN, path)


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("a.csv", f"Outcomes of {MARKER}\n\n{CSV}".encode(), "no title above it"),
        ("a.csv", CSV.replace(",", ";").replace("1.5", "1,500").encode(), "decimal comma"),
        ("a.csv", CSV.replace("1.5", '"1,234"').encode(), "digit grouping"),
        ("a.csv", CSV.replace("1.5", "$1.50").encode(), "currency"),
        ("a.csv", CSV.replace("1.5", "\uff11\uff0e\uff15").encode(), "display format"),
        ("a.csv", CSV.replace("1.5", "1,5").encode(), "line 2: a row and the header differ in field count"),
        ("a.csv", CSV.encode("cp1252"), "not UTF-8"),
        ("a.csv", CSV.encode("utf-16"), "not UTF-8"),
        ("a.csv", CSV.replace("é", "e").encode("utf-16-le"), "not UTF-8"),
        (
            "a.csv",
            (CSV + "7,audit,,,\n" * 2000 + f"7,{MARKER}é,,,\n").encode().replace(b"R\xc3", b"R"),
            "not UTF-8",
        ),
        ("a.csv", f"{CSV}7,{MARKER}".encode(), "truncated"),
        ("a.csv", CSV[:-4].encode(), "truncated"),
        (
            "a.csv",
            CSV.replace('2]"', "2]").replace('"[3, 4]"', "").replace('"[5, 6]"', "").encode(),
            "stray quote",
        ),
        ("a.csv", gzip.compress(CSV.encode()), "compressed with gzip"),
        ("a.jsonl", pa.compress(JSONL.encode(), "zstd", asbytes=True), "compressed with zstd"),
        ("a.csv", CSV.replace("hours", "hour").encode(), "missing column 'hours' .the closest is 'hour'"),
        ("a.jsonl", JSONL.encode("cp1252"), "not UTF-8"),
        ("a.jsonl", JSONL.encode("utf-16"), "not UTF-8"),
        ("a.jsonl", f'{JSONL}{{"unit": "{MARKER}'.encode(), "line 4: .* truncated"),
        ("a.jsonl", JSONL.replace("}\n", "}", 1).encode(), "line 1: a line is not one JSON object"),
        ("a.jsonl", JSONL.replace("}\n", "}", 1).replace("4, ", "4,\n").encode(), "line 1: a line is not"),
        ("a.jsonl", JSONL.replace('"hours"', '"Hours": 1, "hours"').encode(), "more than one key"),
        ("a.jsonl", JSONL.replace("2.25", '2.25, "Hours": 1').encode(), "more than one key"),
        ("a.json", f"[{JSONL.splitlines()[0]}]".encode(), "not JSON Lines"),
        ("a.jsonl", b'{"unit": "' + b"x" * MAX_ROW_SIZE_BYTES + b'"}', "longer than"),
        ("a.parquet", CSV.encode(), "unreadable parquet file"),
        ("a.arrow", b"", "unreadable arrow file"),
        ("a.parquet.gz", b"", "remove the gzip layer"),
        ("a.xlsx", b"", "unknown format"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
@pytest.mark.parametrize("thread_count", [1, 2])
def test_unreadable_file_names_the_cause_and_quotes_no_data(
    tmp_path: Path, name: str, data: bytes, message: str, thread_count: int
) -> None:
    (tmp_path / name).write_bytes(data)
    with pytest.raises(InputError, match=message) as raised:
        compute_totals(PLAN, tmp_path, thread_count=thread_count)
    assert name in str(raised.value)
    assert MARKER not in str(raised.value)


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_truncated_binary_file_is_an_error(tmp_path: Path, file_format: str) -> None:
    path = write_table(tmp_path / f"a.{file_format}", TABLE)
    data = path.read_bytes()
    for size_bytes in range(0, len(data), 499):
        path.write_bytes(data[:size_bytes])
        with pytest.raises(InputError, match="unreadable"):
            compute_totals(PLAN, path)


def test_corrupt_arrow_offsets_are_an_error(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.arrow", TABLE)
    offsets = (100).to_bytes(4, "little") + (101).to_bytes(4, "little")
    path.write_bytes(path.read_bytes().replace(offsets, (2**30).to_bytes(4, "little") + offsets[4:], 1))
    with pytest.raises(InputError, match="unreadable"):
        compute_totals(PLAN, path)


def test_decimal_unit_with_a_corrupt_scale_is_an_error(tmp_path: Path) -> None:
    units = pa.array([1] * len(TABLE), pa.decimal128(9, 0)).view(pa.decimal128(9, 100))
    path = write_table(tmp_path / "a.arrow", TABLE.set_column(0, "unit", units))
    with pytest.raises(InputError, match="unreadable"):
        compute_totals(PLAN, path)


@pytest.mark.parametrize(
    ("file_format", "chunk_value_count"), [("parquet", 1), ("parquet", 999), ("arrow", 1)]
)
def test_any_corrupt_byte_gives_a_result_or_an_input_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str, chunk_value_count: int
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.parquet._MAX_CHUNK_VALUE_COUNT", chunk_value_count)
    table = TABLE.slice(0, 6).set_column(1, "clause", pa.array(list("abcabc")).dictionary_encode())
    data = write_table(tmp_path / f"clean.{file_format}", table).read_bytes()
    error_count = 0
    for offset in range(len(data)):
        path = tmp_path / f"{offset}.{file_format}"
        path.write_bytes(data[:offset] + b"\xff" + data[offset + 1 :])
        try:
            compute_totals(PLAN, path)
        except InputError:
            error_count += 1
    assert 0 < error_count < len(data)


@pytest.mark.parametrize("byte", [b"\x00", b"\x02"])
def test_no_corrupt_byte_silently_drops_parquet_rows(tmp_path: Path, byte: bytes) -> None:
    path, plan = tmp_path / "a.parquet", build_plan(Query(name="q", kind="count", clip_norm=1))
    pq.write_table(pa.table({"unit": list("abcdef")}), path, row_group_size=3, store_schema=False)
    data = path.read_bytes()
    row_counts = set()
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + byte + data[offset + 1 :])
        with suppress(InputError):
            row_counts.add(compute_totals(plan, path).diagnostics.row_count)
    assert row_counts == {6}


@pytest.mark.parametrize("chunk_row_count", [1, 3, 7, 8, 100])
def test_parquet_vectors_stay_with_their_rows_in_chunks_of_any_size(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, chunk_row_count: int
) -> None:
    vectors = [None if row % 11 == 0 else [row, -row, 1][: 2 + (row % 13 == 0)] for row in range(500)]
    table = TABLE.set_column(0, "unit", [[row % 17 for row in range(500)]]).set_column(3, "update", [vectors])
    expected = compute_totals(PLAN, write_table(tmp_path / "a.arrow", table))
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 7 * 5)
    monkeypatch.setattr("egressgate.releaser.readers.parquet._MAX_CHUNK_VALUE_COUNT", chunk_row_count * 5)
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=301)
    for thread_count in (1, 3):
        assert compute_totals(PLAN, tmp_path / "a.parquet", thread_count=thread_count) == expected


def test_parquet_page_checksums_are_verified(tmp_path: Path) -> None:
    path = tmp_path / "a.parquet"
    pq.write_table(TABLE, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace((321).to_bytes(8, "little"), bytes(8), 1))
    with pytest.raises(InputError, match="checksum"):
        compute_totals(PLAN, path)


@pytest.mark.parametrize(
    "units", [TABLE["unit"], TABLE["unit"].dictionary_encode()], ids=["plain", "dictionary"]
)
def test_arrow_stream_that_is_cut_anywhere_or_concatenated_is_an_error(
    tmp_path: Path, units: pa.ChunkedArray
) -> None:
    sink, table = pa.BufferOutputStream(), TABLE.set_column(0, "unit", units)
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table.slice(0, 4), max_chunksize=2)
    data = sink.getvalue().to_pybytes()
    for index, content in enumerate([data * 2, *(data[:size] for size in range(0, len(data), 4))]):
        (tmp_path / f"{index}.arrows").write_bytes(content)
        with pytest.raises(InputError):
            compute_totals(PLAN, tmp_path / f"{index}.arrows")


def test_compressed_arrow_stream_is_read(tmp_path: Path) -> None:
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_stream(tmp_path / "a.arrows", TABLE.schema, options=options) as writer:
        writer.write_table(TABLE, max_chunksize=7)
    expected = compute_values(PLAN, write_table(tmp_path / "b.parquet", TABLE))
    assert compute_values(PLAN, tmp_path / "a.arrows") == expected


@pytest.mark.parametrize("block_size_bytes", range(1, 60, 3))
@pytest.mark.parametrize("line_ending", ["\r\n", "\r"])
def test_block_may_end_anywhere_in_a_row_with_quoted_newlines(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, block_size_bytes: int, line_ending: str
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", block_size_bytes)
    text = CSV.replace("first", '5" disk').replace("second", '"a\n""b"",\n\nc"').replace("[5, ", "[5,\n")
    (tmp_path / "a.csv").write_bytes(text.replace("\n", line_ending).encode())
    assert compute_values(PLAN, tmp_path) == EXPECTED


@pytest.mark.parametrize("thread_count", [1, 3])
@pytest.mark.parametrize("block_size_bytes", range(1, 60, 7))
def test_block_that_starts_inside_a_quoted_field_is_not_read_as_rows(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, block_size_bytes: int, thread_count: int
) -> None:
    (tmp_path / "a.csv").write_text(CSV.replace("second", '"\n' + "8,audit,x,1,\n9,audit,x,$1,\n" * 9 + '"'))
    expected = compute_totals(PLAN, tmp_path)
    monkeypatch.setattr("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", block_size_bytes)
    assert compute_totals(PLAN, tmp_path, thread_count=thread_count) == expected


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(CSV_CELLS, CSV_CELLS), max_size=6), st.integers(1, 40), st.sampled_from([1, 3]))
def test_csv_rows_match_the_standard_library_for_any_block_size(
    tmp_path_factory: pytest.TempPathFactory,
    rows: list[tuple[str, str]],
    block_size_bytes: int,
    thread_count: int,
) -> None:
    text = "unit,x,note" + "".join(f"\n{unit},{2**index},{note}" for index, (unit, note) in enumerate(rows))
    units = [row["unit"] for row in csv.DictReader(io.StringIO(text, newline=""))]
    columns = {"unit": pa.array(units, pa.string()), "x": [2**index for index in range(len(rows))]}
    plan = build_plan(Query(name="q", kind="sum", column="x", clip_norm=20))
    directory = tmp_path_factory.getbasetemp()
    expected = compute_totals(plan, write_table(directory / "rows.arrow", columns), unit_matching="exact")
    (directory / "rows.csv").write_bytes(text.encode())
    with mock.patch("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", block_size_bytes):
        assert (
            compute_totals(plan, directory / "rows.csv", (), thread_count, unit_matching="exact") == expected
        )


def test_unclosed_quote_is_rejected_without_reading_the_rest_of_the_file(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text(CSV + '7,audit,"' + "x\n" * (MAX_ROW_SIZE_BYTES // 2 + 2**20) + "\0")
    with pytest.raises(InputError, match=r"line 5: a row is longer.*not closed"):
        compute_totals(PLAN, tmp_path)


@pytest.mark.parametrize("block_size_bytes", range(1, 60, 7))
@pytest.mark.parametrize(("file_format", "message"), [("csv", "line 5: a row"), ("jsonl", "line 4: a line")])
def test_error_names_the_row_of_the_file_not_of_the_block(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, block_size_bytes: int, file_format: str, message: str
) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", block_size_bytes)
    (tmp_path / f"a.{file_format}").write_bytes(f"{SAMPLES[file_format]}x\n".replace("\n", "\r\n").encode())
    with pytest.raises(InputError, match=message):
        compute_totals(PLAN, tmp_path, thread_count=3)


def test_text_that_is_not_a_number_skips_only_its_row(tmp_path: Path) -> None:
    path = tmp_path / "a.csv"
    path.write_text(f'{CSV}7,,,{MARKER}-12,"[{MARKER}, 1]"\n7,,,2027-02-10,\n7,,,N/A,"[null, 1]"\n')
    assert compute_values(PLAN, path) == EXPECTED
    assert compute_totals(PLAN, path).diagnostics.queries["hours"].skipped_rows == {
        "null_value": 1,
        "not_a_number": 2,
    }
    assert len(compute_totals(PLAN, path).diagnostics.list_warnings()) == 2


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.text('0123456789.eE+-_xinfaINF() \t\v"', max_size=6) | st.floats().map(repr))
@example("(5)")
@example("1.2.3")
def test_how_a_number_is_parsed_does_not_depend_on_other_rows(text: str) -> None:
    def parse_first_cell(cells: list[str]) -> tuple[float | None, list[Anomaly]]:
        """Return the value, and the anomalies for which an attended pass refuses the file."""
        anomalies: list[Anomaly] = []
        rows = encode_numbers(pa.array(cells), ValueColumn("x", max_length=0), anomalies)
        is_skipped = rows.statuses is not None and rows.statuses[0] != RowStatus.USED
        return None if is_skipped or not math.isfinite(rows.elements[0]) else float(
            rows.elements[0]
        ), anomalies

    assert parse_first_cell([text]) == parse_first_cell([text, "not a number"])


def test_integer_or_text_label_matches_a_column_saved_with_zero_fractions(tmp_path: Path) -> None:
    plan = build_plan(
        Query(name="q", kind="histogram", column="x", categories=(1, "2", "3.0"), clip_norm=1),
        Query(name="filtered", kind="count", where={"x": ("2",)}, clip_norm=1),
    )
    (tmp_path / "a.csv").write_text("unit,x\na,1.0\nb,1\nc,1.5\nd,2.0\ne,\nf,3\ng,02\nh,2.01\n")
    assert compute_values(plan, tmp_path) == {"q": [2, 1, 1], "filtered": [1]}


@pytest.mark.parametrize("text", ["unit,clause,hours,update", "unit;clause;hours;update\r\n"])
def test_csv_with_only_a_header_is_an_empty_table(tmp_path: Path, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(codecs.BOM_UTF8 + text.encode())
    assert compute_totals(PLAN, tmp_path).diagnostics.row_count == 0


def test_uri_is_read_through_its_file_system(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text(CSV)
    assert compute_totals(PLAN, tmp_path.as_uri()).payloads == compute_totals(PLAN, tmp_path).payloads


def test_absent_path_and_empty_directory_are_errors(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="no such file"):
        compute_totals(PLAN, tmp_path / "a.csv")
    with pytest.raises(InputError, match="holds no outcome files"):
        compute_totals(PLAN, tmp_path)


def test_cancelled_read_stops_without_totals(tmp_path: Path) -> None:
    files, cancellation = find_outcome_files(write_table(tmp_path / "a.parquet", TABLE)), threading.Event()
    cancellation.set()
    with pytest.raises(UnavailableError, match="cancelled"):
        compute_file_totals(encode_plan(PLAN), files, cancellation=cancellation)


def test_error_in_one_of_many_files_stops_every_thread(tmp_path: Path) -> None:
    for index in range(40):
        write_table(tmp_path / f"{index:02}.{FORMATS[index % 4]}", TABLE)
    (tmp_path / "06.jsonl").write_text("{")
    with pytest.raises(InputError, match=r"06\.jsonl: line 1"):
        compute_totals(PLAN, tmp_path, thread_count=4)
    assert not [
        thread for thread in threading.enumerate() if thread.name.startswith(("reader", "decoder", "shard"))
    ]


def test_threads_are_used_only_for_large_segments(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(4))
    (tmp_path / "outcomes.parquet").touch()
    files = [dataclasses.replace(file, size_bytes=2**27) for file in find_outcome_files(tmp_path)]
    assert choose_thread_count(files, segment_count=16, memory_limit_mib=1024) == 4
    assert choose_thread_count(files, segment_count=16, memory_limit_mib=512) == 2
    assert choose_thread_count(files, segment_count=2000, memory_limit_mib=1024) == 1
