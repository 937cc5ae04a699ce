"""The one operation of a shard, for reads and writes alike: find a state that a majority holds exactly.

Each member of that majority held the state at some moment after the call began, and held nothing beyond it.
Any two majorities share a member. So the state includes all that was ever confirmed, and it cannot disappear.
Only verified members count, because any other may have lost a state that it confirmed. A peer counts only if
neither it nor this replica excludes the other.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection

from egressgate.api.exclusion import describe_stall
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.exchange import Exchanger, Outcome
from egressgate.shard.peers import Peer, PeerGroup
from egressgate.shard.record_log import RecordLog
from egressgate.shard.records import DropBranch, DropRosters
from egressgate.shard.snapshot import ROSTERS_ORIGIN, Snapshot
from egressgate.shard.store import ShardStore

# After this time the client is told to retry. The records that were exchanged stay, so retries add up.
# A round of a replica that is short of CPU time gets up to `MAX_CONFIRMATION_SECONDS` more.
CONFIRM_TIMEOUT_SECONDS = 2.0
DIVERGENCE_REASON = "the shard's replicas hold conflicting branches of this site's log"

logger = logging.getLogger(__name__)


class DivergedError(UnavailableError):
    """Members hold conflicting branches of a site's log, and no majority holds either."""


class Quorum:
    def __init__(
        self,
        group: PeerGroup,
        store: ShardStore,
        log: RecordLog,
        exchanger: Exchanger,
        get_incarnation: Callable[[], int],
        list_awaited_ids: Callable[[], Collection[int]],
    ) -> None:
        self.group = group
        self.store = store
        self.log = log
        self.exchanger = exchanger
        self.get_incarnation = get_incarnation
        self._list_awaited_ids = list_awaited_ids
        self.rounds: dict[_Round, None] = {}
        self.silent_peers: set[Peer] = set()  # Those whose last call from `repair` timed out.

    def is_included(self, peer: Peer) -> bool:
        return peer.member_id not in self.exchanger.get_membership().excluded_ids

    def list_included_peers(self) -> list[Peer]:
        return list(filter(self.is_included, self.group.peers.values()))

    def get_membership_version(self) -> tuple[int, int]:
        """It changes with any member's epoch.

        A replica that catches up from the included members does not tell an excluded one of its new
        incarnation. That one must not add its earlier answer to those that follow the readmission.
        """
        return self.exchanger.get_membership().epoch, self.group.count_epoch_changes()

    def build_stall_error(self, reason: str) -> UnavailableError:
        awaited_ids = self._list_awaited_ids()
        return UnavailableError(f"{reason}; {describe_stall(awaited_ids)}" if awaited_ids else reason)

    async def finish_rounds_forever(self) -> None:
        """Wake the rounds that lack only this replica's own sync."""
        while True:
            await self.log.wait_for_sync()
            self.notify_rounds()

    def notify_rounds(self) -> None:
        for each in self.rounds:
            each.changes.notify_waiters()

    async def confirm_state(self, key: str, new_record: bytes | None = None) -> Snapshot:
        """Return a majority's state of `key`. `new_record` is one that this replica has just appended."""
        deadline = asyncio.get_running_loop().time() + CONFIRM_TIMEOUT_SECONDS
        records = [new_record] if new_record else []
        while True:
            attempt = _Round(self, key)
            if (snapshot := await attempt.collect_outcomes(records, deadline)) is not None:
                return snapshot
            can_progress = attempt.drop_minority_branches() or attempt.is_outdated()
            if not can_progress or asyncio.get_running_loop().time() >= deadline:
                raise attempt.describe_failure()
            records = []


