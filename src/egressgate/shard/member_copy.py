"""Copies all that another included member holds, before this replica's `ShardMembership` becomes complete."""

import asyncio
import logging

from egressgate.errors import UnavailableError
from egressgate.shard.copy_check import fetch_listing
from egressgate.shard.loss_record import LossRecord
from egressgate.shard.peer_messages import LOSS_TIME_REQUEST, LossTime, MissingFiles, MissingFilesRequest
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, DivergedError, Quorum
from egressgate.shard.quota import SiteQuota
from egressgate.shard.repair import URGENT_INTERVAL_SECONDS
from egressgate.shard.snapshot import Heads

logger = logging.getLogger(__name__)


class MemberCopier:
    def __init__(self, quorum: Quorum, quota: SiteQuota, loss_record: LossRecord) -> None:
        self._quorum = quorum
        self._store = quorum.store
        self._quota = quota
        self._loss_record = loss_record

    async def copy_member(self, peer: Peer) -> set[str]:
        """Return the keys that cannot be copied. After an error or a timeout, the progress stays."""
        if (listing := await fetch_listing(peer)) is None:
            raise UnavailableError(f"member {peer.member_id} has not listed its heads")
        heads_by_key, diverged_keys = listing[0], set()
        for key, heads in heads_by_key.items():
            self._quorum.log.require_loaded()
            if self._store.get_snapshot(key).heads != heads and not await self._copy_key(peer, key):
                diverged_keys.add(key)
        async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
            loss: LossTime = await peer.call(LOSS_TIME_REQUEST)
        await self._loss_record.raise_time(loss.time)
        copied_heads = {key: heads for key, heads in heads_by_key.items() if key not in diverged_keys}
        while (uncopied_key := await self._find_uncopied_key(peer, copied_heads)) is not None:
            logger.debug("the exclusion waits for the repair of the payload files of %s", uncopied_key)
            await asyncio.sleep(URGENT_INTERVAL_SECONDS)
        return diverged_keys

    async def _copy_key(self, peer: Peer, key: str) -> bool:
        async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
            if not (await self._quorum.exchanger.agree_with(peer, key, [])).diverged_origins:
                return True
        try:
            await self._quorum.confirm_state(
                key
            )  # It drops this replica's branch, if a majority has another.
        except DivergedError:
            return False
        async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
            return not (await self._quorum.exchanger.agree_with(peer, key, [])).diverged_origins

    async def _find_uncopied_key(self, peer: Peer, heads_by_key: dict[str, Heads]) -> str | None:
        """Return a key with a listed file that `peer` has, and that this replica lacks and has space for."""
        async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
            missing: MissingFiles = await peer.call(MissingFilesRequest())
        self._quorum.log.require_loaded()
        for key, own_indexes in self._store.files.find_first_missing_indexes().items():
            listed_sizes = {head.origin: head.size for head in heads_by_key.get(key, ())}
            for mirror in self._store.get_snapshot(key).mirrors:
                size = listed_sizes.get(mirror.origin, 0)
                peer_size = min(size, missing.first_indexes.get(key, {}).get(mirror.generation, size))
                own_size = own_indexes.get(mirror.generation, size)
                if own_size < peer_size and self._quota.has_copy_space(key, (mirror.generation, own_size)):
                    return key
        return None
