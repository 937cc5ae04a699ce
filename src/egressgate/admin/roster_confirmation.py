"""`vendor confirm-rosters`: the operator's certificate as the second credential for a site's roster chain."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from egressgate.aggregator.session import Session, run_operation
from egressgate.api.log import Empty
from egressgate.api.rosters import CONFIRM_ROSTERS, add_rosters
from egressgate.api.vendor import READ_COMMITTED_CHAIN
from egressgate.errors import EgressGateError, InputError
from egressgate.ledger.abandoned_branches import count_shared_links, list_revoked_readers
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.owner.archive import Archive, read_chain_file
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MIN_PAUSE_SECONDS

logger = logging.getLogger(__name__)


class ConfirmedRosters(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    epoch: int
    shard: str


def confirm_rosters(config_file: Path, chain_file: Path, timeout_seconds: float) -> ConfirmedRosters:
    """Store the chain of an owner's `rosters.json` on the site's shard. Other services read it there."""
    chain = read_chain_file(chain_file)
    return run_operation(config_file, lambda session: store_chain(session, chain), timeout_seconds)


async def store_chain(session: Session, chain: RosterChain) -> ConfirmedRosters:
    enrolment = chain.enrolment
    registered = session.load_enrolments().get(enrolment.slot or 0)
    if enrolment.mirror is None or registered is None or registered.origin != enrolment.origin:
        raise InputError(f"the registry has no site with the origin {enrolment.origin}")
    await _send_chain(session, chain, session.get_shard_urls(enrolment.mirror), session.shard_timeout_seconds)
    # A recovery also reads former shards, and that of a lost move.
    shards = session.config.shards if session.config else [enrolment.mirror]
    shard_urls = [url for each in shards for url in session.get_shard_urls(each)]
    await _notify_replicas(session, chain, [*shard_urls, *session.model_log_urls])
    return ConfirmedRosters(site=enrolment.site, epoch=chain.roster.epoch, shard=enrolment.mirror.shard)


async def confirm_model_rosters(session: Session, group: GroupClient, archive: Archive) -> None:
    """An emptied or restarted first shard cannot confirm the model log's rosters without their witnesses.

    It runs until it is cancelled, because a refill extends the log's chain. `group` needs no vouchers, which
    a halted log cannot give. A failure is ignored, because the recovery then reports its delayed mirror.
    """
    sent_notes: RosterNotes = ()
    while True:
        with contextlib.suppress(EgressGateError):
            view = await group.call(READ_COMMITTED_CHAIN, Empty(), session.timeout_seconds)
            chain = _select_model_chain(archive, view.roster_notes)
            if chain.notes != sent_notes and (mirror := chain.enrolment.mirror) is not None:
                if chain.roster.epoch:
                    await _send_chain(
                        session, chain, session.get_shard_urls(mirror), session.shard_timeout_seconds
                    )
                await _notify_replicas(session, chain, session.get_shard_urls(mirror))
                sent_notes = chain.notes
        await asyncio.sleep(MIN_PAUSE_SECONDS)


def _select_model_chain(archive: Archive, committed_notes: RosterNotes) -> RosterChain:
    """Return the witnessed links that the log has, because the shard then refuses any other branch.

    If a later witnessed link revokes one of their keys, return all, so that no revoked key is confirmed.
    """
    witnessed = verify_chain(archive.read_chain().notes[: archive.count_witnessed_links()])
    shared = verify_chain(witnessed.notes[: count_shared_links(witnessed.notes, committed_notes)])
    return shared if list_revoked_readers(witnessed) <= list_revoked_readers(shared) else witnessed


async def _notify_replicas(session: Session, chain: RosterChain, urls: Sequence[str]) -> None:
    """A replica that has started since the witnesses were lost serves no entry until it gets `chain`."""

    async def notify_replica(url: str) -> None:
        try:
            await _send_chain(session, chain, [url], CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            logger.warning("%s has not confirmed the rosters: %s", url, error)

    await asyncio.gather(*map(notify_replica, urls))


async def _send_chain(
    session: Session, chain: RosterChain, urls: Sequence[str], timeout_seconds: float
) -> None:
    client = ShardClient(session.http, urls)
    await add_rosters(lambda page: client.call(CONFIRM_ROSTERS, page, timeout_seconds), chain.notes, 0)
