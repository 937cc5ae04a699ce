"""Each release is used at most once, whatever fails, and each site can prove how."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import describe_version, fetch_model, list_versions, recompute_version
from egressgate.aggregator.versions import initialize_model, merge_releases, revert_model
from egressgate.api import vendor as messages
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    InputError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.log_state import Leaf
from egressgate.lineage import version_builder
from egressgate.lineage.manifest import list_inheriting_versions
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.usage import Exclusion
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.plan import parse_plan_toml
from egressgate.shard import operator_endpoints
from tests.support.site_log import PLAN_TOML, START_DATE, derive_key
from tests.unit.aggregator.vendor import append_update, run_scenario, simulate_vendor, start_successor

PLAN = parse_plan_toml(PLAN_TOML)


async def read_weights(vendor) -> list[float]:
    return decode_model(await fetch_model(vendor.session))[PLAN.definition_digests["update"]].tolist()


async def read_bounds(vendor, site) -> list[list[tuple[int, int]]]:
    return [[(item.start, item.end) for item in usage.ranges] for usage in await vendor.read_lineage(site)]


@simulate_vendor(site_count=3, shard_count=2)
async def test_consecutive_versions_use_each_release_once(vendor):
    for week in range(2):
        await vendor.deliver_updates(week)
        assert (await merge_releases(vendor.session, f"week-{week}")).release_count == 6
    assert (await merge_releases(vendor.session, "nothing-new")).release_count == 0
    assert await read_weights(vendor) == pytest.approx([1, 0, 0, 0], abs=1e-4)
    for site in vendor.sites:
        assert await read_bounds(vendor, site) == [[(0, 6)], [(6, 8)], [(8, 8)]]
        assert (await vendor.read_lineage(site))[0].ranges[0].root == site.tree.compute_root(6).hex()
    for version in (1, 2, 3):
        assert (await recompute_version(vendor.session, version)).summary.version == version


@simulate_vendor()
async def test_same_label_replays_and_other_parameters_conflict(vendor):
    await vendor.deliver_updates(0)
    first = await merge_releases(vendor.session, "week")
    await vendor.deliver_updates(1)
    assert await merge_releases(vendor.session, "week") == replace(first, duplicate=True)
    for request in [
        merge_releases(vendor.session, "week", Recipe(learning_rate=2)),
        merge_releases(vendor.session, "week", excluded_sites=["site-0001"]),
        revert_model(vendor.session, "week", 1),
        initialize_model(vendor.session, "week", PLAN),
    ]:
        with pytest.raises(ConflictError):
            await request
    assert len(await list_versions(vendor.session)) == 1


@simulate_vendor()
async def test_concurrent_merges_share_no_release(vendor):
    await vendor.deliver_updates()
    results = await asyncio.gather(*(merge_releases(vendor.create_session(), label) for label in "aabc"))
    assert results[0].version == results[1].version
    assert sorted(item.release_count for item in await list_versions(vendor.session)) == [0, 0, 4]


@pytest.mark.parametrize("delay_ms", range(0, 40, 2))
def test_power_loss_during_a_merge_leaves_the_whole_version_or_none(delay_ms):
    async def cut_power_and_retry(vendor):
        await vendor.deliver_updates()
        is_submitted = asyncio.Event()
        vendor.world.network.request_observers.append(
            lambda _source, _destination, request: (
                request.path == messages.SUBMIT_VERSION.path and is_submitted.set()
            )
        )
        merge = asyncio.create_task(merge_releases(vendor.session, "week"))
        await is_submitted.wait()
        await asyncio.sleep(delay_ms / 1000)
        merge.cancel()
        for host in vendor.model_log:
            host.cut_power()
        await vendor.start_hosts(vendor.model_log)
        result = await merge_releases(vendor.session, "week")
        assert (result.version, result.release_count) == (1, 4)
        assert (await recompute_version(vendor.session)).summary.model_sha256 == result.model_sha256

    run_scenario(cut_power_and_retry)


@simulate_vendor()
async def test_version_is_not_acknowledged_without_a_witness_quorum(vendor):
    await vendor.deliver_updates()
    for host in vendor.witnesses[:2]:
        host.kill_process()
    with pytest.raises(UnavailableError):
        await merge_releases(vendor.session, "week")
    assert await vendor.read_lineage(vendor.sites[0]) == []
    await vendor.start_hosts(vendor.witnesses[:2])
    assert (await merge_releases(vendor.session, "week")).release_count == 4


@simulate_vendor(site_count=4, shard_count=2)
async def test_sites_of_an_unreachable_shard_wait_for_the_next_version(vendor):
    await vendor.deliver_updates()
    for host in vendor.shards[1]:
        host.cut_power()
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, list(result.deferred_sites)) == (4, ["site-0001", "site-0003"])
    for host in vendor.shards[0]:
        host.cut_power()
    with pytest.raises(UnavailableError, match="unreachable"):
        await merge_releases(vendor.session, "second")
    await vendor.start_hosts(vendor.shards[0] + vendor.shards[1])
    assert (await merge_releases(vendor.session, "second")).release_count == 4
    assert await read_bounds(vendor, vendor.sites[1]) == [[], [(0, 6)]]


@simulate_vendor(site_count=4, shard_count=2)
async def test_sites_beyond_the_input_limit_wait_for_the_next_merge(vendor):
    await vendor.deliver_updates(0)
    with pytest.raises(InputError, match="--max-input-bytes"):
        await merge_releases(vendor.session, "first", max_input_bytes=1)
    site_size_bytes = sum(len(leaf.entry) + len(leaf.payload) for leaf in vendor.sites[0].leaves)
    first = await merge_releases(vendor.session, "first", max_input_bytes=site_size_bytes * 7 // 2)
    assert (first.version, first.release_count, len(first.deferred_sites)) == (1, 6, 1)
    second = await merge_releases(vendor.session, "second", max_input_bytes=site_size_bytes * 7 // 2)
    assert (second.release_count, second.deferred_sites) == (2, {})
    for version in (1, 2):
        assert (await recompute_version(vendor.session, version)).summary.version == version


@simulate_vendor(site_count=1)
async def test_restored_shard_never_moves_a_cursor_back(vendor):
    (site,) = vendor.sites
    await vendor.deliver_log(site)
    backups = [host.drive.take_backup() for host in vendor.shards[0]]
    await vendor.deliver_updates(0)
    await merge_releases(vendor.session, "first")
    for host, backup in zip(vendor.shards[0], backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(vendor.shards[0])
    with pytest.raises(
        UnavailableError, match="it has 4 entries of generation 0, and an earlier version read 6"
    ):
        await merge_releases(vendor.session, "second")
    with pytest.raises(UnavailableError, match="refill"):
        await recompute_version(vendor.session, 1)
    await vendor.deliver_updates(1)  # One record now spans the cursor.
    await merge_releases(vendor.session, "second")
    assert await read_bounds(vendor, site) == [[(0, 6)], [(6, 8)]]
    assert (await recompute_version(vendor.session, 1)).summary.release_count == 2


def test_ranges_larger_than_a_page_are_read_whole(monkeypatch):
    monkeypatch.setattr(operator_endpoints, "PAGE_SIZE_BYTES", 1)

    async def merge_pages(vendor):
        for age_days in range(3):
            await vendor.deliver_updates(age_days)
        assert (await merge_releases(vendor.session, "week")).release_count == 40 * 6

    run_scenario(merge_pages, site_count=40)


@simulate_vendor()
async def test_payload_that_a_shard_altered_is_not_merged(vendor):
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first")
    await vendor.deliver_updates(1)

    def read_altered_leaves(read_leaves, mirror, *arguments):
        leaves, size_bytes = read_leaves(mirror, *arguments)
        if mirror.ledger.chain.enrolment.site == "site-0001":
            leaves[-1] = Leaf(leaves[-1].entry, bytes(32))
        return leaves, size_bytes

    for host in vendor.shards[0]:
        segments = host.program.replica.store.segments
        segments.read_leaves = functools.partial(read_altered_leaves, segments.read_leaves)
    result = await merge_releases(vendor.session, "second")
    assert result.release_count == 2
    assert "payload-digest" in result.deferred_sites["site-0001"]
    with pytest.raises(VerificationError, match="payload-digest"):
        await recompute_version(vendor.session, 1)


def test_recomputation_detects_a_model_that_the_releases_do_not_give(monkeypatch):
    async def merge_dishonestly(vendor):
        await vendor.deliver_updates()
        with monkeypatch.context() as patch:
            patch.setattr(version_builder, "compute_model", lambda *_: ModelFiles(encode_model({})))
            await merge_releases(vendor.session, "week")
        with pytest.raises(VerificationError, match="model_sha256"):
            await recompute_version(vendor.session)

    run_scenario(merge_dishonestly)


@simulate_vendor(site_count=4)
async def test_each_exclusion_has_a_reason_that_the_site_can_see(vendor):
    withdrawing, excluded, stale, uncounted = vendor.sites
    append_update(withdrawing, 1)
    withdrawing.append_command(Withdraw(queries=("update",)))
    append_update(withdrawing, 0)  # Later than the command, so it is used.
    append_update(excluded)
    append_update(stale, base_version=9)
    uncounted.append_leaf(uncounted.build_release("update"))
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites))
    result = await merge_releases(vendor.session, "week", excluded_sites=["site-0001"])
    assert [(await vendor.read_lineage(site))[0].ranges[0].exclusions for site in vendor.sites] == [
        (Exclusion(5, "withdrawn"),),
        (Exclusion(4, "excluded-site"), Exclusion(5, "excluded-site")),
        (Exclusion(5, "stale"),),
        (Exclusion(4, "missing-denominator"),),
    ]
    detail = await describe_version(vendor.session, include_releases=True)
    used = [("site-0000", 4), ("site-0000", 7), ("site-0000", 8), ("site-0002", 4)]
    assert [(release.site, release.index) for release in detail.releases] == used
    assert (result.release_count, len(detail.excluded_releases)) == (4, 5)
    await recompute_version(vendor.session)
    assert (await merge_releases(vendor.session, "next")).release_count == 0


@simulate_vendor()
async def test_revert_restores_the_model_and_ends_inheritance(vendor):
    await initialize_model(vendor.session, "init", PLAN)
    results = []
    for week in range(2):
        await vendor.deliver_updates(week)
        results.append(await merge_releases(vendor.session, f"week-{week}"))
    await vendor.deliver_updates(2, base_version=3)
    await vendor.deliver_updates(3, base_version=2)
    assert (await revert_model(vendor.session, "undo", 2)).model_sha256 == results[0].model_sha256
    # An update that was computed on the reverted version would carry its releases back in.
    assert (await merge_releases(vendor.session, "week-2")).exclusion_counts == {"stale": 2}
    assert await read_weights(vendor) == pytest.approx([1, 0, 0, 0], abs=1e-4)
    manifests = {
        usage.manifest.version: usage.manifest for usage in await vendor.read_lineage(vendor.sites[0])
    }
    assert [list_inheriting_versions(manifests, version) for version in (2, 3)] == [[3, 4, 5], []]
    for version in manifests:
        await recompute_version(vendor.session, version)


@simulate_vendor(site_count=1)
async def test_successor_log_gets_its_own_range_and_can_withdraw_from_its_predecessor(vendor):
    (site,) = vendor.sites
    await vendor.deliver_updates()
    start_successor(site)
    site.append_command(Withdraw(last_window=START_DATE))
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "week")).exclusion_counts == {"withdrawn": 2}
    assert await read_bounds(vendor, site) == [[(0, 6), (0, 2)]]
    await recompute_version(vendor.session)


@simulate_vendor(site_count=1)
async def test_site_that_enrols_later_proves_that_earlier_versions_used_nothing(vendor):
    await merge_releases(vendor.session, "first")
    vendor.sites += [vendor.enrol_site(1), vendor.enrol_site(300)]  # Inside and outside the first usage tree.
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "second")
    del vendor.enrolments[1]
    append_update(vendor.sites[0], 1)
    await vendor.deliver_log(vendor.sites[0])
    assert list((await merge_releases(vendor.session, "third")).deferred_sites) == ["site-0001"]
    for site, end in zip(vendor.sites, (8, 6, 6), strict=True):
        assert await read_bounds(vendor, site) == [[], [(0, 6)], [(6, end)]]


@simulate_vendor()
async def test_only_a_sites_current_keys_read_its_usage(vendor):
    site, other = vendor.sites
    old_key, old_notes = site.auditor_key, site.ledger.roster_notes
    site.auditor_key = derive_key("new-auditor")
    site.append_roster(auditor_keys=(site.auditor_key.verifier.encode(),))
    site.append_handover()
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "week")
    replies = []
    vendor.world.network.response_observers.append(lambda *arguments: replies.append(arguments[-1].body))
    assert len(await vendor.read_lineage(site)) == 1
    assert b"site-0000" in b"".join(replies) and b"site-0001" not in b"".join(replies)
    for request in [
        vendor.read_lineage(site, other.auditor_key),
        vendor.read_lineage(site, old_key),
        vendor.read_lineage(site, old_key, old_notes),
        list_versions(vendor.create_session("auditor")),
    ]:
        with pytest.raises(AuthorizationError):
            await request


@simulate_vendor()
async def test_bad_input_adds_no_version(vendor):
    for request, error_type in [
        (merge_releases(vendor.session, ""), InputError),
        (merge_releases(vendor.session, "a\nb"), InputError),
        (merge_releases(vendor.session, "week", Recipe(learning_rate=float("nan"))), InputError),
        (merge_releases(vendor.session, "week", excluded_sites=["site-9999"]), InputError),
        (initialize_model(vendor.session, "init", PLAN, b"not safetensors"), InputError),
        (revert_model(vendor.session, "undo", 1), NotFoundError),
    ]:
        with pytest.raises(error_type):
            await request
    assert await list_versions(vendor.session) == []
