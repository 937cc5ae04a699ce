"""The vendor's capacity: real shards and witnesses under scripted sites, with TLS, signatures and syncs.

provision   once; copy --dir to every machine, and there run `egressgate cluster up --dir DIR --host HOST`
night       every site has 40 releases cosigned by its witnesses, and then delivers them
deliveries  every site delivers one release at a time, with checkpoints that were signed in advance

Each site has its own connections, which an untimed round opens. Every receipt is verified. With several
client machines, give each its own --first-slot and the same --start-time. Without --dir, the vendor is local.
"""

import argparse
import asyncio
import contextlib
import datetime
import functools
import json
import multiprocessing
import os
import random
import resource
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec
import uvloop

from benchmarks.fleet_measurements import compute_percentile
from benchmarks.workload import build_plan_toml
from egressgate.aggregator.config import OperatorConfig
from egressgate.api import shard, witness
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.cluster.provisioning import provision_cluster
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.provision.layout import Address, NodeSettings, VendorLayout, repeat_groups
from egressgate.provision.vendor import load_vendor_record
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.note import parse_note, parse_signature_lines
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, call_endpoint
from egressgate.transport.signed import Credentials, sign_request, verify_reply
from egressgate.transport.tls import ReloadableContext, create_outbound_context
from egressgate.witness.config import WitnessConfig
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment

TIMEOUT_SECONDS = 120
MAX_CONCURRENT_SETUP_COUNT = 8

Verify = Callable[[], None]
Round = Callable[[], Awaitable[list[Verify]]]  # The timed part. Its checks run after all sites have finished.


class Vendor:
    """The vendor's keys and addresses. A scripted site enrols itself, and cosigns its own first period."""

    def __init__(self, directory: Path) -> None:
        self.config = load_config(directory / "operator.toml", OperatorConfig)
        self.key = load_signing_key(self.config.vendor_key_file)
        record = load_vendor_record(directory)
        self.witness_groups = record.witness_groups
        configs = [
            [load_config(directory / node.directory_name / "node.toml", WitnessConfig) for node in nodes]
            for nodes in map(record.layout.list_witnesses, range(len(record.witness_groups)))
        ]
        self.witness_keys = [[load_signing_key(config.key_file) for config in group] for group in configs]
        self.outbound = configs[0][0].outbound
        self.context = ReloadableContext(functools.partial(create_outbound_context, self.outbound))


