"""A node refuses another group's data directory, with or without an identity file."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from egressgate.storage.entries import EMPTY_LOG_POSITION, EntryKind, create_entry
from egressgate.storage.group_identity import IDENTITY_FILE_NAME
from tests.support.cluster import RunningCluster, run_cli


@pytest.fixture(scope="module")
def fleet(create_module_cluster: Callable[..., RunningCluster]) -> RunningCluster:
    cluster = create_module_cluster(site_count=2, shard_count=2)
    cluster.run_release()
    for age_days in range(3):
        cluster.run_release(age_days, site="site-0001")
    return cluster


def get_data_directory(cluster: RunningCluster, name: str) -> Path:
    (node,) = cluster.topology.select_by_name([name])
    return cluster.directory / node.data_directory


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize(
    ("name", "foreign_name", "expected_owner"),
    [
        ("site-0000-gate-0", "site-0001-gate-0", "/site-0001/"),
        ("site-0000-gate-1", "shard-0-0", "shard"),
        ("model-log-0", "site-0001-gate-1", "/site-0001/"),
        ("shard-0-0", "shard-1-0", "shard-1"),
        ("shard-0-1", "model-log-1", "model"),
        ("shard-0-2", "witness-0", "witness"),
        ("witness-0", "witness-1", "witness-1"),
        ("witness-1", "witness-3", "witness-3"),
        ("witness-2", "shard-1-1", "shard"),
    ],
)
def test_foreign_directory_is_refused_and_own_one_opens(
    fleet: RunningCluster, tmp_path: Path, name: str, foreign_name: str, expected_owner: str
) -> None:
    node, directory = fleet.get_node(name), get_data_directory(fleet, name)
    command = "aggregator" if node.role == "model-log" else node.role
    fleet.kill_nodes(name, foreign_name)
    own_directory = directory.rename(tmp_path / "own")
    shutil.copytree(get_data_directory(fleet, foreign_name), directory)

    def check_refusal() -> None:
        files = read_files(directory)
        error = run_cli(command, "serve", "--config", node.config_file, expected_exit_code=2).stderr
        assert expected_owner in error.partition("belongs to")[2].partition(", but")[0], error
        assert read_files(directory) == files

    check_refusal()
    (directory / IDENTITY_FILE_NAME).unlink()  # Release 0.1.0 wrote all the other files in the same format.
    check_refusal()
    (own_directory / IDENTITY_FILE_NAME).rename(directory / IDENTITY_FILE_NAME)
    check_refusal()

    expected_identity = (directory / IDENTITY_FILE_NAME).read_bytes()
    shutil.rmtree(directory)
    own_directory.rename(directory)
    fleet.start_nodes([name, foreign_name])
    fleet.wait_until_ready()
    assert (directory / IDENTITY_FILE_NAME).read_bytes() == expected_identity


def test_damaged_identity_file_is_written_again(fleet: RunningCluster) -> None:
    path = get_data_directory(fleet, "shard-1-2") / IDENTITY_FILE_NAME
    expected_identity = path.read_bytes()
    fleet.kill_nodes("shard-1-2")
    path.write_bytes(expected_identity.replace(b"shard-1", b"shard-3"))
    fleet.start_nodes(["shard-1-2"])
    fleet.wait_until_ready()
    assert path.read_bytes() == expected_identity


def test_log_without_records_or_identity_cannot_win_an_election(fleet: RunningCluster) -> None:
    """A released shard that never had a delivery leaves such a log, possibly with a high term."""
    names = fleet.list_members("site-0000-gate")
    fleet.kill_nodes(*names)
    fleet.erase_disks(names[0])
    directory = get_data_directory(fleet, names[0])
    directory.mkdir()
    entry = create_entry(EMPTY_LOG_POSITION, 1000, EntryKind.INCARNATIONS, b"")
    (directory / "raft.log").write_bytes(entry.encoded)
    fleet.start_nodes(names[:1])
    assert (directory / "raft.log").read_bytes() == b""
    fleet.start_nodes(names)
    fleet.wait_until_ready()
    assert {release["status"] for release in fleet.run_release(1)["releases"]} == {"delivered"}
