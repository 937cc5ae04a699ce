"""A leaked vendor key has enrolled another log under a site's origin, on a shard that lacks the site."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_confirmation import store_chain
from egressgate.api.rosters import ADD_FIRST_LINK, ADD_ROSTER, ChainRequest
from egressgate.errors import RefusedError
from egressgate.node.revocations import Revocations, compute_enrolment_digest
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.transport.group_client import GroupClient
from tests.simulation.runtime.loop import wait_until
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import (
    TIMEOUT_SECONDS,
    SimulatedVendor,
    change_enrolment,
    run_scenario,
    simulate_vendor,
)


async def claim_origin(vendor: SimulatedVendor) -> SiteLogBuilder:
    """Store the first link of a log that differs from site 0 in its slot, and return that log."""
    forged = change_enrolment(SiteLogBuilder(), slot=7, mirror=vendor.mirrors[0])
    await vendor.call_shard(forged, ADD_ROSTER, ChainRequest(roster_notes=forged.ledger.roster_notes))
    return forged


def rotate_vendor_key(vendor: SimulatedVendor, member_ids: range = range(3)) -> None:
    revocations = Revocations(
        vendor_keys=(VENDOR_KEY.verifier.encode(), derive_key("next").verifier.encode()),
        earlier_enrolments=frozenset(map(compute_enrolment_digest, vendor.enrolments.values())),
    )
    for member_id in member_ids:
        environment = vendor.shards[0][member_id].program.replica.environment
        object.__setattr__(environment, "get_revocations", functools.partial(replace, revocations))


@pytest.mark.parametrize("last_member", ["rotated", "without the file", "down"])
def test_sites_first_link_replaces_a_claim_on_every_replica(last_member: str) -> None:
    async def replace_claim(vendor: SimulatedVendor) -> None:
        site, hosts = vendor.sites[0], vendor.shards[0]
        await claim_origin(vendor)
        await asyncio.sleep(5)
        rotate_vendor_key(vendor, range(3 if last_member == "rotated" else 2))
        if last_member == "down":
            hosts[2].kill_process()
        request = ChainRequest(roster_notes=site.ledger.roster_notes)
        await GroupClient(vendor.session.http, [hosts[0].url]).call(ADD_FIRST_LINK, request, TIMEOUT_SECONDS)
        assert (await vendor.deliver_log(site)).size == len(site.leaves)
        await vendor.start_hosts(hosts[2:])
        origin = site.ledger.chain.enrolment.origin
        await wait_until(lambda: all(each.program.replica.store.find_mirror(origin) for each in hosts))
        for store in (each.program.replica.store for each in hosts):
            assert store.segments.list_conflicts(store.find_mirror(origin)) == []

    run_scenario(replace_claim)


@simulate_vendor()
async def test_site_inherits_no_erasure_of_a_claim(vendor: SimulatedVendor) -> None:
    origin = (await claim_origin(vendor)).ledger.chain.enrolment.origin
    vendor.shards[0][0].program.replica.store_erasure_facts(origin, ErasureFacts(erases_all=True))
    await asyncio.sleep(5)
    rotate_vendor_key(vendor)
    with pytest.raises(RefusedError, match="use another shard"):
        await store_chain(vendor.session, vendor.sites[0].ledger.chain)


@mark_known_issue("journal/bugs/former_vendor_key_claims_origin_on_shard.md")
@simulate_vendor()
async def test_claim_with_entries_blocks_no_move(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(await claim_origin(vendor))
    rotate_vendor_key(vendor)
    try:
        await store_chain(vendor.session, vendor.sites[0].ledger.chain)
    except RefusedError as error:
        raise BrokenPromiseError(str(error)) from error
