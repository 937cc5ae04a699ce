"""Typed endpoints over HTTP, and their clients. `router` is the server's side.

Bodies can hold un-noised totals, so nothing here copies a body, or the text of an unexpected exception, into
an error or a log line.
"""

import asyncio
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec

from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    FormatError,
    InputError,
    UnavailableError,
)
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.retry_schedule import (
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    HEDGE_DELAY_SECONDS,
    LONG_POLL_DELAY_SECONDS,
    RetrySchedule,
)
from egressgate.transport.signed import Credentials, sign_request, verify_reply

Message = TypeVar("Message", bound=msgspec.Struct)
Reply = TypeVar("Reply", bound=msgspec.Struct)

MSGPACK_CONTENT_TYPE = "application/msgpack"
DEFAULT_MAX_REQUEST_BYTES = 65536
# Marks a long poll. Its value is the ID of the presumed leader, whose reply to the same request is overdue.
OVERDUE_MEMBER_HEADER = "egressgate-overdue-member"

_FIELD_LOCATION = re.compile(r" - at `\$[\w.\[\]]*`$")


@dataclass(frozen=True, slots=True)
class Endpoint(Generic[Message, Reply]):
    """An idempotent POST operation."""

    path: str
    request_type: type[Message]
    reply_type: type[Reply]
    max_request_bytes: int = DEFAULT_MAX_REQUEST_BYTES


def check_request_size(size_bytes: int, max_request_bytes: int) -> None:
    if size_bytes > max_request_bytes:
        raise InputError(f"the request body exceeds the endpoint's limit of {max_request_bytes} bytes")


