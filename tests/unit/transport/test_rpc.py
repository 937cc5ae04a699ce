import asyncio
import dataclasses
import json
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from egressgate import errors
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.router import Router
from egressgate.transport.rpc import Endpoint, call_endpoint
from egressgate.transport.signed import NONCE_HEADER, SIGNATURE_HEADER, Credentials, sign_request
from tests.unit.transport.support import ECHO, Text, echo_text

CLIENT_KEY, SERVER_KEY, OTHER_KEY = (
    generate_signing_key(name, KeyType.ED25519) for name in ("sité", "b", "c")
)
CREDENTIALS = Credentials(CLIENT_KEY, "shard-0", SERVER_KEY.verifier, random.Random(0))
OTHER_ECHO = Endpoint("/v1/other", Text, Text)


class InProcessClient:
    """Passes requests to a router, through optional functions that alter them or their responses."""

    def __init__(
        self, router, alter_request=lambda request: request, alter_response=lambda response: response
    ):
        self._router = router
        self._alter_request = alter_request
        self._alter_response = alter_response

    async def send_request(self, base_url, request, timeout_seconds):
        return self._alter_response(await self._router.handle_request(self._alter_request(request)))


def create_router(handler=echo_text, roles=None):
    router = Router()
    router.add_endpoint(ECHO, handler, roles)
    return router


def create_signed_router():
    async def get_signer_name(message, signer):
        if signer != CLIENT_KEY.verifier or message.value == "refuse":
            raise errors.RefusedError("refused by the handler")
        return Text(signer.name)

    router = Router()
    for endpoint in (ECHO, OTHER_ECHO):
        router.add_signed(endpoint, get_signer_name, "shard-0", SERVER_KEY)
    return router


def call_echo(http, value="hello", credentials=None):
    return asyncio.run(call_endpoint(http, "https://server", ECHO, Text(value), 1, credentials))


@pytest.mark.parametrize(
    "error",
    [
        errors.VerificationError("root-hash", "detail"),
        errors.FormatError("detail"),
        errors.NotLeaderError(2),
        errors.NotLeaderError(None),
        errors.ConflictError("detail"),
        errors.RefusedError("detail"),
        errors.UpgradeNeededError("detail"),
        errors.CorruptStateError("detail"),
    ],
    ids=repr,
)
def test_handler_error_is_raised_unchanged_by_the_client(error):
    async def raise_error(message, request):
        raise error

    with pytest.raises(errors.EgressGateError) as raised:
        call_echo(InProcessClient(create_router(raise_error)))
    assert (type(raised.value), str(raised.value), vars(raised.value)) == (
        type(error),
        str(error),
        vars(error),
    )


def test_body_reaches_neither_an_error_nor_a_log(caplog):
    async def parse_number(message, request):
        return Text(str(int(message.value)))

    value = f"total-{2**40}"
    with pytest.raises(errors.UnavailableError, match=r"^internal server error$"):
        call_echo(InProcessClient(create_router(parse_number)), value)
    request = Request("POST", ECHO.path, msgspec.msgpack.encode({"value": "", value: 1}))
    response = asyncio.run(create_router().handle_request(request))
    assert response.status == 400
    assert "ValueError" in caplog.text
    assert value not in caplog.text + response.body.decode()


def test_json_request_gets_a_json_reply_or_the_invalid_location():
    request = Request(
        "POST", ECHO.path, b'{"value": "a"}', {"content-type": "application/json; charset=utf-8"}
    )
    assert json.loads(asyncio.run(create_router().handle_request(request)).body) == {"value": "a"}
    response = asyncio.run(create_router().handle_request(replace(request, body=b'{"value": 1}')))
    assert json.loads(response.body)["message"].endswith("at `$.value`")


@settings(derandomize=True, max_examples=300)
@given(st.binary(max_size=30), st.sampled_from(["application/json", "application/msgpack"]))
def test_arbitrary_body_is_a_client_error(body, content_type):
    request = Request("POST", ECHO.path, body, {"content-type": content_type})
    assert asyncio.run(create_router().handle_request(request)).status == 400


