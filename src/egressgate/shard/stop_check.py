"""Whether a shard keeps a verified majority without this replica."""

import asyncio

from egressgate.api.node_status import StopVerdict, build_replica_verdict
from egressgate.errors import UnavailableError
from egressgate.shard.peer_messages import REFILL_STATUS_REQUEST, Changes, ChangesRequest
from egressgate.shard.peers import Peer, PeerGroup
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def check_stop(group: PeerGroup) -> StopVerdict:
    reasons = await asyncio.gather(*map(_fetch_unavailable_reason, group.peers.values()))
    return build_replica_verdict(dict(zip(group.peers, reasons, strict=True)))


async def _fetch_unavailable_reason(peer: Peer) -> str | None:
    try:
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            page: Changes = await peer.call(ChangesRequest(incarnation=0, change_count=0))
            if page.is_verified:  # An emptied replica is verified before it has its payload files.
                await peer.call(REFILL_STATUS_REQUEST)
    except TimeoutError:
        return f"no reply within {CALL_TIMEOUT_SECONDS:g} s"
    except UnavailableError as error:
        return str(error)
    return None if page.is_verified else "unverified"
