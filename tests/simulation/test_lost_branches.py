"""The lifetime spend covers each branch that only a witness, an auditor or an unlisted shard shows."""

from unittest import mock

import pytest

from egressgate.admin import owner_audit
from egressgate.admin.owner_audit import audit_earlier_rho
from egressgate.cli import policy
from egressgate.ledger.commands import Forfeit
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery import decision
from egressgate.owner.recovery.evidence import AuditedLog
from egressgate.owner.recovery.forfeit import build_forfeit
from tests.simulation.admin import actions, healing
from tests.simulation.admin.schedule import run_admin_seed, run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_known_rho, compute_sent_rho
from tests.simulation.admin.steps import parse_steps


@pytest.mark.parametrize(
    ("fork_step", "expected_count"),
    [("wait 1", 1), ("restore a gate witnesses shard-0", 2)],
    ids=["one-branch", "two-branches"],
)
def test_successor_forfeits_the_budget_of_each_lost_branch(monkeypatch, fork_step, expected_count):
    forfeits: list[Forfeit] = []

    def record_forfeit(*arguments, **options) -> Forfeit:
        forfeits.append(build_forfeit(*arguments, **options))
        return forfeits[-1]

    monkeypatch.setattr(decision, "build_forfeit", record_forfeit)
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    adoption_steps = "restore b witnesses; restart gate; wait 5; " * (expected_count - 1)
    steps = (
        f"backup a; release 0; release 1; release 2; backup b; {fork_step}; "
        f"release 3; release 4; release 5; pause; resume; {adoption_steps}restore a gate shard-0"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1
    assert forfeits[-1].lost_branch_count == expected_count


def test_branch_that_witnesses_regain_after_a_successor_costs_one_more(monkeypatch):
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    steps = (
        "backup a; release 0; release 1; release 2; backup b; restore a gate witnesses shard-0; release 3; "
        "backup c; release 4; release 5; restore c gate shard-0; recover; restore b witnesses; recover"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 2


RESTORE_STEP = "restore a gate witnesses shard-0 owner"
MOVE_STEPS = "deploy format-1; release 6; backup a; propose shard-1; accept; release 1"
LOST_MOVE_STEPS = {
    "model-log-chain": f"propose shard-0; {RESTORE_STEP}",
    "later-rotation": f"rotate-auditor; {RESTORE_STEP}; use-revoked",
    "proposal": f"{RESTORE_STEP} model-log",
    "auditor-state": f"propose shard-0; audit; {RESTORE_STEP} model-log",
    "later-release": f"{RESTORE_STEP}; release 2",
    "other-roster-branch": f"{RESTORE_STEP}; rotate-auditor; release 2; recover; recover",
    "archive-branch": "propose shard-0; backup b; "
    f"{RESTORE_STEP} model-log; rotate-auditor; release 2; restore b owner",
}


@pytest.mark.parametrize("later_steps", LOST_MOVE_STEPS.values(), ids=LOST_MOVE_STEPS)
def test_lifetime_spend_counts_a_release_after_a_lost_move(monkeypatch, later_steps):
    def compute_checked_rho(simulation: Simulation) -> int:
        assert compute_known_rho(simulation) == compute_sent_rho(simulation)
        return compute_sent_rho(simulation)

    monkeypatch.setattr(healing, "compute_known_rho", compute_checked_rho)
    steps = f"{MOVE_STEPS}; {later_steps}"
    assert run_steps(5205272, parse_steps(steps)).counts["restores of gate"] == 1


def run_checked_recovery(monkeypatch, later_steps: str, *, has_auditor_config: bool) -> None:
    """Run `gate recover` after `later_steps`. It must exit with 75, or count every sent release."""

    def recover_and_check(simulation: Simulation) -> None:
        config_file = simulation.cluster.site_directory / AUDITOR_CONFIG_FILE_NAME
        config_bytes = config_file.read_bytes()
        if not has_auditor_config:
            config_file.unlink()
        result = actions.recover_gate(simulation)
        config_file.write_bytes(config_bytes)
        assert result.exit_code == 0 or (result.exit_code == 75 and "--skip-model-log" in str(result))
        if result.exit_code == 0:
            check_lifetime_spend(simulation, compute_sent_rho(simulation))

    action = actions.ACTIONS["recover"]._replace(run=recover_and_check)
    monkeypatch.setitem(actions.ACTIONS, "recover-and-check", action)
    run_steps(5205272, parse_steps(f"{MOVE_STEPS}; {later_steps}; recover-and-check"))


@pytest.mark.parametrize(
    "loss_steps",
    ["wait 1", "release 2; release 3; restore a gate shard-0"],
    ids=["refill", "successor"],
)
def test_recovery_counts_a_lost_move_or_waits_for_the_model_log(monkeypatch, loss_steps):
    steps = f"{RESTORE_STEP}; {loss_steps}; down model-log"
    run_checked_recovery(monkeypatch, steps, has_auditor_config=True)


@pytest.mark.parametrize("source", ["model-log-chain", "archive-branch"])
def test_recovery_without_auditor_config_counts_a_lost_move(monkeypatch, source):
    run_checked_recovery(monkeypatch, LOST_MOVE_STEPS[source], has_auditor_config=False)


def test_refill_and_successor_wait_for_the_model_log_unless_skipped(monkeypatch):
    outcomes = []

    def record_recovery(simulation: Simulation, *options: str) -> None:
        result = simulation.run_as("owner", "gate", "recover", *(f"--{each}" for each in options))
        is_halted = bool(simulation.run_as("owner", "policy", "show").output.get("halt_reason"))
        outcomes.append((result.exit_code, bool(result.output.get("successor")), is_halted))
        assert result.exit_code == 0 or "--skip-model-log" in str(result)

    action = actions.ACTIONS["recover"]._replace(run=record_recovery)
    monkeypatch.setitem(actions.ACTIONS, "recover", action)
    steps = (
        "backup a; release 1; down model-log; restore a gate; recover; recover skip-model-log; "
        "restore a gate shard-0; recover; recover skip-model-log"
    )
    run_steps(0, parse_steps(steps))
    assert outcomes == [(75, False, True), (0, False, False), (75, False, True), (0, True, False)]


def test_recovery_counts_a_move_that_only_the_new_shard_holds(monkeypatch):
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    run_admin_seed(5205272)


@pytest.mark.parametrize("is_state_read", [False, True])
@pytest.mark.parametrize("release_count", [0, 2])
def test_lifetime_cap_changes_after_the_auditor_saw_another_roster_branch(
    monkeypatch, release_count, is_state_read
):
    increases = []
    if is_state_read:
        monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    else:  # The recovery ran on a machine without the auditor's state.
        monkeypatch.setattr(owner_audit, "read_audited_log", mock.AsyncMock(return_value=AuditedLog()))

    def record_increase(config_file, current_policy, timeout_seconds) -> int:
        rho = audit_earlier_rho(config_file, current_policy, timeout_seconds)
        if current_policy.lifetime_cap is not None:
            increases.append(rho - current_policy.lifetime_cap.earlier_rho)
        return rho

    monkeypatch.setattr(policy, "audit_earlier_rho", record_increase)
    release_steps = "".join(f"release {age_days}; " for age_days in range(release_count))
    steps = (
        f"lifetime-cap 80; backup a; rotate-auditor; {release_steps}withdraw 2 0; {RESTORE_STEP}; "
        "propose shard-1; accept; restore a gate"
    )
    assert run_steps(5205147, parse_steps(steps)).counts["successors"] == 1
    # Only the auditor's state has those releases.
    assert (increases[-1] > 0) == (release_count > 0 and not is_state_read)
