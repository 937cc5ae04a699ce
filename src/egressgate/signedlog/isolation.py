"""Gives up leadership when this replica cannot reach the outside, because another replica may be able to."""

from egressgate.node.waiting import ChangeSignal
from egressgate.raft.node import RaftNode

MIN_TRANSFER_DELAY_SECONDS = 5.0
MAX_TRANSFER_DELAY_SECONDS = 600.0


class IsolationMonitor:
    """The delay doubles with each transfer, so an outage of the outside itself causes few elections."""

    def __init__(self, node: RaftNode, changes: ChangeSignal) -> None:
        self._node = node
        self._changes = changes
        self._unreachable_peers: set[str] = set()
        self._delay_seconds = MIN_TRANSFER_DELAY_SECONDS

    def record_attempt(self, peer: str, *, is_reached: bool) -> None:
        """Take note of whether the leader's latest attempt reached `peer`: the witnesses, or the mirror."""
        if is_reached == (peer in self._unreachable_peers):
            self._unreachable_peers ^= {peer}
            self._changes.notify_waiters()

    async def monitor_forever(self) -> None:
        """Run for one term of leadership."""
        self._unreachable_peers.clear()
        while True:
            if not await self._changes.wait_until(
                lambda: bool(self._unreachable_peers), MAX_TRANSFER_DELAY_SECONDS
            ):
                self._delay_seconds = MIN_TRANSFER_DELAY_SECONDS
            elif not await self._changes.wait_until(lambda: not self._unreachable_peers, self._delay_seconds):
                self._delay_seconds = min(2 * self._delay_seconds, MAX_TRANSFER_DELAY_SECONDS)
                await self._node.transfer_leadership()
