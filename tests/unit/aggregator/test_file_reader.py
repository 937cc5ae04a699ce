"""A merge and its verification download only the payload files that they use, a few at a time."""

import contextlib
import datetime
from unittest import mock

import msgspec
import pytest

from egressgate.aggregator import file_reader
from egressgate.aggregator.inspection import describe_version, recompute_version
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.api import vendor as vendor_api
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.transport.group_client import ShardClient
from egressgate.transport.transfer_window import TransferWindow
from tests.support.site_log import START_DATE, WIDE_PLAN_TOML
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_payload_files import get_payload, upload_file


@contextlib.contextmanager
def record_downloads():
    """Yield a list that gets each download's origin and index, and one of concurrent downloads' counts."""
    downloads, active, active_counts, download_file = [], set(), [], file_reader.download_release_file

    async def record_download(group, source, *arguments):
        downloads.append((source.origin, source.log_index))
        active.add(source)
        active_counts.append(len(active))
        address = await download_file(group, source, *arguments)
        active.remove(source)
        return address

    with mock.patch.object(file_reader, "download_release_file", record_download):
        yield downloads, active_counts


async def deliver_night(vendor, site, age_days, **fields):
    if site.ledger.log_format < 3:
        site.activate_format().approve_plan(WIDE_PLAN_TOML)
    window = START_DATE - datetime.timedelta(days=age_days)
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    site.append_leaf(site.build_release("update", window, [age_days] * 40_000, as_file=True, **fields))
    await vendor.deliver_log(site)
    await upload_file(vendor, site, index := len(site.leaves) - 1)
    assert (await vendor.deliver_log(site)).receipted_size is None
    return index


@simulate_vendor()
async def test_withdrawn_stale_and_excluded_files_are_not_downloaded(vendor):
    site, excluded_site = vendor.sites
    withdrawn_index = await deliver_night(vendor, site, 0)
    used_index = await deliver_night(vendor, site, 1)
    await deliver_night(vendor, site, 2, base_version=9)
    await deliver_night(vendor, excluded_site, 0)
    site.append_command(Withdraw(first_window=START_DATE))
    await vendor.deliver_log(site)
    with record_downloads() as (downloads, _):
        _, preview = await preview_merge(vendor.session, "first", excluded_sites=["site-0001"])
        result = await merge_preview(vendor.session, "first", preview)
        await recompute_version(vendor.session)
        detail = await describe_version(vendor.session, include_releases=True)
    assert result.exclusion_counts == {"withdrawn": 2, "stale": 1, "excluded-site": 2}
    assert downloads == [(site.ledger.chain.enrolment.origin, used_index)] * 3
    assert detail.excluded_releases[1].payload_sha256 == get_payload(site, withdrawn_index)[0].sha256


@simulate_vendor()
async def test_concurrent_downloads_are_bounded(vendor):
    for site in vendor.sites:
        for age_days in range(3):
            await deliver_night(vendor, site, age_days)
    with record_downloads() as (_, active_counts):
        assert (await merge_releases(vendor.session, "first")).release_count == 12
    assert max(active_counts) == file_reader.MAX_CONCURRENT_FILE_COUNT


@simulate_vendor(site_count=1)
async def test_only_the_loss_of_the_missing_file_makes_a_version_unverifiable(vendor):
    (site,) = vendor.sites
    withdrawn_index, used_index = [await deliver_night(vendor, site, age_days) for age_days in (0, 1)]
    site.append_command(Withdraw(first_window=START_DATE))
    await vendor.deliver_log(site)
    await merge_releases(vendor.session, "first")
    with mock.patch.object(
        file_reader, "download_release_file", side_effect=NotFoundError("no replica has it")
    ):
        for index, error_type, message in (
            (withdrawn_index, UnavailableError, "refills it"),
            (used_index, NotFoundError, f"needs the payload of entry {used_index} "),
        ):
            site.append_loss(index)
            await vendor.deliver_log(site)
            with pytest.raises(error_type, match=message):
                await recompute_version(vendor.session)


async def copy_long_ranges(vendor, before_copy=lambda _file: None):
    (site,), value_count = vendor.sites, 400_000
    site.activate_format().approve_plan(WIDE_PLAN_TOML.replace(b"40000", b"%d" % value_count))
    site.append_leaf(site.build_release("update", START_DATE, list(range(value_count)), as_file=True))
    await vendor.deliver_log(site)
    await upload_file(vendor, site, index := len(site.leaves) - 1)
    (file, payload), enrolment = get_payload(site, index), site.ledger.chain.enrolment
    window = TransferWindow(max_range_length=vendor_api.MAX_SITE_CHUNK_COUNT)
    window.range_length = 2 * MAX_RANGE_CHUNK_COUNT + 1
    assert len(payload) > window.range_length * CHUNK_SIZE_BYTES
    offsets, copied = range(5, len(payload)), bytearray(len(payload) - 5)

    def write_bytes(offset, data):
        copied[offset : offset + len(data)] = data

    group = ShardClient(vendor.session.http, vendor.session.get_shard_urls(enrolment.mirror))
    source = file_reader.ReleaseFile(enrolment.origin, 0, index, file)
    before_copy(file)
    await file_reader.copy_bytes(group, source, offsets, write_bytes, 10, window)
    assert copied == payload[5:]


@simulate_vendor(site_count=1)
async def test_long_range_is_read_from_a_replica_of_0_6_0(vendor):
    with contextlib.ExitStack() as patches:
        limit = mock.patch.object(vendor_api, "MAX_SITE_CHUNK_COUNT", MAX_RANGE_CHUNK_COUNT)
        await copy_long_ranges(vendor, lambda _: patches.enter_context(limit))


@simulate_vendor(site_count=1)
async def test_damage_in_a_long_range_is_repaired_and_not_blamed_on_the_site(vendor):
    def damage_other_chunk_of_each_copy(file):
        paths = [(node.drive, path) for node in vendor.shards[0] for path in node.drive.files]
        copies = [(drive, path) for drive, path in paths if path.endswith(file.name)]
        assert len(copies) > 1
        for chunk_index, (drive, path) in enumerate(copies):
            drive.flip_bit(path, 8 * (chunk_index * CHUNK_SIZE_BYTES + 100))

    await copy_long_ranges(vendor, damage_other_chunk_of_each_copy)


def test_request_for_a_short_range_has_only_the_fields_of_0_6_0():
    request = vendor_api.SiteChunksRequest(origin="site", generation=0, index=1, start=0, end=1)
    assert set(msgspec.to_builtins(request)) == {"origin", "generation", "index", "start", "end"}
