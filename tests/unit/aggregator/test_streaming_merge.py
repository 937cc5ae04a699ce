"""A merge hashes and spools pages before it knows that their site is valid, and checks its own bounds."""

import asyncio
import dataclasses
import errno
import functools
from collections import Counter
from collections.abc import Callable
from typing import Any

import pytest

from egressgate import aggregator
from egressgate.aggregator import (
    list_versions,
    merge_preview,
    merge_releases,
    model_log_client,
    preview_merge,
    recompute_version,
    versions,
)
from egressgate.api import witness
from egressgate.api.vendor import READ_RANGES
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.spool import Spool
from egressgate.lineage.usage_file import count_usage_bytes
from egressgate.shard import operator_endpoints
from egressgate.transport.interfaces import Request, Response
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, run_scenario, simulate_vendor


def test_every_public_name_resolves() -> None:
    assert [getattr(aggregator, name).__name__ for name in aggregator.__all__] == aggregator.__all__


def test_site_that_fails_on_its_last_page_has_no_effect(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(operator_endpoints, "PAGE_SIZE_BYTES", 1)

    def alter_last_entry(read_leaves: Callable[..., Any], mirror: Any, start: int, *limits: int) -> Any:
        leaves, size_bytes = read_leaves(mirror, start, *limits)
        if mirror.ledger.chain.enrolment.slot == 1 and start + len(leaves) == mirror.ledger.size:
            leaves[-1] = Leaf(leaves[-1].entry + b" ", leaves[-1].payload)
        return leaves, size_bytes

    async def merge_altered_site(vendor: SimulatedVendor) -> None:
        for age_days in range(3):
            for slot, site in enumerate(vendor.sites):
                append_update(site, age_days, mean=(0.5, slot / 10, 0, 0))
                await vendor.deliver_log(site, len(site.leaves) - 2 if age_days else 0)
        expected, _ = await preview_merge(vendor.session, "week", excluded_sites=["site-0001"])
        for host in vendor.shards[0]:
            segments = host.program.replica.store.segments
            segments.read_leaves = functools.partial(alter_last_entry, segments.read_leaves)
        result = await merge_releases(vendor.session, "week")
        assert "usage-root" in result.deferred_sites["site-0001"]
        assert (result.release_count, result.model_sha256) == (12, expected.model_sha256)
        assert (await vendor.read_lineage(vendor.sites[1]))[0].ranges == ()

    run_scenario(merge_altered_site, site_count=3)


def test_withdrawal_on_a_later_page_excludes_earlier_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(operator_endpoints, "PAGE_SIZE_BYTES", 1)

    async def merge_withdrawn_pages(vendor: SimulatedVendor) -> None:
        for age_days in range(3):
            await vendor.deliver_updates(age_days)
        vendor.sites[1].append_command(Withdraw())
        await vendor.deliver_log(vendor.sites[1])
        result = await merge_releases(vendor.session, "week")
        assert (result.release_count, result.exclusion_counts) == (6, {"withdrawn": 6})

    run_scenario(merge_withdrawn_pages)


def test_witnesses_reveal_the_one_mirror_that_is_behind_in_few_requests() -> None:
    async def merge_with_lag(vendor: SimulatedVendor) -> None:
        path_counts: Counter[str] = Counter()

        class CountingClient:
            async def send_request(self, url: str, request: Request, timeout_seconds: float) -> Response:
                path_counts[request.path] += 1
                return await vendor.session.http.send_request(url, request, timeout_seconds)

        await vendor.deliver_updates()
        vendor.sites[35].append_command(Withdraw())
        for site in vendor.sites[30:]:
            await vendor.witness_log(site)
        session = dataclasses.replace(vendor.session, outbound_http=CountingClient())
        result = await merge_releases(session, "week")
        assert (list(result.deferred_sites), result.unchecked_sites) == (["site-0035"], [])
        paths = (witness.FIND_DIFFERING_LOGS.path, witness.READ_KNOWN_CHECKPOINTS.path)
        assert all(path_counts[path] <= count for path, count in zip(paths, (8, 3), strict=True))

    run_scenario(merge_with_lag, site_count=40)


@simulate_vendor(site_count=4, shard_count=2)
async def test_input_limit_defers_the_highest_slots_whichever_shard_is_slower(
    vendor: SimulatedVendor,
) -> None:
    await vendor.deliver_updates()
    size_bytes = sum(len(leaf.entry) + len(leaf.payload) for leaf in vendor.sites[0].leaves)
    vendor.shards[0][0].kill_process()
    result = await merge_releases(vendor.session, "week", max_input_bytes=size_bytes * 5 // 2)
    assert list(result.deferred_sites) == ["site-0002", "site-0003"]


def test_exceeded_bounds_name_their_cause_and_add_no_version(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_write(*_: object) -> int:
        raise OSError(errno.ENOSPC, "No space left on device")

    async def exceed_bounds(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        for target, name, value, message in [
            (model_log_client, "MAX_USAGE_BYTES", 100, "2 sites and 2 exclusions"),
            (Spool, "append_bytes", fail_write, "No space left on device; set TMPDIR"),
        ]:
            for operation in (merge_releases, preview_merge):
                with monkeypatch.context() as patch, pytest.raises(InputError, match=message):
                    patch.setattr(target, name, value)
                    await operation(vendor.session, "week", excluded_sites=["site-0001"])
        assert await list_versions(vendor.session) == []

    run_scenario(exceed_bounds)


@pytest.mark.parametrize("is_pinned", [False, True])
def test_sites_whose_exclusions_overflow_the_record_wait_for_the_next_version(
    monkeypatch: pytest.MonkeyPatch, is_pinned: bool
) -> None:
    async def merge_twice(vendor: SimulatedVendor) -> None:
        # Sites 1 and 2 have 20 and 30 stale updates, and the operator excludes 70 releases of site 3.
        for site, night_count, base_version in zip(vendor.sites, (1, 20, 30, 35), (0, 9, 9, 0), strict=True):
            for age_days in range(night_count):
                append_update(site, age_days, base_version=base_version)
            await vendor.deliver_log(site)
        sizes, session, excluded = [], vendor.session, ["site-0003"]
        with monkeypatch.context() as patch:
            patch.setattr(versions, "check_usage_size", lambda item: sizes.append(count_usage_bytes(item)))
            await preview_merge(session, "first", excluded_sites=excluded)
        monkeypatch.setattr(model_log_client, "MAX_USAGE_BYTES", sizes[0] - 100)
        preview, candidate = await preview_merge(session, "first", excluded_sites=excluded)
        assert list(preview.deferred_sites) == ["site-0002"]
        if is_pinned:
            first = await merge_preview(session, "first", candidate)
        else:
            first = await merge_releases(session, "first", excluded_sites=excluded)
        assert (first.release_count, first.exclusion_counts) == (22, {"stale": 20, "excluded-site": 70})
        assert (await recompute_version(session)).summary.model_sha256 == preview.model_sha256
        second = await merge_releases(session, "second")
        assert (second.release_count, second.exclusion_counts, second.deferred_sites) == (
            30,
            {"stale": 30},
            {},
        )

    run_scenario(merge_twice, site_count=4)


def test_merge_without_a_deadline_may_outlast_the_request_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(operator_endpoints, "PAGE_SIZE_BYTES", 1)

    async def merge_slowly(vendor: SimulatedVendor) -> None:
        class SlowClient:
            async def send_request(self, url: str, request: Request, timeout_seconds: float) -> Response:
                await asyncio.sleep(4 if request.path == READ_RANGES.path else 0)
                return await vendor.session.http.send_request(url, request, timeout_seconds)

        for age_days in range(5):
            await vendor.deliver_updates(age_days)
        session = dataclasses.replace(vendor.session, http=SlowClient())
        with pytest.raises(UnavailableError, match="did not finish within 30 s"):
            await merge_releases(session, "week")
        result = await merge_releases(dataclasses.replace(session, has_deadline=False), "week")
        assert result.release_count == 20

    run_scenario(merge_slowly)
