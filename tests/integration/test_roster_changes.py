"""Key rotation, replica replacement and witness changes, while releases run."""

import shutil
import signal
import tomllib

import pytest
import tomli_w

from egressgate.admin.roster_changes import RosterEditor
from egressgate.gate.config import GateConfig
from egressgate.owner.client import Owner
from egressgate.tlog.note import parse_note
from egressgate.tlog.policy import parse_policy
from egressgate.tlog.proof import parse_tlog_proof
from egressgate.transport.certificates import load_certificates
from egressgate.transport.config import load_config
from tests.support.cluster import run_cli, wait_until
from tests.support.release_load import LOAD_PLAN, run_release_load

GATE = "site-0000-gate"


@pytest.fixture
def loaded_cluster(create_cluster):
    return create_cluster(plan=LOAD_PLAN)


def list_key_files(directory):
    return {path.read_text() for path in directory.rglob("*.key")}


def wait_until_ready(cluster, name):
    wait_until(lambda: cluster.read_metrics(name)["ready"])


def test_every_key_rotates_under_load_and_old_proofs_verify(loaded_cluster, tmp_path):
    cluster = loaded_cluster
    site_directory = cluster.get_config("owner").parent
    old_keys = list_key_files(site_directory)
    with run_release_load(cluster) as load:
        index, _ = next(iter(load.releases.values()))
        cluster.run_as("auditor", "audit", "show", index, "--proof", tmp_path / "proof")
        cluster.run_as("auditor", "audit", "--export", tmp_path / "old-bundle")
        for arguments in [("replica", "--member", member) for member in range(3)] + [
            ("log",),
            ("auditor",),
            ("owner",),
        ]:
            cluster.run_as("owner", "roster", "rotate-key", *arguments)
            load.wait_for_progress()
        cluster.run_as("owner", "policy", "set-budget", "--lookback-days", 40)

    assert not old_keys & list_key_files(site_directory)
    run_cli("verify", tmp_path / "old-bundle", "--trust", cluster.get_config("trust"))
    old_policy = run_cli(
        "roster", "show", "--epoch", 0, "--policy", "--config", cluster.get_config("owner")
    ).stdout
    checkpoint = parse_note(parse_tlog_proof((tmp_path / "proof").read_bytes()).checkpoint_note)
    assert parse_policy(old_policy.encode()).verify_checkpoint(checkpoint).size > index
    cluster.restart_nodes()
    assert cluster.run_as("auditor", "audit")["ok"]


def test_replacement_takes_over_from_a_lost_leader_under_load(loaded_cluster):
    cluster = loaded_cluster
    with run_release_load(cluster) as load:
        lost = cluster.wait_for_leader(GATE)
        cluster.kill_nodes(lost.name)
        shutil.rmtree(lost.config_file.parent)
        result = cluster.run_as("owner", "roster", "replace-replica", lost.name[-1])
        assert result["roster"]["replicas"][int(lost.name[-1])]["serial"] > 0
        cluster.start_nodes([lost.name])
        wait_until_ready(cluster, lost.name)

        # From here on, no quorum exists without the replacement's vote and cosignature.
        other = next(name for name in cluster.list_members(GATE) if name != lost.name)
        cluster.kill_nodes(other)
        load.wait_for_progress()
        cluster.start_nodes([other])


def test_replaced_replica_cannot_rejoin(cluster):
    node = cluster.get_node(f"{GATE}-1")
    cluster.kill_nodes(node.name)
    cluster.run_as("owner", "roster", "replace-replica", 1)
    directory = node.config_file.parent
    shutil.rmtree(directory)
    directory.with_name("gate-1.replaced-1").rename(directory)
    cluster.start_nodes([node.name])
    cluster.kill_nodes(f"{GATE}-2")
    result = cluster.run_release(0, "--timeout", 5, expected_exit_code=75)
    assert all(release["status"] == "pending" for release in result.get("releases", []))
    assert cluster.read_metrics(f"{GATE}-0")["peers_connected"] == 0


def test_replacement_restores_a_quorum_and_the_command_resumes(cluster):
    cluster.run_release()
    cluster.erase_disks(f"{GATE}-2")
    rebooted = cluster.get_node(f"{GATE}-1")
    cluster.kill_nodes(rebooted.name)
    shutil.rmtree(rebooted.runtime_dir)
    cluster.start_nodes([rebooted.name])

    cluster.run_as("owner", "roster", "replace-replica", 2, "--timeout", 3, expected_exit_code=75)
    error = cluster.run_as("owner", "roster", "rotate-key", "log", "--timeout", 2, expected_exit_code=2)[
        "error"
    ]
    assert "replace-replica 2" in error["message"]
    cluster.start_nodes([f"{GATE}-2"])
    assert cluster.run_as("owner", "roster", "replace-replica", 2, "--resume")["is_resumed"]
    assert cluster.run_release()["releases"][0]["duplicate"]
    assert cluster.run_release(1)["releases"][0]["status"] == "delivered"


