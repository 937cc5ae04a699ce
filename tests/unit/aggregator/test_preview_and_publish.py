"""A merge can be tried before it is logged, and the vendor's own weights continue the lineage."""

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import describe_version, fetch_model, list_versions, recompute_version
from egressgate.aggregator.versions import (
    initialize_model,
    merge_preview,
    merge_releases,
    preview_merge,
    publish_model,
    revert_model,
)
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.lineage.manifest import find_reverting_version
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from tests.support.site_log import START_DATE
from tests.unit.aggregator.test_versions import PLAN, read_bounds, read_weights
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, simulate_vendor

DIGEST = PLAN.definition_digests["update"]


@simulate_vendor()
async def test_pinned_merge_logs_the_previewed_model_and_leaves_later_releases(
    vendor: SimulatedVendor,
) -> None:
    append_update(vendor.sites[0], 1)
    await vendor.deliver_updates(0)
    preview, file = await preview_merge(vendor.session, "week", Recipe(learning_rate=2))
    assert await list_versions(vendor.session) == []
    shares = [(item.data_share, item.step_share) for item in preview.updates[0].sites]
    assert shares == [pytest.approx((share, share), abs=1e-3) for share in (2 / 3, 1 / 3)]
    await vendor.deliver_updates(2)
    result = await merge_preview(vendor.session, "week", file)
    assert (result.model_sha256, result.release_count) == (preview.model_sha256, 6)
    assert encode_model(decode_model(file)) == await fetch_model(vendor.session)
    assert await merge_preview(vendor.session, "week", file) == replace(result, duplicate=True)
    with pytest.raises(ConflictError, match="the next version is 2"):
        await merge_preview(vendor.session, "again", file)
    with pytest.raises(ConflictError, match="label"):
        await preview_merge(vendor.session, "week")
    assert (await merge_releases(vendor.session, "rest")).release_count == 4
    assert await read_bounds(vendor, vendor.sites[1]) == [[(0, 6)], [(6, 8)]]
    await recompute_version(vendor.session, 1)


@simulate_vendor()
async def test_pinned_merge_refuses_only_a_later_withdrawal_that_matches(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    await vendor.deliver_updates(1)
    _, file = await preview_merge(vendor.session, "first")
    site.append_command(Withdraw(first_window=START_DATE))
    await vendor.deliver_log(site)
    assert (await merge_preview(vendor.session, "first", file)).release_count == 4

    await vendor.deliver_updates(2)
    _, file = await preview_merge(vendor.session, "second")
    site.append_command(Withdraw(queries=("update",)))
    await vendor.witness_log(site)
    with pytest.raises(UnavailableError, match="behind"):
        await merge_preview(vendor.session, "second", file)
    await vendor.deliver_log(site)
    with pytest.raises(RefusedError, match="site-0000 has withdrawn update"):
        await merge_preview(vendor.session, "second", file)
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 1}


