"""`outcomes import`, on real Delta Lake and Iceberg tables and a real PostgreSQL server."""

import datetime
import gzip
import json
import math
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from pathlib import Path
from unittest import mock
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_postgresql.dbapi import connect
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog import load_catalog, rest
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.catalog.rest.scan_planning import RESTDataFile, ScanTasks
from pyiceberg.conversions import to_bytes
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.table import DataScan, FileScanTask
from pyiceberg.typedef import Record
from pyiceberg.types import DateType, LongType

from egressgate.errors import ConflictError, InputError, UnavailableError
from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser import OutcomeWriter, compute_totals
from egressgate.releaser.importing import day_import, extras
from egressgate.releaser.importing import iceberg as iceberg_source
from egressgate.releaser.importing.day_import import import_outcomes
from egressgate.releaser.writing.store_day import StoreDay
from tests.support.cluster import TODAY, run_cli, wait_until
from tests.support.lakehouse import (
    commit_data_file,
    commit_delete_file,
    commit_deletion_vector,
    commit_orc_file,
)
from tests.support.object_store import StoreResponse, serve_object_store
from tests.support.postgres_server import (
    PASSWORD,
    execute_statements,
    find_program_directory,
    run_postgres_server,
    run_transaction_pooler,
)

WINDOW = datetime.date(2020, 2, 10)
ONE_DAY = datetime.timedelta(days=1)
SECRET_CELL = "confidential-cell"
COUNT_PLAN = 'privacy_unit = "unit"\n[[query]]\nname = "count"\nkind = "count"\nclip_norm = 2.0\n'


class DeltaFixture:
    def __init__(self, directory):
        self.path = directory / "delta"
        self.arguments = ("--delta", self.path)

    def append_rows(self, rows, partition_column=None):
        write_deltalake(self.path, rows, mode="append", partition_by=partition_column)

    def create_source(self):
        return extras.create_delta_source(str(self.path))


class IcebergFixture:
    def __init__(self, directory):
        self.path, self.catalog_uri = directory / "iceberg", f"sqlite:///{directory}/catalog.db"
        self.table = None

    @property
    def arguments(self):
        return "--iceberg", self.table.metadata_location

    def append_rows(self, rows, partition_column=None):
        if self.table is None:
            catalog = load_catalog("lake", uri=self.catalog_uri, warehouse=str(self.path))
            catalog.create_namespace("legal")
            self.table = catalog.create_table("legal.tasks", rows.schema)
            if partition_column:
                self.table.update_spec().add_identity(partition_column).commit()
        self.table.append(rows)

    def create_source(self):
        return extras.create_iceberg_source(self.table.metadata_location)


class PostgresFixture:
    def __init__(self, uri):
        self.uri, self.name = uri, f"table_{uuid.uuid4().hex}"
        self.arguments = ("--sql", uri, "--table", self.name)

    def append_rows(self, rows, partition_column=None):
        with connect(self.uri, autocommit=True) as connection, connection.cursor() as cursor:
            cursor.adbc_ingest(self.name, rows, mode="create_append")

    def create_source(self):
        return extras.create_postgresql_source(self.uri, self.name)


@pytest.fixture(scope="module")
def postgres_uri():
    if (directory := find_program_directory()) is None:
        pytest.skip("PostgreSQL's server is not installed")
    with run_postgres_server(directory) as uri:
        yield uri


@pytest.fixture
def delta(tmp_path):
    return DeltaFixture(tmp_path)


@pytest.fixture
def iceberg(tmp_path):
    return IcebergFixture(tmp_path)


@pytest.fixture
def postgres(postgres_uri):
    return PostgresFixture(postgres_uri)


