"""Lets a witness drop a roster that a restored log lost before any quorum had received it."""

import asyncio
import contextlib
from collections.abc import Sequence

from egressgate.api.witness import REPORT_LOG, LogQuery
from egressgate.errors import EgressGateError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain
from egressgate.node.environment import Environment
from egressgate.tlog.keys import SigningKey, VerifierKey
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS


async def is_replaced_by_quorum(
    own_chain: RosterChain,
    other_chain: RosterChain,
    peer_urls: Sequence[str],
    signing_key: SigningKey,
    environment: Environment,
) -> bool:
    """Return whether the chains diverge, and a witness quorum signs that it holds the link of `other_chain`.

    A checkpoint would not prove that, because it does not show which rosters its entries contain.
    """
    if not (epoch := find_fork_epoch(own_chain.notes, other_chain.notes)):
        return False
    # Any of these rosters could have witnessed the own link. A last link needs a handover, or is an override.
    rosters = own_chain.rosters[epoch - 1 : None if own_chain.roster.last_witnessed else -1]
    query, holder_keys = LogQuery(origin=own_chain.enrolment.origin), set()

    async def request_report(url: str, key: VerifierKey) -> None:
        credentials = Credentials(signing_key, key.name, key, environment.random)
        with contextlib.suppress(EgressGateError):
            report = await call_endpoint(
                environment.http, url, REPORT_LOG, query, LIVE_SERVER_OVERDUE_SECONDS, credentials
            )
            if report.roster_notes[: epoch + 1] == other_chain.notes[: epoch + 1]:
                holder_keys.add(key)

    # A roster can name a peer by another URL, and the witness calls only those of its configuration.
    keys = dict.fromkeys(key for roster in rosters for key in roster.list_witness_keys())
    await asyncio.gather(*(request_report(url, key) for url in peer_urls for key in keys))
    return all(roster.has_witness_quorum(holder_keys) for roster in rosters)
