"""Ties a request to the policy on which its client decided, so that a delayed copy takes no later effect.

A paused replica cannot see how long a request waited in its socket. So a gate states its policy version in
every reply, and a client repeats it in each request that changes state. The gate rejects an outdated one,
which only a client that is still running sends again. It refuses totals without a version.
"""

import datetime
import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from http import HTTPStatus
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import GET_PLAN, GET_POLICY, RELEASE, SUBMIT_COMMAND
from egressgate.api.stop import STOP
from egressgate.errors import ConflictError
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import HttpClient, Request, Response

POLICY_VERSION_HEADER = "egressgate-policy-version"
RELEASE_PATHS = (GET_PLAN.path, GET_POLICY.path, RELEASE.path)
# In a reply to those paths: the leader admits nothing, because the witnesses have not confirmed its log.
UNCHECKED_HEADER = "egressgate-unchecked"
# In a reply to those paths, from log format 4 on: "1" if the log has a replay key, and otherwise "0".
REPLAY_HEADER = "egressgate-replay"
# In a release request: admit nothing if the window has any release.
NEW_WINDOW_HEADER = "egressgate-if-new-window"
# In a release request. Without them, a gate of 0.6.0 takes the releaser for an older one.
_FORMAT_3_HEADERS = {"egressgate-payload-files": "1", "egressgate-erased-payloads": "1"}
# In a release request: the newest log format whose entries the releaser reads.
_LOG_FORMAT_HEADER = "egressgate-log-format"
# In a reply with a confirmed log: its generation and size. A release request repeats the value that its
# client had before it first sent that `attempt_id`, and accepts an `is_duplicate` of None.
LOG_SIZE_HEADER = "egressgate-log-size"
_LOG_SIZE_PATTERN = re.compile(r"([0-9]{1,18}),([0-9]{1,18})")
_MAX_ATTEMPT_COUNT = 256  # Whose `LOG_SIZE_HEADER` a client keeps.
_HEADER_PATTERN = re.compile(r"[0-9]{1,18}(,[0-9]{1,18}){4}")
_MAX_DAY = (datetime.date.max - datetime.date(1970, 1, 1)).days
# One for each task, because concurrent releases can share a client.
_pinned_position: ContextVar[tuple[int, int] | None] = ContextVar("pinned_position", default=None)


class PolicyVersion(NamedTuple):
    generation: int
    sequence: int  # Of the next command.
    stop_count: int
    is_paused: int  # 1 during a pause or a stop, and otherwise 0.
    day: int  # The gate's UTC date, in days since 1970.

    @property
    def position(self) -> tuple[int, int]:
        return self.generation, self.sequence

    def build_headers(self) -> dict[str, str]:
        return {POLICY_VERSION_HEADER: ",".join(map(str, self))}


def parse_policy_version(headers: Mapping[str, str]) -> PolicyVersion | None:
    value = headers.get(POLICY_VERSION_HEADER, "")
    version = PolicyVersion(*map(int, value.split(","))) if _HEADER_PATTERN.fullmatch(value) else None
    return version if version and version.day <= _MAX_DAY else None


def is_format_3_releaser(headers: Mapping[str, str]) -> bool:
    """Return whether a release request comes from 0.6.0, and not from a later version or another client."""
    return _FORMAT_3_HEADERS.keys() <= headers.keys() and _LOG_FORMAT_HEADER not in headers


def parse_log_size(headers: Mapping[str, str]) -> tuple[int, int] | None:
    match = _LOG_SIZE_PATTERN.fullmatch(headers.get(LOG_SIZE_HEADER, ""))
    return (int(match[1]), int(match[2])) if match else None


class _Attempt(msgspec.Struct):
    attempt_id: bytes  # Of a `ReleaseRequest`.


@contextmanager
def pin_policy(ledger: SiteLedger) -> Iterator[None]:
    """In the block, a request that a command after `ledger` has outdated ends with ConflictError."""
    token = _pinned_position.set((ledger.chain.roster.generation, ledger.next_sequence))
    try:
        yield
    finally:
        _pinned_position.reset(token)


