"""A recovery uses every source for every decision, and succeeds only when it has finished."""

import pytest

from tests.simulation.admin import actions, healing
from tests.simulation.admin import vendor_credentials as vendor_credentials  # It registers its steps.
from tests.simulation.admin.lost_sources import run_admin_recovery_seed
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import compute_sent_rho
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
def test_regained_branch_beyond_the_gate_is_charged_as_a_lower_bound(monkeypatch, first_branch: str) -> None:
    checks = []

    def record_warnings(simulation: Simulation) -> None:
        checks.append({each["check"] for each in actions.audit_site(simulation).output["warnings"]})

    monkeypatch.setitem(actions.ACTIONS, "audit", actions.ACTIONS["audit"]._replace(run=record_warnings))
    monkeypatch.setattr(healing, "compute_known_rho", compute_sent_rho)
    steps = (
        f"lifetime-cap 80; backup a; {first_branch}; backup b; restore a {ALL_NODES}; release 3; release 4; "
        "release 5; restore a gate shard-0; recover; recover; audit; restore b witnesses; recover; audit"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1
    assert ["lifetime-understated" in each for each in checks] == [False, True]


@pytest.mark.parametrize("seed", range(12))
def test_promises_hold_under_random_restores(seed: int) -> None:
    assert run_admin_recovery_seed(seed).counts["commands with exit code 0"] > 0
