"""A removed site in merges, at the model log and at shards."""

import pytest

from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.removed_sites import send_removals
from egressgate.aggregator.versions import merge_releases
from egressgate.api import model_log
from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.vendor import SUBMIT_VERSION
from egressgate.errors import NotFoundError, RefusedError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.site_removal import SiteRemoval
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.signed import Credentials
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.shard.erasure_schedule import has_bytes
from tests.unit.aggregator.test_deferred_sites import configure_shards, move_site
from tests.unit.aggregator.vendor import intercept_requests, simulate_vendor
from tests.unit.shard.test_expiry import count_holders
from tests.unit.shard.test_payload_files import (
    append_wide_night,
    deliver_wide_night,
    get_payload,
    upload_file,
)
from tests.unit.shard.test_quota import restart_shard


async def remove_first_site(vendor, *, erases_payloads=False):
    origin, client = vendor.enrolments[0].origin, vendor.session.model_log_client
    removal = SiteRemoval(0, erases_payloads).raise_declined_start(origin, (0, vendor.sites[0].ledger.size))
    vendor.model_keys.append_roster(auditor_keys=removal.encode_annotations(origin))
    await client.call_leader(CHANGE_ROSTER, RosterChange(roster=vendor.model_keys.ledger.roster_notes[-1]))
    vendor.model_keys.append_handover()
    session = configure_shards(vendor.session, *vendor.mirrors)
    assert await send_removals(session, await client.fetch_chain(), 30) == []


@simulate_vendor(site_count=1)
async def test_receipt_passes_declined_payloads_until_erase_deletes_the_earlier_ones(vendor):
    site, first_index = vendor.sites[0], await deliver_wide_night(vendor, 2)
    await merge_releases(vendor.session, "first")
    await remove_first_site(vendor)
    vendor.shards[0][0].restore_backup(EMPTY_BACKUP)
    await restart_shard(vendor)
    index = append_wide_night(site, 1)
    head = await vendor.deliver_log(site, first_index + 1)
    await upload_file(vendor, site, index)
    receipt = parse_statement(head.receipt, Receipt).body
    assert (receipt.size, receipt.declined_start, head.missing_indexes) == (index + 1, first_index + 1, ())
    payloads = [get_payload(site, each)[1] for each in (first_index, index)]
    assert await count_holders(vendor, payloads) == [3, 0]
    await remove_first_site(vendor, erases_payloads=True)
    assert await count_holders(vendor, payloads) == [0, 0]
    with pytest.raises(NotFoundError, match="2 of tasks, update"):
        await recompute_version(vendor.session, 1)


@simulate_vendor(site_count=1)
async def test_deliveries_are_whole_until_format_3(vendor):
    site, payloads = vendor.sites[0], []
    await remove_first_site(vendor)
    for age_days in (2, 1):
        await vendor.deliver_updates(age_days, mean=(0.1, 0.2, 0.3, age_days / 77))
        payloads.append(site.leaves[-1].payload)
        if site.ledger.log_format < 3:
            site.activate_format()
    assert await count_holders(vendor, payloads) == [3, 0]


@simulate_vendor(site_count=1, shard_count=2)
async def test_erase_reaches_the_former_shard_of_a_log_before_format_3(vendor):
    await vendor.deliver_updates(5, mean=(0.1, 0.2, 0.3, 0.4))
    payload = vendor.sites[0].leaves[-1].payload
    await move_site(vendor, 1)
    assert all(any(has_bytes(host, payload) for host in hosts) for hosts in vendor.shards)
    await remove_first_site(vendor, erases_payloads=True)
    assert await count_holders(vendor, [payload]) == [0]
    assert not any(has_bytes(host, payload) for host in vendor.shards[1])


@simulate_vendor(site_count=2)
async def test_removal_during_a_merge_excludes_the_site(vendor):
    await vendor.deliver_updates()
    submissions = []

    async def remove_before_submission(request):
        if request.path == SUBMIT_VERSION.path:
            submissions.append(request)
            if len(submissions) == 1:
                await remove_first_site(vendor)

    result = await merge_releases(intercept_requests(vendor.session, remove_before_submission), "first")
    assert (result.release_count, result.exclusion_counts) == (2, {"excluded-site": 2})


@simulate_vendor(site_count=1)
async def test_model_log_refuses_each_read_of_a_later_model(vendor):
    await remove_first_site(vendor)
    await merge_releases(vendor.session, "first")
    site, session = vendor.sites[0], vendor.session
    reply_key = parse_verifier_key(vendor.model_keys.ledger.chain.roster.log_key)
    credentials = Credentials(site.auditor_key, session.model_log.origin, reply_key, vendor.world.random)
    group = GroupClient(vendor.world.create_client("auditor"), session.model_log_urls, credentials)
    fields = {"roster_notes": site.ledger.roster_notes, "version": 1}
    for endpoint, request in (
        (model_log.DESCRIBE_MODEL, model_log.ModelRequest(**fields)),
        (model_log.READ_MODEL_CHUNKS, model_log.ModelChunksRequest(**fields, start=0, end=1)),
    ):
        with pytest.raises(RefusedError, match="has removed"):
            await group.call(endpoint, request, 10)


@simulate_vendor(site_count=2, shard_count=2)
async def test_unreadable_removed_site_is_not_deferred(vendor):
    await vendor.deliver_updates()
    await remove_first_site(vendor)
    for host in vendor.shards[0]:
        host.kill_process()
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, result.deferred_sites) == (2, {})
