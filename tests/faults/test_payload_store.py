"""A shard of real processes that keeps its payload files in MinIO."""

import datetime
from collections.abc import Iterator
from pathlib import Path

import pytest
from pyarrow.fs import FileSelector

from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.shard.store_marker import MARKER_DIRECTORY_NAME
from tests.faults.cluster import FaultyCluster
from tests.faults.scenario import SHARD
from tests.faults.test_shard_files import PAYLOAD_SIZE_BYTES, list_files, release_adapter, wait_for_state
from tests.faults.test_shard_files import cluster as cluster
from tests.support.cluster import TODAY, run_cli, wait_until
from tests.support.object_store import SECRET_KEY
from tests.support.store_servers import StoreServer, run_minio


@pytest.fixture
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[StoreServer]:
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        server.filesystem.create_dir("bucket")
        yield server


def set_payload_uri(cluster: FaultyCluster, uri: str, *names: str) -> None:
    for name in names or cluster.list_members(SHARD):
        path = cluster.get_data_directory(name).with_name("node.toml")
        lines = [line for line in path.read_text().splitlines() if not line.startswith("payload_uri")]
        path.write_text("\n".join([f'payload_uri = "{uri}"', *lines]))
    cluster.kill_nodes(*names or cluster.list_members(SHARD))
    cluster.restore_service()


def list_objects(server: StoreServer) -> dict[str, int]:
    """Return the size of each object of a release, by its path."""
    items = server.filesystem.get_file_info(FileSelector("bucket", recursive=True))
    return {
        item.path: item.size
        for item in items
        if item.is_file and "/payloads-" in item.path and "/model/" not in item.path
    }


def wait_for_empty_disks(cluster: FaultyCluster) -> None:
    def has_only_manifests(name: str) -> bool:
        paths = (path for path in list_files(cluster, name) if path.parent.name != MARKER_DIRECTORY_NAME)
        return all(path.suffix == MANIFEST_SUFFIX for path in paths)

    wait_until(lambda: all(map(has_only_manifests, cluster.list_members(SHARD))))


def require_verified_payloads(cluster: FaultyCluster, bundle: Path, release_count: int) -> None:
    cluster.run_as("auditor", "audit", "--export", bundle, "--include-payloads")
    rows = run_cli("verify", bundle, "--trust", cluster.get_config("trust"), "--json").json["releases"]
    assert [(row["vendor_copy"], row["is_payload_verified"]) for row in rows] == [
        ("stored", True)
    ] * release_count


def test_running_vendor_moves_its_files_and_then_merges_and_erases_them(
    minio: StoreServer, cluster: FaultyCluster, tmp_path: Path
) -> None:
    release_adapter(cluster, 1)
    config = cluster.get_data_directory(cluster.list_members(SHARD)[0]).with_name("node.toml")
    backup_arguments = ("node", "backup", "--config", config, "--output", backup := tmp_path / "backup.tar")
    assert run_cli(*backup_arguments, "--json").json["object_file_count"] == 0
    for age_days, name in enumerate(cluster.list_members(SHARD), 2):
        set_payload_uri(cluster, minio.url_template.format("bucket/vendor"), name)
        release_adapter(cluster, age_days)
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 4
    wait_for_empty_disks(cluster)
    require_verified_payloads(cluster, tmp_path / "bundle", 4)
    assert 4 * PAYLOAD_SIZE_BYTES <= sum(list_objects(minio).values()) <= 5 * PAYLOAD_SIZE_BYTES

    summary = run_cli(*backup_arguments, "--json").json
    assert summary["ok"] and summary["payload_file_count"] == 0 and summary["object_file_count"] >= 4
    assert summary["size_bytes"] < PAYLOAD_SIZE_BYTES
    assert "must supply" in run_cli("node", "verify-backup", backup).stdout

    # Two replicas may each have moved the retained file.
    retained_label = f"/_{TODAY - datetime.timedelta(days=1)}/"
    retained_objects = {path: size for path, size in list_objects(minio).items() if retained_label in path}
    cluster.run_as("owner", "policy", "erase", "--to", TODAY - datetime.timedelta(days=2), "--yes")
    wait_until(lambda: all(retained_label in path for path in list_objects(minio)))
    assert list_objects(minio) == retained_objects and sum(retained_objects.values()) >= PAYLOAD_SIZE_BYTES


def test_refusing_store_delays_the_receipt_and_no_message_has_a_credential(
    minio: StoreServer, cluster: FaultyCluster
) -> None:
    uri = minio.url_template.format("bucket/vendor")
    set_payload_uri(cluster, uri.replace(SECRET_KEY, f"wrong-{SECRET_KEY}"))

    def read_store_failure() -> str | None:
        reason = release_adapter(cluster, 1, "--timeout", "3", exit_code=75)["reason"] or ""
        return reason if "the payload store s3://bucket/vendor has failed: 403" in reason else None

    assert SECRET_KEY not in wait_until(read_store_failure)
    logs = [path.read_text(errors="replace") for path in cluster.directory.rglob("*.log")]
    assert any("the payload store" in log for log in logs) and not any(SECRET_KEY in log for log in logs)
    set_payload_uri(cluster, uri)
    wait_for_state(cluster, 1, "delivered")
    assert sum(list_objects(minio).values()) == PAYLOAD_SIZE_BYTES
