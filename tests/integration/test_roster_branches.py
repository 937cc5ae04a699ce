"""`egressgate gate recover`, after the gate and its shard came to hold different roster branches."""

import shutil

import pytest

from egressgate.storage.files import write_file
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import load_signing_key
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


@pytest.mark.parametrize("kind", ["auditor", "owner", "log"])
def test_successor_supersedes_the_branch_of_a_restored_shard(cluster, tmp_path, kind):
    shards = cluster.list_members("shard-0")
    names = [*cluster.list_members(GATE), *WITNESSES, *shards]
    owner_directory = cluster.get_config("owner").parent / "owner"
    copy_directories(cluster, names, tmp_path / "first", is_restore=False)
    shutil.copytree(owner_directory, tmp_path / "owner")
    log_key_files = {path: path.read_bytes() for path in owner_directory.parent.rglob("log-0.key")}
    rotated = cluster.run_as("owner", "roster", "rotate-key", kind)["roster"]
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=False)

    copy_directories(cluster, names, tmp_path / "first", is_restore=True)
    shutil.copytree(tmp_path / "owner", owner_directory, dirs_exist_ok=True)
    for path, data in log_key_files.items():
        write_file(path, data, is_secret=True)
    other = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert rotated["epoch"] == other["epoch"] == 1
    wait_for_mirror(cluster)
    copy_directories(cluster, shards, tmp_path / "second", is_restore=True)

    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    cluster.run_as("owner", "policy", "resume")
    roster = cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]
    assert (roster["generation"], roster["owner_key"]) == (1, rotated["owner_key"])
    auditor_key = load_signing_key(owner_directory.parent / "auditor/auditor.key").verifier.encode()
    assert roster["auditor_keys"][0] == auditor_key
    assert (auditor_key in (*rotated["auditor_keys"], *other["auditor_keys"])) == (kind != "auditor")
    log_keys = {parse_verifier_key(each["log_key"]).public_key for each in (rotated, other, roster)}
    assert len(log_keys) == (3 if kind == "log" else 1)
    wait_for_mirror(cluster)
