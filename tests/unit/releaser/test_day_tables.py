"""Each query reads its own table of the day."""

import datetime
import json
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

from egressgate.errors import ConflictError, InputError
from egressgate.privacy.plan import Query, parse_plan_toml
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.support.object_store import serve_object_store
from tests.support.site_log import START_DATE
from tests.unit.releaser.outcomes import FORMATS, build_plan, compute_values, write_table
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, run_scheduler

PLAN_TOML = b"""
privacy_unit = "unit"
query = [
    { name = "updates", kind = "count", table = "gradients", clip_norm = 8 },
    { name = "tasks", kind = "count", where = { verdict = ["accepted"] }, clip_norm = 8 },
]
"""
PLAN = parse_plan_toml(PLAN_TOML)
MAIN_COLUMNS = {"unit": ["a", "b", "c"], "id": [1, 2, 3], "verdict": ["accepted"] * 3}
GRADIENT_COLUMNS = {"unit": ["a", "b"], "id": [1, 2], "x": [[1.0, 0.0], [0.0, 2.0]]}
EXPECTED_VALUES = {"updates": [2], "tasks": [3]}


def write_day(directory: Path | str, age_days: int = 1, table_name: str = "gradients") -> OutcomeWriter:
    writer = OutcomeWriter(directory, START_DATE - datetime.timedelta(days=age_days))
    writer.write_table(pa.table(MAIN_COLUMNS), "part")
    writer.write_table(GRADIENT_COLUMNS, "part", table_name=table_name)
    return writer


def count_used_rows(outcomes: Any, *query_names: str, **options: Any) -> dict[str, int]:
    queries = compute_totals(PLAN, outcomes, query_names, **options).diagnostics.queries
    return {name: query.used_row_count for name, query in queries.items()}


def test_queries_read_their_own_tables_which_only_a_new_field_lists(tmp_path: Path) -> None:
    writer = write_day(tmp_path / "_tables" / "outcomes", table_name="Gradients")
    assert compute_values(PLAN, writer.directory) == EXPECTED_VALUES
    writer.mark_complete()
    assert compute_values(PLAN, writer.directory) == EXPECTED_VALUES
    assert compute_values(PLAN, *writer.directory.iterdir()) == EXPECTED_VALUES
    totals = compute_totals(PLAN, writer.directory)
    assert list(totals.payloads) == ["updates", "tasks"]
    assert (totals.diagnostics.file_count, totals.diagnostics.row_count) == (2, 5)
    assert not totals.diagnostics.list_warnings()
    marker = json.loads((writer.directory / "_SUCCESS").read_bytes())
    assert list(marker.pop("egressgate_table_parts")) == ["_tables/gradients/part.egrows"]
    assert marker["egressgate_format"] == 1 and "gradients" not in json.dumps(marker)
    with pytest.raises(ConflictError, match="already complete"):
        writer.write_rows([], table_name="gradients")


def test_part_of_a_table_in_a_store_is_replaced_and_listed(tmp_path: Path) -> None:
    (tmp_path / "bucket").mkdir()
    with serve_object_store(tmp_path) as url_template:
        writer = write_day(url := url_template.format("bucket/days"))
        writer.write_rows([{"unit": "a", "x": [0.5] * 200_000}], "part", table_name="gradients")
        with pytest.raises(ConflictError, match="another format"):
            writer.write_table(pa.table(GRADIENT_COLUMNS), "part", table_name="gradients")
        writer.mark_complete()
        assert compute_values(PLAN, url) == {"updates": [1], "tasks": [3]}
    marker = json.loads((tmp_path / writer.directory / "_SUCCESS").read_bytes())
    assert "restored_sha256" in marker["egressgate_table_parts"]["_tables/gradients/part.egrows"]


