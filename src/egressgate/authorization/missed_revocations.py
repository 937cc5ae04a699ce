"""Lets a shard or the model log notice that a restore of all its replicas has undone a key's revocation.

Nothing on their disks shows that, so each process asks the site's witnesses before a key's first read.
A shard on a superseded roster branch stores no later revocation, so a shard repeats that for auditors' keys.
"""

import asyncio
import contextlib
import math
from typing import Literal, TypeGuard

from egressgate.api.witness import READ_CLOSURE, LogQuery
from egressgate.authorization.link_confirmation import LinkConfirmer, is_queried
from egressgate.errors import AuthorizationError, EgressGateError, UnavailableError
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Witness
from egressgate.ledger.service_proposal import is_vendor_witness
from egressgate.node.environment import Environment
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.group_client import ShardClient
from egressgate.transport.timing import MAX_CALL_SECONDS, MAX_PAUSE_SECONDS, MIN_PAUSE_SECONDS

# With "lost", the witnesses have answered, but too few of them know the log.
# With "partial", those that hold the log are too few to decide, and none of them shows a revocation.
_Status = Literal["current", "revoked", "lost", "partial", "unknown"]
_DECIDED_STATUSES, _UNDECIDED_STATUSES = ("current", "revoked"), ("partial", "unknown")
_TIMEOUT_SECONDS = 1.0  # A request can wait for this and for a confirmation of links.


