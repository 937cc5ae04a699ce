"""Times `outcomes import` for one day of each source, beside the library's own reader and pyarrow's writer.

Usage: python -m benchmarks.table_import [--rows N] [--dimension N] [--source delta]

The two run alternately, each in a fresh process, and the import must give the generated rows' totals.
The peer may reorder rows, and neither syncs nor seals its file.
Pin the command to four cores, as with `taskset -c 0-3`.
"""

import argparse
import contextlib
import datetime
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
from adbc_driver_postgresql.dbapi import connect
from deltalake import write_deltalake
from pyiceberg.catalog import load_catalog

from benchmarks import workload
from egressgate.releaser import compute_totals
from tests.support.postgres_server import execute_statements, find_program_directory, run_postgres_server

WINDOW = datetime.date(2020, 2, 10)
PEAK_SCRIPT = """
import re
print(int(re.search(r"HWM:(.*) kB", open("/proc/self/status").read())[1]) / 1024)
"""
IMPORT_SCRIPT = f"""
import sys
from egressgate.cli.main import run_command
options = ["--window", "{WINDOW}", "--window-column", "day", "--output"]
assert run_command(["outcomes", "import", *options, *sys.argv[1:]]) == 0
"""
PEER_SCRIPT = """
import sys, pyarrow as pa, pyarrow.parquet as pq
location = sys.argv[3]
{}
with pq.ParquetWriter(sys.argv[1] + "/rows.parquet", reader.schema) as writer:
    for batch in reader:
        writer.write_batch(batch)
"""
PEER_READERS = {
    "delta": "from deltalake import DeltaTable\n"
    f"reader = pa.RecordBatchReader.from_stream(DeltaTable(location).scan(predicate=\"day = '{WINDOW}'\"))",
    "iceberg": "from pyiceberg.table import StaticTable\n"
    f"reader = StaticTable.from_metadata(location).scan(\"day = '{WINDOW}'\").to_arrow_batch_reader()",
    "sql": "from adbc_driver_postgresql.dbapi import connect\ncursor = connect(location).cursor()\n"
    f"cursor.execute(\"SELECT * FROM tasks WHERE day = '{WINDOW}'\")\nreader = cursor.fetch_record_batch()",
}


@contextlib.contextmanager
def create_table(source: str, rows: pa.Table, directory: Path) -> Iterator[list[str]]:
    """Yield the arguments that follow the option `--SOURCE`."""
    if source == "delta":
        write_deltalake(directory / "table", rows, partition_by="day")
        yield [str(directory / "table")]
    elif source == "iceberg":
        catalog = load_catalog("lake", type="in-memory", warehouse=str(directory / "table"))
        catalog.create_namespace("legal")
        (table := catalog.create_table("legal.tasks", rows.schema)).append(rows)
        yield [table.metadata_location]
    else:
        with run_postgres_server(find_program_directory()) as uri:
            with connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
                cursor.adbc_ingest("tasks", rows.to_reader(2**16))
            execute_statements(uri, "VACUUM ANALYZE tasks")
            yield [uri, "--table", "tasks"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--dimension", type=int, default=4)
    parser.add_argument("--source", choices=PEER_READERS, action="append")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    rows = workload.generate_outcomes(arguments.rows, 1, dimension=arguments.dimension)
    plan = workload.build_plan(arguments.dimension)
    expected_payloads = compute_totals(plan, rows).payloads
    rows = rows.append_column("day", pa.repeat(WINDOW, len(rows)))
    for source in arguments.source or PEER_READERS:
        scripts = {"import": IMPORT_SCRIPT, "peer": PEER_SCRIPT.format(PEER_READERS[source])}
        runs: dict[str, list[tuple[float, float]]] = {name: [] for name in scripts}
        with tempfile.TemporaryDirectory() as root, create_table(source, rows, Path(root)) as location:
            for name in list(scripts) * arguments.repeats:
                (output := Path(root, "outcomes")).mkdir()
                command = [
                    sys.executable,
                    "-c",
                    scripts[name] + PEAK_SCRIPT,
                    output,
                    f"--{source}",
                    *location,
                ]
                start = time.perf_counter()
                peak_mib = float(subprocess.check_output(command).split()[-1])
                runs[name].append((time.perf_counter() - start, peak_mib))
                totals = compute_totals(plan, output)
                is_exact = name == "peer" or totals.payloads == expected_payloads
                if not is_exact or totals.diagnostics.row_count != len(rows):
                    raise ValueError(f"{source}, {name}: the totals differ from the expected ones")
                shutil.rmtree(output)
        for name, own_runs in runs.items():
            times, peaks = zip(*own_runs, strict=True)
            summary = f"median {statistics.median(times):.2f} s, worst {max(times):.2f} s"
            print(f"{source}, {name}: {summary}, peak {max(peaks):.0f} MiB", flush=True)


if __name__ == "__main__":
    main()
