"""What OutcomeWriter refuses before it confirms a write, and what a write that it did not confirm leaves."""

import datetime
import multiprocessing
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import InputError, UnavailableError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_file_totals
from egressgate.releaser.writer import OutcomeWriter
from egressgate.releaser.writing import local_day
from tests.unit.releaser.outcomes import build_plan, compute_values

WINDOW = datetime.date(2027, 2, 1)
TABLES = {"g": {"gradient": {"head": [2, 2]}}}
COUNT_PLAN = build_plan(Query(name="q", kind="count", clip_norm=8))


@pytest.mark.parametrize("build_table", [pa.table, dict])
@pytest.mark.parametrize("value", [1.0, 1])
@pytest.mark.parametrize(("column", "shape"), [("gradient", (3,)), ("gradient", (2, 2)), ("gradients", (4,))])
def test_write_without_the_declared_name_or_length_is_refused(
    tmp_path: Path, build_table: Callable[[Any], Any], value: float, column: str, shape: tuple[int, ...]
) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW, tables=TABLES)
    with pytest.raises(InputError, match=f"column '{column}'"):
        writer.write_table(
            build_table({"unit": [1], column: [np.full(shape, value).tolist()]}), table_name="g"
        )


@pytest.mark.parametrize("build_table", [pa.table, dict])
@pytest.mark.parametrize(
    "columns",
    [{"gradient": [[1] * 4], "tokens": [[1] * 4]}, {"tokens": [[1] * 3]}, {"pairs": [[[1, 2], [3, 4]]]}],
)
def test_other_lists_of_integers_are_confirmed(
    tmp_path: Path, build_table: Callable[[Any], Any], columns: dict[str, Any]
) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW, tables=TABLES)
    assert writer.write_table(build_table({"unit": [1], **columns}), table_name="g").exists()


def test_window_in_another_time_zone_is_refused(tmp_path: Path) -> None:
    time = datetime.datetime(2027, 2, 1, 3, tzinfo=datetime.UTC)
    assert OutcomeWriter(tmp_path, time).directory.name == "2027-02-01"
    with pytest.raises(InputError, match="another time zone"):
        OutcomeWriter(tmp_path, time.astimezone(datetime.timezone(datetime.timedelta(hours=-8))))


def write_unit(directory: Path, unit: str) -> None:
    OutcomeWriter(directory, WINDOW).write_rows([{"unit": unit}])


def fail_after_publishing(directory: Path, unit: str) -> None:
    writer = OutcomeWriter(directory, WINDOW)
    with mock.patch.object(local_day, "sync_directory", side_effect=OSError), pytest.raises(OSError):
        writer.write_rows([{"unit": unit}])
    assert compute_values(COUNT_PLAN, writer.directory) == {"q": [1]}


@pytest.mark.parametrize("units", [["a"], ["b", "a"], ["a", "a"]])
def test_retry_of_a_failed_write_without_a_name_counts_once(tmp_path: Path, units: list[str]) -> None:
    fail_after_publishing(tmp_path, "a")
    for unit in units:
        write_unit(tmp_path, unit)
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [len(units)]}


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
def test_forked_process_does_not_take_the_name_of_a_failed_write(tmp_path: Path) -> None:
    fail_after_publishing(tmp_path, "a")
    process = multiprocessing.get_context("fork").Process(target=write_unit, args=(tmp_path, "b"))
    process.start()
    process.join()
    write_unit(tmp_path, "a")
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [2]}


def test_repeated_write_without_a_name_is_refused_among_distinct_rows(
    tmp_path: Path,
) -> None:
    for _ in range(2):  # As after a crash between the write and the agent's own record of it.
        write_unit(tmp_path, "a")
    files, options = find_outcome_files(tmp_path), ReadOptions(is_unattended=True, has_distinct_rows=True)
    with pytest.raises(InputError, match="same content"):
        compute_file_totals(encode_plan(COUNT_PLAN), files, options=options)


