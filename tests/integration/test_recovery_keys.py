"""Recoveries of real processes whose restored rosters name deleted keys."""

import shutil
from collections.abc import Sequence
from pathlib import Path

import pytest

from egressgate.owner.client import Owner
from tests.support.cluster import SITE, RunningCluster, run_cli, wait_until


def list_restorable_nodes(cluster: RunningCluster) -> list[str]:
    return [node.name for node in cluster.nodes if node.group != "model-log"]


def take_backup(cluster: RunningCluster, backup_directory: Path) -> Path:
    cluster.kill_nodes(*(names := list_restorable_nodes(cluster)))
    for node in cluster.topology.select_by_name(names):
        shutil.copytree(cluster.directory / node.data_directory, backup_directory / node.name)
    shutil.copytree(Owner(cluster.get_config("owner")).archive.directory, backup_directory / "archive")
    cluster.start_nodes(names)
    return backup_directory


def restore_nodes(cluster: RunningCluster, backup_directory: Path, names: Sequence[str]) -> None:
    cluster.erase_disks(*names)
    for node in cluster.topology.select_by_name(names):
        shutil.copytree(backup_directory / node.name, cluster.directory / node.data_directory)
    cluster.start_nodes(names)


def restore_backup(cluster: RunningCluster, backup_directory: Path) -> None:
    shutil.rmtree(archive_directory := Owner(cluster.get_config("owner")).archive.directory)
    shutil.copytree(backup_directory / "archive", archive_directory)
    restore_nodes(cluster, backup_directory, list_restorable_nodes(cluster))


def recover_with_offline_key(cluster: RunningCluster, offline_directory: Path) -> dict:
    """The successor needs a supersession, and then a roster that contains it."""
    signer = Owner(cluster.get_config("owner")).signer
    (key_file,) = signer.key_directory.glob("*.key")
    offline_key_file = shutil.move(key_file, offline_directory)
    for _ in range(2):
        error = cluster.run_as("owner", "gate", "recover", expected_exit_code=2)["error"]
        assert error["code"] == "signature-needed"
        statement_files = [word.rstrip(";") for word in error["message"].split() if ".txt" in word]
        run_cli("policy", "sign", *statement_files, "--key", offline_key_file)
    recovery = cluster.run_as("owner", "gate", "recover")
    shutil.move(offline_key_file, key_file)
    return recovery


@pytest.mark.parametrize(
    ("group", "is_key_offline"),
    [(f"{SITE}-gate", False), ("shard-0", False), ("shard-0", True)],
    ids=["key-adoption", "supersession", "offline-supersession"],
)
def test_successor_has_the_replica_keys_of_the_later_branch(cluster, tmp_path, group, is_key_offline):
    common_backup = take_backup(cluster, tmp_path / "common")
    cluster.run_as("owner", "roster", "revoke-certificate", "releaser")
    cluster.run_release()
    branch_backup = take_backup(cluster, tmp_path / "branch")
    restore_backup(cluster, common_backup)
    for member_id in range(3):
        cluster.run_as("owner", "roster", "rotate-key", "replica", "--member", member_id)
    archive = Owner(cluster.get_config("owner")).archive
    replicas = archive.read_chain().roster.replicas
    cluster.kill_nodes(*(gates := cluster.list_members(f"{SITE}-gate")))  # That unloads the deleted keys.
    restore_nodes(cluster, branch_backup, cluster.list_members(group))
    cluster.start_nodes(gates)

    if is_key_offline:
        recovery = recover_with_offline_key(cluster, tmp_path)
    else:
        recovery = cluster.run_as("owner", "gate", "recover")
    assert recovery["successor"] is not None
    successor_roster = archive.read_chain().roster
    assert successor_roster.replicas == replicas
    assert successor_roster.supersessions
    cluster.run_as("owner", "policy", "resume")
    cluster.run_as("owner", "roster", "rotate-key", "auditor")  # It succeeds once the shard stores it.


def test_owner_fetches_a_lost_key_rotation_from_the_model_log(cluster, tmp_path):
    backup_directory = take_backup(cluster, tmp_path / "backup")
    cluster.run_as("owner", "roster", "rotate-key", "owner")
    owner = Owner(cluster.get_config("owner"))
    owner_key = owner.archive.read_chain().roster.owner_key
    restore_backup(cluster, backup_directory)
    cluster.run_release()
    restore_nodes(
        cluster, backup_directory, [*cluster.list_members(f"{SITE}-gate"), *cluster.list_members("shard-0")]
    )
    assert owner.archive.read_chain().roster.owner_key != owner_key
    assert owner.recover_gate().successor is not None
    assert owner.archive.read_chain().roster.owner_key == owner_key


def test_recovery_needs_only_the_outbound_authority_of_the_auditor_directory(cluster, tmp_path):
    auditor_directory = cluster.get_config("auditor").with_suffix("")
    moved_directory = auditor_directory.rename(tmp_path / "moved-auditor")
    message = cluster.run_as("owner", "gate", "recover", expected_exit_code=75)["error"]["message"]
    assert "and the outbound ca_file that it names" in message

    auditor_directory.mkdir()
    shutil.copy(moved_directory / "outbound-ca.pem", auditor_directory)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is None


def test_dry_run_shows_the_cost_if_the_backup_has_a_retired_log_key(cluster, tmp_path):
    cluster.run_release(1)
    backup_directory = take_backup(cluster, tmp_path / "backup")
    cluster.run_as("owner", "roster", "rotate-key", "log")
    cluster.run_release(2)
    cluster.kill_nodes(*(shards := cluster.list_members("shard-0")))
    wait_until(
        lambda: all(
            release["status"] == "logged"
            for release in cluster.run_release(0, "--timeout", 2, expected_exit_code=75)["releases"]
        )
    )
    restore_nodes(cluster, backup_directory, cluster.list_members(f"{SITE}-gate"))
    cluster.start_nodes(shards)

    preview = cluster.run_as("owner", "gate", "recover", "--dry-run")["successor"]
    successor = cluster.run_as("owner", "gate", "recover")["successor"]
    assert successor["full_forfeit_reasons"] == []
    assert preview | {"cause": ""} == successor | {"cause": ""}
