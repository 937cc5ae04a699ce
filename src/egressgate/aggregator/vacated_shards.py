"""Finds the shards from which the vendor has moved every site, as it does after a leak of their keys."""

from collections.abc import Collection

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inventory import fetch_reachable_inventories
from egressgate.aggregator.proposals import fetch_service_proposals
from egressgate.aggregator.session import Session
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement


async def list_vacated_shards(
    config: OperatorConfig, unreachable_shards: Collection[str], session: Session
) -> set[str]:
    """Return each shard that has had a site, and keeps none once the owners accept the pending moves."""
    if len(config.shards) == 1:
        return set()
    enrolments = session.load_enrolments()
    mirrors = {slot: each.mirror for slot, each in enrolments.items() if each.mirror}
    used_shards = {mirror.shard for mirror in mirrors.values()}
    origins = {each.origin for each in enrolments.values()}
    unused_shards = [each for each in config.shards if each.shard not in {*used_shards, *unreachable_shards}]
    inventories = await fetch_reachable_inventories(session, unused_shards, session.shard_timeout_seconds)
    for shard, inventory in inventories.items():
        if any(parse_statement(note, Enrolment).body.origin in origins for note in inventory.enrolments):
            used_shards.add(shard)
    for slot, record in (await fetch_service_proposals(session, mirrors)).items():
        if slot in mirrors:
            mirrors[slot] = record.parse_proposal().parse_mirror()
    return used_shards - {mirror.shard for mirror in mirrors.values()}
