"""A store that fails, stalls or answers in part gives the right totals or an error."""

import asyncio
import datetime
import gzip
import itertools
import re
import subprocess
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import FileChangedError, InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sources.day_directories import DayDirectories
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores import object_store
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.locations import resolve_location
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from egressgate.transport import store_urls
from tests.support.object_store import (
    CONNECTION_RESET,
    Interceptor,
    StoreRequest,
    StoreResponse,
    answer_request,
    describe_object,
    serve_object_store,
)
from tests.unit.releaser.outcomes import build_plan, write_table

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))
WINDOW = datetime.date(2027, 2, 10)
TIMEOUT_SECONDS = 60
DATA = b"unit\na\nb\n"
UUID = "9b26e3bf-5b3b-4bea-9a6b-8c5601b38b6a"


@pytest.fixture
def root(tmp_path: Path) -> Path:
    (tmp_path / "bucket/day").mkdir(parents=True)
    (tmp_path / "bucket/day/a.csv").write_bytes(DATA)
    return tmp_path


def count_rows(root: Path, intercept: Interceptor, query: str = "") -> int:
    with serve_object_store(root, intercept) as template:
        return compute_totals(PLAN, template.format("bucket/day") + query).diagnostics.row_count


def replace_listing(objects: dict[str, bytes]) -> Interceptor:
    body = f"<ListBucketResult>{''.join(map(describe_object, objects, objects.values()))}</ListBucketResult>"
    return lambda request: (
        StoreResponse(200, body.encode()) if request.query.get("prefix") == "day/" else None
    )


def test_table_check_passes_if_it_is_forbidden_but_not_if_it_fails(root: Path) -> None:
    def answer_check(request: StoreRequest) -> StoreResponse | None:
        return response if request.query.get("prefix") == "_delta_log/" else None

    response = StoreResponse(403, b"AccessDenied")
    assert count_rows(root, answer_check) == 2
    response = StoreResponse(200, b"<ListBucketResult><Contents><Key>_delta")
    with pytest.raises(InputError, match="cannot check whether bucket/_delta_log"):
        count_rows(root, answer_check)


def test_full_page_without_a_continuation_token_is_accepted_only_if_no_key_follows(root: Path) -> None:
    def list_first_page(request: StoreRequest) -> StoreResponse | None:
        return None if "start-after" in request.query else answer_listing(request)

    answer_listing = replace_listing({f"day/b{index:03}.csv": DATA for index in range(1000)})
    with serve_object_store(root, list_first_page) as template:
        assert len(find_outcome_files(template.format("bucket/day"))) == 1000
    (root / "bucket/day/c.csv").write_bytes(DATA)
    with serve_object_store(root, list_first_page) as template:
        assert len(find_outcome_files(template.format("bucket/day"))) == 1001
    with pytest.raises(InputError, match="the listing ended after 1000 keys"):
        count_rows(root, answer_listing)


def test_modification_time_of_an_object_is_that_of_the_listing(root: Path) -> None:
    (root / "bucket/day").rename(root / f"bucket/{WINDOW}")
    time_seconds = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC).timestamp()
    with serve_object_store(root) as template:
        directories = DayDirectories(template.format("bucket"))
        assert directories.has_modification(WINDOW, time_seconds - 1, time_seconds + 1)
        assert not directories.has_modification(WINDOW, time_seconds + 1, time_seconds + 9)


def test_listing_that_lacks_the_marker_is_refused(root: Path) -> None:
    (root / "bucket/day/_SUCCESS").touch()
    with pytest.raises(InputError, match="the listing lacks _SUCCESS"):
        count_rows(root, replace_listing({"day/a.csv": DATA}))


def test_object_that_was_empty_in_the_listing_is_not_taken_for_a_directory(root: Path) -> None:
    (root / "bucket/day/b.csv").write_text("unit\nc\n")
    with pytest.raises(FileChangedError, match=r"b\.csv"):
        count_rows(root, replace_listing({"day/a.csv": DATA, "day/b.csv": b""}))


