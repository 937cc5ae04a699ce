"""Revocation of the releaser's, the auditor's and the owner's certificates under the same authority."""

import asyncio
import shutil
from pathlib import Path
from unittest.mock import patch

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.api.gate import GET_ROSTER
from egressgate.api.log import Empty
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.owner.signer import SignatureNeededError, Signer
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import TlsConfig, load_config
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from tests.support.cluster import RunningCluster, run_cli, wait_until

GATE = "site-0000-gate"
ROLES = ("releaser", "auditor", "owner")


def copy_tls_files(cluster: RunningCluster, role: str, output_directory: Path) -> TlsConfig:
    directory = shutil.copytree(cluster.get_config(role).parent / role / "tls", output_directory / role)
    return TlsConfig(
        ca_file=directory / "ca.pem",
        certificate_file=directory / "certificate.pem",
        key_file=directory / "key.pem",
    )


async def list_decisions(cluster: RunningCluster, http: HttpClient) -> list[str]:
    """Return each replica's decision on the certificate, once it is able to serve."""
    decisions = []
    for url in load_config(cluster.get_config("releaser"), ReleaserConfig).gate_urls:
        async with asyncio.timeout(60):
            while True:
                try:
                    await call_endpoint(http, url, GET_ROSTER, Empty(), 30)
                    decisions.append("accepted")
                except AuthorizationError as error:
                    decisions.append("revoked" if "revoked" in str(error) else str(error))
                except UnavailableError:
                    await asyncio.sleep(0.05)
                    continue
                break
    return decisions


async def wait_until_revoked(cluster: RunningCluster, http: HttpClient) -> None:
    """The command needs a majority only, so the last follower may apply the revocation after it returns."""
    async with asyncio.timeout(60):
        while await list_decisions(cluster, http) != ["revoked"] * 3:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


def assert_revoked(cluster: RunningCluster, tls: TlsConfig) -> None:
    async def check_replicas() -> None:
        async with create_internal_client(tls, ["gate"]) as http:
            await wait_until_revoked(cluster, http)

    asyncio.run(check_replicas())


