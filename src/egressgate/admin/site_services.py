"""The shards and witnesses that the sites' rosters name. The vendor's directory may predate some of them."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inventory import fetch_chains, fetch_inventory
from egressgate.aggregator.session import Session
from egressgate.aggregator.used_shards import record_used_shards
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.statement import parse_statement, verify_any_signer
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import load_vendor_record
from egressgate.transport.config import load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# Takes a shard with the URLs to call, and a timeout. Returns a description of each failure.
ConfirmShard = Callable[[Mirror, float], Awaitable[list[str]]]

logger = logging.getLogger(__name__)


@dataclass
class SiteServices:
    """`enrolments` and `chains` are by origin."""

    config: OperatorConfig
    vendor: Organisation
    enrolments: dict[str, Enrolment]  # The newest, which names the site's present shard.
    chains: dict[str, RosterChain] = field(default_factory=dict)  # The longest that a shard has mirrored.
    failures: dict[str, str] = field(default_factory=dict)  # By the key of each shard that did not answer.
    used_shards: list[Mirror] = field(default_factory=list)  # The model log has them, and `config` does not.
    _epochs: dict[str, int] = field(default_factory=dict)

    def add_enrolment(self, note: str, epoch: int) -> str | None:
        """Return its origin, unless no key of the vendor has signed it."""
        try:
            enrolment = verify_any_signer(note, Enrolment, self.config.vendor_keys)
        except VerificationError:
            return None
        if enrolment.origin not in self.enrolments or epoch > self._epochs.get(enrolment.origin, 0):
            self.enrolments[enrolment.origin], self._epochs[enrolment.origin] = enrolment, epoch
        return enrolment.origin

    def add_chain(self, chain: RosterChain) -> None:
        origin = chain.enrolment.origin
        self.chains[origin] = max(self.chains.get(origin, chain), chain, key=lambda each: len(each.notes))

    def list_mirrors(self, origin: str) -> list[Mirror]:
        """Return the site's former shards and its present one, each with the URLs that its gate uses."""
        mirrors = self.chains[origin].list_mirrors() if origin in self.chains else []
        return list({each.key: each for each in (*mirrors, self.enrolments[origin].mirror) if each}.values())


async def fetch_site_services(config_file: Path, timeout_seconds: float, session: Session) -> SiteServices:
    """Ask the shards of `operator.toml`, and then each other shard that a site uses."""
    config, directory = load_config(config_file, OperatorConfig), config_file.parent
    vendor = Organisation(directory, load_vendor_record(directory).layout)
    services = SiteServices(
        config, vendor, {each.origin: each for each in session.load_enrolments().values()}
    )

    async def read_shard(mirror: Mirror, timeout_seconds: float) -> None:
        try:
            shard = replace(mirror, urls=session.get_shard_urls(mirror))
            inventory = await fetch_inventory(session, shard, timeout_seconds)
            origins = [services.add_enrolment(*item) for item in inventory.enrolments.items()]
            chains = await fetch_chains(session, shard, list(filter(None, origins)), timeout_seconds)
        except EgressGateError as error:
            services.failures[mirror.key] = f"{mirror.shard} has not listed its sites: {error}"
            return
        for chain in chains.values():
            services.add_chain(chain)

    await asyncio.gather(*(read_shard(each, timeout_seconds) for each in config.shards))
    notes, _ = await asyncio.gather(_fetch_used_shards(session), _locate_merged_sites(session, services))
    asked_keys, revocations = {each.key for each in config.shards}, vendor.read_revocations()
    for note in notes:
        enrolment = parse_statement(note, Enrolment).body
        is_enrolled = revocations.is_enrolled(enrolment, config.vendor_keys[0])
        if is_enrolled and enrolment.mirror and enrolment.mirror.key not in asked_keys:
            services.add_enrolment(note, -1)  # It may be only a proposal, so it replaces no other.
            services.used_shards.append(enrolment.mirror)
    while mirrors := {
        mirror.key: mirror
        for mirror in (*services.used_shards, *(each.mirror for each in services.enrolments.values()))
        if mirror and mirror.key not in asked_keys
    }:
        asked_keys |= mirrors.keys()
        await asyncio.gather(*(read_shard(each, CALL_TIMEOUT_SECONDS) for each in mirrors.values()))
    return services


