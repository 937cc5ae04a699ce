"""The weekly merge, to a witnessed manifest, beside the time to read and hash the same payloads.

    python -m benchmarks.weekly_merge [--sites 340] [--shards 1] [--values 100000] [--encoding int8]

Scripted sites deliver to real shards and witnesses. They have 4 to 28 nights each, and 7 on average. A night
is the reference plan's 40 releases or, with --values, a count and two updates that share them. Two new
processes are then timed, after their imports: one fetches the leaves and hashes each payload, and one merges.
Every value of the model and the statistics is checked against a plain reference, and `model verify` passes.
"""

import argparse
import asyncio
import datetime
import functools
import hashlib
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import tomli_w
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks import workload
from benchmarks.scripted_site import Vendor
from egressgate.aggregator import (
    Session,
    describe_version,
    export_statistics,
    fetch_model,
    recompute_version,
    run_operation,
)
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.registry import get_enrolment_path
from egressgate.api import shard, witness
from egressgate.api.vendor import READ_RANGES, READ_SITE_CHUNKS, LeafRange, RangesRequest, SiteChunksRequest
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import describe_payload
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.lineage.model_file import decode_model
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from egressgate.privacy.plan import Query, parse_plan_toml
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.chunk_transfer import download_payload, upload_chunks
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment

NIGHT_COUNTS = (28, 10, *[7] * 10, *[4] * 8)  # By slot, repeated.
FIRST_RELEASE_INDEX = 5  # After the genesis entry, the format, the budget, the plan and the period.
UNIT_COUNT = 1000  # In each release.
EPSILON = "100"
TIMEOUT_SECONDS = 900
REQUESTS_PER_SHARD = 3  # As in a merge.

# It uses only the API of 0.1.0, so that another checkout's Python can run it.
MERGE_SCRIPT = f"""
import json, os, pathlib, re, resource, sys, time
from egressgate.aggregator.session import run_operation
from egressgate.aggregator.versions import merge_releases
start_seconds, start_cpu_seconds = time.perf_counter(), sum(os.times()[:4])
merge = lambda session: merge_releases(session, "week", max_input_bytes=2**62)
result = run_operation(pathlib.Path(sys.argv[1]), merge, {TIMEOUT_SECONDS})
print(json.dumps(dict(
    merge_seconds=time.perf_counter() - start_seconds,
    merge_cpu_seconds=sum(os.times()[:4]) - start_cpu_seconds,
    peak_mib=int(re.search(r"VmHWM:\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1]) >> 10,
    child_peak_mib=resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10,
    unchecked_site_count=len(getattr(result, "unchecked_sites", ())),
    release_count=result.release_count,
)))
"""

Sums = dict[tuple[str, int], NDArray[np.int64]]  # In grid units, by query and by the sites' number of nights.


parse_plan = functools.cache(parse_plan_toml)


