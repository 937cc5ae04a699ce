"""Asks running nodes for the serials of moves that a restored directory lacks and its clock precedes."""

import asyncio
import contextlib
import logging
import random

from egressgate.admin.node_status import call_node
from egressgate.errors import EgressGateError
from egressgate.node.event_loop import run_event_loop
from egressgate.node.highest_serial import MAX_REPORTED_SERIAL, READ_HIGHEST_SERIAL, HighestSerialRequest
from egressgate.provision.layout import NodeLayout
from egressgate.provision.organisation import Organisation
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.rpc import Call
from egressgate.witness.config import WitnessConfig
from egressgate.witness.fencing import create_exchange_call, parse_token_serial

_TIMEOUT_SECONDS = 3.0  # A move must also work while every node is down.

logger = logging.getLogger(__name__)


def fetch_highest_serial(organisation: Organisation, node: NodeLayout) -> int:
    """Return a serial that no copy of `node` exceeds, as far as the nodes that answer know, or 0."""
    tls, layout = organisation.get_tls_config(organisation.client_roles[0]), organisation.layout
    serials: list[int] = []

    async def ask_node(url: str) -> None:
        with contextlib.suppress(EgressGateError):
            call = Call(READ_HIGHEST_SERIAL, HighestSerialRequest(), None)
            serials.append((await call_node(tls, url, call, _TIMEOUT_SECONDS)).serial)

    async def ask_nodes() -> None:
        members = [each for each in layout.list_nodes() if each.group == node.group]
        urls = {each.address.url for each in (*members, *layout.list_replicas()) if each != node}
        calls = [_collect_token_serials(organisation, node, serials)] if node.role == "witness" else []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                await asyncio.gather(*calls, *map(ask_node, urls))

    run_event_loop(ask_nodes())
    if not serials:
        logger.warning("no node has reported a serial, so that of %s follows this machine's clock", node.name)
    return max(serials, default=0)


async def _collect_token_serials(organisation: Organisation, node: NodeLayout, serials: list[int]) -> None:
    """Append the minimum serial of each fencing token that a peer holds for the witness `node`."""

    async def ask_peer(url: str) -> None:
        with contextlib.suppress(EgressGateError):
            reply = call.decode_verified_reply(await http.send_request(url, call.request, _TIMEOUT_SECONDS))
            found = (parse_token_serial(key, token) for token in reply.tokens)
            serials.extend(serial for serial in found if 0 < serial <= MAX_REPORTED_SERIAL)

    with contextlib.suppress(EgressGateError):  # The key may exist only on the witness's machine.
        config = load_config(organisation.get_config_file(node), WitnessConfig)
        key = load_signing_key(config.key_file)
        call = create_exchange_call(key, [], random.SystemRandom())
        async with create_outbound_client(config.outbound) as http:
            await asyncio.gather(*map(ask_peer, config.peer_urls))
