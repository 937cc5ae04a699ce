"""A gate leader that is slow or cut off hands over. tests/simulation/test_slow_gates.py bounds the time."""

import signal
from typing import Any

import pytest

from tests.faults.scenario import GATE, WITNESSES, Scenario
from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    "faults", [{"sync_delay_seconds": 8}, {"is_outside_blocked": True}], ids=["disk", "path"]
)
def test_impaired_leader_hands_over_and_releases_continue(scenario: Scenario, faults: dict[str, Any]) -> None:
    cluster = scenario.cluster
    leader = cluster.get_leader(GATE)
    cluster.set_faults(leader, **faults)
    wait_until(lambda: cluster.get_leader(GATE) != leader)
    for _ in range(3):
        scenario.release()
    assert cluster.get_leader(GATE) != leader
    cluster.set_faults(leader)
    scenario.verify_history()


def test_work_continues_while_a_witness_and_the_gate_leader_hang(scenario: Scenario) -> None:
    names = [WITNESSES[0], scenario.cluster.get_leader(GATE)]
    for name in names:
        scenario.cluster.signal_node(name, signal.SIGSTOP)
    scenario.require_progress()
    report = scenario.audit()
    assert not report.violations and "witness-report" in {finding.check for finding in report.warnings}
    for name in names:
        scenario.cluster.signal_node(name, signal.SIGCONT)
    scenario.verify_history()
