"""Stops a copy of a witness that returns after `node move --disk-destroyed`.

Only a holder of the witness's key can compute a fencing token. The new copy gives its peers one that names a
minimum serial, which covers copies that the administrator's directory never held. It adds one for each
destroyed TLS key, which a copy of version 0.4.0 needs. A witness that a received token covers stops for good.
A peer keeps the tokens of a listed witness by the key that signed them, so no other client can displace them.
"""

import asyncio
import contextlib
import dataclasses
import hashlib
import itertools
import random
from http import HTTPStatus

from msgspec.structs import replace

from egressgate.api.witness import EXCHANGE_FENCING_TOKENS, MAX_FENCING_TOKEN_COUNT, FencingTokens
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.node.environment import Environment
from egressgate.storage.files import write_file
from egressgate.tlog.keys import SigningKey, VerifierKey
from egressgate.transport.certificates import read_identity
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.retirement_code import compute_retirement_code, read_destroyed_codes
from egressgate.transport.rpc import Call
from egressgate.transport.signed import NONCE_SIZE_BYTES, SIGNER_HEADER, Credentials, verify_request
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService

# The delay between exchanges doubles, because both copies and their peers may start at about the same time.
MIN_DELAY_SECONDS = 1.0
MAX_DELAY_SECONDS = 60.0
MAX_SITE_DELAY_SECONDS = 3600.0  # For a site's own witness without tokens. Every site has the same peers.
_SERIAL_BYTES = 8
_AUDIENCE = "witness"  # The sender knows only the URL of a peer. The reply has no signature.


