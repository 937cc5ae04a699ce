"""A sink that delivers rows at least once releases each task once, by every route."""

import datetime
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa

from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import release_outcomes
from egressgate.releaser.writer import OutcomeWriter
from tests.support.cluster import TODAY, RunningCluster, run_cli, wait_until
from tests.support.object_store import serve_object_store
from tests.support.releaser import run_releaser

PLAN = Plan(privacy_unit="contract", queries=(Query(name="tasks", kind="count", clip_norm=8),))
SETTINGS = 'row_id_column = "task_id"\nunit_type = "integer"\nunit_pattern = "[0-9]{1,4}"'
TASKS = [{"contract": index % 1500, "task_id": f"task-{index}"} for index in range(6000)]


def publish_day(directory: Path, window: datetime.date, *other_rows: dict[str, object]) -> Path:
    """A quarter of the tasks arrive again in other parts, one of which is an exact copy."""
    writer = OutcomeWriter(directory, window)
    for start in range(0, len(TASKS), 500):
        writer.write_rows(TASKS[start : start + 500], name=f"part-{start}")
    writer.write_rows(TASKS[:500], name="copy")
    writer.write_rows(task | {"contract": f"{task['contract']:06}"} for task in TASKS[750:1250])
    writer.write_table(pa.Table.from_pylist(TASKS[2000:3000:2]))
    writer.write_rows(other_rows)
    writer.mark_complete()
    return writer.directory


def test_each_task_is_released_once(create_cluster: Callable[..., RunningCluster], tmp_path: Path) -> None:
    cluster, directory = create_cluster(plan=PLAN, runs_per_period=4), tmp_path / "bucket"
    windows = [TODAY - datetime.timedelta(days=age) for age in range(4)]
    other_rows = ({"contract": "C-1", "task_id": 1}, {"contract": 10**4, "task_id": 2})
    scheduled_day = publish_day(directory, windows[1], *other_rows)
    with run_releaser(cluster, SETTINGS, directory=str(directory), catch_up_days=1) as releaser:
        wait_until(lambda: releaser.list_messages(f"window {windows[1]} is logged"))
        metrics = releaser.read_metrics()
    for cause, count in {
        "duplicate_row": 1500,
        "wrong_type_unit": 1,
        "unmatched_unit": 1,
        "equal_files": 0,
    }.items():
        assert metrics[f'releaser_skipped_total{{cause="{cause}"}}'] == count

    options = ("--window", windows[0], "--config", releaser.config_file)
    assert (
        "unit_type"
        in run_cli(
            "release", publish_day(tmp_path, windows[0], *other_rows), *options, expected_exit_code=2
        ).stderr
    )
    assert "As duplicates: 1,500." in run_cli("release", publish_day(directory, windows[0]), *options).stdout
    publish_day(directory, windows[3])
    with serve_object_store(tmp_path) as template:
        locations = (
            directory / str(windows[0]),
            scheduled_day,
            publish_day(directory, windows[2]),
            template.format(f"bucket/{windows[3]}"),
        )
        for index, (location, window) in enumerate(zip(locations, windows, strict=True)):
            [release] = release_outcomes(releaser.config_file, location, window).releases
            assert (release.status, release.duplicate) == ("delivered", index < 2)
            assert [round(value) for value in release.values or ()] == [len(TASKS)]
