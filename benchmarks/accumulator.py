"""Times trainers that stream gradients to an accumulator over TLS, its flush, and the releaser's reading.

Usage: python -m benchmarks.accumulator [--values N] [--tensors N] [--trainers N] [--dtype float32]

The accumulator runs on --cores cores, and the trainers on the others, or with --shared-cores on those.
Each trainer sends two gradients in turn, and the totals must equal NumPy's. The days are in TMPDIR, unless
--directory names a store's URL.
"""

import argparse
import datetime
import multiprocessing
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.wide_vectors import widen_bfloat16
from egressgate.admin.accumulator_setup import add_accumulator
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.errors import UnavailableError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.plan import Plan, Query
from egressgate.provision.layout import Address
from egressgate.releaser import AccumulatorClient, OutcomeWriter, ReleaserConfig, compute_totals
from egressgate.releaser.writing.tensor_cells import TensorValues
from egressgate.transport.config import load_config

WINDOW = datetime.date(2027, 1, 3)
CLIP_NORM = 2.0**20  # No gradient is clipped, so NumPy's totals do not depend on its order of additions.
VARIANT_COUNT = 2

_OPEN_CLIENTS: list[AccumulatorClient] = []  # A relay can be measured only while its connection lasts.


class TrainerRun(NamedTuple):
    start_time: float
    end_time: float
    cpu_seconds: float


def build_shapes(arguments: argparse.Namespace) -> dict[str, tuple[int, ...]]:
    size = arguments.values // arguments.tensors
    sizes = [size] * (arguments.tensors - 1) + [arguments.values - size * (arguments.tensors - 1)]
    return {
        f"base_model.model.model.layers.{index:04}.self_attn.q_proj.lora_A.weight": (1, size)
        for index, size in enumerate(sizes)
    }


def create_values(arguments: argparse.Namespace, variant: int) -> NDArray[Any]:
    values = np.random.default_rng(variant).random(arguments.values, np.float32) - 0.5
    if arguments.dtype == "bfloat16":
        return (values.view(np.uint32) >> 16).astype(np.uint16)
    return values.astype(arguments.dtype)


def run_trainer(arguments: argparse.Namespace, trainer_file: Path, barrier: Any, index: int) -> TrainerRun:
    gradients, shapes = [], build_shapes(arguments)
    for variant in range(VARIANT_COUNT):
        arrays = np.split(
            create_values(arguments, variant), np.cumsum([size for _, size in shapes.values()])[:-1]
        )
        gradients.append(
            {
                name: TensorValues(array.reshape(shape).copy(), arguments.dtype, shape)
                for (name, shape), array in zip(shapes.items(), arrays, strict=True)
            }
        )
    _OPEN_CLIENTS.append(client := AccumulatorClient(trainer_file, WINDOW))
    units = client.find_missing_units(range(index, arguments.units, arguments.trainers))
    barrier.wait()
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    for unit in units:
        client.add_row({"contract_id": unit, "gradient": gradients[unit % VARIANT_COUNT]})
    return TrainerRun(start_time, time.monotonic(), time.process_time() - start_cpu_seconds)


def list_process_tree(process_id: int) -> list[Path]:
    """The accumulator has a child, which has a relay for each connection."""
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    child_ids = [int(text) for path in paths for text in path.read_text().split()]
    return [
        Path(f"/proc/{process_id}"),
        *(path for child_id in child_ids for path in list_process_tree(child_id)),
    ]


def read_cpu_seconds(process_id: int) -> float:
    rows = [(path / "stat").read_text().rpartition(")")[2].split() for path in list_process_tree(process_id)]
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def read_peak_mib(process_id: int) -> float:
    """Pages that the processes share count for each."""
    texts = [(path / "status").read_text() for path in list_process_tree(process_id)]
    return sum(int(re.findall(r"VmHWM:\s*(\d+)", text)[0]) for text in texts) / 1024


def measure_rows(arguments: argparse.Namespace, trainer_file: Path, process_id: int) -> None:
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(arguments.trainers, context) as executor:
        barrier = manager.Barrier(arguments.trainers)
        start_cpu_seconds = read_cpu_seconds(process_id)
        futures = [
            executor.submit(run_trainer, arguments, trainer_file, barrier, index)
            for index in range(arguments.trainers)
        ]
        runs = [future.result() for future in futures]
        cpu_seconds = read_cpu_seconds(process_id) - start_cpu_seconds
        print(f"The accumulator's peak with its relays: {read_peak_mib(process_id):,.0f} MiB")
    seconds = max(run.end_time for run in runs) - min(run.start_time for run in runs)
    print(
        f"CPU ms for each contract: {1000 * cpu_seconds / arguments.units:.1f} in the accumulator, "
        f"{1000 * sum(run.cpu_seconds for run in runs) / arguments.units:.1f} in a trainer"
    )
    print(f"{arguments.units / seconds:.2f} contracts/s")


