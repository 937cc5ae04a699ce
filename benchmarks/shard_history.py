"""Writes a history to a shard's stopped replicas, as if each site had delivered 40 releases a night."""

import datetime
import functools
import hashlib
import multiprocessing
import os
import signal
from collections.abc import Sequence
from pathlib import Path

import uvloop

from benchmarks.scripted_site import Vendor
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.node.disk import open_disk
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.shard.records import MirrorLeaves, encode_record
from egressgate.storage.entries import EntryKind, create_entry
from egressgate.storage.log_file import LogFile
from tests.support.site_log import START_DATE, SiteLogBuilder

TIMEOUT_SECONDS = 7200


def list_replicas(cluster: Cluster) -> list[NodeStatus]:
    return [node for node in cluster.get_status() if node.role == "aggregator"]


def add_history(cluster: Cluster, slots: Sequence[int], night_count: int, rank: int) -> None:
    """Add a site `old-SLOT` for each of `slots`. With a `rank`, one release of each night is an adapter."""
    for node in (nodes := list_replicas(cluster)):
        cluster.signal_node(node.name, signal.SIGTERM)
    data_directories = [node.data_dir for node in nodes]
    build_site = functools.partial(_build_site, cluster.directory, data_directories, night_count, rank)
    with multiprocessing.get_context("spawn").Pool(min(8, len(slots), len(os.sched_getaffinity(0)))) as pool:
        records = pool.map(build_site, slots)
    for node in nodes:
        uvloop.run(_append_records(node, records))
    cluster.restart_nodes(TIMEOUT_SECONDS)


def _build_site(
    cluster_directory: Path, data_directories: Sequence[Path], night_count: int, rank: int, slot: int
) -> list[bytes]:
    """Write the site's payload files, and return one record for each night."""
    log = Vendor(cluster_directory / "vendor").enrol_site(f"old-{slot}", slot, has_own_plan=True, rank=rank)
    origin, records, start = log.ledger.chain.roster.origin, [], 0
    name = f"payloads-{hashlib.sha256(origin.encode()).hexdigest()[:32]}"
    for index in range(night_count):
        window, time_seconds = START_DATE + datetime.timedelta(days=index), log.time_seconds
        if log.ledger.needs_period(time_seconds):
            log.open_period()
        for query, charge in log.ledger.get_schedule().charges.items():
            if charge.payload_size_bytes > MAX_INLINE_PAYLOAD_BYTES and rank:
                _append_file(log, query, window, [each / name for each in data_directories])
            else:
                log.append_leaf(log.build_release(query, window))
        checkpoint = log.sign_checkpoint([time_seconds] * 2, [time_seconds] * 3)
        records.append(
            encode_record(MirrorLeaves(origin, start, time_seconds, checkpoint, log.leaves[start:]))
        )
        start, log.time_seconds = log.ledger.size, time_seconds + 86_400
    return records


def _append_file(log: SiteLogBuilder, query: str, window: datetime.date, directories: Sequence[Path]) -> None:
    charge, entry = log.ledger.get_schedule().charges[query], log.build_release_entry(query, window)
    file = describe_payload(payload := os.urandom(charge.payload_size_bytes))
    log.append_leaf(entry.build_file_leaf(file))
    for directory in directories:
        directory.mkdir(exist_ok=True)
        with (directory / file.name).open("wb", buffering=0) as writer:
            writer.write(payload)
            os.fdatasync(writer.fileno())  # Deleting a file without allocated blocks would be cheaper.


async def _append_records(node: NodeStatus, records_by_site: list[list[bytes]]) -> None:
    with open_disk(node.data_dir, node.runtime_dir) as disk:
        log = LogFile(disk.open_file(ENTRY_FILE_NAME), disk.open_file(INDEX_FILE_NAME))
        await log.open_log()
        for night in zip(*records_by_site, strict=True):
            entries = []
            for record in night:
                previous = entries[-1].position if entries else log.last
                entries.append(create_entry(previous, previous.term, EntryKind.APPLICATION, record))
            await log.append_entries(entries)
