"""Stops releases if a restore has lost a withdrawal that the model log registered.

Only the vendor vouches for such a withdrawal, so the recovery signs none: the owner repeats it.
"""

import asyncio
import datetime
import logging
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from egressgate.api.gate import GET_POLICY
from egressgate.api.log import Empty
from egressgate.api.merge_state import READ_SITE_WITHDRAWALS, format_withdrawal_command, is_covered
from egressgate.api.rosters import ChainRequest, call_with_chain
from egressgate.api.successor import GET_PREDECESSOR, PredecessorQuery
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Withdraw
from egressgate.owner.recovery.merged_entries import ModelLogReader, read_as_auditor
from egressgate.owner.session import LogSession
from egressgate.owner.stop import submit_stop

FetchWithdrawals = Callable[[RosterChain, float], Awaitable[list[Withdraw]]]

logger = logging.getLogger(__name__)


async def fetch_registered_withdrawals(
    owner_config_file: Path, prepared_key_files: Sequence[Path], chain: RosterChain, timeout_seconds: float
) -> list[Withdraw]:
    """Return those that no version has read. `find_lost_merged_tree` detects the loss of any other."""

    async def fetch_selections(reader: ModelLogReader) -> list[Withdraw]:
        request = ChainRequest(roster_notes=reader.roster_notes)
        reply = await call_with_chain(
            reader.call_endpoint, READ_SITE_WITHDRAWALS, request, 0, stores_links=False
        )
        return list(reply.selections)

    return (
        await read_as_auditor(owner_config_file, chain, prepared_key_files, timeout_seconds, fetch_selections)
    )[0]


async def stop_for_lost_withdrawals(
    session: LogSession, fetch_withdrawals: FetchWithdrawals
) -> tuple[str, ...]:
    """Stop releases if the gate lacks a registered withdrawal, and return the commands that repeat those."""
    ledger = (await session.call_endpoint(GET_POLICY, Empty())).ledger
    # A successor releases nothing before its first period, which closes every earlier window.
    if ledger.is_closed or (ledger.chain.roster.generation and ledger.closed_through is None):
        return ()
    closed_through = ledger.closed_through or datetime.date.min
    # The read can take two timeouts and the comparison one, so the recovery keeps time to finish.
    timeout_seconds = max(0.0, session.deadline - asyncio.get_running_loop().time()) / 4
    try:
        registered = await fetch_withdrawals(ledger.chain, timeout_seconds)
        selections = [each for each in registered if (each.last_window or datetime.date.max) > closed_through]
        if not selections:
            return ()
        predecessor = await session.limit_time(timeout_seconds).call_endpoint(
            GET_PREDECESSOR, PredecessorQuery()
        )
    except EgressGateError as error:
        logger.warning(
            "the withdrawals in the model log were not compared with the gate's; after a restore, "
            "run this command again before the releaser starts: %s",
            error,
        )
        return ()
    lost = [each for each in selections if not is_covered(each, predecessor.branches[0].withdrawals)]
    if lost:
        await submit_stop(session)
    return tuple(dict.fromkeys(map(format_withdrawal_command, lost)))
