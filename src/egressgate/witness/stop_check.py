"""Whether every open log whose roster lists this witness keeps a witness quorum without it."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from egressgate.api.node_status import PeerAvailability, StopVerdict
from egressgate.api.witness import READ_CLOSURE, REPORT_LOG, LogQuery
from egressgate.errors import ActionNeededError, EgressGateError, UnavailableError, UnreachableError
from egressgate.ledger.roster import Roster, Witness
from egressgate.node.environment import Environment
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.transport.group_client import ShardClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class _Quorum(NamedTuple):
    witnesses: tuple[Witness, ...]  # The other optional ones.
    threshold: int
    operator: str  # Of this witness.


def _build_verdict(origin: str, quorum: _Quorum, available: set[Witness]) -> StopVerdict:
    return StopVerdict(
        is_safe=len(available) >= quorum.threshold,
        reason=f"{origin} needs {quorum.threshold} witnesses, and it has {len(available)} without this one",
        peers=[
            PeerAvailability(
                peer=each.url,
                unavailable_reason=None if each in available else "no signed report from any of peer_urls",
            )
            for each in quorum.witnesses
        ],
    )


class WitnessStopCheck:
    def __init__(self, peer_urls: Sequence[str], key: SigningKey, environment: Environment) -> None:
        self._peer_urls = peer_urls
        self._key = key
        self._environment = environment

    async def check_stop(self, rosters: Iterable[Roster]) -> StopVerdict:
        """Other mandatory witnesses are not queried: their absence stops a log with or without this one."""
        rosters_by_quorum: defaultdict[_Quorum, list[Roster]] = defaultdict(list)
        for roster in rosters:
            witnesses = dict(zip(roster.list_witness_keys(), roster.witnesses, strict=True))
            if (own_witness := witnesses.pop(self._key.verifier, None)) is None:
                continue
            if own_witness.is_mandatory:
                reason = f"it is a mandatory witness of {roster.origin}"
                return StopVerdict(is_safe=False, reason=reason, peers=[])
            optional_witnesses = tuple(each for each in witnesses.values() if not each.is_mandatory)
            rosters_by_quorum[
                _Quorum(optional_witnesses, roster.witness_threshold, own_witness.operator)
            ].append(roster)
        if not rosters_by_quorum:  # After a lost disk, it lacks the rosters that depend on it.
            raise UnavailableError("the witness holds no roster that lists it")
        verdict = StopVerdict(is_safe=True, reason="every log that lists it is closed", peers=[])
        unknown_reason = None
        for quorum, quorum_rosters in rosters_by_quorum.items():
            available = await self._list_available(quorum_rosters[0].origin, quorum.witnesses)
            if len(available) >= quorum.threshold:
                verdict = _build_verdict(quorum_rosters[0].origin, quorum, available)
            elif (origin := await self._find_open_origin(quorum_rosters)) is not None:
                unsafe_verdict = _build_verdict(origin, quorum, available)
                unasked_urls = [
                    each.url
                    for each in quorum.witnesses
                    if each not in available
                    and each.operator != quorum.operator
                    and each.url not in self._peer_urls
                ]
                if len(available) + len(unasked_urls) < quorum.threshold:
                    return unsafe_verdict
                unknown_reason = f"{unsafe_verdict.reason}, apart from {', '.join(unasked_urls)}"
        if unknown_reason is not None:
            raise ActionNeededError(f"{unknown_reason}, which it cannot query; ask that operator")
        return verdict

    async def _list_available(self, origin: str, witnesses: Sequence[Witness]) -> set[Witness]:
        calls = (self._identify_peer(index, origin, witnesses) for index in range(len(self._peer_urls)))
        return set(filter(None, await asyncio.gather(*calls)))

    async def _find_open_origin(self, rosters: Sequence[Roster]) -> str | None:
        """A closed site accepts no new witness, and releases nothing. Only its shard knows of that."""
        for roster in rosters:
            is_closed = False
            if roster.mirror is not None:
                shard = ShardClient(self._environment.http, roster.mirror.urls, fails_fast=True)
                with contextlib.suppress(EgressGateError):
                    query = LogQuery(origin=roster.origin)
                    is_closed = (await shard.call(READ_CLOSURE, query, CALL_TIMEOUT_SECONDS)).is_closed
            if not is_closed:
                return roster.origin
        return None

    async def _identify_peer(
        self, url_index: int, origin: str, witnesses: Sequence[Witness]
    ) -> Witness | None:
        """Return the one of `witnesses` that answers at `peer_urls[url_index]`, caught up on `origin`.

        A roster can name a peer by another URL. A wrong audience is refused, so the likeliest is first.
        """
        url, query = self._peer_urls[url_index], LogQuery(origin=origin)
        candidates = sorted(witnesses, key=lambda each: (each.url != url, witnesses.index(each) != url_index))
        for witness in candidates:
            key = parse_verifier_key(witness.key)
            credentials = Credentials(self._key, key.name, key, self._environment.random)
            try:
                report = await call_endpoint(
                    self._environment.http, url, REPORT_LOG, query, CALL_TIMEOUT_SECONDS, credentials
                )
            except UnreachableError:  # The reply lacks the signature of `key`.
                continue
            except EgressGateError:
                return None
            return witness if report.roster_notes else None
        return None
