"""Times the whole `egressgate release` command for one large site, and checks every answer.

    python -m benchmarks.reference_site
    python -m benchmarks.reference_site --peers pyarrow-table pyarrow-stream polars duckdb

Contenders run alternately, each as a fresh process pinned to the same cores, with the file in the page cache.
The cluster runs on the other cores. journal/earlier-figures.md has the results.
"""

import argparse
import datetime
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from benchmarks import workload
from egressgate.privacy.plan import Plan
from egressgate.releaser import seal_outcomes

PEERS = ("pyarrow-table", "pyarrow-stream", "polars", "duckdb", "pipelinedp")
PEER_SCRIPT = Path(__file__).with_name("reference_site_peers.py")
API_SCRIPT = """
import datetime, sys, time, msgspec
from egressgate.releaser.client import release_outcomes
start_seconds = time.perf_counter()
report = release_outcomes(sys.argv[1], sys.argv[2], datetime.date.fromisoformat(sys.argv[3]))
seconds = time.perf_counter() - start_seconds
sys.stdout.buffer.write(msgspec.json.encode({"releases": report.releases, "seconds": seconds}))
"""
MAX_RELEASE_COUNT = 35  # Each run needs a new window within the default look-back.


@dataclass(frozen=True)
class Site:
    outcome_file: Path
    plan_file: Path
    plan: Plan
    reference: dict[str, NDArray[np.float64]]
    unit_count: int


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float
    peak_memory_mib: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=workload.REFERENCE_ROW_COUNT)
    parser.add_argument("--units", type=int, help="default: one per 20 rows")
    parser.add_argument("--dimension", type=int, default=workload.REFERENCE_DIMENSION)
    parser.add_argument("--format", choices=workload.FILE_FORMATS, default="parquet")
    parser.add_argument("--key-kind", choices=get_args(workload.KeyKind), default="string")
    parser.add_argument("--unit-shape", choices=get_args(workload.UnitShape), default="skewed")
    parser.add_argument("--api", action="store_true", help="time `release_outcomes`, after its imports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peers", choices=PEERS, nargs="*", default=["pyarrow-table"])
    parser.add_argument("--peer-python", default=sys.executable, help="has benchmarks/requirements-peers.txt")
    parser.add_argument("--baseline-python", help="has another version of egressgate, to time alternately")
    parser.add_argument("--data-directory", type=Path, help="keep generated inputs here, and reuse them")
    parser.add_argument(
        "--generate-only", action="store_true", help="fill --data-directory, and time nothing"
    )
    arguments = parser.parse_args()
    if len(arguments.cores) * arguments.repeats > MAX_RELEASE_COUNT:
        parser.error(f"--cores times --repeats must be at most {MAX_RELEASE_COUNT}")
    return arguments


def load_site(arguments: argparse.Namespace, data_directory: Path) -> Site:
    shape = ("rows", "units", "dimension", "key_kind", "unit_shape", "seed", "format")
    outcome_file = data_directory / ".".join(str(getattr(arguments, name)) for name in shape)
    plan_file, reference_file = outcome_file.with_suffix(".toml"), Path(f"{outcome_file}.reference")
    if not reference_file.exists():
        data_directory.mkdir(parents=True, exist_ok=True)
        plan_file.write_bytes(workload.build_plan_toml(arguments.dimension))
        # A child's peak memory starts at its parent's, so this process must never hold the table.
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            reference_file.write_text(
                executor.submit(generate_outcome_file, arguments, outcome_file).result()
            )
        os.sync()
    unit_count, totals = json.loads(reference_file.read_text())
    reference = {name: np.array(values) for name, values in totals.items()}
    return Site(outcome_file, plan_file, workload.build_plan(arguments.dimension), reference, unit_count)


def generate_outcome_file(arguments: argparse.Namespace, outcome_file: Path) -> str:
    """Write the file, and return its unit count and reference totals as JSON."""
    table = workload.generate_outcomes(
        arguments.rows,
        arguments.seed,
        unit_count=arguments.units,
        dimension=arguments.dimension,
        key_kind=arguments.key_kind,
        unit_shape=arguments.unit_shape,
    )
    workload.write_outcomes(table, outcome_file)
    if outcome_file.is_dir():
        seal_outcomes(outcome_file)
    plan = workload.build_plan(arguments.dimension)
    totals = {name: values.tolist() for name, values in workload.compute_reference(plan, table).items()}
    return json.dumps([len(table[plan.privacy_unit].unique()), totals])


