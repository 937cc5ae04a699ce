"""Which labels name one unit, in every format and through OutcomeWriter."""

import datetime
import json
import random
import struct
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.options import ReadOptions, UnitMatching
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sums.keys import convert_to_text
from egressgate.releaser.sums.layout import LabelColumn, compile_layout
from egressgate.releaser.sums.units import _FOLD_CACHE, _build_fold_table, encode_units
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import FORMATS, build_plan, compute_values, write_table
from tests.unit.releaser.unit_model import NULL_MARKERS, SUMMARY_LABELS, may_be_rounded, read_unit

QUERY = Query(name="q", kind="count", clip_norm=1)
PLAN = build_plan(QUERY)
TIMESTAMP = datetime.datetime(2027, 2, 10, 1, 2, 3)
WKB_POINT = struct.pack("<BIdd", 1, 1, 1, 2)
GEOPARQUET_METADATA = {"version": "1.0.0", "columns": {"unit": {"encoding": "WKB"}}}
FRAGMENTS = [
    *"0017.-+eExX \t\x1f\\aÉéßİΣςǅ契가\u1100\u1161\u11a8\u0301\u0345\u00a0\u212b\ufffd\U00010400",
    *(".0", "e+1", "\\x", "ff", *sorted(NULL_MARKERS | SUMMARY_LABELS)),
]
FOLD_TABLE = _build_fold_table()
TEXTS = st.lists(st.sampled_from(FRAGMENTS), max_size=4).map("".join) | st.text(max_size=3)


class NAType:
    """Stands for the type of pandas.NA."""


class Timedelta(datetime.timedelta):
    def __str__(self) -> str:
        return "0 days 01:00:00"  # As in pandas.


def count_units(path: Path, **options: Any) -> int:
    totals = compute_totals(PLAN, path, **options)
    assert compute_totals(PLAN, path, thread_count=3, **options) == totals
    unit_count = totals.diagnostics.queries["q"].unit_count
    assert list(decode_values(QUERY, totals.payloads["q"])) == [unit_count]
    return unit_count


def count_unattended_units(path: Path, **options: Any) -> tuple[int, dict[str, int]]:
    """Return the number of units, and the count of each cause."""
    causes = compute_totals(PLAN, path, is_unattended=True, **options).diagnostics.causes
    return count_units(path, is_unattended=True, **options), dict(causes)


def read_keys(labels: list[bytes | None], unit_matching: UnitMatching) -> list[bytes | None]:
    layout = compile_layout(encode_plan(PLAN), frozenset(), ReadOptions(unit_matching=unit_matching))
    keys = encode_units(pa.array([b"x", *labels], pa.binary())[1:], layout, [], has_typed_nulls=False).keys
    return [
        None
        if keys.statuses and keys.statuses[row]
        else bytes(keys.elements[keys.get_offset(row) : keys.get_offset(row + 1)])
        for row in range(len(labels))
    ]


@pytest.mark.parametrize("unit_matching", [None, "exact", "normalized"])
@pytest.mark.parametrize("file_format", FORMATS)
def test_spellings_of_one_number_are_one_unit(tmp_path: Path, file_format: str, unit_matching: str) -> None:
    groups = [
        ["7", "7.0", "7.00"],
        ["0", "-0.0", ".0000", "-.0"],
        ["0.0001", ".0001"],
        ["-0.50", "-.50"],
        ["100000", "1e+05", "1.0E5"],
        ["007"],
        ["7.5", "7.5e0", "7,5e+00"],
        ["0.00001", "1e-05", "1.0E-5"],
        ["1e-5"],
        ["1.10.0"],
        ["1e5"],
        [""],
    ]
    units = [*(unit for group in groups for unit in group), None]
    path = write_table(tmp_path / f"a.{file_format}", {"unit": units, "other": range(len(units))})
    assert count_units(path, unit_matching=unit_matching) == len(groups)
    diagnostics = compute_totals(PLAN, path).diagnostics
    assert (diagnostics.row_count, diagnostics.null_unit_row_count) == (len(units), 1)


@pytest.mark.parametrize(
    "labels",
    [
        ("C-17", "c-17"),
        ("c-17", " c-17\u00a0"),
        ("é", "e\u0301"),
        ("STRASSE", "straße"),
        ("7", "7.0 "),
        ("1.1", "1.10"),
        ("-0.50", "-0,50"),
        ("7", "7,0"),
        ("é", "\\xc3a9"),
        ("Aé", "A\\xC3\\xA9"),
        ("c-17", "b'c-17'"),
        ("0.0000001", "1E-7"),
        ("合同编号001", "合同编号001\n"),  # 16 bytes, as a UUID has.
        ("\\x" + "ff" * 16, " \\x" + "ff" * 16),
        ("b'\\xff'", " b'\\xff'"),
    ],
)
@pytest.mark.parametrize("file_format", FORMATS)
def test_labels_that_may_name_one_unit_or_two_need_unit_matching(
    tmp_path: Path, file_format: str, labels: tuple[str, str]
) -> None:
    write_table(tmp_path / "a.parquet", {"unit": [labels[0], "Other", "Other"]})
    write_table(tmp_path / f"b.{file_format}", {"unit": [labels[1], labels[0], "Other"]})
    with pytest.raises(InputError, match="unit_matching"):
        compute_totals(PLAN, tmp_path)
    assert count_units(tmp_path, is_unattended=True) == 1
    assert count_units(tmp_path, unit_matching="normalized") == 2
    assert count_units(tmp_path, unit_matching="exact") == 3