def test_each_role_is_revoked_on_open_connections_and_after_a_restart(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    old_files = {role: copy_tls_files(cluster, role, tmp_path) for role in ROLES}

    async def revoke_role(role: str) -> None:
        async with create_internal_client(old_files[role], ["gate"]) as http:
            assert await list_decisions(cluster, http) == ["accepted"] * 3
            await asyncio.to_thread(cluster.run_as, "owner", "roster", "revoke-certificate", role)
            assert (await list_decisions(cluster, http)).count("revoked") >= 2
            await wait_until_revoked(cluster, http)

    for role in ROLES:
        asyncio.run(revoke_role(role))
    tls_directories = {role: cluster.get_config(role).parent / role / "tls" for role in ROLES}
    serials = {role: read_identity(path / "certificate.pem").serial for role, path in tls_directories.items()}
    cluster.run_as("owner", "roster", "rotate-key", "auditor")
    cluster.run_as("owner", "site", "renew-certificates")
    cluster.restart_nodes()
    for tls in old_files.values():
        assert_revoked(cluster, tls)

    cluster.run_release()
    report = cluster.run_as("auditor", "audit", "--export", tmp_path / "bundle")
    assert [change["description"] for change in report["policy_changes"][-4:]] == [
        *(f"Revoked the {role} certificates below serial {serials[role]}" for role in ROLES),
        "Changed the auditor keys",
    ]
    run_cli("verify", tmp_path / "bundle", "--trust", cluster.get_config("trust"))
    roster_text = run_cli("roster", "show", "--config", cluster.get_config("owner")).stdout
    assert f"The releaser's certificates below serial {serials['releaser']} are revoked." in roster_text


@pytest.mark.parametrize("is_mirror_lost", [False, True])
def test_revocation_survives_a_recovery(
    cluster: RunningCluster, tmp_path: Path, is_mirror_lost: bool
) -> None:
    old_tls = copy_tls_files(cluster, "releaser", tmp_path)
    cluster.run_as("owner", "roster", "revoke-certificate", "releaser")
    cluster.run_release()
    names = cluster.list_members(GATE) + (cluster.list_members("shard-0") if is_mirror_lost else [])
    cluster.erase_disks(*names)
    cluster.start_nodes(names)
    wait_until(lambda: any(cluster.read_metrics(name)["is_halted"] for name in cluster.list_members(GATE)))

    assert (cluster.run_as("owner", "gate", "recover")["successor"] is not None) == is_mirror_lost
    assert_revoked(cluster, old_tls)


def test_prepared_certificate_works_beside_the_old_one_until_the_revocation(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    old_tls = copy_tls_files(cluster, "releaser", tmp_path)
    assert cluster.run_as("owner", "roster", "revoke-certificate", "releaser", "--prepare")["index"] is None
    cluster.run_release()

    async def check_old_certificate() -> None:
        async with create_internal_client(old_tls, ["gate"]) as http:
            assert await list_decisions(cluster, http) == ["accepted"] * 3

    asyncio.run(check_old_certificate())
    new_tls = copy_tls_files(cluster, "releaser", tmp_path / "new")
    assert cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["is_resumed"]
    tls_directory = cluster.get_config("releaser").parent / "releaser" / "tls"
    assert (tls_directory / "key.pem").read_bytes() == new_tls.key_file.read_bytes()

    shutil.copytree(old_tls.key_file.parent, tls_directory, dirs_exist_ok=True)
    assert_revoked(cluster, old_tls)
    assert "revoked" in cluster.run_release(1, expected_exit_code=2)["error"]["message"]
    assert cluster.run_as("owner", "roster", "revoke-certificate", "releaser")["roster"]["epoch"] == 2
    cluster.run_release(1)


def test_open_release_client_loads_the_certificate_that_replaced_a_revoked_one(
    cluster: RunningCluster,
) -> None:
    async def revoke_between_requests() -> None:
        async with ReleaseClient.from_config_file(cluster.get_config("releaser")) as client:
            encoded_plan = await client.fetch_plan()
            await asyncio.to_thread(cluster.run_as, "owner", "roster", "revoke-certificate", "releaser")
            assert await client.fetch_plan() == encoded_plan

    asyncio.run(revoke_between_requests())


def test_restored_file_of_a_finished_revocation_is_not_resumed(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    editor.revoke_certificate("releaser", is_prepare_only=True)
    prepared_backup = (path := editor.organisation.log_directory / "pending-change.json").read_bytes()
    with patch.object(editor, "_install_keys", side_effect=InterruptedError), pytest.raises(InterruptedError):
        editor.revoke_certificate("releaser")
    submitted_backup = path.read_bytes()
    assert editor.revoke_certificate("releaser", is_resume=True).roster.epoch == 1
    for expected_epoch, backup in enumerate((prepared_backup, submitted_backup), start=2):
        path.write_bytes(backup)
        assert editor.revoke_certificate("releaser").roster.epoch == expected_epoch


def read_change_files(editor: RosterEditor) -> dict[Path, bytes]:
    directory = editor.organisation.directory
    paths = *directory.glob("log/pending-change.*"), directory / "owner/archive/rosters.json"
    return {path: path.read_bytes() for path in paths}


def restore_files(backup: dict[Path, bytes]) -> None:
    for path, data in backup.items():
        path.write_bytes(data)


def test_restored_unsigned_revocation_is_not_resumed_after_an_outage(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(Signer, "find_key", return_value=None), pytest.raises(SignatureNeededError):
        editor.revoke_certificate("releaser")
    backup = read_change_files(editor)
    editor.revoke_certificate("releaser")
    restore_files(backup)
    cluster.kill_nodes(*cluster.list_members(GATE))
    with pytest.raises(UnavailableError):
        RosterEditor(cluster.get_config("owner"), timeout_seconds=0.5).revoke_certificate("releaser")
    cluster.start_nodes(cluster.list_members(GATE))
    assert editor.revoke_certificate("releaser").roster.epoch == 2


def test_restored_file_of_a_finished_replacement_does_not_block_another(cluster: RunningCluster) -> None:
    editor, names = RosterEditor(cluster.get_config("owner")), cluster.list_members(GATE)
    cluster.kill_nodes(names[1])
    editor.replace_replica(1, is_prepare_only=True)
    backup = read_change_files(editor)
    editor.replace_replica(1)
    restore_files(backup)
    editor.get_chain()
    cluster.kill_nodes(names[2])
    editor = RosterEditor(cluster.get_config("owner"), timeout_seconds=1)
    roster = editor.replace_replica(2, is_prepare_only=True).roster
    assert [replica.serial > 0 for replica in roster.replicas] == [False, True, True]


def test_backup_of_an_interrupted_revocation_is_not_resumed(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(editor, "_install_keys", side_effect=InterruptedError), pytest.raises(InterruptedError):
        editor.revoke_certificate("releaser")
    backup = read_change_files(editor)
    assert editor.revoke_certificate("releaser", is_resume=True).is_resumed
    restore_files(backup)
    result = editor.revoke_certificate("releaser")
    assert (result.roster.epoch, result.is_resumed) == (2, False)


def test_restored_rotation_creates_another_replica_key_unless_it_is_resumed(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(editor, "_install_keys", side_effect=InterruptedError), pytest.raises(InterruptedError):
        editor.rotate_key("replica", 1)
    restore_files(backup := read_change_files(editor))
    assert editor.rotate_key("replica", 1, is_resume=True).roster.epoch == 1
    restore_files(backup)
    assert editor.rotate_key("replica", 1, is_prepare_only=True).roster.epoch == 2
    assert editor.rotate_key("replica", 1).roster.epoch == 2


def test_restored_rotation_does_not_replace_a_new_rotation(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(editor, "_install_keys", side_effect=InterruptedError), pytest.raises(InterruptedError):
        editor.rotate_key("replica", 1)
    backup = read_change_files(editor)
    first = editor.rotate_key("replica", 1, is_resume=True).roster
    restore_files(backup)
    second = editor.rotate_key("replica", 1).roster
    assert (first.epoch, second.epoch) == (1, 2) and first.replicas[1] != second.replicas[1]


@pytest.mark.parametrize("is_resume", [False, True])
def test_key_of_a_revocation_that_timed_out_is_kept_only_with_resume(
    cluster: RunningCluster, tmp_path: Path, is_resume: bool
) -> None:
    command = ("owner", "roster", "revoke-certificate", "releaser")
    cluster.run_as(*command, "--resume", expected_exit_code=2)
    cluster.kill_nodes(*cluster.list_members(GATE))
    assert "--resume" in cluster.run_as(*command, "--timeout", 1, expected_exit_code=75)["error"]["message"]
    tls = copy_tls_files(cluster, "releaser", tmp_path)
    cluster.start_nodes(cluster.list_members(GATE))
    result = cluster.run_as(*command, *["--resume"] * is_resume)
    assert (result["roster"]["epoch"], result["is_resumed"]) == (1, is_resume)
    current_tls = load_config(cluster.get_config("releaser"), ReleaserConfig).tls
    assert (current_tls.key_file.read_bytes() == tls.key_file.read_bytes()) == is_resume
    if not is_resume:
        assert_revoked(cluster, tls)
    cluster.run_release()


def test_disk_snapshot_of_an_interrupted_revocation_is_not_resumed(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(editor, "_remove_pending_change"):  # A snapshot restores the change times too.
        editor.revoke_certificate("releaser")
    assert editor.revoke_certificate("releaser").roster.epoch == 2


def test_interrupted_rotation_is_finished_after_a_successor(cluster: RunningCluster) -> None:
    editor = RosterEditor(cluster.get_config("owner"))
    with patch.object(editor, "_install_keys", side_effect=InterruptedError), pytest.raises(InterruptedError):
        editor.rotate_key("auditor")
    names = cluster.list_members(GATE) + cluster.list_members("shard-0")
    cluster.erase_disks(*names)
    cluster.start_nodes(names)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    assert editor.rotate_key("auditor", is_resume=True).is_resumed
    cluster.run_as("auditor", "audit")


def test_owner_credentials_are_replaced_at_their_configured_paths(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    config_file = cluster.get_config("owner")
    text = config_file.read_text().replace("certificate.pem", "owner.crt")
    for name in ("keys", "tls"):
        directory = (config_file.parent / "owner" / name).rename(tmp_path / f"external-{name}")
        text = text.replace(f'"owner/{name}', f'"{directory}')
    certificate_file = (directory / "certificate.pem").rename(directory / "owner.crt")
    config_file.write_text(text)
    shutil.copy(directory / "key.pem", (key_directory := tmp_path / "external-keys") / "tls.key")
    cluster.run_as("owner", "roster", "rotate-key", "owner")
    # Another site may sign with the retired key.
    assert {path.name for path in key_directory.iterdir()} == {"owner-0.key", "owner-1.key", "tls.key"}
    cluster.run_as("owner", "roster", "revoke-certificate", "owner")
    assert str(certificate_file) in cluster.run_as("owner", "site", "renew-certificates")["certificate_files"]
    cluster.run_as("owner", "policy", "pause")