@pytest.mark.parametrize(
    ("peer", "status"),
    [(None, 403), (PeerIdentity("auditor", "a"), 403), (PeerIdentity("releaser", "a"), 200)],
)
def test_only_listed_roles_reach_the_handler(peer, status):
    request = Request("POST", ECHO.path, msgspec.msgpack.encode(Text("a")), peer=peer)
    assert asyncio.run(create_router(roles=["releaser"]).handle_request(request)).status == status


def test_longest_prefix_decides_the_roles_of_a_raw_route():
    async def get_page(request):
        return Response(200)

    router = Router()
    router.add_raw("GET", "/", get_page, None)
    router.add_raw("GET", "/tile/", get_page, ["auditor"])
    requests = [Request("GET", "/checkpoint"), Request("GET", "/tile/0"), Request("POST", "/checkpoint")]
    assert [asyncio.run(router.handle_request(request)).status for request in requests] == [200, 403, 404]


def test_signed_call_identifies_its_signer_and_returns_signed_errors():
    http = InProcessClient(create_signed_router())
    assert call_echo(http, credentials=CREDENTIALS) == Text("sité")
    with pytest.raises(errors.RefusedError):
        call_echo(http, "refuse", CREDENTIALS)
    with pytest.raises(errors.AuthorizationError):
        call_echo(http)


def replace_header(message, name, value):
    return replace(message, headers={**message.headers, name: value})


def sign_with_other_key(request):
    """Keep the nonce, as an intermediary that wants a signed refusal of this request would."""

    class FixedNonce(random.Random):
        def randbytes(self, count):
            return bytes.fromhex(request.headers[NONCE_HEADER])

    return sign_request(
        request, dataclasses.replace(CREDENTIALS, signing_key=OTHER_KEY, random=FixedNonce())
    )[0]


@pytest.mark.parametrize(
    "alter_request",
    [
        lambda request: replace(request, body=msgspec.msgpack.encode(Text("refuse"))),
        lambda request: replace(request, path=OTHER_ECHO.path),
        lambda request: replace(request, headers={}),
        lambda request: replace_header(request, NONCE_HEADER, "00"),
        lambda request: replace_header(request, "content-type", "application/json"),
        lambda request: replace_header(request, SIGNATURE_HEADER, "v2 AAAA"),
        sign_with_other_key,
    ],
)
def test_altered_request_cannot_produce_an_accepted_reply(alter_request):
    with pytest.raises(errors.UnavailableError, match="no valid signature"):
        call_echo(InProcessClient(create_signed_router(), alter_request), credentials=CREDENTIALS)


@pytest.mark.parametrize(
    "alter_response",
    [
        lambda response: replace(response, status=412),
        lambda response: replace(response, body=msgspec.msgpack.encode(Text("forged"))),
        lambda response: replace_header(response, SIGNATURE_HEADER, "v2 AAAA"),
        lambda response: replace_header(response, SIGNATURE_HEADER, "v1 \udcff"),
        lambda response: encode_error(errors.RefusedError("forged")),
    ],
)
def test_altered_reply_is_unavailable(alter_response):
    http = InProcessClient(create_signed_router(), alter_response=alter_response)
    with pytest.raises(errors.UnavailableError, match="no valid signature"):
        call_echo(http, credentials=CREDENTIALS)


def test_replayed_reply_is_unavailable():
    responses = []

    def replay_first_response(response):
        responses.append(response)
        return responses[0]

    http = InProcessClient(create_signed_router(), alter_response=replay_first_response)
    call_echo(http, credentials=CREDENTIALS)
    with pytest.raises(errors.UnavailableError):
        call_echo(http, credentials=CREDENTIALS)


@pytest.mark.parametrize("change", [{"audience": "shard-1"}, {"reply_key": OTHER_KEY.verifier}])
def test_call_to_another_audience_or_key_is_unavailable(change):
    with pytest.raises(errors.UnavailableError):
        call_echo(
            InProcessClient(create_signed_router()), credentials=dataclasses.replace(CREDENTIALS, **change)
        )