@pytest.mark.parametrize("file_format", FORMATS)
def test_null_marker_is_a_unit_only_if_matching_is_exact_and_the_format_has_nulls(
    tmp_path: Path, file_format: str
) -> None:
    path = write_table(tmp_path / f"a.{file_format}", {"unit": ["NA", "None", "a"]})
    assert count_units(path, is_unattended=True, unit_matching="normalized") == 1
    assert count_units(path, is_unattended=True, unit_matching="exact") == (1 if file_format == "csv" else 3)


@pytest.mark.parametrize(("float_type", "limit"), [(pa.float32(), 2.0**24), (pa.float64(), 2.0**53)])
def test_float_that_stands_for_several_integers_is_no_unit(
    tmp_path: Path, float_type: pa.DataType, limit: float
) -> None:
    path = write_table(tmp_path / "a.parquet", {"unit": pa.array([limit - 1, limit], float_type)})
    assert count_units(path, is_unattended=True) == 1


@pytest.mark.parametrize("file_format", sorted(set(FORMATS) - {"csv"}))
def test_nested_units_are_distinct_unless_their_canonical_json_is_equal(
    tmp_path: Path, file_format: str
) -> None:
    units = [{"a": ["1", "2"]}, {"a": ["2", "1"]}, {"a": ['1","2']}, {"a": []}, {"a": None}, None]
    assert count_units(write_table(tmp_path / f"a.{file_format}", {"unit": units * 2})) == 5


@pytest.mark.parametrize("unit_matching", [None, "exact", "normalized"])
def test_decimal_unit_is_one_unit_in_every_format(tmp_path: Path, unit_matching: str) -> None:
    (tmp_path / "a.jsonl").write_text('{"unit": 7.50}\n{"unit": 70.00}\n')
    units = pa.array([Decimal("7.50"), Decimal("70.00")])
    for file_format in set(FORMATS) - {"jsonl"}:
        write_table(tmp_path / f"{file_format}.{file_format}", {"unit": units})
    write_table(tmp_path / "dictionary.arrow", {"unit": units.dictionary_encode()})
    assert count_units(tmp_path, unit_matching=unit_matching) == 2


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egrows"])
@pytest.mark.parametrize(
    ("cells", "categories"),
    [
        (pa.array([Decimal("7.50")]), ("7.5", "7")),
        (pa.array([Decimal("7.50")]), ("7.50", "7.5")),
        (pa.array([Decimal("7.5")], pa.decimal32(2, 1)), ("7.50", "7")),
        (pa.array([0.5], pa.float16()), ("0.50", "0.50000001")),
        (pa.array([1e-5]), ("0.00001", "0")),
        (pa.array([0.7], pa.float32()), ("0.7", "0.6999999")),
    ],
)
def test_label_of_a_numeric_type_matches_the_category_of_its_value(
    tmp_path: Path, file_format: str, cells: pa.Array, categories: tuple[str, str]
) -> None:
    plan = build_plan(Query(name="q", kind="histogram", column="rate", categories=categories, clip_norm=1))
    path = write_table(tmp_path / f"a.{file_format}", {"unit": ["a"], "rate": cells})
    assert compute_values(plan, path) == {"q": [1, 0]}


@pytest.mark.parametrize("unit_matching", [None, "exact", "normalized"])
@pytest.mark.parametrize(
    ("cell", "texts"),
    [
        (TIMESTAMP.replace(microsecond=250_000), ["2027-02-10 01:02:03.25", "2027-02-10T01:02:03.250"]),
        (datetime.datetime(2027, 2, 10), ["2027-02-10", "2027-02-10 00:00:00.000"]),
        (datetime.time(1, 2, 30), ["01:02:30.000000000"]),
        (pa.scalar(1_000_000_010, pa.time64("ns")), ["00:00:01.000000010"]),
        (
            TIMESTAMP.replace(tzinfo=datetime.UTC),
            ["2027-02-10T01:02:03.000Z", "2027-02-10 02:02:03+01", "2027-02-10 06:32:03.0+0530"],
        ),
    ],
)
def test_time_is_one_unit_in_the_spelling_of_each_exporter(
    tmp_path: Path, cell: object, texts: list[str], unit_matching: str
) -> None:
    write_table(tmp_path / "a.parquet", {"unit": [cell]})
    write_table(tmp_path / "b.csv", {"unit": [*texts, "2027-02-10 02:02:03", "2027-02-10 01:02:03.250a"]})
    assert count_units(tmp_path, unit_matching=unit_matching) == 3


