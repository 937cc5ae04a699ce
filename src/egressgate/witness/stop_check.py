"""Whether every open log whose roster lists this witness keeps a witness quorum without it."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from egressgate.api.node_status import PeerAvailability, StopVerdict
from egressgate.api.witness import READ_CLOSURE, REPORT_LOG, LogQuery, LogReport
from egressgate.errors import ActionNeededError, EgressGateError, UnavailableError, UnreachableError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, Roster, Witness
from egressgate.node.environment import Environment
from egressgate.tlog.keys import SigningKey, VerifierKey, parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.transport.group_client import ShardClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class _Quorum(NamedTuple):
    witnesses: tuple[Witness, ...]  # The other optional ones.
    threshold: int
    operator: str  # Of this witness.


class _PeerClock(NamedTuple):
    witness: Witness
    clock_offset_seconds: float | None  # From this witness's clock. None if its report has no time.


def _build_verdict(origin: str, quorum: _Quorum, reasons: Mapping[Witness, str | None]) -> StopVerdict:
    available_count = sum(reason is None for reason in reasons.values())
    return StopVerdict(
        is_safe=available_count >= quorum.threshold,
        reason=f"{origin} needs {quorum.threshold} witnesses, and it has {available_count} without this one",
        peers=[
            PeerAvailability(
                peer=each.url, unavailable_reason=reasons.get(each, "no signed report from any of peer_urls")
            )
            for each in quorum.witnesses
        ],
    )


def _check_clocks(peers: Sequence[_PeerClock]) -> dict[Witness, str | None]:
    """Return why each peer's cosignatures would not count, or None if they would.

    The reference is the clock that most witnesses agree with, since this one's may be the wrong one.
    """
    offsets = [0.0, *(offset for _, offset in peers if offset is not None)]
    reference = max(
        offsets, key=lambda offset: sum(abs(each - offset) <= CLOCK_TOLERANCE_SECONDS for each in offsets)
    )
    return {
        witness: None
        if offset is None or abs(offset - reference) <= CLOCK_TOLERANCE_SECONDS
        else f"its clock differs from the other witnesses' by {offset - reference:+.0f} s"
        for witness, offset in peers
    }


def _read_report_time(report: LogReport, origin: str, key: VerifierKey) -> int | None:
    """A witness cosigns the checkpoint of each report again, unless that generation has ended."""
    if report.checkpoint is None or verify_chain(report.roster_notes).roster.origin != origin:
        return None
    return verify_signatures(parse_note(report.checkpoint), [key]).get(key)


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
            reasons = await self._check_peers(quorum_rosters[0].origin, quorum.witnesses)
            available_count = sum(reason is None for reason in reasons.values())
            if available_count >= quorum.threshold:
                verdict = _build_verdict(quorum_rosters[0].origin, quorum, reasons)
            elif (origin := await self._find_open_origin(quorum_rosters)) is not None:
                unsafe_verdict = _build_verdict(origin, quorum, reasons)
                unasked_urls = [
                    each.url
                    for each in quorum.witnesses
                    if each not in reasons
                    and each.operator != quorum.operator
                    and each.url not in self._peer_urls
                ]
                if available_count + len(unasked_urls) < quorum.threshold:
                    return unsafe_verdict
                unknown_reason = f"{unsafe_verdict.reason}, apart from {', '.join(unasked_urls)}"
        if unknown_reason is not None:
            raise ActionNeededError(f"{unknown_reason}, which it cannot query; ask that operator")
        return verdict

    async def _check_peers(self, origin: str, witnesses: Sequence[Witness]) -> dict[Witness, str | None]:
        calls = (self._identify_peer(index, origin, witnesses) for index in range(len(self._peer_urls)))
        return _check_clocks(list(filter(None, await asyncio.gather(*calls))))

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
    ) -> _PeerClock | None:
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
                if not report.roster_notes:
                    return None
                time_seconds = _read_report_time(report, origin, key)
            except UnreachableError:  # The reply lacks the signature of `key`.
                continue
            except EgressGateError:
                return None
            own_time_seconds = self._environment.get_time_seconds()
            return _PeerClock(witness, None if time_seconds is None else time_seconds - own_time_seconds)
        return None
