"""Emptiness, exclusions and staleness are judged alike for every cause of a deferral."""

import contextlib
import datetime
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.aggregator import mirror_heads
from egressgate.aggregator.inspection import fetch_model, list_versions, recompute_version
from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.aggregator.versions import (
    initialize_model,
    merge_preview,
    merge_releases,
    preview_merge,
    publish_model,
    revert_model,
)
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.lineage import merge
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import PLAN_TOML, START_DATE, WIDE_PLAN_TOML, SiteLogBuilder
from tests.unit.aggregator.test_deferred_sites import configure_shards
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, run_scenario, simulate_vendor
from tests.unit.shard.test_payload_files import upload_file

SITE = "site-0001"
RECIPE = Recipe(max_staleness=0)
# Each context manager logs two releases of SITE, which merges defer until its block ends.
Deferral = Callable[[SimulatedVendor], AbstractAsyncContextManager[None]]


def append_wide_update(site: SiteLogBuilder, age_days: int = 0, plan_toml: bytes = WIDE_PLAN_TOML) -> int:
    """Return the index of the update, which is on base version 0 and precedes its count."""
    site.activate_format().approve_plan(plan_toml)
    window = START_DATE - datetime.timedelta(days=age_days)
    site.append_leaf(site.build_release("update", window, [1] * 40_000, 0, as_file=True))
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    return len(site.leaves) - 2


async def deliver_wide_update(vendor: SimulatedVendor, site: SiteLogBuilder, *arguments) -> None:
    index = append_wide_update(site, *arguments)
    await vendor.deliver_log(site)
    await upload_file(vendor, site, index)


@contextlib.asynccontextmanager
async def stop_shard(vendor: SimulatedVendor) -> AsyncIterator[None]:
    await deliver_wide_update(vendor, vendor.sites[1])
    for host in vendor.shards[1]:
        host.kill_process()
    yield
    await vendor.start_hosts(vendor.shards[1])


@contextlib.asynccontextmanager
async def delay_delivery(vendor: SimulatedVendor) -> AsyncIterator[None]:
    append_update(site := vendor.sites[1], base_version=0)
    await vendor.witness_log(site)
    yield
    await vendor.deliver_log(site)


@contextlib.asynccontextmanager
async def delay_file(vendor: SimulatedVendor) -> AsyncIterator[None]:
    index = append_wide_update(site := vendor.sites[1])
    await vendor.deliver_log(site)
    yield
    await upload_file(vendor, site, index)


@contextlib.asynccontextmanager
async def omit_enrolment(vendor: SimulatedVendor) -> AsyncIterator[None]:
    await deliver_wide_update(vendor, vendor.sites[1])
    enrolment = vendor.enrolments.pop(1)
    mirrors = [replace(each, key=each.shard) for each in vendor.mirrors]  # The simulated ones share a key.
    vendor.session = configure_shards(vendor.session, *mirrors)
    yield
    vendor.enrolments[1] = enrolment


@contextlib.asynccontextmanager
async def fail_verification(vendor: SimulatedVendor) -> AsyncIterator[None]:
    def select_heads(read: mirror_heads.SiteRead, logs) -> None:
        if read.enrolment.site == SITE:
            raise VerificationError("witness-quorum", "injected")
        original(read, logs)

    await deliver_wide_update(vendor, vendor.sites[1])
    original = mirror_heads._select_heads
    with mock.patch.object(mirror_heads, "_select_heads", select_heads):
        yield


@contextlib.asynccontextmanager
async def limit_model(vendor: SimulatedVendor) -> AsyncIterator[None]:
    await deliver_wide_update(vendor, vendor.sites[1])
    with mock.patch.object(merge, "MAX_GROWN_MODEL_BYTES", 10_000):
        yield


ANY_DEFERRAL = pytest.mark.parametrize(
    "defer_site", [stop_shard, delay_delivery, delay_file, omit_enrolment, fail_verification, limit_model]
)


async def deliver_other_update(
    vendor: SimulatedVendor, age_days: int, base_version: int | None = None
) -> None:
    append_update(vendor.sites[0], age_days, base_version=base_version)
    await vendor.deliver_log(vendor.sites[0])


@ANY_DEFERRAL
def test_merge_with_only_deferred_releases_leaves_its_label_unused(defer_site: Deferral) -> None:
    async def merge_twice(vendor: SimulatedVendor) -> None:
        async with defer_site(vendor):
            for operation in (merge_releases, preview_merge):
                with pytest.raises(InputError if defer_site is limit_model else UnavailableError, match=SITE):
                    await operation(vendor.session, "week")
        result = await merge_releases(vendor.session, "week")
        assert (result.version, result.release_count) == (1, 2)

    run_scenario(merge_twice, shard_count=2)


@ANY_DEFERRAL
def test_exclusion_covers_every_logged_release_or_adds_no_version(defer_site: Deferral) -> None:
    async def exclude_site(vendor: SimulatedVendor) -> None:
        await deliver_other_update(vendor, 0)
        async with defer_site(vendor):
            if defer_site in (delay_file, limit_model):  # An exclusion needs neither a file nor a tensor.
                await merge_releases(vendor.session, "week", None, [SITE])
                assert (await merge_releases(vendor.session, "empty")).deferred_sites == {}
            else:
                with pytest.raises(UnavailableError, match=f"cannot exclude {SITE}"):
                    await merge_releases(vendor.session, "week", None, [SITE])
                assert await list_versions(vendor.session) == []
        result = await merge_releases(vendor.session, "week", None, [SITE])
        assert (result.release_count, result.exclusion_counts) == (2, {"excluded-site": 2})
        await recompute_version(vendor.session, result.version)
        assert (await merge_releases(vendor.session, "next")).release_count == 0

    run_scenario(exclude_site, shard_count=2)


