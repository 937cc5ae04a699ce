"""Times `compute_totals` on a day of gradients, against a one-pass NumPy reference on the same integer grid.

Usage: python -m benchmarks.wide_vectors [--units N] [--values N] [--dtype float16] [--format parquet]

With --rows-per-unit, each unit's rows are in random parts. The two programs run alternately, each in a fresh
process. The totals must equal those of an untimed reference that adds the squares in the kernel's order.
The reference hashes nothing, so the manifest's SHA-256 is also timed alone, and subtracted.
Pin the command to four cores, as with `taskset -c 0-3`. The default day has
2.4 GB, and is written to TMPDIR. Each --writer uses its default options, and must be installed.
"""

import argparse
import datetime
import importlib
import multiprocessing
import os
import re
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
from numpy.typing import NDArray

from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import OutcomeWriter, compute_totals
from egressgate.releaser.parts.tensor_format import CELL_ALIGNMENT_BYTES
from egressgate.releaser.sources.checksums import verify_checksums
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.writing.tensor_cells import TensorValues

WINDOW = datetime.date(2027, 1, 3)
LANE_COUNT = 8  # As in native/clip.h.


class Run(NamedTuple):
    seconds: float
    cpu_seconds: float
    peak_mib: float
    payload: bytes


def list_units(arguments: argparse.Namespace) -> list[int]:
    rows = np.random.default_rng(1).permutation(arguments.units * arguments.rows_per_unit)
    units = [int(row) % arguments.units for row in rows]
    return sorted(units) if arguments.grouped else units


def widen_bfloat16(values: NDArray[Any]) -> NDArray[Any]:
    """NumPy, Parquet and Arrow have no bfloat16. Its bits become float32, and other types stay."""
    return (
        np.left_shift(values, 16, dtype=np.uint32).view(np.float32) if values.dtype == np.uint16 else values
    )


def write_file(table: pa.Table, path: Path, writer_name: str) -> None:
    library, is_parquet = importlib.import_module(writer_name), path.suffix == ".parquet"
    if writer_name == "pyarrow":
        (pq.write_table if is_parquet else pyarrow.feather.write_feather)(table, path)
    elif writer_name == "pandas":
        frame = table.to_pandas()
        (frame.to_parquet if is_parquet else frame.to_feather)(path)
    elif writer_name == "polars":
        frame = library.from_arrow(table)
        (frame.write_parquet if is_parquet else frame.write_ipc)(path)
    elif is_parquet:
        library.from_arrow(table).write_parquet(str(path))
    else:
        raise ValueError("--writer duckdb needs --format parquet")


def write_day(day: Path, arguments: argparse.Namespace) -> bytes:
    """Each row is a random window of one array, so that generating it costs nothing."""
    generator, units, length = np.random.default_rng(0), list_units(arguments), arguments.values
    pool: NDArray[Any] = generator.standard_normal(2 * length, np.float32) / length**0.5
    is_bfloat16 = arguments.dtype == "bfloat16"
    pool = (pool.view(np.uint32) >> 16).astype(np.uint16) if is_bfloat16 else pool.astype(arguments.dtype)
    writer, directory = OutcomeWriter(day.parent, WINDOW), day / "_tables/gradients"
    for start in range(0, len(units), arguments.part_rows):
        labels = [f"contract-{unit}" for unit in units[start : start + arguments.part_rows]]
        vectors = [pool[offset : offset + length] for offset in generator.integers(length, size=len(labels))]
        if arguments.format == "parts":
            rows = (
                {"contract_id": label, "gradient": TensorValues(vector, arguments.dtype, vector.shape)}
                for label, vector in zip(labels, vectors, strict=True)
            )
            writer.write_rows(rows, name=f"{start:09}", table_name="gradients")
            continue
        directory.mkdir(parents=True, exist_ok=True)
        column = pa.LargeListArray.from_arrays(
            np.arange(len(labels) + 1) * length, widen_bfloat16(np.concatenate(vectors))
        )
        table = pa.table({"contract_id": labels, "gradient": column})
        write_file(table, directory / f"{start:09}.{arguments.format}", arguments.writer)
    if arguments.format == "parts":
        writer.mark_complete()
    return b""


