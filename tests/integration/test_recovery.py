"""`egressgate gate recover`, after every replica of a gate lost data."""

import datetime
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.errors import RefusedError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.owner.client import Owner
from tests.support.cluster import TODAY, run_cli, wait_until

GATE = "site-0000-gate"


def erase_gate(cluster):
    members = cluster.list_members(GATE)
    cluster.erase_disks(*members)
    cluster.start_nodes(members)
    wait_until(lambda: any(cluster.read_metrics(name)["is_halted"] for name in members))


def back_up_gate(cluster, backup_directory, stopped_names=()):
    """Copy the data directory of every replica, and return their names. Also start `stopped_names`."""
    members = [node for node in cluster.get_status() if node.group == GATE]
    names = [node.name for node in members]
    cluster.kill_nodes(*names)
    for node in members:
        shutil.copytree(node.data_dir, backup_directory / node.name)
    cluster.start_nodes([*names, *stopped_names])
    return names


def restore_gate(cluster, backup_directory):
    cluster.erase_disks(*cluster.list_members(GATE))
    for node in cluster.get_status():
        if node.group == GATE:
            shutil.copytree(backup_directory / node.name, node.data_dir)


def wait_for_mirror(cluster):
    def is_mirror_complete():
        metrics = cluster.read_metrics(cluster.wait_for_leader(GATE).name)
        return metrics["log_delivered_size"] == metrics["log_size"]

    wait_until(is_mirror_complete)


@pytest.mark.parametrize("is_closed_before_loss", [False, True])
def test_site_with_a_successor_exports_its_final_evidence(cluster, tmp_path, is_closed_before_loss):
    cluster.run_release(1)
    cluster.kill_nodes(*(shards := cluster.list_members("shard-0")))
    if is_closed_before_loss:
        Owner(cluster.get_config("owner")).close_site()
    else:
        cluster.run_release(0, "--timeout", 2, expected_exit_code=75)
        cluster.run_as("auditor", "audit", expected_exit_code=None)
    erase_gate(cluster)
    cluster.start_nodes(shards)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    cluster.run_as("owner", "site", "close", "--confirm", "site-0000", "--export", tmp_path / "bundle")
    assert (tmp_path / "bundle").exists()


def test_waiting_command_releases_the_lock_once_the_gate_halts(cluster):
    owner = Owner(cluster.get_config("owner"), timeout_seconds=150)
    owner.pause_releases()
    wait_for_mirror(cluster)
    command_count = len(owner.archive.list_commands(0))
    cluster.kill_nodes(*(witnesses := [f"witness-{index}" for index in range(4)]))
    with ThreadPoolExecutor() as executor:
        resume = executor.submit(owner.resume_releases)
        wait_until(lambda: len(owner.archive.list_commands(0)) > command_count)
        cluster.erase_disks(*(members := cluster.list_members(GATE)))
        cluster.start_nodes([*witnesses, *members])
        assert cluster.run_as("owner", "gate", "recover")["successor"] is None
        assert isinstance(resume.exception(), UnavailableError)
    assert owner.get_policy().is_paused


def test_healthy_gate_is_unchanged(cluster):
    cluster.run_release()
    assert cluster.run_as("owner", "gate", "recover") == {"refilled_count": 0, "successor": None}
    assert cluster.run_as("auditor", "audit")["generation"] == 0


def test_complete_mirror_refills_the_log_and_nothing_is_forfeited(cluster):
    first = cluster.run_release()["releases"]
    cluster.run_as("owner", "roster", "rotate-key", "log")
    cluster.run_as("owner", "roster", "rotate-key", "replica", "--member", 0)
    cluster.run_as("owner", "roster", "rotate-key", "replica", "--member", 1)
    wait_for_mirror(cluster)
    spent = cluster.run_as("auditor", "audit")["periods"][0]["rho_spent"]
    erase_gate(cluster)
    assert (
        "gate recover"
        in cluster.run_as("owner", "policy", "set-budget", "--epsilon", 9, expected_exit_code=75)["error"][
            "message"
        ]
    )

    recovery = cluster.run_as("owner", "gate", "recover")
    assert recovery["refilled_count"] > 0 and recovery["successor"] is None
    assert cluster.run_release()["releases"] == [release | {"duplicate": True} for release in first]
    cluster.run_release(1)
    assert cluster.run_as("auditor", "audit")["periods"][0]["rho_spent"] == 2 * spent


