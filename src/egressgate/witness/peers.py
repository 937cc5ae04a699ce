"""Asks other witnesses, and a log's shard, what they know about the log. Their replies are untrusted."""

import asyncio
import random
from collections.abc import Sequence

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, LogQuery
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS


class PeerClient:
    def __init__(self, http: HttpClient, random_source: random.Random) -> None:
        self._http = http
        self._history = CallHistory(random_source)
        # By URL, the time until which a silent server is left out. Otherwise every log would wait for it.
        self._exclusion_times: dict[str, float] = {}

    async def fetch_known_checkpoints(
        self, origin: str, peer_urls: Sequence[str], shard_urls: Sequence[str]
    ) -> dict[str, KnownCheckpoints]:
        """Return the replies by URL, or raise `UnavailableError` if fewer than half of `peer_urls` reply.

        Half of the peers (2 of 3) share a member with every quorum of 3 of 4, and are up whenever such a
        quorum can form. A shard is never required, because logging must not depend on the aggregator.
        """
        loop, query = asyncio.get_running_loop(), LogQuery(origin=origin)
        required_count = (len(peer_urls) + 1) // 2
        excluded_urls = {url for url, end_time in self._exclusion_times.items() if loop.time() < end_time}
        if len(set(peer_urls) - excluded_urls) < required_count:
            excluded_urls -= set(peer_urls)
        urls = [url for url in (*peer_urls, *shard_urls) if url not in excluded_urls]
        failed_urls = set()  # Unlike silence, a failure costs no time.

        async def fetch_reply(attempt: Attempt[str]) -> KnownCheckpoints:
            client, url = attempt.bind_client(self._http), attempt.target
            try:
                return await call_endpoint(
                    client, url, READ_KNOWN_CHECKPOINTS, query, attempt.timeout_seconds
                )
            except EgressGateError:
                failed_urls.add(url)
                raise

        def has_enough_peers(answers: Answers[str, KnownCheckpoints]) -> bool:
            return sum(url in answers.replies for url in peer_urls) >= required_count

        answers = await run_call(
            self._history,
            [Candidate(url) for url in urls],
            fetch_reply,
            CALL_TIMEOUT_SECONDS if peer_urls else STRAGGLER_SECONDS,
            needed_count=required_count,
            is_enough=lambda answers: bool(answers.replies) and has_enough_peers(answers),
            fan_out="all",
            fails_fast=True,
            straggler_seconds=STRAGGLER_SECONDS,
        )
        if not has_enough_peers(answers):
            self._exclusion_times.clear()
            raise UnavailableError(
                f"the witness must catch up on this log first, and needs replies from {required_count} "
                f"of its {len(peer_urls)} peer_urls"
            )
        silent_urls = set(urls) - answers.replies.keys() - failed_urls
        self._exclusion_times |= dict.fromkeys(silent_urls, loop.time() + CALL_TIMEOUT_SECONDS)
        return answers.replies