class _Round:
    """One exchange with each peer, all at the same time."""

    def __init__(self, quorum: Quorum, key: str) -> None:
        self.changes = ChangeSignal()
        self._quorum = quorum
        self._key = key
        self._incarnation = quorum.get_incarnation()
        self._rebuild_count = quorum.log.derived.rebuild_count
        self._restart_count = quorum.group.count_restarts()
        self._membership_version = quorum.get_membership_version()
        self._outcomes: dict[Peer, Outcome] = {}
        self._errors: dict[Peer, str] = {}  # An exception would form a cycle that keeps the records alive.

    async def collect_outcomes(self, records: list[bytes], deadline: float) -> Snapshot | None:
        loop, log = asyncio.get_running_loop(), self._quorum.log
        tasks = [
            loop.create_task(self._run_exchange(peer, records)) for peer in self._quorum.group.peers.values()
        ]
        self._quorum.rounds[self] = None
        try:
            await self.changes.confirm_stall(self._is_finished, deadline - loop.time())
        finally:
            del self._quorum.rounds[self]
            for task in tasks:
                task.cancel()
        log.require_loaded()
        return self._find_majority(log.synced_index)

    def is_outdated(self) -> bool:
        """Return whether another round may succeed: a peer has started, or the state changed meanwhile."""
        if self._restart_count != self._quorum.group.count_restarts():
            return True
        if self._membership_version != self._quorum.get_membership_version():
            return True
        agreements = self._list_agreements()
        own_count = any(outcome.is_verified for outcome in agreements)
        return len(agreements) + own_count >= self._quorum.group.majority and not self._find_majority(None)

    def drop_minority_branches(self) -> bool:
        """Drop each own branch that contradicts a verified majority's. No read has returned it, or will."""
        diverged = [outcome for outcome in self._list_valid_outcomes() if outcome.diverged_origins]
        heads_counts = Counter(outcome.peer_heads for outcome in diverged)
        is_dropped = False
        for outcome in diverged:
            if heads_counts[outcome.peer_heads] < self._quorum.group.majority:
                continue
            if outcome.snapshot.advance_chain is not None and ROSTERS_ORIGIN in outcome.diverged_origins:
                logger.warning("a majority holds other rosters of %s than this replica", self._key)
                self._quorum.exchanger.store_record(DropRosters(self._key, outcome.snapshot.heads[-1].root))
                return True
            for mirror in outcome.snapshot.mirrors:
                if mirror.origin in outcome.diverged_origins:
                    logger.warning("a majority holds another branch of %s than this replica", mirror.origin)
                    self._quorum.exchanger.store_record(DropBranch(mirror.origin, mirror.checkpoint))
                    is_dropped = True
        return is_dropped

    def describe_failure(self) -> UnavailableError:
        if any(outcome.diverged_origins for outcome in self._outcomes.values()):
            return DivergedError(DIVERGENCE_REASON)
        reasons = "".join(f"; {error}" for error in self._errors.values())
        return self._quorum.build_stall_error(
            f"no majority of the shard's verified replicas answered{reasons}"
        )

    async def _run_exchange(self, peer: Peer, records: list[bytes]) -> None:
        try:
            self._outcomes[peer] = await self._quorum.exchanger.agree_with(peer, self._key, records)
        except EgressGateError as error:
            self._errors[peer] = str(error)
        self.changes.notify_waiters()

    def _is_finished(self) -> bool:
        if not self._outcomes and not self._errors:
            return False
        if self._find_majority(self._quorum.log.synced_index) is not None or self.is_outdated():
            return True
        ended_peers = {*self._outcomes, *self._errors}
        if self._outcomes:
            # Gates would take a replica that holds their requests for a dead one, and deliver elsewhere.
            ended_peers |= self._quorum.silent_peers
        return len(ended_peers) == len(self._quorum.group.peers) and self._find_majority(None) is None

    def _find_majority(self, synced_index: int | None) -> Snapshot | None:
        """Count this replica up to `synced_index`; with None, as if it had synced everything."""
        agreements = self._list_agreements()
        for outcome in agreements:
            snapshot = outcome.snapshot
            peer_count = sum(other.snapshot.heads == snapshot.heads for other in agreements)
            is_synced = synced_index is None or snapshot.record_index <= synced_index
            if peer_count + (outcome.is_verified and is_synced) >= self._quorum.group.majority:
                return snapshot
        return None

    def _list_agreements(self) -> list[Outcome]:
        return [outcome for outcome in self._list_valid_outcomes() if not outcome.diverged_origins]

    def _list_valid_outcomes(self) -> list[Outcome]:
        """Leave out the answers of a peer that may have lost its disk since, and all if this replica has."""
        quorum = self._quorum
        if (self._incarnation, self._rebuild_count, self._membership_version) != (
            quorum.get_incarnation(),
            quorum.log.derived.rebuild_count,
            quorum.get_membership_version(),
        ):
            return []
        return [
            outcome
            for peer, outcome in self._outcomes.items()
            if outcome.is_peer_verified
            and outcome.peer_restart_count == peer.restart_count
            and not outcome.is_excluded
            and quorum.is_included(peer)
        ]