def test_restored_backup_of_every_replica_refunds_nothing(cluster, tmp_path):
    names = back_up_gate(cluster, tmp_path)
    first = cluster.run_release()["releases"]
    restore_gate(cluster, tmp_path)
    cluster.start_nodes(names)

    cluster.run_release(0, "--timeout", 5, expected_exit_code=75)
    assert cluster.run_as("owner", "gate", "recover")["refilled_count"] == 2
    assert cluster.run_release()["releases"] == [release | {"duplicate": True} for release in first]


@pytest.fixture
def cluster_without_shard(cluster):
    cluster.run_release(2)
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    return cluster


def lose_undelivered_entries(cluster):
    erase_gate(cluster)
    cluster.start_nodes(cluster.list_members("shard-0"))


def test_override_cannot_undo_a_pause_that_a_restored_gate_lost(cluster_without_shard, tmp_path):
    cluster = cluster_without_shard
    names = back_up_gate(cluster, tmp_path)
    cluster.run_as("owner", "policy", "pause")
    restore_gate(cluster, tmp_path)
    cluster.kill_nodes(*(node.name for node in cluster.get_status() if node.role == "witness"))
    cluster.start_nodes([*names, *cluster.list_members("shard-0")])

    editor = RosterEditor(cluster.get_config("owner"))
    with pytest.raises(RefusedError, match=r"lost commands.*00000003\.json"):
        editor.set_witnesses(editor.get_chain().roster.witnesses, 4, is_override=True)
    assert len(editor.get_chain().notes) == 1


def test_recovery_keeps_a_pause_that_only_the_archive_holds(cluster_without_shard, tmp_path):
    cluster = cluster_without_shard
    nodes = [node for node in cluster.get_status() if node.group == GATE or node.role == "witness"]
    cluster.kill_nodes(*(names := [node.name for node in nodes]))
    for node in nodes:
        shutil.copytree(node.data_dir, tmp_path / node.name)
    cluster.start_nodes(names)
    owner = Owner(cluster.get_config("owner"))
    wait_until(lambda: owner.pause_releases().acknowledgement)
    cluster.erase_disks(*names)
    for node in nodes:
        shutil.copytree(tmp_path / node.name, node.data_dir)
    cluster.start_nodes([*names, *cluster.list_members("shard-0")])

    assert "the owner's archive" in cluster.run_as("owner", "gate", "recover")["successor"]["cause"]
    assert owner.get_policy().is_paused


def test_lost_night_costs_at_most_two_and_the_next_day_is_released(cluster):
    cluster.run_as("owner", "policy", "set-budget", "--lookback-days", 2)
    cluster.run_release(2)
    night_rho = cluster.run_as("auditor", "audit")["periods"][0]["rho_spent"]
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    assert cluster.run_release(1, "--timeout", 2, expected_exit_code=75)["releases"][0]["status"] == "logged"
    lose_undelivered_entries(cluster)

    preview = cluster.run_as("owner", "gate", "recover", "--dry-run")["successor"]
    assert night_rho <= preview["forfeited_rho"] <= 2 * night_rho
    assert cluster.run_as("owner", "policy", "show")["halt_reason"]
    assert (
        cluster.run_as("owner", "gate", "recover")["successor"]["forfeited_rho"] == preview["forfeited_rho"]
    )
    cluster.run_as("owner", "policy", "resume")
    run_cli("cluster", "clock", "2030-02-16T12:00:00Z", "--dir", cluster.directory)
    cluster.run_release(-1)
    assert cluster.run_as("operator", "model", "merge", "--label", "after-recovery")["release_count"] == 4
    assert cluster.run_as("auditor", "audit")["generation"] == 1


