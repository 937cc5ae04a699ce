"""Model files as training frameworks save them."""

import json
import struct

import numpy as np
import pytest
import safetensors
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays
from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.lineage.merge import compute_model
from egressgate.lineage.model_file import (
    build_initial_files,
    build_published_files,
    decode_model,
    encode_model,
)
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import group_by_definition
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.plan import Plan, Query
from tests.unit.lineage.test_merge import DIGEST, MEAN, PLANS, build_honest_pairs

PLAN = PLANS["standard"]
BFLOAT16_WEIGHTS = ("BF16", [3], bytes.fromhex("803f 00c0 003f"))  # 1, -2 and 0.5.


def build_initial_model(plan: Plan, model: bytes | None) -> bytes:
    return build_initial_files(plan, model).model


def build_published_model(plan: Plan | None, model: bytes, parent_model: bytes) -> bytes:
    return build_published_files(plan, model, ModelFiles(parent_model)).model


def build_file(**tensors: tuple[str, list[int], bytes]) -> bytes:
    """Return a safetensors file of tensors that are given as data type, shape and data."""
    header, body = {}, b""
    for name, (data_type, shape, data) in tensors.items():
        header[name] = {"dtype": data_type, "shape": shape, "data_offsets": [len(body), len(body + data)]}
        body += data
    text = json.dumps(header).encode()
    return struct.pack("<Q", len(text)) + text + body


def test_initial_model_renames_query_tensors_and_keeps_the_others() -> None:
    given_model = encode_model({"update": np.ones(3, np.float32), "encoder": np.arange(2)})
    tensors = decode_model(build_initial_model(PLAN, given_model))
    assert {name: tensor.tolist() for name, tensor in tensors.items()} == {
        DIGEST: [1, 1, 1],
        "encoder": [0, 1],
    }


@pytest.mark.parametrize(
    ("data_type", "size_bytes"),
    [
        ("BF16", 8),
        ("F4", 2),
        *((f"F8_{name}", 4) for name in ("E4M3", "E4M3FNUZ", "E5M2", "E5M2FNUZ", "E8M0")),
    ],
)
def test_unrelated_tensor_of_a_type_that_numpy_lacks_survives_a_merge(
    data_type: str, size_bytes: int
) -> None:
    data = bytes(range(200, 200 + size_bytes))
    parent = build_initial_model(PLAN, build_file(encoder=(data_type, [2, 2], data), update=BFLOAT16_WEIGHTS))
    releases = [release for pair in build_honest_pairs() for release in pair]
    model = compute_model(group_by_definition(releases, PLANS), ModelFiles(parent), Recipe()).model
    assert dict(safetensors.deserialize(model))["encoder"] == {
        "dtype": data_type,
        "shape": [2, 2],
        "data": data,
    }
    assert decode_model(model)[DIGEST] == pytest.approx(np.add(MEAN, [1, -2, 0.5]), abs=1e-3)


def test_numpy_types_are_encoded_as_stored_versions_have_them() -> None:
    tensors = {name: np.arange(6).reshape(2, 3).astype(name) for name in "?bBhHiIqQefdF"}
    tensors |= {"scalar": np.array(1.5), "empty": np.zeros((0, 2))}
    model = safetensors.numpy.save(tensors)
    assert encode_model(tensors) == encode_model(decode_model(model)) == model


@pytest.mark.parametrize(
    ("model", "cause"),
    [
        (encode_model({"update": np.ones(4)}), "3 finite values"),
        (encode_model({"update": np.full(3, np.nan)}), "3 finite values"),
        (encode_model({"update": np.ones(3, np.complex64)}), "complex64"),
        (encode_model({"misspelt": np.ones(3)}), "no tensor"),
        (build_file(update=("F8_E5M2", [3], bytes(3))), "float8_e5m2"),
        (build_file(update=BFLOAT16_WEIGHTS, encoder=("F6_E2M3", [4], bytes(3))), "'encoder'.*F6_E2M3"),
    ],
)
def test_initial_model_that_does_not_fit_the_plan_is_refused(model: bytes, cause: str) -> None:
    with pytest.raises(InputError, match=cause):
        build_initial_model(PLAN, model)


@settings(derandomize=True, deadline=None)
@given(
    st.dictionaries(
        st.text(),
        arrays(
            st.sampled_from(["?", "i1", "u2", "f2", "f4", "i8", "f8", ">f8"]),
            array_shapes(min_dims=0, min_side=0),
        ),
    ),
    st.none() | st.dictionaries(st.text(), st.text(), min_size=1, max_size=1),
)
def test_model_has_the_same_bytes_as_from_the_library(tensors, metadata) -> None:
    tensors["".join(map(chr, range(300)))] = np.ones(1)
    assert encode_model(tensors, metadata) == safetensors.numpy.save(tensors, metadata)


@pytest.mark.parametrize("name", ["update", "copy"])
def test_either_name_of_a_shared_definition_sets_its_weights(name: str) -> None:
    query = PLAN.get_query("update")
    queries = (replace(query, name="copy"), replace(query, name="other", column="other"))
    model = encode_model({name: np.ones(3), "other": np.zeros(3)})
    tensors = decode_model(build_initial_model(replace(PLAN, queries=PLAN.queries + queries), model))
    assert tensors[DIGEST].tolist() == [1, 1, 1] and name not in tensors


def build_adapter_query(name: str, *tensor_names: str) -> Query:
    return Query(
        name=name, kind="vector_sum", column=name, clip_norm=1.0, tensors=dict.fromkeys(tensor_names, (1,))
    )


def build_adapter_plan(*queries: Query) -> Plan:
    return replace(PLAN, queries=queries)


def test_published_tensor_that_two_adapters_name_is_refused() -> None:
    english, german = build_adapter_query("english", "a"), build_adapter_query("german", "a")
    plan, tuned = build_adapter_plan(english, german), encode_model({"a": np.array([7.0])})
    parent = build_initial_model(plan, encode_model({"a": np.ones(1)}))
    for given_plan in (plan, None):
        with pytest.raises(InputError, match="tensor 'a' belongs to the definitions"):
            build_published_model(given_plan, tuned, parent)
    tensors = decode_model(build_published_model(build_adapter_plan(english), tuned, parent))
    assert [tensors[plan.definition_digests[name]].tolist() for name in ("english", "german")] == [[7], [1]]


@pytest.mark.parametrize("passes_plan", [False, True])
def test_republished_model_keeps_weights_whose_name_an_unrelated_tensor_has(passes_plan: bool) -> None:
    first, plan = (build_adapter_plan(build_adapter_query("adapter", *names)) for names in ("b", "ab"))
    parent = build_initial_model(first, encode_model({"a": np.ones(1), "b": np.ones(1)}))
    parent = build_published_model(plan, encode_model({"a": np.array([2.0]), "b": np.array([3.0])}), parent)
    given_plan = plan if passes_plan else None
    assert build_published_model(given_plan, parent, parent) == parent
    changed = encode_model(decode_model(parent) | {"a": np.array([4.0])})
    with pytest.raises(InputError, match="both have weights of query"):
        build_published_model(given_plan, changed, parent)