@pytest.mark.parametrize("is_directory", [True, False])
def test_empty_object_is_a_directory_if_its_metadata_says_so(root: Path, is_directory: bool) -> None:
    def add_metadata(request: StoreRequest) -> StoreResponse | None:
        if request.path != "bucket/day/verdict=late":
            return None
        headers = answer_request(root / request.path, request).headers
        return StoreResponse(200, headers=(*headers, ("x-amz-meta-hdi_isfolder", str(is_directory).lower())))

    (root / "bucket/day/verdict=late").touch()
    if is_directory:
        assert count_rows(root, add_metadata) == 2
    else:
        with pytest.raises(InputError, match="unknown format"):
            count_rows(root, add_metadata)


def test_root_without_objects_is_reported_as_empty(root: Path) -> None:
    with serve_object_store(root) as template, pytest.raises(InputError, match="has no object yet"):
        DayDirectories(template.format("bucket/absent")).check_root()


def test_invalid_key_of_one_day_does_not_fail_the_root_directory(root: Path) -> None:
    with serve_object_store(root, replace_listing({"day/2020-01-01//a.csv": DATA})) as template:
        DayDirectories(template.format("bucket/day")).check_root()
        with pytest.raises(InputError, match=r"2020-01-01//a\.csv"):
            find_outcome_files(template.format("bucket/day"))


@pytest.mark.parametrize("is_table", [False, True])
def test_invalid_key_under_metadata_does_not_decide_the_table_check(root: Path, is_table: bool) -> None:
    def list_invalid_key(request: StoreRequest) -> StoreResponse | None:
        body = f"<ListBucketResult>{describe_object('metadata//a.json', DATA)}</ListBucketResult>"
        is_listed = request.query.get("prefix") == "metadata/" and "start-after" not in request.query
        return StoreResponse(200, body.encode()) if is_listed else None

    (root / "bucket/day").rename(root / "bucket/data")
    (root / "bucket/metadata").mkdir()
    (root / "bucket/metadata" / ("v1.metadata.json" if is_table else "b.json")).write_bytes(DATA)
    with serve_object_store(root, list_invalid_key) as template:
        if is_table:
            with pytest.raises(InputError, match="Iceberg"):
                find_outcome_files(template.format("bucket/data"))
        else:
            assert len(find_outcome_files(template.format("bucket/data"))) == 1


def test_signal_handler_writes_while_the_request_loop_starts(root: Path) -> None:
    script = """
import datetime, signal, sys
from egressgate.releaser import OutcomeWriter
writer = OutcomeWriter(sys.argv[1], datetime.date(2027, 2, 10))
def interrupt_start(frame, *_):
    if frame.f_globals["__name__"] == "uvloop":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGTERM)
signal.signal(signal.SIGTERM, lambda *_: writer.write_rows([{"unit": "b"}]))
sys.setprofile(interrupt_start)
writer.write_rows([{"unit": "a"}])
"""
    with serve_object_store(root) as template:
        command = [sys.executable, "-c", script, template.format("bucket")]
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)
    assert compute_totals(PLAN, root / f"bucket/{WINDOW}").diagnostics.row_count == 2


def test_exit_handler_completes_a_day_with_a_replaced_part(root: Path) -> None:
    script = """
import atexit, datetime, sys
from egressgate.releaser import OutcomeWriter
writer = OutcomeWriter(sys.argv[1], datetime.date(2027, 2, 10))
for unit in "ab":
    writer.write_rows([{"unit": unit}], name="part")
atexit.register(writer.mark_complete)
"""
    with serve_object_store(root) as template:
        command = [sys.executable, "-c", script, template.format("bucket")]
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)
    assert (root / f"bucket/{WINDOW}/_SUCCESS").exists()


