"""Keeps this replica level with one peer in the background, and takes it through `verification`'s steps."""

import asyncio
import collections
import contextlib
import math
from typing import Any

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.loss_record import LossRecord
from egressgate.shard.mirror_transfer import MirrorTransfers
from egressgate.shard.peer_messages import (
    DISK_USAGE_REQUEST,
    FEATURES_REQUEST,
    LOSS_TIME_REQUEST,
    MEMBER_STATE_REQUEST,
    OWN_FEATURES,
    Changes,
    ChangesRequest,
    LossTime,
    MemberReport,
    PeerFeatures,
    PeerRequest,
    Restart,
)
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import Quorum
from egressgate.shard.snapshot import Heads
from egressgate.shard.verification import Verification

REPAIR_INTERVAL_SECONDS = 1.0
URGENT_INTERVAL_SECONDS = 0.25  # For a peer that is down or catching up, whose return changes readiness.
# After a failure, the timeout doubles between these. It starts short, because a link may just be opening.
MIN_CALL_TIMEOUT_SECONDS = 0.05
MAX_CALL_TIMEOUT_SECONDS = 2.0
# One key's exchange is started again after this time, from where it got to. It doubles while it expires.
MIN_EXCHANGE_TIMEOUT_SECONDS = 2.0
MAX_EXCHANGE_TIMEOUT_SECONDS = 128.0
MAX_CONCURRENT_EXCHANGE_COUNT = 16
_FIRST_CURSOR = ChangesRequest(incarnation=0, change_count=0)


