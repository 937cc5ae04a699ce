"""Asks other witnesses, and a log's shard, what they know about the log. Their replies are untrusted."""

import asyncio
import random
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from egressgate.api.witness import (
    MAX_BATCHED_LOG_COUNT,
    READ_KNOWN_CHECKPOINTS,
    READ_KNOWN_CHECKPOINTS_BATCH,
    KnownCheckpoints,
    LogQuery,
    LogQueryBatch,
)
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import Call, Endpoint, Message, Reply
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS

# Each running call needs its own connection, and so a handshake, with every server.
MAX_RUNNING_BATCHES = 4
MAX_RUNNING_SINGLE_QUERIES = 16
# A batch collects queries for this long, because one call costs as much CPU time as tens of queries.
BATCH_DELAY_SECONDS = 0.01
# A server that is starting, or the load balancer before a stopped one, would fail a single query too.
_OUTAGE_STATUSES = (502, 503, 504)


class _Servers(NamedTuple):
    peer_urls: tuple[str, ...]
    shard_urls: tuple[str, ...]
    includes_silent: bool  # Whether servers that were recently silent are asked too.

    def get_required_count(self) -> int:
        """Half of the peers (2 of 3) share a member with every quorum of 3 of 4, and are up if one can form.

        A shard is never required, because logging must not depend on the aggregator.
        """
        return (len(self.peer_urls) + 1) // 2

    def has_enough_peers(self, urls: Container[str]) -> bool:
        return sum(url in urls for url in self.peer_urls) >= self.get_required_count()


@dataclass(slots=True)
class _QueryBatch:
    """The queries that arrived while the first of them waited for a slot."""

    queries: dict[LogQuery, None] = field(default_factory=dict)
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)
    replies: dict[LogQuery, dict[str, KnownCheckpoints]] = field(default_factory=dict)  # Then by URL.


class PeerClient:
    def __init__(self, http: HttpClient, random_source: random.Random) -> None:
        self._http = http
        self._history = CallHistory(random_source)
        # By URL, the time until which a silent server is left out. Otherwise every log would wait for it.
        self._exclusion_times: dict[str, float] = {}
        self._unsent_batches: dict[_Servers, _QueryBatch] = {}  # Those that are not full.
        self._batch_slots = asyncio.Semaphore(MAX_RUNNING_BATCHES)
        self._single_query_slots = asyncio.Semaphore(MAX_RUNNING_SINGLE_QUERIES)

    async def fetch_known_checkpoints(
        self, origin: str, peer_urls: tuple[str, ...], shard_urls: tuple[str, ...], *, includes_silent: bool
    ) -> dict[str, KnownCheckpoints]:
        """Return the replies by URL, or raise `UnavailableError` if fewer than half of `peer_urls` reply.

        Every reply is to a request that was sent after this call began.
        """
        servers, query = _Servers(peer_urls, shard_urls, includes_silent), LogQuery(origin=origin)
        if (replies := await self._join_batch(servers, query)) is None:
            async with self._single_query_slots:
                replies, _ = await self._call_servers(servers, READ_KNOWN_CHECKPOINTS, query)
        if not servers.has_enough_peers(replies):
            self._exclusion_times.clear()
            raise UnavailableError(
                "the witness must catch up on this log first, and needs replies from "
                f"{servers.get_required_count()} of its {len(peer_urls)} peer_urls"
            )
        return replies

    async def _join_batch(self, servers: _Servers, query: LogQuery) -> dict[str, KnownCheckpoints] | None:
        """Return None unless every server that responded to the batch has answered `query`."""
        batch = self._unsent_batches.setdefault(servers, _QueryBatch())
        is_first, batch.queries[query] = not batch.queries, None
        if len(batch.queries) == MAX_BATCHED_LOG_COUNT:
            self._close_batch(servers, batch)
        if is_first:
            try:
                await asyncio.sleep(BATCH_DELAY_SECONDS)
                async with self._batch_slots:
                    self._close_batch(servers, batch)
                    batch.replies = await self._send_batch(servers, list(batch.queries))
            finally:
                self._close_batch(servers, batch)
                batch.has_ended.set()
        await batch.has_ended.wait()
        return batch.replies.get(query)

    def _close_batch(self, servers: _Servers, batch: _QueryBatch) -> None:
        if self._unsent_batches.get(servers) is batch:
            del self._unsent_batches[servers]

    async def _send_batch(
        self, servers: _Servers, queries: list[LogQuery]
    ) -> dict[LogQuery, dict[str, KnownCheckpoints]]:
        if len(queries) == 1:
            return {queries[0]: (await self._call_servers(servers, READ_KNOWN_CHECKPOINTS, queries[0]))[0]}
        message = LogQueryBatch(queries=queries)
        batches, has_refusal = await self._call_servers(servers, READ_KNOWN_CHECKPOINTS_BATCH, message)
        if has_refusal:
            return {}
        replies: dict[LogQuery, dict[str, KnownCheckpoints]] = {query: {} for query in queries}
        for url, batch in batches.items():
            for query, reply in zip(queries, batch.replies, strict=False):
                if reply is not None:
                    replies[query][url] = reply
        return {query: by_url for query, by_url in replies.items() if len(by_url) == len(batches)}

    async def _call_servers(
        self, servers: _Servers, endpoint: Endpoint[Message, Reply], message: Message
    ) -> tuple[dict[str, Reply], bool]:
        """Return the replies by URL, and whether any other server refused the request."""
        loop = asyncio.get_running_loop()
        excluded_urls = {url for url, end_time in self._exclusion_times.items() if loop.time() < end_time}
        if servers.includes_silent:
            excluded_urls.clear()
        elif not servers.has_enough_peers(set(servers.peer_urls) - excluded_urls):
            excluded_urls -= set(servers.peer_urls)
        urls = [url for url in (*servers.peer_urls, *servers.shard_urls) if url not in excluded_urls]
        call = Call(endpoint, message, None)
        failed_urls: set[str] = set()
        refusing_urls: set[str] = set()

        async def fetch_reply(attempt: Attempt[str]) -> Reply:
            client, url, response = attempt.bind_client(self._http), attempt.target, None
            try:
                response = await client.send_request(url, call.request, attempt.timeout_seconds)
                return call.decode_reply(response)
            except EgressGateError:
                is_refusal = response is not None and response.status not in _OUTAGE_STATUSES
                (refusing_urls if is_refusal else failed_urls).add(url)
                raise

        def is_enough(answers: Answers[str, Reply]) -> bool:
            if refusing_urls and endpoint is READ_KNOWN_CHECKPOINTS_BATCH:
                return True
            return bool(answers.replies) and servers.has_enough_peers(answers.replies)

        answers = await run_call(
            self._history,
            [Candidate(url) for url in urls],
            fetch_reply,
            CALL_TIMEOUT_SECONDS if servers.peer_urls else STRAGGLER_SECONDS,
            needed_count=servers.get_required_count(),
            is_enough=is_enough,
            fan_out="all",
            fails_fast=True,
            straggler_seconds=STRAGGLER_SECONDS,
        )
        if servers.has_enough_peers(answers.replies):
            # Unlike silence, a failure costs no time.
            silent_urls = set(urls) - answers.replies.keys() - failed_urls - refusing_urls
            for url in urls:
                self._exclusion_times[url] = loop.time() + (CALL_TIMEOUT_SECONDS if url in silent_urls else 0)
        return answers.replies, bool(refusing_urls - answers.replies.keys())
