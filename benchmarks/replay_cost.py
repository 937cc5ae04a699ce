"""What replay costs a site's releases, and what a replay costs beside its release's reading and noise.

    python -m benchmarks.replay_cost --input rows [--format parquet] [--unsealed]
    python -m benchmarks.replay_cost --input files --values 1081344 --units 500
    python -m benchmarks.replay_cost --input summed

One site releases days through the Python API, with and without a replay key in turn. The site's CPU time is
that of the releaser and the gate's three replicas. Each replay includes its audit, and must be identical.
"""

import argparse
import collections
import contextlib
import datetime
import json
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks import fleet_measurements as measure
from benchmarks import workload
from benchmarks.accumulator import build_shapes
from benchmarks.wide_forms import write_days
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.owner.client import Owner
from egressgate.owner.replay_key import disable_replay, enable_replay
from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.releaser import OutcomeWriter, ReleaserConfig, release_outcomes, seal_outcomes
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_file_totals
from egressgate.replay import replay_releases
from egressgate.replay.payloads import compute_payload
from egressgate.transport.config import load_config

GRID_SIGMA = 45 * 10**9


def build_plan(arguments: argparse.Namespace) -> Plan:
    if arguments.input == "rows":
        return workload.build_plan()
    fields = {"kind": "vector_sum", "table": "gradients", "column": "gradient", "encoding": "int8"}
    query = Query(name="adapter", tensors=build_shapes(arguments), clip_norm=1, **fields)
    return Plan(privacy_unit="contract_id", queries=(query,))


def write_input(
    site_directory: Path, plan: Plan, windows: list[datetime.date], arguments: argparse.Namespace
) -> Path:
    """Return the directory of days. Every window has the same rows, so those need only one directory."""
    if arguments.input != "rows":
        write_days(site_directory, plan, windows, arguments)
        for window in windows:
            OutcomeWriter(site_directory / "days", window).mark_complete()
        return site_directory / "days"
    (directory := site_directory / "rows").mkdir()
    workload.write_outcomes(
        workload.generate_outcomes(arguments.rows, 1), directory / f"a.{arguments.format}"
    )
    if not arguments.unsealed:
        seal_outcomes(directory)
    return directory


def read_and_add_noise(config: ReleaserConfig, plan: Plan, directory: Path, window: datetime.date) -> None:
    """Do what a release does before its payloads are hashed, without any request."""
    files = find_outcome_files(directory, window=window)
    totals = compute_file_totals(encode_plan(plan), files, options=config.get_read_options())
    for name, payload in totals.payloads.items():
        compute_payload(plan.get_query(name), payload, GRID_SIGMA, bytes(32))


def measure_site(
    site_directory: Path, labels: dict[int, str], plan: Plan, arguments: argparse.Namespace
) -> None:
    @contextlib.contextmanager
    def measure_step(name: str) -> Iterator[None]:
        gate_start, cpu_start, start = measure.read_cpu_seconds(labels), time.process_time(), time.monotonic()
        yield
        samples[f"{name}_seconds"].append(time.monotonic() - start)
        gate_seconds = sum(measure.sum_cpu_by_label(labels, gate_start).values())
        samples[f"{name}_cpu_seconds"].append(time.process_time() - cpu_start + gate_seconds)

    today, samples = datetime.datetime.now(datetime.UTC).date(), collections.defaultdict(list)
    windows = [today - datetime.timedelta(days=1 + index) for index in range(2 * arguments.repeats + 2)]
    directory, key_file = write_input(site_directory, plan, windows, arguments), site_directory / "replay.key"
    owner, config_file = Owner(site_directory / "owner.toml"), site_directory / "releaser.toml"
    for index, window in enumerate(windows):
        if index == 2:
            samples.clear()  # The first two days import modules and open connections.
        if is_enabled := index % 4 in (0, 3):
            enable_replay(owner, key_file)
        else:
            disable_replay(owner)
        with measure_step("enabled" if is_enabled else "disabled"):
            report = release_outcomes(config_file, directory, window, allow_unsealed=True)
        if report.exit_code:
            raise ValueError(f"the day is not delivered: {report}")
        if is_enabled:
            with measure_step("replay"):
                replay = replay_releases(
                    site_directory / "auditor.toml", directory, window, key_file=key_file
                )
            if not replay.ok:
                raise ValueError(f"the replay is not identical: {replay}")
            with measure_step("reading_and_noise"):
                read_and_add_noise(load_config(config_file, ReleaserConfig), plan, directory, window)
    for name, values in sorted(samples.items()):
        figures = [round(function(values), 3) for function in (statistics.median, min, max)]
        print(name, json.dumps(figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--input", choices=("rows", "files", "summed"), default="rows")
    parser.add_argument("--rows", type=int, default=workload.REFERENCE_ROW_COUNT)
    parser.add_argument("--format", choices=("parquet", "arrow", "jsonl", "csv"), default="parquet")
    parser.add_argument("--unsealed", action="store_true", help="leave the rows without stated digests")
    parser.add_argument("--values", type=int, default=41_943_040)
    parser.add_argument("--tensors", type=int, default=448)
    parser.add_argument("--units", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5, help="of each kind of release; at most 16")
    arguments = parser.parse_args()
    plan = build_plan(arguments)
    with tempfile.TemporaryDirectory(prefix="replay-cost-") as directory, contextlib.ExitStack() as stack:
        cluster = start_cluster(Path(directory), ClusterOptions(site_count=1, plan=plan))
        stack.callback(cluster.stop_nodes)
        labels = measure.label_processes(node for node in cluster.get_status() if node.role == "gate")
        print("median, least and greatest")
        measure_site(Path(directory) / "sites/site-0000", labels, plan, arguments)


if __name__ == "__main__":
    main()
