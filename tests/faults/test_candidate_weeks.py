"""Four weeks of candidates, with faults. Every site pulls after each step, and must get its default."""

import datetime
import shutil
from collections.abc import Callable, Sequence
from typing import Any, Literal

import pytest

from egressgate.admin.model_mirror import recover_model_log
from egressgate.aggregator import (
    merge_releases,
    promote_candidate,
    reject_candidate,
    roll_out_candidate,
    run_operation,
)
from tests.faults.node import get_fault_directory
from tests.faults.scenario import MODEL_LOG, SHARD, SUCCESS_TIMEOUT_SECONDS, Scenario
from tests.load.workload import FILE_PLAN
from tests.support.cluster import START_TIME, wait_until


@pytest.fixture
def has_files() -> bool:
    return True


def test_no_fault_makes_an_undecided_or_rejected_version_the_default(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario(site_count=3)
    cluster, sites = scenario.cluster, scenario.sites
    replicas, shard = cluster.list_members(MODEL_LOG), cluster.list_members(SHARD)
    release_counts: dict[int, int] = {}

    def run_command(operation: Callable[..., Any], *arguments: object, **options: object) -> Any:
        return run_operation(
            cluster.operator_config,
            lambda session: operation(session, *arguments, **options),
            SUCCESS_TIMEOUT_SECONDS,
        )

    def pull_versions() -> list[int]:
        pulls = [scenario.clients[site].auditor.pull_model(None, SUCCESS_TIMEOUT_SECONDS) for site in sites]
        return [manifest.version for manifest, _ in scenario.run_concurrently(pulls)]

    def log_candidate(week: int) -> int:
        cluster.set_clock(START_TIME + datetime.timedelta(hours=week))  # A restore's time identifies it.
        for site in sites:
            scenario.take_batch(len(FILE_PLAN.queries), site)  # A second update of a window would be stale.
            scenario.release(site=site)
        result = run_command(merge_releases, f"week-{week}", is_candidate=True, min_site_count=3)
        release_counts[result.version] = result.release_count
        return result.version

    def back_up_disks(names: Sequence[str]) -> None:
        for name in names:
            shutil.rmtree(get_fault_directory(cluster.directory, name) / "backup", ignore_errors=True)
        cluster.back_up_disks(*names)

    def restore_disks(disk: Literal["old", "empty"], names: Sequence[str]) -> None:
        cluster.replace_disks(disk, *names)
        cluster.start_nodes(names)

    def recover_log() -> None:
        recover_model_log(cluster.operator_config, SUCCESS_TIMEOUT_SECONDS)

    scenario.require_progress()

    # A rollout survives a failover, and a promotion a power cut.
    assert (log_candidate(1), pull_versions()) == (2, [1, 1, 1])
    run_command(roll_out_candidate, 2, sites[:1])
    cluster.kill_nodes(cluster.get_leader(MODEL_LOG))
    assert pull_versions() == [2, 1, 1]
    run_command(promote_candidate, 2)
    cluster.cut_power(*(node.name for node in cluster.nodes))
    cluster.restore_service()
    assert pull_versions() == [2, 2, 2]

    # A snapshot revives neither a replaced rollout, nor that of a rejected version.
    assert (log_candidate(2), pull_versions()) == (3, [2, 2, 2])
    run_command(roll_out_candidate, 3, sites[:2])
    back_up_disks(replicas)
    run_command(roll_out_candidate, 3, sites[2:])
    assert pull_versions() == [2, 2, 3]
    restore_disks("old", replicas)
    assert pull_versions() == [2, 2, 2]
    run_command(reject_candidate, 3)
    restore_disks("old", replicas)
    wait_until(lambda: any(cluster.get_metric(name, "is_halted") for name in replicas))
    recover_log()
    assert (run_command(reject_candidate, 3).duplicate, pull_versions()) == (True, [4, 4, 4])

    # Empty disks lose a promotion, which can be repeated.
    assert log_candidate(3) == 5
    run_command(promote_candidate, 5)
    restore_disks("empty", replicas)
    recover_log()
    assert pull_versions() == [4, 4, 4]
    run_command(promote_candidate, 5)
    assert pull_versions() == [5, 5, 5]

    # No party shows the loss if the mirror's shard returns to its snapshot too.
    assert log_candidate(4) == 6
    run_command(roll_out_candidate, 6, sites)
    back_up_disks(replicas + shard)
    run_command(roll_out_candidate, 6, [])
    restore_disks("old", replicas + shard)
    assert pull_versions() == [5, 5, 5]
    recover_log()
    assert pull_versions() == [5, 5, 5]
    run_command(reject_candidate, 6)
    assert pull_versions() == [7, 7, 7]

    reports = [scenario.clients[site].auditor.run_audit(SUCCESS_TIMEOUT_SECONDS) for site in sites]
    for report in scenario.run_concurrently(reports):
        versions = [row.model_version for row in report.releases]
        assert (report.violations, versions) == ([], [1, 1, 2, 2, 3, 3, 5, 5, 6, 6])
    assert release_counts == dict.fromkeys((2, 3, 5, 6), 6)
