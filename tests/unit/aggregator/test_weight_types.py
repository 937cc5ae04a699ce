"""Sites pull float32 or bfloat16 weights, and the vendor keeps the float64 ones."""

import asyncio

import numpy as np
import pytest
import tomli_w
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
from egressgate.api import model_log
from egressgate.errors import InputError, UpgradeNeededError
from egressgate.lineage import precision, version_payload
from egressgate.lineage.model_file import build_initial_files, convert_weights, decode_model, encode_model
from egressgate.lineage.model_metadata import read_header_metadata
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.tensor_files import get_type_name
from egressgate.privacy.plan import Plan, Query
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.signed import Credentials
from tests.unit.aggregator.test_optimizer_versions import ADAPTER, ADAPTER_PLAN, DIGEST
from tests.unit.aggregator.test_versions import PLAN
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, run_scenario, simulate_vendor

ONES = encode_model({"update": np.ones(4)})
SPACINGS = {"float32": 2.0**-23, "bfloat16": 2.0**-7}  # Of the values above 1.


async def pull_first_weight(vendor: SimulatedVendor, dtype: str) -> float:
    weights = decode_model(await fetch_model(vendor.session, query_name="update", plan=PLAN))["update"]
    assert get_type_name(weights) == dtype
    return convert_weights("update", weights, 4)[0]


@pytest.mark.parametrize("dtype", SPACINGS)
@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
def test_steps_below_the_spacing_add_up_until_a_version_replaces_the_weights(dtype, optimizer) -> None:
    spacing, ages = SPACINGS[dtype], iter(range(6, -1, -1))
    # Each step is 0.3 spacings: the mean is 0.5, which Adam normalises.
    recipe = Recipe(
        weighting="plain", optimizer=optimizer, learning_rate=spacing * (0.6 if optimizer == "sgd" else 0.3)
    )

    async def run_versions(vendor: SimulatedVendor) -> None:
        session = vendor.session

        async def merge_night() -> float:
            await vendor.deliver_updates(age_days := next(ages))
            _, preview = await preview_merge(session, f"night-{age_days}", recipe)
            await merge_preview(session, f"night-{age_days}", preview)
            return await pull_first_weight(vendor, dtype)

        await initialize_model(session, "init", PLAN, ONES, dtype=dtype)
        assert [await merge_night(), await merge_night()] == [1, 1 + spacing]
        await revert_model(session, "revert", 2)
        assert await merge_night() == 1 + spacing
        await publish_model(session, "publish", await fetch_model(session, 2), 5)
        assert await merge_night() == 1
        await publish_model(session, "other-query", encode_model({"adapter": np.ones(5)}), 7, ADAPTER_PLAN)
        assert await merge_night() == 1 + spacing
        assert set(map(get_type_name, decode_model(await fetch_model(session)).values())) == {dtype}
        await initialize_model(session, "second-init", PLAN, ONES, dtype=dtype)
        assert await merge_night() == 1
        for summary in await list_versions(session):
            await recompute_version(session, summary.version)

    run_scenario(run_versions)


@simulate_vendor()
async def test_change_of_clip_norm_keeps_the_type_and_the_weights(vendor: SimulatedVendor) -> None:
    session, plan = vendor.session, replace(ADAPTER_PLAN, queries=(replace(ADAPTER, clip_norm=2),))
    await initialize_model(
        session, "init", ADAPTER_PLAN, encode_model({"adapter": np.arange(5.0)}), dtype="bfloat16"
    )
    pulled = await fetch_model(session, query_name="adapter")
    await publish_model(
        session, "new", pulled, 1, plan, dropped_tensors=ADAPTER_PLAN.definition_digests.values()
    )
    assert await fetch_model(session, query_name="adapter", plan=plan) == pulled
    assert list(decode_model(await fetch_model(session))) == [plan.definition_digests["adapter"]]


@pytest.mark.parametrize("dtype", SPACINGS)
@pytest.mark.parametrize("dropped_tensors", [(), (DIGEST,)], ids=["kept", "dropped"])
def test_new_definition_continues_the_float64_weights_of_a_pulled_file(dtype, dropped_tensors) -> None:
    weights = 1 + SPACINGS[dtype] * np.array([0.3, 0.7, 5.4, -0.1])

    async def publish_weights(vendor: SimulatedVendor) -> None:
        session, client = vendor.session, vendor.session.model_log_client

        async def publish_definition(model: bytes, clip_norm: float, parent_version: int, names=()) -> list:
            plan = replace(PLAN, queries=(PLAN.queries[0], replace(PLAN.queries[1], clip_norm=clip_norm)))
            await publish_model(session, str(clip_norm), model, parent_version, plan, dropped_tensors=names)
            files = await client.fetch_files((await client.fetch_history()).get_version(None))
            state = decode_model(bytes(files.optimizer_state))
            return state[plan.definition_digests["update"] + precision.WEIGHTS_SUFFIX].tolist()

        await initialize_model(session, "init", PLAN, encode_model({"update": weights}), dtype=dtype)
        pulled = await fetch_model(session, query_name="update", plan=PLAN)
        assert await publish_definition(pulled, 2.0, 1, dropped_tensors) == weights.tolist()
        assert await publish_definition(ONES, 3.0, 2) == [1, 1, 1, 1]

    run_scenario(publish_weights)