def decode_body(body: bytes, struct_type: type[Message], *, is_json: bool) -> Message:
    try:
        if is_json:
            return msgspec.json.decode(body, type=struct_type)
        return msgspec.msgpack.decode(body, type=struct_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        # msgspec can quote a value, so only the location of the invalid field is kept.
        match = _FIELD_LOCATION.search(str(error))
        raise FormatError(
            f"the body is not a valid {struct_type.__name__}{match[0] if match else ''}"
        ) from None


class Call(Generic[Reply]):
    """One request, encoded and signed once however many times it is sent."""

    def __init__(
        self, endpoint: Endpoint[Message, Reply], message: Message, credentials: Credentials | None
    ) -> None:
        body = msgspec.msgpack.encode(message)
        check_request_size(len(body), endpoint.max_request_bytes)
        self.request = Request("POST", endpoint.path, body, {"content-type": MSGPACK_CONTENT_TYPE})
        self._reply_type = endpoint.reply_type
        self._credentials = credentials
        self._digest = b""
        if credentials is not None:
            self.request, self._digest = sign_request(self.request, credentials)

    def decode_reply(self, response: Response) -> Reply:
        self.verify_response(response)
        return self.decode_verified_reply(response)

    def verify_response(self, response: Response) -> None:
        if self._credentials is not None:
            verify_reply(response, self._digest, self._credentials)

    def decode_verified_reply(self, response: Response) -> Reply:
        if response.status != 200:
            raise decode_error(response)
        return decode_body(response.body, self._reply_type, is_json=False)


async def call_endpoint(
    http: HttpClient,
    base_url: str,
    endpoint: Endpoint[Message, Reply],
    message: Message,
    timeout_seconds: float,
    credentials: Credentials | None = None,
) -> Reply:
    """Send `message` once, and return the reply or raise the server's error."""
    call = Call(endpoint, message, credentials)
    return call.decode_reply(await http.send_request(base_url, call.request, timeout_seconds))


class Attempts:
    """The requests of one call that are in flight, at most one to each member."""

    def __init__(self, http: HttpClient, urls: Sequence[str], request: Request) -> None:
        self._loop = asyncio.get_running_loop()
        self._http = http
        self._urls = urls
        self._request = request
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._outcomes: list[tuple[int, Response | EgressGateError]] = []
        self._fatal_error: Exception | None = None
        self._wakeup: asyncio.Future[None] = self._loop.create_future()

    def start_attempt(self, member_id: int, timeout_seconds: float, overdue_id: int | None = None) -> None:
        request = self._request
        if overdue_id is not None:
            headers = {**request.headers, OVERDUE_MEMBER_HEADER: str(overdue_id)}
            request = msgspec.structs.replace(request, headers=headers)
        self._tasks[member_id] = self._loop.create_task(
            self._send_request(member_id, request, timeout_seconds)
        )

    async def collect_outcomes(self, due_time: float) -> list[tuple[int, Response | EgressGateError]]:
        """Wait until an attempt has ended or until `due_time`. Raise an error that no retry can resolve."""
        if not self._outcomes and self._fatal_error is None:
            self._wakeup = self._loop.create_future()
            # uvloop's timers have a resolution of 1 ms; a shorter wait would spin and not advance loop time.
            timer = self._loop.call_later(max(due_time - self._loop.time(), 0.001), self._wake_caller)
            try:
                await self._wakeup
            finally:
                timer.cancel()
        if self._fatal_error is not None:
            raise self._fatal_error
        outcomes, self._outcomes = self._outcomes, []
        return outcomes

    def has_pending_attempts(self) -> bool:
        return bool(self._outcomes) or not all(task.done() for task in self._tasks.values())

    def cancel_attempts(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def _wake_caller(self) -> None:
        if not self._wakeup.done():
            self._wakeup.set_result(None)

    async def _send_request(self, member_id: int, request: Request, timeout_seconds: float) -> None:
        try:
            response = await self._http.send_request(self._urls[member_id], request, timeout_seconds)
            self._outcomes.append((member_id, response))
        except (UnavailableError, AuthorizationError) as error:
            self._outcomes.append((member_id, error))
        except Exception as error:
            self._fatal_error = error
        self._wake_caller()


class GroupClient:
    """Calls the leader of a replica group. A member's ID is its index in `urls`."""

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        credentials: Credentials | None = None,
        *,
        use_long_polls: bool = False,
        hedge_delay_seconds: float | None = None,
    ) -> None:
        """`use_long_polls` saves a slow call 50 requests a second to the followers (journal/transport.md).

        It is off by default, because its header is outside the closed schema of requests that leave a site.
        Set it for calls to a gate's leader: the followers then also replace a hung leader quickly.
        `hedge_delay_seconds` replaces the time after which the other members are asked too.
        """
        if not urls:
            raise InputError("a replica group needs at least one URL")
        self.http = http
        self.urls = tuple(urls)
        self._credentials = credentials
        self._use_long_polls = use_long_polls
        self._hedge_delay_seconds = hedge_delay_seconds or (
            LONG_POLL_DELAY_SECONDS if use_long_polls else HEDGE_DELAY_SECONDS
        )
        self.leader_id = 0

    async def call(
        self, endpoint: Endpoint[Message, Reply], message: Message, timeout_seconds: float
    ) -> Reply:
        """Return the first reply, or raise the first error that a retry cannot resolve."""
        call = Call(endpoint, message, self._credentials)
        if timeout_seconds <= 0:
            raise UnavailableError(f"{endpoint.path} was not sent, because its timeout had expired")
        loop = asyncio.get_running_loop()
        start_time, first_id = loop.time(), self.leader_id
        deadline = start_time + timeout_seconds
        attempts = Attempts(self.http, self.urls, call.request)
        schedule = None
        try:
            # Most calls end with their first attempt, and so need no schedule.
            attempts.start_attempt(first_id, FIRST_ATTEMPT_TIMEOUT_SECONDS, None)
            due_time = start_time + self._hedge_delay_seconds
            while True:
                failures = []
                for member_id, outcome in await attempts.collect_outcomes(min(due_time, deadline)):
                    if isinstance(outcome, Response):
                        try:
                            reply = call.decode_reply(outcome)
                        except UnavailableError as error:
                            outcome = error
                        else:
                            self.leader_id = member_id
                            return reply
                    failures.append((member_id, outcome))
                now = loop.time()
                schedule = schedule or RetrySchedule(
                    self.urls,
                    first_id,
                    len(call.request.body),
                    start_time,
                    use_long_polls=self._use_long_polls,
                    hedge_delay_seconds=self._hedge_delay_seconds,
                )
                for member_id, failure in failures:
                    schedule.record_failure(member_id, failure, now)
                if now >= deadline:
                    break
                for attempt in schedule.start_due_attempts(now):
                    attempts.start_attempt(*attempt)
                due_time = schedule.get_next_due_time()
        finally:
            attempts.cancel_attempts()
        # Calls with short timeouts would otherwise all start, and end, at the same unresponsive member.
        self.leader_id = schedule.choose_next_member()
        raise UnavailableError(
            f"{endpoint.path} did not complete within {timeout_seconds:.3g} s: {schedule.describe_failure()}"
        )
