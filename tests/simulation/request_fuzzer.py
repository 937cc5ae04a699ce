"""Sends every endpoint requests that differ from valid ones in a few fields and headers.

They have valid certificates and signatures, so they reach the handlers.
"""

import contextlib
import copy
import datetime
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple
from unittest import mock

import msgspec
from msgspec import inspect
from msgspec.structs import replace

from egressgate.api.shard import DELIVER_CHUNKS
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.router import Router
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, Call, Endpoint
from egressgate.transport.signed import Credentials, sign_request
from tests.simulation.runtime.host import Host

INTEGERS = (-(2**63), -1, 0, 1, 2, 3, 255, 2**16, 2**31, 1_800_000_000, 2**53, 2**63 - 1, 2**64 - 1)
FLOATS = (-1.0, 0.0, 1e-300, 5.0, 1e308, float("inf"), float("nan"))
TEXTS = (
    *("", " ", "\n", "\0", "a" * 5000, "é\u202e", "../x", "%s{}", "-1", "1e999", "²", "9" * 18, "9" * 5000),
    *("0001-01-01", "9999-12-31", "2027-02-30", "0" * 64, "https://", "a+00000000+AA==", "a\n\n— a AAAA\n"),
)
BYTES = (b"", b"\0", b"\xff" * 7, b"\xff" * 8, bytes(16), bytes(32), b"{}", b"\n\n", bytes(20_000))
HEADER_NAMES = (
    *("content-type", "content-encoding", "accept-encoding", "range", "if-none-match"),
    *("egressgate-policy-version", "egressgate-if-new-window", "egressgate-payload-files"),
    *("egressgate-journal-version", "egressgate-minimum-serials", "egressgate-roster-epoch"),
    *("egressgate-heartbeats", "egressgate-pending-version", "egressgate-leader-id"),
)
HEADER_VALUES = ("application/json", "deflate", *(text for text in TEXTS if text.isprintable()))
RAW_PATH_SEGMENTS = ("0", "1", "x001", "000", "000.p", "255", "entries", "9" * 30, "-1", "", "..", "²")


class Route(NamedTuple):
    endpoint: Endpoint[Any, Any] | None  # None for a raw route.
    method: str
    path: str
    roles: tuple[str, ...]
    audience: str | None


