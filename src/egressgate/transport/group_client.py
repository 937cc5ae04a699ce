"""Calls an endpoint of a replica group, of which one member's reply is enough."""

import asyncio
import random
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    EgressGateError,
    FormatError,
    InputError,
    UnavailableError,
    UnreachableError,
)
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.coding_negotiation import CodingNegotiator
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.rpc import Call, Endpoint, Message, Reply, is_chunk_path
from egressgate.transport.signed import Credentials, ReplyKeyError
from egressgate.transport.throttling import RequestTooLargeError
from egressgate.transport.timing import (
    MAX_CALL_SECONDS,
    MAX_DOWNLOAD_SECONDS,
    MIN_BYTES_PER_SECOND,
    MIN_SHARED_BYTES_PER_SECOND,
)

# The client of each path, by `Candidate.via`, in the order of preference.
Paths = Mapping[int | None, HttpClient]

# The event loop holds only weak references to tasks.
_probe_tasks: set[asyncio.Task[None]] = set()


@dataclass(frozen=True, slots=True)
class _Refusal:
    """A reply with an error that every member would give."""

    error: EgressGateError


class GroupClient:
    """Calls a group that has a leader. A member's ID is its index in `urls`."""

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        credentials: Credentials | None = None,
        history: CallHistory | None = None,
    ) -> None:
        self.http = http
        self.urls = _require_urls(urls)
        self.leader_id = 0  # The member that replied last. It may be a follower that forwards.
        self._credentials = credentials
        self._history = history or _create_history(credentials)

    async def call(
        self,
        endpoint: Endpoint[Message, Reply],
        message: Message,
        timeout_seconds: float,
        *,
        is_download: bool = False,
        raises_key_error: bool = False,
        is_stale: Callable[[Reply], bool] | None = None,
    ) -> Reply:
        """Return the first reply, or raise the first error that a retry cannot resolve.

        With `is_download`, the time in which a reply makes progress does not count towards the timeout.
        With `raises_key_error`, the first `ReplyKeyError` ends the call.
        A reply for which `is_stale` returns True counts as its member's failure.
        """
        url, reply = await _call_group(
            self._history,
            self.urls,
            {None: self.http},
            Call(endpoint, message, self._credentials),
            timeout_seconds,
            raises_key_error=raises_key_error,
            is_stale=is_stale,
            fan_out="leader",
            first_index=self.leader_id,
            max_transfer_seconds=MAX_DOWNLOAD_SECONDS if is_download else 0,
        )
        self.leader_id = self.urls.index(url)
        return reply