@pytest.mark.parametrize(("cell", "text_format"), [({"t": [TIMESTAMP]}, "jsonl"), ({"id": "a"}, "csv")])
@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable"])
def test_nested_unit_beside_a_text_file_is_refused_unless_unattended_with_a_pattern(
    tmp_path: Path, cell: object, text_format: str, file_format: str
) -> None:
    path = write_table(tmp_path / f"a.{file_format}", {"unit": (column := pa.array([cell]))})
    assert count_units(path) == 1
    for units in ([], ["a"]):
        write_table(tmp_path / f"b.{text_format}", {"unit": units})
        for options in ({}, {"is_unattended": True}, {"unit_pattern": ".*"}):
            with pytest.raises(InputError, match=rf"a\.{file_format}: .* count again in"):
                count_units(tmp_path, **options)
        assert count_unattended_units(tmp_path, unit_pattern=".*") == (
            1 + len(units),
            {"mixed_format_unit": 1},
        )
    write_table(path, {"unit": column[:0]})
    assert count_units(tmp_path) == 1


@pytest.mark.parametrize(
    ("column", "usable_count"),
    [
        (pa.array([datetime.timedelta(hours=1), None]), 0),
        (pa.array([datetime.timedelta(hours=1), None]).dictionary_encode(), 0),
        (pa.array([0.7, 7, 7.5, None, float("nan")], pa.float32()), 2),
        (pa.array([-0.7, 7, 7.5], pa.float16()), 2),
        (pa.array([[0.7], [7], [], None], pa.list_(pa.float32())), 2),
        (pa.array([{"id": 1, "age": datetime.timedelta(1)}, {"id": 2, "age": None}]), 1),
    ],
    ids=lambda value: str(getattr(value, "type", "")),
)
@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable"])
def test_value_without_a_single_text_skips_only_its_row_whatever_the_other_files(
    tmp_path: Path, column: pa.Array, usable_count: int, file_format: str
) -> None:
    write_table(tmp_path / f"a.{file_format}", {"unit": column})
    pattern = ".*" if pa.types.is_nested(column.type) else None
    for file_count, other_format in enumerate(FORMATS):
        with pytest.raises(InputError, match=rf"a\.{file_format}: .* no single text"):
            count_units(tmp_path, unit_pattern=pattern)
        unit_count, causes = count_unattended_units(tmp_path, unit_pattern=pattern)
        assert (unit_count, causes["varying_text_unit"]) == (usable_count + file_count, 1)
        write_table(tmp_path / f"b{file_count}.{other_format}", {"unit": [other_format]})


@pytest.mark.parametrize(
    ("name", "cell"), [("a.parquet", 7), ("a.parquet", Decimal("7.000")), ("a.csv", "7")], ids=str
)
def test_comma_before_three_zeros_needs_decimal_mark_between_semicolons(
    tmp_path: Path, name: str, cell: object
) -> None:
    (tmp_path / "b.csv").write_text("unit;note\n7,000;a\n;a\n8,5;a\n")
    assert count_unattended_units(tmp_path) == (1, {"varying_text_unit": 1})
    write_table(tmp_path / name, {"unit": [cell]})
    with pytest.raises(InputError, match="set decimal_mark"):
        count_units(tmp_path)
    assert count_unattended_units(tmp_path) == (2, {"varying_text_unit": 1})
    assert count_units(tmp_path, decimal_mark=",") == 2


@pytest.mark.parametrize("data_type", [pa.decimal128(18, 3), pa.float32()])
def test_integer_unit_of_a_fractional_type_counts_beside_csv(tmp_path: Path, data_type: pa.DataType) -> None:
    write_table(tmp_path / "a.parquet", {"unit": pa.array([7, -8, None], data_type)})
    (tmp_path / "b.csv").write_text("unit,note\n7.000,a\n")
    assert count_units(tmp_path) == 2


def test_one_typed_row_does_not_decide_whether_a_day_leaves(tmp_path: Path) -> None:
    write_table(tmp_path / "b.csv", {"unit": ["2 days"]})
    for durations in ([], [1]):
        write_table(tmp_path / "a.parquet", {"unit": pa.array(durations, pa.duration("ms"))})
        assert count_unattended_units(tmp_path) == (1, {"varying_text_unit": 1} if durations else {})


@pytest.mark.parametrize(
    ("column", "expected_count"),
    [
        (pa.array(range(9), pa.duration("ms")), 0),
        (pa.array([{"id": index} for index in range(9)]), 9),
        (pa.array(range(9), pa.decimal128(9, 3)), 9),
    ],
    ids=["duration", "struct", "decimal"],
)
def test_text_file_of_one_unit_does_not_decide_whether_typed_units_count(
    tmp_path: Path, column: pa.Array, expected_count: int
) -> None:
    write_table(tmp_path / "a.parquet", {"unit": column})
    assert count_units(tmp_path, is_unattended=True) == expected_count
    (tmp_path / "b.csv").write_text("unit;note\n2 days;a\n")
    pattern = ".*" if pa.types.is_nested(column.type) else None  # Without one, the day is held back.
    assert count_units(tmp_path, is_unattended=True, unit_pattern=pattern) == expected_count + 1