@simulate_vendor()
async def test_label_of_the_former_default_algorithm_is_repeatable(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first", Recipe(algorithm=4, learning_rate=-3))
    for recipe in (Recipe(learning_rate=-3), Recipe(algorithm=4, learning_rate=-3)):
        assert (await merge_releases(vendor.session, "first", recipe)).duplicate
    with pytest.raises(ConflictError, match="other parameters"):
        await merge_releases(vendor.session, "first", Recipe())


@simulate_vendor()
async def test_merge_inherits_the_last_settings_but_not_the_algorithm(vendor: SimulatedVendor) -> None:
    recipe = Recipe(algorithm=1, learning_rate=-3)
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first", recipe)
    for retried_recipe in (None, recipe):
        assert (await merge_releases(vendor.session, "first", retried_recipe)).duplicate
    await publish_model(vendor.session, "tuned", await fetch_model(vendor.session), 1)
    assert (await merge_releases(vendor.session, "second")).recipe == replace(recipe, algorithm=5)
    assert (await merge_releases(vendor.session, "third", Recipe())).recipe == Recipe()
    assert (await recompute_version(vendor.session, 1)).summary.recipe == recipe


@simulate_vendor()
async def test_published_weights_continue_the_lineage_and_keep_updates_usable(
    vendor: SimulatedVendor,
) -> None:
    await initialize_model(vendor.session, "init", PLAN)
    await vendor.deliver_updates(0, base_version=1)
    model = encode_model({DIGEST: np.ones(4, np.float32)})
    result = await publish_model(vendor.session, "tuned", model, 1)
    assert (result.kind, result.parent_version, result.release_count) == ("publish", 1, 0)
    assert (await merge_releases(vendor.session, "week", Recipe(max_staleness=0))).release_count == 4
    assert await read_weights(vendor) == pytest.approx([1.5, 1, 1, 1], abs=1e-4)
    assert (await publish_model(vendor.session, "tuned", model, 1)).duplicate
    assert (await describe_version(vendor.session, 1)).inherited_by == [2, 3]
    assert await read_bounds(vendor, vendor.sites[0]) == [[], [], [(0, 6)]]
    for version in (2, 3):
        await recompute_version(vendor.session, version)
    with pytest.raises(ConflictError, match="other parameters"):
        await merge_releases(vendor.session, "tuned")


@simulate_vendor()
async def test_published_versions_make_no_update_stale_under_algorithm_1(vendor: SimulatedVendor) -> None:
    await initialize_model(vendor.session, "init", PLAN)
    await merge_releases(vendor.session, "first")
    await publish_model(vendor.session, "tuned", await fetch_model(vendor.session), 2)
    for base_version, site in enumerate(vendor.sites, 1):
        append_update(site, base_version=base_version)
        await vendor.deliver_log(site)
    recipe = Recipe(algorithm=1, max_staleness=0)
    _, file = await preview_merge(vendor.session, "second", recipe)
    assert (await merge_preview(vendor.session, "second", file)).exclusion_counts == {"stale": 1}
    assert (await recompute_version(vendor.session)).summary.recipe == replace(recipe, max_staleness=1)
    assert (await merge_releases(vendor.session, "second", recipe)).duplicate
    assert (await merge_releases(vendor.session, "third")).recipe == Recipe(max_staleness=0)


@simulate_vendor()
async def test_publish_for_a_changed_clip_norm_keeps_the_old_tensor(vendor: SimulatedVendor) -> None:
    await initialize_model(vendor.session, "init", PLAN, encode_model({"update": np.ones(4)}))
    plan = replace(PLAN, queries=(PLAN.queries[0], replace(PLAN.queries[1], clip_norm=7.0)))
    await publish_model(vendor.session, "clip", encode_model({"update": np.full(4, 2.0)}), 1, plan)
    tensors = decode_model(await fetch_model(vendor.session))
    assert {name: tensor[0] for name, tensor in tensors.items()} == {
        DIGEST: 1,
        plan.definition_digests["update"]: 2,
    }


@simulate_vendor()
async def test_file_that_cannot_be_published_adds_no_version(vendor: SimulatedVendor) -> None:
    session, valid_model = vendor.session, encode_model({DIGEST: np.ones(4)})
    await initialize_model(session, "first", PLAN)
    await initialize_model(session, "second", PLAN)
    await vendor.deliver_updates()
    _, preview = await preview_merge(session, "week")
    for request, cause in [
        (publish_model(session, "x", preview, 2), "dry run"),
        (initialize_model(session, "x", PLAN, preview), "dry run"),
        (publish_model(session, "x", valid_model, 1), "newest version, 2"),
        (publish_model(session, "x", valid_model, 3), "between 1 and 2"),
        (publish_model(session, "x", encode_model({"update": np.ones(4)}), 2), "--plan"),
        (publish_model(session, "x", encode_model({DIGEST: np.ones(5)}), 2), "4 finite values"),
        (publish_model(session, "x", encode_model({}), 2), "no tensor"),
        (merge_preview(session, "x", valid_model), "not the output"),
    ]:
        with pytest.raises(InputError, match=cause):
            await request
    assert len(await list_versions(session)) == 2


@simulate_vendor(site_count=1)
async def test_version_counts_as_reverted_until_it_is_restored(vendor: SimulatedVendor) -> None:
    async def list_reverting_versions() -> list[int | None]:
        manifests = (await vendor.session.model_log_client.fetch_history()).manifests
        return [find_reverting_version(manifests, version) for version in manifests]

    for label in "abc":
        await merge_releases(vendor.session, label)
    await revert_model(vendor.session, "undo", 1)
    assert await list_reverting_versions() == [None, 4, 4, None]
    await revert_model(vendor.session, "redo", 2)
    assert await list_reverting_versions() == [None, None, 4, 5, None]
