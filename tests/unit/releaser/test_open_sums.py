"""Checkpoints and evictions of the accumulator's sums, which no client causes and which lose no row."""

import contextlib
import datetime
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.errors import UnavailableError
from egressgate.releaser.accumulator import open_sums
from egressgate.releaser.accumulator.config import AccumulatorConfig
from egressgate.releaser.accumulator.messages import OutdatedSumError
from egressgate.releaser.accumulator.running_sum import AdmittedRow
from egressgate.releaser.accumulator.stored_sum import StoredSum, SumSettings
from egressgate.releaser.parts.summed_format import UNIT_RECORD_SIZE_BYTES, UnitRules
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.certificates import build_tls_config
from tests.support.accumulator import PLAN

WINDOW = datetime.date(2027, 1, 1)
CHANGED_PLAN = replace(PLAN, queries=(replace(PLAN.queries[0], clip_norm=9),))
SIGNING_KEY = generate_signing_key("a/accumulator", KeyType.ED25519)


def create_sums(directory: Path, fetch_plan: open_sums.FetchPlan = lambda _: PLAN) -> open_sums.OpenSums:
    unread_files = dict.fromkeys(("trust_file", "key_file", "unit_hash_key_file"), directory)
    config = AccumulatorConfig(
        name="a-accumulator",
        site="a",
        listen="localhost:1",
        gate_urls=(),
        tls=build_tls_config(directory),
        directory=directory,
        summed_tables=("gradients",),
        unit_matching="exact",
        **unread_files,
    )
    rules = UnitRules.from_options(config.get_read_options())
    return open_sums.OpenSums(
        config, SumSettings(SIGNING_KEY, bytes(32), rules, ThreadPoolExecutor(1)), fetch_plan
    )


def add_unit(sums: open_sums.OpenSums, window: datetime.date = WINDOW) -> StoredSum:
    stored = sums.open_sum(window, "gradients")
    assert stored.running.admit_row(AdmittedRow(os.urandom(UNIT_RECORD_SIZE_BYTES), {}, lambda: None)) is None
    return stored


def count_stored_units(directory: Path, window: datetime.date = WINDOW) -> int:
    return create_sums(directory).open_sum(window, "gradients").running.unit_count


def test_checkpoint_flushes_a_busy_sum_and_drops_an_idle_one(tmp_path: Path) -> None:
    stored = add_unit(sums := create_sums(tmp_path))
    sums.write_checkpoints()
    assert sums.get_sum(stored.running.id) is stored and count_stored_units(tmp_path) == 1
    add_unit(sums)
    with mock.patch.object(open_sums, "CHECKPOINT_INTERVAL_SECONDS", -1):
        sums.write_checkpoints()
    assert sums.collect_metrics()["accumulator_open_sums"] == 0 and count_stored_units(tmp_path) == 2
    with pytest.raises(OutdatedSumError):
        stored.running.admit_row(AdmittedRow(bytes(UNIT_RECORD_SIZE_BYTES), {}, lambda: None))


def test_checkpoint_ends_a_sum_whose_definitions_have_changed(tmp_path: Path) -> None:
    plans = [PLAN]
    stored = add_unit(sums := create_sums(tmp_path, lambda _: plans[-1]))
    plans.append(CHANGED_PLAN)
    sums.write_checkpoints()
    with pytest.raises(OutdatedSumError):
        sums.get_sum(stored.running.id)


def test_third_window_evicts_the_oldest_only_once_that_is_flushed(tmp_path: Path) -> None:
    sums, windows = create_sums(tmp_path), [WINDOW + datetime.timedelta(days) for days in range(3)]
    with mock.patch.object(open_sums, "_MAX_TOTALS_SIZE_BYTES", 0):
        for window in windows[:2]:
            add_unit(sums, window)
        with mock.patch("os.fsync", side_effect=OSError("the disk fails")), pytest.raises(UnavailableError):
            add_unit(sums, windows[2])
        assert sums.collect_metrics()["accumulator_unflushed_units"] == 2
        add_unit(sums, windows[2])
    assert sums.collect_metrics()["accumulator_open_sums"] == 2
    assert [count_stored_units(tmp_path, window) for window in windows] == [1, 0, 0]


