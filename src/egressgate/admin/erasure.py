"""A whole erasure: a withdrawal, and then the shard's statement that it has removed the payloads."""

import asyncio
import functools
import random
import time
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.admin.withdrawal import complete_withdrawal
from egressgate.api.erasure import READ_ERASURE
from egressgate.api.log import Acknowledgement
from egressgate.api.rosters import call_with_chain
from egressgate.api.shard import MirrorRequest
from egressgate.audit.checks.erasures import verify_statement
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.commands import Erase
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.withdrawal import limit_selection
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import load_signing_key
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import POLL_INTERVAL_SECONDS


def complete_erasure(
    owner: Owner, owner_config_file: Path, selection: Erase, deadline: float
) -> tuple[Acknowledgement, str]:
    """Return the command's proof and the present shard's statement. `deadline` is in monotonic time."""
    acknowledgement = complete_withdrawal(owner, owner_config_file, selection, deadline)
    selection, chain = limit_selection(selection, acknowledgement), verify_chain(acknowledgement.roster_notes)

    async def fetch_statement() -> str:
        config, mirror = load_auditor_config(owner_config_file), chain.list_mirrors()[-1]
        key, reply_key = load_signing_key(config.key_file), parse_verifier_key(mirror.key)
        credentials = Credentials(key, mirror.shard, reply_key, random.SystemRandom())
        async with create_outbound_client(config.outbound) as http:
            client = ShardClient(http, mirror.urls, credentials)
            return await wait_for_statement(client, chain, selection, deadline - time.monotonic())

    try:
        return acknowledgement, run_event_loop(fetch_statement())
    except EgressGateError as error:
        raise UnavailableError(
            f"the erasure is entry {acknowledgement.index}, and no later merge can use its releases, but the "
            f"shard has not signed its statement: {error}. The removal continues, and `egressgate audit` "
            "shows when it is signed"
        ) from error


async def wait_for_statement(
    client: ShardClient, chain: RosterChain, selection: Erase, timeout_seconds: float
) -> str:
    """Return the first verified statement of the shard of `chain` that covers `selection`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    request = MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
    while (remaining_seconds := deadline - loop.time()) > POLL_INTERVAL_SECONDS:
        call = functools.partial(client.call, timeout_seconds=remaining_seconds)
        reply = await call_with_chain(call, READ_ERASURE, request, len(chain.notes), stores_links=False)
        if (note := reply.statement) and verify_statement(chain, note).body.windows.covers_range(selection):
            return note
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    raise UnavailableError("it has not removed every payload yet")
