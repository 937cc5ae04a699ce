"""Fixtures that build the Go programs, start local clusters, and stop them whatever the test's outcome."""

import contextlib
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("tests.support")

from tests.support.cluster import START_TIME, RunningCluster  # noqa: E402


def _provide_clusters(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., RunningCluster]]:
    from egressgate.cluster.local import ClusterOptions, start_cluster

    def stop_cluster(directory: Any) -> None:
        if (directory / "topology.json").exists():
            RunningCluster(directory).stop_nodes()

    with contextlib.ExitStack() as stack:

        def create_cluster(**options: Any) -> RunningCluster:
            """Take the fields of `ClusterOptions`. The default is one site, with negligible noise."""
            directory = tmp_path_factory.mktemp("cluster")
            stack.callback(stop_cluster, directory)
            defaults = {"site_count": 1, "epsilon": "1e6", "clock": START_TIME}
            start_cluster(directory, ClusterOptions(**(defaults | options)))
            return RunningCluster(directory)

        yield create_cluster


create_cluster = pytest.fixture(_provide_clusters, name="create_cluster")
create_module_cluster = pytest.fixture(_provide_clusters, name="create_module_cluster", scope="module")


@pytest.fixture
def cluster(create_cluster: Callable[..., RunningCluster]) -> RunningCluster:
    return create_cluster()


@pytest.fixture(scope="session")
def binary_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Build the Go verifier, `litewitness` and `witnessctl`."""
    if shutil.which("go") is None:
        pytest.skip("the third-party programs need Go, and `go` is not on PATH")
    directory = tmp_path_factory.mktemp("go")
    subprocess.run(
        ["go", "build", "-o", directory, ".", "tool"],
        cwd=Path(__file__).parent / "interop/verifier",
        check=True,
    )
    return directory
