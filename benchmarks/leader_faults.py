"""Time what a hung, slow or isolated gate leader adds to releases, on a local cluster of one site.

Run `python -m benchmarks.leader_faults`. Each release uses a new client, as the `release` command does, and
waits for its receipt. An auditor polls meanwhile, and compares all views about every 2 s.
"""

import argparse
import asyncio
import datetime
import json
import signal
import statistics
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.single_site import QUERY_NAMES
from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import load_config
from tests.faults.cluster import FaultyCluster
from tests.faults.scenario import GATE, SHARD, WITNESSES

FAULTS = ("hang", "sync-2", "sync-8", "isolated", "isolated-after-outage", "witness")
POLL_INTERVAL_SECONDS = 0.1
OUTAGE_SECONDS = 20


class Trial:
    def __init__(self, cluster: FaultyCluster) -> None:
        self._cluster = cluster
        self._query_names = iter(QUERY_NAMES)
        self._poll_seconds: list[float] = []

    async def time_release(self, timeout_seconds: float = 120) -> float | None:
        """Return None if the release has no receipt within `timeout_seconds`."""
        start_time, window = time.monotonic(), datetime.datetime.now(datetime.UTC).date()
        async with ReleaseClient.from_config_file(self._cluster.get_config("releaser")) as client:
            totals = {next(self._query_names): encode_grid_values([0])}
            report = await client.submit_totals(
                await client.fetch_plan(), totals, window, timeout_seconds=timeout_seconds
            )
        seconds = round(time.monotonic() - start_time, 3)
        await asyncio.sleep(0.5)  # Afterwards, so that a fault directly precedes the next release.
        return seconds if report.releases[0].status == "delivered" else None

    async def inject_fault(self, fault: str) -> None:
        cluster = self._cluster
        if fault == "isolated-after-outage":
            cluster.kill_nodes(*cluster.list_members(SHARD))
            await self.time_release(OUTAGE_SECONDS)
            await asyncio.to_thread(cluster.restore_service)
        leader = await asyncio.to_thread(cluster.get_leader, GATE)
        if fault in ("hang", "witness"):
            cluster.signal_node(leader if fault == "hang" else WITNESSES[0], signal.SIGSTOP)
        elif fault.startswith("sync-"):
            cluster.set_faults(leader, sync_delay_seconds=float(fault.removeprefix("sync-")))
        else:
            cluster.set_faults(leader, is_outside_blocked=True)

    async def poll_forever(self) -> None:
        config = load_config(self._cluster.get_config("auditor"), AuditorConfig)
        async with open_auditor(msgspec.structs.replace(config, cross_check_interval_seconds=2)) as auditor:
            while True:
                start_time = time.monotonic()
                await auditor.poll()
                self._poll_seconds.append(time.monotonic() - start_time)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def measure_fault(self, fault: str) -> dict[str, object]:
        polls = asyncio.create_task(self.poll_forever())
        fault_free_seconds = [await self.time_release() or 0 for _ in range(3)]
        await self.inject_fault(fault)
        self._poll_seconds.clear()
        release_seconds = [await self.time_release() for _ in range(3)]
        await asyncio.sleep(7)  # A poll that is in progress ends within this time.
        polls.cancel()
        return {
            "fault": fault,
            "fault_free_seconds": statistics.median(fault_free_seconds),
            "release_seconds": release_seconds,
            "max_poll_seconds": round(max(self._poll_seconds), 3),
        }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    queries = tuple(Query(name=name, kind="count", clip_norm=1.0) for name in QUERY_NAMES)
    options = ClusterOptions(site_count=1, plan=Plan(privacy_unit="contract_id", queries=queries))
    for fault in parser.parse_args().faults:
        with tempfile.TemporaryDirectory() as directory:
            provision_local_cluster(Path(directory), options)
            cluster = FaultyCluster(Path(directory))
            try:
                cluster.restore_service()
                print(json.dumps(asyncio.run(Trial(cluster).measure_fault(fault))), flush=True)
            finally:
                cluster.kill_nodes(*(node.name for node in cluster.nodes))
                cluster.stop_nodes()


if __name__ == "__main__":
    run_benchmark()
