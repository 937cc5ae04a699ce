"""Makes a roster of the model log take effect at each replica of every shard and of the model log."""

import asyncio
import logging
from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.site_services import SiteServices, confirm_unlisted_shards, fetch_site_services
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.removed_sites import send_to_shard
from egressgate.aggregator.session import Session, open_session
from egressgate.api.log import Empty
from egressgate.api.node_status import LIST_VENDOR_KEYS, VendorKeys
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Mirror, Witness
from egressgate.ledger.service_proposal import get_key_name, is_vendor_witness
from egressgate.ledger.site_removal import find_removal
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.node.revocations import REVOCATIONS_FILE_NAME
from egressgate.provision.vendor import load_vendor_record
from egressgate.transport.config import load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


async def confirm_vendor_roster(
    config_file: Path, chain: RosterChain, deadline: float, *, asks_witnesses: bool = False
) -> None:
    """Raise unless every replica enforces the witnessed `chain` by the loop time `deadline`.

    With `asks_witnesses`, the witnesses must have its newest vendor key too.
    """
    config = load_config(config_file, OperatorConfig)
    timeout_seconds = max(deadline - asyncio.get_running_loop().time(), CALL_TIMEOUT_SECONDS / 5)

    async def confirm_shard(group: Mirror, timeout_seconds: float) -> list[str]:
        replicas = (
            replace(group, shard=f"{group.shard}-{index}", urls=(url,))
            for index, url in enumerate(group.urls)
        )
        calls = (send_to_shard(session, chain, replica, timeout_seconds) for replica in replicas)
        return list(filter(None, await asyncio.gather(*calls)))

    async def confirm_logged_groups() -> list[str]:
        services = await fetch_site_services(config_file, timeout_seconds, session)
        served = [origin for origin in services.enrolments if not find_removal(chain, origin)]
        failures = await confirm_unlisted_shards(
            session, services, services.enrolments, served, confirm_shard, services.used_shards
        )
        if asks_witnesses:
            failures += await _confirm_witnesses(session, chain, services, served)
        return failures

    model_log = Mirror(shard="model-log", key="", urls=config.model_log_urls)  # It has the same endpoint.
    async with open_session(config, timeout_seconds) as session:
        results = await asyncio.gather(
            *(confirm_shard(group, timeout_seconds) for group in (model_log, *config.shards)),
            confirm_logged_groups(),
        )
    if failures := [failure for each in results for failure in each]:
        raise UnavailableError(
            f"roster {chain.roster.epoch} is in the model log, but a node may still accept what it "
            f"revokes: {'; '.join(failures)}"
        )


async def _confirm_witnesses(
    session: Session, chain: RosterChain, services: SiteServices, served: list[str]
) -> list[str]:
    """Every witness that answers must have the key, and a majority of each group in use must answer."""
    vendor_key = list_vendor_keys(chain)[-1]
    groups = load_vendor_record(services.vendor.directory).witness_groups
    logged_groups = [
        [
            each
            for each in site_chain.roster.witnesses
            if is_vendor_witness(each, site_chain.enrolment) and each.url.startswith("https://")
        ]
        for site_chain in (chain, *filter(None, map(services.chains.get, served)))
    ]
    # A roster may have a witness's former URL, so the directory's is preferred.
    witnesses = {get_key_name(each): each for group in (*logged_groups, *groups) for each in group}
    listed_names = {get_key_name(each) for group in groups for each in group}
    logged_names = {get_key_name(each) for group in logged_groups for each in group}
    # A restored directory lacks later groups.
    unlisted_groups = [group for group in logged_groups if listed_names.isdisjoint(map(get_key_name, group))]
    failures: list[str] = []
    errors: dict[str, str] = {}  # By the name of each witness that did not answer.

    async def ask_witness(name: str, witness: Witness) -> None:
        client = GroupClient(session.outbound_http or session.http, [witness.url])
        replies: list[VendorKeys] = []

        def lacks_key(reply: VendorKeys) -> bool:
            replies.append(reply)
            return vendor_key not in reply.keys

        try:  # It repeats the request, because a node notices a new file only after a moment.
            await client.call(LIST_VENDOR_KEYS, Empty(), CALL_TIMEOUT_SECONDS, is_stale=lacks_key)
        except EgressGateError as error:
            if replies:
                failures.append(f"{name} lacks the newest vendor key; copy its tls/{REVOCATIONS_FILE_NAME}")
            else:
                errors[name] = f"{name} has not confirmed it: {error}"

    await asyncio.gather(*(ask_witness(*item) for item in witnesses.items() if not item[1].is_standard))
    for names in {frozenset(map(get_key_name, group)) for group in (*groups, *unlisted_groups)}:
        silent_errors = [errors[name] for name in names if name in errors]
        if 2 * len(silent_errors) >= len(names) and names & logged_names:
            failures += silent_errors
    for error_text in set(errors.values()).difference(failures):
        logger.warning("%s. Copy its tls/%s before it returns", error_text, REVOCATIONS_FILE_NAME)
    return sorted(set(failures))
