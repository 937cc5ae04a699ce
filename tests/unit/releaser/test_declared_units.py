"""`unit_type` and `unit_pattern` leave each unit one text. Any other value skips only its own row."""

import datetime
import json
import struct
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, write_table

PLAN = build_plan(Query(name="q", kind="count", clip_norm=1))
TIMESTAMP = datetime.datetime(2027, 2, 10, 1, 2, 3)
UUID = uuid.UUID(int=7**45)
SPELLINGS = {
    "integer": [
        ["7", "007", "+7", " 7 ", "7.0", "7,00", '"7"'],
        ["-7", "-07", "-7.0"],
        ["0", "-0", "000"],
        ["100000", "1e+05", "1.0E5"],
        [str(2**70)],
        [str(2**70 + 1)],
    ],
    "uuid": [
        [str(UUID), str(UUID).upper(), UUID.hex, UUID.urn, f"{{{UUID}}}", f"0x{UUID.hex}", f"\\x{UUID.hex}"],
        [str(uuid.UUID(int=1)), uuid.UUID(int=1).hex],
    ],
}
INVALID_TEXTS = {
    "integer": ["", "-", "7.5", "7,000", "7 000", "1e5", "0x7", "--7", "7_0", "\u0667", "true", "SECRET"],
    "uuid": [
        "",
        "7",
        "{}",
        "contract-0000017",
        UUID.hex[1:],
        f"{UUID}0",
        f"{UUID.hex}----",
        "g" * 32,
        f"{{{UUID}",
    ],
}


def count_units(path: Path, **options: Any) -> tuple[int, dict[str, int]]:
    """Return the number of units on the unattended path, and the count of each cause."""
    diagnostics = compute_totals(PLAN, path, is_unattended=True, **options).diagnostics
    return diagnostics.queries["q"].unit_count, diagnostics.causes


@pytest.mark.parametrize("unit_matching", [None, "exact", "normalized"])
@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("unit_type", SPELLINGS)
def test_spellings_of_a_declared_type_are_one_unit_and_other_texts_are_skipped(
    tmp_path: Path, unit_type: Any, file_format: str, unit_matching: Any
) -> None:
    groups, invalid_texts = SPELLINGS[unit_type], INVALID_TEXTS[unit_type]
    units = [*invalid_texts, None, *(text for group in groups for text in group)]
    path = write_table(tmp_path / f"a.{file_format}", {"unit": units, "other": range(len(units))})
    with pytest.raises(
        InputError, match=r"column 'unit': a unit does not parse as the unit_type of releaser\.toml$"
    ):
        compute_totals(PLAN, path, unit_type=unit_type, unit_matching=unit_matching)
    expected = len(groups), {"wrong_type_unit": len(invalid_texts)}
    assert count_units(path, unit_type=unit_type, unit_matching=unit_matching) == expected


@pytest.mark.parametrize("file_format", FORMATS)
def test_each_value_is_judged_whatever_the_type_of_its_column(tmp_path: Path, file_format: str) -> None:
    columns = (
        [7, 8],
        [7.0, None, 7.5, 2.0**60],
        ["8.00", "8.25"],
        [True],
        [str(TIMESTAMP)],
        [[7]],
    )
    for index, column in enumerate(columns):
        write_table(tmp_path / f"{index}.{file_format}", {"unit": column, "other": range(len(column))})
    assert count_units(tmp_path, unit_type="integer") == (2, {"rounded_unit": 1, "wrong_type_unit": 5})


def test_any_16_bytes_of_a_fixed_size_column_are_a_uuid(tmp_path: Path) -> None:
    cells = [UUID, uuid.UUID(bytes=b"contract-0000017")]
    write_table(tmp_path / "a.parquet", {"unit": pa.array([cell.bytes for cell in cells], pa.binary(16))})
    write_table(tmp_path / "b.csv", {"unit": [cell.hex.upper() for cell in cells]})
    assert count_units(tmp_path, unit_type="uuid") == (2, {})


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("options", "units", "unit_count", "unmatched_count"),
    [
        ({"unit_pattern": r"C-\d+|D"}, ["C-1", "D", "c-1", " C-1", "C-1\n", "C-1x", "xD", "", None], 2, 6),
        ({"unit_pattern": r"C-\d+", "unit_matching": "exact"}, ["C-1", "c-1"], 1, 1),
        ({"unit_pattern": r"C-\d+", "unit_matching": "normalized"}, ["C-1", " c-1", "c-2", "d-1"], 2, 1),
        ({"unit_pattern": r"\d\.\d\d", "unit_matching": "normalized"}, ["7.50", "7.5"], 1, 1),
        ({"unit_pattern": r"\d"}, [7.0, 70.0, None], 1, 1),
        ({"unit_pattern": r"\d", "unit_type": "integer"}, ["007", "7", "70"], 1, 1),
        ({"unit_pattern": r"\pL."}, ["合同", "é1", "é", "1é"], 2, 2),
        ({"unit_pattern": "(y+)+"}, ["y" * 4096, "y" * 4095 + "z", "y" * 4097], 1, 2),
    ],
)
def test_pattern_must_match_the_whole_text_of_a_unit(
    tmp_path: Path,
    file_format: str,
    options: dict[str, Any],
    units: list[object],
    unit_count: int,
    unmatched_count: int,
) -> None:
    path = write_table(tmp_path / f"a.{file_format}", {"unit": units, "other": range(len(units))})
    with pytest.raises(InputError, match="column 'unit': a unit does not match the unit_pattern"):
        compute_totals(PLAN, path, **options)
    assert count_units(path, **options) == (unit_count, {"unmatched_unit": unmatched_count})


