"""`seal_outcomes` and `outcomes seal`, on a local disk and in an object store."""

import datetime
import gzip
import itertools
import json
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest

from egressgate.cli.main import run_command
from egressgate.errors import ConflictError, FileChangedError, InputError, UnavailableError
from egressgate.releaser import OutcomeWriter, compute_totals, seal_outcomes, sealing
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.local_store import LocalStore
from egressgate.releaser.stores.marker import Marker, encode_marker
from egressgate.releaser.stores.object_store import ObjectStore
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.writing import local_day, store_day
from tests.support.object_store import StoreRequest, StoreResponse, answer_request, serve_object_store
from tests.unit.releaser.outcomes import FORMATS, write_table
from tests.unit.releaser.test_discovery import PLAN, write_files


@pytest.fixture
def day(tmp_path: Path) -> Path:
    (directory := tmp_path / "bucket/2027-02-10").mkdir(parents=True)
    return directory


@pytest.fixture(params=["local", "store"])
def location(request: pytest.FixtureRequest, tmp_path: Path, day: Path) -> Iterator[str]:
    with serve_object_store(tmp_path) as template:
        yield str(day) if request.param == "local" else template.format(f"bucket/{day.name}")


def count_rows(location: str | Path) -> int:
    diagnostics = compute_totals(PLAN, location).diagnostics
    assert diagnostics.list_warnings() == []
    return diagnostics.row_count


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("row_count", [3, 1500])
def test_well_formed_replacement_of_a_sealed_file_is_refused(
    day: Path, location: str, monkeypatch: pytest.MonkeyPatch, file_format: str, row_count: int
) -> None:
    def write_part(name: str, label: str) -> int:
        columns = {"unit": range(row_count), "label": [label] * row_count}
        return write_table(day / f"{name}.{file_format}", columns).stat().st_size

    for module in ("files", "outcome_file"):
        monkeypatch.setattr(f"egressgate.releaser.sources.{module}.MAX_SMALL_FILE_SIZE_BYTES", 4096)
    size_bytes = write_part("a", "a") + write_part("b", "b")
    report = seal_outcomes(location)
    assert (report.file_count, report.size_bytes, report.warnings) == (2, size_bytes, [])
    assert count_rows(location) == 2 * row_count
    write_part("b", "c")
    with pytest.raises(InputError, match=rf"b\.{file_format}: the file does not match its sha256 checksum"):
        compute_totals(PLAN, location, is_unattended=True)


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("row_count", [3, 150_000])
def test_verifying_a_sealed_object_needs_no_second_download(
    tmp_path: Path, day: Path, monkeypatch: pytest.MonkeyPatch, file_format: str, row_count: int
) -> None:
    def count_bytes(request: StoreRequest) -> None:
        if request.method == "GET" and request.path.endswith(path.name):
            sizes_bytes.append(len(range(path.stat().st_size)[request.byte_slice]))

    monkeypatch.setattr("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)
    path = write_table(day / f"a.{file_format}", {"unit": range(10**9, 10**9 + row_count)})
    seal_outcomes(day)
    sizes_bytes: list[int] = []
    with serve_object_store(tmp_path, count_bytes) as template:
        assert count_rows(template.format(f"bucket/{day.name}")) == row_count
    assert 1 <= sum(sizes_bytes) / path.stat().st_size < 1.2


def test_sealing_again_keeps_the_base_version_and_reports_changes(day: Path, location: str) -> None:
    write_files(day, "a.csv", "k=1/b.csv")
    (marker_path := day / "_SUCCESS").write_text('{"base_version": 3}')
    first_report, first_status = seal_outcomes(location), marker_path.stat()
    assert (seal_outcomes(location), marker_path.stat().st_ctime_ns) == (
        first_report,
        first_status.st_ctime_ns,
    )
    write_files(day, "c.csv")
    report = seal_outcomes(location)
    assert report.base_version == 3 and "such as c.csv" in report.warnings[0]
    assert count_rows(location) == 6
    (day / "a.csv").unlink()
    with pytest.raises(InputError, match=r"a\.csv: the marker lists this file, but it is missing"):
        seal_outcomes(location)


def test_named_files_are_exactly_those_that_are_read(day: Path, location: str) -> None:
    write_files(
        day, "a.csv", "unit=a/_b/part.csv", "a (1).csv", "_temporary/0/b.csv", "job.log", "_started_1"
    )
    (day / "MD5SUMS").write_text(f"{'0' * 32}  /raw/a.csv\n")
    url = f"{location.partition('?')[0]}/a.csv"
    report = seal_outcomes(location, [url, "./a.csv", "unit=a/_b/part.csv", "MD5SUMS"])
    assert report.excluded_files == ["_temporary/0/b.csv", "a (1).csv", "job.log"]
    assert count_rows(location) == 4


def test_named_file_may_have_the_separators_of_windows(day: Path) -> None:
    write_files(day, "a.csv", "k=1/b.csv", "k=1/c.csv", "k=1\\c.csv")
    assert seal_outcomes(day, [".\\a.csv", "k=1\\b.csv", "k=1\\c.csv"]).excluded_files == ["k=1/c.csv"]


def test_files_that_were_left_out_stay_out_when_a_day_is_sealed_again(day: Path) -> None:
    writer = OutcomeWriter(day.parent, datetime.date(2027, 2, 10))
    writer.write_rows([{"unit": "a"}], "first")
    writer.mark_complete()
    write_table(day / "refused.egrows", {"unit": ["b"]})
    with pytest.raises(InputError, match=r"refused\.egrows.*--files-from"):  # It may be a late copy.
        seal_outcomes(day)
    for files in (["first.egrows"], None):
        assert seal_outcomes(day, files).excluded_files == ["refused.egrows"]
    assert count_rows(day) == 1


@pytest.mark.parametrize(
    ("name", "text", "files", "expected_error"),
    [
        ("_temporary/b.csv", "unit\n", None, "hidden or temporary"),
        ("MD5SUMS", f"{'0' * 32}  b.csv", None, "it is missing"),
        ("a.csv.md5", "0" * 32, ["a.csv"], "does not match"),
        ("_delta_log/0.json", "{}", ["a.csv"], "Delta Lake"),
        ("b.log", "", ["b.log"], "unknown format"),
        ("../b.csv", "unit\n", ["../b.csv"], "has no such file"),
        ("b.csv", "unit\n", "a.csv", "not one path"),
    ],
)
def test_refused_day_gets_no_marker(
    day: Path, location: str, name: str, text: str, files: list[str] | None, expected_error: str
) -> None:
    write_files(day, "a.csv")
    write_files(day, name, text=text)
    with pytest.raises(InputError, match=expected_error):
        seal_outcomes(location, files)
    assert not (day / "_SUCCESS").exists()


@pytest.mark.parametrize("file_format", [*FORMATS, "csv.gz"])
def test_equal_files_with_rows_give_a_warning_unless_they_are_named(day: Path, file_format: str) -> None:
    def export_twice(units: list[str]) -> None:
        for index, name in enumerate(names):
            path = write_table(day / name, {"unit": pa.array(units, pa.string())})
            if path.suffix == ".gz":
                path.write_bytes(gzip.compress(path.read_bytes(), mtime=index))

    names = [f"a.{file_format}", f"b.{file_format}"]
    export_twice([])
    assert seal_outcomes(day).warnings == []
    export_twice(["a"])
    assert "same content" in seal_outcomes(day).warnings[0]
    with pytest.raises(InputError, match="same content"):
        compute_totals(PLAN, day)
    assert seal_outcomes(day, names).warnings == []


def test_export_with_its_lines_in_another_order_gives_a_warning(day: Path) -> None:
    write_table(day / "a.csv", {"unit": range(200)})
    write_table(day / "b.csv", {"unit": range(200)[::-1]})
    assert "same content" in seal_outcomes(day).warnings[0]


def test_empty_day_needs_a_marker_or_an_empty_list(location: str) -> None:
    with pytest.raises(InputError, match=r"holds no outcome files|no such file"):
        seal_outcomes(location)
    assert "empty table" in seal_outcomes(location, []).warnings[0]
    assert seal_outcomes(location).file_count == count_rows(location) == 0


def test_day_that_grows_while_it_is_hashed_is_not_sealed(day: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    write_files(day, "a.csv")
    monkeypatch.setattr(sealing, "verify_checksums", lambda _: write_files(day, "b.csv"))
    with pytest.raises(FileChangedError):
        seal_outcomes(day)
    assert not (day / "_SUCCESS").exists()


@pytest.mark.parametrize("step_index", range(4))
def test_part_that_is_confirmed_during_sealing_is_in_the_day(
    location: str, monkeypatch: pytest.MonkeyPatch, step_index: int
) -> None:
    """The part is written before one of the listings or encodings of a marker, which all steps start with."""

    def write_before(function: Callable[..., object]) -> Callable[..., object]:
        def call_function(*arguments: object) -> object:
            if next(step_indexes) == step_index:
                with suppress(ConflictError):
                    confirmed_paths.append(writer.write_rows([{"unit": "b"}]))
            return function(*arguments)

        return call_function

    writer = OutcomeWriter(location.replace("/2027-02-10", ""), datetime.date(2027, 2, 10))
    confirmed_paths, step_indexes = [writer.write_rows([{"unit": "a"}])], itertools.count(-1)
    for module in (local_day, store_day):
        monkeypatch.setattr(module, "encode_marker", write_before(encode_marker))
    for store_type in (LocalStore, ObjectStore):
        monkeypatch.setattr(store_type, "list_files", write_before(store_type.list_files))
    try:
        seal_outcomes(location)
    except FileChangedError:
        seal_outcomes(location)
    monkeypatch.undo()
    assert count_rows(location) == len(confirmed_paths)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("separator", ["\n", "\r\n", "\0"])
def test_command_reads_a_list_as_shells_and_editors_save_it(
    day: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
    encoding: str,
    separator: str,
) -> None:
    write_files(day, "a.csv", "é b.csv", "c.csv", "old.csv")
    monkeypatch.chdir(day.parent)
    monkeypatch.setattr("egressgate.cli.outcomes.prepare_process", lambda: None)
    lines = ["é b.csv", "", f"{day.name}/a.csv", f"{day}/c.csv", ""]
    Path("list").write_bytes(separator.join(lines).encode(encoding))
    assert (
        run_command(["outcomes", "seal", day.name, "--files-from", "list", "--base-version", "2", "--json"])
        == 0
    )
    report = json.loads(capsys.readouterr().out)
    assert (report["file_count"], report["base_version"], report["excluded_files"]) == (3, 2, ["old.csv"])
    assert run_command(["outcomes", "seal", day.name, "--files-from", "absent"]) == 2


@pytest.mark.parametrize("is_writer", [False, True])
def test_exported_files_are_durable_before_their_marker(
    day: Path, monkeypatch: pytest.MonkeyPatch, is_writer: bool
) -> None:
    def record_sync(descriptor: int) -> None:
        if not (day / "_SUCCESS").exists():
            synced_inodes.add(os.fstat(descriptor).st_ino)

    synced_inodes: set[int] = set()
    write_files(day, "a.csv", "k=1/b.csv")
    monkeypatch.setattr(os, "fsync", record_sync)
    if is_writer:
        OutcomeWriter(day.parent, datetime.date(2027, 2, 10)).mark_complete()
    else:
        seal_outcomes(day)
    assert {(day / name).stat().st_ino for name in ("", "a.csv", "k=1", "k=1/b.csv")} <= synced_inodes


@pytest.mark.parametrize("next_call", ["seal", "seal another list", "mark_complete"])
def test_writer_does_not_finish_a_seal_that_failed(tmp_path: Path, day: Path, next_call: str) -> None:
    def refuse_marker(request: StoreRequest) -> StoreResponse | None:
        is_marker = request.method == "PUT" and request.path.endswith("/_SUCCESS")
        return StoreResponse(403) if is_marker and is_failing else None

    write_table(day / "old.csv", {"unit": ["a"]})
    write_table(day / "new.csv", {"unit": ["a", "b"]})
    with serve_object_store(tmp_path, refuse_marker) as template:
        url, is_failing = template.format(f"bucket/{day.name}"), True
        with pytest.raises(InputError):
            seal_outcomes(url, ["new.csv"])
        # A writer of 0.5.0 finishes any pending marker of format 1, with every file.
        assert b'"egressgate_format":2' in (day / "._SUCCESS.pending").read_bytes()
        writer, is_failing = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10)), False
        with pytest.raises(ConflictError):
            writer.write_rows([{"unit": "c"}])
        assert {path.name for path in day.glob("[!.]*")} == {"old.csv", "new.csv"}
        if next_call == "mark_complete":
            writer.mark_complete()
        else:
            seal_outcomes(url, ["new.csv" if next_call == "seal" else "old.csv"])
        assert count_rows(url) == {"seal": 2, "seal another list": 1, "mark_complete": 3}[next_call]
    assert not list(day.glob(".*"))


