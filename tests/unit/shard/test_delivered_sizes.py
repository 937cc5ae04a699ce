"""The reply to a delivery whose own payload file is still to come."""

from unittest import mock

from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.file_quorum import FileQuorum
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_payload_files import (
    append_wide_night,
    deliver_wide_night,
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