@pytest.fixture(params=["delta", "iceberg", "postgres"])
def table(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def day_directory(tmp_path):
    return tmp_path / "outcomes" / str(WINDOW)


@pytest.fixture
def import_day(day_directory):
    def import_source(source, window_column="day", **options):
        return import_outcomes(source, WINDOW, window_column, str(day_directory.parent), **options)

    return import_source


def build_rows(units, day=WINDOW):
    return pa.table({"unit": list(units), "day": [day] * len(units)})


def build_arguments(day_directory, *source_arguments):
    options = ("--window", day_directory.name, "--window-column", "day", "--output", day_directory.parent)
    return ["outcomes", "import", *map(str, (*options, *source_arguments))]


def read_units(day_directory):
    return sorted(pq.read_table(day_directory / "import.parquet")["unit"].to_pylist())


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def count_rows(location, plan=COUNT_PLAN):
    return compute_totals(parse_plan_toml(plan.encode()), location).diagnostics.row_count


def build_boundary_times(time_zone):
    start, step = datetime.datetime(2020, 2, 10), datetime.timedelta(microseconds=1)
    times = [start - step, start, start + ONE_DAY - step, start + ONE_DAY, None]
    return pa.array(times).cast(pa.timestamp("us", time_zone))


WINDOW_COLUMNS = {  # Only the values at indexes 1 and 2 are in the window.
    "date": [WINDOW - ONE_DAY, WINDOW, WINDOW, WINDOW + ONE_DAY, None],
    "timestamp": build_boundary_times(None),
    "timestamp with zone": build_boundary_times("UTC"),
    "date text": ["2020-02-09", "2020-02-10", "2020-02-10", "2020-02-11", None],
    "time text": ["2020-02-09 23:59:59", "2020-02-10 00:00", "2020-02-10T23:59:59.9Z", "2020-02-11T00:00Z"],
    "offset text": [
        "2020-02-10T05:29:59+05:30",
        "2020-02-09 19:00:00-05",
        "2020-02-11T05:29:59.999+0530",
        "2020-02-10T19:00-05:00",
        None,
        "2020-02-11",
    ],
}


@pytest.mark.parametrize("kind", WINDOW_COLUMNS)
def test_window_is_the_utc_day(table, kind, import_day, day_directory):
    values = WINDOW_COLUMNS[kind]
    table.append_rows(pa.table({"unit": range(len(values)), "Created At": values}))
    report = import_day(table.create_source(), "created at")
    assert (report.row_count, report.warnings, read_units(day_directory)) == (2, [], [1, 2])
    assert count_rows(day_directory) == 2


@pytest.mark.parametrize("table", ["delta", "iceberg"], indirect=True)
@pytest.mark.parametrize("kind", ["date", "date text", "timestamp with zone"])
def test_other_partitions_are_not_read(table, kind, import_day, day_directory):
    table.append_rows(pa.table({"unit": range(5), "day": WINDOW_COLUMNS[kind]}), "day")
    other_paths = [path for path in table.path.rglob("*.parquet") if str(WINDOW) not in path.parent.name]
    assert len(other_paths) == 3
    for path in other_paths:
        path.unlink()
    import_day(table.create_source())
    assert read_units(day_directory) == [1, 2]


@pytest.mark.parametrize("day", [WINDOW + ONE_DAY, "2020-03-01"])
def test_empty_day_is_sealed_with_a_warning(table, day, import_day, day_directory):
    table.append_rows(build_rows([1], day))
    report = import_day(table.create_source())
    assert report.is_sealed and "no row" in report.warnings[0]
    assert count_rows(day_directory) == 0


@pytest.mark.parametrize(
    ("day", "column", "message"),
    [
        ("10/02/2020", "day", "YYYY-MM-DD"),
        (20200210, "day", "has type int64"),
        (WINDOW, "absent", "no column"),
    ],
)
def test_unusable_window_column_is_refused(table, day, column, message, import_day, day_directory):
    table.append_rows(build_rows([1], day))
    with pytest.raises(InputError, match=message):
        import_day(table.create_source(), column)
    assert not read_files(day_directory)


def test_offset_applies_after_a_prefix_or_an_hour(delta, import_day, day_directory):
    values = ["2020-02-09 23:00:00 GMT-05:00", "2020-02-09T23-05:00", "2020-02-11 1:00 UTC+2"]
    values += ["2020-02-10 11:00 PM", "2020-02-10 23:00:00 UTC", "2020-02-10T23:00Z[UTC]"]
    values += ["2020-02-10T23-05-00", "2020-02-10 23:00:00 GMT-0500", "2020-02-10 23:00:00 -0500 EST"]
    delta.append_rows(pa.table({"unit": range(len(values)), "day": values}))
    import_day(delta.create_source())
    assert read_units(day_directory) == list(range(7))


@pytest.mark.parametrize("time_text", ["23:00:00 America/New_York", "23:00 EST", "11:00:00 PM -05:00"])
def test_unsupported_time_zone_is_refused_near_the_window(iceberg, time_text, import_day, day_directory):
    iceberg.append_rows(pa.table({"unit": [1, 2], "day": [str(WINDOW), f"2020-02-01 {time_text}"]}))
    assert import_day(iceberg.create_source(), should_seal=False).row_count == 1
    shutil.rmtree(day_directory)
    iceberg.append_rows(build_rows([3], f"2020-02-09 {time_text}"))
    with pytest.raises(InputError, match="cannot be converted to UTC"):
        import_day(iceberg.create_source())


def test_iceberg_int96_timestamp_does_not_overflow(iceberg, import_day, day_directory):
    rows = build_rows([1]).append_column("valid_until", pa.array([datetime.datetime(9999, 12, 31)]))
    iceberg.append_rows(rows)
    (path,) = iceberg.path.rglob("*.parquet")
    pq.write_table(pq.read_table(path), path, use_deprecated_int96_timestamps=True, store_schema=False)
    import_day(iceberg.create_source())
    assert pq.read_table(day_directory / "import.parquet").to_pylist() == rows.to_pylist()


@pytest.mark.parametrize(
    ("definition", "columns"),
    [
        (f"TYPE {{}} AS ENUM ('{WINDOW}')", f"'{WINDOW}'::{{}} AS day"),
        ("DOMAIN {} AS int[]", f"date '{WINDOW}' AS day, ARRAY[ARRAY[1]::{{}}] AS cell"),
    ],
    ids=["enum window column", "array of array domain"],
)
def test_postgres_user_defined_type_is_imported(postgres, definition, columns, import_day):
    type_name = f"{postgres.name}_type"
    execute_statements(
        postgres.uri,
        f"CREATE {definition.format(type_name)}",
        f"CREATE TABLE {postgres.name} AS SELECT {columns.format(type_name)}",
    )
    assert import_day(postgres.create_source()).row_count == 1


def test_missing_select_privilege_is_named(postgres, import_day):
    postgres.append_rows(build_rows([1]))
    execute_statements(postgres.uri, f"CREATE USER {postgres.name} PASSWORD '{PASSWORD}'")
    uri = postgres.uri.replace("//postgres:", f"//{postgres.name}:")
    with pytest.raises(InputError, match="permission is denied"):
        import_day(extras.create_postgresql_source(uri, postgres.name))


def test_concurrent_sealing_is_named(delta, import_day, monkeypatch):
    def write_before_concurrent_import(*arguments, write_day_file=day_import.write_day_file):
        write_day_file(*arguments)
        arguments[-1].flush()
        monkeypatch.setattr(day_import, "write_day_file", write_day_file)
        import_day(delta.create_source())

    delta.append_rows(build_rows([1]))
    monkeypatch.setattr(day_import, "write_day_file", write_before_concurrent_import)
    with pytest.raises(InputError, match="by a concurrent process"):
        import_day(delta.create_source())


@pytest.mark.skipif(not shutil.which("pgbouncer"), reason="pgbouncer is not installed")
def test_postgres_import_works_behind_a_transaction_pooler(postgres, import_day, day_directory):
    # At the server's own time zone, the second row would be in the window, and the first would not.
    times = [datetime.datetime(2020, 2, day, 23, tzinfo=datetime.UTC) for day in (10, 9)]
    postgres.append_rows(pa.table({"unit": [1, 2], "day": times}))
    with run_transaction_pooler(postgres.uri) as uri:
        import_day(extras.create_postgresql_source(uri, postgres.name))
    assert read_units(day_directory) == [1]


@pytest.mark.parametrize(("query", "idle_seconds"), [("", 30), ("?keepalives_idle=90", 90)])
def test_postgres_connection_probes_a_silent_server(import_day, query, idle_seconds):
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as server:
        uri = f"postgresql://user@127.0.0.1:{server.getsockname()[1]}/db{query}"
        executor.submit(import_day, extras.create_postgresql_source(uri, "tasks"))
        connection, (_, port) = server.accept()

        def read_keepalive_seconds():
            rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            # Connections to other servers can have the same local port.
            addresses = [f"0100007F:{port:04X}", f"0100007F:{server.getsockname()[1]:04X}"]
            timers = [row[5].split(":") for row in rows if row[1:3] == addresses]
            return next((int(ticks, 16) / 100 for kind, ticks in timers if kind == "02"), None)

        with connection:
            connection.recv(1)
            wait_until(read_keepalive_seconds)
            assert idle_seconds - 30 < read_keepalive_seconds() <= idle_seconds


def test_iceberg_metadata_may_have_the_suffix_gz(iceberg, import_day):
    iceberg.append_rows(build_rows([1, 2]))
    path = Path(iceberg.table.metadata_location.removeprefix("file://"))
    path.with_name("v1.metadata.json.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.with_name("version-hint.text").write_text("1\n")
    assert import_day(extras.create_iceberg_source(str(path.parents[1]))).row_count == 2


def test_iceberg_window_column_may_have_nanoseconds(iceberg, import_day, day_directory):
    times = [datetime.datetime(2020, 2, day, 12) for day in (10, 11)]
    iceberg.append_rows((rows := pa.table({"unit": [1, 2], "day": times}))[:0])
    commit_data_file(iceberg.table, rows.set_column(1, "day", rows["day"].cast(pa.timestamp("ns"))), Record())
    path = Path(iceberg.table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text()) | {
        "format-version": 3,
        "next-row-id": 0,
    }  # pyiceberg writes no 3.
    metadata["schemas"][0]["fields"][1]["type"] = "timestamp_ns"
    path.write_text(json.dumps(metadata))
    import_day(iceberg.create_source())
    assert read_units(day_directory) == [1]


def test_iceberg_file_may_lack_a_required_partition_column(iceberg, import_day, day_directory):
    rows = build_rows([1, 2])
    iceberg.append_rows(
        rows.cast(rows.schema.set(1, pa.field("day", pa.date32(), nullable=False)))[:0], "day"
    )
    commit_data_file(
        iceberg.table, rows.drop_columns("day"), Record((WINDOW - datetime.date(1970, 1, 1)).days)
    )
    import_day(iceberg.create_source())
    assert pq.read_table(day_directory / "import.parquet").to_pylist() == rows.to_pylist()


def test_iceberg_directory_with_a_newer_commit_of_a_catalog_is_refused(iceberg, import_day):
    iceberg.append_rows(build_rows([1]))
    path = Path(iceberg.table.metadata_location.removeprefix("file://"))
    shutil.copy(path, path.with_name("v1.metadata.json"))
    path.with_name("version-hint.text").write_text("1")
    iceberg.append_rows(build_rows([2]))
    with pytest.raises(InputError, match=r"a catalog wrote .* after the version"):
        import_day(extras.create_iceberg_source(str(path.parents[1])))


def test_iceberg_directory_may_have_the_temporary_file_of_a_commit(iceberg, import_day):
    iceberg.append_rows(build_rows([1]))
    path = Path(iceberg.table.metadata_location.removeprefix("file://"))
    shutil.copy(path, path.with_name("v1.metadata.json"))
    path.with_name("version-hint.text").write_text("1")
    path.with_name("12345678-0c1d-4e2f-8a3b-0123456789ab.metadata.json").touch()
    assert import_day(extras.create_iceberg_source(str(path.parents[1]))).row_count == 1


def test_iceberg_deletes_in_a_nan_partition_are_refused(iceberg, import_day):
    rows = build_rows([1, 2]).append_column("score", [[math.nan] * 2])
    iceberg.append_rows(rows[:0], "score")
    commit_data_file(iceberg.table, rows, Record(math.nan))
    (task,) = iceberg.table.scan().plan_files()
    Path(task.file.file_path).with_name("data").mkdir()
    deletes = pa.table({"file_path": [task.file.file_path], "pos": [0]})
    commit_delete_file(iceberg.table, deletes, DataFileContent.POSITION_DELETES, partition=Record(math.nan))
    with pytest.raises(InputError, match="whose value is NaN"):
        import_day(iceberg.create_source())


def test_silent_scan_planning_times_out(iceberg, import_day, monkeypatch):
    iceberg.append_rows(build_rows([1]))
    catalog, has_ended = iceberg.table.catalog, threading.Event()
    monkeypatch.setattr(catalog, "supports_server_side_planning", lambda: True)
    monkeypatch.setattr(DataScan, "plan_files", lambda _: has_ended.wait(20) and [])
    monkeypatch.setattr(
        iceberg_source, "load_catalog", lambda _: mock.Mock(load_table=lambda _: iceberg.table)
    )
    monkeypatch.setattr(iceberg_source, "_CATALOG_TIMEOUT_SECONDS", 2)
    with pytest.raises(UnavailableError, match="a timeout expired"):
        import_day(extras.create_iceberg_source("legal.tasks"))
    has_ended.set()


def test_only_selected_columns_are_copied(table, import_day, day_directory):
    rows = pa.table({"note": [SECRET_CELL], "unit": [1], "vector": [[0.5, 2.0]], "day": [WINDOW]})
    table.append_rows(rows)
    import_day(table.create_source(), columns=["vector", "UNIT"])
    assert pq.read_table(day_directory / "import.parquet").to_pylist() == rows.drop("note").to_pylist()


def test_commit_during_an_import_is_not_seen(table, import_day, day_directory, monkeypatch):
    def read_after_commit(*arguments, read_day=day_import._read_day):
        table.append_rows(build_rows([2]))
        return read_day(*arguments)

    table.append_rows(build_rows([1]))
    monkeypatch.setattr(day_import, "_read_day", read_after_commit)
    import_day(table.create_source())
    assert read_units(day_directory) == [1]


def test_delta_deletes_and_deletion_vectors_apply(delta, import_day, day_directory):
    delta.append_rows(
        pa.concat_tables([build_rows(range(9), WINDOW - ONE_DAY), build_rows(range(9, 50_000))])
    )
    commit_deletion_vector(delta.path, list(range(0, 40_000, 2)))
    import_day(delta.create_source(), should_seal=False)
    (path,) = delta.path.glob("*.parquet")  # write_deltalake does not keep the order of rows.
    expected_units = sorted(set(range(9, 50_000)) - set(pq.read_table(path)["unit"][:40_000:2].to_pylist()))
    assert read_units(day_directory) == expected_units
    DeltaTable(delta.path).delete(f"unit > {expected_units[1]}")
    import_day(delta.create_source())
    assert read_units(day_directory) == expected_units[:2]


def test_iceberg_position_deletes_apply(iceberg, import_day, day_directory):
    iceberg.append_rows(build_rows(range(50_000)))
    (task,) = iceberg.table.scan().plan_files()
    for positions in (range(0, 50_000, 2), [1, 2]):
        rows = pa.table({"file_path": [task.file.file_path] * len(positions), "pos": positions})
        commit_delete_file(iceberg.table, rows, DataFileContent.POSITION_DELETES)
    import_day(iceberg.create_source())
    assert read_units(day_directory) == list(range(3, 50_000, 2))


def test_iceberg_equality_deletes_are_refused_by_name(iceberg, import_day, day_directory):
    iceberg.append_rows(build_rows([1, 2]))
    commit_delete_file(iceberg.table, pa.table({"unit": [1]}), DataFileContent.EQUALITY_DELETES)
    with pytest.raises(InputError, match="equality deletes"):
        import_day(iceberg.create_source())
    assert not read_files(day_directory)


def test_iceberg_table_of_a_catalog_has_its_current_schema(iceberg, day_directory):
    iceberg.append_rows(pa.table({"unit": [9], "id": pa.array([1], pa.int32()), "date": [WINDOW]}))
    iceberg.table.update_schema().delete_column("unit").update_column("id", LongType()).commit()
    iceberg.table.update_schema().rename_column("id", "unit").rename_column("date", "day").commit()
    iceberg.table.update_schema().add_column("id", LongType()).commit()
    arguments = build_arguments(day_directory, "--iceberg", "legal.tasks", "--catalog", "lake")
    run_cli(*arguments, env=os.environ | {"PYICEBERG_CATALOG__LAKE__URI": iceberg.catalog_uri})
    assert pq.read_table(day_directory / "import.parquet").to_pylist() == [
        {"unit": 1, "day": WINDOW, "id": None}
    ]


@pytest.mark.parametrize("table", ["delta", "iceberg"], indirect=True)
@pytest.mark.parametrize("cause", ["missing", "damaged"])
def test_unreadable_file_is_reported_without_its_partition(table, cause, day_directory):
    table.append_rows(build_rows([SECRET_CELL]), "unit")
    (path,) = table.path.rglob("*.parquet")
    path.unlink() if cause == "missing" else path.write_bytes(bytes(path.stat().st_size))
    result = run_cli(*build_arguments(day_directory, *table.arguments, "--json"), expected_exit_code=2)
    assert cause in result.json["error"]["message"].rpartition(": ")[2]
    assert SECRET_CELL not in result.stdout + result.stderr
    assert not read_files(day_directory)


def test_sealed_day_is_never_changed(delta, import_day, day_directory):
    delta.append_rows(build_rows([1]))
    import_day(source := delta.create_source(), base_version=3)
    files = read_files(day_directory)
    delta.append_rows(build_rows([2]))
    report = import_day(source, base_version=3)
    assert (report.is_repeated, report.row_count, report.snapshot, report.base_version) == (True, 1, "0", 3)
    assert "already imported" in report.warnings[0]
    for options in ({"base_version": 4}, {"columns": ["unit"]}, {"table_name": "gradients"}):
        with pytest.raises(ConflictError, match="already sealed"):
            import_day(source, **options)
    assert read_files(day_directory) == files


@pytest.mark.parametrize("is_complete", [False, True])
def test_day_of_another_producer_is_refused(delta, is_complete, import_day, day_directory):
    delta.append_rows(build_rows([1]))
    writer = OutcomeWriter(day_directory.parent, WINDOW)
    writer.write_rows([{"unit": 1}])
    if is_complete:
        writer.mark_complete()
    files = read_files(day_directory)
    with pytest.raises(ConflictError, match=r"other (outcome )?files"):
        import_day(delta.create_source())
    assert read_files(day_directory) == files


def test_day_can_have_several_tables(delta, iceberg, import_day, day_directory):
    delta.append_rows(build_rows([1]))
    iceberg.append_rows(build_rows([1, 2]))
    assert not import_day(iceberg.create_source(), table_name="gradients", should_seal=False).is_sealed
    assert import_day(delta.create_source()).is_sealed
    assert (count_rows(day_directory), count_rows(day_directory, COUNT_PLAN + 'table = "gradients"')) == (
        1,
        2,
    )


KILL_SCRIPT = """
import itertools, os, signal, sys
from egressgate.cli.main import run_command
indexes = itertools.count()
def kill_at_rename(event, _):
    if event == "os.rename" and next(indexes) == int(sys.argv[1]):
        os.kill(os.getpid(), signal.SIGKILL)
sys.addaudithook(kill_at_rename)
run_command(sys.argv[2:])
"""


@pytest.mark.parametrize("rename_index", range(4))
def test_killed_import_is_completed_by_the_next(delta, rename_index, import_day, day_directory):
    delta.append_rows(build_rows([1, 2]))
    arguments = build_arguments(day_directory, *delta.arguments)
    process = subprocess.run([sys.executable, "-B", "-c", KILL_SCRIPT, str(rename_index), *arguments])
    assert process.returncode == -signal.SIGKILL and not (day_directory / "_SUCCESS").exists()
    assert import_day(delta.create_source()).is_sealed
    assert count_rows(day_directory) == 2
    assert sum(data.startswith(b"PAR1") for data in read_files(day_directory).values()) == 1


def test_concurrent_imports_leave_one_copy(delta, import_day, day_directory):
    delta.append_rows(build_rows(range(1000)))
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(import_day, delta.create_source()) for _ in range(6)]
    assert all(isinstance(future.exception(), InputError | None) for future in futures)
    assert import_day(delta.create_source()).is_sealed
    assert count_rows(day_directory) == 1000


def test_table_and_output_can_be_in_an_object_store(tmp_path):
    DeltaFixture(tmp_path / "bucket").append_rows(build_rows([1, 2]))
    with serve_object_store(tmp_path) as url:
        source = extras.create_delta_source(url.format("bucket/delta"))
        for is_repeated in (False, True):
            report = import_outcomes(source, WINDOW, "day", url.format("bucket/outcomes"))
            assert (report.is_sealed, report.is_repeated, report.row_count) == (True, is_repeated, 2)
        assert count_rows(url.format(f"bucket/outcomes/{WINDOW}")) == 2


@pytest.mark.parametrize(
    ("module", "extra", "arguments"),
    [
        ("deltalake", "delta", ["--delta", "table"]),
        ("pyiceberg", "iceberg", ["--iceberg", "a.b"]),
        ("adbc_driver_postgresql", "postgresql", ["--sql", "invalid", "--table", "a"]),
    ],
)
def test_missing_extra_names_the_pip_command(module, extra, arguments, day_directory):
    script = f"import sys; sys.modules[{module!r}] = None; from egressgate.cli.main import run_cli; run_cli()"
    command = [sys.executable, "-c", script, *build_arguments(day_directory, *arguments)]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 2 and f"pip install 'egressgate[{extra}]'" in process.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "exactly one"),
        (["--delta", "a", "--iceberg", "b"], "exactly one"),
        (["--delta", "a", "--table", "b"], "together"),
        (["--delta", "{}/absent"], "no such table"),
        (["--iceberg", "{}"], "metadata.json"),
        (["--iceberg", "a.b", "--catalog", "absent"], "not configured"),
    ],
)
def test_bad_arguments_are_refused(arguments, message, day_directory, tmp_path):
    arguments = build_arguments(day_directory, *(each.format(tmp_path) for each in arguments))
    assert message in run_cli(*arguments, expected_exit_code=2).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("table", ["delta", "iceberg"], indirect=True)
