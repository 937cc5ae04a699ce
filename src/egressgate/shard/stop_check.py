"""Whether a shard keeps a verified majority, with this replica's payload files, without this replica."""

import asyncio

from msgspec.structs import replace

from egressgate.api.node_status import StopVerdict, build_replica_verdict
from egressgate.errors import UnavailableError
from egressgate.shard.peer_messages import REFILL_STATUS_REQUEST, AbsentFiles, Changes, ChangesRequest
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import Quorum
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def check_stop(quorum: Quorum) -> StopVerdict:
    peers = quorum.group.peers
    reasons = await asyncio.gather(*(_fetch_unavailable_reason(quorum, peer) for peer in peers.values()))
    verdict = build_replica_verdict(dict(zip(peers, reasons, strict=True)))
    if quorum.store.files.has_object_store:
        return replace(verdict, reason=f"{verdict.reason}; the object store must supply the payload files")
    return verdict


async def _fetch_unavailable_reason(quorum: Quorum, peer: Peer) -> str | None:
    if not quorum.is_included(peer):
        return "excluded"
    try:
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            page: Changes = await peer.call(ChangesRequest(incarnation=0, change_count=0))
            if not page.is_verified:
                return "unverified"
            absent: AbsentFiles = await peer.call(REFILL_STATUS_REQUEST)
    except TimeoutError:
        return f"no reply within {CALL_TIMEOUT_SECONDS:g} s"
    except UnavailableError as error:
        return str(error)
    return _describe_uncopied_file(quorum, absent)


def _describe_uncopied_file(quorum: Quorum, absent: AbsentFiles) -> str | None:
    """Name a file that a peer lacks and this replica has."""
    files = quorum.store.files
    for key, ranges_by_generation in absent.ranges.items():
        quorum.log.require_loaded()
        for mirror in quorum.store.get_snapshot(key).mirrors:
            ranges = ranges_by_generation.get(mirror.generation, [])
            for row in files.iterate_rows(mirror) if ranges else ():
                is_absent = any(first <= row.leaf_index <= last for first, last in ranges)
                if is_absent and all(map(files.open_store(key).has_file, row.files)):
                    return f"it lacks a payload file of entry {row.leaf_index} of {mirror.origin}"
    return None
