"""Rosters that reach a shard and the model log before, or without, their entries."""

import asyncio
import functools

import pytest

from egressgate.admin.revocation import send_to_vendor
from egressgate.api import shard
from egressgate.api.rosters import call_with_chain, shorten_chain
from egressgate.errors import AuthorizationError, UnknownRosterError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.shard.records import MirrorLeaves, StoreRosters
from tests.support.site_log import SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

NEW_KEY = derive_key("replacement")


async def send_chain(vendor: SimulatedVendor, chain: RosterChain) -> list[str]:
    """The witnesses hold `chain`, so only a conflict with a stored branch can fail the request."""
    await vendor.replace_witness_chains(chain.notes)
    http, deadline = vendor.world.create_client("owner"), asyncio.get_running_loop().time() + 20
    return await send_to_vendor(http, vendor.session.model_log_urls, chain, deadline)


def sign_rotation(site: SiteLogBuilder) -> RosterChain:
    """Return the site's chain with new auditor and owner keys. The site's own log stays as it is."""
    owner_key = derive_key("next-owner").verifier.encode()
    note = site.sign_roster(auditor_keys=(NEW_KEY.verifier.encode(),), owner_key=owner_key)
    return verify_chain((*site.ledger.roster_notes, note))


def list_stored_notes(vendor: SimulatedVendor) -> list[tuple[str, ...]]:
    key = vendor.sites[0].ledger.chain.enrolment.origin
    return [host.program.replica.store.get_snapshot(key).chain.notes for host in vendor.shards[0]]


async def restart_hosts(vendor: SimulatedVendor, hosts) -> None:
    for host in hosts:
        host.kill_process()
    await vendor.start_hosts(hosts)


@simulate_vendor()
async def test_model_log_refuses_a_rotated_key_while_the_shard_is_down(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0])
    for host in vendor.shards[0]:
        host.kill_process()
    (failure,) = await send_chain(vendor, chain := sign_rotation(site))
    assert failure.startswith("shard-0 has not stored it")
    await restart_hosts(vendor, vendor.model_log)
    assert await vendor.read_lineage(site, NEW_KEY, chain.notes) == []
    with pytest.raises(AuthorizationError, match="not a current key"):
        await vendor.read_lineage(site)
    for _ in range(2):  # The former owner key signs a longer branch that keeps the former auditor key.
        site.append_roster()
        site.append_handover()
    assert len(await send_chain(vendor, site.ledger.chain)) == 2
    with pytest.raises(AuthorizationError, match="another roster 1"):
        await vendor.read_lineage(site)


@simulate_vendor()
async def test_branch_that_the_shard_confirms_replaces_a_stored_one(vendor: SimulatedVendor) -> None:
    chain = sign_rotation(site := vendor.sites[0])
    for host in vendor.shards[0]:
        host.kill_process()
    site.append_roster()
    assert len(await send_chain(vendor, site.ledger.chain)) == 1
    await vendor.start_hosts(vendor.shards[0])
    assert await send_chain(vendor, chain) == []
    for host in vendor.shards[0]:
        host.kill_process()
    await restart_hosts(vendor, vendor.model_log)
    assert await vendor.read_lineage(site, NEW_KEY, chain.notes) == []
    with pytest.raises(AuthorizationError):
        await vendor.read_lineage(site)


@simulate_vendor()
async def test_former_owner_key_cannot_deliver_a_branch_of_stored_rosters(vendor: SimulatedVendor) -> None:
    size = (await vendor.deliver_log(site := vendor.sites[0])).size
    assert await send_chain(vendor, chain := sign_rotation(site)) == []
    await asyncio.sleep(60)  # The derived state is saved.
    await restart_hosts(vendor, vendor.shards[0])
    site.append_roster()
    site.append_handover()
    for notes in (site.ledger.roster_notes, site.ledger.roster_notes[:1]):
        with pytest.raises(VerificationError, match="roster-fork"):
            await vendor.deliver_log(site, size, roster_notes=notes)
    assert list_stored_notes(vendor) == [chain.notes] * 3


@pytest.mark.parametrize("minority", ["leaves", "rosters"])
@pytest.mark.parametrize("majority", ["leaves", "rosters"])
def test_minority_drops_its_branch_of_the_rosters(minority: str, majority: str) -> None:
    @simulate_vendor()
    async def run_scenario(vendor: SimulatedVendor) -> None:
        size = (await vendor.deliver_log(vendor.sites[0])).size
        await asyncio.sleep(1)
        for kind, hosts in ((minority, vendor.shards[0][:1]), (majority, vendor.shards[0][1:])):
            site = vendor.enrol_site(0)
            site.append_roster(auditor_keys=(derive_key(hosts[0].name).verifier.encode(),))
            site.append_handover()
            origin, notes = site.ledger.chain.enrolment.origin, site.ledger.roster_notes
            leaves = MirrorLeaves(origin, size, 0, site.sign_checkpoint(), site.leaves[size:])
            for host in hosts:
                host.program.replica.store_record(
                    leaves if kind == "leaves" else StoreRosters(origin, 1, notes[1:])
                )
        await asyncio.sleep(10)
        assert list_stored_notes(vendor) == [notes] * 3
        vendor.shards[0][2].kill_process()
        assert (await vendor.deliver_log(site, size)).size == len(site.leaves)

    run_scenario()


@simulate_vendor()
async def test_read_with_an_unknown_base_is_repeated_with_the_missing_links(vendor: SimulatedVendor) -> None:
    size = (await vendor.deliver_log(site := vendor.sites[0])).size
    chain, call = sign_rotation(site), functools.partial(vendor.call_shard, site, key=NEW_KEY)
    request = shard.MirrorRequest(roster_notes=chain.notes, generation=0)
    with pytest.raises(UnknownRosterError, match="from epoch 1"):
        await call(shard.READ_MIRROR_HEAD, shorten_chain(request, 2))
    assert (await call_with_chain(call, shard.READ_MIRROR_HEAD, request, 2, stores_links=False)).size == size
    assert list_stored_notes(vendor) == [chain.notes[:1]] * 3


@simulate_vendor()
async def test_confirmed_revocation_survives_a_power_loss_of_every_replica(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0])
    assert await send_chain(vendor, sign_rotation(site)) == []
    for host in (hosts := [*vendor.shards[0], *vendor.model_log]):
        host.cut_power()
    await vendor.start_hosts(hosts)
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    with pytest.raises(AuthorizationError, match="not a current key"):
        await vendor.call_shard(site, shard.READ_MIRROR_HEAD, request, site.auditor_key)
    with pytest.raises(AuthorizationError, match="not a current key"):
        await vendor.read_lineage(site)
