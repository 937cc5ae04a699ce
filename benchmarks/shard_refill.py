"""Refills an emptied shard replica from its peers, while nights continue, beside a copy of the same bytes.

The history is appended to the stopped replicas' logs, as if each site had delivered 40 releases a night.
The reference reads one replica's log, hashes it with SHA-256, and writes and syncs a copy on the same disk.
"""

import argparse
import asyncio
import contextlib
import datetime
import functools
import hashlib
import json
import multiprocessing
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import uvloop

from benchmarks.fleet_measurements import read_cpu_seconds, sum_metric
from benchmarks.scripted_site import ScriptedSite, Vendor
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.node.disk import open_disk
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.shard.records import MirrorLeaves, encode_record
from egressgate.storage.entries import EntryKind, create_entry
from egressgate.storage.log_file import LogFile
from tests.support.site_log import START_DATE

TIMEOUT_SECONDS = 7200
ACTIVE_SITE_COUNT = 20  # Each has a night every second.


def build_records(directory: Path, night_count: int, slot: int) -> list[bytes]:
    log = Vendor(directory / "vendor").enrol_site(f"old-{slot}", slot, has_own_plan=True)
    records, start = [], 0
    for index in range(night_count):
        log.append_night(START_DATE + datetime.timedelta(days=index))
        origin, time_seconds = log.ledger.chain.roster.origin, log.time_seconds
        checkpoint = log.sign_checkpoint([time_seconds] * 2, [time_seconds] * 3)
        records.append(
            encode_record(MirrorLeaves(origin, start, time_seconds, checkpoint, log.leaves[start:]))
        )
        start, log.time_seconds = log.ledger.size, time_seconds + 86_400
    return records


async def append_history(node: NodeStatus, records_by_site: list[list[bytes]]) -> None:
    with open_disk(node.data_dir, node.runtime_dir) as disk:
        log = LogFile(disk.open_file(ENTRY_FILE_NAME), disk.open_file(INDEX_FILE_NAME))
        await log.open_log()
        for night in zip(*records_by_site, strict=True):
            entries = []
            for record in night:
                previous = entries[-1].position if entries else log.last
                entries.append(create_entry(previous, previous.term, EntryKind.APPLICATION, record))
            await log.append_entries(entries)


def time_copy(source: Path, target: Path) -> float:
    start_time, hasher = time.monotonic(), hashlib.sha256()
    with source.open("rb", buffering=0) as reader, target.open("wb") as writer:
        while data := reader.read(2**20):
            hasher.update(data)
            writer.write(data)
        writer.flush()
        os.fdatasync(writer.fileno())
    return time.monotonic() - start_time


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
        cpu_seconds = read_cpu_seconds(node.pid for node in nodes[1:])
        while not await asyncio.to_thread(sum_metric, [emptied], "shard_is_verified"):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        result = {
            "refill_seconds": round(time.monotonic() - start_time, 2),
            "peers_cpu_seconds": round(
                sum(read_cpu_seconds(cpu_seconds).values()) - sum(cpu_seconds.values()), 2
            ),
            "max_night_seconds": round(max(night_seconds[first_night:], default=0), 2),
        }
        for task in tasks:
            task.cancel()
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shard-refill-")))
        stack.callback((cluster := start_cluster(directory, ClusterOptions(site_count=1))).stop_nodes)

        def list_replicas() -> list[NodeStatus]:
            return [node for node in cluster.get_status() if node.role == "aggregator"]

        with multiprocessing.Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
            records = pool.map(
                functools.partial(build_records, directory, arguments.nights), range(arguments.sites)
            )
        for node in list_replicas():
            cluster.signal_node(node.name, signal.SIGTERM)
            uvloop.run(append_history(node, records))
        del records
        cluster.restart_nodes(TIMEOUT_SECONDS)
        for index in range(arguments.runs):
            nodes = list_replicas()
            log_file, leaf_count = (
                nodes[1].data_dir / ENTRY_FILE_NAME,
                sum_metric(nodes[1:2], "shard_leaves_total"),
            )
            result = {"log_mib": log_file.stat().st_size >> 20}
            result["copy_seconds"] = round(time_copy(log_file, directory / "copy"), 2)
            (directory / "copy").unlink()
            result |= uvloop.run(time_refill(cluster, nodes, index))
            if sum_metric(nodes[:1], "shard_leaves_total") < leaf_count:
                raise RuntimeError(f"the refilled replica has fewer than {leaf_count} leaves")
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
