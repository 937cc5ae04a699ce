"""The end of a vendor outage: every site delivers a backlog of several nights to a real shard at once.

The sites are scripted, and use a gate's own client, backoff and throttle. A sample of them first delivers the
same backlog in a closed loop, which gives the shards' throughput. While the backlog drains, sites that have
none each deliver one night. Every receipt is verified.

Without --dir, the vendor is local: its shards are killed and restarted. With --dir (see `vendor_load`), stop
the shards when this prints `outage`, and start them again; the time counts from the first reply.
"""

import argparse
import asyncio
import contextlib
import datetime
import json
import multiprocessing
import random
import resource
import signal
import tempfile
import time
from collections.abc import Sequence
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from benchmarks.fleet_measurements import compute_percentile
from benchmarks.scripted_site import Vendor
from benchmarks.workload import build_plan_toml
from egressgate.api import shard
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.node.backoff import Backoff
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, LONG_OUTAGE_FAILURE_COUNT
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment

CLOSED_LOOP_CONCURRENCY = 24  # For each client process.
OUTAGE_SECONDS = 6  # Longer than the maximum backoff, so that the sites' attempts are out of phase.
TONIGHT_INTERVAL_SECONDS = 1.0


class BacklogSite:
    def __init__(self, vendor: Vendor, name: str, slot: int, night_count: int) -> None:
        self.request_count = 0
        self.first_reply_time = float("inf")
        self._mirror = mirror = vendor.config.shards[slot % len(vendor.config.shards)]
        log = change_enrolment(SiteLogBuilder(f"{name}-{slot}", slot), vendor.key, mirror=mirror)
        log.enable_releases(epsilon="1e6", plan_toml=build_plan_toml())
        self._head_request = shard.MirrorRequest(roster_notes=log.ledger.roster_notes, generation=0)
        self._genesis = self._build_delivery(log, 0)
        for age_days in range(night_count):
            for query in log.ledger.get_schedule().charges:
                log.append_leaf(log.build_release(query, START_DATE - datetime.timedelta(days=age_days)))
        # Encoded, the backlogs of thousands of sites fit in memory.
        self._backlog = msgspec.msgpack.encode(self._build_delivery(log, len(self._genesis.leaves)))
        self._expected = log.ledger.build_checkpoint()
        self._random = random.Random()
        self._http = PooledHttpClient(vendor.context, vendor.outbound)
        credentials = Credentials(
            log.replica_keys[0], mirror.shard, parse_verifier_key(mirror.key), self._random
        )
        self._group = ShardClient(self, mirror.urls, credentials, fails_fast=True)

    @staticmethod
    def _build_delivery(log: SiteLogBuilder, start: int) -> shard.Delivery:
        return shard.Delivery(
            roster_notes=log.ledger.roster_notes,
            generation=0,
            start=start,
            leaves=log.leaves[start:],
            checkpoint=log.sign_checkpoint([log.time_seconds] * 2, [log.time_seconds] * 3),
        )

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        self.request_count += request.path == shard.DELIVER.path
        response = await self._http.send_request(base_url, request, timeout_seconds)
        self.first_reply_time = min(self.first_reply_time, time.time())
        return response

    async def deliver_genesis(self) -> None:
        await self._group.call(shard.DELIVER, self._genesis, CALL_TIMEOUT_SECONDS)
        self._http.close_connections()
        self.request_count, self.first_reply_time = 0, float("inf")

    async def deliver_backlog(self) -> None:
        delivery = msgspec.msgpack.decode(self._backlog, type=shard.Delivery)
        self._verify_head(await self._group.call(shard.DELIVER, delivery, CALL_TIMEOUT_SECONDS))

    async def read_head(self) -> shard.MirrorHead:
        return await self._group.call(
            shard.READ_MIRROR_HEAD, self._head_request, CALL_TIMEOUT_SECONDS, is_probe=True
        )

    async def retry_until_delivered(self, failure_count: int = 0) -> float:
        """Follow a gate's loop: after each failure, read the head and send what it lacks."""
        backoff = Backoff(self._random, failure_count)
        is_first_attempt = failure_count == 0
        while True:
            with contextlib.suppress(UnavailableError):
                if not is_first_attempt and (head := await self.read_head()).size == self._expected.size:
                    self._verify_head(head)
                else:
                    await self.deliver_backlog()
                return time.time()
            is_first_attempt = False
            await backoff.wait_after_failure()

    def _verify_head(self, head: shard.MirrorHead) -> None:
        receipt = parse_statement(head.receipt, Receipt).verify_signer(self._mirror.key)
        expected = self._expected
        if (receipt.origin, receipt.size, receipt.root) != (
            expected.origin,
            expected.size,
            expected.root.hex(),
        ):
            raise RuntimeError(f"the receipt is of another tree: {receipt}")


async def _run_closed_loop(sites: Sequence[BacklogSite], method_name: str) -> None:
    semaphore = asyncio.Semaphore(CLOSED_LOOP_CONCURRENCY)

    async def run_step(site: BacklogSite) -> None:
        async with semaphore:
            await getattr(site, method_name)()

    await asyncio.gather(*map(run_step, sites))


