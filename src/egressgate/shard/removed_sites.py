"""Turns the vendor's removals of sites into erasure facts, which decline or erase their payloads.

A removal has two sources: the model log's chain, and `revocations.json`, which outlasts the shard's disks.
"""

import asyncio
import contextlib

from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.site_removal import SiteRemoval, compute_origin_digest, find_removal, map_removals
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX

VENDOR_CHAIN_KEY = "vendor chain"  # No log's origin contains a space.


def find_site_removal(replica: ShardReplica, key: str) -> SiteRemoval | None:
    """Use this replica's own state."""
    logged = find_removal(replica.store.get_snapshot(VENDOR_CHAIN_KEY).chain, key)
    file_removals = replica.environment.get_revocations().removed_sites
    listed = file_removals.get(compute_origin_digest(key)) if file_removals else None
    return listed.merge_removal(logged) if listed else logged


async def enforce_removals_forever(replica: ShardReplica) -> None:
    """Examine each site after it changes, and all of them after the removals do."""
    known_removals: object = None
    change_count = 0
    while True:
        await replica.log.changes.wait_until(lambda: replica.log.is_loaded)
        chain = replica.store.get_snapshot(VENDOR_CHAIN_KEY).chain
        removals = (chain and map_removals(chain.notes), replica.environment.get_revocations().removed_sites)
        if any(removals):
            with contextlib.suppress(UnavailableError, CorruptStateError):
                start_count = change_count if removals == known_removals else 0
                change_count, known_removals = await enforce_removals(replica, start_count), removals
        await asyncio.sleep(REPAIR_INTERVAL_SECONDS)


async def enforce_removals(replica: ShardReplica, change_count: int = 0) -> int:
    """Call `enforce_removal` for each site that changed after `change_count`, and return the next count."""
    snapshots, errors = replica.store.list_changed_snapshots(change_count), []
    for snapshot in snapshots:
        try:
            await enforce_removal(replica, snapshot.key)
        except UnavailableError as error:  # One diverged site must not delay the others.
            errors.append(error)
    if errors:
        raise errors[0]
    return snapshots[-1].change_count if snapshots else change_count


async def enforce_removal(replica: ShardReplica, key: str) -> None:
    """If the site is removed, put the facts that follow from its mirrors on a majority."""
    if (removal := find_site_removal(replica, key)) is None:
        return
    await replica.confirm_state(ERASURE_KEY_PREFIX + key)
    facts = ErasureFacts(erases_all=removal.erases_payloads)
    if not facts.erases_all:
        ledgers = (await replica.confirm_state(key)).get_site_ledgers()
        if ledgers and ledgers[max(ledgers)].supports_feature(LogFeature.ERASURE):
            facts = _build_declining_facts(removal, key, {each: ledgers[each].size for each in ledgers})
    if (record := replica.store_erasure_facts(key, facts)) is not None:
        await replica.confirm_state(ERASURE_KEY_PREFIX + key, record)


def decline_payloads(replica: ShardReplica, ledger: SiteLedger, start: int) -> None:
    """Precede the leaves from `start` that lead to `ledger`, which may begin a generation or format 3."""
    key = ledger.chain.enrolment.origin
    if ledger.supports_feature(LogFeature.ERASURE) and (removal := find_site_removal(replica, key)):
        facts = _build_declining_facts(removal, key, {ledger.chain.roster.generation: start})
        replica.store_erasure_facts(key, facts)


def _build_declining_facts(removal: SiteRemoval, key: str, sizes: dict[int, int]) -> ErasureFacts:
    """Decline what follows both `sizes`, by generation, and the logged start, which a refill precedes."""
    if (start := removal.find_declined_start(key)) is None:
        return ErasureFacts()
    return ErasureFacts(
        declined_starts=tuple(max(each, start) for each in sizes.items() if each[0] >= start[0])
    )