def test_large_state_is_stored_in_parts(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(version_payload, "STATE_PART_SIZE_BYTES", 20_000)
    wide = Query(name="wide", kind="vector_sum", column="w", clip_norm=1, dimension=10_000)

    async def run_versions(vendor: SimulatedVendor) -> None:
        session, client = vendor.session, vendor.session.model_log_client
        await initialize_model(session, "init", replace(PLAN, queries=(*PLAN.queries, wide)), dtype="float32")
        await vendor.deliver_updates()
        await merge_releases(session, "week", Recipe(weighting="plain"))
        stored = await client.fetch_stored_version((await client.fetch_history()).get_version(2))
        assert (len(stored.state_files), len(set(stored.state_files))) == (5, 3)  # Three have only zeros.
        assert await pull_first_weight(vendor, "float32") == 0.5
        await recompute_version(session)

    run_scenario(run_versions)


@pytest.mark.parametrize(("dimension", "dtype"), [(4, "float64"), (5, "float32")])
def test_default_type_follows_the_size(monkeypatch: pytest.MonkeyPatch, dimension: int, dtype: str) -> None:
    monkeypatch.setattr(precision, "MAX_DEFAULT_FLOAT64_VALUE_COUNT", 4)
    query = Query(name="wide", kind="vector_sum", column="w", clip_norm=1, dimension=dimension)
    files = build_initial_files(Plan(privacy_unit="id", queries=(query,)), None)
    assert list(map(get_type_name, decode_model(files.model).values())) == [dtype]
    assert "type" not in str(read_header_metadata(files.model))  # Auditors of 0.6.0 reject a new field.


@simulate_vendor()
async def test_update_that_overflows_the_type_defers_only_its_sites(vendor: SimulatedVendor) -> None:
    await initialize_model(vendor.session, "init", PLAN, ONES, dtype="float32")
    (site, *other_sites), recipe = vendor.sites, Recipe(weighting="plain")
    query = {"name": "huge", "kind": "vector_sum", "column": "g", "dimension": 1, "clip_norm": 1e30}
    site.approve_plan(tomli_w.dumps({"privacy_unit": "contract_id", "query": [query]}).encode())
    site.append_leaf(site.build_release("huge", grid_values=[2**60]))
    for other_site in other_sites:
        append_update(other_site)
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites))

    ((name, reason),) = (await merge_releases(vendor.session, "first", recipe)).deferred_sites.items()
    assert name == site.ledger.chain.enrolment.site
    assert "query 'huge' outside the range of float32" in reason
    assert list(decode_model(await fetch_model(vendor.session))) == [DIGEST]
    assert await pull_first_weight(vendor, "float32") == 1.5
    with pytest.raises(InputError, match="outside the range of float32"):
        await merge_releases(vendor.session, "second", recipe)
    result = await merge_releases(vendor.session, "second", recipe, [name])
    assert result.exclusion_counts == {"excluded-site": 1}


def test_bfloat16_rounds_to_nearest_even_and_refuses_larger_values() -> None:
    values = np.array([1 + 2**-8, 1 + 3 * 2**-8, -(1 + 2**-8 + 2**-20), 2**-133])
    files = build_initial_files(PLAN, encode_model({"update": values}), "bfloat16")
    rounded = convert_weights("update", decode_model(files.model)[DIGEST], 4)
    assert rounded.tolist() == [1, 1 + 2**-6, -(1 + 2**-7), 2**-133]
    with pytest.raises(InputError, match="outside the range of bfloat16"):
        build_initial_files(PLAN, encode_model({"update": values * 1e39}), "bfloat16")
    with pytest.raises(InputError, match="dtype must be one of"):
        build_initial_files(PLAN, None, "float16")


@simulate_vendor()
async def test_pull_of_release_0_6_is_told_to_upgrade_only_for_bfloat16(vendor: SimulatedVendor) -> None:
    site, session = vendor.sites[0], vendor.session
    reply_key = parse_verifier_key(vendor.model_keys.ledger.chain.roster.log_key)
    credentials = Credentials(site.auditor_key, session.model_log.origin, reply_key, vendor.world.random)
    group = GroupClient(vendor.world.create_client("auditor"), session.model_log_urls, credentials)
    await vendor.deliver_updates()
    for dtype in SPACINGS:
        await initialize_model(vendor.session, dtype, PLAN, dtype=dtype)

    async def describe_model(endpoint, version: int) -> None:
        request = model_log.ModelRequest(roster_notes=site.ledger.chain.notes, version=version)
        await group.call(endpoint, request, 10)

    await describe_model(model_log.DESCRIBE_MODEL, 1)
    await describe_model(model_log.DESCRIBE_ANY_MODEL, 2)
    with pytest.raises(UpgradeNeededError, match="bfloat16"):
        await describe_model(model_log.DESCRIBE_MODEL, 2)
