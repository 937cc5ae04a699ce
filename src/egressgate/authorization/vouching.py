"""A client that sends only to replicas for which a current majority of their group vouches.

It asks every member for its committed roster chain, in parallel, and keeps the highest serials of all
answers. An answer is a voucher if its connection's certificate meets those serials. A majority of the old
roster signs each replacement, so a majority of vouchers includes a member that knows of it. The same answers
name the leader. journal/replica-vouching.md has the argument and the alternatives.
"""

import asyncio
import contextlib
import random
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from egressgate.api.log import LEADER_HEADER, RosterView
from egressgate.api.serial_reports import REPORT_SERIALS, StoredSerials
from egressgate.authorization.replica_serials import (
    ReplicaSerials,
    SerialCheckingClient,
    ServerCheckingClient,
    parse_member_id,
)
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, RosterNotes, TrustAnchor, verify_chain
from egressgate.node.waiting import ChangeSignal
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import HttpClient, PeerIdentity, Request, Response
from egressgate.transport.rpc import Endpoint, Message, Reply, is_chunk_path
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MIN_OVERDUE_SECONDS

# A voucher covers the requests that start within this time after it was asked for. `roster replace-replica`
# waits as long before it returns.
VOUCHER_LIFETIME_SECONDS = 2.0

# Asks the member at a base URL for its view, once, within a timeout in seconds.
FetchView = Callable[[HttpClient, str, float], Awaitable[RosterView]]


@dataclass(frozen=True, slots=True)
class _Voucher:
    identity: PeerIdentity
    leader_id: int | None
    request_time: float


