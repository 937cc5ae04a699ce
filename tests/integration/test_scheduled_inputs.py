"""`releaser serve` gets one day of each kind of input, and delivers its right totals or holds it back."""

import asyncio
import datetime
import json
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.reports import Release
from egressgate.releaser.writer import OutcomeWriter
from tests.support.cluster import TODAY, RunningCluster, run_cli, wait_until
from tests.support.releaser import run_releaser

PLAN = Plan(
    privacy_unit="contract",
    queries=(
        Query(name="accepted", kind="count", where={"verdict": ("accepted",)}, clip_norm=1),
        Query(name="hours", kind="sum", column="hours", clip_norm=10),
    ),
)
# Ten accepted contracts with two hours each, in every format.
ROWS = [{"contract": str(index), "verdict": "accepted", "hours": 2, "note": "none"} for index in range(10)]
TABLE = pa.Table.from_pylist(ROWS)
HEADER = "contract,verdict,hours,note\n"
CSV = HEADER + "".join(f"{row['contract']},accepted,2,none\n" for row in ROWS)
JSONL = "".join(json.dumps(row) + "\n" for row in ROWS)


def encode_parquet(table: pa.Table, **options: object) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, **options)
    return sink.getvalue().to_pybytes()


def append_json_row(**cells: object) -> str:
    return JSONL + json.dumps({"contract": "x", "verdict": "accepted", "hours": 2} | cells) + "\n"


@dataclass(frozen=True)
class Day:
    """`expected` is the two totals, or a part of the message with which the day is held back."""

    files: Mapping[str, str | bytes]
    expected: tuple[int, int] | str
    cause: str | None = None


DELTA_ENCODING = {"use_dictionary": False, "column_encoding": {"verdict": "DELTA_BYTE_ARRAY"}}
CASE_VARIANTS = {"a.csv": CSV + "C-17,accepted,2,\nc-17,accepted,2,\n"}
STRAY_QUOTES = HEADER + 'x,rejected,0,"as\n' + CSV[len(HEADER) :] + 'y,rejected,0,5" disk\n'
DAYS = {
    # One contract must not decide whether the day is released.
    "percent": Day({"a.csv": CSV + "x,accepted,5%,\n"}, (11, 20), "display_format"),
    "range": Day({"a.csv": CSV + "x,accepted,10-20,\ny,accepted,1.2.3,\nz,accepted,(5),\n"}, (13, 20)),
    "absent key": Day({"a.jsonl": JSONL.replace('"hours"', '"other"')}, (10, 0), "missing_key"),
    "cut surrogate pair": Day({"a.jsonl": append_json_row(verdict="\ud83d", hours=0)}, (10, 20)),
    "large unused value": Day({"a.jsonl": append_json_row(note="x" * 5_000_000)}, (11, 22)),
    "keys that differ in case": Day({"a.jsonl": append_json_row(Hours=3)}, (11, 20), "duplicate_key"),
    # One contract must count as one unit.
    "float units": Day({"a.csv": CSV, "b.csv": CSV.replace(",accepted", ".0,accepted")}, (10, 40)),
    "units that differ in case": Day(CASE_VARIANTS, (10, 20), "ambiguous_unit"),
    "units that differ in trailing zeros": Day(
        {"a.csv": CSV + "1.1,accepted,2,\n1.10,accepted,2,\n"}, (10, 20), "ambiguous_unit"
    ),
    # Rows must not be misread.
    "stray quotes": Day({"a.csv": STRAY_QUOTES}, "line 2: a field starts with a stray quote"),
    "null markers": Day({"a.csv": CSV + "\\N,accepted,2,\nNULL,accepted,2,\n"}, (10, 20), "null_marker_unit"),
    "column-oriented JSON": Day(
        {"a.json": json.dumps({name: dict(enumerate(cells)) for name, cells in TABLE.to_pydict().items()})},
        "one JSON document",
    ),
    "unreadable column": Day({"a.csv": CSV.replace(",2,", ",two,")}, (10, 0), "no_readable_value"),
    "backslash quotes": Day(
        {"a.csv": CSV + 'x,rejected,0,"a \\"b\\", c"\n'}, 'set field_quoting to "backslash"'
    ),
    "trailing delimiter": Day({"a.csv": CSV.replace("none", "none,")}, "differ in field count"),
    # Ordinary exports must be read whole.
    "delta encoding": Day({"a.parquet": encode_parquet(TABLE, **DELTA_ENCODING)}, (10, 20)),
    "no suffix": Day({"000000_0": encode_parquet(TABLE)}, (10, 20)),
    "partition column": Day(
        {
            "verdict=accepted/a.parquet": encode_parquet(TABLE[:7].drop_columns("verdict")),
            "verdict=a.tmp/a.parquet": encode_parquet(TABLE[7:].drop_columns("verdict")),
        },
        (7, 20),
    ),
    "text suffix": Day({"outcomes.txt": CSV, ".outcomes.txt.crc": "0"}, (10, 20)),
    "underscore partition": Day({"_batch=1/a.csv": CSV}, (10, 20)),
    "empty parts": Day({"a.jsonl": JSONL, "b.jsonl": "", "c.csv": "\n"}, (10, 20)),
    "no files": Day({}, (0, 0)),
    # Names, headers, schemas and containers hold a day back.
    "copy": Day({"a.csv": CSV, "a (1).csv": CSV}, "named as copies"),
    "temporary name": Day({"0.part": CSV}, "0.part: '0.part' is a hidden or temporary name"),
    "empty gzip part": Day({"a.jsonl": JSONL, "b.jsonl.gz": b""}, "b.jsonl.gz: the file has 0 bytes"),
    "truncated Parquet": Day({"a.parquet": encode_parquet(TABLE)[:-9]}, "a.parquet: unreadable parquet file"),
    "missing column": Day({"a.csv": CSV.replace("hours", "other")}, "a.csv: missing column 'hours'"),
    "undeclared quoting": Day({"a.tsv": CSV.replace(",", "\t")}, "set field_quoting"),
    "Delta table": Day({"a.parquet": encode_parquet(TABLE), "_delta_log/0.json": "{}"}, "a Delta Lake table"),
}


