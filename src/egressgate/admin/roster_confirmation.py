"""`vendor confirm-rosters`: the operator's certificate as the second credential for a site's roster chain."""

from pathlib import Path

import msgspec

from egressgate.aggregator.session import Session, run_operation
from egressgate.api.rosters import CONFIRM_ROSTERS, add_rosters
from egressgate.errors import InputError
from egressgate.ledger.chain import RosterChain
from egressgate.owner.archive import read_chain_file
from egressgate.transport.group_client import ShardClient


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
    client = ShardClient(session.http, session.get_shard_urls(enrolment.mirror))
    await add_rosters(
        lambda page: client.call(CONFIRM_ROSTERS, page, session.shard_timeout_seconds), chain.notes, 0
    )
    return ConfirmedRosters(site=enrolment.site, epoch=chain.roster.epoch, shard=enrolment.mirror.shard)
