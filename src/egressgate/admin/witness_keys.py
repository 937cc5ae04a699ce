"""Checks the keys of new witnesses from the administrator's machine.

The log itself may send no request to a witness before a roster approves it.
"""

import asyncio
import random
from collections.abc import Sequence
from http import HTTPStatus

from egressgate.api.log import Empty
from egressgate.api.witness import REPORT_LOG
from egressgate.errors import AuthorizationError, EgressGateError, UnreachableError
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType, generate_signing_key, parse_verifier_key
from egressgate.transport.config import OutboundConfig
from egressgate.transport.error_body import decode_error
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import Call, Endpoint
from egressgate.transport.signed import SIGNATURE_HEADER, Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# A witness signs its refusal of an empty query without a catch-up, and a wrong URL learns no origin.
_EMPTY_REPORT = Endpoint(REPORT_LOG.path, Empty, Empty)


async def find_key_mismatches(config: OutboundConfig, witnesses: Sequence[Witness]) -> list[str]:
    """Describe each of `witnesses` whose URL gives a reply that contradicts its key."""
    async with create_outbound_client(config) as http:
        return list(filter(None, await asyncio.gather(*(_find_mismatch(http, each) for each in witnesses))))


async def _find_mismatch(http: HttpClient, witness: Witness) -> str | None:
    key, signing_key = parse_verifier_key(witness.key), generate_signing_key("probe", KeyType.ED25519)
    call = Call(_EMPTY_REPORT, Empty(), Credentials(signing_key, key.name, key, random.SystemRandom()))
    try:
        response = await http.send_request(witness.url, call.request, CALL_TIMEOUT_SECONDS)
    except EgressGateError:
        return None  # The replicas check their own connections.
    try:
        call.verify_response(response)
    except UnreachableError:
        # A witness with another key name refuses the request's audience, in an unsigned reply.
        if SIGNATURE_HEADER in response.headers or isinstance(decode_error(response), AuthorizationError):
            return f"the witness at {witness.url} does not have the key {witness.key}"
        if response.status == HTTPStatus.NOT_FOUND:
            return f"{witness.url} is not an egressgate witness (HTTP status 404); check url and is_standard"
    return None
