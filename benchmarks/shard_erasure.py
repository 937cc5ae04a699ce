"""Times a night of a shard with and without the simultaneous erasure of one site's year.

Each run adds a site with a year of adapters. It times one night alone, and one during that site's erasure: in
turn at its start, where the files are deleted, in the middle of the log's rewrite, and across its commit.
"""

import argparse
import asyncio
import contextlib
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.fleet_measurements import label_processes, read_cpu_seconds, sum_metric
from benchmarks.scripted_site import ScriptedSite, Vendor
from benchmarks.shard_history import TIMEOUT_SECONDS, add_history, list_replicas
from benchmarks.shard_refill import measure_cpu_seconds
from egressgate.api.erasure import ADD_ERASURE_PROOF, READ_ERASURE
from egressgate.api.shard import MirrorRequest
from egressgate.cluster.control import NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.commands import Erase
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, NEW_ENTRY_FILE_NAME
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.signed import Credentials
from tests.support.site_log import SiteLogBuilder

SETTLE_SECONDS = 5  # The replicas save their derived state within this time.
PHASES = ("start", "middle", "commit")
COMMIT_MARGIN_BYTES = 8 << 20  # During a night, the rewrite copies these in 0.4 s.


async def time_erasure(vendor: Vendor, log: SiteLogBuilder, night_count: int) -> float:
    """Return the seconds until the shard's statement."""
    log.time_seconds += night_count * 86_400
    log.append_command(Erase())
    mirror, notes = log.ledger.chain.enrolment.mirror, log.ledger.roster_notes
    credentials = Credentials(
        log.replica_keys[0], mirror.shard, parse_verifier_key(mirror.key), random.Random()
    )
    group = GroupClient(PooledHttpClient(vendor.context, vendor.outbound), mirror.urls, credentials)
    proof = log.prove_erasure()
    request, start_time = MirrorRequest(roster_notes=notes, generation=0), time.monotonic()
    await group.call(ADD_ERASURE_PROOF, proof, TIMEOUT_SECONDS)
    while not (await group.call(READ_ERASURE, request, TIMEOUT_SECONDS)).statement:  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    return time.monotonic() - start_time


async def wait_for_phase(node: NodeStatus, phase: str) -> None:
    size_bytes, new_file = (
        (node.data_dir / ENTRY_FILE_NAME).stat().st_size,
        node.data_dir / NEW_ENTRY_FILE_NAME,
    )
    copied_bytes = {"start": 0, "middle": size_bytes // 2, "commit": size_bytes - COMMIT_MARGIN_BYTES}[phase]
    async with asyncio.timeout(300):
        while copied_bytes and not (new_file.exists() and new_file.stat().st_size >= copied_bytes):  # noqa: ASYNC110
            await asyncio.sleep(0.002)


async def time_run(
    vendor: Vendor, nodes: list[NodeStatus], run_index: int, arguments: argparse.Namespace
) -> dict[str, object]:
    night_rank = arguments.rank if arguments.adapter_nights else 0
    logs = [
        vendor.enrol_site(f"new-{run_index}-{slot}", slot, has_own_plan=True, rank=night_rank)
        for slot in range(arguments.sites)
    ]
    sites, result = [ScriptedSite(vendor, log) for log in logs], {"phase": PHASES[run_index % len(PHASES)]}
    await asyncio.gather(*[site.prepare_night()() for site in sites])
    slot = arguments.old_sites + run_index
    erased_log = vendor.enrol_site(f"old-{slot}", slot, has_own_plan=True, rank=arguments.rank)
    for name in ("night_seconds", "erasing_night_seconds")[:: 1 if run_index % 2 else -1]:
        nights = [site.prepare_night(has_adapter=arguments.adapter_nights) for site in sites]
        while await asyncio.to_thread(sum_metric, nodes, "shard_missing_files"):  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        await asyncio.sleep(SETTLE_SECONDS)
        erasure = None
        if name == "erasing_night_seconds":
            erasure = asyncio.create_task(time_erasure(vendor, erased_log, arguments.nights))
            await wait_for_phase(nodes[0], result["phase"])
        cpu_seconds, start_time = read_cpu_seconds(label_processes(nodes)), time.monotonic()
        await asyncio.gather(*(run_night() for run_night in nights))
        result[name] = round(time.monotonic() - start_time, 3)
        result[name.replace("seconds", "shard_cpu_seconds")] = measure_cpu_seconds(cpu_seconds)
        if erasure is not None:
            result["erasure_seconds"] = round(await erasure, 2)
    for site in sites:
        site.verify_receipts()
    if arguments.adapter_nights:  # This frees the disk for the next run.
        await asyncio.gather(*(time_erasure(vendor, log, 1) for log in logs))
    if any(any(node.data_dir.glob("payloads-*/*")) for node in nodes):
        raise RuntimeError("a replica has a payload file after the statement of its erasure")
    return result | {"ratio": round(result["erasing_night_seconds"] / result["night_seconds"], 3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--old-sites", type=int, default=50, help="the sites in the history")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--rank", type=int, default=8, help="of the adapters")
    parser.add_argument("--adapter-nights", action="store_true", help="the timed nights have adapters too")
    parser.add_argument("--runs", type=int, default=9)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shard-erasure-")))
        stack.callback((cluster := start_cluster(directory, ClusterOptions(site_count=1))).stop_nodes)
        add_history(cluster, range(arguments.old_sites), arguments.nights, rank=0)
        log_file, ratios = list_replicas(cluster)[0].data_dir / ENTRY_FILE_NAME, []
        print(json.dumps({"log_mib": log_file.stat().st_size >> 20}), flush=True)
        for index in range(arguments.runs):
            add_history(cluster, [arguments.old_sites + index], arguments.nights, arguments.rank)
            result = uvloop.run(
                time_run(Vendor(directory / "vendor"), list_replicas(cluster), index, arguments)
            )
            print(json.dumps(result), flush=True)
            ratios.append(result["ratio"])
        print(json.dumps({"median_ratio": statistics.median(ratios), "max_ratio": max(ratios)}))


if __name__ == "__main__":
    main()