class Repairer:
    """Lives for one incarnation. `changes` signals each step of any peer's repairer, and each `Restart`."""

    def __init__(
        self,
        peer: Peer,
        quorum: Quorum,
        verification: Verification,
        changes: ChangeSignal,
        active_keys: set[str],
        transfers: MirrorTransfers,
        loss_record: LossRecord,
    ) -> None:
        self.differing_keys: dict[str, None] = {}  # In the order of their next exchange.
        self.last_verified_reply_time = -math.inf
        self.has_exchanged = False  # Whether every difference of the first listing has had its exchange.
        self._has_listed = False
        self._peer = peer
        self._quorum = quorum
        self._verification = verification
        self._changes = changes
        self._active_keys = active_keys  # Those that the repairer of any peer is exchanging.
        self._transfers = transfers
        self._loss_record = loss_record
        self._cursor = _FIRST_CURSOR
        self._unequal_heads: dict[str, Heads] = {}  # The peer's, in its last listing.
        self._call_timeout_seconds = MIN_CALL_TIMEOUT_SECONDS
        self._exchange_timeout_seconds = MIN_EXCHANGE_TIMEOUT_SECONDS

    async def repair_forever(self) -> None:
        while True:
            restart_count = self._peer.restart_count
            try:
                await self._notify_peer()
                self._peer.disk_usage = await self._call_peer(DISK_USAGE_REQUEST)
                await self._fetch_features()
                await self._list_differences()
            except UnavailableError:
                delay_seconds = min(self._call_timeout_seconds / 2, URGENT_INTERVAL_SECONDS)
                await self._wait_for_next_pass(restart_count, delay_seconds, is_reachable=False)
                self._call_timeout_seconds = min(2 * self._call_timeout_seconds, MAX_CALL_TIMEOUT_SECONDS)
            else:
                heads_by_key = {
                    key: each for key, each in self._unequal_heads.items() if key in self.differing_keys
                }
                await self._transfers.fetch_mirrors(self._peer, heads_by_key)
                await self._exchange_differences()
                self.has_exchanged = self._has_listed or all(
                    self._quorum.store.get_snapshot(key).has_reached(heads)
                    for key, heads in self._unequal_heads.items()
                )
                self._has_listed = True
                silence_seconds = asyncio.get_running_loop().time() - self.last_verified_reply_time
                is_urgent = silence_seconds > REPAIR_INTERVAL_SECONDS
                delay_seconds = URGENT_INTERVAL_SECONDS if is_urgent else REPAIR_INTERVAL_SECONDS
                await self._wait_for_next_pass(restart_count, delay_seconds, is_reachable=True)

    async def _wait_for_next_pass(
        self, restart_count: int, delay_seconds: float, *, is_reachable: bool
    ) -> None:
        def is_due() -> bool:
            needs_listing = is_reachable and self._verification.needs_listing(self._peer.member_id)
            return needs_listing or self._peer.restart_count != restart_count

        await self._changes.wait_until(is_due, delay_seconds)

    async def _notify_peer(self) -> None:
        if self._peer.member_id in self._verification.unnotified_ids:
            await self._call_peer(Restart(self._verification.incarnation))
            self._verification.unnotified_ids.remove(self._peer.member_id)
            self._changes.notify_waiters()

    async def _fetch_features(self) -> None:
        if not set(self._peer.feature_names or ()).issuperset(OWN_FEATURES.names):
            reply: PeerFeatures = await self._call_peer(FEATURES_REQUEST)
            self._peer.feature_names = reply.names

    async def _list_differences(self) -> None:
        is_full_listing = self._verification.needs_listing(self._peer.member_id)
        plan_count = self._verification.plan_count
        cursor = _FIRST_CURSOR if is_full_listing else self._cursor
        listed_heads: dict[str, Heads] = {}
        is_last_page = False
        while not is_last_page:
            page: Changes = await self._call_peer(cursor)
            listed_heads |= page.heads_by_key
            cursor, is_last_page = page.cursor, page.is_last_page
        if not page.is_verified:
            if is_full_listing:
                self._verification.record_unverified_incarnation(self._peer.member_id, cursor.incarnation)
            await self._record_unverified_peer()
        if is_full_listing:
            await self._copy_loss_time()
        self._quorum.log.require_loaded()
        self._cursor = cursor
        if page.is_verified:
            self.last_verified_reply_time = asyncio.get_running_loop().time()
        store = self._quorum.store
        unequal = {
            key: heads for key, heads in listed_heads.items() if heads != store.get_snapshot(key).heads
        }
        if is_full_listing and plan_count == self._verification.plan_count:
            self.differing_keys |= dict.fromkeys(unequal)
            self._verification.record_listing(self._peer.member_id, self.differing_keys)
            self._changes.notify_waiters()
        # Most differences are deliveries in flight, so each one has until the next pass to end by itself.
        for key, heads in self._unequal_heads.items():
            snapshot = store.get_snapshot(key)
            if not snapshot.has_reached(heads) or (key not in listed_heads and heads != snapshot.heads):
                self.differing_keys[key] = None
        self._unequal_heads = unequal

    async def _record_unverified_peer(self) -> None:
        verification = self._verification
        if verification.record_unverified_peer(self._peer.member_id) and not verification.has_recorded_loss:
            await self._loss_record.record_loss()
            verification.has_recorded_loss = True

    async def _check_incarnation(self) -> None:
        """An `Answer` names no incarnation, and the peer's `Restart` may arrive later."""
        if not self._verification.is_caught_up():
            report = await self._peer.call(MEMBER_STATE_REQUEST)
            if isinstance(report, MemberReport):
                self._verification.record_unverified_incarnation(
                    self._peer.member_id, report.state.incarnation
                )

    async def _copy_loss_time(self) -> None:
        reply: LossTime = await self._call_peer(LOSS_TIME_REQUEST)
        await self._loss_record.raise_time(reply.time)

    async def _call_peer(self, request: PeerRequest) -> Any:
        try:
            async with asyncio.timeout(self._call_timeout_seconds):
                reply = await self._peer.call(request)
        except TimeoutError:
            self._quorum.silent_peers.add(self._peer)
            raise UnavailableError(f"member {self._peer.member_id} did not reply") from None
        self._quorum.silent_peers.discard(self._peer)
        return reply

    async def _exchange_differences(self) -> None:
        keys, deferred_keys = collections.deque(self.differing_keys), set[str]()

        async def exchange_keys() -> None:
            while keys:
                key = keys.popleft()
                if key in self._active_keys and key not in deferred_keys:
                    deferred_keys.add(key)  # Otherwise every peer would send the same records.
                    keys.append(key)
                    continue
                heads = self._quorum.store.get_snapshot(key).heads
                self._active_keys.add(key)
                try:
                    async with asyncio.timeout(self._exchange_timeout_seconds):
                        await self._exchange_key(key)
                except TimeoutError:
                    if heads != self._quorum.store.get_snapshot(key).heads and not timeouts:
                        keys.appendleft(key)  # A long history is arriving.
                    else:
                        keys.clear()  # The peer is gone or slow, and the other keys would wait as long.
                        timeouts.append(2 * self._exchange_timeout_seconds)
                finally:
                    self._active_keys.discard(key)

        timeouts: list[float] = []
        await asyncio.gather(*[exchange_keys() for _ in range(min(len(keys), MAX_CONCURRENT_EXCHANGE_COUNT))])
        timeout_seconds = max(timeouts, default=MIN_EXCHANGE_TIMEOUT_SECONDS)
        self._exchange_timeout_seconds = min(timeout_seconds, MAX_EXCHANGE_TIMEOUT_SECONDS)

    async def _exchange_key(self, key: str) -> None:
        """Leave `key` for the next pass unless both replicas end up with the same heads."""
        with contextlib.suppress(EgressGateError):
            outcome = await self._quorum.exchanger.agree_with(self._peer, key, [])
            if not outcome.is_peer_verified:
                await self._check_incarnation()
                await self._record_unverified_peer()
            if outcome.diverged_origins:
                self._verification.diverged_keys.add(key)
                # This drops the replica's own branch, if a majority holds another.
                await self._quorum.confirm_state(key)
            else:
                del self.differing_keys[key]
                self._verification.diverged_keys.discard(key)
                self._verification.record_agreement(self._peer.member_id, key)
                self._changes.notify_waiters()