@pytest.mark.parametrize("is_repeat", [True, False])
def test_write_after_a_failed_seal_changes_no_part(tmp_path: Path, day: Path, is_repeat: bool) -> None:
    def overlap_seal(request: StoreRequest) -> StoreResponse | None:
        if request.method == "PUT" and request.path.endswith(".pending") and not paths:
            paths.append(writer.write_rows([{"unit": "a"}], "a"))
        is_deletion = request.method == "DELETE" and request.path.endswith("b.egrows")
        return StoreResponse(403) if is_deletion else None

    paths: list[object] = []
    with serve_object_store(tmp_path, overlap_seal) as template:
        url = template.format(f"bucket/{day.name}")
        (writer := OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))).write_rows(
            [{"unit": "c"}]
        )
        with pytest.raises(InputError, match="changed while it was read"):
            seal_outcomes(url)
        with pytest.raises(InputError) as error:
            writer.write_rows([{"unit": "a"}], "a" if is_repeat else "b")
        assert isinstance(error.value, ConflictError) != is_repeat  # The next seal takes the repeated rows.
        seal_outcomes(url)
        assert count_rows(url) == 2


@pytest.mark.parametrize("deletion", ["prompt", "refused", "late"])
def test_write_that_overlaps_a_failed_seal_is_refused_only_if_it_is_undone(
    tmp_path: Path, day: Path, monkeypatch: pytest.MonkeyPatch, deletion: str
) -> None:
    def disturb_request(request: StoreRequest) -> StoreResponse | None:
        if request.path.endswith("/b.egrows") and request.method == "PUT" and not list(day.glob(".*pending")):
            if not (day / "_SUCCESS").exists():  # The command created this marker, and then failed.
                (day / "._SUCCESS.pending").write_bytes(encode_marker(Marker(parts=("a.egrows",))))
        elif request.path.endswith("/b.egrows") and request.method == "DELETE":
            if deletion == "late":
                seal_outcomes(url)
            return StoreResponse(403) if deletion == "refused" else None
        return None

    with serve_object_store(tmp_path, disturb_request) as template:
        url = template.format(f"bucket/{day.name}")
        (writer := OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))).write_rows(
            [{"unit": "a"}], "a"
        )
        try:
            writer.write_rows([{"unit": "b"}], "b")
            outcome = "returned"
        except InputError as error:
            outcome = "conflict" if isinstance(error, ConflictError) else "unknown"
        seal_outcomes(url)
        expected = {"prompt": ("conflict", 1), "refused": ("unknown", 2), "late": ("returned", 2)}
        assert (outcome, count_rows(url)) == expected[deletion]


