"""The weekly merge, to a witnessed manifest, and its `model verify`, through the command line.

    python -m benchmarks.weekly_merge --rank 8 [--encoding int16] [--recipe 'optimizer = "adam"']
    python -m benchmarks.weekly_merge [--sites 340] [--shards 1] [--values 100000]
    python -m benchmarks.weekly_merge --sites 12 --values 41943040 --tensors 448 --nights 1 --dtype bfloat16

Scripted sites deliver to real shards and witnesses. They have 4 to 28 nights each, and 7 on average. A night
is the reference plan's 40 releases; with --rank, 39 of them and an adapter; or with --values, a count and two
updates that share them. Every value of the model and the statistics is checked against a plain reference.
The roofline sends each payload through TLS, hashes it and sums it, all twice, on up to 8 cores.
"""

import argparse
import asyncio
import contextlib
import datetime
import functools
import json
import multiprocessing
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, deque
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import tomli_w
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks import fleet_measurements as measure
from benchmarks import workload
from benchmarks.adapter_night.inputs import STATISTIC_COUNT, build_shapes
from benchmarks.adapter_night.roofline import measure_rates
from benchmarks.scripted_adapters import wait_for_copies
from benchmarks.scripted_site import Vendor
from egressgate.aggregator import (
    describe_version,
    export_statistics,
    fetch_model,
    recompute_version,
    run_operation,
)
from egressgate.aggregator.reader_processes import count_usable_cores
from egressgate.aggregator.registry import get_enrolment_path
from egressgate.api import shard, witness
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.lineage.model_file import convert_weights, decode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from egressgate.privacy.plan import Query, parse_plan_toml
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.chunk_transfer import upload_chunks
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment

NIGHT_COUNTS = (28, 10, *[7] * 10, *[4] * 8)  # By slot, repeated.
FIRST_RELEASE_INDEX = 5  # After the genesis entry, the format, the budget, the plan and the period.
NIGHTS_VARIABLE = "WEEKLY_MERGE_NIGHTS"
UNIT_COUNT = 1000  # In each release.
EPSILON = "100"
TIMEOUT_SECONDS = 900
SUMS_FILE_NAME = "sums.pickle"

Sums = dict[tuple[str, int], NDArray[np.int64]]  # In grid units, by query and by the sites' number of nights.


parse_plan = functools.cache(parse_plan_toml)