class ShardClient:
    """Calls a group in which every member answers alike.

    A replica passes the `relays` through its followers, and `fails_fast`, because it has a backoff.
    With `is_ordered`, the client prefers `urls` in their order, and otherwise in a random one.
    """

    def __init__(
        self,
        http: HttpClient,
        urls: Sequence[str],
        credentials: Credentials | None = None,
        history: CallHistory | None = None,
        *,
        relays: Paths | None = None,
        fails_fast: bool = False,
        negotiator: CodingNegotiator | None = None,
        is_ordered: bool = False,
    ) -> None:
        self._paths = {None: http, **(relays or {})}
        self._credentials = credentials
        self._history = history or _create_history(credentials)
        urls = _require_urls(urls)
        self._urls = urls if is_ordered else self._history.shuffle_targets(urls)
        self._fails_fast = fails_fast
        self._negotiator = negotiator

    async def call(
        self,
        endpoint: Endpoint[Message, Reply],
        message: Message,
        timeout_seconds: float,
        *,
        is_probe: bool = False,
        is_download: bool = False,
    ) -> Reply:
        """Like `GroupClient.call`. A probe is cheap, so it also goes to members that may have recovered."""
        call = Call(endpoint, message, self._credentials)
        return await self.send_call(call, timeout_seconds, is_probe=is_probe, is_download=is_download)

    async def send_call(
        self,
        call: Call[Reply],
        timeout_seconds: float,
        *,
        is_probe: bool = False,
        is_download: bool = False,
        route: RangeRoute | None = None,
    ) -> Reply:
        """A range of an upload has a `route`, which orders the members and learns where the call is."""
        size_bytes = len(call.request.body)
        # A first range is sized before the link's rate is known. Its upload ends it if it stops moving.
        min_bytes_per_second = MIN_BYTES_PER_SECOND if route is None else MIN_SHARED_BYTES_PER_SECOND
        _, reply = await _call_group(
            self._history,
            (route and route.urls) or self._urls,
            self._paths,
            call,
            timeout_seconds,
            self._negotiator,
            route=route,
            fan_out="suspects" if is_probe else "needed",
            operation=(call.request.path, size_bytes.bit_length() // 2),  # Sizes within a factor of four.
            fails_fast=self._fails_fast,
            max_timeout_seconds=MAX_CALL_SECONDS + size_bytes / min_bytes_per_second
            if self._fails_fast
            else 0,
            max_transfer_seconds=MAX_DOWNLOAD_SECONDS if is_download else 0,
            spawn=spawn_probe if is_probe else None,
        )
        return reply


async def _call_group(
    history: CallHistory,
    urls: Sequence[str],
    paths: Paths,
    call: Call[Reply],
    timeout_seconds: float,
    negotiator: CodingNegotiator | None = None,
    raises_key_error: bool = False,
    is_stale: Callable[[Reply], bool] | None = None,
    route: RangeRoute | None = None,
    **options: Any,
) -> tuple[str, Reply]:
    """Return the URL that replied, and its reply. `options` are those of `run_call`."""
    path = call.request.path
    if timeout_seconds <= 0:
        raise UnavailableError(f"{path} was not sent, because its timeout had expired")

    async def send_request(attempt: Attempt[str]) -> Reply | _Refusal:
        http = attempt.bind_client(paths[attempt.via])
        if route is not None:
            route.url, route.monitor = attempt.target, attempt.monitor
            route.size_bytes, attempt.monitor.is_short_upload = len(call.request.body), route.is_short_upload
        if negotiator is None:
            sent_call = call
            response = await http.send_request(attempt.target, call.request, attempt.timeout_seconds)
        else:
            try:
                sent_call, response = await negotiator.send_call(
                    http, attempt.target, call, attempt.timeout_seconds
                )
            except RequestTooLargeError as error:
                if route is None or len(call.request.body) < 2 * CHUNK_SIZE_BYTES:
                    raise
                return _Refusal(error)  # The upload stays with this member, and sends smaller ranges.
        try:
            reply = sent_call.decode_reply(response)
        except EgressGateError as error:
            if isinstance(error, UnavailableError) and not (
                isinstance(error, ActionNeededError)
                or (raises_key_error and isinstance(error, ReplyKeyError))
            ):
                raise
            if isinstance(error, FormatError) and response.status != 200 and options.get("fails_fast"):
                # During a rolling upgrade, only some members decode a replica's request.
                raise UnavailableError(f"the vendor must upgrade this replica: {error.detail}") from error
            return _Refusal(error)
        if is_stale is not None and is_stale(reply):
            raise UnavailableError("the replica lacks the requested records")
        return reply

    def find_rejection(answers: Answers[str, Any]) -> AuthorizationError | None:
        """One member's certificate may be wrong. If TLS fails with a majority, the client's settings are."""
        rejections = [error for error in answers.errors.values() if isinstance(error, AuthorizationError)]
        return rejections[-1] if len(rejections) > len(urls) // 2 else None

    def is_enough(answers: Answers[str, Any]) -> bool:
        """A read needs a majority, so a probe that a majority has refused does not wait for a dead member."""
        refusal_count = sum(type(error) is UnavailableError for error in answers.errors.values())
        is_refused = options["fan_out"] == "suspects" and refusal_count > len(urls) // 2
        return bool(answers.replies or is_refused or find_rejection(answers))

    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    answers = await run_call(
        history,
        [Candidate(url, via) for via in paths for url in urls],
        send_request,
        timeout_seconds,
        is_enough=is_enough,
        has_chunks=is_chunk_path(path),
        is_raced=route is not None and route.is_raced,
        size_bytes=len(call.request.body) + call.requested_chunk_bytes,
        **options,
    )
    for url in answers.replies:
        if isinstance(answers.replies[url], _Refusal):
            # A reference from this frame to the error would be a cycle that keeps the callers' variables.
            raise cast("_Refusal", answers.replies.pop(url)).error
        if route is not None:
            route.url = url
        return url, cast("Reply", answers.replies[url])
    if (rejection := find_rejection(answers)) is not None:
        raise rejection
    outcome = "failed" if loop.time() < deadline else f"did not complete within {timeout_seconds:.3g} s"
    error_type = _select_error_type(list(answers.errors.values()))
    raise error_type(f"{path} {outcome}: {answers.describe_errors()}")


def _select_error_type(errors: list[EgressGateError]) -> type[UnavailableError]:
    if any(isinstance(error, RequestTooLargeError) for error in errors):
        return RequestTooLargeError
    is_unreachable = all(isinstance(error, UnreachableError | AuthorizationError) for error in errors)
    return UnreachableError if is_unreachable else UnavailableError


def _require_urls(urls: Sequence[str]) -> tuple[str, ...]:
    if not urls:
        raise InputError("a replica group needs at least one URL")
    return tuple(urls)


def _create_history(credentials: Credentials | None) -> CallHistory:
    """Only a fleet needs jitter that differs between its clients, and a fleet's clients have credentials."""
    return CallHistory(credentials.random if credentials else random.Random(0))


def spawn_probe(coroutine: Coroutine[Any, Any, None]) -> None:
    _probe_tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(_probe_tasks.discard)
