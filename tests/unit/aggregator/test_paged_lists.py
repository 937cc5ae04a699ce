"""The operator reads the lists of versions and of withdrawal positions in pages."""

from collections import Counter
from unittest import mock

import pytest

from egressgate.aggregator.versions import merge_releases
from egressgate.api.merge_state import READ_WITHDRAWAL_POSITIONS_PAGE
from egressgate.api.vendor import LIST_VERSIONS_PAGE
from egressgate.ledger.commands import Withdraw
from egressgate.modellog import pages
from egressgate.transport.interfaces import Request
from tests.unit.aggregator.test_withdrawal_positions import prove_last_entry, register_proof
from tests.unit.aggregator.vendor import SimulatedVendor, intercept_requests, run_scenario, simulate_vendor

PAGE_PATHS = (LIST_VERSIONS_PAGE.path, READ_WITHDRAWAL_POSITIONS_PAGE.path)


@pytest.fixture(autouse=True)
def use_single_item_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pages, "MAX_PAGE_BYTES", 1)


async def merge_version(vendor: SimulatedVendor, label: str) -> None:
    await vendor.deliver_updates(age_days=2 if label == "first" else 1)
    await merge_releases(vendor.session, label)


def test_page_ends_before_the_item_that_exceeds_its_size() -> None:
    with mock.patch.object(pages, "MAX_PAGE_BYTES", 20):
        assert pages.select_page([bytes(8)] * 3) == [bytes(8)] * 2
        assert pages.select_page([bytes(30), b""]) == [bytes(30)]


def test_lists_of_several_pages_are_complete() -> None:
    async def count_request(request: Request) -> None:
        request_counts[request.path] += 1

    async def read_lists(vendor: SimulatedVendor) -> None:
        for label in ("first", "second"):
            await merge_version(vendor, label)
        for site in vendor.sites:
            site.append_command(Withdraw())
            await register_proof(vendor, prove_last_entry(site))
        client = intercept_requests(vendor.session, count_request).model_log_client
        versions = (await client.fetch_history()).versions
        assert [(each.manifest.label, each.release_count) for each in versions] == [
            ("first", 4),
            ("second", 4),
        ]
        positions = [each.position for each in (await client.fetch_withdrawal_positions()).values()]
        assert positions == [(0, site.tree.size) for site in vendor.sites]

    request_counts: Counter[str] = Counter()
    run_scenario(read_lists)
    for path in PAGE_PATHS:
        assert request_counts[path] > 1


@simulate_vendor()
async def test_version_that_is_logged_between_two_pages_is_listed(vendor: SimulatedVendor) -> None:
    async def merge_after_first_page(endpoint, message):
        page = await call_leader(endpoint, message)
        if message.start == 0:
            await merge_version(vendor, "second")
        return page

    await merge_version(vendor, "first")
    client = intercept_requests(vendor.session, mock.AsyncMock(return_value=None)).model_log_client
    call_leader, client.call_leader = client.call_leader, merge_after_first_page
    assert [each.manifest.label for each in (await client.fetch_history()).versions] == ["first", "second"]
