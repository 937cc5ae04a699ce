"""A gate leader that is slow or hung is replaced. tests/simulation/test_slow_gates.py bounds the time."""

import signal

from tests.faults.scenario import GATE, WITNESSES, Scenario
from tests.support.cluster import wait_until


def test_leader_with_slow_syncs_is_replaced_and_releases_continue(scenario: Scenario) -> None:
    cluster = scenario.cluster
    leader = cluster.get_leader(GATE)
    cluster.set_faults(leader, sync_delay_seconds=8)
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
