"""A shard stores only what a site's quorums signed and its ledger allows, and never forgets it."""

import asyncio
import copy
import datetime

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet import fetch_fleet_status, propose_plan
from egressgate.aggregator.inventory import publish_proposal
from egressgate.api import shard
from egressgate.api.vendor import ProposalRequest
from egressgate.api.witness import (
    READ_KNOWN_CHECKPOINTS,
    READ_KNOWN_CHECKPOINTS_BATCH,
    KnownCheckpoints,
    LogQuery,
    LogQueryBatch,
)
from egressgate.errors import AuthorizationError, ConflictError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import Close, Pause, PlanProposal, Receipt, SetBudget
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import Replica
from egressgate.ledger.statement import parse_statement
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.tlog.keys import KeyType
from egressgate.tlog.merkle import hash_leaf
from egressgate.transport.rpc import call_endpoint
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import PLAN_TOML, SHARD_KEY, START_DATE, VENDOR_KEY, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import (
    append_update,
    build_delivery,
    change_enrolment,
    run_scenario,
    simulate_vendor,
)


async def read_head(vendor, site, key=None) -> shard.MirrorHead:
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    return await vendor.call_shard(site, shard.READ_MIRROR_HEAD, request, key)


def fork_log(site: SiteLogBuilder) -> SiteLogBuilder:
    fork = copy.copy(site)
    fork.ledger, fork.leaves, fork.tree = (
        site.ledger.copy_state(),
        site.leaves.copy(),
        copy.deepcopy(site.tree),
    )
    return fork


@simulate_vendor()
async def test_replay_returns_the_same_receipt_from_another_replica(vendor):
    site = vendor.sites[0]
    append_update(site)
    head = await vendor.deliver_log(site)
    receipt = parse_statement(head.receipt, Receipt).verify_signer(SHARD_KEY.verifier.encode())
    assert (receipt.size, receipt.root) == (6, site.tree.compute_root().hex())
    vendor.shards[0][0].cut_power()
    await asyncio.sleep(100)
    assert await vendor.deliver_log(site) == head
    assert await read_head(vendor, site, site.auditor_key) == head


@simulate_vendor()
async def test_acknowledged_leaves_survive_power_loss_of_every_replica(vendor):
    site = vendor.sites[0]
    heads = []
    for age_days in range(3):
        append_update(site, age_days)
        heads.append(await vendor.deliver_log(site))
    for host in vendor.shards[0]:
        host.cut_power()
    await vendor.start_hosts(vendor.shards[0])
    request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=7)
    page = await vendor.call_shard(site, shard.READ_MIRROR, request)
    assert (page.leaves, page.checkpoint) == (site.leaves[7:], heads[-1].checkpoint)
    assert page.receipts == [head.receipt for head in heads[1:]]


@simulate_vendor()
async def test_gap_stores_nothing(vendor):
    site = vendor.sites[0]
    await vendor.deliver_log(site)
    append_update(site)
    assert (await vendor.deliver_log(site, start=5)).size == 4
    assert (await vendor.deliver_log(site, start=4)).size == 6


@simulate_vendor()
async def test_overlap_returns_the_receipt_that_its_sender_lacks(vendor):
    site = vendor.sites[0]
    head = await vendor.deliver_log(site)
    append_update(site)
    assert await vendor.call_shard(site, shard.DELIVER, build_delivery(site, start=0)) == head


@simulate_vendor(site_count=12)
async def test_concurrent_duplicates_are_stored_once(vendor):
    heads = await asyncio.gather(*map(vendor.deliver_log, vendor.sites * 3))
    assert heads == heads[:12] * 3
    await wait_until(
        lambda: {host.program.replica.store.totals.leaf_count for host in vendor.shards[0]} == {48}
    )


@simulate_vendor()
async def test_altered_or_unwitnessed_deliveries_are_refused(vendor):
    site = vendor.sites[0]
    append_update(site)
    now = site.time_seconds
    for check, changes in [
        ("payload-digest", {"leaves": [*site.leaves[:-1], Leaf(site.leaves[-1].entry, bytes(32))]}),
        ("checkpoint-root", {"leaves": site.leaves[:-1]}),
        ("witness-quorum", {"checkpoint": site.sign_checkpoint(witness_times=[now, now])}),
        ("replica-quorum", {"checkpoint": site.sign_checkpoint(replica_times=[now])}),
        ("checkpoint-origin", {"generation": 1}),
    ]:
        with pytest.raises(VerificationError) as error:
            await vendor.deliver_log(site, **changes)
        assert error.value.check == check
    assert (await read_head(vendor, site)).size == 0


