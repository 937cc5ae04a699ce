"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH.

The scripts need the extras `delta`, `iceberg` and `postgresql`, which `make install` provides.
"""

import datetime
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import traceback
import uuid
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
from support import HOST, PLAN, run_cli, start_cluster, wait_until

IS_CONTROL = "control" in sys.argv[1:]
EXECUTABLE = shutil.which("egressgate")
WINDOW = datetime.date(2026, 12, 10)

os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_PROXY=HOST, no_proxy=HOST)


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:600]}")
    return result


def run_scenario(check_scenario):
    """`check_scenario(root)` returns (is_correct, expected, actual). Exit with 0, 1, or 2 if the set-up failed."""
    try:
        require_condition(EXECUTABLE, "egressgate is on PATH")
        with tempfile.TemporaryDirectory() as name:
            is_correct, expected, actual = check_scenario(Path(name))
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def import_window(output_directory, *arguments, window_column="day"):
    """Run `outcomes import` for WINDOW, and return its JSON result."""
    options = "--window", WINDOW, "--window-column", window_column, "--output", output_directory
    return run_cli("outcomes", "import", *options, *arguments, executable=EXECUTABLE)


def read_imported_rows(output_directory):
    return pq.read_table(output_directory / str(WINDOW) / "import.parquet")


def describe_import(result):
    if result["exit_code"]:
        return f"exit_code={result['exit_code']} error={result['error']}"
    return f"exit_code=0 row_count={result['row_count']} is_sealed={result['is_sealed']} warnings={result['warnings']}"


def is_refusal(result):
    """Return whether `result` is a refusal of the triggering input. A control run must not be refused."""
    return not IS_CONTROL and result["exit_code"] == 2


def build_rows(unit_indexes, day=WINDOW):
    units = [f"c{index}" for index in unit_indexes]
    return pa.table({"contract_id": units, "day": [day] * len(units), "score": [1.0] * len(units)})


def build_delta_field(name, delta_type, column_id=None, physical_name=None):
    metadata = {"delta.columnMapping.id": column_id, "delta.columnMapping.physicalName": physical_name}
    return {"name": name, "type": delta_type, "nullable": True, "metadata": metadata if column_id else {}}


def write_delta_table(directory, fields, tables, mapping_mode=None, partition_values=None, **parquet_options):
    """Write version 0 of a Delta Lake table, with one Parquet file for each of `tables`."""
    (directory / "_delta_log").mkdir(parents=True)
    configuration = {"delta.columnMapping.mode": mapping_mode, "delta.columnMapping.maxColumnId": "99"}
    metadata = {
        "id": str(uuid.uuid4()),
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": list(partition_values[0]) if partition_values else [],
        "configuration": configuration if mapping_mode else {},
        "createdTime": 0,
    }
    protocol = {"minReaderVersion": 2 if mapping_mode else 1, "minWriterVersion": 5 if mapping_mode else 2}
    actions = [{"protocol": protocol}, {"metaData": metadata}]
    for index, table in enumerate(tables):
        path = directory / f"part-{index}.parquet"
        pq.write_table(table, path, **parquet_options)
        add_action = {
            "path": path.name,
            "partitionValues": partition_values[index] if partition_values else {},
            "size": path.stat().st_size,
            "modificationTime": 0,
            "dataChange": True,
        }
        actions.append({"add": add_action})
    (directory / f"_delta_log/{0:020}.json").write_text("\n".join(map(json.dumps, actions)))


def create_iceberg_table(directory, schema, **properties):
    from pyiceberg.catalog import load_catalog

    directory.mkdir(parents=True)
    catalog = load_catalog("lake", uri=f"sqlite:///{directory}/catalog.db", warehouse=str(directory))
    catalog.create_namespace("legal")
    return catalog.create_table("legal.tasks", schema, properties=properties)


def find_free_port():
    with socket.socket() as listener:
        listener.bind((HOST, 0))
        return listener.getsockname()[1]


@contextmanager
def run_postgres_server():
    """Yield the superuser's URI of a new server that listens on loopback."""
    search_path = os.pathsep.join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
    program_directory = (
        Path(require_condition(shutil.which("initdb", path=search_path), "initdb exists")).resolve().parent
    )
    user, port = (
        "nobody" if os.geteuid() == 0 else None,
        find_free_port(),
    )  # The server refuses to run as root.
    with tempfile.TemporaryDirectory() as name:
        if user:
            shutil.chown(name, user)
        command = [
            program_directory / "initdb",
            *["--no-sync", "--no-locale", "-E", "UTF8", "--auth=trust", "-U", "postgres", "data"],
        ]
        subprocess.run(command, cwd=name, user=user, check=True, stdout=subprocess.DEVNULL)
        command = [program_directory / "postgres", "-D", "data", "-F", "-h", HOST, "-p", str(port), "-k", ""]
        with subprocess.Popen(command, cwd=name, user=user, stderr=subprocess.DEVNULL) as process:
            try:
                pid_path = Path(name, "data/postmaster.pid")
                is_ready = wait_until(lambda: pid_path.exists() and "\nready" in pid_path.read_text())
                require_condition(is_ready, "PostgreSQL accepts connections")
                yield f"postgresql://postgres@{HOST}:{port}/postgres"
            finally:
                process.send_signal(signal.SIGQUIT)


