"""Times `compute_totals` with and without `row_id_column`, on a day that repeats a quarter of its rows.

Usage: python -m benchmarks.duplicate_rows [--rows N] [--format csv] [--python OTHER_INTERPRETER]

The variants run alternately, each in a fresh process. With `row_id_column`, the totals must equal those of
the distinct rows bit for bit. Pin the command to four cores, as with `taskset -c 0-3`.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np
import pyarrow as pa

from benchmarks import workload
from egressgate.releaser.sums.keys import convert_to_text

READ_SCRIPT = """
import hashlib, json, re, sys, time
from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser.totals import compute_totals
plan, options = parse_plan_toml(sys.stdin.buffer.read()), json.loads(sys.argv[2])
start = time.perf_counter()
totals = compute_totals(plan, sys.argv[1], **options)
print(time.perf_counter() - start, int(re.search(r"HWM:(.*) kB", open("/proc/self/status").read())[1]) / 1024)
print(hashlib.sha256(b"".join(totals.payloads.values())).hexdigest())
"""


class Run(NamedTuple):
    seconds: float
    peak_mib: float
    totals_digest: str


def write_day(directory: Path, arguments: argparse.Namespace) -> Path:
    """Return the path that has each row once. The row IDs are random UUIDs, as text."""
    row_count, generator = arguments.rows * 4 // 5, np.random.default_rng(2)
    table = workload.generate_outcomes(
        row_count, 1, dimension=arguments.dimension, unit_shape=arguments.unit_shape
    )
    row_ids = pa.Array.from_buffers(
        pa.binary(16), row_count, [None, pa.py_buffer(generator.bytes(16 * row_count))]
    )
    table = table.append_column(
        "task_id", convert_to_text(pa.uuid().wrap_array(row_ids), "").cast(pa.string())
    )
    workload.write_outcomes(table, distinct_path := directory / f"first.{arguments.format}")
    repeated_rows = table.take(generator.choice(row_count, row_count // 4, replace=False))
    workload.write_outcomes(repeated_rows, directory / f"second.{arguments.format}")
    return distinct_path


def time_reading(interpreter: str, plan_toml: bytes, path: Path, options: dict[str, object]) -> Run:
    command = [interpreter, "-c", READ_SCRIPT, str(path), json.dumps(options)]
    seconds, peak_mib, digest = subprocess.check_output(command, input=plan_toml).decode().split()
    return Run(float(seconds), float(peak_mib), digest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=workload.REFERENCE_ROW_COUNT, help="with the repetitions")
    parser.add_argument("--dimension", type=int, default=workload.REFERENCE_DIMENSION)
    parser.add_argument("--format", choices=workload.FILE_FORMATS, default="parquet")
    parser.add_argument("--unit-shape", choices=get_args(workload.UnitShape), default="skewed")
    parser.add_argument("--memory-limit-mib", type=int, default=1024)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--python", help="the interpreter of another version, which runs without options")
    arguments = parser.parse_args()
    plan_toml = workload.build_plan_toml(arguments.dimension)
    limit: dict[str, object] = {"memory_limit_mib": arguments.memory_limit_mib}
    variants = {
        **({"other version": (arguments.python, limit)} if arguments.python else {}),
        "no option": (sys.executable, limit),
        "row_id_column": (sys.executable, limit | {"row_id_column": "task_id"}),
        "unit_pattern": (sys.executable, limit | {"unit_pattern": "contract[0-9a-f]{16}"}),
    }
    runs: dict[str, list[Run]] = {name: [] for name in variants}
    with tempfile.TemporaryDirectory() as directory:
        distinct_run = time_reading(sys.executable, plan_toml, write_day(Path(directory), arguments), limit)
        for _ in range(arguments.repeats):
            for name, (interpreter, options) in variants.items():
                runs[name].append(time_reading(interpreter, plan_toml, Path(directory), options))
    for name, own_runs in runs.items():
        times, peaks, digests = zip(*own_runs, strict=True)
        expected_run = distinct_run if name == "row_id_column" else runs["no option"][0]
        if set(digests) != {expected_run.totals_digest}:
            raise ValueError(f"{name}: the totals differ from the expected ones")
        median_seconds = statistics.median(times)
        print(f"{name}: median {median_seconds:.2f} s, worst {max(times):.2f} s, peak {max(peaks):.0f} MiB")


if __name__ == "__main__":
    main()
