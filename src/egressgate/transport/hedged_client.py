"""The client of a group in which any member answers, such as a shard. `hedge_schedule` has its policy."""

import asyncio
import contextlib
import random
from collections.abc import Sequence

from egressgate.errors import AuthorizationError, EgressGateError, InputError, UnavailableError
from egressgate.transport.hedge_schedule import MIN_BYTES_PER_SECOND, HedgeSchedule, MemberRanking
from egressgate.transport.interfaces import HttpClient, Response
from egressgate.transport.rpc import Attempts, Call, Endpoint, Message, Reply
from egressgate.transport.signed import Credentials
from egressgate.transport.throttling import RequestTooLargeError, ThrottledError

# The event loop holds only weak references to tasks.
_probe_tasks: set[asyncio.Task[None]] = set()


class UnreachableError(UnavailableError):
    """No member answered, not even with a refusal. The cause may be the caller's own network path."""


class HedgedClient:
    """Calls the member that has been fastest, and another if that one fails or is slow.

    A member's ID is its index in `urls`. Clients that pass the same `ranking` share their measurements and
    their hedge budget. With `fails_fast`, a call ends before its timeout once every member has failed.
    """

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        credentials: Credentials | None = None,
        ranking: MemberRanking | None = None,
        *,
        fails_fast: bool = False,
    ) -> None:
        if not urls:
            raise InputError("a replica group needs at least one URL")
        self._http = http
        self._urls = tuple(urls)
        self._credentials = credentials
        # An unsigned caller is the vendor's operator. There is only one, so its order need not be random.
        random_source = credentials.random if credentials else random.Random(0)
        self._ranking = ranking or MemberRanking(len(urls), random_source)
        self._fails_fast = fails_fast

    async def call(
        self,
        endpoint: Endpoint[Message, Reply],
        message: Message,
        timeout_seconds: float,
        *,
        is_probe: bool = False,
    ) -> Reply:
        """Return the first reply, or raise the first error that a retry cannot resolve.

        A probe is a cheap request that goes to several members at once, and ranks them by their replies.
        """
        call = Call(endpoint, message, self._credentials)
        if timeout_seconds <= 0:
            raise UnavailableError(f"{endpoint.path} was not sent, because its timeout had expired")
        loop, size_bytes = asyncio.get_running_loop(), len(call.request.body)
        now = loop.time()
        deadline = now + timeout_seconds + (size_bytes / MIN_BYTES_PER_SECOND if self._fails_fast else 0)
        schedule = HedgeSchedule(self._ranking, self._urls, endpoint.path, size_bytes, now, is_probe=is_probe)
        attempts = Attempts(self._http, self._urls, call.request)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(attempts.cancel_attempts)
            while now < deadline:
                for member_id, attempt_timeout_seconds in schedule.start_due_attempts(now):
                    attempts.start_attempt(member_id, attempt_timeout_seconds)
                due_time = min(schedule.get_next_due_time(), deadline)
                replies, failures = _decode_outcomes(call, await attempts.collect_outcomes(due_time))
                now = loop.time()
                for member_id, failure in failures.items():
                    schedule.record_failure(member_id, failure, now)
                if replies:
                    schedule.record_replies(list(replies), now)
                    if is_probe and attempts.has_pending_attempts():
                        cleanup.pop_all()
                        task = loop.create_task(self._rank_slower_members(call, attempts, now, deadline))
                        _probe_tasks.add(task)
                        task.add_done_callback(_probe_tasks.discard)
                    return next(iter(replies.values()))
                if self._fails_fast and schedule.has_failed_everywhere():
                    break
        schedule.record_failed_call()
        outcome = "failed" if now < deadline else f"did not complete within {timeout_seconds:.3g} s"
        error_type = _select_error_type(schedule.list_errors())
        raise error_type(f"{endpoint.path} {outcome}: {schedule.describe_failure()}")

    async def _rank_slower_members(
        self, call: Call[Reply], attempts: Attempts, reply_time: float, deadline: float
    ) -> None:
        """Record the lag of each later reply to a probe. A member that sends none stays demoted."""
        loop = asyncio.get_running_loop()
        try:
            with contextlib.suppress(EgressGateError):
                while attempts.has_pending_attempts() and loop.time() < deadline:
                    replies, _ = _decode_outcomes(call, await attempts.collect_outcomes(deadline))
                    for member_id in replies:
                        self._ranking.record_lag(member_id, loop.time() - reply_time)
        finally:
            attempts.cancel_attempts()


def _decode_outcomes(
    call: Call[Reply], outcomes: list[tuple[int, Response | EgressGateError]]
) -> tuple[dict[int, Reply], dict[int, EgressGateError]]:
    """Return the replies and the failures by member ID. Raise an error that no retry can resolve."""
    replies: dict[int, Reply] = {}
    failures: dict[int, EgressGateError] = {}
    for member_id, outcome in outcomes:
        if isinstance(outcome, EgressGateError):
            is_reached = isinstance(outcome, ThrottledError | AuthorizationError)
            failures[member_id] = outcome if is_reached else UnreachableError(str(outcome))
            continue
        try:
            call.verify_response(outcome)
        except UnavailableError as error:
            failures[member_id] = UnreachableError(str(error))
            continue
        try:
            replies[member_id] = call.decode_verified_reply(outcome)
        except UnavailableError as error:
            failures[member_id] = error
    return replies, failures


def _select_error_type(errors: list[EgressGateError]) -> type[UnavailableError]:
    if any(isinstance(error, RequestTooLargeError) for error in errors):
        return RequestTooLargeError
    is_unreachable = all(isinstance(error, UnreachableError | AuthorizationError) for error in errors)
    return UnreachableError if is_unreachable else UnavailableError
