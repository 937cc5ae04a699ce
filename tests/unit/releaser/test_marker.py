"""The marker's list of parts, as both commands apply it."""

import datetime
import json
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.releaser.sources.marker import Marker, encode_marker, parse_marker
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import build_vector_plan, compute_values

PLAN = build_vector_plan(2, clip_norm=100)
ROW = {"unit": "a", "x": [1, 2]}


@pytest.fixture
def writer(tmp_path: Path) -> OutcomeWriter:
    writer = OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))
    writer.write_rows([ROW], name="first")
    (writer.directory / "export").mkdir()
    (writer.directory / "export/a.jsonl").write_text(json.dumps(ROW) + "\n")
    (writer.directory / "README").touch()
    writer.mark_complete(3)
    return writer


def test_marker_lists_every_outcome_file(writer: OutcomeWriter, tmp_path: Path) -> None:
    expected = {
        "egressgate_format": 1,
        "base_version": 3,
        "egressgate_parts": ["export/a.jsonl", "first.egrows"],
        "egressgate_sha256": {},
        "egressgate_restored_sha256": {},
    }
    assert json.loads((writer.directory / "_SUCCESS").read_text()) == expected
    (tmp_path / "2027-02-10.jsonl").write_text('{"unit": "b", "x": [10, 10]}\n')
    assert compute_values(PLAN, tmp_path) == {"q": [12, 14]}


@pytest.mark.parametrize("name", ["first.egrows", "export/a.jsonl"])
def test_missing_part_is_refused(writer: OutcomeWriter, name: str) -> None:
    (writer.directory / name).unlink()
    with pytest.raises(InputError, match=f"{name}: the marker lists this file, but it is missing"):
        compute_totals(PLAN, writer.directory)


def test_unlisted_export_is_refused(writer: OutcomeWriter) -> None:
    (writer.directory / "late.csv").write_text("unit,x\n")
    with pytest.raises(InputError, match=r"late\.csv: the marker does not list this file"):
        compute_totals(PLAN, writer.directory)


def test_unlisted_part_of_a_refused_writer_is_left_out_with_a_warning(writer: OutcomeWriter) -> None:
    (writer.directory / "late.egrows").write_bytes((writer.directory / "first.egrows").read_bytes())
    diagnostics = compute_totals(PLAN, writer.directory).diagnostics
    assert diagnostics.row_count == 2
    assert str(writer.directory / "late.egrows") in diagnostics.ignored_files
    assert "the marker does not list" in diagnostics.list_warnings()[0]


@pytest.mark.parametrize("text", ["", "done", '{"egressgate_format":1,"base_version":3}', '{"parts": 7}'])
def test_marker_without_a_list_covers_every_file(writer: OutcomeWriter, text: str) -> None:
    (writer.directory / "_SUCCESS").write_text(text)
    assert compute_values(PLAN, writer.directory) == {"q": [2, 4]}


def test_marker_of_version_0_2_can_be_written_again(writer: OutcomeWriter) -> None:
    (writer.directory / "_SUCCESS").write_text(text := '{"egressgate_format":1,"base_version":3}')
    writer.mark_complete(3)
    assert (writer.directory / "_SUCCESS").read_text() == text


@pytest.mark.parametrize("part_count", [0, 20_000, 30_000])
def test_first_mebibyte_of_any_marker_is_one_that_version_0_2_reads(part_count: int) -> None:
    marker = Marker(base_version=3, parts=tuple(f"{index:032x}.egrows" for index in range(part_count)))
    data = encode_marker(marker)
    assert parse_marker(data) == marker
    fields = json.loads(data[: 2**20])
    assert (fields.get("egressgate_format", 1), fields["base_version"]) == (1, 3)
    for size_bytes in (len(data) // 3, len(data) - 1):
        with pytest.raises(InputError):
            parse_marker(data[:size_bytes])


def test_completed_day_without_files_is_an_empty_table(tmp_path: Path) -> None:
    (writer := OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))).mark_complete()
    assert compute_values(PLAN, writer.directory) == {"q": [0, 0]}