def test_concurrent_windows_take_turns_in_the_memory_of_two(tmp_path: Path) -> None:
    def add_units(window: datetime.date) -> None:
        barrier.wait()
        unit_count = 0
        while unit_count < 3:
            with contextlib.suppress(OutdatedSumError):
                add_unit(sums, window)
                unit_count += 1
            open_counts.append(sums.collect_metrics()["accumulator_open_sums"])

    def load_slowly(*arguments: Any) -> StoredSum:
        """Without a reservation, all five loads meet here."""
        with contextlib.suppress(threading.BrokenBarrierError):
            load_barrier.wait(0.2)
        return StoredSum(*arguments)

    sums, windows = create_sums(tmp_path), [WINDOW + datetime.timedelta(days) for days in range(5)]
    barrier, load_barrier, open_counts = threading.Barrier(5), threading.Barrier(5), []
    with (
        mock.patch.multiple(
            open_sums, _MAX_TOTALS_SIZE_BYTES=0, SUM_IDLE_SECONDS=0.05, StoredSum=load_slowly
        ),
        ThreadPoolExecutor(5) as executor,
    ):
        list(executor.map(add_units, windows))
    sums.write_checkpoints(is_stopping=True)
    assert max(open_counts) == 2
    assert [count_stored_units(tmp_path, window) for window in windows] == [3] * 5


def test_sum_is_not_evicted_during_the_upload_of_its_first_row(tmp_path: Path) -> None:
    sums, windows = create_sums(tmp_path), [WINDOW + datetime.timedelta(days) for days in range(3)]
    with mock.patch.multiple(open_sums, _MAX_TOTALS_SIZE_BYTES=0, SUM_TIME_SLICE_SECONDS=0):
        with sums.use_sum(sums.open_sum(windows[0], "gradients").running.id) as stored:
            for window in windows[1:]:
                add_unit(sums, window)
            assert sums.get_sum(stored.running.id) is stored
        assert count_stored_units(tmp_path, windows[1]) == 1


def test_plan_that_the_gate_cannot_confirm_never_starts_a_window_again(tmp_path: Path) -> None:
    def fetch_cached_plan(needs_answer: bool) -> open_sums.Plan:
        if needs_answer:
            raise UnavailableError("the gate is unreachable")
        return CHANGED_PLAN

    stored = add_unit(sums := create_sums(tmp_path))
    sums.flush_sum(stored.running.id)
    with pytest.raises(UnavailableError, match="unreachable"):
        add_unit(create_sums(tmp_path, fetch_cached_plan))


def test_failed_addition_discards_the_sum_and_leaves_the_part(tmp_path: Path) -> None:
    stored = add_unit(sums := create_sums(tmp_path))
    sums.flush_sum(stored.running.id)
    add_unit(sums)
    with (
        mock.patch.object(stored.running, "_add_contributions", side_effect=MemoryError),
        pytest.raises(MemoryError),
    ):
        stored.running.add_pending_rows()
    with pytest.raises(OutdatedSumError):
        sums.flush_sum(stored.running.id)
    assert sums.open_sum(WINDOW, "gradients").running.unit_count == 1


def test_writer_that_pauses_before_its_rename_replaces_no_later_part(tmp_path: Path) -> None:
    def flush_other_and_rename(path: Path, target: object) -> Path:
        if str(target).endswith(".egsum"):
            patch.stop()
            other_sums.flush_sum(other.running.id)
        return replace_file(path, target)

    stored, replace_file = add_unit(sums := create_sums(tmp_path)), Path.replace
    add_unit(other_sums := create_sums(tmp_path))
    other = add_unit(other_sums)
    (patch := mock.patch.object(Path, "replace", flush_other_and_rename)).start()
    with pytest.raises(OutdatedSumError):
        sums.flush_sum(stored.running.id)
    assert count_stored_units(tmp_path) == 2
    assert [path.name for path in (tmp_path / str(WINDOW)).iterdir()] == ["_tables"]