class PolicyVersionClient:
    """An `HttpClient` that states the newest version it has seen, and repeats a request that was outdated."""

    def __init__(
        self,
        http: HttpClient,
        version: PolicyVersion | None = None,
        store_version: Callable[[PolicyVersion], None] = lambda _: None,
    ) -> None:
        self._http = http
        self._version = self._sent_version = version
        self._store_version = store_version
        self._first_stop_count: int | None = None
        self._log_size: str | None = None  # The last `LOG_SIZE_HEADER`.
        self._attempt_log_sizes: dict[bytes, str] = {}  # By attempt ID, the oldest first.
        self.is_leader_unchecked = True  # Until a reply shows otherwise.
        self.is_replay_enabled: bool | None = None  # None until a reply shows that the log has format 4.
        self.requires_new_window = False

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Each repeat needs a new version, and the caller's deadline bounds them all."""
        if request.path not in (RELEASE.path, SUBMIT_COMMAND.path, STOP.path):
            if self._version is not None and self._version.is_paused:  # The reply keeps a lost pause.
                request = _add_headers(request, self._version.build_headers())
            return await self._send_once(base_url, request, timeout_seconds)
        if request.path == RELEASE.path:
            request = _add_headers(request, {**_FORMAT_3_HEADERS, _LOG_FORMAT_HEADER: str(LOG_FORMAT)})
            request = self._add_log_size(request)
        if self.requires_new_window:
            request = _add_headers(request, {NEW_WINDOW_HEADER: "1"})
        pinned_position = _pinned_position.get()
        while True:
            version = self._sent_version = self._version
            stated = version or PolicyVersion(0, 0, 0, 0, 0)
            if request.path == SUBMIT_COMMAND.path:  # A resume must not end a stop that followed its start.
                stated = stated._replace(stop_count=self._first_stop_count or 0)
            if pinned_position and not stated.is_paused:  # The gate detects a lost pause by its position.
                stated = stated._replace(generation=pinned_position[0], sequence=pinned_position[1])
            request = _add_headers(request, stated.build_headers())
            response = await self._send_once(base_url, request, timeout_seconds)
            if pinned_position and response.status == HTTPStatus.SERVICE_UNAVAILABLE:
                current = parse_policy_version(response.headers)
                if current is not None and current.position > pinned_position:
                    return encode_error(ConflictError("the owner signed a command after the files were read"))
            is_outdated = response.status == HTTPStatus.SERVICE_UNAVAILABLE and self._version != version
            # A hedged copy with a newer version may take effect although this one was refused.
            is_superseded = request.path != STOP.path and self._sent_version != version
            if not (is_outdated or is_superseded):
                return response

    def _add_log_size(self, request: Request) -> Request:
        if self._log_size is None:
            return request
        attempt_id = msgspec.msgpack.decode(request.body, type=_Attempt).attempt_id
        log_size = self._attempt_log_sizes.setdefault(attempt_id, self._log_size)
        if len(self._attempt_log_sizes) > _MAX_ATTEMPT_COUNT:
            del self._attempt_log_sizes[next(iter(self._attempt_log_sizes))]
        return _add_headers(request, {LOG_SIZE_HEADER: log_size})

    async def _send_once(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        previous = self._version
        response = await self._http.send_request(base_url, request, timeout_seconds)
        if parse_log_size(response.headers) is not None:
            self._log_size = response.headers[LOG_SIZE_HEADER]
        is_success = response.status == HTTPStatus.OK
        if is_success and request.path in RELEASE_PATHS:
            self.is_leader_unchecked = UNCHECKED_HEADER in response.headers
            self.is_replay_enabled = {"0": False, "1": True}.get(response.headers.get(REPLAY_HEADER, ""))
        if (version := parse_policy_version(response.headers)) is None:
            return response
        if is_success and self._first_stop_count is None:
            self._first_stop_count = version.stop_count
        # A restored gate has a lower version. Once it has answered a release, it has repeated any lost stop.
        is_checked = is_success and request.path == RELEASE.path and not self.is_leader_unchecked
        is_authoritative = is_checked and version.is_paused
        if (known := self._version) is not None and not (is_authoritative and known == previous):
            version = max(version, known)._replace(day=max(version.day, known.day))
        if version != self._version:
            self._version = version
            self._store_version(version)
        return response


def _add_headers(request: Request, headers: Mapping[str, str]) -> Request:
    return replace(request, headers={**request.headers, **headers})
