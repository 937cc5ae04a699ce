"""The server's side of typed endpoints: it authorises requests and dispatches them.

Bodies can hold un-noised totals, so nothing here copies a body, or the text of an unexpected exception, into
an error or a log line.
"""

import contextlib
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import msgspec

from egressgate.errors import (
    AuthorizationError,
    NotFoundError,
    UnavailableError,
)
from egressgate.tlog.keys import SigningKey, VerifierKey
from egressgate.transport.error_body import JSON_CONTENT_TYPE, encode_exception
from egressgate.transport.fair_share import SMALL_BODY_BYTES, FairShare
from egressgate.transport.interfaces import Request, Response, Worker
from egressgate.transport.rpc import (
    DEFAULT_MAX_REQUEST_BYTES,
    MSGPACK_CONTENT_TYPE,
    Endpoint,
    Message,
    Reply,
    check_request_size,
    decode_body,
)
from egressgate.transport.signed import sign_reply, verify_request

Handler = Callable[[Request], Awaitable[Response]]

_REJECTION_STATUSES = frozenset((400, 403, 404, 422))
# The JSON decoder checks the length of an array only after it has built the array.
_MAX_SIGNED_JSON_BYTES = 2 * 2**20


class Admission(Protocol):
    """Decides whether, and when, the handler of a signed request decodes its body."""

    run_in_worker: Worker

    async def serve_request(
        self, endpoint: Endpoint[Any, Any], request: Request, signer: VerifierKey, handler: Handler
    ) -> Response: ...


@dataclass(frozen=True, slots=True)
class RouteRule:
    """What a server checks before it reads a request's body."""

    method: str
    path: str
    is_prefix: bool
    roles: frozenset[str] | None
    max_request_bytes: int
    is_signed: bool = False

    def get_max_request_bytes(self, request: Request) -> int:
        if self.is_signed and has_json_body(request):
            return min(self.max_request_bytes, _MAX_SIGNED_JSON_BYTES)
        return self.max_request_bytes


class _Route(NamedTuple):
    rule: RouteRule
    handler: Handler


