"""`egressgate release` reads tensor parts, although it runs without NumPy."""

import datetime
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from egressgate.releaser import OutcomeWriter
from tests.support.cluster import TODAY, RunningCluster

PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
table = "gradients"
column = "gradient"
clip_norm = 1
tensors = { a = [50, 400], b = [400, 50] }
"""


def test_contract_with_rows_in_two_parts_is_clipped_once(cluster: RunningCluster, tmp_path: Path) -> None:
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "1e6", "--runs-per-period", 2, "--yes")
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    writer = OutcomeWriter(tmp_path / "outcomes", window := TODAY - datetime.timedelta(days=1))
    for dtype in (np.float32, np.float16):
        gradient = {"b": np.full((400, 50), -1, dtype), "a": np.ones((50, 400), dtype)}
        writer.write_rows(
            ({"contract_id": index, "gradient": gradient} for index in range(200)), table_name="gradients"
        )
    writer.mark_complete()
    [release] = cluster.run_as("releaser", "release", tmp_path / "outcomes", "--window", window)["releases"]
    cluster.run_as("auditor", "audit", "show", release["index"], "--tensors", tmp_path / "sum")
    sums = load_file(tmp_path / "sum")
    assert np.allclose(sums["a"], 1, atol=0.05) and np.allclose(sums["b"], -1, atol=0.05)
