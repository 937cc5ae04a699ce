"""Times a night of a shard with and without the simultaneous erasure of one site's year.

The history is that of `shard_refill`. Each run has one night alone, and one that starts with an erasure.
"""

import argparse
import asyncio
import contextlib
import functools
import json
import multiprocessing
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.scripted_site import ScriptedSite, Vendor
from benchmarks.shard_refill import TIMEOUT_SECONDS, append_history, build_records
from egressgate.api.erasure import ADD_ERASURE, READ_ERASURE, ErasureNotice
from egressgate.api.shard import MirrorRequest
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.commands import Erase
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.signed import Credentials

SETTLE_SECONDS = 5  # The replicas save their derived state within this time.


async def time_erasure(vendor: Vendor, slot: int, night_count: int) -> float:
    """Return the seconds until the shard's statement."""
    log = vendor.enrol_site(f"old-{slot}", slot, has_own_plan=True).activate_format()
    log.time_seconds += night_count * 86_400
    log.append_command(Erase())
    mirror, notes = log.ledger.chain.enrolment.mirror, log.ledger.roster_notes
    credentials = Credentials(
        log.replica_keys[0], mirror.shard, parse_verifier_key(mirror.key), random.Random()
    )
    group = GroupClient(PooledHttpClient(vendor.context, vendor.outbound), mirror.urls, credentials)
    notice = ErasureNotice(roster_notes=notes, generation=0, entry=log.leaves[-1].entry, start_time=0)
    request, start_time = MirrorRequest(roster_notes=notes, generation=0), time.monotonic()
    await group.call(ADD_ERASURE, notice, TIMEOUT_SECONDS)
    while not (await group.call(READ_ERASURE, request, TIMEOUT_SECONDS)).statement:  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    return time.monotonic() - start_time


async def time_nights(vendor: Vendor, arguments: argparse.Namespace) -> None:
    print(json.dumps({"idle_erasure_seconds": round(await time_erasure(vendor, 0, arguments.nights), 2)}))
    results = []
    for run_index in range(arguments.runs):
        if run_index % 3 == 0:  # A site's windows are recent, so new sites follow after six nights.
            logs = [
                vendor.enrol_site(f"new-{run_index}-{slot}", slot, has_own_plan=True)
                for slot in range(arguments.sites)
            ]
            sites = [ScriptedSite(vendor, log) for log in logs]
            await asyncio.gather(*[site.prepare_night()() for site in sites])
        result = {}
        for name in ("night_seconds", "erasing_night_seconds")[:: 1 if run_index % 2 else -1]:
            nights = [site.prepare_night() for site in sites]
            await asyncio.sleep(SETTLE_SECONDS)
            erasure = None
            if name == "erasing_night_seconds":
                erasure = asyncio.create_task(time_erasure(vendor, run_index + 1, arguments.nights))
                await asyncio.sleep(0.2)
            start_time = time.monotonic()
            await asyncio.gather(*(run_night() for run_night in nights))
            result[name] = round(time.monotonic() - start_time, 3)
            if erasure is not None:
                if erasure.done():
                    raise RuntimeError("the erasure ended before the night; raise --old-sites")
                result["erasure_seconds"] = round(await erasure, 2)
        for site in sites:
            site.verify_receipts()
        print(json.dumps(result), flush=True)
        results.append(result)
    print(
        json.dumps({"median": {name: statistics.median(each[name] for each in results) for name in result}})
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--old-sites", type=int, default=50, help="the sites in the history")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--runs", type=int, default=9)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shard-erasure-")))
        stack.callback((cluster := start_cluster(directory, ClusterOptions(site_count=1))).stop_nodes)
        with multiprocessing.Pool(4) as pool:
            build_site = functools.partial(build_records, directory, arguments.nights)
            records = pool.map(build_site, range(arguments.old_sites))
        for node in [node for node in cluster.get_status() if node.role == "aggregator"]:
            cluster.signal_node(node.name, signal.SIGTERM)
            uvloop.run(append_history(node, records))
        del records
        cluster.restart_nodes(TIMEOUT_SECONDS)
        print(json.dumps({"log_mib": (node.data_dir / ENTRY_FILE_NAME).stat().st_size >> 20}), flush=True)
        uvloop.run(time_nights(Vendor(directory / "vendor"), arguments))


if __name__ == "__main__":
    main()
