"""Open bugs that follow a restore. Each test asserts the promised behaviour, and is expected to fail."""

from egressgate.owner.client import Owner
from egressgate.transport.config import load_signing_keys
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.simulation.outcome import ViolationError
from tests.simulation.test_restored_groups import SITE_GROUPS, list_sent_digests
from tests.simulation.test_superseded_shard import SUPERSEDED_SHARD_STEPS, read_former_mirror
from tests.support.known_issues import BrokenPromiseError, mark_known_issue, require_promise


@mark_known_issue("no source of `gate recover` has the release")
@run_check_after(f"deploy node-backup; backup a; release 0; restore a {SITE_GROUPS}; recover")
def test_recovered_gate_noises_no_window_that_no_source_holds(simulation: Simulation) -> None:
    assert len(list_sent_digests(simulation, "tasks")) == 1
    actions.release_window(simulation, "0")
    digests = list_sent_digests(simulation, "tasks")
    require_promise(len(digests) == 1, f"{len(digests)} payloads of one window and query were sent")


def check_recovered_spend(simulation: Simulation) -> None:
    sent_rho = compute_sent_rho(simulation)
    assert sent_rho > 0
    assert actions.recover_gate(simulation).exit_code == 0
    try:
        check_lifetime_spend(simulation, sent_rho)
    except ViolationError as error:
        assert "spend-omitted" in str(error)
        raise BrokenPromiseError(error) from error


@mark_known_issue("no source of `gate recover` has the release")
@run_check_after(f"deploy node-backup; backup a; release 0; restore a {SITE_GROUPS}")
def test_recovery_counts_a_branch_that_no_source_holds(simulation: Simulation) -> None:
    check_recovered_spend(simulation)


@mark_known_issue("witnesses hold only a size and a root, and no source has the higher budget")
@run_check_after("backup a; budget 12 quarter; release 2; release 4; restore a gate shard-0 owner")
def test_recovery_counts_the_spend_under_a_lost_budget(simulation: Simulation) -> None:
    check_recovered_spend(simulation)


@mark_known_issue("a disk snapshot has no restore record, so the gate does not wait for the owner's archive")
@run_check_after("backup a; down witnesses; pause; restore a gate; up")
def test_restore_of_disk_snapshots_keeps_an_unwitnessed_stop(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("stop")[0].is_confirmed
    actions.release_window(simulation, "0")
    require_promise(not list_sent_digests(simulation, "tasks"), "a payload was sent after `policy pause`")


@mark_known_issue("a shard on a superseded branch asks the witnesses again only about auditors' keys")
@run_check_after(SUPERSEDED_SHARD_STEPS)
def test_former_shard_on_a_superseded_branch_refuses_a_revoked_replica_key(simulation: Simulation) -> None:
    roster = Owner(simulation.cluster.site_directory / "owner.toml").archive.read_chain().roster
    keys = load_signing_keys(simulation.cluster.site_directory / "gate-0/keys")
    (key,) = (each for each in keys if each.verifier in roster.list_replica_keys())
    assert read_former_mirror(simulation, key) == 200
    assert actions.run_replacement(simulation, "0").exit_code == 0
    actions.wait_seconds(simulation, "120")
    require_promise(read_former_mirror(simulation, key) != 200, "shard-0 served the revoked key")


@mark_known_issue("a peer port gets its minimum serials only from the replica's own log")
@run_check_after("backup a; replace 0; restore a gate; wait 60")
def test_restored_gate_keeps_the_minimum_serial_of_a_replaced_peer(simulation: Simulation) -> None:
    def get_minimum_serial() -> int:
        (host,) = simulation.cluster.list_hosts("gate", "1")
        return simulation.world.network.peer_endpoints[host.name].minimum_serials.get(0, 0)

    restored_serial = get_minimum_serial()
    assert actions.recover_gate(simulation).exit_code == 0
    assert get_minimum_serial() > 0
    require_promise(restored_serial == get_minimum_serial(), f"the minimum serial was {restored_serial}")