def test_row_has_only_one_cause_and_bytes_match_no_pattern(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.parquet", {"unit": [b"\xff", b"NA", "é".encode()]})
    assert count_units(path, unit_pattern=".") == (1, {"null_marker_unit": 1, "unmatched_unit": 1})


def test_register_is_read_with_the_declared_type(tmp_path: Path) -> None:
    register = write_table(tmp_path / "register.csv", {"unit": ["007"]})
    path = write_table(tmp_path / "a.parquet", {"unit": [7, 8]})
    assert count_units(path, unit_type="integer", unit_register=register) == (1, {})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("unit_type", "int"),
        *(("unit_pattern", each) for each in ("(", "a)|(b", r"(a)\1", "(?=a)", r"\Qa", "", 7)),
    ],
)
def test_invalid_declaration_is_an_error_before_any_file_is_read(
    tmp_path: Path, name: str, value: Any
) -> None:
    with pytest.raises(InputError, match=f"^{name} "):
        compute_totals(PLAN, tmp_path / "absent", **{name: value})


# The cells of two files, by format, and a pattern for the first. Each pair is also two distinct, valid units.
EXPORTS: dict[str, tuple[tuple[str, object], tuple[str, object], str]] = {
    "epoch milliseconds": (("parquet", TIMESTAMP), ("csv", "1802221323000"), r"\d{4}-.*"),
    "base64": (("parquet", b"C-1"), ("csv", "Qy0x"), r"C-\d+"),
    "grouped digits": (("parquet", 7000), ("csv", "7,000"), r"\d+"),
    "decimal comma": (("parquet", Decimal("7.000")), ("csv", "7,000"), r"\d+"),
    "decimal comma beside text": (("csv", "7"), ("csv", "7,000"), r"\d+"),
    "zero with an exponent": (("parquet", Decimal("0E-9")), ("csv", "0E-9"), r"\d+"),
    "duration in CSV": (("csv", "3600000000"), ("csv", "0 days 01:00:00"), r"\d+"),
    "duration in JSON": (("jsonl", "PT3600S"), ("jsonl", "01:00:00"), r"PT\d+S"),
    "duration in a row part": (
        ("egrows", datetime.timedelta(hours=1)),
        ("egrows", "0 days 01:00:00"),
        r"[\d:]+",
    ),
    "undeclared geometry": (
        ("jsonl", "POINT (1 2)"),
        ("parquet", struct.pack("<BIdd", 1, 1, 1, 2)),
        "POINT.*",
    ),
    "time with an offset": (("parquet", datetime.time(23, 2, 3)), ("csv", "01:02:03+02"), r"[\d:]+"),
    "widened float32": (("csv", "0.1"), ("egrows", 0.10000000149011612), r"0\.\d{1,6}"),
    "nested timestamp": (("egrows", {"id": TIMESTAMP}), ("jsonl", {"id": TIMESTAMP.isoformat()}), "[^T]*"),
    "escapes in two letter cases": (("csv", "\\x4a41"), ("csv", "\\x4A41"), r"\\x[0-9a-f]+"),
    **{
        f"JSON string {text!a}": (("parquet", text), ("csv", json.dumps(text)), '[^"].*')
        for text in ("domain\\user", "b'ab'", "É1😀")
    },
}


@pytest.mark.parametrize("name", EXPORTS)
def test_declaration_keeps_two_exports_of_a_unit_from_counting_twice(tmp_path: Path, name: str) -> None:
    first, second, unit_pattern = EXPORTS[name]
    for index, (file_format, cell) in enumerate((first, second)):
        write_table(tmp_path / f"{index}.{file_format}", {"unit": [cell]})
    assert count_units(tmp_path) == (2, {})
    assert count_units(tmp_path, unit_pattern=unit_pattern) == (1, {"unmatched_unit": 1})
    if unit_pattern == r"\d+":
        assert count_units(tmp_path, unit_type="integer") == (1, {"wrong_type_unit": 1})


@pytest.mark.parametrize(
    ("column", "exported_text"),
    [
        (pa.array([b"\xffAB"]), "/0FC"),
        (pa.array(["\\xff41"]), "\\xFF41"),
        *(
            (pa.array([json.dumps(text)], pa.json_()), json.dumps(text))
            for text in ("domain\\user", "b'ab'", '"a"', "É\n😀", "\\xff41")
        ),
    ],
)
def test_register_keeps_bytes_or_a_json_string_from_counting_twice(
    tmp_path: Path, column: pa.Array, exported_text: str
) -> None:
    register = write_table(tmp_path / "register.parquet", {"unit": column})
    (directory := tmp_path / "day").mkdir()
    write_table(directory / "a.parquet", {"unit": column})
    write_table(directory / "b.csv", {"unit": [exported_text]})
    assert count_units(directory) == (2, {})
    assert count_units(directory, unit_register=register) == (1, {})


def test_pattern_keeps_a_struct_from_counting_again_as_a_partition(tmp_path: Path) -> None:
    write_table(tmp_path / "a.parquet", {"unit": [{"id": 1}]})
    (directory := tmp_path / "unit=%7B%27id%27%3A%201%7D").mkdir()
    write_table(directory / "b.parquet", {"x": [1]})
    assert count_units(tmp_path, unit_pattern=r'\{"id":"\d+"\}') == (1, {"unmatched_unit": 1})


def test_register_keeps_a_rounded_text_from_counting_beside_the_exact_unit(tmp_path: Path) -> None:
    unit = 1234567890123456789
    register = write_table(tmp_path / "register.csv", {"unit": [unit]})
    path = write_table(tmp_path / "a.parquet", {"unit": [str(unit), f"{unit:.4f}"]})
    assert count_units(path) == (2, {})
    assert count_units(path, unit_register=register) == (1, {})