def execute_statements(uri, *statements):
    from adbc_driver_postgresql.dbapi import connect

    with connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)


@contextmanager
def start_release_cluster(dimension=2, table_name=None, plan_text=PLAN):
    """Yield a cluster with one query, `update`, whose clip_norm is 1 and whose sigma is below 0.1."""
    with tempfile.TemporaryDirectory() as name:
        plan_file = Path(name, "plan.toml")
        plan_file.write_text(
            plan_text.format(dimension=dimension) + (f'table = "{table_name}"\n' if table_name else "")
        )
        options = "--plan", plan_file, "--epsilon", 100_000  # The last --plan replaces that of start_cluster.
        with start_cluster(*options, dimension=dimension, executable=EXECUTABLE) as cluster:
            yield cluster


def release_table(cluster, table, table_name=None):
    """Pass `table` to OutcomeWriter.write_table, seal the day, and run `egressgate release` on it.

    Return the command's JSON result. An InputError of the writer is returned as exit code 2.
    """
    from egressgate.errors import InputError
    from egressgate.releaser import OutcomeWriter

    window = cluster.allocate_window()
    writer = OutcomeWriter(cluster.root / "outcomes", window)
    try:
        writer.write_table(table, table_name=table_name)
    except InputError as error:
        return {"exit_code": 2, "error": str(error)}
    writer.mark_complete()
    cluster.outcomes = writer.directory
    return cluster.release_window(window)


def get_released_values(result):
    return require_exit_code(result)["releases"][0]["values"]


def get_unit_count(result):
    return require_exit_code(result)["diagnostics"]["queries"]["update"]["unit_count"]


def create_hadoop_table(directory, tables):
    """Append each of `tables` to a new Iceberg table, and name its metadata files as HadoopCatalog does.

    Return the table's directory and its newest version number. The caller writes version-hint.text.
    """
    table = create_iceberg_table(directory, tables[0].schema)
    metadata_paths = [Path(table.metadata_location.removeprefix("file://"))]
    for rows in tables:
        table.append(rows)
        metadata_paths.append(Path(table.metadata_location.removeprefix("file://")))
    for version, path in enumerate(metadata_paths, start=1):
        path.rename(path.with_name(f"v{version}.metadata.json"))
    return metadata_paths[0].parent.parent, len(metadata_paths)


@contextmanager
def serve_objects(content_by_key, failure_status=None):
    """Yield a template for S3 URLs of a read-only mock on loopback. `{}` stands for BUCKET/KEY.

    With `failure_status`, every request gets that HTTP status.
    """

    class ObjectHandler(BaseHTTPRequestHandler):
        def send_object(self):
            content = content_by_key.get(unquote(urlsplit(self.path).path)[1:])
            status = failure_status or (404 if content is None else 200)
            content = content if status == 200 else b""
            if status == 200 and (byte_range := self.headers["Range"]):
                first_index, last_index = map(int, byte_range.removeprefix("bytes=").split("-"))
                status, size_bytes, content = 206, len(content), content[first_index : last_index + 1]
            self.send_response(status)
            if status == 206:
                self.send_header(
                    "Content-Range", f"bytes {first_index}-{first_index + len(content) - 1}/{size_bytes}"
                )
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(content)

        do_GET = do_HEAD = send_object  # noqa: N815

        def log_message(self, *_arguments):
            pass

    with ThreadingHTTPServer((HOST, 0), ObjectHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield format_s3_template(server.server_port)
        finally:
            server.shutdown()


def format_s3_template(port):
    return f"s3://dummy:dummy@{{}}?endpoint_override={HOST}:{port}&scheme=http&region=us-east-1"


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0
