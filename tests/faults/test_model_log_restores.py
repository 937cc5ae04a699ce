"""A model log that lost versions halts, and `model recover` refills it from its mirror on a shard."""

from collections.abc import Callable
from typing import Literal

import pytest

from tests.faults.scenario import MODEL_LOG, SHARD, WITNESSES, Scenario
from tests.support.cluster import wait_until


@pytest.mark.parametrize(("disk", "are_witnesses_emptied"), [("old", False), ("empty", False), ("old", True)])
def test_model_log_that_lost_a_version_is_refilled(
    create_scenario: Callable[..., Scenario], disk: Literal["old", "empty"], are_witnesses_emptied: bool
) -> None:
    scenario = create_scenario(site_count=1)
    cluster, members = scenario.cluster, scenario.cluster.list_members(MODEL_LOG)
    scenario.require_progress()
    cluster.back_up_disks(*members)
    scenario.release()
    lost_version = scenario.merge()
    cluster.replace_disks(disk, *members)
    if are_witnesses_emptied:
        cluster.replace_disks("empty", *WITNESSES)
    cluster.start_nodes([*WITNESSES, *members])
    wait_until(lambda: any(cluster.get_metric(name, "is_halted") for name in members))
    refusal = cluster.run_as(
        "operator", "model", "merge", "--label", "x", "--timeout", 2, expected_exit_code=75
    )
    assert "model recover" in refusal["error"]["message"]

    recovery = cluster.run_as("operator", "model", "recover")
    assert (recovery["refilled_count"], recovery["version_count"]) == (1 if disk == "old" else 2, 2)
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == lost_version.model_sha256
    scenario.verify_history()


def test_model_log_refills_an_emptied_shard_and_is_then_refilled_from_it(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    scenario.require_progress()
    cluster.replace_disks("empty", *cluster.list_members(SHARD))
    cluster.restore_service()
    scenario.require_progress()
    cluster.replace_disks("empty", *cluster.list_members(MODEL_LOG))
    cluster.start_nodes(cluster.list_members(MODEL_LOG))
    assert cluster.run_as("operator", "model", "recover")["version_count"] == 2
    scenario.verify_history()
