"""A new cluster removes the runtime roots of deleted clusters, and no others."""

from pathlib import Path

import pytest

from egressgate.cluster import runtime


@pytest.fixture
def claimed_root(tmp_path, monkeypatch) -> Path:
    for name in ("shared", "cluster"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(runtime, "get_shared_directory", lambda: tmp_path / "shared")
    root = runtime.generate_runtime_root()
    runtime.claim_runtime_root(root, tmp_path / "cluster")
    return root


def test_root_of_a_deleted_cluster_is_removed(claimed_root, tmp_path):
    (tmp_path / "cluster").rmdir()
    runtime.generate_runtime_root()
    assert not claimed_root.exists()


def test_root_survives_while_its_cluster_replaces_the_link(claimed_root, monkeypatch):
    exists = Path.exists

    def unlink_before_check(path: Path) -> bool:
        (claimed_root / "cluster").unlink(missing_ok=True)  # The first step of `claim_runtime_root`.
        return exists(path)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "exists", unlink_before_check)
        runtime.generate_runtime_root()
    assert claimed_root.exists()