@pytest.mark.parametrize("register_name", ["a.parquet", "b.csv"])
def test_register_with_another_text_for_a_unit_reports_its_rows(tmp_path: Path, register_name: str) -> None:
    paths = {
        write_table(tmp_path / "a.parquet", {"unit": [TIMESTAMP]}),
        write_table(tmp_path / "b.csv", {"unit": ["1802221323000"]}),
    }
    register = tmp_path / register_name
    diagnostics = compute_totals(PLAN, paths - {register}, unit_register=register).diagnostics
    assert (diagnostics.queries["q"].unit_count, diagnostics.unregistered_unit_row_count) == (0, 1)


@pytest.mark.parametrize("unit_matching", [None, "exact"])
@pytest.mark.parametrize("file_format", ["parquet", "egrows"])
def test_bytes_of_a_uuid_are_that_uuid(tmp_path: Path, file_format: str, unit_matching: str) -> None:
    cells = [uuid.UUID(int=7**45), uuid.UUID(int=65), uuid.UUID(bytes="\x01bcdefGéhijklmn".encode())]
    texts = ["contract-0000017", "abcdefGéhijklmn"]
    write_table(
        tmp_path / f"a.{file_format}", {"unit": [*(cell.bytes for cell in cells), *map(str.encode, texts)]}
    )
    write_table(tmp_path / "b.csv", {"unit": [*map(str, cells), *texts]})
    assert count_units(tmp_path, unit_matching=unit_matching) == 5


def test_bytes_equal_the_literal_that_pandas_writes(tmp_path: Path) -> None:
    cells = [bytes([0xFF, byte, *suffix]) for byte in range(256) for suffix in (b"", b"'")]
    write_table(tmp_path / "a.parquet", {"unit": cells})
    write_table(tmp_path / "b.csv", {"unit": [*map(repr, cells), "b'\\xff\\'", "b'\\xff\\x4'"]})
    assert count_units(tmp_path) == len(cells) + 2