class MissedRevocations:
    def __init__(self, environment: Environment) -> None:
        self._http = environment.http
        self._confirmer = LinkConfirmer(environment)
        self._history = CallHistory(environment.random)
        # By origin and key, which a confirmed roster has listed: the status, and its expiry in loop time.
        self._statuses: dict[tuple[str, VerifierKey], tuple[_Status, float]] = {}
        self._slow_queries: dict[tuple[str, VerifierKey], asyncio.Task[None]] = {}  # With the same keys.

    async def check_reader(
        self,
        chain: RosterChain,
        signer: VerifierKey,
        advice: str,
        *,
        fails_closed: bool,
        needs_answer: bool = False,
        recovery_chain: RosterChain | None = None,
        repeats_check: bool = False,
    ) -> None:
        """Raise if the witnesses of `chain`, which admits `signer`, hold a later roster that does not.

        With `fails_closed`, also raise while they are silent, if the vendor runs enough of them to decide.
        If it runs fewer, `needs_answer` raises until one of them lists `signer`. `advice` names the way out.
        `recovery_chain` is that of a replica's request, which may have overridden them. A recovery also reads
        once they answer that they have lost the log, because no later answer could show a revocation.
        With `repeats_check`, a current `signer` is checked again after `MAX_PAUSE_SECONDS`, and a chain that
        supersedes `chain` can revoke it too. Only a reported revocation then refuses it.
        """
        witnesses = _list_queried_witnesses(chain)
        vendor_witnesses = [each for each in witnesses if is_vendor_witness(each, chain.enrolment)]
        fails_closed = fails_closed and _can_decide(chain, vendor_witnesses)
        loop, key = asyncio.get_running_loop(), (chain.enrolment.origin, signer)
        status, expiry_time = self._statuses.get(key, ("unknown", -math.inf))
        current_seconds = MAX_PAUSE_SECONDS if repeats_check else math.inf
        needs_slow_query = False
        if loop.time() >= expiry_time and witnesses and status == "current":
            self._statuses[key] = status, loop.time() + current_seconds  # Concurrent reads do not wait.
            new_status = await self._fetch_status(chain, signer, follows_supersession=repeats_check)
            needs_slow_query = new_status in _UNDECIDED_STATUSES
            if new_status == "revoked":
                status = "revoked"
                self._statuses[key] = status, loop.time() + MIN_PAUSE_SECONDS
        elif loop.time() >= expiry_time and witnesses:
            status = await self._fetch_status(chain, signer, follows_supersession=repeats_check)
            if (
                status in _UNDECIDED_STATUSES
                and fails_closed
                and _has_other_witnesses(recovery_chain, chain, signer)
            ):
                status = await self._fetch_status(recovery_chain, signer)
            if status == "lost" and fails_closed and await self._is_closed(chain):
                status = "current"
            if status in _UNDECIDED_STATUSES:
                # A concurrent query may have decided. Witnesses that are slow do not undo a revocation.
                stored_status, expiry_time = self._statuses.get(key, (status, -math.inf))
                stays_revoked = stored_status == "revoked" and repeats_check and _can_decide(chain, witnesses)
                if stays_revoked or (stored_status in _DECIDED_STATUSES and loop.time() < expiry_time):
                    status = stored_status
            is_urgent = fails_closed or status == "revoked" or (needs_answer and status != "partial")
            lifetime_seconds = MIN_PAUSE_SECONDS if is_urgent else MAX_PAUSE_SECONDS
            self._statuses[key] = (
                status,
                loop.time() + (current_seconds if status == "current" else lifetime_seconds),
            )
            needs_slow_query = status in _UNDECIDED_STATUSES and (is_urgent or repeats_check)
        if needs_slow_query and key not in self._slow_queries:
            query = self._query_slow_witnesses(chain, signer, repeats_check, current_seconds)
            self._slow_queries[key] = asyncio.create_task(query)
        if status == "revoked":
            raise AuthorizationError(
                f"{signer.name} is not a current key of {chain.enrolment.site}, as its witnesses show"
            )
        is_unanswered = status == "unknown" or (status == "lost" and recovery_chain is None)
        if (is_unanswered and (fails_closed or needs_answer)) or (status == "partial" and fails_closed):
            raise UnavailableError(
                f"this replica may have missed a revocation of {chain.enrolment.site}, whose witnesses have "
                f"not answered it since its start; {advice}"
            )

    async def _query_slow_witnesses(
        self, chain: RosterChain, signer: VerifierKey, follows_supersession: bool, current_seconds: float
    ) -> None:
        """Wait longer than a request can, so that a retry of the request finds the answer."""
        loop, key = asyncio.get_running_loop(), (chain.enrolment.origin, signer)
        try:
            with contextlib.suppress(EgressGateError):
                status = await self._fetch_status(
                    chain, signer, MAX_CALL_SECONDS, follows_supersession=follows_supersession
                )
                is_undecided = self._statuses[key][0] in _UNDECIDED_STATUSES
                if status == "revoked" or (status == "current" and is_undecided):
                    lifetime_seconds = current_seconds if status == "current" else MIN_PAUSE_SECONDS
                    self._statuses[key] = status, loop.time() + lifetime_seconds
        finally:
            del self._slow_queries[key]

    async def _is_closed(self, chain: RosterChain) -> bool:
        """A closed site may have no gate, and then no witness ever learns its log again."""
        if chain.roster.mirror is not None:
            shard = ShardClient(self._http, chain.roster.mirror.urls, fails_fast=True)
            with contextlib.suppress(EgressGateError):
                query = LogQuery(origin=chain.roster.origin)
                return (await shard.call(READ_CLOSURE, query, _TIMEOUT_SECONDS)).is_closed
        return False

    async def _fetch_status(
        self,
        chain: RosterChain,
        signer: VerifierKey,
        timeout_seconds: float = _TIMEOUT_SECONDS,
        *,
        follows_supersession: bool = False,
    ) -> _Status:
        """Replaced witnesses miss later revocations, so it also asks those that their chain names."""
        witnesses, later_chains = _list_queried_witnesses(chain), [chain]

        async def ask_witness(attempt: Attempt[Witness]) -> _Status:
            witness = attempt.target
            notes = await self._confirmer.fetch_witness_notes(attempt, witness.url, witness.key, chain)
            if not notes:
                return "lost"
            if notes[: len(chain.notes)] != chain.notes and not (
                follows_supersession and verify_chain(notes).supersedes_branch(chain)
            ):
                return "current"
            if not (later_chain := verify_chain(notes)).roster.lists_reader(signer):
                return "revoked"
            later_chains.append(later_chain)
            return "current"

        def decide_status(answers: Answers[Witness, _Status]) -> _Status:
            for status in ("revoked", "current"):
                if _can_decide(chain, [each for each, reply in answers.replies.items() if reply == status]):
                    return status
            if "revoked" in answers.replies.values():
                # If too many witnesses are standard, no further answer could confirm the owner-signed roster.
                return "unknown" if _can_decide(chain, witnesses) else "revoked"
            if _can_decide(chain, list(answers.replies)):
                return "lost"
            return "partial" if "current" in answers.replies.values() else "unknown"

        answers = await run_call(
            self._history,
            [Candidate(each) for each in witnesses],
            ask_witness,
            timeout_seconds,
            is_enough=lambda answers: (
                len(answers.replies) == len(witnesses) or decide_status(answers) in _DECIDED_STATUSES
            ),
            fan_out="all",
            fails_fast=True,
        )
        status, newest = decide_status(answers), max(later_chains, key=lambda each: len(each.notes))
        next_witnesses = _list_queried_witnesses(newest)
        is_followed = status == "current" or (
            status in _UNDECIDED_STATUSES and not _can_decide(chain, witnesses)
        )
        if is_followed and next_witnesses and next_witnesses != witnesses:
            next_status = await self._fetch_status(newest, signer, timeout_seconds)
            if next_status == "revoked" or _can_decide(newest, next_witnesses):
                return next_status
        return status


def _has_other_witnesses(
    later_chain: RosterChain | None, chain: RosterChain, signer: VerifierKey
) -> TypeGuard[RosterChain]:
    if later_chain is None or not later_chain.roster.lists_reader(signer):
        return False
    witnesses = _list_queried_witnesses(later_chain)
    return witnesses != _list_queried_witnesses(chain) and _can_decide(later_chain, witnesses)


def _list_queried_witnesses(chain: RosterChain) -> list[Witness]:
    return [each for each in chain.roster.witnesses if is_queried(each, chain)]


def _can_decide(chain: RosterChain, witnesses: list[Witness]) -> bool:
    keys = [parse_verifier_key(each.key) for each in witnesses]
    return bool(keys) and intersects_every_quorum(chain.roster, keys)