@mock.patch.dict(
    store_urls._BACKOFF, dict.fromkeys(("init_backoff", "max_backoff"), datetime.timedelta(milliseconds=1))
)
def test_only_the_time_limits_the_retries(root: Path) -> None:
    def refuse_downloads(request: StoreRequest) -> StoreResponse | None:
        return StoreResponse(503) if request.path.endswith("a.csv") and next(indexes) < 60 else None

    indexes = itertools.count()
    assert count_rows(root, refuse_downloads) == 2


@mock.patch.object(store_urls, "_MIN_READ_TIMEOUT_SECONDS", 2)
def test_body_that_stalls_after_the_retry_limit_is_requested_again(root: Path) -> None:
    def stall_first_download(request: StoreRequest) -> StoreResponse:
        is_stalled = request.path.endswith("a.csv") and next(indexes) == 0
        return answer_request(root / request.path, request)._replace(
            byte_interval_seconds=TIMEOUT_SECONDS * is_stalled
        )

    indexes = itertools.count()
    with mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1):
        assert count_rows(root, stall_first_download, "&retry_limit_seconds=1") == 2
    assert next(indexes) >= 2


@mock.patch.object(store_urls, "_REQUEST_TIMEOUT_SECONDS", 0.01)
def test_download_that_makes_progress_has_no_total_timeout(root: Path) -> None:
    def answer_slowly(request: StoreRequest) -> StoreResponse:
        return answer_request(root / request.path, request)._replace(byte_interval_seconds=0.02)

    with serve_object_store(root, answer_slowly) as template:
        store, path = resolve_location(template.format("bucket/day/a.csv") + "&retry_limit_seconds=0")
        assert store.read_file(store.find_file(path)) == DATA


@mock.patch.object(object_store, "_UPLOAD_HEDGE_DELAY_SECONDS", 0)
def test_upload_without_a_reply_is_repeated(root: Path) -> None:
    def stall_first_upload(request: StoreRequest) -> None:
        if request.method == "PUT" and next(indexes) == 0:
            timeouts.append(not is_finished.wait(TIMEOUT_SECONDS))

    indexes, is_finished, timeouts = itertools.count(), threading.Event(), []
    with serve_object_store(root, stall_first_upload) as template:
        path = OutcomeWriter(template.format("bucket"), WINDOW).write_rows([])
        assert (root / path).exists() and not timeouts
        is_finished.set()


@pytest.mark.parametrize("operation", ["release", "dry_run", "serve"])
def test_cancelled_operation_leaves_no_thread_waiting_for_the_store(root: Path, operation: str) -> None:
    def stall_request(_: StoreRequest) -> None:
        has_request.set()
        timeouts.append(not is_finished.wait(TIMEOUT_SECONDS))

    async def start_and_cancel(url: str) -> None:
        if operation == "serve":
            coroutine = Scheduler(ScheduleConfig(uri=url), mock.Mock(), lambda: 0).run()
        else:
            coroutine = getattr(object.__new__(ReleaseClient), operation)(url, WINDOW)
        task = asyncio.create_task(coroutine)
        assert await asyncio.to_thread(has_request.wait, TIMEOUT_SECONDS) and task.cancel()

    has_request, is_finished, timeouts = threading.Event(), threading.Event(), []
    with serve_object_store(root, stall_request) as template:
        asyncio.run(start_and_cancel(template.format("bucket/day")))  # It joins every thread.
        assert not timeouts
        is_finished.set()