def test_completion_syncs_the_directory_of_a_named_table(tmp_path: Path) -> None:
    writer, synced_inodes = OutcomeWriter(tmp_path, WINDOW), []
    path = writer.write_rows([{"unit": "a"}], table_name="g")
    with mock.patch("os.fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino)):
        writer.mark_complete()
    marker_index = synced_inodes.index((writer.directory / "_SUCCESS").stat().st_ino)
    assert {each.stat().st_ino for each in path.parents[:2]} <= set(synced_inodes[:marker_index])


@pytest.mark.parametrize("null_cell", [None, float("nan")])
@pytest.mark.parametrize("null_index", [0, 1])
def test_null_cell_does_not_excuse_flattened_tensors(tmp_path: Path, null_cell: Any, null_index: int) -> None:
    writer, cells = OutcomeWriter(tmp_path, WINDOW, tables=TABLES), [{"head": np.ones(4)}]
    cells.insert(null_index, null_cell)
    with pytest.raises(InputError, match="another shape"):
        writer.write_table({"unit": [1, 2], "gradient": cells}, table_name="g")


@pytest.mark.parametrize(("dtype_name", "requires_grad"), [("bfloat16", False), ("float32", True)])
def test_list_of_torch_tensors_is_a_tensor(tmp_path: Path, dtype_name: str, requires_grad: bool) -> None:
    torch = pytest.importorskip("torch")
    shapes = {"a": (2, 2), "b": (1,)}
    rows = list(torch.ones(2, 2, dtype=getattr(torch, dtype_name), requires_grad=requires_grad))
    writer = OutcomeWriter(tmp_path, WINDOW, tables={None: {"x": shapes}})
    path = writer.write_rows([{"unit": 1, "x": {"a": rows}}])
    query = Query(name="q", kind="vector_sum", column="x", tensors=shapes, clip_norm=8, encoding="int64")
    assert compute_values(build_plan(query), path) == {"q": [1, 1, 1, 1, 0]}


def test_retry_takes_the_name_of_its_own_part_among_several_failed_writes(tmp_path: Path) -> None:
    def generate_rows() -> Iterator[dict[str, str]]:
        fail_after_publishing(tmp_path, "a")  # As in another thread.
        raise RuntimeError
        yield

    with pytest.raises(RuntimeError):
        OutcomeWriter(tmp_path, WINDOW).write_rows(generate_rows())
    write_unit(tmp_path, "a")
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [1]}


def test_retry_counts_once_beside_a_write_that_publishes_nothing(tmp_path: Path) -> None:
    def generate_rows() -> Iterator[dict[str, str]]:
        yield from [{"unit": "b"}] * 2
        write_unit(tmp_path, "a")  # The retry, as in another thread.
        raise RuntimeError

    fail_after_publishing(tmp_path, "a")
    with pytest.raises(RuntimeError):
        OutcomeWriter(tmp_path, WINDOW).write_rows(generate_rows())
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [1]}


def test_retry_is_not_confirmed_while_another_write_has_its_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def retry_and_fail(*_: object) -> None:
        monkeypatch.setattr(local_day.LocalDay, "publish_part", publish_part)
        with pytest.raises(UnavailableError, match="another write"):
            write_unit(tmp_path, "a")
        raise OSError

    fail_after_publishing(tmp_path, "a")
    publish_part = local_day.LocalDay.publish_part
    monkeypatch.setattr(local_day.LocalDay, "publish_part", retry_and_fail)
    monkeypatch.setattr("egressgate.releaser.writer._NAME_LOCK_TIMEOUT_SECONDS", 0, raising=False)
    with pytest.raises(OSError):
        write_unit(tmp_path, "b")
    write_unit(tmp_path, "a")
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [1]}


def test_retry_that_a_sealed_day_confirmed_is_not_replaced(tmp_path: Path) -> None:
    fail_after_publishing(tmp_path, "a")
    (writer := OutcomeWriter(tmp_path, WINDOW)).mark_complete()
    write_unit(tmp_path, "a")
    (writer.directory / "_SUCCESS").unlink()
    write_unit(tmp_path, "b")
    assert compute_values(COUNT_PLAN, tmp_path) == {"q": [2]}


@pytest.mark.parametrize("length", [2, 8, 100])
@pytest.mark.parametrize("table_name", [None, "g"])
@pytest.mark.parametrize("is_arrow", [False, True])
def test_rows_that_a_restarted_agent_repeats_in_other_batches_are_refused(
    tmp_path: Path, is_arrow: bool, table_name: str | None, length: int
) -> None:
    def write_batch(start: int, end: int) -> None:
        columns = {"unit": ["u"] * (end - start), "x": [[index / 2] * length for index in range(start, end)]}
        writer.write_table(pa.table(columns) if is_arrow else columns, table_name=table_name)

    def count_rows() -> int:
        files, options = find_outcome_files(tmp_path), ReadOptions(is_unattended=True, has_distinct_rows=True)
        return compute_file_totals(encode_plan(plan), files, options=options).diagnostics.row_count

    plan = build_plan(Query(name="q", kind="count", table=table_name, clip_norm=1))
    writer = OutcomeWriter(tmp_path, WINDOW)
    write_batch(0, 20)
    write_batch(20, 30)
    assert count_rows() == 30  # The rows differ only in a vector that no query reads.
    write_batch(25, 40)
    with pytest.raises(InputError, match="first row occurs again"):
        count_rows()


def test_rows_that_differ_only_in_values_that_a_part_omits_are_no_repetition(tmp_path: Path) -> None:
    cells = [np.zeros(100), np.zeros((10, 10)), np.ones((10, 10))]
    for batch in (cells[:2], [cells[2], np.ones(100)]):
        OutcomeWriter(tmp_path, WINDOW).write_rows([{"unit": "u", "x": x} for x in batch], table_name="g")
    plan = build_plan(Query(name="q", kind="count", table="g", clip_norm=1))
    files, options = find_outcome_files(tmp_path), ReadOptions(is_unattended=True, has_distinct_rows=True)
    assert compute_file_totals(encode_plan(plan), files, options=options).diagnostics.row_count == 4