class FencedWitnessService(WitnessService):
    def __init__(self, config: WitnessConfig, key: SigningKey, environment: Environment) -> None:
        """Raises `InputError` if this copy has been fenced."""
        super().__init__(config, key, dataclasses.replace(environment, http=self))
        self._router.add_endpoint(EXCHANGE_FENCING_TOKENS, self._handle_exchange, None)
        own_code, codes = compute_retirement_code(config.tls), read_destroyed_codes(config.key_file)
        self._config = config
        self._http = environment.http
        # The name has the code, so the new copy can still use this data directory.
        self._marker_file = config.data_directory / f"fenced-{own_code}"
        # A new copy lists itself if it has kept the TLS key, which another authority certified.
        self._own_token = None if own_code in codes else _compute_token(key, own_code)
        self._destroyed_tokens = [_compute_token(key, code) for code in codes[-MAX_FENCING_TOKEN_COUNT:]]
        if config.minimum_serial is not None:
            serial_token = _compute_serial_token(key, config.minimum_serial)
            self._destroyed_tokens = [*self._destroyed_tokens, serial_token][-MAX_FENCING_TOKEN_COUNT:]
        identity = read_identity(config.tls.certificate_file)
        self._own_serial = max(identity.serial if identity else 0, config.minimum_serial or 0)
        self._token_key = key
        # By a listed witness's key, or None for any other sender. Not durable, because the peers repeat them.
        self._peer_tokens: dict[VerifierKey | None, list[bytes]] = {}
        self._call = create_exchange_call(key, self._destroyed_tokens, environment.random)
        self._unchecked_urls = set(config.peer_urls)  # They have answered no exchange since the start.
        self._fenced = asyncio.Event()
        self._check_marker()

    async def run(self) -> None:
        coroutines = (
            super().run(),
            self._wait_until_fenced(),
            *map(self._repeat_exchanges, self._config.peer_urls),
        )
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def _handle_exchange(self, message: FencingTokens, request: Request) -> FencingTokens:
        signer = (await verify_request(request, _AUDIENCE))[0] if SIGNER_HEADER in request.headers else None
        if message.tokens:
            sender = signer if signer and self._is_listed(signer) else None
            self._peer_tokens[sender] = _merge_tokens(message.tokens, self._peer_tokens.get(sender, []))
        # A copy of version 0.5.0 signs no request, so it gets the tokens of every key.
        keys = [signer] if signer else filter(None, self._peer_tokens)
        return FencingTokens(tokens=_merge_tokens(*(self._peer_tokens.get(key, []) for key in (*keys, None))))

    def _is_listed(self, key: VerifierKey) -> bool:
        rosters = (site.chain.roster for site in self._logs.sites.values())
        return key in self._peer_tokens or any(key in roster.list_witness_keys() for roster in rosters)

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Send a request of a catch-up, and exchange tokens before its response lets this copy sign."""
        response = await self._http.send_request(base_url, request, timeout_seconds)
        if base_url in self._unchecked_urls:
            call = self._call.request
            exchange = replace(request, path=call.path, body=call.body, headers=call.headers)
            with contextlib.suppress(UnavailableError):  # A proxy may block this path.
                await self._exchange_tokens(base_url, exchange, timeout_seconds)
        return response

    async def _exchange_tokens(self, peer_url: str, request: Request, timeout_seconds: float) -> None:
        """Raise `InputError` if the peer has this copy's token. A proxy that blocks it answers 404."""
        response, tokens = await self._http.send_request(peer_url, request, timeout_seconds), []
        with contextlib.suppress(EgressGateError):
            tokens = self._call.decode_verified_reply(response).tokens
        if any(map(self._is_fenced_by, tokens)):
            self._fenced.set()
            raise InputError("this copy is fenced")
        if response.status in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):
            self._unchecked_urls.discard(peer_url)

    def _is_fenced_by(self, token: bytes) -> bool:
        return parse_token_serial(self._token_key, token) > self._own_serial or token == self._own_token

    async def _wait_until_fenced(self) -> None:
        await self._fenced.wait()
        write_file(self._marker_file, b"")
        self._check_marker()

    async def _repeat_exchanges(self, peer_url: str) -> None:
        delay_seconds = MIN_DELAY_SECONDS
        is_frequent = self._destroyed_tokens or self._config.vendor_keys
        while True:
            with contextlib.suppress(EgressGateError):
                await self._exchange_tokens(peer_url, self._call.request, CALL_TIMEOUT_SECONDS)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(
                2 * delay_seconds, MAX_DELAY_SECONDS if is_frequent else MAX_SITE_DELAY_SECONDS
            )

    def _check_marker(self) -> None:
        if self._marker_file.exists():
            raise InputError(
                f"this copy of {self._config.name} was replaced by `node move --disk-destroyed`, and another "
                "has run with its key; delete this copy, or move the witness back with `node move`"
            )


def create_exchange_call(
    key: SigningKey, tokens: list[bytes], generator: random.Random
) -> Call[FencingTokens]:
    credentials = Credentials(key, _AUDIENCE, key.verifier, generator, bytes(NONCE_SIZE_BYTES))
    return Call(EXCHANGE_FENCING_TOKENS, FencingTokens(tokens=tokens), credentials)


def parse_token_serial(key: SigningKey, token: bytes) -> int:
    """Return the minimum serial that `token` names for `key`, or 0 if it names none."""
    serial = int.from_bytes(token[:_SERIAL_BYTES])
    return serial if token == _compute_serial_token(key, serial) else 0


def _merge_tokens(*token_lists: list[bytes]) -> list[bytes]:
    return list(dict.fromkeys(itertools.chain(*token_lists)))[:MAX_FENCING_TOKEN_COUNT]


def _compute_token(key: SigningKey, retirement_code: str) -> bytes:
    """Ed25519 signatures are deterministic, and no cosignature has this prefix."""
    return hashlib.sha256(
        key.sign_message(f"egressgate/fencing-token/v1 {retirement_code}".encode())
    ).digest()


def _compute_serial_token(key: SigningKey, serial: int) -> bytes:
    return serial.to_bytes(_SERIAL_BYTES) + _compute_token(key, f"serial {serial}")[_SERIAL_BYTES:]
