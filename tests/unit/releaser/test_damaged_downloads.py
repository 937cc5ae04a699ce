"""The bytes that are summed are those that a checksum verified, whichever download is damaged."""

import datetime
import hashlib
import struct
import threading
import zlib
from collections.abc import Callable
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import OutcomeWriter, compute_totals, seal_outcomes
from egressgate.releaser.sources.download_log import DownloadLog
from egressgate.releaser.sources.files import find_outcome_files
from tests.support.object_store import StoreRequest, StoreResponse, answer_request, serve_object_store
from tests.unit.releaser.outcomes import build_plan, build_vector_plan, write_table

VALUE = 0.7654321
SUM_PLAN = build_plan(Query(name="q", kind="sum", column="x", clip_norm=1))


def check_each_download(root: Path, path: Path, offset: int, compute_result: Callable[[str], object]) -> None:
    """Flip a bit at `offset` in the first response that has it, then in the second, and so on."""

    def damage_response(request: StoreRequest) -> StoreResponse | None:
        span = range(path.stat().st_size)[request.byte_slice]
        if request.method != "GET" or root / request.path != path or offset not in span:
            return None
        with lock:
            if next(response_indexes) != damaged_index:
                return None
        response = answer_request(path, request)
        (body := bytearray(response.body))[offset - span.start] ^= 1
        return response._replace(body=bytes(body))

    lock, response_indexes, damaged_index, refusal_count = threading.Lock(), count(), -1, 0
    with serve_object_store(root, damage_response) as template:
        expected = compute_result(url := template.format(path.relative_to(root).parts[0] + "/2027-02-10"))
        for damaged_index in range(next(response_indexes)):  # noqa: B007
            response_indexes = count()
            try:
                assert compute_result(url) == expected
            except InputError:
                refusal_count += 1
    assert refusal_count


@pytest.fixture
def day(tmp_path: Path) -> Path:
    (directory := tmp_path / "bucket/2027-02-10").mkdir(parents=True)
    return directory


def check_totals(day: Path, path: Path, offset: int, plan: Plan) -> None:
    check_each_download(day.parents[1], path, offset, lambda url: compute_totals(plan, url).payloads)


@pytest.mark.parametrize("list_name", ["_SUCCESS", "a.parquet.md5", ".a.parquet.crc"])
def test_parquet_that_is_read_by_column(day: Path, list_name: str) -> None:
    columns = {"note": np.random.default_rng(0).random(200_000), "unit": range(200_000)}
    table = pa.table(columns | {"x": np.full(200_000, VALUE)})
    pq.write_table(table, path := day / "a.parquet", row_group_size=100_000)
    data = path.read_bytes()
    if list_name == "_SUCCESS":
        seal_outcomes(day)
    elif list_name.endswith(".md5"):
        (day / list_name).write_text(hashlib.md5(data).hexdigest())
    else:
        checksums = (zlib.crc32(data[start : start + 512]) for start in range(0, len(data), 512))
        (day / list_name).write_bytes(b"crc\0" + b"".join(each.to_bytes(4) for each in (512, *checksums)))
    page_offset = pq.read_metadata(path).row_group(0).column(2).dictionary_page_offset
    check_totals(day, path, data.index(struct.pack("<d", VALUE), page_offset) + 6, SUM_PLAN)


@pytest.mark.parametrize("row_count", [2, 80])
@pytest.mark.parametrize("file_format", ["csv", "arrow"])
def test_file_that_is_read_in_two_passes(day: Path, file_format: str, row_count: int) -> None:
    path = write_table(
        day / f"a.{file_format}", {"unit": range(row_count), "x": [[VALUE] * 4096] * row_count}
    )
    seal_outcomes(day)
    value = b"654321" if file_format == "csv" else struct.pack("<d", VALUE)[6:]
    check_totals(day, path, path.read_bytes().index(value), build_vector_plan(4096))


def test_scattered_cells_of_a_part(day: Path) -> None:
    writer, cell = OutcomeWriter(day.parent, datetime.date(2027, 2, 10)), np.full(16384, VALUE, np.float32)
    path = writer.write_rows([{"unit": index % 20, "x": cell} for index in range(40)], table_name="t")
    writer.mark_complete()
    query = Query(name="q", kind="vector_sum", table="t", column="x", dimension=len(cell), clip_norm=1)
    check_totals(day, path, 64 + 20 * cell.nbytes + 3, build_plan(query))


def test_large_frame_of_an_unsealed_part(day: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("egressgate.releaser.readers.frames._MAX_LOADED_SIZE_BYTES", 2**20)
    monkeypatch.setattr("egressgate.releaser.parts.part_format.FRAME_SIZE_BYTES", 2**30)
    table = pa.table({"unit": np.arange(10**6) % 100, "x": np.full(10**6, VALUE / 10**5)})
    path = write_table(day / "a.egtable", table)
    check_totals(day, path, path.read_bytes().index(struct.pack("<d", VALUE / 10**5)) + 7, SUM_PLAN)


def test_register(day: Path, tmp_path: Path) -> None:
    path = write_table(day / "a.csv", {"unit": ["contract-1", "contract-2"]})
    seal_outcomes(day)
    table = pa.table({"unit": ["contract-1"], "x": [1]})
    offset = path.read_bytes().index(b"1")
    check_each_download(
        tmp_path, path, offset, lambda url: compute_totals(SUM_PLAN, table, unit_register=url)
    )


@pytest.mark.parametrize("seed", range(50))
def test_log_finds_a_damaged_range_at_any_time(seed: int) -> None:
    generator, log, has_damage = np.random.default_rng(seed), DownloadLog(), False
    data = generator.bytes(100)
    for offset in range(0, 101, 20):
        for _ in range(2):
            start, end = sorted(generator.choice(range(0, 101, 5), 2, replace=False).tolist())
            download = bytearray(data[start:end])
            if generator.random() < 0.05:
                download[generator.integers(len(download))] ^= 1
                has_damage = True
            log.add_download(start, bytes(download))
        log.compare_bytes(data[offset : offset + 20])
    if log.has_late_download:
        log.restart_comparison()
        log.compare_bytes(data)
    assert log.has_mismatch == has_damage


def test_base_version_of_the_marker(day: Path) -> None:
    write_table(day / "a.csv", {"unit": [1]})
    seal_outcomes(day, base_version=2)
    offset = (path := day / "_SUCCESS").read_bytes().index(b'"base_version":2') + len('"base_version":')
    check_each_download(
        day.parents[1], path, offset, lambda url: find_outcome_files(url).choose_base_version(None)
    )