def read_rows(path: Path, arguments: argparse.Namespace) -> Iterator[NDArray[Any]]:
    if arguments.format == "parts":
        row = np.empty(arguments.values, arguments.dtype.replace("bfloat16", "uint16"))
        with path.open("rb", buffering=0) as file:
            file.seek(CELL_ALIGNMENT_BYTES)
            for _ in range(arguments.part_rows):
                file.readinto(row.data)
                file.seek(-file.tell() % CELL_ALIGNMENT_BYTES, 1)
                yield widen_bfloat16(row)
    elif arguments.format == "parquet":
        for batch in pq.ParquetFile(path).iter_batches(1 + 2**18 // arguments.values, use_threads=False):
            yield from batch["gradient"].values.to_numpy().reshape(len(batch), -1)
    else:
        for batch in pyarrow.feather.read_table(path, memory_map=True).to_batches():
            yield from batch["gradient"].values.to_numpy().reshape(len(batch), -1)


def sum_squares_in_lanes(vector: NDArray[np.float64]) -> float:
    """Add in the kernel's order. With another, the norm's last digits differ, and so do a few grid values."""
    squares, end = vector * vector, len(vector) - len(vector) % LANE_COUNT
    lanes = np.add.reduce(squares[:end].reshape(-1, LANE_COUNT))
    return float(np.cumsum([*squares[end:], *lanes])[-1])


def run_reference(
    day: Path,
    arguments: argparse.Namespace,
    sum_squares: Callable[[NDArray[np.float64]], float] = lambda vector: vector @ vector,
) -> bytes:
    """It is told each row's unit and the offsets in a part, and has no memory limit."""
    rows = (
        row for path in sorted(day.glob("_tables/gradients/[0-9]*")) for row in read_rows(path, arguments)
    )
    totals, sums, row_counts = (
        np.zeros(arguments.values, np.int64),
        dict[int, NDArray[np.float64]](),
        Counter[int](),
    )
    grid, free_buffers = np.empty_like(totals), list[NDArray[np.float64]]()  # Reuse avoids page faults.
    for unit, row in zip(list_units(arguments), rows, strict=False):
        if unit in sums:
            vector = np.add(sums[unit], row, out=sums.pop(unit))
        else:
            np.copyto(vector := free_buffers.pop() if free_buffers else np.empty(arguments.values), row)
        row_counts[unit] += 1
        if row_counts[unit] < arguments.rows_per_unit:
            sums[unit] = vector
            continue
        vector *= 2**30 / max(1, np.sqrt(sum_squares(vector)))
        np.copyto(grid, vector, "unsafe")
        free_buffers.append(vector)
        while np.einsum("i,i", grid, grid) > 2**60:
            grid -= np.sign(grid)
        totals += grid
    return totals.tobytes()


def run_releaser(day: Path, arguments: argparse.Namespace) -> bytes:
    common: dict[str, Any] = {"clip_norm": 1, "table": "gradients"}
    update = Query(
        name="update", kind="vector_sum", column="gradient", tensors={"weight": (arguments.values,)}, **common
    )
    plan = Plan(privacy_unit="contract_id", queries=(update, Query(name="count", kind="count", **common)))
    return compute_totals(plan, day).payloads["update"]


def run_hashing(day: Path, _: argparse.Namespace) -> bytes:
    verify_checksums(find_outcome_files(day).checksums)
    return b""


Program = Callable[[Path, argparse.Namespace], bytes]


def measure_program(program: Program, day: Path, arguments: argparse.Namespace) -> Run:
    start_seconds, start_cpu_seconds = time.perf_counter(), time.process_time()
    payload = program(day, arguments)
    seconds, cpu_seconds = time.perf_counter() - start_seconds, time.process_time() - start_cpu_seconds
    [peak_kib] = re.findall(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())
    return Run(seconds, cpu_seconds, int(peak_kib) / 1024, payload)


def run_in_process(program: Program, day: Path, arguments: argparse.Namespace) -> Run:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(measure_program, program, day, arguments).result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--units", type=int, default=2000)
    parser.add_argument("--values", type=int, default=300_000)
    parser.add_argument("--rows-per-unit", type=int, default=1)
    parser.add_argument("--grouped", action="store_true", help="keep the rows of each unit together")
    parser.add_argument("--part-rows", type=int, default=100)
    parser.add_argument("--dtype", choices=("float32", "float16", "bfloat16"), default="float32")
    parser.add_argument("--format", choices=("parts", "parquet", "arrow"), default="parts")
    parser.add_argument("--writer", choices=("pyarrow", "pandas", "polars", "duckdb"), default="pyarrow")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Its idle threads spin, which would count as CPU time.
    programs: dict[str, Program] = {"releaser": run_releaser, "hashing": run_hashing, "NumPy": run_reference}
    runs: dict[str, list[Run]] = {name: [] for name in programs}
    with tempfile.TemporaryDirectory() as directory:
        run_in_process(write_day, day := Path(directory, str(WINDOW)), arguments)
        expected = run_reference(day, arguments, sum_squares_in_lanes)
        for _ in range(arguments.repeats):
            for name, program in programs.items():
                runs[name].append(run_in_process(program, day, arguments))
            if runs["releaser"][-1].payload != expected:
                raise ValueError("the releaser's totals differ from those of the reference")
    medians = {}
    for name, own_runs in runs.items():
        times, cpu_times, peaks, _ = zip(*own_runs, strict=True)
        medians[name] = statistics.median(cpu_times)
        print(
            f"{name}: median {statistics.median(times):.2f} s, {medians[name]:.2f} CPU s "
            f"({min(cpu_times):.2f} to {max(cpu_times):.2f}), peak {max(peaks):.0f} MiB"
        )
    wall_times = [statistics.median(run.seconds for run in runs[name]) for name in ("releaser", "hashing")]
    print(f"the releaser takes {wall_times[0] / wall_times[1]:.2f} times as long as hashing")
    net_seconds = medians["releaser"] - medians["hashing"]
    print(
        f"releaser without hashing: {net_seconds:.2f} CPU s, {net_seconds / medians['NumPy']:.2f} of NumPy's"
    )


if __name__ == "__main__":
    main()
