"""Whether the lifetime spend of a recovered log covers the releases of all of its branches."""

import json

import msgspec

from tests.simulation.admin.facts import SHARDS
from tests.simulation.admin.simulation import Simulation
from tests.simulation.system.checks import require


def compute_known_rho(simulation: Simulation) -> int:
    """Sum the releases that have reached a shard, on any branch, and of which a recovery can learn."""
    oracle = simulation.oracle
    # Witnesses show a lost branch only to the recovery that ends its generation.
    has_successor = len({fact.value.origin for fact in oracle.list_facts("checkpoint")}) > 1
    holders = ("gate", *SHARDS, *(() if has_successor else ("witnesses",)))
    return sum(
        json.loads(entry)["rho"]
        for fact in oracle.list_facts("release")
        if fact.holders.intersection(holders)  # It counts again if a backup brings it back.
        for entry in fact.value.sent_entries.values()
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
