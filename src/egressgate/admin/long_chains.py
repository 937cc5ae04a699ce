"""Keeps a site from logging a roster chain that one of its services would refuse, which would stop it."""

import asyncio
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.api.log import Empty
from egressgate.api.long_chains import MAX_SHORT_EPOCH_COUNT, PROBE_LONG_CHAINS
from egressgate.errors import EgressGateError, NotFoundError, UnavailableError, UpgradeNeededError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Roster
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def require_long_chain_support(owner_config_file: Path, chain: RosterChain, roster: Roster) -> None:
    """Probe each service that gets the site's first long chain if `roster` is appended to `chain`."""
    is_first = roster.epoch == MAX_SHORT_EPOCH_COUNT
    urls = _list_service_urls(roster) - (set() if is_first else _list_service_urls(chain.roster))
    if roster.epoch < max(MAX_SHORT_EPOCH_COUNT, len(chain.notes)) or not urls:
        return
    config = load_auditor_config(owner_config_file)
    urls.update(config.model_log_urls if is_first else ())
    errors: dict[str, EgressGateError] = {}

    async def probe_service(url: str) -> None:
        try:
            await ShardClient(http, [url]).call(PROBE_LONG_CHAINS, Empty(), CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            errors[url] = error

    async with create_outbound_client(config.outbound) as http:
        await asyncio.gather(*map(probe_service, urls))
    prefix = f"roster epoch {roster.epoch} is not logged, because it needs services of version 0.4.0 or later"
    if old_urls := sorted(url for url, error in errors.items() if isinstance(error, NotFoundError)):
        raise UpgradeNeededError(f"upgrade needed: {prefix}; these are older: {', '.join(old_urls)}")
    if errors:
        raise UnavailableError(f"{prefix}, and not all replied: {'; '.join(map(str, errors.values()))}")


def _list_service_urls(roster: Roster) -> set[str]:
    witness_urls = {witness.url for witness in roster.witnesses if not witness.is_standard}
    return witness_urls.union(roster.mirror.urls if roster.mirror else ())
