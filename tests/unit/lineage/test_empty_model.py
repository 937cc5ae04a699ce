"""Sharded training can save a file without weights, which must not become an adapter of zeros."""

import numpy as np
import pytest
import safetensors.numpy

from egressgate.errors import InputError
from egressgate.lineage.model_file import decode_model
from egressgate.privacy.plan import Plan, Query
from tests.unit.lineage.test_model_file import build_initial_model, build_published_model

QUERY = Query(name="adapter", kind="vector_sum", column="x", tensors={"w": (2,)}, clip_norm=1)
PLAN = Plan(privacy_unit="unit", queries=(QUERY,))


@pytest.mark.parametrize(
    ("tensors", "message"), [({}, "has no tensor"), ({"w": np.empty(0, np.float32)}, r"shape \[0\]")]
)
def test_model_file_without_weights_is_refused(tensors: dict[str, np.ndarray], message: str) -> None:
    model, zero_model = safetensors.numpy.save(tensors, {"format": "pt"}), build_initial_model(PLAN, None)
    assert [tensor.tolist() for tensor in decode_model(zero_model).values()] == [[0, 0]]
    with pytest.raises(InputError, match=message):
        build_initial_model(PLAN, model)
    with pytest.raises(InputError, match=message):
        build_published_model(PLAN, model, zero_model)
