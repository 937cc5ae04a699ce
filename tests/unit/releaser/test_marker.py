"""The marker's list of parts, as both commands apply it."""

import datetime
import hashlib
import json
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.local_store import LocalStore
from egressgate.releaser.stores.marker import Marker, encode_marker, parse_marker
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import build_vector_plan, compute_values

PLAN = build_vector_plan(2, clip_norm=100)
ROW = {"unit": "a", "x": [1, 2]}
PARTITIONED_PARTS = ("k=a/n=1/part.jsonl", "k=b/n=1/other.jsonl", "k=b/n=1/part.jsonl")
ARGUMENT_PATTERNS = ["k=*", "k=*/n=*", "k=*/n=*/*"]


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
    contents = {name: (writer.directory / name).read_bytes() for name in ("export/a.jsonl", "first.egrows")}
    expected = {
        "egressgate_format": 1,
        "base_version": 3,
        "egressgate_parts": ["export/a.jsonl", "first.egrows"],
        "egressgate_size_bytes": {name: len(data) for name, data in contents.items()},
        "egressgate_sha256": {name: hashlib.sha256(data).hexdigest() for name, data in contents.items()},
        "egressgate_excluded": None,
        "egressgate_restored_sha256": {},
        "egressgate_named_files": False,
    }
    assert json.loads((writer.directory / "_SUCCESS").read_text()) == expected
    (tmp_path / "2027-02-10.jsonl").write_text('{"unit": "b", "x": [10, 10]}\n')
    assert compute_values(PLAN, tmp_path) == {"q": [12, 14]}


@pytest.mark.parametrize("name", ["first.egrows", "export/a.jsonl"])
def test_missing_part_is_refused(writer: OutcomeWriter, name: str) -> None:
    (writer.directory / name).unlink()
    with pytest.raises(InputError, match=f"{name}: the marker lists this file, but it is missing"):
        compute_totals(PLAN, writer.directory)


def test_unlisted_export_is_left_out_of_a_manifest_and_refused_by_a_bare_list(writer: OutcomeWriter) -> None:
    (writer.directory / "late.csv").write_text('unit,x\nb,"[1,1]"\n')
    diagnostics = compute_totals(PLAN, writer.directory).diagnostics
    assert diagnostics.row_count == 2 and diagnostics.list_warnings()[0].startswith("unlisted_file")
    (writer.directory / "_SUCCESS").write_text('{"egressgate_parts": ["./export/a.jsonl", "first.egrows"]}')
    with pytest.raises(InputError, match=r"late\.csv: the marker does not list this file"):
        compute_totals(PLAN, writer.directory)


def test_unlisted_part_of_a_refused_writer_is_left_out_with_a_warning(writer: OutcomeWriter) -> None:
    (writer.directory / "late.egrows").write_bytes((writer.directory / "first.egrows").read_bytes())
    diagnostics = compute_totals(PLAN, writer.directory).diagnostics
    assert diagnostics.row_count == 2
    assert str(writer.directory / "late.egrows") in diagnostics.ignored_files
    assert "the marker does not list" in diagnostics.list_warnings()[0]


@pytest.mark.parametrize("text", ["", '{"egressgate_format":1,"base_version":3}', '{"parts": 7}'])
def test_marker_without_a_list_covers_every_file(writer: OutcomeWriter, text: str) -> None:
    (writer.directory / "_SUCCESS").write_text(text)
    assert compute_values(PLAN, writer.directory) == {"q": [2, 4]}


def test_marker_of_version_0_2_can_be_written_again(writer: OutcomeWriter) -> None:
    (writer.directory / "_SUCCESS").write_text(text := '{"egressgate_format":1,"base_version":3}')
    writer.mark_complete(3)
    assert (writer.directory / "_SUCCESS").read_text() == text


@pytest.mark.parametrize(
    "text", ["done", "{'egressgate_parts': ['b.csv']}", '["a.csv"]', '{"base_version": "3"}']
)
@pytest.mark.parametrize("name", ["", "first.egrows"])
def test_marker_that_is_neither_empty_nor_valid_is_refused(
    writer: OutcomeWriter, text: str, name: str
) -> None:
    (writer.directory / "_SUCCESS").write_text(text)
    with pytest.raises(InputError, match="_SUCCESS must be empty, or JSON"):
        compute_totals(PLAN, writer.directory / name)


