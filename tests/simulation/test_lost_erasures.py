"""A restored site has lost an erasure that the model log registered."""

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise

LOST_ERASURE_STEPS = (
    "deploy format-1; release 4; backup a; activate-format; erase 2 1; "
    "restore a gate witnesses shard-0 owner; empty-auditor; recover"
)
REFILL_STEPS = (
    "release 2; release 1; wait 5; backup a; erase 1 1; down gate; "
    "restore empty shard-0; restore a witnesses gate; wait 30"
)


def list_shard_payloads(simulation: Simulation) -> set[bytes]:
    hosts = simulation.cluster.list_hosts("shard-0")
    contents = [file.content for host in hosts for file in host.drive.files.values()]
    return {each for each in simulation.oracle.payloads.values() if any(each in data for data in contents)}


def list_erased_payloads(simulation: Simulation) -> set[bytes]:
    (selection,) = simulation.oracle.list_erasures()
    payloads = set(simulation.oracle.list_sent_payloads(selection))
    assert payloads
    return payloads


@pytest.mark.parametrize("option", ["", "files"])
def test_restored_gate_refills_the_shard_only_after_its_recovery(option: str) -> None:
    @run_check_after(f"deploy node-backup {option}; {REFILL_STEPS}")
    def check_payloads(simulation: Simulation) -> None:
        assert not list_shard_payloads(simulation)
        assert actions.recover_gate(simulation).exit_code == 0
        actions.wait_seconds(simulation, "30")
        expected = set(simulation.oracle.payloads.values()) - list_erased_payloads(simulation)
        assert expected and list_shard_payloads(simulation) == expected

    check_payloads()


@mark_known_issue("a disk snapshot has no restore record, so the gate does not wait for the owner's archive")
@run_check_after(REFILL_STEPS)
def test_restore_of_disk_snapshots_sends_no_erased_payload(simulation: Simulation) -> None:
    resent = list_erased_payloads(simulation) & list_shard_payloads(simulation)
    require_promise(not resent, f"{len(resent)} erased payloads were sent again")


@run_check_after(f"{LOST_ERASURE_STEPS}; close; withdraw 2 1; erase 2 1; activate-format; erase 2 1")
def test_closed_site_repeats_a_lost_erasure_as_a_withdrawal(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("closure")[0].is_confirmed
    result = actions.merge_releases(simulation)
    assert result.exit_code == 0 and not result.output["deferred_sites"], result.output


@run_check_after(f"{LOST_ERASURE_STEPS}; close; withdraw 9 8; withdraw 7 7")
def test_closed_site_is_asked_for_a_withdrawal(simulation: Simulation) -> None:
    assert "`egressgate policy withdraw --from" in str(actions.merge_releases(simulation).output)


@run_check_after(f"{LOST_ERASURE_STEPS}; withdraw 2 1; withdraw 9 0")
def test_open_site_must_repeat_the_erasure(simulation: Simulation) -> None:
    assert "`egressgate policy erase --from" in str(actions.merge_releases(simulation).output)
