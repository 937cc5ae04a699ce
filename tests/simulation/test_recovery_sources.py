"""A recovery uses every source for every decision, and succeeds only when it has finished."""

from unittest.mock import AsyncMock

import pytest

from egressgate.errors import NotFoundError
from egressgate.witness.service import WitnessService
from tests.simulation.admin import actions, healing
from tests.simulation.admin import vendor_credentials as vendor_credentials  # It registers its steps.
from tests.simulation.admin.budget_check import compute_rho_cap
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.lost_sources import run_admin_recovery_seed
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.simulation.admin.steps import parse_steps

ALL_NODES = "gate witnesses shard-0"
# Each has its number of successors. The oracle raises any other violation.
CASES = {
    "backup-shows-an-earlier-pause": (
        0,
        "pause; backup a; resume; release 1; down shard-0; down witnesses; pause; restore a gate witnesses; "
        "wait 9; up@40 shard-0; recover; release 2",
    ),
    "stop-precedes-the-refill": (
        0,
        "backup a; release 1; pause; wait 1; down shard-0; restore a gate witnesses; wait 2; recover",
    ),
    "command-precedes-the-refill": (
        0,
        "backup a; release 1; down shard-0; restore a gate witnesses; wait 2; budget 4 quarter",
    ),
    "emptied-gate-logs-its-first-commands": (
        0,
        "release 1; down shard-0; restore empty gate witnesses; wait 9",
    ),
    "backup-has-an-unwitnessed-entry": (
        0,
        "backup a; down witnesses; budget 12 quarter; backup b; restore a gate; up; recover; release 1; "
        "down shard-0; restore a witnesses; restore b gate; wait 9",
    ),
    "sequence-number-is-reused": (
        1,
        "backup a; down witnesses; budget 12 quarter; backup b; restore a gate; up; recover; "
        "budget 1 quarter; restore b gate; restore a witnesses shard-0",
    ),
    "only-the-auditor-has-releases": (1, f"backup a; release 0; release 1; audit; restore a {ALL_NODES}"),
    "only-the-auditor-has-a-budget": (
        1,
        "backup a; budget 12 quarter; release 0; release 1; audit; restore a gate shard-0 owner",
    ),
    "only-the-auditor-has-a-roster": (
        1,
        f"backup a; rotate-owner; release 0; audit; restore a {ALL_NODES} owner",
    ),
    "only-the-auditor-has-a-successor": (
        2,
        "backup a; release 0; restore a gate shard-0; recover; resume; skip-days 100; release 0; audit; "
        f"restore a {ALL_NODES} owner",
    ),
    "auditor-has-a-shorter-branch": (
        1,
        f"backup a; release 0; release 1; audit; restore a {ALL_NODES}; release 2; release 3; release 4",
    ),
    "witnesses-contradict-the-auditor": (
        1,
        f"backup a; release 0; release 1; audit; restore a {ALL_NODES}; budget 8 quarter; release 2; "
        "release 3; release 4; restore a gate shard-0",
    ),
    "shard-is-restored-after-the-recovery": (
        0,
        "deploy files; release 3; release 2; release 1; restore empty gate; recover; restore empty shard-0",
    ),
    "override-omits-a-rebooted-witness": (
        1,
        "deploy own-witness; backup a; release 6; destroy-witnesses; restart witnesses-site reboot; "
        "restore a gate shard-0",
    ),
    "acceptance-is-repeated-on-a-halted-gate": (
        0,
        "rotate-vendor-key; accept-vendor-key; rotate-log; backup a; rotate-auditor; wait 1; "
        "restore a gate; wait 2; accept-vendor-key",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_recovery_keeps_what_any_source_shows(name: str) -> None:
    successor_count, steps = CASES[name]
    assert run_steps(0, parse_steps(steps)).counts["successors"] == successor_count


@pytest.mark.parametrize("first_branch", ["release 0; release 1; release 2", "release 0"])
def test_regained_branch_beyond_the_gate_costs_a_second_successor(monkeypatch, first_branch: str) -> None:
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    steps = (
        f"lifetime-cap 80; backup a; {first_branch}; backup b; restore a {ALL_NODES}; release 3; release 4; "
        "release 5; restore a gate shard-0; recover; recover; restore b witnesses; recover; recover"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 2


def test_recovery_does_not_succeed_while_it_omits_an_audited_generation(monkeypatch) -> None:
    reasons = []

    def record_reason(simulation: Simulation) -> None:
        result = actions.recover_gate(simulation)
        reasons.append((result.exit_code, "has generation 1" in result.output.get("unfinished_reason", "")))
        actions.remove_auditor_state(simulation)

    monkeypatch.setitem(actions.ACTIONS, "check", actions.ACTIONS["recover"]._replace(run=record_reason))
    steps = (
        "backup a; release 0; restore a gate shard-0; recover; resume; skip-days 100; release 0; audit; "
        f"restore a {ALL_NODES} owner; rotate-log; check"
    )
    run_steps(0, parse_steps(steps))
    assert reasons == [(75, True)]


def test_owner_builds_on_no_other_command_with_an_acknowledged_sequence_number(monkeypatch) -> None:
    outcomes = []

    def record_outcome(simulation: Simulation) -> None:
        is_lost = simulation.run_as("owner", "policy", "show").output["is_command_lost"]
        outcomes.append((is_lost, "gate recover" in str(actions.resume_releases(simulation))))

    monkeypatch.setitem(actions.ACTIONS, "check", actions.ACTIONS["resume"]._replace(run=record_outcome))
    run_steps(0, parse_steps(f"{CASES['sequence-number-is-reused'][1]}; wait 3; check; recover; check"))
    assert outcomes == [(True, True), (False, False)]


def test_override_is_refused_if_the_gate_has_another_command_than_the_archive(monkeypatch) -> None:
    results = []

    def record_override(simulation: Simulation) -> None:
        results.append(str(actions.set_witnesses(simulation, "0", "override")))

    monkeypatch.setitem(actions.ACTIONS, "check", actions.ACTIONS["resume"]._replace(run=record_override))
    run_steps(0, parse_steps(f"{CASES['sequence-number-is-reused'][1]}; wait 3; check"))
    assert "the gate has lost commands that it acknowledged" in results[0]


@pytest.mark.parametrize("has_old_witnesses", [False, True])
@pytest.mark.parametrize(
    ("mirrored_steps", "witnessed_steps", "is_merged"),
    [
        ("release 0", "withdraw 2 0", False),
        ("release 0", "withdraw 2 0; budget 4 quarter", False),
        ("release 0; release 1", "wait 1", True),
    ],
    ids=["smaller-branch", "equally-large-branch", "prefix"],
)
def test_merge_compares_the_witnesses_with_the_mirror_by_digest(
    monkeypatch, mirrored_steps: str, witnessed_steps: str, is_merged: bool, has_old_witnesses: bool
) -> None:
    exit_codes = []

    def record_merge(simulation: Simulation) -> None:
        exit_codes.append(actions.merge_releases(simulation).exit_code)

    monkeypatch.setitem(actions.ACTIONS, "merge", actions.ACTIONS["merge"]._replace(run=record_merge))
    if has_old_witnesses:
        monkeypatch.setattr(WitnessService, "_find_differing_logs", AsyncMock(side_effect=NotFoundError("")))
    steps = (
        f"backup a; {mirrored_steps}; backup b; restore a {ALL_NODES}; wait 3; {witnessed_steps}; down gate; "
        "restore b shard-0 model-log; wait 1; merge"
    )
    run_steps(0, parse_steps(steps))
    assert exit_codes == [0 if is_merged else 75]


@pytest.mark.parametrize("seed", range(12))
def test_promises_hold_under_random_restores(seed: int) -> None:
    assert run_admin_recovery_seed(seed).counts["commands with exit code 0"] > 0


@run_check_after(
    "deploy own-witness; down witnesses; rotate-replicas 12; up witnesses; wait 5; release 6; backup a; "
    "destroy-witnesses; restore a witnesses; restore empty gate shard-0",
    seed_count=8,  # In about one seed in four, the archive lacks the roster.
)
def test_override_counts_a_checkpoint_under_an_unarchived_roster(simulation: Simulation) -> None:
    assert actions.set_witnesses(simulation, "1", "override", "operator").exit_code == 0
    actions.recover_gate(simulation, "skip-lost-witnesses")
    assert actions.set_witnesses(simulation, "1", "override").exit_code == 0
    assert actions.recover_gate(simulation).exit_code == 0
    check_lifetime_spend(simulation, compute_sent_rho(simulation))


@run_check_after("backup a; budget 12 quarter; release 2; release 4; restore a gate shard-0 owner")
def test_recovery_counts_a_lost_budget_that_the_owner_states(simulation: Simulation) -> None:
    assert actions.recover_gate(simulation, "", "--highest-epsilon", "12").exit_code == 0
    check_lifetime_spend(simulation, compute_sent_rho(simulation))


@pytest.mark.parametrize("holder", ["owner", "gate", "shard-0"])
def test_command_that_returns_after_a_bounded_successor_needs_a_full_one(holder: str) -> None:
    @run_check_after(
        "backup a; budget 12 quarter; release 0; backup b; restore a gate shard-0 owner; recover"
    )
    def check_veto(simulation: Simulation) -> None:
        assert simulation.counts["bounded successors"] == 1
        actions.wait_seconds(simulation, "5")
        actions.restore_backup(simulation, "b", holder)
        assert actions.recover_gate(simulation).output["successor"]["forfeited_until"]
        assert actions.recover_gate(simulation).output["successor"] is None
        check_lifetime_spend(simulation, compute_rho_cap(12, 1e-6))
        assert simulation.run_as("owner", "policy", "show").output["is_paused"]

    check_veto()


@pytest.mark.parametrize("holder", ["gate", "shard-0"])
@pytest.mark.parametrize(
    ("step", "field", "expected_epsilon"),
    [
        ("budget 1 quarter", "budget", "1"),
        ("lifetime-cap 8", "lifetime_cap", "8"),
        ("retain 10", "retention_days", None),
    ],
)
def test_returned_limit_applies_and_returned_retention_is_reported(
    holder: str, step: str, field: str, expected_epsilon: str | None
) -> None:
    @run_check_after(f"backup a; {step}; backup b; restore a gate shard-0 owner; recover; resume; wait 5")
    def check_setting(simulation: Simulation) -> None:
        assert simulation.counts["bounded successors"] == 1
        actions.restore_backup(simulation, "b", holder)
        successor = actions.recover_gate(simulation).output["successor"]
        policy = simulation.run_as("owner", "policy", "show").output
        assert successor["forfeited_until"] and policy["is_paused"]
        assert (policy[field] and policy[field]["epsilon"]) == expected_epsilon
        assert expected_epsilon or successor["differing_settings"] == [field]
        assert actions.recover_gate(simulation).output["successor"] is None
        assert actions.audit_site(simulation).output["violations"] == []

    check_setting()


def test_recovery_closes_a_window_that_a_restored_gate_released_in_an_ended_generation() -> None:
    steps = (
        "backup a; release 4; restore a gate shard-0; recover; resume; skip-days 60; propose shard-1; "
        "accept; restore empty gate witnesses shard-0; release 6; recover"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 2
