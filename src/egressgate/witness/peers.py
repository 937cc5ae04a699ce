"""Asks other witnesses, and a log's shard, what they know about the log. Their replies are untrusted."""

from collections.abc import Sequence

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, LogQuery
from egressgate.errors import UnavailableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS


async def fetch_known_checkpoints(
    http: HttpClient, history: CallHistory, origin: str, peer_urls: Sequence[str], shard_urls: Sequence[str]
) -> dict[str, KnownCheckpoints]:
    """Return the replies by URL, or raise `UnavailableError` if fewer than half of `peer_urls` reply.

    Half of the peers (2 of 3) share a member with every quorum of 3 of 4, and are up whenever such a quorum
    can form. A shard is never required, because logging must not depend on the aggregator.
    """
    required_count, query = (len(peer_urls) + 1) // 2, LogQuery(origin=origin)

    async def fetch_reply(attempt: Attempt[str]) -> KnownCheckpoints:
        client = attempt.bind_client(http)
        return await call_endpoint(
            client, attempt.target, READ_KNOWN_CHECKPOINTS, query, attempt.timeout_seconds
        )

    def has_enough_peers(answers: Answers[str, KnownCheckpoints]) -> bool:
        return sum(url in answers.replies for url in peer_urls) >= required_count

    answers = await run_call(
        history,
        [Candidate(url) for url in (*peer_urls, *shard_urls)],
        fetch_reply,
        CALL_TIMEOUT_SECONDS if peer_urls else STRAGGLER_SECONDS,
        needed_count=required_count,
        is_enough=lambda answers: bool(answers.replies) and has_enough_peers(answers),
        fan_out="all",
        fails_fast=True,
        straggler_seconds=STRAGGLER_SECONDS,
    )
    if not has_enough_peers(answers):
        raise UnavailableError(
            f"the witness must catch up on this log first, and needs replies from {required_count} "
            f"of its {len(peer_urls)} peer_urls"
        )
    return answers.replies