@pytest.mark.parametrize("member_ids", [(3, 4), (4, 3)])
def test_two_replacements_restore_a_quorum_of_five_replicas(create_cluster, member_ids):
    cluster = create_cluster(replica_count=5)
    cluster.run_release()
    cluster.erase_disks(*(names := [f"{GATE}-3", f"{GATE}-4"]))
    rebooted = cluster.get_node(f"{GATE}-2")
    cluster.kill_nodes(rebooted.name)
    shutil.rmtree(rebooted.runtime_dir)
    cluster.start_nodes([rebooted.name])

    for member_id in (3, 4):
        cluster.run_as("owner", "roster", "replace-replica", member_id, "--timeout", 3, expected_exit_code=75)
    cluster.start_nodes(names)
    epoch = 0
    for member_id in member_ids:
        # A request that timed out can commit by itself, so the first resume may log the second roster.
        if epoch < 2:
            error = cluster.run_as("owner", "roster", "rotate-key", "log", expected_exit_code=2)["error"]
            assert "is unfinished" in error["message"]
        result = cluster.run_as("owner", "roster", "replace-replica", member_id, "--resume")
        assert result["roster"]["replicas"][member_id]["serial"] > 0
        roster = Owner(cluster.get_config("owner")).archive.read_chain().roster
        epoch = roster.epoch
    assert (epoch, [each.serial > 0 for each in roster.replicas]) == (2, [False] * 3 + [True] * 2)
    # From here on, no quorum exists without the votes and cosignatures of both replacements.
    for name in cluster.list_members(GATE):
        wait_until_ready(cluster, name)
    cluster.kill_nodes(f"{GATE}-0", f"{GATE}-1")
    assert cluster.run_release(1)["releases"][0]["status"] == "delivered"


@pytest.mark.parametrize("is_during_resume", [False, True])
def test_second_replacement_resumes_after_the_first_commits_by_itself(
    create_cluster, monkeypatch, is_during_resume
):
    cluster = create_cluster(replica_count=5)
    cluster.run_release()
    cluster.erase_disks(*(names := [f"{GATE}-3", f"{GATE}-4"]))
    editor = RosterEditor(config_file := cluster.get_config("owner"))
    first_roster, _ = (editor.replace_replica(member_id, is_prepare_only=True).roster for member_id in (3, 4))
    cluster.start_nodes(names)
    owner_key, prepare_change = editor.get_chain().roster.owner_key, editor._prepare_change

    async def commit_first_roster(session):
        await session.submit_roster(*session.signer.sign_statements([first_roster], owner_key))

    async def prepare_and_commit_first_roster(session, *arguments):
        result = await prepare_change(session, *arguments)
        await commit_first_roster(session)
        return result

    if is_during_resume:
        monkeypatch.setattr(editor, "_prepare_change", prepare_and_commit_first_roster)
    else:
        Owner(config_file).run_operation(commit_first_roster)
        error = cluster.run_as("owner", "roster", "rotate-key", "log", expected_exit_code=2)["error"]
        assert "`roster replace-replica 4` is unfinished" in error["message"]
    roster = editor.replace_replica(4, is_resume=True).roster
    assert (roster.epoch, [each.serial > 0 for each in roster.replicas]) == (2, [False] * 3 + [True] * 2)
    assert cluster.run_as("owner", "roster", "replace-replica", 3, "--resume")["roster"]["epoch"] == 1
    assert editor.cancel_change() is None


def test_each_of_two_replacements_resumes_after_an_outage_of_the_shard(create_cluster):
    cluster = create_cluster(replica_count=5)
    cluster.run_release()
    cluster.erase_disks(*(names := [f"{GATE}-3", f"{GATE}-4"]))
    cluster.kill_nodes(*(shard_names := cluster.list_members("shard-0")))
    for member_id in (3, 4):
        cluster.run_as("owner", "roster", "replace-replica", member_id, "--timeout", 6, expected_exit_code=75)
    cluster.start_nodes([*names, *shard_names])
    for member_id in (3, 4):
        result = cluster.run_as("owner", "roster", "replace-replica", member_id, "--resume")
    assert result["roster"]["epoch"] == 2
    cluster.run_as("owner", "roster", "rotate-key", "log")


