"""Totals that precede their send time, with a fault in between, on real processes and under the checker."""

import time
from collections.abc import Callable

import msgspec

from egressgate.privacy.plan import decode_plan
from egressgate.releaser import compute_totals
from egressgate.releaser.reports import Release
from tests.faults.scenario import GATE, SUCCESS_TIMEOUT_SECONDS, Scenario
from tests.faults.test_gate_files import build_batch, list_files, start_scenario
from tests.support.cluster import SITE, wait_until

LEAD_SECONDS = 300


def release_early(
    scenario: Scenario, age_days: int, inject_fault: Callable[[], object]
) -> tuple[Release, str]:
    """Return the adapter's release, and the digest of the file that every replica had before the fault."""

    def find_new_digests() -> set[str]:
        return set.intersection(*(set(list_files(scenario, name)) for name in names)) - earlier_digests

    releaser, run_task, batch = scenario.clients[SITE].releaser, scenario.loop.run_task, build_batch(age_days)
    names = scenario.cluster.list_members(GATE)
    earlier_digests = {digest for name in names for digest in list_files(scenario, name)}
    encoded_plan = run_task(releaser.fetch_plan())
    totals = compute_totals(decode_plan(encoded_plan), scenario.clients[SITE].inputs[-1], batch.query_names)
    run_task(releaser.prepare_totals(encoded_plan, totals.payloads, batch.window, LEAD_SECONDS))
    [digest] = wait_until(find_new_digests)
    assert not run_task(releaser.fetch_ledger()).is_released(batch.window, "adapter")
    inject_fault()
    invoked_at = time.time()
    report = run_task(
        releaser.submit_totals(
            encoded_plan, totals.payloads, batch.window, timeout_seconds=SUCCESS_TIMEOUT_SECONDS
        )
    )
    scenario.recorder.record_release(invoked_at, msgspec.to_builtins(report))
    return report.releases[-1], digest


def test_early_file_leaves_only_if_its_leader_and_its_charge_remain(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = start_scenario(create_scenario)
    cluster = scenario.cluster
    cases = [
        (lambda: None, "delivered", True),
        (lambda: cluster.kill_nodes(cluster.list_followers(GATE)[0]), "delivered", True),
        (lambda: cluster.kill_nodes(cluster.get_leader(GATE)), "delivered", False),
        (
            lambda: cluster.run_as("owner", "policy", "set-budget", "--epsilon", "4", "--yes"),
            "delivered",
            False,
        ),
        (lambda: cluster.run_as("owner", "policy", "pause"), "refused", False),
    ]
    for age_days, (inject_fault, status, is_early_file) in enumerate(cases, 1):
        release, digest = release_early(scenario, age_days, inject_fault)
        assert (release.status, release.payload_sha256 == digest) == (status, is_early_file)
        cluster.restore_service()
    cluster.run_as("owner", "policy", "resume")
    scenario.verify_history()