class RequestFuzzer:
    def __init__(self, seed: int) -> None:
        self.routes: defaultdict[str, list[Route]] = defaultdict(list)  # By host name.
        self.status_counts: defaultdict[str, Counter[int]] = defaultdict(Counter)  # By path.
        self._random = random.Random(seed)
        self._messages: defaultdict[str, list[tuple[Any, Credentials | None]]] = defaultdict(list)  # By path.
        self._credentials: dict[str, Credentials] = {}  # By signing key.
        self._values: defaultdict[str, list[Any]] = defaultdict(list)  # By field name.
        self._requests: dict[str, Request] = {}  # The newest, by path.

    def start_host(self, host: Host) -> None:
        """Start `host`, and record the routes of its program."""
        routes = self.routes[host.name]
        add_endpoint, add_signed, add_raw = Router.add_endpoint, Router.add_signed, Router.add_raw

        def record_endpoint(router, endpoint, handler, roles) -> None:
            routes.append(Route(endpoint, "POST", endpoint.path, tuple(sorted(roles or ())), None))
            add_endpoint(router, endpoint, handler, roles)

        def record_signed(router, endpoint, handler, audience, *arguments, **options) -> None:
            routes.append(Route(endpoint, "POST", endpoint.path, (), audience))
            add_signed(router, endpoint, handler, audience, *arguments, **options)

        def record_raw(router, method, path, handler, roles, *arguments, **options) -> None:
            if path == DELIVER_CHUNKS.path:  # A worker verifies its signature without `add_signed`.
                routes.append(Route(DELIVER_CHUNKS, method, path, (), handler.__self__._shard))
            else:
                routes.append(Route(None, method, path, tuple(sorted(roles or ())), None))
            add_raw(router, method, path, handler, roles, *arguments, **options)

        with mock.patch.multiple(
            Router, add_endpoint=record_endpoint, add_signed=record_signed, add_raw=record_raw
        ):
            host.start_process()

    @contextlib.contextmanager
    def record_calls(self) -> Iterator[None]:
        """Keep the block's messages and keys, from which later requests are derived."""
        create_call = Call.__init__

        def record_call(call, endpoint, message, credentials) -> None:
            create_call(call, endpoint, message, credentials)
            value = msgspec.msgpack.decode(call.request.body)
            self._messages[endpoint.path].append((value, credentials))
            if credentials is not None:
                self._credentials[credentials.signing_key.verifier.encode()] = credentials
            for container, key in _list_fields(value):
                if isinstance(key, str):
                    self._values[key].append(container[key])

        with mock.patch.object(Call, "__init__", record_call):
            yield

    def record_request(self, _client: str, _server: str, request: Request) -> None:
        self._requests[request.path] = request

    def build_request(self, route: Route) -> tuple[Request, PeerIdentity | None]:
        choose = self._random.choice
        recorded = self._requests.get(route.path, Request(route.method, route.path))
        request, credentials = Request(route.method, route.path, recorded.body, dict(recorded.headers)), None
        if route.endpoint is not None:
            message, credentials = self._draw_message(route.endpoint)
            headers = {
                **dict(route.endpoint.headers),
                **request.headers,
                "content-type": MSGPACK_CONTENT_TYPE,
            }
            headers.pop("content-encoding", None)
            request = replace(request, body=msgspec.msgpack.encode(message), headers=headers)
        elif route.method == "GET":
            segments = self._random.choices(RAW_PATH_SEGMENTS, k=self._random.randrange(4))
            request = replace(request, path=route.path + "/".join(segments))
        else:
            request = replace(request, body=self._mutate_value(request.body))
        if self._random.random() < 0.4:
            own_names = sorted(name for name in request.headers if name.startswith("egressgate-"))
            name = choose(own_names if own_names and self._random.random() < 0.7 else HEADER_NAMES)
            request = replace(request, headers={**request.headers, name: self._draw_header(request, name)})
        if route.audience is not None:
            credentials = credentials or choose(list(self._credentials.values()))
            request, _ = sign_request(
                request,
                Credentials(credentials.signing_key, route.audience, credentials.reply_key, self._random),
            )
        role = choose(route.roles) if route.roles else None
        return request, PeerIdentity(role, role) if role else None

    def _draw_header(self, request: Request, name: str) -> str:
        parts = request.headers.get(name, "").split(",")
        is_number = self._random.random() < 0.7
        parts[self._random.choice((-1, self._random.randrange(len(parts))))] = str(
            self._random.choice(INTEGERS if is_number else HEADER_VALUES)
        )
        return ",".join(parts)

    def _draw_message(self, endpoint: Endpoint[Any, Any]) -> tuple[Any, Credentials | None]:
        if samples := self._messages[endpoint.path]:
            message, credentials = self._random.choice(samples)
        else:
            message, credentials = self._draw_value(inspect.type_info(endpoint.request_type), ""), None
        message = copy.deepcopy(message)
        if (
            isinstance(info := inspect.type_info(endpoint.request_type), inspect.StructType)
            and not info.array_like
        ):
            for field in info.fields:  # A recorded message omits the fields that have their defaults.
                if field.encode_name not in message and self._random.random() < 0.2:
                    message[field.encode_name] = self._draw_value(field.type, field.encode_name)
        if "totals" in message:  # A request for a released window would skip the admission.
            age = datetime.timedelta(self._random.randrange(30))
            message["window"] = str(datetime.date.fromisoformat(message["window"]) - age)
        for _ in range(self._random.choice((0, 0, 1, 1, 1, 2))):
            if fields := _list_fields(message):
                container, key = self._random.choice(fields)
                container[key] = self._mutate_value(container[key])
        return message, credentials

    def _draw_value(self, info: inspect.Type, name: str) -> Any:
        choose = self._random.choice
        if self._values[name] and self._random.random() < 0.9:
            return copy.deepcopy(choose(self._values[name]))
        match info:
            case inspect.Metadata():
                return self._draw_value(info.type, name)
            case inspect.UnionType():
                return self._draw_value(choose(info.types), name)
            case inspect.StructType() | inspect.NamedTupleType():
                fields = {each.encode_name: self._draw_value(each.type, each.name) for each in info.fields}
                tag = {info.tag_field: info.tag} if getattr(info, "tag", None) is not None else {}
                return list((tag | fields).values()) if getattr(info, "array_like", True) else tag | fields
            case inspect.CollectionType():
                return [self._draw_value(info.item_type, "") for _ in range(choose((0, 1, 1, 2)))]
            case inspect.TupleType():
                return [self._draw_value(each, "") for each in info.item_types]
            case inspect.DictType():
                return {self._draw_value(info.key_type, ""): self._draw_value(info.value_type, "")}
            case inspect.LiteralType():
                return choose(info.values)
        defaults = {
            inspect.IntType: choose((0, 1, 2)),
            inspect.FloatType: 1.0,
            inspect.BoolType: choose((False, True)),
            inspect.BytesType: bytes(getattr(info, "min_length", None) or 32),
            inspect.StrType: "0" * 64,
            inspect.DateType: "2027-01-01",
        }
        return defaults.get(type(info))

    def _mutate_value(self, value: Any) -> Any:
        choose = self._random.choice
        if isinstance(value, bool):
            return not value
        if isinstance(value, int):
            return choose((*INTEGERS, min(value + 1, 2**64 - 1), max(value - 1, -(2**63))))
        if isinstance(value, str | bytes) and value and self._random.random() < 0.5:
            index = self._random.randrange(len(value))
            inserted = choose(TEXTS if isinstance(value, str) else BYTES)
            return choose((value[:index], value[:index] + inserted + value[index + 1 :], value * 2))
        if isinstance(value, list):
            return choose(([], value[:-1], value[1:], value[::-1], value * 2, value * 40))
        if isinstance(value, dict):
            return choose(({}, {choose(TEXTS): each for each in value.values()}))
        return choose({float: FLOATS, str: TEXTS, bytes: BYTES}.get(type(value), (*INTEGERS, *TEXTS)))


def _list_fields(value: Any) -> list[tuple[Any, Any]]:
    """Return the container and the key of each value below `value`."""
    keys = list(value) if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    return [field for key in keys for field in ((value, key), *_list_fields(value[key]))]
