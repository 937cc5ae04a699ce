"""Witnesses that answer correctly after 7 s, as behind a slow load balancer, delay an operation only."""

import dataclasses
from unittest import mock

from egressgate.aggregator.versions import merge_releases, preview_merge
from egressgate.authorization import missed_revocations
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS
from tests.support.site_log import derive_key
from tests.support.slow_host import delay_requests
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

DELAY_SECONDS = 7


@simulate_vendor(site_count=1)
async def test_merge_waits_for_slow_witnesses(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.witnesses:
        delay_requests(host, DELAY_SECONDS)
    session = dataclasses.replace(vendor.session, timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
    preview, _ = await preview_merge(session, "first")
    assert (preview.release_count, preview.deferred_sites) == (2, {})


@simulate_vendor(site_count=1)
async def test_model_log_admits_an_auditor_once_slow_witnesses_have_answered(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await vendor.witness_log(vendor.sites[0], len(vendor.witnesses))
    await merge_releases(vendor.session, "first")
    for host in (*vendor.witnesses, *vendor.shards[0]):
        delay_requests(host, DELAY_SECONDS)
    # Only the silence of the vendor's own witnesses refuses a reader, and these have other names.
    with mock.patch.object(missed_revocations, "is_vendor_witness", return_value=True):
        usages = await vendor.read_lineage(vendor.sites[0])
    assert [usage.manifest.version for usage in usages if usage] == [1]


@simulate_vendor(site_count=1)
async def test_model_log_admits_a_new_auditor_key_beside_slow_witnesses(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first")
    site.append_roster(auditor_keys=((key := derive_key("next/auditor")).verifier.encode(),))
    site.append_handover()
    await vendor.witness_log(site, len(vendor.witnesses))
    await vendor.deliver_log(site)
    for host in (*vendor.witnesses, *vendor.shards[0]):
        delay_requests(host, DELAY_SECONDS)
    assert [usage.manifest.version for usage in await vendor.read_lineage(site, key) if usage] == [1]
