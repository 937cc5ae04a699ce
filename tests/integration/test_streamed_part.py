"""A manual release reads the blocks of a wide summed part while it uploads them."""

import datetime
from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import load_file

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import AccumulatorClient, OutcomeWriter, client, release_outcomes, seal_outcomes
from tests.support.accumulator import add_accumulator
from tests.support.cluster import SITE, TODAY, run_cli

VALUE_COUNT = 1_200_001  # Three blocks.
COMMON_FIELDS = {"table": "gradients", "clip_norm": 2000}
PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="units", kind="count", **COMMON_FIELDS),
        Query(
            name="adapter",
            kind="vector_sum",
            column="gradient",
            tensors={"w": (VALUE_COUNT,)},
            **COMMON_FIELDS,
        ),
    ),
)


def test_forged_or_changed_block_charges_nothing_and_the_intact_part_is_released(
    create_module_cluster, tmp_path
):
    cluster, window = create_module_cluster(plan=PLAN), TODAY - datetime.timedelta(days=1)
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "1e6", "--runs-per-period", 2, "--yes")
    add_accumulator(cluster, directory := tmp_path / "outcomes")
    run_cli("cluster", "start", f"{SITE}-accumulator", "--dir", cluster.directory)
    gradient = np.random.default_rng(1).choice(np.float32([-1, 1]), VALUE_COUNT)
    with AccumulatorClient(cluster.get_config("trainer"), window, table_name="gradients") as trainer:
        for unit in range(100):
            trainer.add_row({"contract_id": unit, "gradient": gradient})
    day = OutcomeWriter(directory, window).directory
    content = (part := day / "_tables/gradients/sums.egsum").read_bytes()
    forged_content = bytearray(content)
    forged_content[len(content) * 9 // 10] ^= 1  # In the last block, so the others reach the gate.

    def release_day():
        seal_outcomes(day)
        return release_outcomes(cluster.get_config("releaser"), directory, window)

    async def read_and_forge(*arguments, compute_totals=client.compute_totals_in_thread, **options):
        totals = await compute_totals(*arguments, **options)
        part.write_bytes(forged_content)
        return totals

    with (
        mock.patch.object(client, "compute_totals_in_thread", read_and_forge),
        pytest.raises(InputError, match=r"sums\.egsum.*(changed|signed digest)"),
    ):
        release_day()
    with pytest.raises(InputError, match=r"sums\.egsum.*signed digest"):
        release_day()
    part.write_bytes(content)
    releases = release_day().releases
    assert [(release.status, release.duplicate) for release in releases] == [("delivered", False)] * 2
    cluster.run_as("auditor", "audit", "show", releases[1].index, "--tensors", tmp_path / "sum")
    assert np.abs(load_file(tmp_path / "sum")["w"] - 100 * gradient).max() < 8 * releases[1].sigma < 100
