"""The reply to a delivery whose own payload file is still to come."""

from unittest import mock

from egressgate.api import shard
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.file_quorum import FileQuorum
from egressgate.shard.site_access import SiteAccess
from tests.unit.aggregator.vendor import build_delivery, simulate_vendor
from tests.unit.shard.test_payload_files import (
    append_wide_night,
    deliver_wide_night,
    get_payload,
    list_holders,
    refuse_copies,
    upload_file,
)


@simulate_vendor(site_count=1)
async def test_receipted_nights_need_no_further_exchange_of_sizes(vendor):
    site, size = vendor.sites[0], await deliver_wide_night(vendor, 1) + 1
    earlier_receipt = (await vendor.deliver_log(site, size)).receipt
    index = append_wide_night(site)
    with mock.patch.object(FileQuorum, "confirm_sizes", side_effect=AssertionError):
        head = await vendor.deliver_log(site, size)
    assert (head.receipt, head.receipted_size, head.missing_indexes) == (earlier_receipt, size, (index,))


@simulate_vendor(site_count=1)
async def test_file_of_an_unreceipted_night_needs_a_majority(vendor):
    site, size = vendor.sites[0], await deliver_wide_night(vendor, 2) + 1
    index = append_wide_night(site, 1)
    await vendor.deliver_log(site, size)
    with refuse_copies(), mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]):
        await upload_file(vendor, site, index)
        append_wide_night(site)
        head = await vendor.deliver_log(site, index + 1)
    assert head.receipted_size == parse_statement(head.receipt, Receipt).body.size == size


@simulate_vendor(site_count=1)
async def test_first_file_needs_a_majority_if_a_later_delivery_overtakes_the_reply(vendor):
    async def confirm_and_deliver(*arguments, **options):
        result = await confirm_site(*arguments, **options)
        if (start := len(site.leaves)) == index + 3:
            append_wide_night(site)
            await vendor.deliver_log(site, start)
        return result

    site, confirm_site = vendor.sites[0], SiteAccess.confirm_site
    index = append_wide_night(site, 2)
    await vendor.deliver_log(site)
    with refuse_copies(), mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]):
        await upload_file(vendor, site, index)
        append_wide_night(site, 1)
        with mock.patch.object(SiteAccess, "confirm_site", confirm_and_deliver):
            head = await vendor.call_shard(site, shard.DELIVER, build_delivery(site, index + 1))
        assert len(site.leaves) == index + 5 and len(list_holders(vendor, get_payload(site, index)[1])) == 1
    assert head.receipted_size <= index
