"""With `unit_register`, only the site's own units contribute."""

import random
import threading
from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import InputError, UnavailableError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.options import ReadOptions, UnitMatching
from egressgate.releaser.scheduling.schedule_metrics import count_skips
from egressgate.releaser.sources.files import FileListing, find_outcome_files
from egressgate.releaser.totals import compute_file_totals, compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, write_table

PLAN = build_plan(Query(name="q", kind="sum", column="x", clip_norm=1000))


@pytest.mark.parametrize("is_unattended", [False, True])
@pytest.mark.parametrize("file_format", FORMATS)
def test_totals_are_those_of_the_registered_rows(
    tmp_path: Path, file_format: str, is_unattended: bool
) -> None:
    generator = random.Random(1)
    registered = generator.sample(range(2000), 1000)
    units = generator.choices(range(2000), k=3000)
    kept = [unit for unit in units if unit in set(registered)]
    register = write_table(
        tmp_path / f"register.{file_format}", {"Unit": [f"{unit}.0" for unit in registered]}
    )
    path = write_table(tmp_path / "a.parquet", {"unit": [*units, None], "x": [*units, 1]})
    totals = compute_totals(PLAN, path, unit_register=register, is_unattended=is_unattended)
    expected = compute_totals(PLAN, write_table(tmp_path / "b.parquet", {"unit": kept, "x": kept}))
    assert (totals.payloads, totals.diagnostics.queries) == (expected.payloads, expected.diagnostics.queries)
    assert count_skips(totals.diagnostics) == {"unregistered_unit": len(units) - len(kept), "null_unit": 1}
    assert "unit_register" in totals.diagnostics.list_warnings()[0]


@pytest.mark.parametrize(("unit_matching", "expected_count"), [(None, 1), ("exact", 1), ("normalized", 3)])
def test_register_follows_unit_matching(
    tmp_path: Path, unit_matching: UnitMatching | None, expected_count: int
) -> None:
    register = write_table(tmp_path / "register.parquet", {"unit": ["C-17", None]})
    path = write_table(tmp_path / "a.parquet", {"unit": ["C-17", "c-17", " C-17", ""], "x": [1] * 4})
    diagnostics = compute_totals(PLAN, path, unit_register=register, unit_matching=unit_matching).diagnostics
    assert diagnostics.queries["q"].used_row_count == expected_count
    assert diagnostics.unregistered_unit_row_count == 4 - expected_count


@pytest.mark.parametrize(("text", "expected_count"), [("unit\nc\n", 0), ("unit\na\nNA\n", 1)])
def test_no_row_of_the_register_holds_a_day_back(tmp_path: Path, text: str, expected_count: int) -> None:
    (register := tmp_path / "register.csv").write_text(text)
    path = write_table(tmp_path / "a.parquet", {"unit": ["a", "b"], "x": [1, 1]})
    totals = compute_totals(PLAN, path, unit_register=register, is_unattended=True)
    assert totals.diagnostics.queries["q"].unit_count == expected_count


@pytest.mark.parametrize(
    ("name", "message"),
    [("absent.csv", "no such file"), ("other.csv", "missing column 'unit'"), ("other.parquet", "unreadable")],
)
def test_missing_or_unreadable_register_is_an_error_even_if_unattended(
    tmp_path: Path, name: str, message: str
) -> None:
    for other_name in ("other.csv", "other.parquet"):
        (tmp_path / other_name).write_text("a\nb\n")
    path = write_table(tmp_path / "a.parquet", {"unit": ["a"], "x": [1]})
    with pytest.raises(InputError, match=f"cannot read unit_register: .*{message}"):
        compute_totals(PLAN, path, unit_register=tmp_path / name, is_unattended=True)


@pytest.mark.parametrize("is_unattended", [False, True])
@pytest.mark.parametrize(
    ("name", "text"), [("a.csv", "unit\n"), ("a.jsonl", ""), ("a.jsonl", '{"unit":null}\n')]
)
def test_register_without_a_unit_is_an_error(
    tmp_path: Path, name: str, text: str, is_unattended: bool
) -> None:
    (register := tmp_path / name).write_text(text)
    path = write_table(tmp_path / "b.parquet", {"unit": ["a"], "x": [1]})
    with pytest.raises(InputError, match="unit_register lists no unit"):
        compute_totals(PLAN, path, unit_register=register, is_unattended=is_unattended)


def test_register_that_is_replaced_while_it_is_read_is_read_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def list_and_replace(location: Path, allow_partial: bool) -> FileListing:
        files = find_outcome_files(location, allow_partial=allow_partial)
        write_table(tmp_path / "next.csv", {"unit": ["a", "b"]}).replace(register)
        monkeypatch.undo()
        return files

    register = write_table(tmp_path / "register.csv", {"unit": ["a"]})
    path = write_table(tmp_path / "a.parquet", {"unit": ["a", "b"], "x": [1, 1]})
    monkeypatch.setattr("egressgate.releaser.register.find_outcome_files", list_and_replace)
    assert compute_totals(PLAN, path, unit_register=register).diagnostics.queries["q"].unit_count == 2


@pytest.mark.parametrize("digest", ["", "0" * 32])
def test_cancelled_reading_does_not_load_the_register(tmp_path: Path, digest: str) -> None:
    write_table(tmp_path / "register.csv", {"unit": [1]})
    (tmp_path / "register.csv.md5").write_text(digest)
    options, cancellation = ReadOptions(unit_register=tmp_path), threading.Event()
    cancellation.set()
    with (
        mock.patch("egressgate.releaser.register.build_hash_set", side_effect=AssertionError),
        pytest.raises(UnavailableError, match="cancelled"),
    ):
        compute_file_totals(encode_plan(PLAN), FileListing(), cancellation=cancellation, options=options)