def build_wide_plan(value_count: int, encoding: str = "int64") -> bytes:
    update = {"kind": "vector_sum", "dimension": value_count // 2, "denominator": "tasks", "clip_norm": 1.0}
    updates = [
        {"name": name, "column": name, "encoding": encoding, **update} for name in ("encoder", "decoder")
    ]
    count = {"name": "tasks", "kind": "count", "clip_norm": 1.0}
    return tomli_w.dumps({"privacy_unit": "contract_id", "query": [count, *updates]}).encode()


def build_adapter_plan(rank: int, encoding: str) -> bytes:
    plan = tomllib.loads(workload.build_plan_toml().decode())
    adapter = {"name": "adapter", "kind": "vector_sum", "table": "gradients", "column": "gradient"}
    adapter |= {"tensors": build_shapes(rank), "clip_norm": 1.0, "encoding": encoding}
    plan["query"][STATISTIC_COUNT:] = [adapter | {"weight": STATISTIC_COUNT}]
    return tomli_w.dumps(plan).encode()


def build_tensor_plan(value_count: int, tensor_count: int, encoding: str) -> bytes:
    size, remainder = divmod(value_count, tensor_count)
    shapes = {f"tensor-{index}": (size + (index < remainder),) for index in range(tensor_count)}
    adapter = {"name": "adapter", "kind": "vector_sum", "column": "gradient", "denominator": "tasks"}
    adapter |= {"tensors": shapes, "clip_norm": 1.0, "encoding": encoding, "weight": 10}
    count = {"name": "tasks", "kind": "count", "clip_norm": 1.0}
    return tomli_w.dumps({"privacy_unit": "contract_id", "query": [count, adapter]}).encode()


def get_night_count(slot: int) -> int:
    """The processes that deliver inherit the variable."""
    return int(os.environ.get(NIGHTS_VARIABLE, 0)) or NIGHT_COUNTS[slot % len(NIGHT_COUNTS)]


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
        window = START_DATE - datetime.timedelta(days=night)
        entries = [log.build_release_entry(name, window) for name in schedule.charges]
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


def deliver_fleet(directory: Path, plan_toml: bytes, slots: range) -> Sums:
    """Like `deliver_sites`, in a process for each core."""
    process_count, sums = len(os.sched_getaffinity(0)), Counter()
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        parts = [slots[index::process_count] for index in range(process_count)]
        for part in pool.map(functools.partial(deliver_sites, directory, plan_toml), parts):
            sums.update(part)
    return sums


def compute_reference_step(
    query: Query, sums: Sums, site_counts: Counter[int], sigmas: dict[str, float], recipe: Recipe
) -> NDArray[np.float64]:
    """The formulas of docs/merge-algorithm.md, for sites that need no clipping. Equal sites share a row."""
    nights, multiplicities = np.array(list(site_counts), float), np.array(list(site_counts.values()))
    variances, counts = nights * sigmas[query.name] ** 2, nights * (UNIT_COUNT if query.denominator else 1)
    sizes = counts
    if query.denominator:
        margins = 6 * np.sqrt(nights) * sigmas[query.denominator]
        sizes = np.clip(
            np.average(counts, weights=multiplicities / nights), counts - margins, counts + margins
        )
    signals, noises = 0.2 * sizes**2 + sizes, query.size * variances
    if query.denominator and recipe.algorithm >= 4:
        noises += nights * sigmas[query.denominator] ** 2
    prediction = (multiplicities * sizes * noises) @ (1 / (signals + noises))
    prediction /= (multiplicities * sizes**2) @ (1 / (signals + noises))
    weights = (signals + sizes * prediction) / (signals + noises)
    if recipe.algorithm == 1:
        weights = counts / (variances + counts / query.size)
    if is_plain := recipe.weighting == "plain":
        weights = np.ones_like(counts)
    divisor = (multiplicities * weights) @ counts
    mean = weights @ np.array([sums[query.name, count] for count in site_counts]) / GRID_BOUND / divisor
    noise_energy = query.size * (multiplicities * weights**2) @ variances / divisor**2
    return mean * query.clip_norm / (1 + noise_energy if query.denominator and not is_plain else 1)


def check_version(config_file: Path, plan_toml: bytes, sums: Sums, slots: range) -> None:
    """Compare the first merge with the reference."""
    plan, site_counts = parse_plan(plan_toml), Counter(map(get_night_count, slots))
    recipe = run_operation(config_file, recompute_version, TIMEOUT_SECONDS).summary.recipe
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
        np.testing.assert_allclose(np.fromiter(totals[query.name], float), expected, rtol=1e-9)
        if query.kind == "vector_sum":
            expected = compute_reference_step(query, sums, site_counts, sigmas, recipe)
            if recipe.optimizer == "adam":  # The first step with momentum is the mean itself.
                expected /= np.abs(expected) + recipe.eps
            tensor = tensors[plan.definition_digests[query.name]]
            tolerance = {8: 1e-9, 4: 2**-23, 2: 2**-7}[tensor.itemsize]
            np.testing.assert_allclose(
                convert_weights(query.name, tensor, query.size), expected, rtol=tolerance
            )
    release_counts = [site.release_count for site in run_operation(config_file, describe_version).sites[1:]]
    if release_counts != [get_night_count(slot) * len(plan.queries) for slot in slots]:
        raise ValueError("the version does not list every release of every site")


def read_resident_bytes(pid: int) -> int:
    """Return the sum over a process and its children, or 0 if one of them has just ended."""
    with contextlib.suppress(OSError):
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        page_counts = [int(Path(f"/proc/{each}/statm").read_text().split()[1]) for each in (pid, *children)]
        return sum(page_counts) * os.sysconf("SC_PAGE_SIZE")
    return 0


def time_command(cluster: Cluster, program: Path, *arguments: str | Path) -> dict[str, object]:
    """Run `egressgate model ARGUMENTS` as the operator."""
    command = [program, "model", *arguments, "--config", cluster.directory / "vendor" / "operator.toml"]
    labels, peak_bytes = measure.label_processes(cluster.get_status()), 0
    node_seconds, own_seconds = measure.read_cpu_seconds(labels), sum(os.times()[2:4])
    start_seconds = time.perf_counter()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            peak_bytes = max(peak_bytes, read_resident_bytes(process.pid))
            time.sleep(0.02)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    measurements = {
        "seconds": time.perf_counter() - start_seconds,
        "cpu_seconds": sum(os.times()[2:4]) - own_seconds,
        "node_cpu_seconds": sum(measure.sum_cpu_by_label(labels, node_seconds).values()),
        "peak_mib": peak_bytes >> 20,
    }
    return {f"{arguments[0]}_{name}": round(value, 2) for name, value in measurements.items()}


def compute_roofline_seconds(directory: Path, plan_toml: bytes, slots: range) -> float:
    rates, queries = measure_rates(directory), parse_plan(plan_toml).queries
    byte_seconds, value_seconds = 2 / rates.tls_bytes + 2 / rates.hashed_bytes, 2 / rates.clipped_values
    night_seconds = sum(
        query.payload_size_bytes * byte_seconds + query.size * value_seconds for query in queries
    )
    return night_seconds * sum(map(get_night_count, slots)) / count_usable_cores()


def select_plan(arguments: argparse.Namespace) -> bytes:
    if arguments.rank:
        return build_adapter_plan(arguments.rank, arguments.encoding or "int8")
    if arguments.tensors:
        return build_tensor_plan(arguments.values, arguments.tensors, arguments.encoding or "int8")
    if arguments.values:
        return build_wide_plan(arguments.values, arguments.encoding or "int64")
    return workload.build_plan_toml()


def deliver_week(directory: Path, slots: range, arguments: argparse.Namespace) -> None:
    """Leave a stopped cluster in `directory`, with the expected sums."""
    options = ClusterOptions(site_count=1, shard_count=arguments.shards, payload_uri=arguments.payload_uri)
    cluster = start_cluster(directory, options)
    try:
        sums = deliver_fleet(directory / "vendor", plan_toml := select_plan(arguments), slots)
        (directory / SUMS_FILE_NAME).write_bytes(pickle.dumps(sums))
        if arguments.dtype:
            (plan_file := directory / "plan.toml").write_bytes(plan_toml)
            time_command(cluster, arguments.program, "init", "--plan", plan_file, "--dtype", arguments.dtype)
        wait_for_copies(cluster.get_status())
    finally:
        cluster.stop_nodes()


def copy_node_file(source: str, target: str) -> None:
    """A complete payload file is never modified, so the copies share it."""
    (os.link if Path(source).parent.name.startswith("payloads") else shutil.copy2)(source, target)


def measure_week(cluster: Cluster, slots: range, arguments: argparse.Namespace) -> dict[str, object]:
    directory, plan_toml = cluster.directory / "vendor", select_plan(arguments)
    (recipe_file := directory / "recipe.toml").write_text(arguments.recipe)
    time.sleep(5)  # The replicas' repairs and index writes finish meanwhile.
    result = {"roofline_seconds": round(compute_roofline_seconds(cluster.directory, plan_toml, slots), 2)}
    result |= time_command(cluster, arguments.program, "merge", "--label", "week", "--recipe", recipe_file)
    result |= time_command(cluster, arguments.program, "verify")
    if not arguments.no_reference:
        sums = pickle.loads((cluster.directory / SUMS_FILE_NAME).read_bytes())
        check_version(directory / "operator.toml", plan_toml, sums, slots)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--rank", type=int, help="the adapter has 135,168 values for each rank")
    parser.add_argument("--values", type=int)
    parser.add_argument("--encoding", choices=("int8", "int16", "int64"))
    own_program = Path(sys.executable).with_name("egressgate")
    parser.add_argument("--program", type=Path, default=own_program, help="another checkout's operator")
    parser.add_argument(
        "--node-directory", type=Path, help="on the file system of any --cache; default: TMPDIR"
    )
    parser.add_argument("--recipe", default="", help="TOML with an optimizer, a weighting or an algorithm")
    parser.add_argument("--tensors", type=int, help="with --values: one adapter of this many tensors")
    parser.add_argument("--nights", type=int, default=0, help="the same for every site")
    parser.add_argument("--dtype", help="run `model init` with it first")
    parser.add_argument("--payload-uri", help="an empty prefix in an object store, for the payload files")
    parser.add_argument("--cache", type=Path, help="keep the delivered week here, for runs with equal sizes")
    parser.add_argument("--no-reference", action="store_true", help="leave the check to `model verify`")
    arguments = parser.parse_args()
    os.environ[NIGHTS_VARIABLE] = str(arguments.nights)
    slots = range(1, arguments.sites + 1)  # Slot 0 is a real site.
    with tempfile.TemporaryDirectory(prefix="weekly-merge-", dir=arguments.node_directory) as name:
        if not (cache := arguments.cache or Path(name, "delivered")).exists():
            deliver_week(cache, slots, arguments)
        cluster = Cluster(shutil.copytree(cache, Path(name, "merged"), copy_function=copy_node_file))
        try:
            cluster.restart_nodes()
            print(json.dumps(measure_week(cluster, slots, arguments)))
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