def test_replacement_keeps_edited_settings_and_uses_the_new_keys(cluster, tmp_path):
    config_file = cluster.get_node(name := f"{GATE}-1").config_file
    cluster.kill_nodes(name)
    edited_texts = {
        path: f"{line}\n{path.read_text()}"
        for path, line in (
            (config_file, 'noise_sampler = "native"  # Approved.'),
            (config_file.with_name("outbound-ca.pem"), "# The proxy's authority"),
        )
    }
    for path, text in edited_texts.items():
        path.write_text(text)
    cluster.run_as("owner", "roster", "replace-replica", 1)
    assert {path: path.read_text() for path in edited_texts} == edited_texts

    config_file.write_text(edited_texts[config_file].replace('"keys"', f'"{tmp_path}"'))
    assert load_config(config_file, GateConfig).key_directory == tmp_path
    cluster.run_as("owner", "roster", "replace-replica", 1)
    config = load_config(config_file, GateConfig)
    assert (config.noise_sampler, config.key_directory) == ("native", config_file.parent / "keys")
    cluster.start_nodes([name])
    wait_until_ready(cluster, name)


def test_running_replica_is_not_replaced(cluster):
    error = cluster.run_as("owner", "roster", "replace-replica", 0, expected_exit_code=2)["error"]
    assert "in use" in error["message"]
    assert cluster.run_as("owner", "roster", "show")["epoch"] == 0


def test_model_log_keys_and_replicas_change_between_merges(cluster):
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "before")
    cluster.run_as("auditor", "audit")
    for arguments in (("log",), ("owner",), ("replica", "--member", 0)):
        cluster.run_as("operator", "roster", "rotate-key", *arguments)
    cluster.erase_disks("model-log-1")
    cluster.run_as("operator", "roster", "replace-replica", 1)
    cluster.start_nodes(["model-log-1"])
    wait_until_ready(cluster, "model-log-1")
    cluster.kill_nodes("model-log-2")

    cluster.run_release(1)
    cluster.run_as("operator", "model", "merge", "--label", "after")
    releases = cluster.run_as("auditor", "audit")["releases"]
    assert [release["model_version"] for release in releases] == [1, 1, 2, 2]


def test_witness_set_that_cannot_exclude_a_fork_is_refused(cluster, tmp_path):
    text = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    (tmp_path / "witnesses.toml").write_text(tomli_w.dumps(tomllib.loads(text) | {"threshold": 2}))
    result = cluster.run_as(
        "owner", "roster", "set-witnesses", tmp_path / "witnesses.toml", expected_exit_code=2
    )
    assert "cannot exclude a fork" in result["error"]["message"]
    assert cluster.run_as("owner", "roster", "cancel") == {"cancelled": None}


def test_certificates_renew_and_nodes_restart_in_turn_under_load(loaded_cluster):
    cluster = loaded_cluster
    with run_release_load(cluster) as load:
        certificate_file = cluster.get_config("owner").parent / "gate-0" / "tls" / "certificate.pem"
        old_serial = load_certificates(certificate_file)[0].serial_number
        cluster.run_as("owner", "site", "renew-certificates")
        cluster.run_as("operator", "vendor", "renew-certificates")
        expiry = load_certificates(certificate_file)[0].not_valid_after_utc.timestamp()
        assert load_certificates(certificate_file)[0].serial_number != old_serial
        for node in cluster.nodes:
            cluster.signal_node(node.name, signal.SIGHUP)
        wait_until(
            lambda: cluster.read_metrics(f"{GATE}-0")["certificate_expiry_timestamp_seconds"] == expiry
        )

        for node in cluster.nodes:
            cluster.signal_node(node.name, signal.SIGTERM)
            cluster.start_nodes([node.name])
            wait_until_ready(cluster, node.name)
            load.wait_for_progress()


def test_new_authority_revokes_a_leaked_releaser_certificate(cluster, tmp_path):
    site_directory = cluster.get_config("owner").parent
    shutil.copytree(site_directory / "releaser", tmp_path / "leaked")
    cluster.run_as("owner", "site", "renew-certificates", "--new-authority")
    cluster.restart_nodes()
    cluster.run_release()

    for name in ("certificate.pem", "key.pem"):
        shutil.copy(tmp_path / "leaked" / "tls" / name, site_directory / "releaser" / "tls")
    assert cluster.run_release(1, expected_exit_code=2)["error"]["code"] == "forbidden"
    assert len(cluster.run_as("auditor", "audit")["releases"]) == 2
