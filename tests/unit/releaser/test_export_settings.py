"""`releaser serve` sends an export only once the site has declared what its rows cannot show."""

import json
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser import seal_outcomes
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.sending import submission
from tests.support.site_log import START_DATE
from tests.unit.releaser.outcomes import write_table
from tests.unit.releaser.site import CSV, ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, publish_day, run_scheduler

pytestmark = pytest.mark.usefixtures("inline_threads")

VECTOR = [1.0, 0, 0, 0]


def check_released_ages(directory: Path, expected_ages: list[int], **settings: Any) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, directory, **settings):
            assert await list_released_ages(site, 0) == expected_ages

    run_scenario(scenario)


def export_day(directory: Path, age_days: int, name: str, content: Any) -> None:
    path = publish_day(directory, age_days, text=None, is_complete=False).directory / name
    if isinstance(content, list):
        path.write_text("".join(json.dumps(row) + "\n" for row in content))
    else:
        write_table(path, content)
    seal_outcomes(path.parent)


@pytest.mark.parametrize(
    ("settings", "remedy"),
    [
        ({"unit_pattern": None}, "set unit_pattern or unit_register"),
        ({"unit_pattern": None, "read_options": ReadOptions(unit_matching="exact")}, "set unit_pattern"),
        ({"ambiguous_rows": None}, "set ambiguous_rows"),
        ({"unit_pattern": "[0-9]+"}, None),
        ({"unit_pattern": None, "read_options": ReadOptions(unit_type="integer")}, None),
    ],
)
def test_export_is_held_back_until_the_site_declares_its_units_and_rows(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, settings: dict[str, Any], remedy: str | None
) -> None:
    for age_days, name in enumerate(["a.egrows", "import.parquet", "a.csv"], 1):
        export_day(tmp_path, age_days, name, {"contract_id": ["7"], "update": [VECTOR]})
    # A writer and an import spell each unit once, but nothing has checked the lengths of their lists.
    expected_ages = [] if "ambiguous_rows" in settings else [1, 2] if remedy else [1, 2, 3]
    check_released_ages(tmp_path, expected_ages, **settings)
    assert remedy in caplog.text if remedy else "held back" not in caplog.text


@pytest.mark.parametrize(("ambiguous_rows", "expected_ages"), [("never", [1]), ("skip", [1, 2])])
@pytest.mark.parametrize(
    "rows",
    [
        [{"contract_id": "c1", "other": VECTOR}],
        [{"contract_id": "c1", "update": "Tensor<1, 0, 0, 0>"}],
        [{"contract_id": "c1", "update": VECTOR[:3]}],
        [{"contract_id": "c1", "update": VECTOR}, {"contract_id": "C1", "update": VECTOR}],
    ],
)
def test_day_that_release_refuses_is_held_back_if_the_site_rules_out_ambiguous_rows(
    tmp_path: Path, rows: list[Any], ambiguous_rows: str, expected_ages: list[int]
) -> None:
    valid_rows = [{"contract_id": "c1", "update": VECTOR}, {"contract_id": None, "update": None}]
    export_day(tmp_path, 1, "a.jsonl", valid_rows)
    export_day(tmp_path, 2, "a.jsonl", rows)
    check_released_ages(tmp_path, expected_ages, unit_pattern="c[0-9]+", ambiguous_rows=ambiguous_rows)


@pytest.mark.parametrize(
    ("name", "ambiguous_rows", "expected_ages"),
    [
        *((name, "skip", [1, 2, 3, 4]) for name in ("a.parquet", "a.arrow", "a.egtable")),
        ("a.egtable", "never", [1, 3, 4]),
        ("a.egtable", None, []),
        ("import.parquet", None, [1]),  # The source table declares its type.
        ("import.parquet", "skip", [1, 2, 3, 4]),
    ],
)
def test_only_the_site_decides_whether_a_fixed_size_holds_back_a_day(
    tmp_path: Path,
    caplog: pytest.LogCaptureFixture,
    name: str,
    ambiguous_rows: str | None,
    expected_ages: list[int],
) -> None:
    columns = [
        pa.array([VECTOR], pa.list_(pa.float32(), 4)),
        # An exporter that infers types can derive these from one unit's cell.
        pa.array([VECTOR[:3]], pa.list_(pa.float32(), 3)),
        pa.array(["n/a"]),
        pa.array([None], pa.float64()),
    ]
    for age_days, column in enumerate(columns, 1):
        export_day(tmp_path, age_days, name, {"contract_id": ["c1"], "update": column})
    check_released_ages(tmp_path, expected_ages, ambiguous_rows=ambiguous_rows)
    assert ("set ambiguous_rows" in caplog.text) == (ambiguous_rows is None)


def test_release_refuses_a_repetition_if_the_site_rules_out_equal_rows(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        releaser = site.create_client(schedule=ScheduleConfig(directory=tmp_path, equal_rows="never"))
        with pytest.raises(InputError, match="first row occurs again"):
            await releaser.release(tmp_path, START_DATE)
        await releaser.release(pa.table({"contract_id": ["a", "a"], "update": [VECTOR] * 2}), START_DATE)

    write_table(tmp_path / "first.parquet", {"contract_id": ["a", "b"], "update": [VECTOR] * 2})
    write_table(tmp_path / "retry.parquet", {"contract_id": ["b"], "update": [VECTOR]})
    seal_outcomes(tmp_path)
    run_scenario(scenario)


def test_scheduler_sends_the_base_version_of_an_inner_marker(tmp_path: Path) -> None:
    day_writer = publish_day(tmp_path, 1, text=None, is_complete=False)
    host_writer = publish_day(tmp_path / "host", 1, is_complete=False)
    host_writer.mark_complete(base_version=3)
    host_writer.directory.rename(day_writer.directory / "host")
    day_writer.mark_complete()
    with mock.patch.object(submission, "build_request", wraps=submission.build_request) as build_request:
        check_released_ages(tmp_path, [1])
    assert build_request.call_args.args[3] == 3


@pytest.mark.parametrize("day_version", [None, 5])
def test_scheduler_sends_a_day_whose_markers_state_different_base_versions(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, day_version: int | None
) -> None:
    day_writer = publish_day(tmp_path, 1, text=None, is_complete=False)
    for version in (3, 4):
        text = CSV.replace("a,", f"a{version},")
        host_writer = publish_day(tmp_path / "host", 1, text=text, is_complete=False)
        host_writer.mark_complete(base_version=version)
        host_writer.directory.rename(day_writer.directory / f"host-{version}")
    day_writer.mark_complete(base_version=day_version)
    with mock.patch.object(submission, "build_request", wraps=submission.build_request) as build_request:
        check_released_ages(tmp_path, [1])
    assert build_request.call_args.args[3] == day_version
    assert ("different base versions" in caplog.text) == (day_version is None)
