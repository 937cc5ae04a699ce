"""Every configuration, plan and key file has a size limit, which a command enforces before parsing it."""

import os
import resource
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.cluster import TODAY, RunningCluster, write_outcomes

MEMORY_LIMIT_BYTES = 2**30
RELEASE = ("release", "outcomes.csv", "--window", str(TODAY), "--config", "sites/site-0000/releaser.toml")
SERVE_GATE = ("gate", "serve", "--config", "sites/site-0000/gate-0/node.toml")
RESUME = ("policy", "resume", "--config", "sites/site-0000/owner.toml")


@pytest.fixture(scope="module")
def directory(create_module_cluster: Callable[..., RunningCluster]) -> Path:
    cluster = create_module_cluster()
    cluster.kill_nodes("site-0000-gate-0")  # SERVE_GATE needs its data directory.
    write_outcomes(cluster.directory / "outcomes.csv")
    (cluster.directory / "plan.toml").touch()
    return cluster.directory


def run_with_memory_limit(directory: Path, arguments: tuple[str, ...]) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "egressgate", *arguments],
        cwd=directory,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # It reserves memory for each core.
        capture_output=True,
        text=True,
        timeout=300,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES)),
    )


@pytest.mark.parametrize(
    ("pattern", "arguments"),
    [
        ("plan.toml", ("plan", "explain", "plan.toml")),
        ("sites/*/releaser.toml", RELEASE),
        ("sites/*/trust.toml", RELEASE),
        ("sites/*/releaser/tls/ca.pem", RELEASE),
        ("sites/*/releaser/tls/key.pem", RELEASE),
        ("sites/*/releaser/tls/certificate.pem", RELEASE),
        ("sites/*/gate-0/bootstrap.json", SERVE_GATE),
        ("sites/*/owner/keys/*.key", RESUME),
        ("vendor/registry/*.enrolment", ("fleet", "status", "--config", "vendor/operator.toml")),
    ],
)
def test_file_of_8_gib_is_refused(directory: Path, pattern: str, arguments: tuple[str, ...]) -> None:
    path = next(directory.glob(pattern))
    original = path.read_bytes()
    try:
        with path.open("wb") as file:
            file.truncate(8 * 2**30)  # A sparse file.
        result = run_with_memory_limit(directory, arguments)
    finally:
        path.write_bytes(original)
    assert result.returncode == 2, result.stderr
    assert f"{path.name} is larger than the limit" in result.stderr


@pytest.mark.parametrize("command", [("plan", "explain"), ("budget", "--config")])
@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("a." * 20_000 + "a = 1", "dotted key"),
        ("a = " + "[" * 20_000, "nested"),
        ("a = " + "1" * 20_000, "digits"),
    ],
    ids=["dotted-key", "nested-arrays", "long-integer"],
)
def test_small_file_that_is_costly_to_parse_is_refused(
    tmp_path: Path, command: tuple[str, ...], text: str, message: str
) -> None:
    (tmp_path / "a.toml").write_text(text)
    result = run_with_memory_limit(tmp_path, (*command, "a.toml"))
    assert result.returncode == 2, result.stderr
    assert message in result.stderr
