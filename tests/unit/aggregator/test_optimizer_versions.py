"""The optimizer's state and a plan's tensor names, through every operation on versions."""

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import fetch_model, list_versions, recompute_version
from egressgate.aggregator.versions import (
    initialize_model,
    merge_preview,
    merge_releases,
    preview_merge,
    publish_model,
    revert_model,
)
from egressgate.errors import ConflictError, InputError, NotFoundError, VerificationError
from egressgate.lineage import merge, version_builder
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.plan import Plan, Query
from tests.unit.aggregator.test_versions import PLAN
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

DIGEST = PLAN.definition_digests["update"]
MOMENTUM = Recipe(weighting="plain", learning_rate=2, momentum=0.5)  # Each mean is 0.5.
ADAPTER = Query(name="adapter", kind="vector_sum", column="g", clip_norm=1, tensors={"b": (2, 1), "a": (3,)})
ADAPTER_PLAN = Plan(privacy_unit="id", queries=(ADAPTER,))


async def pull_lists(vendor: SimulatedVendor, query_name: str, plan: Plan | None = None) -> dict[str, list]:
    tensors = decode_model(await fetch_model(vendor.session, query_name=query_name, plan=plan))
    return {name: tensor.tolist() for name, tensor in tensors.items()}


@simulate_vendor()
async def test_state_is_restored_by_revert_kept_by_publish_and_cleared_by_init(
    vendor: SimulatedVendor,
) -> None:
    session = vendor.session

    async def merge_night(age_days: int, recipe: Recipe | None = None) -> float:
        await vendor.deliver_updates(age_days)
        assert (await merge_releases(session, f"night-{age_days}", recipe)).recipe == MOMENTUM
        return (await pull_lists(vendor, "update"))["update"][0]

    assert [await merge_night(4, MOMENTUM), await merge_night(3)] == [1, 2.5]
    await revert_model(session, "revert", 1)
    assert await merge_night(2) == 2.5
    first_model = await fetch_model(session, 1)
    assert list(decode_model(first_model)) == [DIGEST]
    await publish_model(session, "publish", first_model, 4)  # Its metadata names an older state.
    assert await merge_night(1) == 1 + 1.75
    await initialize_model(session, "init", PLAN, first_model)
    assert await merge_night(0) == 1 + 1
    for summary in await list_versions(session):
        assert summary.recipe == (MOMENTUM if summary.kind == "merge" else None)
        assert (await recompute_version(session, summary.version)).summary == summary


@simulate_vendor()
async def test_pin_and_repeated_label_keep_the_optimizer(vendor: SimulatedVendor) -> None:
    session, recipe = vendor.session, Recipe(optimizer="adam", betas=(0.5, 0.6))
    await vendor.deliver_updates(1)
    await merge_releases(session, "first", recipe)
    await vendor.deliver_updates(0, mean=(0.1, 0.2, 0, 0))
    preview, file = await preview_merge(session, "second")
    assert await preview_merge(session, "second") == (preview, file)
    result = await merge_preview(session, "second", file)
    assert (result.model_sha256, result.recipe, preview.recipe) == (preview.model_sha256, recipe, recipe)
    assert (await merge_preview(session, "second", file)).duplicate
    assert await merge_releases(session, "second", recipe) == replace(result, duplicate=True)
    for other_recipe in (Recipe(), replace(recipe, eps=0.1)):
        with pytest.raises(ConflictError):
            await merge_releases(session, "second", other_recipe)
    await recompute_version(session)


@simulate_vendor()
async def test_recomputation_detects_another_state_beside_equal_weights(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(merge, "load_state", lambda *_: {f"{DIGEST}/momentum_buffer": np.ones(4)})
        await merge_releases(vendor.session, "week", replace(MOMENTUM, learning_rate=0))
    with pytest.raises(VerificationError, match="model_sha256"):
        await recompute_version(vendor.session)


@simulate_vendor()
async def test_model_that_does_not_fit_uses_no_release(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(merge, "MAX_GROWN_MODEL_BYTES", 100)
        for operation in (merge_releases, preview_merge):
            with pytest.raises(InputError, match="site-0000, site-0001 need a new tensor"):
                await operation(vendor.session, "week")
    result = await merge_releases(vendor.session, "week")
    assert (result.version, result.release_count) == (1, 4)


@simulate_vendor()
async def test_version_that_excluded_updates_as_model_full_still_verifies(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(merge, "MAX_GROWN_MODEL_BYTES", 100)
        patch.setattr(version_builder, "_refuse_full_model", lambda *_: None)
        assert (await merge_releases(vendor.session, "week")).exclusion_counts == {"model-full": 2}
    with pytest.raises(VerificationError):
        await recompute_version(vendor.session)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(version_builder, "_MODEL_FULL_BYTES", 100)
        await recompute_version(vendor.session)


@simulate_vendor()
async def test_named_tensors_are_initialized_published_and_pulled(vendor: SimulatedVendor) -> None:
    session, tensors = vendor.session, {"a": np.arange(3.0), "b": np.ones((2, 1), "f2"), "other": np.ones(1)}
    for invalid, cause in (
        ({"a": tensors["a"]}, "lacks 1 of the 2"),
        (tensors | {"b": np.ones((1, 2))}, "shape"),
        (tensors | {"a": np.full(3, np.nan)}, "'a' must have 3 finite"),
    ):
        with pytest.raises(InputError, match=cause):
            await initialize_model(session, "init", ADAPTER_PLAN, encode_model(invalid))
    await initialize_model(session, "init", ADAPTER_PLAN, encode_model(tensors))
    model = decode_model(await fetch_model(session))
    assert {name: tensor.tolist() for name, tensor in model.items()} == {
        ADAPTER_PLAN.definition_digests["adapter"]: [0, 1, 2, 1, 1],
        "other": [1],
    }
    await publish_model(session, "tuned", encode_model({"b": np.full((2, 1), 7)}), 1)
    await vendor.deliver_updates()
    await merge_releases(session, "week")
    assert await pull_lists(vendor, "adapter") == {"a": [0, 1, 2], "b": [[7], [7]]}
    with pytest.raises(NotFoundError, match="no weights for query"):
        await pull_lists(vendor, "adapter", replace(ADAPTER_PLAN, queries=(replace(ADAPTER, clip_norm=2),)))
    for version in (1, 2, 3):
        await recompute_version(session, version)


@simulate_vendor()
async def test_name_of_two_definitions_needs_a_plan(vendor: SimulatedVendor) -> None:
    await initialize_model(
        vendor.session, "init", replace(ADAPTER_PLAN, queries=(replace(ADAPTER, name="update"),))
    )
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "week", Recipe(weighting="plain"))
    with pytest.raises(InputError, match="2 definitions"):
        await pull_lists(vendor, "update")
    assert await pull_lists(vendor, "update", PLAN) == {"update": [0.5, 0, 0, 0]}
