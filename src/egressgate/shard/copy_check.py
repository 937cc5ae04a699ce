"""Whether this replica holds all that its shard has confirmed, for `node backup`."""

import asyncio
import contextlib

from egressgate.api.node_status import ConfirmedCopy
from egressgate.errors import UnavailableError
from egressgate.shard.peer_messages import Changes, ChangesRequest, MissingFiles, MissingFilesRequest
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, DivergedError, Quorum
from egressgate.shard.snapshot import Heads


async def confirm_copy(quorum: Quorum, shard_name: str) -> ConfirmedCopy:
    """The caller has checked that this replica is verified."""
    store, log, incarnation = quorum.store, quorum.log, quorum.get_incarnation()
    listings = list(filter(None, await asyncio.gather(*map(fetch_listing, quorum.group.peers.values()))))
    if 1 + len(listings) < quorum.group.majority:
        raise UnavailableError("no verified majority of the shard's replicas has answered")
    # Each confirmed state is on a member of this majority.
    for heads_by_key, _ in listings:
        for key, heads in heads_by_key.items():
            log.require_loaded()
            if not store.get_snapshot(key).has_reached(heads):
                with contextlib.suppress(DivergedError):  # No branch of that site is confirmed.
                    await quorum.confirm_state(key)
    log.require_loaded()
    if incarnation != quorum.get_incarnation():
        raise UnavailableError("this replica has found a damaged record, and is catching up")
    # A majority that lacks a file proves nothing, because one of its members may have lost that file.
    # A site that has left needs no proof: its present shard gets every file, and this one gets no more.
    has_all_listings, undelivered_ranges = len(listings) == len(quorum.group.peers), {}
    for key in store.files.find_first_missing_indexes():
        if not (has_all_listings or store.get_snapshot(key).has_left(shard_name)):
            continue
        store.files.schedule_check(key)  # It finds the deleted files, which the caller's search then copies.
        undelivered_ranges[key] = {
            mirror.generation: store.files.list_missing_ranges(key, mirror)
            for mirror in store.get_snapshot(key).mirrors
            if all(mirror.generation in each.first_indexes.get(key, {}) for _, each in listings)
        }
    copy = ConfirmedCopy(
        record_index=log.derived.applied_index,
        repaired_indexes=tuple(store.totals.damaged_indexes),
        undelivered_ranges={key: ranges for key, ranges in undelivered_ranges.items() if ranges},
    )
    await log.wait_until_synced()
    return copy


async def fetch_listing(peer: Peer) -> tuple[dict[str, Heads], MissingFiles] | None:
    """Return None if `peer` is silent or unverified."""
    heads_by_key: dict[str, Heads] = {}
    cursor = ChangesRequest(incarnation=0, change_count=0)
    with contextlib.suppress(UnavailableError, TimeoutError):
        async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
            while True:
                page: Changes = await peer.call(cursor)
                if not page.is_verified:
                    break
                heads_by_key |= page.heads_by_key
                cursor = page.cursor
                if page.is_last_page:
                    return heads_by_key, await peer.call(MissingFilesRequest())
    return None
