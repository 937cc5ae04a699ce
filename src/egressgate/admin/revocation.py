"""Makes a revocation take effect at the vendor, without waiting for the gate's deliveries."""

import asyncio
import logging
import random
from collections.abc import Sequence
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.api.rosters import ADD_ROSTER, add_rosters
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.ledger.abandoned_branches import list_revoked_readers
from egressgate.ledger.chain import RosterChain
from egressgate.tlog.keys import KeyType, generate_signing_key, parse_verifier_key
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import MIN_PAUSE_SECONDS

logger = logging.getLogger(__name__)


async def confirm_revocation(owner_config_file: Path, chain: RosterChain, deadline: float) -> None:
    """Raise unless the shard and the model log store the witnessed `chain` by the loop time `deadline`."""
    try:
        config = load_auditor_config(owner_config_file)
        async with create_outbound_client(config.outbound) as http:
            failures = await send_to_vendor(http, config.model_log_urls, chain, deadline)
    except InputError as error:
        failures = [f"the auditor's settings, which name the model log, are unusable: {error}"]
    if failures:
        raise UnavailableError(
            f"roster {chain.roster.epoch} is in force at the gate, but the vendor may still accept what it "
            f"revokes: {'; '.join(failures)}"
        )
    for name in list_former_shards(chain):
        logger.warning("the former shard %s accepts a revoked key until the gate has reached it", name)


async def confirm_recovered_revocations(owner_config_file: Path, chain: RosterChain, deadline: float) -> None:
    """Like `confirm_revocation`, for the revocations that a recovery has logged or restored."""
    while list_revoked_readers(chain):
        try:
            await confirm_revocation(owner_config_file, chain, deadline)
            break
        except UnavailableError:  # A service takes another branch only after the successor's first delivery.
            if asyncio.get_running_loop().time() + 2 * MIN_PAUSE_SECONDS >= deadline:
                raise
        await asyncio.sleep(MIN_PAUSE_SECONDS)


def list_former_shards(chain: RosterChain) -> list[str]:
    """The gate tells them of revocations and erasures in the background, so a retired one blocks nothing."""
    names = [mirror.shard for mirror in chain.list_mirrors()]
    return sorted(set(names) - set(names[-1:]))


async def send_to_vendor(
    http: HttpClient, model_log_urls: Sequence[str], chain: RosterChain, deadline: float
) -> list[str]:
    """Describe each service that has not confirmed `chain`. An outage of one does not delay the other."""
    loop, mirror = asyncio.get_running_loop(), chain.list_mirrors()[-1]

    async def send_chain(name: str, client: GroupClient | ShardClient) -> str | None:
        try:
            await add_rosters(
                lambda page: client.call(ADD_ROSTER, page, deadline - loop.time()),
                chain.notes,
                chain.roster.epoch,
            )
        except EgressGateError as error:
            return f"{name} has not stored it: {error}"
        return None

    key = generate_signing_key("owner", KeyType.ED25519)  # The shard signs its reply to any key.
    credentials = Credentials(key, mirror.shard, parse_verifier_key(mirror.key), random.SystemRandom())
    results = await asyncio.gather(
        send_chain(mirror.shard, ShardClient(http, mirror.urls, credentials)),
        send_chain("the model log", GroupClient(http, model_log_urls)),
    )
    return list(filter(None, results))
