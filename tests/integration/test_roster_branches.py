"""`egressgate gate recover`, after the gate and its shard came to hold different roster branches."""

import shutil

import pytest

from tests.integration.test_recovery import GATE, wait_for_mirror

WITNESSES = [f"witness-{index}" for index in range(4)]


def copy_directories(cluster, names, backup_directory, *, is_restore):
    cluster.kill_nodes(*names)
    if is_restore:
        cluster.erase_disks(*names)
    for node in cluster.get_status():
        if node.name in names:
            paths = (backup_directory / node.name, node.data_dir)
            shutil.copytree(*(paths if is_restore else reversed(paths)))
    cluster.start_nodes(names)


@pytest.mark.parametrize("kind", ["auditor", "owner"])
def test_successor_supersedes_the_branch_of_a_restored_shard(cluster, tmp_path, kind):
    shards = cluster.list_members("shard-0")
    names = [*cluster.list_members(GATE), *WITNESSES, *shards]
    owner_directory = cluster.get_config("owner").parent / "owner"
    copy_directories(cluster, names, tmp_path / "first", is_restore=False)
    shutil.copytree(owner_directory, tmp_path / "owner")
    rotated = cluster.run_as("owner", "roster", "rotate-key", kind)["roster"]
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=False)

    copy_directories(cluster, names, tmp_path / "first", is_restore=True)
    shutil.copytree(tmp_path / "owner", owner_directory, dirs_exist_ok=True)
    other = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert rotated["epoch"] == other["epoch"] == 1
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=True)

    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    cluster.run_as("owner", "policy", "resume")
    roster = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert (roster["generation"], roster["owner_key"]) == (1, rotated["owner_key"])
    assert roster["auditor_keys"][0] == rotated["auditor_keys"][0]
    wait_for_mirror(cluster)
