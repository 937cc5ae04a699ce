"""Totals describe exactly the files that were listed, on a local disk and in an object store."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import FileChangedError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.locations import resolve_location
from egressgate.releaser.sums.accumulator import Accumulator
from egressgate.releaser.sums.resources import divide_memory
from egressgate.releaser.totals import compute_file_totals, compute_totals
from tests.support.object_store import serve_object_store
from tests.unit.releaser.outcomes import FORMATS, build_plan, rewrite_in_place, write_table

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    (tmp_path / "bucket/day").mkdir(parents=True)
    return tmp_path / "bucket/day"


@pytest.fixture(params=["local", "s3"])
def location(request: pytest.FixtureRequest, tmp_path: Path, directory: Path) -> Iterator[str]:
    with serve_object_store(tmp_path) as template:
        yield str(directory) if request.param == "local" else template.format("bucket/day")


def replace_file(path: Path, units: range, is_in_place: bool = False) -> None:
    modification_time_ns = path.stat().st_mtime_ns + 10**9
    new_path = write_table(path.parents[2] / path.name, {"unit": units})
    if is_in_place:
        path.write_bytes(new_path.read_bytes())
    else:
        new_path.replace(path)
    os.utime(path, ns=(modification_time_ns, modification_time_ns))  # The kernel's clock can be coarse.


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("file_count", [1, 3])
@pytest.mark.parametrize("change", ["renamed over", "rewritten", "damaged", "removed"])
def test_file_that_changes_after_the_listing_is_refused(
    directory: Path, location: str, file_format: str, file_count: int, change: str
) -> None:
    for index in range(file_count):
        path = write_table(directory / f"{index}.{file_format}", {"unit": range(index, index + 2)})
    files = find_outcome_files(location)
    assert find_outcome_files(location) == files
    if change == "removed":
        path.unlink()
    elif change == "damaged":
        path.write_bytes(b"\xff\xfe")
    else:
        replace_file(path, range(7, 9), is_in_place=change == "rewritten")
    with pytest.raises(FileChangedError, match=f"{path.name} was changed or removed"):
        compute_file_totals(encode_plan(PLAN), files)
    if path.exists():
        assert find_outcome_files(location) != files


@pytest.mark.parametrize("file_format", FORMATS)
def test_part_that_is_replaced_between_memory_passes_is_refused(
    directory: Path, location: str, file_format: str
) -> None:
    for start in (10_000, 20_000):
        path = write_table(directory / f"{start}.{file_format}", {"unit": range(start, start + 10_000)})
    original_finish_pass = Accumulator.finish_pass

    def finish_pass(accumulator: Accumulator) -> bool:
        replace_file(path, range(30_000, 40_000))
        return original_finish_pass(accumulator)

    budget = divide_memory(512, 1, 0)._replace(sums_bytes=2**18)
    with (
        mock.patch("egressgate.releaser.totals.divide_memory", return_value=budget),
        mock.patch.object(Accumulator, "finish_pass", finish_pass),
        pytest.raises(FileChangedError),
    ):
        compute_totals(PLAN, location)


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("file_count", [1, 2])
def test_rewrite_that_restores_the_size_and_the_modification_time_is_refused(
    directory: Path, file_format: str, file_count: int
) -> None:
    for index in range(file_count):
        path = write_table(directory / f"{index}.{file_format}", {"unit": [index]})
    files = find_outcome_files(directory)
    rewrite_in_place(path, write_table(directory.parent / path.name, {"unit": [7]}).read_bytes())
    with pytest.raises(FileChangedError, match=path.name):
        compute_file_totals(encode_plan(PLAN), files)


def test_empty_file_that_gains_content_is_refused(directory: Path, location: str) -> None:
    (directory / "a.jsonl").touch()
    store, path = resolve_location(location)
    (entry,) = store.list_files(path)
    assert store.read_file(entry) == b""
    (directory / "a.jsonl").write_text("{}\n")
    with pytest.raises(FileChangedError):
        store.read_file(entry)


def test_local_path_loads_neither_pyarrow_nor_a_store_client(directory: Path) -> None:
    script = (
        "import sys, egressgate.releaser.writer, egressgate.releaser.stores.locations as locations; "
        "store, path = locations.resolve_location(sys.argv[1]); store.list_files(path); "
        "print(sorted({'obstore', 'pyarrow', 'botocore', 'google'} & sys.modules.keys()))"
    )
    assert subprocess.check_output([sys.executable, "-c", script, directory], text=True) == "[]\n"