@ANY_DEFERRAL
def test_deferral_makes_no_update_stale(defer_site: Deferral) -> None:
    async def merge_weeks(vendor: SimulatedVendor) -> None:
        async with defer_site(vendor):
            for week in range(2):
                await deliver_other_update(vendor, week)
                result = await merge_releases(vendor.session, f"week-{week}", RECIPE)
                assert (result.release_count, list(result.deferred_sites)) == (2, [SITE])
        await deliver_other_update(vendor, 2, base_version=0)  # That site was not deferred.
        result = await merge_preview(vendor.session, "last", (await preview_merge(vendor.session, "last"))[1])
        assert (result.release_count, result.exclusion_counts) == (3, {"stale": 1})
        assert (await vendor.read_lineage(vendor.sites[1]))[-1].ranges[0].exclusions == ()
        await recompute_version(vendor.session)

    run_scenario(merge_weeks, shard_count=2)


@simulate_vendor(shard_count=2)
async def test_only_the_latest_deferrals_among_the_ancestors_are_excused(vendor: SimulatedVendor) -> None:
    async def merge_week(week: int, is_deferred: bool) -> None:
        await deliver_other_update(vendor, week)
        enrolment = vendor.enrolments.pop(1) if is_deferred else vendor.enrolments[1]
        assert bool((await merge_releases(vendor.session, f"{week}", RECIPE)).deferred_sites) == is_deferred
        vendor.enrolments[1] = enrolment

    for week, is_deferred in enumerate((False, True, False, True, True), 1):
        await merge_week(week, is_deferred)
    await revert_model(vendor.session, "revert", 4)
    for base_version in (2, 3, 5):
        append_update(site := vendor.sites[1], base_version, base_version=base_version)
    await vendor.deliver_log(site)
    await merge_releases(vendor.session, "last")
    (usage_range,) = (await vendor.read_lineage(site))[-1].ranges
    assert [each.index - usage_range.end for each in usage_range.exclusions] == [-5, -1]
    await recompute_version(vendor.session)


@simulate_vendor(shard_count=2)
async def test_deferral_is_excused_although_its_report_is_lost(vendor: SimulatedVendor) -> None:
    async with stop_shard(vendor):
        await deliver_other_update(vendor, 0)
        with mock.patch.object(ModelLogClient, "store_merge_report"):
            await merge_releases(vendor.session, "first", RECIPE)
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {}


@pytest.mark.parametrize("clip_norm", range(2, 6))  # It changes the order of the definitions.
def test_site_whose_tensors_do_not_fit_leaves_the_space_to_another(clip_norm: int) -> None:
    async def merge_sites(vendor: SimulatedVendor) -> None:
        await deliver_wide_update(vendor, vendor.sites[0])
        for age_days in range(2):
            plan_toml = WIDE_PLAN_TOML.replace(b"1.0", b"%d.%d" % (clip_norm, age_days))
            await deliver_wide_update(vendor, vendor.sites[1], age_days, plan_toml)
        with mock.patch.object(merge, "MAX_GROWN_MODEL_BYTES", 500_000):
            result = await merge_releases(vendor.session, "week")
        assert (result.release_count, list(result.deferred_sites)) == (2, [SITE])

    run_scenario(merge_sites)


@simulate_vendor()
async def test_dropping_a_tensor_makes_room_and_keeps_pending_updates(vendor: SimulatedVendor) -> None:
    session, plan = vendor.session, parse_plan_toml(PLAN_TOML)
    await initialize_model(
        session, "init", plan, encode_model({"update": np.ones(4), "frozen": np.ones(999)})
    )
    await vendor.deliver_updates(1)
    await merge_releases(session, "first", Recipe(optimizer="adam", max_staleness=0))
    for site in vendor.sites:
        site.approve_plan(PLAN_TOML.replace(b"1.0", b"2.0"))
    await vendor.deliver_updates(base_version=2)
    with mock.patch.object(merge, "MAX_GROWN_MODEL_BYTES", len(await fetch_model(session))):
        with pytest.raises(InputError, match="model publish --drop-tensor"):
            await merge_releases(session, "second")
        with pytest.raises(InputError, match="the parent has no tensor 'update'"):
            await publish_model(session, "smaller", None, 2, dropped_tensors=["update"])
        names = ["frozen", plan.definition_digests["update"]]
        for is_repeat in (False, True):
            result = await publish_model(session, "smaller", None, 2, dropped_tensors=names)
            assert (result.version, result.duplicate) == (3, is_repeat)
        assert (await merge_releases(session, "second")).release_count == 4
    history = await session.model_log_client.fetch_history()
    model, state = map(decode_model, await session.model_log_client.fetch_files(history.get_version(4)))
    assert len(model) == 1 and {key.partition("/")[0] for key in state} == model.keys()
    for version in (3, 4):
        await recompute_version(session, version)
