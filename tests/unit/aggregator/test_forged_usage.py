"""An altered program submits false usage records, with a valid certificate of the operator."""

import contextlib
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from egressgate.aggregator.versions import merge_releases
from egressgate.errors import EgressGateError, InputError
from egressgate.ledger.canonical import encode_canonical
from egressgate.lineage.manifest import decode_manifest
from egressgate.lineage.model_ledger import UsageTree
from egressgate.lineage.version_payload import RosterHead, SiteUsage, VersionPayload
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

REASON = "journal/vendor-credential-tests.md"


async def submit_forged_version(
    vendor: SimulatedVendor, alter_usage: Callable[[SiteUsage], tuple[SiteUsage, ...]]
) -> None:
    """Merge with an altered record of the last site. Then deliver one more release of each site."""
    session = vendor.create_session()
    submit_version = session.model_log_client.submit_version

    async def submit_altered_version(payload: VersionPayload):
        sites = (*payload.sites[:-1], *alter_usage(payload.sites[-1]))
        tree = UsageTree(1, payload.salt_seed, sites)
        manifest = replace(decode_manifest(payload.manifest), usage_size=tree.size, usage_root=tree.root)
        return await submit_version(replace(payload, sites=sites, manifest=encode_canonical(manifest)))

    session.model_log_client.submit_version = submit_altered_version
    await vendor.deliver_updates(1)
    with contextlib.suppress(EgressGateError):  # A refusal of the version is a valid fix.
        await merge_releases(session, "forged")
    await vendor.deliver_updates()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
@simulate_vendor()
async def test_range_beyond_the_log_does_not_defer_the_site(vendor: SimulatedVendor) -> None:
    def extend_range(usage: SiteUsage) -> tuple[SiteUsage, ...]:
        frontier = usage.frontiers[0].copy()
        for _ in range(1000):
            frontier.append(bytes(32))
        usage_range = replace(usage.ranges[0], end=frontier.size, root=frontier.compute_root().hex())
        return (replace(usage, ranges=(usage_range,), frontiers=(frontier,)),)

    await submit_forged_version(vendor, extend_range)
    assert (await merge_releases(vendor.session, "next")).deferred_sites == {}


@simulate_vendor()
async def test_false_roster_head_does_not_stop_the_site_from_reading(vendor: SimulatedVendor) -> None:
    await submit_forged_version(
        vendor, lambda usage: (replace(usage, roster_head=RosterHead(999, "0" * 64)),)
    )
    await merge_releases(vendor.session, "next")
    assert (await vendor.read_lineage(vendor.sites[-1]))[-1].manifest.label == "next"


@pytest.mark.xfail(strict=True, raises=InputError, reason=REASON)
@simulate_vendor()
async def test_record_without_an_enrolment_does_not_occupy_a_slot(vendor: SimulatedVendor) -> None:
    slot = len(vendor.sites)
    await submit_forged_version(
        vendor, lambda usage: (usage, SiteUsage(slot=slot, site="other", origin="other"))
    )
    await vendor.deliver_log(vendor.enrol_site(slot))
    assert (await merge_releases(vendor.session, "next")).deferred_sites == {}