def test_refusal_of_a_table_directory_names_the_command(table):
    table.append_rows(build_rows([1]))
    with pytest.raises(InputError, match="egressgate outcomes import"):
        count_rows(table.path)


UUID = uuid.UUID(int=2**127 + 5)
HISTOGRAM = 'kind = "histogram"\ncategories = ["a", "0.5", "true", "10.0.0.1"]'
SUM, VECTOR_SUM = 'kind = "sum"', 'kind = "vector_sum"\ndimension = 2'
POSTGRES_CELLS = [  # An SQL expression, the same cell in a clean file, and a query that uses it.
    (f"'{UUID}'::uuid", str(UUID), None),
    (f"{2**70}::numeric", str(2**70), None),
    ("4000000000::oid", 4_000_000_000, SUM),
    ("'{a}'::verdict[]", ["a"], None),
    ("(1, 'a')::pair", {"number": 1, "label": "a"}, None),
    ("'{\"b\": 1}'::jsonb", {"b": 1}, None),
    ("'1 day'::interval", "1 day", None),
    ("'a'::verdict", "a", HISTOGRAM),
    ("'a'::char(4)", "a", HISTOGRAM),
    ("'\"a\"'::jsonb", "a", HISTOGRAM),
    ("'10.0.0.1'::inet", "10.0.0.1", HISTOGRAM),
    ("true", True, HISTOGRAM),
    ("0.5::numeric(5, 2)", Decimal("0.50"), HISTOGRAM),
    ("0.50::numeric", Decimal("0.50"), HISTOGRAM),
    ("-7.25::numeric", Decimal("-7.25"), SUM),
    ("7.25::numeric(60, 2)", Decimal("7.25"), SUM),
    ("7.25::amount", Decimal("7.25"), SUM),
    ("7.25::money", Decimal("7.25"), SUM),
    ("'7.25'::jsonb", 7.25, SUM),
    ("'{0.5, 2}'::real[]", [0.5, 2.0], VECTOR_SUM),
    ("'{{0.5}, {2}}'::float8[]", [0.5, 2.0], VECTOR_SUM),
    ("'[2:3]={0.5, 2}'::float8[]", [0.5, 2.0], VECTOR_SUM),
    ("'[1:2][-1:-1]={{0.25}, {2}}'::amount[]", [Decimal("0.25"), Decimal("2.00")], VECTOR_SUM),
    ("'[2:2]={10.0.0.1}'::inet[]", ["10.0.0.1"], None),
    ("'1 2'::int2vector", [1, 2], VECTOR_SUM),
    ("'{}'::int[]", [], None),
    ("'{0.5, 2}'::numeric[]", [0.5, 2.0], VECTOR_SUM),
    ("'{0.25, 2}'::amount[]", [Decimal("0.25"), Decimal("2.00")], VECTOR_SUM),
    ("'[0.5, 2]'::jsonb", [0.5, 2.0], VECTOR_SUM),
]