async def _fetch_used_shards(session: Session) -> list[str]:
    try:
        async with asyncio.timeout(2 * CALL_TIMEOUT_SECONDS):
            return await record_used_shards(session, ())
    except (EgressGateError, TimeoutError) as error:
        logger.warning("the model log has not listed the shards in use: %s", error)
        return []


async def _locate_merged_sites(session: Session, services: SiteServices) -> None:
    """A site that joined a later shard is in the last version, and its witnesses hold its rosters."""
    client, revocations = session.model_log_client, services.vendor.read_revocations()
    try:
        async with asyncio.timeout(2 * CALL_TIMEOUT_SECONDS):
            history = await client.fetch_history()
            usages = (await client.fetch_usage(history.versions[-1])).sites if history.versions else ()
    except (EgressGateError, TimeoutError) as error:
        logger.warning("the model log has not listed the merged sites: %s", error)
        return

    async def ask_witness(origin: str, url: str) -> None:
        witness = GroupClient(session.outbound_http or session.http, [url])
        with contextlib.suppress(EgressGateError):
            reply = await witness.call(READ_KNOWN_CHECKPOINTS, LogQuery(origin=origin), CALL_TIMEOUT_SECONDS)
            if reply.roster_notes:
                chain = verify_chain(reply.roster_notes)
                is_enrolled = revocations.is_enrolled(chain.enrolment, services.config.vendor_keys[0])
                if is_enrolled and services.add_enrolment(chain.roster.enrolment, chain.roster.epoch):
                    services.add_chain(chain)

    unknown = [usage for usage in usages if usage.origin not in services.enrolments]
    urls = (*history.witness_urls, *session.other_witness_urls)
    await asyncio.gather(*(ask_witness(usage.origin, url) for usage in unknown for url in urls))
    if names := [usage.site for usage in unknown if usage.origin not in services.enrolments]:
        logger.warning("no shard or witness in operator.toml knows the shards of %s", ", ".join(names))


async def confirm_unlisted_shards(
    session: Session,
    services: SiteServices,
    origins: Iterable[str],
    served_origins: Collection[str],
    confirm_shard: ConfirmShard,
    other_shards: Iterable[Mirror] = (),
) -> list[str]:
    """Run `confirm_shard` for `other_shards` and those of `origins`, unless `operator.toml` lists them.

    Return the failures. Only the present shard of one of `served_origins` can fail, and only if the layout
    lacks it too: deleting a shard from `operator.toml` retires it. Any other silent one gets a warning.
    """
    listed_keys = {each.key for each in services.config.shards}
    present_keys = {mirror.key for each in served_origins if (mirror := services.enrolments[each].mirror)}
    retired_names = {node.group for node in services.vendor.layout.list_nodes()}
    mirrors = {mirror.key: mirror for mirror in other_shards}
    mirrors |= {mirror.key: mirror for origin in origins for mirror in services.list_mirrors(origin)}

    async def list_failures(mirror: Mirror) -> list[str]:
        is_present = mirror.key in present_keys and mirror.shard not in retired_names
        try:
            shard = replace(mirror, urls=session.get_shard_urls(mirror))
            failures = await confirm_shard(
                shard, session.timeout_seconds if is_present else CALL_TIMEOUT_SECONDS
            )
        except EgressGateError as error:
            failures = [str(error)]
        if is_present:
            return failures or [*filter(None, [services.failures.get(mirror.key)])]
        if failures:
            logger.warning(
                "%s is a former or retired shard, and is skipped: %s", mirror.shard, "; ".join(failures)
            )
        return []

    results = await asyncio.gather(
        *(list_failures(mirrors[key]) for key in mirrors if key not in listed_keys)
    )
    # A shard that has not listed its sites may know of a move to yet another one.
    inventory_failures = [failure for key, failure in services.failures.items() if key in listed_keys]
    return [*inventory_failures, *(failure for failures in results for failure in failures)]
