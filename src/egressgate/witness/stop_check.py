"""Whether every log whose roster lists this witness keeps a witness quorum without it."""

import asyncio
from collections.abc import Iterable, Sequence

from egressgate.api.node_status import PeerAvailability, StopVerdict
from egressgate.api.witness import REPORT_LOG, LogQuery
from egressgate.errors import EgressGateError, UnavailableError, UnreachableError
from egressgate.ledger.roster import Roster, Witness
from egressgate.node.environment import Environment
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class WitnessStopCheck:
    def __init__(self, peer_urls: Sequence[str], key: SigningKey, environment: Environment) -> None:
        self._peer_urls = peer_urls
        self._key = key
        self._environment = environment

    async def check_stop(self, rosters: Iterable[Roster]) -> StopVerdict:
        """Other mandatory witnesses are not queried: their absence stops a log with or without this one."""
        origins_by_quorum: dict[tuple[tuple[Witness, ...], int], str] = {}
        for roster in rosters:
            witnesses = dict(zip(roster.list_witness_keys(), roster.witnesses, strict=True))
            if (own_witness := witnesses.pop(self._key.verifier, None)) is None:
                continue
            if own_witness.is_mandatory:
                reason = f"it is a mandatory witness of {roster.origin}"
                return StopVerdict(is_safe=False, reason=reason, peers=[])
            optional_witnesses = tuple(each for each in witnesses.values() if not each.is_mandatory)
            origins_by_quorum.setdefault((optional_witnesses, roster.witness_threshold), roster.origin)
        if not origins_by_quorum:  # After a lost disk, it lacks the rosters that depend on it.
            raise UnavailableError("the witness holds no roster that lists it")
        for (optional_witnesses, threshold), origin in origins_by_quorum.items():
            if not (verdict := await self._check_quorum(origin, optional_witnesses, threshold)).is_safe:
                break
        return verdict

    async def _check_quorum(self, origin: str, witnesses: Sequence[Witness], threshold: int) -> StopVerdict:
        replies = await asyncio.gather(
            *(self._identify_peer(index, origin, witnesses) for index in range(len(self._peer_urls)))
        )
        available_count = len(set(replies) - {None})
        return StopVerdict(
            is_safe=available_count >= threshold,
            reason=f"{origin} needs {threshold} witnesses, and it has {available_count} without this one",
            peers=[
                PeerAvailability(
                    peer=each.url,
                    unavailable_reason=None if each in replies else "no signed report from any of peer_urls",
                )
                for each in witnesses
            ],
        )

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