@pytest.fixture(scope="module")
def custom_types(postgres_uri):
    execute_statements(
        postgres_uri,
        "CREATE TYPE verdict AS ENUM ('a', 'b')",
        "CREATE TYPE pair AS (number int, label text)",
        "CREATE DOMAIN amount AS numeric(9, 2)",
    )


@pytest.mark.usefixtures("custom_types")
@pytest.mark.parametrize(("expression", "cell", "query"), POSTGRES_CELLS, ids=[e[0] for e in POSTGRES_CELLS])
def test_postgres_type_gives_the_totals_of_a_clean_file(
    postgres, expression, cell, query, import_day, day_directory, tmp_path
):
    execute_statements(
        postgres.uri,
        f"CREATE TABLE {postgres.name} AS "
        f"SELECT {expression} AS unit, {expression} AS cell, date '{WINDOW}' AS day",
        f"INSERT INTO {postgres.name} (unit, day) SELECT unit, day FROM {postgres.name}",
    )
    import_day(postgres.create_source())
    pq.write_table(pa.table({"unit": [cell] * 2, "cell": [cell, None]}), clean := tmp_path / "clean.parquet")
    text = COUNT_PLAN + (f'[[query]]\nname = "q"\ncolumn = "cell"\nclip_norm = 9.0\n{query}' if query else "")
    # With the register, a row counts only if its unit has the same text.
    actual, expected = (
        compute_totals(parse_plan_toml(text.encode()), path, unit_register=clean)
        for path in (day_directory, clean)
    )
    assert actual.payloads == expected.payloads
    assert all(any(bytes(payload)) for payload in actual.payloads.values())


