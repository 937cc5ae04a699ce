"""Makes a roster of the model log take effect at each replica of every shard and of the model log."""

import asyncio
import functools

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import open_session
from egressgate.api.rosters import ADD_VENDOR_ROSTER, add_rosters
from egressgate.errors import EgressGateError, NotFoundError, UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import HttpClient


async def confirm_vendor_roster(config: OperatorConfig, chain: RosterChain, deadline: float) -> None:
    """Raise unless every replica enforces the witnessed `chain` by the loop time `deadline`."""
    groups = {"model-log": config.model_log_urls} | {shard.shard: shard.urls for shard in config.shards}
    timeout_seconds = deadline - asyncio.get_running_loop().time()

    async def find_failure(http: HttpClient, name: str, url: str) -> str | None:
        client = ShardClient(http, [url])
        send_page = functools.partial(client.call, ADD_VENDOR_ROSTER, timeout_seconds=timeout_seconds)
        try:
            await add_rosters(send_page, chain.notes, chain.roster.epoch)
        except NotFoundError:
            return f"{name} needs an upgrade"
        except EgressGateError as error:
            return f"{name} has not confirmed it: {error}"
        return None

    async with open_session(config) as session:
        results = await asyncio.gather(
            *(
                find_failure(session.http, f"{group}-{member_id}", url)
                for group, urls in groups.items()
                for member_id, url in enumerate(urls)
            )
        )
    if failures := list(filter(None, results)):
        raise UnavailableError(
            f"roster {chain.roster.epoch} is in the model log, but a replica may still accept what it "
            f"revokes: {'; '.join(failures)}"
        )
