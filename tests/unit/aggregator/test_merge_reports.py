"""A merge report is unsigned, so the operator's certificate must not change later merges through it."""

from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.aggregator.versions import merge_releases
from egressgate.errors import ConflictError
from egressgate.lineage.recipe import Recipe
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

RECIPE = Recipe(learning_rate=-3, max_staleness=2)


@simulate_vendor()
async def test_report_of_a_logged_version_is_final(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first", RECIPE)
    client = vendor.session.model_log_client
    report = await client.fetch_merge_report(version := (await client.fetch_history()).get_version(1))
    await client.store_merge_report(report)
    with pytest.raises(ConflictError, match="cannot change"):
        await client.store_merge_report(replace(report, deferred_sites={"site-0000": "forged"}))
    assert await client.fetch_merge_report(version) == report


@simulate_vendor()
async def test_merge_inherits_the_manifest_and_not_a_report_that_differs(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    store_report, forged = ModelLogClient.store_merge_report, Recipe(learning_rate=9, max_staleness=0)
    with mock.patch.object(  # A model log of 0.5.0 let anyone with the certificate overwrite it.
        ModelLogClient,
        "store_merge_report",
        lambda client, report: store_report(client, replace(report, requested_recipe=forged.manifest_recipe)),
    ):
        await merge_releases(vendor.session, "first", RECIPE)
    assert (await merge_releases(vendor.session, "second")).recipe == RECIPE
