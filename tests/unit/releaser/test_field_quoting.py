"""The header and `field_quoting` decide whether a file has quoting. No row does."""

from pathlib import Path
from typing import Any

import pytest

from egressgate.errors import InputError
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan

QUERY = Query(name="q", kind="sum", column="x", clip_norm=1024)
HEADER = "unit,x,note\n"
# One row with a quoted cell of three lines, or three rows with two stray quotes.
AMBIGUOUS_ROWS = 'a,1,"as agreed\nb,2,\nc,4,a margin of 5"\n'
LONG_TEXT = "y" * MAX_ROW_SIZE_BYTES

pytestmark = pytest.mark.parametrize("delimiter", ["\t", "|"], ids=["tab", "bar"])


def compute_total(directory: Path, text: str, delimiter: str, **options: Any) -> float:
    (directory / "a.txt").write_text(text.replace(",", delimiter))
    return decode_values(QUERY, compute_totals(build_plan(QUERY), directory, **options).payloads["q"])[0]


@pytest.mark.parametrize("is_unattended", [False, True])
@pytest.mark.parametrize(("field_quoting", "expected_total"), [("rfc4180", 1), ("none", 7)])
def test_declared_dialect_decides_what_a_quote_encloses(
    tmp_path: Path, delimiter: str, field_quoting: str, expected_total: int, is_unattended: bool
) -> None:
    options = {"field_quoting": field_quoting, "is_unattended": is_unattended}
    assert compute_total(tmp_path, HEADER + AMBIGUOUS_ROWS, delimiter, **options) == expected_total


@pytest.mark.parametrize("rows", ["", "a,1,\n", AMBIGUOUS_ROWS])
def test_unattended_pass_needs_a_declaration_whatever_the_rows(
    tmp_path: Path, delimiter: str, rows: str
) -> None:
    with pytest.raises(InputError, match="set field_quoting"):
        compute_total(tmp_path, HEADER + rows, delimiter, is_unattended=True)


def test_attended_pass_needs_a_declaration_only_for_ambiguous_rows(tmp_path: Path, delimiter: str) -> None:
    assert compute_total(tmp_path, HEADER + 'a,1,"two\nlines"\nb,2,\n', delimiter) == 3
    with pytest.raises(InputError, match=r"line 2: .* set field_quoting"):
        compute_total(tmp_path, HEADER + AMBIGUOUS_ROWS, delimiter)


def test_quoted_header_needs_no_declaration(tmp_path: Path, delimiter: str) -> None:
    assert compute_total(tmp_path, 'unit,"x",note\n' + AMBIGUOUS_ROWS, delimiter, is_unattended=True) == 1


@pytest.mark.parametrize(
    ("rows", "expected_total"),
    [
        (f'a,1,"{LONG_TEXT}\nb,2,\nc,4,5"\n', 6),
        (f'a,1,"text\nd,8,{LONG_TEXT * 2}\nb,2,\nc,4,5"\n', 7),
        ('a,1,"text' + f"\nd,1,{LONG_TEXT[: 2**20]}" * 32, 33),
        ('a,1,\n"b,2,"open', 3),
    ],
    ids=["in an oversized row", "before an oversized row", "before many rows", "at the end"],
)
def test_quote_hides_no_row_of_a_file_without_quoting(
    tmp_path: Path, delimiter: str, rows: str, expected_total: int
) -> None:
    total = compute_total(tmp_path, HEADER + rows, delimiter, field_quoting="none", is_unattended=True)
    assert total == expected_total