def test_seal_keeps_the_base_version_of_a_concurrent_completion(
    day: Path, location: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    (writer := OutcomeWriter(day.parent, datetime.date(2027, 2, 10))).write_rows([{"unit": "a"}])
    with monkeypatch.context() as patch, pytest.raises(FileChangedError):
        patch.setattr(sealing, "verify_checksums", lambda _: writer.mark_complete(base_version=3))
        seal_outcomes(location)
    assert seal_outcomes(location).base_version == 3


@pytest.mark.parametrize("step_index", range(3))
def test_replacement_that_overlaps_sealing_leaves_a_readable_day(
    tmp_path: Path, day: Path, monkeypatch: pytest.MonkeyPatch, step_index: int
) -> None:
    """It starts before one of the command's listings, and its upload arrives after the marker."""

    def delay_upload(request: StoreRequest) -> None:
        if request.method == "PUT" and request.path.endswith("/a.egrows") and "if-match" in request.headers:
            is_waiting.set()
            assert is_sealed.wait(60)

    def list_files(store: ObjectStore, directory: str) -> list[FileEntry]:
        if next(step_indexes) == step_index:
            replacements.append(executor.submit(writer.write_rows, [{"unit": "b"}, {"unit": "c"}], "a"))
            replacements[0].add_done_callback(lambda _: is_waiting.set())
            assert is_waiting.wait(60)
        return original_list_files(store, directory)

    is_waiting, is_sealed, step_indexes = threading.Event(), threading.Event(), itertools.count()
    replacements: list[Future[object]] = []
    with serve_object_store(tmp_path, delay_upload) as template, ThreadPoolExecutor(1) as executor:
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        writer.write_rows([{"unit": "a"}], "a")
        original_list_files = ObjectStore.list_files
        monkeypatch.setattr(ObjectStore, "list_files", list_files)
        try:
            seal_outcomes(url := template.format(f"bucket/{day.name}"))
        finally:
            is_sealed.set()
        assert isinstance(replacements[0].exception(), ConflictError)
        assert count_rows(url) == 1


@pytest.mark.parametrize("retry_units", ["ab", "abc"])
def test_refused_write_keeps_the_part_that_its_concurrent_retry_confirmed(
    tmp_path: Path, day: Path, retry_units: str
) -> None:
    def delay_reply(request: StoreRequest) -> StoreResponse | None:
        if request.method != "PUT" or not request.path.endswith("/a.egrows") or requests:
            return None
        requests.append(request)
        response = answer_request(tmp_path / request.path, request)
        writer.write_rows([{"unit": unit} for unit in retry_units], "a")
        (day / "._SUCCESS.pending").write_bytes(encode_marker(Marker(parts=())))  # From an earlier listing.
        return response

    requests: list[StoreRequest] = []
    with serve_object_store(tmp_path, delay_reply) as template:
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        with pytest.raises(InputError) as error:
            writer.write_rows([{"unit": "a"}, {"unit": "b"}], "a")
        assert (day / "a.egrows").exists() and not isinstance(error.value, ConflictError)
        seal_outcomes(url := template.format(f"bucket/{day.name}"))
        assert count_rows(url) == len(retry_units)


def test_refused_replacement_restores_a_part_that_the_failed_seal_did_not_list(
    tmp_path: Path, day: Path
) -> None:
    def delay_upload(request: StoreRequest) -> None:
        if request.method == "PUT" and request.path.endswith("/a.egrows") and manifests:
            (day / "._SUCCESS.pending").write_bytes(manifests.pop())

    manifests: list[bytes] = []
    with serve_object_store(tmp_path, delay_upload) as template:
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        writer.write_rows([{"unit": "a"}], "a")
        seal_outcomes(url := template.format(f"bucket/{day.name}"))
        manifest = (day / "_SUCCESS").read_bytes()
        (day / "_SUCCESS").unlink()
        writer.write_rows([{"unit": unit} for unit in "ab"], "a")
        manifests.append(manifest)
        with pytest.raises(ConflictError):
            writer.write_rows([{"unit": unit} for unit in "abc"], "a")
        seal_outcomes(url)
        assert count_rows(url) == 2


@pytest.mark.parametrize("name", [None, "a"])
@pytest.mark.parametrize("is_local", [True, False])
def test_retry_of_a_failed_write_returns_if_the_sealed_day_has_its_rows(
    tmp_path: Path, day: Path, name: str | None, is_local: bool
) -> None:
    def publish_and_fail(*arguments: Any) -> None:
        publish_part(*arguments)
        raise OSError("the reply was lost")

    day_class = local_day.LocalDay if is_local else store_day.StoreDay
    publish_part = day_class.publish_part
    with serve_object_store(tmp_path) as template:
        root = str(day.parent) if is_local else template.format("bucket")
        writer = OutcomeWriter(root, datetime.date(2027, 2, 10))
        with mock.patch.object(day_class, "publish_part", publish_and_fail), pytest.raises(OSError):
            writer.write_rows([{"unit": "a"}], name)
        seal_outcomes(day)
        with pytest.raises(ConflictError):
            writer.write_rows([{"unit": "b"}], name)
        assert (tmp_path / writer.write_rows([{"unit": "a"}], name)).exists()
        with pytest.raises(ConflictError):  # These are further outcomes.
            writer.write_rows([{"unit": "a"}])
        assert count_rows(day) == 1


def test_retry_of_a_part_that_the_sealed_day_excludes_is_refused(day: Path) -> None:
    (writer := OutcomeWriter(day.parent, datetime.date(2027, 2, 10))).write_rows([{"unit": "a"}], "a")
    seal_outcomes(day, [])
    with pytest.raises(ConflictError):
        writer.write_rows([{"unit": "a"}], "a")


def test_root_of_days_may_link_to_sealed_exports(tmp_path: Path) -> None:
    (root := tmp_path / "days").mkdir()
    for index in (1, 2):
        (export := tmp_path / f"run-{index}").mkdir()
        write_table(export / "a.csv", {"unit": range(index)})
        seal_outcomes(export)
        (root / f"2027-02-0{index}").symlink_to(export)
    assert [file.path for file in find_outcome_files(root, window=datetime.date(2027, 2, 2))] == [
        str(export / "a.csv")
    ]


@pytest.mark.parametrize("copies_metadata", [False, True])
def test_repeated_seal_takes_a_copied_part(tmp_path: Path, day: Path, copies_metadata: bool) -> None:
    def serve_metadata(request: StoreRequest) -> StoreResponse | None:
        name = request.path.rpartition("/")[2]
        if request.method == "PUT":
            metadata[name] = [each for each in request.headers.items() if each[0].startswith("x-amz-meta-")]
            return StoreResponse(403) if name == "_SUCCESS" and is_failing else None
        if request.method != "HEAD":
            return None
        response = answer_request(tmp_path / request.path, request)
        return response._replace(headers=(*response.headers, *metadata.get(name, ())))

    metadata = {}
    write_table(day / "a.egrows", {"unit": ["a"]})
    with serve_object_store(tmp_path, serve_metadata) as template:
        url, is_failing = template.format(f"bucket/{day.name}"), True
        with pytest.raises(InputError):
            seal_outcomes(url)
        writer = OutcomeWriter(template.format("source"), datetime.date(2027, 2, 10))
        (tmp_path / writer.write_rows([{"unit": "b"}], "copied")).rename(day / "copied.egrows")
        if not copies_metadata:
            del metadata["copied.egrows"]
        is_failing = False
        seal_outcomes(url)
        assert count_rows(url) == 2


def test_retry_is_not_refused_while_a_refused_write_has_replaced_its_part(tmp_path: Path, day: Path) -> None:
    def publish_and_fail(*arguments: Any) -> None:
        publish_part(*arguments)
        raise OSError("the reply was lost")

    publish_part = store_day.StoreDay.publish_part
    with serve_object_store(tmp_path) as template:
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        with mock.patch.object(store_day.StoreDay, "publish_part", publish_and_fail), pytest.raises(OSError):
            writer.write_rows([{"unit": "a"}])
        writer.mark_complete()
        (path,) = day.glob("*.egrows")
        sealed_data = path.read_bytes()
        write_table(path, {"unit": ["b"]})  # Another write's upload, which that write has yet to undo.
        with pytest.raises(UnavailableError, match="not restored yet"):
            writer.write_rows([{"unit": "a"}])
        path.write_bytes(sealed_data)
        assert writer.write_rows([{"unit": "a"}]).name == path.name


def test_replacement_is_not_refused_while_the_next_seal_would_take_it(tmp_path: Path, day: Path) -> None:
    def overlap_seal(request: StoreRequest) -> StoreResponse | None:
        if request.method != "PUT" or not request.path.endswith("/a.egrows") or not is_replacing:
            return None
        if (day / "_SUCCESS").exists():
            return StoreResponse(403)  # The request would restore the sealed part.
        seal_outcomes(day)
        return None

    rows, is_replacing = [{"unit": "a"}, {"unit": "b"}], False
    with serve_object_store(tmp_path, overlap_seal) as template:
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        writer.write_rows(rows[:1], "a")
        is_replacing = True
        for _ in range(2):
            with pytest.raises(UnavailableError, match="not restored yet"):
                writer.write_rows(rows, "a")
        seal_outcomes(url := template.format(f"bucket/{day.name}"))
        writer.write_rows(rows, "a")
        assert count_rows(url) == 2


@pytest.mark.parametrize("is_same_store", [False, True])
def test_retry_counts_once_beside_an_equal_path_at_another_endpoint(
    tmp_path: Path, day: Path, is_same_store: bool
) -> None:
    def publish_and_fail(*arguments: Any) -> None:
        publish_part(*arguments)
        raise OSError("the reply was lost")

    publish_part, window = store_day.StoreDay.publish_part, datetime.date(2027, 2, 10)
    (tmp_path / "other/bucket").mkdir(parents=True)
    other_root = tmp_path if is_same_store else tmp_path / "other"
    with serve_object_store(tmp_path) as template, serve_object_store(other_root) as other_template:
        writer, other = (OutcomeWriter(each.format("bucket"), window) for each in (template, other_template))
        with mock.patch.object(store_day.StoreDay, "publish_part", publish_and_fail), pytest.raises(OSError):
            writer.write_rows([{"unit": "a"}])
        other.write_rows([{"unit": "a"}])
        if not is_same_store:
            writer.write_rows([{"unit": "a"}])
    assert len(list(day.glob("*.egrows"))) == 1


def test_retry_takes_its_own_name_while_its_failed_upload_is_in_transit(tmp_path: Path, day: Path) -> None:
    def delay_upload(request: StoreRequest) -> StoreResponse | None:
        if request.method != "PUT" or len(uploads) == 2:
            return None
        uploads.append(request)
        if len(uploads) == 1:  # As from another thread, this write fails before the first one does.
            with pytest.raises(InputError):
                OutcomeWriter(template.format("bucket"), window).write_rows(rows)
        return StoreResponse(403)

    uploads, rows, window = list[StoreRequest](), [{"unit": "a"}], datetime.date(2027, 2, 10)
    with serve_object_store(tmp_path, delay_upload) as template:
        writer = OutcomeWriter(template.format("bucket"), window)
        with pytest.raises(InputError):
            writer.write_rows([{"unit": "other"}])
        writer.write_rows(rows)
    answer_request(tmp_path / uploads[1].path, uploads[1])
    assert len(list(day.glob("*.egrows"))) == 1


@pytest.mark.parametrize("is_generator", [False, True])
def test_consumed_iterator_of_files_seals_no_empty_day(day: Path, is_generator: bool) -> None:
    seal_outcomes(day, iter(()))  # A day without files is empty in any case.
    write_table(day / "a.csv", {"unit": ["a"]})
    files = (name for name in ["a.csv"]) if is_generator else iter(["a.csv"])
    seal_outcomes(day, files)
    with pytest.raises(InputError, match="may be consumed"):
        seal_outcomes(day, files)
    assert count_rows(day) == 1
    assert seal_outcomes(day, (name for name in ())).file_count == 0
