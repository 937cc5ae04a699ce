"""What a successful `gate recover` has established."""

from tests.simulation.admin.simulation import Simulation
from tests.simulation.system.checks import require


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
