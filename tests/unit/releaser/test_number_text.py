"""Numbers and vectors that are stored as text."""

import math
import random
from decimal import Decimal
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.options import DecimalMark
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.layout import ValueColumn
from egressgate.releaser.sums.numbers import encode_numbers
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, build_vector_plan, compute_values, write_row_part


def generate_number(generator: random.Random) -> str:
    value = generator.gauss() * 10 ** generator.randint(-12, 25)
    midpoint = (Decimal(value) + Decimal(math.nextafter(value, math.inf))) / 2
    digits = "".join(generator.choices("0123456789", k=generator.randint(1, 24)))
    index = generator.randint(1, len(digits))
    return generator.choice(
        (
            repr(value),
            f"{generator.randrange(2**52, 2**53)}.5{'0' * 900}{generator.randrange(2)}",
            f"{midpoint:.{generator.randint(15, 20)}e}",
            f"{generator.randrange(2**52, 2**53)}.5",
            str(generator.randrange(2**53, 2**65)),
            f"{digits[:index]}.{digits[index:]}e{generator.randint(-30, 30)}",
            f"-0.{'0' * index}{digits}",
            f"{digits}E{generator.randint(-400, 400):+}",
        )
    )


def read_first_cell(cells: list[str]) -> tuple[int, list[str]]:
    rows = encode_numbers(pa.array(cells), ValueColumn("x", max_length=2**16), [])
    status = rows.statuses[0] if rows.statuses else 0
    return status, [] if status else list(map(repr, rows.elements[: rows.get_offset(1)]))


def test_every_value_is_correctly_rounded() -> None:
    generator = random.Random(1)
    numbers = [generate_number(generator) for _ in range(50_000)]
    cells = [f"[{', '.join(numbers)}]"]
    expected = (0, [repr(float(number)) for number in numbers])
    assert read_first_cell(cells) == read_first_cell([*cells, "not plain"]) == expected


@settings(derandomize=True, max_examples=1000, deadline=None)
@given(st.lists(st.sampled_from([*"[],, -+.eE0111", "12345678", "1.5", "9" * 70]), max_size=7).map("".join))
def test_how_a_vector_is_parsed_does_not_depend_on_other_rows(text: str) -> None:
    assert read_first_cell([text, "1"]) == read_first_cell([text, "not plain"])


def test_null_cell_of_a_slice_has_no_elements() -> None:
    rows = encode_numbers(pa.array(["[9]", "[1,2]", None, "3"])[1:], ValueColumn("x", max_length=2**16), [])
    assert [list(rows.elements[rows.get_offset(row) : rows.get_offset(row + 1)]) for row in range(3)] == [
        [1, 2],
        [],
        [3],
    ]
    assert rows.statuses == bytes([0, 1, 0])


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        *((text, [1, 0.5]) for text in ("{1,.5}", "[1.  0.5]", "+1;5e-1", '["true", " 0.5\u00a0"]')),
        *((text, RowStatus.NULL_VALUE) for text in ("", "[]", "null", "N/A")),
        *((text, RowStatus.NON_FINITE) for text in ("[null]", "1,", "[1, -Infinity]", "NaN", ",")),
        *((text, RowStatus.NOT_A_NUMBER) for text in ("[1, 2 3]", "-", "-true", "1e", ".", "[[1],[2]]")),
        ("1,2,3", RowStatus.WRONG_LENGTH),
    ],
)
def test_vector_cell_has_its_values_or_its_cause(text: str, expected: list[float] | RowStatus) -> None:
    rows = encode_numbers(pa.array([text]), ValueColumn("x", max_length=2), [])
    values = list(rows.elements[: rows.get_offset(1)])
    usable_values = values if all(map(math.isfinite, values)) else RowStatus.NON_FINITE
    assert (rows.statuses[0] if rows.statuses else usable_values) == expected


@pytest.mark.parametrize("text", [",", "1,", "1 "])
def test_long_cell_takes_no_more_memory_than_its_dimension(text: str) -> None:
    rows = encode_numbers(pa.array([text * 2**20, "1,2"]), ValueColumn("x", max_length=2), [])
    assert len(rows.elements) == 4
    assert list(rows.elements[rows.get_offset(1) : rows.get_offset(2)]) == [1, 2]


