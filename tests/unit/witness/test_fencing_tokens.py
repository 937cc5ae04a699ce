"""Only a witness's own key can displace the fencing tokens that it has given to a peer."""

import random

import pytest

from egressgate.api.witness import EXCHANGE_FENCING_TOKENS, MAX_FENCING_TOKEN_COUNT, FencingTokens
from egressgate.tlog.keys import KeyType, SigningKey
from egressgate.transport.rpc import Call
from egressgate.transport.signed import Credentials
from egressgate.witness import fencing
from tests.support.site_log import WITNESS_KEYS, derive_key
from tests.unit.witness import fleet as fleet_module
from tests.unit.witness.fleet import WITNESS_URLS, Fleet, SubmittingLog, with_fleet


async def exchange_tokens(fleet: Fleet, key: SigningKey | None, tokens: list[bytes]) -> list[bytes]:
    credentials = key and Credentials(key, "witness", key.verifier, random.Random(0))
    call = Call(EXCHANGE_FENCING_TOKENS, FencingTokens(tokens=tokens), credentials)
    return call.decode_verified_reply(await fleet.send_request(WITNESS_URLS[0], call.request)).tokens


@pytest.mark.parametrize("other_key", [None, derive_key("unlisted", KeyType.COSIGNATURE), WITNESS_KEYS[2]])
def test_invented_tokens_displace_none_of_a_witness(other_key: SigningKey | None, monkeypatch) -> None:
    monkeypatch.setattr(fleet_module, "WitnessService", fencing.FencedWitnessService)
    monkeypatch.setattr(fencing, "compute_retirement_code", lambda _: "code")
    monkeypatch.setattr(fencing, "read_destroyed_codes", lambda _: [])
    monkeypatch.setattr(fencing, "read_identity", lambda _: None)

    @with_fleet
    async def flood_peer(fleet: Fleet, log: SubmittingLog) -> None:
        await fleet.cosign_tree(log, [0], 0, 1)
        await exchange_tokens(fleet, WITNESS_KEYS[3], [token := bytes([255] * 32)])
        await exchange_tokens(
            fleet, other_key, [index.to_bytes(32) for index in range(MAX_FENCING_TOKEN_COUNT)]
        )
        assert token in await exchange_tokens(fleet, WITNESS_KEYS[3], [])
        assert token in await exchange_tokens(fleet, None, [])  # As a copy of version 0.5.0 asks.

    flood_peer()
