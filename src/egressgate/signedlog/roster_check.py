"""Checks of a roster before it is committed. Until its handover is witnessed, the log admits nothing else."""

import asyncio
from collections.abc import Collection
from typing import Any

import msgspec
from msgspec.structs import replace

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.node.environment import Environment
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.store import LogStore
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


def changes_only_witness_urls(current: Roster, roster: Roster) -> bool:
    urls = {witness.key: witness.url for witness in roster.witnesses}
    return roster == replace(
        current,
        epoch=roster.epoch,
        previous_sha256=roster.previous_sha256,
        last_witnessed=None,
        witnesses=tuple(replace(each, url=urls.get(each.key, each.url)) for each in current.witnesses),
    )


class _ConnectionRequest(msgspec.Struct, frozen=True, array_like=True, tag="connection-errors/1"):
    """The reply maps each new witness URL of the next roster that the member cannot reach to its error."""

    roster_note: str


class ConnectionCheck:
    """Completes TLS handshakes with new witness URLs. No roster approves a request to them yet."""

    def __init__(
        self, node: RaftNode, store: LogStore[Any], environment: Environment, calls: CallDispatcher
    ) -> None:
        self._node = node
        self._store = store
        self._environment = environment
        calls.add_handler(_ConnectionRequest, self._report_errors)

    async def require_witness_connections(self, chain: RosterChain) -> int | None:
        """Raise if the handover to the last roster of `chain` needs a new URL that no member reaches.

        If this member reaches too few of them, return the ID of a follower that reaches enough, if any.
        """
        node, rosters = self._node, chain.rosters[-2:]
        urls = {parse_verifier_key(each.key): each.url for roster in rosters for each in roster.witnesses}

        def has_quorums(failed_urls: Collection[str]) -> bool:
            keys = [key for key, url in urls.items() if url not in failed_urls]
            return all(roster.has_witness_quorum(keys) for roster in rosters)

        if has_quorums(errors := await self._collect_errors(chain)):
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
        if not has_quorums(set(errors).intersection(*await asyncio.gather(*map(fetch_errors, follower_ids)))):
            causes = "; ".join(errors.values())
            raise UnavailableError(
                f"the roster is not logged, because its witnesses are unreachable: {causes}"
            )
        return next(iter(connected_ids), None)

    async def _report_errors(self, _leader_id: int, request: _ConnectionRequest) -> bytes:
        """A follower connects only to URLs that the owner has signed."""
        chain = verify_chain((*self._store.state.roster_notes, request.roster_note))
        return msgspec.msgpack.encode(await self._collect_errors(chain))

    async def _collect_errors(self, chain: RosterChain) -> dict[str, str]:
        errors: dict[str, str] = {}

        async def check_connection(url: str) -> None:
            try:
                await self._environment.check_connection(url, CALL_TIMEOUT_SECONDS)
            except EgressGateError as error:
                errors[url] = str(error)

        current_urls, next_urls = ({each.url for each in roster.witnesses} for roster in chain.rosters[-2:])
        await asyncio.gather(*map(check_connection, sorted(next_urls - current_urls)))
        return errors