def build_wide_plan(value_count: int, encoding: str = "int64") -> bytes:
    update = {"kind": "vector_sum", "dimension": value_count // 2, "denominator": "tasks", "clip_norm": 1.0}
    updates = [
        {"name": name, "column": name, "encoding": encoding, **update} for name in ("encoder", "decoder")
    ]
    count = {"name": "tasks", "kind": "count", "clip_norm": 1.0}
    return tomli_w.dumps({"privacy_unit": "contract_id", "query": [count, *updates]}).encode()


def get_night_count(slot: int) -> int:
    return NIGHT_COUNTS[slot % len(NIGHT_COUNTS)]


def build_site_log(vendor: Vendor, slot: int, plan_toml: bytes) -> SiteLogBuilder:
    mirror = vendor.config.shards[slot % len(vendor.config.shards)]
    log = change_enrolment(SiteLogBuilder(f"scripted-{slot}", slot), vendor.key, mirror=mirror)
    roster = replace(log.ledger.chain.roster, witnesses=vendor.witness_groups[0])
    log.witness_keys = vendor.witness_keys[0]
    log.start_log((roster.sign_note(log.owner_key),))
    log.activate_format()
    return log.enable_releases(EPSILON, plan_toml=plan_toml)


async def upload_file(group: GroupClient, roster_notes: RosterNotes, index: int, payload: bytes) -> None:
    file = describe_payload(payload)

    async def send_range(chunks: range) -> list[int]:
        data = payload[file.locate_chunks(chunks)]
        delivery = shard.ChunkDelivery(
            roster_notes=roster_notes, generation=0, index=index, file_index=0, start=chunks.start, data=data
        )
        return (await group.call(shard.DELIVER_CHUNKS, delivery, TIMEOUT_SECONDS)).indexes

    await upload_chunks(file, send_range, TIMEOUT_SECONDS)


async def fetch_payload(group: GroupClient, origin: str, index: int, leaf: Leaf) -> bytes:
    async def fetch_range(chunks: range) -> bytes:
        request = SiteChunksRequest(
            origin=origin, generation=0, index=index, start=chunks.start, end=chunks.stop
        )
        return (await group.call(READ_SITE_CHUNKS, request, TIMEOUT_SECONDS)).data

    return await download_payload(SiteLedger.list_files(leaf)[0], fetch_range, TIMEOUT_SECONDS)


async def deliver_site(vendor: Vendor, http: HttpClient, slot: int, plan_toml: bytes, sums: Sums) -> None:
    log, generator = build_site_log(vendor, slot, plan_toml), np.random.default_rng(slot)
    chain, schedule, mirror = log.ledger.chain, log.ledger.get_schedule(), log.ledger.chain.enrolment.mirror
    get_enrolment_path(vendor.config.registry_directory, chain.enrolment.site).write_text(
        chain.roster.enrolment
    )
    night_count, payloads = get_night_count(slot), {}
    for query in parse_plan(plan_toml).queries:
        highest = int(UNIT_COUNT * GRID_BOUND / query.size**0.5)
        lowest = highest if query.kind == "count" else highest // 2
        values = generator.integers(lowest, highest, (night_count, query.size), endpoint=True)
        encoding = query.payload_encoding
        payloads[query.name] = [
            row.tobytes() if encoding == "int64" else encode_blocks(row, encoding) for row in values
        ]
        total = sum(decode_blocks(payload, query.size, encoding) for payload in payloads[query.name])
        sums[query.name, night_count] = sums.get((query.name, night_count), 0) + total
    credentials = Credentials(
        log.replica_keys[0], mirror.shard, parse_verifier_key(mirror.key), random.Random()
    )
    group, start, leaves = GroupClient(http, mirror.urls, credentials), 0, log.leaves
    for night in range(night_count):
        entries = [
            ReleaseEntry(
                time=log.time_seconds,
                window=START_DATE - datetime.timedelta(days=night),
                query=name,
                plan_sha256=schedule.plan_sha256,
                rho=charge.rho,
                grid_sigma=charge.grid_sigma,
                base_version=None,
            )
            for name, charge in schedule.charges.items()
        ]
        releases, files = [], {}
        for index, entry in enumerate(entries, log.ledger.size):
            if len(payload := payloads[entry.query][night]) > MAX_INLINE_PAYLOAD_BYTES:
                files[index] = payload
                releases.append(entry.build_file_leaf(describe_payload(payload)))
            else:
                releases.append(entry.build_leaf(payload))
        log.ledger.apply_leaves(releases)
        checkpoint = log.sign_checkpoint([log.time_seconds] * 2, [log.time_seconds] * 3)
        delivery = shard.Delivery(
            roster_notes=chain.notes,
            generation=0,
            start=start,
            leaves=leaves + releases,
            checkpoint=checkpoint,
        )
        start, leaves = (await group.call(shard.DELIVER, delivery, TIMEOUT_SECONDS)).size, []
        for index, payload in files.items():
            await upload_file(group, chain.notes, index, payload)
    request = Request("POST", witness.ADD_CHECKPOINT_PATH, AddCheckpoint(0, [], checkpoint).encode())
    for target in chain.roster.witnesses:
        roster = witness.AddRoster(roster_notes=chain.notes)
        await call_endpoint(http, target.url, witness.ADD_ROSTER, roster, TIMEOUT_SECONDS)
        response = await http.send_request(target.url, request, TIMEOUT_SECONDS)
        # A witness catches up on a new log, and may have found this checkpoint at the shard.
        if response.status != 200 and (response.status, response.body) != (409, b"%d\n" % start):
            raise RuntimeError(f"{target.url} refused the checkpoint: {response}")


def deliver_sites(directory: Path, plan_toml: bytes, slots: Sequence[int]) -> Sums:
    vendor, queue = Vendor(directory), deque(slots)
    sums: Sums = {}

    async def deliver_queue() -> None:
        async with create_outbound_client(vendor.outbound) as http:
            while queue:
                await deliver_site(vendor, http, queue.popleft(), plan_toml, sums)

    async def deliver_concurrently() -> None:
        await asyncio.gather(*(deliver_queue() for _ in range(4)))

    asyncio.run(deliver_concurrently())
    return sums


async def read_and_hash(session: Session, query_count: int) -> int:
    """The floor: fetch the releases from every shard at once, and hash each payload."""
    enrolments = {slot: enrolment for slot, enrolment in session.load_enrolments().items() if slot}

    async def read_batches(mirror: Mirror, queue: deque[list[int]]) -> int:
        group, digest_count = GroupClient(session.http, mirror.urls), 0
        while queue:
            starts = dict.fromkeys(queue.popleft(), FIRST_RELEASE_INDEX)
            ends = {slot: start + get_night_count(slot) * query_count for slot, start in starts.items()}
            while starts := {slot: start for slot, start in starts.items() if start < ends[slot]}:
                ranges = [
                    LeafRange(origin=enrolments[slot].origin, generation=0, start=start, end=ends[slot])
                    for slot, start in starts.items()
                ]
                page = await group.call(READ_RANGES, RangesRequest(ranges=ranges), TIMEOUT_SECONDS)
                for slot, leaves in zip(starts, page.leaves, strict=False):
                    digest_count += len([hashlib.sha256(leaf.payload).digest() for leaf in leaves])
                    for index, leaf in enumerate(leaves, starts[slot]):
                        if not leaf.payload:  # The download hashes a file.
                            await fetch_payload(group, enrolments[slot].origin, index, leaf)
                    starts[slot] += len(leaves)
        return digest_count

    queues = [(mirror, deque(batches)) for mirror, batches in batch_by_shard(enrolments).items()]
    return sum(await asyncio.gather(*(read_batches(*queue) for queue in queues * REQUESTS_PER_SHARD)))


def time_floor(config_file: Path, query_count: int) -> tuple[float, int]:
    start_seconds = time.perf_counter()
    release_count = run_operation(config_file, lambda session: read_and_hash(session, query_count))
    return time.perf_counter() - start_seconds, release_count


def compute_reference_step(
    query: Query, sums: Sums, site_counts: Counter[int], sigmas: dict[str, float], algorithm: int
) -> NDArray[np.float64]:
    """The formulas of docs/models.md, for sites that need no clipping. Equal sites share a row."""
    nights, multiplicities = np.array(list(site_counts), float), np.array(list(site_counts.values()))
    variances, counts = nights * sigmas[query.name] ** 2, nights * (UNIT_COUNT if query.denominator else 1)
    sizes = counts
    if query.denominator:
        margins = 6 * np.sqrt(nights) * sigmas[query.denominator]
        sizes = np.clip(
            np.average(counts, weights=multiplicities / nights), counts - margins, counts + margins
        )
    signals, noises = 0.2 * sizes**2 + sizes, query.size * variances
    if query.denominator and algorithm >= 4:
        noises += nights * sigmas[query.denominator] ** 2
    prediction = (multiplicities * sizes * noises) @ (1 / (signals + noises))
    prediction /= (multiplicities * sizes**2) @ (1 / (signals + noises))
    weights = (signals + sizes * prediction) / (signals + noises)
    if algorithm == 1:
        weights = counts / (variances + counts / query.size)
    divisor = (multiplicities * weights) @ counts
    mean = weights @ np.array([sums[query.name, count] for count in site_counts]) / GRID_BOUND / divisor
    noise_energy = query.size * (multiplicities * weights**2) @ variances / divisor**2
    return mean * query.clip_norm / (1 + noise_energy if query.denominator else 1)


def check_version(config_file: Path, plan_toml: bytes, sums: Sums, slots: range) -> float:
    """Return the time of the recomputation, in seconds."""
    plan, site_counts = parse_plan(plan_toml), Counter(map(get_night_count, slots))
    start_seconds = time.perf_counter()
    recomputation = run_operation(config_file, recompute_version, TIMEOUT_SECONDS)
    verify_seconds = time.perf_counter() - start_seconds
    export = functools.partial(export_statistics, include_updates=True, include_wide_values=True)
    totals = {item.query.name: item.totals for item in run_operation(config_file, export).statistics}
    tensors = decode_model(run_operation(config_file, fetch_model))
    charges = (
        SiteLogBuilder()
        .activate_format()
        .enable_releases(EPSILON, plan_toml=plan_toml)
        .ledger.get_schedule()
        .charges
    )
    sigmas = {name: charge.grid_sigma / GRID_BOUND for name, charge in charges.items()}
    for query in plan.queries:
        expected = sum(sums[query.name, count] for count in site_counts) / GRID_BOUND * query.clip_norm
        np.testing.assert_allclose(totals[query.name], expected, rtol=1e-9)
        if query.kind == "vector_sum":
            algorithm = recomputation.summary.recipe.algorithm
            expected = compute_reference_step(query, sums, site_counts, sigmas, algorithm)
            np.testing.assert_allclose(tensors[plan.definition_digests[query.name]], expected, rtol=1e-9)
    release_counts = [site.release_count for site in run_operation(config_file, describe_version).sites[1:]]
    if release_counts != [get_night_count(slot) * len(plan.queries) for slot in slots]:
        raise ValueError("the version does not list every release of every site")
    return verify_seconds


def measure_week(directory: Path, arguments: argparse.Namespace) -> dict[str, float]:
    plan_toml = (
        build_wide_plan(arguments.values, arguments.encoding)
        if arguments.values
        else workload.build_plan_toml()
    )
    config_file, slots = directory / "operator.toml", range(1, arguments.sites + 1)  # Slot 0 is a real site.
    context, sums = multiprocessing.get_context("spawn"), Counter()
    with ProcessPoolExecutor(arguments.clients, context) as pool:
        parts = np.array_split(slots, arguments.clients)
        for part in pool.map(
            functools.partial(deliver_sites, directory, plan_toml), map(np.ndarray.tolist, parts)
        ):
            for key, values in part.items():
                sums[key] += values
    time.sleep(5)  # The replicas' repairs and index writes finish meanwhile.
    with ProcessPoolExecutor(1, context) as pool:
        query_count = len(parse_plan(plan_toml).queries)
        floor_seconds, release_count = pool.submit(time_floor, config_file, query_count).result()
    result = json.loads(subprocess.check_output([arguments.operator_python, "-c", MERGE_SCRIPT, config_file]))
    if result["release_count"] != release_count or result.pop("unchecked_site_count"):
        raise ValueError(f"the merge did not check and use all {release_count} releases: {result}")
    return result | {
        "read_and_hash_seconds": floor_seconds,
        "ratio": result["merge_seconds"] / floor_seconds,
        "verify_seconds": check_version(config_file, plan_toml, sums, slots),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--values", type=int)
    parser.add_argument("--encoding", choices=("int8", "int16", "int64"), default="int64")
    parser.add_argument(
        "--clients", type=int, default=len(os.sched_getaffinity(0)) // 2 or 1, help="processes"
    )
    parser.add_argument(
        "--operator-python", default=sys.executable, help="runs the merge of another checkout"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="weekly-merge-") as directory:
        cluster = start_cluster(Path(directory), ClusterOptions(site_count=1, shard_count=arguments.shards))
        try:
            result = measure_week(Path(directory) / "vendor", arguments)
        finally:
            cluster.stop_nodes()
    print(json.dumps({key: round(value, 2) for key, value in result.items()}))


if __name__ == "__main__":
    main()
