"""Each site reads its own newest plan proposal, whatever the order in which replicas receive them."""

import functools
import itertools

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet import propose_plan
from egressgate.aggregator.inventory import fetch_inventory, publish_targeted_proposals
from egressgate.api import shard
from egressgate.api.targeted_proposals import TargetedProposal, TargetedProposals
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.shard import operator_endpoints
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import PLAN_TOML, SHARD_KEY, VENDOR_KEY
from tests.unit.aggregator.vendor import TIMEOUT_SECONDS, run_scenario, simulate_vendor


async def propose_unit(vendor, privacy_unit, slots=None, key=VENDOR_KEY) -> shard.Proposal:
    """Return the whole reply that the sites in `slots` should get. It names no site."""
    plan = replace(parse_plan_toml(PLAN_TOML), privacy_unit=privacy_unit)
    sites = slots and [vendor.enrolments[slot].site for slot in slots]
    proposal = await propose_plan(vendor.session, vendor.mirrors, plan, key, 1000, sites=sites)
    return shard.Proposal(proposal=proposal.sign_note(key), plan=encode_plan(plan))


async def read_proposals(vendor) -> list[shard.Proposal]:
    return [
        await vendor.call_shard(
            site,
            shard.READ_PROPOSAL,
            shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0),
        )
        for site in vendor.sites
    ]


def test_every_merge_order_gives_the_same_proposals():
    def build_proposal(time, note, origins):
        return TargetedProposal(time=time, proposal=note, plan=b"", origins=tuple(origins))

    items = [(1, "w", "ae"), (2, "x", "ba"), (2, "x", "d"), (2, "y", "bc"), (3, "z", "c")]
    copies = [TargetedProposals(proposals=(build_proposal(*item),)) for item in items]
    orders = itertools.permutations([*copies, TargetedProposals(fleet_time=1)])
    expected = (build_proposal(2, "x", "ad"), build_proposal(2, "y", "b"), build_proposal(3, "z", "c"))
    results = {functools.reduce(TargetedProposals.merge_proposals, order) for order in orders}
    assert results == {TargetedProposals(fleet_time=1, proposals=expected)}


@simulate_vendor(site_count=3, shard_count=2)
async def test_proposal_reaches_only_its_sites_and_every_replica(vendor):
    first = await propose_unit(vendor, "first", [0])
    assert await read_proposals(vendor) == [first, *[shard.Proposal(proposal=None, plan=None)] * 2]
    fleet = await propose_unit(vendor, "fleet")
    (stopped := vendor.shards[0][0]).kill_process()
    second = await propose_unit(vendor, "second", [2])
    await vendor.start_hosts([stopped])
    assert await read_proposals(vendor) == [fleet, fleet, second]
    targeted = (await fetch_inventory(vendor.session, vendor.mirrors[1], TIMEOUT_SECONDS)).targeted
    assert [each.plan for each in targeted.proposals] == [second.plan]
    await wait_until(lambda: stopped.program.replica.store.totals.targeted == targeted)

    with pytest.raises(VerificationError, match="signature"):
        await propose_unit(vendor, "other", [0], SHARD_KEY)
    with pytest.raises(VerificationError, match="time is not 9999"):
        await publish_targeted_proposals(
            vendor.session, vendor.mirrors, (replace(targeted.proposals[0], time=9999),)
        )


@simulate_vendor(shard_count=2)
async def test_proposal_needs_only_the_shards_of_its_sites(vendor):
    for host in vendor.shards[1]:
        host.kill_process()
    first = await propose_unit(vendor, "first", [0])
    with pytest.raises(UnavailableError, match="shard-1, the shard of site-0001"):
        await propose_unit(vendor, "second", [0, 1])
    await vendor.start_hosts(vendor.shards[1])
    assert await read_proposals(vendor) == [first, shard.Proposal(proposal=None, plan=None)]


def test_replaced_proposals_do_not_count_toward_the_size_limit(monkeypatch):
    async def exceed_limit(vendor):
        await propose_unit(vendor, "first", [0])
        with pytest.raises(InputError, match="the limit is 1000"):
            await propose_unit(vendor, "second", [1])
        assert [await propose_unit(vendor, "second", [0, 1])] * 2 == await read_proposals(vendor)

    monkeypatch.setattr(operator_endpoints, "MAX_TARGETED_SIZE_BYTES", 1000)
    run_scenario(exceed_limit)
