"""What a gate, a merge and a recovery do after a restore that no other party can notice."""

import json
import shutil
from unittest import mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.api.recovery import BEGIN_RECOVERY, PendingRestore
from egressgate.api.restores import READ_RESTORE_TIME
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.period import convert_to_date
from egressgate.owner.session import LogSession
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import load_config, write_config
from tests.simulation.admin import actions
from tests.simulation.admin.cluster import SITE_NAME
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.support.slow_host import delay_requests

SITE_GROUPS = "gate witnesses shard-0"
LOST_WITHDRAWAL_STEPS = "withdraw 2 0; down gate; restore a shard-0 model-log"
CLOSED_SITE_STEPS = "deploy node-backup; wait 5; release 0; close; backup a"


def list_sent_digests(simulation: Simulation, query: str) -> set[str]:
    facts = simulation.oracle.list_facts("release")
    entries = (json.loads(entry) for fact in facts for entry in fact.value.sent_entries.values())
    return {entry["payload_sha256"] for entry in entries if entry["query"] == query}


def assert_release_waits_for_recovery(simulation: Simulation, age_days: str = "0") -> None:
    result = actions.release_window(simulation, age_days)
    assert result.exit_code == 75 and "must run `egressgate gate recover`" in str(result), result


@run_check_after(f"deploy node-backup; backup a; release 0; restore a {SITE_GROUPS}")
def test_gate_restored_with_its_witnesses_and_shard_waits_for_the_recovery(simulation: Simulation) -> None:
    assert_release_waits_for_recovery(simulation)
    for mode in ("", "reboot"):
        actions.restart_hosts(simulation, "gate", mode)
        assert_release_waits_for_recovery(simulation)
    assert len(list_sent_digests(simulation, "tasks")) == 1
    assert actions.recover_gate(simulation).exit_code == 0
    assert actions.release_window(simulation, "1").exit_code == 0
    actions.restart_hosts(simulation, "gate", "reboot")
    assert actions.release_window(simulation, "2").exit_code == 0