async def _measure_tonight(sites: Sequence[BacklogSite], backlog_sites: Sequence[BacklogSite]) -> list[float]:
    """Return the latency of one night from each site, sent at intervals once the shard has answered."""
    while all(site.first_reply_time == float("inf") for site in backlog_sites):  # noqa: ASYNC110
        await asyncio.sleep(0.1)

    async def measure_night(index: int) -> float:
        await asyncio.sleep((index + 1) * TONIGHT_INTERVAL_SECONDS)
        start_time = time.time()
        return await sites[index].retry_until_delivered() - start_time

    return await asyncio.gather(*map(measure_night, range(len(sites))))


async def _run_sites(arguments: argparse.Namespace, client_index: int, barrier: Barrier) -> dict[str, Any]:
    vendor = Vendor(arguments.dir / "vendor")

    def create_sites(kind: str, site_count: int, night_count: int) -> list[BacklogSite]:
        slots = range(client_index, site_count, arguments.clients)
        return [BacklogSite(vendor, f"{arguments.run_id}-{kind}", slot, night_count) for slot in slots]

    sites = create_sites("backlog", arguments.sites, arguments.nights)
    sample = create_sites("sample", arguments.sample_sites, arguments.nights)
    tonight = create_sites("tonight", arguments.tonight_sites, 1)
    await _run_closed_loop([*sites, *sample, *tonight], "deliver_genesis")
    await asyncio.to_thread(barrier.wait)
    start_time = time.time()
    await _run_closed_loop(sample, "deliver_backlog")
    sample_seconds = time.time() - start_time
    await asyncio.to_thread(barrier.wait)
    with contextlib.suppress(UnavailableError):
        while await sample[0].read_head():  # noqa: ASYNC110 - until the outage begins
            await asyncio.sleep(0.2)
    await asyncio.sleep(1)

    async def drain_backlog(site: BacklogSite) -> float:
        await asyncio.sleep(random.uniform(0, 3))
        return await site.retry_until_delivered(LONG_OUTAGE_FAILURE_COUNT)

    latencies, *end_times = await asyncio.gather(_measure_tonight(tonight, sites), *map(drain_backlog, sites))
    return {
        "sample_seconds": sample_seconds,
        "start_time": min(site.first_reply_time for site in sites),
        "end_time": max(end_times),
        "request_count": sum(site.request_count for site in sites),
        "latencies": latencies,
    }


def _run_client(arguments: argparse.Namespace, client_index: int, barrier: Barrier, results: Any) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        results.put(uvloop.run(_run_sites(arguments, client_index, barrier)))
    except BaseException as error:
        barrier.abort()
        results.put(RuntimeError(repr(error)))
        raise


def run_benchmark(arguments: argparse.Namespace, cluster: Cluster | None) -> dict[str, float]:
    arguments.run_id = f"s{random.getrandbits(24):06x}"
    barrier, queue = multiprocessing.Barrier(arguments.clients + 1), multiprocessing.Queue()
    for index in range(arguments.clients):
        multiprocessing.Process(
            target=_run_client, args=(arguments, index, barrier, queue), daemon=True
        ).start()
    barrier.wait()
    barrier.wait()
    print("outage", flush=True)
    if cluster is not None:
        names = [node.name for node in cluster.nodes if node.group and node.group.startswith("shard")]
        for name in names:
            cluster.signal_node(name, signal.SIGKILL)
        time.sleep(1 + OUTAGE_SECONDS)
        cluster.start_nodes(names)
    results = []
    for _ in range(arguments.clients):
        if isinstance(result := queue.get(), Exception):
            raise result
        results.append(result)
    allowed_seconds = (
        max(each["sample_seconds"] for each in results) * arguments.sites / arguments.sample_sites
    )
    latencies = [seconds for each in results for seconds in each["latencies"]]
    summary = {
        "sites": arguments.sites,
        "throughput_seconds": allowed_seconds,
        "target_seconds": 2 * allowed_seconds + 5,
        "drain_seconds": max(each["end_time"] for each in results)
        - min(each["start_time"] for each in results),
        "deliveries_per_site": sum(each["request_count"] for each in results) / arguments.sites,
        "tonight_p50_seconds": compute_percentile(latencies, 0.5),
        "tonight_max_seconds": max(latencies),
    }
    if cluster is not None:
        pids = [node.pid for node in cluster.get_status() if node.name in names]
        summary["shard_peak_mib"] = max(map(read_peak_memory_mib, pids))
    return {name: round(value, 2) for name, value in summary.items()}


def read_peak_memory_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--dir", type=Path, help="a cluster directory whose vendor is running")
    parser.add_argument("--shards", type=int, default=1, help="of a local vendor")
    parser.add_argument("--sites", type=int, default=3400)
    parser.add_argument("--nights", type=int, default=7)
    parser.add_argument("--sample-sites", type=int, default=600)
    parser.add_argument("--tonight-sites", type=int, default=40)
    parser.add_argument("--clients", type=int, default=4, help="processes")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster = None
        if arguments.dir is None:
            arguments.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="backlog-drain-")))
            cluster = start_cluster(arguments.dir, ClusterOptions(site_count=1, shard_count=arguments.shards))
            stack.callback(cluster.stop_nodes)
        print(json.dumps(run_benchmark(arguments, cluster)))


if __name__ == "__main__":
    main()
