"""Makes a revocation take effect at the vendor, without waiting for the gate's deliveries."""

import asyncio
import logging
import random
from collections.abc import Sequence
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.api.rosters import ADD_ROSTER, add_rosters
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.owner.archive import Archive
from egressgate.owner.signer import Signer
from egressgate.tlog.keys import KeyType, generate_signing_key, parse_verifier_key
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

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


async def restore_owner_rotation(owner_config_file: Path, archive: Archive, signer: Signer) -> bool:
    """Extend `archive`, and return True, if the model log stores a later rotation to a key of `signer`.

    A rotation deletes the former key only once the model log has stored its roster.
    """
    if (chain := archive.find_chain()) is None:
        return False
    try:
        config, query = load_auditor_config(owner_config_file), LogQuery(origin=chain.enrolment.origin)
        async with create_outbound_client(config.outbound) as http:
            client = GroupClient(http, config.model_log_urls)
            reply = await client.call(READ_KNOWN_CHECKPOINTS, query, CALL_TIMEOUT_SECONDS)
        longer_chain = chain.select_longer(verify_chain(reply.roster_notes or chain.notes))
    except EgressGateError as error:
        logger.warning("the model log has not shown whether the owner's key was rotated since: %s", error)
        return False
    owner_key = longer_chain.roster.owner_key  # The thief of a former key could name any other.
    if is_rotated := owner_key != chain.roster.owner_key and signer.find_key(owner_key) is not None:
        archive.extend_chain(longer_chain.notes)
    return is_rotated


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
