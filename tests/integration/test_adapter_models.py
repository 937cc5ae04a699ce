"""An adapter's versions, through the CLI on a running cluster."""

import csv
import json
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from egressgate.privacy.plan import parse_plan_toml
from tests.support.cluster import TODAY

PLAN_TOML = """
privacy_unit = "contract_id"

[[query]]
name = "contracts"
kind = "count"
clip_norm = 1.0

[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
denominator = "contracts"
clip_norm = 1.0
tensors = { "layer.lora_B.weight" = [2, 1], "layer.lora_A.weight" = [1, 2] }
"""
INITIAL = {"layer.lora_A.weight": np.array([[1, 2]], "f4"), "layer.lora_B.weight": np.zeros((2, 1), "f2")}


def test_adapter_is_initialized_stepped_by_adam_and_pulled_by_name(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    (recipe_file := tmp_path / "recipe.toml").write_text(
        'optimizer = "adam"\nlearning_rate = -0.5\nbetas = [0.8, 0.9]'
    )
    safetensors.numpy.save_file(INITIAL, model_file := tmp_path / "adapter_model.safetensors")
    cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", model_file)
    rows = ({"contract_id": index, "gradient": [0.1, -0.2, 0.3, -0.4]} for index in range(300))
    (rows_file := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    cluster.run_as("releaser", "release", rows_file, "--window", TODAY, "--base-version", 1)

    merged = cluster.run_as("operator", "model", "merge", "--label", "week", "--recipe", recipe_file)
    assert (merged["release_count"], merged["recipe"]["betas"]) == (2, [0.8, 0.9])
    assert cluster.run_as("operator", "model", "list")["versions"][1]["recipe"] == merged["recipe"]
    assert cluster.run_as("operator", "model", "verify")["is_recomputed"]
    assert [item["model_version"] for item in cluster.run_as("auditor", "audit")["releases"]] == [2, 2]
    for role in ("operator", "auditor"):
        cluster.run_as(role, "model", "pull", "--query", "adapter", "--output", tmp_path / role)
        tensors = safetensors.numpy.load_file(tmp_path / role)
        assert {name: tensor.dtype for name, tensor in tensors.items()} == dict.fromkeys(INITIAL, np.float32)
        assert tensors["layer.lora_A.weight"] == pytest.approx(np.array([[0.5, 2.5]]))
        assert tensors["layer.lora_B.weight"] == pytest.approx(np.array([[-0.5], [0.5]]))
        cluster.run_as(
            role,
            "model",
            "pull",
            "--query",
            "contracts",
            "--output",
            tmp_path / "absent",
            expected_exit_code=2,
        )
    assert not (tmp_path / "absent").exists()


def test_wide_adapter_needs_no_init_and_exports_values_only_on_request(
    create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.replace("[2, 1]", "[256, 256]").encode()))
    (rows_file := tmp_path / "rows.jsonl").write_text(
        json.dumps({"contract_id": 1, "gradient": [0] * 65_538})
    )
    cluster.run_as("releaser", "release", rows_file, "--window", TODAY)
    assert cluster.run_as("operator", "model", "merge", "--label", "week")["release_count"] == 2
    for role in ("operator", "auditor"):
        cluster.run_as(role, "model", "pull", "--query", "adapter", "--output", tmp_path / role)
        assert safetensors.numpy.load_file(tmp_path / role)["layer.lora_B.weight"].shape == (256, 256)
    for options, value_count in (((), 0), (("--updates",), 65_538)):
        export = cluster.run_as(
            "operator", "stats", "export", "--csv", csv_file := tmp_path / "csv", *options
        )
        assert [len(item["totals"]) for item in export["statistics"]] == [1, value_count]
        rows = list(csv.DictReader(csv_file.read_text().splitlines()))
        assert [row["cadence"] for row in rows] == ["day"] * (1 + max(1, value_count))