def test_stored_marker_with_a_padded_head_is_read() -> None:
    marker = Marker(base_version=3, parts=tuple(f"{index:032x}.egrows" for index in range(30_000)))
    data = b'{"egressgate_continued":true,"base_version":3}'.ljust(2**20) + encode_marker(marker)
    assert parse_marker(data) == parse_marker(encode_marker(marker)) == marker
    for size_bytes in (len(data) // 3, len(data) - 1):
        with pytest.raises(InputError):
            parse_marker(data[:size_bytes])


def test_completed_day_without_files_is_an_empty_table(tmp_path: Path) -> None:
    (writer := OutcomeWriter(tmp_path, datetime.date(2027, 2, 10))).mark_complete()
    assert compute_values(PLAN, writer.directory) == {"q": [0, 0]}


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be", "utf-32"])
def test_marker_in_another_encoding_is_refused(writer: OutcomeWriter, encoding: str) -> None:
    (writer.directory / "_SUCCESS").write_text('{"egressgate_parts": ["missing.csv"]}', encoding=encoding)
    with pytest.raises(InputError, match="in UTF-8"):
        compute_totals(PLAN, writer.directory)


def test_named_file_that_is_not_listed_is_refused(writer: OutcomeWriter) -> None:
    (path := writer.directory / "stale.csv").write_text("unit,x\n")
    with pytest.raises(InputError, match=r"stale\.csv: the marker does not list this file.*seal"):
        compute_totals(PLAN, [writer.directory / "first.egrows", path])


@pytest.mark.parametrize("template", ["{day}/{name}", "{link}/{name}", "file://{day}//{name}"])
def test_named_late_part_is_left_out(writer: OutcomeWriter, tmp_path: Path, template: str) -> None:
    (link := tmp_path / "latest").symlink_to(day := writer.directory)
    (day / "late.egrows").write_bytes((day / "first.egrows").read_bytes())
    locations = [template.format(day=day, link=link, name=name) for name in ("late.egrows", "first.egrows")]
    diagnostics = compute_totals(PLAN, [*locations, day / "export"]).diagnostics
    assert diagnostics.row_count == 2
    assert "the marker does not list" in diagnostics.list_warnings()[0]
    with pytest.raises(InputError, match="the marker lists none of the named parts"):
        compute_totals(PLAN, locations[0], allow_partial=True)


@pytest.fixture
def partitioned_day(tmp_path: Path) -> Path:
    day, lines = tmp_path / "day", []
    for name in PARTITIONED_PARTS:
        (path := day / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(ROW | {"unit": name}) + "\n")
        lines.append(f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {name}\n")
    (day / "SHA256SUMS").write_text("".join(lines))
    (day / "_SUCCESS").write_bytes(encode_marker(Marker(base_version=3, parts=PARTITIONED_PARTS)))
    (tmp_path / "_SUCCESS").write_bytes(encode_marker(Marker(base_version=2, parts=())))  # Never applies.
    return day


@pytest.mark.parametrize("pattern", ARGUMENT_PATTERNS)
def test_named_partitions_have_the_base_version_of_their_day(partitioned_day: Path, pattern: str) -> None:
    assert find_outcome_files(partitioned_day.glob(pattern)).choose_base_version(None) == 3


@pytest.mark.parametrize("pattern", ARGUMENT_PATTERNS)
@pytest.mark.parametrize("is_link", [False, True])
@pytest.mark.parametrize("expected_error", ["it is missing", "does not list", "does not match"])
def test_named_partitions_are_checked_like_their_day(
    partitioned_day: Path, tmp_path: Path, pattern: str, is_link: bool, expected_error: str
) -> None:
    partition = partitioned_day / "k=b"
    if is_link:
        partition.symlink_to(partition.rename(tmp_path / "volume"))
    assert compute_totals(PLAN, sorted(partitioned_day.glob(pattern))).diagnostics.row_count == 3
    if expected_error == "it is missing":
        (partition / "n=1/part.jsonl").unlink()
    else:
        name = "stale.jsonl" if expected_error == "does not list" else "part.jsonl"
        (partition / "n=1" / name).write_text(json.dumps(ROW) + "\n")
    with pytest.raises(InputError, match=expected_error):
        compute_totals(PLAN, sorted(partitioned_day.glob(pattern)))


@pytest.mark.parametrize("name", ["k=a", "k=b/n=1/part.jsonl"])
def test_subset_of_a_complete_day_needs_allow_partial(partitioned_day: Path, name: str) -> None:
    with pytest.raises(InputError, match=r"no argument includes it.*--allow-partial"):
        compute_totals(PLAN, partitioned_day / name)
    diagnostics = compute_totals(PLAN, partitioned_day / name, allow_partial=True).diagnostics
    assert diagnostics.row_count == 1 and diagnostics.list_warnings()[0].startswith("partial_day")


@pytest.mark.parametrize("readable_names", [("k=a",), ("k=a", "_SUCCESS")])
def test_named_partition_needs_no_permission_for_its_day(
    partitioned_day: Path, monkeypatch: pytest.MonkeyPatch, readable_names: tuple[str, ...]
) -> None:
    def find_permitted_file(store: LocalStore, path: str) -> FileEntry | None:
        if not path.startswith(tuple(f"{partitioned_day}/{name}" for name in readable_names)):
            raise PermissionError(path)
        return find_file(store, path)

    find_file = LocalStore.find_file
    monkeypatch.setattr(LocalStore, "find_file", find_permitted_file)
    totals = compute_totals(PLAN, partitioned_day / "k=a", allow_partial="_SUCCESS" in readable_names)
    assert totals.diagnostics.row_count == 1


def test_named_partitions_lack_a_file_of_the_checksum_list(partitioned_day: Path) -> None:
    (partitioned_day / "_SUCCESS").write_text("")
    (partitioned_day / PARTITIONED_PARTS[-1]).unlink()
    with pytest.raises(InputError, match="it is missing"):
        compute_totals(PLAN, sorted(partitioned_day.glob("k=*")))


def test_named_subdirectory_that_is_no_partition_is_checked_like_its_day(writer: OutcomeWriter) -> None:
    (writer.directory / "export/stale.csv").write_text("unit,x\n")
    with pytest.raises(InputError, match="does not list"):
        compute_totals(PLAN, writer.directory / "export")
