"""Exclusion in Raft groups under seeded schedules, and without each of its rules."""

import pytest

from egressgate.raft.messages import AppendRequest
from egressgate.storage.entries import EntryKind, decode_entry
from tests.simulation.outcome import ViolationError
from tests.simulation.raft.core_schedule import heal_group
from tests.simulation.raft.core_simulator import CoreSimulator, Packet
from tests.simulation.raft.exclusion_mutations import MUTATIONS
from tests.simulation.raft.exclusion_schedule import run_core_exclusion_seed
from tests.simulation.raft.scripted_schedules import (
    commit_record,
    create_simulator,
    run_election,
    run_partition,
)
from tests.simulation.test_raft import SAFETY_CHECKS
from tests.simulation.test_system import JOB_COUNT, run_simulator_command

# `python -m tests.simulation run 0 2000 --simulator core-exclusion --mutation NAME` finds others.
SEED_BY_MUTATION = {
    "exclusion-without-joint-entry": 126,
    "readmission-without-joint-entry": 98,
    "final-entry-before-joint-commit": 188,
    "joint-entry-commits-by-plain-majority": 288,
    "excluded-members-count": 143,
    "majority-of-included-members": 10,
    "membership-applies-at-commit": 1392,
    "minority-is-included": 10,
    "verified-by-majority-of-included": 2,
    "membership-is-not-repeated": 108,
    "statement-covers-later-incarnations": 120,
}
SCRIPTED_MUTATION = "forced-exclusion-without-joint-entry"


@pytest.mark.parametrize(
    ("simulator", "seed_count", "expected_count_name"),
    [
        ("core-exclusion", 100, "forced_exclusions"),
        ("node-exclusion", 50, "membership_entries"),
        ("system-exclusion", 12, "membership_entries"),
        ("files-exclusion", 6, "membership_entries"),
        ("admin-exclusion", 6, "exclusions after a shutdown"),
    ],
)
def test_promises_hold_with_exclusions(simulator: str, seed_count: int, expected_count_name: str) -> None:
    output = run_simulator_command("run", 0, seed_count, "--simulator", simulator, "--jobs", JOB_COUNT)
    assert f"{seed_count} seeds, 0 failed" in output
    assert expected_count_name in output and f" 0 {expected_count_name}" not in output


@pytest.mark.parametrize("name", sorted(MUTATIONS.keys() - {SCRIPTED_MUTATION}))
def test_seed_passes_with_the_rule_and_fails_without_it(name: str) -> None:
    run_core_exclusion_seed(SEED_BY_MUTATION[name])
    with MUTATIONS[name](), pytest.raises(ViolationError, match=f"{SAFETY_CHECKS}|^membership-lost"):
        run_core_exclusion_seed(SEED_BY_MUTATION[name])


def has_membership_entry(packet: Packet) -> bool:
    entries = packet.message.entries if isinstance(packet.message, AppendRequest) else []
    return any(decode_entry(entry).kind == EntryKind.MEMBERSHIP for entry in entries)


def interrupt_forced_exclusion() -> CoreSimulator:
    """Only the leader stores the change. The others commit without it, and then one of them is restored."""
    simulator = create_simulator(3)
    simulator.force_membership([0, 1])
    simulator.start_election(0)
    run_partition(simulator, [0, 1], is_held=has_membership_entry)
    simulator.force_membership(())
    backup = simulator.take_backup(1)
    run_election(simulator, 1, 2)
    commit_record(simulator, 1, 2)
    simulator.restore_backup(1, backup)
    for _ in range(2):
        simulator.start_election(0)
        run_partition(simulator, [0, 1])
    return simulator


def test_forced_exclusion_needs_its_joint_entry() -> None:
    heal_group(interrupt_forced_exclusion())
    with MUTATIONS[SCRIPTED_MUTATION](), pytest.raises(ViolationError, match=SAFETY_CHECKS):
        interrupt_forced_exclusion()
