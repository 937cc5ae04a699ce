"""Asks a site's shard for its roster chain, which covers a rotation that no command has sent here."""

import asyncio
import weakref
from dataclasses import dataclass, field

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import AuthorizationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.node.environment import Environment
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import call_endpoint

_TIMEOUT_SECONDS = 1.0
_RETRY_SECONDS = 10.0  # After a timeout, so that an audit does not wait again for each page.


@dataclass
class _QuerySequence:
    """The queries for one presented chain, which run one at a time."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    started_count: int = 0
    last_finished_number: int = 0


class MirroredChains:
    """Without an answer the last known chain applies: models stay readable during a shard's outage."""

    def __init__(self, environment: Environment) -> None:
        self._http = environment.http
        self._history = CallHistory(environment.random)
        self._chains: dict[str, RosterChain] = {}  # By `Enrolment.origin`, like `_retry_times`.
        self._retry_times: dict[str, float] = {}
        self._answered_origins: set[str] = set()
        self._sequences = weakref.WeakValueDictionary[str, _QuerySequence]()  # By the chain's last link.

    def is_answering(self, origin: str) -> bool:
        """Return whether the last request for the site's chain got one from a shard majority."""
        return origin in self._answered_origins

    def find_chain(self, origin: str) -> RosterChain | None:
        return self._chains.get(origin)

    async def check_chain(self, presented: RosterChain) -> RosterChain | None:
        """Return the mirrored chain of an enrolled site, if known. Raise if `presented` forks from it."""
        sequence = self._sequences.setdefault(presented.head_sha256, _QuerySequence())
        # Callers share a query, but only one that started after them: an earlier one may miss a revocation.
        stale_count = sequence.started_count
        async with sequence.lock:
            if sequence.last_finished_number <= stale_count:
                sequence.started_count += 1
                await self._query_mirrors(presented)
                sequence.last_finished_number = sequence.started_count
        chain = self._chains.get(presented.enrolment.origin)
        if chain and chain.notes[: len(presented.notes)] != presented.notes[: len(chain.notes)]:
            raise AuthorizationError(f"the roster chain of {chain.enrolment.site} contradicts its mirror")
        return chain

    async def _query_mirrors(self, presented: RosterChain) -> None:
        loop, origin = asyncio.get_running_loop(), presented.enrolment.origin
        if loop.time() >= self._retry_times.get(origin, 0):
            self._answered_origins.discard(origin)
            try:
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    await self._follow_moves(presented)
            except TimeoutError:
                self._retry_times[origin] = loop.time() + _RETRY_SECONDS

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


def _count_links(chain: RosterChain) -> int:
    return len(chain.notes)
