"""OutcomeWriter and the completion marker."""

import contextlib
import datetime
import functools
import itertools
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import ConflictError, InputError, UpgradeNeededError
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, parse_marker
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import build_vector_plan, compute_values

WINDOW = datetime.date(2027, 2, 10)
PLAN = build_vector_plan(2, clip_norm=100)


def test_rows_and_tables_are_read_back_and_a_named_retry_adds_nothing(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    for _ in range(2):
        writer.write_rows([{"unit": np.int64(7), "x": np.float32([1, 2])}, {"unit": "b"}], name="first")
    writer.write_table(pa.table({"unit": ["7"], "x": [[10.0, 20.0]]}))
    writer.mark_complete(base_version=3)
    assert compute_values(PLAN, tmp_path / "2027-02-10") == {"q": [11, 22]}
    assert parse_marker((writer.directory / MARKER_FILE_NAME).read_bytes()).base_version == 3


def test_unpaired_surrogate_does_not_fail_the_other_rows(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    row = {"unit": "a", "x": np.float32([1, 2]), "note": "\ud83d", "\ud83d": [WINDOW, float("nan")]}
    writer.write_rows([row, {"unit": "b", "x": [10, 20]}])
    assert compute_values(PLAN, writer.directory) == {"q": [11, 22]}


def test_no_value_of_a_supported_type_fails_a_part(tmp_path: Path) -> None:
    cycle: list[object] = []
    cycle.append(cycle)
    nested = functools.reduce(lambda inner, _: [inner], range(5000), [0])
    latest = datetime.datetime.max.replace(tzinfo=datetime.timezone(-datetime.timedelta(hours=5)))
    cells = [-(10**5000), Decimal("sNaN"), Decimal("1E+999999999999"), latest, cycle, nested, {10**5000: 1}]
    notes = [*cells, *([cell] for cell in cells)]
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_rows(
        {"unit": index, "note": note, "x": np.float32([1, 2])} for index, note in enumerate(notes)
    )
    assert compute_values(PLAN, writer.directory) == {"q": [len(notes), 2 * len(notes)]}


def test_equal_small_parts_are_separate_rows_but_a_copy_of_one_is_refused(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    path, _ = (writer.write_rows([{"unit": "a", "x": [1, 2]}]) for _ in range(2))
    assert compute_values(PLAN, tmp_path) == {"q": [2, 4]}
    (tmp_path / path.name).write_bytes(path.read_bytes())
    with pytest.raises(InputError, match="same content"):
        compute_values(PLAN, tmp_path)


def test_name_of_a_part_in_another_format_is_refused(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    published = writer.write_rows([{"unit": "a", "x": [1, 2]}], name="first")
    with pytest.raises(ConflictError, match="another format"):
        writer.write_table(pa.table({"unit": ["a"], "x": [[1, 2]]}), name="first")
    assert list(writer.directory.iterdir()) == [published]


def test_part_is_invisible_while_written_and_removed_if_writing_fails(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    published = writer.write_rows([{"unit": "a", "x": [1, 1]}])

    def generate_rows() -> Iterator[dict[str, object]]:
        yield from [{"unit": "b", "x": [1, 1]}] * 10_000
        assert compute_values(PLAN, writer.directory) == {"q": [1, 1]}
        yield {"unit": object()}

    with pytest.raises(InputError, match="type object"):
        writer.write_rows(generate_rows())
    assert list(writer.directory.iterdir()) == [published]


def test_every_concurrent_part_is_either_before_the_marker_or_refused(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(writer.write_rows, [{"unit": index}]) for index in range(100)]
        futures[5].result()
        writer.mark_complete()
        parts_at_completion = set(writer.directory.glob("*.egrows"))
    assert {future.result() for future in futures if not future.exception()} == parts_at_completion
    with pytest.raises(ConflictError, match="already complete"):
        writer.write_rows([])


def test_marking_complete_again_is_safe_unless_the_base_version_differs(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.mark_complete(1)
    writer.mark_complete(1)
    with pytest.raises(ConflictError):
        writer.mark_complete(2)


@pytest.mark.parametrize("name", ["../a", "_a", ".a", ""])
def test_name_that_would_escape_or_be_ignored_is_rejected(tmp_path: Path, name: str) -> None:
    with pytest.raises(InputError):
        OutcomeWriter(tmp_path, WINDOW).write_rows([], name)


def test_marker_may_be_empty_or_another_tools_json() -> None:
    assert parse_marker(b"\n") == parse_marker(b'{"committer": "magic"}')
    with pytest.raises(InputError):
        parse_marker(b"done")
    with pytest.raises(UpgradeNeededError):
        parse_marker(b'{"egressgate_format": 2}')


def interleave_action(patch: pytest.MonkeyPatch, call_index: int, action: Callable[[], object]) -> list[str]:
    """Run `action` before the system call with that index, as a signal handler or another host could."""
    calls: list[str] = []

    def run_call(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        calls.append(function.__name__)
        if len(calls) > call_index:
            patch.undo()
            action()
        return function(*arguments, **options)

    for name in ("open", "stat", "replace", "listdir", "scandir", "unlink", "fsync"):
        patch.setattr(os, name, functools.partial(run_call, getattr(os, name)))
    return calls


@pytest.mark.parametrize(
    "names", [("add", "complete"), ("replace", "complete"), ("complete", "replace"), ("complete", "compete")]
)
def test_call_that_interrupts_another_neither_waits_nor_changes_a_completed_day(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, names: tuple[str, str]
) -> None:
    def run_interleaving(call_index: int) -> bool:
        writer, returned_names, released_values = OutcomeWriter(tmp_path / str(call_index), WINDOW), [], []
        actions = {
            "add": lambda: writer.write_rows([{"unit": "b", "x": [1, 1]}]),
            "replace": lambda: writer.write_rows([{"unit": "a", "x": [2, 2]}], "first"),
            "complete": lambda: writer.mark_complete(1),
            "compete": lambda: writer.mark_complete(2),
        }

        def run_action(name: str) -> None:
            with contextlib.suppress(ConflictError):
                actions[name]()
                returned_names.append(name)
            patch.undo()
            if (writer.directory / MARKER_FILE_NAME).exists():
                released_values.append(compute_values(PLAN, writer.directory)["q"][0])

        writer.write_rows([{"unit": "a", "x": [1, 1]}], "first")
        with pytest.MonkeyPatch.context() as patch:
            calls = interleave_action(patch, call_index, lambda: run_action(names[1]))
            run_action(names[0])
        if is_interrupted := len(calls) > call_index:
            assert len({"complete", "compete"}.intersection(returned_names)) == 1
            assert set(released_values) == {len(returned_names)}
        return is_interrupted

    monkeypatch.setattr(os, "fsync", lambda _: None)
    assert len(list(itertools.takewhile(run_interleaving, itertools.count()))) > 5


def test_every_new_ancestor_directory_is_synced(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    OutcomeWriter(tmp_path / "a/b", WINDOW)
    assert synced_inodes == {(tmp_path / name).stat().st_ino for name in ("", "a", "a/b")}


@pytest.mark.parametrize("base_version", ["3", 3.5, True, -1, 65_536])
def test_invalid_base_version_does_not_complete_the_day(tmp_path: Path, base_version: Any) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    with pytest.raises(InputError, match="invalid base_version"):
        writer.mark_complete(base_version)
    assert not list(writer.directory.iterdir())