def test_special_postgres_values_do_not_stop_an_import(postgres, import_day, day_directory):
    cells = ["'NaN'::numeric(5, 2)", "'NaN'::numeric", "1e500", "'{1e500, NaN}'::numeric[]", "'24:00'::time"]
    cells += [
        f"'{sign}infinity'::{name}" for sign in ("", "-") for name in ("date", "timestamp", "timestamptz")
    ]
    cells += ["'294276-01-01'::timestamp", "'{infinity}'::timestamptz[]"]
    columns = ", ".join(f"{cell} AS c{index}" for index, cell in enumerate(cells))
    execute_statements(
        postgres.uri, f"CREATE TABLE {postgres.name} AS SELECT 1 AS unit, date '{WINDOW}' AS day, {columns}"
    )
    import_day(postgres.create_source())
    assert count_rows(day_directory) == 1


def test_postgres_names_stay_identifiers(postgres_uri, import_day, day_directory):
    column, quoted_column = 'day" < now() --', '"day"" < now() --"'
    tables = ["plain", '"Legal Data".plain', '"a""; DROP TABLE plain; --"', '"MixedCase"']
    execute_statements(postgres_uri, 'CREATE SCHEMA "Legal Data"')
    for index, name in enumerate(tables):
        select = f"SELECT {index} AS unit, date '{WINDOW}' AS {quoted_column}"
        execute_statements(postgres_uri, f"CREATE TABLE {name} AS {select}")
    indexes = {'a"; DROP TABLE plain; --': 2, "Legal Data.plain": 1, tables[1]: 1, "MixedCase": 3}
    for name, index in (indexes | {"PUBLIC.Plain": 0}).items():
        import_day(extras.create_postgresql_source(postgres_uri, name), column, should_seal=False)
        assert read_units(day_directory) == [index]
        shutil.rmtree(day_directory)
    for name in ("plain; DROP TABLE plain", "(SELECT 1) AS a", "a.b.c.d", "a.b.c", '"', ""):
        with pytest.raises(InputError, match="no table or view"):
            import_day(extras.create_postgresql_source(postgres_uri, name))


@pytest.mark.parametrize("privilege", ["SELECT", "SELECT (unit, day)"])
def test_import_waits_for_a_reload_with_truncate(postgres, privilege, import_day, day_directory):
    def is_import_waiting():
        cursor.execute("SELECT 1 FROM pg_locks WHERE NOT granted")
        return cursor.fetchall()

    postgres.append_rows(build_rows([1]))
    name = postgres.name
    execute_statements(
        postgres.uri, f"CREATE USER {name} PASSWORD '{PASSWORD}'", f"GRANT {privilege} ON {name} TO {name}"
    )
    source = extras.create_postgresql_source(postgres.uri.replace("//postgres:", f"//{name}:"), name)
    with ThreadPoolExecutor() as executor, connect(postgres.uri) as connection, connection.cursor() as cursor:
        cursor.execute(f"TRUNCATE {name}")
        cursor.execute(f"INSERT INTO {name} VALUES (2, '{WINDOW}')")
        future = executor.submit(import_day, source)
        wait_until(is_import_waiting)
        connection.commit()
        future.result()
    assert read_units(day_directory) == [2]


@pytest.mark.parametrize("failing_index", [1, 1_500_000])
def test_postgres_errors_and_notices_quote_no_cell(postgres, failing_index, day_directory):
    name = postgres.name
    execute_statements(
        postgres.uri,
        f"CREATE FUNCTION {name}(cell text) RETURNS int LANGUAGE plpgsql "
        "AS $$ BEGIN RAISE WARNING '%', cell; RETURN cell::int; END $$",
        f"CREATE VIEW {name} AS SELECT date '{WINDOW}' AS day, CASE index WHEN {failing_index} "
        f"THEN {name}('{SECRET_CELL}') ELSE 1::int8 END AS unit "
        f"FROM generate_series(1, {failing_index}) index",
    )
    result = run_cli(*build_arguments(day_directory, *postgres.arguments, "--json"), expected_exit_code=2)
    assert "the query failed" in result.stderr and SECRET_CELL not in result.stdout + result.stderr
    assert not read_files(day_directory)


@pytest.mark.parametrize(
    ("template", "exit_code", "message"),
    [
        ("postgresql://postgres@/postgres?host={host}&password={password}", 0, "Sealed"),
        ("postgresql://postgres:{password}x@/postgres?host={host}", 2, "authentication failed"),
        ("postgresql://postgres:{password}%zz@/postgres?host={host}", 2, "percent-encode"),
        ("postgresql://postgres:a@{password}@/postgres?host={host}", 2, "percent-encode"),
        ("postgresql://postgres:{password}/a@/postgres?host={host}", 2, "percent-encode"),
        ("postgresql://postgres:{password}@/postgres?host={host}/absent", 75, "unreachable"),
        ("host={host} password={password}", 2, "must be a URI"),
    ],
)
def test_password_reaches_no_output(postgres, template, exit_code, message, day_directory):
    postgres.append_rows(build_rows([1]))
    uri = template.format(host=postgres.uri.rpartition("=")[2], password=PASSWORD)
    arguments = build_arguments(day_directory, "--sql", uri, "--table", postgres.name)
    result = run_cli(*arguments, expected_exit_code=exit_code)
    assert message in result.stdout + result.stderr
    assert PASSWORD not in result.stdout + result.stderr + str(read_files(day_directory))


def test_imported_day_is_released_on_a_running_cluster(delta, cluster, tmp_path: Path):
    rows = [
        {"contract_id": f"c{index}", "clause_type": "indemnity", "verdict": "accepted", "day": day}
        for index in range(12)
        for day in (TODAY - ONE_DAY, TODAY)
    ]
    delta.append_rows(pa.Table.from_pylist(rows), "day")
    DeltaTable(delta.path).delete("contract_id IN ('c10', 'c11')")
    report = run_cli(*build_arguments(tmp_path / "outcomes" / str(TODAY), *delta.arguments, "--json")).json
    assert (report["row_count"], report["snapshot"]) == (10, "1")
    actual = cluster.run_as("releaser", "release", tmp_path / "outcomes", "--window", TODAY)["releases"]
    expected = cluster.run_release(age_days=1)["releases"]  # From a CSV file with the same 10 contracts.
    assert len(actual) == len(expected) > 0
    for actual_release, expected_release in zip(actual, expected, strict=True):
        assert actual_release["values"] == pytest.approx(expected_release["values"], abs=1)


