"""What a successful `gate recover` has established."""

from typing import Any, NamedTuple

from tests.simulation.admin.facts import Fact
from tests.simulation.admin.simulation import Simulation
from tests.simulation.system.checks import require


class _RecoveryStart(NamedTuple):
    is_refill_sufficient: bool
    pending_checkpoints: set[bytes]  # A witness may still cosign them, although the gate was restored.


def record_recovery_start(simulation: Simulation) -> Fact:
    pending_checkpoints = simulation.checkpoints_before_restore - simulation.cosigned_checkpoints
    start = _RecoveryStart(is_refill_sufficient(simulation), pending_checkpoints)
    return simulation.oracle.add_fact("recovery", start)


def check_successor_is_needed(simulation: Simulation, recovery: Fact, output: dict[str, Any]) -> None:
    """`recovery` may only report the successor, so judge the recovery that started it."""
    recovery = simulation.successor_recovery or recovery
    start: _RecoveryStart = recovery.value
    has_later_cosignature = not start.pending_checkpoints.isdisjoint(simulation.cosigned_checkpoints)
    is_needed = recovery.restored_holders or has_later_cosignature or not start.is_refill_sufficient
    require(is_needed, "log-forked", f"{output}")


def is_refill_sufficient(simulation: Simulation) -> bool:
    """Return whether the first shard holds every checkpoint, and the rosters have never changed."""
    oracle = simulation.oracle
    checkpoints = oracle.list_facts("checkpoint")
    return (
        not oracle.may_site_fork
        and not oracle.list_facts("override")
        and not oracle.has_roster_command
        and not simulation.counts["successors"]
        and all(fact.is_held_by("shard-0") for fact in checkpoints)
    )


def check_files_are_copied(simulation: Simulation) -> None:
    hosts = simulation.cluster.list_hosts("gate")
    logs = [host.program.log for host in hosts if host.is_running and host.program.log.is_loaded]
    if len(logs) < len(hosts):
        return
    newest = max(logs, key=lambda log: (log.store.generation, sum(head.size for head in log.store.heads)))
    for leaf in newest.store.files.leaves:
        holder_count = sum(all(map(log.payloads.has_file, leaf.files)) for log in logs)
        is_lost = newest.is_payload_lost(leaf.generation, leaf.leaf_index)
        require(
            is_lost or 2 * holder_count > len(hosts),
            "recovery-unfinished",
            f"{holder_count} replicas have the file of entry {leaf.leaf_index}",
        )
