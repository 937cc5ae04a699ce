"""Times the reference site's 40 clipped sums from an object store, and checks every answer.

    python -m benchmarks.store_read --cases parquet:1 egtable:20000
    python -m benchmarks.store_read --peers polars duckdb --peer-python PYTHON --faults

A case is a format and a number of files. The store is benchmarks/s3_mock, on the cores that the contenders do
not use: 25 ms to the first byte, 80 MB/s for each connection, and 5,500 requests a second. Contenders run
alternately, each as a fresh process. The time starts after the import of the contender's entry point, and
includes the listing. docs/performance.md has the results.
"""

import argparse
import datetime
import json
import math
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks import s3_mock, workload
from egressgate.releaser.writer import OutcomeWriter

DEFAULT_CASES = [
    f"{file_format}:{file_count}"
    for file_format in ("parquet", "jsonl.zst", "egtable", "egrows")
    for file_count in (1, 200, 20_000)
]
WINDOW = datetime.date(2027, 2, 10)
ROOFLINE_CONNECTION_COUNT = 64
FAULT_OPTIONS = ("-tail-fraction=0.01", "-slow-down-fraction=0.02")
WRITER_COUNT = 8
CONTENDER_SCRIPT = """
import json, pathlib, re, sys, time, tomllib
program, location, plan_file = sys.argv[1:]
plan_toml = pathlib.Path(plan_file).read_bytes()
if program == "egressgate":
    from egressgate.privacy.payload import decode_values
    from egressgate.privacy.plan import parse_plan_toml
    from egressgate.releaser.totals import compute_totals
    plan = parse_plan_toml(plan_toml)
    def compute_values(location, plan):
        payloads = compute_totals(plan, location).payloads
        return {query.name: list(decode_values(query, payloads[query.name])) for query in plan.queries}
else:
    from benchmarks import reference_site_peers
    __import__(program)
    plan = tomllib.loads(plan_toml.decode())
    compute_values = getattr(reference_site_peers, f"compute_with_{program}")
start_seconds, start_cpu_seconds = time.perf_counter(), time.process_time()
values = compute_values(location, plan)
print(json.dumps({
    "seconds": time.perf_counter() - start_seconds,
    "cpu_seconds": time.process_time() - start_cpu_seconds,
    "peak_mib": int(re.search(r"VmHWM:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1]) / 1024,
    "values": values,
}))
"""


class Contender(NamedTuple):
    python: str
    program: str
    location: str
    mock: s3_mock.S3Mock


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", default=DEFAULT_CASES, metavar="FORMAT:FILE_COUNT")
    parser.add_argument("--rows", type=int, default=workload.REFERENCE_ROW_COUNT)
    parser.add_argument("--dimension", type=int, default=workload.REFERENCE_DIMENSION)
    parser.add_argument("--text-bytes", type=int, default=500, help="the mean size of the unread column")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3, help="0 only fills --data-directory")
    parser.add_argument(
        "--timeout", type=float, default=300, help="seconds, after which a contender is dropped"
    )
    parser.add_argument("--tls", action="store_true", help="serve HTTPS")
    parser.add_argument("--faults", action="store_true", help="also with 1%% of requests at 2 s, and 2%% 503")
    parser.add_argument("--peers", choices=("polars", "duckdb"), nargs="*", default=[])
    parser.add_argument("--peer-python", default=sys.executable, help="has benchmarks/requirements-peers.txt")
    parser.add_argument("--baseline-python", help="has another version of egressgate, to time alternately")
    parser.add_argument("--data-directory", type=Path, help="keep generated inputs here, and reuse them")
    return parser.parse_args()


def write_day(table: pa.Table, file_format: str, file_count: int, text_bytes: int, bucket: Path) -> None:
    """Write files of log-normal sizes. One file of JSON Lines is compressed in pieces, which are joined."""
    piece_count = WRITER_COUNT if file_count == 1 and file_format.startswith("jsonl") else file_count
    weights = np.random.default_rng(file_count).lognormal(sigma=0.5, size=piece_count).cumsum()
    boundaries = np.concatenate(([0], weights / weights[-1] * len(table))).round().astype(int)
    shares = [share for share in np.array_split(list(pairwise(boundaries)), WRITER_COUNT) if len(share)]
    tables = (table.take(np.arange(share[0, 0], share[-1, 1])) for share in shares)
    with ProcessPoolExecutor(WRITER_COUNT, multiprocessing.get_context("spawn")) as executor:
        list(executor.map(partial(write_share, file_format, text_bytes, bucket), tables, shares))
    if piece_count != file_count:
        first_path, *other_paths = sorted(bucket.glob("*/*"))
        with first_path.open("ab") as output:
            for path in other_paths:
                output.write(path.read_bytes())
                path.unlink()


def write_share(file_format: str, text_bytes: int, bucket: Path, table: pa.Table, spans: np.ndarray) -> None:
    writer, first_row = OutcomeWriter(bucket, WINDOW), int(spans[0, 0])
    table = workload.append_contract_text(table, text_bytes, first_row)
    for start, end in spans.tolist():
        part = table.slice(start - first_row, end - start)
        if file_format == "egtable":
            writer.write_table(part)
        elif file_format == "egrows":
            writer.write_rows(row for batch in part.to_batches(10_000) for row in batch.to_pylist())
        else:
            workload.write_outcomes(part, bucket / f"{WINDOW}/part-{start:09}.{file_format}")