def test_timestamp_that_int96_stores_without_its_zone_does_not_count_twice(tmp_path: Path) -> None:
    table = pa.table({"unit": pa.array([TIMESTAMP], pa.timestamp("us", "Asia/Tokyo"))})
    pq.write_table(table, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    write_table(tmp_path / "b.csv", table)
    assert count_units(tmp_path) == 1


@pytest.mark.parametrize(
    "cells",
    [
        (datetime.timedelta(hours=1), pa.scalar(struct.pack("<3I", 0, 0, 3_600_000), pa.binary(12))),
        (datetime.timedelta(hours=1), datetime.time(1)),
        ({"id": datetime.timedelta(0)}, {"id": bytes(12)}),
    ],
    ids=["DuckDB interval", "fastparquet time", "nested DuckDB interval"],
)
def test_duration_counts_at_most_once_in_two_parquet_exports(
    tmp_path: Path, cells: tuple[object, object]
) -> None:
    for index, cell in enumerate(cells):
        write_table(tmp_path / f"{index}.parquet", {"unit": [cell]})
    assert count_unattended_units(tmp_path) == (1, {"varying_text_unit": 1})


def test_interval_type_of_parquet_has_no_single_text() -> None:
    path = Path(__file__).parents[2] / "fixtures/duckdb/interval.parquet"
    assert count_unattended_units(path) == (0, {"varying_text_unit": 1})


def write_parquet(path: Path, table: pa.Table, metadata: dict[str, object]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    encoded_metadata = {key: json.dumps(value) for key, value in metadata.items()}
    pq.write_table(table.replace_schema_metadata(encoded_metadata), path)


@pytest.mark.parametrize("row_count", [1, 200_000])
@pytest.mark.parametrize(
    ("typed_cell", "exported_cell"),
    [
        (WKB_POINT, "POINT (1 2)"),
        (WKB_POINT.ljust(2**11), "POINT (1 2)"),
        ({"element1": 0, "a": 1}, {"a": 1}),
        ({"element1": 0, "element2": 1}, [0, 1]),
        ({"element1": "a"}, ["a"]),
    ],
    ids=["geometry", "long geometry", "union", "tuple", "tuple of one string"],
)
def test_geometry_or_union_is_one_unit_in_parquet_and_json_lines(
    tmp_path: Path, typed_cell: object, exported_cell: object, row_count: int
) -> None:
    metadata: dict[str, object] = {"geo": GEOPARQUET_METADATA} if isinstance(typed_cell, bytes) else {}
    write_parquet(tmp_path / "a.parquet", pa.table({"unit": pa.repeat(typed_cell, row_count)}), metadata)
    assert count_unattended_units(tmp_path) == (0, {"varying_text_unit": row_count})
    write_table(tmp_path / "b.jsonl", {"unit": [exported_cell] * 2, "x": [1, 2]})
    assert count_unattended_units(tmp_path) == (1, {"varying_text_unit": row_count})


@pytest.mark.parametrize(
    ("cell", "metadata"),
    [
        (b"a", {"columns": {"shape": {}}}),
        (b"a", "EU"),
        ("a", GEOPARQUET_METADATA),
        ({"id": 0, "element1": 1}, None),
    ],
    ids=["other column", "other application", "string", "named struct"],
)
def test_unit_that_resembles_a_geometry_or_union_counts(
    tmp_path: Path, cell: object, metadata: object
) -> None:
    write_parquet(tmp_path / "a.parquet", pa.table({"unit": [cell]}), {"geo": metadata})
    write_table(tmp_path / "b.jsonl", {"unit": ["b"]})
    assert count_unattended_units(tmp_path) == (2, {})


@pytest.mark.parametrize("slash", ["%2F", "/"])
def test_units_with_a_slash_are_distinct_if_it_is_escaped_or_the_files_have_them(
    tmp_path: Path, slash: str
) -> None:
    for index, unit in enumerate(("a/b", "a/c")):
        (directory := tmp_path / f"unit={unit.replace('/', slash)}").mkdir(parents=True)
        write_table(directory / "part.0.parquet", {"x": [index]} | ({"unit": [unit]} if slash == "/" else {}))
    assert count_units(tmp_path) == 2


@pytest.mark.parametrize("unit", ["a/_b", "a/../b"])
def test_partition_value_with_an_unescaped_slash_is_not_refused(tmp_path: Path, unit: str) -> None:
    for index, value in enumerate((unit, "c")):
        (directory := tmp_path / f"unit={value}").mkdir(parents=True)
        write_table(directory / "part.0.parquet", {"unit": [value], "x": [index]})
    seal_outcomes(tmp_path, [f"unit={value}/part.0.parquet" for value in (unit, "c")])
    assert count_units(tmp_path, is_unattended=True) == 2


@pytest.mark.parametrize("directory", ["unit=7/worker-1", "unit=%37"])
def test_fastparquet_partition_value_is_one_decoded_directory_name(tmp_path: Path, directory: str) -> None:
    metadata: dict[str, object] = {"pandas": {"partition_columns": [{"name": "unit"}]}}
    write_parquet(path := tmp_path / directory / "part.0.parquet", pa.table({"x": [1]}), metadata)
    path.write_bytes(path.read_bytes().replace(b"parquet-cpp", b"fastparquet"))  # The field `created_by`.
    write_table(tmp_path / "b.parquet", {"unit": [7]})
    assert count_units(tmp_path) == 1


def test_text_in_struct_notation_is_not_parsed(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.parquet", {"unit": ["{'a': b}", "{'a':  b}", "{'a': 'b'}"]})
    assert count_unattended_units(path) == (3, {})


@pytest.mark.parametrize("unit_matching", [None, "exact", "normalized"])
def test_texts_that_resemble_one_time_with_two_offsets_are_distinct_units(
    tmp_path: Path, unit_matching: str | None
) -> None:
    units = ["08:00:00-02", "09:00:00-01", "10:00:00", "08:00:00-17:00", "09:00:00-16:00"]
    path = write_table(tmp_path / "a.jsonl", {"unit": units})
    assert count_units(path, unit_matching=unit_matching) == len(units)


def test_struct_and_the_json_text_that_fastparquet_writes_do_not_count_twice(tmp_path: Path) -> None:
    for index, cell in enumerate(({"id": 1}, '{"id":1}')):
        write_table(tmp_path / f"{index}.parquet", {"unit": [cell]})
    assert count_unattended_units(tmp_path) == (0, {"ambiguous_unit": 1})
    assert count_units(tmp_path, unit_matching="normalized") == 1


@pytest.mark.parametrize(
    ("category", "cell"), [("won't", "Won\u2019t"), ("won\u2019t", "won't"), ("1-5", "1\u20135")]
)
def test_label_with_other_punctuation_is_reported_as_similar(
    tmp_path: Path, category: str, cell: str
) -> None:
    plan = build_plan(Query(name="q", kind="histogram", column="label", categories=(category,), clip_norm=1))
    path = write_table(tmp_path / "a.csv", {"unit": range(3), "label": [category, cell, "wont"]})
    assert compute_totals(plan, path, is_unattended=True).diagnostics.causes == {"similar_label": 1}


def test_conversion_to_utc_agrees_with_datetime() -> None:
    generator, start = random.Random(1), datetime.datetime(1899, 1, 1, tzinfo=datetime.UTC)
    times = [start + datetime.timedelta(day, generator.randrange(86_400)) for day in range(40_000)]
    zones = [datetime.timezone(datetime.timedelta(minutes=generator.randint(-1439, 1439))) for _ in times]
    labels: list[bytes | None] = [
        time.astimezone(zone).isoformat().encode() for time, zone in zip(times, zones, strict=True)
    ]
    assert read_keys(labels, "exact") == [
        str(time.replace(tzinfo=None)).removesuffix(" 00:00:00").encode() for time in times
    ]


def test_integer_with_a_fraction_is_rounded_only_if_a_float_can_have_its_text() -> None:
    floats: list[bytes | None] = [
        b"1234567890123456768.0000",
        b"-9007199254740992,0",
        b"1234567890123456800.0",
    ]
    assert read_keys(floats, "normalized") == [None] * 3
    assert None not in read_keys(floats, "exact")
    integers = [b"1234567890123456789", b"1234567890123456800", b"9007199254740991", b"9" * 309, b"9" * 400]
    assert read_keys([integer + b".00" for integer in integers], "normalized") == integers


def write_exact_decimals(path: Path) -> Path:
    return write_table(path, {"unit": [Decimal(f"{10**16 + index}.00") for index in range(4)]})


def test_refusal_of_an_exact_decimal_names_the_setting_that_accepts_it(tmp_path: Path) -> None:
    path = write_exact_decimals(tmp_path / "a.csv")
    with pytest.raises(InputError, match='unit_matching to "exact"'):
        count_units(path)
    assert count_units(path, unit_matching="exact") == 4


def test_exact_decimal_outside_csv_counts_without_a_setting(tmp_path: Path) -> None:
    texts = [f"{2**60 + 4096 * index}.00" for index in range(3)]
    (tmp_path / "a.jsonl").write_text(f'{{"unit": {texts[0]}}}\n{{"unit": "{texts[1]}"}}\n')
    write_table(tmp_path / "b.parquet", {"unit": [texts[2], "1234567890123456800.0"]})
    assert count_units(tmp_path, is_unattended=True) == 3


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egrows"])
def test_decimal_type_is_exact_although_a_float_has_its_value(tmp_path: Path, file_format: str) -> None:
    write_table(tmp_path / f"a.{file_format}", {"unit": [Decimal(f"{2**60 + step}.00") for step in (0, 1)]})
    (tmp_path / "b.jsonl").write_text(f'{{"unit": {2**60 + 1}.00}}\n')
    assert count_units(tmp_path) == 2


@pytest.mark.parametrize("file_format", FORMATS)
def test_files_keep_their_rows_if_directories_supply_every_column(tmp_path: Path, file_format: str) -> None:
    (tmp_path / "unit=a").mkdir()
    for row_count in (2, 3):
        write_table(tmp_path / f"unit=a/{row_count}.{file_format}", {"other": range(row_count)})
    assert compute_totals(PLAN, tmp_path).diagnostics.queries["q"].used_row_count == 5


def test_unknown_unit_matching_is_an_error(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="unit_matching must be"):
        count_units(write_table(tmp_path / "a.csv", {"unit": ["a"]}), unit_matching="loose")


@pytest.mark.parametrize(
    ("cell", "column"),
    [
        (b"C-17", pa.array([b"C-17"])),
        (b"\xffA ", pa.array([b"\xffA "], pa.binary(3))),
        (Decimal("7.00"), pa.array([Decimal("7")], pa.decimal128(9, 3))),
        (Decimal("7.500"), pa.array([Decimal("7.5")], pa.decimal128(9, 3))),
        (Decimal("1E+20"), pa.array([Decimal(10**20)])),
        (Decimal("1E+400"), pa.array([str(10**400)])),
        (TIMESTAMP, pa.array([TIMESTAMP], pa.timestamp("ns"))),
        (
            TIMESTAMP.replace(hour=3, tzinfo=datetime.timezone(datetime.timedelta(hours=2))),
            pa.array([TIMESTAMP], pa.timestamp("ms", "Asia/Tokyo")),
        ),
        (
            np.datetime64(1_800_000_000_000_000_001, "ns"),
            pa.array([1_800_000_000_000_000_001], pa.timestamp("ns")),
        ),
        (10**5000, pa.array(["1" + "0" * 5000])),
        (np.datetime64(2**62, "ms"), pa.array([2**62], pa.timestamp("ms"))),
        (
            datetime.datetime.min.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=1))),
            pa.array([-62_135_600_400], pa.timestamp("s", "UTC")),
        ),
        (TIMESTAMP.date(), pa.array([TIMESTAMP.date()], pa.date64())),
        (TIMESTAMP.time(), pa.array([TIMESTAMP.time()])),
        (datetime.timedelta(hours=1), pa.array(["1:00:00"])),
        (uuid.UUID(int=2**100), pa.array([uuid.UUID(int=2**100).bytes], pa.uuid())),
        (np.float32(7), pa.array([7])),
        (np.longdouble(7.5), pa.array([7.5])),
        (np.array([7, 0.5], np.longdouble), pa.array([[7, 0.5]])),
        ("7.50", pa.array([Decimal("7.50")])),
        ("\\xFFA\\x5C", pa.array([b"\xffA\\"])),
        ("\ufeffa", pa.array(["a"])),
        ([1, NAType()], pa.array([[1, None]])),
        (Timedelta(hours=1), pa.array(["1:00:00"])),
        *(
            ({"id": [member]}, pa.array([{"id": [member]}]))
            for member in (TIMESTAMP, b"C-17", Decimal("7.50"))
        ),
        (np.array([TIMESTAMP], "datetime64[ns]"), pa.array([[TIMESTAMP]])),
        ({"$oid": "5f"}, pa.array([{"$oid": "5f", "absent": None}])),
        ({"b": [7.0, None], "a": "é"}, pa.array([{"a": "é", "b": [7, None]}])),
        ({"b": 1, "a": 2}, pa.array([[("a", 2), ("b", 1)]], pa.map_(pa.string(), pa.int8()))),
        (("a", "b"), pa.array([None, ["a", "b"]], pa.list_(pa.string(), 2))[1:]),
    ],
    ids=lambda value: str(value.type) if isinstance(value, pa.Array) else "cell",
)
def test_writer_spells_a_unit_the_same_in_rows_and_tables(
    tmp_path: Path, cell: object, column: pa.Array
) -> None:
    writer = OutcomeWriter(tmp_path, TIMESTAMP.date())
    writer.write_rows([{"unit": cell}])
    writer.write_table(pa.table({"unit": column}))
    assert count_units(writer.directory) == 1
    assert compute_totals(PLAN, writer.directory).diagnostics.null_unit_row_count == 0


