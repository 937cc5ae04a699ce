"""Asks the vendor's witnesses how long a site's log is, to detect a mirror that lacks entries."""

import asyncio
import contextlib
from collections.abc import Iterable
from typing import NamedTuple

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, LogQuery
from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import TrustAnchor, verify_chain
from egressgate.ledger.roster import Enrolment
from egressgate.node.waiting import StragglerTimeout
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint

# One witness may be faulty, or hold a checkpoint that never reached a quorum.
_REQUIRED_WITNESS_COUNT = 2
_MAX_REQUESTS_PER_WITNESS = 8


class LogPosition(NamedTuple):
    generation: int = 0
    size: int = 0


class WitnessReader:
    """Lasts for one operation, in which a witness that failed once is not asked again."""

    def __init__(self, http: HttpClient, urls: Iterable[str], timeout_seconds: float) -> None:
        self._http = http
        self._timeout_seconds = timeout_seconds
        self._semaphores = {url: asyncio.Semaphore(_MAX_REQUESTS_PER_WITNESS) for url in urls}
        self._failed_urls: set[str] = set()

    async def fetch_position(
        self, enrolment: Enrolment, mirrored: LogPosition, site_urls: Iterable[str] | None
    ) -> LogPosition | None:
        """Return the position that two witnesses prove, and at least `mirrored`. None if fewer reply.

        `site_urls` are those of the site's roster, if the mirror has one. Only the vendor's own are called.
        """
        urls = [
            url for url in (self._semaphores if site_urls is None else site_urls) if url in self._semaphores
        ]
        # All but one of them include `_REQUIRED_WITNESS_COUNT` members of any quorum of three.
        stragglers = StragglerTimeout[str](
            lambda replied: len(replied) >= max(len(urls) - 1, _REQUIRED_WITNESS_COUNT)
        )

        async def ask_witness(url: str) -> LogPosition | None:
            try:
                return await stragglers.await_reply(url, self._ask_witness(url, enrolment, mirrored))
            except VerificationError:
                return None
            except EgressGateError:
                self._failed_urls.add(url)
                return None

        replies = await asyncio.gather(*map(ask_witness, urls))
        positions = sorted(position for position in replies if position is not None)
        return positions[-_REQUIRED_WITNESS_COUNT] if len(positions) >= _REQUIRED_WITNESS_COUNT else None

    async def _ask_witness(self, url: str, enrolment: Enrolment, mirrored: LogPosition) -> LogPosition:
        async with self._semaphores[url]:
            if url in self._failed_urls:
                raise UnavailableError(f"{url} failed earlier in this operation")
            reply = await self._fetch_checkpoints(url, enrolment.format_origin(mirrored.generation))
            if not reply.roster_notes:
                return mirrored
            anchor = TrustAnchor(enrolment.origin, enrolment.owner_key)
            position = _select_proven(reply, mirrored, anchor)
            if (roster := verify_chain(reply.roster_notes).roster).generation > mirrored.generation:
                reply = await self._fetch_checkpoints(url, roster.origin)
                position = _select_proven(reply, position, anchor)
            return position

    async def _fetch_checkpoints(self, url: str, origin: str) -> KnownCheckpoints:
        query = LogQuery(origin=origin)
        return await call_endpoint(self._http, url, READ_KNOWN_CHECKPOINTS, query, self._timeout_seconds)


def _select_proven(reply: KnownCheckpoints, position: LogPosition, anchor: TrustAnchor) -> LogPosition:
    """Return the greater of `position` and the checkpoints in `reply` that a replica majority signed."""
    rosters = verify_chain(reply.roster_notes).verify_anchor(anchor).rosters
    for note in map(parse_note, reply.checkpoints):
        size = parse_checkpoint(note.text).size
        for roster in rosters:
            if (claimed := LogPosition(roster.generation, size)) > position:
                with contextlib.suppress(VerificationError):  # Another roster may have signed it.
                    roster.verify_replica_signatures(note)
                    position = claimed
    return position
