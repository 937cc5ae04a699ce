"""`egressgate gate recover`, after the gate and its shard came to hold different roster branches."""

import shutil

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


def test_successor_supersedes_the_branch_of_a_restored_shard(cluster, tmp_path):
    shards = cluster.list_members("shard-0")
    names = [*cluster.list_members(GATE), *WITNESSES, *shards]
    archive_directory = cluster.get_config("owner").parent / "owner/archive"
    copy_directories(cluster, names, tmp_path / "first", is_restore=False)
    shutil.copytree(archive_directory, tmp_path / "archive")
    first = cluster.run_as("owner", "roster", "rotate-key", "auditor")["roster"]
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=False)

    copy_directories(cluster, names, tmp_path / "first", is_restore=True)
    shutil.copytree(tmp_path / "archive", archive_directory, dirs_exist_ok=True)
    second = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert first["epoch"] == second["epoch"] == 1
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=True)

    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    cluster.run_as("owner", "policy", "resume")
    third = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert third["generation"] == 1 and third["auditor_keys"][0] == first["auditor_keys"][0]
    wait_for_mirror(cluster)


def test_successor_keeps_the_owner_rotation_of_a_superseded_branch(cluster, tmp_path):
    shards = cluster.list_members("shard-0")
    names = [*cluster.list_members(GATE), *WITNESSES, *shards]
    owner_directory = cluster.get_config("owner").parent / "owner"
    copy_directories(cluster, names, tmp_path / "first", is_restore=False)
    shutil.copytree(owner_directory, tmp_path / "owner")
    rotated = cluster.run_as("owner", "roster", "rotate-key", "owner")["roster"]
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=False)

    copy_directories(cluster, names, tmp_path / "first", is_restore=True)
    shutil.copytree(tmp_path / "owner", owner_directory, dirs_exist_ok=True)
    cluster.run_as("owner", "roster", "revoke-certificate", "releaser")
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=True)

    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    cluster.run_as("owner", "policy", "resume")
    roster = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert (roster["generation"], roster["owner_key"]) == (1, rotated["owner_key"])
    wait_for_mirror(cluster)