def compute_roofline_seconds(paths: list[Path]) -> float:
    """Sequential pages of the listing, then one request for each file, for only the bytes that are needed."""
    size_bytes = sum(path.stat().st_size for path in paths)
    for metadata in (pq.read_metadata(path) for path in paths if path.suffix == ".parquet"):
        column_index = metadata.schema.names.index("clause_text")
        groups = map(metadata.row_group, range(metadata.num_row_groups))
        size_bytes -= sum(group.column(column_index).total_compressed_size for group in groups)
    request_seconds = max(len(paths), ROOFLINE_CONNECTION_COUNT) * s3_mock.LATENCY_SECONDS
    listing_seconds = math.ceil(len(paths) / s3_mock.PAGE_KEY_COUNT) * s3_mock.LATENCY_SECONDS
    return (
        listing_seconds
        + (request_seconds + size_bytes / s3_mock.BYTES_PER_SECOND) / ROOFLINE_CONNECTION_COUNT
    )


def measure_contender(
    contender: Contender, plan_file: Path, cores: list[int], timeout_seconds: float
) -> dict[str, Any]:
    command = [contender.python, "-c", CONTENDER_SCRIPT, contender.program, contender.location, plan_file]
    contender.mock.take_statistics()
    output = subprocess.check_output(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *command],
        env=os.environ | contender.mock.build_environment(),
        timeout=timeout_seconds,
    )
    return json.loads(output) | contender.mock.take_statistics()


def format_runs(runs: list[dict[str, Any]]) -> str:
    def get_median(key: str) -> float:
        return statistics.median(run[key] for run in runs)

    seconds = [run["seconds"] for run in runs]
    return (
        f"{get_median('seconds'):6.2f} s ({min(seconds):.2f}-{max(seconds):.2f}), "
        f"CPU {get_median('cpu_seconds'):.1f} s, {max(run['peak_mib'] for run in runs):.0f} MiB, "
        f"{get_median('request_count'):.0f} requests, {get_median('sent_bytes') / 1e6:.0f} MB"
    )


def list_contenders(
    arguments: argparse.Namespace, file_format: str, day_directory: Path, mocks: list[s3_mock.S3Mock]
) -> dict[str, Contender]:
    store = Contender(sys.executable, "egressgate", f"s3://bucket/{WINDOW}", mocks[0])
    contenders = {"local": store._replace(location=str(day_directory)), "store": store}
    if arguments.faults:
        contenders["faults"] = store._replace(mock=mocks[1])
    if arguments.baseline_python:
        contenders["baseline"] = store._replace(python=arguments.baseline_python)
    for peer in arguments.peers if file_format.startswith(("parquet", "jsonl")) else ():
        contenders[peer] = Contender(
            arguments.peer_python, peer, f"{store.location}/*.{file_format}", mocks[0]
        )
    return contenders


def main(directory: Path) -> None:
    arguments, all_cores = parse_arguments(), sorted(os.sched_getaffinity(0))
    program, plan_file, cores = (
        s3_mock.build_s3_mock(directory),
        directory / "plan.toml",
        all_cores[-arguments.cores :],
    )
    plan_file.write_bytes(workload.build_plan_toml(arguments.dimension))
    plan = workload.build_plan(arguments.dimension)
    table = workload.generate_outcomes(arguments.rows, arguments.seed, dimension=arguments.dimension)
    reference, unit_count = workload.compute_reference(plan, table), len(table[plan.privacy_unit].unique())

    def compare_contenders(contenders: dict[str, Contender]) -> None:
        runs: dict[str, list[dict[str, Any]]] = {name: [] for name in contenders}
        for name in (name for _ in range(arguments.repeats) for name in list(runs)):
            try:
                runs[name].append(measure_contender(contenders[name], plan_file, cores, arguments.timeout))
            except subprocess.SubprocessError as error:
                print(f"  {name:8} did not finish: {type(error).__name__}")
                del runs[name]
                continue
            for query in plan.queries:
                workload.check_values(
                    query, runs[name][-1]["values"][query.name], reference[query.name], unit_count
                )
        for name, own_runs in runs.items() if arguments.repeats else ():
            print(f"  {name:8} {format_runs(own_runs)}", flush=True)

    for case in arguments.cases:
        file_format, file_count = case.split(":")
        shape = (
            arguments.rows,
            arguments.dimension,
            arguments.text_bytes,
            arguments.seed,
            file_count,
            file_format,
        )
        root = (arguments.data_directory or directory).absolute() / "-".join(map(str, shape))
        if not (root / "complete").exists():
            shutil.rmtree(root, ignore_errors=True)
            write_day(table, file_format, int(file_count), arguments.text_bytes, root / "bucket")
            (root / "complete").touch()
            os.sync()
        paths = list(root.glob("bucket/*/*"))
        size_bytes = sum(path.stat().st_size for path in paths)
        print(f"{case}: {size_bytes / 1e6:.0f} MB, roofline {compute_roofline_seconds(paths):.2f} s")
        with ExitStack() as stack:
            os.sched_setaffinity(0, all_cores[: -arguments.cores] or all_cores)
            stack.callback(os.sched_setaffinity, 0, all_cores)
            mocks = [
                stack.enter_context(s3_mock.run_s3_mock(program, root, options, arguments.tls))
                for options in ((), FAULT_OPTIONS)
            ]
            compare_contenders(list_contenders(arguments, file_format, paths[0].parent, mocks))
        if arguments.data_directory is None:
            shutil.rmtree(root)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        main(Path(directory_name))
