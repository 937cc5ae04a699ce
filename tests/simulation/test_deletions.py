"""Nothing is deleted unless a logged command asked for exactly that.

Each sequence has no logged command that deletes, so after healing a shard must hold every payload of the
releases that preceded the sequence's commands.
"""

import datetime
from unittest import mock

import pytest

from egressgate.admin import site_removal
from egressgate.aggregator.witness_reader import WitnessReader
from egressgate.api.gate import SUBMIT_COMMAND
from egressgate.api.log import CHANGE_ROSTER
from egressgate.errors import UnavailableError
from egressgate.owner.session import LogSession
from tests.simulation.admin import actions, schedule
from tests.simulation.admin.cluster import SITE_NAME
from tests.simulation.admin.command_runner import CommandKilled
from tests.simulation.admin.directories import read_snapshot, restore_snapshot
from tests.simulation.admin.erasure import _has_bytes
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps

COMMANDS = {
    "erase": ("owner", "policy", "erase", "--all"),
    "retain": ("owner", "policy", "set-retention", "--days", 1),
    "remove": ("operator", "vendor", "remove-site", SITE_NAME, "--erase"),
}
SUCCESSOR = "backup s; release 0; restore s gate shard-0; recover"
AFTER_OWNER_COMMAND = {
    "successor": SUCCESSOR,
    "two-successors": f"{SUCCESSOR}; backup t; withdraw 9 9; restore t gate shard-0; recover",
    "sequence-number-is-reused": f"backup o; withdraw 9 9; {SUCCESSOR}; restore o owner; "
    "withdraw 8 8; backup t; withdraw 7 7; restore t gate shard-0; recover",
}
AFTER_REMOVAL = {
    "nothing": "",
    "refill": "restore empty shard-0",
    "restore": "restore first shard-0",
    "move": "accept",
    "successor-and-refill": "backup s; withdraw 9 9; restore s gate shard-0; recover; restore empty shard-0",
}


def abandon_command(simulation: Simulation, name: str) -> None:
    """Kill the command after it has written its files, and before it submits its statement."""
    directory, call_endpoint, snapshots = simulation.cluster.directory, LogSession.call_endpoint, []

    async def kill_before_submission(session: LogSession, endpoint, message):
        if endpoint in (SUBMIT_COMMAND, CHANGE_ROSTER):
            snapshots.append(read_snapshot(directory, ("state",)))
            raise CommandKilled
        return await call_endpoint(session, endpoint, message)

    with mock.patch.object(LogSession, "call_endpoint", kill_before_submission), pytest.raises(CommandKilled):
        simulation.run_as(*COMMANDS[name], "--yes")
    restore_snapshot(directory, snapshots[0], ("state",))


def run_sequence(steps: str, deployment: str = "", **step_functions) -> dict:
    """Require that the first releases' payloads remain, and return the last audit's report."""
    payloads: list[bytes] = []
    reports = []

    def record_payloads(simulation: Simulation) -> None:
        payloads.extend(simulation.oracle.payloads.values())

    def check_payloads(simulation: Simulation) -> None:
        assert simulation.counts["successors"] == steps.count("gate shard-0")
        reports.append(simulation.run_as("auditor", "audit").output)
        shard = "shard-1" if "accept" in steps else "shard-0"
        for host in simulation.cluster.list_hosts(shard):
            assert [_has_bytes(host, payload) for payload in payloads] == [True] * 4

    functions = {"abandon": abandon_command, "record-payloads": record_payloads, **step_functions}
    with (
        mock.patch.dict(
            actions.ACTIONS, {name: actions.Action(run, 0, (), 0, ()) for name, run in functions.items()}
        ),
        mock.patch.object(schedule, "check_removal", check_payloads),
    ):
        first_steps = f"{deployment}; release 6; backup first; release 3; record-payloads"
        schedule.run_steps(0, parse_steps(f"{first_steps}; {steps}"))
    assert not reports[0]["erasures"]
    return reports[0]


@pytest.mark.parametrize("name", AFTER_OWNER_COMMAND)
@pytest.mark.parametrize("command", ["erase", "retain"])
def test_recovery_executes_no_unlogged_command(command: str, name: str) -> None:
    run_sequence(f"abandon {command}; {AFTER_OWNER_COMMAND[name]}")


@pytest.mark.parametrize("command", ["erase", "retain"])
def test_acknowledgement_of_a_later_command_proves_no_other_command(command: str) -> None:
    steps = (
        f"backup clean; abandon {command}; backup abandoned; restore clean owner; withdraw 9 9; "
        "restore abandoned owner; withdraw 8 8; restore clean gate shard-0; recover"
    )
    run_sequence(steps)


@pytest.mark.parametrize("command", ["erase", "retain"])
def test_recovery_of_a_healthy_successor_submits_no_command_of_an_older_directory(command: str) -> None:
    run_sequence(f"backup o; {SUCCESSOR}; restore o owner; abandon {command}; recover")