@pytest.mark.parametrize(
    "suffix", ["_23:30:00-05:00", ", 23:30:00 -05:00", "  23:30:00 -05:00", "T233000 EST", "/23:30+9"]
)
def test_text_suffix_that_may_be_a_time_zone_is_refused(delta, suffix, import_day):
    delta.append_rows(build_rows([1], f"{WINDOW}{suffix}"))
    with pytest.raises(InputError, match="cannot be converted to UTC"):
        import_day(delta.create_source())


def test_iceberg_version_hint_is_only_a_lower_bound(iceberg, import_day):
    for version in (1, 2, 3):
        iceberg.append_rows(build_rows([version]))
        metadata_file = Path(iceberg.table.metadata_location.removeprefix("file://"))
        shutil.copy(metadata_file, metadata_file.with_name(f"v{version}.metadata.json"))
    metadata_file.with_name("version-hint.text").write_text("1\n")
    assert import_day(extras.create_iceberg_source(str(metadata_file.parents[1]))).row_count == 3


def test_iceberg_equality_deletes_with_bounds_of_another_day_are_refused(iceberg, import_day):
    iceberg.append_rows(build_rows([1, 2]))
    bounds = dict.fromkeys(("lower_bounds", "upper_bounds"), {2: to_bytes(DateType(), WINDOW + ONE_DAY)})  # noqa: RUF024
    rows = build_rows([1], WINDOW + ONE_DAY)
    commit_delete_file(iceberg.table, rows, DataFileContent.EQUALITY_DELETES, **bounds)
    with pytest.raises(InputError, match="equality deletes"):
        import_day(iceberg.create_source())


@pytest.mark.parametrize("file_format", [FileFormat.PARQUET, FileFormat.ORC])
def test_iceberg_null_list_or_map_of_structs_stays_null(iceberg, file_format, import_day, day_directory):
    element, map_type = {"name": "a"}, pa.map_(pa.string(), pa.struct({"name": pa.string()}))
    rows = build_rows([1, 2, 3]).append_column("list", pa.array([[element], None, []]))
    rows = rows.append_column("map", pa.array([None, [("key", element)], []], map_type))
    iceberg.append_rows(rows.slice(0, 0))
    pq.write_table(rows, path := iceberg.path / "added.parquet")
    iceberg.table.add_files([str(path)])
    if file_format == FileFormat.ORC:  # `add_files` has stored the name mapping.
        iceberg.table.delete()
        commit_orc_file(iceberg.table, rows)
    import_day(iceberg.create_source())
    assert pq.read_table(day_directory / "import.parquet").to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("columns", [{"Day": [WINDOW]}, {"parties": [[{"Name": "a"}]]}])
def test_delta_file_with_another_letter_case_is_refused(delta, columns, import_day):
    cells = {"unit": [1], "day": [WINDOW], "parties": [[{"name": "a"}]]}
    delta.append_rows(pa.table(cells | {"region": ["a b:%2F/é"]}), "region")
    assert import_day(delta.create_source(), should_seal=False).row_count == 1
    (path,), (name,) = delta.path.rglob("*.parquet"), columns
    del cells[name.lower()]
    pq.write_table(pa.table(cells | columns), path)
    with pytest.raises(InputError, match="spells the column"):
        import_day(delta.create_source())


@pytest.mark.parametrize(
    ("mode", "has_field_ids"), [("name", False), ("name", True), ("id", False), ("id", True)]
)
@pytest.mark.parametrize("stored_names", [("c1", "c3"), ("C1", "c3"), ("c1", "C3")])
def test_delta_column_mapping_loses_no_cell_to_letter_case(
    delta, mode, has_field_ids, stored_names, import_day, day_directory
):
    def build_field(name, data_type, field_id):
        metadata = {"delta.columnMapping.id": field_id, "delta.columnMapping.physicalName": f"c{field_id}"}
        return {"name": name, "type": data_type, "nullable": True, "metadata": metadata}

    def build_file_field(name, data_type, field_id):
        return pa.field(
            name, data_type, metadata={"PARQUET:field_id": str(field_id)} if has_field_ids else None
        )

    day_name, member_name = stored_names
    unit_field = build_file_field("c2", pa.struct([build_file_field(member_name, pa.int64(), 3)]), 2)
    schema = pa.schema([build_file_field(day_name, pa.date32(), 1), unit_field])
    (log_directory := delta.path / "_delta_log").mkdir(parents=True)
    pq.write_table(pa.table([[WINDOW], [{member_name: 7}]], schema=schema), path := delta.path / "a.parquet")
    unit_type = {"type": "struct", "fields": [build_field("number", "long", 3)]}
    fields = [build_field("day", "date", 1), build_field("unit", unit_type, 2)]
    metadata = {
        "id": str(UUID),
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": [],
        "configuration": {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "3"},
    }
    file = {"path": path.name, "size": path.stat().st_size, "partitionValues": {}}
    actions = [
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": metadata},
        {"add": file | {"modificationTime": 0, "dataChange": True}},
    ]
    (log_directory / f"{0:020}.json").write_text("\n".join(map(json.dumps, actions)))
    if has_field_ids or stored_names == ("c1", "c3"):
        import_day(delta.create_source())
        assert read_units(day_directory) == [{"number": 7}]
    else:
        with pytest.raises(InputError, match="spells the column"):
            import_day(delta.create_source())


@pytest.mark.parametrize("is_clone", [False, True])
@pytest.mark.parametrize("is_local", [True, False])
def test_delta_files_are_found_at_any_path(tmp_path, is_local, is_clone, import_day):
    directory = tmp_path / (key := "bucket/Verträge #1 %20")
    write_deltalake(tmp_path / "delta", build_rows([1]).append_column("a", [["b c"]]), partition_by="a")
    shutil.copytree(tmp_path / "delta", directory)
    if is_clone:  # A shallow clone has absolute paths.
        prefix = directory.as_uri() if is_local else f"s3://{quote(key)}"
        (log_file,) = shutil.move(directory / "_delta_log", tmp_path / "bucket/clone/_delta_log").iterdir()
        log_file.write_text(log_file.read_text().replace('"path":"', f'"path":"{prefix}/'))
        key = "bucket/clone"
    with serve_object_store(tmp_path) as url:
        source = extras.create_delta_source(str(tmp_path / key) if is_local else url.format(quote(key)))
        assert import_day(source, should_seal=False).row_count == 1
        pq.write_table(build_rows([1]).rename_columns(["Unit", "day"]), *directory.rglob("*.parquet"))
        with pytest.raises(InputError, match="spells the column"):
            import_day(source)


def test_delta_footers_in_a_store_are_requested_concurrently(tmp_path, import_day):
    def wait_for_other_file(request):
        if request.path.endswith(".parquet") and request.path not in requested_paths:
            requested_paths.add(request.path)
            with suppress(threading.BrokenBarrierError):
                barrier.wait()

    requested_paths, barrier = set(), threading.Barrier(2, timeout=10)
    for unit in (1, 2):
        DeltaFixture(tmp_path / "bucket").append_rows(build_rows([unit]))
    with serve_object_store(tmp_path, wait_for_other_file) as url:
        assert import_day(extras.create_delta_source(url.format("bucket/delta"))).row_count == 2
    assert len(requested_paths) == 2 and not barrier.broken


def test_text_suffix_without_a_time_zone_is_accepted(delta, import_day):
    days = [f"{WINDOW}{suffix}" for suffix in ("-23.30.00.000000", "/23", "-23-30-00")]
    delta.append_rows(pa.table({"unit": [1, 2, 3], "day": days, "maße": [1] * 3, "masse": [2] * 3}))
    assert import_day(delta.create_source()).row_count == 3