def test_equal_sets_are_one_unit(tmp_path: Path) -> None:
    first, second = frozenset([0, 8]), frozenset([8, 0])
    assert list(first) != list(second)  # The members collide, so they keep their insertion order.
    writer = OutcomeWriter(tmp_path, TIMESTAMP.date())
    writer.write_rows({"unit": unit} for unit in (first, second, {"id": first}, {"id": second}))
    assert count_units(writer.directory) == 2


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_timestamps_that_python_cannot_hold_are_distinct_units(tmp_path: Path, file_format: str) -> None:
    write_table(tmp_path / f"a.{file_format}", {"unit": pa.array([1, 2, 1], pa.timestamp("ns"))})
    write_table(tmp_path / f"b.{file_format}", {"unit": pa.array([2**62, 2**62 + 1], pa.timestamp("ms"))})
    assert count_units(tmp_path) == 4


@pytest.mark.parametrize("row_count", [0, 20])
def test_uuids_have_the_text_that_python_gives_them(row_count: int) -> None:
    cells = [uuid.UUID(int=7**index) if index % 3 else None for index in range(25, 25 + row_count)]
    array = pa.array([bytes(16), *(cell and cell.bytes for cell in cells)], pa.uuid())[1:]
    assert convert_to_text(array, "unit").to_pylist() == [cell and str(cell).encode() for cell in cells]