@pytest.mark.parametrize("day_count", [0, 16])
def test_unlogged_erase_is_reported_and_only_withdraws(day_count: int) -> None:
    results = []

    def recover_and_audit(simulation: Simulation) -> None:
        recovery, report = actions.recover_gate(simulation).output, actions.audit_site(simulation).output
        results.append((recovery["successor"]["unacknowledged_commands"], report["releases"][0]["usage"]))

    steps = f"abandon erase; abandon retain; skip-days {day_count}; rotate-auditor; {SUCCESSOR}"
    run_sequence(steps, recover=recover_and_audit)
    assert results == [(["erase", "set-retention"], "withdrawn")]


@pytest.mark.parametrize("name", AFTER_REMOVAL)
@pytest.mark.parametrize("deployment", ["", "deploy files"])
@pytest.mark.parametrize("earlier_step", ["merge", "abandon remove"])
def test_removal_without_erase_keeps_the_payloads(earlier_step: str, deployment: str, name: str) -> None:
    run_sequence(
        f"propose shard-1; {earlier_step}; remove-site; release 2; {AFTER_REMOVAL[name]}", deployment
    )


def test_removal_declines_later_payloads_after_a_refill() -> None:
    report = run_sequence("remove-site; release 2; restore empty shard-0")
    assert [row["vendor_copy"] for row in report["releases"][:6]] == ["stored"] * 4 + ["erased"] * 2


def test_removal_during_a_shard_outage_declines_nothing_by_the_size_of_a_refilled_mirror() -> None:
    run_sequence("down shard-1; remove-site; up; restore empty shard-0")
    run_sequence("propose shard-1; accept; down shard-1; remove-site; up; restore empty shard-0 shard-1")


def test_removal_declines_later_payloads_while_another_shard_is_down() -> None:
    report = run_sequence("down shard-1; remove-site; release 2; up")
    assert [row["vendor_copy"] for row in report["releases"][:6]] == ["stored"] * 4 + ["erased"] * 2


def test_removal_keeps_a_payload_that_was_merged_while_it_ran() -> None:
    add_annotations = site_removal.RosterEditor.add_annotations

    def remove_site(simulation: Simulation) -> None:
        def merge_before_logging(editor, *arguments):
            if not simulation.counts["merges"]:
                simulation.release_window(simulation.oracle.get_today() - datetime.timedelta(2))
                assert actions.merge_releases(simulation).output["release_count"] == 3
            return add_annotations(editor, *arguments)

        with mock.patch.object(site_removal.RosterEditor, "add_annotations", merge_before_logging):
            actions.ACTIONS["remove-site"].run(simulation)

    report = run_sequence(
        "remove-during-merge; restore empty shard-0; remove-site", **{"remove-during-merge": remove_site}
    )
    assert [row["vendor_copy"] for row in report["releases"][:6]] == ["stored"] * 6


@pytest.mark.parametrize("backup", ["empty", "first"])
@pytest.mark.parametrize("deployment", ["", "deploy files"])
def test_removal_before_a_refill_keeps_the_payloads(deployment: str, backup: str) -> None:
    report = run_sequence(f"down gate; restore {backup} shard-0; remove-site; up; release 2", deployment)
    assert [row["vendor_copy"] for row in report["releases"][:6]] == ["stored"] * 4 + ["erased"] * 2


@pytest.mark.parametrize("backup", ["empty", "first"])
def test_removal_before_a_refill_declines_nothing_while_the_witnesses_are_silent(backup: str) -> None:
    def remove_site(simulation: Simulation) -> None:
        with mock.patch.object(WitnessReader, "_find_differing_logs", side_effect=UnavailableError("silent")):
            result = simulation.run_as("operator", "vendor", "remove-site", SITE_NAME, "--yes")
        assert result.exit_code == 75 and "too few witnesses" in str(result)

    run_sequence(
        f"down gate; restore {backup} shard-0; remove-unconfirmed; up; remove-site",
        **{"remove-unconfirmed": remove_site},
    )


def test_removal_keeps_a_payload_that_was_delivered_while_it_ran() -> None:
    add_annotations = site_removal.RosterEditor.add_annotations

    def remove_site(simulation: Simulation) -> None:
        def release_before_logging(editor, *arguments):
            simulation.release_window(simulation.oracle.get_today() - datetime.timedelta(2))
            return add_annotations(editor, *arguments)

        with mock.patch.object(site_removal.RosterEditor, "add_annotations", release_before_logging):
            actions.ACTIONS["remove-site"].run(simulation)

    report = run_sequence(
        "remove-during-release; restore empty shard-0", **{"remove-during-release": remove_site}
    )
    assert [row["vendor_copy"] for row in report["releases"][:6]] == ["stored"] * 6


def test_killed_removal_blocks_no_other_roster_change() -> None:
    def revoke_operator(simulation: Simulation) -> None:
        assert simulation.run_as("operator", "roster", "revoke-certificate", "operator").exit_code == 0

    run_sequence("abandon remove; revoke-operator", **{"revoke-operator": revoke_operator})


def test_removal_keeps_a_payload_that_only_a_stopped_shard_replica_holds() -> None:
    steps = "backup b0; down shard-0 123; release 0; restore b0 gate; up shard-0; down shard-0 0; remove-site"
    schedule.run_steps(770053, parse_steps(steps))
