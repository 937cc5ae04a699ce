"""Asks only as many peers as a quorum needs, and the others when one of those fails or is slow."""

import functools
import random
from collections.abc import Awaitable, Callable, Collection, Hashable, Sequence
from typing import Generic, TypeVar

from egressgate.node.waiting import RequestSet, Spawn

Peer = TypeVar("Peer", bound=Hashable)

# A peer that hangs costs this much once, because the next round asks the peers that replied.
HEDGE_DELAY_SECONDS = 0.25


class QuorumClient(Generic[Peer]):
    """Remembers which peers formed the last quorum, and asks them first."""

    def __init__(self, random_source: random.Random) -> None:
        self._random = random_source
        self._quorum: list[Peer] = []

    async def collect_replies(
        self,
        spawn: Spawn,
        peers: Sequence[Peer],
        send_request: Callable[[Peer], Awaitable[bytes]],
        add_reply: Callable[[Peer, bytes], bool],
        current_peers: Collection[Peer],
    ) -> RequestSet:
        """Pass replies to `add_reply` until it returns True, or all `peers` have replied or failed.

        All are asked at once, unless `current_peers`, which can reply without delay, has enough of them.
        """
        quorum: list[Peer] = []
        is_enough = False

        async def request_reply(peer: Peer) -> None:
            nonlocal is_enough
            reply = await send_request(peer)
            if not is_enough:
                is_enough = add_reply(peer, reply)
                quorum.append(peer)

        first_peers = sorted(current_peers, key=lambda peer: peer not in self._quorum)[: len(self._quorum)]
        if not 0 < len(self._quorum) == len(first_peers):
            # Equally fast peers reply in the order of the requests. Shuffling spreads the load over them.
            first_peers = self._random.sample(peers, len(peers))
        requests = RequestSet(spawn, [functools.partial(request_reply, peer) for peer in first_peers])
        if skipped_peers := [peer for peer in peers if peer not in first_peers]:
            await requests.wait_until(lambda: is_enough or requests.has_error, HEDGE_DELAY_SECONDS)
            if not is_enough:
                requests.add_requests([functools.partial(request_reply, peer) for peer in skipped_peers])
        await requests.wait_until(lambda: is_enough)
        self._quorum = quorum
        return requests