def test_successor_forfeits_the_period_and_keeps_the_lost_policy(cluster_without_shard):
    cluster = cluster_without_shard
    assert cluster.run_release(1, "--timeout", 2, expected_exit_code=75)["releases"][0]["status"] == "logged"
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "5e5")
    cluster.run_as("owner", "policy", "withdraw", "--query", "tasks", "--timeout", 3, expected_exit_code=75)
    cluster.run_as("owner", "policy", "pause")
    lose_undelivered_entries(cluster)

    text = run_cli("gate", "recover", "--config", cluster.get_config("owner")).stdout
    assert "6 witnessed entries are lost" in text
    assert "all remaining budget until 2030-04-01" in text
    policy = cluster.run_as("owner", "policy", "show")
    assert (policy["is_paused"], policy["budget"]["epsilon"]) == (True, "5e5")
    assert policy["origin"].endswith("/1")

    cluster.run_as("owner", "policy", "resume")
    assert {release["status"] for release in cluster.run_release(1, expected_exit_code=3)["releases"]} == {
        "refused"
    }
    run_cli("cluster", "clock", "2030-04-02T00:00:00Z", "--dir", cluster.directory)
    cluster.run_release(-45)
    cluster.run_as("operator", "model", "merge", "--label", "after-recovery")
    releases = cluster.run_as("auditor", "audit")["releases"]
    outcomes = [(row["generation"], row["query"], row["exclusion_reason"]) for row in releases]
    assert outcomes == [
        (0, "tasks", "withdrawn"),
        (0, "accepted-by-clause", "withdrawn"),
        (1, "tasks", None),
        (1, "accepted-by-clause", None),
    ]


@pytest.mark.parametrize("has_archived_copy", [True, False])
def test_successor_repeats_a_withdrawal_that_the_backup_holds_unwitnessed(
    cluster, tmp_path, has_archived_copy
):
    # The successor repeats this withdrawal too, and must not extend it to the next day's window.
    cluster.run_as("owner", "policy", "withdraw", "--from", TODAY)
    run_cli("cluster", "clock", "2030-02-16T12:00:00Z", "--dir", cluster.directory)
    cluster.run_release(-1)
    witnesses = [node.name for node in cluster.get_status() if node.role == "witness"]
    cluster.kill_nodes(*witnesses, *cluster.list_members("shard-0"))
    cluster.run_as("owner", "policy", "withdraw", "--query", "tasks", "--timeout", 3, expected_exit_code=75)
    names = back_up_gate(cluster, tmp_path, witnesses)
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "5e5")
    restore_gate(cluster, tmp_path)
    cluster.start_nodes([*names, *cluster.list_members("shard-0")])
    if not has_archived_copy:
        (cluster.get_config("owner").parent / "owner/archive/commands/0/00000004.json").unlink()

    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    merge = cluster.run_as("operator", "model", "merge", "--label", "after-recovery")
    assert (merge["release_count"], merge["exclusion_counts"]) == (0, {"withdrawn": 2})
    withdrawals = [
        copy.command.action
        for copy in Owner(cluster.get_config("owner")).archive.list_commands(1)
        if isinstance(copy.command.action, Withdraw)
    ]
    next_day = TODAY + datetime.timedelta(days=1)
    assert set(withdrawals) == {
        Withdraw(first_window=TODAY, last_window=TODAY),
        Withdraw(last_window=next_day, queries=("tasks",)),
        Withdraw(last_window=next_day),
    }
    assert cluster.run_as("auditor", "audit")["generation"] == 1