@pytest.mark.parametrize("list_type", [pa.list_(pa.string()), pa.list_(pa.string(), 2)])
def test_unusable_element_of_a_list_of_texts_skips_only_its_row(list_type: pa.DataType) -> None:
    cells = pa.array([["9", "9"], ["1", None], None, ["a", "b"], ["3", "4"]], list_type)[1:]
    rows = encode_numbers(cells, ValueColumn("x", max_length=2), [])
    assert rows.statuses == bytes([0, RowStatus.NULL_VALUE, RowStatus.NOT_A_NUMBER, 0])
    assert math.isnan(rows.elements[1])
    assert list(rows.elements[rows.get_offset(3) : rows.get_offset(4)]) == [3, 4]


@pytest.mark.parametrize(
    ("delimiter", "decimal_mark", "cell", "expected"),
    [
        *((";", None, cell, 1.5) for cell in ("1,5", "1,5000", "1.500", "1,500e0")),
        (";", None, "0,125", 0.125),
        (";", None, "-1000,125", -1000.125),
        (";", None, "1,500", None),
        (";", None, "1.000,5", None),
        (";", ".", "1,5", None),
        (",", None, '"1,5"', None),
        (",", ",", '"1,500"', 1.5),
        (";", ",", "1.500", None),
    ],
)
def test_decimal_mark_follows_the_header_and_the_option(
    tmp_path: Path, delimiter: str, decimal_mark: DecimalMark | None, cell: str, expected: float | None
) -> None:
    query = Query(name="q", kind="sum", column="x", clip_norm=1024)
    (tmp_path / "a.csv").write_text("unit;x\nb;0\n")
    (tmp_path / "b.csv").write_text(f"unit{delimiter}x\na{delimiter}{cell}\n")
    totals = compute_totals(build_plan(query), tmp_path, decimal_mark=decimal_mark, is_unattended=True)
    assert list(decode_values(query, totals.payloads["q"])) == [expected or 0]
    assert totals.diagnostics.causes == ({} if expected else {"display_format": 1})


def test_integer_with_a_decimal_comma_is_the_same_unit_and_label(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("unit;label\n7;1\n7,0;1\n8;1,00\n9;1,5\n")
    plan = build_plan(Query(name="q", kind="count", where={"label": (1,)}, clip_norm=1))
    assert compute_values(plan, tmp_path) == {"q": [2]}


def test_booleans_of_postgresql_are_labels_and_values(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("unit,x\na,t\nb,t\nc,f\n")
    plan = build_plan(
        Query(name="labels", kind="histogram", column="x", categories=(True, False), clip_norm=1),
        Query(name="sum", kind="sum", column="x", clip_norm=1),
    )
    assert compute_values(plan, tmp_path) == {"labels": [2, 1], "sum": [2]}


@pytest.mark.parametrize("cell", [math.nan, -math.inf, np.float32("nan"), np.float64("inf"), Decimal("NaN")])
def test_non_finite_value_of_write_rows_is_counted_as_such(tmp_path: Path, cell: object) -> None:
    plan = build_plan(Query(name="sum", kind="sum", column="y", clip_norm=1), *build_vector_plan(1).queries)
    write_row_part(tmp_path / "a.egrows", [{"unit": "a", "x": [cell], "y": cell}, {"unit": "b"}])
    for diagnostics in compute_totals(plan, tmp_path).diagnostics.queries.values():
        assert diagnostics.skipped_rows == {"null_value": 1, "non_finite": 1}


def test_vector_that_is_stored_as_text_leaves_the_other_vectors_packed(tmp_path: Path) -> None:
    cells = [[0.25] * 8, [math.nan] * 8, [1] * 8, "text", None, [0.5] * 8, [0.5] * 9]
    write_row_part(tmp_path / "a.egrows", [{"unit": unit, "x": cell} for unit, cell in enumerate(cells)])
    with mock.patch("egressgate.releaser.readers.row_parts._format_vectors", side_effect=AssertionError):
        assert compute_values(build_vector_plan(8, clip_norm=4), tmp_path) == {"q": [1.75] * 8}
