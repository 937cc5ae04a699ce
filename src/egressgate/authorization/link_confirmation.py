"""Decides which links of a roster chain a shard or the model log may act on (journal/witnessed-links.md).

An owner key alone can sign any link, so its signature proves nothing about the log. A link is **confirmed**
once the witnesses of an earlier confirmed roster hold it, or a shard of the chain does, which applies the
same rule. A witness stores only links that a gate's key has endorsed. The first link needs no confirmation.
"""

import asyncio
import functools
from typing import Any, NamedTuple

from egressgate.api.rosters import CONFIRMATION_ADVICE
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, REPORT_LOG, LogQuery
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.abandoned_branches import count_shared_links, intersects_every_quorum
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.roster import Mirror, Roster, Witness
from egressgate.ledger.service_proposal import is_vendor_witness
from egressgate.ledger.statement import parse_statement
from egressgate.node.environment import Environment
from egressgate.tlog.keys import KeyType, SigningKey, VerifierKey, generate_signing_key, parse_verifier_key
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import MAX_CALL_SECONDS, MIN_OVERDUE_SECONDS

# For one roster's witnesses. The request that waits for it has `CALL_TIMEOUT_SECONDS`.
QUERY_TIMEOUT_SECONDS = 2.0
_MIN_HOLDER_COUNT = 2  # One witness may be faulty.

_Source = tuple[str, str | None]  # A URL, with the witness's key, or None for a shard replica.
_SharedCounts = dict[_Source, int | None]  # None if the source has shown no chain of the log.


class Confirmation(NamedTuple):
    link_count: int
    # Whether sources that know the log lack the next link. If false, they were silent, and it is unknown.
    is_denied: bool = False

    def build_error(self, chain: RosterChain) -> AuthorizationError | UnavailableError:
        subject = f"roster {self.link_count} of {chain.enrolment.site}"
        if self.is_denied:
            detail = f"{subject} is not logged: the witnesses of its predecessor lack it"
            if chain.rosters[self.link_count].last_witnessed is not None:
                command = "model recover" if chain.enrolment.is_model_log else "gate recover"
                detail += f"; if it overrode them, run `egressgate {command}` of version 0.6.0 or later"
            return AuthorizationError(f"{detail}; {get_confirmation_advice(chain)}")
        return UnavailableError(
            f"{subject} is not confirmed: no delivered entry has it, and too few witnesses of its "
            f"predecessor have answered this service; {get_confirmation_advice(chain)}"
        )


def get_confirmation_advice(chain: RosterChain) -> str:
    return "run `egressgate model recover`" if chain.enrolment.is_model_log else CONFIRMATION_ADVICE


class _SlowQuery(NamedTuple):
    """A query that outlasts the request which started it, so that a retry finds its answers."""

    # The chain's digest, the roster's epoch and the reader's key.
    subject: tuple[str, int, VerifierKey | None]
    counts: _SharedCounts
    task: asyncio.Task[None]