def test_second_source_replaces_no_unsealed_rows(delta, iceberg, import_day, day_directory):
    delta.append_rows(build_rows([1]))
    iceberg.append_rows(build_rows([2]))
    import_day(delta.create_source(), should_seal=False)
    with pytest.raises(ConflictError, match="another source"):
        import_day(iceberg.create_source())
    assert read_units(day_directory) == [1]


def test_reload_of_a_table_that_a_function_reads_fails_the_import(postgres, import_day):
    def is_import_waiting():
        cursor.execute("SELECT 1 FROM pg_locks WHERE NOT granted")
        return cursor.fetchall()

    postgres.append_rows(build_rows([1, 2]))
    name = postgres.name
    execute_statements(
        postgres.uri,
        f"CREATE TABLE {name}_active AS SELECT unit FROM {name}",
        f"CREATE FUNCTION {name}_filter(bigint) RETURNS boolean STABLE LANGUAGE plpgsql "
        f"AS 'BEGIN RETURN $1 IN (SELECT unit FROM {name}_active); END'",
        f"CREATE VIEW {name}_view AS SELECT * FROM {name} WHERE {name}_filter(unit)",
    )
    source = extras.create_postgresql_source(postgres.uri, f"{name}_view")
    with ThreadPoolExecutor() as executor, connect(postgres.uri) as connection, connection.cursor() as cursor:
        cursor.execute(f"TRUNCATE {name}_active")
        cursor.execute(f"INSERT INTO {name}_active VALUES (1), (2)")
        future = executor.submit(import_day, source)
        wait_until(is_import_waiting)
        connection.commit()
        with pytest.raises(UnavailableError, match="truncated or replaced"):
            future.result()
    assert import_day(source).row_count == 2


@pytest.mark.parametrize("format_day", [lambda day: day, str, lambda day: f"{day - ONE_DAY}T19:00-05:00"])
def test_weekly_query_reads_only_an_import_of_its_week(table, format_day, tmp_path):
    days = [WINDOW + offset * ONE_DAY for offset in range(-1, 8)]  # `WINDOW` is a Monday.
    table.append_rows(pa.table({"unit": range(len(days)), "day": list(map(format_day, days))}))
    plans, sunday = {"day": COUNT_PLAN, "week": COUNT_PLAN + 'cadence = "week"\n'}, str(days[7])
    for cadence, other_cadence, row_count in (("day", "week", 1), ("week", "day", 7)):
        run_cli(
            *build_arguments(directory := tmp_path / cadence / sunday, *table.arguments), "--cadence", cadence
        )
        assert count_rows(directory, plans[cadence]) == row_count
        with pytest.raises(InputError, match=f"--cadence {other_cadence}"):
            count_rows(directory, plans[other_cadence])


def test_delta_url_overrides_the_environments_endpoint_and_token(tmp_path, import_day, monkeypatch):
    for name, units in (("named", [1, 2]), ("other", [3])):
        DeltaFixture(tmp_path / name / "bucket").append_rows(build_rows(units))
    requests = []
    with (
        serve_object_store(tmp_path / "named", requests.append) as url,
        serve_object_store(tmp_path / "other") as other_url,
    ):
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", "http://" + other_url.split("=")[1].removesuffix("&scheme"))
        monkeypatch.setenv("AWS_SESSION_TOKEN", "other")
        assert import_day(extras.create_delta_source(url.format("bucket/delta"))).row_count == 2
        assert not any("x-amz-security-token" in request.headers for request in requests)
        with pytest.raises(ConflictError, match="other arguments"):
            import_day(extras.create_delta_source(other_url.format("bucket/delta")))


def test_iceberg_url_has_its_proxy_and_any_key(iceberg, tmp_path, import_day):
    iceberg.append_rows(build_rows([1, 2]))
    (directory := tmp_path / "proxy/bucket/env=a b").mkdir(parents=True)
    shutil.copy(iceberg.table.metadata_location.removeprefix("file://"), directory / "v1.metadata.json")
    with serve_object_store(tmp_path / "empty") as url, serve_object_store(tmp_path / "proxy") as proxy_url:
        proxy = proxy_url.split("=")[1].removesuffix("&scheme")
        location = url.format("bucket/env=a%20b/v1.metadata.json") + f"&proxy_url=http://{proxy}"
        assert import_day(extras.create_iceberg_source(location)).row_count == 2


def test_outage_of_a_store_or_a_catalog_is_retryable(tmp_path, day_directory):
    with serve_object_store(tmp_path, lambda _: StoreResponse(503, b"<html>Try again</html>")) as url:
        run_cli(
            *build_arguments(day_directory, "--iceberg", url.format("bucket/v1.metadata.json")),
            expected_exit_code=75,
        )
        environment = os.environ | {
            "PYICEBERG_CATALOG__DEFAULT__URI": "http://" + url.split("=")[1].removesuffix("&scheme")
        }
        run_cli(
            *build_arguments(day_directory, "--iceberg", "legal.tasks"),
            expected_exit_code=75,
            env=environment,
        )