@simulate_vendor()
async def test_witnessed_log_that_breaks_a_ledger_rule_is_refused(vendor):
    site = vendor.sites[0]
    append_update(site)
    duplicate = site.build_release("tasks")
    site.leaves.append(duplicate)
    site.ledger.frontier.append(hash_leaf(duplicate.entry))
    with pytest.raises(VerificationError, match="duplicate-key"):
        await vendor.deliver_log(site)


@simulate_vendor()
async def test_conflicting_checkpoint_is_refused_and_kept_as_evidence(vendor):
    site = vendor.sites[0]
    fork = fork_log(site)
    append_update(site, 0)
    head = await vendor.deliver_log(site)
    refused = []
    for age_days in (1, 2):  # The fork is as long as the mirror, then longer.
        append_update(fork, age_days)
        refused.append(fork.sign_checkpoint().decode())
        for checkpoint in [fork.sign_checkpoint(witness_times=[0]), *[fork.sign_checkpoint()] * 2]:
            with pytest.raises(VerificationError, match="checkpoint-root"):
                await vendor.deliver_log(fork, checkpoint=checkpoint)
    assert await read_head(vendor, site) == head
    status = (await fetch_fleet_status(vendor.session, START_DATE))[0]
    assert [conflict.refused_checkpoint for conflict in status.conflicts] == refused


@simulate_vendor()
async def test_altered_leaves_under_a_true_checkpoint_leave_no_lasting_conflict(vendor):
    site = vendor.sites[0]
    await vendor.deliver_log(site)
    append_update(site)
    with pytest.raises(VerificationError, match="checkpoint-root"):
        await vendor.deliver_log(site, start=4, leaves=site.leaves[:3:-1])
    await vendor.deliver_log(site, start=4)
    assert (await fetch_fleet_status(vendor.session, START_DATE))[0].conflicts == []


@simulate_vendor(shard_count=2)
async def test_only_the_sites_own_keys_reach_its_mirror(vendor):
    site, other = vendor.sites
    foreign = change_enrolment(
        SiteLogBuilder("foreign", 7), derive_key("other-vendor"), mirror=vendor.mirrors[0]
    )
    for call in [
        vendor.call_shard(site, shard.DELIVER, build_delivery(site), site.auditor_key),
        vendor.call_shard(site, shard.DELIVER, build_delivery(site), other.replica_keys[0]),
        vendor.call_shard(site, shard.DELIVER, build_delivery(site), mirror=vendor.mirrors[1]),
        vendor.deliver_log(foreign),
        read_head(vendor, site, other.auditor_key),
        fetch_fleet_status(vendor.create_session("shard"), START_DATE),
    ]:
        with pytest.raises(AuthorizationError):
            await call


@simulate_vendor()
async def test_site_cannot_deliver_another_sites_log(vendor):
    site, other = vendor.sites
    with pytest.raises(VerificationError, match="roster-fork"):
        await vendor.deliver_log(site, leaves=other.leaves, checkpoint=other.sign_checkpoint())


@simulate_vendor()
async def test_replaced_key_is_refused_even_with_its_old_chain(vendor):
    site = vendor.sites[0]
    old_key, old_delivery = site.replica_keys[0], build_delivery(site)
    new_key = derive_key("replacement", KeyType.COSIGNATURE)
    site.append_roster(replicas=(Replica(new_key.verifier.encode()), *site.ledger.chain.roster.replicas[1:]))
    site.replica_keys[0] = new_key
    site.append_handover()
    await vendor.deliver_log(site)
    with pytest.raises(AuthorizationError):
        await vendor.call_shard(site, shard.DELIVER, old_delivery, old_key)


@simulate_vendor()
async def test_replica_without_a_quorum_still_reports_known_checkpoints(vendor):
    site = vendor.sites[0]
    head = await vendor.deliver_log(site)
    survivor = vendor.shards[0][0]
    for host in set(vendor.shards[0]) - {survivor}:
        host.kill_process()
    await asyncio.sleep(30)
    query = LogQuery(origin=site.ledger.chain.roster.origin)
    reply = await call_endpoint(
        vendor.world.create_client("witness"), survivor.url, READ_KNOWN_CHECKPOINTS, query, 5
    )
    assert (reply.roster_notes, reply.checkpoints) == (site.ledger.roster_notes, [head.checkpoint])
    queries = LogQueryBatch(queries=[LogQuery(origin="unknown"), query])
    batch = await call_endpoint(
        vendor.world.create_client("other-witness"), survivor.url, READ_KNOWN_CHECKPOINTS_BATCH, queries, 5
    )
    assert batch.replies == [KnownCheckpoints(roster_notes=(), checkpoints=[]), reply]


