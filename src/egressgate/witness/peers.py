"""Asks other witnesses, and a log's shard, what they know about the log. Their replies are untrusted."""

import asyncio
from collections.abc import Sequence

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, LogQuery
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint

REQUEST_TIMEOUT_SECONDS = 5.0
# How long the remaining servers may take once the required ones have replied.
OPTIONAL_REPLY_TIMEOUT_SECONDS = 0.5


async def fetch_known_checkpoints(
    http: HttpClient, origin: str, peer_urls: Sequence[str], shard_urls: Sequence[str]
) -> list[KnownCheckpoints]:
    """Return the replies, or raise `UnavailableError` if fewer than half of `peer_urls` reply.

    Half of the peers (2 of 3) share a member with every quorum of 3 of 4, and are up whenever such a quorum
    can form. A shard is never required, because logging must not depend on the aggregator.
    """
    peer_tasks = [asyncio.create_task(_fetch_reply(http, url, origin)) for url in peer_urls]
    tasks = peer_tasks + [asyncio.create_task(_fetch_reply(http, url, origin)) for url in shard_urls]
    required_count = (len(peer_urls) + 1) // 2
    try:
        while (reply_count := len(_list_replies(peer_tasks))) < required_count:
            running_tasks = [task for task in peer_tasks if not task.done()]
            if reply_count + len(running_tasks) < required_count:
                raise UnavailableError(
                    f"the witness must catch up on this log first, and needs replies from {required_count} "
                    f"of its {len(peer_urls)} peer_urls"
                )
            await asyncio.wait(running_tasks, return_when=asyncio.FIRST_COMPLETED)
        if running_tasks := [task for task in tasks if not task.done()]:
            await asyncio.wait(running_tasks, timeout=OPTIONAL_REPLY_TIMEOUT_SECONDS)
        return _list_replies(tasks)
    finally:
        for task in tasks:
            task.cancel()


def _list_replies(tasks: list[asyncio.Task[KnownCheckpoints | None]]) -> list[KnownCheckpoints]:
    return [reply for task in tasks if task.done() and (reply := task.result()) is not None]


async def _fetch_reply(http: HttpClient, url: str, origin: str) -> KnownCheckpoints | None:
    query = LogQuery(origin=origin)
    try:
        return await call_endpoint(http, url, READ_KNOWN_CHECKPOINTS, query, REQUEST_TIMEOUT_SECONDS)
    except EgressGateError:
        return None