def test_process_exits_only_after_the_client_has_dropped_its_calls(root: Path) -> None:
    def stall_downloads(request: StoreRequest) -> StoreResponse:
        interval_seconds = TIMEOUT_SECONDS * request.path.endswith(".csv")
        return answer_request(root / request.path, request)._replace(byte_interval_seconds=interval_seconds)

    script = """
import atexit, sys, weakref, obstore
calls, get_async = weakref.WeakSet(), obstore.get_async
atexit.register(lambda: print(len(calls)))
obstore.get_async = lambda *args, **options: calls.add(call := get_async(*args, **options)) or call
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import compute_totals
compute_totals(Plan(privacy_unit="unit", queries=(Query(name="a", kind="count", clip_norm=1),)), sys.argv[1])
"""
    for name in ("0.parquet", *(f"b{index}.csv" for index in range(100))):
        (root / "bucket/day" / name).write_bytes(DATA)
    with serve_object_store(root, stall_downloads) as template:
        command = [sys.executable, "-c", script, template.format("bucket/day")]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (1, "0\n") and "unreadable parquet file" in result.stderr


def test_google_object_with_a_content_encoding_is_read_as_stored(root: Path) -> None:
    def transcode_object(request: StoreRequest) -> StoreResponse:
        response = answer_request(root / request.path, request)
        is_decompressed = request.path.endswith(".gz") and request.headers.get("accept-encoding") != "gzip"
        return response._replace(body=DATA) if is_decompressed else response

    (root / "bucket/day/b.csv.gz").write_bytes(gzip.compress(DATA))
    with serve_object_store(root, transcode_object) as template:
        url = "gs://anonymous@" + template.format("bucket/day").partition("@")[2].partition("&region")[0]
        assert compute_totals(PLAN, url).diagnostics.row_count == 4


@pytest.mark.parametrize(("name", "pattern"), [("day/a.csv", "day/a.csv"), ("day/", "day/*")])
def test_credentials_may_be_limited_to_the_named_object(root: Path, name: str, pattern: str) -> None:
    def forbid_other_keys(request: StoreRequest) -> StoreResponse | None:
        key = request.query.get("prefix", request.path.removeprefix("bucket/"))
        return None if fnmatch(key, pattern) else StoreResponse(403)

    with serve_object_store(root, forbid_other_keys) as template:
        assert compute_totals(PLAN, template.format(f"bucket/{name}")).diagnostics.row_count == 2


def test_forbidden_listing_of_a_completed_day_is_not_an_empty_table(root: Path) -> None:
    (root / "bucket/day/_SUCCESS").touch()
    with pytest.raises(InputError, match="403 Forbidden"):
        count_rows(root, lambda request: StoreResponse(403) if request.query else None)


def test_upload_is_repeated_after_a_connection_reset(root: Path) -> None:
    def reset_first_uploads(request: StoreRequest) -> StoreResponse:
        response = answer_request(root / request.path, request)
        if request.method == "PUT" and request.path not in paths:
            paths.add(request.path)
            return CONNECTION_RESET
        return response

    paths: set[str] = set()
    with serve_object_store(root, reset_first_uploads) as template:
        writer = OutcomeWriter(template.format("bucket"), WINDOW)
        writer.write_rows([], "a")
        writer.mark_complete()
    assert {path.name for path in (root / writer.directory).iterdir()} == {
        "a.egrows",
        "._a.egrows.replaced",
        "_SUCCESS",
    }


def test_short_listing_that_is_truncated_after_an_empty_marker_is_continued(root: Path) -> None:
    def list_one_key(request: StoreRequest) -> StoreResponse | None:
        keys = [key for key in objects if key > request.query.get("start-after", "")]
        return replace_listing({key: objects[key] for key in keys[:1]})(request)

    objects = {"day/_SUCCESS": b"", "day/a.csv": DATA, "day/b.csv": b"unit\nc\n"}
    for key, data in objects.items():
        (root / "bucket" / key).write_bytes(data)
    assert count_rows(root, list_one_key) == 3
    assert count_rows(root, replace_listing(objects)) == 3  # This store ignores start-after.