@simulate_vendor(site_count=7)
async def test_fleet_status_tells_the_states_apart(vendor):
    delivered, partial, _missing, paused, exhausted, closed, _not_joined = vendor.sites
    delivered.append_night()
    partial.append_leaf(partial.build_release("tasks"))
    paused.append_command(Pause())
    exhausted.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=1))
    exhausted.append_night(START_DATE - datetime.timedelta(days=1))
    closed.append_command(Close())
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites[:-1]))
    sites = await fetch_fleet_status(vendor.session, START_DATE)
    expected = ["delivered", "partial", "missing", "paused", "out-of-budget", "closed", "not-joined"]
    assert [site.state for site in sites] == expected
    for host in vendor.shards[0]:
        host.kill_process()
    assert {site.state for site in await fetch_fleet_status(vendor.session, START_DATE)} == {"unknown"}


@simulate_vendor(shard_count=2)
async def test_proposal_reaches_every_shard_and_an_older_one_cannot_replace_it(vendor):
    plan = parse_plan_toml(PLAN_TOML)
    await propose_plan(vendor.session, vendor.mirrors, plan, VENDOR_KEY, 2000)
    older_plan = encode_plan(replace(plan, privacy_unit="other"))
    older_note = PlanProposal(plan_sha256=compute_digest(older_plan), time=1000).sign_note(VENDOR_KEY)
    with pytest.raises(ConflictError):
        await publish_proposal(
            vendor.session, vendor.mirrors, ProposalRequest(proposal=older_note, plan=older_plan)
        )
    with pytest.raises(VerificationError, match="signature"):
        await propose_plan(vendor.session, vendor.mirrors, plan, SHARD_KEY, 3000)
    for site in vendor.sites:
        request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
        reply = await vendor.call_shard(site, shard.READ_PROPOSAL, request)
        assert (parse_statement(reply.proposal, PlanProposal).body.time, reply.plan) == (
            2000,
            encode_plan(plan),
        )


@simulate_vendor()
async def test_wrong_shard_clock_affects_only_its_own_receipt(vendor):
    site, times = vendor.sites[0], []
    for age_days, skew_seconds in enumerate((10**8, -(10**8))):
        vendor.shards[0][0].clock_skew_seconds = skew_seconds
        append_update(site, age_days)
        times.append(parse_statement((await vendor.deliver_log(site)).receipt, Receipt).body.time)
    assert times[0] > times[1] == site.time_seconds


@simulate_vendor()
async def test_new_proposal_replaces_one_from_a_clock_that_was_ahead(vendor):
    plan, site = parse_plan_toml(PLAN_TOML), vendor.sites[0]
    await propose_plan(vendor.session, vendor.mirrors, replace(plan, privacy_unit="other"), VENDOR_KEY, 2**32)
    await propose_plan(vendor.session, vendor.mirrors, plan, VENDOR_KEY, 1000)
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    assert (await vendor.call_shard(site, shard.READ_PROPOSAL, request)).plan == encode_plan(plan)


def test_replicas_that_each_took_a_delivery_sign_receipts_that_differ_only_in_time():
    run_scenario(deliver_to_two_replicas)


async def deliver_to_two_replicas(vendor):
    site, (first, *others) = vendor.sites[0], vendor.shards[0]
    start = (await vendor.deliver_log(site)).size
    append_update(site)
    first.clock_skew_seconds = 10**8
    for host in others:
        host.kill_process()
    with pytest.raises(UnavailableError):
        await vendor.deliver_log(site, start)
    first.kill_process()
    await vendor.start_hosts(others)
    head = await vendor.deliver_log(site)
    await vendor.start_hosts([first])
    mirror = site.ledger.chain.enrolment.mirror
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    first_mirror = replace(mirror, urls=mirror.urls[:1])
    first_head = await vendor.call_shard(site, shard.READ_MIRROR_HEAD, request, mirror=first_mirror)
    first_receipt, receipt = (site.ledger.chain.verify_receipt(each.receipt) for each in (first_head, head))
    assert replace(first_receipt, time=receipt.time) == receipt
    assert abs(first_receipt.time - first.clock_skew_seconds - receipt.time) < 3600
