"""Asks a site's shard for its roster chain, which covers a rotation that no command has sent here."""

import asyncio
import contextlib
from dataclasses import dataclass

from egressgate.api.witness import (
    MAX_BATCHED_LOG_COUNT,
    READ_KNOWN_CHECKPOINTS,
    READ_KNOWN_CHECKPOINTS_BATCH,
    KnownCheckpointsBatch,
    LogQuery,
    LogQueryBatch,
)
from egressgate.errors import AuthorizationError, EgressGateError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.node.environment import Environment
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import call_endpoint

_TIMEOUT_SECONDS = 1.0
_RETRY_SECONDS = 10.0  # After a timeout, so that an audit does not wait again for each page.


@dataclass(slots=True)
class _OriginBatch:
    """The origins that one turn of the event loop asks one shard about."""

    origins: dict[str, None]  # An ordered set.
    task: asyncio.Task[dict[str, list[RosterNotes]]]


class MirroredChains:
    """Without an answer the last known chain applies: models stay readable during a shard's outage."""

    def __init__(self, environment: Environment) -> None:
        self._http = environment.http
        self._history = CallHistory(environment.random)
        self._chains: dict[str, RosterChain] = {}  # By `Enrolment.origin`, like `_retry_times`.
        self._retry_times: dict[str, float] = {}
        self._answered_origins: set[str] = set()
        self._unsent_batches: dict[tuple[str, ...], _OriginBatch] = {}  # By the shard's URLs.

    def is_answering(self, origin: str) -> bool:
        """Return whether the last request for the site's chain got one from a shard majority."""
        return origin in self._answered_origins

    def find_chain(self, origin: str) -> RosterChain | None:
        return self._chains.get(origin)

    async def check_chain(self, presented: RosterChain) -> RosterChain | None:
        """Return the mirrored chain of an enrolled site, if known. Raise if `presented` forks from it."""
        loop, origin = asyncio.get_running_loop(), presented.enrolment.origin
        if loop.time() >= self._retry_times.get(origin, 0):
            self._answered_origins.discard(origin)
            try:
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    await self._follow_moves(presented)
            except TimeoutError:
                self._retry_times[origin] = loop.time() + _RETRY_SECONDS
        chain = self._chains.get(origin)
        if chain and chain.notes[: len(presented.notes)] != presented.notes[: len(chain.notes)]:
            raise AuthorizationError(f"the roster chain of {chain.enrolment.site} contradicts its mirror")
        return chain

    async def _follow_moves(self, presented: RosterChain) -> None:
        """A former shard names the next one. A shard that a fork names may never have held the site.

        The vendor signed the URLs of each mirror, so a site cannot choose them.
        """
        origin, asked_mirrors = presented.enrolment.origin, set[Mirror]()
        known = self._chains.get(origin, presented)
        # The lengths of two branches do not order them: a restore can have lost the longer one.
        is_outdated = presented.notes[-1] in known.notes or known.supersedes_branch(presented)
        mirrors = (known if is_outdated else presented).list_mirrors()
        chains = []
        while mirrors := [mirror for mirror in mirrors if mirror not in asked_mirrors]:
            asked_mirrors.add(mirrors[-1])
            if (chain := await self._fetch_chain(mirrors[-1], presented)) is not None:
                if chain.notes[-1] in self._chains.get(origin, chain).notes[:-1]:
                    return  # A former or restored shard lacks the later rosters.
                chains.append(chain)
                self._answered_origins.add(origin)
                self._chains[origin] = max(chains, key=_count_links)
                mirrors = self._chains[origin].list_mirrors()[-1:]

    async def _fetch_chain(self, mirror: Mirror, presented: RosterChain) -> RosterChain | None:
        """Return the longest chain of a replica majority, which has every roster with a receipt."""
        query, majority_count = LogQuery(origin=presented.enrolment.origin), len(mirror.urls) // 2 + 1
        with contextlib.suppress(EgressGateError):  # The query below then asks further replicas.
            if len(replies := await self._join_batch(mirror, query.origin)) >= majority_count:
                chains = [verify_chain(notes).verify_anchor(presented.anchor) for notes in replies if notes]
                return max(chains, key=_count_links, default=None)

        async def ask_replica(attempt: Attempt[str]) -> RosterChain | None:
            http, timeout_seconds = attempt.bind_client(self._http), attempt.timeout_seconds
            reply = await call_endpoint(http, attempt.target, READ_KNOWN_CHECKPOINTS, query, timeout_seconds)
            notes = reply.roster_notes
            return verify_chain(notes).verify_anchor(presented.anchor) if notes else None

        answers = await run_call(
            self._history,
            [Candidate(url) for url in mirror.urls],
            ask_replica,
            2 * _TIMEOUT_SECONDS,  # The caller's timeout expires first.
            needed_count=majority_count,
            fails_fast=True,
        )
        if len(answers.replies) < majority_count:
            return None
        return max(filter(None, answers.replies.values()), key=_count_links, default=None)

    async def _join_batch(self, mirror: Mirror, origin: str) -> list[RosterNotes]:
        """Return the chain of each replica that has answered for `origin`.

        Only a batch that has not left takes a further origin: an earlier query may miss a revocation.
        """
        batch = self._unsent_batches.get(urls := tuple(mirror.urls))
        if batch is None or len(batch.origins) == MAX_BATCHED_LOG_COUNT:
            origins: dict[str, None] = {}
            batch = self._unsent_batches[urls] = _OriginBatch(
                origins, asyncio.create_task(self._send_batch(urls, origins))
            )
        batch.origins[origin] = None
        return (await asyncio.shield(batch.task)).get(origin, [])

    async def _send_batch(
        self, urls: tuple[str, ...], origins: dict[str, None]
    ) -> dict[str, list[RosterNotes]]:
        if (batch := self._unsent_batches.get(urls)) is not None and batch.origins is origins:
            del self._unsent_batches[urls]
        message = LogQueryBatch(queries=[LogQuery(origin=origin) for origin in origins])

        async def ask_replica(attempt: Attempt[str]) -> KnownCheckpointsBatch:
            http, timeout_seconds = attempt.bind_client(self._http), attempt.timeout_seconds
            return await call_endpoint(
                http, attempt.target, READ_KNOWN_CHECKPOINTS_BATCH, message, timeout_seconds
            )

        answers = await run_call(
            self._history,
            [Candidate(url) for url in urls],
            ask_replica,
            _TIMEOUT_SECONDS,
            needed_count=len(urls) // 2 + 1,
            fails_fast=True,
        )
        chains: dict[str, list[RosterNotes]] = {origin: [] for origin in origins}
        for answer in answers.replies.values():
            for origin, reply in zip(origins, answer.replies, strict=False):
                chains[origin] += [] if reply is None else [reply.roster_notes]
        return chains


def _count_links(chain: RosterChain) -> int:
    return len(chain.notes)
