"""Merges and recoveries compare the entries that a model version has used with their other sources."""

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.simulation.admin.steps import parse_steps
from tests.support.known_issues import mark_known_issue, require_promise


def run_with_command(monkeypatch, steps: str, *arguments: str) -> list[CommandResult]:
    """Return the result of the command `arguments`, which starts with a role, at each step `check`."""
    results = []

    def record_result(simulation: Simulation) -> None:
        results.append(simulation.run_as(*arguments))

    monkeypatch.setitem(actions.ACTIONS, "check", actions.ACTIONS["resume"]._replace(run=record_result))
    run_steps(0, parse_steps(steps))
    return results


def test_recovery_starts_a_successor_for_merged_entries_only_once_the_owner_accepts(monkeypatch) -> None:
    steps = (
        "release 0; backup a; release 1; merge; empty-auditor; restore a gate witnesses shard-0; "
        "check; recover; check"
    )
    unconfirmed, repeated = run_with_command(monkeypatch, steps, "owner", "gate", "recover")
    assert (unconfirmed.exit_code, unconfirmed.output["successor"]) == (75, None)
    assert "--accept-branch" in unconfirmed.output["unfinished_reason"]
    assert (repeated.exit_code, repeated.output["is_stopped"]) == (0, True)


@pytest.mark.parametrize(
    ("steps", "exit_code"),
    [
        ("release 3; down witnesses 3; {merged}; down gate; up witnesses; wait 3; down witnesses 0", 0),
        (
            "backup a; {merged}; backup b; restore a gate witnesses shard-0; wait 3; withdraw 2 0; "
            "down gate; restore b shard-0",
            75,
        ),
    ],
    ids=["prefix", "other-branch"],
)
def test_merge_compares_a_witnessed_tree_that_precedes_its_cursor(
    monkeypatch, steps: str, exit_code: int
) -> None:
    steps = steps.format(merged="release 0; release 1; merge; release 2") + "; wait 1; check"
    (result,) = run_with_command(monkeypatch, steps, "operator", "model", "merge", "--label", "checked")
    assert (result.exit_code, "does not confirm" in str(result)) == (exit_code, exit_code == 75)


@pytest.mark.parametrize(
    "steps",
    [
        "release 0; merge; {restore} owner; release 1",
        "release 0; merge; release 2; merge; {restore} owner; release 1",
        "release 0; merge; {restore} owner; skip-days 100; plan tasks; plan both; plan tasks",
        "plan both; release 0; merge; {restore}",
    ],
    ids=["replaced", "replaced-and-longer", "later-period", "lost-command"],
)
def test_successor_names_and_charges_the_merged_entries_that_it_lacks(steps: str) -> None:
    @run_check_after("backup a; " + steps.format(restore="restore a gate witnesses shard-0"))
    def check_audit(simulation: Simulation) -> None:
        sent_rho = compute_sent_rho(simulation)
        result = simulation.run_as("owner", "gate", "recover")
        assert result.exit_code == 75 and "--accept-branch" in f"{result} {result.output}"
        assert actions.recover_gate(simulation).output["successor"]
        check_lifetime_spend(simulation, sent_rho)
        result = actions.audit_site(simulation)
        assert result.exit_code == 0, result.output["violations"]
        assert "usage-lost" in str(result.output["warnings"])

    check_audit()


# The auditor's state shows one lost release, and a version has used a later one.
LOST_MERGE_STEPS = "backup a; release 0; audit; release 1; merge; restore a gate witnesses shard-0"


@run_check_after(f"deploy node-backup; {LOST_MERGE_STEPS}")
def test_recovery_reads_the_usage_without_the_auditor_key(simulation: Simulation) -> None:
    key_file = simulation.cluster.site_directory / "auditor/auditor.key"
    moved_file = key_file.rename(key_file.with_suffix(".moved"))
    result = simulation.run_as("owner", "gate", "recover", "--yes")
    assert (result.exit_code, result.output["successor"]) == (75, None)
    assert "--accept-branch" in result.output["unfinished_reason"]
    assert actions.release_window(simulation, "1").exit_code != 0
    assert actions.recover_gate(simulation).output["successor"]
    moved_file.rename(key_file)
    assert actions.audit_site(simulation).exit_code == 0


def audit_after_skipping_the_usage(simulation: Simulation) -> CommandResult:
    assert simulation.run_as("owner", "gate", "recover", "--skip-model-log").output["successor"]
    assert actions.recover_gate(simulation).exit_code == 0
    result = actions.audit_site(simulation)
    assert simulation.run_as("owner", "gate", "recover").exit_code == 0
    return result


@run_check_after(LOST_MERGE_STEPS)
def test_audit_is_proven_after_a_successor_that_skipped_the_usage(simulation: Simulation) -> None:
    result = audit_after_skipping_the_usage(simulation)
    assert result.exit_code == 0, result.output["violations"]
    assert "usage-lost" in str(result.output["warnings"])


@mark_known_issue("the stop that replaces the lost closure is logged before the log halts, and forks it")
@run_check_after(LOST_MERGE_STEPS.replace("merge", "merge; close"))
def test_audit_is_proven_after_a_closed_successor_that_skipped_the_usage(simulation: Simulation) -> None:
    result = audit_after_skipping_the_usage(simulation)
    checks = {violation["check"] for violation in result.output["violations"]}
    assert checks <= {"fork", "receipt-root", "unjustified-send"}
    require_promise(result.exit_code == 0, checks)


@run_check_after(
    "backup a; release 0; merge; restore a gate witnesses shard-0 owner; skip-days 100; release 1; "
    "backup b; down shard-0; release 2; restore b gate; up"
)
def test_later_recovery_charges_the_merged_fork_that_a_successor_skipped(simulation: Simulation) -> None:
    def read_earlier_rho() -> int:
        return simulation.cluster.list_hosts("gate")[0].program.log.store.state.get_earlier_rho()

    assert simulation.run_as("owner", "gate", "recover", "--skip-model-log").output["successor"]
    earlier_rho = read_earlier_rho()
    assert actions.recover_gate(simulation).exit_code == 0
    result = actions.audit_site(simulation)
    assert result.exit_code == 0, result.output["violations"]
    assert read_earlier_rho() > earlier_rho


@run_check_after("release 0; merge; wait 5; down witnesses; restart model-log; wait 5")
def test_operator_confirms_a_reader_to_a_restarted_model_log_without_witnesses(
    simulation: Simulation,
) -> None:
    def read_warnings() -> str:
        return str(actions.audit_site(simulation).output["warnings"])

    assert "may have missed a revocation" in read_warnings()
    chain_file = simulation.cluster.site_directory / "owner/archive/rosters.json"
    assert simulation.run_as("operator", "vendor", "confirm-rosters", chain_file).exit_code == 0
    assert "may have missed a revocation" not in read_warnings()