class Router:
    """Authorises requests and dispatches them. `roles` are certificate roles; None needs no certificate."""

    def __init__(self) -> None:
        self._endpoint_routes: dict[str, _Route] = {}
        self._raw_routes: list[_Route] = []  # Longest path prefix first.
        self._rejection_share = FairShare()

    def add_endpoint(
        self,
        endpoint: Endpoint[Message, Reply],
        handler: Callable[[Message, Request], Awaitable[Reply]],
        roles: Collection[str] | None,
    ) -> None:
        async def handle(request: Request) -> Response:
            return await _invoke_endpoint(endpoint, request, lambda message: handler(message, request))

        self._add_endpoint_route(endpoint, handle, roles)

    def add_signed(
        self,
        endpoint: Endpoint[Message, Reply],
        handler: Callable[[Message, VerifierKey], Awaitable[Reply]],
        audience: str,
        reply_key: SigningKey,
        admission: Admission | None = None,
    ) -> None:
        """Add an endpoint for signed requests. `handler` decides whether the signer is authorised."""
        run_in_worker = admission.run_in_worker if admission else None

        async def handle(request: Request) -> Response:
            # A request that fails verification may have been altered in transit, so its refusal is unsigned.
            signer, digest = await verify_request(request, audience, run_in_worker)
            if request.record_signer is not None:
                request.record_signer(signer.public_key)

            def invoke_handler(admitted: Request) -> Awaitable[Response]:
                return _invoke_endpoint(endpoint, admitted, lambda message: handler(message, signer))

            try:
                if admission is None:
                    response = await invoke_handler(request)
                else:
                    response = await admission.serve_request(endpoint, request, signer, invoke_handler)
            except Exception as error:
                response = encode_exception(error)
            return sign_reply(response, digest, reply_key)

        self._add_endpoint_route(endpoint, handle, None, is_signed=True)

    def add_signed_relay(self, endpoint: Endpoint[Any, Any], handler: Handler) -> None:
        """Add an endpoint for signed requests that `handler` has another process verify."""
        self._add_endpoint_route(endpoint, handler, None, is_signed=True)

    def add_raw(
        self,
        method: str,
        path_prefix: str,
        handler: Handler,
        roles: Collection[str] | None,
        max_request_bytes: int = DEFAULT_MAX_REQUEST_BYTES,
    ) -> None:
        """Add a handler for the paths that start with `path_prefix`. The longest matching prefix wins."""
        allowed_roles = None if roles is None else frozenset(roles)
        self.add_route(RouteRule(method, path_prefix, True, allowed_roles, max_request_bytes), handler)

    def add_route(self, rule: RouteRule, handler: Handler) -> None:
        if rule.is_prefix:
            self._raw_routes.append(_Route(rule, handler))
            self._raw_routes.sort(key=lambda route: -len(route.rule.path))
        elif rule.path in self._endpoint_routes:
            raise ValueError(f"endpoint {rule.path} already has a handler")
        else:
            self._endpoint_routes[rule.path] = _Route(rule, handler)

    def list_rules(self) -> list[RouteRule]:
        return [route.rule for route in (*self._endpoint_routes.values(), *self._raw_routes)]

    def get_max_request_bytes(self, request: Request) -> int:
        """Return the body limit for `request`, whose body is unread, or raise the error that refuses it."""
        return self._find_authorized_route(request).rule.get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        try:
            route = self._find_authorized_route(request)
            check_request_size(len(request.body), route.rule.get_max_request_bytes(request))
            response = await route.handler(request)
        except Exception as error:
            response = encode_exception(error)
        # All rejected clients have one share. It delays the reply, and so the connection's next request.
        if response.status in _REJECTION_STATUSES and len(request.body) <= SMALL_BODY_BYTES:
            with contextlib.suppress(UnavailableError):
                await self._rejection_share.wait_for_turn(None)
        return response

    def _add_endpoint_route(
        self,
        endpoint: Endpoint[Any, Any],
        handler: Handler,
        roles: Collection[str] | None,
        is_signed: bool = False,
    ) -> None:
        allowed_roles = None if roles is None else frozenset(roles)
        rule = RouteRule("POST", endpoint.path, False, allowed_roles, endpoint.max_request_bytes, is_signed)
        self.add_route(rule, handler)

    def _find_authorized_route(self, request: Request) -> _Route:
        route = self._find_route(request)
        roles = route.rule.roles
        if roles is not None and (request.peer is None or request.peer.role not in roles):
            raise AuthorizationError(f"the request needs a certificate with role {_join_roles(roles)}")
        return route

    def _find_route(self, request: Request) -> _Route:
        if request.method == "POST" and request.path in self._endpoint_routes:
            return self._endpoint_routes[request.path]
        for route in self._raw_routes:
            if request.method == route.rule.method and request.path.startswith(route.rule.path):
                return route
        raise NotFoundError("no endpoint has this method and path")


def _join_roles(roles: frozenset[str]) -> str:
    return " or ".join(sorted(roles))


def has_json_body(request: Request) -> bool:
    return request.headers.get("content-type", "").lower().startswith(JSON_CONTENT_TYPE)


async def _invoke_endpoint(
    endpoint: Endpoint[Message, Reply], request: Request, handler: Callable[[Message], Awaitable[Reply]]
) -> Response:
    is_json = has_json_body(request)
    reply = await handler(decode_body(request.body, endpoint.request_type, is_json=is_json))
    if is_json:
        return Response(200, msgspec.json.encode(reply), {"content-type": JSON_CONTENT_TYPE})
    return Response(200, msgspec.msgpack.encode(reply), {"content-type": MSGPACK_CONTENT_TYPE})
