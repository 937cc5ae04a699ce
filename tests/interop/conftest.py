"""Runs a cluster that the third-party Go programs can check."""

from collections.abc import Callable
from pathlib import Path

import pytest

from egressgate.privacy.plan import Plan, Query
from tests.interop.site import InteropSite
from tests.support.cluster import RunningCluster

QUERIES = tuple(Query(name=f"count-{index}", kind="count", clip_norm=1.0) for index in range(40))


@pytest.fixture(scope="module")
def site(binary_directory: Path, create_module_cluster: Callable[..., RunningCluster]) -> InteropSite:
    # The clock is real, because a third-party witness has no simulated one.
    cluster = create_module_cluster(plan=Plan(privacy_unit="contract_id", queries=QUERIES), clock=None)
    return InteropSite(cluster, binary_directory)
