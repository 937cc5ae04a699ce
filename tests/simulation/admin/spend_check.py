"""Whether the lifetime spend of a recovered log covers the releases of all of its branches."""

import json
from urllib.parse import urlsplit

import msgspec

from tests.simulation.admin.facts import SHARDS
from tests.simulation.admin.simulation import Simulation
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require


def compute_sent_rho(simulation: Simulation) -> int:
    facts = simulation.oracle.list_facts("release")
    return sum(json.loads(entry)["rho"] for fact in facts for entry in fact.value.sent_entries.values())


def compute_known_rho(simulation: Simulation) -> int:
    """Sum the releases that have reached a shard, on any branch, and of which a recovery can learn."""
    oracle = simulation.oracle
    # Witnesses show a lost branch only to the recovery that ends its generation.
    origins = {fact.value.origin for fact in oracle.list_facts("checkpoint")}
    # A restore returns a backup's facts even to a group whose hosts were destroyed.
    has_witness = len(origins) == 1 and any(
        _has_content(host, min(origins).encode()) for host in simulation.cluster.list_hosts("witnesses")
    )
    shards = SHARDS if _is_second_shard_named(simulation) else SHARDS[:1]
    witness_groups = _list_current_witness_groups(simulation) if has_witness else set()
    return sum(
        json.loads(entry)["rho"]
        for fact in oracle.list_facts("release")
        for entry in fact.value.sent_entries.values()
        if fact.holders.intersection(("gate", *shards))  # It counts again if a backup brings it back.
        or ("witnesses" in fact.holders and fact.value.witness_groups & witness_groups)
        or json.loads(entry)["payload_sha256"] in oracle.audited_releases
        # After a lost move, no fact lists a shard as its holder.
        or (oracle.list_facts("move") and any(_is_on_majority(simulation, each, entry) for each in shards))
    )


def _list_current_witness_groups(simulation: Simulation) -> set[str]:
    """Omit a group only if the roster of every gate replica does. A recovery asks no former witness."""
    cluster, groups = simulation.cluster, set()
    for log in (host.program.log for host in cluster.list_hosts("gate")):
        if not (log.is_loaded and log.store.heads):
            return set(cluster.groups)
        witnesses = log.store.state.chain.roster.witnesses
        groups |= {cluster.find_group(urlsplit(witness.url).netloc) for witness in witnesses}
    return groups


def _is_on_majority(simulation: Simulation, group: str, content: bytes) -> bool:
    hosts = simulation.cluster.list_hosts(group)
    return 2 * sum(_has_content(host, content) for host in hosts) > len(hosts)


def _has_content(host: Host, content: bytes) -> bool:
    return any(content in file.content for file in host.drive.files.values())


def _is_second_shard_named(simulation: Simulation) -> bool:
    """Return False only if no source names it, and `model recover` cannot add it to the model log."""
    oracle, cluster = simulation.oracle, simulation.cluster
    is_proposed = [fact.value for fact in oracle.list_facts("proposal")][-1:] == [SHARDS[1]]
    is_stored = simulation.counts["restores of model-log"] or oracle.list_held_facts(
        "stored-move", "model-log"
    )
    if not oracle.is_model_log_lost and (is_proposed or is_stored):
        return True
    notes = (json.loads(entry).get("roster", "") for entry in oracle.sent_site_entries)
    signatures = [note.split()[-1].encode() for note in notes if SHARDS[1] in note]
    hosts = [host for group in ("gate", "witnesses", SHARDS[0]) for host in cluster.list_hosts(group)]
    site_files = [
        *cluster.site_directory.rglob("rosters.json"),
        *cluster.site_directory.rglob("audit.sqlite3*"),
    ]
    return any(
        any(_has_content(host, signature) for host in hosts)
        or any(signature in file.read_bytes() for file in site_files)
        for signature in signatures
    )


def check_lifetime_spend(simulation: Simulation, known_rho: int) -> None:
    """Read the spend from the gate's reply, because `policy show` prints it only under a lifetime cap."""
    ledgers, observers = [], simulation.world.network.response_observers

    def record_ledger(_source: str, _destination: str, request, response) -> None:
        if request.path == "/v1/policy" and response.status == 200:
            ledgers.append(msgspec.msgpack.decode(response.body)["ledger"])

    observers.append(record_ledger)
    simulation.run_as("owner", "policy", "show")
    observers.remove(record_ledger)
    ledger = ledgers[-1]
    rho = (ledger["lifetime_cap"] or ledger)["earlier_rho"] + ledger["lifetime_rho"]
    require(ledger["is_closed"] or rho >= known_rho, "spend-omitted", f"rho {rho} of {known_rho} is counted")