def test_short_listing_that_is_truncated_after_a_manifest_is_refused(root: Path) -> None:
    (root / "bucket/day/b.csv").write_text("unit\nc\n")
    seal_outcomes(root / "bucket/day")
    objects = {"day/_SUCCESS": (root / "bucket/day/_SUCCESS").read_bytes(), "day/a.csv": DATA}
    with pytest.raises(InputError, match=r"b\.csv: the marker lists this file, but it is missing"):
        count_rows(root, replace_listing(objects))


@pytest.mark.parametrize(
    "name",
    [
        f"00000-0-{UUID}.parquet",
        f"00003-17-{UUID}-0-00001.parquet",
        f"{UUID}-0_1-27-45_20270210010203456.parquet",
    ],
)
def test_data_file_of_a_table_is_refused_if_the_table_check_is_forbidden(root: Path, name: str) -> None:
    def forbid_other_keys(request: StoreRequest) -> StoreResponse | None:
        key = request.query.get("prefix", request.path.removeprefix("bucket/"))
        return StoreResponse(403) if is_forbidden and not key.startswith("data/") else None

    (root / "bucket/data").mkdir()
    (root / "bucket/data" / name).write_bytes(b"PAR1")
    with serve_object_store(root, forbid_other_keys) as template:
        is_forbidden = False
        assert len(find_outcome_files(template.format("bucket/data"))) == 1
        is_forbidden = True
        with pytest.raises(InputError, match="superseded and deleted rows"):
            find_outcome_files(template.format("bucket/data"))


@pytest.mark.parametrize(
    "template", [f"part-0000{{}}-{UUID}-c000.snappy.parquet", "file7_1-27-45_2027021001020345{}.parquet"]
)
def test_manifest_leaves_out_the_superseded_files_of_a_table_whose_log_is_forbidden(
    root: Path, template: str
) -> None:
    def forbid_other_keys(request: StoreRequest) -> StoreResponse | None:
        key = request.query.get("prefix", request.path.removeprefix("bucket/"))
        return None if key.startswith("day/") else StoreResponse(403)

    (root / "bucket/_delta_log").mkdir()
    (root / "bucket/_delta_log/0.json").write_text("{}")
    for version, units in enumerate((["a", "deleted"], ["a"])):
        write_table(root / "bucket/day" / template.format(version), {"unit": units})
    with serve_object_store(root, forbid_other_keys) as url_template:
        seal_outcomes(url_template.format("bucket/day"), [template.format(1)])
    assert count_rows(root, forbid_other_keys) == 1


@pytest.mark.parametrize("stem", ["outcomes_2027-02-10", "outcomes_10-02-2027", f"{UUID}_2027-02-10"])
def test_dated_export_is_read_if_the_table_check_is_forbidden(root: Path, stem: str) -> None:
    def forbid_table_check(request: StoreRequest) -> StoreResponse | None:
        return StoreResponse(403) if request.query.get("prefix") == ".hoodie/" else None

    (root / f"bucket/day/{stem}_20270211010000.parquet").write_bytes(b"PAR1")
    with serve_object_store(root, forbid_table_check) as template:
        assert len(find_outcome_files(template.format("bucket/day"))) == 2


@pytest.mark.parametrize("status", [400, 501])
def test_store_that_rejects_start_after_is_refused_only_after_a_full_page(root: Path, status: int) -> None:
    def reject_offset(request: StoreRequest) -> StoreResponse | None:
        if "start-after" not in request.query:
            return replace_listing(objects)(request)
        return StoreResponse(status if time.monotonic() < deadline else 403)

    objects, deadline = {"day/a.csv": DATA}, time.monotonic() + TIMEOUT_SECONDS
    assert count_rows(root, reject_offset, "&retry_limit_seconds=600") == 2
    objects = {f"day/{index:03}.csv": DATA for index in range(1000)}
    with pytest.raises(InputError, match="the listing ended after 1000 keys"):
        count_rows(root, reject_offset)


