"""Checks of a roster before it is committed. Until its handover is witnessed, the log admits nothing else."""

import asyncio
import functools
from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Roster, Witness
from egressgate.node.environment import Environment
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.outbound import Outbound, WitnessAttempt
from egressgate.signedlog.rollback_check import fetch_own_report
from egressgate.signedlog.store import LogStore
from egressgate.signedlog.witness_admission import (
    WitnessRefusedError,
    list_new_witnesses,
    require_cosignature,
)
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import run_call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, LIVE_SERVER_OVERDUE_SECONDS


def changes_only_witness_urls(current: Roster, roster: Roster) -> bool:
    urls = {witness.key: witness.url for witness in roster.witnesses}
    return roster == replace(
        current,
        epoch=roster.epoch,
        previous_sha256=roster.previous_sha256,
        last_witnessed=None,
        witnesses=tuple(replace(each, url=urls.get(each.key, each.url)) for each in current.witnesses),
    )


def _get_quorum_rule(roster: Roster) -> object:
    return roster.witness_threshold, {(each.key, each.is_mandatory) for each in roster.witnesses}


def _has_quorums(chain: RosterChain, failed_urls: Collection[str]) -> bool:
    """Return whether the handover to the last roster of `chain` can do without `failed_urls`."""
    rosters = chain.rosters[-2:]
    urls = {parse_verifier_key(each.key): each.url for roster in rosters for each in roster.witnesses}
    keys = [key for key, url in urls.items() if url not in failed_urls]
    return all(roster.has_witness_quorum(keys) for roster in rosters)


class _ConnectionRequest(msgspec.Struct, frozen=True, array_like=True, tag="connection-errors/1"):
    """The reply maps each new witness URL of the next roster that the member cannot reach to its error."""

    roster_note: str


class ConnectionCheck:
    """Completes a TLS handshake with each new witness URL, and asks each new witness for a cosignature."""

    def __init__(
        self,
        node: RaftNode,
        store: LogStore[Any],
        environment: Environment,
        outbound: Outbound,
        calls: CallDispatcher,
    ) -> None:
        self._node = node
        self._store = store
        self._environment = environment
        self._outbound = outbound
        calls.add_handler(_ConnectionRequest, self._report_errors)

    async def require_witness_connections(self, chain: RosterChain) -> int | None:
        """Raise if the handover to the last roster of `chain` needs a witness that no member can use.

        If this member reaches too few of them, return the ID of a follower that reaches enough, if any.
        """
        node, has_quorums = self._node, functools.partial(_has_quorums, chain)
        stored, state = self._store.head.checkpoint, self._store.state
        if list_new_witnesses(chain) and (stored is None or stored.epoch < state.chain.roster.epoch):
            raise UnavailableError("the roster is not logged, because the previous one is not witnessed yet")
        if has_quorums(errors := await self._collect_errors(chain, raises_refusal=True)):
            await self._require_live_quorums(chain, errors)
            return None
        connected_ids: list[int] = []

        async def fetch_errors(member_id: int) -> dict[str, str]:
            request = msgspec.msgpack.encode(_ConnectionRequest(chain.notes[-1]))
            try:
                reply = await node.call_member(member_id, request, 2 * CALL_TIMEOUT_SECONDS)
            except UnavailableError:  # A slow member may be able to relay.
                return {} if node.has_link(member_id) and not node.is_follower_silent(member_id) else errors
            if has_quorums(member_errors := msgspec.msgpack.decode(reply, type=dict[str, str])):
                connected_ids.append(member_id)
            return member_errors

        follower_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
        failed_urls = set(errors).intersection(*await asyncio.gather(*map(fetch_errors, follower_ids)))
        await self._require_live_quorums(chain, {url: errors[url] for url in errors if url in failed_urls})
        return next(iter(connected_ids), None)

    async def _require_live_quorums(self, chain: RosterChain, errors: Mapping[str, str]) -> None:
        """Raise unless both quorums exist without the URLs of `errors`, and without silent witnesses.

        The present witnesses are asked only if the possible quorums change, so a revocation needs none.
        """
        current, roster = chain.rosters[-2:]
        silent_urls, causes = set[str](), list(errors.values())
        new_urls = {each.url for each in list_new_witnesses(chain)}
        if _has_quorums(chain, errors) and (
            new_urls or _get_quorum_rule(current) != _get_quorum_rule(roster)
        ):
            known = {(each.key, each.url) for each in current.witnesses}
            silent_urls = {each.url for each in roster.witnesses if (each.key, each.url) in known}
            silent_urls -= new_urls

            async def request_report(witness: Witness, attempt: WitnessAttempt) -> None:
                if witness.url in silent_urls:
                    await fetch_own_report(witness, attempt, self._store, self._outbound, {})
                    silent_urls.discard(witness.url)

            with self._outbound.limit_witness_calls():
                answers = await self._outbound.call_witnesses(
                    [current],
                    request_report,
                    lambda: _has_quorums(chain, {*errors, *silent_urls}),
                    None,
                    operation="report",
                )
            causes.append(answers.describe_errors())
        if not _has_quorums(chain, {*errors, *silent_urls}):
            raise UnavailableError(
                f"the roster is not logged, because it would have no witness quorum: {'; '.join(causes)}"
            )

    async def _report_errors(self, _leader_id: int, request: _ConnectionRequest) -> bytes:
        """A follower connects only to URLs that the owner has signed."""
        chain = verify_chain((*self._store.state.roster_notes, request.roster_note))
        return msgspec.msgpack.encode(await self._collect_errors(chain))

    async def _collect_errors(self, chain: RosterChain, *, raises_refusal: bool = False) -> dict[str, str]:
        errors: dict[str, EgressGateError] = {}
        new_witnesses = {each.url: each for each in list_new_witnesses(chain)}

        async def check_witness(url: str) -> None:
            try:  # A mistyped URL then gets no request, and no record in the send journal.
                await self._environment.check_connection(url, CALL_TIMEOUT_SECONDS)
            except EgressGateError as error:
                errors[url] = error
            if url in new_witnesses and url not in errors:
                answers = await run_call(
                    CallHistory(self._environment.random),
                    [Candidate(url)],
                    functools.partial(
                        require_cosignature, self._store, self._outbound, chain, new_witnesses[url]
                    ),
                    LIVE_SERVER_OVERDUE_SECONDS,
                    fails_fast=True,
                )
                errors.update(answers.errors)

        current_urls, next_urls = ({each.url for each in roster.witnesses} for roster in chain.rosters[-2:])
        await asyncio.gather(*map(check_witness, sorted((next_urls - current_urls) | new_witnesses.keys())))
        for url, error in errors.items():
            if raises_refusal and isinstance(error, WitnessRefusedError):
                raise UnavailableError(f"the roster is not logged, because of the witness at {url}: {error}")
        return {url: f"{url}: {error}" for url, error in errors.items()}
