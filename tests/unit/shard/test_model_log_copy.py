"""A shard keeps the model log's leaves before any witness has seen them, and shows them to no site."""

import asyncio

import pytest

from egressgate.api import shard
from egressgate.api import vendor as vendor_messages
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.manifest import VersionEntry
from egressgate.tlog.merkle import hash_leaf
from egressgate.transport.group_client import GroupClient
from tests.support.site_log import SiteLogBuilder
from tests.unit.aggregator.vendor import SimulatedVendor, change_enrolment, simulate_vendor


def build_model_log(vendor: SimulatedVendor) -> SiteLogBuilder:
    log = change_enrolment(SiteLogBuilder("other-model-log"), slot=None, mirror=vendor.mirrors[0])
    leaf = VersionEntry(time=log.time_seconds, version=1, manifest_sha256="0" * 64).build_leaf(b"weights")
    log.leaves.append(leaf)
    log.ledger.frontier.append(hash_leaf(leaf.entry))
    return log


@simulate_vendor()
async def test_unwitnessed_leaves_survive_power_loss_of_every_replica(vendor: SimulatedVendor) -> None:
    log = build_model_log(vendor)
    checkpoint = log.sign_checkpoint(witness_times=[])
    assert (await vendor.deliver_log(log, checkpoint=checkpoint)).size == 2
    await asyncio.sleep(10)  # The derived state is saved, so the restart loads it.
    for host in vendor.shards[0]:
        host.cut_power()
    await vendor.start_hosts(vendor.shards[0])
    request = shard.MirrorReadRequest(roster_notes=log.ledger.roster_notes, generation=0, start=0)
    page = await vendor.call_shard(log, shard.READ_MIRROR, request)
    assert (page.leaves, page.checkpoint) == (log.leaves, checkpoint)
    assert {host.program.collect_metrics()["shard_rebuilds_total"] for host in vendor.shards[0]} == {0}


@simulate_vendor()
async def test_leaves_need_their_payloads_and_a_replica_majority(vendor: SimulatedVendor) -> None:
    log = build_model_log(vendor)
    for check, changes in [
        ("payload-digest", {"leaves": [log.leaves[0], Leaf(log.leaves[1].entry, b"other")]}),
        ("checkpoint-root", {"leaves": log.leaves[:1]}),
        ("replica-quorum", {"checkpoint": log.sign_checkpoint(replica_times=[log.time_seconds])}),
    ]:
        with pytest.raises(VerificationError) as error:
            await vendor.deliver_log(log, **changes)
        assert error.value.check == check


@simulate_vendor()
async def test_only_the_replicas_of_the_model_log_read_its_copy(vendor: SimulatedVendor) -> None:
    log, site = build_model_log(vendor), vendor.sites[0]
    await vendor.deliver_log(log)
    notes, origin = log.ledger.roster_notes, log.ledger.chain.roster.origin
    for key in (site.replica_keys[0], site.auditor_key, site.owner_key, log.auditor_key):
        for endpoint, request in [
            (shard.READ_MIRROR, shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)),
            (shard.READ_MIRROR_HEAD, shard.MirrorRequest(roster_notes=notes, generation=0)),
        ]:
            with pytest.raises(AuthorizationError):
                await vendor.call_shard(log, endpoint, request, key)
    group = GroupClient(vendor.session.http, vendor.mirrors[0].urls)
    known = await group.call(READ_KNOWN_CHECKPOINTS, LogQuery(origin=origin), 5)
    assert (known.roster_notes, known.checkpoints) == (notes, [])  # Each site knows those rosters.
    request = vendor_messages.SitesRequest(origins=[origin])
    assert (await group.call(vendor_messages.READ_MIRRORED_LOGS, request, 5)).logs == []