def measure_flushes(arguments: argparse.Namespace, client: AccumulatorClient) -> None:
    """Each flush follows one more row of zeros."""
    flush_seconds = []
    for index in range(3):
        client.add_row({"contract_id": f"zero-{index}", "gradient": np.zeros(arguments.values, np.float16)})
        start_time = time.monotonic()
        client.flush()
        flush_seconds.append(time.monotonic() - start_time)
    print("Flushes:", ", ".join(f"{seconds:.3f}" for seconds in flush_seconds), "s")


def check_totals(arguments: argparse.Namespace, plan: Plan, location: str, releaser_file: Path) -> None:
    start_time = time.monotonic()
    OutcomeWriter(location, WINDOW).mark_complete()
    seal_time, summed_tables = (
        time.monotonic(),
        load_config(releaser_file, ReleaserConfig).get_summed_tables(),
    )
    totals = compute_totals(
        plan, location, window=WINDOW, summed_tables=summed_tables, unit_matching="normalized"
    )
    print(f"Sealing: {seal_time - start_time:.2f} s. Reading: {time.monotonic() - seal_time:.2f} s")
    expected = np.zeros(arguments.values, np.int64)
    for variant in range(VARIANT_COUNT):
        grid = widen_bfloat16(create_values(arguments, variant)).astype(np.float32) * (GRID_BOUND / CLIP_NORM)
        expected += grid.astype(np.int64) * len(range(variant, arguments.units, VARIANT_COUNT))
    if not np.array_equal(np.frombuffer(totals.payloads["adapter"], np.int64), expected):
        raise SystemExit("the totals differ from NumPy's")


def wait_for_accumulator(client: AccumulatorClient, process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        try:
            client.find_missing_units([0])
            return
        except UnavailableError:
            continue
    raise SystemExit("the accumulator has exited")


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    query = Query(
        name="adapter",
        kind="vector_sum",
        table="gradients",
        column="gradient",
        tensors=build_shapes(arguments),
        clip_norm=CLIP_NORM,
    )
    plan, cores = Plan(privacy_unit="contract_id", queries=(query,)), sorted(os.sched_getaffinity(0))
    location = arguments.directory or str(directory / "outcomes")
    cluster = start_cluster(directory / "cluster", ClusterOptions(site_count=1, plan=plan))
    try:
        owner_file = cluster.directory / "sites/site-0000/owner.toml"
        setup = add_accumulator(owner_file, Address(LOOPBACK_HOST, allocate_ports(1)[0]), location)
        os.sched_setaffinity(0, own_cores := cores[-arguments.cores :])
        command = [sys.executable, "-m", "egressgate", "accumulator", "serve", "--config", setup.node_config]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                os.sched_setaffinity(
                    0, own_cores if arguments.shared_cores else cores[: -arguments.cores] or cores
                )
                wait_for_accumulator(client := AccumulatorClient(setup.trainer_config, WINDOW), process)
                client.close()
                measure_rows(arguments, setup.trainer_config, process.pid)
                measure_flushes(arguments, client)
                print(f"Its peak after the flushes: {read_peak_mib(process.pid):,.0f} MiB")
            finally:
                process.kill()
        check_totals(arguments, plan, location, setup.releaser_config)
        if arguments.directory is None:
            size_bytes = sum(path.stat().st_size for path in Path(location).rglob("*") if path.is_file())
            print(f"The day: {size_bytes / 1e6:,.0f} MB, and twice that during a flush")
    finally:
        cluster.stop_nodes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--values", type=int, default=41_943_040)
    parser.add_argument("--tensors", type=int, default=448)
    parser.add_argument("--dtype", choices=("bfloat16", "float16", "float32"), default="bfloat16")
    parser.add_argument("--trainers", type=int, default=4)
    parser.add_argument("--units", type=int, default=200)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--shared-cores", action="store_true")
    parser.add_argument("--directory")
    directory = Path(tempfile.mkdtemp(prefix="accumulator-"))
    try:
        run_benchmark(parser.parse_args(), directory)
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