def test_table_without_parts_is_empty_only_in_a_completed_day(tmp_path: Path) -> None:
    writer = OutcomeWriter(tmp_path, START_DATE)
    writer.write_table(MAIN_COLUMNS)
    with pytest.raises(InputError, match="query 'updates' reads the table 'gradients', but no file"):
        compute_totals(PLAN, writer.directory)
    writer.mark_complete()
    assert compute_values(PLAN, writer.directory) == {"updates": [0], "tasks": [3]}
    assert compute_values(build_plan(PLAN.queries[0]), writer.directory) == {"updates": [0]}
    [warning] = compute_totals(PLAN, writer.directory).diagnostics.list_warnings()
    assert warning.startswith("query 'updates' holds only noise: the day has files")


def test_table_that_no_query_reads_is_named_and_listed_as_ignored(tmp_path: Path) -> None:
    (writer := write_day(tmp_path, table_name="gradient")).mark_complete()
    with pytest.raises(InputError, match=r"expected the table 'gradients', and found \['gradient'\]"):
        compute_totals(PLAN, writer.directory)
    assert count_used_rows(writer.directory, "tasks") == {"tasks": 3}
    diagnostics = compute_totals(PLAN, writer.directory, is_unattended=True).diagnostics
    assert diagnostics.causes == {"unknown_table": 1}
    assert diagnostics.list_warnings()[1].endswith("; no query reads the table 'gradient'")
    assert f"{writer.directory}/_tables/gradient/part.egrows" in diagnostics.ignored_files