class VouchedGroupClient:
    """Like `GroupClient`, for requests that a replaced replica must neither receive nor answer."""

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        anchor: TrustAnchor,
        serials: ReplicaSerials,
        fetch_view: FetchView,
    ) -> None:
        self._http = http
        self._checked_http = SerialCheckingClient(http, serials)
        self._anchor = anchor
        self._serials = serials
        self._reported_serials: tuple[int, ...] = ()
        self._fetch_view = fetch_view
        self._history = CallHistory(random.Random(0))
        self._group = GroupClient(self, urls, history=self._history)
        self._urls = urls
        self._serving_id: int | None = None  # The member that served the last request, forwarded or not.
        self._vouchers: dict[str, _Voucher] = {}  # By URL.
        self._poll_times: dict[str, float] = {}  # By URL, of the newest poll if it is running.
        self._poll_ends = ChangeSignal()
        self._renewal_lock = asyncio.Lock()  # Concurrent attempts share one round of polls.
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
        elif is_chunk_path(endpoint.path) and self._serving_id is not None:
            self._group.leader_id = self._serving_id  # A former leader would forward them over its slow link.
        return await self._group.call(endpoint, message, start_time + timeout_seconds - loop.time())

    async def call_and_report_serials(
        self, endpoint: Endpoint[Message, Reply], message: Message, timeout_seconds: float
    ) -> Reply:
        """Like `call`, followed by `report_serials`."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        reply = await self.call(endpoint, message, timeout_seconds)
        await self.report_serials(deadline - loop.time())
        return reply

    async def report_serials(self, timeout_seconds: float) -> None:
        """Tell the log of the stored replacements, unless this client already has."""
        if sum(serials := self._serials.stored_serials) > sum(self._reported_serials):
            with contextlib.suppress(EgressGateError):  # The next call repeats the report.
                await self.call(REPORT_SERIALS, StoredSerials(minimum_serials=serials), timeout_seconds)
                self._reported_serials = serials

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Send one attempt of `call`. Every retry, redirect and hedged request passes through here."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        async with self._renewal_lock:
            await self._wait_for_majority(start_time, timeout_seconds)
        if (poll_time := self._poll_times.get(base_url)) is not None:
            # The connection of a poll that is about to end saves a second handshake.
            wait_seconds = poll_time + MIN_OVERDUE_SECONDS - loop.time()
            await self._poll_ends.wait_until(lambda: base_url not in self._poll_times, wait_seconds)
        response = await self._checked_http.send_request(base_url, request, timeout_seconds)
        if response.status in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):  # The second asks for an upload.
            member_ids = {str(member_id): member_id for member_id in range(len(self._urls))}
            self._serving_id = member_ids.get(
                response.headers.get(LEADER_HEADER, ""), self._urls.index(base_url)
            )
        return response

    def add_chain(self, roster_notes: RosterNotes) -> RosterChain:
        """Verify the chain, and from now on refuse the replicas that it has replaced."""
        chain = verify_chain(roster_notes).verify_anchor(self._anchor)
        self._serials.add_roster(chain.roster)
        self._majority_count = chain.roster.replica_majority
        return chain

    async def cancel_polls(self) -> None:
        """End the requests to members that have not answered. Call it before closing the connections."""
        await asyncio.sleep(0)  # A task that has not started would not cancel its attempts.
        for poll in self._polls:
            poll.cancel()
        await asyncio.gather(*self._polls, return_exceptions=True)

    def _list_valid_vouchers(self, start_time: float) -> dict[str, _Voucher]:
        return {
            url: voucher
            for url, voucher in self._vouchers.items()
            if voucher.request_time >= start_time - VOUCHER_LIFETIME_SECONDS
            and self._serials.is_current(voucher.identity)
        }

    def _count_vouching_members(self, start_time: float) -> int:
        """One certificate counts once, even if it answers at several URLs."""
        return len(
            {parse_member_id(each.identity) for each in self._list_valid_vouchers(start_time).values()}
        )

    def _has_majority(self, start_time: float) -> bool:
        return self._count_vouching_members(start_time) >= self._majority_count

    def _select_leader(self, start_time: float) -> int:
        """Return the leader that most vouchers name, or else a member that vouched."""
        vouchers = self._list_valid_vouchers(start_time)
        counts = Counter(voucher.leader_id for voucher in vouchers.values())
        return max(range(len(self._urls)), key=lambda other: (counts[other], self._urls[other] in vouchers))

    async def _wait_for_majority(self, start_time: float, timeout_seconds: float) -> None:
        """Slower members are not waited for, but their answers apply whenever they arrive."""

        def find_refusal(answers: Answers[str, None]) -> EgressGateError | None:
            """A minority's refusal may come from a replaced replica, so only a majority's ends the call."""
            refusals = [error for error in answers.errors.values() if not isinstance(error, UnavailableError)]
            return refusals[0] if len(refusals) > len(self._urls) // 2 else None

        loop, answers = asyncio.get_running_loop(), Answers[str, None]()
        # A later answer can revoke an earlier one, so each round asks every member again.
        while not self._has_majority(start_time):
            if (refusal := find_refusal(answers)) is not None:
                raise refusal
            if (remaining_seconds := start_time + timeout_seconds - loop.time()) <= 0:
                raise UnavailableError(
                    f"the roster needs confirmation by {self._majority_count} replicas, and "
                    f"{self._count_vouching_members(start_time)} gave it within {timeout_seconds:.3g} s; "
                    f"{answers.describe_errors()}"
                )
            answers = await run_call(
                self._history,
                [Candidate(url) for url in self._urls],
                self._poll_member,
                # The last round is the longest, so that it has an error for each member.
                remaining_seconds if remaining_seconds < 2 * CALL_TIMEOUT_SECONDS else CALL_TIMEOUT_SECONDS,
                needed_count=len(self._urls),
                is_enough=lambda answers: self._has_majority(start_time) or bool(find_refusal(answers)),
                fan_out="all",
                max_timeout_seconds=min(remaining_seconds, 4 * CALL_TIMEOUT_SECONDS),
                spawn=self._spawn_polls,
            )

    def _spawn_polls(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._polls.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._polls.discard)

    async def _poll_member(self, attempt: Attempt[str]) -> None:
        url = attempt.target
        request_time = self._poll_times[url] = asyncio.get_running_loop().time()
        try:
            voucher = await self._fetch_voucher(attempt, request_time)
        finally:
            self._poll_times.pop(url, None)
            self._poll_ends.notify_waiters()
        if url not in self._vouchers or self._vouchers[url].request_time <= request_time:
            self._vouchers[url] = voucher

    async def _fetch_voucher(self, attempt: Attempt[str], request_time: float) -> _Voucher:
        identity: PeerIdentity | None = None

        def record_server(server: PeerIdentity | None) -> None:
            nonlocal identity
            self._serials.check_server(server)
            identity = server

        http = attempt.bind_client(ServerCheckingClient(self._http, record_server))
        view = await self._fetch_view(http, attempt.target, attempt.timeout_seconds)
        if identity is None:
            raise UnavailableError("the HTTP client did not apply Request.check_server")
        self.add_chain(view.roster_notes)
        return _Voucher(identity, view.leader_id, request_time)