class ScriptedSite:
    def __init__(self, vendor: Vendor, slot: int, run_id: str) -> None:
        shards, group_index = vendor.config.shards, slot % len(vendor.witness_groups)
        self._mirror, self._witnesses = shards[slot % len(shards)], vendor.witness_groups[group_index]
        self._member_id = slot // len(shards) % len(self._mirror.urls)
        self._log = log = change_enrolment(
            SiteLogBuilder(f"{run_id}-{slot}", slot), vendor.key, mirror=self._mirror
        )
        roster = msgspec.structs.replace(log.ledger.chain.roster, witnesses=self._witnesses)
        log.witness_keys = vendor.witness_keys[group_index]
        log.start_log((roster.sign_note(log.owner_key),))
        log.enable_releases(epsilon="1e6", plan_toml=build_plan_toml())
        reply_key = parse_verifier_key(self._mirror.key)
        self._credentials = Credentials(log.replica_keys[0], self._mirror.shard, reply_key, random.Random())
        self._http = PooledHttpClient(vendor.context, vendor.outbound)
        self._queries = list(log.ledger.get_schedule().charges)
        self._release_count = self._prepared_size = 0

    async def register_roster(self) -> None:
        message = witness.AddRoster(roster_notes=self._log.ledger.roster_notes)
        for target in self._witnesses:
            await call_endpoint(self._http, target.url, witness.ADD_ROSTER, message, TIMEOUT_SECONDS)

    def prepare_night(self) -> Round:
        log, start = self._log, self._append_releases(len(self._queries))
        note = parse_note(log.sign_checkpoint([log.time_seconds] * 2, []))
        proof = build_consistency_proof(start, log.ledger.size, log.tree.read_subtree)
        request = Request(
            "POST", witness.ADD_CHECKPOINT_PATH, AddCheckpoint(start, proof, note.encode()).encode()
        )

        async def request_cosignature(url: str) -> Response:
            # A witness refuses requests beyond its limit of active ones, and a gate then retries.
            response = await self._http.send_request(url, request, TIMEOUT_SECONDS)
            while response.status == 503:
                await asyncio.sleep(random.uniform(0.05, 0.1))
                response = await self._http.send_request(url, request, TIMEOUT_SECONDS)
            if response.status != 200:
                raise RuntimeError(f"the witness refused a checkpoint: {response}")
            return response

        async def run_night() -> list[Verify]:
            replies = [asyncio.create_task(request_cosignature(target.url)) for target in self._witnesses]
            cosigned = note
            for _, reply in zip(
                range(log.ledger.chain.roster.witness_threshold), asyncio.as_completed(replies), strict=False
            ):
                cosigned = cosigned.add_signatures(parse_signature_lines((await reply).body))
            # The shard verifies the cosignatures, so its receipt covers them.
            return [
                await self._prepare_delivery(start, cosigned.encode())(),
                *(each.result for each in replies),
            ]

        return run_night

    def prepare_deliveries(self, delivery_count: int) -> Round:
        log, deliveries = self._log, []
        for _ in range(delivery_count):
            start = self._append_releases(1)
            checkpoint = log.sign_checkpoint([log.time_seconds] * 2, [log.time_seconds] * 3)
            deliveries.append(self._prepare_delivery(start, checkpoint))

        async def run_deliveries() -> list[Verify]:
            return [await send_delivery() for send_delivery in deliveries]

        return run_deliveries

    def _append_releases(self, release_count: int) -> int:
        """Return the size of the log at the previous call."""
        for _ in range(release_count):
            age_days, index = divmod(self._release_count, len(self._queries))
            window = START_DATE - datetime.timedelta(days=age_days)
            self._log.append_leaf(self._log.build_release(self._queries[index], window))
            self._release_count += 1
        start, self._prepared_size = self._prepared_size, self._log.ledger.size
        return start

    def _prepare_delivery(self, start: int, checkpoint: bytes) -> Callable[[], Awaitable[Verify]]:
        log, expected = self._log, self._log.ledger.build_checkpoint()
        delivery = shard.Delivery(
            roster_notes=log.ledger.roster_notes,
            generation=0,
            start=start,
            leaves=log.leaves[start:],
            checkpoint=checkpoint,
        )
        body, headers = msgspec.msgpack.encode(delivery), {"content-type": MSGPACK_CONTENT_TYPE}
        request, digest = sign_request(Request("POST", shard.DELIVER.path, body, headers), self._credentials)

        def verify_receipt(response: Response) -> None:
            verify_reply(response, digest, self._credentials)
            if response.status != 200:
                raise RuntimeError(f"the shard refused a delivery: {response}")
            head = msgspec.msgpack.decode(response.body, type=shard.MirrorHead)
            receipt = parse_statement(head.receipt, Receipt).verify_signer(self._mirror.key)
            if (receipt.origin, receipt.size, receipt.root) != (
                expected.origin,
                expected.size,
                expected.root.hex(),
            ):
                raise RuntimeError(f"the receipt is of another tree: {receipt}")

        async def send_delivery() -> Verify:
            # A shard of release 0.1.0 answers only at its leader.
            while (
                response := await self._http.send_request(
                    self._mirror.urls[self._member_id], request, TIMEOUT_SECONDS
                )
            ).status in (421, 503):
                self._member_id = (self._member_id + 1) % len(self._mirror.urls)
            return functools.partial(verify_receipt, response)

        return send_delivery


