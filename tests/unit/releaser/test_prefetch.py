"""Prefetching gives the same totals with few, concurrent requests, within its capacity."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from benchmarks import workload
from egressgate.errors import FileChangedError, InputError
from egressgate.releaser.readers.parquet_metadata import Footer, parse_row_group
from egressgate.releaser.sources.prefetch import MAX_BLOCK_SIZE_BYTES, PrefetchedFile, Prefetcher
from egressgate.releaser.sources.request_queue import RangeRequest
from egressgate.releaser.stores import local_store
from egressgate.releaser.stores.concurrency import MIN_NETWORK_LATENCY_SECONDS, map_requests
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.totals import compute_totals
from tests.support.object_store import StoreRequest, StoreResponse, serve_object_store
from tests.unit.releaser.outcomes import FORMATS, write_table

PLAN = workload.build_plan()
TIMEOUT_SECONDS = 60


class SingleFileStore:
    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_file(self, _: FileEntry, start: int, end: int) -> bytes:
        return self.data[start:end]

    async def fetch_range(self, _: FileEntry, start: int, end: int) -> memoryview:
        return memoryview(self.data)[start:end]

    def create_file(self) -> PrefetchedFile:
        return PrefetchedFile(self, FileEntry("a", len(self.data), "1"))


@pytest.fixture
def bucket(tmp_path: Path) -> Path:
    (tmp_path / "bucket").mkdir()
    return tmp_path / "bucket"


@pytest.fixture
def requested_ranges(monkeypatch: pytest.MonkeyPatch) -> list[range]:
    def record_request(store: SingleFileStore, entry: FileEntry, start: int, end: int) -> RangeRequest:
        ranges.append(range(start, end))
        return RangeRequest(store, entry, start, end)

    ranges = []
    monkeypatch.setattr("egressgate.releaser.sources.prefetch.RangeRequest", record_request)
    return ranges


def write_files(directory: Path, file_format: str, row_counts: Iterable[int]) -> list[Path]:
    return [
        write_table(directory / f"{index}.{file_format}", workload.generate_outcomes(row_count, seed=index))
        for index, row_count in enumerate(row_counts)
    ]


def is_download(request: StoreRequest) -> bool:
    return request.method == "GET" and not request.query


@pytest.mark.parametrize("seed", range(30))
def test_any_read_returns_its_bytes_whatever_the_forecast(seed: int) -> None:
    generator = random.Random(seed)
    store = SingleFileStore(generator.randbytes(2**21))

    def draw_range() -> range:
        start = generator.randrange(len(store.data))
        return range(len(store.data))[start : start + int(2 ** generator.uniform(0, 21))]

    file = store.create_file()
    segments = [[(file, [draw_range() for _ in range(generator.randrange(30))])] for _ in range(3)]
    with closing(Prefetcher(segments, generator.choice([0, 2**18, 2**26]))) as prefetcher:
        for index in range(len(segments)):
            for span in (draw_range() for _ in range(50)):
                assert bytes(file.read_range(span.start, span.stop)) == store.data[span.start : span.stop]
            prefetcher.finish_segment(index)


def test_requests_stay_one_capacity_ahead_of_each_pass_over_a_range(requested_ranges: list[range]) -> None:
    store, capacity_bytes = SingleFileStore(bytes(2**26)), 8 * MAX_BLOCK_SIZE_BYTES
    file = store.create_file()
    with closing(Prefetcher([[(file, [range(2**26)])]], capacity_bytes)):
        for _ in range(2):
            for start in range(0, 2**26, 2**20):
                file.read_range(start, start + 2**20)
                if MAX_BLOCK_SIZE_BYTES <= start < 2**26 - capacity_bytes:
                    assert capacity_bytes / 2 < requested_ranges[-1].stop - start <= capacity_bytes
    assert max(Counter(requested_ranges).values()) == 2


def test_finished_segment_frees_its_capacity_for_a_later_one(requested_ranges: list[range]) -> None:
    store = SingleFileStore(bytes(2**16))
    segments = [[(store.create_file(), [range(2**16)])] for _ in range(100)]
    with closing(Prefetcher(segments, 10 * 2**16)) as prefetcher:
        assert len(requested_ranges) == 10
        prefetcher.finish_segment(0)
        assert len(requested_ranges) == 11


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("file_count", [1, 40])
@mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)
def test_small_objects_take_one_request_each_all_at_once(
    bucket: Path, file_format: str, file_count: int
) -> None:
    write_files(bucket, file_format, range(1, file_count + 1))
    barrier, paths = threading.Barrier(file_count, timeout=TIMEOUT_SECONDS), []

    def wait_for_all_downloads(request: StoreRequest) -> None:
        if is_download(request):
            paths.append(request.path)
            barrier.wait()

    with serve_object_store(bucket.parent, wait_for_all_downloads) as template:
        assert compute_totals(PLAN, template.format("bucket")) == compute_totals(PLAN, bucket)
    assert len(paths) == file_count


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("thread_count", [1, 3])
@mock.patch("egressgate.releaser.sources.prefetch.MAX_BLOCK_SIZE_BYTES", 270_001)
def test_large_objects_give_the_local_totals_under_throttling(
    bucket: Path, file_format: str, thread_count: int
) -> None:
    write_files(bucket, file_format, [5000, 2, 6000])
    attempt_counts = Counter()

    def refuse_first_attempts(request: StoreRequest) -> StoreResponse | None:
        attempt_counts[key := (request.path, str(request.query), request.byte_slice.start)] += 1
        return (
            StoreResponse(503, b"<Error><Code>SlowDown</Code></Error>") if attempt_counts[key] < 3 else None
        )

    with serve_object_store(bucket.parent, refuse_first_attempts) as template:
        assert compute_totals(PLAN, template.format("bucket"), (), thread_count) == compute_totals(
            PLAN, bucket
        )


@mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)
def test_objects_that_may_be_equal_are_compared_all_at_once(bucket: Path) -> None:
    for index in range(10):
        write_table(bucket / f"{index}.parquet", workload.generate_outcomes(3, seed=1))
    barrier = threading.Barrier(10, timeout=TIMEOUT_SECONDS)

    def wait_for_all_downloads(request: StoreRequest) -> None:
        if is_download(request):
            barrier.wait()

    with (
        serve_object_store(bucket.parent, wait_for_all_downloads) as template,
        pytest.raises(InputError, match="and 8 more"),
    ):
        compute_totals(PLAN, template.format("bucket"))


def test_request_that_is_never_answered_is_hedged(bucket: Path) -> None:
    write_files(bucket, "parquet", [5000, 2, 3])
    attempt_counts, is_finished, timed_out_requests = Counter(), threading.Event(), []

    def hold_first_attempts(request: StoreRequest) -> None:
        attempt_counts[key := (request.path, str(request.query), request.byte_slice.start)] += 1
        if attempt_counts[key] == 1 and not is_finished.wait(TIMEOUT_SECONDS):
            timed_out_requests.append(key)

    with serve_object_store(bucket.parent, hold_first_attempts) as template:
        totals = compute_totals(PLAN, template.format("bucket"))
        is_finished.set()
    assert (totals, timed_out_requests) == (compute_totals(PLAN, bucket), [])


@mock.patch("egressgate.releaser.stores.hedging._MAX_ATTEMPT_COUNT", 1)
def test_unread_parquet_column_is_not_downloaded(bucket: Path) -> None:
    table = workload.append_contract_text(workload.generate_outcomes(6000, seed=1), 1000, seed=1)
    pq.write_table(table, bucket / "a.parquet", row_group_size=2000)
    requests, metadata = [], pq.read_metadata(bucket / "a.parquet")
    with serve_object_store(bucket.parent, requests.append) as template:
        assert compute_totals(PLAN, template.format("bucket")) == compute_totals(PLAN, bucket)
    spans = [request.byte_slice for request in requests if is_download(request)]
    assert len(spans) == 1 + 3 * 2  # The footer, and the columns before and after the text in each row group.
    for index in range(3):
        chunk = metadata.row_group(index).column(table.column_names.index("clause_text"))
        start = chunk.dictionary_page_offset
        assert all(span.stop <= start or span.start >= start + chunk.total_compressed_size for span in spans)


@pytest.mark.parametrize("file_format", FORMATS)
@mock.patch("egressgate.releaser.sources.prefetch.MAX_BLOCK_SIZE_BYTES", 2**18)
def test_object_that_is_replaced_between_its_ranges_is_refused(bucket: Path, file_format: str) -> None:
    (path,), downloads = write_files(bucket, file_format, [6000]), []
    new_paths, lock = write_files(bucket.parent, file_format, [6001]), threading.Lock()

    def replace_at_third_download(request: StoreRequest) -> None:
        with lock:
            downloads.extend(filter(is_download, [request]))
            if len(downloads) == 3 and new_paths:
                new_paths.pop().replace(path)

    with (
        serve_object_store(bucket.parent, replace_at_third_download) as template,
        pytest.raises(FileChangedError),
    ):
        compute_totals(PLAN, template.format("bucket"))


def test_refused_download_names_its_file(bucket: Path) -> None:
    write_files(bucket, "egrows", [3] * 5)

    def refuse_one_file(request: StoreRequest) -> StoreResponse | None:
        return StoreResponse(403, b"AccessDenied") if request.path == "bucket/3.egrows" else None

    with (
        serve_object_store(bucket.parent, refuse_one_file) as template,
        pytest.raises(InputError, match=r"bucket/3\.egrows.*AccessDenied"),
    ):
        compute_totals(PLAN, template.format("bucket"))


@pytest.mark.parametrize("file_format", FORMATS)
def test_files_of_a_slow_file_system_are_read_concurrently(bucket: Path, file_format: str) -> None:
    write_files(bucket, file_format, range(1, 21))
    expected, read_file = compute_totals(PLAN, bucket), LOCAL_STORE.read_file
    barrier = threading.Barrier(20, on_all_waiting := mock.Mock(), TIMEOUT_SECONDS)

    def read_slowly(entry: FileEntry, start: int, end: int) -> bytes:
        time.sleep(0.001)
        if end - start == entry.size_bytes:
            barrier.wait()
        return read_file(entry, start, end)

    with (
        mock.patch.object(LOCAL_STORE, "read_file", read_slowly),
        mock.patch.object(local_store, "MIN_NETWORK_LATENCY_SECONDS", MIN_NETWORK_LATENCY_SECONDS),
    ):
        assert compute_totals(PLAN, bucket) == expected
    on_all_waiting.assert_called_once()


def test_local_calls_move_to_threads_when_they_wait() -> None:
    def wait_and_identify(index: int) -> tuple[int, int]:
        time.sleep(0.001)
        return index, threading.get_ident()

    indexes, thread_ids = zip(*map_requests(wait_and_identify, range(30), is_local=True), strict=True)
    assert indexes == tuple(range(30))
    assert thread_ids[0] == threading.get_ident() != thread_ids[-1]


@pytest.mark.parametrize("use_dictionary", [True, False])
def test_footer_parser_agrees_with_pyarrow_and_survives_damage(use_dictionary: bool) -> None:
    table = pa.table(
        {f"c{index}": [[index], None, []] for index in range(20)} | {"s": [{"a": "x", "b": 1.0}] * 3}
    )
    pq.write_table(
        table, sink := pa.BufferOutputStream(), 2, use_dictionary=use_dictionary, write_page_index=True
    )
    data = sink.getvalue()
    metadata, expected = pq.read_metadata(data), []
    for group_index in range(metadata.num_row_groups):
        for index in range(metadata.num_columns):
            chunk = metadata.row_group(group_index).column(index)
            start = chunk.dictionary_page_offset or chunk.data_page_offset
            expected.append((group_index, index, start, chunk.total_compressed_size))
    groups = list(Footer(pa.BufferReader(data), data.size).iterate_row_groups())
    leaves, generator = [(index, "") for index in range(metadata.num_columns)], random.Random(1)
    assert expected == [
        (group_index, index, chunk.stored.start, len(chunk.stored))
        for group_index, group in enumerate(groups)
        for index, chunk in enumerate(parse_row_group(group, leaves).chunks)
    ]
    for byte in (b"\x19", b"\x1c"):
        with pytest.raises(ValueError, match="malformed"):
            parse_row_group(byte * 2**20, leaves)
    for _ in range(3000):
        offset = generator.randrange(len(group := groups[0]))
        damaged = group[:offset] + generator.randbytes(4) + group[offset + generator.choice([4, 2**20]) :]
        with suppress(ValueError, EOFError):
            assert all(chunk.stored.start >= 0 for chunk in parse_row_group(damaged, leaves).chunks)