def check_keys(labels: list[bytes | None]) -> None:
    units = [None if label is None else read_unit(label) for label in labels]
    keys = [
        unit[1] if unit and not may_be_rounded(label) else None
        for label, unit in zip(labels, units, strict=True)
    ]
    for table in (b"", FOLD_TABLE):
        with mock.patch.object(_FOLD_CACHE, "table", table):
            assert read_keys(labels, "normalized") == keys
            assert read_keys(labels, "exact") == [unit and unit[0] for unit in units]


def test_short_json_texts_agree_with_the_model() -> None:
    generator = random.Random(1)
    check_keys([b"[0]", *(bytes(generator.choices(b'[[]]{}"" ,0A', k=index % 7)) for index in range(20_000))])


def test_nested_json_texts_have_the_expected_keys() -> None:
    """The model calls `normalize_unit` too, so only literal keys can detect an error in that function."""
    expected_keys = {
        b"[0]": b'["0"]',
        b"[ ]": b"[]",
        b"{ }": b"{}",
        b"[[0], 1]": b'[["0"],"1"]',
        b'["B", "A"]': b'["b","a"]',
        b'["A B"]': b'["a b"]',
        b'{"B": 0, "a": [1]}': b'{"a":["1"],"b":"0"}',
    }
    assert read_keys([*expected_keys], "normalized") == [*expected_keys.values()]


def test_random_bytes_and_numbers_agree_with_the_model() -> None:
    generator = random.Random(1)
    pieces = ["0", "0", "1", "7", "50", ".", ",", "1.", "-", "e", "E+", "e-", "e-0", "15", "007199254740992"]
    labels = [generator.randbytes(generator.randrange(5)) for _ in range(20_000)]
    numbers = ["".join(generator.choices(pieces, k=generator.randint(1, 5))).encode() for _ in range(50_000)]
    check_keys([*labels, *(b"\\x" + label.hex().encode() for label in labels), *numbers])
    check_keys([b'"%s"' % label for label in (*labels[:2000], *numbers[:2000])])


def test_unicode_padding_inside_quotes_is_not_part_of_the_key() -> None:
    labels = [f'"{text}"'.encode() for text in ("C1\u00a0", "\u3000 c1", "\ufeffc1", "\u00a0", "\ufeff")]
    assert read_keys([*labels], "normalized") == [b"c1", b"c1", b"c1", b"", b""]
    check_keys([*labels])