def test_complete_day_of_1000_keys_is_read_from_a_store_that_rejects_start_after(root: Path) -> None:
    def reject_offset(request: StoreRequest) -> StoreResponse | None:
        return StoreResponse(400) if "start-after" in request.query else replace_listing(objects)(request)

    seal_outcomes(root / "bucket/day")
    objects = {f"day/._{index:03}": b"0" for index in range(998)}
    objects |= {"day/_SUCCESS": (root / "bucket/day/_SUCCESS").read_bytes(), "day/a.csv": DATA}
    assert count_rows(root, reject_offset) == 2


@pytest.mark.parametrize("is_ordered", [False, True])
def test_hedge_does_not_replace_a_page_that_only_a_continuation_token_reaches(
    root: Path, is_ordered: bool
) -> None:
    def list_page(request: StoreRequest) -> StoreResponse | None:
        if request.query.get("prefix") != "day/":
            return None
        if start_after := request.query.get("start-after"):
            later_objects = {key: DATA for key in keys if key > start_after}
            return StoreResponse(400) if is_ordered else replace_listing(later_objects)(request)
        if "continuation-token" in request.query:
            time.sleep(1)
            return replace_listing({keys[1000]: DATA})(request)
        contents = "".join(describe_object(key, DATA) for key in keys[:1000])
        token = "<NextContinuationToken>1</NextContinuationToken>"
        return StoreResponse(200, f"<ListBucketResult>{contents}{token}</ListBucketResult>".encode())

    keys = sorted((f"day/{index:04}.csv" for index in range(1001)), reverse=not is_ordered)
    with serve_object_store(root, list_page) as template:
        assert len(find_outcome_files(template.format("bucket/day"))) == 1001


@pytest.mark.parametrize("target", ["day/", "_delta_log/", "bucket/day/a.csv"])
def test_token_that_expires_during_retries_is_no_denial(
    root: Path, monkeypatch: pytest.MonkeyPatch, target: str
) -> None:
    def expire_token(request: StoreRequest) -> StoreResponse | None:
        return next(responses, None) if request.query.get("prefix", request.path) == target else None

    monkeypatch.setattr("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)
    responses = map(StoreResponse, [503, 401])
    assert count_rows(root, expire_token) == 2
    responses = map(StoreResponse, itertools.cycle([503, 401]))
    with pytest.raises(InputError, match="401"):
        count_rows(root, expire_token)


def list_like_minio(root: Path, request: StoreRequest) -> StoreResponse:
    response = answer_request(root / request.path, request)
    return response._replace(body=re.sub("[\ufffe\uffff]", "\ufffd", response.body.decode()).encode())


@pytest.mark.parametrize(
    "values",
    [
        ["\ufffe"],
        ["\ufffd\ufffd"],
        ["\ufffd", "\ufffe", "\uffff"],
        ["\uffffa\ufffd\ufffe" * 4, "\ufffea\uffff\ufffd" * 4],
    ],
)
def test_partition_value_that_xml_cannot_hold_is_read(root: Path, values: list[str]) -> None:
    names = [f"bucket/day/x={value}/{name}" for value in values for name in ("a.csv", "b.csv")]
    for name in names:
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_bytes(DATA + name[-5:].encode())
    with serve_object_store(root, partial(list_like_minio, root)) as template:
        url = template.format("bucket/day")
        assert [file.path for file in find_outcome_files(url)] == ["bucket/day/a.csv", *sorted(names)]
        assert compute_totals(PLAN, url).diagnostics.row_count == 2 + 3 * len(names)


MIXED_NONCHARACTER_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/noncharacter_in_partition_holds_day.md"
)


@pytest.mark.parametrize(
    "value",
    ["\ufffe" * 20, pytest.param("\ufffe\uffff" * 10, marks=MIXED_NONCHARACTER_ISSUE)],
    ids=["uniform", "mixed"],
)
def test_listing_request_count_does_not_grow_with_each_noncharacter(root: Path, value: str) -> None:
    character_count = len(value)
    (directory := root / "bucket/day" / f"x={value}").mkdir()
    (directory / "a.csv").write_bytes(DATA)
    intercept = mock.Mock(side_effect=partial(list_like_minio, root))
    with serve_object_store(root, intercept) as template:
        find_outcome_files(template.format("bucket/day"))
    assert intercept.call_count < character_count