def publish_day(directory: Path, window: datetime.date, files: Mapping[str, str | bytes]) -> Path:
    writer = OutcomeWriter(directory, window)
    for name, content in files.items():
        path = writer.directory / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
    writer.mark_complete()
    return writer.directory


def fetch_delivered_values(cluster: RunningCluster, window: datetime.date) -> tuple[int, ...]:
    """Return the values of an existing release, which a retry gets whatever its own totals are."""

    async def retry_release() -> list[Release]:
        async with ReleaseClient.from_config_file(cluster.get_config("releaser")) as client:
            payloads = dict.fromkeys(PLAN.queries_by_name, bytes(8))
            return (await client.submit_totals(encode_plan(PLAN), payloads, window)).releases

    releases = asyncio.run(retry_release())
    assert {(release.status, release.duplicate) for release in releases} == {("delivered", True)}
    return tuple(round(value) for release in releases for value in release.values or ())


@pytest.fixture
def cluster(create_cluster: Callable[..., RunningCluster]) -> RunningCluster:
    return create_cluster(plan=PLAN, runs_per_period=len(DAYS))


def test_each_kind_of_input_is_delivered_or_held_back(cluster: RunningCluster, tmp_path: Path) -> None:
    windows = {name: TODAY - datetime.timedelta(days=age) for age, name in enumerate(DAYS, 1)}
    for name, day in DAYS.items():
        publish_day(tmp_path, windows[name], day.files)
    held_back = {name: day.expected for name, day in DAYS.items() if isinstance(day.expected, str)}
    with run_releaser(cluster, directory=str(tmp_path), catch_up_days=len(DAYS)) as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_attempts_total"] >= 2)
        metrics = releaser.read_metrics()

    for name, message in held_back.items():
        assert message in releaser.list_messages(f"window {windows[name]} is held back")[0], name
    assert metrics["releaser_days_held_back"] == len(held_back)
    expected = {name: day.expected for name, day in DAYS.items() if name not in held_back}
    assert {name: fetch_delivered_values(cluster, windows[name]) for name in expected} == expected
    released = Counter(release["window"] for release in cluster.run_as("auditor", "audit")["releases"])
    assert released == {str(windows[name]): len(PLAN.queries) for name in expected}

    for name, day in DAYS.items():
        if day.cause is not None:
            assert day.cause in releaser.list_messages(f"window {windows[name]} has skipped")[0], name
            assert metrics[f'releaser_skipped_total{{cause="{day.cause}"}}'] > 0


@pytest.mark.parametrize(("unit_matching", "expected"), [("exact", (12, 24)), ("normalized", (11, 24))])
def test_unit_matching_applies_to_the_command_and_the_schedule(
    cluster: RunningCluster, tmp_path: Path, unit_matching: str, expected: tuple[int, int]
) -> None:
    yesterday = TODAY - datetime.timedelta(days=1)
    for window in (yesterday, TODAY):
        publish_day(tmp_path, window, CASE_VARIANTS)
    arguments = ("release", tmp_path, "--window", TODAY, "--config")
    assert "unit_matching" in run_cli(*arguments, cluster.get_config("releaser"), expected_exit_code=2).stderr
    with run_releaser(cluster, f'unit_matching = "{unit_matching}"', directory=str(tmp_path)) as releaser:
        wait_until(lambda: releaser.list_messages(f"window {yesterday} is logged"))
    run_cli(*arguments, releaser.config_file, "--dry-run")
    assert f"Ignored: {tmp_path}/{TODAY}/_SUCCESS" in run_cli(*arguments, releaser.config_file).stdout
    assert fetch_delivered_values(cluster, yesterday) == fetch_delivered_values(cluster, TODAY) == expected


def test_declared_quoting_lets_the_schedule_read_stray_quotes(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    yesterday = TODAY - datetime.timedelta(days=1)
    publish_day(tmp_path, yesterday, {"a.tsv": STRAY_QUOTES.replace(",", "\t").replace(" disk", "")})
    with run_releaser(cluster, 'field_quoting = "none"', directory=str(tmp_path)) as releaser:
        wait_until(lambda: releaser.list_messages(f"window {yesterday} is logged"))
    assert fetch_delivered_values(cluster, yesterday) == (10, 20)


def test_day_waits_for_the_register_and_then_has_only_its_units(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    yesterday, register = TODAY - datetime.timedelta(days=1), tmp_path / "register.csv"
    directory = publish_day(tmp_path, yesterday, {"a.csv": CSV})
    with run_releaser(cluster, f'unit_register = "{register}"', directory=str(tmp_path)) as releaser:
        wait_until(
            lambda: releaser.list_messages(f"window {yesterday} is held back: cannot read unit_register")
        )
        (tmp_path / "new.csv").write_text("contract\n1\n2\n3\n")
        (tmp_path / "new.csv").rename(register)
        wait_until(lambda: releaser.list_messages(f"window {yesterday} is logged"))
        assert releaser.read_metrics()['releaser_skipped_total{cause="unregistered_unit"}'] == 7
    directory = directory.rename(directory.with_name(str(TODAY)))
    result = run_cli("release", directory, "--window", TODAY, "--config", releaser.config_file)
    assert "For an unregistered unit: 7." in result.stdout
    assert fetch_delivered_values(cluster, yesterday) == fetch_delivered_values(cluster, TODAY) == (3, 6)
