"""The commands that describe a plan or a release with `tensors` and compact encodings."""

import datetime
import json
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cluster import TODAY, RunningCluster, run_cli

TENSORS = {"layer.0.lora_B": np.full((100, 3), -0.02), 'layer."0".lora_A': np.full((3, 100), 0.01)}
PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "contracts"
kind = "count"
clip_norm = 1
encoding = "int16"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
clip_norm = 1"""


@pytest.fixture
def plan_file(tmp_path: Path) -> Path:
    save_file(TENSORS, tmp_path / "adapter.safetensors")
    table = run_cli("plan", "tensors", tmp_path / "adapter.safetensors").stdout
    (path := tmp_path / "adapter.toml").write_text(PLAN_TOML + table)
    return path


def test_plan_commands_describe_tensors(plan_file: Path, tmp_path: Path) -> None:
    explanation = run_cli("plan", "explain", plan_file).stdout
    assert "the sum of the 2 tensors" in explanation
    assert "600 noised 8-bit integers with an exponent for each 256, 603 bytes" in explanation
    (new_file := tmp_path / "new.toml").write_text(plan_file.read_text().replace("[100, 3]", "[3, 100]"))
    assert run_cli("plan", "diff", plan_file, new_file, "--json").json["changes"] == [
        'adapter: the shape of tensor "layer.0.lora_B" changes from [100, 3] to [3, 100].'
    ]
    assert "safetensors file" in run_cli("plan", "tensors", plan_file, expected_exit_code=2).stderr


def test_audit_decodes_a_release_with_tensors(
    cluster: RunningCluster, plan_file: Path, tmp_path: Path
) -> None:
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "1e6", "--runs-per-period", 2, "--yes")
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    gradient = np.concatenate([TENSORS[name].ravel() for name in sorted(TENSORS)]).tolist()
    rows = (json.dumps({"contract_id": f"c{index}", "gradient": gradient}) for index in range(320))
    (outcomes := tmp_path / "gradients.jsonl").write_text("\n".join(rows) + "\n")
    window = TODAY - datetime.timedelta(days=1)
    count, adapter = cluster.run_as("releaser", "release", outcomes, "--window", window)["releases"]
    assert (count["values"], adapter["values"]) == ([pytest.approx(320, abs=0.05)], None)

    arguments = ("audit", "show", adapter["index"], "--config", cluster.get_config("auditor"))
    assert "--tensors FILE writes all 600" in run_cli(*arguments, "--tensors", tmp_path / "sum").stdout
    sums = load_file(tmp_path / "sum")
    assert sums == {name: pytest.approx(320 * tensor, abs=0.06) for name, tensor in TENSORS.items()}
    cluster.run_as("auditor", "audit", "--html", tmp_path / "audit.html")
    assert f"[{float(format(count['values'][0], '.6g'))}]" in (tmp_path / "audit.html").read_text()