def test_removed_object_with_a_replacement_character_is_not_skipped(root: Path) -> None:
    with pytest.raises(FileChangedError):
        count_rows(root, replace_listing({"day/a.csv": DATA, "day/x=\ufffd\ufffd/a.csv": DATA}))


def test_invalid_key_beside_a_named_hive_file_does_not_decide_the_table_check(root: Path) -> None:
    def list_invalid_key(request: StoreRequest) -> StoreResponse | None:
        return None if "start-after" in request.query else replace_listing({"day//a.log": DATA})(request)

    (root / "bucket/day/000000_0.csv").write_bytes(DATA)
    with serve_object_store(root, list_invalid_key) as template:
        url = template.format("bucket/day/000000_0.csv")
        assert len(find_outcome_files(url)) == 1
        (root / "bucket/day/base_0000002").mkdir()
        (root / "bucket/day/base_0000002/000000_0").write_bytes(DATA)
        with pytest.raises(InputError, match="Hive transactional"):
            find_outcome_files(url)


@mock.patch.object(object_store, "_LATE_LISTING_HEDGE_SECONDS", 0, create=True)
def test_listing_whose_first_hedges_stall_is_repeated(root: Path) -> None:
    def stall_listings(request: StoreRequest) -> None:
        if "prefix" in request.query and next(indexes) < 3:
            timeouts.append(not is_finished.wait(TIMEOUT_SECONDS))

    indexes, is_finished, timeouts = itertools.count(), threading.Event(), []
    with serve_object_store(root, stall_listings) as template:
        store, path = resolve_location(template.format("bucket/day"))
        assert store.is_directory(path) and not timeouts
        is_finished.set()


def test_upload_timeout_allows_three_copies_at_the_documented_rate(root: Path) -> None:
    with (
        serve_object_store(root) as template,
        mock.patch.object(asyncio, "timeout", wraps=asyncio.timeout) as timeout,
    ):
        store, path = resolve_location(template.format("bucket/part"))
        store.write_file(path, bytes(size_bytes := 2 * 2**20))
    assert max(call.args[0] for call in timeout.call_args_list) > 3 * size_bytes / 8192


def test_rejected_key_is_not_quoted(root: Path) -> None:
    with pytest.raises(InputError, match="control character") as error:
        count_rows(root, replace_listing({"day/x=a:\tsecret/a.csv": DATA}))
    assert "secret" not in str(error.value)


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="journal/bugs/control_character_in_partition_holds_day.md"
)
def test_partition_value_with_a_control_character_is_read(root: Path) -> None:
    (directory := root / "bucket/day/x=a\tb").mkdir()
    (directory / "b.csv").write_bytes(DATA + b"c\n")
    assert count_rows(root, lambda _: None) == 5


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="journal/bugs/control_character_in_partition_holds_day.md"
)
def test_partition_value_with_two_slashes_is_read(root: Path) -> None:
    objects = {"day/a.csv": DATA, "day/x=a//b/b.csv": DATA + b"c\n"}
    (directory := root / "bucket/day/x=a/b").mkdir(parents=True)
    (directory / "b.csv").write_bytes(DATA + b"c\n")
    assert count_rows(root, replace_listing(objects)) == 5


