"""The work that both forms of Flower share: a site's noised update, and the record of a round."""

import json
import os
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

ROUND_TIMEOUT_SECONDS = 300


def load_job() -> dict[str, Any]:
    return json.loads(Path(os.environ["BENCHMARK_JOB_FILE"]).read_text())


def compute_site_update(site_index: int) -> NDArray[np.float32]:
    """Sum the site's rows by unit, clip each unit to `clip_norm`, sum the units and add Gaussian noise."""
    job = load_job()
    parquet_file = pq.ParquetFile(job["outcome_files"][site_index])
    unit_sums: dict[str, NDArray[np.float32]] = {}
    for batch in parquet_file.iter_batches(64, columns=["contract_id", "update"]):
        rows = batch["update"].flatten().to_numpy().reshape(len(batch), -1)
        for unit, row in zip(batch["contract_id"].to_pylist(), rows, strict=True):
            unit_sums[unit] = unit_sums.get(unit, 0) + row
    sums = np.stack(list(unit_sums.values()))
    total = (job["clip_norm"] / np.maximum(np.linalg.norm(sums, axis=1), job["clip_norm"])) @ sums
    return total + job["sigma"] * np.random.default_rng().standard_normal(len(total), np.float32)


def record_round(seconds: float, aggregate: NDArray[np.floating]) -> None:
    with Path(load_job()["result_file"]).open("a") as output:
        print(json.dumps({"seconds": seconds, "aggregate": aggregate.tolist()}), file=output)
