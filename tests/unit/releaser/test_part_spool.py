"""A part for an object store waits in a temporary file."""

import tracemalloc
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser import OutcomeWriter
from egressgate.releaser.writing import part_spool
from tests.support.object_store import serve_object_store
from tests.support.site_log import START_DATE
from tests.unit.releaser.outcomes import build_plan, compute_values

DIMENSION, ROW_COUNT = 2**14, 64  # 8 MiB of float64.
PLAN = build_plan(
    Query(name="q", kind="vector_sum", column="x", clip_norm=512, table="t", dimension=DIMENSION)
)


@pytest.fixture
def url(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    monkeypatch.setattr(part_spool, "MAX_MEMORY_SIZE_BYTES", 2**20)
    (tmp_path / "bucket").mkdir()
    with serve_object_store(tmp_path) as url_template:
        yield url_template.format("bucket")


def test_large_part_is_written_and_replaced_through_files(url: str) -> None:
    def generate_rows(value: float) -> Iterator[dict[str, object]]:
        tracemalloc.start()
        try:
            yield from ({"unit": index, "x": np.full(DIMENSION, value)} for index in range(ROW_COUNT))
            assert tracemalloc.get_traced_memory()[0] < 2**21
        finally:
            tracemalloc.stop()

    writer = OutcomeWriter(url, START_DATE)
    for value in (1.0, 2.0):
        writer.write_rows(generate_rows(value), "part", table_name="t")
    writer.mark_complete()
    assert compute_values(PLAN, url) == {"q": [2 * ROW_COUNT] * DIMENSION}


def test_part_is_refused_once_it_exceeds_one_request(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(part_spool, "MAX_PART_SIZE_BYTES", 2**21)
    rows = ({"unit": index, "x": np.ones(DIMENSION)} for index in range(ROW_COUNT))
    with pytest.raises(InputError, match="limit of 2,097,152 bytes; divide the rows"):
        OutcomeWriter(url, START_DATE).write_rows(rows, table_name="t")
    assert next(rows)["unit"] == 16


def test_nonce_is_added_without_a_copy_in_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(part_spool, "MAX_MEMORY_SIZE_BYTES", 2**20)
    part = bytes(2**23)
    tracemalloc.start()
    try:
        assert part_spool.add_nonce(part, ".egrows", b"1234")[-8:-4] == b"1234"
        assert tracemalloc.get_traced_memory()[1] < 2**21
    finally:
        tracemalloc.stop()