@run_check_after("deploy node-backup; backup a; down witnesses; pause; restore a gate; up")
def test_restore_keeps_an_unwitnessed_stop(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("stop")[0].is_confirmed
    assert_release_waits_for_recovery(simulation)
    assert actions.recover_gate(simulation).output["is_stopped"]
    assert "paused" in str(actions.release_window(simulation, "0"))
    assert not list_sent_digests(simulation, "tasks")


@run_check_after("deploy node-backup; backup a; restore a gate")
def test_owner_stops_a_gate_that_waits_for_its_recovery(simulation: Simulation) -> None:
    actions.pause_releases(simulation)
    assert simulation.oracle.list_facts("stop")[0].is_confirmed
    result = actions.resume_releases(simulation)
    assert result.exit_code == 75 and "must run `egressgate gate recover`" in str(result), result
    assert_release_waits_for_recovery(simulation)
    assert actions.recover_gate(simulation).output["is_stopped"]
    assert actions.resume_releases(simulation).exit_code == 0
    assert actions.release_window(simulation, "0").exit_code == 0


@run_check_after("deploy node-backup; backup a; restore a gate")
def test_recovery_exits_with_75_if_the_restore_id_changes(simulation: Simulation) -> None:
    call_endpoint = LogSession.call_endpoint

    async def call_with_former_restore(session: LogSession, endpoint, *arguments):
        if endpoint is BEGIN_RECOVERY:
            return PendingRestore(restore_id=bytes(16))
        return await call_endpoint(session, endpoint, *arguments)

    with mock.patch.object(LogSession, "call_endpoint", call_with_former_restore):
        result = actions.recover_gate(simulation)
    assert result.exit_code == 75 and "run the command again" in str(result), result
    assert_release_waits_for_recovery(simulation)
    assert actions.recover_gate(simulation).exit_code == 0


@pytest.mark.parametrize("member_index", range(3))
def test_one_backup_beside_empty_disks_is_a_restore(member_index: int) -> None:
    @run_check_after("deploy node-backup; backup a; down gate")
    def check_release(simulation: Simulation) -> None:
        for index, host in enumerate(simulation.cluster.list_hosts("gate")):
            actions.restore_host(simulation, host, simulation.backups["a"] if index == member_index else None)
        actions.start_hosts(simulation)
        assert_release_waits_for_recovery(simulation)

    check_release()


@run_check_after(
    "deploy node-backup; backup a; release 1; restore-member a gate 0; wait 5; restart gate reboot"
)
def test_reboot_after_the_restore_of_one_replica_needs_no_recovery(simulation: Simulation) -> None:
    assert actions.release_window(simulation, "0").exit_code == 0


def remove_other_witnesses(simulation: Simulation) -> None:
    """A site with the second witness group is then unchecked."""
    config_file = simulation.cluster.vendor_directory / "operator.toml"
    write_config(config_file, replace(load_config(config_file, OperatorConfig), other_witness_urls=()))


def assert_merge_waits_for_the_withdrawal(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("withdrawal")[0].is_confirmed
    result = actions.merge_releases(simulation)
    assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result
    actions.start_hosts(simulation)
    actions.wait_seconds(simulation, "2")
    assert actions.release_window(simulation, "4").exit_code == 0
    output = actions.merge_releases(simulation).output
    releases = simulation.run_as("operator", "model", "show", output["version"], "--releases").output[
        "releases"
    ]
    assert len({each["window"] for each in releases}) == 1 and not output["deferred_sites"], releases


@pytest.mark.parametrize(("option", "last_step"), [("node-backup", ""), ("", "recover-model")])
def test_merge_after_two_restores_defers_an_unchecked_site(option: str, last_step: str) -> None:
    steps = f"deploy {option}; set-witnesses 1; release 0; backup a; {LOST_WITHDRAWAL_STEPS}; {last_step}"

    @run_check_after(steps)
    def check_merge(simulation: Simulation) -> None:
        remove_other_witnesses(simulation)
        assert_merge_waits_for_the_withdrawal(simulation)

    check_merge()


@run_check_after(
    f"deploy node-backup; release 0; backup a; set-witnesses 1 override; {LOST_WITHDRAWAL_STEPS}"
)
def test_merge_after_two_restores_defers_a_mirror_that_predates_an_override(simulation: Simulation) -> None:
    assert_merge_waits_for_the_withdrawal(simulation)


@run_check_after("deploy node-backup; release 0; backup a; down gate; restore a model-log; recover-model")
def test_restore_of_the_model_log_alone_defers_no_checked_site(simulation: Simulation) -> None:
    output = actions.merge_releases(simulation).output
    assert output["release_count"] and SITE_NAME not in output["deferred_sites"]


@run_check_after(
    f"deploy node-backup; backup a; propose shard-1; accept; release 0; "
    f"restore a {SITE_GROUPS} model-log owner"
)
def test_recovery_counts_the_spend_after_a_move_that_only_the_new_shard_holds(simulation: Simulation) -> None:
    sent_rho = compute_sent_rho(simulation)
    assert sent_rho > 0
    result = actions.recover_gate(simulation)
    assert result.exit_code == 75 and "must run `egressgate model recover`" in str(result), result
    actions.stop_hosts(simulation, "shard-1")
    assert actions.recover_model_log(simulation).exit_code == 75
    actions.start_hosts(simulation)
    assert actions.recover_model_log(simulation).exit_code == 0
    assert actions.recover_gate(simulation).exit_code == 0
    check_lifetime_spend(simulation, sent_rho)


@pytest.mark.parametrize("other_steps", ["release 1", "release 1; release 2; withdraw 2 2"])
def test_merge_uses_the_successor_of_a_log_that_replaced_merged_entries(other_steps: str) -> None:
    @run_check_after(f"backup a; release 0; merge; restore a {SITE_GROUPS} owner; {other_steps}")
    def check_merges(simulation: Simulation) -> None:
        assert actions.recover_gate(simulation).output["successor"]
        assert actions.resume_releases(simulation).exit_code == 0
        actions.skip_days(simulation, "100")
        for age_days in "10":
            assert actions.release_window(simulation, age_days).exit_code == 0
            result = actions.merge_releases(simulation)
            assert result.exit_code == 0 and result.output["release_count"], result
            assert not result.output["deferred_sites"]

    check_merges()


@pytest.mark.parametrize("fault_step", ["restore-member a shard-0 2", "down shard-0 2"])
def test_recovery_of_a_complete_model_log_defers_no_site(fault_step: str) -> None:
    @run_check_after(f"{CLOSED_SITE_STEPS}; {fault_step}; wait 5")
    def check_merge(simulation: Simulation) -> None:
        assert actions.recover_model_log(simulation).exit_code == 0
        result = actions.merge_releases(simulation)
        assert result.exit_code == 0 and result.output["release_count"], result

    check_merge()


@run_check_after(f"{CLOSED_SITE_STEPS}; restore a model-log; wait 5")
def test_slow_shard_is_not_taken_for_a_restored_one(simulation: Simulation) -> None:
    for host in simulation.cluster.list_hosts("shard-0"):
        delay_requests(host, 7, READ_RESTORE_TIME.path)
    result = actions.merge_releases(simulation)
    assert result.exit_code == 0 and result.output["release_count"], result


@run_check_after(
    "deploy node-backup; release 1; merge; release 0; backup a; withdraw 2 0; down gate; "
    "restore a shard-0 witnesses; restore empty model-log"
)
def test_unfinished_recovery_of_an_emptied_model_log_counts_as_a_restore(simulation: Simulation) -> None:
    result = simulation.run_as("operator", "model", "recover")  # operator.toml lists an absent shard.
    assert result.exit_code == 75 and "no majority of shard-1" in str(result), result
    result = actions.merge_releases(simulation)
    assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result
    actions.start_hosts(simulation, "gate")
    result = simulation.run_as("owner", "gate", "recover")
    assert result.exit_code == 75 and "must run `egressgate model recover`" in str(result), result


@run_check_after(
    "deploy node-backup; release 1; merge; release 0; backup a; withdraw 2 0; down gate; "
    "restore a shard-0 witnesses; clock model-log -2; restore empty model-log; wait 20; clock; recover-model"
)
def test_slow_clock_of_an_emptied_model_log_does_not_backdate_its_restore(simulation: Simulation) -> None:
    result = actions.merge_releases(simulation)
    assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result


@run_check_after(f"{CLOSED_SITE_STEPS}; restore a shard-0 model-log; recover-model")
def test_command_of_a_closed_site_ends_its_deferral(simulation: Simulation) -> None:
    assert "may have lost a withdrawal" in str(actions.merge_releases(simulation))
    actions.wait_seconds(simulation, "2")
    assert simulation.run_as("owner", "policy", "withdraw", "--to", "2000-01-01").exit_code == 0
    assert actions.merge_releases(simulation).output["release_count"]


@pytest.mark.parametrize("step", ["pause", "rotate-auditor", "withdraw 9 9", "skip-days 100"])
def test_entry_of_an_unrecovered_gate_ends_no_deferral(step: str) -> None:
    @run_check_after(
        f"deploy node-backup; release 0; backup a; withdraw 2 0; restore a {SITE_GROUPS} model-log; "
        f"recover-model; wait 5; {step}; wait 5"
    )
    def check_merge(simulation: Simulation) -> None:
        assert simulation.oracle.list_facts("withdrawal")[0].is_confirmed
        result = actions.merge_releases(simulation)
        assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result

    check_merge()


@run_check_after(
    "deploy node-backup; deploy format-1; release 0; backup a; withdraw 2 0; audit; "
    f"restore a {SITE_GROUPS} model-log owner; recover-model; wait 5"
)
def test_unrecovered_gate_activates_a_format_and_ends_no_deferral(simulation: Simulation) -> None:
    result = simulation.run_as("owner", "policy", "activate-format")
    assert result.exit_code == 0, result
    actions.wait_seconds(simulation, "5")
    result = actions.merge_releases(simulation)
    assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result
    assert actions.recover_gate(simulation).exit_code == 0


@run_check_after(
    f"deploy node-backup; release 0; backup a; withdraw 2 0; audit; restore a {SITE_GROUPS} model-log owner; "
    "recover-model; wait 5; withdraw 9 9; wait 5"
)
def test_command_ends_no_deferral_if_only_the_auditor_has_the_withdrawal(simulation: Simulation) -> None:
    result = actions.merge_releases(simulation)
    assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result


@pytest.mark.parametrize(
    "steps",
    [
        LOST_WITHDRAWAL_STEPS,
        f"clock shard-0 -2; {LOST_WITHDRAWAL_STEPS}; wait 5; clock",
        f"{LOST_WITHDRAWAL_STEPS}; wait 5; "
        + "; ".join(f"restore-member empty shard-0 {member_id}; wait 5" for member_id in range(3)),
    ],
    ids=["plain", "slow-clock", "replaced-disks"],
)
def test_merge_defers_a_disk_snapshot_of_a_mirror_that_predates_an_override(steps: str) -> None:
    run_check_after(f"wait 5; release 0; backup a; set-witnesses 1 override; {steps}; recover-model")(
        assert_merge_waits_for_the_withdrawal
    )()


@run_check_after(
    f"{CLOSED_SITE_STEPS}; down gate; restore-member a shard-0 2; wait 5; restore a model-log; recover-model"
)
def test_restore_of_one_shard_replica_defers_no_retired_site(simulation: Simulation) -> None:
    result = actions.merge_releases(simulation)
    assert result.exit_code == 0 and result.output["release_count"], result


@run_check_after("deploy node-backup; backup a; restore a gate")
def test_policy_shows_the_wait_for_a_recovery(simulation: Simulation) -> None:
    assert simulation.run_as("owner", "policy", "show").output["is_awaiting_recovery"]
    assert actions.recover_gate(simulation).exit_code == 0
    assert not simulation.run_as("owner", "policy", "show").output["is_awaiting_recovery"]


@pytest.mark.parametrize("lost_step", ["wait 0", "withdraw 2 0"])
def test_owner_accepts_a_branch_that_lost_the_rotation_of_their_key(lost_step: str) -> None:
    @run_check_after(
        f"backup a; rotate-owner; {lost_step}; backup b; restore a {SITE_GROUPS} model-log owner; "
        "revoke-releaser; restore b owner"
    )
    def check_recovery(simulation: Simulation) -> None:
        archive_file = simulation.cluster.site_directory / "owner/archive/rosters.json"

        def read_owner_key() -> str:
            return verify_chain(tuple(json.loads(archive_file.read_bytes())["roster_notes"])).roster.owner_key

        new_key = read_owner_key()
        result = simulation.run_as("owner", "gate", "recover")
        assert result.exit_code == 1 and "change auditor_keys" in str(result), result
        assert read_owner_key() == new_key
        result = actions.recover_gate(simulation)
        assert result.exit_code == 0 and result.output["abandoned_roster_count"] == 1, result
        assert bool(result.output["successor"]) == bool(simulation.oracle.list_facts("withdrawal"))
        assert read_owner_key() == new_key
        assert actions.resume_releases(simulation).exit_code == 0

    check_recovery()


@pytest.mark.parametrize(
    ("option", "outage_step"), [("", ""), ("node-backup", "partition model-log witnesses")]
)
def test_slow_clock_of_a_restored_model_log_does_not_backdate_its_restore(
    option: str, outage_step: str
) -> None:
    @run_check_after(
        f"deploy {option}; release 0; backup a; withdraw 2 0; down gate; clock model-log -2; {outage_step}; "
        "restore a shard-0 witnesses model-log; wait 20; clock; reconnect; recover-model"
    )
    def check_merge(simulation: Simulation) -> None:
        result = actions.merge_releases(simulation)
        assert result.exit_code == 75 and "may have lost a withdrawal" in str(result), result

    check_merge()


@run_check_after(f"backup a; release 0; release 2; release 3; audit; restore a {SITE_GROUPS}; skip-days 100")
def test_later_recovery_charges_the_audited_branch_that_a_successor_omitted(simulation: Simulation) -> None:
    (state_directory,) = simulation.cluster.site_directory.rglob("state")
    moved_directory = state_directory.rename(state_directory.with_name("moved"))
    actions.release_window(simulation, "1")
    actions.take_backup(simulation, "b")
    actions.approve_plan(simulation, "tasks")
    actions.restore_backup(simulation, "b", *SITE_GROUPS.split())
    assert actions.recover_gate(simulation).output["successor"]
    shutil.rmtree(state_directory, ignore_errors=True)
    moved_directory.rename(state_directory)
    sizes = []
    for _ in range(2):
        assert actions.recover_gate(simulation).exit_code == 0
        check_lifetime_spend(simulation, compute_sent_rho(simulation))
        sizes.append(max(host.program.log.store.state.size for host in simulation.cluster.list_hosts("gate")))
    assert sizes[0] == sizes[1]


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
    assert simulation.runner.run_coroutine(estimate_statuses()) == {"refused"}
    assert actions.recover_gate(simulation).exit_code == 0
    assert simulation.runner.run_coroutine(estimate_statuses()) == {"admissible"}
