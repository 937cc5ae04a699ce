"""Checks of a roster before it is committed. Until its handover is witnessed, the log admits nothing else."""

import asyncio

from msgspec.structs import replace

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.roster import Roster
from egressgate.node.environment import Environment
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


def changes_only_witness_urls(current: Roster, roster: Roster) -> bool:
    urls = {witness.key: witness.url for witness in roster.witnesses}
    return roster == replace(
        current,
        epoch=roster.epoch,
        previous_sha256=roster.previous_sha256,
        last_witnessed=None,
        witnesses=tuple(replace(each, url=urls.get(each.key, each.url)) for each in current.witnesses),
    )


async def require_witness_connections(environment: Environment, current: Roster, roster: Roster) -> None:
    """Raise if the handover needs a new URL that fails a TLS handshake. No roster approves a request yet."""
    urls = {parse_verifier_key(each.key): each.url for each in (*current.witnesses, *roster.witnesses)}
    errors: dict[str, str] = {}

    async def check_connection(url: str) -> None:
        try:
            await environment.check_connection(url, CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            errors[url] = str(error)

    new_urls = {*urls.values()} - {witness.url for witness in current.witnesses}
    await asyncio.gather(*map(check_connection, sorted(new_urls)))
    keys = [key for key, url in urls.items() if url not in errors]
    if not (current.has_witness_quorum(keys) and roster.has_witness_quorum(keys)):
        raise UnavailableError(
            f"the roster is not logged, because its witnesses are unreachable: {'; '.join(errors.values())}"
        )
