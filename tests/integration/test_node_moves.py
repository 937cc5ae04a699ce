"""Moves of nodes whose clients know their addresses, and the guards against two copies of one node."""

from pathlib import Path

from egressgate.cluster.local import DEFAULT_PLAN
from tests.support.cluster import SITE, run_cli, wait_until
from tests.support.machines import allocate_addresses, provision_machines
from tests.support.release_load import LOAD_PLAN, run_release_load


def test_site_releases_audits_and_pauses_after_its_replicas_and_witness_move(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [LOAD_PLAN]) as cluster:
        cluster.restart_nodes()
        leader = cluster.wait_for_leader(f"{SITE}-gate").name
        with run_release_load(cluster) as load:
            assert not cluster.move_node(leader, 25)["needs_roster_update"]
            cluster.wait_until_ready()
            load.wait_for_progress()
            assert cluster.move_node(f"{SITE}-witness", 26)["needs_roster_update"]
            for _ in range(2):
                assert cluster.run_as("owner", "node", "update-roster")["epoch"] == 1

        for machine_number, name in enumerate(set(cluster.list_members(f"{SITE}-gate")) - {leader}, 27):
            cluster.move_node(name, machine_number)
            cluster.wait_until_ready()
        cluster.run_as("owner", "site", "doctor")
        assert cluster.run_as("owner", "policy", "pause")["proof"] is not None
        cluster.run_release(30, expected_exit_code=3)
        assert cluster.run_as("auditor", "audit")["warnings"] == []


def test_new_leader_that_cannot_reach_the_moved_witness_accepts_only_its_new_url(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        cluster.move_node(f"{SITE}-witness", 26)
        cluster.kill_nodes(cluster.wait_for_leader(f"{SITE}-gate").name)

        cluster.run_as("owner", "roster", "rotate-key", "auditor", "--timeout", 5, expected_exit_code=75)
        cluster.run_as("owner", "roster", "cancel")
        assert cluster.run_as("owner", "node", "update-roster")["epoch"] == 1
        cluster.start_nodes(cluster.list_members(f"{SITE}-gate"))
        cluster.run_release(1)
        cluster.wait_until_ready()
        assert cluster.run_as("auditor", "audit")["warnings"] == []


def test_gate_that_lost_entries_accepts_the_new_url_of_its_witness_only_after_a_refill(
    tmp_path: Path,
) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        cluster.move_node(f"{SITE}-witness", 26)
        cluster.erase_disks(*cluster.list_members(f"{SITE}-gate"))
        cluster.start_nodes(cluster.list_members(f"{SITE}-gate"))

        result = cluster.run_as("owner", "node", "update-roster", expected_exit_code=3)
        assert "gate recover" in result["error"]["message"]
        # It refills the log, and then waits for the witness at the old URL.
        cluster.run_as("owner", "gate", "recover", "--timeout", 10, expected_exit_code=75)
        cluster.run_as("owner", "node", "update-roster")
        cluster.run_release(1)

        cluster.erase_disks(*cluster.list_members(f"{SITE}-gate"))  # The bootstrap file has the old URL.
        cluster.start_nodes(cluster.list_members(f"{SITE}-gate"))
        cluster.run_as("owner", "gate", "recover")
        cluster.run_release(2)
        assert len(cluster.run_as("auditor", "audit")["releases"]) == 6


def test_model_log_without_a_public_url_follows_its_witnesses_and_mirror(tmp_path: Path) -> None:
    with provision_machines(tmp_path, []) as cluster:
        cluster.restart_nodes()
        for name in ("witness-0", "witness-1", "shard-0-0"):
            assert cluster.move_node(name, 15)["needs_roster_update"]
            roster = cluster.run_as("operator", "node", "update-roster")
            assert cluster.get_node(name).url in str(roster)
        cluster.run_as("operator", "roster", "rotate-key", "owner")


def test_audit_is_proven_when_the_model_log_leader_has_an_address_that_the_site_lacks(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        cluster.move_node("model-log-0", 15, "--allow-direct-sites")

        def elect_moved_replica() -> bool:
            cluster.wait_until_ready()
            if (leader := cluster.wait_for_leader("model-log").name) != "model-log-0":
                cluster.kill_nodes(leader)
                cluster.wait_for_leader("model-log")
                cluster.start_nodes([leader])
            return leader == "model-log-0"

        wait_until(elect_moved_replica)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        assert [row["model_version"] for row in cluster.run_as("auditor", "audit")["releases"]] == [1, 1]


def test_witness_moves_only_once_its_old_copy_cannot_run(tmp_path: Path) -> None:
    with provision_machines(tmp_path, []) as cluster:
        cluster.restart_nodes()
        old_config = cluster.get_node("witness-0").config_file
        move = ("operator", "node", "move", "witness-0", allocate_addresses(16)[0].format_socket(0))

        assert "in use" in run_cli("node", "retire", "--config", old_config, expected_exit_code=2).stderr
        unused_copy = tmp_path / "vendor/witness-0/node.toml"
        assert (
            "does not run from"
            in run_cli("node", "retire", "--config", unused_copy, expected_exit_code=2).stderr
        )
        cluster.run_as(*move, expected_exit_code=2)
        cluster.run_as(*move, "--disk-destroyed", expected_exit_code=3)
        cluster.run_as(*move, "--retired", cluster.retire_node("shard-0-0"), expected_exit_code=3)

        code = cluster.retire_node("witness-0")
        cluster.move_node("witness-0", 15)
        assert "key_file" in run_cli("witness", "serve", "--config", old_config, expected_exit_code=2).stderr
        cluster.run_as(*move, "--retired", code, expected_exit_code=3)
