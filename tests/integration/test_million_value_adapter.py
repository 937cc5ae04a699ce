"""An adapter of a million values, from an agent's files to a pulled model, on a running cluster."""

from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser import OutcomeWriter
from tests.support.cluster import TODAY, run_cli

SHAPES = {
    f"layer.{index}.lora_{factor}.weight": shape
    for index in range(32)  # The sorted order of the names differs from this one.
    for factor, shape in (("B", (1024, 16)), ("A", (16, 1024)))
}
VALUE_COUNT = 2**20
PLAN_TOML = """privacy_unit = "contract_id"

[[query]]
name = "contracts"
kind = "count"
table = "gradients"
clip_norm = 1.0

[[query]]
name = "adapter"
kind = "vector_sum"
table = "gradients"
column = "gradient"
denominator = "contracts"
clip_norm = 1.0
"""
LEARNING_RATE = -2.0


def split_vector(vector: np.ndarray) -> dict[str, np.ndarray]:
    parts = np.split(vector, len(SHAPES))
    return {name: part.reshape(shape) for (name, shape), part in zip(SHAPES.items(), parts, strict=True)}


def read_vector(path: Path) -> np.ndarray:
    tensors = load_file(path)
    assert {name: tensor.shape for name, tensor in tensors.items()} == SHAPES
    return np.concatenate([tensors[name].ravel() for name in SHAPES])


def test_adapter_is_released_merged_verified_audited_and_pulled(create_cluster, tmp_path: Path) -> None:
    generator = np.random.default_rng(0)
    initial_weights = generator.normal(0, 0.02, VALUE_COUNT).astype(np.float32)
    save_file(split_vector(initial_weights), model_file := tmp_path / "adapter_model.safetensors")
    plan_file = tmp_path / "plan.toml"
    plan_file.write_text(PLAN_TOML + run_cli("plan", "tensors", model_file).stdout)
    cluster = create_cluster(plan=parse_plan_toml(plan_file.read_bytes()), runs_per_period=1)
    cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", model_file)

    # Each of 32 contracts has a row in both parts. The sums' norms are 0.2 to 2.8, so most are clipped.
    direction = generator.standard_normal(VALUE_COUNT, np.float32)
    scales = np.linspace(0.1, 1.2, 32, dtype=np.float32) / 1024
    contract_sums = np.zeros((len(scales), VALUE_COUNT), np.float32)

    def generate_rows():
        for index, scale in enumerate(scales):
            gradient = scale * (direction + generator.standard_normal(VALUE_COUNT, np.float32))
            contract_sums[index] += gradient
            yield {"contract_id": f"c{index}", "gradient": split_vector(gradient)}

    writer = OutcomeWriter(tmp_path / "outcomes", TODAY)
    part_files = [writer.write_rows(generate_rows(), table_name="gradients") for _ in range(2)]
    writer.mark_complete(base_version=1)
    clipped_sum = sum(vector / max(1, np.linalg.norm(vector.astype(float))) for vector in contract_sums)

    count, adapter = cluster.run_as("releaser", "release", writer.directory, "--window", TODAY)["releases"]
    assert (count["status"], adapter["status"]) == ("delivered", "delivered")
    for part_file in part_files:
        part_file.unlink()  # pytest retains tmp_path, and each part has 128 MiB.
    cluster.run_as("auditor", "audit", "show", adapter["index"], "--tensors", tmp_path / "sum")
    released_sum = read_vector(tmp_path / "sum")
    # int8 rounds by at most 1/127 of a block's greatest value. Noise exceeds 8 sigma in 1 of 10^9 runs.
    tolerance = 8 * adapter["sigma"] + np.abs(released_sum).max() / 127
    assert tolerance < clipped_sum.std() / 2
    np.testing.assert_allclose(released_sum, clipped_sum, rtol=0, atol=tolerance)
    assert 0.99 < np.std(released_sum - clipped_sum) / adapter["sigma"] < 1.1

    (recipe_file := tmp_path / "recipe.toml").write_text(f"learning_rate = {LEARNING_RATE}\nmomentum = 0.9")
    merged = cluster.run_as("operator", "model", "merge", "--label", "week", "--recipe", recipe_file)
    assert (merged["version"], merged["release_count"]) == (2, 2)
    assert cluster.run_as("operator", "model", "verify")["is_recomputed"]
    audit = cluster.run_as("auditor", "audit")
    assert audit["verdict"] == "proven"
    assert [(row["delivery"], row["model_version"]) for row in audit["releases"]] == [("delivered", 2)] * 2

    # Step 5 of the merge algorithm shrinks the mean. The first step with momentum equals one without.
    (contract_count,) = count["values"]
    shrinkage = 1 / (1 + VALUE_COUNT * (adapter["sigma"] / contract_count) ** 2)
    expected_weights = initial_weights + LEARNING_RATE * shrinkage * released_sum / contract_count
    for role in ("operator", "auditor"):
        cluster.run_as(role, "model", "pull", "--query", "adapter", "--output", tmp_path / role)
        np.testing.assert_allclose(read_vector(tmp_path / role), expected_weights, rtol=0, atol=1e-7)