def test_files_outside_a_day_are_the_only_table_that_is_read(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.parquet", GRADIENT_COLUMNS)
    assert compute_values(build_plan(PLAN.queries[0]), tmp_path) == {"updates": [2]}
    assert count_used_rows(path, "updates") == {"updates": 2}
    for arguments in [(path,), (tmp_path, "updates")]:
        with pytest.raises(InputError, match="_tables/gradients/"):
            count_used_rows(*arguments)


def test_one_table_of_a_completed_day_needs_allow_partial(tmp_path: Path) -> None:
    (writer := write_day(tmp_path)).mark_complete()
    with pytest.raises(InputError, match="name the whole directory"):
        count_used_rows(path := writer.directory / "_tables/gradients", "updates")
    assert count_used_rows(path, "updates", allow_partial=True) == {"updates": 2}


@pytest.mark.parametrize("file_format", FORMATS)
def test_sealed_export_has_tables_and_verifies_them(tmp_path: Path, file_format: str) -> None:
    for directory in (tmp_path / "_tables/other", tmp_path / "_tables/gradients"):  # These are no copies.
        directory.mkdir(parents=True)
        path = write_table(directory / f"a.{file_format}", GRADIENT_COLUMNS)
        (directory / "_SUCCESS").touch()
    write_table(tmp_path / f"a.{file_format}", MAIN_COLUMNS)
    for _ in range(2):
        report = seal_outcomes(tmp_path)
        assert (report.file_count, report.warnings) == (3, [])
    query = Query(name="sum", kind="vector_sum", table="gradients", column="x", dimension=2, clip_norm=8)
    assert compute_values(build_plan(*PLAN.queries, query), tmp_path) == EXPECTED_VALUES | {"sum": [1, 2]}
    write_table(path, GRADIENT_COLUMNS | {"unit": ["a", "c"]})
    with pytest.raises(InputError, match="does not match its"):
        compute_totals(PLAN, tmp_path)
    path.unlink()
    with pytest.raises(InputError, match="it is missing"):
        compute_totals(PLAN, tmp_path)


def test_site_options_apply_to_each_table(tmp_path: Path) -> None:
    writer = write_day(tmp_path)
    writer.write_table(GRADIENT_COLUMNS, table_name="gradients")
    writer.mark_complete()
    register = write_table(tmp_path / "register.csv", {"unit": ["a", "c"]})
    assert count_used_rows(writer.directory, row_id_column="id") == {"updates": 2, "tasks": 3}
    for options in ({"unit_register": register}, {"unit_pattern": "[ac]", "is_unattended": True}):
        assert count_used_rows(writer.directory, row_id_column="id", **options) == {"updates": 1, "tasks": 2}


@pytest.mark.parametrize("table_name", ["", "../a", "a/b", "_a", "a" * 65, 7])
def test_invalid_table_name_is_refused(tmp_path: Path, table_name: Any) -> None:
    writer = OutcomeWriter(tmp_path, START_DATE)
    with pytest.raises(InputError, match=r"table.name"):
        writer.write_rows([], table_name=table_name)
    assert not list(writer.directory.iterdir())


def test_file_without_a_table_directory_is_refused(tmp_path: Path) -> None:
    (tmp_path / "_tables").mkdir()
    write_table(tmp_path / "_tables/gradients.parquet", GRADIENT_COLUMNS)
    with pytest.raises(InputError, match=r"gradients\.parquet: move the file to _tables/NAME/"):
        seal_outcomes(tmp_path)


@pytest.mark.usefixtures("inline_threads")
def test_scheduler_holds_back_and_reports_the_changes_of_a_table(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [2, 3]
            assert (scheduler.metrics.day_counts, scheduler.metrics.warning_count) == ({"held_back": 1}, 2)
            delayed_path.rename(paths[0])
            paths[1].with_name("late.egrows").write_bytes(paths[1].read_bytes())
            assert await list_released_ages(site, 2) == [1, 2, 3]
        assert set(scheduler.metrics.changed_windows) == {START_DATE - datetime.timedelta(days=2)}

    writers = [write_day(tmp_path, 1), write_day(tmp_path, 2), write_day(tmp_path, 3, "other")]
    for writer in writers:
        writer.mark_complete()
    paths = [writer.directory / "_tables/gradients/part.egrows" for writer in writers]
    delayed_path = paths[0].rename(tmp_path / "delayed")
    run_scenario(scenario, plan_toml=PLAN_TOML, log_format=3)


@pytest.mark.usefixtures("inline_threads")
@pytest.mark.parametrize("method", ["release", "dry_run"])
def test_weekly_query_counts_as_another_table_on_a_weekday(tmp_path: Path, method: str) -> None:
    async def scenario(site: ClientSite) -> None:
        call = getattr(site.create_client(), method)
        for outcomes in (tmp_path, path):
            with pytest.raises(InputError, match="query 'updates' reads the table 'gradients', but no file"):
                await call(outcomes, START_DATE, allow_unsealed=True)
        assert (await call(path, START_DATE, query_names=["updates"])).diagnostics.row_count == 3

    assert START_DATE.weekday() != 6
    path = write_table(tmp_path / "a.csv", MAIN_COLUMNS)
    plan_toml = PLAN_TOML.replace(b'name = "tasks",', b'name = "tasks", table = "other", cadence = "week",')
    run_scenario(scenario, plan_toml=plan_toml, log_format=3)


@pytest.mark.usefixtures("inline_threads")
def test_dry_run_shows_the_declarations_that_the_scheduler_requires(tmp_path: Path) -> None:
    async def list_warnings(site: ClientSite, schedule: ScheduleConfig | None) -> list[str]:
        client = site.create_client(schedule=schedule, unit_pattern=".*")
        return (await client.dry_run(writer.directory, START_DATE)).warnings

    async def scenario(site: ClientSite) -> None:
        assert await list_warnings(site, None) == []
        export_warning, tensor_warning = await list_warnings(site, ScheduleConfig(directory=tmp_path))
        assert "would hold this day back" in export_warning and "set equal_rows" in export_warning
        assert "would hold this day back" in tensor_warning and "nothing declares" in tensor_warning
        schedule = ScheduleConfig(directory=tmp_path, equal_rows="never", ambiguous_rows="never")
        assert await list_warnings(site, schedule) == [tensor_warning]
        (writer.directory / "_SUCCESS").unlink()
        OutcomeWriter(tmp_path, START_DATE, tables={"gradients": {"x": {"a": [2]}}}).mark_complete()
        assert await list_warnings(site, schedule) == []

    writer = OutcomeWriter(tmp_path, START_DATE)
    write_table(writer.directory / "a.csv", MAIN_COLUMNS)
    writer.write_table(GRADIENT_COLUMNS, table_name="gradients")
    writer.mark_complete()
    tensor_query = b'kind = "vector_sum", column = "x", tensors = { a = [2] }, table'
    run_scenario(scenario, plan_toml=PLAN_TOML.replace(b'kind = "count", table', tensor_query), log_format=3)