@pytest.mark.parametrize(
    "labels",
    [
        ('{"id": 1, "customer": "a"}', '{"ID": 1, "customer": "a"}', '{"\\u0049d": 1, "customer": "a"}'),
        ("[true, 1]", "[True, 1]", '"[TRUE, 1]"'),
        ('"a\\\\b"', "a\\\\b"),
        ("\"b'ab'\"", "\"B'ab'\""),
    ],
)
def test_json_texts_that_differ_in_letter_case_or_quotes_have_one_key(labels: tuple[str, ...]) -> None:
    assert len(set(read_keys([label.encode() for label in labels], "normalized"))) == 1


def test_structs_whose_names_differ_in_letter_case_have_one_key(tmp_path: Path) -> None:
    for index, name in enumerate(("id", "ID")):
        write_table(tmp_path / f"{index}.parquet", {"unit": [{name: 1, "customer": "a"}]})
    assert count_units(tmp_path, unit_matching="normalized") == 1


def test_members_whose_names_differ_in_letter_case_are_both_in_the_key() -> None:
    assert len(set(read_keys([b'{"id":1,"ID":3}', b'{"id":2,"ID":3}'], "normalized"))) == 2


def test_text_that_is_no_usable_json_value_keeps_its_key() -> None:
    strings = [b"a\\", b"\\n\\q", b"\\u12", b"\\ud800", b"\\ud800\\u0041", b"\\udc00"]
    assert read_keys([b'"%s"' % string for string in strings], "normalized") == strings
    labels = [b"[1", b"[1e300]", b'["\\ud800"]', b"[" * 40 + b"1" + b"]" * 40, b"[" * 4000]
    assert read_keys([*labels], "normalized") == labels


@settings(derandomize=True, deadline=None, max_examples=1000)
@given(st.lists(st.none() | TEXTS.map(str.encode) | st.binary(max_size=5), max_size=4))
def test_native_folding_agrees_with_the_model(labels: list[bytes | None]) -> None:
    check_keys(labels)


def test_native_folding_agrees_with_the_model_for_every_character_of_three_bytes_or_fewer() -> None:
    characters = [chr(code_point).encode(errors="surrogatepass") for code_point in range(0x10000)]
    check_keys([prefix.encode() + character for prefix in ("A", "가") for character in characters])


@pytest.mark.parametrize("label_column", ["unit", "label"])
def test_parquet_dictionary_of_units_is_not_rebuilt_for_each_batch(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, label_column: str
) -> None:
    """That would take time quadratic in the row count."""
    query = Query(name="q", kind="sum", column="x", clip_norm=512, where={label_column: (1, 2)})
    units = pa.array([str(row % 5) for row in range(50)])
    table = pa.table({"unit": units, "label": units, "x": range(50)})
    expected = compute_totals(build_plan(query), write_table(tmp_path / "a.arrow", table))
    pq.write_table(table.set_column(0, "unit", units.dictionary_encode()), tmp_path / "b.parquet", 30)
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 21)
    with mock.patch("egressgate.releaser.sums.batches.encode_units", side_effect=encode_units) as spy:
        assert compute_totals(build_plan(query), tmp_path / "b.parquet") == expected
    assert {pa.types.is_dictionary(call.args[0].type) for call in spy.call_args_list} == {
        label_column == "unit"
    }


@pytest.mark.parametrize("text_type", [pa.string(), pa.string_view()])
def test_label_of_a_shared_dictionary_is_converted_only_for_the_batches_that_use_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, text_type: pa.DataType
) -> None:
    long_label = "y" * 2**16
    labels = pa.DictionaryArray.from_arrays([0, None, *[1] * 98], pa.array([long_label, "a"], text_type))
    path = write_table(tmp_path / "a.arrow", {"unit": range(100), "label": labels})
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", 20)
    plan = build_plan(Query(name="q", kind="count", clip_norm=1, where={"label": ("a",)}))
    with mock.patch.object(LabelColumn, "get_code", autospec=True, side_effect=LabelColumn.get_code) as spy:
        assert compute_totals(plan, path, thread_count=1).diagnostics.queries["q"].unit_count == 98
    assert sum(call.args[1] == long_label for call in spy.call_args_list) == 1


@pytest.mark.parametrize("row_count", [2, 3])
def test_dictionary_of_views_is_read_whatever_the_row_count(tmp_path: Path, row_count: int) -> None:
    """Polars writes a categorical column in this form."""
    cells = pa.DictionaryArray.from_arrays(range(row_count), pa.array(["1", "2", "3"], pa.string_view()))
    for index, units in enumerate((cells, pa.StructArray.from_arrays([cells], ["id"]))):
        write_table(tmp_path / f"{index}.arrow", {"unit": units, "label": cells, "x": cells})
    plan = build_plan(Query(name="q", kind="sum", column="x", clip_norm=4, where={"label": (1, 2)}))
    assert compute_values(plan, tmp_path) == {"q": [6]}