def test_silent_catalog_times_out(import_day, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server:
        uri = f"http://127.0.0.1:{server.getsockname()[1]}"
        monkeypatch.setattr(iceberg_source, "load_catalog", lambda _: load_catalog("silent", uri=uri))
        monkeypatch.setattr(iceberg_source, "_CATALOG_TIMEOUT_SECONDS", 0.1)
        with pytest.raises(UnavailableError, match="a timeout expired"):
            import_day(extras.create_iceberg_source("legal.tasks"))


@pytest.mark.skipif(shutil.which("openssl") is None, reason="openssl is not installed")
def test_url_with_a_private_authority_is_imported(iceberg, tmp_path):
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for name, options in (("ca", ""), ("store", f"-CA ca.pem -CAkey ca.key {extensions}")):
        options = f"-keyout {name}.key -out {name}.pem -subj /CN={name} {options}"
        subprocess.run([*command, *options.split()], cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "store.pem", tmp_path / "store.key")
    DeltaFixture(tmp_path / "bucket").append_rows(build_rows([1, 2]))
    iceberg.append_rows(build_rows([1, 2]))
    shutil.copy(iceberg.table.metadata_location.removeprefix("file://"), tmp_path / "bucket/v1.metadata.json")
    with serve_object_store(tmp_path, tls=context) as url:
        url += f"&tls_ca_file_path={tmp_path}/ca.pem"
        for name, source in (
            ("first", extras.create_delta_source(url.format("bucket/delta"))),
            ("second", extras.create_iceberg_source(url.format("bucket/v1.metadata.json"))),
        ):
            assert import_outcomes(source, WINDOW, "day", str(tmp_path / name)).row_count == 2


def test_iceberg_avro_delete_file_is_refused_by_name(iceberg, import_day):
    iceberg.append_rows(build_rows([1]))
    (task,) = iceberg.table.scan().plan_files()
    rows = pa.table({"file_path": [task.file.file_path], "pos": [0]})
    commit_delete_file(iceberg.table, rows, DataFileContent.POSITION_DELETES, file_format=FileFormat.AVRO)
    with pytest.raises(InputError, match="files in the Avro format"):
        import_day(iceberg.create_source())


def test_end_of_a_day_is_the_start_of_the_next(delta, import_day, day_directory):
    days = [
        f"{day}T24:00{suffix}" for suffix in ("", ":00.0Z", "+00:00") for day in (WINDOW - ONE_DAY, WINDOW)
    ]
    delta.append_rows(pa.table({"unit": range(len(days)), "day": days}))
    import_day(delta.create_source())
    assert read_units(day_directory) == [0, 2, 4]


def test_database_of_the_environment_is_part_of_the_source(postgres, import_day, monkeypatch):
    postgres.append_rows(build_rows([1]))
    uri = postgres.uri.replace("/postgres?", "/?").removesuffix("postgres")
    monkeypatch.setenv("PGDATABASE", "postgres")
    import_day(extras.create_postgresql_source(uri, postgres.name))
    monkeypatch.setenv("PGDATABASE", "template1")
    with pytest.raises(ConflictError, match="other arguments"):
        import_day(extras.create_postgresql_source(uri, postgres.name))


def test_concurrent_import_into_a_store_replaces_no_other_source(delta, iceberg, tmp_path, monkeypatch):
    def import_source(table):
        import_outcomes(table.create_source(), WINDOW, "day", url.format("bucket"), should_seal=False)

    def import_before_upload(*arguments):
        monkeypatch.setattr(StoreDay, "_upload_part", upload_part)
        import_source(iceberg)
        return upload_part(*arguments)

    delta.append_rows(build_rows([1]))
    iceberg.append_rows(build_rows([2]))
    (tmp_path / "bucket").mkdir()
    upload_part = StoreDay._upload_part
    monkeypatch.setattr(StoreDay, "_upload_part", import_before_upload)
    with serve_object_store(tmp_path) as url, pytest.raises(ConflictError, match="another source"):
        import_source(delta)
    assert read_units(tmp_path / "bucket" / str(WINDOW)) == [2]


def test_catalog_plans_the_snapshot_that_the_import_reports(iceberg, import_day, monkeypatch):
    def plan_files(scan):
        if scan.snapshot_id is None:
            iceberg.append_rows(build_rows([2]))
        return iceberg.table.scan(snapshot_id=scan.snapshot_id)._plan_files_local()

    iceberg.append_rows(build_rows([1]))
    monkeypatch.setattr(NoopCatalog, "supports_server_side_planning", lambda _: True)
    monkeypatch.setattr(DataScan, "_plan_files_server_side", plan_files)
    monkeypatch.setattr(DataScan, "_should_use_server_side_planning", lambda _: True)
    assert import_day(iceberg.create_source(), should_seal=False).row_count == 1
    monkeypatch.setattr(DataScan, "_plan_files_server_side", lambda _: RESTDataFile())
    with pytest.raises(InputError, match="scan-planning-mode"):
        import_day(iceberg.create_source())


def test_catalog_may_plan_a_null_partition(iceberg, import_day, monkeypatch):
    def plan_files(_):
        reply = {"status": "completed", "file-scan-tasks": [{"data-file": file}]}
        text = json.dumps(reply | {"delete-files": [file | {"content": "position-deletes"}]})
        assert ScanTasks.model_validate_json(text).delete_files[0].partition == [None]
        tasks = rest._PLANNING_RESPONSE_ADAPTER.validate_json(text).file_scan_tasks
        return [FileScanTask.from_rest_response(each, []) for each in tasks]

    iceberg.append_rows(build_rows([1]).append_column("region", pa.nulls(1, pa.string())), "region")
    (task,) = iceberg.table.scan().plan_files()
    file = {"spec-id": task.file.spec_id, "partition": [None], "content": "data", "file-format": "parquet"}
    file |= {"file-path": task.file.file_path, "file-size-in-bytes": 1, "record-count": 1}
    monkeypatch.setattr(NoopCatalog, "supports_server_side_planning", lambda _: True)
    monkeypatch.setattr(DataScan, "plan_files", plan_files)
    assert import_day(iceberg.create_source()).row_count == 1


def test_slow_query_outlasts_the_keepalive_timeout(postgres, import_day):
    postgres.append_rows(build_rows([1]))
    with connect(postgres.uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(
            f"CREATE VIEW {postgres.name}_slow AS SELECT unit, day FROM {postgres.name}, pg_sleep(6)"
        )
    keepalives = "keepalives_idle=1&keepalives_interval=1&keepalives_count=2&tcp_user_timeout=0"
    uri = f"{postgres.uri}{'&' if '?' in postgres.uri else '?'}{keepalives}"
    assert import_day(extras.create_postgresql_source(uri, f"{postgres.name}_slow")).row_count == 1


@pytest.mark.parametrize("is_variable", [False, True])
def test_session_options_are_part_of_the_source(postgres, import_day, monkeypatch, is_variable):
    postgres.append_rows(build_rows([1]))
    import_day(postgres.create_source(), should_seal=False)
    monkeypatch.setenv("PGOPTIONS", "-c statement_timeout=2h --application_name=run-2")
    import_day(postgres.create_source(), should_seal=False)
    if is_variable:
        monkeypatch.setenv("PGOPTIONS", "-csearch_path=other,public")
    else:
        postgres.uri += f"{'&' if '?' in postgres.uri else '?'}options=-csearch_path%3Dother,public"
    with pytest.raises(ConflictError):
        import_day(postgres.create_source())


def test_catalog_address_is_part_of_the_source(tmp_path, day_directory):
    arguments = build_arguments(day_directory, "--iceberg", "legal.tasks", "--catalog", "lake", "--no-seal")
    for unit, exit_code in ((1, 0), (2, 2)):
        (directory := tmp_path / f"catalog-{unit}").mkdir()
        (table := IcebergFixture(directory)).append_rows(build_rows([unit]))
        env = os.environ | {"PYICEBERG_CATALOG__LAKE__URI": table.catalog_uri}
        run_cli(*arguments, env=env, expected_exit_code=exit_code)
    assert read_units(day_directory) == [1]


@pytest.mark.parametrize("omitted_fields", [(), ("catalog_sha256",), ("catalog_sha256", "address_sha256")])
def test_catalog_import_is_repeatable(iceberg, import_day, day_directory, monkeypatch, omitted_fields):
    def create_source():
        return extras.create_iceberg_source("legal.tasks", "lake")

    iceberg.append_rows(build_rows([1]))
    monkeypatch.setattr(
        iceberg_source, "load_catalog", lambda name: load_catalog(name, uri=iceberg.catalog_uri)
    )
    monkeypatch.setenv("PYICEBERG_CATALOG__LAKE__URI", iceberg.catalog_uri)
    import_day(create_source()._replace(**dict.fromkeys(omitted_fields)), should_seal=False)
    iceberg.append_rows(build_rows([2]))
    assert import_day(create_source()).row_count == 2
    monkeypatch.delenv("PYICEBERG_CATALOG__LAKE__URI")
    assert import_day(create_source()).is_repeated


@pytest.mark.parametrize(
    ("uri", "name", "value", "is_same_source"),
    [
        (
            "postgresql+psycopg2://a:b@127.0.0.1/c",
            "URI",
            "postgresql+psycopg2://d:e@127.0.0.1/c?password=f",
            True,
        ),
        ("postgresql+psycopg2:///c?host=/a", "URI", "postgresql+psycopg2:///c?host=/b", False),
        ("sqlite:////catalog.db", "WAREHOUSE", "other", True),
        ("http://127.0.0.1:1", "WAREHOUSE", "other", False),
        ("http://127.0.0.1:1", "TOKEN", "other", True),
        ("", "GLUE__ID", "1", False),
    ],
)
def test_catalog_digest_covers_only_the_address(monkeypatch, uri, name, value, is_same_source):
    monkeypatch.setenv("PYICEBERG_CATALOG__DEFAULT__URI", uri)
    digest = extras.create_iceberg_source("legal.tasks").catalog_sha256
    monkeypatch.setenv(f"PYICEBERG_CATALOG__DEFAULT__{name}", value)
    assert (extras.create_iceberg_source("legal.tasks").catalog_sha256 == digest) == is_same_source