class LinkConfirmer:
    """`own_shard` is the name of the calling shard. Without it, only witnesses are asked."""

    def __init__(self, environment: Environment, own_shard: str | None = None) -> None:
        self._environment = environment
        self._own_shard = own_shard
        self._history = CallHistory(environment.random)
        self._slow_queries: dict[str, _SlowQuery] = {}  # At most one for each origin.

    async def confirm_links(
        self,
        chain: RosterChain,
        trusted_count: int,
        *,
        skips_silent_rosters: bool = False,
        replica_key: VerifierKey | None = None,
    ) -> Confirmation:
        """Return how many links of `chain` are confirmed, given that its first `trusted_count` are.

        The witnesses of an early roster may have been retired years ago. With `skips_silent_rosters`, only a
        denial refuses a link, so the result is no proof.
        `replica_key` is for that key's read. A source whose own last roster lists it then confirms every
        link, because a recovery can add the keys of one branch to another.
        """
        link_count, counts = max(1, trusted_count), _SharedCounts()
        while link_count < len(chain.notes):
            confirmation = await self._confirm_next_links(chain, link_count, counts, replica_key)
            if confirmation.link_count == link_count and (confirmation.is_denied or not skips_silent_rosters):
                return confirmation
            link_count = max(confirmation.link_count, link_count + 1)
        return Confirmation(len(chain.notes))

    async def count_witness_links(
        self, chain: RosterChain, roster: Roster, replica_key: VerifierKey | None = None
    ) -> int:
        """Return how many links of `chain` the witnesses of `roster` hold, or 0 if they are silent."""
        counts = _SharedCounts()
        await self._query_sources(chain, roster, [], counts, replica_key)
        return _count_witness_links(roster, counts)

    async def fetch_witness_notes(
        self, attempt: Attempt[Any], url: str, key: str, chain: RosterChain
    ) -> RosterNotes:
        """Return the unverified rosters that the witness with `key` holds for the log of `chain`."""
        http, query = attempt.bind_client(self._environment.http), LogQuery(origin=chain.enrolment.origin)
        verifier = parse_verifier_key(key)
        signer = Credentials(self._request_key, verifier.name, verifier, self._environment.random)
        return (
            await call_endpoint(http, url, REPORT_LOG, query, attempt.timeout_seconds, signer)
        ).roster_notes

    async def _confirm_next_links(
        self, chain: RosterChain, link_count: int, counts: _SharedCounts, replica_key: VerifierKey | None
    ) -> Confirmation:
        roster = chain.rosters[link_count - 1]
        named_mirrors = dict.fromkeys(each.mirror for each in chain.rosters[link_count - 1 :])
        mirrors = [each for each in named_mirrors if each and self._own_shard not in (None, each.shard)]
        if _count_held_links(roster, mirrors, counts) <= link_count:
            await self._query_sources(chain, roster, mirrors, counts, replica_key)
        held_count = _count_held_links(roster, mirrors, counts)
        return Confirmation(max(held_count, link_count), is_denied=0 < held_count <= link_count)

    async def _query_sources(
        self,
        chain: RosterChain,
        roster: Roster,
        mirrors: list[Mirror],
        counts: _SharedCounts,
        replica_key: VerifierKey | None,
    ) -> None:
        """Ask each witness of `roster` and replica of `mirrors` that `counts` lacks, and add it there."""
        origin, subject = chain.enrolment.origin, (chain.head_sha256, roster.epoch, replica_key)
        has_timed_out = await self._run_query(
            chain, roster, mirrors, counts, replica_key, QUERY_TIMEOUT_SECONDS
        )
        if not has_timed_out or _count_held_links(roster, mirrors, counts):
            return
        if (slow_query := self._slow_queries.get(origin)) is not None:
            # Late answers only confirm, and only for sources that have not answered just now.
            late_counts = slow_query.counts | {source: count for source, count in counts.items() if count}
            held_count = _count_held_links(roster, mirrors, late_counts)
            if slow_query.subject == subject and held_count == len(chain.notes):
                counts.update(late_counts)
            return

        async def run_slow_query() -> None:
            try:
                await self._run_query(chain, roster, mirrors, slow_counts, replica_key, MAX_CALL_SECONDS)
                if _count_held_links(roster, mirrors, slow_counts) == len(chain.notes):
                    await asyncio.sleep(MAX_CALL_SECONDS)  # The lifetime of its answers.
            finally:
                del self._slow_queries[origin]

        slow_counts = _SharedCounts()
        self._slow_queries[origin] = _SlowQuery(subject, slow_counts, asyncio.create_task(run_slow_query()))

    async def _run_query(
        self,
        chain: RosterChain,
        roster: Roster,
        mirrors: list[Mirror],
        counts: _SharedCounts,
        replica_key: VerifierKey | None,
        timeout_seconds: float,
    ) -> bool:
        """Add the answers to `counts`, and return whether the timeout expired."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds

        async def query_source(attempt: Attempt[_Source]) -> None:
            url, key = attempt.target
            if key is None:
                http, query = (
                    attempt.bind_client(self._environment.http),
                    LogQuery(origin=chain.enrolment.origin),
                )
                known = await call_endpoint(http, url, READ_KNOWN_CHECKPOINTS, query, attempt.timeout_seconds)
                notes = known.roster_notes
            else:
                notes = await self.fetch_witness_notes(attempt, url, key, chain)
            if notes and (shared_count := count_shared_links(chain.notes, notes)):
                is_listed = replica_key in parse_statement(notes[-1], Roster).body.list_replica_keys()
                counts[attempt.target] = len(chain.notes) if is_listed else shared_count

        sources: list[_Source] = [
            (each.url, each.key) for each in roster.witnesses if is_queried(each, chain)
        ]
        sources += [(url, None) for mirror in mirrors for url in mirror.urls]
        sources = [each for each in dict.fromkeys(sources) if each not in counts]
        if sources:
            counts.update(dict.fromkeys(sources))
            await run_call(
                self._history,
                [Candidate(source) for source in sources],
                query_source,
                timeout_seconds,
                is_enough=lambda answers: (
                    _count_held_links(roster, mirrors, counts) == len(chain.notes)
                    or len(answers.replies) == len(sources)
                ),
                fan_out="all",
                fails_fast=True,
            )
        return loop.time() >= deadline - MIN_OVERDUE_SECONDS  # A timer can be early.

    @functools.cached_property
    def _request_key(self) -> SigningKey:
        """A witness signs its report for any key."""
        return generate_signing_key("vendor", KeyType.ED25519, self._environment.random.randbytes(32))


def is_queried(witness: Witness, chain: RosterChain) -> bool:
    """A standard witness holds no roster, and a site's own one is inside the site's network.

    The site chooses the URL. With HTTPS, only a server that `outbound.ca_file` admits gets a request.
    """
    is_outside = is_vendor_witness(witness, chain.enrolment) or not witness.is_mandatory
    return is_outside and not witness.is_standard and witness.url.startswith("https://")


def _count_held_links(roster: Roster, mirrors: list[Mirror], counts: _SharedCounts) -> int:
    return max(
        [_count_witness_links(roster, counts), *(_count_shard_links(each, counts) for each in mirrors)]
    )


def _count_witness_links(roster: Roster, counts: _SharedCounts) -> int:
    """Return the longest prefix without whose holders no quorum of `roster` can form, or 0."""
    held_counts = {
        parse_verifier_key(each.key): counts.get((each.url, each.key)) for each in roster.witnesses
    }
    for link_count in sorted(filter(None, held_counts.values()), reverse=True):
        keys = [key for key, count in held_counts.items() if (count or 0) >= link_count]
        if len(keys) >= _MIN_HOLDER_COUNT and intersects_every_quorum(roster, keys):
            return link_count
    return 0


def _count_shard_links(mirror: Mirror, counts: _SharedCounts) -> int:
    """Return the longest prefix that a majority of `mirror` holds, or 0."""
    held_counts = sorted(counts.get((url, None)) or 0 for url in mirror.urls)
    return held_counts[(len(held_counts) - 1) // 2]
