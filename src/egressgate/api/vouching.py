"""A client that sends only to replicas for which a current majority of their group vouches.

It asks every member for its committed roster chain, in parallel, and keeps the highest serials of all
answers. An answer is a vote if its connection's certificate meets those serials. A majority of the old roster
signs each replacement, so a majority of votes includes a member that knows of it. The same answers name the
leader. journal/replica-vouching.md has the argument and the alternatives.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from egressgate.api.log import RosterView
from egressgate.api.replica_serials import (
    ReplicaSerials,
    SerialCheckingClient,
    ServerCheckingClient,
    parse_member_id,
)
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import TrustAnchor, verify_chain
from egressgate.transport.interfaces import HttpClient, PeerIdentity, Request, Response
from egressgate.transport.retry_schedule import (
    BACKOFF_GROWTH_FACTOR,
    FAST_RETRY_COUNT,
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    MAX_BACKOFF_SECONDS,
    MIN_BACKOFF_SECONDS,
)
from egressgate.transport.rpc import Endpoint, GroupClient, Message, Reply

# A vote covers the requests that start within this time after it was asked for. `roster replace-replica`
# waits as long before it returns.
VOTE_LIFETIME_SECONDS = 2.0
# A request waits at most this long for the connection that carries a vote, to save a second handshake.
_CONNECTION_REUSE_TIMEOUT_SECONDS = 0.25

# Asks the member at a base URL for its view, once, within a timeout in seconds.
FetchView = Callable[[HttpClient, str, float], Awaitable[RosterView]]


@dataclass(frozen=True, slots=True)
class _Vote:
    identity: PeerIdentity
    leader_id: int | None
    request_time: float


@dataclass(slots=True)
class _Member:
    url: str
    vote: _Vote | None = None
    poll: asyncio.Task[None] | None = None  # The newest one.
    poll_time: float = -math.inf  # When `poll` sends its request.
    error: EgressGateError | None = None
    error_time: float = -math.inf
    failure_count: int = 0
    backoff_seconds: float = MIN_BACKOFF_SECONDS

    def get_running_poll(self) -> asyncio.Task[None] | None:
        return None if self.poll is None or self.poll.done() else self.poll


class VouchedGroupClient:
    """Like `GroupClient`, for requests that a replaced replica must neither receive nor answer."""

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        anchor: TrustAnchor,
        serials: ReplicaSerials,
        fetch_view: FetchView,
        *,
        use_long_polls: bool = False,
    ) -> None:
        self._http = http
        self._checked_http = SerialCheckingClient(http, serials)
        self._anchor = anchor
        self._serials = serials
        self._fetch_view = fetch_view
        self._group = GroupClient(self, urls, use_long_polls=use_long_polls)
        self._members = [_Member(url) for url in urls]
        self._majority_count = len(urls) // 2 + 1  # The first roster replaces it, in case `urls` omits some.
        self._polls: set[asyncio.Task[None]] = set()

    async def call(
        self, endpoint: Endpoint[Message, Reply], message: Message, timeout_seconds: float
    ) -> Reply:
        """Return the leader's reply, or raise the first error that a retry cannot resolve."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        if timeout_seconds > 0 and not self._has_majority(start_time):
            await self._wait_for_majority(start_time, timeout_seconds)
            self._group.leader_id = self._select_leader(start_time)
        return await self._group.call(endpoint, message, start_time + timeout_seconds - loop.time())

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Send one attempt of `call`. Every retry, redirect and hedged request passes through here."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        await self._wait_for_majority(start_time, timeout_seconds)
        member = next(member for member in self._members if member.url == base_url)
        reuse_seconds = member.poll_time + _CONNECTION_REUSE_TIMEOUT_SECONDS - loop.time()
        if (poll := member.get_running_poll()) and member.error is None and reuse_seconds > 0:
            await asyncio.wait((poll,), timeout=reuse_seconds)
        return await self._checked_http.send_request(base_url, request, timeout_seconds)

    async def cancel_polls(self) -> None:
        """End the requests to members that have not answered. Call it before closing the connections."""
        for poll in self._polls:
            poll.cancel()
        await asyncio.gather(*self._polls, return_exceptions=True)

    def _get_valid_vote(self, member: _Member, start_time: float) -> _Vote | None:
        vote = member.vote
        if vote is None or vote.request_time < start_time - VOTE_LIFETIME_SECONDS:
            return None
        return vote if self._serials.is_current(vote.identity) else None

    def _list_voter_ids(self, start_time: float) -> list[int | None]:
        """Return, for each URL, the member ID in the certificate of its valid vote, if it has one."""
        votes = (self._get_valid_vote(member, start_time) for member in self._members)
        return [None if vote is None else parse_member_id(vote.identity) for vote in votes]

    def _count_voters(self, start_time: float) -> int:
        """One certificate counts once, even if it answers at several URLs."""
        return len(set(self._list_voter_ids(start_time)) - {None})

    def _list_unconfirmed_members(self, start_time: float) -> list[_Member]:
        """Return the members without a vote, and those whose certificate also voted at another URL."""
        voter_ids = self._list_voter_ids(start_time)
        pairs = zip(self._members, voter_ids, strict=True)
        return [member for member, voter_id in pairs if voter_id is None or voter_ids.count(voter_id) > 1]

    def _has_majority(self, start_time: float) -> bool:
        return self._count_voters(start_time) >= self._majority_count

    def _select_leader(self, start_time: float) -> int:
        """Return the leader that most votes name, or else a member that voted."""
        votes = {
            member_id: vote
            for member_id, member in enumerate(self._members)
            if (vote := self._get_valid_vote(member, start_time))
        }
        counts = Counter(vote.leader_id for vote in votes.values())
        return max(range(len(self._members)), key=lambda other: (counts[other], other in votes))

    async def _wait_for_majority(self, start_time: float, timeout_seconds: float) -> None:
        """Slower members are not waited for, but their answers apply whenever they arrive."""
        loop = asyncio.get_running_loop()
        while not self._has_majority(start_time):
            self._raise_majority_refusal(start_time)
            members = self._list_unconfirmed_members(start_time)
            remaining_seconds = start_time + timeout_seconds - loop.time()
            if remaining_seconds <= 0 or not members:
                causes = "".join(f"; {item.url}: {item.error or 'no vote'}" for item in members)
                raise UnavailableError(
                    f"the roster needs confirmation by {self._majority_count} replicas, and "
                    f"{self._count_voters(start_time)} gave it within {timeout_seconds:.3g} s{causes}"
                )
            polls = [self._ensure_poll(member, start_time) for member in members]
            # uvloop's timers have a resolution of 1 ms; a shorter wait would spin.
            await asyncio.wait(polls, timeout=max(remaining_seconds, 0.001), return_when="FIRST_COMPLETED")

    def _raise_majority_refusal(self, start_time: float) -> None:
        """A minority's refusal may come from a replaced replica, so only a majority's ends the call."""
        refusals = [
            member.error
            for member in self._members
            if member.error is not None
            and member.error_time >= start_time
            and not isinstance(member.error, UnavailableError)
        ]
        if len(refusals) > len(self._members) // 2:
            raise refusals[0]

    def _ensure_poll(self, member: _Member, start_time: float) -> asyncio.Task[None]:
        """Return a poll whose vote will be recent enough. An older one still runs, for an earlier caller."""
        poll = member.get_running_poll()
        if poll is None or member.poll_time < start_time - VOTE_LIFETIME_SECONDS:
            retry_time = max(member.poll_time, member.error_time) + member.backoff_seconds
            member.poll_time = max(asyncio.get_running_loop().time(), retry_time)
            poll = member.poll = asyncio.create_task(self._poll_member(member, member.poll_time))
            self._polls.add(poll)
            poll.add_done_callback(self._polls.discard)
        return poll

    async def _poll_member(self, member: _Member, request_time: float) -> None:
        loop = asyncio.get_running_loop()
        if (delay_seconds := request_time - loop.time()) > 0:
            await asyncio.sleep(delay_seconds)
        try:
            vote = await self._fetch_vote(member.url, request_time)
        except EgressGateError as error:
            member.error, member.error_time = error, loop.time()
            member.failure_count += 1
            if member.failure_count > FAST_RETRY_COUNT:
                member.backoff_seconds = min(
                    member.backoff_seconds * BACKOFF_GROWTH_FACTOR, MAX_BACKOFF_SECONDS
                )
        else:
            member.error, member.failure_count, member.backoff_seconds = None, 0, MIN_BACKOFF_SECONDS
            if member.vote is None or member.vote.request_time <= request_time:
                member.vote = vote

    async def _fetch_vote(self, url: str, request_time: float) -> _Vote:
        identity: PeerIdentity | None = None

        def record_server(server: PeerIdentity | None) -> None:
            nonlocal identity
            self._serials.check_server(server)
            identity = server

        http = ServerCheckingClient(self._http, record_server)
        view = await self._fetch_view(http, url, FIRST_ATTEMPT_TIMEOUT_SECONDS)
        if identity is None:
            raise UnavailableError("the HTTP client did not apply Request.check_server")
        roster = verify_chain(view.roster_notes).verify_anchor(self._anchor).roster
        self._serials.add_roster(roster)
        self._majority_count = roster.replica_majority
        return _Vote(identity, view.leader_id, request_time)
