"""Local tensor parts are hashed from the buffers that are clipped."""

import hashlib
import os
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import add_clipped_units, has_sha_extensions, update_sha256
from egressgate.releaser.sums.part_hashing import PartDigest
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import build_plan
from tests.unit.releaser.test_wide_vectors import WINDOW, compute_expected_payload

pytestmark = pytest.mark.skipif(not has_sha_extensions(), reason="the processor has no SHA extensions")

LENGTH = 2**17 + 3
PART_ROW_COUNT = 13
ROW_COUNT = 3 * PART_ROW_COUNT
QUERY_OPTIONS: dict[str, Any] = {
    "kind": "vector_sum",
    "dimension": LENGTH,
    "clip_norm": 1,
    "table": "gradients",
}
PLAN = build_plan(Query(name="q", column="x", **QUERY_OPTIONS))


@pytest.fixture(autouse=True)
def limit_hashing_threads() -> Iterator[None]:
    with mock.patch("egressgate.releaser.sources.checksums._MAX_LOCAL_THREAD_COUNT", 2):
        yield


def generate_rows(rows_per_unit: int) -> list[dict[str, Any]]:
    vectors = np.random.default_rng(0).integers(-9, 9, (ROW_COUNT, LENGTH)).astype(np.float32)
    return [{"unit": f"u{index // rows_per_unit}", "x": vector} for index, vector in enumerate(vectors)]


def write_day(directory: Path, rows: list[dict[str, Any]]) -> Path:
    writer = OutcomeWriter(directory, WINDOW)
    for start in range(0, len(rows), PART_ROW_COUNT):
        writer.write_rows(rows[start : start + PART_ROW_COUNT], name=f"{start:02}", table_name="gradients")
    writer.mark_complete()
    return directory / str(WINDOW)


def count_read_bytes() -> int:
    return int(Path("/proc/self/io").read_text().split()[1])


@pytest.mark.parametrize("rows_per_unit", [1, 3, PART_ROW_COUNT])
def test_parts_are_read_once(tmp_path: Path, rows_per_unit: int) -> None:
    day = write_day(tmp_path, rows := generate_rows(rows_per_unit))
    sums = np.add.reduceat(np.array([row["x"] for row in rows]), np.arange(0, ROW_COUNT, rows_per_unit))
    assert compute_totals(PLAN, day).payloads["q"] == compute_expected_payload(*sums)
    initial_size_bytes = count_read_bytes()  # The first call also read modules.
    compute_totals(PLAN, day)
    assert count_read_bytes() - initial_size_bytes < 1.4 * ROW_COUNT * 4 * LENGTH


@pytest.mark.parametrize("seed", range(6))
def test_irregular_rows_give_the_totals_of_separate_hashing(tmp_path: Path, seed: int) -> None:
    generator, rows = random.Random(seed), generate_rows(1 + seed % 3)
    for row in rows:
        vector = row["x"].astype(generator.choice(("float16", "float32", "float64"))) / 7
        for column in "xy":
            row[column] = generator.choice((None, vector[1:], vector * np.nan, -vector, *[vector] * 4))
        row |= {"id": 1, "kind": generator.randrange(2)}
    plan = build_plan(
        *PLAN.queries,
        Query(name="filtered", column="x", where={"kind": (1,)}, **QUERY_OPTIONS),
        Query(name="other", column="y", **QUERY_OPTIONS),
    )
    day = write_day(tmp_path, rows)
    options: dict[str, Any] = {"is_unattended": True, "row_id_column": ("id", None)[seed % 2]}
    with mock.patch("egressgate.releaser.totals.create_part_digests", return_value={}):
        expected = compute_totals(plan, day, **options)
    with mock.patch("egressgate.releaser.sums.unit_sums.add_clipped_units", wraps=add_clipped_units) as spy:
        assert compute_totals(plan, day, **options) == expected
    assert len({id(sha256_state) for call in spy.call_args_list for sha256_state in call.args[6:]}) == 3


@pytest.mark.parametrize("row_index", [0, 1, 5, PART_ROW_COUNT - 1])
def test_damage_is_detected_in_summed_and_skipped_rows(tmp_path: Path, row_index: int) -> None:
    rows = generate_rows(1)
    for index in (0, 5, PART_ROW_COUNT - 1):
        rows[index]["unit"] = None
    day = write_day(tmp_path, rows)
    with min(day.rglob("*.egrows")).open("r+b") as file:
        os.pwrite(file.fileno(), b"\1", 4 * LENGTH * row_index + 4096)
    with pytest.raises(InputError, match="does not match its sha256 checksum"):
        compute_totals(PLAN, day, is_unattended=True)


def test_part_that_is_truncated_during_its_read_is_refused(tmp_path: Path) -> None:
    def truncate_and_add_units(*arguments: Any) -> bytes:
        os.truncate(f"/proc/self/fd/{arguments[5]}", 6 * LENGTH)
        return add_clipped_units(*arguments)

    day = write_day(tmp_path, generate_rows(1))
    with (
        mock.patch("egressgate.releaser.sums.unit_sums.add_clipped_units", truncate_and_add_units),
        pytest.raises(InputError, match="changed"),
    ):
        compute_totals(PLAN, day)


@pytest.mark.parametrize("row_count", [PART_ROW_COUNT, ROW_COUNT], ids=["one part", "scattered units"])
def test_separate_threads_hash_parts_that_one_thread_would_clip(tmp_path: Path, row_count: int) -> None:
    rows = [row | {"unit": f"u{index % PART_ROW_COUNT}"} for index, row in enumerate(generate_rows(1))]
    day = write_day(tmp_path, rows[:row_count])
    with (
        mock.patch("egressgate.releaser.sums.part_hashing.count_hashing_threads", return_value=2),
        mock.patch.object(PartDigest, "update_progress", side_effect=AssertionError),
    ):
        assert compute_totals(PLAN, day).diagnostics.queries["q"].used_row_count == row_count


@pytest.mark.parametrize("range_size_bytes", [1, 63, 64, 65, 200])
def test_digest_of_overlapping_ranges_equals_that_of_hashlib(range_size_bytes: int) -> None:
    for size_bytes in range(260):
        data, digest = random.Random(size_bytes).randbytes(size_bytes), PartDigest(size_bytes)
        for offset in range(0, size_bytes, range_size_bytes):
            assert digest.result is None
            digest.add_range(offset // 2, data[offset // 2 : offset + range_size_bytes])
        assert digest.get_result() == hashlib.sha256(data).hexdigest()


def test_sha256_state_of_the_wrong_size_is_rejected() -> None:
    with pytest.raises(ValueError, match="wrong size"):
        update_sha256(bytearray(40), b"")