@contextmanager
def run_cluster(python: str, directory: Path, site: Site) -> Iterator[Path]:
    """Yield the releaser's configuration file. Epsilon is 1e6, so that answers can be checked closely."""
    command = [python, "-m", "egressgate", "cluster"]
    options = ["--sites", "1", "--plan", str(site.plan_file), "--epsilon", "1e6"]
    try:
        subprocess.run([*command, "up", "--dir", str(directory), *options], check=True, stdout=sys.stderr)
        yield directory / "sites" / "site-0000" / "releaser.toml"
    finally:
        subprocess.run([*command, "down", "--dir", str(directory)], check=False, stdout=sys.stderr)


def measure_command(command: list[str], cores: list[int]) -> tuple[Measurement, bytes]:
    environment = os.environ | {"OMP_NUM_THREADS": str(len(cores))}  # Sizes pyarrow's thread pool.
    start_seconds = time.perf_counter()
    with subprocess.Popen(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *command],
        stdout=subprocess.PIPE,
        env=environment,
    ) as process:
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    wall_seconds = time.perf_counter() - start_seconds
    if status != 0:
        raise SystemExit(f"{command} exited with {os.waitstatus_to_exitcode(status)}: {output[:2000]!r}")
    return Measurement(wall_seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024), output


def measure_release(
    python: str, config: Path, site: Site, run_index: int, cores: list[int], uses_api: bool
) -> Measurement:
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=run_index)
    options = ["--window", str(window), "--config", str(config), "--json"]
    command = [python, "-m", "egressgate", "release", str(site.outcome_file), *options]
    if uses_api:
        command = [python, "-c", API_SCRIPT, str(config), str(site.outcome_file), str(window)]
    measurement, output = measure_command(command, cores)
    if uses_api:
        measurement = replace(measurement, wall_seconds=json.loads(output)["seconds"])
    for query, release in zip(site.plan.queries, json.loads(output)["releases"], strict=True):
        if (release["query"], release["status"], release["duplicate"]) != (query.name, "delivered", False):
            raise SystemExit(f"query {query.name!r} was not newly delivered: {release}")
        workload.check_values(
            query, release["values"], site.reference[query.name], site.unit_count, release["sigma"]
        )
    return measurement


def measure_peer(python: str, peer: str, site: Site, cores: list[int]) -> Measurement:
    command = [python, str(PEER_SCRIPT), peer, str(site.outcome_file), str(site.plan_file)]
    measurement, output = measure_command(command, cores)
    result = json.loads(output)
    if peer in ("polars", "duckdb"):
        for query in site.plan.queries:
            workload.check_values(query, result[query.name], site.reference[query.name], site.unit_count)
    return measurement


def print_results(core_count: int, measurements: dict[str, list[Measurement]]) -> None:
    own_seconds = statistics.median(run.wall_seconds for run in measurements["egressgate"])
    for name, runs in measurements.items():
        seconds = sorted(run.wall_seconds for run in runs)
        median_seconds = statistics.median(seconds)
        print(
            f"{core_count} cores  {name:15} {median_seconds:7.3f} s ({seconds[0]:.3f}-{seconds[-1]:.3f})"
            f"  {median_seconds / own_seconds:6.2f}x"
            f"  CPU {statistics.median(run.cpu_seconds for run in runs):6.2f} s"
            f"  peak {max(run.peak_memory_mib for run in runs):5.0f} MiB",
            flush=True,
        )


def main() -> None:
    arguments = parse_arguments()
    pythons = {"egressgate": sys.executable} | (
        {"baseline": arguments.baseline_python} if arguments.baseline_python else {}
    )
    all_cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory_name, ExitStack() as clusters:
        directory = Path(directory_name)
        site = load_site(arguments, arguments.data_directory or directory)
        if arguments.generate_only:
            return
        size_mib = (
            sum(path.stat().st_size for path in (site.outcome_file, *site.outcome_file.glob("*/*"))) / 2**20
        )
        print(
            f"{arguments.rows:,} rows, {site.unit_count:,} units, {size_mib:,.0f} MiB of {arguments.format}"
        )
        os.sched_setaffinity(0, all_cores[: -max(arguments.cores)] or all_cores)
        configs = {
            name: clusters.enter_context(run_cluster(python, directory / name, site))
            for name, python in pythons.items()
        }
        for index, core_count in enumerate(arguments.cores):
            cores = all_cores[-core_count:]
            measurements: dict[str, list[Measurement]] = {name: [] for name in (*pythons, *arguments.peers)}
            for run_index in range(index * arguments.repeats, (index + 1) * arguments.repeats):
                for name, python in pythons.items():
                    measurements[name].append(
                        measure_release(python, configs[name], site, run_index, cores, arguments.api)
                    )
                for peer in arguments.peers:
                    measurements[peer].append(measure_peer(arguments.peer_python, peer, site, cores))
            print_results(len(cores), measurements)


if __name__ == "__main__":
    main()
