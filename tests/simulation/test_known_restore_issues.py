"""Open bugs that follow a restore. Each test asserts the promised behaviour, and is expected to fail."""

import pyarrow as pa

from egressgate.ledger.period import convert_to_date
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.simulation.outcome import ViolationError
from tests.simulation.test_restored_groups import (
    CLOSED_SITE_STEPS,
    LOST_WITHDRAWAL_STEPS,
    SITE_GROUPS,
    list_sent_digests,
)
from tests.support.known_issues import BrokenPromiseError, mark_known_issue, require_promise


@mark_known_issue("no source of `gate recover` has the release")
@run_check_after(f"deploy node-backup; backup a; release 0; restore a {SITE_GROUPS}; recover")
def test_recovered_gate_noises_no_window_that_no_source_holds(simulation: Simulation) -> None:
    assert len(list_sent_digests(simulation, "tasks")) == 1
    actions.release_window(simulation, "0")
    digests = list_sent_digests(simulation, "tasks")
    require_promise(len(digests) == 1, f"{len(digests)} payloads of one window and query were sent")


@mark_known_issue("no source of `gate recover` has the release")
@run_check_after(f"deploy node-backup; backup a; release 0; restore a {SITE_GROUPS}")
def test_recovery_counts_a_branch_that_no_source_holds(simulation: Simulation) -> None:
    sent_rho = compute_sent_rho(simulation)
    assert sent_rho > 0
    assert actions.recover_gate(simulation).exit_code == 0
    try:
        check_lifetime_spend(simulation, sent_rho)
    except ViolationError as error:
        assert "spend-omitted" in str(error)
        raise BrokenPromiseError(error) from error


@mark_known_issue("a disk snapshot has no restore record, so the gate does not wait for the owner's archive")
@run_check_after("backup a; down witnesses; pause; restore a gate; up")
def test_restore_of_disk_snapshots_keeps_an_unwitnessed_stop(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("stop")[0].is_confirmed
    actions.release_window(simulation, "0")
    require_promise(not list_sent_digests(simulation, "tasks"), "a payload was sent after `policy pause`")


@mark_known_issue("a disk snapshot has no restore record, and the overridden witnesses confirm the mirror")
@run_check_after(f"release 0; backup a; set-witnesses 1 override; {LOST_WITHDRAWAL_STEPS}; recover-model")
def test_merge_defers_a_disk_snapshot_of_a_mirror_that_predates_an_override(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("withdrawal")[0].is_confirmed
    output = simulation.run_as("operator", "model", "merge", "--label", "after-restores").output
    require_promise(not output.get("release_count"), output)


@mark_known_issue("a shard's replica keeps its restore record, although both of its peers had every entry")
@run_check_after(
    f"{CLOSED_SITE_STEPS}; down gate; restore-member a shard-0 2; wait 5; restore a model-log; recover-model"
)
def test_restore_of_one_shard_replica_defers_no_retired_site(simulation: Simulation) -> None:
    result = actions.merge_releases(simulation)
    require_promise("may have lost a withdrawal" not in str(result), result)
    assert result.output["release_count"]


@mark_known_issue("a merge takes the stop of a gate that awaits its recovery as a confirmation of the mirror")
@run_check_after(
    f"deploy node-backup; release 0; backup a; withdraw 2 0; restore a {SITE_GROUPS} model-log; "
    "recover-model; wait 5; pause; wait 5"
)
def test_entry_of_an_unrecovered_gate_ends_no_deferral(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("withdrawal")[0].is_confirmed
    output = simulation.run_as("operator", "model", "merge", "--label", "after-restores").output
    require_promise(not output.get("release_count"), output)


@mark_known_issue("no entry lets the owner adopt the tree that a version used")
@run_check_after(f"backup a; release 0; merge; restore a {SITE_GROUPS} owner; release 1; recover")
def test_audit_succeeds_after_a_recovery_from_replaced_merged_entries(simulation: Simulation) -> None:
    assert simulation.counts["successors"] == 1
    result = actions.audit_site(simulation)
    require_promise("usage-root" not in str(result.output["violations"]), result)


@mark_known_issue("`gate recover` starts no successor on the branch of the owner's archive")
@run_check_after(
    f"backup a; rotate-owner; backup b; restore a {SITE_GROUPS} model-log owner; "
    "revoke-releaser; restore b owner"
)
def test_recovery_succeeds_after_a_lost_rotation_of_the_owner_key(simulation: Simulation) -> None:
    result = actions.recover_gate(simulation)
    require_promise(result.exit_code != 1, result)
    assert result.exit_code == 0


@mark_known_issue("only the owner can read whether the gate waits for a recovery")
@run_check_after("deploy node-backup; release 1; backup a; restore a gate")
def test_dry_run_admits_nothing_while_the_gate_waits_for_a_recovery(simulation: Simulation) -> None:
    async def estimate_statuses() -> set[str]:
        config_file = simulation.cluster.site_directory / "releaser.toml"
        async with ReleaseClient.from_config_file(config_file) as client:
            ledger = await client.fetch_ledger()
            queries = decode_plan(ledger.plan).queries
            rows = {ledger.get_schedule().plan.privacy_unit: ["a"]} | {
                each.column: [None] for each in queries if each.column
            }
            report = await client.dry_run(pa.table(rows)[:0], convert_to_date(ledger.time))
        return {each.status for each in report.estimates}

    assert actions.release_window(simulation, "0").exit_code == 75
    statuses = simulation.runner.run_coroutine(estimate_statuses())
    require_promise("admissible" not in statuses, statuses)
