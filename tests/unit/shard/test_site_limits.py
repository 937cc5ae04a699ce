"""No key that a shard admits takes more than its share of the disk or of a counter."""

import pytest

from egressgate.api import shard
from egressgate.errors import UnavailableError
from egressgate.ledger.canonical import MAX_COUNT, compute_digest
from egressgate.ledger.commands import ApprovePlan
from tests.support.site_log import START_TIME_SECONDS, SiteLogBuilder
from tests.unit.aggregator.vendor import SimulatedVendor, change_enrolment, simulate_vendor
from tests.unit.shard.test_payload_files import append_wide_night, deliver_wide_night, set_quota


@simulate_vendor(site_count=1)
async def test_quota_counts_the_stored_files_against_later_leaves(vendor: SimulatedVendor) -> None:
    await set_quota(vendor, 6)
    await deliver_wide_night(vendor)
    append_wide_night(site := vendor.sites[0], 1, as_file=False)
    await vendor.deliver_log(site)  # The last accepted delivery may cross the quota.
    site.append_command(ApprovePlan(plan_sha256=compute_digest(site.ledger.plan)), site.ledger.plan)
    with pytest.raises(UnavailableError, match="raise site_quota_mib"):
        await vendor.deliver_log(site)


@simulate_vendor(site_count=1)
async def test_no_proposal_revision_is_the_last(vendor: SimulatedVendor) -> None:
    log = change_enrolment(SiteLogBuilder("other"), slot=None, mirror=vendor.mirrors[0])

    async def raise_revision(revision: int) -> int:
        request = shard.RevisionRequest(roster_notes=log.ledger.roster_notes, generation=0, revision=revision)
        return (await vendor.call_shard(log, shard.RAISE_PROPOSAL_REVISION, request)).revision

    with pytest.raises(UnavailableError, match="exceeds the present limit"):
        await raise_revision(MAX_COUNT)
    revision = 1000 * START_TIME_SECONDS
    assert [await raise_revision(revision), await raise_revision(revision + 1)] == [revision, revision + 1]
