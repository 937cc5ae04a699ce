"""Momentum and Adam, against values that `record_torch_optimizers.py` recorded from `torch.optim`."""

import json
from pathlib import Path

import msgspec
import numpy as np
import pytest

from egressgate.errors import InputError
from egressgate.ledger.canonical import compute_digest
from egressgate.lineage.merge import compute_model
from egressgate.lineage.model_file import EMPTY_MODEL_FILES, decode_model, encode_model
from egressgate.lineage.optimizers import load_state
from egressgate.lineage.recipe import Recipe, validate_recipe
from egressgate.lineage.release_table import group_by_definition
from egressgate.lineage.tensor_files import update_tensors, view_tensors
from egressgate.lineage.version_payload import ModelFiles
from tests.unit.lineage.test_merge import DIGEST, MEAN, PLANS, build_pair

RECORD = json.loads(Path(__file__).with_name("torch_optimizers.json").read_text())


def merge_gradient(parent: ModelFiles, gradient, **settings) -> ModelFiles:
    releases = [] if gradient is None else build_pair(0, 100, 100 * np.array(gradient))
    recipe = msgspec.convert({"weighting": "plain", **settings}, Recipe)
    return compute_model(group_by_definition(releases, PLANS), parent, recipe)


@pytest.mark.parametrize("case", RECORD["cases"], ids=lambda case: str(case["recipe"]))
def test_each_step_equals_that_of_torch(case) -> None:
    files = ModelFiles(encode_model({DIGEST: np.array(RECORD["initial_weights"])}))
    for gradient, expected in zip(RECORD["gradients"], case["weights"], strict=True):
        files = merge_gradient(files, gradient, **case["recipe"])
        np.testing.assert_allclose(decode_model(files.model)[DIGEST], expected, rtol=1e-13)


@pytest.mark.parametrize(
    ("settings", "model_digest"),
    [({"momentum": 0.9}, "48c6f1369b8d0554"), ({"optimizer": "adam"}, "67cfe5be4ca6d614")],
)
def test_optimizer_has_not_changed(settings, model_digest: str) -> None:
    """Stored versions must stay recomputable. The model's metadata covers the state."""
    files = EMPTY_MODEL_FILES
    for gradient in RECORD["gradients"]:
        files = merge_gradient(files, gradient, **settings)
    assert compute_digest(files.model)[:16] == model_digest


def test_change_of_optimizer_discards_the_state() -> None:
    files = merge_gradient(EMPTY_MODEL_FILES, MEAN, optimizer="adam", learning_rate=0)
    assert merge_gradient(files, MEAN, momentum=0.5) == merge_gradient(EMPTY_MODEL_FILES, MEAN, momentum=0.5)
    assert merge_gradient(files, MEAN) == ModelFiles(encode_model({DIGEST: MEAN}))


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"optimizer": "adamw"}, "optimizer"),
        ({"momentum": 1}, "momentum"),
        ({"momentum": float("nan")}, "momentum"),
        ({"optimizer": "adam", "momentum": 0.9}, "does not take momentum"),
        ({"optimizer": "adam", "betas": (0.9,)}, "betas"),
        ({"optimizer": "adam", "eps": 0}, "eps"),
        ({"eps": 0.1}, "does not take eps"),
    ],
)
def test_invalid_setting_is_named(settings, cause: str) -> None:
    with pytest.raises(InputError, match=cause):
        validate_recipe(Recipe(**settings))


def test_loaded_state_equals_the_stored_one_and_is_no_copy() -> None:
    state = {"b/step": np.ones(1), "b/exp_avg_sq": np.arange(5.0), "a/exp_avg": -np.arange(1000.0)}
    buffer = bytearray(encode_model(state))
    assert encode_model(load_state(buffer, Recipe(optimizer="adam"))) == encode_model(state)
    loaded = load_state(buffer, Recipe(optimizer="adam"))
    assert all(np.shares_memory(tensor, np.frombuffer(buffer)) for tensor in loaded.values())


@pytest.mark.parametrize("new_name", ["a", "c"])
def test_state_is_overwritten_only_if_its_layout_stays(new_name: str) -> None:
    buffer = bytearray(original := encode_model({"a": np.zeros(3), "b": np.arange(4.0)}))
    tensors = {new_name: np.ones(3), "b": view_tensors(buffer)["b"]}
    expected = encode_model(tensors)
    assert update_tensors(original, dict(tensors), None) == expected
    result = update_tensors(buffer, tensors, None)
    assert result == expected
    assert result is buffer if new_name == "a" else buffer == original
