"""Un-noised totals do not stay in the releaser's memory until a garbage collection."""

import asyncio
import datetime
import gc
import tracemalloc
from pathlib import Path

from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy.plan import VALUE_SIZE_BYTES, Plan, Query
from egressgate.releaser.client import ReleaseClient

QUERY = Query(name="adapter", kind="vector_sum", column="gradient", tensors={"a": (512, 512)}, clip_norm=1.0)


async def list_allocation_sizes_after_release(config_file: Path) -> list[int]:
    async with ReleaseClient.from_config_file(config_file) as client:
        encoded_plan, window = await client.fetch_plan(), datetime.datetime.now(datetime.UTC).date()
        tracemalloc.start()
        report = await client.submit_totals(
            encoded_plan, {QUERY.name: bytes(QUERY.size * VALUE_SIZE_BYTES)}, window
        )
        assert report.exit_code == 0
        ciphertext_filter = tracemalloc.Filter(inclusive=False, filename_pattern="*/asyncio/sslproto.py")
        return [trace.size for trace in tracemalloc.take_snapshot().filter_traces([ciphertext_filter]).traces]


def test_open_client_frees_uploaded_totals_without_the_cyclic_collector(tmp_path: Path) -> None:
    options = ClusterOptions(site_count=1, plan=Plan(privacy_unit="contract_id", queries=(QUERY,)))
    gc.disable()
    try:
        start_cluster(tmp_path, options)
        sizes = asyncio.run(list_allocation_sizes_after_release(tmp_path / "sites/site-0000/releaser.toml"))
    finally:
        gc.enable()
        tracemalloc.stop()
        Cluster(tmp_path).stop_nodes()
    assert max(sizes) < CHUNK_SIZE_BYTES