def test_shorter_period_that_was_pending_does_not_shorten_the_forfeit(cluster_without_shard):
    cluster = cluster_without_shard
    cluster.run_as("owner", "policy", "set-budget", "--period", "week", "--yes")
    lose_undelivered_entries(cluster)

    assert cluster.run_as("owner", "gate", "recover")["successor"]["forfeited_until"].startswith("2030-04-01")
    assert cluster.run_as("owner", "policy", "show")["next_budget"] is None


def test_successor_follows_a_roster_change_that_the_gate_lost(cluster_without_shard):
    cluster = cluster_without_shard
    for kind in ("owner", "log"):
        result = cluster.run_as("owner", "roster", "rotate-key", kind, "--timeout", 10, expected_exit_code=75)
        assert "in force at the gate" in result["error"]["message"]
    lose_undelivered_entries(cluster)

    assert cluster.run_as("owner", "gate", "recover")["successor"]["origin"].endswith("/1")
    cluster.run_as("owner", "roster", "rotate-key", "log")
    assert cluster.run_as("auditor", "audit")["generation"] == 1


def test_restart_reports_a_halted_gate_and_leaves_it_running_for_recovery(cluster):
    cluster.run_release()
    cluster.erase_disks(*cluster.list_members(GATE))
    assert (
        "gate recover" in run_cli("cluster", "up", "--dir", cluster.directory, expected_exit_code=75).stderr
    )
    assert cluster.run_as("owner", "gate", "recover")["successor"] is None


def test_unreachable_mirror_forfeits_nothing(cluster_without_shard):
    cluster = cluster_without_shard
    erase_gate(cluster)
    cluster.run_as("owner", "gate", "recover", "--timeout", 3, expected_exit_code=75)
    cluster.start_nodes(cluster.list_members("shard-0"))
    assert cluster.run_as("owner", "gate", "recover")["successor"] is None


def test_halted_model_log_continues_from_one_replicas_backup(cluster, tmp_path):
    cluster.run_release(1)
    leader = cluster.wait_for_leader("model-log")
    version = cluster.run_as("operator", "model", "merge", "--label", "first")
    members = cluster.list_members("model-log")
    cluster.kill_nodes(*members)
    shutil.copytree(leader.data_dir, tmp_path / "backup")
    cluster.erase_disks(*members)
    cluster.start_nodes(members)
    wait_until(lambda: any(cluster.read_metrics(name)["is_halted"] for name in members))

    cluster.erase_disks(*members)
    shutil.copytree(tmp_path / "backup", leader.data_dir)
    cluster.start_nodes(members)
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == version["model_sha256"]
    cluster.run_release()
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2


def test_gate_whose_last_copy_is_damaged_halts_and_is_refilled(cluster):
    original = cluster.run_release()["releases"]
    cluster.run_release(1)
    members = cluster.list_members(GATE)
    last_replica = cluster.wait_for_leader(GATE)
    cluster.kill_nodes(*members)
    cluster.erase_disks(*(name for name in members if name != last_replica.name))
    log_file = last_replica.data_dir / "raft.log"
    content = bytearray(log_file.read_bytes())
    content[content.index(b'"window"')] ^= 4  # In the first release.
    log_file.write_bytes(content)
    cluster.start_nodes(members)
    wait_until(lambda: any(cluster.read_metrics(name)["is_halted"] for name in members))

    assert cluster.run_as("owner", "gate", "recover")["successor"] is None
    repeated = cluster.run_release()["releases"]
    assert [each["values"] for each in repeated] == [each["values"] for each in original]
    assert all(each["duplicate"] for each in repeated)
    (copy_file,) = last_replica.data_dir.glob("raft.log.damaged-*")
    assert copy_file.read_bytes() == content


def test_dry_run_is_unfinished_until_an_emptied_gate_is_recovered(cluster):
    erase_gate(cluster)
    cluster.run_release(0, "--dry-run", "--timeout", 3, expected_exit_code=75)
