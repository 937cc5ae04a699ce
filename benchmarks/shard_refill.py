"""Refills an emptied shard replica from its peers, while nights continue, beside a copy of the same bytes.

The reference reads one replica's log and payload files, hashes them with SHA-256, and writes and syncs a copy
of each on the same disk.
"""

import argparse
import asyncio
import contextlib
import filecmp
import hashlib
import json
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import uvloop

from benchmarks.fleet_measurements import label_processes, read_cpu_seconds, sum_metric
from benchmarks.scripted_site import ScriptedSite, Vendor
from benchmarks.shard_history import add_history, list_replicas
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME

ACTIVE_SITE_COUNT = 20  # Each has a night every second.


def list_stored_files(node: NodeStatus) -> list[Path]:
    """Return the log and the complete payload files, relative to the data directory."""
    paths = [path for path in node.data_dir.glob("payloads-*/*") if path.suffix != PARTIAL_SUFFIX]
    return [Path(ENTRY_FILE_NAME), *(path.relative_to(node.data_dir) for path in paths)]


def time_copy(sources: Sequence[Path], target_directory: Path) -> float:
    target_directory.mkdir()
    start_time, hasher = time.monotonic(), hashlib.sha256()
    for index, source in enumerate(sources):
        with source.open("rb", buffering=0) as reader, (target_directory / str(index)).open("wb") as writer:
            while data := reader.read(2**20):
                hasher.update(data)
                writer.write(data)
            writer.flush()
            os.fdatasync(writer.fileno())
    seconds = time.monotonic() - start_time
    shutil.rmtree(target_directory)
    return seconds


def is_refilled(node: NodeStatus) -> bool:
    return bool(sum_metric([node], "shard_is_verified")) and not sum_metric([node], "shard_missing_files")


def measure_cpu_seconds(initial_seconds: dict[int, float]) -> float:
    return round(sum(read_cpu_seconds(initial_seconds).values()) - sum(initial_seconds.values()), 2)


async def time_refill(cluster: Cluster, nodes: Sequence[NodeStatus], run_index: int) -> dict[str, object]:
    vendor, emptied = Vendor(cluster.directory / "vendor"), nodes[0]
    night_seconds: list[float] = []

    async def run_nights(slot: int) -> None:
        while True:  # A site's windows are recent, so a new site follows after a week.
            name = f"new-{run_index}-{slot}-{len(night_seconds)}"
            site = ScriptedSite(vendor, vendor.enrol_site(name, slot, has_own_plan=True))
            for _ in range(7):
                run_night, start_time = site.prepare_night(), time.monotonic()
                await run_night()
                night_seconds.append(time.monotonic() - start_time)
                site.verify_receipts()
                await asyncio.sleep(1)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_nights(slot)) for slot in range(ACTIVE_SITE_COUNT)]
        await asyncio.sleep(2)
        await asyncio.to_thread(cluster.signal_node, emptied.name, signal.SIGKILL)
        shutil.rmtree(emptied.data_dir)
        await asyncio.to_thread(cluster.start_nodes, [emptied.name])
        start_time, first_night = time.monotonic(), len(night_seconds)
        cpu_seconds = read_cpu_seconds(label_processes(nodes[1:]))
        while not await asyncio.to_thread(is_refilled, emptied):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        result = {
            "refill_seconds": round(time.monotonic() - start_time, 2),
            "own_cpu_seconds": measure_cpu_seconds(
                {(await asyncio.to_thread(list_replicas, cluster))[0].pid: 0}
            ),
            "peers_cpu_seconds": measure_cpu_seconds(cpu_seconds),
            "max_night_seconds": round(max(night_seconds[first_night:], default=0), 2),
        }
        for task in tasks:
            task.cancel()
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--rank", type=int, default=0, help="of each night's adapter; 0 for none")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shard-refill-")))
        stack.callback((cluster := start_cluster(directory, ClusterOptions(site_count=1))).stop_nodes)
        add_history(cluster, range(arguments.sites), arguments.nights, arguments.rank)
        for index in range(arguments.runs):
            emptied, source, *_ = nodes = list_replicas(cluster)
            paths, leaf_count = list_stored_files(source), sum_metric([source], "shard_leaves_total")
            sources = [source.data_dir / path for path in paths]
            result = {"size_mib": sum(path.stat().st_size for path in sources) >> 20}
            result["copy_seconds"] = round(time_copy(sources, directory / "copy"), 2)
            result |= uvloop.run(time_refill(cluster, nodes, index))
            result["ratio"] = round(result["refill_seconds"] / result["copy_seconds"], 2)
            if sum_metric([emptied], "shard_leaves_total") < leaf_count:
                raise RuntimeError(f"the refilled replica has fewer than {leaf_count} leaves")
            if any(filecmp.cmpfiles(source.data_dir, emptied.data_dir, paths[1:], shallow=False)[1:]):
                raise RuntimeError("the refilled replica lacks a payload file, or has other bytes")
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
