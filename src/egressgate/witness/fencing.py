"""Stops a copy of a witness that returns after `node move --disk-destroyed`.

A fencing token names one copy, and only a holder of the witness's key can compute it. The new copy gives its
peers the tokens of the destroyed ones. A witness that receives its own token stops for good.
"""

import asyncio
import contextlib
import hashlib

from egressgate.api.witness import EXCHANGE_FENCING_TOKENS, MAX_FENCING_TOKEN_COUNT, FencingTokens
from egressgate.errors import EgressGateError, InputError
from egressgate.node.environment import Environment
from egressgate.storage.files import write_file
from egressgate.tlog.keys import SigningKey
from egressgate.transport.interfaces import Request
from egressgate.transport.retirement_code import compute_retirement_code, read_destroyed_codes
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService

# The delay between exchanges doubles, because both copies and their peers may start at about the same time.
MIN_DELAY_SECONDS = 1.0
MAX_DELAY_SECONDS = 60.0
MAX_SITE_DELAY_SECONDS = 3600.0  # For a site's own witness without tokens. Every site has the same peers.


class FencedWitnessService(WitnessService):
    def __init__(self, config: WitnessConfig, key: SigningKey, environment: Environment) -> None:
        """Raises `InputError` if this copy has been fenced."""
        super().__init__(config, key, environment)
        self._router.add_endpoint(EXCHANGE_FENCING_TOKENS, self._handle_exchange, None)
        own_code, codes = compute_retirement_code(config.tls), read_destroyed_codes(config.key_file)
        self._config = config
        self._http = environment.http
        # The name has the code, so the new copy can still use this data directory.
        self._marker_file = config.data_directory / f"fenced-{own_code}"
        # A new copy lists itself if it has kept the TLS key, which another authority certified.
        self._own_token = None if own_code in codes else _compute_token(key, own_code)
        self._destroyed_tokens = [_compute_token(key, code) for code in codes[-MAX_FENCING_TOKEN_COUNT:]]
        self._peer_tokens: list[bytes] = []  # Not durable, because the peers repeat them.
        self._check_marker()

    async def run(self) -> None:
        coroutines = (super().run(), *map(self._exchange_tokens, self._config.peer_urls))
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def _handle_exchange(self, message: FencingTokens, _request: Request) -> FencingTokens:
        tokens = dict.fromkeys([*message.tokens, *self._peer_tokens])
        self._peer_tokens = list(tokens)[:MAX_FENCING_TOKEN_COUNT]
        return FencingTokens(tokens=self._peer_tokens)

    async def _exchange_tokens(self, peer_url: str) -> None:
        """Run until the peer has this copy's token, and then raise `InputError`."""
        message, delay_seconds = FencingTokens(tokens=self._destroyed_tokens), MIN_DELAY_SECONDS
        is_frequent = message.tokens or self._config.vendor_keys
        while True:
            tokens = []
            with contextlib.suppress(EgressGateError):
                reply = await call_endpoint(
                    self._http, peer_url, EXCHANGE_FENCING_TOKENS, message, CALL_TIMEOUT_SECONDS
                )
                tokens = reply.tokens
            if self._own_token in tokens:
                write_file(self._marker_file, b"")
                self._check_marker()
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


def _compute_token(key: SigningKey, retirement_code: str) -> bytes:
    """Ed25519 signatures are deterministic, and no cosignature has this prefix."""
    return hashlib.sha256(
        key.sign_message(f"egressgate/fencing-token/v1 {retirement_code}".encode())
    ).digest()