@pytest.mark.parametrize("name", ["k=a%2520b", "k=a%2520b/", "k=a%2520b/a.csv"])
def test_marker_above_a_partition_applies_if_it_is_readable(root: Path, name: str) -> None:
    def forbid_other_keys(request: StoreRequest) -> StoreResponse | None:
        is_permitted = not is_restricted or "day/k=a" in request.query.get("prefix", request.path)
        return None if is_permitted else StoreResponse(403)

    (partition := root / "bucket/day/k=a%20b").mkdir()
    (partition / "a.csv").write_bytes(DATA)
    (root / "bucket/day/_SUCCESS").write_text('{"egressgate_parts": ["k=a%20b/a.csv", "b.csv"]}')
    with serve_object_store(root, forbid_other_keys) as template:
        url, is_restricted = template.format(f"bucket/day/{name}"), True
        assert compute_totals(PLAN, url).diagnostics.row_count == 2
        is_restricted = False
        with pytest.raises(InputError, match=r"b\.csv: the marker lists this file, but it is missing"):
            compute_totals(PLAN, url)
        (root / "bucket/day/b.csv").write_bytes(DATA)
        with pytest.raises(InputError, match="--allow-partial"):
            compute_totals(PLAN, url)
        assert compute_totals(PLAN, url, allow_partial=True).diagnostics.row_count == 2


class CutBody(bytes):
    def __len__(self) -> int:
        """Return the Content-Length, which the body does not reach."""
        return 1000


@pytest.mark.parametrize("has_delimiter", [False, True])
def test_listing_whose_body_is_cut_is_repeated(root: Path, has_delimiter: bool) -> None:
    def cut_first_listing(request: StoreRequest) -> StoreResponse | None:
        return responses.pop() if "list-type" in request.query and responses else None

    responses = [StoreResponse(200, CutBody(b"<ListBucketResult>"))]
    with serve_object_store(root, cut_first_listing) as template:
        store, path = resolve_location(template.format("bucket/day"))
        assert len(store.list_file_names(path) if has_delimiter else store.list_files(path)) == 1
    assert not responses


def test_listing_that_loses_to_its_hedge_is_not_cancelled(
    root: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The client can panic, and then refuse every listing, if Python frees a stream in mid-request."""

    def stall_first_listing(request: StoreRequest) -> None:
        if next(request_indexes) == 0:
            has_returned.wait(TIMEOUT_SECONDS)

    async def record_call(calls: ClientCalls, start_call: Callable[[], Awaitable[object]]) -> object:
        results.append(result := Future[bool]())
        try:
            return await run_call(calls, start_call)
        finally:
            result.set_result(isinstance(sys.exception(), asyncio.CancelledError))

    request_indexes, has_returned, run_call = itertools.count(), threading.Event(), ClientCalls.run_call
    results: list[Future[bool]] = []
    monkeypatch.setattr(ClientCalls, "run_call", record_call)
    with serve_object_store(root, stall_first_listing) as template:
        store, path = resolve_location(template.format("bucket/day"))
        assert store.is_directory(path)
        has_returned.set()
        assert {result.result(TIMEOUT_SECONDS) for result in results} == {False}


@pytest.mark.parametrize(
    "start_code", ["atexit.register(write_day)", "threading.Thread(target=write_day).start()"]
)
@pytest.mark.parametrize("is_local", [False, True])
def test_wide_cell_is_written_after_the_main_thread_returns(
    root: Path, start_code: str, is_local: bool
) -> None:
    script = f"""
import atexit, datetime, sys, threading
import numpy as np
from egressgate.releaser import OutcomeWriter
writer = OutcomeWriter(sys.argv[1], datetime.date(2027, 2, 10))
def write_part():
    writer.write_rows([dict(unit="a", x=np.ones(2**17, np.float32))], table_name="g")
def write_day():
    while threading.main_thread().is_alive():
        threading.main_thread().join()
    write_part()
    writer.mark_complete()
write_part()
{start_code}
"""
    with serve_object_store(root) as template:
        command = [sys.executable, "-c", script, root / "bucket" if is_local else template.format("bucket")]
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)
    assert (root / f"bucket/{WINDOW}/_SUCCESS").read_text().count(".egrows") == 2
