"""The adapters of scripted sites, and what `vendor_load` checks and measures beside their burst."""

import asyncio
import contextlib
import datetime
import functools
import hashlib
import itertools
import random
import threading
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from benchmarks.adapter_night.inputs import ADAPTER_QUERY_NAME, STATISTIC_COUNT, build_shapes
from benchmarks.fleet_measurements import compute_percentile, sum_metric
from benchmarks.single_site import QUERY_NAMES, WINDOW_COUNT
from benchmarks.workload import build_plan_toml
from egressgate.cluster.control import NodeStatus
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import Plan, Query, parse_plan_toml
from egressgate.releaser.client import ReleaseClient
from egressgate.shard.config import ShardConfig
from egressgate.shard.object_client import BucketClient
from egressgate.shard.object_keys import select_parts
from egressgate.shard.object_registry import MANIFEST_SUFFIX, decode_manifest, list_intact_parts
from egressgate.transport.config import load_config

SMALL_RELEASE_INTERVAL_SECONDS = 0.1
COPY_TIMEOUT_SECONDS = 120.0
SMALL_PLAN = Plan(
    privacy_unit="contract_id",
    queries=tuple(Query(name=name, kind="count", clip_norm=1.0) for name in QUERY_NAMES),
)


@functools.cache
def build_adapter_plan_toml(rank: int, model: str = "qwen") -> bytes:
    """Return the plan of `adapter_night`."""
    plan = tomllib.loads(build_plan_toml().decode())
    adapter = {"name": ADAPTER_QUERY_NAME, "kind": "vector_sum", "table": "gradients", "column": "gradient"}
    adapter |= {"clip_norm": 1.0, "weight": STATISTIC_COUNT, "tensors": build_shapes(rank, model)}
    return tomli_w.dumps(plan | {"query": [*plan["query"][:STATISTIC_COUNT], adapter]}).encode()


def count_night_bytes(rank: int) -> int:
    return sum(query.payload_size_bytes for query in parse_plan_toml(build_adapter_plan_toml(rank)).queries)


@functools.cache
def _draw_random_bytes(size_bytes: int) -> bytes:
    return random.SystemRandom().randbytes(size_bytes)


_offsets = itertools.count()


def create_payload(size_bytes: int) -> memoryview:
    """Return bytes whose chunks differ from those of every other payload. All are views of one buffer."""
    offset = next(_offsets)
    return memoryview(_draw_random_bytes(size_bytes + 2**20))[offset : offset + size_bytes]


def wait_for_copies(nodes: Sequence[NodeStatus]) -> None:
    """A receipt needs only a majority, but the last replica's copies are part of the cost."""
    deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
    while count := sum_metric((node for node in nodes if node.role == "aggregator"), "shard_missing_files"):
        if time.monotonic() > deadline:
            raise SystemExit(f"the replicas lack {count:.0f} files after {COPY_TIMEOUT_SECONDS:.0f} s")
        time.sleep(0.5)


def verify_stored_files(nodes: Sequence[NodeStatus], expected: set[tuple[str, str]]) -> None:
    """Check that each replica can read its shard's files. `expected` has pairs of shard and SHA-256."""
    for node in nodes:
        if node.role == "aggregator":
            config = load_config(node.config_file, ShardConfig)
            paths = config.data_directory.glob("payloads-*/*")
            digests = asyncio.run(_hash_stored_files(config, paths))
            if missing := {digest for shard, digest in expected if shard == config.shard} - digests:
                raise SystemExit(f"{config.name} lacks {len(missing)} delivered files")


async def _hash_stored_files(config: ShardConfig, paths: Iterable[Path]) -> set[str]:
    client, digests = config.payload_uri and BucketClient(config.payload_uri, config.shard), set()
    for path in paths:
        digest = hashlib.sha256(data := path.read_bytes())
        if client and path.suffix == MANIFEST_SUFFIX:
            digest, parts = hashlib.sha256(), list_intact_parts(decode_manifest(data))
            for part, chunks in select_parts(parts, range(max(part.end for part in parts))) or ():
                content = await client.read_object(part.build_key(path.parent.name, path.stem)) or b""
                digest.update(content[(chunks.start - part.start) * CHUNK_SIZE_BYTES :])
        digests.add(digest.hexdigest())
    return digests


class SmallReleases:
    """Releases of one count each by the cluster's real site, timed to their verified receipts."""

    def __init__(self, directory: Path, nodes: Sequence[NodeStatus]) -> None:
        self._config_file = directory / "sites/site-0000/releaser.toml"
        self._raft_nodes = [node for node in nodes if node.role not in ("aggregator", "witness")]
        today = datetime.datetime.now(datetime.UTC).date()
        windows = [today - datetime.timedelta(days=age_days) for age_days in range(WINDOW_COUNT)]
        self._unused_keys = itertools.product(windows, QUERY_NAMES)

    @contextlib.contextmanager
    def measure_releases(self) -> Iterator[dict[str, float]]:
        """Release during the block. The yielded summary is filled when the block ends."""
        summary, is_finished = {}, threading.Event()
        term_sum = sum_metric(self._raft_nodes, "raft_term")
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(asyncio.run, self._release_until(is_finished))
            try:
                yield summary
            finally:
                is_finished.set()
        seconds = future.result()
        summary |= {"count": len(seconds), "elections": sum_metric(self._raft_nodes, "raft_term") - term_sum}
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
            summary[name] = round(compute_percentile(seconds, fraction), 3)

    async def _release_until(self, is_finished: threading.Event) -> list[float]:
        seconds = []
        async with ReleaseClient.from_config_file(self._config_file) as client:
            plan = await client.fetch_plan()
            for window, query in self._unused_keys:
                start_time, totals = time.perf_counter(), {query: encode_grid_values([0])}
                (release,) = (await client.submit_totals(plan, totals, window, wait_for="delivered")).releases
                seconds.append(time.perf_counter() - start_time)
                if release.status != "delivered":
                    raise RuntimeError(f"a small release was not delivered: {release}")
                if is_finished.is_set():
                    break
                await asyncio.sleep(SMALL_RELEASE_INTERVAL_SECONDS)
        return seconds
