"""What one site stores must not make a frame between replicas, or a reply to the operator, too large."""

import asyncio
from unittest import mock

import pytest

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.api import vendor as vendor_api
from egressgate.errors import VerificationError
from egressgate.shard import delivery_endpoints, operator_endpoints
from egressgate.shard.access import VENDOR_CHAIN_KEY
from egressgate.shard.quorum import DivergedError
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import MAX_EVIDENCE_BYTES
from egressgate.shard.store import MAX_CONFLICT_COUNT
from egressgate.tlog.note import NoteSignature, parse_note
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_endpoints import append_update, fork_log


async def call_as_operator(vendor, endpoint, message):
    http = vendor.world.create_client("operator", PeerIdentity("operator", "operator"))
    return await call_endpoint(http, vendor.shards[0][0].url, endpoint, message, 5)


@simulate_vendor()
async def test_evidence_of_many_generations_is_bounded_in_frames_and_replies(vendor):
    site, padding = vendor.sites[0], NoteSignature("unknown", bytes(4), bytes(90_000))
    for _ in range(2):
        site.start_successor()
        forks = [fork_log(site) for _ in range(MAX_CONFLICT_COUNT)]
        for offset_seconds, log in enumerate([site, *forks]):
            log.time_seconds += offset_seconds
            log.approve_plan()
        await vendor.deliver_log(site)
        for fork in forks:
            checkpoint = parse_note(fork.sign_checkpoint()).add_signatures([padding]).encode()
            with pytest.raises(VerificationError, match="checkpoint-root"):
                await vendor.deliver_log(fork, checkpoint=checkpoint)
    peers = vendor.world.network.peer_endpoints[vendor.shards[0][0].name]
    request = vendor_api.StatusRequest(origins=[site.ledger.chain.enrolment.origin], window=START_DATE)
    with mock.patch.object(peers, "send_frame", wraps=peers.send_frame) as send_frame:
        (status,) = (await call_as_operator(vendor, vendor_api.READ_WINDOW_STATUS, request)).sites
    assert len(status.conflicts) == MAX_CONFLICT_COUNT
    assert 900_000 < max(len(call.args[1]) for call in send_frame.mock_calls) < MAX_EVIDENCE_BYTES


@simulate_vendor(site_count=2)
async def test_long_roster_chains_are_refused_and_hide_no_other_site(vendor):
    site = vendor.sites[0]
    await vendor.deliver_log(vendor.sites[1])
    for _ in range(3):
        site.start_successor()
        await vendor.deliver_log(site)
    await asyncio.sleep(1)
    max_size_bytes = 9 * len(site.ledger.roster_notes[0])
    origins = [each.ledger.chain.enrolment.origin for each in vendor.sites]
    request = vendor_api.SitesRequest(origins=origins)
    with mock.patch.object(operator_endpoints, "MAX_LOGS_REPLY_BYTES", max_size_bytes):
        reply = await call_as_operator(vendor, vendor_api.READ_MIRRORED_LOGS, request)
    assert [log.origin for log in reply.logs] == origins[1:]
    site.start_successor()
    with (
        mock.patch.object(delivery_endpoints, "MAX_SITE_CHAIN_BYTES", max_size_bytes),
        pytest.raises(VerificationError, match="roster-size"),
    ):
        await vendor.deliver_log(site)


@simulate_vendor(site_count=2)
async def test_status_shows_no_unconfirmed_branch_and_hides_no_other_site(vendor):
    origins = [site.ledger.chain.enrolment.origin for site in vendor.sites]
    for site in vendor.sites:
        append_update(site)
        await vendor.deliver_log(site)
    replica = vendor.shards[0][0].program.replica
    results = [
        await replica.confirm_state(VENDOR_CHAIN_KEY),
        DivergedError("conflicting branches"),
        await replica.confirm_state(origins[1]),
    ]
    request = vendor_api.StatusRequest(origins=origins, window=START_DATE)
    with mock.patch.object(replica, "confirm_state", mock.AsyncMock(side_effect=results)):
        diverged, other = (await call_as_operator(vendor, vendor_api.READ_WINDOW_STATUS, request)).sites
    assert (diverged.state, diverged.delivered_count, other.state) == ("missing", 0, "delivered")


@simulate_vendor()
async def test_operator_names_a_diverged_site_and_reads_the_others(vendor):
    await vendor.deliver_updates()
    confirm_state = ShardReplica.confirm_state

    async def confirm_other_site(replica, key):
        if key == vendor.enrolments[0].origin:
            raise DivergedError("conflicting branches")
        return await confirm_state(replica, key)

    with mock.patch.object(ShardReplica, "confirm_state", confirm_other_site):
        statuses = await fetch_fleet_status(vendor.session, START_DATE)
        result = await merge_releases(vendor.session, "week")
    assert [status.state for status in statuses] == ["unknown", "delivered"]
    assert result.release_count == 2
    assert "conflicting branches" in result.deferred_sites["site-0000"]


@simulate_vendor()
async def test_page_for_a_refill_fits_one_delivery(vendor):
    site = vendor.sites[0]
    first_size = (await vendor.deliver_log(site)).size
    await vendor.deliver_updates()
    request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
    with mock.patch.object(shard, "MAX_RANGE_BYTES", 1):
        for key, expected_size in ((site.replica_keys[0], first_size), (site.auditor_key, len(site.leaves))):
            assert (
                len((await vendor.call_shard(site, shard.READ_MIRROR, request, key)).leaves) == expected_size
            )