async def _run_sites(arguments: argparse.Namespace, slots: Sequence[int], barrier, results) -> None:
    vendor, semaphore = Vendor(arguments.dir / "vendor"), asyncio.Semaphore(MAX_CONCURRENT_SETUP_COUNT)
    sites = [ScriptedSite(vendor, slot, arguments.run_id) for slot in slots]
    is_night = arguments.step == "night"

    async def open_connections(site: ScriptedSite) -> None:
        async with semaphore:
            if is_night:
                await site.register_roster()
            await (site.prepare_night() if is_night else site.prepare_deliveries(1))()

    async def time_round(run_round: Round) -> tuple[float, list[Verify]]:
        checks = await run_round()
        return time.time(), checks

    await asyncio.gather(*map(open_connections, sites))
    for index in range(arguments.rounds):
        await asyncio.sleep(1)
        rounds = [
            site.prepare_night() if is_night else site.prepare_deliveries(arguments.deliveries)
            for site in sites
        ]
        await asyncio.to_thread(barrier.wait)
        start_time = time.time()
        if arguments.start_time:
            start_time = arguments.start_time + index * arguments.gap_seconds
            if time.time() > start_time:
                raise RuntimeError(
                    f"round {index} was ready {time.time() - start_time:.0f} s after its start time"
                )
            await asyncio.sleep(start_time - time.time())
        outcomes = await asyncio.gather(*map(time_round, rounds))
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(3)  # The last witness of each site, and the servers' saves, finish meanwhile.
        for _, checks in outcomes:
            for verify in checks:
                verify()
        results.put([end_time - start_time for end_time, _ in outcomes])


def _run_client(arguments: argparse.Namespace, slots: Sequence[int], barrier, results) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        uvloop.run(_run_sites(arguments, slots, barrier, results))
    except BaseException as error:
        results.put(RuntimeError(repr(error)))
        raise


def run_clients(arguments: argparse.Namespace) -> None:
    arguments.run_id = f"s{random.getrandbits(24):06x}"
    slots, count = range(arguments.first_slot, arguments.first_slot + arguments.sites), arguments.clients
    barrier, results = multiprocessing.Barrier(count), multiprocessing.Queue()
    for index in range(count):
        client_arguments = (arguments, slots[index::count], barrier, results)
        multiprocessing.Process(target=_run_client, args=client_arguments, daemon=True).start()
    for _ in range(arguments.rounds):
        seconds: list[float] = []
        for _ in range(count):
            if isinstance(result := results.get(), Exception):
                raise result
            seconds += result
        summary = {
            name: round(compute_percentile(seconds, fraction), 3)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        }
        delivery_count = len(seconds) * (1 if arguments.step == "night" else arguments.deliveries)
        print(
            json.dumps(
                {
                    "sites": len(seconds),
                    **summary,
                    "deliveries_per_second": round(delivery_count / max(seconds)),
                }
            ),
            flush=True,
        )


def provision_vendor(arguments: argparse.Namespace) -> None:
    def place_group(hosts: list[str], port: int) -> tuple[Address, ...]:
        return tuple(Address(host, port) for host in hosts)

    layout = VendorLayout(
        name="vendor.example",
        witness_groups=repeat_groups([place_group(arguments.witness_hosts, 10000)], arguments.processes),
        shards=repeat_groups([place_group(arguments.shard_hosts, 11000)], arguments.processes),
        model_log=place_group(arguments.shard_hosts, 12000),
        settings=NodeSettings(listen_host="0.0.0.0", runtime_root="/dev/shm/egressgate-vendor"),
    )
    provision_cluster(arguments.dir, layout, [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=("provision", "night", "deliveries"))
    parser.add_argument("--dir", type=Path, help="a cluster directory whose vendor is running")
    parser.add_argument("--shard-hosts", nargs=3)
    parser.add_argument("--witness-hosts", nargs=4)
    parser.add_argument(
        "--processes", type=int, default=1, help="shards, and witness groups, on each machine"
    )
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--first-slot", type=int, default=0)
    parser.add_argument("--clients", type=int, default=min(8, len(os.sched_getaffinity(0))), help="processes")
    parser.add_argument("--deliveries", type=int, default=20, help="of each site in one round")
    parser.add_argument("--rounds", type=int, default=3, choices=range(1, 7))
    parser.add_argument("--start-time", type=float, help="POSIX time of the first round")
    parser.add_argument("--gap-seconds", type=float, default=30, help="between rounds, with --start-time")
    arguments = parser.parse_args()
    if arguments.step == "provision":
        return provision_vendor(arguments)
    with contextlib.ExitStack() as stack:
        if arguments.dir is None:
            arguments.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="vendor-load-")))
            options = ClusterOptions(site_count=1, shard_count=arguments.processes)
            stack.callback(start_cluster(arguments.dir, options).stop_nodes)
        return run_clients(arguments)


if __name__ == "__main__":
    main()
