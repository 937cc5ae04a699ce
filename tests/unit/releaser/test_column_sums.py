"""Threads that share one array of totals compute what the plain kernel does, in the memory of that array."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest

from egressgate.errors import FileChangedError, InputError
from egressgate.privacy.plan import Query
from egressgate.releaser import OutcomeWriter, compute_totals
from egressgate.releaser._kernel import add_clipped_vector, add_unit_columns, compute_unit_norm
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.sums.column_sums import ColumnTotals, measure_vector
from egressgate.releaser.sums.memory import PayloadBuffer
from egressgate.releaser.sums.vectors import LoadedVector
from tests.unit.releaser.outcomes import build_plan
from tests.unit.releaser.test_wide_vectors import WINDOW

LENGTH = 2**19 + 1003  # Three stripes, of which the last ends inside a lane.
PLAN = build_plan(Query(name="x", kind="vector_sum", column="x", table="t", dimension=LENGTH, clip_norm=1))


def create_vectors(count: int) -> list[Any]:
    random = np.random.default_rng(0)
    vectors = [
        (random.normal(size=LENGTH) * random.uniform(0, 2) / LENGTH**0.5).astype("efd"[index % 3])
        for index in range(count)
    ]
    vectors[1] = np.zeros(LENGTH, np.float32)
    vectors[1][[0, -1]] = -1, 2**-29  # Rounding leaves it outside the bound.
    vectors[2] = np.full(LENGTH, 1e300)
    return vectors


def write_day(directory: Path, rows: list[tuple[int, Any]], part_row_count: int) -> Path:
    writer = OutcomeWriter(directory, WINDOW)
    for start in range(0, len(rows), part_row_count):
        part_rows = rows[start : start + part_row_count]
        writer.write_rows(
            [{"unit": unit, "x": vector} for unit, vector in part_rows], f"{start:03}", table_name="t"
        )
    writer.mark_complete()
    return writer.directory


def compute_shared_totals(day: Path) -> Any:
    with mock.patch("egressgate.releaser.wide_passes._divide_memory", return_value=(1, 0)):
        return compute_totals(PLAN, day, thread_count=3)


def test_units_that_share_passes_have_the_totals_of_the_plain_kernel() -> None:
    vectors, payload = create_vectors(11), PayloadBuffer(8 * LENGTH)
    units = [measure_vector(LoadedVector(LENGTH, vector.dtype.char, vector.data)) for vector in vectors]
    with ThreadPoolExecutor(3) as executor:
        ColumnTotals(payload.view, 1, executor).add_units(units)
    expected_totals = bytearray(8 * LENGTH)
    for vector in vectors:
        add_clipped_vector(expected_totals, vector.astype(float).data, "d", 1, True)
    assert payload.take_bytes() == expected_totals


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("element_type", "efd")
def test_vector_that_is_not_finite_has_no_measure(value: float, element_type: str) -> None:
    for index in (0, LENGTH - 1):
        vector = np.ones(LENGTH, element_type)
        vector[index] = value
        assert measure_vector(LoadedVector(LENGTH, element_type, vector.data)) is None


@pytest.mark.parametrize(("unit_count", "part_row_count"), [(24, 1), (24, 24), (11, 2), (2, 1)])
def test_shared_totals_of_files_equal_those_of_one_thread(
    tmp_path: Path, unit_count: int, part_row_count: int
) -> None:
    vectors = create_vectors(24)
    vectors[5][7] = np.nan
    day = write_day(
        tmp_path, [(index % unit_count, vector) for index, vector in enumerate(vectors)], part_row_count
    )
    totals = compute_shared_totals(day)
    assert totals == compute_totals(PLAN, day, thread_count=1)
    assert totals.diagnostics.queries["x"].skipped_rows == {"non_finite": 1}


def test_damaged_part_is_refused(tmp_path: Path) -> None:
    day = write_day(tmp_path, list(enumerate(np.ones((16, LENGTH), np.float16))), 1)
    with (day / "_tables/t/007.egrows").open("r+b") as file:
        os.pwrite(file.fileno(), b"\1", 5000)
    with pytest.raises(InputError, match="sha256 checksum"):
        compute_shared_totals(day)


def test_part_that_changes_between_its_two_reads_is_refused(tmp_path: Path) -> None:
    def change_and_add_columns(*arguments: Any) -> Any:
        with (day / "_tables/t/000.egrows").open("r+b") as file:
            os.pwrite(file.fileno(), np.full(1000, 6e4, np.float16).tobytes(), 64)
        return add_unit_columns(*arguments)

    day = write_day(tmp_path, [(0, np.ones(LENGTH, np.float16))], 1)
    with (
        mock.patch("egressgate.releaser.sums.column_sums.add_unit_columns", change_and_add_columns),
        pytest.raises(FileChangedError),
    ):
        compute_shared_totals(day)


def test_short_read_gives_no_norm_and_no_columns(tmp_path: Path) -> None:
    (path := tmp_path / "row").write_bytes(bytes(399))
    with path.open("rb") as file:
        rows = (("f", (file.fileno(), 0, -1)),)
        assert np.isnan(compute_unit_norm(rows, 100))
        assert add_unit_columns(bytearray(800), rows, b"\1", (1.0,), 0, 100) is None


@pytest.mark.parametrize(
    ("row_counts", "divisors", "start", "end"),
    [
        (b"\2", (1.0,), 0, 4),
        (b"\1", (), 0, 4),
        (b"\1", (0.0,), 0, 4),
        (b"\1", (1.0,), -1, 4),
        (b"\1", (1.0,), 0, 5),
    ],
)
def test_inconsistent_arguments_are_rejected(row_counts: bytes, divisors: Any, start: int, end: int) -> None:
    with pytest.raises(ValueError, match=r"row_counts|divisor|columns"):
        add_unit_columns(bytearray(32), (("f", bytes(16)),), row_counts, divisors, start, end)


def test_only_a_default_memory_limit_grows_with_the_plan() -> None:
    plan = build_plan(
        Query(name="x", kind="vector_sum", column="x", tensors={"a": (41_943_040,)}, clip_norm=1)
    )
    assert ReadOptions(has_default_memory_limit=True).fit_memory_limit(plan).memory_limit_mib == 1728
    assert ReadOptions(has_default_memory_limit=True).fit_memory_limit(PLAN).memory_limit_mib == 1024
    assert ReadOptions(memory_limit_mib=1024).fit_memory_limit(plan).memory_limit_mib == 1024
